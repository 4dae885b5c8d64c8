//! How long the answer to a NAK takes, and how much that varies: TCP's retransmission timer (RFC 6298).
//!
//! The round trip of hellos is the path at its best. Where packets wait for cores, most answers take several times that.

use std::time::Duration;

use crate::time::ms;

/// A longer stall says little about the next answer.
const LATEST: Duration = ms(25);

#[derive(Debug, Clone, Copy, Default)]
pub struct Answers {
    /// Of the time beyond the round trip, in microseconds.
    mean: f32,
    deviation: f32,
}

impl Answers {
    /// The fast path has answered so much later than a round trip after the first NAK.
    pub(super) fn count(&mut self, late_by: Duration) {
        let error = late_by.min(LATEST).as_micros() as f32 - self.mean;
        self.mean += error / 8.0;
        self.deviation += (error.abs() - self.deviation) / 4.0;
    }

    /// Few answers are later than this.
    pub fn lateness(self) -> Duration {
        Duration::from_micros((self.mean + 2.0 * self.deviation) as u64)
    }
}
