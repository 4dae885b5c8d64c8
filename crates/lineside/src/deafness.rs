//! When a subscriber that hears no publisher should step out of the control group.
//!
//! Whenever any process leaves a group, switches ask who still wants it, and forget each port that does not answer. A
//! desk that is cut off or congested at that moment would stay deaf until the next general query, two minutes away.
//!
//! The protocol asks for reminders, but those do not always get past a neighbour on the host that holds the group. So now and
//! then all deaf subscribers stay away for the same moment, which they know from the one thing they share: the host's clock.

use std::time::Duration;

use lineside_proto::Instant;

/// Every interval is this one times a power of two, so that a longer one ends together with all the shorter.
const SHORTEST_INTERVAL: Duration = Duration::from_secs(1);
/// A bus may simply have no publishers, so in time the switches are left nearly in peace.
const LONGEST_INTERVAL: Duration = Duration::from_secs(32);
/// The interval is about this fraction of the silence so far.
const BACKOFF: u32 = 20;

/// A subscriber wakes every 25 ms.
const AWAY_FOR: Duration = Duration::from_millis(80);

pub(crate) struct Deafness {
    heard_at: Instant,
    left_at: Instant,
    back_at: Option<Instant>,
}

impl Deafness {
    pub(crate) fn new(now: Instant) -> Self {
        Self { heard_at: now, left_at: now, back_at: None }
    }

    /// Says whether to be away from the control group, when that changes. Call it until it has no more to say.
    pub(crate) fn poll(&mut self, now: Instant, hears_a_publisher: bool) -> Option<bool> {
        if hears_a_publisher {
            self.heard_at = now;
        }
        if self.back_at.is_some() {
            return self.back_at.take_if(|at| now >= *at).map(|_| false);
        }
        let steps = ((now - self.heard_at) / BACKOFF).div_duration_f32(SHORTEST_INTERVAL) as u32;
        let interval = (SHORTEST_INTERVAL * (1 << steps.max(1).ilog2())).min(LONGEST_INTERVAL);
        let tick = latest_multiple(interval, now);
        if tick <= self.left_at || now - self.heard_at < SHORTEST_INTERVAL / 4 {
            return None;
        }
        (self.left_at, self.back_at) = (now, Some(tick + AWAY_FOR));
        Some(true)
    }
}

fn latest_multiple(interval: Duration, now: Instant) -> Instant {
    Instant::from_nanos(now.as_nanos() - now.as_nanos() % interval.as_nanos() as u64)
}
