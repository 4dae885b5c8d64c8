//! Whether a deep queue on one publisher's path is overflowing.
//!
//! A desk's loss is reckoned over all its feeds, and counts a run of lost packets as one event. So it hardly shows a full
//! link that only a few feeds cross, or one that drops whole bursts. The queue itself can pass for jitter or for a longer
//! route, since it stands even while this desk fetches nothing. But those lose no packets, and an outage is soon over.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::tuning::{HEAVY_LOSS, LIMIT_LASTS};

/// Jitter seldom holds up every packet of a step for this long.
const DEEP_QUEUE: Duration = ms(50);

/// A step is lossy if it loses this share of its packets, beyond the usual loss.
const EXCESS_LOSS: f64 = HEAVY_LOSS / 4.0;

/// A queue overflows if so many of the last eight steps were both deep and lossy.
const LOSSY_STEPS: u32 = 4;

#[derive(Debug, Default)]
pub(super) struct Overflow {
    /// The packets of this step.
    sent: f64,
    lost: f64,
    /// A bit for each of the last steps.
    lossy_steps: u8,
    /// The delay when it last overflowed, and until when that is remembered.
    depth: Duration,
    lasts_until: Instant,
}

impl Overflow {
    /// A packet has come, after so many were missed.
    #[inline]
    pub fn count(&mut self, missed: u64) {
        (self.sent, self.lost) = (self.sent + 1.0 + missed as f64, self.lost + missed as f64);
    }

    /// Ends a step whose quickest packet took `delay`. Says whether a queue has lately overflowed, and has not drained since.
    pub fn review(&mut self, now: Instant, delay: Duration, usual_loss: f64) -> bool {
        let (sent, lost) = (std::mem::take(&mut self.sent), std::mem::take(&mut self.lost));
        let is_lossy = delay > DEEP_QUEUE && lost >= 1.0 + sent * (usual_loss + EXCESS_LOSS);
        self.lossy_steps = self.lossy_steps << 1 | u8::from(is_lossy);
        if is_lossy && self.lossy_steps.count_ones() >= LOSSY_STEPS {
            (self.depth, self.lasts_until) = (delay, now + LIMIT_LASTS);
        } else if delay < self.depth / 8 {
            self.lasts_until = self.lasts_until.min(now);
        }
        now < self.lasts_until
    }
}
