//! Subscribing. Each event is taken in a call of its own, and so is judged just before the handler gets it.

use std::time::Duration;

use jni::EnvUnowned;
use jni::objects::{JByteArray, JClass, JLongArray, JString};
use jni::sys::{jboolean, jint, jlong};
use lineside::{Moment, Subscriber, SubscriptionId};

use crate::batch::{BatchWriter, nanos};
use crate::boundary::{Handle, guard};
use crate::{Strings, counters_as_text, load_config};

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
    guard(env, |_| Ok(open.get().subscriber.unsubscribe_after_batch(SubscriptionId(id as u64))?))
}

/// Returns the size of the next event, or 0 if there is none. One that does not fit in `into` is kept for the next call.
#[unsafe(export_name = "Java_org_lineside_Native_nextEvent")]
extern "system" fn next(env: EnvUnowned, _: JClass, mut open: Handle<Open>, ns: jlong, into: JByteArray) -> jint {
    let Open { subscriber, batch } = open.get();
    guard(env, |env| {
        if batch.bytes.is_empty() {
            subscriber.go_on(1, Duration::from_nanos(ns as u64), |mut events| {
                events.next_dated().map(|(event, now)| batch.write(event, now))
            })?;
        }
        let size = batch.bytes.len();
        if size <= into.len(env)? {
            into.set_region(env, 0, bytemuck::cast_slice(&batch.bytes))?;
            batch.bytes.clear();
        }
        Ok(size as jint)
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_eventsWaiting")]
extern "system" fn waiting(env: EnvUnowned, _: JClass, mut open: Handle<Open>) -> jlong {
    guard(env, |_| Ok(open.get().subscriber.waiting() as jlong))
}

/// Says whether the topic is known. If so, `into` gets its lag in nanoseconds, and 1 if that is too much.
#[unsafe(export_name = "Java_org_lineside_Native_freshness")]
extern "system" fn freshness(
    env: EnvUnowned,
    _: JClass,
    mut open: Handle<Open>,
    pattern: JString,
    into: JLongArray,
) -> jboolean {
    guard(env, |env| {
        let pattern = pattern.try_to_string(env)?;
        lineside::check_pattern(&pattern).map_err(lineside::Error::from)?;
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
