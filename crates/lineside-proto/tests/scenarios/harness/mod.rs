//! Publishers and subscribers on a toy network. Time jumps from one deadline or arrival to the next.
//!
//! Whatever a test asserts, every run also checks that no process spins, and what `story` says of every event.

pub mod model;
mod network;
mod process;
mod router;
mod screen;
pub mod siege;
mod story;

use std::ops::RangeInclusive;
use std::time::Duration;

use lineside_proto::{Destination, Error, Group, Instant, Membership, Publisher, Settings, Subscriber, SubscriptionId};

use self::network::Network;
pub use self::network::{Datagram, Fate, Node};
use self::process::{Process, Role};
pub use self::router::{FAR, Router};
pub use self::screen::{Screen, Sign};
use self::story::Ledger;
pub use self::story::{Told, count_expired};

pub const fn ms(millis: u64) -> Duration {
    Duration::from_millis(millis)
}

/// The rewind of a subscription that wants no history.
pub const NOW: Duration = Duration::ZERO;

/// The open notice for the topics of a life that were never named, as it stands in a story.
pub const fn unnamed(life: Node) -> Told {
    Told::GoneFrom(life, 1)
}

/// More steps than any honest burst needs at one instant.
const SPIN: u32 = 10_000;

/// Messages that are published at a steady rate while the bus runs.
struct Traffic {
    publisher: Node,
    topic: String,
    bytes: usize,
    every: Duration,
    next_at: Duration,
}

pub struct Bus {
    /// For the processes that start next.
    pub settings: Settings,
    /// What their wall clock read when the bus began.
    pub wall_clock: Duration,
    /// When their host booted.
    pub booted_at: Duration,
    pub net: Network,
    /// Whether publishers check the ports of silent ones, as the library's do, and the hosts of crashed ones refuse that.
    pub checks_ports: bool,
    crashed: Vec<Node>,
    now: Duration,
    seed: u64,
    processes: Vec<Process>,
    traffic: Vec<Traffic>,
    ledger: Ledger,
}

impl Bus {
    pub fn new() -> Self {
        Self::seeded(0)
    }

    pub fn seeded(seed: u64) -> Self {
        let seed = lineside_seeds::drawn(seed);
        Self {
            settings: Settings::default(),
            wall_clock: Duration::from_secs(1_800_000_000),
            booted_at: Duration::ZERO,
            net: Network::new(seed),
            checks_ports: false,
            crashed: Vec::new(),
            now: Duration::ZERO,
            seed,
            processes: Vec::new(),
            traffic: Vec::new(),
            ledger: Ledger::default(),
        }
    }

    /// A bus on which a publisher named "feed" and a subscriber to everything have found each other and topic "a".
    pub fn pair() -> (Self, Node, Node) {
        Self::new().with_pair()
    }

    pub fn with_pair(mut self) -> (Self, Node, Node) {
        let (feed, desk) = (self.start_publisher("feed"), self.start_subscriber(">"));
        self.declare(feed, "a", &["a"]);
        self.run(ms(250));
        (self, feed, desk)
    }

    /// A bus whose publishers are gone half a second after they close.
    pub fn closing_briefly() -> Self {
        let mut bus = Self::new();
        bus.settings.close_linger = Some(ms(500));
        bus
    }

    pub fn now(&self) -> Duration {
        self.now
    }

    pub fn start_publisher(&mut self, name: &str) -> Node {
        self.start(|settings, seed, now| Role::Publisher(Publisher::new(settings, name, seed, now).unwrap().into()))
    }

    pub fn start_subscriber(&mut self, pattern: &str) -> Node {
        let node = self.start(|settings, seed, now| {
            Role::Subscriber(Subscriber::new(settings, seed, now).unwrap().into(), Box::default())
        });
        self.subscribe(node, pattern, NOW);
        node
    }

    /// The state machine and the time by its own clock, for calls that the bus has no shorthand for.
    pub fn publisher(&mut self, node: Node) -> (&mut Publisher, Instant) {
        let process = &mut self.processes[node.0];
        let now = process.clock(self.now);
        let Role::Publisher(publisher) = &mut process.role else { panic!("{node:?} is not a publisher") };
        (publisher, now)
    }

    pub fn subscriber(&mut self, node: Node) -> (&mut Subscriber, Instant) {
        let process = &mut self.processes[node.0];
        let now = process.clock(self.now);
        let Role::Subscriber(subscriber, _) = &mut process.role else { panic!("{node:?} is not a subscriber") };
        (subscriber, now)
    }

