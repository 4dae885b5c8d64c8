//! The default `held_bytes`. A process's subscribers may all be left unread at once, so they share a quarter of its memory.
//!
//! The shares are equal, so that one which is left unread takes nothing from one that is read.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use crate::config::DEFAULT_HELD_BYTES;
use crate::sys;

const LEAST_BYTES: usize = 1 << 20;

static SHARERS: AtomicUsize = AtomicUsize::new(0);

pub(super) struct Allowance {
    whole_bytes: usize,
}

impl Allowance {
    pub(super) fn new() -> Self {
        SHARERS.fetch_add(1, Relaxed);
        Self { whole_bytes: sys::memory_limit().bytes / 4 }
    }

    /// It changes as other subscribers open and close.
    pub(super) fn bytes(&self) -> usize {
        (self.whole_bytes / SHARERS.load(Relaxed)).clamp(LEAST_BYTES, DEFAULT_HELD_BYTES)
    }
}

impl Drop for Allowance {
    fn drop(&mut self) {
        SHARERS.fetch_sub(1, Relaxed);
    }
}
