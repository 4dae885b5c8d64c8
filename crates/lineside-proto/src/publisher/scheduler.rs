//! Live data goes first, but a publisher whose link or core is full must still deliver what it has accepted.
//!
//! A new message can wait, since its window begins only when it is sent. One that has been sent expires. So once the
//! publisher is never idle, everything takes turns.

/// Longer than any burst of a publisher that is keeping up.
const LONGEST_RUN: usize = 256;

/// A desk with a backlog is behind anyway. While that is young, busy lanes yield only one packet in so many to it.
const BACKLOGS_ONE_IN: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Turn {
    Lanes,
    Repair,
    Reply,
    Copy,
    CatchUp,
    /// The same, but a backlog that is far from expiring does not get it.
    UrgentCatchUp,
}

/// The order for a publisher that is keeping up.
const BY_URGENCY: [Turn; 5] = [Turn::Lanes, Turn::Repair, Turn::Reply, Turn::Copy, Turn::CatchUp];

/// A backlog of half a window is paid in time, and a desk without multicast gets all of the lanes, and the heartbeats.
const ROTA: [Turn; 12] = {
    use Turn::{CatchUp, Copy, Lanes, Repair, Reply};
    [Lanes, Copy, CatchUp, Repair, Lanes, Copy, CatchUp, Reply, Lanes, Copy, CatchUp, Copy]
};

#[derive(Debug, Default, Clone, Copy)]
pub(super) struct Scheduler {
    /// The packets sent since the lanes last had nothing to send, and since nothing had.
    lanes_run: usize,
    run: usize,
    next_in_rota: usize,
    lanes_since_backlog: usize,
}

impl Scheduler {
    /// On a slow link the longest run would take seconds, so turns begin at once.
    pub fn note_full_link(&mut self) {
        (self.lanes_run, self.run) = (self.lanes_run.max(LONGEST_RUN), self.run.max(LONGEST_RUN));
    }

    pub fn are_lanes_busy(&self) -> bool {
        self.lanes_run >= LONGEST_RUN
    }

    /// Offers turns until one is taken. If `is_all_unicast`, no listener hears the lanes, so busy ones go last.
    #[inline]
    pub fn offer<T>(&mut self, is_all_unicast: bool, mut take: impl FnMut(Turn) -> Option<T>) -> Option<T> {
        let takes_turns = self.run >= LONGEST_RUN;
        let first: &[Turn] = match self.are_lanes_busy() {
            _ if !takes_turns => &BY_URGENCY,
            true if is_all_unicast => &[Turn::Copy],
            true => &[],
            false => &[Turn::Lanes],
        };
        let rota = (self.next_in_rota..).take(if takes_turns { ROTA.len() } else { 0 });
        let mut turns = first.iter().map(|&turn| (turn, None)).chain(rota.map(|it| (ROTA[it % ROTA.len()], Some(it))));
        let taken = turns.find_map(|(turn, place)| {
            self.next_in_rota = place.map_or(self.next_in_rota, |it| (it + 1) % ROTA.len());
            self.offer_one(turn, is_all_unicast, &mut take)
        });
        self.run = if taken.is_some() { self.run + 1 } else { 0 };
        taken
    }

    #[inline]
    fn offer_one<T>(&mut self, turn: Turn, is_all_unicast: bool, take: impl FnOnce(Turn) -> Option<T>) -> Option<T> {
        if turn == Turn::CatchUp && self.are_lanes_busy() && !is_all_unicast {
            if self.lanes_since_backlog < BACKLOGS_ONE_IN - 1 {
                return take(Turn::UrgentCatchUp);
            }
            self.lanes_since_backlog = 0;
        }
        let taken = take(turn);
        if turn == Turn::Lanes {
            self.lanes_run = if taken.is_some() { self.lanes_run + 1 } else { 0 };
            self.lanes_since_backlog += 1;
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// How many of 1,200 packets each kind gets, after all have long had something to send.
    fn shares<const N: usize>(busy: [Turn; N]) -> [usize; N] {
        let mut scheduler = Scheduler::default();
        let sent = std::iter::from_fn(|| {
            scheduler.offer(false, |turn| {
                Some(if turn == Turn::UrgentCatchUp { Turn::CatchUp } else { turn }).filter(|it| busy.contains(it))
            })
        });
        let sent = Vec::from_iter(sent.skip(LONGEST_RUN).take(1200));
        busy.map(|turn| sent.iter().filter(|&&it| it == turn).count())
    }

    #[test]
    fn fetches_are_answered_though_replies_never_run_out() {
        assert_eq!(shares([Turn::Reply, Turn::CatchUp]), [300, 900]);
    }

    #[test]
    fn lanes_keep_a_quarter_of_the_packets_whatever_else_is_asked_for() {
        assert_eq!(shares(BY_URGENCY)[0], 300);
    }
}