    pub fn subscribe(&mut self, node: Node, pattern: &str, rewind: Duration) -> SubscriptionId {
        if let (Role::Subscriber(_, story), false) = (&mut self.processes[node.0].role, rewind.is_zero()) {
            story.note_rewind();
        }
        let (subscriber, now) = self.subscriber(node);
        subscriber.subscribe(now, pattern, rewind).unwrap()
    }

    pub fn unsubscribe(&mut self, node: Node, id: SubscriptionId) {
        let (subscriber, now) = self.subscriber(node);
        assert!(subscriber.unsubscribe(now, id));
    }

    pub fn declare(&mut self, node: Node, stream: &str, topics: &[&str]) {
        let (publisher, now) = self.publisher(node);
        publisher.declare_stream(now, stream, topics).unwrap();
        topics.iter().for_each(|topic| self.ledger.declare(node, stream, topic));
    }

    /// Publishes a message of this size, declaring its topic if need be, and returns its number.
    pub fn try_publish(&mut self, node: Node, topic: &str, bytes: usize) -> Result<u64, Error> {
        let payload = self.ledger.next_payload(node, topic, bytes);
        let (publisher, now) = self.publisher(node);
        let id = publisher.declare(now, topic)?;
        let seq = publisher.publish(now, id, &payload)?.0;
        assert_eq!(seq, self.ledger.record(node, topic, bytes), "numbers run from 1 without a gap");
        Ok(seq)
    }

    /// Publishes so many small messages at once.
    pub fn publish(&mut self, node: Node, topic: &str, count: usize) {
        (0..count).for_each(|_| _ = self.try_publish(node, topic, 100).unwrap());
    }

    /// From now on, publishes a message each `every`, the first after that long.
    pub fn keep_publishing(&mut self, publisher: Node, topic: &str, bytes: usize, every: Duration) {
        self.traffic.push(Traffic { publisher, topic: topic.to_owned(), bytes, every, next_at: self.now + every });
    }

    pub fn stop_publishing(&mut self) {
        self.traffic.clear();
    }

    /// Everything published on a stream so far.
    pub fn published(&self, node: Node, stream: &str) -> RangeInclusive<u64> {
        1..=self.ledger.newest(node, stream)
    }

    /// Closes a publisher, which exits when it is finished.
    pub fn close(&mut self, node: Node) {
        self.traffic.retain(|traffic| traffic.publisher != node);
        self.publisher(node).0.close();
    }

    pub fn crash(&mut self, node: Node) {
        self.traffic.retain(|traffic| traffic.publisher != node);
        self.pause(node);
        self.crashed.push(node);
    }

    /// Stops a process. Its socket fills and then overflows, and it publishes nothing.
    pub fn pause(&mut self, node: Node) {
        self.processes[node.0].is_running = false;
    }

    pub fn resume(&mut self, node: Node) {
        self.processes[node.0].is_running = true;
    }

    /// As with the default `socket_buffer_bytes`, if the kernel grants it.
    pub fn enlarge_socket(&mut self, node: Node) {
        self.size_socket(node, 10_000);
    }

    pub fn size_socket(&mut self, node: Node, datagrams: usize) {
        self.processes[node.0].socket_datagrams = datagrams;
    }

    pub fn take_trains(&mut self, node: Node) {
        self.processes[node.0].takes_trains = true;
    }

    /// Makes a process's clock gain so many parts in a million.
    pub fn set_drift(&mut self, node: Node, parts_per_million: i64) {
        self.processes[node.0].set_drift(self.now, parts_per_million);
    }

    /// Lets notices follow the closes that a subscriber has had so far, as it may yet find that its clock stood still.
    pub fn expect_late_notices(&mut self, node: Node) {
        if let Role::Subscriber(_, story) = &mut self.processes[node.0].role {
            story.note_rewind();
        }
    }

    /// All that a subscriber has been told, with runs of consecutive messages joined.
    pub fn story(&self, node: Node) -> Vec<Told> {
        self.processes[node.0].story().about(|_, _| true)
    }

    /// The same, without the notice that a life gets once it has been heard for a window and has not answered.
    pub fn story_beside_overdue(&self, node: Node, life: Node) -> Vec<Told> {
        let story = self.story(node).into_iter().filter(|it| *it != Told::OverdueFrom(life, 1));
        story.collect()
    }

