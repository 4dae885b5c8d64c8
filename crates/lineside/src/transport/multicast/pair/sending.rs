//! Sending on two LANs. The pace is that of the quicker of those that work and reach a desk.
//!
//! Links of one speed each carry everything. A slower one loses what it has no room for, since to wait for it would make
//! the desks of the other late. If a desk has no other LAN and cannot fetch that in time, the receipt of the close shows it.

use std::ops::RangeInclusive;
use std::time::Duration;

use lineside_proto::Instant;

use super::Pair;
use crate::transport::multicast::sending::Progress;
use crate::transport::own_queue::OwnQueue;
use crate::transport::refusals::is_multicast;
use crate::transport::{BATCH, Datagram, Destination, Group, Multicast, Purpose, Reach, Room, Routes, Transport};
use crate::{clock, sys};

/// Between tries for room. It is short, since the other side's queue may run dry meanwhile.
const PAUSE: Duration = Duration::from_micros(100);

/// The most that a batch waits for one side after the other has sent it. Nothing is read meanwhile, and no heartbeat goes.
const LONGEST_WAIT: Duration = Duration::from_millis(100);

/// Until a desk has reported, but no longer than this, a new publisher waits for both links: either may be the only one that counts.
const DESKS_REPORT_WITHIN: Duration = Duration::from_secs(2);

/// A thread that is held up for so long within a batch can give one side a head start, which the other may make up.
const HEAD_START: RangeInclusive<Duration> = Duration::from_millis(2)..=Duration::from_millis(20);

impl Pair {
    fn follow_queues(&mut self, now: Instant) {
        self.sides.iter_mut().flatten().for_each(|it| it.follow_queue(now));
    }

    pub(super) fn find_room(&mut self) -> Room {
        let now = clock::now();
        self.follow_queues(now);
        let sets_pace = self.pacemakers(now);
        let sides = || (0..2).filter(|&lan| sets_pace[lan]).filter_map(|lan| self.sides[lan].as_ref());
        let count = |side: &Multicast| if let Room::For(count) = side.known_room(now) { Some(count) } else { None };
        let is_one_idle =
            !self.awaits_desks(now) && sides().any(|it| count(it).is_some() && !it.queue_is(|queue| !queue.is_empty()));
        let is_one_full = sides().any(|it| it.known_room(now) == Room::Full && !it.queue_is(OwnQueue::is_overfull));
        match sides().filter(|it| !is_one_idle || !it.queue_is(|queue| !queue.is_empty())).filter_map(count).min() {
            _ if is_one_full && !is_one_idle => Room::Full,
            Some(count) => Room::For(count),
            None => sides().map(|it| it.known_room(now)).find(|&it| it != Room::Down).unwrap_or(Room::Down),
        }
    }

    fn awaits_desks(&self, now: Instant) -> bool {
        self.any_side().is_publishers && self.reach == [Reach::Nobody; 2] && now - self.opened_at < DESKS_REPORT_WITHIN
    }

    /// The sides whose room counts: both, unless one is in a better state or reaches desks where the other does not.
    fn pacemakers(&self, now: Instant) -> [bool; 2] {
        let ranks = [0, 1].map(|lan| {
            let side = self.sides[lan].as_ref()?;
            let is_moving = matches!(side.known_room(now), Room::For(_) | Room::Full);
            Some((side.is_taking(), self.reach[lan] != Reach::Nobody, is_moving, side.is_sound(now)))
        });
        [ranks[0] >= ranks[1], ranks[1] >= ranks[0]]
    }

    /// The sides that still hold messages which a desk may get in no other way.
    pub(super) fn undrained(&self) -> impl Iterator<Item = &Multicast> {
        let sets_pace = self.pacemakers(clock::now());
        let has_sent_all =
            move |lan: usize| sets_pace[lan] && self.sides[lan].iter().all(|it| it.undrained_bytes().is_none());
        let needed = (0..2).filter(move |&lan| self.reach[lan] >= Reach::Sole || !has_sent_all(1 - lan));
        needed.filter_map(|lan| self.sides[lan].as_ref())
    }

