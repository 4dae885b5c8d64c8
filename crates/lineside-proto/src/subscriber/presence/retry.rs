//! When to send a request, and when to send it again.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::tuning::WIDEST_SPACING;

const SHORTEST_WAIT: Duration = ms(6);

/// On a small bus retries never slow down further than this, so recovery is prompt however long an outage lasted.
const LONGEST_WAIT: Duration = ms(100);

/// The wait after so many attempts. It doubles from the third on.
pub(super) fn backoff(attempts: u32) -> Duration {
    SHORTEST_WAIT * (1 << attempts.saturating_sub(2).min(16))
}

#[derive(Debug, Clone, Copy)]
pub struct Retry {
    due_at: Instant,
    attempts: u32,
    sent_at: Instant,
}

impl Retry {
    pub const IDLE: Self = Self::at(Instant::NEVER);

    pub const fn at(due_at: Instant) -> Self {
        Self { due_at, attempts: 0, sent_at: Instant::NEVER }
    }

    pub fn due_at(&self) -> Instant {
        self.due_at
    }

    /// Whether a request has been sent and not answered.
    pub fn is_waiting(&self) -> bool {
        self.attempts > 0
    }

    /// Whether it has been out for so long that no ration should keep it from being repeated.
    pub fn is_overdue(&self, now: Instant) -> bool {
        now - self.sent_at >= WIDEST_SPACING
    }

    pub fn attempts(&self) -> u32 {
        self.attempts
    }

    /// Brings the request forward, unless it is already out.
    pub fn request_by(&mut self, at: Instant) {
        if !self.is_waiting() {
            self.due_at = self.due_at.min(at);
        }
    }

    /// Brings it forward if it is.
    pub fn repeat_now(&mut self, now: Instant) {
        if self.is_waiting() {
            self.due_at = self.due_at.min(now);
        }
    }

    pub fn put_off(&mut self, until: Instant) {
        self.due_at = self.due_at.max(until);
    }

    /// The request has gone, and its answer should take about so long.
    pub fn sent(&mut self, now: Instant, expected: Duration) {
        let wait = backoff(self.attempts.saturating_add(1)).min(LONGEST_WAIT);
        self.due_at = now + expected * 2 + wait;
        (self.attempts, self.sent_at) = (self.attempts.saturating_add(1), now);
    }

    /// The same for one whose lack of an answer counts as silence. On a long path, several must then be under way at once.
    pub fn sent_in_haste(&mut self, now: Instant, expected: Duration) {
        let slack = expected.min(SHORTEST_WAIT * 2);
        self.sent(now, if self.is_waiting() { slack } else { (expected + slack) / 2 });
    }
}
