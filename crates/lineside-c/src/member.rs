//! Publishing with a promise of signs of life, or as one member of a feed.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;
use std::time::Duration;

use bus::{Role, TopicId};

use crate::arguments::{array, required, text};
use crate::config::{self, Config};
use crate::publisher::Publisher;
use crate::status::{Status, guard};

/// Like lineside_publisher_open(), for a program that will publish, or call lineside_alive(), at least every
/// `alive_within_ns`: from 100 ms to a day. Its topics are stale whenever it has not. `member` must be NULL: a member of a
/// feed needs a run, and so lineside_publisher_open_member().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_publisher_open_as(
    config: Option<&Config>,
    name: *const c_char,
    member: *const c_char,
    alive_within_ns: u64,
    publisher: Option<&mut MaybeUninit<*mut Publisher>>,
) -> Status {
    // SAFETY: the header's contract.
    unsafe { open(config, name, (member, None, alive_within_ns), publisher) }
}

/// Opens the member `member` of the feed `feed`. It must use the calls that end in _numbered, and call lineside_alive()
/// whenever it is level with its source, at least every `alive_within_ns`. Publishing does not count, since that may be
/// of a backlog. `run` is at least 1, and is the same at all members. It must rise whenever the source's numbers begin
/// again, its log is rewritten, or the program changes what it publishes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_publisher_open_member(
    config: Option<&Config>,
    feed: *const c_char,
    member: *const c_char,
    run: u64,
    alive_within_ns: u64,
    publisher: Option<&mut MaybeUninit<*mut Publisher>>,
) -> Status {
    // SAFETY: the header's contract.
    unsafe { open(config, feed, (member, Some(run), alive_within_ns), publisher) }
}

/// # Safety
/// `name` and `member` are each null, or a C string.
unsafe fn open(
    config: Option<&Config>,
    name: *const c_char,
    (member, run, alive_within_ns): (*const c_char, Option<u64>, u64),
    publisher: Option<&mut MaybeUninit<*mut Publisher>>,
) -> Status {
    guard(|| {
        let publisher = required("publisher", publisher)?.write(std::ptr::null_mut());
        let is_member = run.is_some() || !member.is_null();
        // SAFETY: the caller's contract.
        let (name, member) = unsafe { (text("name", name)?, is_member.then(|| text("member", member))) };
        let role = Role::new(member.transpose()?, run, Some(Duration::from_nanos(alive_within_ns)))?;
        let opened = bus::Publisher::open_as(&config::given_or_usual(config)?, name, role)?;
        *publisher = Box::into_raw(Box::new(Publisher(opened)));
        Ok(())
    })
}

/// For a member: its source has nothing to publish from the last number up to and including this one.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_skip_to(publisher: Option<&Publisher>, number: u64) -> Status {
    guard(|| Ok(required("publisher", publisher)?.0.skip_to(number)?))
}

/// For a member: it reads on from the event after this number, and knows nothing of any that it has passed over. It
/// vouches for nothing until this call, or its first number, has given it a position.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_resume_after(publisher: Option<&Publisher>, number: u64) -> Status {
    guard(|| Ok(required("publisher", publisher)?.0.resume_after(number)?))
}

/// For a member: its run has no more events. Close it afterwards. A close alone says only that this member is leaving.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_finish(publisher: Option<&Publisher>) -> Status {
    guard(|| Ok(required("publisher", publisher)?.0.finish()?))
}

/// lineside_retire() for a member of a feed, with the number that every member gives it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_retire_numbered(publisher: Option<&Publisher>, topic_id: u32, number: u64) -> Status {
    guard(|| Ok(required("publisher", publisher)?.0.numbered(number).retire(TopicId(topic_id))?))
}

/// Says that the program is running, and has published all that its source has given it. Call it from the thread that
/// reads the source.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_alive(publisher: Option<&Publisher>) -> Status {
    guard(|| Ok(required("publisher", publisher)?.0.alive()?))
}

/// Makes its topics stale at once, until it next calls lineside_alive() or, if it is no member, publishes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_source_gone(publisher: Option<&Publisher>) -> Status {
    guard(|| Ok(required("publisher", publisher)?.0.source_gone()?))
}

/// lineside_publish() for a member of a feed, with the number that every member gives it. Numbers are one sequence for
/// all the feed's topics.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_publish_numbered(
    publisher: Option<&Publisher>,
    topic_id: u32,
    number: u64,
    payload: *const c_void,
    payload_size: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let payload = unsafe { array("payload", payload.cast(), payload_size) }?;
        Ok(required("publisher", publisher)?.0.numbered(number).publish(TopicId(topic_id), payload)?)
    })
}

/// lineside_try_publish() for a member of a feed, with the number that every member gives it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_try_publish_numbered(
    publisher: Option<&Publisher>,
    topic_id: u32,
    number: u64,
    payload: *const c_void,
    payload_size: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let payload = unsafe { array("payload", payload.cast(), payload_size) }?;
        Ok(required("publisher", publisher)?.0.numbered(number).try_publish(TopicId(topic_id), payload)?)
    })
}

/// lineside_put() for a member of a feed, with the number that every member gives it. Changes before
/// lineside_mark_complete() load the state, and all have the number of the last event that it reflects.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_put_numbered(
    publisher: Option<&Publisher>,
    topic_id: u32,
    number: u64,
    key: *const c_char,
    value: *const c_void,
    value_size: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let (key, value) = unsafe { (text("key", key)?, array("value", value.cast(), value_size)?) };
        Ok(required("publisher", publisher)?.0.numbered(number).put(TopicId(topic_id), key, value)?)
    })
}

/// lineside_try_put() for a member of a feed, with the number that every member gives it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_try_put_numbered(
    publisher: Option<&Publisher>,
    topic_id: u32,
    number: u64,
    key: *const c_char,
    value: *const c_void,
    value_size: usize,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let (key, value) = unsafe { (text("key", key)?, array("value", value.cast(), value_size)?) };
        Ok(required("publisher", publisher)?.0.numbered(number).try_put(TopicId(topic_id), key, value)?)
    })
}

/// lineside_delete() for a member of a feed, with the number that every member gives it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_delete_numbered(
    publisher: Option<&Publisher>,
    topic_id: u32,
    number: u64,
    key: *const c_char,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let key = unsafe { text("key", key) }?;
        Ok(required("publisher", publisher)?.0.numbered(number).delete(TopicId(topic_id), key)?)
    })
}

/// lineside_try_delete() for a member of a feed, with the number that every member gives it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_try_delete_numbered(
    publisher: Option<&Publisher>,
    topic_id: u32,
    number: u64,
    key: *const c_char,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let key = unsafe { text("key", key) }?;
        Ok(required("publisher", publisher)?.0.numbered(number).try_delete(TopicId(topic_id), key)?)
    })
}
