//! How many lanes a routed publisher may have so far.
//!
//! A router builds trees one at a time, and whatever is sent on a lane that has none keeps it from building any. So
//! publishers that start together begin with few lanes, and double them as the routers are given time. Only a feed that
//! would flood its listeners has more at once. One whose few lanes are a burden doubles them as soon as the last have stood.

use std::time::Duration;

use crate::publisher::audience::MAX_LANES;
use crate::time::ms;
use crate::{Epoch, Instant};

/// What a crowd may have between its members at the start, and how often it may have one more.
const FIRST_TREES: f64 = 40.0;
const TREE_TIME: Duration = ms(100);

/// A lane brings a listener little that it does not want, if it carries no more than this in a second.
const THIN_BYTES: f64 = 128e3;

/// Lanes that have been chosen are given up out of turn only at so many times that.
const OUTGROWN: f64 = 4.0;

/// Forty lanes of no more than this fit a slow port, so the next lanes can wait for their turn.
const SLIGHT_BYTES: f64 = 16e3;

#[derive(Debug)]
pub struct TreePace {
    /// The members of a crowd differ in this, so that they do not double together.
    tree_time: Duration,
    crowd: usize,
    opened_at: Instant,
    /// Until then others of the crowd need the routers for their first lanes.
    turns_end_at: Instant,
    lanes: usize,
}

impl TreePace {
    pub fn new(now: Instant, epoch: Epoch) -> Self {
        let tree_time = TREE_TIME.mul_f64(0.5 + epoch.0 as f64 / u64::MAX as f64);
        Self { tree_time, crowd: 1, opened_at: now, turns_end_at: now, lanes: 0 }
    }

    /// Its lanes have yet to open. So many have started together, with this one.
    pub fn wait(&mut self, now: Instant, crowd: usize, turns_end_at: Instant) {
        (self.opened_at, self.crowd, self.turns_end_at) = (now, crowd, turns_end_at);
    }

    /// `has_lanes` once the first have been chosen. From then on the number never falls.
    pub fn review(&mut self, now: Instant, bytes_per_second: f64, has_lanes: bool) -> usize {
        let earned = (FIRST_TREES + (now - self.opened_at).div_duration_f64(self.tree_time)) / self.crowd as f64;
        let per_lane = bytes_per_second / self.lanes.max(1) as f64;
        let needed = match has_lanes && per_lane < THIN_BYTES * OUTGROWN {
            true => self.lanes,
            false => usize::from((bytes_per_second / THIN_BYTES).ceil() as u16).next_power_of_two(),
        };
        self.lanes = needed.max(1 << (earned as u16).max(1).ilog2());
        self.lanes
    }

    /// Its lanes are all in use. They are a burden if they carry much, or if a listener `is_flooded`.
    pub fn hurry(&mut self, now: Instant, bytes_per_second: f64, is_flooded: impl FnOnce() -> bool) {
        if now >= self.turns_end_at
            && self.lanes < MAX_LANES
            && (bytes_per_second / self.lanes as f64 > SLIGHT_BYTES || is_flooded())
        {
            self.lanes *= 2;
        }
    }
}
