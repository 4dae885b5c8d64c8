//! A seeded world of callers and servers, with every kind of fault, and then a calm in which the right answers are due.
//!
//! Processes are killed, restarted at the same address, paused and cut off. Their clocks differ and drift. Applications
//! are slow, drop requests and give up calls. Members lapse. A server may be far away. The network loses, repeats, delays and reorders, changes
//! callers' addresses as a NAT does, and plays recordings back, from their own sources and from a bystander's.

mod calling;
mod network;
mod serving;

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;

use fastrand::Rng;
use lineside_proto::{Grant, Instant, Rights, Settings};

use self::calling::Calling;
use self::network::Network;
use self::serving::Serving;
use crate::check::{Entry, Expectation, Rule, Verdict, check};

const MS: u64 = 1_000_000;
const TOPICS: [&str; 3] = ["route.north", "route.south", "alarm.ack"];
/// The name that callers with a list do not let publish anything.
const TRAINEE: &str = "trainee";
/// Long enough for pauses and stragglers to end, and for sessions and dead servers to be forgotten.
const SETTLING: u64 = 25_000 * MS;

/// A process's clock and its pauses.
struct Host {
    address: SocketAddrV4,
    offset: u64,
    /// In thousandths of true time.
    rate: u64,
    paused_until: u64,
    /// When it next needs a turn.
    wakes_at: u64,
    /// Each with the true time of its arrival.
    inbox: Vec<(u64, SocketAddrV4, Vec<u8>)>,
}

impl Host {
    fn new(address: SocketAddrV4, rng: &mut Rng) -> Self {
        let rate = [900, 1000, 1100, rng.u64(900..=1100)][rng.usize(..4)];
        Self { address, offset: rng.u64(..1 << 50), rate, paused_until: 0, wakes_at: 0, inbox: Vec::new() }
    }

    fn clock(&self, now: u64) -> Instant {
        Instant::from_nanos(self.offset + now * self.rate / 1000)
    }

    /// The first true time at which the clock reads this.
    fn true_time(&self, reading: Instant) -> u64 {
        reading.as_nanos().saturating_sub(self.offset).saturating_mul(1000).div_ceil(self.rate)
    }

    fn turn_at(&self) -> u64 {
        if self.inbox.is_empty() { self.wakes_at.max(self.paused_until) } else { self.paused_until }
    }
}

/// What every process of a world uses.
struct Shared<'a> {
    now: u64,
    rng: Rng,
    settings: Settings,
    network: Network<'a>,
    record: Vec<Entry>,
    is_calm: bool,
    last_id: u64,
    /// The requests of callers that have a list.
    listed: std::collections::HashSet<u64>,
}

impl Shared<'_> {
    fn seed(&mut self) -> [u8; 32] {
        std::array::from_fn(|_| self.rng.u8(..))
    }

    /// A time of up to so many milliseconds, of which each order of magnitude is as likely as another.
    fn span(&mut self, most_ms: u64) -> u64 {
        (50_000.0 * (most_ms as f64 * 20.0).powf(self.rng.f64())) as u64
    }

    fn size(&mut self) -> usize {
        match self.rng.u8(..40) {
            0 => lineside_request::MAX_REQUEST_BYTES,
            1..4 => self.rng.usize(..20_000),
            _ => self.rng.usize(..300),
        }
    }
}

struct World<'a> {
    shared: Shared<'a>,
    servers: Vec<Serving>,
    callers: Vec<Calling>,
}

/// Runs the world of this seed, and judges it.
pub fn run(seed: u64) -> Verdict {
    let mut world = World::new(seed, &[]);
    let length = world.shared.rng.u64(1000..6000) * MS;
    world.storm(length);
    world.calm();
    let mut verdict = check(&world.shared.record);
    for &(rule, id) in verdict.violations.iter().take(3) {
        eprintln!(
            "world {seed} breaks {rule:?}: {:?}",
            Vec::from_iter(world.shared.record.iter().filter(|it| it.id() == id))
        );
    }
    verdict.violations.extend(world.shared.network.is_amplified().then_some((Rule::NoAmplifier, 0)));
    verdict
}

/// Runs a short world whose datagrams are edited by a script, three bytes to an edit. Only a panic or a hang is a failure.
pub fn run_forged(script: &[u8]) {
    let Some((&seed, edits)) = script.split_first() else { return };
    World::new(seed.into(), edits).storm(700 * MS);
}

fn address(host: usize, port: u16) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, host as u8 + 1), port)
}

fn list() -> Arc<Rights> {
    let mut rights = Rights::default();
    let names = Some(["box", "office", "feed"].map(String::from).into());
    rights.add(">", Grant { names, addresses: None }).expect("the pattern is valid");
    Arc::new(rights)
}

