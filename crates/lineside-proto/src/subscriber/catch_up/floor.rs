//! The least that congestion may cut a lease to: what would pay the debt before the window takes it.
//!
//! A floor holds against a queue that overflows only for a while, and is then tried ever more rarely.

use super::congestion::{Congestion, Signal};
use super::debt::Debt;
use crate::Instant;
use crate::holdoff::Holdoff;
use crate::tuning::{FRUITLESS_CUTS, HOLDOFF, KEEPING_UP, STEP};

/// How much quicker than just in time it aims to be: when it may cause loss, and when it causes only delay.
const MARGIN_WITH_LOSS: f64 = 1.25;
const MARGIN_WITH_DELAY: f64 = 2.0;

/// How the desk gets the feed.
#[derive(Debug, Clone, Copy)]
pub struct Paths {
    pub is_on_lanes: bool,
    pub is_shared: bool,
}

#[derive(Debug)]
pub struct Floor {
    insisting: Holdoff,
    paid_at: Instant,
    lost_at: Option<Instant>,
}

impl Floor {
    pub fn new(now: Instant) -> Self {
        Self { insisting: Holdoff::default(), paid_at: now, lost_at: None }
    }

    pub fn review(&mut self, now: Instant, signal: Signal, cuts: u8, is_in_debt: bool) {
        if !is_in_debt {
            self.paid_at = now;
        }
        if signal == Signal::Lossy {
            self.lost_at = Some(now);
        }
        if cuts >= 2 * FRUITLESS_CUTS {
            self.insisting.fail(now);
        }
    }

    /// Lanes that are dear can make room, by a longer block time or by their listeners leaving them, but only congestion
    /// tells them to. So the lease does not give way to those until they have had twice the time that they need.
    pub fn bytes_per_second(
        &mut self,
        now: Instant,
        debt: Debt,
        Paths { is_on_lanes, is_shared }: Paths,
        can_lanes_make_room: bool,
        congestion: &Congestion,
    ) -> f64 {
        let time_left = debt.window.saturating_sub(now - self.paid_at).max(debt.window / 4).max(STEP);
        let to_keep_up = if is_on_lanes { 0.0 } else { debt.bytes_per_second * KEEPING_UP };
        let to_beat_window = debt.bytes / debt.wanted_share.clamp(0.25, 1.0) / time_left.as_secs_f64();
        let insists = can_lanes_make_room && self.insisting.try_again(now);
        // Delay may be the path's own, and is never worth losing messages for.
        let is_only_delayed = self.lost_at.is_none_or(|at| now - at > *HOLDOFF.end() / 2) && !congestion.is_losing();
        match (insists, is_only_delayed) {
            (true, _) => to_keep_up + to_beat_window * MARGIN_WITH_LOSS,
            // A shadow carries the holes of all its members, which however small may add up to the whole feed.
            (false, true) if is_shared && time_left < debt.window / 2 => {
                (to_keep_up + to_beat_window * MARGIN_WITH_DELAY).max(debt.bytes_per_second)
            }
            (false, true) => to_keep_up + to_beat_window * MARGIN_WITH_DELAY,
            (false, false) => 0.0,
        }
    }
}
