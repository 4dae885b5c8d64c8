//! Publishing.

use std::time::Duration;

use jni::EnvUnowned;
use jni::objects::{JByteArray, JClass, JIntArray, JString};
use jni::sys::{jboolean, jint, jlong};
use lineside::{Error, Publisher, Role, Seq, TopicId};

use crate::boundary::{Handle, Result, guard};
use crate::{Strings, counters_as_text, load_config, read_strings};

pub struct Open {
    pub publisher: Publisher,
    /// A payload is copied out of its array, since pinning the array would hold up the collector.
    payload: Vec<u8>,
}

/// No message has the number 0. Java does the waiting, so that its thread can be interrupted and others can call.
fn number_unless_busy(outcome: lineside::Result<Seq>) -> Result<jlong> {
    match outcome {
        Err(Error::Busy) => Ok(0),
        outcome => Ok(outcome?.0 as jlong),
    }
}

#[unsafe(export_name = "Java_org_lineside_Native_openPublisher")]
extern "system" fn open(env: EnvUnowned, _: JClass, name: JString, file: JString, settings: Strings) -> jlong {
    guard(env, |env| {
        let publisher = Publisher::open(&load_config(env, &file, &settings)?, &name.try_to_string(env)?)?;
        Ok(Handle::create(Open { publisher, payload: Vec::new() }))
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_declare")]
extern "system" fn declare(env: EnvUnowned, _: JClass, mut open: Handle<Open>, topic: JString) -> jint {
    guard(env, |env| Ok(open.get().publisher.declare(&topic.try_to_string(env)?)?.0 as jint))
}

#[unsafe(export_name = "Java_org_lineside_Native_declareStream")]
extern "system" fn declare_stream(
    env: EnvUnowned,
    _: JClass,
    mut open: Handle<Open>,
    stream: JString,
    topics: Strings,
    ids: JIntArray,
) {
    guard(env, |env| {
        let topics = read_strings(env, &topics)?;
        let topics: Vec<_> = topics.iter().map(String::as_str).collect();
        let declared = open.get().publisher.declare_stream(&stream.try_to_string(env)?, &topics)?;
        Ok(ids.set_region(env, 0, &declared.iter().map(|id| id.0 as jint).collect::<Vec<_>>())?)
    });
}

#[unsafe(export_name = "Java_org_lineside_Native_publish")]
extern "system" fn publish(
    env: EnvUnowned,
    _: JClass,
    mut open: Handle<Open>,
    topic: jint,
    bytes: JByteArray,
    offset: jint,
    length: jint,
) -> jlong {
    let Open { publisher, payload } = open.get();
    guard(env, |env| {
        payload.resize(length as usize, 0);
        bytes.get_region(env, offset, bytemuck::cast_slice_mut(payload))?;
        number_unless_busy(publisher.try_publish(TopicId(topic as u32), payload))
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_declareState")]
extern "system" fn declare_state(env: EnvUnowned, _: JClass, mut open: Handle<Open>, topic: JString) -> jint {
    guard(env, |env| Ok(open.get().publisher.declare_state(&topic.try_to_string(env)?)?.0 as jint))
}

#[unsafe(export_name = "Java_org_lineside_Native_change")]
extern "system" fn change(
    env: EnvUnowned,
    _: JClass,
    mut open: Handle<Open>,
    topic: jint,
    key: JString,
    value: JByteArray,
) -> jlong {
    let Open { publisher, payload } = open.get();
    guard(env, |env| {
        let (topic, key) = (TopicId(topic as u32), key.try_to_string(env)?);
        if value.is_null() {
            return number_unless_busy(publisher.try_delete(topic, &key));
        }
        payload.resize(value.len(env)?, 0);
        value.get_region(env, 0, bytemuck::cast_slice_mut(payload))?;
        number_unless_busy(publisher.try_put(topic, &key, payload))
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_retire")]
extern "system" fn retire(env: EnvUnowned, _: JClass, mut open: Handle<Open>, topic: jint) {
    guard(env, |_| Ok(open.get().publisher.retire(TopicId(topic as u32))?));
}

#[unsafe(export_name = "Java_org_lineside_Native_markComplete")]
extern "system" fn mark_complete(env: EnvUnowned, _: JClass, mut open: Handle<Open>) {
    guard(env, |_| {
        open.get().publisher.mark_complete();
        Ok(())
    });
}

#[unsafe(export_name = "Java_org_lineside_Native_flush")]
extern "system" fn flush(env: EnvUnowned, _: JClass, mut open: Handle<Open>) {
    guard(env, |_| {
        open.get().publisher.flush();
        Ok(())
    });
}

#[unsafe(export_name = "Java_org_lineside_Native_epoch")]
extern "system" fn epoch(env: EnvUnowned, _: JClass, mut open: Handle<Open>) -> jlong {
    guard(env, |_| Ok(open.get().publisher.epoch().0 as jlong))
}

#[unsafe(export_name = "Java_org_lineside_Native_hasTwin")]
extern "system" fn has_twin(env: EnvUnowned, _: JClass, mut open: Handle<Open>) -> jboolean {
    guard(env, |_| Ok(open.get().publisher.has_twin()))
}

#[unsafe(export_name = "Java_org_lineside_Native_publisherCounters")]
extern "system" fn counters<'a>(env: EnvUnowned<'a>, _: JClass, mut open: Handle<Open>) -> JString<'a> {
    let it = &open.get().publisher;
    guard(env, |env| counters_as_text(env, it.counters().entries().chain(it.socket_counters().entries())))
}

#[unsafe(export_name = "Java_org_lineside_Native_closePublisher")]
extern "system" fn close<'a>(env: EnvUnowned<'a>, _: JClass, open: Handle<Open>) -> JString<'a> {
    guard(env, |env| {
        let receipt = open.take().publisher.close()?;
        Ok(env.new_string(format!("{} {} {} {receipt}", receipt.confirmed, receipt.lost, receipt.unheard))?)
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_openPublisherAs")]
extern "system" fn open_as(
    env: EnvUnowned,
    _: JClass,
    name: JString,
    member: JString,
    run: jlong,
    alive_within_ns: jlong,
    file: JString,
    settings: Strings,
) -> jlong {
    guard(env, |env| {
        let member = (!member.is_null()).then(|| member.try_to_string(env)).transpose()?;
        let run = member.is_some().then_some(run as u64);
        let role = Role::new(member.as_deref(), run, Some(Duration::from_nanos(alive_within_ns as u64)))?;
        let publisher = Publisher::open_as(&load_config(env, &file, &settings)?, &name.try_to_string(env)?, role)?;
        Ok(Handle::create(Open { publisher, payload: Vec::new() }))
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_sendNumbered")]
extern "system" fn send_numbered(
    env: EnvUnowned,
    _: JClass,
    mut open: Handle<Open>,
    topic: jint,
    number: jlong,
    key: JString,
    bytes: JByteArray,
) -> jlong {
    let Open { publisher, payload } = open.get();
    guard(env, |env| {
        let (topic, member) = (TopicId(topic as u32), publisher.numbered(number as u64));
        if !bytes.is_null() {
            payload.resize(bytes.len(env)?, 0);
            bytes.get_region(env, 0, bytemuck::cast_slice_mut(payload))?;
        }
        let outcome = match (key.is_null(), bytes.is_null()) {
            (true, _) => member.try_publish(topic, payload),
            (false, false) => member.try_put(topic, &key.try_to_string(env)?, payload),
            (false, true) => member.try_delete(topic, &key.try_to_string(env)?),
        };
        number_unless_busy(outcome.map(|()| Seq(1)))
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_retireNumbered")]
extern "system" fn retire_numbered(env: EnvUnowned, _: JClass, mut open: Handle<Open>, topic: jint, number: jlong) {
    guard(env, |_| Ok(open.get().publisher.numbered(number as u64).retire(TopicId(topic as u32))?));
}

#[unsafe(export_name = "Java_org_lineside_Native_skipTo")]
extern "system" fn skip_to(env: EnvUnowned, _: JClass, mut open: Handle<Open>, number: jlong) {
    guard(env, |_| Ok(open.get().publisher.skip_to(number as u64)?));
}

#[unsafe(export_name = "Java_org_lineside_Native_resumeAfter")]
extern "system" fn resume_after(env: EnvUnowned, _: JClass, mut open: Handle<Open>, number: jlong) {
    guard(env, |_| Ok(open.get().publisher.resume_after(number as u64)?));
}

#[unsafe(export_name = "Java_org_lineside_Native_finish")]
extern "system" fn finish(env: EnvUnowned, _: JClass, mut open: Handle<Open>) {
    guard(env, |_| Ok(open.get().publisher.finish()?));
}

#[unsafe(export_name = "Java_org_lineside_Native_alive")]
extern "system" fn alive(env: EnvUnowned, _: JClass, mut open: Handle<Open>) {
    guard(env, |_| Ok(open.get().publisher.alive()?));
}

#[unsafe(export_name = "Java_org_lineside_Native_sourceGone")]
extern "system" fn source_gone(env: EnvUnowned, _: JClass, mut open: Handle<Open>) {
    guard(env, |_| Ok(open.get().publisher.source_gone()?));
}
