//! A publisher, two subscribers and an observer on a network with no delay, which keeps a tape of what it carries.
//!
//! The limits are small, so that a short script reaches them. Every step checks that nothing spins or grows.
//! The *wide* rig also has keyed state, and its first desk has `peers`, no multicast and a small MTU.

use std::collections::{BTreeSet, VecDeque};
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::observer::Observer;
use lineside_proto::wire::{BASE_DATAGRAM, Body, List, Nak, Packet, Tag};
use lineside_proto::{
    Destination, Group, Instant, Membership, Publisher, Purpose, Settings, Subscriber, SubscriptionId, Transmit,
};
use lineside_state::{Change, Keeper, Pace};

use crate::chorus::Chorus;
use crate::network::{MAX_DATAGRAM, address};
use crate::wide::{LONG_DATAGRAM, STATE_TOPICS, Watcher, digest_after};
use crate::witness::{Witness, payload};

/// Their shadows are as many again.
const GROUPS: u16 = 16;
const HELD_BYTES: usize = 1 << 16;
/// The hold, one largest message being assembled, and the event queue's resting size.
const MAX_DESK_BYTES: usize = 2 * HELD_BYTES + (3 << 20);
const STATE_BYTES: usize = 1 << 16;
const TAPE_LENGTH: usize = 256;
/// More than any burst that the budgets allow at one instant.
const SPIN: u32 = 20_000;
/// A script stops after this many steps, so that the fuzzer keeps its pace.
const FUEL: u32 = 3000;

/// Streams differ in their first letter.
const TOPICS: [(&str, &str); 6] = [("a", "a"), ("b", "b"), ("c", "c.1"), ("c", "c.2"), ("d", "d"), ("e", "e")];
const PATTERNS: [&str; 4] = [">", "a", "c.1", "*"];

#[derive(Clone)]
pub struct Datagram {
    pub from: SocketAddrV4,
    /// A desk, or the publisher.
    pub to: Option<usize>,
    pub purpose: Purpose,
    pub bytes: Vec<u8>,
}

pub struct Desk {
    pub witness: Witness,
    /// Bit 0 says whether the next datagram for it is lost.
    pub losses: u32,
    pub is_cut_off: bool,
    subscriber: Subscriber,
    subscription: SubscriptionId,
    watcher: Option<Watcher>,
    groups: BTreeSet<Group>,
}

pub struct Rig {
    pub desks: [Desk; 2],
    /// Newest first, and with what was lost.
    pub tape: VecDeque<Datagram>,
    pub settings: Settings,
    now: Instant,
    publisher: Publisher,
    /// Only in the wide rig.
    keeper: Option<Keeper>,
    /// At the first desk's address, so that it hears the same lies.
    observer: Observer,
    chorus: Chorus,
    lives: u8,
    published: [u64; 5],
    in_flight: VecDeque<Datagram>,
    fuel: u32,
}

fn settings(max_datagram: usize) -> Settings {
    let (window, close_linger) = (Duration::from_millis(400), Some(Duration::from_millis(60)));
    let (window_bytes, held_bytes) = (1 << 20, HELD_BYTES);
    Settings { groups: GROUPS, max_datagram, window, window_bytes, held_bytes, close_linger, ..Settings::default() }
}

impl Rig {
    /// Everyone has been introduced, and knows of three topics.
    pub fn new(is_wide: bool) -> Self {
        let settings = settings(if is_wide { LONG_DATAGRAM } else { MAX_DATAGRAM });
        let now = Instant::from_nanos(1 << 40);
        let desks = [(100, Pace::Every), (101, Pace::Latest)].map(|(seed, pace)| {
            let mut subscriber = Subscriber::new(settings.clone(), [seed; 32], now).unwrap();
            let subscription = subscriber.subscribe(now, ">", Duration::ZERO).unwrap();
            let (witness, groups) = (Witness::default(), BTreeSet::from([Group::CONTROL]));
            let watcher = is_wide.then(|| Watcher::new(now, &mut subscriber, pace));
            if is_wide && seed == 100 {
                subscriber.set_peers(&[100, 101, 102].map(address));
            }
            Desk { witness, losses: 0, is_cut_off: false, subscriber, subscription, watcher, groups }
        });
        let publisher = Publisher::new(settings.clone(), "feed", [0; 32], now).unwrap();
        let keeper = is_wide.then(|| Keeper::new(STATE_BYTES, settings.window));
        let observer = Observer::new(&settings, [102; 32]).unwrap();
        let (tape, chorus, in_flight) = Default::default();
        let mut rig = Self {
            desks,
            tape,
            settings,
            now,
            publisher,
            keeper,
            observer,
            chorus,
            lives: 0,
            published: [0; 5],
            in_flight,
            fuel: FUEL,
        };
        (0..3).for_each(|topic| rig.publish(topic, 10));
        rig.run(Duration::from_millis(70));
        rig.join_in(Purpose::Control, 0, 0);
        rig.run(Duration::ZERO);
        rig
    }

