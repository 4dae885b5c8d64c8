//! Two LANs, both always live, as in PRP (IEC 62439-3). This lies between the sockets and the protocol, and knows nothing
//! of what it carries.
//!
//! A process on two LANs labels each datagram and sends the same bytes on both, unicast too. A receiver passes on the
//! first copy, as from one of the sender's addresses, its *name*. Nothing is ever switched: a path's health is only reported.
//!
//! A label only claims a name. Whoever is heard from that address has it, and with it says which other address is its own.
//! A sender that claims a name in use, from an address that the holder does not vouch for, is known by where it is heard.
//!
//! An arrival takes two steps. [`Lans::screen`] drops a second copy before any decryption, and [`Lans::admit`] remembers
//! a first one after it. So a datagram that fails authentication leaves no trace. Either step may release
//! datagrams that were held for the sake of order, which [`Lans::poll_held`] gives.

mod copies;
mod health;
mod label;
mod order;
mod peer;
mod reach;
mod supervision;
#[cfg(test)]
mod tests;
mod trust;

use std::collections::VecDeque;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::time::Duration;

use rand::SeedableRng;
use rand_chacha::ChaCha12Rng;
use rustc_hash::FxHashMap;
use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use self::copies::{Copies, FirstCopy};
use self::health::LATE_AFTER;
pub use self::health::Tally;
use self::label::Label;
pub use self::label::{ABSENT, LABEL_BYTES, unlabelled};
pub use self::order::Held;
use self::order::LONGEST_WAIT;
use self::peer::Peer;
pub use self::reach::Reach;
pub use self::supervision::Report;
use self::supervision::{FRAME_BYTES, Frame};
use self::trust::Trust;
use crate::time::ms;
use crate::{Destination, Instant, PathFault, Place, Purpose, Transmit};

/// The times below are counted in reviews, so that a pause of this process is short.
const REVIEW_EVERY: Duration = ms(100);
const GENERATION_REVIEWS: u16 = 8;
/// By then a path that was dead from the start has been found so.
const JUDGED_AFTER: u32 = 10;
/// Publishers beat 20 times a second, and subscribers report once.
const SILENT_FROM: u32 = 2;
const ASKED_UNTIL: u32 = 3;
const PRESENT_UNTIL: u32 = 30;
const REMEMBERED_UNTIL: u32 = 600;
/// For so long after a LAN has overtaken a datagram that it lost, its first copies wait for the other.
const DISTRUSTED_FOR: u32 = 100;

/// With this many, only those that are present are remembered. Unicast to any other goes to its name.
const MAX_PEERS: usize = 16_384;
/// More questions than this, between two turns to send, go unanswered.
const MAX_DUE: usize = 1024;
/// With so many bytes held for the sake of order, more are passed on at once.
const MAX_HELD_BYTES: usize = 4 << 20;

/// What a process does about supervision.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Role {
    /// It answers.
    Publisher,
    /// It asks one publisher.
    Subscriber,
    /// It asks them all.
    Observer,
}

/// One process's side of it. A process on one LAN has one too, to read the labels of those on two.
#[derive(Debug)]
pub struct Lans {
    role: Role,
    /// The last that it sent. It has none on one LAN.
    label: Option<Label>,
    seed: u64,
    /// A publisher with no key does not take a label's word for a new address.
    doubts_labels: bool,
    /// Of its challenges. On one LAN it sends none, and knows such an address as another peer.
    nonces: Option<ChaCha12Rng>,
    peers: FxHashMap<SocketAddrV4, Peer>,
    copies: Copies,
    distrusted_for: [u32; 2],
    has_sent_all: [bool; 2],
    /// The peers that may have datagrams held, and when the first of those is due.
    holding: Vec<SocketAddrV4>,
    release_at: Instant,
    held_bytes: usize,
    ready: VecDeque<Held>,
    reviews: u16,
    review_at: Instant,
    due: Vec<(SocketAddrV4, Frame)>,
    totals: [Tally; 2],
    summary: [Report; 2],
}

