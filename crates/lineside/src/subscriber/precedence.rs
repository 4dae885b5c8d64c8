//! When the application goes ahead of the protocol, in a process that has too little CPU for both.
//!
//! A backlog is cheapest as whole datagrams. As events it must be copied, dated and tracked topic by topic, which nearly
//! doubles the cost of each message, so a busy subscriber that let its backlog become events would never catch up. So
//! while datagrams wait and a quick application is reading, fewer events are made than it takes.
//!
//! A slow or absent application never holds the protocol up, since its gaps must still be mended in time.

use std::time::Duration;

use lineside_proto::Instant;

/// An application is quick if it takes at least so many events in no more than this time each.
const FEWEST_EVENTS: u64 = 64;
const QUICK_EVENT: Duration = Duration::from_micros(4);

/// It may wait this long for a core, and still count as reading.
const STAYS_QUICK: Duration = Duration::from_millis(50);

/// So many events may always wait, so that the two can work side by side on two cores.
const LEAST_CEILING: usize = 2048;

/// Of so many events that it takes, one is not replaced, so that a backlog of them shrinks.
const DRAINED_ONE_IN: usize = 4;

#[derive(Debug, Default)]
pub(super) struct Precedence {
    /// When the last turn ended, and how many events had ever been taken by then.
    last_turn: (Instant, u64),
    quick_until: Instant,
    /// How many events waited when the subscriber last kept up or its application was last slow, less a part of those taken since.
    ceiling: usize,
}

impl Precedence {
    /// Says whether a turn that begins now should make no events. So many have ever been `taken`, and so many wait.
    pub(super) fn is_applications(&mut self, now: Instant, taken: u64, waiting: usize, is_behind: bool) -> bool {
        let (time, events) = (now - self.last_turn.0, taken - self.last_turn.1);
        if events >= FEWEST_EVENTS && time <= QUICK_EVENT.mul_f64(events as f64) {
            self.quick_until = now + STAYS_QUICK;
        }
        self.ceiling = match is_behind && now < self.quick_until {
            true => self.ceiling.saturating_sub(events as usize / DRAINED_ONE_IN),
            false => waiting,
        };
        waiting > self.ceiling.max(LEAST_CEILING)
    }

    pub(super) fn end_turn(&mut self, now: Instant, taken: u64) {
        self.last_turn = (now, taken);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each turn that may makes 1,000 events, and the application takes 256 between turns, in so many µs. Returns how many
    /// wait after 1,000 turns.
    fn waiting_after(mut waiting: usize, micros: u64, is_behind: bool) -> usize {
        let (mut precedence, mut now, mut taken) = (Precedence::default(), Instant::default(), 0);
        for _ in 0..1000 {
            waiting += if precedence.is_applications(now, taken, waiting, is_behind) { 0 } else { 1000 };
            precedence.end_turn(now, taken);
            (now, taken, waiting) = (now + Duration::from_micros(micros), taken + 256, waiting - 256);
        }
        waiting
    }

    #[test]
    fn a_subscriber_that_is_behind_makes_fewer_events_than_a_quick_application_takes() {
        assert!(waiting_after(0, 250, true) < LEAST_CEILING + 1000);
        assert!((35_000..37_000).contains(&waiting_after(100_000, 250, true)));
    }

    #[test]
    fn neither_a_slow_application_nor_a_subscriber_that_keeps_up_holds_the_protocol_back() {
        assert_eq!([waiting_after(0, 2000, true), waiting_after(0, 250, false)], [744_000; 2]);
    }

    #[test]
    fn an_application_that_stops_soon_loses_its_precedence() {
        let (mut precedence, at) = (Precedence::default(), |micros| Instant::default() + Duration::from_micros(micros));
        let answers = [100, 40_000, 60_000].map(|micros| {
            let is_applications = precedence.is_applications(at(micros), 256, 10_000, true);
            precedence.end_turn(at(micros), 256);
            is_applications
        });
        assert_eq!(answers, [true, true, false]);
    }
}
