//! The C functions, each called as its header says.

use std::ffi::{CStr, CString};
use std::mem::MaybeUninit;
use std::{ptr, slice};

use anyhow::{Result, bail};
use lineside_c_api::config::{self, Config};
use lineside_c_api::counters::Counter;
use lineside_c_api::event::{self, Event, Text};
use lineside_c_api::status::{Status, lineside_last_error};
use lineside_c_api::{publisher, subscriber};
use xxhash_rust::xxh3::xxh3_64;

use crate::record::{Fact, Micros, News, Source};

const MOST_EVENTS: usize = 256;
const MOST_COUNTERS: usize = 256;

pub(super) struct Publisher(Box<publisher::Publisher>);

impl Publisher {
    pub fn open(settings: &[(String, String)], name: &str) -> Result<Self> {
        let (config, name) = (configure(settings)?, CString::new(name)?);
        // SAFETY: the name ends in a zero, and a handle that the library gives is a box.
        unsafe {
            let handle = receive(|out| publisher::lineside_publisher_open(Some(&config), name.as_ptr(), out))?;
            Ok(Self(Box::from_raw(handle)))
        }
    }

    pub fn epoch(&self) -> Result<u64> {
        // SAFETY: it takes only references.
        unsafe { receive(|out| publisher::lineside_publisher_epoch(Some(&self.0), out)) }
    }

    pub fn declare(&self, topic: &str) -> Result<u32> {
        let topic = CString::new(topic)?;
        // SAFETY: the topic ends in a zero.
        unsafe { receive(|out| publisher::lineside_declare(Some(&self.0), topic.as_ptr(), out)) }
    }

    pub fn publish(&self, topic: u32, payload: &[u8]) -> Result<Fact<'static>> {
        let (bytes, mut seq) = (payload.as_ptr().cast(), MaybeUninit::uninit());
        // SAFETY: the payload is as long as is said, and a success writes the number.
        unsafe {
            match publisher::lineside_publish(Some(&self.0), topic, bytes, payload.len(), Some(&mut seq)) {
                Status::LINESIDE_WINDOW_FULL => Ok(Fact::RefusedAsFull),
                status => check(status).map(|()| Fact::Accepted { seq: seq.assume_init() }),
            }
        }
    }

    pub fn counters(&self) -> Vec<(&'static str, u64)> {
        // SAFETY: there is room for so many.
        unsafe { counters(|room, out| publisher::lineside_publisher_counters(Some(&self.0), room, MOST_COUNTERS, out)) }
    }

    pub fn close(self) {
        // SAFETY: the handle is given up.
        unsafe { publisher::lineside_publisher_close(Some(self.0)) };
    }
}

pub(super) struct Subscriber {
    handle: Box<subscriber::Subscriber>,
    events: Vec<Event>,
}

impl Subscriber {
    pub fn open(settings: &[(String, String)]) -> Result<Self> {
        let config = configure(settings)?;
        // SAFETY: a handle that the library gives is a box.
        let handle = unsafe { Box::from_raw(receive(|out| subscriber::lineside_subscriber_open(Some(&config), out))?) };
        Ok(Self { handle, events: Vec::with_capacity(MOST_EVENTS) })
    }

    pub fn subscribe(&mut self, pattern: &str) -> Result<()> {
        let pattern = CString::new(pattern)?;
        // SAFETY: the pattern ends in a zero.
        check(unsafe { subscriber::lineside_subscribe(Some(&mut self.handle), pattern.as_ptr(), 0, None) })
    }

    pub fn poll(&mut self, timeout: Micros) -> Result<impl Iterator<Item = Fact<'_>>> {
        let (handle, room) = (Some(&mut *self.handle), self.events.as_mut_ptr());
        // SAFETY: there is room for so many. What the events point to lasts until the next call, which the borrow bars.
        unsafe {
            let count = receive(|out| {
                subscriber::lineside_poll_sized(
                    handle,
                    room,
                    size_of::<Event>(),
                    u32::MAX,
                    MOST_EVENTS,
                    timeout * 1_000,
                    out,
                )
            })?;
            self.events.set_len(count);
            Ok(self.events.iter().map(|event| fact_of(event)))
        }
    }

    pub fn counters(&self) -> Vec<(&'static str, u64)> {
        let handle = Some(&*self.handle);
        // SAFETY: there is room for so many.
        unsafe { counters(|room, out| subscriber::lineside_subscriber_counters(handle, room, MOST_COUNTERS, out)) }
    }
}