    pub(super) fn send_batch(&mut self, batch: &[Datagram<'_>], routes: &[Routes]) {
        if batch.is_empty() {
            return;
        }
        let sets_pace = self.pacemakers(clock::now());
        let is_overfull =
            self.sides.each_ref().map(|it| it.as_ref().is_some_and(|it| it.queue_is(OwnQueue::is_overfull)));
        let mut passed_over = [0; 2];
        let mut shares = [0, 1].map(|lan| {
            // A deep queue would take it all, and its heartbeats would wait behind that.
            let is_left_behind = is_overfull[lan] && sets_pace[1 - lan] && !is_overfull[1 - lan];
            let destinations = batch.iter().zip(routes).map(|(datagram, &routes)| {
                let is_passed_over = is_left_behind && is_multicast(datagram) && datagram.purpose != Purpose::Control;
                passed_over[lan] += usize::from(is_passed_over);
                self.without_strays(routes)[lan].filter(|_| self.sides[lan].is_some() && !is_passed_over)
            });
            Share::new(batch, destinations)
        });
        // One for a peer on a single LAN would hold up the other.
        let is_for_both = routes.iter().map(|it| it.iter().all(Option::is_some) || self.latecomer.is_some());
        let may_wait = is_for_both.rev().fold(0, |bits, is_so| bits << 1 | u64::from(is_so));
        self.send_shares(&mut shares, may_wait, sets_pace);
        for ((side, share), passed_over) in self.sides.iter_mut().zip(&shares).zip(passed_over) {
            let unsent = share.len - share.progress.done + passed_over;
            side.iter_mut().for_each(|it| it.counters.send_failures += unsent as u64);
        }
        self.note_outcome(batch, &shares);
    }

    /// A side whose queue refuses is waited for if it alone sets the pace, or while the other still has a queue to send.
    fn send_shares(&mut self, shares: &mut [Share<'_>; 2], may_wait: u64, sets_pace: [bool; 2]) {
        let (mut last_try, mut last_ran_at) = (None, clock::now());
        let is_needed = [0, 1].map(|lan| !sets_pace[1 - lan] || (sets_pace[lan] && self.awaits_desks(last_ran_at)));
        let gives_up_at = last_ran_at + LONGEST_WAIT;
        loop {
            self.offer(shares, &mut last_ran_at);
            let sent = shares[0].sent() | shares[1].sent();
            let waiting =
                [0, 1].map(|lan| shares[lan].waiting() & if sets_pace[1 - lan] { may_wait } else { u64::MAX });
            let mut is_waited_for = |lan: usize| {
                waiting[lan] != 0
                    && last_ran_at < gives_up_at
                    && (is_needed[lan] || self.has_backlog(1 - lan) || self.spend_grace(lan))
            };
            if (waiting[0] | waiting[1]) & !sent != 0 || is_waited_for(0) || is_waited_for(1) {
                last_try = None;
                std::thread::sleep(PAUSE);
            } else if waiting == [0; 2] || last_try.replace(waiting) == Some(waiting) {
                // Not before one more try: both queues may have emptied while this thread was not running.
                return;
            }
        }
    }

    fn note_outcome(&mut self, batch: &[Datagram<'_>], shares: &[Share<'_>; 2]) {
        let (now, sent) = (clock::now(), shares.each_ref().map(Share::sent));
        let refused = [0, 1].map(|lan| shares[lan].places_of(|index| index < shares[lan].progress.done) & !sent[lan]);
        for (place, datagram) in batch.iter().enumerate().filter(|it| it.1.to != Destination::Group(Group::BEACON)) {
            let has = |bits: u64| bits >> place & 1 == 1;
            let error_of = |lan: usize| shares[lan].progress.error.as_ref().filter(|_| has(refused[lan]));
            let is_needed = |lan: &usize| self.reach[*lan] == Reach::Only && is_multicast(datagram);
            if let Some(error) = (0..2).filter(is_needed).find_map(error_of) {
                self.refusals.note_refused(now, datagram, error, &self.names);
            } else if has(sent[0] | sent[1]) {
                self.refusals.note_sent(now, &[*datagram]);
                let lacking = (0..2).find(|&lan| !has(sent[lan]));
                if let Some(lan) = lacking.filter(|_| is_multicast(datagram) && datagram.purpose == Purpose::Data) {
                    self.left_out_at[lan] = Some(now);
                }
            } else if let Some(error) = (0..2).find_map(error_of) {
                self.refusals.note_refused(now, datagram, error, &self.names);
            }
        }
    }

    /// A peer that has never been heard has the same address on both. That is of no use on another subnet than its own.
    fn without_strays(&self, mut routes: Routes) -> Routes {
        if let [Some(Destination::Peer(first)), Some(Destination::Peer(second))] = routes
            && first == second
            && let Some(lan) = self.subnet_of(*first.ip())
        {
            routes[1 - lan] = None;
        }
        routes
    }

    /// Gives each side as much of its share as it has room for.
    fn offer(&mut self, shares: &mut [Share<'_>; 2], last_ran_at: &mut Instant) {
        let before = shares.each_ref().map(|it| it.progress.done);
        for (side, share) in self.sides.iter_mut().zip(&mut *shares) {
            side.as_mut().and_then(|it| it.offer(&share.datagrams[..share.len], &mut share.progress));
        }
        let now = clock::now();
        let took = now - std::mem::replace(last_ran_at, now);
        for ((grace, share), before) in self.grace.iter_mut().zip(shares).zip(before) {
            // One that still has little room is slow.
            if took >= *HEAD_START.start() && 2 * (share.progress.done - before) > share.len {
                *grace = took.clamp(*grace, *HEAD_START.end());
            }
        }
    }

    /// Takes one pause from a side's grace, if it has that much.
    fn spend_grace(&mut self, lan: usize) -> bool {
        self.grace[lan].checked_sub(PAUSE).map(|left| self.grace[lan] = left).is_some()
    }

    /// Whether a side has a queue to send, and has lately been full or is half as full as the other.
    fn has_backlog(&mut self, lan: usize) -> bool {
        if self.any_side().gauge.is_some() {
            self.follow_queues(clock::now());
        }
        let (Some(side), Some(other)) = (&self.sides[lan], &self.sides[1 - lan]) else { return false };
        let least = if side.egress.is_full(clock::now()) { 0 } else { sys::unsent_bytes(&other.to_groups) / 2 };
        !side.queue_is(OwnQueue::is_empty) && sys::unsent_bytes(&side.to_groups) > least
    }
}

impl Multicast {
    pub(super) fn is_taking(&self) -> bool {
        self.has_carrier && !self.refusals.stand_for_groups()
    }

    /// Whether all that it is given leaves, as far as is known.
    fn is_sound(&self, now: Instant) -> bool {
        matches!(self.known_room(now), Room::For(_) | Room::Full)
            && !self.refusals.stand_for_groups()
            && !self.queue_is(|it| it.has_dropped_lately(now))
    }
}

/// One side's part of a batch.
struct Share<'a> {
    datagrams: [Datagram<'a>; BATCH],
    /// Where each is in the batch.
    places: [u8; BATCH],
    len: usize,
    progress: Progress,
}

impl<'a> Share<'a> {
    fn new(batch: &[Datagram<'a>], destinations: impl Iterator<Item = Option<Destination>>) -> Self {
        let mut share =
            Self { datagrams: [batch[0]; BATCH], places: [0; BATCH], len: 0, progress: Progress::default() };
        for (place, to) in destinations.enumerate().filter_map(|(place, to)| Some((place, to?))) {
            (share.datagrams[share.len], share.places[share.len]) = (Datagram { to, ..batch[place] }, place as u8);
            share.len += 1;
        }
        share
    }

    /// A bit for the place in the batch of each that is chosen.
    fn places_of(&self, is_chosen: impl Fn(usize) -> bool) -> u64 {
        (0..self.len).filter(|&index| is_chosen(index)).fold(0, |bits, index| bits | 1 << self.places[index])
    }

    fn sent(&self) -> u64 {
        self.places_of(|index| self.progress.sent >> index & 1 == 1)
    }

    fn waiting(&self) -> u64 {
        self.places_of(|index| index >= self.progress.done)
    }
}

#[cfg(test)]
mod tests {
    use lineside_testnet::Namespace;

    use super::*;
    use crate::Config;

    /// Every desk is on both LANs, and the queue of the second refuses everything.
    fn with_one_stuck() -> (Namespace, Pair) {
        let host = Namespace::new().unwrap();
        let configs = [0, 1].map(|lan| {
            let card = format!("ip link add eth{lan} up type veth peer name to{lan}; ip link set to{lan} up");
            let is_up =
                format!("for _ in $(seq 600); do ip link show eth{lan} | grep -q 'state UP' && break; sleep 0.1; done");
            host.shell(&format!("{card}; ip address add 10.{lan}.0.1/24 dev eth{lan}; {is_up}")).unwrap();
            Config { interface: Some(format!("eth{lan}")), ..Config::default() }
        });
        host.shell("tc qdisc add dev eth1 root pfifo limit 0").unwrap();
        let mut pair = host.run(|| Pair::open(configs.each_ref(), Multicast::open_for_publisher)).unwrap();
        pair.note_reach([Reach::Shared; 2]);
        pair.room();
        (host, pair)
    }

    #[test]
    fn a_batch_with_a_beacon_does_not_wait_out_a_stuck_lan() {
        let (_host, mut pair) = with_one_stuck();
        let to = |group| Datagram { to: Destination::Group(group), purpose: Purpose::Control, bytes: b"heartbeat" };
        pair.send(&[Group::CONTROL, Group::BEACON].map(to));
        assert!(!pair.sides[1].as_ref().unwrap().egress.has_given_up(), "it tried for as long as it ever does");
    }
}
