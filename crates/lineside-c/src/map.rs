//! Keyed state that a thread keeps up.

use std::ffi::{c_char, c_void};
use std::mem::MaybeUninit;

use bus::WatchId;

use crate::arguments::{give, required, room, text, texts, timeout, watch_exists};
use crate::config::{self, Config};
use crate::event::Text;
use crate::status::{Failure, Status, guard};
use crate::update::{UpdateHandler, WatchStatus, tell};

/// The present state of the topics that it watches, kept up by a thread of its own. Threads and handlers may share it.
pub struct Map(bus::LiveMap);

/// One publisher's value for a key.
#[repr(C)]
pub struct Entry {
    pub publisher: Text,
    pub topic: Text,
    pub key: Text,
    pub value: *const u8,
    pub value_size: usize,
    /// Its stream is in step and fresh, and it is not disputed.
    pub is_live: bool,
    /// Another publisher of the topic has another value for the key, or has deleted it, and is live or spoke later.
    pub is_disputed: bool,
}

/// The entry, and what it points to, last until the handler returns.
pub type EntryHandler = Option<unsafe extern "C" fn(context: *mut c_void, entry: *const Entry)>;

fn usable(map: Option<&Map>) -> Result<&bus::LiveMap, Failure> {
    let map = &required("map", map)?.0;
    map.birthplace().check()?;
    Ok(map)
}

/// Joins the bus, and starts the thread. A NULL `config` stands for lineside_config_load(NULL, ...).
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_map_open(config: Option<&Config>, map: Option<&mut MaybeUninit<*mut Map>>) -> Status {
    guard(|| {
        let map = required("map", map)?.write(std::ptr::null_mut());
        *map = Box::into_raw(Box::new(Map(bus::LiveMap::open(&config::given_or_usual(config)?)?)));
        Ok(())
    })
}

/// As lineside_watch().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_map_watch(
    map: Option<&Map>,
    pattern: *const c_char,
    expected: *const *const c_char,
    expected_count: usize,
    watch_id: Option<&mut MaybeUninit<u64>>,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let (pattern, expected) = unsafe { (text("pattern", pattern)?, texts("expected", expected, expected_count)?) };
        give(watch_id, usable(map)?.watch_expecting(pattern, &expected)?.0);
        Ok(())
    })
}

/// As lineside_unwatch().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_map_unwatch(map: Option<&Map>, watch_id: u64) -> Status {
    guard(|| watch_exists(watch_id, usable(map)?.unwatch(WatchId(watch_id)).then_some(())))
}

/// As lineside_watcher_forget().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_map_forget(map: Option<&Map>, publisher: *const c_char) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        usable(map)?.forget(unsafe { text("publisher", publisher) }?);
        Ok(())
    })
}

/// Says whether a watch is complete and fresh, after waiting up to `timeout_ns` for it to be complete (for ever, if
/// that is negative). A signal does not end the wait.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_map_status(
    map: Option<&Map>,
    watch_id: u64,
    timeout_ns: i64,
    status: Option<&mut MaybeUninit<WatchStatus>>,
) -> Status {
    guard(|| {
        let (map, status, watch) = (usable(map)?, required("status", status)?, WatchId(watch_id));
        if !watch_exists(watch_id, map.status(watch))?.is_complete {
            map.wait_until_complete(watch, timeout(timeout_ns));
        }
        status.write(watch_exists(watch_id, map.status(watch))?.into());
        Ok(())
    })
}

/// Copies a key's value, and sets `size`. It gives LINESIDE_NOT_FOUND if the map has none, and LINESIDE_TOO_LARGE if
/// `size` is over `capacity`. Of several publishers' values it is that of the one which changed it first, for as
/// long as that is live. While they differ `is_live` is false, and lineside_map_entries() gives each.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_map_get(
    map: Option<&Map>,
    topic: *const c_char,
    key: *const c_char,
    value: *mut c_void,
    capacity: usize,
    size: Option<&mut MaybeUninit<usize>>,
    is_live: Option<&mut MaybeUninit<bool>>,
) -> Status {
    guard(|| {
        let (size, is_live) = (required("size", size)?.write(0), required("is_live", is_live)?.write(false));
        // SAFETY: the header's contract.
        let (topic, key, place) =
            unsafe { (text("topic", topic)?, text("key", key)?, room("value", value.cast::<u8>(), capacity)?) };
        bus::check_topic(topic).map_err(bus::Error::from)?;
        let missing = || Failure::new(Status::LINESIDE_NOT_FOUND, format!("{topic} has no key `{key}`"));
        let record = usable(map)?.get(topic, key).ok_or_else(missing)?;
        (*size, *is_live) = (record.value.len(), record.is_live);
        let too_large = || Failure::new(Status::LINESIDE_TOO_LARGE, format!("the value has {size} bytes"));
        place.get_mut(..*size).ok_or_else(too_large)?.write_copy_of_slice(&record.value);
        Ok(())
    })
}

/// Calls `handler` with every value on the watched topics that match, all from one moment.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_map_entries(
    map: Option<&Map>,
    pattern: *const c_char,
    handler: EntryHandler,
    context: *mut c_void,
) -> Status {
    guard(|| {
        let handler = required("handler", handler)?;
        // SAFETY: the header's contract.
        let pattern = unsafe { text("pattern", pattern) }?;
        bus::check_pattern(pattern).map_err(bus::Error::from)?;
        for record in usable(map)?.entries(pattern) {
            let entry = Entry {
                publisher: record.publisher.as_str().into(),
                topic: record.topic.as_str().into(),
                key: record.key.as_str().into(),
                value: record.value.as_ptr(),
                value_size: record.value.len(),
                is_live: record.is_live,
                is_disputed: record.is_disputed,
            };
            // SAFETY: the header's contract.
            unsafe { handler(context, &entry) };
        }
        Ok(())
    })
}

/// Calls `handler` with what has changed since the last call, and only the latest value of each key, so that a slow
/// screen stays current. It waits for any as lineside_map_status() does. The picture is exact at LINESIDE_IN_STEP.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_map_changes(
    map: Option<&Map>,
    timeout_ns: i64,
    handler: UpdateHandler,
    context: *mut c_void,
) -> Status {
    guard(|| {
        let handler = required("handler", handler)?;
        let changes = usable(map)?.changes(timeout(timeout_ns));
        // SAFETY: the header's contract.
        unsafe { tell(changes.iter(), handler, context) };
        Ok(())
    })
}

/// Leaves the bus and releases the map. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_map_close(map: Option<Box<Map>>) {
    guard(|| {
        drop(map);
        Ok(())
    });
}
