//! Answers NAKs, within a budget, and tunes the backoff that keeps them few.
//!
//! A repair is multicast, so that it serves and silences everyone who lost the same packet. The exception is one
//! desk that alone asks for a great deal: that is its own trouble, and is answered to it alone.

use std::collections::VecDeque;
use std::net::SocketAddrV4;

use super::audience::Allowance;
use super::lane::Lane;
use crate::budget::Budget;
use crate::wire::Nak;
use crate::{Destination, Epoch, Instant, PublisherCounters, Purpose, Transmit};

const MAX_WAITING: usize = 1024;
const REPAIRS_PER_SECOND: u32 = 100_000;

/// A NAK for more packets than this comes of an outage, not of chance.
const WIDE_NAK: usize = 4;

/// The backoff grows for each NAK that another desk had already sent and shrinks for each that was news, so it
/// settles where a lost packet draws about two. If desks lose different packets, that is no backoff at all.
const SPREAD_STEP: f32 = 0.01;

#[derive(Debug)]
struct Resend {
    lane: usize,
    number: u64,
    to: Destination,
}

#[derive(Debug)]
pub(super) struct Repairs {
    waiting: VecDeque<Resend>,
    budget: Budget,
    /// How much of the longest backoff subscribers should use, from 0 to 1.
    spread: f32,
}

impl Repairs {
    pub fn new() -> Self {
        let budget = Budget::new(REPAIRS_PER_SECOND, 512);
        Self { waiting: VecDeque::new(), budget, spread: 1.0 }
    }

    pub fn spread_percent(&self) -> u16 {
        (self.spread * 100.0) as u16
    }

    pub fn is_idle(&self) -> bool {
        self.waiting.is_empty()
    }

    pub fn handle_nak(
        &mut self,
        now: Instant,
        (peer, allowance): (SocketAddrV4, &mut Allowance),
        nak: &Nak<'_>,
        (index, lane): (usize, &mut Lane),
        counters: &mut PublisherCounters,
    ) {
        let (is_wide, waiting_before) = (nak.missing.clone().nth(WIDE_NAK).is_some(), self.waiting.len());
        let (mut is_first, mut is_known) = (!nak.is_repeat && allowance.may_vote, false);
        for number in nak.missing.clone() {
            let Some(demand) = lane.history.demand(number) else { continue };
            is_known = true;
            let is_shared = *demand.first_asker.get_or_insert(peer) != peer;
            if std::mem::take(&mut is_first) {
                self.spread = (self.spread + if is_shared { SPREAD_STEP } else { -SPREAD_STEP }).clamp(0.0, 1.0);
            }
            if demand.multicast_at.is_some_and(|at| now - at <= nak.round_trip) {
                continue;
            }
            if self.waiting.len() == MAX_WAITING || !allowance.repairs.try_spend(now) || !self.budget.try_spend(now) {
                return counters.naks_refused += 1;
            }
            let is_for_all = (is_shared && demand.multicast_at.is_none())
                || ((is_shared || !is_wide) && allowance.multicasts.try_spend(now));
            if is_for_all {
                demand.multicast_at = Some(now);
            }
            let to = if is_for_all { Destination::Group(nak.group) } else { Destination::Peer(peer) };
            self.waiting.push_back(Resend { lane: index, number, to });
        }
        counters.naks_refused += u64::from(!is_known);
        counters.naks_redundant += u64::from(is_known && self.waiting.len() == waiting_before);
    }

    pub fn poll_transmit(&mut self, lanes: &[Lane], epoch: Epoch, buffer: &mut [u8]) -> Option<Transmit> {
        std::iter::from_fn(|| self.waiting.pop_front()).find_map(|Resend { lane, number, to }| {
            Some(Transmit { to, len: lanes[lane].write_resend(number, epoch, buffer)?, purpose: Purpose::Repair })
        })
    }
}
