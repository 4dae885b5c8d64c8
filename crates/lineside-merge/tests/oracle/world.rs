//! A source, hosts that run members, desks, and the network between them. Scenarios decide what fails.

use std::collections::{BTreeMap, HashMap};

use fastrand::Rng;
use lineside_merge::{Kind, MemberId, Position};
use lineside_oracle::{Entry, Source, Tick, Verdict};

use crate::desk::{Desk, Sender};
use crate::member::{Member, Packet, Question};
use crate::source::{MESSAGE, NAMES, SCALE, SKEW, WINDOW, kind_of};
use crate::transport::ALWAYS_ALLOWED;

/// A round trip on a sound network is far shorter than a tick.
pub const QUICK_ROUND_TRIPS: usize = 10;

/// How a host's members behave.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Health {
    Sound,
    /// The application reads nothing, while the publisher's thread goes on.
    Hung,
    /// The whole process stands still.
    Paused,
    /// The application reads more slowly than the source writes.
    Crawling,
    /// The application misses this many of every ten entries, and knows it.
    Missing(u8),
}

/// What is wrong between a host and a desk.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum LinkFault {
    Cut,
    /// Packets are lost, repeated and reordered.
    Lossy,
    /// Packets take up to one and a half windows.
    Slow,
    /// The desk's questions do not arrive.
    Deaf,
}

pub struct Host {
    pub members: Vec<Member>,
    pub health: Health,
    /// How long after the source its members read an entry.
    pub lag: Tick,
    /// It has the right to one topic. It passes over all others as if they did not exist, and always claims to be level.
    pub is_rogue: bool,
}

enum Flight {
    ToDesk(usize, Sender, Packet),
    ToMember(MemberId, usize, Question),
}

pub struct World {
    pub rng: Rng,
    pub now: Tick,
    pub source: Source,
    pub hosts: Vec<Host>,
    pub desks: Vec<Desk>,
    /// The fault between a host and a desk, and when it ends.
    pub links: HashMap<(usize, usize), (LinkFault, Tick)>,
    /// The chance that a name has an event in a tick, and that an event is a retirement.
    pub rates: [f64; NAMES.len()],
    pub retiring: f64,
    pub has_state: bool,
    /// How many streams fit in a page of a heartbeat or of the catalog.
    pub page_size: usize,
    /// How many round trips over a sound link fit in a tick. With none, each takes one to three ticks.
    pub round_trips: usize,
    members_opened: u64,
    flights: BTreeMap<Tick, Vec<Flight>>,
}

impl World {
    /// A world in which run 1 has just begun, with sound hosts that have yet to open members, and no desks.
    pub fn new(seed: u64, hosts: usize) -> Self {
        let mut rng = Rng::with_seed(seed);
        let host = |_| Host { members: Vec::new(), health: Health::Sound, lag: rng.u64(..=SKEW), is_rogue: false };
        let (hosts, mut source) = ((0..hosts).map(host).collect(), Source::new(SCALE));
        source.add(Position::start_of(1), 0, None);
        let (desks, links, rates, flights) = Default::default();
        let (retiring, has_state, page_size) = (0.0, false, NAMES.len());
        Self {
            rng,
            now: 1,
            source,
            hosts,
            desks,
            links,
            rates,
            retiring,
            has_state,
            page_size,
            round_trips: QUICK_ROUND_TRIPS,
            members_opened: 0,
            flights,
        }
    }

    /// Opens a member so many entries before the present.
    pub fn open(&mut self, host: usize, back: usize) {
        let mut index = (self.source.log.len() - 1).saturating_sub(back);
        index -= usize::from(self.source.log[index].position.number == Position::END);
        self.open_after(host, index);
    }

    pub fn crash(&mut self, host: usize) {
        self.hosts[host].members.clear();
    }

    pub fn close(&mut self, host: usize) {
        self.hosts[host].members.iter_mut().filter(|it| it.closed_at.is_none()).for_each(|it| it.close(self.now));
    }

