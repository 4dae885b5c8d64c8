//! A driver for one state machine, with a socket and a clock of its own.

use std::collections::VecDeque;
use std::time::Duration;

use lineside_proto::{Destination, Instant, Publisher, Repeater, Settings, Subscriber};

use super::network::{Datagram, Network, Node};
use super::story::{Ledger, Story};

/// What the socket of a stopped process holds.
const SOCKET_DATAGRAMS: usize = 256;

/// What each of the two sockets holds under a stock `rmem_max`, if the datagrams are long.
const STOCK_DATAGRAMS: usize = 184;

/// How many datagrams a driver reads before it runs timers.
const BATCH: usize = 64;

const MILLION: u128 = 1_000_000;

pub enum Role {
    Publisher(Box<Publisher>),
    Subscriber(Box<Subscriber>, Box<Story>),
}

pub struct Process {
    pub role: Role,
    pub is_running: bool,
    pub socket_datagrams: usize,
    pub time_per_message: Duration,
    /// If not zero, its application polls with no timeout, and sleeps this long after an empty batch.
    pub sleep: Duration,
    /// Until when the application is asleep, or busy with the last message. Its next poll begins then.
    busy_until: Duration,
    /// Present while such a poll waits: until when.
    waits_until: Option<Duration>,
    pub longest_poll: Duration,
    pub slept: Duration,
    node: Node,
    /// Each with when it came, in the bus's time.
    socket: VecDeque<(Duration, Datagram)>,
    overflowed: u64,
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
            socket_datagrams: SOCKET_DATAGRAMS,
            time_per_message,
            sleep: Duration::ZERO,
            busy_until,
            waits_until: None,
            longest_poll: Duration::ZERO,
            slept: Duration::ZERO,
            node,
            socket,
            overflowed: 0,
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
        if !self.is_running {
            return None;
        }
        let deadline = match &self.role {
            Role::Publisher(publisher) => publisher.next_deadline(),
            Role::Subscriber(subscriber, _) => subscriber.next_deadline(),
        };
        let nanos = ((deadline - self.origin.1).as_nanos() * MILLION).div_ceil(self.ticks_per_million);
        let due_at = self.origin.0 + Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX));
        let due_at = if self.sleep.is_zero() { due_at } else { due_at.min(self.waits_until.unwrap_or(now)) };
        let due_at = if self.socket.is_empty() && !self.has_events() { due_at } else { now };
        Some(due_at.max(self.busy_until))
    }

    fn has_events(&self) -> bool {
        matches!(&self.role, Role::Subscriber(it, _) if it.events(self.origin.1).len() > 0)
    }

    pub fn run(&mut self, bus_time: Duration, net: &mut Network, ledger: &Ledger) {
        if !self.is_running || bus_time < self.busy_until {
            return;
        }
        let (now, polled_at) = (self.clock(bus_time), self.clock(self.busy_until.max(self.origin.0)));
        // As in a real driver, nothing is read until the application has taken every event.
        let reads = if self.has_events() { 0 } else { BATCH };
        let batch = self.socket.drain(..self.socket.len().min(reads));
        match &mut self.role {
            Role::Publisher(publisher) => {
                batch
                    .for_each(|(_, datagram)| publisher.handle_datagram(now, datagram.from.address(), &datagram.bytes));
                // Only when it asks, so that a deadline that comes too late shows as a delay.
                if publisher.next_deadline() <= now {
                    while let Some(sent) = match net.has_igmp_v2 {
                        true => self.repeater.poll_transmit(now, publisher, &mut self.buffer),
                        false => publisher.poll_transmit(now, &mut self.buffer),
                    } {
                        net.send(bus_time, self.node, sent.to, sent.purpose, &self.buffer[..sent.len]);
                    }
                }
                self.is_running = !publisher.is_finished(now);
            }
            Role::Subscriber(subscriber, story) => {
                for (came_at, Datagram { from, bytes, .. }) in batch {
                    subscriber.handle_waiting_datagram(now, bus_time - came_at, from.address(), &bytes);
                }
                subscriber.note_overflow(std::mem::take(&mut self.overflowed));
                if self.socket.is_empty() {
                    subscriber.note_drained(now);
                }
                if subscriber.next_deadline() <= now {
                    while let Some(sent) = subscriber.poll_transmit(now, &mut self.buffer) {
                        assert!(matches!(sent.to, Destination::Peer(_)), "subscribers never multicast");
                        net.send(bus_time, self.node, sent.to, sent.purpose, &self.buffer[..sent.len]);
                    }
                }
                if net.has_igmp_v2 {
                    subscriber.mind_control_group(now);
                }
                while let Some(change) = subscriber.poll_membership() {
                    net.change_membership(self.node, change);
                }
                let at_once = if self.time_per_message.is_zero() { usize::MAX } else { 1 };
                let taken = subscriber.events(now).take(at_once).map(|event| story.take(event, ledger)).count();
                subscriber.consume_events(taken);
                if self.sleep.is_zero() {
                    return self.busy_until = bus_time + self.time_per_message * taken as u32;
                }
                self.longest_poll = self.longest_poll.max(bus_time - self.busy_until);
                self.waits_until = None;
                if taken > 0 {
                    self.busy_until = bus_time;
                } else if self.socket.is_empty() {
                    self.waits_until = Some(self.busy_until + subscriber.patience(polled_at));
                    if self.waits_until.take_if(|until| *until <= bus_time).is_some() {
                        (self.busy_until, self.slept) = (bus_time + self.sleep, self.slept + self.sleep);
                    }
                }
            }
        }
    }
}
