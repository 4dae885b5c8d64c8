//! A publisher's history, and resuming from a bookmark.

use std::time::{Duration, SystemTime};

use jni::objects::{JByteArray, JClass, JLongArray, JString, JThread};
use jni::sys::{jint, jlong};
use jni::{Env, EnvUnowned, jni_sig, jni_str};
use lineside::{DurableSubscriber, HistoryHandle, HistoryProgress, Moment, Start};

use crate::batch::BatchWriter;
use crate::boundary::{Handle, Result, guard};
use crate::{Strings, load_config, publisher, read_strings};

struct Open {
    subscriber: DurableSubscriber,
    batch: BatchWriter,
}

/// It must be given to `syncHistory` once. Other threads may use the publisher meanwhile.
#[unsafe(export_name = "Java_org_lineside_NativeHistory_historyOf")]
extern "system" fn history_of(env: EnvUnowned, _: JClass, mut open: Handle<publisher::Open>) -> jlong {
    guard(env, |_| Ok(Handle::create(open.get().publisher.history()?)))
}

#[unsafe(export_name = "Java_org_lineside_NativeHistory_syncHistory")]
extern "system" fn sync(env: EnvUnowned, _: JClass, history: Handle<HistoryHandle>, ns: jlong, into: JLongArray) {
    guard(env, |env| {
        let thread = JThread::current_thread(env)?;
        let is_interrupted = || {
            env.call_method(&thread, jni_str!("isInterrupted"), jni_sig!("()Z"), &[])
                .and_then(|it| it.z())
                .unwrap_or(true)
        };
        let HistoryProgress { published, on_disk, waiting, dropped, .. } =
            history.take().sync_unless(Duration::from_nanos(ns.max(0) as u64), is_interrupted);
        Ok(into.set_region(env, 0, &[published, on_disk, waiting, dropped].map(|it| it as jlong))?)
    });
}

/// `bookmark_file` and `bookmark` may be null, and `since_ms` negative, for none.
#[unsafe(export_name = "Java_org_lineside_NativeHistory_open")]
extern "system" fn open(
    env: EnvUnowned,
    _: JClass,
    patterns: Strings,
    bookmark_file: JString,
    bookmark: JString,
    since_ms: jlong,
    file: JString,
    settings: Strings,
) -> jlong {
    guard(env, |env| {
        let (config, patterns) = (load_config(env, &file, &settings)?, read_strings(env, &patterns)?);
        let since = u64::try_from(since_ms).ok().map(|it| SystemTime::UNIX_EPOCH + Duration::from_millis(it));
        let start = Start::new(optional(env, &bookmark)?.as_deref(), since)?;
        let patterns = Vec::from_iter(patterns.iter().map(String::as_str));
        let subscriber = match optional(env, &bookmark_file)? {
            Some(file) => DurableSubscriber::open_with_file(&config, &patterns, file, start)?,
            None => DurableSubscriber::open(&config, &patterns, start)?,
        };
        Ok(Handle::create(Open { subscriber, batch: BatchWriter::default() }))
    })
}

/// Returns the size of the next event, or 0 if there is none. One that does not fit in `into` is kept for the next call.
#[unsafe(export_name = "Java_org_lineside_NativeHistory_nextEvent")]
extern "system" fn next(env: EnvUnowned, _: JClass, mut open: Handle<Open>, ns: jlong, into: JByteArray) -> jint {
    let Open { subscriber, batch } = open.get();
    guard(env, |env| {
        if batch.bytes.is_empty() && subscriber.next(Duration::from_nanos(ns.max(0) as u64))?.is_some() {
            // Before its age is read, so that a delay between the two errs old.
            let now = Moment::now();
            batch.write(subscriber.last(), now);
        }
        let size = batch.bytes.len();
        if size <= into.len(env)? {
            into.set_region(env, 0, bytemuck::cast_slice(&batch.bytes))?;
            batch.bytes.clear();
        }
        Ok(size as jint)
    })
}

#[unsafe(export_name = "Java_org_lineside_NativeHistory_bookmark")]
extern "system" fn bookmark<'a>(env: EnvUnowned<'a>, _: JClass, mut open: Handle<Open>) -> JString<'a> {
    guard(env, |env| Ok(env.new_string(open.get().subscriber.bookmark().to_string())?))
}

#[unsafe(export_name = "Java_org_lineside_NativeHistory_save")]
extern "system" fn save(env: EnvUnowned, _: JClass, mut open: Handle<Open>) {
    guard(env, |_| Ok(open.get().subscriber.save()?));
}

#[unsafe(export_name = "Java_org_lineside_NativeHistory_close")]
extern "system" fn close(env: EnvUnowned, _: JClass, open: Handle<Open>) {
    guard(env, |_| {
        open.close();
        Ok(())
    });
}

fn optional(env: &mut Env, text: &JString) -> Result<Option<String>> {
    Ok(if text.is_null() { None } else { Some(text.try_to_string(env)?) })
}
