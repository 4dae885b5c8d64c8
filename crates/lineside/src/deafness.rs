//! When a subscriber that hears no publisher should join the control group afresh.
//!
//! Whenever any process leaves a group, switches ask who still wants it, and forget each port that does not answer. A
//! desk that is cut off or congested at that moment would stay deaf until the next general query, two minutes away.

use std::time::Duration;

use lineside_proto::Instant;

const SHORTEST_INTERVAL: Duration = Duration::from_millis(500);
/// A bus may simply have no publishers, so in time the switches are left nearly in peace.
const LONGEST_INTERVAL: Duration = Duration::from_secs(30);
/// The interval is this fraction of the silence so far.
const BACKOFF: u32 = 20;

pub(crate) struct Deafness {
    heard_at: Instant,
    joined_at: Instant,
}

impl Deafness {
    pub(crate) fn new(now: Instant) -> Self {
        Self { heard_at: now, joined_at: now }
    }

    pub(crate) fn calls_for_rejoin(&mut self, now: Instant, hears_a_publisher: bool) -> bool {
        if hears_a_publisher {
            self.heard_at = now;
        }
        let interval = ((now - self.heard_at) / BACKOFF).clamp(SHORTEST_INTERVAL, LONGEST_INTERVAL);
        let is_due = now - self.heard_at.max(self.joined_at) >= interval;
        if is_due {
            self.joined_at = now;
        }
        is_due
    }
}
