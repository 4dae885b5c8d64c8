//! Keeps track of an application's promise to show signs of life. Desks hold it to the deadline that heartbeats carry.

use std::time::Duration;

use crate::settings::HEARTBEAT_INTERVAL;
use crate::{Error, Instant};

/// The shortest time that can be promised: two heartbeats.
pub const SHORTEST_PLEDGE: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
const LONGEST_PLEDGE: Duration = Duration::from_secs(86_400);

#[derive(Debug)]
pub(super) struct Watchdog {
    pub within: Duration,
    pub alive_until: Instant,
    /// The deadline that desks were last sent, or are about to be.
    announced: Instant,
}

impl Watchdog {
    pub fn new(now: Instant, within: Duration) -> Result<Self, Error> {
        if !(SHORTEST_PLEDGE..=LONGEST_PLEDGE).contains(&within) {
            return Err(Error::BadSetting { setting: "alive_within", limit: "from 100 ms to a day" });
        }
        Ok(Self { within, alive_until: now + within, announced: now + within })
    }

    /// Says whether desks need to hear of this before the next regular heartbeat.
    #[inline]
    pub fn note_life(&mut self, at: Instant) -> bool {
        self.alive_until = at + self.within;
        let is_urgent = self.announced - at < (self.within / 2).min(HEARTBEAT_INTERVAL * 3);
        if is_urgent {
            self.note_announced();
        }
        is_urgent
    }

    pub fn note_source_gone(&mut self, now: Instant) {
        self.alive_until = self.alive_until.min(now);
        self.note_announced();
    }

    pub fn note_announced(&mut self) {
        self.announced = self.alive_until;
    }
}
