//! A limit in bytes a second that its owner keeps changing. Nothing is saved up, since a burst would fill a queue.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// Even a feed that is all but idle may have this much to mend.
pub(super) const LEAST_BYTES_PER_SECOND: f64 = 64_000.0;

/// Nothing is lost of the rate if the publisher is polled this often.
const LATE_WAKE_UP: Duration = ms(2);

#[derive(Debug, Default)]
pub(super) struct ByteRate {
    pub per_second: f64,
    ready_at: Instant,
    /// When some of it was last found to have gone unused.
    had_spare_at: Instant,
}

impl ByteRate {
    pub fn new(now: Instant, per_second: f64) -> Self {
        Self { per_second, ready_at: now, had_spare_at: now }
    }

    pub fn ready_at(&self) -> Instant {
        self.ready_at
    }

    pub fn spend(&mut self, now: Instant, bytes: usize) {
        if self.ready_at < now - LATE_WAKE_UP {
            (self.ready_at, self.had_spare_at) = (now - LATE_WAKE_UP, now);
        }
        self.ready_at += Duration::from_secs_f64(bytes as f64 / self.per_second);
    }

    pub fn has_been_used_up_for(&self, now: Instant, time: Duration) -> bool {
        self.ready_at > now - LATE_WAKE_UP && now - self.had_spare_at > time
    }
}
