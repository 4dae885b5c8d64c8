//! When a lane sends parity that nobody has asked for.
//!
//! Among hundreds of listeners, most packets are lost by several, and to resend them takes more than the data does. One
//! symbol for a block of packets mends them all, but costs every listener a packet, and a lost packet waits for its block.
//! That is worth it where answers to NAKs take as long anyway, and a block has several packets.

use std::time::Duration;

use crate::Instant;
use crate::tuning::CAUTIOUS_BACKOFF;

/// A block is as long as it takes a typical desk to lose so many packets, within these bounds.
const LOSSES_IN_BLOCK: f64 = 0.12;
const LONGEST_BLOCK: f64 = 16.0;

/// Shorter blocks cost listeners more than they save the publisher.
const SHORTEST_WORTHWHILE: u32 = 5;

/// A lane bears so many NAKs for each packet. Parity begins once it has had the second more, and it remembers the third.
const NAKS_FOR_A_PACKET: f32 = 0.4;
const TOO_MANY: f32 = 16.0;
const MOST_REMEMBERED: f32 = 128.0;

/// A block may take so many times as long as a slow answer.
const ANSWERS_IN_BLOCK: u32 = 2;

#[derive(Debug, Default)]
pub(super) struct Blocks {
    longest: u64,
    /// The packets since the last symbol, and when the first and the last of them were sent.
    packets: u64,
    begun_at: Instant,
    sent_at: Instant,
    /// The mean time between packets, and the mean of the times that NAKs have stated.
    interval: Duration,
    answer_time: Duration,
    /// A leaky bucket of those NAKs.
    excess: f32,
}

impl Blocks {
    pub fn set_typical_loss(&mut self, loss: f64) {
        self.longest = (LOSSES_IN_BLOCK / loss).clamp(1.0, LONGEST_BLOCK) as u64;
    }

    /// A desk with room has lost a packet by chance, and its answers take up to this long.
    pub fn count_slow_nak(&mut self, answer_time: Duration) {
        self.answer_time = (self.answer_time * 15 + answer_time.min(CAUTIOUS_BACKOFF)) / 16;
        self.excess = (self.excess + 1.0).min(MOST_REMEMBERED);
    }

    /// Counts a packet. Returns how long desks should wait for its parity, or zero if that is not worth sending.
    #[inline]
    pub fn count_packet(&mut self, now: Instant) -> Duration {
        let gap = (now - std::mem::replace(&mut self.sent_at, now)).min(CAUTIOUS_BACKOFF);
        self.interval = (self.interval * 31 + gap) / 32;
        if self.packets == 0 {
            self.begun_at = now;
        }
        (self.packets, self.excess) = (self.packets + 1, (self.excess - NAKS_FOR_A_PACKET).max(0.0));
        if self.excess < TOO_MANY {
            return Duration::ZERO;
        }
        let patience = (self.answer_time * ANSWERS_IN_BLOCK).min(CAUTIOUS_BACKOFF);
        // Packets come unevenly, so a block may take twice its mean time.
        let for_longest = self.interval * self.longest as u32 * 2;
        if self.interval * SHORTEST_WORTHWHILE <= patience { patience.min(for_longest) } else { Duration::ZERO }
    }

    /// Whether the block is full, or a symbol after the next packet might come too late for desks with this patience.
    pub fn is_due(&self, now: Instant, patience: Duration) -> bool {
        self.packets >= self.longest || now - self.begun_at + self.interval >= patience * 3 / 4
    }

    pub fn begin_next(&mut self) {
        self.packets = 0;
    }
}
