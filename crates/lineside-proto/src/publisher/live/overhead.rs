//! Whether the lanes cost more than shadows would. If they do not, nobody gains any room by leaving them.

use crate::tuning::DEAR_LANES;
use crate::wire::FRAMING_BYTES;

/// What is left of the counts after a heartbeat.
const KEPT: f64 = 0.8;

#[derive(Debug, Default)]
pub(super) struct Overhead {
    record_bytes: f64,
    wire_bytes: f64,
}

impl Overhead {
    #[inline]
    pub fn count_record(&mut self, bytes: usize) {
        self.record_bytes += bytes as f64;
    }

    #[inline]
    pub fn count_packet(&mut self, bytes: usize) {
        self.wire_bytes += (bytes + FRAMING_BYTES) as f64;
    }

    /// Both fade alike, so lanes that everybody has left are still judged by what they last cost.
    pub fn fade(&mut self) {
        if self.record_bytes > 1.0 {
            (self.record_bytes, self.wire_bytes) = (self.record_bytes * KEPT, self.wire_bytes * KEPT);
        }
    }

    pub fn is_dear(&self) -> bool {
        self.wire_bytes > self.record_bytes * DEAR_LANES
    }
}
