//! Watching keyed state, change by change.

use std::ffi::{c_char, c_int, c_void};
use std::mem::MaybeUninit;
use std::os::fd::{AsFd, AsRawFd};

use bus::WatchId;

use crate::arguments::{give, required, text, texts, timeout, watch_exists};
use crate::config::{self, Config};
use crate::reentry::{Effect, Reentrant};
use crate::status::{Status, guard};
use crate::update::{UpdateHandler, WatchStatus, tell};

/// Gives the present state of the topics that it watches, then every change. A thread reads on between polls.
pub struct Watcher(Reentrant<bus::Watcher>);

/// Joins the bus. A NULL `config` stands for lineside_config_load(NULL, ...).
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_watcher_open(
    config: Option<&Config>,
    watcher: Option<&mut MaybeUninit<*mut Watcher>>,
) -> Status {
    guard(|| {
        let watcher = required("watcher", watcher)?.write(std::ptr::null_mut());
        let bus = bus::Watcher::open(&config::given_or_usual(config)?)?;
        *watcher = Box::into_raw(Box::new(Watcher(Reentrant::new(bus))));
        Ok(())
    })
}

/// Watches the topics that match and keep state. If any publishers are `expected`, it takes keys from no others, and is
/// not complete while one is unheard: nothing else can tell of one that died before you started.
/// `watch_id` may be NULL, and so may an empty `expected`.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_watch(
    watcher: Option<&mut Watcher>,
    pattern: *const c_char,
    expected: *const *const c_char,
    expected_count: usize,
    watch_id: Option<&mut MaybeUninit<u64>>,
) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        let (pattern, expected) = unsafe { (text("pattern", pattern)?, texts("expected", expected, expected_count)?) };
        give(watch_id, required("watcher", watcher)?.0.watch_expecting(pattern, &expected)?.0);
        Ok(())
    })
}

/// Ends a watch. Nothing more is told of it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_unwatch(watcher: Option<&mut Watcher>, watch_id: u64) -> Status {
    guard(|| watch_exists(watch_id, required("watcher", watcher)?.0.unwatch(WatchId(watch_id)).then_some(())))
}

/// Deletes the keys of a publisher that has closed or is silent, so that watches can be complete without it.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_watcher_forget(watcher: Option<&mut Watcher>, publisher: *const c_char) -> Status {
    guard(|| {
        // SAFETY: the header's contract.
        required("watcher", watcher)?.0.forget(unsafe { text("publisher", publisher) }?);
        Ok(())
    })
}

/// Calls `handler` with each of the next updates, waiting up to `timeout_ns` for the first (for ever, if it is
/// negative). There are none if the time ran out or a signal arrived.
///
/// An update lasts until the handler returns. The handler may make any call on the watcher: to poll, watch or unwatch
/// ends the update, and to close it ends this call too. It must not throw or jump out.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_watcher_poll(
    watcher: *mut Watcher,
    timeout_ns: i64,
    handler: UpdateHandler,
    context: *mut c_void,
) -> Status {
    guard(|| {
        let handler = required("handler", handler)?;
        // SAFETY: the header's contract. A close leaves the watcher in place while a handler runs, and its updates are not
        // used again once the handler has called on it.
        unsafe {
            drop(required("watcher", watcher.as_mut())?.0.poll(timeout(timeout_ns))?);
            let mut rest = (*watcher).0.rest();
            while let Some(update) = rest.next() {
                match Reentrant::call_handler(&raw mut (*watcher).0, || tell([update].into_iter(), handler, context)) {
                    Effect::None => {}
                    Effect::Used => rest = (*watcher).0.rest(),
                    Effect::Closed => {
                        lineside_watcher_close(watcher);
                        break;
                    }
                }
            }
        }
        Ok(())
    })
}

/// Says whether a watch is complete and fresh. That may be ahead of the updates that have been polled.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_watcher_status(
    watcher: Option<&Watcher>,
    watch_id: u64,
    status: Option<&mut MaybeUninit<WatchStatus>>,
) -> Status {
    guard(|| {
        let found = watch_exists(watch_id, required("watcher", watcher)?.0.status(WatchId(watch_id)))?;
        required("status", status)?.write(found.into());
        Ok(())
    })
}

/// As lineside_subscriber_fd().
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_watcher_fd(watcher: Option<&Watcher>, fd: Option<&mut MaybeUninit<c_int>>) -> Status {
    guard(|| {
        required("fd", fd)?.write(required("watcher", watcher)?.0.as_fd().as_raw_fd());
        Ok(())
    })
}

/// Leaves the bus and releases the watcher. NULL is allowed.
#[unsafe(no_mangle)]
pub unsafe extern "C" fn lineside_watcher_close(watcher: *mut Watcher) {
    guard(|| {
        // SAFETY: the header's contract.
        if unsafe { watcher.as_mut() }.is_some_and(|it| it.0.close()) {
            // SAFETY: it came from `Box::into_raw`, and no call is using it.
            drop(unsafe { Box::from_raw(watcher) });
        }
        Ok(())
    });
}
