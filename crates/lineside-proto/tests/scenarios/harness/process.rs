//! A driver for one state machine, with a socket and a clock of its own.

use std::collections::VecDeque;
use std::convert::Infallible;
use std::time::Duration;

use lineside_proto::wire::{Body, Data};
use lineside_proto::{
    Destination, Instant, Membership, Place, Publisher, Read, Received, Repeater, STANDBY_AFTER, Settings,
    SharedBuffer, Sockets, Subscriber,
};

use super::network::{Datagram, Network, Node};
use super::story::{Ledger, Story};

/// What the socket of a stopped process holds.
const SOCKET_DATAGRAMS: usize = 256;

/// What each of the two sockets holds under a stock `rmem_max`, if the datagrams are long.
const STOCK_DATAGRAMS: usize = 184;

/// How many datagrams a driver reads before it runs timers.
const BATCH: usize = 64;

/// How long a publisher waits for a link that it has filled.
pub const FLIGHT: Duration = Duration::from_millis(40);

const MILLION: u128 = 1_000_000;

pub enum Role {
    Publisher(Box<Publisher>),
    Subscriber(Box<Subscriber>, Box<Story>),
}

pub struct Process {
    pub role: Role,
    pub is_running: bool,
    /// Its application takes no events. Unlike a process that is stopped, it goes on running the protocol.
    pub is_away: bool,
    /// Its application takes all the time that it gets, so it reads only when no event waits.
    pub is_starved: bool,
    /// Its kernel joins the datagrams of each group into trains.
    pub takes_trains: bool,
    pub socket_datagrams: usize,
    /// How many datagrams a publisher's own link takes in a flight.
    pub flight_datagrams: usize,
    /// When the present flight ends, and how many it has taken.
    flight: (Duration, usize),
    pub time_per_message: Duration,
    /// If not zero, its application polls with no timeout, and sleeps this long after an empty batch.
    pub sleep: Duration,
    /// Until when the application is asleep, or busy with the last message. Its next poll begins then.
    busy_until: Duration,
    polled_at: Duration,
    pub longest_poll: Duration,
    pub slept: Duration,
    /// The most payload that one turn has delivered.
    pub largest_turn_bytes: u64,
    pub node: Node,
    /// Each with when it came, in the bus's time.
    socket: VecDeque<(Duration, Datagram)>,
    overflowed: u64,
    read_at: Instant,
    repeater: Repeater,
    buffer: Vec<u8>,
    /// Its clock read `.1` at `.0` of the bus's time.
    origin: (Duration, Instant),
    ticks_per_million: u128,
}

impl Process {
    pub fn new(node: Node, now: Duration, settings: &Settings, role: impl FnOnce(Instant) -> Role) -> Self {
        // No two clocks agree. Some start at zero, and a later process often has an earlier one.
        let origin = Instant::default() + Duration::from_secs([86_400, 0, 3600][node.0 % 3]);
        let (role, socket, buffer) = (role(origin), VecDeque::new(), vec![0; settings.max_datagram]);
        let (time_per_message, busy_until) = Default::default();
        Self {
            role,
            is_running: true,
            is_away: false,
            is_starved: false,
            takes_trains: false,
            socket_datagrams: SOCKET_DATAGRAMS,
            flight_datagrams: usize::MAX,
            flight: Default::default(),
            time_per_message,
            sleep: Duration::ZERO,
            busy_until,
            polled_at: now,
            longest_poll: Duration::ZERO,
            slept: Duration::ZERO,
            largest_turn_bytes: 0,
            node,
            socket,
            overflowed: 0,
            read_at: origin,
            repeater: Repeater::new(origin, settings),
            buffer,
            origin: (now, origin),
            ticks_per_million: MILLION,
        }
    }

    pub fn clock(&self, now: Duration) -> Instant {
        let ticks = (now - self.origin.0).as_nanos() * self.ticks_per_million / MILLION;
        self.origin.1 + Duration::from_nanos(ticks as u64)
    }

    pub fn set_drift(&mut self, now: Duration, parts_per_million: i64) {
        self.origin = (now, self.clock(now));
        self.ticks_per_million = MILLION.saturating_add_signed(parts_per_million.into());
    }

