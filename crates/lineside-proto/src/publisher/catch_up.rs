//! Answers fetches from the window, each at the pace that its sender asked for, out of a budget of their own.
//!
//! One desk is answered by unicast. A rack that comes back from a cut would need more than a core that way, so desks
//! that want the same messages get them together, on a group that only they have joined. Nobody organises this: when
//! the budget is short the oldest want goes first, so those in front wait for those behind, and they move as one.
//! The `convoy` remembers what they have been sent, and the `crowd` says when they must join it.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::convoy::Convoy;
use super::crowd::Crowd;
use super::fetch::{Fetch, write_run};
use super::jam::Jam;
use super::rewinds::{History, Rewinds};
use super::wants::Wants;
use super::window::Window;
use crate::budget::Budget;
use crate::time::ms;
use crate::wire::{self, Body, Fetched, List, Replay, Want};
use crate::{Epoch, Group, Instant, Purpose, Transmit};

/// Fetches beyond these are dropped, and their senders ask again. Those on the shared group still hear it meanwhile.
const MAX_FETCHES: usize = 1024;
const MAX_SHARING: usize = 256;

const PACKETS_PER_SECOND: u32 = 220_000;

/// A packet is shared if this many desks are waiting for it, or for a message shortly before it.
const WORTH_SHARING: usize = 3;

/// A fetch for so few messages, all younger than this, is a healthy desk's small hole. Those go before any
/// backlog, the smallest first.
const URGENT: Duration = ms(500);
const URGENT_MESSAGES: u64 = 256;

/// One packet in this many goes to whoever has waited longest, so that no desk can starve another of this budget.
const FAIR_TURN: u64 = 8;

/// A desk that is sent nothing takes the publisher for silent. After this long it gets one record, whatever is rationed.
const LONGEST_WAIT: Duration = ms(150);

/// One on the catch-up group serves all its members, and they may all lose it, so there it is sent more often.
const LONGEST_SHARED_WAIT: Duration = ms(35);

#[derive(Debug)]
pub(super) struct CatchUp {
    epoch: Epoch,
    fetches: Vec<Fetch>,
    budget: Budget,
    ready_at: Instant,
    turns: u64,
    convoy: Convoy,
    pub crowd: Crowd,
    pub rewinds: Rewinds,
}