/// A datagram that is not known to be a second copy.
#[derive(Debug)]
pub struct Arrival<'a> {
    /// Its sender, as the protocol knows it.
    pub from: SocketAddrV4,
    /// The address that it is sealed as from, under a key.
    pub identity: SocketAddrV4,
    /// The label, or nothing. A key must authenticate it along with the contents.
    pub label_bytes: &'a [u8],
    /// What follows the label.
    pub contents: &'a [u8],
    /// For the driver to fill in. It is kept with a datagram that is held.
    pub place: Place,
    lan: usize,
    source: SocketAddrV4,
    label: Option<Label>,
    hash: u64,
    arrived_at: Instant,
}

/// The way between this process and another, over one LAN, where both have two.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct PathState {
    /// The other process.
    pub peer: SocketAddrV4,
    /// Which of our LANs: 0 or 1.
    pub lan: usize,
    /// What is wrong with it.
    pub fault: Option<PathFault>,
    /// Whether it has been watched for long enough to have shown a fault.
    pub is_judged: bool,
    /// What it has brought.
    pub tally: Tally,
    /// What the peer says of that LAN, if we ask it.
    pub report: Option<Report>,
}

impl Lans {
    /// For a process on one LAN. It sends no labels. Unless it is a publisher, it keeps nothing for a peer that sends none.
    pub fn one(role: Role) -> Self {
        Self {
            role,
            label: None,
            seed: 0,
            doubts_labels: role == Role::Publisher,
            nonces: None,
            peers: FxHashMap::default(),
            copies: Copies::default(),
            has_sent_all: [false; 2],
            distrusted_for: [0; 2],
            holding: Vec::new(),
            release_at: Instant::NEVER,
            held_bytes: 0,
            ready: VecDeque::new(),
            reviews: 0,
            review_at: Instant::default(),
            due: Vec::new(),
            totals: Default::default(),
            summary: Default::default(),
        }
    }

    /// For a process at these addresses, either of which may be [`ABSENT`]. It keeps its identity for life.
    pub fn two(role: Role, identity: SocketAddrV4, addresses: [SocketAddrV4; 2], seed: [u8; 32]) -> Self {
        let label =
            Label { is_multicast: false, is_blind: false, number: xxh3_64(&seed[..16]) as u32, identity, addresses };
        Self {
            label: Some(label),
            seed: xxh3_64(&seed[16..]),
            nonces: Some(ChaCha12Rng::from_seed(seed)),
            ..Self::one(role)
        }
    }

    /// For a driver that admits only labels which a key has authenticated.
    pub fn believe_labels(&mut self) {
        self.doubts_labels = false;
    }

    /// Whether it is on two LANs.
    pub fn are_two(&self) -> bool {
        self.label.is_some()
    }

    /// An interface has come, or has another address.
    pub fn move_to(&mut self, addresses: [SocketAddrV4; 2]) {
        self.label = self.label.map(|label| Label { addresses, ..label });
    }

    /// The address by which others know this process, if it is on two LANs.
    pub fn name(&self) -> Option<SocketAddrV4> {
        self.label.as_ref().map(Label::name)
    }

    /// A silent publisher may have lost the path that it was last heard by. Or its port may be its successor's, which may
    /// have a LAN that it lacked.
    #[inline]
    fn is_there(&self, peer: &Peer) -> bool {
        self.role == Role::Publisher || peer.quiet_for < SILENT_FROM
    }

    /// The address to seal for, in a datagram for this one.
    #[inline]
    pub fn identity_of(&self, name: SocketAddrV4) -> SocketAddrV4 {
        self.peers.get(&name).filter(|it| self.is_there(it)).and_then(|it| it.identity).unwrap_or(name)
    }