    pub fn story(&self) -> &Story {
        let Role::Subscriber(_, story) = &self.role else { panic!("{:?} is not a subscriber", self.node) };
        story
    }

    pub fn enqueue(&mut self, now: Duration, datagram: Datagram) {
        if !self.time_per_message.is_zero() && !datagram.is_multicast {
            // Unicast has a socket of its own, and so overtakes a backlog.
            self.socket.insert(self.socket.iter().take_while(|it| !it.1.is_multicast).count(), (now, datagram));
        } else if self.has_room_for(&datagram) {
            self.socket.push_back((now, datagram));
        } else {
            self.overflowed += 1;
        }
    }

    fn has_room_for(&self, datagram: &Datagram) -> bool {
        if self.sleep.is_zero() || self.socket_datagrams > SOCKET_DATAGRAMS {
            return self.is_running || self.socket.len() < self.socket_datagrams;
        }
        self.socket.iter().filter(|it| it.1.is_multicast == datagram.is_multicast).count() < STOCK_DATAGRAMS
    }

    /// When it next has something to do, in the bus's time.
    pub fn wake_at(&self, now: Duration) -> Option<Duration> {
        let (deadline, has_room) = match &self.role {
            Role::Publisher(publisher) => (publisher.next_deadline(), true),
            Role::Subscriber(subscriber, _) => (subscriber.next_turn(), subscriber.has_room()),
        };
        let nanos = ((deadline - self.origin.1).as_nanos() * MILLION).div_ceil(self.ticks_per_million);
        let due_at = self.origin.0 + Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX));
        let due_at = if has_room && !self.socket.is_empty() { now } else { due_at };
        let polls_at = if self.has_events() || !self.sleep.is_zero() { now } else { due_at };
        let polls_at = if self.is_away { Duration::MAX } else { polls_at.max(self.busy_until) };
        self.is_running.then_some(polls_at.min(due_at.max(self.standby_at())))
    }

    /// As late as the library's thread may take over.
    fn standby_at(&self) -> Duration {
        if self.is_starved { Duration::MAX } else { self.polled_at + 2 * STANDBY_AFTER }
    }

    fn has_events(&self) -> bool {
        matches!(&self.role, Role::Subscriber(it, _) if it.events(self.origin.1).len() > 0)
    }

    pub fn run(&mut self, bus_time: Duration, net: &mut Network, ledger: &Ledger) {
        let is_polling = !self.is_away && bus_time >= self.busy_until;
        if !self.is_running || !(is_polling || bus_time >= self.standby_at()) {
            return;
        }
        let now = self.clock(bus_time);
        match &mut self.role {
            Role::Publisher(publisher) => {
                // Its clock may have stood still meanwhile.
                let away = now - std::mem::replace(&mut self.read_at, now);
                for (came_at, Datagram { from, bytes, .. }) in self.socket.drain(..self.socket.len().min(BATCH)) {
                    publisher.handle_waiting_datagram(now, away.min(bus_time - came_at), from.address(), &bytes);
                }
                // Only when it asks, so that a deadline that comes too late shows as a delay.
                if publisher.next_deadline() <= now {
                    if bus_time >= self.flight.0 {
                        self.flight = (bus_time + FLIGHT, 0);
                    }
                    while let Some(sent) = match net.has_igmp_v2 {
                        true => self.repeater.poll_transmit(now, publisher, &mut self.buffer),
                        false => publisher.poll_transmit(now, &mut self.buffer),
                    } {
                        net.send(bus_time, self.node, sent.to, sent.purpose, &self.buffer[..sent.len]);
                        self.flight.1 += 1;
                        if self.flight.1 == self.flight_datagrams {
                            publisher.note_full_link(now);
                            self.busy_until = bus_time + FLIGHT;
                            break;
                        }
                    }
                }
                self.is_running = !publisher.is_finished(now);
            }
            Role::Subscriber(subscriber, story) => {
                let (node, socket, overflowed, buffer) =
                    (self.node, &mut self.socket, &mut self.overflowed, &mut self.buffer);
                if !self.is_starved || subscriber.events(now).len() == 0 {
                    let before = subscriber.counters().bytes_delivered;
                    let Ok(()) = subscriber.take_turn(&mut Turn {
                        now,
                        bus_time,
                        node,
                        socket,
                        overflowed,
                        buffer,
                        net,
                        takes_trains: self.takes_trains,
                        is_due: false,
                    });
                    let delivered = subscriber.counters().bytes_delivered.saturating_sub(before);
                    self.largest_turn_bytes = self.largest_turn_bytes.max(delivered);
                }
                if !is_polling {
                    return;
                }
                subscriber.check_freshness(now);
                let at_once = if self.time_per_message.is_zero() { usize::MAX } else { 1 };
                let taken = subscriber.events(now).take(at_once).map(|event| story.take(event, ledger)).count();
                subscriber.consume_events(taken);
                self.polled_at = bus_time;
                if self.sleep.is_zero() {
                    return self.busy_until = bus_time + self.time_per_message * taken as u32;
                }
                self.longest_poll = self.longest_poll.max(bus_time - self.busy_until);
                let sleep = if taken == 0 && self.socket.is_empty() { self.sleep } else { Duration::ZERO };
                (self.busy_until, self.slept) = (bus_time + sleep, self.slept + sleep);
            }
        }
    }
}

