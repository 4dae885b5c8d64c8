//! Live data goes first, but a publisher whose link or core is full must still deliver what it has accepted.
//!
//! Once it is never idle, everything takes turns, and lanes make room by filling their packets. If they are late even so,
//! they go first again, so a feed that fits its link waits for no desk. If they stay late, the application is *outrunning*
//! the link, and waits for it anyway. All then share: a message's window begins only when it is sent, and sent ones expire.
//! A feed that fits its link and has `arrears` is not outrunning anything.

use std::time::Duration;

use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;

/// Longer than any burst of a publisher that is keeping up: in packets, and in time.
const LONGEST_RUN: usize = 256;
pub(super) const LONGEST_BURST: Duration = Duration::from_millis(100);

/// How many of the lanes' packets go before one that is fetched: while they are on time, and while they are late.
/// Copies that wait for late lanes get the first share, so that the heartbeats among them come often enough. Repairs and
/// replies each get the second, once lanes have been late for longer than a burst explains.
const LANES_PER_FETCHED: [usize; 2] = [3, 15];

/// Late lanes have this part of a window to catch up in, which leaves time to pay those who went without.
const PART_OF_WINDOW: u32 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    Lanes,
    Repair,
    Reply,
    Copy,
    /// The same, but copies of lanes are dropped. Their takers fetch what they lack.
    HeartbeatCopy,
    CatchUp,
    /// The same, but a backlog does not get it.
    SmallDebt,
}

/// The order for a publisher that is keeping up.
const BY_URGENCY: [Turn; 5] = [Turn::Lanes, Turn::Repair, Turn::Reply, Turn::Copy, Turn::CatchUp];

/// A backlog of half a window is paid in time, and a desk without multicast gets all of the lanes, and the heartbeats.
const ROTA: [Turn; 12] = {
    use Turn::{CatchUp, Copy, Lanes, Repair, Reply};
    [Lanes, Copy, CatchUp, Repair, Lanes, Copy, CatchUp, Reply, Lanes, Copy, CatchUp, Copy]
};

#[derive(Debug, Default, Clone, Copy)]
pub(super) struct LaneState {
    pub are_late: bool,
    /// No listener has multicast, so busy lanes go last.
    pub are_unheard: bool,
}

/// What a feed that has fallen behind may ask for.
#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Claim {
    /// It fits its link, and has not made up for the time that it lost.
    pub is_owed: bool,
    /// It has just been seen to be catching up.
    pub has_gained: bool,
    /// It fits only without its copies, so they would wait in vain.
    pub excludes_copies: bool,
}

#[derive(Debug, Default)]
pub(super) struct Scheduler {
    claim: Claim,
    /// The packets sent since the lanes last had nothing to send, and since nothing had.
    lanes_run: usize,
    run: usize,
    /// How many of the second were the lanes'.
    lanes_in_run: usize,
    next_in_rota: usize,
    lanes_since_fetched: usize,
    lanes_since_copied: usize,
    lanes_since_repaired: usize,
    lanes_since_replied: usize,
    /// For how long lanes have been busy, and late. A stop of the process does not count.
    busy_for: Duration,
    late_for: Duration,
    /// The same, since nothing at all was due.
    run_for: Duration,
    offered_at: Instant,
    lanes: LaneState,
    window: Duration,
}

impl Scheduler {
    pub fn new(window: Duration) -> Self {
        Self { window, ..Self::default() }
    }

    /// On a slow link the longest run would take seconds, so turns begin at once.
    pub fn note_full_link(&mut self) {
        (self.lanes_run, self.run) = (self.lanes_run.max(LONGEST_RUN), self.run.max(LONGEST_RUN));
    }

    pub fn note_claim(&mut self, claim: Claim) {
        self.claim = claim;
        if claim.has_gained && !self.is_outrun() {
            self.late_for = self.late_for.min(LONGEST_BURST);
        }
    }

    pub fn is_never_idle(&self) -> bool {
        self.run >= LONGEST_RUN
    }