    pub fn link(&self, host: usize, desk: usize) -> Option<LinkFault> {
        self.links.get(&(host, desk)).filter(|it| self.now < it.1).map(|it| it.0)
    }

    /// Cuts a desk off from every host.
    pub fn cut(&mut self, desk: usize, ticks: Tick) {
        self.links.extend((0..self.hosts.len()).map(|host| ((host, desk), (LinkFault::Cut, self.now + ticks))));
    }

    pub fn add(&mut self, event: Option<(usize, lineside_oracle::Body)>) -> Position {
        let top = self.source.top();
        let step = if event.is_some() { 1 } else { self.rng.u64(1..4) };
        self.source.add(Position::new(top.run, top.number + step), self.now, event);
        self.source.top()
    }

    pub fn run_for(&mut self, ticks: Tick) -> Verdict {
        (0..ticks).try_for_each(|_| self.step())
    }

    pub fn step(&mut self) -> Verdict {
        self.grow_source();
        (0..self.hosts.len()).for_each(|host| self.run_host(host));
        self.deliver();
        (0..self.desks.len()).try_for_each(|desk| self.run_desk(desk))?;
        self.now += 1;
        Ok(())
    }

    /// Stops the source, lets everything settle, and judges the end.
    pub fn finish(&mut self) -> Verdict {
        self.rates = Default::default();
        self.run_for(3 * WINDOW)?;
        let is_listed = |name| self.hosts.iter().flat_map(|host| &host.members).any(|it| it.lists(name));
        self.desks.iter().try_for_each(|desk| desk.finish(&self.source, is_listed))
    }

    fn open_after(&mut self, host: usize, index: usize) {
        self.members_opened += 1;
        let has_state = self.has_state && !self.hosts[host].is_rogue;
        let member = Member::open(MemberId(self.members_opened), &self.source, index, has_state, self.page_size);
        self.hosts[host].members.push(member);
    }

    fn run_desk(&mut self, desk: usize) -> Verdict {
        let mut questions = self.desks[desk].work(self.now)?;
        for _ in 0..self.round_trips {
            let mut is_answered = false;
            for &(id, question) in &questions {
                if let Some((host, index)) = self.running(id).filter(|it| self.link(it.0, desk).is_none()) {
                    for packet in self.hosts[host].members[index].answer(desk, question) {
                        let sender = self.sender(host, index);
                        self.desks[desk].receive(self.now, sender, packet);
                        is_answered = true;
                    }
                }
            }
            if !is_answered {
                break;
            }
            questions = self.desks[desk].work(self.now)?;
        }
        for (id, question) in questions {
            let host = self.hosts.iter().position(|host| host.members.iter().any(|it| it.id == id));
            for delay in host.map(|host| self.delays(host, desk, true)).unwrap_or_default() {
                self.flights.entry(self.now + 1 + delay).or_default().push(Flight::ToMember(id, desk, question));
            }
        }
        self.desks[desk].run_application(&self.source, self.now)
    }

    /// The host and index of a member that is there and not paused.
    fn running(&self, id: MemberId) -> Option<(usize, usize)> {
        let mut hosts = self.hosts.iter().enumerate().filter(|it| it.1.health != Health::Paused);
        hosts.find_map(|(index, host)| Some((index, host.members.iter().position(|it| it.id == id)?)))
    }

    fn sender(&self, host: usize, index: usize) -> Sender {
        let member = &self.hosts[host].members[index];
        Sender { id: member.id, host, run: member.ledger.run() }
    }

    fn grow_source(&mut self) {
        for name in 0..NAMES.len() {
            if self.rng.f64() < self.rates[name] {
                let change = Some([self.rng.u8(..2), if self.rng.u8(..3) == 0 { 0 } else { self.rng.u8(1..) }]);
                let body = if kind_of(name) == Kind::State { change } else { MESSAGE };
                let is_retirement = self.rng.f64() < self.retiring;
                self.add(Some((name, body.filter(|_| !is_retirement))));
            }
        }
    }