/// A subscriber's socket at one instant.
struct Turn<'a> {
    now: Instant,
    bus_time: Duration,
    node: Node,
    socket: &'a mut VecDeque<(Duration, Datagram)>,
    overflowed: &'a mut u64,
    buffer: &'a mut [u8],
    net: &'a mut Network,
    takes_trains: bool,
    /// It runs timers only when asked to, so that a deadline that comes too late shows as a delay.
    is_due: bool,
}

impl Turn<'_> {
    /// Reads everything into one buffer, which it lends. As with UDP GRO, the groups come in an order of the kernel's.
    fn receive_trains(&mut self, subscriber: &mut Subscriber) {
        let flow = |(_, datagram): &(Duration, Datagram)| match datagram.body() {
            Body::Data(Data { lane, .. }) | Body::Probe(lane) => Some((datagram.from.0, lane.group)),
            _ => None,
        };
        let mut all = Vec::from_iter(self.socket.drain(..));
        all.sort_by_key(flow);
        let buffer = SharedBuffer::new(all.iter().flat_map(|it| it.1.bytes.iter().copied()).collect());
        let mut rest = &buffer[..];
        for train in all.chunk_by(|a, b| flow(a).is_some() && flow(a) == flow(b)) {
            let waited = self.bus_time - train[train.len() - 1].0;
            let mut read = Read { at: self.now, waited, place: Place::Head, buffer: Some(&buffer) };
            for (_, Datagram { from, bytes, .. }) in train {
                subscriber.handle_read_datagram(&read, from.address(), rest.split_off(..bytes.len()).unwrap());
                read.place = Place::Follower;
            }
        }
    }
}

impl Sockets for Turn<'_> {
    type Error = Infallible;

    fn now(&self) -> Instant {
        self.now
    }

    fn receive(&mut self, subscriber: &mut Subscriber) -> Result<Received, Infallible> {
        if self.takes_trains {
            self.receive_trains(subscriber);
        }
        for (came_at, Datagram { from, bytes, .. }) in self.socket.drain(..self.socket.len().min(BATCH)) {
            subscriber.handle_waiting_datagram(self.now, self.bus_time - came_at, from.address(), &bytes);
        }
        Ok(Received {
            drained_at: self.socket.is_empty().then_some(self.now),
            overflowed: std::mem::take(self.overflowed),
        })
    }

    fn transmit(&mut self, subscriber: &mut Subscriber) -> bool {
        self.is_due |= subscriber.next_deadline() <= self.now;
        let Some(sent) = self.is_due.then(|| subscriber.poll_transmit(self.now, self.buffer)).flatten() else {
            return false;
        };
        assert!(matches!(sent.to, Destination::Peer(_)), "subscribers never multicast");
        self.net.send(self.bus_time, self.node, sent.to, sent.purpose, &self.buffer[..sent.len]);
        true
    }

    fn change(&mut self, membership: Membership) {
        self.net.change_membership(self.node, membership);
    }

    fn shares_memberships(&self) -> bool {
        self.net.has_igmp_v2
    }
}
