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

/// The whole rates of the feeds in whose convoys a desk can be at once. Convoys go two or three times as fast as that.
const AFFORDABLE_PACKETS_PER_SECOND: f64 = 130_000.0;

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
        let is_affordable = self.must_share && worth.is_some_and(|worth| worth >= desk.least_convoy_worth);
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

/// Given the worth of each feed's convoy and the feed's whole packet rate, the least worth that earns a place.
///
/// In all of them at once a desk would get the whole bus, and gain on none. So it joins those that bring the least
/// waste, and the others as these finish.
pub(super) fn least_worth(feeds: impl Iterator<Item = (f64, f64)>) -> f64 {
    let mut feeds: Vec<_> = feeds.collect();
    feeds.sort_by(|a, b| b.0.total_cmp(&a.0));
    let mut room = AFFORDABLE_PACKETS_PER_SECOND;
    let last = feeds.windows(2).find(|pair| {
        room -= pair[0].1;
        pair[1].1 > room
    });
    // Shares waver between one review and the next.
    last.map_or(0.0, |pair| pair[0].0 * 0.95)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn convoys_are_joined_least_waste_first_while_a_core_can_take_them() {
        let joined = |feeds: &[(f64, f64)]| {
            let least = least_worth(feeds.iter().copied());
            feeds.iter().map(|(share, _)| *share >= least).collect::<Vec<_>>()
        };
        assert_eq!(joined(&[(0.01, 50e3), (0.7, 50e3), (0.1, 50e3)]), [false, true, true]);
        assert_eq!(joined(&[(0.01, 5e3), (0.7, 5e3), (0.1, 5e3)]), [true; 3]);
        assert_eq!(joined(&[(0.01, 500e3)]), [true]);
    }
}
