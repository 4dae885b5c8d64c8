//! Logging while the bus runs. A log can block for ever, or panic, so no thread that has work to do may write to it.

use std::io;
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::sys::{self, PerProcess};

/// With this many lines stuck in the log, more are dropped.
const MAX_STUCK: usize = 16;

static STUCK: PerProcess<AtomicUsize> = PerProcess::unmade();

/// For the bindings' logs: standard error without Rust's lock, which a fork could leave held.
pub struct StandardError;

impl io::Write for StandardError {
    fn write(&mut self, bytes: &[u8]) -> io::Result<usize> {
        Ok(nix::unistd::write(io::stderr(), bytes)?)
    }

    fn flush(&mut self) -> io::Result<()> {
        Ok(())
    }
}

pub(crate) fn warn(line: String) {
    aside(move || tracing::warn!("{line}"));
}

pub(crate) fn info(line: String) {
    aside(move || tracing::info!("{line}"));
}

/// Lines are rare, so each can have a thread. Unlike one with a queue, that also works in the child of a fork.
fn aside(write: impl FnOnce() + Send + 'static) {
    let (stuck, place) = (STUCK.get().fetch_add(1, Relaxed), Place);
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
        STUCK.get().fetch_sub(1, Relaxed);
    }
}
