//! Keeps track of an application's promise to show signs of life. Desks hold it to the deadline that heartbeats carry.

use std::time::Duration;

use crate::settings::HEARTBEAT_INTERVAL;
use crate::wire::{Level, Pledge};
use crate::{Error, Instant};

/// The shortest time that can be promised: two heartbeats.
pub const SHORTEST_PLEDGE: Duration = HEARTBEAT_INTERVAL.saturating_mul(2);
const LONGEST_PLEDGE: Duration = Duration::from_secs(86_400);

#[derive(Debug)]
pub(super) struct Watchdog {
    within: Duration,
    pub is_member: bool,
    born_at: Instant,
    alive_until: Instant,
    level: Option<Level>,
    is_source_gone: bool,
    /// The deadline that desks were last sent, or are about to be.
    announced: Instant,
}

impl Watchdog {
    pub fn new(now: Instant, within: Duration, is_member: bool) -> Result<Self, Error> {
        if !(SHORTEST_PLEDGE..=LONGEST_PLEDGE).contains(&within) {
            return Err(Error::BadSetting { setting: "alive_within", limit: "from 100 ms to a day" });
        }
        // A member may begin with a backlog.
        let alive_until = if is_member { now } else { now + within };
        Ok(Self {
            within,
            is_member,
            born_at: now,
            alive_until,
            level: None,
            is_source_gone: false,
            announced: alive_until,
        })
    }

    /// Says whether desks need to hear of this before the next regular heartbeat.
    #[inline]
    pub fn note_life(&mut self, at: Instant) -> bool {
        if self.is_member {
            let uptime = at - self.born_at;
            let before = self.level.filter(|_| !self.is_source_gone);
            let kept_since = before.filter(|_| at <= self.alive_until).map_or(uptime, |it| it.kept_since);
            self.level = Some(Level { since: before.map_or(uptime, |it| it.since), kept_since, at: uptime });
        }
        (self.alive_until, self.is_source_gone) = (at + self.within, false);
        let is_urgent = self.announced - at < (self.within / 2).min(HEARTBEAT_INTERVAL * 3);
        if is_urgent {
            self.note_announced();
        }
        is_urgent
    }

    pub fn note_source_gone(&mut self, now: Instant) {
        (self.alive_until, self.is_source_gone) = (self.alive_until.min(now), true);
        self.note_announced();
    }

    pub fn note_announced(&mut self) {
        self.announced = self.alive_until;
    }

    pub fn pledge(&self) -> Pledge {
        Pledge {
            alive_until: self.alive_until - self.born_at,
            missed: Default::default(),
            is_member: self.is_member,
            level: self.level,
            member: None,
        }
    }
}
