//! How long a publisher that can be heard has left our requests without a useful answer.
//!
//! Heartbeats show only that the path *from* a publisher works. If the path to it is cut, a stream with a hole is as
//! frozen as if the publisher had died, and the application must know.

use std::time::Duration;

use crate::settings::HEARTBEAT_INTERVAL;
use crate::time::ms;

/// With the time it takes to find a hole and ask, this is under half a second.
const STARVED_AFTER: Duration = ms(350);

/// A publisher that is holding back sends something sooner than this, but perhaps on a group that we cannot hear.
const BEGS_AFTER: Duration = ms(200);
const BEGS_AGAIN_AFTER: Duration = ms(75);
const MOST_BEGS: u32 = 2;

/// On a long path it begs sooner, so that the answer comes this long before it would be starved.
const MARGIN: Duration = ms(40);

#[derive(Debug, Default)]
pub(super) struct Hunger {
    unfed: Duration,
    times_begged: u32,
}

impl Hunger {
    pub fn is_starved(&self) -> bool {
        self.unfed >= STARVED_AFTER
    }

    /// Whether it is time to ask for a single record, on a path where answers take so long.
    pub fn should_beg(&mut self, answer_time: Duration) -> bool {
        let first_at = BEGS_AFTER.min((STARVED_AFTER - MARGIN).saturating_sub(answer_time));
        let is_in_time = first_at > answer_time && self.times_begged < MOST_BEGS;
        let is_time = is_in_time && self.unfed >= first_at + BEGS_AGAIN_AFTER * self.times_begged;
        self.times_begged += u32::from(is_time);
        is_time
    }

    /// Something that was asked for has come. Says whether that ends starvation.
    pub fn feed(&mut self) -> bool {
        std::mem::take(self).is_starved()
    }

    /// Time counts only while we were running and the publisher, `quiet` for so long, was being heard.
    pub fn review(&mut self, is_asking: bool, listened: Duration, quiet: Duration) {
        if !is_asking {
            *self = Self::default();
        } else if quiet < HEARTBEAT_INTERVAL * 2 {
            self.unfed += listened.min(HEARTBEAT_INTERVAL);
        }
    }
}
