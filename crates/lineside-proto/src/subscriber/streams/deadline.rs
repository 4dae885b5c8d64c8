//! Holds a publisher's application to its pledge. The desk judges by its own clock, so no lost heartbeat can hide a hang.

use std::time::Duration;

use crate::Instant;
use crate::subscriber::freshness::PublisherClock;
use crate::wire::{Heartbeat, Pledge};

/// Longer than the time between surveys.
const LOOK_AHEAD: Duration = Duration::from_secs(1);

#[derive(Debug, Default)]
pub struct Deadline {
    /// The uptime of the heartbeat that it goes by.
    heard: Duration,
    alive_until: Option<Duration>,
    behind_after: Duration,
    /// As a member, it has said that it was level with its source.
    pub has_been_level: bool,
}

impl Deadline {
    pub fn hear(&mut self, beat: &Heartbeat<'_>, pledge: Pledge, behind_after: Duration) {
        if beat.uptime >= self.heard {
            // One that closed in good time has no more to do.
            let alive_until = Some(pledge.alive_until).filter(|&until| beat.closed_at.is_none_or(|at| until <= at));
            let has_been_level = self.has_been_level || beat.member_pledge().is_some_and(|it| it.1.lease.is_some());
            *self = Self { heard: beat.uptime, alive_until, behind_after, has_been_level };
        }
    }

    /// Once the deadline has passed, a lag that is too much and grows.
    #[inline]
    pub fn lapse(&self, now: Instant, clock: &PublisherClock) -> Option<Duration> {
        let late_by = clock.age(now, self.alive_until?);
        (!late_by.is_zero() && late_by != Duration::MAX).then(|| late_by.saturating_add(self.behind_after))
    }

    /// When it will pass, if that is soon.
    pub fn due_at(&self, now: Instant, clock: &PublisherClock) -> Option<Instant> {
        let at = now + LOOK_AHEAD + Duration::from_nanos(1) - clock.age(now + LOOK_AHEAD, self.alive_until?);
        (at > now).then_some(at)
    }
}