    pub fn has_fuel(&self) -> bool {
        self.fuel > 0
    }

    pub fn publish(&mut self, topic: u8, len: usize) {
        self.fuel = self.fuel.saturating_sub(1 + (len / MAX_DATAGRAM) as u32);
        if let Some(keeper) = self.keeper.as_mut().filter(|_| topic >= 128) {
            let (key, value, mut put) = ((topic / 4 % 8).to_string(), vec![topic; len], Vec::new());
            Change { key: &key, value: (len > 0).then_some(&value) }.write(&mut put);
            let id =
                keeper.declare(self.now, &mut self.publisher, STATE_TOPICS[usize::from(topic) % STATE_TOPICS.len()]);
            _ = id.and_then(|id| keeper.change((self.now, self.now), &mut self.publisher, id, &put));
            return self.publisher.mark_complete();
        }
        let (stream, topic) = TOPICS[usize::from(topic) % TOPICS.len()];
        let Ok(ids) = self.publisher.declare_stream(self.now, stream, &[topic]) else { return };
        let newest = &mut self.published[usize::from(stream.as_bytes()[0] - b'a')];
        let message = payload(self.publisher.epoch(), stream, *newest + 1, len);
        *newest += u64::from(self.publisher.publish(self.now, ids[0], &message).is_ok());
    }

    pub fn flush(&mut self) {
        self.publisher.flush();
    }

    pub fn close(&mut self) {
        self.publisher.close();
    }

    pub fn restart(&mut self) {
        (self.lives, self.published) = ((self.lives + 1).min(99), [0; 5]);
        self.fuel = if self.lives == 99 { 0 } else { self.fuel };
        self.publisher = Publisher::new(self.settings.clone(), "feed", [self.lives; 32], self.now).unwrap();
        self.keeper = self.keeper.take().map(|_| Keeper::new(STATE_BYTES, self.settings.window));
    }

    pub fn resubscribe(&mut self, desk: usize, pattern: u8, rewind: Duration) {
        if let (Desk { watcher: Some(watcher), subscriber, .. }, 128..) = (&mut self.desks[desk], pattern) {
            return watcher.watch_again(self.now, subscriber, pattern);
        }
        let (desk, pattern) = (&mut self.desks[desk], PATTERNS[usize::from(pattern) % PATTERNS.len()]);
        desk.subscriber.unsubscribe(self.now, desk.subscription);
        desk.subscription = desk.subscriber.subscribe(self.now, pattern, rewind).unwrap();
        desk.witness.has_resubscribed = true;
    }

    /// Has the chorus repeat a recent request of the second desk's.
    pub fn join_in(&mut self, purpose: Purpose, age: usize, loss_ppm: u32) {
        let mut requests = self.tape.iter().filter(|it| it.from == address(1) && it.purpose == purpose);
        let Some(request) = requests.nth(age) else { return };
        for (from, bytes) in self.chorus.repeat(&request.bytes, loss_ppm) {
            self.deliver(&Datagram { from, to: None, purpose, bytes });
        }
    }

    /// Has the chorus ask for the last two packets, as desks behind a full link would. That brings parity.
    pub fn miss_the_last_packets(&mut self) {
        let last = self.tape.iter().rev().find_map(|it| match Packet::parse(&it.bytes) {
            Ok(Packet { epoch, body: Body::Data(data) }) => Some((epoch, data.lane)),
            _ => None,
        });
        let Some((epoch, lane)) = last else { return };
        for number in [lane.number - 1, lane.number] {
            let nak = Nak {
                token: Tag::default(),
                group: lane.group,
                echo: lane.sent_at,
                is_repeat: false,
                can_decode: true,
                is_of_outage: false,
                is_scout: false,
                is_clear: false,
                answer_time: Duration::ZERO,
                is_stalled: false,
                missing: List::default(),
            };
            let mut request = [0; 64];
            let mut writer = Body::Nak(nak).start(epoch, &mut request);
            writer.put(&number);
            let len = writer.finish();
            for (from, bytes) in self.chorus.repeat(&request[..len], 0) {
                self.deliver(&Datagram { from, to: None, purpose: Purpose::Nak, bytes });
            }
        }
    }

    /// Stops every process for a while.
    pub fn freeze(&mut self, time: Duration) {
        self.now += time;
    }

    pub fn deliver(&mut self, datagram: &Datagram) {
        self.fuel = self.fuel.saturating_sub(1);
        let Some(desk) = datagram.to else {
            return self.publisher.handle_datagram(self.now, datagram.from, &datagram.bytes);
        };
        if desk == 0 {
            self.observer.handle_datagram(self.now, datagram.from, &datagram.bytes);
        }
        self.desks[desk].subscriber.handle_datagram(self.now, datagram.from, &datagram.bytes);
        self.desks[desk].tend(self.now);
    }

