//! Logging while the bus runs. A log can block for ever, or panic, so no thread that has work to do may write to it.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::sys;

/// With this many lines stuck in the log, more are dropped.
const MAX_STUCK: usize = 16;

static STUCK: AtomicUsize = AtomicUsize::new(0);

pub(crate) fn warn(line: String) {
    aside(move || tracing::warn!("{line}"));
}

pub(crate) fn info(line: String) {
    aside(move || tracing::info!("{line}"));
}

/// Lines are rare, so each can have a thread. Unlike one with a queue, that also works in the child of a fork.
fn aside(write: impl FnOnce() + Send + 'static) {
    let (stuck, place) = (STUCK.fetch_add(1, Relaxed), Place);
    if stuck < MAX_STUCK {
        _ = sys::spawn_without_signals("lineside-log", move || {
            let _place = place;
            write();
        });
    }
}

struct Place;

impl Drop for Place {
    fn drop(&mut self) {
        STUCK.fetch_sub(1, Relaxed);
    }
}
