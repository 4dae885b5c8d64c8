//! The groups that a feed needs, and whether its multicast arrives.

use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::Instant;
use crate::subscriber::desk::Desk;
use crate::subscriber::mapping::{Groups, Listening};
use crate::subscriber::presence::Urgency;

impl RemoteEpoch {
    /// For how long its multicast has been missing, if it is worth a knock.
    pub fn lacks_multicast_for(&self, now: Instant) -> Option<Duration> {
        self.path.reception.lacking_for().filter(|_| self.is_worth_a_knock(now))
    }

    /// One that has closed and lingers still shows whether multicast would bring its successor.
    pub(super) fn is_worth_a_knock(&self, now: Instant) -> bool {
        if self.is_over() { self.should_be_heard(now) } else { self.contact.token().is_some() }
    }

    pub fn remind_of_control(&self, now: Instant, groups: &mut Groups) {
        groups.remind_of_all(now, &[], self.live.lanes.source, self.live.is_routed);
    }

    pub(super) fn review_path(&mut self, now: Instant, listened: Duration, desk: &mut Desk) {
        let before = self.path.needs();
        // One lost heartbeat must draw no knock. If all have stopped, copies must still come before silence is told.
        self.path.reception.extra_interval =
            if desk.hears_heartbeats { self.contact.extra_interval } else { Duration::ZERO };
        if self.path.review(listened, self.liveness.window()) {
            let needs = self.path.needs();
            if !(crate::trial!("calm") && !self.contact.pace.request_delay().is_zero()) && needs.lacks_multicast && !before.lacks_multicast && self.contact.token().is_some() && !self.is_over() {
                desk.groups.remind_of_all(now, self.live.lanes.groups(), self.live.lanes.source, self.live.is_routed);
            }
            self.contact.report_soon(now);
            self.has_stirred = true;
            self.follow_up(now, desk);
        }
        if self.is_worth_a_knock(now) && self.path.reception.is_knock_due() {
            self.wake_at = now;
        }
    }

    /// While no multicast comes at all, silent lanes say nothing of a switch's table.
    pub fn silent_lane_count(&self) -> usize {
        let reception = &self.path.reception;
        if reception.lacking_for().is_some_and(|time| time >= crate::settings::HEARTBEAT_INTERVAL * 10) {
            0
        } else {
            self.live.silent_lanes.count()
        }
    }

    pub(super) fn cure_silent_lanes(&mut self, now: Instant, desk: &mut Desk) {
        // Copies that stay away say nothing of any switch.
        if !self.path.reception.has_had_multicast() {
            return;
        }
        let used_after = self.streams.routes().used_twice_after(self.live.lanes.groups());
        let lanes = Vec::from_iter(self.live.lanes.iter().zip(used_after).map(|(lane, uptime)| Listening {
            group: lane.group,
            heard_at: if self.path.reception.lacks_only_lanes() { self.life.found_at } else { lane.heard_at() },
            used_after: self.contact.time_of(uptime),
        }));
        if let Some(cure) = self.live.silent_lanes.review(now, &lanes) {
            desk.counters.times_forgotten += u64::from(cure.is_forgotten);
            if !(crate::trial!("calm") && !self.contact.pace.request_delay().is_zero()) && desk.ration.try_spend(now, Urgency::Needed) {
                desk.groups.cure(&cure, self.live.lanes.source, self.live.is_routed);
            }
        }
    }
}