    pub fn run(&mut self, time: Duration) {
        let (end, mut idle_steps) = (self.now + time, 0);
        while self.has_fuel() {
            self.fuel -= 1;
            self.collect();
            idle_steps = if self.in_flight.is_empty() { idle_steps + 1 } else { 0 };
            assert!(idle_steps < 100, "a deadline stays due, and nothing comes of it");
            while let Some(datagram) = self.in_flight.pop_front() {
                if !datagram.to.is_some_and(|desk| self.desks[desk].loses_next()) {
                    self.deliver(&datagram);
                }
                let digest = self.is_narrowed(datagram.to).then(|| digest_after(&datagram.bytes)).flatten();
                digest.into_iter().for_each(|bytes| self.tape.push_front(Datagram { bytes, ..datagram }));
                self.tape.truncate(TAPE_LENGTH - 1);
                self.tape.push_front(datagram);
            }
            let deadlines = self.desks.iter().map(|desk| desk.subscriber.next_deadline());
            let next = deadlines.fold(self.publisher.next_deadline(), Instant::min);
            if next > self.now {
                (self.now, idle_steps) = (next.min(end), 0);
            }
            if next > end {
                return;
            }
        }
    }

    /// Whether this is the desk without multicast or long datagrams.
    fn is_narrowed(&self, desk: Option<usize>) -> bool {
        self.keeper.is_some() && desk == Some(0)
    }

    /// Takes whatever anyone has to send.
    fn collect(&mut self) {
        let (mut buffer, mut sent) = (vec![0; self.settings.max_datagram], 0);
        let is_narrowed = [0, 1].map(|desk| self.is_narrowed(Some(desk)));
        self.keeper.iter_mut().for_each(|keeper| _ = keeper.tend(self.now, &mut self.publisher));
        let mut launch = |from, to, transmit: &Transmit, buffer: &[u8]| {
            sent += 1;
            assert!(sent < SPIN, "it never stops sending");
            let (purpose, bytes) = (transmit.purpose, buffer[..transmit.len].to_vec());
            self.in_flight.push_back(Datagram { from, to, purpose, bytes });
        };
        let publisher = address(100 + self.lives);
        while let Some(transmit) = self.publisher.poll_transmit(self.now, &mut buffer) {
            if let Destination::Peer(peer) = transmit.to {
                self.chorus.overhear(peer, &buffer[..transmit.len]);
            }
            for (index, desk) in self.desks.iter().enumerate() {
                let hears = match transmit.to {
                    Destination::Group(group) => desk.groups.contains(&group) && !is_narrowed[index],
                    Destination::Peer(peer) => peer == address(index as u8),
                };
                if hears && !(is_narrowed[index] && transmit.len > BASE_DATAGRAM) {
                    launch(publisher, Some(index), &transmit, &buffer);
                }
            }
        }
        while let Some(transmit) = self.observer.poll_transmit(self.now, &mut buffer) {
            launch(address(0), None, &transmit, &buffer);
        }
        for (index, desk) in self.desks.iter_mut().enumerate() {
            while let Some(transmit) = desk.subscriber.poll_transmit(self.now, &mut buffer) {
                launch(address(index as u8), None, &transmit, &buffer);
            }
            desk.tend(self.now);
        }
    }
}

impl Desk {
    fn loses_next(&mut self) -> bool {
        let is_lost = self.is_cut_off || self.losses & 1 == 1;
        self.losses >>= 1;
        is_lost
    }

    fn tend(&mut self, now: Instant) {
        self.subscriber.note_drained(now);
        while let Some(change) = self.subscriber.poll_membership() {
            match change {
                Membership::Join(group) => self.groups.insert(group),
                Membership::Leave(group) | Membership::StepOut(group) => self.groups.remove(&group),
                Membership::Remind(..) => false,
                Membership::JoinSource(..) | Membership::LeaveSource(..) => unreachable!("the bus is for any source"),
            };
        }
        assert!(self.groups.last().is_some_and(|group| group.0 < 2 * GROUPS), "{:?} is outside the bus", self.groups);
        let is_plain =
            |event: &_| !self.watcher.as_mut().is_some_and(|watcher| watcher.takes(now, &self.subscriber, *event));
        self.subscriber.events(now).filter(is_plain).for_each(|event| self.witness.see(event));
        self.subscriber.consume_events(usize::MAX);
        self.watcher.iter_mut().for_each(|watcher| watcher.tend(now, &mut self.subscriber));
        assert!(self.subscriber.memory_bytes() < MAX_DESK_BYTES);
    }
}
