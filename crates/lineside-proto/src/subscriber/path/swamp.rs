//! Whether a desk that is running is sent more than it can read.
//!
//! Its own socket then drops packets all over the feed. What it does read waits behind those holes, and the kernel's work
//! for the rest comes out of the same core. So it leaves its lanes, and fetches in order until it has caught up.
//! What it read meanwhile is a speed that both its path and its core have room for.

use std::time::Duration;

use crate::Instant;
use crate::tuning::{CUT, HEAVY_LOSS, LIMIT_LASTS, USUAL_AFTER};

#[derive(Debug, Default, Clone, Copy)]
struct Tally {
    time: Duration,
    read: f64,
    read_bytes: f64,
    dropped: f64,
}

impl Tally {
    fn bytes_per_second(self) -> f64 {
        self.read_bytes / self.time.as_secs_f64()
    }

    fn followed_by(self, next: Self) -> Self {
        Self {
            time: self.time + next.time,
            read: self.read + next.read,
            read_bytes: self.read_bytes + next.read_bytes,
            dropped: self.dropped + next.dropped,
        }
    }

    fn is_heavy(self) -> bool {
        self.dropped > (self.read + self.dropped) * HEAVY_LOSS
    }
}

/// For catching up, in bytes a second.
#[derive(Debug, Clone, Copy)]
pub enum Room {
    AtLeast(f64),
    AtMost(f64),
}

#[derive(Debug, Default)]
pub struct Swamp {
    step: Tally,
    /// Of the latest steps, if the socket overflowed in each or the desk is off its lanes.
    spell: Tally,
    /// Until then the last overflow counts as recent.
    lasts_until: Instant,
    /// Present while it is off its lanes: the bytes a second that it had been reading.
    read_on_lanes: Option<f64>,
    /// Fetching brought far less than that, so until then it stays on them.
    stays_until: Instant,
}

impl Swamp {
    #[inline]
    pub fn note_datagram(&mut self, bytes: usize) {
        self.step.read += 1.0;
        self.step.read_bytes += bytes as f64;
    }

    pub fn note_overflow(&mut self, datagrams: u64) {
        self.step.dropped += datagrams as f64;
    }

    /// The process was not running, which is all that this step's overflow shows.
    pub fn note_stop(&mut self) {
        (self.step, self.spell) = Default::default();
    }

    pub fn keeps_off_lanes(&self) -> bool {
        self.read_on_lanes.is_some()
    }

    pub fn has_overflowed_lately(&self, now: Instant) -> bool {
        now < self.lasts_until
    }

    /// Ends a step.
    pub fn review(&mut self, now: Instant, time: Duration, has_large_debt: bool) -> Option<Room> {
        let step = Tally { time, ..std::mem::take(&mut self.step) };
        if step.dropped > 0.0 {
            self.lasts_until = now + LIMIT_LASTS;
        }
        match self.read_on_lanes {
            Some(on_lanes) if has_large_debt => self.review_off_lanes(now, step, on_lanes),
            Some(_) => {
                (self.read_on_lanes, self.spell) = Default::default();
                None
            }
            None => self.review_on_lanes(step, has_large_debt && now >= self.stays_until),
        }
    }

    fn review_on_lanes(&mut self, step: Tally, may_leave: bool) -> Option<Room> {
        let before = std::mem::take(&mut self.spell);
        if step.dropped == 0.0 {
            return (before.dropped > 0.0)
                .then(|| Room::AtLeast(before.bytes_per_second() * CUT - step.bytes_per_second()));
        }
        let spell = before.followed_by(step);
        if spell.time < USUAL_AFTER {
            self.spell = spell;
        } else if spell.is_heavy() && may_leave {
            self.read_on_lanes = Some(spell.bytes_per_second());
        }
        self.read_on_lanes.map(Room::AtLeast)
    }

    fn review_off_lanes(&mut self, now: Instant, step: Tally, on_lanes: f64) -> Option<Room> {
        let spell = std::mem::take(&mut self.spell).followed_by(step);
        if spell.time < USUAL_AFTER * 2 {
            self.spell = spell;
        } else if spell.bytes_per_second() < on_lanes * CUT && !spell.is_heavy() {
            (self.read_on_lanes, self.stays_until) = (None, now + LIMIT_LASTS);
        }
        step.is_heavy().then(|| Room::AtMost(step.bytes_per_second()))
    }
}
