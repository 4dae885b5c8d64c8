//! Subscribing.

use std::ffi::{c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use bus::SubscriptionId;

use crate::arguments::{give, required, room, text, timeout};
use crate::config::{self, Config};
use crate::counters::{self, Counter};
use crate::event::{Event, LEAST_EVENT_SIZE, nanos};
use crate::reentry::{Effect, Reentrant};
use crate::status::{Failure, Status, guard};

/// A subscriber. A thread of its own reads on between polls. In the child of a fork its calls fail.
pub struct Subscriber(Reentrant<bus::Subscriber>);

/// Takes an event from lineside_poll_each(), with the `context` that was given there.
pub type EventHandler = Option<unsafe extern "C" fn(context: *mut c_void, event: *const Event)>;

/// How live the picture of a topic is.
#[repr(C)]
#[allow(non_camel_case_types)]
pub enum Freshness {
    /// No publisher is known to have such a topic, or it is not subscribed to. The lag is UINT64_MAX.
    LINESIDE_IS_UNKNOWN = 0,
    LINESIDE_IS_CURRENT = 1,
    /// The lag is `behind_after` or more.
    LINESIDE_IS_BEHIND = 2,
}

/// Joins the bus. A NULL `config` stands for lineside_config_load(NULL, ...).
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_subscriber_open(
    config: Option<&Config>,
    subscriber: Option<&mut MaybeUninit<*mut Subscriber>>,
) -> Status {
    guard(|| {
        let subscriber = required("subscriber", subscriber)?.write(std::ptr::null_mut());
        let bus = bus::Subscriber::open(&config::given_or_usual(config)?)?;
        *subscriber = Box::into_raw(Box::new(Subscriber(Reentrant::new(bus))));
        Ok(())
    })
}

/// Asks for everything published on the matching topics from now on, or from up to `rewind_ns` ago. In a pattern, an
/// asterisk stands for one token and a final ">" for one or more. `subscription_id` may be NULL.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_subscribe(
    subscriber: Option<&mut Subscriber>,
    pattern: *const c_char,
    rewind_ns: u64,
    subscription_id: Option<&mut MaybeUninit<u64>>,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let pattern = unsafe { text("pattern", pattern) }?;
        let id = required("subscriber", subscriber)?.0.subscribe_from(pattern, Duration::from_nanos(rewind_ns))?;
        give(subscription_id, id.0);
        Ok(())
    })
}

/// Like lineside_subscribe(), for the present rather than the past. No message is older than `max_age_ns`, which is at
/// least 10 ms, when it is handed over. What cannot come within it is named with LINESIDE_CAUSE_TOO_OLD, and is not
/// fetched. Of the subscriptions that select a topic, the most patient counts.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_subscribe_within(
    subscriber: Option<&mut Subscriber>,
    pattern: *const c_char,
    max_age_ns: u64,
    subscription_id: Option<&mut MaybeUninit<u64>>,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let pattern = unsafe { text("pattern", pattern) }?;
        let id = required("subscriber", subscriber)?.0.subscribe_within(pattern, Duration::from_nanos(max_age_ns))?;
        give(subscription_id, id.0);
        Ok(())
    })
}

/// Ends a subscription. Delivery stops here. A topic that was behind gets one open loss notice, with
/// LINESIDE_CAUSE_UNSUBSCRIBED, for what was still to come.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_unsubscribe(subscriber: Option<&mut Subscriber>, subscription_id: u64) -> Status {
    guard(|| {
        let existed = required("subscriber", subscriber)?.0.unsubscribe(SubscriptionId(subscription_id))?;
        existed.then_some(()).ok_or_else(|| Failure::bad_argument(format!("no subscription has id {subscription_id}")))
    })
}

/// What lineside_poll() calls. Use it directly only from another language, with the size of your own lineside_event,
/// and UINT32_MAX for `reserved`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_poll_sized(
    subscriber: Option<&mut Subscriber>,
    events: *mut Event,
    event_size: usize,
    #[allow(unused_variables)] reserved: u32,
    capacity: usize,
    timeout_ns: i64,
    count: Option<&mut MaybeUninit<usize>>,
) -> Status {
    guard(|| {
        let count = required("count", count)?.write(0);
        check_size(event_size)?;
        // SAFETY: the header's contract.
        let places = unsafe { room("events", events.cast::<u8>(), capacity.saturating_mul(event_size)) }?;
        if places.is_empty() {
            return Err(Failure::bad_argument("`capacity` is 0"));
        }
        required("subscriber", subscriber)?.0.go_on(capacity, timeout(timeout_ns), |mut batch| {
            if batch.is_taken_singly(capacity) {
                return take_next(&mut batch, &mut places[..event_size]).map(|()| *count = 1);
            }
            let (now, events) = batch.at_once(capacity);
            let known = events.filter_map(|event| Event::of(event, now));
            *count = known.zip(places.chunks_exact_mut(event_size)).map(|(event, place)| event.write_to(place)).count();
            (*count > 0).then_some(())
        })?;
        Ok(())
    })
}