    fn run_host(&mut self, host: usize) {
        let (now, health) = (self.now, self.hosts[host].health);
        self.hosts[host].members.retain(|it| it.closed_at.is_none_or(|at| now < at + WINDOW));
        let mut index = 0;
        while index < self.hosts[host].members.len() && health != Health::Paused {
            if health != Health::Hung && self.hosts[host].members[index].closed_at.is_none() {
                self.run_application(host, index);
            }
            for (desk, packet) in self.hosts[host].members[index].finish_snapshots() {
                self.send(host, index, desk, &packet);
            }
            for packet in self.hosts[host].members[index].beat(now) {
                self.multicast(host, index, &packet);
            }
            index += 1;
        }
    }

    fn run_application(&mut self, host: usize, index: usize) {
        let Host { health, lag, is_rogue, .. } = self.hosts[host];
        if !self.hosts[host].members[index].load() {
            return;
        }
        for _ in 0..if health == Health::Crawling { self.rng.usize(..2) } else { 50 } {
            let member = &mut self.hosts[host].members[index];
            let Some(&entry) = self.source.log.get(member.next).filter(|it| it.at + lag <= self.now) else { break };
            if entry.position.run != member.ledger.run() {
                member.close(self.now);
                let next = member.next;
                return self.open_after(host, next);
            }
            let is_missed = matches!(health, Health::Missing(tenths) if self.rng.u8(..10) < tenths);
            if is_missed && entry.position.number != Position::END {
                member.miss(entry);
                continue;
            }
            let event = entry.event.filter(|it| !is_rogue || it.0 == ALWAYS_ALLOWED);
            if let Some(packet) = member.read(self.now, Entry { event, ..entry }) {
                self.multicast(host, index, &packet);
            }
        }
        let member = &mut self.hosts[host].members[index];
        if is_rogue || self.source.log.get(member.next).is_none_or(|it| it.at + SKEW > self.now) {
            member.alive(self.now);
        }
    }

    fn delays(&mut self, host: usize, desk: usize, is_question: bool) -> Vec<Tick> {
        match self.link(host, desk) {
            Some(LinkFault::Deaf) if is_question => Vec::new(),
            None | Some(LinkFault::Deaf) => vec![self.rng.u64(..2)],
            Some(LinkFault::Lossy) => (0..2).map(|_| self.rng.u64(..14)).filter(|&delay| delay < 5).collect(),
            Some(LinkFault::Slow) => vec![self.rng.u64(..WINDOW * 3 / 2)],
            Some(LinkFault::Cut) => Vec::new(),
        }
    }

    fn multicast(&mut self, host: usize, index: usize, packet: &Packet) {
        (0..self.desks.len()).for_each(|desk| self.send(host, index, desk, packet));
    }

    fn send(&mut self, host: usize, index: usize, desk: usize, packet: &Packet) {
        let sender = self.sender(host, index);
        for delay in self.delays(host, desk, false) {
            self.flights.entry(self.now + delay).or_default().push(Flight::ToDesk(desk, sender, packet.clone()));
        }
    }

    fn deliver(&mut self) {
        while let Some(mut flights) = self.flights.remove(&self.now) {
            self.rng.shuffle(&mut flights);
            for flight in flights {
                match flight {
                    Flight::ToDesk(desk, sender, packet) => self.desks[desk].receive(self.now, sender, packet),
                    Flight::ToMember(id, desk, question) => self.answer(id, desk, question),
                }
            }
        }
    }

    fn answer(&mut self, id: MemberId, desk: usize, question: Question) {
        if let Some((host, index)) = self.running(id) {
            for packet in self.hosts[host].members[index].answer(desk, question) {
                self.send(host, index, desk, &packet);
            }
        }
    }
}
