//! How hard a publisher is working, which decides what a flush may cost.
//!
//! Packets, far more than bytes, are what use up a publisher, its switches and its desks. An application that flushes
//! makes many small ones. So the publisher adds to them while it has time to spare, and merges them when it has none.

use crate::Instant;
use crate::budget::Budget;

/// Sending this many packets a second takes about a fifth of a core.
const EASY_PACKETS_PER_SECOND: u32 = 60_000;

/// A burst of this many packets is over before it could matter.
const BURST_PACKETS: u32 = 512;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Effort {
    /// A flushed burst may take its parity with it.
    Easy,
    #[default]
    Steady,
    /// A flush leaves the youngest packets to fill further, and probes are in no hurry.
    Hard,
}

#[derive(Debug)]
pub(super) struct EffortMeter(Budget);

impl EffortMeter {
    pub fn new() -> Self {
        Self(Budget::new(EASY_PACKETS_PER_SECOND, BURST_PACKETS))
    }

    pub fn count_packet(&mut self, now: Instant) {
        self.0.try_spend(now);
    }

    pub fn effort(&self, now: Instant) -> Effort {
        match self.0.used(now) {
            ..0.25 => Effort::Easy,
            ..0.5 => Effort::Steady,
            _ => Effort::Hard,
        }
    }
}
