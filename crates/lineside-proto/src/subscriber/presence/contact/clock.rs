//! How the publisher's clock relates to ours, and whether either has stood still.

use std::time::Duration;

use super::parts::{Contact, Freeze, LONGEST_QUEUE};
use crate::Instant;
use crate::settings::NAMES_AGAIN_AT;
use crate::time::Nanos;
use crate::time::ms;

/// A new publisher's names come with the first of its quick heartbeats after they are due.
const NAMES_WITHIN: Duration = ms(16);

/// Two clocks are assumed to drift apart by less than one part in this many.
pub(super) const DRIFT: u32 = 2000;

/// A driver may overstate a wait by less than this.
const ARRIVAL_DOUBT: Duration = ms(2);

impl Contact {
    /// Whether it is known that a stop of the publisher's clock has not made its uptime at this time of ours seem later.
    pub fn is_checked_since(&self, time: Instant) -> bool {
        self.checked_at >= time
    }

    /// Takes in the uptime at which the publisher answered a request.
    pub fn check(&mut self, now: Instant, sent_at: Instant, uptime: Duration) {
        // Only a clock that has stood still, as in a frozen virtual machine, can be behind our lowest estimate.
        if uptime < self.uptime_at(sent_at) {
            self.was_misled_after = Some(std::mem::replace(&mut self.clock, (now, uptime)).0);
        }
        self.checked_at = self.checked_at.max(sent_at);
    }

    /// Takes in the uptime at which any packet was sent.
    #[inline]
    pub fn note_arrival(&mut self, came_at: Instant, uptime: Duration) {
        let due_at = self.clock.0 + (Nanos::of(uptime) - Nanos::of(self.clock.1));
        if came_at <= due_at + LONGEST_QUEUE {
            self.ran_until = self.ran_until.max(due_at.min(came_at));
        }
    }

    /// Goes by the latest uptime, however late. Returns the time of ours after which uptimes may have seemed too late.
    pub fn assume_frozen(&mut self, now: Instant) -> Instant {
        self.clock = (self.heard_at, self.uptime);
        std::mem::replace(&mut self.checked_at, now).max(self.ran_until)
    }

    pub fn heard_at(&self) -> Instant {
        self.heard_at
    }

    /// The same, or when it last showed, however late, that it had outlived the start of its silence.
    pub fn shown_alive_at(&self) -> Instant {
        self.heard_at.max(self.late_answer.1)
    }

    pub fn uptime(&self) -> Duration {
        self.uptime
    }

    /// The publisher's uptime at a time of ours, erring on the early side.
    pub fn uptime_at(&self, time: Instant) -> Duration {
        let by = |(at, uptime): (Instant, Duration)| {
            let (after, before) = (time - at, at - time);
            (uptime + after).saturating_sub(before + (after + before) / DRIFT)
        };
        match self.thaw {
            Some((at, former)) if time < at => by(former).min(by(self.clock)),
            _ => by(self.clock),
        }
    }

    /// The same for so long ago, which may be before our clock began.
    pub fn uptime_before(&self, now: Instant, back: Duration) -> Duration {
        self.uptime_at(now).saturating_sub(back.saturating_add(back / DRIFT))
    }

    /// A time of ours by which the publisher had certainly been born.
    pub fn born_by(&self) -> Instant {
        self.clock.0 - (self.clock.1 - self.clock.1 / DRIFT)
    }

    /// The same, to compare with the times of another epoch. If our clock has stood still since that one last answered,
    /// its times are all later by as long, so this is too.
    pub fn born_by_beside(&self, other: &Self) -> Instant {
        match self.thaw {
            Some((at, (then, uptime))) if other.proof.0 < at => self.born_by().max(then - (uptime - uptime / DRIFT)),
            _ => self.born_by(),
        }
    }

    /// And one at which it certainly had not.
    pub fn born_after(&self) -> Instant {
        self.time_of(Duration::ZERO)
    }

    /// A time of ours by which the publisher has multicast its first names. Before then they are not worth asking for.
    pub fn named_by(&self) -> Instant {
        self.clock.0 + (NAMES_AGAIN_AT + NAMES_WITHIN) - self.clock.1
    }

    /// A time of ours at which the publisher had certainly not yet died.
    pub fn alive_until(&self) -> Instant {
        self.time_of(self.uptime)
    }

    /// The time of ours at which the publisher had this uptime, erring on the early side.
    pub fn time_of(&self, uptime: Duration) -> Instant {
        let (at, proven) = self.proof;
        let (after, before) = (uptime.saturating_sub(proven), proven.saturating_sub(uptime));
        at + after - (before + (after + before) / DRIFT)
    }

    /// Takes in an uptime that the publisher has stated, and says whether it is a new sign of life.
    pub fn hear(&mut self, now: Instant, uptime: Duration) -> bool {
        self.notice_thaw(now, uptime);
        if uptime > self.uptime_at(now) {
            (self.clock, self.checked_at) = ((now, uptime), now);
        }
        self.note_arrival(now, uptime);
        let is_new = uptime > self.uptime;
        if is_new {
            self.delay = self.uptime_at(now).saturating_sub(uptime);
            self.seems_frozen = self.delay > (now - self.read_until) + LONGEST_QUEUE;
            (self.uptime, self.heard_at) = (uptime, now);
        }
        is_new
    }

    /// An uptime had reached our socket by this time. Its wait there would make every start as much earlier.
    pub fn allow_for_wait(&mut self, now: Instant, came_at: Instant, uptime: Duration) {
        let came_by = now.min(came_at + ARRIVAL_DOUBT);
        if uptime > self.uptime_at(came_by) && self.thaw.is_none_or(|(at, _)| at <= came_at) {
            self.clock = (came_by, uptime);
        }
    }

    /// For a publisher that first answered after a freeze that another has shown. Says whether that is news.
    pub fn allow_for(&mut self, freeze: Freeze) -> bool {
        let is_news = self.thaw.is_none_or(|(at, _)| at <= freeze.after);
        if is_news {
            self.thaw = Some((freeze.before, (self.clock.0 + freeze.length, self.clock.1)));
        }
        is_news
    }

    /// An uptime from the future shows that our clock has stood still. What we did before then is older than it seems.
    pub(super) fn notice_thaw(&mut self, now: Instant, uptime: Duration) {
        if self.token.is_some() && self.time_of(uptime) > now && uptime > self.uptime_at(now) + LONGEST_QUEUE {
            self.freeze = Some(Freeze { after: self.heard_at, before: now, length: uptime - self.uptime_at(now) });
            self.thaw = Some((now, self.thaw.map_or(self.clock, |(_, former)| former)));
        }
    }
}
