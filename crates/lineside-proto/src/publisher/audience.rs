//! Who is listening, to what, and how well. This is soft state: it tunes speed, and no promise rests on it.

use std::collections::{BTreeMap, VecDeque};
use std::hash::Hasher;
use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashMap;
use siphasher::sip::SipHasher13;

use crate::budget::Budget;
use crate::rate::Rate;
use crate::time::ms;
use crate::wire::{Hello, ListenerState, Report, Tag};
use crate::{Group, Instant, StreamId};

/// Subscribers beyond this many are served like any other, but not counted.
pub(super) const MAX_LISTENERS: usize = 8192;

/// The most of a report's lanes, and bytes of its interests, that are kept.
pub(super) const MAX_LANES: usize = 368;
const MAX_INTEREST_BYTES: usize = 368;

/// Reports come each second, so this forgives two lost ones.
const FORGET_AFTER: Duration = ms(3500);

/// Long enough to find out how its path is.
const NEW_FOR: Duration = ms(300);

/// A fetch that goes unanswered is repeated at least twice in this time.
const STILL_FETCHING: Duration = ms(300);

/// The last few to fall silent are shown to operators, for as long as it may take one to come and look.
const MAX_ABSENT: usize = 16;
const ABSENT_FOR: Duration = ms(600_000);

/// No one desk counts as losing more than this, or than three times what the typical desk loses.
const LOSS_CAP_PPM: u32 = 20_000;

/// What one subscriber's NAKs may cost, so that it cannot spend what the others need.
#[derive(Debug)]
pub(super) struct Allowance {
    pub repairs: Budget,
    /// Repairs that nobody else asked for, and that everyone on the lane must receive.
    pub multicasts: Budget,
    /// Whether this NAK has a say in everyone's backoff. In a crowd, one desk has little.
    pub may_vote: bool,
    votes_again_at: Instant,
}

impl Allowance {
    fn new() -> Self {
        Self {
            repairs: Budget::new(20_000, 256),
            multicasts: Budget::new(500, 32),
            may_vote: false,
            votes_again_at: Instant::default(),
        }
    }
}

#[derive(Debug)]
pub(super) struct Listener {
    pub report: Report,
    naks: u64,
    nak_rate: Rate,
    met_at: Instant,
    heard_at: Instant,
    /// When it last fetched, and when the oldest message that it then wanted was published.
    fetched: Option<(Instant, Instant)>,
    /// Whether it was then on the catch-up group.
    pub is_in_convoy: bool,
    lanes: Vec<Group>,
    interests: Vec<u8>,
    allowance: Allowance,
}

impl Listener {
    fn state(&self, address: SocketAddrV4, now: Instant) -> ListenerState {
        let naks_per_second = self.nak_rate.per_second() as u32;
        ListenerState { address, quiet_for: now - self.heard_at, report: self.report, naks_per_second }
    }

    /// How far behind it is, if it is fetching.
    pub fn lag(&self, now: Instant) -> Option<Duration> {
        self.fetched.filter(|(at, _)| now - *at < STILL_FETCHING).map(|(_, published_at)| now - published_at)
    }

    pub fn wants(&self, stream: StreamId) -> bool {
        self.interests.get(stream.index() / 8).is_some_and(|byte| byte >> (stream.0 % 8) & 1 == 1)
    }
}

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct LaneAudience {
    pub listeners: u16,
    /// How many of them lose any one packet, on average. A few desks in trouble are left out: parity would not save them.
    pub losers: f64,
    /// The same, counting distant ones several times over, since a NAK costs them so much longer.
    pub weighted_losers: f64,
    /// How many groups the publisher's typical subscriber is in, ours and others'.
    pub typical_groups: u16,
    /// The share of packets that it loses.
    pub typical_loss: f64,
}

impl LaneAudience {
    /// The share of packets that the average listener loses.
    pub fn loss(&self) -> f64 {
        self.losers / f64::from(self.listeners.max(1))
    }
}

#[derive(Debug)]
pub(super) struct Audience {
    token_key: [u8; 16],
    listeners: BTreeMap<SocketAddrV4, Listener>,
    absent: VecDeque<(SocketAddrV4, Listener)>,
    /// Shared by all who are not in the table.
    strangers: Allowance,
    lanes: FxHashMap<Group, LaneAudience>,
    typical_loss_ppm: u32,
}

impl Audience {
    pub fn new(token_key: [u8; 16]) -> Self {
        let (listeners, lanes) = (BTreeMap::new(), FxHashMap::default());
        Self { token_key, listeners, absent: VecDeque::new(), strangers: Allowance::new(), lanes, typical_loss_ppm: 0 }
    }

    /// A secret that is only ever sent to this address, so a forged request cannot aim traffic at a bystander.
    pub fn token_for(&self, peer: SocketAddrV4) -> Tag {
        let mut hasher = SipHasher13::new_with_key(&self.token_key);
        hasher.write_u64(u64::from(peer.ip().to_bits()) << 16 | u64::from(peer.port()));
        Tag(hasher.finish())
    }