    /// The part of that which concerns one life.
    pub fn story_of(&self, node: Node, life: Node) -> Vec<Told> {
        self.processes[node.0].story().about(|from, _| from == life)
    }

    pub fn screen(&self, node: Node) -> &Screen {
        &self.processes[node.0].story().screen
    }

    /// Makes a subscriber's application spend this long on each message, and gives it a socket that never overflows.
    pub fn slow_down(&mut self, node: Node, time_per_message: Duration) {
        self.processes[node.0].time_per_message = time_per_message;
    }

    /// The same, but its process has no time left to read on meanwhile.
    pub fn starve(&mut self, node: Node, time_per_message: Duration) {
        self.slow_down(node, time_per_message);
        self.processes[node.0].is_starved = true;
    }

    /// A publisher's own link takes so many datagrams a second, and it waits for that as the library does.
    pub fn narrow_own_link(&mut self, node: Node, datagrams_per_second: u32) {
        let process = &mut self.processes[node.0];
        (process.flight_datagrams, process.is_starved) =
            ((process::FLIGHT * datagrams_per_second).as_secs() as usize, true);
    }

    /// Makes a subscriber's application stop taking events, or begin again. Its process runs on.
    pub fn set_away(&mut self, node: Node, is_away: bool) {
        self.processes[node.0].is_away = is_away;
    }

    /// Makes a subscriber's application poll until a batch is empty, and then sleep. Its sockets have the stock size.
    pub fn sleep_when_empty(&mut self, node: Node, sleep: Duration) {
        self.processes[node.0].sleep = sleep;
    }

    /// The longest poll of such an application, and all that it has slept.
    pub fn polls_and_sleep(&self, node: Node) -> (Duration, Duration) {
        (self.processes[node.0].longest_poll, self.processes[node.0].slept)
    }

    pub fn largest_turn_bytes(&self, node: Node) -> u64 {
        self.processes[node.0].largest_turn_bytes
    }

    /// The messages and losses of one stream.
    pub fn account(&self, node: Node, publisher: Node, stream: &str) -> Vec<Told> {
        self.processes[node.0].story().about(|from, about| from == publisher && about == Some(stream))
    }

    /// The account of a stream that has lagged by over a window once. Checks that it had the open notice for that, in
    /// its place, and returns the rest.
    #[track_caller]
    pub fn account_beside_overdue(&self, node: Node, publisher: Node, stream: &str) -> Vec<Told> {
        use Told::{Expired, Got, OverdueFrom};
        let mut account = self.account(node, publisher, stream);
        let place = account.iter().position(|it| matches!(it, OverdueFrom(..))).expect("it has no open notice");
        let OverdueFrom(_, first) = account.remove(place) else { unreachable!() };
        let (before, after) = account.split_at_mut(place);
        assert!(before.last().is_none_or(|it| matches!(it, Got(_, run) | Expired(_, run) if run.end() + 1 == first)));
        if let (Some(Got(_, run)), Some(Got(_, more))) | (Some(Expired(_, run)), Some(Expired(_, more))) =
            (before.last_mut(), after.first())
            && *more.start() == first
        {
            *run = *run.start()..=*more.end();
            account.remove(place);
        }
        account
    }

    /// Every message came, but some of them over a window late.
    #[track_caller]
    pub fn assert_got_all_overdue(&self, node: Node, publisher: Node, stream: &str) {
        let all = Told::Got(publisher, self.published(publisher, stream));
        assert_eq!(self.account_beside_overdue(node, publisher, stream), [all]);
    }

    /// A stream may have the open notice only if a message took over a window, and must if one took a second more.
    #[track_caller]
    pub fn assert_got_all_overdue_if_late(&self, node: Node, publisher: Node, stream: &str) {
        let latency = self.processes[node.0].story().worst_latencies[&(publisher, stream.to_owned())];
        if self.account(node, publisher, stream).iter().any(|it| matches!(it, Told::OverdueFrom(..))) {
            assert!(latency > self.settings.window, "{stream} is called overdue, and took only {latency:?}");
            self.assert_got_all_overdue(node, publisher, stream);
        } else {
            assert!(latency < self.settings.window + ms(1000), "{stream} took {latency:?}, with no notice");
            self.assert_got_all(node, publisher, stream);
        }
    }

