//! Answers NAKs, within a budget, and tunes the backoff that keeps them few.
//!
//! A repair is multicast, so that it serves and silences everyone who lost the same packet. There are two exceptions,
//! which are answered alone: a desk that asks for far more than the rest, and a loss that few share once the lane is out of `airtime`.

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use rustc_hash::FxHashSet;

use super::audience::Allowance;
use super::jam::Jam;
use super::lane::Lane;
use crate::budget::Budget;
use crate::wire::Nak;
use crate::{Destination, Epoch, Instant, PublisherCounters, Purpose, Transmit};

const MAX_WAITING: usize = 1024;
const REPAIRS_PER_SECOND: u32 = 100_000;

/// Answers to one desk stop when this much of the budget's burst is gone. The rest is kept for those that serve many.
const SHARE_FOR_ONE: f64 = 0.5;

/// A NAK for more packets than this comes of an outage, not of chance.
const WIDE_NAK: usize = 4;

/// A packet has been missed by many, and not by chance, once this many and one listener in so many have asked for it.
const MANY: u16 = 2;
const ONE_IN: u16 = 32;

/// While the backoff is above this, losses are known to be shared, and the first of those numbers is enough.
const MOSTLY_SHARED: f32 = 0.5;

/// The backoff grows for each NAK whose repair was already on its way and shrinks for each that was needed, so it
/// settles where a lost packet draws about two. If desks lose different packets, that is no backoff at all.
const SPREAD_STEP: f32 = 0.01;

/// The sender of a NAK, and what limits the answer.
pub(super) struct Asker<'a> {
    pub peer: SocketAddrV4,
    pub allowance: &'a mut Allowance,
    pub jam: &'a mut Jam,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
struct Resend {
    lane: usize,
    number: u64,
    /// `None` if it is for the whole lane.
    peer: Option<SocketAddrV4>,
}

#[derive(Debug)]
pub(super) struct Repairs {
    /// Each with the time it was asked for. Multicasts go first, since each may spare several of the others.
    for_all: VecDeque<(Instant, Resend)>,
    for_one: VecDeque<(Instant, Resend)>,
    /// All that waits in either, to recognise a request that is repeated meanwhile.
    promised: FxHashSet<Resend>,
    budget: Budget,
    /// How much of the longest backoff subscribers should use, from 0 to 1.
    spread: f32,
}

impl Repairs {
    pub fn new() -> Self {
        let budget = Budget::new(REPAIRS_PER_SECOND, 512);
        Self { for_all: VecDeque::new(), for_one: VecDeque::new(), promised: FxHashSet::default(), budget, spread: 1.0 }
    }

    pub fn spread_percent(&self) -> u16 {
        (self.spread * 100.0) as u16
    }

    pub fn is_idle(&self) -> bool {
        self.promised.is_empty()
    }

    pub fn handle_nak(
        &mut self,
        now: Instant,
        Asker { peer, allowance, jam }: Asker<'_>,
        nak: &Nak<'_>,
        (index, lane): (usize, &mut Lane),
        counters: &mut PublisherCounters,
    ) {
        let (is_wide, waiting_before) = (nak.missing.clone().nth(WIDE_NAK).is_some(), self.promised.len());
        let (mut is_first, mut is_known) = (!nak.is_repeat && allowance.may_vote, false);
        let (mut is_refused, is_in_jam) = (false, jam.holds(peer));
        let surely_many = MANY + lane.listeners() / ONE_IN;
        let many = if self.spread > MOSTLY_SHARED { MANY } else { surely_many };
        let answer_time = nak.round_trip + nak.strain.queueing();
        for number in nak.missing.clone() {
            let Some(demand) = lane.history.demand(number) else { continue };
            is_known = true;
            let [for_all, for_one] = [None, Some(peer)].map(|peer| Resend { lane: index, number, peer });
            let is_on_its_way =
                demand.multicast_at.is_some_and(|at| now - at <= answer_time) || self.promised.contains(&for_all);
            if std::mem::take(&mut is_first) {
                let is_echo = is_on_its_way || demand.askers >= surely_many;
                self.spread = (self.spread + if is_echo { SPREAD_STEP } else { -SPREAD_STEP }).clamp(0.0, 1.0);
            }
            let is_insurance = nak.is_repeat && nak.round_trip > Nak::DISTANT;
            if (is_on_its_way && !is_insurance) || self.promised.contains(&for_one) {
                continue;
            }
            if self.promised.len() == MAX_WAITING || self.budget.ready_at() > now || !allowance.repairs.try_spend(now) {
                return counters.naks_refused += 1;
            }
            demand.askers += u16::from(demand.last_asker.replace(peer) != Some(peer) && demand.askers < surely_many);
            let is_for_many = demand.askers >= many;
            if is_in_jam && jam.ready_at(is_for_many) > now {
                is_refused = true;
                continue;
            }
            let is_for_all = !is_on_its_way
                && (is_for_many || (!is_wide && allowance.multicasts.try_spend(now)))
                && lane.airtime.try_spend(now, is_for_many);
            // If many lost it and the lane is out of airtime, our own path may be full, and a copy each would jam it.
            let has_room = self.budget.used(now) <= SHARE_FOR_ONE;
            if !is_for_all && ((is_for_many && !is_insurance) || !has_room) {
                is_refused = true;
                continue;
            }
            if is_in_jam {
                jam.spend(now, lane.history.get(number).map_or(0, <[u8]>::len));
            }
            self.budget.spend(now);
            let (queue, resend) = if is_for_all { (&mut self.for_all, for_all) } else { (&mut self.for_one, for_one) };
            queue.push_back((now, resend));
            self.promised.insert(resend);
        }
        counters.naks_refused += u64::from(is_refused || !is_known);
        counters.naks_redundant += u64::from(is_known && !is_refused && self.promised.len() == waiting_before);
    }

    pub fn poll_transmit(
        &mut self,
        now: Instant,
        lanes: &mut [Lane],
        epoch: Epoch,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        loop {
            let (asked_at, resend) = self.for_all.pop_front().or_else(|| self.for_one.pop_front())?;
            self.promised.remove(&resend);
            let lane = &mut lanes[resend.lane];
            let Some(demand) = lane.history.demand(resend.number) else { continue };
            match resend.peer {
                None => (demand.multicast_at, demand.askers) = (Some(now), 0),
                Some(_) if demand.multicast_at >= Some(asked_at) => {
                    self.budget.refund();
                    continue;
                }
                Some(_) => {}
            }
            let to = resend.peer.map_or(Destination::Group(lane.group), Destination::Peer);
            return Some(Transmit {
                to,
                len: lane.write_resend(resend.number, epoch, buffer)?,
                purpose: Purpose::Repair,
            });
        }
    }
}
