//! The part of a delay that is the length of the path, and not a queue.
//!
//! A route can change. A queue drains when publishers give way to it, however deep it is, but a longer path stays the same.

use std::time::Duration;

use crate::time::ms;

const SPANS: usize = 3;
const SPAN: Duration = ms(500);

/// Delays are the same if they differ by no more than this, or by this part.
const SAME_WITHIN: Duration = ms(2);
const SAME_WITHIN_ONE_IN: u32 = 16;

#[derive(Debug, Default)]
pub(super) struct Baseline {
    length: Duration,
    /// The least delay in each span, the present one first.
    least: [Duration; SPANS],
    into_span: Duration,
}

impl Baseline {
    /// Takes in a delay, measured so long after the last, and returns the part of it that is new.
    pub fn excess(&mut self, delay: Duration, since_last: Duration) -> Duration {
        self.into_span += since_last;
        // However long a silence, it ends only one span: it showed nothing of the path.
        if self.into_span >= SPAN {
            let lowest = self.least.into_iter().fold(Duration::MAX, Duration::min);
            if self.least.iter().all(|&least| least - lowest <= SAME_WITHIN.max(lowest / SAME_WITHIN_ONE_IN)) {
                self.length = lowest;
            }
            self.least.rotate_right(1);
            (self.least[0], self.into_span) = (delay, Duration::ZERO);
        }
        (self.least[0], self.length) = (self.least[0].min(delay), self.length.min(delay));
        delay - self.length
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// What is left after 3 s of a delay that is given for each tenth of a second.
    fn excess(delay: impl Fn(u64) -> u64) -> Duration {
        let mut baseline = Baseline::default();
        (0..30).fold(Duration::ZERO, |_, tenth| baseline.excess(ms(delay(tenth)), ms(100)))
    }

    #[test]
    fn a_delay_that_stays_is_the_path_and_one_that_drains_is_a_queue() {
        assert_eq!(excess(|tenth| 80 + tenth % 2 * 3), ms(3));
        assert_eq!(excess(|tenth| 1000 - tenth * 20), ms(420));
    }
}
