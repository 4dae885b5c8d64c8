//! Finds the lanes that a switch has forgotten, or has no room for: heartbeats say that they carry messages, and none come.
//!
//! The kernel reports a join only if nobody on the host holds the group. So a silent lane is left and joined again at a
//! moment that all the host's subscribers know from the one thing they share, its clock.

use std::time::Duration;

use crate::time::ms;
use crate::{Group, Instant};

/// Lanes are looked at twice in this time. Those that are silent both times are left at the end of it.
const TICK: Duration = ms(250);
const FIRST_LOOK: Duration = ms(100);

/// What was sent this soon after a join may have missed us through nobody's fault.
const JOIN_TIME: Duration = ms(100);

/// And this soon after a cure, which a router may need time for.
const CURE_TIME: Duration = ms(300);

/// A subscriber wakes every 25 ms.
const AWAY_FOR: Duration = ms(80);

/// A full table may take a lane and soon drop it for another. So a lane counts as silent if it has been found so
/// several times, each this soon after the last, whether or not it was heard in between.
const SILENT_FOR: Duration = Duration::from_secs(10);
const TIMES_TO_COUNT: u8 = 3;

/// A lane that is joined.
#[derive(Debug, Clone, Copy)]
pub struct Listening {
    pub group: Group,
    /// When it was last heard, or else joined.
    pub heard_at: Instant,
    /// Heartbeats show that at least two packets were sent on it after this.
    pub used_after: Instant,
}

#[derive(Debug, PartialEq, Eq)]
pub struct Cure {
    /// To be left until then.
    pub silent: Vec<Group>,
    pub back_at: Instant,
    /// Lanes with nothing to carry, which were probably forgotten along with the others.
    pub quiet: Vec<Group>,
    /// Messages went on being sent in vain, which no burst of loss would explain.
    pub is_forgotten: bool,
}

#[derive(Debug, Default)]
pub struct SilentLanes {
    look_at: Instant,
    suspects: Vec<Group>,
    suspected_at: Instant,
    cured_at: Instant,
    /// Each with when it was last found silent, and how often it has been.
    found: Vec<(Group, Instant, u8)>,
}

impl SilentLanes {
    /// How many lanes keep falling silent although the switches have been reminded of them.
    pub fn count(&self) -> usize {
        self.found.iter().filter(|found| found.2 >= TIMES_TO_COUNT).count()
    }

    pub fn has_suspects(&self) -> bool {
        !(self.suspects.is_empty() && self.found.is_empty())
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.look_at
    }

    pub fn review(&mut self, now: Instant, lanes: &[Listening]) -> Option<Cure> {
        let tick = Instant::from_nanos(now.as_nanos() - now.as_nanos() % TICK.as_nanos() as u64);
        let is_unheard_since = |group: Group, time| lanes.iter().any(|it| it.group == group && it.heard_at <= time);
        self.found.retain(|&(group, at, _)| now - at < SILENT_FOR && is_unheard_since(group, now));
        let mut silent = std::mem::take(&mut self.suspects);
        if now - tick >= FIRST_LOOK {
            let suspects =
                lanes.iter().filter(|it| it.used_after > (it.heard_at + JOIN_TIME).max(self.cured_at + CURE_TIME));
            (self.suspects, self.suspected_at) = (suspects.map(|it| it.group).collect(), now);
            self.look_at = tick + TICK;
            return None;
        }
        self.look_at = tick + FIRST_LOOK;
        // After a pause, what looks silent may be waiting in the socket.
        silent.retain(|&group| now - self.suspected_at < TICK && is_unheard_since(group, self.suspected_at));
        if silent.is_empty() {
            return None;
        }
        let is_news = self.found.is_empty();
        for &group in &silent {
            let before = self.found.extract_if(.., |found| found.0 == group).last().map_or(0, |found| found.2);
            self.found.push((group, now, before.saturating_add(1)));
        }
        let quiet =
            lanes.iter().filter(|it| is_news && it.heard_at <= self.suspected_at && !silent.contains(&it.group));
        let is_forgotten = lanes.iter().any(|it| it.used_after >= self.suspected_at && silent.contains(&it.group));
        self.cured_at = tick + AWAY_FOR;
        Some(Cure { quiet: quiet.map(|it| it.group).collect(), silent, back_at: self.cured_at, is_forgotten })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Instant {
        Instant::default() + ms(millis)
    }

    /// Reviews three lanes for three seconds. The first is always heard, and the last has nothing to carry.
    fn cures(heard_at: fn(u64) -> u64, used_after: fn(u64) -> u64) -> (Vec<(u64, Cure)>, usize) {
        let (mut silent_lanes, mut cures) = (SilentLanes::default(), Vec::new());
        for now in (1000..4000).step_by(25) {
            let lanes = [(1, now, now - 50), (2, heard_at(now), used_after(now)), (3, 0, 0)];
            let lanes =
                lanes.map(|(n, heard, used)| Listening { group: Group(n), heard_at: at(heard), used_after: at(used) });
            if silent_lanes.is_due(at(now)) {
                cures.extend(silent_lanes.review(at(now), &lanes).map(|cure| (now, cure)));
            }
        }
        (cures, silent_lanes.count())
    }

    #[test]
    fn a_forgotten_lane_is_left_at_the_next_tick_and_the_quiet_ones_are_reported_with_it() {
        let (cures, count) = cures(|now| if (1100..1600).contains(&now) { 1100 } else { now }, |now| now - 50);
        let cure = Cure { silent: vec![Group(2)], back_at: at(1580), quiet: vec![Group(3)], is_forgotten: true };
        assert_eq!((cures, count), (vec![(1500, cure)], 0));
    }

    #[test]
    fn a_lane_that_stays_silent_is_counted_once_and_tried_again() {
        let (cures, count) = cures(|_| 1000, |now| now - 50);
        assert_eq!((Vec::from_iter(cures.iter().map(|it| it.0)), count), (vec![1500, 2250, 3000, 3750], 1));
        assert!(cures[1..].iter().all(|it| it.1.quiet.is_empty()));
    }

    #[test]
    fn a_packet_that_is_still_on_its_way_is_no_silence_and_a_lost_one_is_cured_once() {
        assert_eq!(
            cures(|now| if now > 1360 { 1360 } else { 0 }, |now| if now >= 1350 { 1300 } else { 0 }),
            (vec![], 0)
        );
        let (cures, count) = cures(|_| 0, |now| if now >= 1350 { 1300 } else { 0 });
        assert_eq!((cures.len(), cures[0].1.is_forgotten, count), (1, false, 0));
    }
}
