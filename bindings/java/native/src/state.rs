//! Keyed state. Each result reaches Java as one array, which `StateReader.java` reads. As in `batch`, numbers are
//! little-endian and `bytes` has its length in front. `names` is `bytes` with spaces between the names.
//!
//! ```text
//! status    is_complete: u8, is_fresh: u8, lag_ns: i64, publishers: names, waiting_for: names
//! entry     publisher: bytes, topic: bytes, key: bytes, value: bytes, is_live: u8, is_disputed: u8
//! update    tag: u8, watch: i64, and then
//!   Put        stream, key: bytes, value: bytes, seq: i64         `seq` is 0 if it has none
//!   Delete     stream, key: bytes, seq: i64
//!   InStep     stream, seq: i64
//!   OutOfDate  stream, cause: bytes
//!   Synced     publishers: names
//!   Unsynced
//!   Unreadable publisher: bytes
//!   MemberLost, MemberBack  member: bytes
//!   MemberDiffers  member: bytes, topic: bytes, seq: i64
//!   Offender   publisher: bytes, host: bytes, topic: bytes
//!   LanDown    publisher: bytes, interface: bytes, cause: bytes
//!   LanUp      publisher: bytes, interface: bytes
//!   others     stream                                  which is publisher: bytes, epoch: i64, topic: bytes
//! ```

use std::time::Duration;

use jni::EnvUnowned;
use jni::objects::{JByteArray, JClass, JString};
use jni::sys::{jboolean, jlong};
use lineside::{Lapse, LiveMap, Origin, Record, Update, WatchId, Watcher};

use crate::batch::nanos;
use crate::boundary::{Handle, guard};
use crate::{Strings, load_config, read_strings};

struct Open {
    source: Source,
    /// The last updates. Java may have had no memory for them, so they are kept until it says that it has read them.
    last: Writer,
}

enum Source {
    Watcher(Box<Watcher>),
    Map(LiveMap),
}

/// Makes a call that both have.
macro_rules! either {
    ($open:expr, $($call:tt)*) => {
        match &mut $open.get().source {
            Source::Watcher(watcher) => watcher.$($call)*,
            Source::Map(map) => map.$($call)*,
        }
    };
}

#[unsafe(export_name = "Java_org_lineside_Native_openWatching")]
extern "system" fn open(env: EnvUnowned, _: JClass, is_map: jboolean, file: JString, settings: Strings) -> jlong {
    guard(env, |env| {
        let config = load_config(env, &file, &settings)?;
        let source =
            if is_map { Source::Map(LiveMap::open(&config)?) } else { Source::Watcher(Watcher::open(&config)?.into()) };
        Ok(Handle::create(Open { source, last: Writer::default() }))
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_watch")]
extern "system" fn watch(
    env: EnvUnowned,
    _: JClass,
    mut open: Handle<Open>,
    pattern: JString,
    names: Strings,
) -> jlong {
    guard(env, |env| {
        let (pattern, names) = (pattern.try_to_string(env)?, read_strings(env, &names)?);
        let expected = Vec::from_iter(names.iter().map(String::as_str));
        Ok(either!(open, watch_expecting(&pattern, &expected))?.0 as jlong)
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_unwatch")]
extern "system" fn unwatch(env: EnvUnowned, _: JClass, mut open: Handle<Open>, watch: jlong) -> jboolean {
    guard(env, |_| Ok(either!(open, unwatch(WatchId(watch as u64)))))
}

#[unsafe(export_name = "Java_org_lineside_Native_forget")]
extern "system" fn forget(env: EnvUnowned, _: JClass, mut open: Handle<Open>, publisher: JString) {
    guard(env, |env| {
        either!(open, forget(&publisher.try_to_string(env)?));
        Ok(())
    });
}

/// It is empty if there is no such watch.
#[unsafe(export_name = "Java_org_lineside_Native_status")]
extern "system" fn status<'a>(env: EnvUnowned<'a>, _: JClass, mut open: Handle<Open>, watch: jlong) -> JByteArray<'a> {
    guard(env, |env| {
        let mut out = Writer::default();
        if let Some(status) = either!(open, status(WatchId(watch as u64))) {
            out.byte(status.is_complete).byte(status.is_fresh).number(nanos(status.lag) as u64);
            out.sized(status.publishers.join(" ")).sized(status.waiting_for.join(" "));
        }
        Ok(env.byte_array_from_slice(&out.0)?)
    })
}

/// A map's entry for one key of a topic, or if `key` is null, all of its entries that match a pattern.
#[unsafe(export_name = "Java_org_lineside_Native_entries")]
extern "system" fn entries<'a>(
    env: EnvUnowned<'a>,
    _: JClass,
    mut open: Handle<Open>,
    topic: JString,
    key: JString,
) -> JByteArray<'a> {
    guard(env, |env| {
        let Source::Map(map) = &open.get().source else { unreachable!("only a LiveMap has the method") };
        let topic = topic.try_to_string(env)?;
        let check = if key.is_null() { lineside::check_pattern } else { lineside::check_topic };
        check(&topic).map_err(lineside::Error::from)?;
        let found =
            if key.is_null() { map.entries(&topic) } else { Vec::from_iter(map.get(&topic, &key.try_to_string(env)?)) };
        let mut out = Writer::default();
        for Record { publisher, topic, key, value, is_live, is_disputed, .. } in found {
            out.sized(publisher).sized(topic).sized(key).sized(value).byte(is_live).byte(is_disputed);
        }
        Ok(env.byte_array_from_slice(&out.0)?)
    })
}

/// A map's changes, or a watcher's next update. With a negative timeout there is none once a batch has been finished.
#[unsafe(export_name = "Java_org_lineside_Native_updates")]
extern "system" fn updates<'a>(
    env: EnvUnowned<'a>,
    _: JClass,
    mut open: Handle<Open>,
    ns: jlong,
    has_read_last: jboolean,
) -> JByteArray<'a> {
    let Open { source, last } = open.get();
    guard(env, |env| {
        if has_read_last {
            *last = Writer::default();
        }
        match source {
            Source::Watcher(watcher) if last.0.is_empty() => {
                watcher.rest().take(1).for_each(|update| last.update(update));
                // A batch ends early for a `Stale` to be put in.
                if last.0.is_empty() && (ns >= 0 || watcher.unread().len() > 0) {
                    watcher
                        .poll(Duration::from_nanos(ns.max(0) as u64))?
                        .take(1)
                        .for_each(|update| last.update(update));
                }
            }
            Source::Watcher(_) => {}
            Source::Map(map) => map.changes(Duration::ZERO).iter().for_each(|update| last.update(update)),
        }
        Ok(env.byte_array_from_slice(&last.0)?)
    })
}