    /// Where the datagrams of a peer have really come from, its name first if that is among them.
    pub fn heard_from(&self, name: SocketAddrV4) -> Option<[SocketAddrV4; 2]> {
        let [first, second] = self.peers.get(&name)?.heard_from;
        Some(if second == Some(name) { [name, first.unwrap_or(name)] } else { [first.or(second)?, second.or(first)?] })
    }

    /// The same. One LAN can bring both of a peer's addresses by turns, so one that was `known` stays while its label names it.
    pub(crate) fn heard_from_besides(&self, name: SocketAddrV4, known: &[SocketAddrV4]) -> Option<[SocketAddrV4; 2]> {
        let heard @ [last, other] = self.heard_from(name)?;
        let is_kept = |it: &&SocketAddrV4| **it != last && self.peers[&name].vouches_for(**it);
        Some(match known.iter().find(is_kept).filter(|_| last == other) {
            Some(&kept) if last == name => [last, kept],
            Some(&kept) => [kept, last],
            None => heard,
        })
    }

    /// Whether it keeps anything for any peer.
    pub(crate) fn has_peers(&self) -> bool {
        !self.peers.is_empty()
    }

    /// What to put before the next datagram.
    #[inline]
    pub fn next_label(&mut self, to: Destination) -> Option<[u8; LABEL_BYTES]> {
        let is_there = |name| self.peers.get(&name).is_some_and(|peer| self.is_there(peer));
        let is_blind = self.are_two() && matches!(to, Destination::Peer(name) if !is_there(name));
        let label = self.label.as_mut()?;
        (label.number, label.is_multicast) = (label.number.wrapping_add(1), matches!(to, Destination::Group(_)));
        label.is_blind = is_blind;
        Some(label.to_bytes())
    }

    /// Where a datagram goes on each LAN. A publisher's answers are long, so they go only where it has heard the asker.
    #[inline]
    pub fn routes(&self, to: Destination) -> [Option<Destination>; 2] {
        let peer = match to {
            Destination::Peer(name) => self.peers.get(&name),
            Destination::Group(_) => None,
        };
        let on = |lan: usize| match peer {
            Some(peer) if self.role == Role::Publisher => peer.heard_from[lan].map(Destination::Peer),
            // Either address may be routed to. They take turns, since a second copy would pass for a replay.
            Some(peer) if !self.are_two() && !self.is_there(peer) && peer.quiet_for % 2 == 1 => {
                Some(peer.claim(1).or(peer.heard_from[0]).map_or(to, Destination::Peer))
            }
            Some(peer) if peer.claims.is_some() || self.is_there(peer) => {
                peer.heard_from[lan].or(peer.claim(lan)).map(Destination::Peer)
            }
            _ => Some(to),
        };
        [on(0), on(1).filter(|_| self.are_two())]
    }