impl<'a> World<'a> {
    fn new(seed: u64, edits: &'a [u8]) -> Self {
        let mut rng = Rng::with_seed(seed);
        let settings = Settings { max_datagram: [480, 1252, 1252, 8972][rng.usize(..4)], ..Settings::default() };
        let names: &[&str] = match rng.u8(..8) {
            0..3 => &["box"],
            3 => &["box", "office"],
            4 => &["box", TRAINEE],
            5 => &["feed/b", "feed/a"],
            6 => &["feed/a", "feed/b", "feed/c"],
            _ => &["feed/a", "feed/b", TRAINEE, "box", "box"],
        };
        let network = Network::new(&mut rng, edits);
        let (record, listed) = Default::default();
        let mut shared = Shared { now: 0, rng, settings, network, record, is_calm: false, last_id: 0, listed };
        let servers = Vec::from_iter(names.iter().enumerate().map(|(n, name)| Serving::new(&mut shared, n, name)));
        let peers = Vec::from_iter(servers.iter().map(|it| it.host.address));
        let hosts = 10..11 + shared.rng.usize(..4);
        let callers = hosts.map(|host| Calling::new(&mut shared, host, &peers)).collect();
        Self { shared, servers, callers }
    }

    fn storm(&mut self, length: u64) {
        let gap_ms = [30, 300, 3000][self.shared.rng.usize(..3)];
        while self.shared.now < length {
            let gap = self.shared.rng.u64(..gap_ms * MS);
            self.run_until(length.min(self.shared.now + gap));
            self.fault();
        }
    }

    fn fault(&mut self) {
        let shared = &mut self.shared;
        let (server, caller) = (shared.rng.usize(..self.servers.len()), shared.rng.usize(..self.callers.len()));
        let (server, caller) = (&mut self.servers[server], &mut self.callers[caller]);
        let until = shared.now + if shared.rng.u8(..20) == 0 { 15_000 * MS } else { shared.span(3000) };
        match shared.rng.u8(..12) {
            0 => server.kill(until),
            1 => server.close(shared, until),
            2 | 3 => server.host.paused_until = until,
            4 => server.stall(until),
            5 => caller.restart(shared),
            6 => caller.host.paused_until = until,
            7 => caller.host.address.set_port(shared.rng.u16(1024..)),
            8 => caller.flood(shared),
            9 => shared.network.cut(*server.host.address.ip(), &mut shared.rng, until),
            10 => shared.network.cut(*caller.host.address.ip(), &mut shared.rng, until),
            _ => shared.network.play_back(shared.now, &mut shared.rng),
        }
    }

    /// Recordings are played once more when every session has ended, and again among the last requests.
    fn calm(&mut self) {
        self.shared.is_calm = true;
        self.run_until(self.shared.now + SETTLING);
        self.shared.network.play_back(self.shared.now, &mut self.shared.rng);
        self.run_until(self.shared.now + 1000 * MS);
        self.shared.network.mend();
        self.run_until(self.shared.now + 5000 * MS);
        // A caller with `peers` learns of new servers in the course of a request.
        for is_judged in [false, true] {
            for topic in TOPICS {
                for caller in &mut self.callers {
                    let id = caller.call(&mut self.shared, topic, 2000 * MS);
                    let outcome = due(&self.servers, topic, caller.has_list);
                    self.shared.record.extend(is_judged.then_some(Entry::Expected { id, outcome }));
                }
            }
            self.run_until(self.shared.now + 2500 * MS);
        }
    }

    fn run_until(&mut self, end: u64) {
        let Self { shared, servers, callers } = self;
        let mut turns_in_an_instant = 0;
        loop {
            let hosts = servers.iter().map(|it| &it.host).chain(callers.iter().map(|it| &it.host));
            let next = hosts.map(Host::turn_at).fold(shared.network.next_arrival(), u64::min).max(shared.now);
            if next > end {
                return shared.now = end;
            }
            turns_in_an_instant = if next == shared.now { turns_in_an_instant + 1 } else { 0 };
            assert!(turns_in_an_instant < 100_000, "a process spins");
            shared.now = next;
            while let Some((from, to, bytes)) = shared.network.arrive(next) {
                let servers = servers.iter_mut().map(|it| (&mut it.host, false));
                for (host, has_joined) in
                    servers.chain(callers.iter_mut().map(|it| (&mut it.host, it.peers.is_empty())))
                {
                    let is_addressed = to.map_or(has_joined, |to| to == host.address);
                    if is_addressed && host.inbox.len() < 2000 && !shared.network.is_deaf(next, *host.address.ip()) {
                        host.inbox.push((next, from, bytes.clone()));
                    }
                }
            }
            servers.iter_mut().filter(|it| it.host.turn_at() <= next).for_each(|it| it.turn(shared));
            callers.iter_mut().filter(|it| it.host.turn_at() <= next).for_each(|it| it.turn(shared));
        }
    }
}

/// The rule for who is asked, as the guide states it.
fn due(servers: &[Serving], topic: &str, has_list: bool) -> Expectation {
    let (forbidden, permitted): (Vec<_>, Vec<_>) =
        servers.iter().filter(|it| it.serves(topic)).partition(|it| has_list && it.name == TRAINEE);
    let level = Vec::from_iter(permitted.iter().filter(|it| it.is_level_in_calm));
    let refusal = |reason: &str| Expectation::NotDelivered(reason.to_owned());
    match level.iter().min_by_key(|it| (std::cmp::Reverse(it.run), it.name)) {
        None if permitted.is_empty() && !forbidden.is_empty() => refusal("forbidden"),
        None => refusal("no_server"),
        Some(first) if permitted.len() == 1 || permitted.iter().all(|it| it.run.is_some()) => {
            Expectation::ReplyFrom(first.epoch)
        }
        Some(_) => refusal("ambiguous"),
    }
}
