//! When a lane sends parity unasked, and over which packets.
//!
//! A lane that many desks hear over lossy links is *protected*. Its packets are sent in blocks, and each block is
//! followed by parity no later than the block time after its first message was published. That one deadline bounds the
//! latency of a lost message on a lane of any rate: at 1% loss a busy lane pays one packet in ten, a quiet one double.
//!
//! A lane with few listeners is not protected, but a burst on it can be: its parity then follows at once.

use std::time::Duration;

use super::draft::Tariff;
use crate::Instant;
use crate::publisher::audience::LaneAudience;
use crate::tuning::{BLOCK_TIMES, LONGEST_LINGER};

/// Parity starts when this many listeners lose the average packet, for then it costs less than resends.
const LOSERS_TO_START: f64 = 0.25;

/// With fewer it costs more, but halves the tail if the typical desk loses this much.
const LOSS_TO_START: f64 = 0.005;
const FEWEST_LISTENERS: u16 = 4;

/// It stops at this part of what started it.
const TO_STOP: f64 = 0.6;

/// Blocks are cut so that a listener loses a packet from about this share of them, and so two from very few.
const LOSSY_BLOCKS: f64 = 0.09;

/// But parity ahead is never more than one packet in so many. Any more that is needed is asked for.
const FEWEST_IN_BLOCK: f64 = 4.0;
const MOST_IN_BLOCK: f64 = 32.0;

/// What one more packet costs a listener, in bytes of equal worth.
const PACKET_PRICE: f64 = 280.0;

/// A block of fewer packets than this takes a part-filled one with it, which would otherwise need a parity of its own.
const SHORT_BLOCK: u16 = 4;

/// Blocks with more bytes than this have full packets anyway. They need no careful cutting, and mixing in the block
/// before does not lengthen their parity.
const LONG_BLOCK_BYTES: f64 = 4000.0;

#[derive(Debug, Clone, Copy)]
struct Block {
    packets: u16,
    longest_bytes: usize,
    parity_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Protection {
    is_on: bool,
    /// The most packets in a block.
    block_limit: u16,
    block_time: Duration,
    packet_price: usize,
    /// The share of the blocks that nobody is likely to lose from which get parity all the same, and how near the next is.
    spare_parity: f64,
    spare_credit: f64,
    /// The packets sent since the last parity.
    block: Option<Block>,
    previous: Option<Block>,
    mean_block_bytes: f64,
    block_bytes: usize,
    parity_interval: Duration,
}

impl Protection {
    pub fn is_on(&self) -> bool {
        self.is_on
    }

    /// A lane `mends_quickly` without protection if it is very busy, or if its flushed bursts bring their own parity.
    pub fn adapt_to(&mut self, audience: LaneAudience, block_time: Duration, mends_quickly: bool) {
        let margin = if self.is_on { TO_STOP } else { 1.0 };
        let is_lossy_for_all = audience.typical_loss > LOSS_TO_START * margin && audience.listeners >= FEWEST_LISTENERS;
        let is_on = audience.weighted_losers > LOSERS_TO_START * margin || (is_lossy_for_all && !mends_quickly);
        // Listeners that need longer blocks need fewer packets, whatever they lose.
        let stretch = block_time.div_duration_f64(*BLOCK_TIMES.start());
        let block_limit = (LOSSY_BLOCKS / audience.loss())
            .clamp((stretch / 2.0).clamp(FEWEST_IN_BLOCK, 2.0 * FEWEST_IN_BLOCK), MOST_IN_BLOCK);
        (self.is_on, self.block_limit, self.block_time) = (is_on, block_limit as u16, block_time);
        self.spare_parity = (1.0 - stretch.log(LONGEST_LINGER.div_duration_f64(*BLOCK_TIMES.start()))).max(0.0);
        self.packet_price = (PACKET_PRICE * stretch * stretch) as usize;
    }

    /// Whether a block from which so many losses are expected gets parity unasked. For less than one, or two on the
    /// longest blocks, resends are cheaper, and parity is a luxury.
    /// It comes back by degrees as blocks shorten: all at once, it would overflow a full link.
    pub fn grants_parity(&mut self, losses: f64) -> bool {
        if losses >= self.block_time.div_duration_f64(LONGEST_LINGER).sqrt().max(1.0) {
            return true;
        }
        let credit = self.spare_credit + self.spare_parity;
        self.spare_credit = credit.fract();
        credit >= 1.0
    }

