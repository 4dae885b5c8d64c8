//! A place on a publisher's catch-up group, where desks that missed the same messages receive them together.

use std::time::Duration;

use super::desk::Desk;
use super::lag::Lag;
use super::strain_meter::StrainMeter;
use crate::time::ms;
use crate::{Group, Instant};

/// The publisher is not told of a join until the switches have had this long to act on it.
const JOIN_TIME: Duration = ms(20);

/// A subscriber that is still on the lanes joins only for a backlog of this many packets.
const WORTH_A_JOIN: f64 = 32.0;
const WORTH_STAYING: f64 = 2.0;

/// Feeds that are still on their lanes get only the room that the others leave.
const WORTH_ON_LANES: f64 = 1e-6;

/// A longer gap in the shared packets is an outage, and says nothing about the right pace.
const LONGEST_GAP: u64 = 256;

/// When the group has brought nothing that it should have for this long, the desk is served alone for a while.
const DEAF_AFTER: Duration = ms(60);
const SHUN_FOR: Duration = ms(3000);

#[derive(Debug, Default)]
pub(super) struct Convoy {
    /// From the publisher's heartbeat.
    pub offered: Option<Group>,
    pub must_share: bool,
    joined: Option<(Group, Instant)>,
    seen: u64,
    /// Whether anything has been heard since the join. What was sent before that was not lost.
    is_in_step: bool,
    unheard_since: Option<Instant>,
    shunned_until: Instant,
}

impl Convoy {
    /// Joins or leaves. `wanted_share` is the part of the publisher's messages that this subscriber wants.
    pub fn review(&mut self, now: Instant, lag: &Lag, wanted_share: f64, desk: &mut Desk) {
        // The group carries whatever any member wants, which a narrow interest or a slow port cannot afford.
        let is_broad = wanted_share > 0.3;
        let has_backlog = lag.backlog_packets() > if self.joined.is_some() { WORTH_STAYING } else { WORTH_A_JOIN };
        // Going back to the lanes leaves one more hole, and the same one at every desk of the convoy.
        let is_in_crowd = (self.must_share || self.joined.is_some()) && (has_backlog || lag.has_just_returned(now));
        let worth = self.worth(now, lag, wanted_share, &desk.strain);
        let is_affordable = self.must_share && worth.is_some_and(|worth| worth >= desk.appetite.least_worth);
        let has_need = is_affordable
            || if lag.is_behind() { is_broad } else { is_in_crowd && (is_broad || self.joined.is_some()) };
        // When the jam is everyone's, it slows every pace, and those who left for that would only add to it.
        let is_worth_it = has_need && (self.must_share || desk.pace.is_brisk());
        let group = self.offered.filter(|&group| is_worth_it && now >= self.shunned_until && desk.groups.exists(group));
        if let Some((left, _)) = self.joined.take_if(|(joined, _)| Some(*joined) != group) {
            desk.groups.release(left);
        }
        if let (None, Some(group)) = (self.joined, group) {
            desk.groups.acquire(group);
            (self.joined, self.unheard_since, self.is_in_step) = (Some((group, now)), None, false);
        }
    }

    /// How good a use of the desk's core this convoy would be, if it has any use for it.
    pub fn worth(&self, now: Instant, lag: &Lag, wanted_share: f64, strain: &StrainMeter) -> Option<f64> {
        if lag.is_behind() {
            return Some(wanted_share);
        }
        // In a jam even a small hole is shared by many, and the publisher cannot send a copy each.
        let is_summoned = self.must_share && (lag.is_late(now) || strain.was_felt_lately(now));
        (lag.is_far() || is_summoned).then_some(wanted_share * WORTH_ON_LANES)
    }

    /// The publisher says that it sent us so many packets on the group. If none ever comes, a switch has refused the join.
    pub fn expect(&mut self, now: Instant, packets: u16) {
        if packets > 0 && now - *self.unheard_since.get_or_insert(now) > DEAF_AFTER {
            (self.shunned_until, self.unheard_since) = (now + SHUN_FOR, None);
        }
    }

    /// The number of the last shared packet heard, if the publisher may count on us hearing the next.
    pub fn seen(&self, now: Instant) -> Option<u64> {
        self.joined.filter(|(_, since)| now - *since >= JOIN_TIME).map(|_| self.seen)
    }

    /// Returns how many packets were sent since the last one heard, if that says anything about the pace.
    pub fn hear(&mut self, number: u64) -> Option<u32> {
        let sent = number.saturating_sub(self.seen);
        (self.seen, self.unheard_since) = (self.seen.max(number), None);
        (std::mem::replace(&mut self.is_in_step, true) && (1..=LONGEST_GAP).contains(&sent)).then_some(sent as u32)
    }
}
