//! What a path loses in the first packets of a large debt, before the speed has risen far enough to be the cause.
//!
//! A fault often leaves loss behind, as a bad cable does. Catch-up then begins at once, so the path is never idle for long
//! enough to show that the loss is its own. Behind a policer the first packets pass, and loss begins only as the speed rises.

use crate::Instant;
use crate::tuning::{LIMIT_LASTS, LOSS_MARGIN, MOST_UNUSED_SPEED};

/// The measurement ends after so many packets, and no fewer steps than this.
const PACKETS: f64 = 150.0;
const STEPS: u8 = 4;

/// Loss must begin below this speed to count as the path's own.
const LOW_SPEED: f64 = MOST_UNUSED_SPEED * 1.1;

/// Fewer losses may be chance on any path.
const FEWEST_LOSSES: f64 = 2.0;

/// If over this share is lost, and a few packets more, the fault has not ended.
pub(super) const FAULTY_LOSS: f64 = 0.2;
const FEW_PACKETS: f64 = 3.0;

/// One step of a large debt, in which no packet waited.
#[derive(Debug, Clone, Copy)]
pub(super) struct Sample {
    pub sent: f64,
    pub lost: f64,
    pub speed: f64,
}

/// Shares of the packets.
#[derive(Debug, Clone, Copy, PartialEq)]
pub(super) struct Estimate {
    pub mean: f64,
    pub deviation: f64,
}

#[derive(Debug, Default)]
pub(super) struct Baseline {
    sent: f64,
    lost: f64,
    steps: u8,
    has_ended: bool,
    /// Loss has come at a high speed or with waiting, so until then any that follows may be congestion too.
    barred_until: Instant,
}

impl Baseline {
    /// There is no large debt, so the next is measured afresh.
    pub fn restart(&mut self) {
        *self = Self { barred_until: self.barred_until, ..Self::default() };
    }

    /// More is being lost than is usual, at this speed.
    pub fn note_excess(&mut self, now: Instant, speed: f64, has_waits: bool) {
        if speed > LOW_SPEED || has_waits {
            self.barred_until = now + LIMIT_LASTS;
        }
    }

    /// Returns the path's loss while it is being measured, if that is clearly more than `usual`.
    pub fn measure(&mut self, now: Instant, Sample { sent, lost, speed }: Sample, usual: f64) -> Option<Estimate> {
        if self.is_faulty() && speed < LOW_SPEED / 2.0 {
            self.restart();
            return None;
        }
        let has_begun_clean = speed > LOW_SPEED && !self.is_lossy();
        self.has_ended |= has_begun_clean || now < self.barred_until || (self.sent >= PACKETS && self.steps >= STEPS);
        if self.has_ended {
            return None;
        }
        (self.sent, self.lost, self.steps) = (self.sent + sent, self.lost + lost, self.steps.saturating_add(1));
        (self.exceeds(usual) && !self.is_faulty())
            .then(|| Estimate { mean: self.lost / self.sent, deviation: self.lost.sqrt() / self.sent })
    }

    /// Whether this debt began with more loss than a healthy path has.
    pub fn is_lossy(&self) -> bool {
        self.exceeds(LOSS_MARGIN)
    }

    fn exceeds(&self, usual: f64) -> bool {
        self.lost >= FEWEST_LOSSES && self.lost > self.sent * (usual + LOSS_MARGIN / 2.0)
    }

    fn is_faulty(&self) -> bool {
        self.lost > self.sent * FAULTY_LOSS + FEW_PACKETS
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each step has 50 packets, a speed, and so many losses. Returns the last estimate of the mean.
    fn mean_after(steps: &[(f64, u32)]) -> Option<f64> {
        let mut baseline = Baseline::default();
        let sample = |&(speed, lost): &(f64, u32)| Sample { sent: 50.0, lost: lost.into(), speed };
        let estimates = steps.iter().filter_map(|step| baseline.measure(Instant::default(), sample(step), 0.01));
        estimates.last().map(|it| it.mean)
    }

    #[test]
    fn loss_from_the_first_packet_is_the_paths_own() {
        assert_eq!(mean_after(&[(0.1, 5), (0.2, 5), (0.5, 5), (1.0, 5), (2.0, 20)]), Some(0.1));
    }

    #[test]
    fn loss_that_begins_at_a_high_speed_is_not() {
        assert_eq!(mean_after(&[(0.1, 0), (0.5, 1), (1.0, 10), (0.5, 5)]), None);
    }

    #[test]
    fn the_measurement_begins_again_until_heavy_loss_has_ended() {
        assert_eq!(mean_after(&[(0.1, 40), (0.05, 40), (0.05, 4), (0.1, 4)]), Some(0.08));
    }
}
