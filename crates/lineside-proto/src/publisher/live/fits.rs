//! The time that a publisher loses between fits, which the pacer makes up for while it runs.
//!
//! It goes by the last few fits and not by the last alone. A short wait for a core can cut one in two, and would
//! otherwise wipe out what a long stop had left owing, or have all of the next stop's messages sent at once.

use std::time::Duration;

use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;

/// A fit counts for half after this long.
const REMEMBERED: Duration = Duration::from_millis(200);

#[derive(Debug, Default)]
pub(super) struct Fits {
    noted_at: Instant,
    until: Instant,
    ran: Duration,
    lost: Duration,
    longest_stop: Duration,
    arrears: Duration,
    /// Of the time.
    lost_share: f64,
}

impl Fits {
    /// A stop has just ended.
    pub fn note(&mut self, now: Instant, fit: Duration, stop: Duration) {
        let kept = (-(now - std::mem::replace(&mut self.noted_at, now)).div_duration_f64(REMEMBERED)).exp2();
        (self.ran, self.lost) = (self.ran.mul_f64(kept) + fit, self.lost.mul_f64(kept) + stop);
        self.lost_share = self.lost.div_duration_f64(self.ran + self.lost);
        self.longest_stop = self.longest_stop.mul_f64(kept).max(stop);
        self.arrears = self.arrears.min(self.longest_stop) + stop;
        self.until = self.until.max(now + fit + stop);
    }

    /// While the fits go on, the share of the time for which it runs.
    pub fn share(&self, now: Instant) -> Option<f64> {
        (now < self.until).then_some(1.0 - self.lost_share)
    }

    /// Whether no recent stop was long enough to leave much of a burst.
    pub fn are_only_late_wake_ups(&self) -> bool {
        self.longest_stop < HEARTBEAT_INTERVAL
    }

    /// What is left of the wait for a message, once it has paid its part of the arrears.
    #[inline]
    pub fn shorten(&mut self, wait: Duration) -> Duration {
        let saved = wait.mul_f64(self.lost_share).min(self.arrears);
        self.arrears -= saved;
        wait - saved
    }
}