    #[inline]
    pub fn block_time(&self) -> Duration {
        self.block_time
    }

    /// A lane whose blocks are short holds each back whole, to cut it well. Any other sends a packet when it is full, and
    /// so do all beyond the longest linger, when a whole block at once could overflow a short queue.
    #[inline]
    pub fn packets_in_draft(&self) -> usize {
        let is_held = self.has_short_blocks() && self.block_time <= LONGEST_LINGER;
        if is_held { SHORT_BLOCK.min(self.block_limit).into() } else { 1 }
    }

    pub fn tariff(&self) -> Option<Tariff> {
        let least_parity_bytes = self.block.map_or(0, |block| block.longest_bytes);
        self.has_short_blocks().then_some(Tariff { packet_bytes: self.packet_price, least_parity_bytes })
    }

    #[inline]
    pub fn parity_at(&self) -> Option<Instant> {
        self.block.map(|block| block.parity_at)
    }

    #[inline]
    pub fn is_block_full(&self) -> bool {
        self.block.is_some_and(|block| block.packets >= self.block_limit)
    }

    /// Whether parity is due, and should first take in the packet being filled.
    pub fn wants_last_packet(&self, now: Instant) -> bool {
        self.block.is_some_and(|block| now >= block.parity_at && block.packets < SHORT_BLOCK.min(self.block_limit))
    }

    /// Makes a block of the packets that wait to be sent, unless the listeners have more packets than they can afford.
    pub fn protect_burst(&mut self, now: Instant) {
        if !self.is_on && self.block_time == *BLOCK_TIMES.start() {
            self.block.get_or_insert(Block { packets: 0, longest_bytes: 0, parity_at: now });
        }
    }

    /// Counts a packet that is being sent, and that needs its parity by `latest`. Returns the patience to ask for.
    pub fn add_packet(&mut self, now: Instant, bytes: usize, latest: Instant) -> Option<Duration> {
        if !self.is_on && self.block.is_none() {
            return None;
        }
        let block = self.block.get_or_insert(Block { packets: 0, longest_bytes: 0, parity_at: latest });
        (block.packets, block.longest_bytes) = (block.packets + 1, block.longest_bytes.max(bytes));
        if block.packets >= self.block_limit {
            block.parity_at = now;
        }
        self.block_bytes += bytes;
        let wait = block.parity_at - now;
        // If blocks overlap and come quickly, the next parity mends a second loss in time, for less than a NAK costs.
        let has_second_chance = self.overlaps() && self.parity_interval < self.block_time * 7 / 10;
        Some(if has_second_chance { wait + self.parity_interval } else { wait })
    }

    /// Ends the block, if there is one, and returns its packets and how many of the latest its parity should mix.
    pub fn end_block(&mut self, now: Instant) -> Option<(u16, u16)> {
        let block @ Block { packets, .. } = self.block.take()?;
        let previous = self.previous.replace(Block { parity_at: now, ..block });
        self.parity_interval = previous.map_or(self.block_time, |previous| now - previous.parity_at);
        self.mean_block_bytes += (std::mem::take(&mut self.block_bytes) as f64 - self.mean_block_bytes) / 16.0;
        Some((packets, packets + previous.filter(|_| self.overlaps()).map_or(0, |previous| previous.packets)))
    }

    fn has_short_blocks(&self) -> bool {
        self.is_on() && !self.overlaps()
    }

    fn overlaps(&self) -> bool {
        self.is_on && self.mean_block_bytes > LONG_BLOCK_BYTES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Below 16 ms every thin lane had its parity at once, which added a third to a full port.
    #[test]
    fn parity_that_is_seldom_needed_comes_back_by_degrees() {
        let of_a_hundred = |millis| {
            let mut protection = Protection::default();
            protection.adapt_to(LaneAudience::default(), Duration::from_millis(millis), false);
            (0..100).filter(|_| protection.grants_parity(0.5)).count()
        };
        assert_eq!([64, 16, 15, 3, 1].map(of_a_hundred), [0, 0, 2, 60, 100]);
    }
}
