//! The `max_rate` setting: a cap on all that a publisher sends but its heartbeats, as in PGM and NORM.
//!
//! It is beneath every other pace, so that live data, repair and catch-up share it as they would share a link.

use std::time::Duration;

use crate::Instant;
use crate::budget::LATE_WAKE_UP;

/// What a datagram takes on Ethernet besides its payload: UDP, IP, the frame, the preamble and the gap.
const WIRE_OVERHEAD_BYTES: usize = 8 + 20 + 18 + 20;

#[derive(Debug)]
pub(super) struct MaxRate {
    bytes_per_second: Option<usize>,
    ready_at: Instant,
}

impl MaxRate {
    pub fn new(bytes_per_second: Option<usize>) -> Self {
        Self { bytes_per_second, ready_at: Instant::default() }
    }

    /// When the next datagram may go.
    pub fn ready_at(&self) -> Instant {
        self.ready_at
    }

    /// Time that was not used is saved up only as far as a driver may wake late.
    #[inline]
    pub fn spend(&mut self, now: Instant, payload_bytes: usize) {
        if let Some(rate) = self.bytes_per_second {
            let time = Duration::from_secs_f64((payload_bytes + WIRE_OVERHEAD_BYTES) as f64 / rate as f64);
            self.ready_at = self.ready_at.max(now - LATE_WAKE_UP) + time;
        }
    }
}
