//! When a lane sends parity that nobody has asked for.
//!
//! Among hundreds of listeners, most packets are lost by several, and to resend them takes more than the data does. One
//! symbol for a block of packets mends them all, but costs every listener a packet, and a lost packet waits for its block.
//! That is worth it where answers to NAKs take as long anyway, and a block has several packets.

use std::time::Duration;

use super::sample::Sample;
use crate::Instant;
use crate::publisher::audience::LaneAudience;
use crate::time::ms;
use crate::tuning::{CAUTIOUS_BACKOFF, LONGEST_PATIENCE, trial};

/// A block is as long as it takes a typical desk to lose so many packets, within these bounds.
const LOSSES_IN_BLOCK: f64 = 0.12;
const LONGEST_BLOCK: f64 = 16.0;

/// Shorter blocks cost listeners more than they save the publisher.
const SHORTEST_WORTHWHILE: f32 = 5.0;

/// Packets that are this far apart are each followed by a probe. A symbol takes the place of those, so a shorter block will do.
const PROBED_INTERVAL: Duration = ms(4);

/// A symbol is worth sending if it saves so many resends. It is about twice as long as one of them.
const RESENDS_FOR_A_SYMBOL: f32 = 3.0;

/// Parity that has begun goes on while a lane has this share of what it needed to begin.
const HYSTERESIS: f32 = 0.75;

#[derive(Debug, Default)]
pub(super) struct Blocks {
    longest: u64,
    /// The packets since the last symbol, and when the first and the last of them were sent.
    packets: u64,
    begun_at: Instant,
    sent_at: Instant,
    /// The mean time between packets.
    interval: Duration,
    /// The packets that have followed one within the time that a block may take, when that one was sent, and their usual number.
    counted: (f32, Instant),
    usual: f32,
    /// How long desks should wait for the open block's symbol. It is zero unless the lane's losses call for one.
    patience: Duration,
}

impl Blocks {
    pub fn set_typical_loss(&mut self, loss: f64) {
        self.longest = (trial("lib", LOSSES_IN_BLOCK) / loss).clamp(1.0, LONGEST_BLOCK) as u64;
    }

    /// Counts a packet. Returns how long desks should wait for its parity, or zero if that is not worth sending.
    #[inline]
    pub fn count_packet(&mut self, now: Instant, audience: &LaneAudience, sample: &Sample, is_cheapest: bool) -> Duration {
        let gap = (now - std::mem::replace(&mut self.sent_at, now)).min(CAUTIOUS_BACKOFF);
        self.interval = (self.interval * 31 + gap) / 32;
        let patience = sample.patience().min(LONGEST_PATIENCE / 2);
        let patience = if is_cheapest { patience.mul_f64(trial("c2", 2.0)) } else { patience };
        let shortest = if audience.has_full_link || self.interval < PROBED_INTERVAL { SHORTEST_WORTHWHILE } else if is_cheapest { trial("cthin", 3.0) as f32 } else { 2.0 };
        if now - self.counted.1 >= patience {
            self.usual += (self.counted.0.min(LONGEST_BLOCK as f32) - self.usual) / 8.0;
            self.counted = (0.0, now);
        }
        self.counted.0 += 1.0;
        if self.packets == 0 {
            self.begun_at = now;
            let is_worthwhile = self.is_worthwhile(f32::from(audience.listeners) * sample.loss(), shortest);
            // Packets come unevenly, and a desk that has lost two of a block can wait for the next symbol.
            let for_longest = self.interval * self.longest as u32 * trial("blocks", 3.0) as u32;
            self.patience = if is_worthwhile { patience.min(for_longest) } else { Duration::ZERO };
        }
        self.packets += 1;
        self.patience
    }

    /// Each packet is lost by so many listeners.
    fn is_worthwhile(&self, losers: f32, shortest: f32) -> bool {
        let packets = self.usual.min(self.longest as f32) / if self.patience.is_zero() { 1.0 } else { HYSTERESIS };
        packets >= shortest.min(self.longest.max(2) as f32) && packets * losers >= RESENDS_FOR_A_SYMBOL
    }

    /// How long desks wait for the symbol of the latest packet, if the lane's losses call for one.
    pub fn patience(&self) -> Duration {
        self.patience
    }

    /// How many packets the open block has.
    pub fn len(&self) -> u64 {
        self.packets
    }

    /// When the open block must end, if desks have been told to wait for it.
    pub fn ends_at(&self) -> Instant {
        if self.packets == 0 || self.patience.is_zero() { Instant::NEVER } else { self.begun_at + self.patience }
    }

    pub fn is_full(&self) -> bool {
        self.packets >= self.longest
    }

    /// Whether the block is full, or a symbol after the next packet might come too late for desks with this patience.
    pub fn is_due(&self, now: Instant, patience: Duration) -> bool {
        self.is_full() || now - self.begun_at + self.interval >= patience * 3 / 4
    }

    pub fn begin_next(&mut self) {
        self.packets = 0;
    }
}