    pub fn take_report(&mut self, now: Instant, peer: SocketAddrV4, hello: &Hello<'_>) {
        let is_interested = hello.interests.iter().any(|&byte| byte != 0) || hello.lanes.clone().next().is_some();
        if !is_interested || (self.size() == MAX_LISTENERS && !self.listeners.contains_key(&peer)) {
            self.listeners.remove(&peer);
            return;
        }
        let listener = self.listeners.entry(peer).or_insert_with(|| Listener {
            report: hello.report,
            naks: 0,
            nak_rate: Rate::default(),
            met_at: now,
            heard_at: now,
            fetched: None,
            is_in_convoy: false,
            lanes: Vec::new(),
            interests: Vec::new(),
            allowance: Allowance::new(),
        });
        (listener.report, listener.heard_at) = (hello.report, now);
        listener.nak_rate.observe(now - Instant::default(), listener.naks);
        listener.lanes.clear();
        listener.lanes.extend(hello.lanes.clone().take(MAX_LANES));
        listener.interests.clear();
        listener.interests.extend(hello.interests.iter().take(MAX_INTEREST_BYTES));
    }

    pub fn note_fetch(
        &mut self,
        now: Instant,
        peer: SocketAddrV4,
        oldest_published_at: Option<Instant>,
        is_in_convoy: bool,
    ) {
        if let Some(listener) = self.listeners.get_mut(&peer) {
            listener.is_in_convoy = is_in_convoy;
            listener.fetched = oldest_published_at.map(|published_at| (now, published_at));
        }
    }

    pub fn round_trip_of(&self, peer: SocketAddrV4) -> Duration {
        self.listeners.get(&peer).map_or(Duration::ZERO, |listener| listener.report.round_trip)
    }

    pub fn is_newcomer(&self, now: Instant, peer: SocketAddrV4) -> bool {
        self.listeners.get(&peer).is_none_or(|listener| now - listener.met_at < NEW_FOR)
    }

    /// Counts a NAK against its sender.
    pub fn charge_nak(&mut self, now: Instant, peer: SocketAddrV4) -> &mut Allowance {
        let others = self.size().saturating_sub(1) as u32;
        let Some(listener) = self.listeners.get_mut(&peer) else { return &mut self.strangers };
        listener.naks += 1;
        let allowance = &mut listener.allowance;
        allowance.may_vote = now >= allowance.votes_again_at;
        if allowance.may_vote {
            allowance.votes_again_at = now + ms(1) * others;
        }
        allowance
    }

    pub fn size(&self) -> usize {
        self.listeners.len()
    }

    pub fn listeners(&self) -> impl Iterator<Item = (SocketAddrV4, &Listener)> {
        self.listeners.iter().map(|(address, listener)| (*address, listener))
    }

    /// Every listener, and some that have fallen silent.
    pub fn states(&self, now: Instant) -> impl Iterator<Item = ListenerState> {
        let absent = self.absent.iter().map(|(address, listener)| (*address, listener));
        self.listeners().chain(absent).map(move |(address, listener)| listener.state(address, now))
    }

    /// The median, so that it follows the many and not the worst.
    pub fn typical_loss_ppm(&self) -> u32 {
        self.typical_loss_ppm
    }

    /// As of the last census.
    pub fn of_lane(&self, group: Group) -> LaneAudience {
        // When the table is full, any lane may have a listener that it does not show.
        let unseen = LaneAudience { listeners: u16::from(self.size() == MAX_LISTENERS), ..Default::default() };
        self.lanes.get(&group).copied().unwrap_or(unseen)
    }

    /// Forgets those who have stopped reporting, and counts the rest.
    pub fn take_census(&mut self, now: Instant) {
        self.absent.retain(|(peer, it)| now - it.heard_at < ABSENT_FOR && !self.listeners.contains_key(peer));
        self.absent.extend(self.listeners.extract_if(.., |_, listener| now - listener.heard_at >= FORGET_AFTER));
        self.absent.drain(..self.absent.len().saturating_sub(MAX_ABSENT));
        self.typical_loss_ppm = median(self.listeners.values().map(|listener| listener.report.loss_ppm));
        let typical_groups = median(self.listeners.values().map(|listener| listener.report.groups));
        let cap = LOSS_CAP_PPM.max(self.typical_loss_ppm.saturating_mul(3));
        let is_trouble_typical = median(self.listeners.values().map(|listener| listener.report.is_struggling));
        let typical_loss = f64::from(self.typical_loss_ppm) / 1e6;
        let unheard = LaneAudience { typical_groups, typical_loss, ..Default::default() };
        self.lanes.clear();
        for Listener { report, lanes, .. } in self.listeners.values() {
            let is_left_out = report.is_struggling && !is_trouble_typical;
            let loss = if is_left_out { 0.0 } else { f64::from(report.loss_ppm.min(cap)) / 1e6 };
            let distance = (report.round_trip.as_secs_f64() * 1000.0).clamp(1.0, 8.0);
            for &group in lanes {
                let lane = self.lanes.entry(group).or_insert(unheard);
                (lane.listeners, lane.losers) = (lane.listeners.saturating_add(1), lane.losers + loss);
                lane.weighted_losers += loss * distance;
            }
        }
    }
}

fn median<T: Ord + Copy + Default>(values: impl Iterator<Item = T>) -> T {
    let mut values: Vec<_> = values.collect();
    let middle = values.len() / 2;
    if values.is_empty() { T::default() } else { *values.select_nth_unstable(middle).1 }
}
