//! Answers fetches from the window, each at the pace that its sender asked for, out of a budget of their own.
//!
//! One desk is answered by unicast. A rack that comes back from a cut would need more than a core that way, so desks
//! that want the same messages get them together, on a group that only they have joined. Nobody organises this: when
//! the budget is short the oldest want goes first, so those in front wait for those behind, and they move as one.

use std::collections::VecDeque;
use std::net::SocketAddrV4;
use std::time::Duration;

use super::log::Address;
use super::wants::Wants;
use super::window::Window;
use crate::budget::Budget;
use crate::time::ms;
use crate::wire::{self, Body, Fetched, List, Replay, Want, Writer};
use crate::{Epoch, Group, Instant, Purpose, Transmit};

/// Fetches beyond these are dropped, and their senders ask again. Those on the shared group still hear it meanwhile.
const MAX_FETCHES: usize = 1024;
const MAX_SHARING: usize = 256;

/// With this many fetches at once, everyone who is behind should share, however little of ours they want.
const CROWD: usize = 64;

const PACKETS_PER_SECOND: u32 = 220_000;

/// Many desks that fall behind together often share a bottleneck, and serving each as fast as it asks would swamp that
/// for good. As one convoy they need only outrun the feed. So a party of this size gets a multiple of the feed's rate
/// and no more, which also keeps the budget short enough for the convoy to form.
const PARTY: usize = 8;
const PARTY_SPEED_UP: f64 = 5.0;
/// Each member also has losses of its own to be made good.
const SPEED_UP_A_MEMBER: f64 = 0.03;
const PARTY_PACKETS_PER_SECOND: u32 = 12_000;

/// A packet is shared if this many desks are waiting for it, or for a message shortly before it.
const WORTH_SHARING: usize = 3;

/// Two convoys would each have to sift through the other's packets. So while one is moving, nothing that was published
/// much later than its messages is shared, and those in front are gathered up as it passes.
const CONVOY_LENGTH: Duration = ms(200);
const CONVOY_GONE_AFTER: Duration = ms(20);

/// A want younger than this is a healthy desk's small hole, and goes before any backlog.
const URGENT: Duration = ms(100);

/// One packet in this many goes to whoever has waited longest, so that no desk can starve another.
const FAIR_TURN: u64 = 8;

/// A shared packet that a subscriber has not seen is taken to be on its way for this long, and then to be lost.
const IN_FLIGHT_FOR: Duration = ms(30);
const MAX_IN_FLIGHT: usize = 2048;

#[derive(Debug)]
struct Fetch {
    peer: SocketAddrV4,
    id: u32,
    credit: u16,
    sent_alone: u16,
    sent_shared: u16,
    per_second: u32,
    pace: Budget,
    is_sharing: bool,
    is_urgent: bool,
    served_at: Instant,
    wants: Wants,
    /// Of its oldest want. `None` once it is finished, which sorts first.
    oldest: Option<Address>,
}

#[derive(Debug)]
pub(super) struct CatchUp {
    epoch: Epoch,
    fetches: Vec<Fetch>,
    budget: Budget,
    ready_at: Instant,
    turns: u64,
    /// What the latest shared packets held. The last is number `shared_sent`.
    in_flight: VecDeque<(Instant, Want)>,
    shared_sent: u64,
    /// When the last shared packet was sent, and when its messages were published.
    convoy: (Instant, Instant),
    crowded_until: Instant,
    /// How many full packets a second the messages in the window made.
    pub feed_per_second: f64,
    /// How many desks say that they are in trouble. A large party has more members than there is room for fetches.
    pub struggling: usize,
    pub audience: usize,
}

impl CatchUp {
    pub fn new(epoch: Epoch) -> Self {
        Self {
            epoch,
            fetches: Vec::new(),
            budget: Budget::pacer(Instant::default(), PACKETS_PER_SECOND),
            ready_at: Instant::NEVER,
            turns: 0,
            in_flight: VecDeque::new(),
            shared_sent: 0,
            convoy: Default::default(),
            crowded_until: Instant::default(),
            feed_per_second: 0.0,
            struggling: 0,
            audience: 0,
        }
    }

