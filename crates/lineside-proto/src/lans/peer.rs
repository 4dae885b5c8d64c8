//! What is known of one other process: where it is on each LAN, and how well each carries its datagrams.

use std::net::SocketAddrV4;

use super::health::Health;
use super::label::{ABSENT, Label, is_at_or_before};
use super::order::{Order, Skew};
use super::supervision::Report;
use super::trust::Trust;
use crate::PathFault;

/// In reviews.
const COMPLAINT_STANDS_FOR: u32 = 10;

#[derive(Debug, Default)]
pub(super) struct Peer {
    /// Where its datagrams have come from, on each of our LANs.
    pub heard_from: [Option<SocketAddrV4>; 2],
    /// Where its label says that it is, in the order of our LANs. A process on one LAN has none.
    pub claims: Option<[SocketAddrV4; 2]>,
    /// Absent where every label is believed.
    pub trust: Option<Trust>,
    /// The identity in that label.
    pub identity: Option<SocketAddrV4>,
    /// Whether it lists the LANs in the other order.
    pub is_crossed: bool,
    pub paths: [Health; 2],
    pub skew: Skew,
    /// Of its unicast and its multicast, which wait in different sockets.
    pub orders: [Order; 2],
    pub is_holding: bool,
    pub is_followed: bool,
    /// Its last answer, while we ask it.
    pub reports: Option<[Report; 2]>,
    /// What its last question said of the ways to it, and its `age` then.
    pub complaints: ([Option<PathFault>; 2], u32),
    /// For how many reviews each LAN has failed to reach it while the other has.
    pub cut_off_for: [u32; 2],
    /// How many reviews there have been since it was first heard, and since it last was.
    pub age: u32,
    pub quiet_for: u32,
    /// The number and the LAN of its last first copy, in this generation of copies and the two before. There is one for
    /// each of `orders`.
    latest: [[Option<(u32, usize)>; 2]; 3],
}

impl Peer {
    /// A labelled datagram comes from one of the addresses in its label.
    #[inline]
    pub fn hear(&mut self, lan: usize, from: SocketAddrV4, label: Option<&Label>) {
        self.is_crossed = label.is_some_and(|it| it.addresses[lan] != from);
        self.claims = label.map(|it| self.in_other_order(it.addresses));
        self.identity = label.map(|it| it.identity);
        // A copy that is played on one LAN, from the wrong one of the two, must not close the way by the other.
        self.heard_from[1 - lan].take_if(|at| label.is_none_or(|it| !it.addresses.contains(at)));
        (self.heard_from[lan], self.quiet_for) = (Some(from), 0);
    }

    /// Whether it has said that this address is its own.
    #[inline]
    pub fn vouches_for(&self, address: SocketAddrV4) -> bool {
        self.claims.is_some_and(|it| it.contains(&address)) && self.trust.as_ref().is_none_or(|it| it.believes(address))
    }

    /// From the order of its LANs to that of ours, or back.
    pub fn in_other_order<T>(&self, [first, second]: [T; 2]) -> [T; 2] {
        if self.is_crossed { [second, first] } else { [first, second] }
    }

    pub fn claim(&self, lan: usize) -> Option<SocketAddrV4> {
        self.claims.map(|it| it[lan]).filter(|&it| it != ABSENT)
    }

    #[inline]
    pub fn note_first_copy(&mut self, lan: usize, label: &Label) {
        self.latest[0][usize::from(label.is_multicast)] = Some((label.number, lan));
    }

    pub fn forget_older_copies(&mut self) {
        self.latest = [Default::default(), self.latest[0], self.latest[1]];
    }

    /// Whether the other LAN had got this far in a generation that is forgotten.
    #[inline]
    pub fn is_overtaken(&self, lan: usize, label: &Label) -> bool {
        let forgotten = self.latest[2][usize::from(label.is_multicast)];
        forgotten.is_some_and(|(number, by)| by != lan && is_at_or_before(label.number, number))
    }

    /// Its word that a LAN loses datagrams counts only if they have all been sent there.
    pub fn is_reached_by(&self, lan: usize, has_sent_all: [bool; 2]) -> bool {
        self.is_heard_on(lan) && !(has_sent_all[lan] && self.is_deaf_only_on(lan))
    }

    pub fn review_reach(&mut self, has_sent_all: [bool; 2]) {
        let is_reached = [0, 1].map(|lan| self.is_reached_by(lan, has_sent_all));
        for (lan, reviews) in self.cut_off_for.iter_mut().enumerate() {
            *reviews = if !is_reached[lan] && is_reached[1 - lan] { reviews.saturating_add(1) } else { 0 };
        }
    }

    fn is_heard_on(&self, lan: usize) -> bool {
        self.heard_from[lan].is_some() && self.fault(lan) != Some(PathFault::Inbound)
    }

    /// Whether it says that this LAN loses our datagrams, while the other works both ways.
    fn is_deaf_only_on(&self, lan: usize) -> bool {
        let (faults, at) = self.complaints;
        // One that is paused has not changed its mind. One that asks another publisher may have.
        let stands = self.age.saturating_sub(self.quiet_for).saturating_sub(at) <= COMPLAINT_STANDS_FOR;
        let is_deaf = |lan: usize| stands && faults[lan] == Some(PathFault::Inbound);
        is_deaf(lan) && !is_deaf(1 - lan) && self.is_heard_on(1 - lan)
    }

    pub fn fault(&self, lan: usize) -> Option<PathFault> {
        let (ours, theirs) = (self.paths[lan].fault(), self.reports.and_then(|it| it[lan].fault));
        match (ours, theirs) {
            (Some(PathFault::Inbound), _) => ours,
            (_, Some(PathFault::Inbound)) => Some(PathFault::Outbound),
            _ => ours.or(theirs),
        }
    }
}
