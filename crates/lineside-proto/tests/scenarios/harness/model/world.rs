//! The processes of one world, driven as the library drives them, and a record of what each was asked to do.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use lineside_proto::{
    Epoch, Event, Group, Instant, Loss, Membership, Publisher, Settings, Subscriber, SubscriptionId, TopicId, topic,
};
use rand::Rng;
use rand::seq::IndexedRandom;
use rand_chacha::ChaCha8Rng;

use super::judge::Acquaintance;
use super::{NEVER, TOPICS};
use crate::harness::network::Network;
use crate::harness::story::payload;
use crate::harness::{Datagram, Node, ms};

pub struct Sent {
    pub topic: &'static str,
    pub bytes: usize,
    pub at: Duration,
}

pub struct Life {
    pub publisher: Publisher,
    pub name: &'static str,
    pub born: Duration,
    pub closed: Duration,
    pub died: Duration,
    /// It was cut off from its birth until then, so that it answered nobody.
    pub mute_until: Duration,
    /// Only its heartbeats were lost, so a desk that was given its address could find it.
    pub answers_knocks: bool,
    pub streams: BTreeMap<&'static str, Vec<Sent>>,
    pub declared: BTreeMap<&'static str, (Duration, TopicId)>,
}

pub struct Subscription {
    pub id: SubscriptionId,
    pub pattern: &'static str,
    pub since: Duration,
    pub rewind: Duration,
    pub until: Duration,
    /// One of its topics had been told `Behind` when it ended.
    pub ended_behind: bool,
}

pub struct Desk {
    pub subscriber: Subscriber,
    pub subscriptions: Vec<Subscription>,
    pub lives: BTreeMap<usize, Acquaintance>,
    /// When each `Blackout` was told, and its length.
    pub blackouts: Vec<(Duration, Duration)>,
    pub behind: BTreeSet<String>,
    pub time_per_message: Duration,
    /// It polls only this often.
    pub frame: Duration,
    pub busy_until: Duration,
    /// Since when it has been running and quick.
    pub well_since: Duration,
}

pub enum Role {
    Life(Box<Life>),
    Desk(Box<Desk>),
}

pub struct Process {
    pub role: Role,
    pub node: Node,
    pub is_running: bool,
    pub resumed: Duration,
    /// Each with when it came.
    pub socket: VecDeque<(Duration, Datagram)>,
    pub clock: Clock,
}

#[derive(Clone, Copy)]
pub struct Clock {
    /// What it read at the world's zero.
    pub origin: Instant,
    pub ticks_per_million: u128,
}

impl Clock {
    pub fn at(self, time: Duration) -> Instant {
        self.origin + Duration::from_nanos((time.as_nanos() * self.ticks_per_million / 1_000_000) as u64)
    }

    pub fn when(self, reading: Instant) -> Duration {
        let nanos = ((reading - self.origin).as_nanos() * 1_000_000).div_ceil(self.ticks_per_million);
        Duration::from_nanos(nanos.try_into().unwrap_or(u64::MAX))
    }
}

pub struct World {
    pub now: Duration,
    pub seed: u64,
    pub settings: Settings,
    pub net: Network,
    /// When the network was last healed, or never while it has a fault.
    pub calm_since: Duration,
    /// How old the first publishers are when the world begins.
    pub head_start: Duration,
    /// The lives that publish something every millisecond or so, and what chooses it.
    pub busy: Option<(Vec<usize>, ChaCha8Rng)>,
    /// From when until when something was wrong, with one process or with the network.
    pub troubles: Vec<(Duration, Duration, Option<usize>)>,
    /// A desk that never has multicast, and one whose path never takes long datagrams.
    pub remote: Option<usize>,
    pub tunnelled: Option<usize>,
    pub processes: Vec<Process>,
    pub epochs: BTreeMap<Epoch, usize>,
    pub breaches: BTreeMap<&'static str, String>,
    pub spare: Option<Subscriber>,
    pub is_traced: bool,
}

