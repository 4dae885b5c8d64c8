//! When a lane sends parity that nobody has asked for.
//!
//! Among hundreds of listeners, most packets are lost by several, and to resend them takes more than the data does. One
//! symbol for a block of packets mends them all, but costs every listener a packet, and a lost packet waits for its block.
//! So a block may take as long as a slow answer to a NAK would, and is used if the lane sends several packets in that time.

use std::time::Duration;

use super::sample::Sample;
use crate::Instant;
use crate::publisher::audience::LaneAudience;
use crate::time::ms;
use crate::tuning::{CAUTIOUS_BACKOFF, LARGE_AUDIENCE, LONGEST_WAIT_FOR_PARITY};

/// A block is as long as it takes a typical desk to lose so many packets, within these bounds.
const LOSSES_IN_BLOCK: f64 = 0.12;
const LONGEST_BLOCK: f64 = 16.0;

/// Shorter blocks cost listeners more than they save the publisher.
const SHORTEST_WORTHWHILE: f32 = 5.0;

/// A lane whose packets are this far apart costs its listeners little, and a symbol takes the place of its probes. So its
/// blocks may be as short as the first of these while lanes are quick, and as the second at the cheapest price.
const THIN_INTERVAL: Duration = ms(4);
const SHORTEST_WHEN_THIN: [f32; 2] = [2.0, 3.0];

/// A symbol is worth sending if it saves so many resends. It is about twice as long as one of them.
const RESENDS_FOR_A_SYMBOL: f32 = 3.0;

/// Parity that has begun goes on while a lane has this share of what it needed to begin.
const HYSTERESIS: f32 = 0.75;

/// On a busy lane desks wait for so many blocks at most. A second loss in one block is then mended by the next symbol.
const BLOCKS_AWAITED: u32 = 3;

#[derive(Debug, Default)]
pub(super) struct Blocks {
    longest: u64,
    /// The packets since the last symbol, and when the first and the last of them were sent.
    packets: u64,
    begun_at: Instant,
    sent_at: Instant,
    /// The mean time between packets.
    interval: Duration,
    /// How many packets a block would have, whether or not any is in use: the latest count, when that began, and the mean.
    counted: (f32, Instant),
    usual: f32,
    /// How long desks should wait for the open block's symbol. It is zero unless the lane's losses call for one.
    patience: Duration,
}

impl Blocks {
    pub fn set_typical_loss(&mut self, loss: f64) {
        self.longest = (LOSSES_IN_BLOCK / loss).clamp(1.0, LONGEST_BLOCK) as u64;
    }

    /// Counts a packet. Returns how long desks should wait for its parity, or zero if that is not worth sending.
    #[inline]
    pub fn count_packet(
        &mut self,
        now: Instant,
        audience: &LaneAudience,
        sample: &Sample,
        is_cheapest: bool,
    ) -> Duration {
        let gap = (now - std::mem::replace(&mut self.sent_at, now)).min(CAUTIOUS_BACKOFF);
        self.interval = (self.interval * 31 + gap) / 32;
        // At the cheapest price a packet has waited for about as long again, and a thin lane needs several turns for a block.
        let patience = sample.patience().min(LONGEST_WAIT_FOR_PARITY / 2) * (1 + u32::from(is_cheapest));
        if now - self.counted.1 >= patience {
            self.usual += (self.counted.0.min(LONGEST_BLOCK as f32) - self.usual) / 8.0;
            self.counted = (0.0, now);
        }
        self.counted.0 += 1.0;
        if self.packets == 0 {
            self.begun_at = now;
            self.patience = match !patience.is_zero() && self.is_worthwhile(audience, sample.loss(), is_cheapest) {
                true => patience.min(self.interval * self.longest as u32 * BLOCKS_AWAITED),
                false => Duration::ZERO,
            };
        }
        self.packets += 1;
        self.patience
    }

    fn is_worthwhile(&self, audience: &LaneAudience, loss: f32, is_cheapest: bool) -> bool {
        let packets = self.usual.min(self.longest as f32) / if self.patience.is_zero() { 1.0 } else { HYSTERESIS };
        let is_thin = self.interval >= THIN_INTERVAL;
        let shortest = if is_thin { SHORTEST_WHEN_THIN[usize::from(is_cheapest)] } else { SHORTEST_WORTHWHILE };
        audience.listeners >= LARGE_AUDIENCE
            && packets >= shortest.min(self.longest.max(2) as f32)
            && packets * f32::from(audience.listeners) * loss >= RESENDS_FOR_A_SYMBOL
    }

    /// How many packets the open block has.
    pub fn len(&self) -> u64 {
        self.packets
    }

    /// When its first packet was sent.
    pub fn begun_at(&self) -> Instant {
        self.begun_at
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
