//! The delay that a path shows whatever is fetched: jitter that keeps packets in order, and short stalls.
//!
//! Slowing down cannot cure it, so it is no sign of a full link. It goes by the slowest packet: a late one holds up those
//! behind it, so the more are sent, the nearer all of them come to the slowest.
//!
//! A queue of catch-up's making must not be taken for it. Such a queue grows by degrees, so while much is fetched, only a
//! jump from one packet to the next counts.

use std::time::Duration;

use crate::Instant;
use crate::tuning::USUAL_AFTER;

/// A delay that varies by less than one part in so many is a queue that stands, or creeps up.
const LEAST_VARIATION: u32 = 8;

/// The delays of the packets of some time.
#[derive(Debug, Clone, Copy)]
pub(super) struct Spread {
    pub least: Duration,
    pub most: Duration,
    /// The most that is not explained by a queue that grew by degrees.
    pub sudden: Duration,
    /// Next to nothing was being fetched.
    pub was_idle: bool,
}

#[derive(Debug, Default)]
pub(super) struct Jitter {
    /// The period that is being measured, and when it ends.
    period: Option<(Spread, Instant)>,
    /// What each of the last periods showed.
    peaks: [Duration; 4],
    height: Duration,
    periods: usize,
    first: Duration,
}

impl Jitter {
    pub fn get(&self) -> Duration {
        self.height
    }

    pub fn early(&self) -> Duration { if self.periods < 3 { self.first } else { self.height } }

    /// Ends a step.
    pub fn review(&mut self, now: Instant, step: Spread) {
        let (before, ends_at) = self.period.take().unwrap_or((step, now + USUAL_AFTER));
        let (least, most) = (before.least.min(step.least), before.most.max(step.most));
        let (sudden, was_idle) = (before.sudden.max(step.sudden), before.was_idle && step.was_idle);
        self.first = self.first.max(most.min(USUAL_AFTER) * 5 / 4);
        if now < ends_at {
            return self.period = Some((Spread { least, most, sudden, was_idle }, ends_at));
        }
        // A few packets are unlikely to include the slowest that there can be.
        let with_margin = |delay: Duration| delay.min(USUAL_AFTER) * 5 / 4;
        let credible = match was_idle {
            true => with_margin((most - least).saturating_mul(LEAST_VARIATION)),
            false => with_margin(sudden).max(self.height),
        };
        self.periods += 1;
        self.peaks.rotate_right(1);
        self.peaks[0] = with_margin(most).min(credible);
        // One stall is no habit.
        let mut peaks = self.peaks;
        peaks.sort_unstable();
        self.height = peaks[peaks.len() - 2];
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::ms;
    use crate::tuning::STEP;

    /// Each step has its least delay and its greatest, in ms, and says whether it was idle.
    fn after(steps: impl IntoIterator<Item = (u64, u64, bool)>) -> Duration {
        let mut jitter = Jitter::default();
        for (number, (least, most, was_idle)) in (0..).zip(steps) {
            let step = Spread { least: ms(least), most: ms(most), sudden: ms(0), was_idle };
            jitter.review(Instant::default() + STEP * number, step);
        }
        jitter.get()
    }

    #[test]
    fn jitter_that_was_learnt_while_idle_is_kept_but_not_raised_by_a_queue_of_fetches() {
        assert_eq!(after([(25, 40, true); 44].into_iter().chain([(50, 90, false); 400])), ms(50));
    }

    #[test]
    fn jitter_is_forgotten_during_a_fetch_once_the_path_is_quick() {
        assert_eq!(after([(25, 40, true); 44].into_iter().chain([(0, 0, false); 40])), Duration::ZERO);
    }

    #[test]
    fn one_stall_is_not_jitter() {
        assert_eq!(after((0..30).map(|step| (0, if step == 15 { 100 } else { 0 }, true))), Duration::ZERO);
    }

    #[test]
    fn a_long_queue_that_stands_while_nothing_is_fetched_is_not_jitter() {
        assert!(after([(199, 200, true); 400]) <= ms(10));
    }
}