#[unsafe(export_name = "Java_org_lineside_Native_closeWatching")]
extern "system" fn close(env: EnvUnowned, _: JClass, open: Handle<Open>) {
    guard(env, |_| {
        open.close();
        Ok(())
    });
}

#[repr(u8)]
enum Tag {
    Put,
    Delete,
    InStep,
    OutOfDate,
    Removed,
    Stale,
    Fresh,
    Synced,
    Unsynced,
    Unreadable,
    MemberLost,
    MemberBack,
    MemberDiffers,
    Offender,
    LanDown,
    LanUp,
}

#[derive(Default)]
struct Writer(Vec<u8>);

impl Writer {
    fn update(&mut self, update: Update<'_>) {
        match update {
            Update::Put { origin, key, value, seq } => {
                self.about(Tag::Put, origin).sized(key).sized(value).number(seq.map_or(0, |it| it.0))
            }
            Update::Delete { origin, key, seq } => {
                self.about(Tag::Delete, origin).sized(key).number(seq.map_or(0, |it| it.0))
            }
            Update::InStep { origin, seq } => self.about(Tag::InStep, origin).number(seq.0),
            Update::OutOfDate { origin, cause } => self.about(Tag::OutOfDate, origin).sized(match cause {
                Lapse::Loss => "EXPIRED",
                Lapse::Retired => "RETIRED",
                Lapse::EpochEnded => "PUBLISHER_GONE",
                _ => "UNKNOWN",
            }),
            Update::Removed { origin } => self.about(Tag::Removed, origin),
            Update::Stale { origin } => self.about(Tag::Stale, origin),
            Update::Fresh { origin } => self.about(Tag::Fresh, origin),
            Update::Synced { watch, publishers } => {
                self.byte(Tag::Synced as u8).number(watch.0).sized(publishers.join(" "))
            }
            Update::MemberLost { watch, member } => self.byte(Tag::MemberLost as u8).number(watch.0).sized(member),
            Update::MemberBack { watch, member } => self.byte(Tag::MemberBack as u8).number(watch.0).sized(member),
            Update::MemberDiffers { watch, member, topic, seq } => {
                self.byte(Tag::MemberDiffers as u8).number(watch.0).sized(member).sized(topic).number(seq.0)
            }
            Update::Offender { watch, publisher, host, topic } => {
                self.byte(Tag::Offender as u8).number(watch.0).sized(publisher).sized(host).sized(topic)
            }
            Update::LanDown { watch, publisher, interface, fault } => {
                let cause = fault.name().to_uppercase();
                self.byte(Tag::LanDown as u8).number(watch.0).sized(publisher).sized(interface).sized(cause)
            }
            Update::LanUp { watch, publisher, interface } => {
                self.byte(Tag::LanUp as u8).number(watch.0).sized(publisher).sized(interface)
            }
            Update::Unsynced { watch } => self.byte(Tag::Unsynced as u8).number(watch.0),
            Update::Unreadable { watch, publisher } => {
                self.byte(Tag::Unreadable as u8).number(watch.0).sized(publisher)
            }
            _ => self,
        };
    }

    fn about(&mut self, tag: Tag, origin: Origin<'_>) -> &mut Self {
        self.byte(tag as u8).number(origin.watch.0).sized(origin.publisher).number(origin.epoch.0).sized(origin.topic)
    }

    fn byte(&mut self, byte: impl Into<u8>) -> &mut Self {
        self.0.push(byte.into());
        self
    }

    fn number(&mut self, number: u64) -> &mut Self {
        self.0.extend(number.to_le_bytes());
        self
    }

    fn sized(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        self.0.extend((bytes.as_ref().len() as u32).to_le_bytes());
        self.0.extend_from_slice(bytes.as_ref());
        self
    }
}
