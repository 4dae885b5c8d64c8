//! Whether a backlog is shrinking fast enough to be mended without leaving the lanes.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// It must fall to this part of itself in each such time.
const SHRINKS_TO: f64 = 0.8;
const WITHIN: Duration = ms(1000);

/// The whole of a new backlog takes this long to come to light.
const SETTLES_IN: Duration = ms(140);

#[derive(Debug, Default)]
pub(super) struct Mending {
    /// When the backlog was last seen to shrink, and its messages then.
    shrank: (Instant, f64),
}

impl Mending {
    /// Takes in a backlog that has lasted so long, and says whether it is new or has lately shrunk.
    pub fn review(&mut self, now: Instant, messages: u64, age: Duration) -> bool {
        if age < SETTLES_IN || (messages as f64) < self.shrank.1 * SHRINKS_TO {
            self.shrank = (now, messages as f64);
        }
        now - self.shrank.0 < WITHIN
    }
}
