//! How much of the desk's core the bus takes, and how much is left for catching up.
//!
//! Delay would show a full core too, but only once it is full, and a socket overflows within a step of that.

use std::time::Duration;

use crate::tuning::FULL_CORE;

/// What has been done since the last step.
#[derive(Debug, Default)]
pub struct LoadMeter {
    pub work: Duration,
    pub packets: u64,
    pub leased_packets: u64,
    pub leased_bytes: u64,
}

#[derive(Debug, Clone, Copy)]
pub struct Load {
    /// The share of the core that lanes take.
    pub live: f64,
    /// The bytes a second of leased traffic that would fill the rest.
    pub affordable: f64,
}

impl LoadMeter {
    pub fn review(&mut self, elapsed: Duration) -> Load {
        let Self { work, packets, leased_packets, leased_bytes } = std::mem::take(self);
        let busy = work.div_duration_f64(elapsed).min(1.0);
        let leased = busy * leased_packets as f64 / packets.max(1) as f64;
        let (live, rate) = (busy - leased, leased_bytes as f64 / elapsed.as_secs_f64());
        // A few packets say little about what many would cost.
        let is_known = leased > 1.0 - FULL_CORE && leased_bytes > 0;
        let room = (FULL_CORE - live).max(1.0 - FULL_CORE);
        Load { live, affordable: if is_known { rate * room / leased } else { f64::INFINITY } }
    }
}
