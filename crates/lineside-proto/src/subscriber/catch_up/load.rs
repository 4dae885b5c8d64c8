//! How much of the desk's core the bus takes, and how much is left for catching up.
//!
//! Delay would show a full core too, but only once it is full, and a socket overflows within a step of that.

use std::time::Duration;

use crate::tuning::FULL_CORE;

/// What a leased packet carries at the least, on average, when many come and parity is counted.
const LEASED_PACKET_BYTES: f64 = 1000.0;

/// What has been done since the last step.
#[derive(Debug, Default)]
pub struct LoadMeter {
    pub work: Duration,
    pub packets: u64,
    pub leased_packets: u64,
    pub leased_bytes: u64,
    earlier_live: f64,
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
        let Self { work, packets, leased_packets, leased_bytes, earlier_live } = std::mem::take(self);
        let busy = work.div_duration_f64(elapsed).min(1.0);
        let (live, seconds) = (busy * (1.0 - leased_packets as f64 / packets.max(1) as f64), elapsed.as_secs_f64());
        self.earlier_live = live;
        // After a pause, one step goes to emptying the socket.
        let spare_packets =
            (FULL_CORE - live.min(earlier_live.max(live / 2.0))).max(1.0 - FULL_CORE) / busy * packets as f64 / seconds;
        let packet_bytes = (leased_bytes as f64 / leased_packets.max(1) as f64).max(LEASED_PACKET_BYTES);
        // A few packets say little about what many would cost.
        Load { live, affordable: if busy > 1.0 - FULL_CORE { spare_packets * packet_bytes } else { f64::INFINITY } }
    }
}