    /// Looks at a datagram that reached the host at this time. There is nothing more to do with a second copy.
    #[inline(always)]
    pub fn screen<'a>(
        &mut self,
        arrived_at: Instant,
        lan: usize,
        source: SocketAddrV4,
        datagram: &'a [u8],
    ) -> Option<Arrival<'a>> {
        let label = Label::parse(datagram);
        let (label_bytes, contents) = datagram.split_at(if label.is_some() { LABEL_BYTES } else { 0 });
        // Otherwise it has come through NAT, or from a stranger. Either is known only by where it is seen.
        let label = label.filter(|it| it.addresses.contains(&source) && !self.is_disowned(source, it.name()));
        let (from, mut hash) = (label.map_or(source, |it| self.name_of(source, &it)), 0);
        if let Some(label) = label.as_ref().filter(|_| self.are_two()) {
            hash = xxh3_64_with_seed(datagram, self.seed);
            if let Some(first) = self.copies.pair(hash, lan) {
                self.note_second_copy(first, arrived_at, lan, source, label);
                return None;
            }
            if self.peers.get(&from).is_some_and(|peer| peer.is_overtaken(lan, label)) {
                return None;
            }
        }
        let identity = label.map_or(source, |it| it.identity);
        Some(Arrival {
            from,
            identity,
            label_bytes,
            contents,
            place: Place::Alone,
            lan,
            source,
            label,
            hash,
            arrived_at,
        })
    }

    #[inline]
    fn is_disowned(&self, source: SocketAddrV4, name: SocketAddrV4) -> bool {
        let has_given_up = |peer: &Peer| peer.trust.as_ref().is_some_and(|it| it.has_given_up_on(source, peer.age));
        self.doubts_labels && source != name && self.peers.get(&name).is_some_and(has_given_up)
    }

    #[inline]
    fn name_of(&self, source: SocketAddrV4, label: &Label) -> SocketAddrV4 {
        let name = label.name();
        if name == source
            || self.peers.get(&name).map_or(self.peers.len() < MAX_PEERS, |holder| holder.vouches_for(source))
        {
            name
        } else {
            source
        }
    }

    /// It has the same bytes as the first, and so is as authentic.
    fn note_second_copy(&mut self, first: FirstCopy, at: Instant, lan: usize, source: SocketAddrV4, label: &Label) {
        let name = self.name_of(source, label);
        let Some(peer) = self.peers.get_mut(&name).filter(|_| usize::from(first.lan) != lan) else { return };
        // The first may have come from a new address, which only this one vouches for.
        peer.hear(lan, source, Some(label));
        peer.paths[lan].has_answered |= !first.is_measured;
        peer.orders[usize::from(label.is_multicast)].reach(lan, label.number, &mut self.ready);
        let (slower, lag) = first.lag(at);
        peer.skew.note(slower, lag);
        for (index, path) in peer.paths.iter_mut().enumerate().filter(|_| first.is_measured) {
            path.pair(self.reviews.wrapping_sub(first.review), index == lan, index == slower && lag > LATE_AFTER);
        }
        self.challenge(name);
    }

    /// Takes in an arrival that has proved authentic, with its contents in the clear. Says whether to pass them on now.
    #[inline(always)]
    pub fn admit(&mut self, now: Instant, arrival: &Arrival<'_>, contents: &[u8]) -> bool {
        // A publisher must know which names are in use, or a label could take a desk's answers.
        if arrival.label_bytes.is_empty() && !self.are_two() && self.role != Role::Publisher {
            // The address may have been that of a process on two.
            if let Some(peer) = self.peers.get_mut(&arrival.from) {
                peer.hear(arrival.lan, arrival.source, None);
            }
            return true;
        }
        let frame = Frame::parse(contents).filter(|_| !arrival.label_bytes.is_empty());
        self.remember(arrival, frame);
        self.take_in_order(now, arrival, frame.is_none().then_some(contents)) && frame.is_none()
    }

    /// Says whether its turn has come. Otherwise the contents are kept.
    fn take_in_order(&mut self, now: Instant, arrival: &Arrival<'_>, contents: Option<&[u8]>) -> bool {
        let Arrival { from, lan, arrived_at, place, .. } = *arrival;
        let Some((label, peer)) = self.label.and(arrival.label).zip(self.peers.get_mut(&from)) else { return true };
        let (number, order) = (label.number, &mut peer.orders[usize::from(label.is_multicast)]);
        order.reach(lan, number, &mut self.ready);
        let fills_a_hole = order.has_passed(1 - lan, number);
        // Requests mean the same in any order.
        if fills_a_hole && !label.is_blind && self.role == Role::Subscriber {
            self.distrusted_for[1 - lan] = DISTRUSTED_FOR;
        }
        let must_wait = self.distrusted_for[lan] > 0 && !fills_a_hole && self.held_bytes < MAX_HELD_BYTES;
        let patience = must_wait.then(|| peer.skew.patience(lan)).flatten();
        if patience.is_none() {
            order.release(|it| it.lan == lan, &mut self.ready);
        }
        let Some(contents) = contents.filter(|_| patience.is_some() || !self.ready.is_empty()) else { return true };
        let until = now + patience.unwrap_or_default();
        let held = Held { from, arrived_at, place, contents: contents.into(), lan, number, until };
        self.held_bytes += size_of::<Held>() + contents.len();
        if patience.is_none() {
            self.ready.push_back(held);
            return false;
        }
        order.held.push_back(held);
        self.release_at = self.release_at.min(until);
        if !std::mem::replace(&mut peer.is_holding, true) {
            self.holding.push(from);
        }
        false
    }

    /// Ends a read of both LANs' sockets. Unless it emptied them, what a datagram waits for may be there.
    #[inline]
    pub fn end_read(&mut self, began_at: Instant, is_drained: bool) {
        let due_by = if is_drained { began_at } else { began_at - LONGEST_WAIT };
        self.release_at = Instant::NEVER;
        self.holding.retain(|name| {
            let peer = self.peers.get_mut(name).expect("a peer is remembered while it is holding");
            peer.orders.iter_mut().for_each(|order| order.release(|it| it.until <= due_by, &mut self.ready));
            let next = peer.orders.iter().filter_map(|order| Some(order.held.front()?.until)).min();
            (self.release_at, peer.is_holding) = (self.release_at.min(next.unwrap_or(Instant::NEVER)), next.is_some());
            peer.is_holding
        });
    }

    /// The next datagram whose turn has come. Take them all after each arrival, and after [`end_read`](Self::end_read).
    #[inline]
    pub fn poll_held(&mut self) -> Option<Held> {
        self.ready.pop_front().inspect(|it| self.held_bytes -= size_of::<Held>() + it.contents.len())
    }

    fn remember(&mut self, arrival: &Arrival<'_>, frame: Option<Frame>) {
        let Arrival { from, lan, source, hash, arrived_at, .. } = *arrival;
        let label = arrival.label.filter(|_| self.are_two());
        // Answers would hide that a quiet publisher's multicast is lost.
        let is_measured = !matches!(frame, Some(Frame::Answer(_))) && label.is_some_and(|it| !it.is_blind);
        if label.is_some() {
            if self.copies.is_full() {
                self.forget_older_copies();
            }
            let arrived_us = FirstCopy::micros(arrived_at);
            self.copies.insert(hash, FirstCopy { lan: lan as u8, is_measured, review: self.reviews, arrived_us });
        }
        if self.peers.len() >= MAX_PEERS && !self.peers.contains_key(&from) {
            return;
        }
        let peer = self.peers.entry(from).or_default();
        peer.hear(lan, source, arrival.label.as_ref());
        if self.doubts_labels {
            peer.trust.get_or_insert_with(|| Trust::new(peer.claims.unwrap_or([source; 2])));
        }
        let Some(label) = label else { return };
        peer.note_first_copy(lan, &label);
        peer.paths[lan].has_answered |= !is_measured;
        for (index, path) in peer.paths.iter_mut().enumerate().filter(|_| is_measured) {
            path.expect(index == lan);
        }
        match frame {
            Some(Frame::Question(faults)) if self.role == Role::Publisher && self.due.len() < MAX_DUE => {
                peer.complaints = (peer.in_other_order(faults), peer.age);
                let reports = [0, 1].map(|lan| Report { fault: peer.paths[lan].fault(), ..self.summary[lan] });
                self.due.push((from, Frame::Answer(peer.in_other_order(reports))));
            }
            Some(Frame::Answer(reports)) if peer.reports.is_some() => peer.reports = Some(reports),
            Some(Frame::Challenge(claim))
                if self.label.is_some_and(|own| own.addresses.contains(&claim.address)) && self.due.len() < MAX_DUE =>
            {
                self.due.push((from, Frame::Confirmation(claim)));
            }
            Some(Frame::Confirmation(claim)) => {
                // Its first copy may come from the address that is in doubt.
                let trust = self.peers.get_mut(&label.name()).and_then(|it| it.trust.as_mut());
                trust.into_iter().for_each(|it| it.confirm(label.name(), claim));
            }
            _ => {}
        }
        self.challenge(from);
    }

    #[inline]
    fn challenge(&mut self, name: SocketAddrV4) {
        if self.doubts_labels
            && let Some(Peer { trust: Some(trust), claims: Some(claims), age, .. }) = self.peers.get_mut(&name)
            && let Some(claim) = self.nonces.as_mut().and_then(|rng| trust.hear(*claims, *age, rng))
            && self.due.len() < MAX_DUE
        {
            self.due.push((name, Frame::Challenge(claim)));
        }
    }

    fn forget_older_copies(&mut self) {
        self.copies.forget_older();
        self.peers.values_mut().for_each(Peer::forget_older_copies);
    }

    /// When to read and [`review`](Self::review) next. On one LAN that can wait for a turn that is taken anyway.
    pub fn next_deadline(&self) -> Instant {
        if self.are_two() { self.review_at.min(self.release_at) } else { Instant::NEVER }
    }

    /// Judges the paths, if that is due, and says whether it was. Call it after reading.
    #[inline]
    pub fn review(&mut self, now: Instant) -> bool {
        let is_due = now >= self.review_at;
        if is_due {
            self.review_at = now + REVIEW_EVERY;
            self.review_peers();
        }
        is_due && self.are_two()
    }

    fn review_peers(&mut self) {
        let patience = if self.peers.len() >= MAX_PEERS { PRESENT_UNTIL } else { REMEMBERED_UNTIL };
        self.peers.retain(|_, peer| {
            (peer.age, peer.quiet_for) = (peer.age.saturating_add(1), peer.quiet_for + 1);
            peer.paths.iter_mut().zip(&mut self.totals).for_each(|(path, total)| total.add(path.review()));
            peer.review_reach(self.has_sent_all);
            peer.quiet_for <= patience || peer.is_holding
        });
        let Some(own) = self.label else { return };
        self.distrusted_for = self.distrusted_for.map(|it| it.saturating_sub(1));
        self.reviews = self.reviews.wrapping_add(1);
        if self.reviews.is_multiple_of(GENERATION_REVIEWS) {
            self.forget_older_copies();
        }
        self.ask(&own);
        self.summary = [0, 1].map(|lan| {
            let down = || self.paths().filter(|it| it.lan == lan && it.fault.is_some()).map(|it| *it.peer.ip());
            Report { fault: None, peers_down: down().count() as u16, example: down().min() }
        });
    }

    /// Names the publishers whose paths the application is told of. A subscriber asks one of those if it can.
    pub(crate) fn follow(&mut self, publishers: impl Iterator<Item = SocketAddrV4>) {
        self.peers.values_mut().for_each(|peer| peer.is_followed = false);
        for name in publishers {
            self.peers.entry(name).and_modify(|peer| peer.is_followed = true);
        }
    }

    /// Each subscriber prefers publishers in an order of its own. One on its own host would test no cable.
    fn ask(&mut self, own: &Label) {
        let can_answer = |peer: &Peer| peer.claims.is_some() && peer.quiet_for <= ASKED_UNTIL;
        let rank = |at: &SocketAddrV4| {
            let is_local = own.addresses.iter().any(|ours| ours.ip() == at.ip());
            (
                is_local,
                !self.peers[at].is_followed,
                xxh3_64_with_seed(&at.ip().octets(), self.seed ^ u64::from(at.port())),
            )
        };
        let chosen = self.peers.iter().filter(|it| can_answer(it.1)).map(|it| *it.0).min_by_key(rank);
        for (&name, peer) in &mut self.peers {
            let is_asked = match self.role {
                Role::Publisher => false,
                Role::Subscriber => chosen == Some(name),
                Role::Observer => can_answer(peer),
            };
            peer.reports = is_asked.then(|| peer.reports.unwrap_or_default());
            if is_asked && self.due.len() < MAX_DUE {
                self.due.push((name, Frame::Question(peer.paths.map(|it| it.fault()))));
            }
        }
    }

    /// Writes a datagram of this layer's own, if one is due. It is sent as the protocol's are.
    #[inline]
    pub fn poll_transmit(&mut self, buffer: &mut [u8]) -> Option<Transmit> {
        let (to, frame) = self.due.pop()?;
        buffer[..FRAME_BYTES].copy_from_slice(&frame.to_bytes());
        Some(Transmit::unicast(to, FRAME_BYTES, Purpose::Control))
    }

    /// The paths to the peers that have been heard in the last three seconds.
    pub fn paths(&self) -> impl Iterator<Item = PathState> {
        let is_watched = |peer: &Peer| self.are_two() && peer.claims.is_some() && peer.quiet_for <= PRESENT_UNTIL;
        self.peers.iter().filter(move |it| is_watched(it.1)).flat_map(|(&name, peer)| {
            [0, 1].map(|lan| PathState {
                peer: name,
                lan,
                fault: peer.fault(lan),
                is_judged: peer.age >= JUDGED_AFTER && peer.quiet_for <= ASKED_UNTIL,
                tally: peer.paths[lan].total,
                report: peer.reports.map(|it| it[lan]),
            })
        })
    }

    /// After a review: a host whose unicast comes by this LAN and whose multicast does not, if it is time to report our
    /// groups there again. The protocol would not, since it misses nothing.
    pub fn reminder(&self, lan: usize) -> Option<Ipv4Addr> {
        self.peers.values().filter(|it| it.paths[lan].needs_reminder).find_map(|it| Some(*it.heard_from[lan]?.ip()))
    }

    /// Whether a peer is on two LANs, whether or not this process is.
    pub fn is_on_two(&self, peer: SocketAddrV4) -> bool {
        self.peers.get(&peer).is_some_and(|it| it.claims.is_some())
    }

    /// What each LAN has brought, from all peers so far.
    pub fn totals(&self) -> [Tally; 2] {
        self.totals
    }

    /// How many of each LAN's [paths](Self::paths) were at fault at the last review, and to whom.
    pub fn summary(&self) -> [Report; 2] {
        self.summary
    }

    /// Every address of the host that the protocol knows by this one, or that has been heard from it.
    pub fn addresses_of(&self, host: Ipv4Addr) -> Vec<Ipv4Addr> {
        let there = self.peers.iter().filter(|(name, peer)| {
            [Some(**name), peer.identity].iter().chain(&peer.heard_from).flatten().any(|it| *it.ip() == host)
        });
        let claims = there.flat_map(|(_, peer)| [peer.claim(0), peer.claim(1)]).flatten();
        let mut all = Vec::from_iter(claims.map(|it| *it.ip()).chain([host]));
        all.sort_unstable();
        all.dedup();
        all
    }

    /// A desk's word that a LAN loses datagrams counts against it only if this process has lately sent them all there.
    pub fn note_sent_all(&mut self, has_sent_all: [bool; 2]) {
        self.has_sent_all = has_sent_all;
    }

    /// What each LAN is to those of these peers that are on other hosts. One that is on a single LAN may have its
    /// requests routed by the other, so `subnet_of` says which it is on, where its address shows that.
    pub fn reach(
        &self,
        peers: impl Iterator<Item = SocketAddrV4>,
        subnet_of: impl Fn(Ipv4Addr) -> Option<usize>,
    ) -> [Reach; 2] {
        let is_local =
            |name: &SocketAddrV4| self.label.is_some_and(|own| own.addresses.iter().any(|it| it.ip() == name.ip()));
        let desks = Vec::from_iter(peers.filter(|it| !is_local(it)).filter_map(|name| self.peers.get_key_value(&name)));
        reach::of_desks(&desks, self.has_sent_all, subnet_of)
    }
}
