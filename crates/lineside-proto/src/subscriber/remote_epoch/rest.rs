//! Whether a feed needs the regular look at every step.

use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::subscriber::presence::Standing;
use crate::tuning::LEAST_FEED;

/// Every wait that follows a death is over by then, if the window is.
const DORMANT_AFTER: Duration = Duration::from_secs(3);

/// By then a new epoch has its names, its starts and its lanes.
const SETTLED_AFTER: Duration = Duration::from_secs(1);

impl RemoteEpoch {
    /// Whether it is dead, has had all its notices, and is not being looked for.
    pub fn may_lie_dormant(&self, now: Instant) -> bool {
        let is_told = || match self.is_over() {
            true => self.survey.is_spent() && self.life.forgoes_at.is_none(),
            false => self.survey.is_pinned() && self.is_long_dead(now),
        };
        self.liveness.quiet() > DORMANT_AFTER
            && self.liveness.has_expired(now)
            && is_told()
            && !(self.path.reception.is_answering() || self.path.reception.lacks_multicast())
            && self.life.may_follow_freeze.is_none()
    }

    /// If it is settled and is not being fetched from, the time until which nothing but a datagram can change that.
    /// Late packets do not count against it, since a desk that is short of CPU must not do more work for that.
    pub fn rests_until(&self, now: Instant) -> Option<Instant> {
        (!self.is_fetching() && self.is_settled(now))
            .then(|| self.liveness.beat_came_at + HEARTBEAT_INTERVAL * 3 + self.contact.extra_interval)
    }

    pub fn count_unrest(&self, now: Instant) {
        use crate::trial::count;
        _ = now;
        count(10, self.streams.routes().is_moving());
        count(11, self.live.silent_lanes.has_suspects());
        count(12, self.is_stale() || self.path.needs().call_for_service() || self.path.size_check.is_under_way());
        count(13, self.is_fetching());
    }

    #[inline]
    pub fn is_fetching(&self) -> bool {
        self.recovery.catch_up.is_fetching()
    }

    /// Whether it is thin and all is well with it, but for any holes. Those concern no other epoch.
    pub fn is_settled(&self, now: Instant) -> bool {
        let is_asking = self.discovery.lookup.is_waiting()
            || self.discovery.locator.is_waiting()
            || !self.discovery.snapshots.is_empty();
        let is_changing = now - self.life.answered_at < SETTLED_AFTER
            || self.liveness.has_closed()
            || self.streams.routes().is_moving()
            || self.live.silent_lanes.has_suspects();
        self.life.standing == Standing::Current
            && !(is_asking || is_changing || self.survey.is_merged)
            && self.bytes_per_second() < LEAST_FEED
            && !(self.is_stale() || self.path.needs().call_for_service() || self.path.size_check.is_under_way())
    }
}
