//! Whether a crowd of desks is behind a path that keeps stalling for long.
//!
//! A stall keeps repairs away for longer than desks usually wait, and may overflow a queue. If they then fetched what they
//! lack, their chance losses would be sent uncoded, and together those are most of the feed. So the lanes of such a crowd mend
//! everything: each run once, and the rest by parity. For a few desks, that would cost the other listeners too much.

use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::Instant;
use crate::time::ms;

/// A crowd has so many desks, and one in the second number of the audience.
const FEWEST: usize = 16;
const ONE_IN: usize = 8;

/// They must all have asked within the first time, and then count as a crowd for the second.
const TOGETHER: Duration = ms(3000);
const LASTS: Duration = ms(4000);

#[derive(Debug, Default)]
pub(super) struct StalledCrowd {
    pub audience: usize,
    /// Fewer than a crowd, and when the first of them asked.
    askers: FxHashSet<SocketAddrV4>,
    since: Instant,
    until: Instant,
}

impl StalledCrowd {
    /// This desk has sent a NAK that says `is_stalled`.
    pub fn count(&mut self, now: Instant, peer: SocketAddrV4) {
        if self.askers.is_empty() || now - self.since > TOGETHER {
            self.askers.clear();
            self.since = now;
        }
        self.askers.insert(peer);
        if self.askers.len() >= FEWEST.max(self.audience / ONE_IN) {
            self.askers.clear();
            self.until = now + LASTS;
        }
    }

    #[inline]
    pub fn is_there(&self, now: Instant) -> bool {
        now < self.until
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// So many desks each ask twice, one after the other.
    fn is_crowd(audience: usize, desks: u16, every: Duration) -> bool {
        let (mut crowd, mut now) = (StalledCrowd { audience, ..StalledCrowd::default() }, Instant::default());
        for port in (0..desks).chain(0..desks) {
            now += every;
            crowd.count(now, SocketAddrV4::new([192, 0, 2, 1].into(), port));
        }
        assert!(!crowd.is_there(now + LASTS));
        crowd.is_there(now)
    }

    #[test]
    fn a_crowd_is_many_desks_and_a_fair_part_of_the_audience_at_one_time() {
        assert_eq!([15, 16].map(|desks| is_crowd(20, desks, ms(1))), [false, true]);
        assert_eq!([124, 125].map(|desks| is_crowd(1000, desks, ms(1))), [false, true]);
        assert!(!is_crowd(1000, 1000, ms(100)));
    }
}
