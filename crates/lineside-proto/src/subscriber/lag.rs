//! Decides when a subscriber is so far behind a publisher that it should leave the live lanes and pull instead.
//!
//! Live data is useless to a subscriber that cannot deliver it yet: it fills memory, takes the core that catching up
//! needs, and on a slow port pushes out the very packets that were asked for.

use std::time::Duration;

use super::streams::Backlog;
use crate::Instant;
use crate::time::ms;

/// Behind means missing this long a stretch of the feed, and this many packets at the least.
const BEHIND_SECONDS: f64 = 0.2;
const BEHIND_PACKETS: f64 = 64.0;

/// Desks that missed the same should all stay, or else their link has to carry the lanes and everything again. So one
/// in a crowd leaves only if its backlog has grown by this multiple of that, which shows that the lanes do not get through.
const GROWTH_TO_LEAVE: f64 = 2.0;

/// Where the lanes keep their parity, a hole of more than this multiple is mended sooner without them.
const MOST_TO_STAY_WITH: f64 = 7.0;

/// Word of the crowd may itself be in the queue. A desk that left no longer ago than this, without it, comes back.
const SECOND_THOUGHTS: Duration = ms(500);

/// The whole of a new backlog takes this long to come to light.
const SETTLES_IN: Duration = ms(140);

/// It goes back to the lanes with this part of that left. Any sooner, and a crowd leaves its convoy with much to fetch singly.
const NEAR_ENOUGH: f64 = 0.125;

/// A burst looks like a backlog while it is on its way, so one must last this long to count.
const PERSISTENCE: Duration = ms(70);

/// A light subscriber can be seconds behind in a few packets. It is late if for this long it has lacked as long a
/// stretch of the feed, and more than a few messages.
const LATE: Duration = ms(150);
const LATE_MESSAGES: f64 = 4.0;

/// A subscriber that falls behind again this soon is probably on a port too slow for the lanes.
const RELAPSE: Duration = ms(2000);
const LONGEST_STAY: Duration = ms(1000);

/// A large message holds up its stream, so what is left of it is worth having this soon.
const ASSEMBLY_SECONDS: f64 = 0.02;

/// The next fault may come at any time, so a backlog is worth fetching at a pace that would clear it this soon.
const BACKLOG_SECONDS: f64 = 0.25;

/// Who else is fetching from the publisher.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Company {
    #[default]
    Few,
    Crowd,
    /// Most of its listeners, for whom the lanes make room.
    Most,
}

/// What a subscriber does while the publisher's lanes are resending the past.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rerun {
    /// It missed that too, and goes back to the lanes.
    Follows,
    /// It was current, and pulls until the lanes are too.
    Leads,
}

#[derive(Debug, Default)]
pub(super) struct Lag {
    rerun: Option<Rerun>,
    is_behind: bool,
    changed_at: Option<Instant>,
    company_then: Company,
    severe_since: Option<Instant>,
    late_since: Option<Instant>,
    /// Since the backlog came to light.
    least_severity: f64,
    /// How long to keep pulling, even if current, before trying the lanes again.
    stay: Duration,
    pub backlog: Backlog,
    pub packets_per_message: f64,
    packet_bytes: f64,
}

impl Lag {
    pub fn new(packet_bytes: f64) -> Self {
        Self { packet_bytes, ..Self::default() }
    }

    pub fn is_behind(&self) -> bool {
        self.is_behind
    }

    /// Takes in what a heartbeat says, and returns whether to wait for the lanes.
    pub fn hear_of_rerun(&mut self, now: Instant, is_rerun: bool) -> bool {
        if is_rerun && self.rerun.is_none() {
            self.stay = Duration::ZERO;
        }
        let part = if self.is_behind || self.is_late(now) { Rerun::Follows } else { Rerun::Leads };
        self.rerun = is_rerun.then(|| self.rerun.unwrap_or(part));
        self.rerun == Some(Rerun::Follows)
    }

    pub fn was_behind_lately(&self, now: Instant) -> bool {
        self.is_behind || self.changed_at.is_some_and(|at| now - at < RELAPSE)
    }

    pub fn has_just_returned(&self, now: Instant) -> bool {
        !self.is_behind && self.changed_at.is_some_and(|at| now - at < PERSISTENCE)
    }

    pub fn is_late(&self, now: Instant) -> bool {
        self.late_since.is_some_and(|since| now - since >= LATE)
    }

    pub fn is_far(&self) -> bool {
        self.is_behind || self.severe_since.is_some()
    }

    pub fn is_slipping(&self, now: Instant) -> bool {
        self.severe_since.is_some() || self.was_behind_lately(now)
    }