    pub fn is_crowded(&self, now: Instant) -> bool {
        now < self.crowded_until
    }

    /// Says whether there was room for the fetch.
    pub fn accept(&mut self, now: Instant, peer: SocketAddrV4, request: &wire::Fetch<'_>, window: &Window) -> bool {
        let replaced = self.fetches.extract_if(.., |fetch| fetch.peer == peer).next();
        let is_sharing = request.shared_seen.is_some();
        if self.fetches.len() >= CROWD {
            self.crowded_until = now + ms(500);
        }
        if self.fetches.len() >= if is_sharing { MAX_SHARING } else { MAX_FETCHES } {
            return false;
        }
        let mut wants = Wants::new(request.wants.clone(), window);
        let unseen = request.shared_seen.map_or(0, |seen| self.shared_sent.saturating_sub(seen));
        let unseen = self.in_flight.iter().skip(self.in_flight.len().saturating_sub(unseen as usize));
        for &(_, sent) in unseen.filter(|(at, _)| now - *at < IN_FLIGHT_FOR) {
            _ = wants.is_ready_for(sent) && wants.remove(sent, window);
        }
        let oldest = wants.oldest().map(|(_, address)| address).filter(|_| request.credit > 0);
        // However slow its sender, a fetch is over in a second, so that none can keep its place for good.
        let per_second = request.pace.max(request.credit.into());
        self.fetches.push(Fetch {
            peer,
            id: request.id,
            credit: request.credit,
            sent_alone: 0,
            sent_shared: 0,
            per_second,
            pace: Budget::pacer(now, per_second),
            is_sharing,
            is_urgent: oldest.is_some_and(|address| now - window.published_at(address) < URGENT),
            served_at: replaced.map_or(now, |fetch| fetch.served_at),
            wants,
            oldest,
        });
        self.ready_at = now;
        self.budget.repace(now, self.affordable_per_second(now).min(PACKETS_PER_SECOND));
        true
    }

    fn affordable_per_second(&self, now: Instant) -> u32 {
        // In a crowd, those who have yet to join the convoy must not be served so well that they never do.
        let is_crowded = self.is_crowded(now);
        let is_of_party = |fetch: &&Fetch| !fetch.is_urgent && (fetch.is_sharing || is_crowded);
        let members = self.fetches.iter().filter(is_of_party).count();
        // A rack's worth of desks says nothing about our own path: if serving them swamps it, more will soon struggle.
        let is_widespread = is_crowded || self.struggling >= CROWD.min(self.audience / 2);
        if members < PARTY || !is_widespread {
            return PACKETS_PER_SECOND;
        }
        let speed_up = PARTY_SPEED_UP + SPEED_UP_A_MEMBER * members.max(self.struggling) as f64;
        let party = ((self.feed_per_second * speed_up) as u32).max(PARTY_PACKETS_PER_SECOND);
        let others = self.fetches.iter().filter(|fetch| !is_of_party(fetch) && !is_crowded);
        others.map(|fetch| fetch.per_second).fold(party, u32::saturating_add)
    }

    pub fn deadline(&self) -> Instant {
        self.ready_at.max(self.budget.ready_at())
    }

