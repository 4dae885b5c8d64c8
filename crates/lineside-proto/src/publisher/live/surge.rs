//! Notices a load that is new: far more than has lately been carried.
//!
//! Nothing says that the network can take it on quick lanes, and no desk could say otherwise before much had been lost.

use std::time::Duration;

use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::time::ms;
use crate::tuning::{LOAD_FORGOTTEN_IN, NEW_LOAD, SLOWEST_LINK, SMALL_BUS, SMALLEST_SURGE};

const SHOWS_IN: Duration = ms(1000);
const DESKS_KNOW_IN: Duration = ms(140);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NewLoad {
    /// Only what quick lanes add to it could overflow a link that has room for it.
    Small,
    /// Its bursts could too.
    Large,
}

/// Messages are counted over periods as long as a heartbeat's interval.
#[derive(Debug, Default)]
pub struct Surge {
    began_at: Instant,
    messages: f64,
    bytes: usize,
    /// The most messages in any recent period.
    carried: f64,
    seen_at: Option<Instant>,
    known_at: Instant,
}

impl Surge {
    /// Counts a message, and says if it is part of a new load. That of each other publisher may be as great.
    #[inline]
    pub fn count(&mut self, now: Instant, bytes: usize, publishers: usize) -> Option<NewLoad> {
        if now >= self.began_at + HEARTBEAT_INTERVAL {
            let kept = (-(now - self.began_at).div_duration_f64(LOAD_FORGOTTEN_IN)).exp2();
            self.carried = self.carried.max(self.messages) * kept;
            (self.began_at, self.messages, self.bytes) = (now, 0.0, 0);
        }
        (self.messages, self.bytes) = (self.messages + 1.0, self.bytes + bytes);
        if self.messages <= self.carried * NEW_LOAD + SMALLEST_SURGE {
            return None;
        }
        // One load may seem new for two periods.
        if now >= self.known_at + DESKS_KNOW_IN {
            self.known_at = now + DESKS_KNOW_IN;
        }
        let of_bus = (self.bytes * publishers) as f64 / HEARTBEAT_INTERVAL.as_secs_f64();
        if of_bus <= SMALL_BUS {
            return (of_bus > SLOWEST_LINK).then_some(NewLoad::Small);
        }
        self.seen_at = Some(now);
        Some(NewLoad::Large)
    }

    /// Whether what desks have said of their paths' width is of the present load.
    pub fn is_known(&self, now: Instant) -> bool {
        now >= self.known_at
    }

    /// Whether the streams' rates have yet to show a large one.
    pub fn is_recent(&self, now: Instant) -> bool {
        self.seen_at.is_some_and(|at| now - at < SHOWS_IN)
    }
}
