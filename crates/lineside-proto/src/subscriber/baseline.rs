//! The part of a delay that is the length of the path, and not a queue.
//!
//! A route can change. A delay that has not let up for two seconds, though publishers gave way to it, is here to stay.

use std::time::Duration;

use crate::time::ms;

const SPANS: usize = 4;
const SPAN: Duration = ms(500);

#[derive(Debug, Default)]
pub(super) struct Baseline {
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
            self.least.rotate_right(1);
            (self.least[0], self.into_span) = (delay, Duration::ZERO);
        }
        self.least[0] = self.least[0].min(delay);
        delay - self.least.into_iter().fold(delay, Duration::min)
    }
}