    pub fn backlog_packets(&self) -> f64 {
        self.backlog.messages as f64 * self.packets_per_message
    }

    /// A large message is no reason to leave the lanes, but it is one to fetch fast.
    pub fn packets_to_fetch(&self) -> f64 {
        self.backlog_packets() + self.unassembled_packets()
    }

    pub fn live_packets_per_second(&self) -> f64 {
        self.backlog.wanted_per_second * self.packets_per_message
    }

    /// No faster than this is worth fetching: it would end a moment sooner, at the expense of everyone nearby.
    pub fn useful_packets_per_second(&self) -> f64 {
        let for_large_messages = self.unassembled_packets() / ASSEMBLY_SECONDS;
        let for_backlog = self.backlog_packets() / BACKLOG_SECONDS;
        (5.0 * self.live_packets_per_second()).max(for_backlog).max(4000.0).max(for_large_messages)
    }

    /// Says whether `is_behind` has changed.
    pub fn review(&mut self, now: Instant, backlog: Backlog, company: Company) -> bool {
        self.backlog = backlog;
        let severity = self.backlog_packets() / (self.live_packets_per_second() * BEHIND_SECONDS).max(BEHIND_PACKETS);
        self.severe_since = (severity > 1.0).then(|| self.severe_since.unwrap_or(now));
        let is_late = backlog.messages as f64 > (backlog.wanted_per_second * LATE.as_secs_f64()).max(LATE_MESSAGES);
        self.late_since = is_late.then(|| self.late_since.unwrap_or(now));
        let severe_for = self.severe_since.map_or(Duration::ZERO, |since| now - since);
        self.least_severity = if severe_for < SETTLES_IN { severity } else { self.least_severity.min(severity) };
        let may_stay = company == Company::Most || (company == Company::Crowd && severity < MOST_TO_STAY_WITH);
        let stays = may_stay && severity < self.least_severity + GROWTH_TO_LEAVE;
        let since_change = self.changed_at.map_or(Duration::MAX, |at| now - at);
        let changes = match (self.rerun, self.is_behind) {
            (Some(Rerun::Leads), is_behind) => !is_behind,
            (_, true) if may_stay && company > self.company_then && since_change < SECOND_THOUGHTS => {
                self.severe_since = None;
                true
            }
            (_, true) => severity < NEAR_ENOUGH && since_change >= self.stay,
            (_, false) => severe_for >= PERSISTENCE && !stays,
        };
        if changes {
            (self.is_behind, self.changed_at, self.company_then) = (!self.is_behind, Some(now), company);
            if self.is_behind {
                self.stay = if since_change < RELAPSE { (self.stay * 2).clamp(ms(100), LONGEST_STAY) } else { ms(0) };
            }
        }
        changes
    }

    fn unassembled_packets(&self) -> f64 {
        self.backlog.unassembled_bytes as f64 / self.packet_bytes
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// When a desk leaves the lanes, given how many milliseconds of the feed it lacks at each time.
    fn leaves_at(company: Company, lacks: impl Fn(u64) -> u64) -> Option<u64> {
        let mut lag = Lag { packets_per_message: 1.0, ..Lag::new(1400.0) };
        (0..2000).step_by(25).find(|&time| {
            let backlog = Backlog { messages: lacks(time), wanted_per_second: 1000.0, ..Backlog::default() };
            lag.review(Instant::default() + ms(time), backlog, company)
        })
    }

    #[test]
    fn a_crowd_stays_with_a_hole_that_does_not_grow_and_with_a_long_one_only_if_the_lanes_make_room() {
        let long = |time: u64| (time * 50).min(5000);
        assert_eq!(leaves_at(Company::Few, |_| 600), Some(75));
        assert_eq!(leaves_at(Company::Crowd, |_| 600), None);
        assert_eq!(leaves_at(Company::Crowd, long), Some(100));
        assert_eq!(leaves_at(Company::Most, long), None);
        assert_eq!(leaves_at(Company::Most, |time| 610 + time / 2), Some(925));
    }

    #[test]
    fn a_desk_comes_back_if_it_hears_of_the_crowd_just_after_leaving() {
        for (heard_at, is_behind) in [(300, false), (700, true)] {
            let mut lag = Lag { packets_per_message: 1.0, ..Lag::new(1400.0) };
            for time in (0..1000).step_by(25) {
                let backlog = Backlog { messages: 600, wanted_per_second: 1000.0, ..Backlog::default() };
                let company = if time < heard_at { Company::Few } else { Company::Crowd };
                lag.review(Instant::default() + ms(time), backlog, company);
            }
            assert_eq!(lag.is_behind(), is_behind);
        }
    }
}