    pub fn poll_transmit(
        &mut self,
        now: Instant,
        window: &Window,
        group: Option<Group>,
        buffer: &mut [u8],
    ) -> Option<Transmit> {
        if now < self.deadline() {
            return None;
        }
        let Some(turn) = self.whose_turn(now) else {
            self.ready_at = self.fetches.iter().map(|fetch| fetch.pace.ready_at()).min().unwrap_or(Instant::NEVER);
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
        Some(match group {
            Some(group) if fetch.is_sharing && self.decide_to_share(now, want, window) => {
                Transmit::multicast(group, self.write_shared(now, want, window, buffer), Purpose::CatchUp)
            }
            _ => self.fetches[turn].send_alone(now, self.epoch, window, buffer),
        })
    }

    fn decide_to_share(&mut self, now: Instant, want: Want, window: &Window) -> bool {
        let (Some(record), Some(address)) =
            (window.record(want.stream, want.from), window.address(want.stream, want.from.seq))
        else {
            return false;
        };
        let (first, published_at) = (Want { until: record.end(), ..want }, window.published_at(address));
        let waiting = self.fetches.iter().filter(|fetch| fetch.is_sharing && fetch.wants.is_ready_for(first));
        let (moved_at, reached) = self.convoy;
        let is_in_front = now - moved_at < CONVOY_GONE_AFTER && published_at > reached + CONVOY_LENGTH;
        let shares = !is_in_front && waiting.take(WORTH_SHARING).count() == WORTH_SHARING;
        if shares {
            self.convoy = (now, published_at);
        }
        shares
    }

    fn whose_turn(&mut self, now: Instant) -> Option<usize> {
        let ready = self.fetches.iter().enumerate().filter(|(_, fetch)| fetch.pace.ready_at() <= now);
        let (turn, _) = if self.turns.is_multiple_of(FAIR_TURN) {
            ready.min_by_key(|(_, fetch)| fetch.served_at)?
        } else {
            ready.min_by_key(|(_, fetch)| (fetch.oldest.is_some(), !fetch.is_urgent, fetch.oldest))?
        };
        self.turns += 1;
        Some(turn)
    }

    fn write_shared(&mut self, now: Instant, want: Want, window: &Window, buffer: &mut [u8]) -> usize {
        self.shared_sent += 1;
        let replay = Replay { number: self.shared_sent, records: List::default() };
        let mut writer = Body::SharedReplay(replay).start(self.epoch, buffer);
        let sent = write_run(&mut writer, want, window);
        for fetch in self.fetches.iter_mut().filter(|fetch| fetch.is_sharing) {
            if fetch.wants.is_ready_for(sent) && fetch.wants.remove(sent, window) {
                fetch.sent_shared = fetch.sent_shared.saturating_add(1);
                fetch.charge(now);
            }
        }
        if self.in_flight.len() == MAX_IN_FLIGHT {
            self.in_flight.pop_front();
        }
        self.in_flight.push_back((now, sent));
        writer.finish()
    }
}

impl Fetch {
    fn send_alone(&mut self, now: Instant, epoch: Epoch, window: &Window, buffer: &mut [u8]) -> Transmit {
        let mut writer = Body::Replay(Replay { number: self.id.into(), records: List::default() }).start(epoch, buffer);
        while let Some((want, _)) = self.wants.oldest() {
            let sent = write_run(&mut writer, want, window);
            if sent.from < sent.until && self.wants.remove(sent, window) {
                continue;
            }
            if sent.from == sent.until && window.record(want.stream, want.from).is_some() {
                break;
            }
            self.wants.skip(want, window);
        }
        self.sent_alone += 1;
        self.charge(now);
        Transmit::unicast(self.peer, writer.finish(), Purpose::CatchUp)
    }

    fn charge(&mut self, now: Instant) {
        if self.credit > 0 {
            self.credit -= 1;
            self.pace.spend(now);
        }
        self.served_at = now;
        self.oldest = self.wants.oldest().map(|(_, address)| address).filter(|_| self.credit > 0);
    }
}

/// Writes as much of a hole as fits, and returns that part.
fn write_run(writer: &mut Writer<'_>, want: Want, window: &Window) -> Want {
    let mut next = want.from;
    while next < want.until
        && let Some(record) = window.record(want.stream, next)
        && writer.try_put(&record)
    {
        next = record.end();
    }
    Want { until: next, ..want }
}