impl World {
    pub fn trace(&self, line: std::fmt::Arguments<'_>) {
        if self.is_traced {
            println!("{:>12.4?} {line}", self.now);
        }
    }

    pub fn breach(&mut self, rule: &'static str, case: String) {
        if !self.breaches.contains_key(rule) {
            self.trace(format_args!("BREACH {rule}: {case}"));
            self.breaches.insert(rule, format!("at {:?}: {case}", self.now));
        }
    }

    pub fn start(&mut self, name: Option<&'static str>) -> usize {
        let (node, index) = (self.net.add_node(), self.processes.len());
        let origin = Instant::default() + self.head_start + Duration::from_secs([86_400, 0, 3600][index % 3]);
        let clock = Clock { origin, ticks_per_million: [999_760, 1_000_240][(index / 3 + self.seed as usize) % 2] };
        let now = clock.at(self.now);
        let mut seed = [0; 32];
        seed[..16].copy_from_slice(&(u128::from(self.seed) << 64 | index as u128).to_le_bytes());
        let role = match name {
            Some(name) => {
                let born_at = if self.now.is_zero() { now - self.head_start } else { now };
                let publisher = Publisher::new(self.settings.clone(), name, seed, born_at).unwrap();
                self.epochs.insert(publisher.epoch(), index);
                self.net.change_membership(node, Membership::Join(Group::CONTROL));
                let (streams, declared) = Default::default();
                let (born, closed, died, mute_until) = (self.now, NEVER, NEVER, Duration::ZERO);
                let answers_knocks = false;
                Role::Life(
                    Life { publisher, name, born, closed, died, mute_until, answers_knocks, streams, declared }.into(),
                )
            }
            None => Role::Desk(Box::new(Desk {
                subscriber: Subscriber::new(self.settings.clone(), seed, now).unwrap(),
                subscriptions: Vec::new(),
                lives: BTreeMap::new(),
                blackouts: Vec::new(),
                behind: BTreeSet::new(),
                time_per_message: Duration::ZERO,
                frame: Duration::ZERO,
                busy_until: Duration::ZERO,
                well_since: self.now,
            })),
        };
        self.trace(format_args!("start {index} {name:?}"));
        self.processes.push(Process {
            role,
            node,
            is_running: true,
            resumed: self.now,
            socket: VecDeque::new(),
            clock,
        });
        index
    }

    pub fn life(&self, index: usize) -> &Life {
        let Role::Life(life) = &self.processes[index].role else { unreachable!() };
        life
    }

    pub fn life_mut(&mut self, index: usize) -> &mut Life {
        let Role::Life(life) = &mut self.processes[index].role else { unreachable!() };
        life
    }

    pub fn desk(&self, index: usize) -> &Desk {
        let Role::Desk(desk) = &self.processes[index].role else { unreachable!() };
        desk
    }

    pub fn desk_mut(&mut self, index: usize) -> &mut Desk {
        let Role::Desk(desk) = &mut self.processes[index].role else { unreachable!() };
        desk
    }

    pub fn declare(&mut self, index: usize, (topic, stream): (&'static str, &'static str)) -> TopicId {
        let (at, now) = (self.now, self.processes[index].clock.at(self.now));
        let life = self.life_mut(index);
        let id = life.publisher.declare_stream(now, stream, &[topic]).unwrap()[0];
        life.declared.entry(topic).or_insert((at, id)).1
    }

    pub fn publish(&mut self, index: usize, (topic, stream): (&'static str, &'static str), bytes: usize, count: usize) {
        if !self.processes[index].is_running {
            return;
        }
        let id = self.declare(index, (topic, stream));
        let (at, now) = (self.now, self.processes[index].clock.at(self.now));
        let (node, life) = (self.processes[index].node, self.life_mut(index));
        let sent = life.streams.entry(stream).or_default();
        for _ in 0..count {
            sent.push(Sent { topic, bytes, at });
            life.publisher.publish(now, id, &payload(node, topic, sent.len() as u64, bytes)).unwrap();
        }
        let last = sent.len();
        self.trace(format_args!("publish {index} {topic} {}..={last} of {bytes}", last + 1 - count));
    }

