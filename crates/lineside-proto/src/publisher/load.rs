//! How much of the publisher's core its lanes take. Catching up gets only the rest, so they must leave some.

use std::time::Duration;

use crate::Instant;
use crate::tuning::{BUSY_CORE, STEP, STRAINED_CORE};
use crate::wire::Pressure;

#[derive(Debug, Default)]
pub(super) struct Load {
    pub work: Duration,
    /// The last review, and the packets sent until then: all, and those for catching up.
    reviewed: (Instant, u64, u64),
    share: f64,
}

impl Load {
    pub fn review(&mut self, now: Instant, packets: u64, leased: u64) {
        if now >= self.reviewed.0 + STEP {
            let (then, packets_before, leased_before) = std::mem::replace(&mut self.reviewed, (now, packets, leased));
            let busy = std::mem::take(&mut self.work).div_duration_f64(now - then).min(1.0);
            let live = 1.0 - (leased - leased_before) as f64 / (packets - packets_before).max(1) as f64;
            self.share += (busy * live - self.share) / 2.0;
        }
    }

    pub fn pressure(&self) -> Pressure {
        match self.share {
            ..BUSY_CORE => Pressure::Easy,
            ..STRAINED_CORE => Pressure::Busy,
            _ => Pressure::Strained,
        }
    }
}