/// What lineside_poll_each() calls. Use it directly only from another language. Each event is written to `event`, which
/// has the size of your own lineside_event.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_poll_each_sized(
    subscriber: *mut Subscriber,
    event: *mut Event,
    event_size: usize,
    handler: EventHandler,
    context: *mut c_void,
    timeout_ns: i64,
    count: Option<&mut MaybeUninit<usize>>,
) -> Status {
    let mut handed_over = 0;
    let status = guard(|| {
        check_size(event_size)?;
        let handler = required("handler", handler)?;
        required("event", (!event.is_null()).then_some(()))?;
        // SAFETY: the header's contract.
        let place = || unsafe { std::slice::from_raw_parts_mut(event.cast(), event_size) };
        // SAFETY: the header's contract.
        let bus = &mut required("subscriber", unsafe { subscriber.as_mut() })?.0;
        let mut has_event =
            bus.go_on(1, timeout(timeout_ns), |mut it| take_next(&mut it, place())).map(|it| it.is_some())?;
        let mut rest = None;
        while has_event {
            handed_over += 1;
            // SAFETY: the header's contract. A close leaves the subscriber in place while a handler runs, and a batch is not
            // used again once the handler has called on its subscriber.
            unsafe {
                match Reentrant::call_handler(&raw mut (*subscriber).0, || handler(context, event)) {
                    Effect::None if rest.is_some() => {}
                    Effect::None | Effect::Used => rest = Some((*subscriber).0.rest()),
                    Effect::Closed => {
                        lineside_subscriber_close(subscriber);
                        break;
                    }
                }
            }
            has_event = rest.as_mut().and_then(|batch| take_next(batch, place())).is_some();
        }
        Ok(())
    });
    give(count, handed_over);
    status
}

/// Writes the next event of a kind that C knows.
#[inline(always)]
fn take_next(batch: &mut bus::Batch<'_>, place: &mut [MaybeUninit<u8>]) -> Option<()> {
    match batch.next_message() {
        Some((message, now)) => Event::of_message(message, now).write_to(place),
        None => std::iter::from_fn(|| batch.next_dated()).find_map(|(it, now)| Event::of(it, now))?.write_to(place),
    }
    Some(())
}

fn check_size(event_size: usize) -> Result<(), Failure> {
    match event_size {
        LEAST_EVENT_SIZE.. => Ok(()),
        _ => Err(Failure::bad_argument(format!("no lineside_event has {event_size} bytes"))),
    }
}

/// Says how live your picture is of a topic, or of the worst that matches a pattern. You have been given everything up
/// to `lag_ns` ago, which grows while events wait. `lag_ns` may be NULL. Events stay valid across this call.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_topic_freshness(
    subscriber: Option<&Subscriber>,
    pattern: *const c_char,
    freshness: Option<&mut MaybeUninit<Freshness>>,
    lag_ns: Option<&mut MaybeUninit<u64>>,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let pattern = unsafe { text("pattern", pattern) }?;
        bus::check_pattern(pattern).map_err(bus::Error::from)?;
        let found = required("subscriber", subscriber)?.0.freshness(pattern);
        required("freshness", freshness)?.write(match found {
            None => Freshness::LINESIDE_IS_UNKNOWN,
            Some(found) if found.is_behind => Freshness::LINESIDE_IS_BEHIND,
            Some(_) => Freshness::LINESIDE_IS_CURRENT,
        });
        give(lag_ns, found.map_or(u64::MAX, |found| nanos(found.lag)));
        Ok(())
    })
}

/// Gives a descriptor for your own event loop. Whenever it is readable (level-triggered), call lineside_poll() with a
/// timeout of 0. It belongs to the subscriber: do not read or close it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_subscriber_fd(
    subscriber: Option<&Subscriber>,
    fd: Option<&mut MaybeUninit<c_int>>,
) -> Status {
    guard(|| {
        required("fd", fd)?.write(required("subscriber", subscriber)?.0.as_fd().as_raw_fd());
        Ok(())
    })
}

/// Stores up to `capacity` counters, and sets `count` to how many there are in all.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_subscriber_counters(
    subscriber: Option<&Subscriber>,
    counters: *mut Counter,
    capacity: usize,
    count: Option<&mut MaybeUninit<usize>>,
) -> Status {
    guard(|| {
        let subscriber = &required("subscriber", subscriber)?.0;
        let entries = subscriber.counters().entries().chain(subscriber.socket_counters().entries());
        // SAFETY: the header's contract.
        unsafe { counters::copy_out(entries, counters, capacity, count) }
    })
}

/// Leaves the bus and releases the subscriber. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_subscriber_close(subscriber: *mut Subscriber) {
    guard(|| {
        // SAFETY: the header's contract.
        if unsafe { subscriber.as_mut() }.is_some_and(|it| it.0.close()) {
            // SAFETY: it came from `Box::into_raw`, and no call is using it.
            drop(unsafe { Box::from_raw(subscriber) });
        }
        Ok(())
    });
}
