//! Subscribing.

use std::ffi::{c_char, c_int};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};
use std::time::Duration;

use bus::SubscriptionId;

use crate::arguments::{give, required, room, text};
use crate::config::{self, Config};
use crate::counters::{self, Counter};
use crate::event::Event;
use crate::status::{Failure, Status, guard};

/// A subscriber. It receives only inside lineside_poll().
pub struct Subscriber(bus::Subscriber);

/// Joins the bus. A NULL `config` stands for lineside_config_load(NULL, ...).
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_subscriber_open(
    config: Option<&Config>,
    subscriber: Option<&mut MaybeUninit<*mut Subscriber>>,
) -> Status {
    guard(|| {
        let subscriber = required("subscriber", subscriber)?.write(std::ptr::null_mut());
        *subscriber = Box::into_raw(Box::new(Subscriber(bus::Subscriber::open(&config::given_or_usual(config)?)?)));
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

/// Ends a subscription.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_unsubscribe(subscriber: Option<&mut Subscriber>, subscription_id: u64) -> Status {
    guard(|| {
        let existed = required("subscriber", subscriber)?.0.unsubscribe(SubscriptionId(subscription_id))?;
        existed.then_some(()).ok_or_else(|| Failure::bad_argument(format!("no subscription has id {subscription_id}")))
    })
}

/// Stores the next events, at most `capacity`, waiting up to `timeout_ns` for the first (for ever, if it is
/// negative). `count` is 0 if the time ran out or a signal arrived. What the events point to lasts until this
/// subscriber next polls, subscribes, unsubscribes or closes.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_poll(
    subscriber: Option<&mut Subscriber>,
    events: *mut Event,
    capacity: usize,
    timeout_ns: i64,
    count: Option<&mut MaybeUninit<usize>>,
) -> Status {
    guard(|| {
        let count = required("count", count)?.write(0);
        // SAFETY: the header's contract.
        let places = unsafe { room("events", events, capacity) }?;
        if places.is_empty() {
            return Err(Failure::bad_argument("`capacity` is 0"));
        }
        let timeout = u64::try_from(timeout_ns).map_or(Duration::MAX, Duration::from_nanos);
        let batch = required("subscriber", subscriber)?.0.poll_at_most(capacity, timeout)?;
        for (place, event) in places.iter_mut().zip(batch.all_at_once().filter_map(Event::of)) {
            place.write(event);
            *count += 1;
        }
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
pub unsafe extern "C" fn lineside_subscriber_close(subscriber: Option<Box<Subscriber>>) {
    guard(|| {
        drop(subscriber);
        Ok(())
    });
}