    pub fn are_lanes_busy(&self) -> bool {
        self.lanes_run >= LONGEST_RUN
    }

    /// Whether lanes are late, and have had something to send at every turn.
    pub fn are_lanes_late(&self) -> bool {
        self.lanes.are_late && self.are_lanes_busy()
    }

    /// Whether it has not been idle for longer than any burst explains, and lanes have had most of the turns.
    pub fn is_filled_by_lanes(&self) -> bool {
        self.run_for > LONGEST_BURST && self.lanes_in_run * 2 > self.run
    }

    /// Offers turns until one is taken. Lanes count as late only while the publisher is never idle.
    #[inline]
    pub fn offer<T>(&mut self, now: Instant, lanes: LaneState, mut take: impl FnMut(Turn) -> Option<T>) -> Option<T> {
        let elapsed = (now - std::mem::replace(&mut self.offered_at, now)).min(HEARTBEAT_INTERVAL);
        self.busy_for = if self.are_lanes_busy() { self.busy_for + elapsed } else { Duration::ZERO };
        let unexcused = if self.claim.is_owed && self.late_for > LONGEST_BURST { Duration::ZERO } else { elapsed };
        self.late_for = if lanes.are_late { self.late_for + unexcused } else { Duration::ZERO };
        self.run_for += elapsed;
        self.lanes = lanes;
        let takes_turns = self.is_never_idle();
        let first: &[Turn] = match self.are_lanes_busy() {
            _ if !takes_turns => &BY_URGENCY,
            true if lanes.are_unheard => &[Turn::Copy],
            true => &[],
            // Part-filled packets can take nearly all of a core, though the lanes are often idle for a moment.
            false if self.lanes_since_fetched >= LANES_PER_FETCHED[0] => &[Turn::CatchUp, Turn::Lanes],
            false => &[Turn::Lanes],
        };
        let rota = (self.next_in_rota..).take(if takes_turns { ROTA.len() } else { 0 });
        let mut turns = first.iter().map(|&turn| (turn, None)).chain(rota.map(|it| (ROTA[it % ROTA.len()], Some(it))));
        let taken = turns.find_map(|(turn, place)| {
            self.next_in_rota = place.map_or(self.next_in_rota, |it| (it + 1) % ROTA.len());
            let taken = take(self.ration(turn)?);
            self.count(turn, taken.is_some());
            taken
        });
        match taken {
            Some(_) => self.run += 1,
            None => (self.run, self.lanes_in_run, self.run_for) = (0, 0, Duration::ZERO),
        }
        taken
    }

    /// Whether copies wait for late lanes, or are dropped. Their takers must then not be sent the same as repairs.
    pub fn withholds_copies(&self) -> bool {
        self.is_rationing() && (self.lanes.are_late || self.claim.excludes_copies) && self.busy_for > LONGEST_BURST
    }

    /// A link that was idle lately may soon be so again, as between batches.
    fn can_copies_wait(&self) -> bool {
        self.run_for <= self.window / PART_OF_WINDOW && !self.claim.excludes_copies
    }

    #[inline]
    fn is_outrun(&self) -> bool {
        self.late_for > self.window / PART_OF_WINDOW && !self.claim.is_owed
    }

    #[inline]
    fn is_rationing(&self) -> bool {
        self.are_lanes_busy() && !self.lanes.are_unheard && !self.is_outrun()
    }

    /// What busy lanes leave of another's turn.
    #[inline]
    fn ration(&self, turn: Turn) -> Option<Turn> {
        match turn {
            _ if !self.is_rationing() => Some(turn),
            Turn::Copy if !self.withholds_copies() => Some(turn),
            Turn::Copy if self.can_copies_wait() => (self.lanes_since_copied >= LANES_PER_FETCHED[0]).then_some(turn),
            Turn::Copy => Some(Turn::HeartbeatCopy),
            Turn::CatchUp if self.lanes_since_fetched < LANES_PER_FETCHED[0] => None,
            Turn::CatchUp if self.lanes_since_fetched < LANES_PER_FETCHED[1] && self.lanes.are_late => {
                (self.late_for <= LONGEST_BURST).then_some(Turn::SmallDebt)
            }
            Turn::Repair | Turn::Reply if self.late_for <= LONGEST_BURST => Some(turn),
            Turn::Repair if self.lanes_since_repaired < LANES_PER_FETCHED[1] => None,
            Turn::Reply if self.lanes_since_replied < LANES_PER_FETCHED[1] => None,
            _ => Some(turn),
        }
    }

