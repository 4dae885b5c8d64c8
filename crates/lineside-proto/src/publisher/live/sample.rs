//! How much listeners lose by chance, and how long their answers take, as the NAKs of scouts show.
//!
//! Scouts are drawn at random for each loss, and ask at once even where parity will follow. So they are a fair sample
//! whether or not a lane sends parity. Reports say the same, but a crowd takes many seconds to send one each.

use std::time::Duration;

use crate::Instant;
use crate::tuning::{CAUTIOUS_BACKOFF, trial};
use crate::wire::Nak;

/// The loss is a mean over about so many chances for a scout to ask, and is never taken from fewer than the second.
const CHANCES_REMEMBERED: f32 = 25_600.0;
const FEWEST_CHANCES: f32 = 1600.0;

/// Round trips are judged so many at a time, and the result is a mean over about the second number of such batches.
const BATCH: usize = 16;
const BATCHES_REMEMBERED: u32 = 8;

#[derive(Debug, Default)]
pub(super) struct Sample {
    /// How many scouts would have asked if every listener had lost every packet, and how many have.
    chances: f32,
    losses: f32,
    round_trips: Vec<Duration>,
    batches: u32,
    slow_answer: Duration,
    /// The packets so far, each counted once for each listener, and how quickly that grows.
    copies: u64,
    copy_rate: (f32, u64, Instant),
    /// What it costs to read a NAK.
    pub nak_cost: Duration,
    for_load: Duration,
}

/// The packet that a lane's scouts have last asked for, and how many of them have.
#[derive(Debug, Default)]
pub(super) struct Scouted(u64, u8);

impl Sample {
    /// A packet has been sent, for whose loss so many listeners would be scouts.
    #[inline]
    pub fn count_packet(&mut self, listeners: u16, scouts: f32) {
        self.copies += u64::from(listeners);
        self.chances += scouts;
        if self.chances > CHANCES_REMEMBERED {
            (self.chances, self.losses) = (self.chances * 0.875, self.losses * 0.875);
        }
    }

    pub fn count_nak(&mut self, nak: &Nak<'_>, round_trip: Duration, scouted: &mut Scouted) {
        let is_of_chance = nak.is_scout && nak.is_clear && !nak.is_repeat && !nak.is_of_outage;
        let Some(number) = nak.missing.clone().next().filter(|_| is_of_chance) else { return };
        *scouted = Scouted(number, if scouted.0 == number { scouted.1.saturating_add(1) } else { 1 });
        // A loss that two scouts share is mended for all by one resend, and so is no reason for parity.
        match scouted.1 {
            1 => self.losses += 1.0,
            2 => self.losses = (self.losses - 1.0).max(0.0),
            _ => {}
        }
        self.round_trips.push(round_trip);
        if self.round_trips.len() == BATCH {
            self.judge_round_trips();
        }
    }

    /// This is TCP's retransmission timer, but from quartiles, so that a few distant desks do not make the rest wait.
    fn judge_round_trips(&mut self) {
        self.round_trips.sort_unstable();
        let (lower, upper) = (self.round_trips[BATCH / 4], self.round_trips[BATCH * 3 / 4 - 1]);
        let latest = (lower.mul_f64(trial("rtt", 1.25)) + (upper - lower).mul_f64(trial("iqr", 6.0))).min(CAUTIOUS_BACKOFF * 2);
        self.batches = (self.batches + 1).min(BATCHES_REMEMBERED);
        self.slow_answer = (self.slow_answer * (self.batches - 1) + latest) / self.batches;
        self.round_trips.clear();
    }

    pub fn review(&mut self, now: Instant) {
        let (rate, copies, at) = self.copy_rate;
        let rate = (rate * 0.1 + (self.copies - copies) as f32) / (0.1 + (now - at).as_secs_f32());
        self.copy_rate = (rate, self.copies, now);
        let load = rate * self.loss() * self.nak_cost.as_secs_f32() * trial("part", 4.0) as f32;
        let is_heavy = load >= if self.for_load.is_zero() { 1.0 } else { 0.75 };
        self.for_load = if is_heavy { Duration::from_secs_f32(load.min(100.0) * trial("load", 3.0) as f32 / 1e3) } else { Duration::ZERO };
    }

    /// The share of packets that a listener loses by chance.
    pub fn loss(&self) -> f32 {
        self.losses / self.chances.max(FEWEST_CHANCES)
    }

    /// Few NAKs take longer than this to mend a loss.
    #[inline]
    pub fn patience(&self) -> Duration {
        self.slow_answer.max(self.for_load)
    }
}
