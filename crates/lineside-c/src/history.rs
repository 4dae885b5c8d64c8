//! A publisher's history, and resuming from a bookmark.

use std::ffi::{CString, c_char};
use std::mem::MaybeUninit;
use std::time::{Duration, SystemTime};

use bus::{Moment, Start};

use crate::arguments::{required, room, text, texts, timeout};
use crate::config::{self, Config};
use crate::event::{Event, LEAST_EVENT_SIZE};
use crate::publisher::Publisher;
use crate::status::{Failure, Status, guard};

/// A subscriber that can stop, and go on later from where it was. It is for one thread at a time.
pub struct DurableSubscriber {
    subscriber: bus::DurableSubscriber,
    bookmark: CString,
}

/// How far a publisher's history has got. A plain publisher's positions count the messages, changes and retirements of
/// its epoch, from 1. A member's are its numbers.
#[repr(C)]
pub struct HistoryProgress {
    /// The position of the last that was published.
    pub published: u64,
    /// Everything up to this position survives a loss of power. It never passes one that was dropped.
    pub on_disk: u64,
    /// How many positions are waiting for the disk.
    pub waiting: u64,
    /// How many have been dropped from the history, because the disk was too slow or full for too long.
    pub dropped: u64,
}

/// For a publisher with a `history_dir`: waits up to `timeout_ns` until all that it has published is on disk, and says
/// how far that has got. With a timeout of 0 it only looks.
#[unsafe(no_mangle)]
pub extern "C" fn lineside_sync_history(
    publisher: Option<&Publisher>,
    timeout_ns: i64,
    progress: Option<&mut MaybeUninit<HistoryProgress>>,
) -> Status {
    guard(|| {
        let (publisher, progress) = (required("publisher", publisher)?, required("progress", progress)?);
        let bus::HistoryProgress { published, on_disk, waiting, dropped, .. } =
            publisher.0.sync_history(timeout(timeout_ns))?;
        progress.write(HistoryProgress { published, on_disk, waiting, dropped });
        Ok(())
    })
}

/// Subscribes to `pattern_count` patterns, from a place in the past. Each message after that comes once and in order, out
/// of the publishers' histories and then live, or is named in a LINESIDE_LOSS. The place is the first of these:
///
/// - the bookmark in `bookmark_file`, unless that is NULL or does not exist;
/// - `bookmark`, as lineside_durable_bookmark() gave it, unless that is NULL;
/// - `since_ns`, in nanoseconds since 1970, unless that is 0;
/// - now.
///
/// A `bookmark_file` is written at once. A bookmark must be of the same patterns. A NULL `config` stands for
/// lineside_config_load(NULL, ...).
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_durable_open(
    config: Option<&Config>,
    patterns: *const *const c_char,
    pattern_count: usize,
    bookmark_file: *const c_char,
    bookmark: *const c_char,
    since_ns: u64,
    subscriber: Option<&mut MaybeUninit<*mut DurableSubscriber>>,
) -> Status {
    guard(|| {
        let opened = required("subscriber", subscriber)?.write(std::ptr::null_mut());
        // SAFETY: the header's contract.
        let optional = |name, it: *const c_char| (!it.is_null()).then(|| unsafe { text(name, it) }).transpose();
        // SAFETY: the same.
        let (patterns, config) =
            (unsafe { texts("patterns", patterns, pattern_count) }?, config::given_or_usual(config)?);
        let since = (since_ns > 0).then(|| SystemTime::UNIX_EPOCH + Duration::from_nanos(since_ns));
        let start = Start::new(optional("bookmark", bookmark)?, since)?;
        let subscriber = match optional("bookmark_file", bookmark_file)? {
            Some(file) => bus::DurableSubscriber::open_with_file(&config, &patterns, file, start)?,
            None => bus::DurableSubscriber::open(&config, &patterns, start)?,
        };
        *opened = Box::into_raw(Box::new(DurableSubscriber { subscriber, bookmark: CString::default() }));
        Ok(())
    })
}

/// What lineside_durable_next() calls. Use it directly only from another language, with the size of your own lineside_event.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_durable_next_sized(
    subscriber: Option<&mut DurableSubscriber>,
    event: *mut Event,
    event_size: usize,
    timeout_ns: i64,
    count: Option<&mut MaybeUninit<usize>>,
) -> Status {
    guard(|| {
        let (count, subscriber) =
            (required("count", count)?.write(0), &mut required("subscriber", subscriber)?.subscriber);
        if event_size < LEAST_EVENT_SIZE {
            return Err(Failure::bad_argument(format!("no lineside_event has {event_size} bytes")));
        }
        // SAFETY: the header's contract.
        let place = unsafe { room("event", event.cast::<u8>(), event_size) }?;
        while *count == 0 && subscriber.next(timeout(timeout_ns))?.is_some() {
            // Before its age is read, so that a delay between the two errs old.
            let now = Moment::now();
            *count = Event::of(subscriber.last(), now).map(|it| it.write_to(place)).into_iter().len();
        }
        Ok(())
    })
}

/// Gives the place just after the last event, as one line of text. Store it together with whatever the events have changed,
/// and each message then takes effect exactly once. It lasts until this is next called, or the subscriber is closed.
#[unsafe(no_mangle)]
pub extern "C" fn lineside_durable_bookmark(
    subscriber: Option<&mut DurableSubscriber>,
    bookmark: Option<&mut MaybeUninit<*const c_char>>,
) -> Status {
    guard(|| {
        let (open, bookmark) = (required("subscriber", subscriber)?, required("bookmark", bookmark)?);
        open.bookmark = CString::new(open.subscriber.bookmark().to_string()).expect("JSON has no zeros");
        bookmark.write(open.bookmark.as_ptr());
        Ok(())
    })
}

/// Replaces the bookmark in `bookmark_file`, and waits for the disk. After a crash, the events since the last call come again.
#[unsafe(no_mangle)]
pub extern "C" fn lineside_durable_save(subscriber: Option<&DurableSubscriber>) -> Status {
    guard(|| Ok(required("subscriber", subscriber)?.subscriber.save()?))
}

/// Leaves the bus and releases the subscriber. It saves nothing. NULL is allowed.
#[unsafe(no_mangle)]
pub extern "C" fn lineside_durable_close(subscriber: Option<Box<DurableSubscriber>>) {
    guard(|| {
        drop(subscriber);
        Ok(())
    });
}
