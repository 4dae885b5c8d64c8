//! Subscribing. A poll crosses into Rust once for hundreds of events.

use std::time::Duration;

use jni::EnvUnowned;
use jni::objects::{JByteArray, JClass, JLongArray, JString};
use jni::sys::{jboolean, jint, jlong};
use lineside::{Moment, Subscriber, SubscriptionId};

use crate::batch::{BatchWriter, nanos};
use crate::boundary::{Handle, guard};
use crate::{Strings, counters_as_text, load_config};

/// About how much crosses into Java at a time.
const PART_BYTES: usize = 128 << 10;

struct Open {
    subscriber: Subscriber,
    batch: BatchWriter,
}

#[unsafe(export_name = "Java_org_lineside_Native_openSubscriber")]
extern "system" fn open(env: EnvUnowned, _: JClass, file: JString, settings: Strings) -> jlong {
    guard(env, |env| {
        let subscriber = Subscriber::open(&load_config(env, &file, &settings)?)?;
        Ok(Handle::create(Open { subscriber, batch: BatchWriter::default() }))
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_subscribe")]
extern "system" fn subscribe(env: EnvUnowned, _: JClass, mut open: Handle<Open>, pattern: JString, ns: jlong) -> jlong {
    let (subscriber, rewind) = (&mut open.get().subscriber, Duration::from_nanos(ns as u64));
    guard(env, |env| Ok(subscriber.subscribe_from(&pattern.try_to_string(env)?, rewind)?.0 as jlong))
}

#[unsafe(export_name = "Java_org_lineside_Native_subscribeWithin")]
extern "system" fn within(env: EnvUnowned, _: JClass, mut open: Handle<Open>, pattern: JString, ns: jlong) -> jlong {
    let (subscriber, max_age) = (&mut open.get().subscriber, Duration::from_nanos(ns.max(0) as u64));
    guard(env, |env| Ok(subscriber.subscribe_within(&pattern.try_to_string(env)?, max_age)?.0 as jlong))
}

#[unsafe(export_name = "Java_org_lineside_Native_unsubscribe")]
extern "system" fn unsubscribe(env: EnvUnowned, _: JClass, mut open: Handle<Open>, id: jlong) -> jboolean {
    guard(env, |_| Ok(open.get().subscriber.unsubscribe(SubscriptionId(id as u64))?))
}

/// Returns the size of a part of what waits. One that does not fit in `into` is kept for the next call. `counts` gets its
/// events, all that waited, and the nanoseconds after which any that are left must be given back.
#[unsafe(export_name = "Java_org_lineside_Native_poll")]
extern "system" fn poll(
    env: EnvUnowned,
    _: JClass,
    mut open: Handle<Open>,
    ns: jlong,
    into: JByteArray,
    counts: JLongArray,
) -> jint {
    let Open { subscriber, batch } = open.get();
    guard(env, |env| {
        if batch.bytes.is_empty() {
            let polled = subscriber.poll(Duration::from_nanos(ns as u64))?;
            // Before the ages are read, so that a delay between the two errs old.
            let now = Moment::now();
            let (mut events, time) = polled.to_copy();
            let (waiting, mut count) = (events.len(), 0);
            while batch.bytes.len() < PART_BYTES
                && let Some(event) = events.next()
            {
                batch.write(event, now);
                count += 1;
            }
            counts.set_region(env, 0, &[count, waiting as jlong, nanos(time)])?;
        }
        let size = batch.bytes.len();
        if size <= into.len(env)? {
            into.set_region(env, 0, bytemuck::cast_slice(&batch.bytes))?;
            batch.bytes.clear();
        }
        Ok(size as jint)
    })
}

/// The next poll has the last so many events again.
#[unsafe(export_name = "Java_org_lineside_Native_giveBackEvents")]
extern "system" fn give_back(env: EnvUnowned, _: JClass, mut open: Handle<Open>, events: jint) {
    let Open { subscriber, batch } = open.get();
    guard(env, |_| {
        subscriber.give_back(events as usize);
        batch.forget_names();
        Ok(())
    });
}

/// Says whether the topic is known. If so, `into` gets its lag in nanoseconds, and 1 if that is too much.
#[unsafe(export_name = "Java_org_lineside_Native_freshness")]
extern "system" fn freshness(
    env: EnvUnowned,
    _: JClass,
    mut open: Handle<Open>,
    pattern: JString,
    unread: jint,
    into: JLongArray,
) -> jboolean {
    guard(env, |env| {
        let pattern = pattern.try_to_string(env)?;
        lineside::check_pattern(&pattern).map_err(lineside::Error::from)?;
        open.get().subscriber.note_handed_over(unread as usize);
        let Some(found) = open.get().subscriber.freshness(&pattern) else { return Ok(false) };
        into.set_region(env, 0, &[nanos(found.lag), found.is_behind.into()])?;
        Ok(true)
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_nanosSince")]
extern "system" fn nanos_since(_: EnvUnowned, _: JClass, moment: jlong) -> jlong {
    nanos(Moment(moment).elapsed())
}

#[unsafe(export_name = "Java_org_lineside_Native_subscriberCounters")]
extern "system" fn counters<'a>(env: EnvUnowned<'a>, _: JClass, mut open: Handle<Open>) -> JString<'a> {
    let it = &open.get().subscriber;
    guard(env, |env| counters_as_text(env, it.counters().entries().chain(it.socket_counters().entries())))
}

#[unsafe(export_name = "Java_org_lineside_Native_closeSubscriber")]
extern "system" fn close(env: EnvUnowned, _: JClass, open: Handle<Open>) {
    guard(env, |_| {
        open.close();
        Ok(())
    });
}
