//! When a desk gives up a debt that it can never pay.
//!
//! A desk that keeps all its live data has a debt that only shrinks, and at worst expires. One whose reorder buffer is
//! full, or that has left the epoch's lanes for want of CPU, must fetch live data too. If it cannot fetch faster than the feed,
//! it stays a whole window behind for good, and still loses messages.
//!
//! To skip messages that could be repaired is the last resort. So it first loses at the window's edge for a whole window,
//! which shows that its debt renews itself.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::tuning::USUAL_AFTER;

/// A stream that lags by this part of the window is at its edge.
const EDGE: f64 = 0.9;

/// The signs of being stuck come in bouts, as holes expire and held messages are delivered. They may pause for this part
/// of the window.
const LONGEST_PAUSE: f64 = 0.5;

/// Once it has given a debt up, it lets no other grow older than this, until it has done without for the second time. A
/// longer pause would end the run of losses that allows it to.
const LONGEST_LAG: Duration = ms(600);
const LASTS: Duration = ms(1000);

/// What a review has found.
#[derive(Debug, Clone, Copy)]
pub struct Plight {
    /// Of the oldest message that the epoch's streams lack.
    pub lag: Duration,
    pub window: Duration,
    /// The desk's count of the records that it had no room to hold.
    pub unheld: u64,
    pub is_off_lanes: bool,
}

/// For one epoch.
#[derive(Debug, Default)]
pub struct Shedding {
    /// How many of its messages had expired by the last step. They are counted only while it is at the window's edge.
    expired: u64,
    was_off_edge: bool,
    unheld: u64,
    /// Until when it counts as losing at the edge, and as adding live data to its debt.
    loses_until: Instant,
    renews_until: Instant,
    /// Since when it has been doing both.
    stuck_since: Option<Instant>,
    sheds_until: Instant,
}

impl Shedding {
    /// Says whether to give up the debt now. Only the epoch's own losses count, and only those at the window's edge.
    pub fn review(&mut self, now: Instant, plight: Plight, count_expired: impl FnOnce() -> u64) -> bool {
        let Plight { lag, window, unheld, is_off_lanes } = plight;
        let pause = window.mul_f64(LONGEST_PAUSE);
        let is_at_edge = lag > window.mul_f64(EDGE);
        let was_off_edge = std::mem::replace(&mut self.was_off_edge, !is_at_edge);
        if is_at_edge && std::mem::replace(&mut self.expired, count_expired()) < self.expired && !was_off_edge {
            self.loses_until = now + pause;
        }
        if std::mem::replace(&mut self.unheld, unheld) < unheld || is_off_lanes {
            self.renews_until = now + pause;
        }
        let is_stuck = now < self.loses_until.min(self.renews_until);
        self.stuck_since = is_stuck.then(|| self.stuck_since.unwrap_or(now));
        // A desk that has lost nothing in this step may be leaving the edge by itself. Its application may have had the first
        // notice a long turn late, and is promised a whole window of them.
        let is_hopeless =
            self.stuck_since.is_some_and(|at| now - at > window + USUAL_AFTER) && self.loses_until == now + pause;
        let sheds = is_hopeless || (now < self.sheds_until && is_off_lanes && lag > LONGEST_LAG);
        if sheds {
            (self.sheds_until, self.loses_until) = (now + pause.clamp(LASTS, LASTS * 2), now);
        }
        sheds
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const WINDOW: Duration = ms(10_000);

    /// The second in which a desk first gives up, if it loses messages for so many and drops live data for so many.
    fn gives_up_at(losing_s: u64, dropping_s: u64) -> Option<u64> {
        let mut shedding = Shedding::default();
        (1..=60).find(|&second| {
            let (lost, unheld) = (second.min(losing_s), second.min(dropping_s));
            let plight = Plight { lag: WINDOW, window: WINDOW, unheld, is_off_lanes: false };
            shedding.review(Instant::default() + ms(1000 * second), plight, || lost)
        })
    }

    #[test]
    fn a_debt_is_given_up_only_after_a_window_of_both_losing_and_dropping_live_data() {
        assert_eq!(gives_up_at(60, 60), Some(12));
        assert_eq!([(10, 60), (60, 0), (0, 60)].map(|(losing, dropping)| gives_up_at(losing, dropping)), [None; 3]);
    }

    #[test]
    fn what_expired_before_it_came_near_the_edge_does_not_start_that_window() {
        let mut shedding = Shedding::default();
        let gives_up_at = (1..=60).find(|&second| {
            let plight =
                Plight { lag: ms(1000 * second).min(WINDOW), window: WINDOW, unheld: second, is_off_lanes: false };
            shedding.review(Instant::default() + ms(1000 * second), plight, || 5 + second.saturating_sub(11))
        });
        assert_eq!(gives_up_at, Some(23));
    }
}