    pub fn subscribe(&mut self, index: usize, pattern: &'static str, rewind: Duration) {
        self.trace(format_args!("subscribe {index} {pattern} {rewind:?}"));
        let (since, now) = (self.now, self.processes[index].clock.at(self.now));
        let desk = self.desk_mut(index);
        let id = desk.subscriber.subscribe(now, pattern, rewind).unwrap();
        desk.subscriptions.push(Subscription { id, pattern, since, rewind, until: NEVER, ended_behind: false });
    }

    pub fn unsubscribe(&mut self, index: usize, rng: &mut impl Rng) {
        let (at, now) = (self.now, self.processes[index].clock.at(self.now));
        let desk = self.desk_mut(index);
        let live = Vec::from_iter((0..desk.subscriptions.len()).filter(|&it| desk.subscriptions[it].until == NEVER));
        let Some(&which) = live.choose(rng) else { return };
        let ending = &mut desk.subscriptions[which];
        (ending.until, ending.ended_behind) = (at, desk.behind.iter().any(|it| topic::matches(ending.pattern, it)));
        desk.subscriber.unsubscribe(now, desk.subscriptions[which].id);
        let live = Vec::from_iter(desk.subscriptions.iter().filter(|it| it.until == NEVER).map(|it| it.pattern));
        desk.behind.retain(|it| it == Loss::UNNAMED || live.iter().any(|pattern| topic::matches(pattern, it)));
        let pattern = desk.subscriptions[which].pattern;
        self.trace(format_args!("unsubscribe {index} {pattern}"));
    }

    pub fn note_trouble(&mut self, of: Option<usize>, begins: bool, lingers: Duration) {
        if begins {
            return self.troubles.push((self.now, NEVER, of));
        }
        let is_slow = |index: usize| matches!(&self.processes[index].role, Role::Desk(it) if it.well_since == NEVER);
        if of.is_none_or(|index| self.processes[index].is_running && !is_slow(index)) {
            self.troubles.iter_mut().filter(|it| it.2 == of).for_each(|it| it.1 = it.1.min(self.now + lingers));
        }
    }

    pub fn set_running(&mut self, index: usize, is_running: bool) {
        let (now, process) = (self.now, &mut self.processes[index]);
        if std::mem::replace(&mut process.is_running, is_running) != is_running {
            process.resumed = now;
            self.note_trouble(Some(index), !is_running, Duration::ZERO);
            self.trace(format_args!("running {index} {is_running}"));
        }
    }

    fn wake_at(&self, process: &Process) -> Option<Duration> {
        let (deadline, not_before, has_events) = match &process.role {
            Role::Life(it) => (it.publisher.next_deadline(), Duration::ZERO, false),
            Role::Desk(it) => {
                (it.subscriber.next_deadline(), it.busy_until, it.subscriber.events(Instant::default()).len() > 0)
            }
        };
        let due_at = if has_events || !process.socket.is_empty() { self.now } else { process.clock.when(deadline) };
        process.is_running.then_some(due_at.max(not_before))
    }

    pub fn run(&mut self, time: Duration) {
        let (end, Some((lives, mut rng))) = (self.now + time, self.busy.take()) else { return self.idle(time) };
        let is_traced = self.is_traced;
        while self.now < end {
            let (life, topic) = (*lives.choose(&mut rng).unwrap(), TOPICS[rng.random_range(0..6)]);
            self.is_traced = false;
            if self.life(life).closed == NEVER {
                self.publish(life, topic, rng.random_range(80..400), rng.random_range(1..8));
            }
            self.is_traced = is_traced;
            self.idle((end - self.now).min(ms(1)));
        }
        self.busy = Some((lives, rng));
    }

