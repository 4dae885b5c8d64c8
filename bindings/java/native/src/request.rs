//! Request and reply. Java's threads wait on handles of their own, so that they do not keep each other out.

use std::sync::Arc;
use std::time::Duration;

use jni::EnvUnowned;
use jni::objects::{JByteArray, JClass, JString};
use jni::sys::jlong;
use lineside::{Answer, Call, Caller, Request, Server};

use crate::boundary::{Handle, guard};
use crate::publisher::Open;
use crate::{Strings, load_config};

fn duration(nanos: jlong) -> Duration {
    Duration::from_nanos(nanos.max(0) as u64)
}

#[unsafe(export_name = "Java_org_lineside_Native_openCaller")]
extern "system" fn open_caller(env: EnvUnowned, _: JClass, file: JString, settings: Strings) -> jlong {
    guard(env, |env| Ok(Handle::create(Caller::open(&load_config(env, &file, &settings)?)?)))
}

#[unsafe(export_name = "Java_org_lineside_Native_startCall")]
extern "system" fn start_call(
    env: EnvUnowned,
    _: JClass,
    mut caller: Handle<Caller>,
    topic: JString,
    payload: JByteArray,
    timeout_nanos: jlong,
) -> jlong {
    guard(env, |env| {
        let (topic, payload) = (topic.try_to_string(env)?, env.convert_byte_array(&payload)?);
        Ok(Handle::create(caller.get().start(&topic, &payload, duration(timeout_nanos))?))
    })
}

/// The length of a text, the text, an epoch and a payload. The text is the replier's name, or a reason after a space.
#[unsafe(export_name = "Java_org_lineside_Native_awaitAnswer")]
extern "system" fn await_answer<'a>(
    env: EnvUnowned<'a>,
    _: JClass,
    mut call: Handle<Call>,
    timeout_nanos: jlong,
) -> JByteArray<'a> {
    guard(env, |env| {
        let (text, epoch, payload) = match call.get().wait_for(duration(timeout_nanos)) {
            None => return Ok(JByteArray::default()),
            Some(Answer::Reply(reply)) => (reply.publisher.to_string(), reply.epoch.0, reply.payload),
            Some(Answer::NotDelivered(reason)) => (format!(" {}", reason.name()), 0, Vec::new()),
            Some(Answer::Unknown) => Default::default(),
        };
        Ok(env
            .byte_array_from_slice(&[&[text.len() as u8], text.as_bytes(), &epoch.to_be_bytes(), &payload].concat())?)
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_endCall")]
extern "system" fn end_call(env: EnvUnowned, _: JClass, call: Handle<Call>) {
    release(env, call);
}

#[unsafe(export_name = "Java_org_lineside_Native_closeCaller")]
extern "system" fn close_caller(env: EnvUnowned, _: JClass, caller: Handle<Caller>) {
    release(env, caller);
}

#[unsafe(export_name = "Java_org_lineside_Native_serve")]
extern "system" fn serve(env: EnvUnowned, _: JClass, mut open: Handle<Open>, patterns: JString) -> jlong {
    guard(env, |env| Ok(Handle::create(Arc::new(open.get().publisher.serve(&patterns.try_to_string(env)?)?))))
}

#[unsafe(export_name = "Java_org_lineside_Native_shareServer")]
extern "system" fn share_server(_: EnvUnowned, _: JClass, mut server: Handle<Arc<Server>>) -> jlong {
    Handle::create(Arc::clone(server.get()))
}

/// It uses up the share.
#[unsafe(export_name = "Java_org_lineside_Native_receiveRequest")]
extern "system" fn receive(env: EnvUnowned, _: JClass, share: Handle<Arc<Server>>, timeout_nanos: jlong) -> jlong {
    guard(env, |_| Ok(share.take().receive(duration(timeout_nanos))?.map_or(0, Handle::create)))
}

#[unsafe(export_name = "Java_org_lineside_Native_closeServer")]
extern "system" fn close_server(env: EnvUnowned, _: JClass, server: Handle<Arc<Server>>) {
    guard(env, |_| {
        server.take().close();
        Ok(())
    });
}

#[unsafe(export_name = "Java_org_lineside_Native_letServerGo")]
extern "system" fn let_server_go(env: EnvUnowned, _: JClass, server: Handle<Arc<Server>>) {
    guard(env, |_| {
        server.take().let_go();
        Ok(())
    });
}

/// The caller's address and port, the length of the topic, the topic and the payload.
#[unsafe(export_name = "Java_org_lineside_Native_readRequest")]
extern "system" fn read_request<'a>(env: EnvUnowned<'a>, _: JClass, mut request: Handle<Request>) -> JByteArray<'a> {
    let request = request.get();
    let (host, port, topic) = (request.caller().ip().octets(), request.caller().port(), request.topic().as_bytes());
    let bytes = [&host[..], &port.to_be_bytes(), &[topic.len() as u8], topic, request.payload()].concat();
    guard(env, |env| Ok(env.byte_array_from_slice(&bytes)?))
}

#[unsafe(export_name = "Java_org_lineside_Native_timeLeftNanos")]
extern "system" fn time_left(_: EnvUnowned, _: JClass, mut request: Handle<Request>) -> jlong {
    request.get().time_left().as_nanos().try_into().unwrap_or(jlong::MAX)
}

#[unsafe(export_name = "Java_org_lineside_Native_reply")]
extern "system" fn reply(env: EnvUnowned, _: JClass, mut request: Handle<Request>, payload: JByteArray) {
    guard(env, |env| Ok(request.get().reply(&env.convert_byte_array(&payload)?)?));
}

#[unsafe(export_name = "Java_org_lineside_Native_closeRequest")]
extern "system" fn close_request(env: EnvUnowned, _: JClass, request: Handle<Request>) {
    release(env, request);
}

fn release<T: Send>(env: EnvUnowned, handle: Handle<T>) {
    guard(env, |_| {
        handle.close();
        Ok(())
    });
}