impl CatchUp {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            fetches: Vec::new(),
            budget: Budget::pacer(Instant::default(), PACKETS_PER_SECOND),
            ready_at: Instant::NEVER,
            turns: 0,
            convoy: Convoy::default(),
            crowd: Crowd::default(),
            rewinds: Rewinds::default(),
        }
    }

    pub fn must_share(&self, now: Instant) -> bool {
        self.crowd.must_share(now, PACKETS_PER_SECOND)
    }

    /// Says whether there was room for the fetch. The round trip is to its sender.
    pub fn accept(
        &mut self,
        now: Instant,
        (peer, round_trip): (SocketAddrV4, Duration),
        request: &wire::Fetch<'_>,
        (mut wants, history): (Wants, Option<History>),
        window: &Window,
        jam: &Jam,
    ) -> bool {
        let replaced = self.fetches.extract_if(.., |fetch| fetch.peer == peer).next();
        let is_sharing = request.shared_seen.is_some();
        let held_back = self.fetches.iter().filter(|fetch| fetch.is_in_jam || fetch.history.is_some()).count();
        self.crowd.count_fetches(now, self.fetches.len(), held_back);
        if self.fetches.len() >= if is_sharing { MAX_SHARING } else { MAX_FETCHES } {
            return false;
        }
        if let Some(seen) = request.shared_seen {
            for sent in self.convoy.in_flight_after(now, seen, round_trip.max(request.strain.delay)) {
                _ = wants.is_ready_for(sent) && wants.remove(sent, window);
            }
        }
        let oldest = wants.oldest().map(|(_, address)| address).filter(|_| request.credit > 0);
        // However slow its sender, a fetch is over in about a second, so none keeps its place for good.
        let per_second = request.pace.max(request.credit.into());
        self.fetches.push(Fetch {
            peer,
            id: request.id,
            credit: request.credit,
            sent_alone: 0,
            sent_shared: 0,
            pace: Budget::pacer(now, per_second),
            is_sharing,
            is_in_jam: jam.holds(peer),
            history,
            urgent_size: oldest
                .filter(|&address| history.is_none() && now - window.published_at(address) < URGENT)
                .map(|_| wants.messages(window))
                .filter(|&messages| messages <= URGENT_MESSAGES),
            asked_at: now,
            served_at: match request.credit {
                wire::Fetch::BEGGING => now - LONGEST_WAIT,
                _ => replaced.map_or(now, |fetch| fetch.served_at),
            },
            wants,
            oldest,
        });
        self.ready_at = now;
        true
    }

    pub fn reconsider(&mut self, jam: &Jam) {
        self.fetches.iter_mut().for_each(|fetch| fetch.is_in_jam = jam.holds(fetch.peer));
    }

    pub fn deadline(&self) -> Instant {
        self.ready_at.max(self.budget.ready_at())
    }

    pub fn poll_transmit(
        &mut self,
        now: Instant,
        only_urgent: bool,
        window: &Window,
        group: Option<Group>,
        jam: &mut Jam,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if now < self.deadline() {
            return None;
        }
        let Some(turn) = self.whose_turn(now, only_urgent, jam) else {
            let ready_at = |fetch: &Fetch| self.starves_at(fetch).min(fetch.ready_at(jam, &self.rewinds));
            self.ready_at = self.fetches.iter().map(ready_at).min().unwrap_or(Instant::NEVER);
            return None;
        };
        self.budget.spend(now);
        let fetch = &self.fetches[turn];
        let Some((want, _)) = fetch.wants.oldest().filter(|_| fetch.credit > 0) else {
            let Fetch { peer, id, sent_alone, sent_shared, .. } = self.fetches.swap_remove(turn);
            let len = Body::Fetched(Fetched { id, packets: sent_alone, shared: sent_shared })
                .start(self.epoch, buffer)
                .finish();
            return Some(Transmit::unicast(peer, len, Purpose::CatchUp));
        };
        if now >= self.starves_at(fetch) {
            return Some(match (group.filter(|_| fetch.is_sharing), first_record(want, window)) {
                (Some(group), Some(first)) => self.send_shared(now, group, (first, None), window, buffer),
                (_, first) => self.fetches[turn].send_morsel(now, self.epoch, first, window, buffer),
            });
        }
        let is_urgent = fetch.urgent_size.is_some();
        let shared = group
            .filter(|_| fetch.is_sharing)
            .and_then(|group| self.share(now, group, (want, is_urgent), window, buffer));
        let transmit = shared.unwrap_or_else(|| self.fetches[turn].send_alone(now, self.epoch, window, buffer));
        if self.fetches[turn].is_in_jam {
            jam.spend(now, transmit.len);
        }
        if self.fetches[turn].history.is_some() {
            self.rewinds.spend(now, transmit.len);
        }
        Some(transmit)
    }

    /// Any packet on the catch-up group shows its members that the publisher is answering.
    fn starves_at(&self, fetch: &Fetch) -> Instant {
        let starves_at = match fetch.is_sharing {
            true => fetch.served_at.max(self.convoy.sent_at()) + LONGEST_SHARED_WAIT,
            false => fetch.served_at + LONGEST_WAIT,
        };
        starves_at.max(fetch.pace.ready_at())
    }

    fn whose_turn(&mut self, now: Instant, only_urgent: bool, jam: &Jam) -> Option<usize> {
        if let Some(starving) = self.fetches.iter().position(|fetch| now >= self.starves_at(fetch)) {
            return Some(starving);
        }
        let may_go =
            |fetch: &Fetch| fetch.ready_at(jam, &self.rewinds) <= now && (!only_urgent || fetch.urgent_size.is_some());
        let ready = self.fetches.iter().enumerate().filter(|(_, fetch)| may_go(fetch));
        let (turn, _) = if self.turns.is_multiple_of(FAIR_TURN) {
            ready.min_by_key(|(_, fetch)| fetch.served_at)?
        } else {
            ready.min_by_key(|(_, it)| (it.oldest.is_some(), it.urgent_size.unwrap_or(u64::MAX), it.oldest))?
        };
        self.turns += 1;
        Some(turn)
    }

    /// Sends the start of a want to the catch-up group, if enough desks are ready for it.
    fn share(
        &mut self,
        now: Instant,
        group: Group,
        (want, is_urgent): (Want, bool),
        window: &Window,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        let first = first_record(want, window)?;
        let published_at = window.published_at(window.address(want.stream, want.from.seq)?);
        let mut ready = self.fetches.iter().filter(|fetch| fetch.is_sharing && fetch.wants.is_ready_for(first));
        let is_ahead = self.convoy.is_far_behind(now, published_at);
        if (is_ahead && !is_urgent) || ready.nth(WORTH_SHARING - 1).is_none() {
            return None;
        }
        Some(self.send_shared(now, group, (want, (!is_ahead).then_some(published_at)), window, buffer))
    }

    /// The time is when the want was published, if the packet is to move the convoy there.
    fn send_shared(
        &mut self,
        now: Instant,
        group: Group,
        (want, reached): (Want, Option<Instant>),
        window: &Window,
        buffer: &mut [u8],
    ) -> Transmit {
        let replay = Replay { number: self.convoy.next_number(), records: List::default() };
        let mut writer = Body::SharedReplay(replay).start(self.epoch, buffer);
        let sent = write_run(&mut writer, want, window);
        for fetch in self.fetches.iter_mut().filter(|fetch| fetch.is_sharing) {
            if fetch.wants.is_ready_for(sent) && fetch.wants.remove(sent, window) {
                fetch.sent_shared = fetch.sent_shared.saturating_add(1);
                fetch.charge(now);
            }
        }
        self.convoy.record(now, sent, reached);
        Transmit::multicast(group, writer.finish(), Purpose::CatchUp)
    }
}

fn first_record(want: Want, window: &Window) -> Option<Want> {
    Some(Want { until: window.record(want.stream, want.from)?.end(), ..want })
}