    fn idle(&mut self, time: Duration) {
        let (end, mut steps_now) = (self.now + time, 0);
        loop {
            while let Some(datagram) = self.net.arrival(self.now) {
                let process = self.processes.iter_mut().find(|it| it.node == datagram.to).unwrap();
                // Unicast has a socket of its own.
                if !datagram.is_multicast && matches!(process.role, Role::Desk(_)) {
                    let place = process.socket.iter().take_while(|it| !it.1.is_multicast).count();
                    if place < 256 {
                        process.socket.insert(place, (self.now, datagram));
                    }
                } else if process.socket.len() < 512 {
                    process.socket.push_back((self.now, datagram));
                }
            }
            (0..self.processes.len()).for_each(|index| self.step(index));
            let wakes = self.processes.iter().filter_map(|process| self.wake_at(process));
            let next = wakes.chain(self.net.next_arrival()).min().unwrap_or(NEVER);
            steps_now = if next > self.now { 0 } else { steps_now + 1 };
            assert!(steps_now < 10_000, "a deadline stays due at {:?}", self.now);
            self.now = next.clamp(self.now, end);
            if next > end {
                return;
            }
        }
    }

    fn step(&mut self, index: usize) {
        if self.wake_at(&self.processes[index]).is_none_or(|at| at > self.now) {
            return;
        }
        let (at, process, mut buffer) = (self.now, &mut self.processes[index], [0; 1472]);
        let now = process.clock.at(at);
        let desk = match &mut process.role {
            Role::Desk(desk) => desk,
            Role::Life(life) => {
                process
                    .socket
                    .drain(..)
                    .for_each(|(_, it)| life.publisher.handle_datagram(now, it.from.address(), &it.bytes));
                while let Some(sent) = life.publisher.poll_transmit(now, &mut buffer) {
                    self.net.send(at, process.node, sent.to, sent.purpose, &buffer[..sent.len]);
                }
                if life.publisher.is_finished(now) {
                    (process.is_running, life.died) = (false, at);
                }
                return;
            }
        };
        if desk.subscriber.events(now).len() == 0 {
            let most = if desk.frame.is_zero() { 64 } else { usize::MAX };
            for (came_at, datagram) in process.socket.drain(..process.socket.len().min(most)) {
                // The library's driver knows how long each has waited. Others may not.
                let waited = if self.seed.is_multiple_of(2) { now - process.clock.at(came_at) } else { Duration::ZERO };
                desk.subscriber.handle_waiting_datagram(now, waited, datagram.from.address(), &datagram.bytes);
            }
            if process.socket.is_empty() {
                desk.subscriber.note_drained(now);
            }
            let mut sends = 0..10_000;
            while let Some(sent) = desk.subscriber.poll_transmit(now, &mut buffer) {
                sends.next().expect("requests end");
                self.net.send(at, process.node, sent.to, sent.purpose, &buffer[..sent.len]);
            }
        } else {
            desk.subscriber.check_freshness(now);
        }
        while let Some(change) = desk.subscriber.poll_membership() {
            self.net.change_membership(process.node, change);
        }
        // The subscriber is taken out while its events are judged.
        let spare = self.spare.take().unwrap();
        let mut subscriber = std::mem::replace(&mut desk.subscriber, spare);
        let (time_per_message, frame, mut taken, mut spent) = (desk.time_per_message, desk.frame, 0, Duration::ZERO);
        let mut has_checked = false;
        for event in subscriber.events(now) {
            let is_sign = matches!(
                event,
                Event::Behind(_) | Event::Current(_) | Event::Deaf(_) | Event::Hearing | Event::Blackout(_)
            );
            if !is_sign && !std::mem::replace(&mut has_checked, true) {
                self.check_screen(index);
            }
            self.take(index, event);
            taken += 1;
            if matches!(event, Event::Message(_)) && !time_per_message.is_zero() {
                spent = time_per_message;
                break;
            }
        }
        subscriber.consume_events(taken);
        if subscriber.events(now).len() == 0 {
            self.check_screen(index);
        }
        let desk = self.desk_mut(index);
        desk.busy_until = at + spent + frame;
        self.spare = Some(std::mem::replace(&mut desk.subscriber, subscriber));
    }
}