fn configure(settings: &[(String, String)]) -> Result<Box<Config>> {
    // SAFETY: the path may be null, the strings end in a zero, and a handle that the library gives is a box.
    unsafe {
        let mut config = Box::from_raw(receive(|out| config::lineside_config_load(ptr::null(), out))?);
        for (key, value) in settings {
            let (key, value) = (CString::new(key.as_str())?, CString::new(value.as_str())?);
            check(config::lineside_config_set(Some(&mut config), key.as_ptr(), value.as_ptr()))?;
        }
        Ok(config)
    }
}

/// The event must be of the latest poll.
unsafe fn fact_of(event: &Event) -> Fact<'_> {
    // SAFETY: the caller vouches for it, and no pointer in an event is null.
    let (publisher, stream, topic, payload) = unsafe {
        let payload = slice::from_raw_parts(event.payload, event.payload_size);
        (text(&event.publisher), text(&event.stream), text(&event.topic), payload)
    };
    let source = Source { publisher, epoch: event.epoch };
    match event.kind {
        event::LINESIDE_MESSAGE => Fact::Message {
            source,
            stream,
            topic,
            seq: event.seq,
            digest: xxh3_64(payload),
            age: Some(event::lineside_age_ns(Some(event)) as Micros / 1_000),
        },
        event::LINESIDE_LOSS if event.cause == event::LINESIDE_CAUSE_OVERTAKEN => {
            Fact::Overtaken { source, stream, first: event.seq, last: event.last_seq }
        }
        event::LINESIDE_LOSS => Fact::Loss {
            source,
            stream,
            first: event.seq,
            last: (event.last_seq != u64::MAX).then_some(event.last_seq),
            is_expired: event.cause == event::LINESIDE_CAUSE_EXPIRED,
        },
        event::LINESIDE_NEW_EPOCH => Fact::Told(News::NewEpoch, source),
        event::LINESIDE_SILENT => Fact::Told(News::Silent, source),
        event::LINESIDE_BACK => Fact::Told(News::Back, source),
        event::LINESIDE_CLOSED => Fact::Told(News::Closed, source),
        event::LINESIDE_NAME_CONFLICT => Fact::Told(News::NameConflict, source),
        event::LINESIDE_BEHIND => Fact::Behind { topic },
        event::LINESIDE_CURRENT => Fact::Current { topic },
        event::LINESIDE_DEAF => Fact::Deaf { is_other_key: event.cause == event::LINESIDE_CAUSE_OTHER_KEY },
        event::LINESIDE_HEARING => Fact::Hearing,
        event::LINESIDE_BLACKOUT => Fact::Blackout { length: event.lag_ns as Micros / 1_000 },
        _ => Fact::Counter { name: "unknown_events", value: 1 },
    }
}

/// `copy` must fill its room with as many as it says, up to `MOST_COUNTERS`.
unsafe fn counters(
    copy: impl FnOnce(*mut Counter, Option<&mut MaybeUninit<usize>>) -> Status,
) -> Vec<(&'static str, u64)> {
    let mut counters = Vec::with_capacity(MOST_COUNTERS);
    // SAFETY: the caller vouches for it, and a counter's name lasts for ever.
    unsafe {
        let count = receive(|out| copy(counters.as_mut_ptr(), out)).expect("a live handle has counters");
        counters.set_len(count.min(MOST_COUNTERS));
        counters.iter().map(|counter| (text(&counter.name), counter.value)).collect()
    }
}

/// The text must last for `'a`.
unsafe fn text<'a>(text: &Text) -> &'a str {
    // SAFETY: the caller vouches for it.
    let bytes = unsafe { slice::from_raw_parts(text.data.cast(), text.size) };
    str::from_utf8(bytes).expect("the header promises UTF-8")
}

/// `call` must write its result whenever it succeeds.
unsafe fn receive<T>(call: impl FnOnce(Option<&mut MaybeUninit<T>>) -> Status) -> Result<T> {
    let mut result = MaybeUninit::uninit();
    check(call(Some(&mut result)))?;
    // SAFETY: the caller vouches for it.
    Ok(unsafe { result.assume_init() })
}

fn check(status: Status) -> Result<()> {
    if !matches!(status, Status::LINESIDE_OK) {
        // SAFETY: it is never null, and lasts until this thread's next failure.
        bail!("{}", unsafe { CStr::from_ptr(lineside_last_error()) }.to_string_lossy());
    }
    Ok(())
}
