//! Judging one path by the datagrams that the other brought. That needs no sequence, so joins, leaves and a silent peer
//! count for nothing.

use std::time::Duration;

use crate::PathFault;
use crate::time::ms;

/// A copy that comes this long after the other is late. One that has missed two reviews is lost.
pub(super) const LATE_AFTER: Duration = ms(10);

/// A failure outweighs this many successes, so evidence builds up above one in nine.
const FAILURE: i64 = 8;
const PROOF: i64 = 5 * FAILURE;
/// In one review. So a burst proves nothing unless it spans three, and a path that is down half the time stays condemned.
const MOST_GAINED: i64 = 2 * FAILURE;
const MOST_SHED: i64 = FAILURE;
const PROBATION: u32 = 50;

/// Page's cumulative sum. It is raised at the proof, and cleared at zero.
#[derive(Debug, Clone, Copy, Default)]
struct Alarm {
    evidence: i64,
    is_raised: bool,
    /// For how many more reviews it would be a relapse to raise it.
    on_probation_for: u32,
    has_relapsed: bool,
    /// Failures since the last success. Enough of them show an outage after all.
    in_a_row: u32,
}

impl Alarm {
    fn weigh(&mut self, failures: u32, successes: u32) {
        // A few successes show that an outage is over. They say little of random loss, which a relapse gives away.
        let success = if self.is_raised && !self.has_relapsed && failures == 0 { FAILURE } else { 1 };
        let change = i64::from(failures) * FAILURE - i64::from(successes) * success;
        self.evidence = (self.evidence + change.clamp(-MOST_SHED, MOST_GAINED)).clamp(0, PROOF);
        self.on_probation_for = self.on_probation_for.saturating_sub(1);
        match (self.is_raised, self.evidence) {
            (false, PROOF) => (self.is_raised, self.has_relapsed) = (true, self.on_probation_for > 0),
            (true, 0) => (self.is_raised, self.on_probation_for) = (false, PROBATION),
            _ => {}
        }
        self.in_a_row = if successes > 0 { 0 } else { self.in_a_row.saturating_add(failures) };
        self.has_relapsed &= i64::from(self.in_a_row) * FAILURE < PROOF;
    }
}

/// What one LAN did with the datagrams that it should have brought, of those that either did.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Tally {
    /// How many there were.
    pub expected: u64,
    /// Those that it had not brought 100 to 200 ms after the other LAN.
    pub lost: u64,
    /// Those that it brought sooner than that, but more than 10 ms after the other.
    pub late: u64,
}

impl Tally {
    pub(super) fn add(&mut self, other: Self) {
        self.expected += other.expected;
        self.lost += other.lost;
        self.late += other.late;
    }
}

/// From one peer, over one LAN.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Health {
    /// Of the datagrams that first came since the last review, and before it. Each is lost until its copy comes.
    open: [Tally; 2],
    pub total: Tally,
    /// Whether an answer has come by it since the last review.
    pub has_answered: bool,
    /// For how many reviews it has brought answers, and yet has gone on losing datagrams since it failed.
    answered_for: u32,
    /// So its switches may have forgotten our groups, as one does when a port goes down, and it is time to tell them.
    pub needs_reminder: bool,
    loss: Alarm,
    lag: Alarm,
}

impl Health {
    #[inline]
    pub fn expect(&mut self, has_come: bool) {
        self.open[0].expected += 1;
        self.open[0].lost += u64::from(!has_come);
    }

    /// The second copy has come, so many reviews after the first, by this LAN or the other.
    #[inline]
    pub fn pair(&mut self, reviews: u16, came_here: bool, is_late: bool) {
        if let Some(tally) = self.open.get_mut(usize::from(reviews)) {
            tally.lost = tally.lost.saturating_sub(came_here.into());
            tally.late += u64::from(is_late);
        }
    }

    /// Judges the datagrams that came before the last review, and returns their tally.
    pub fn review(&mut self) -> Tally {
        let closed @ Tally { expected, lost, late } = self.open[1];
        self.open = [Tally::default(), self.open[0]];
        self.total.add(closed);
        let has_answered = std::mem::take(&mut self.has_answered) && lost > 0;
        // One group may be back before the others, as when it has just been joined, and may carry nearly everything.
        let is_ailing = lost == expected || self.loss.is_raised || (lost > 0 && self.answered_for > 0);
        self.answered_for = if is_ailing { self.answered_for + u32::from(has_answered) } else { 0 };
        self.needs_reminder =
            has_answered && matches!((self.answered_for, self.answered_for % 320), (4 | 20 | 40 | 80, _) | (_, 160));
        self.loss.weigh(lost as u32, (expected - lost) as u32);
        self.lag.weigh(late as u32, expected.saturating_sub(late) as u32);
        closed
    }

    pub fn fault(&self) -> Option<PathFault> {
        self.loss.is_raised.then_some(PathFault::Inbound).or(self.lag.is_raised.then_some(PathFault::Lag))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many reminders there are in so many reviews, if each has lost so many of 100.
    fn reminders(health: &mut Health, reviews: usize, lost: usize, has_answered: bool) -> usize {
        let review = |_: &usize| {
            (0..100).for_each(|number| health.expect(number >= lost));
            health.has_answered = has_answered;
            health.review();
            health.needs_reminder
        };
        (0..reviews).filter(review).count()
    }

    #[test]
    fn a_lan_that_returns_with_only_some_of_its_groups_is_reminded_until_it_has_all() {
        for lost in [2, 50, 98] {
            let mut health = Health::default();
            assert_eq!(reminders(&mut health, 20, 100, false), 0);
            assert_eq!(reminders(&mut health, 50, lost, true), 3);
            assert_eq!(reminders(&mut health, 500, 0, true), 0);
        }
    }

    #[test]
    fn a_lan_that_loses_a_little_and_has_never_failed_is_not_reminded() {
        assert_eq!(reminders(&mut Health::default(), 500, 2, true), 0);
    }
}
