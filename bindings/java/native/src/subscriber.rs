//! Subscribing. Each poll crosses into Rust once, however many events it brings.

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

#[unsafe(export_name = "Java_org_lineside_Native_unsubscribe")]
extern "system" fn unsubscribe(env: EnvUnowned, _: JClass, mut open: Handle<Open>, id: jlong) -> jboolean {
    guard(env, |_| Ok(open.get().subscriber.unsubscribe(SubscriptionId(id as u64))?))
}

/// Returns the batch's size. One that does not fit in `into` is kept for the next call.
#[unsafe(export_name = "Java_org_lineside_Native_poll")]
extern "system" fn poll(env: EnvUnowned, _: JClass, mut open: Handle<Open>, ns: jlong, into: JByteArray) -> jint {
    let Open { subscriber, batch } = open.get();
    guard(env, |env| {
        if batch.bytes.is_empty() {
            let events = subscriber.poll(Duration::from_nanos(ns as u64))?;
            let now = Moment::now();
            events.all_at_once().for_each(|event| batch.write(event, now));
        }
        let size = batch.bytes.len();
        if size <= into.len(env)? {
            into.set_region(env, 0, bytemuck::cast_slice(&batch.bytes))?;
            batch.bytes.clear();
        }
        Ok(size as jint)
    })
}

/// Says whether the next poll will have the rest of the batch again.
#[unsafe(export_name = "Java_org_lineside_Native_endBatchAfter")]
extern "system" fn end_batch_after(env: EnvUnowned, _: JClass, mut open: Handle<Open>, events: jint) -> jboolean {
    let Open { subscriber, batch } = open.get();
    guard(env, |_| {
        let has_ended = subscriber.end_batch_after(events as usize);
        if has_ended {
            batch.forget_names();
        }
        Ok(has_ended)
    })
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