    /// The longest that any message took from its publisher's call to this subscriber's application.
    pub fn worst_latency(&self, node: Node) -> Duration {
        self.processes[node.0].story().worst_latency
    }

    #[track_caller]
    pub fn assert_got_all(&self, node: Node, publisher: Node, stream: &str) {
        assert_eq!(self.account(node, publisher, stream), [Told::Got(publisher, self.published(publisher, stream))]);
    }

    /// The messages that have been delivered or named in a notice, which must run from the first without a gap.
    #[track_caller]
    pub fn settled(&self, node: Node, publisher: Node, stream: &str) -> RangeInclusive<u64> {
        let (account, mut last) = (self.account(node, publisher, stream), 0);
        for told in &account {
            match told {
                Told::Got(_, range)
                | Told::Expired(_, range)
                | Told::Gone(_, range)
                | Told::TooOld(_, range)
                | Told::Refused(_, range)
                    if *range.start() == last + 1 =>
                {
                    last = *range.end();
                }
                Told::GoneFrom(_, first) | Told::RefusedFrom(_, first) | Told::OverdueFrom(_, first)
                    if *first == last + 1 => {}
                _ => panic!("a silent gap after {last} of {stream} at {node:?}: {account:?}"),
            }
        }
        1..=last
    }

    pub fn run(&mut self, time: Duration) {
        let (end, mut steps_now) = (self.now + time, 0);
        loop {
            self.step();
            let wakes = self.processes.iter().filter_map(|process| process.wake_at(self.now));
            let next = wakes.chain(self.traffic.iter().map(|it| it.next_at)).chain(self.net.next_arrival()).min();
            let next = next.unwrap_or(Duration::MAX);
            steps_now = if next > self.now { 0 } else { steps_now + 1 };
            assert!(steps_now < SPIN, "a deadline stays due at {:?}, and nothing comes of it", self.now);
            self.now = next.clamp(self.now, end);
            self.ledger.now = self.now;
            if next > end {
                return;
            }
        }
    }

    fn start(&mut self, role: impl FnOnce(Settings, [u8; 32], Instant) -> Role) -> Node {
        let node = self.net.add_node();
        let mut seed = [0; 32];
        seed[..16].copy_from_slice(&(u128::from(self.seed) << 64 | node.0 as u128).to_le_bytes());
        let boot_clock =
            Some(((self.booted_at.as_micros() as u64) << 8 | u64::from(self.net.host), self.now - self.booted_at));
        let settings =
            |now| Settings { wall_clock: (now, self.wall_clock + self.now), boot_clock, ..self.settings.clone() };
        let process = Process::new(node, self.now, &self.settings, |now| role(settings(now), seed, now));
        if let Role::Publisher(publisher) = &process.role {
            self.ledger.add_epoch(publisher.epoch(), node);
            let group = if self.net.has_igmp_v2 { self.settings.publishers_group() } else { Group::CONTROL };
            self.net.change_membership(node, Membership::Join(group));
        }
        self.processes.push(process);
        node
    }

    fn step(&mut self) {
        for index in 0..self.traffic.len() {
            let traffic = &mut self.traffic[index];
            if traffic.next_at <= self.now {
                traffic.next_at += traffic.every;
                let (node, topic, bytes) = (traffic.publisher, traffic.topic.clone(), traffic.bytes);
                if self.processes[node.0].is_running {
                    self.try_publish(node, &topic, bytes).unwrap();
                }
            }
        }
        while let Some(datagram) = self.net.arrival(self.now) {
            self.processes[datagram.to.0].enqueue(self.now, datagram);
        }
        self.processes.iter_mut().for_each(|process| process.run(self.now, &mut self.net, &self.ledger));
        if self.checks_ports {
            self.check_ports();
        }
    }

    fn check_ports(&mut self) {
        for process in self.processes.iter_mut().filter(|it| it.is_running) {
            let (now, from, mut buffer) = (process.clock(self.now), process.node, [0; 256]);
            let Role::Publisher(publisher) = &mut process.role else { continue };
            while let Some(check) = publisher.poll_port_check(now, &mut buffer) {
                let dead = self.crashed.iter().find(|it| check.to == Destination::Peer(it.address()));
                if let Some(dead) = dead.filter(|&&to| self.net.lets_through(from, to, &buffer[..check.len])) {
                    publisher.hear_closed_port(now, dead.address());
                }
            }
        }
    }
}
