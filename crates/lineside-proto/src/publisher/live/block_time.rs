//! How long messages may wait for each other on the lanes: the one setting that strain can change.
//!
//! Longer blocks mean fuller packets and less parity, so they only ever make a message cheaper. Everyone waits for them,
//! so they follow the median listener.

use std::time::Duration;

use crate::Instant;
use crate::holdoff::Holdoff;
use crate::tuning::{BLOCK_TIME_DOUBLES_IN, BLOCK_TIME_HALVES_IN, BLOCK_TIMES, LONGEST_LINGER};
use crate::wire::Pressure;

#[derive(Debug)]
pub struct BlockTime {
    time: Duration,
    reviewed_at: Instant,
    doubled_at: Instant,
    strained_since: Option<Instant>,
    holdoff: Holdoff,
    has_trunks: bool,
}

impl BlockTime {
    pub fn new(now: Instant) -> Self {
        let (time, holdoff) = (*BLOCK_TIMES.start(), Holdoff::default());
        Self { time, reviewed_at: now, doubled_at: now, strained_since: None, holdoff, has_trunks: true }
    }

    pub fn get(&self) -> Duration {
        self.time
    }

    /// In long blocks, branches fill their own packets, and a trunk is only a second copy.
    pub fn has_trunks(&self) -> bool {
        self.has_trunks
    }

    /// Beyond the longest linger, thin branches have nothing more to gain from time.
    pub fn merges_branches(&self) -> bool {
        self.time >= LONGEST_LINGER * 2
    }

    /// Whether it is about to rise, or has so lately that listeners have yet to feel it.
    pub fn is_rising(&self, now: Instant) -> bool {
        self.deadline() < Instant::NEVER || (self.merges_branches() && now - self.doubled_at < BLOCK_TIME_HALVES_IN * 2)
    }

    /// When it will rise, if the strain lasts.
    pub fn deadline(&self) -> Instant {
        let may_rise = self.strained_since.is_some() && self.time < *BLOCK_TIMES.end();
        let wait = self.time.mul_f64(self.time.div_duration_f64(*BLOCK_TIMES.start()));
        let wait = wait.clamp(*BLOCK_TIME_DOUBLES_IN.start(), *BLOCK_TIME_DOUBLES_IN.end());
        if may_rise { self.doubled_at + wait } else { Instant::NEVER }
    }

    pub fn review(&mut self, now: Instant, pressure: Pressure, are_trunks_copies: bool) {
        let elapsed = now - std::mem::replace(&mut self.reviewed_at, now);
        self.strained_since = (pressure == Pressure::Strained).then(|| self.strained_since.unwrap_or(now));
        if let Some(since) = self.strained_since {
            self.holdoff.fail(now);
            if now >= self.deadline() {
                (self.time, self.doubled_at) = ((self.time * 2).min(*BLOCK_TIMES.end()), now);
            }
            // Moving off a trunk means hearing both routes for a moment, so it is the last resort.
            self.has_trunks &= now - since < *BLOCK_TIME_DOUBLES_IN.end() || !are_trunks_copies;
        } else if pressure == Pressure::Easy && self.holdoff.try_again(now) {
            let kept = (-elapsed.div_duration_f64(BLOCK_TIME_HALVES_IN)).exp2();
            self.time = self.time.mul_f64(kept).max(*BLOCK_TIMES.start());
            self.has_trunks |= self.time < LONGEST_LINGER / 4;
        }
    }
}
