//! The `max_rate` setting: the pace of first sendings, as if the application had kept to it.
//!
//! Parity, repairs, catch-up and copies are outside it. Desks cause those, and `publish` must not wait for a desk.

use std::time::Duration;

use crate::budget::LATE_WAKE_UP;
use crate::{Instant, Purpose, Transmit};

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

    /// When the lanes may send again.
    pub fn ready_at(&self) -> Instant {
        self.ready_at
    }

    /// Polls the lanes, if it is time. Time that was not used is saved up only as far as a driver may wake late.
    #[inline]
    pub fn admit(&mut self, now: Instant, poll: impl FnOnce() -> Option<Transmit>) -> Option<Transmit> {
        let transmit = (now >= self.ready_at).then(poll)??;
        if let Some(rate) = self.bytes_per_second.filter(|_| transmit.purpose == Purpose::Data) {
            let time = Duration::from_secs_f64((transmit.len + WIRE_OVERHEAD_BYTES) as f64 / rate as f64);
            self.ready_at = self.ready_at.max(now - LATE_WAKE_UP) + time;
        }
        Some(transmit)
    }
}