    #[inline]
    fn count(&mut self, turn: Turn, is_taken: bool) {
        match turn {
            Turn::Lanes if is_taken => {
                self.lanes_run += 1;
                self.lanes_in_run += 1;
                self.lanes_since_fetched += 1;
                self.lanes_since_copied += 1;
                self.lanes_since_repaired += 1;
                self.lanes_since_replied += 1;
            }
            Turn::Lanes => (self.lanes_run, self.busy_for) = (0, Duration::ZERO),
            Turn::CatchUp if is_taken => self.lanes_since_fetched = 0,
            Turn::Copy if is_taken => self.lanes_since_copied = 0,
            Turn::Repair if is_taken => self.lanes_since_repaired = 0,
            Turn::Reply if is_taken => self.lanes_since_replied = 0,
            _ => {}
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,200 packets each kind gets, after all have long had something to send.
    fn shares<const N: usize>(busy: [Turn; N]) -> [usize; N] {
        let mut scheduler = Scheduler::default();
        let lanes = LaneState { are_late: true, are_unheard: false };
        let times = (0..).map(|millis| Instant::default() + Duration::from_millis(millis));
        let sent = times.map_while(|now| scheduler.offer(now, lanes, |turn| busy.contains(&turn).then_some(turn)));
        let sent = Vec::from_iter(sent.skip(LONGEST_RUN).take(1200));
        busy.map(|turn| sent.iter().filter(|&&it| it == turn).count())
    }

    #[test]
    fn fetches_are_answered_though_replies_never_run_out() {
        assert_eq!(shares([Turn::Reply, Turn::CatchUp]), [300, 900]);
    }

    #[test]
    fn lanes_that_are_idle_for_a_moment_now_and_then_do_not_starve_fetches() {
        let mut scheduler = Scheduler::new(Duration::from_secs(10));
        let sent = (0..).map_while(|packet| {
            let is_due = |turn| turn == Turn::CatchUp || (turn == Turn::Lanes && packet % 50 > 0);
            scheduler.offer(Instant::default(), LaneState::default(), |turn| is_due(turn).then_some(turn))
        });
        assert!(sent.skip(LONGEST_RUN).take(1200).filter(|&it| it == Turn::CatchUp).count() >= 300);
    }

    /// The feed has first passed for a file, as it may while its thread is slow.
    #[test]
    fn a_feed_that_is_owed_its_rate_keeps_four_packets_in_five_whatever_else_is_asked_for() {
        let (mut scheduler, lanes) =
            (Scheduler::new(Duration::from_secs(10)), LaneState { are_late: true, are_unheard: false });
        let sent = (0..10_000).filter_map(|millis| {
            scheduler.note_claim(Claim { is_owed: millis >= 5000, ..Claim::default() });
            let is_due = |turn| [Turn::Lanes, Turn::Repair, Turn::Reply, Turn::CatchUp].contains(&turn);
            scheduler.offer(Instant::default() + Duration::from_millis(millis), lanes, |it| is_due(it).then_some(it))
        });
        let sent = Vec::from_iter(sent.skip(5000));
        let count = |turn| sent.iter().filter(|&&it| it == turn).count();
        assert!(count(Turn::Lanes) >= 4000, "lanes had {} turns of 5,000", count(Turn::Lanes));
        assert!([Turn::Repair, Turn::Reply, Turn::CatchUp].into_iter().all(|it| count(it) >= 250));
    }

    #[test]
    fn lanes_keep_a_quarter_of_the_packets_whatever_else_is_asked_for() {
        assert_eq!(shares(BY_URGENCY)[0], 300);
    }
}
