//! Decides when a desk that keeps losing much of a publisher's multicast must stop asking for it packet by packet.
//!
//! Unicast repair is the quickest cure for such a desk, but a few dozen of them can take all of the publisher's thread. So once
//! the publisher has gone over to parity, the desk backs off, and fetches what the parity does not mend.
//!
//! The other estimates of loss count a run of lost packets as one event, and excuse what the path always loses. Each lost
//! packet costs a repair all the same, so this one counts them all.

use std::time::Duration;

use crate::Instant;
use crate::tuning::{EXCESS_LOSSES, HEAVY_LOSS, USUAL_AFTER};

/// Heavy loss, and the publisher's want of time, stop showing once the desks have backed off. So each counts for this long.
const REMEMBERED_FOR: Duration = Duration::from_secs(10);

#[derive(Debug, Default)]
pub struct HeavyLoss {
    /// The packets of the present period.
    received: f64,
    lost: f64,
    period_ends_at: Instant,
    /// Whether each of the last periods lost heavily.
    periods: [bool; 4],
    remembered_until: Instant,
    backs_off_until: Instant,
}

impl HeavyLoss {
    /// A packet has come, after a gap of `missed` packets.
    #[inline]
    pub fn count(&mut self, missed: u64) {
        (self.received, self.lost) = (self.received + 1.0, self.lost + missed as f64);
    }

    /// Ends the period, if that is due.
    pub fn review(&mut self, now: Instant) {
        if now >= self.period_ends_at {
            self.periods.rotate_right(1);
            self.periods[0] = self.lost > ((self.received + self.lost) * HEAVY_LOSS / 2.0).max(EXCESS_LOSSES);
            if self.periods[0] {
                self.remembered_until = now + REMEMBERED_FOR;
            }
            (self.received, self.lost, self.period_ends_at) = (0.0, 0.0, now + USUAL_AFTER);
        }
    }

    /// A packet has asked desks to wait for parity.
    pub fn note_parity_ahead(&mut self, now: Instant) {
        if self.is_lasting() {
            self.backs_off_until = now + REMEMBERED_FOR;
        }
    }

    #[inline]
    pub fn must_back_off(&self, now: Instant) -> bool {
        now < self.backs_off_until && self.is_lasting()
    }

    /// Whether a period has lately lost heavily, if only in one run.
    #[inline]
    pub fn is_recent(&self, now: Instant) -> bool {
        now < self.remembered_until
    }

    /// One period alone may have held a single outage.
    fn is_lasting(&self) -> bool {
        self.periods.iter().filter(|&&it| it).count() >= 2
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each period brings 500 packets, and loses the given number in one run.
    fn backs_off(runs: &[u64], has_parity_ahead: bool) -> bool {
        let (mut loss, mut now) = (HeavyLoss::default(), Instant::default());
        for &run in runs {
            loss.count(run);
            (1..500).for_each(|_| loss.count(0));
            now += USUAL_AFTER;
            loss.review(now);
            has_parity_ahead.then(|| loss.note_parity_ahead(now));
        }
        loss.must_back_off(now)
    }

    #[test]
    fn only_lasting_heavy_loss_beside_parity_brings_a_backoff() {
        assert!(backs_off(&[50, 0, 50], true));
        assert!(!backs_off(&[50, 0, 50], false), "the publisher has time for unicast repair");
        assert!(!backs_off(&[0, 5000, 0], true), "it was one outage");
        assert!(!backs_off(&[25; 8], true), "the loss is light");
        assert!(!backs_off(&[50, 50, 0, 0, 0], true), "the loss has ended");
    }
}
