//! Members that keep a signal, for stories in which each step is given by hand.

use std::ops::{Deref, DerefMut};

use lineside_proto::{Event, member};
use lineside_state::{Pace, Update};

use crate::bus::Bus;

pub const NORTH: &str = "signal.north";

/// Every member's `alive_within`.
const WITHIN_MS: u64 = 30_000;

pub struct Signals {
    bus: Bus,
    /// The members that keep saying that they are level.
    pub level: Vec<usize>,
    watchers: Vec<usize>,
    /// Each topic that a watcher has been told is in step.
    pub shown: Vec<String>,
}

impl Deref for Signals {
    type Target = Bus;

    fn deref(&self) -> &Bus {
        &self.bus
    }
}

impl DerefMut for Signals {
    fn deref_mut(&mut self) -> &mut Bus {
        &mut self.bus
    }
}

impl Signals {
    pub fn new(seed: u64) -> Self {
        Self { bus: Bus::new(seed), level: Vec::new(), watchers: Vec::new(), shown: Vec::new() }
    }

    /// Starts a level member with no state, in a run and after a number.
    pub fn bare_member(&mut self, name: &str, (run, after): (u64, u64)) -> usize {
        let node = self.bus.start_member(&member::name("feed", name).unwrap(), run, WITHIN_MS);
        let now = self.now();
        self.feed(node).publisher.resume_after(now, after).unwrap();
        self.level.push(node);
        node
    }

    /// The same for one that has loaded this aspect of N17 on each topic.
    pub fn member_of(&mut self, name: &str, position: (u64, u64), topics: &[&str], aspect: &str) -> usize {
        let node = self.bare_member(name, position);
        topics.iter().for_each(|topic| self.change_numbered(node, topic, position.1, "N17", Some(aspect.as_bytes())));
        self.complete(node);
        node
    }

    pub fn member(&mut self, name: &str, position: (u64, u64), aspect: &str) -> usize {
        self.member_of(name, position, &[NORTH], aspect)
    }

    pub fn set(&mut self, nodes: &[usize], number: u64, key: &str, value: &str) {
        nodes.iter().for_each(|&node| self.change_numbered(node, NORTH, number, key, Some(value.as_bytes())));
    }

    pub fn send(&mut self, node: usize, topic: &str, number: u64) {
        let (now, publisher) = (self.now(), &mut self.bus.feed(node).publisher);
        let topic = publisher.declare(now, topic).unwrap();
        publisher.publish_numbered(now, now, topic, number, b"x").unwrap();
    }

    pub fn hang(&mut self, node: usize) {
        self.level.retain(|&it| it != node);
    }

    pub fn close(&mut self, node: usize) {
        self.hang(node);
        self.bus.close(node);
    }

    pub fn kill(&mut self, node: usize) {
        self.hang(node);
        self.bus.kill(node);
    }

    pub fn run(&mut self, millis: u64) {
        for _ in 0..millis {
            let now = self.now();
            self.level.iter().for_each(|&node| self.bus.feed(node).publisher.note_alive(now));
            self.bus.run(1);
            for &node in &self.watchers {
                let (now, desk) = (self.bus.now(), self.bus.desk(node));
                desk.watches.take_events(now, &mut desk.subscriber, usize::MAX);
                self.shown.extend(desk.watches.updates().filter_map(|update| match update {
                    Update::InStep { origin, .. } => Some(origin.topic.to_owned()),
                    _ => None,
                }));
                desk.watches.consume_updates(usize::MAX);
            }
        }
    }

    pub fn watcher(&mut self) -> usize {
        let desk = self.start_desk(Pace::Every);
        self.desk(desk).leave_unread();
        self.watch(desk, "signal.>", &["feed"]);
        self.watchers.push(desk);
        desk
    }

    /// The aspect of N17, if a lookup says that it is live.
    pub fn live(&self, desk: usize, topic: &str) -> Option<String> {
        self.get(desk, topic, "N17").filter(|it| it.1).map(|it| it.0)
    }

    /// Runs for so long, and counts the milliseconds in which the desk shows clear as live.
    pub fn time_shown_clear(&mut self, desk: usize, millis: u64) -> usize {
        (0..millis).filter(|_| (self.run(1), self.live(desk, NORTH).is_some_and(|it| it == "clear")).1).count()
    }

    /// A desk that subscribes to every topic, and leaves its events for [`told`](Self::told).
    pub fn subscriber(&mut self, max_age_ms: Option<u64>) -> usize {
        let (desk, now) = (self.start_desk(Pace::Every), self.now());
        self.desk(desk).leave_unread();
        let subscriber = &mut self.desk(desk).subscriber;
        match max_age_ms {
            Some(age) => subscriber.subscribe_within(now, ">", std::time::Duration::from_millis(age)).unwrap(),
            None => subscriber.subscribe(now, ">", std::time::Duration::ZERO).unwrap(),
        };
        desk
    }

    /// Runs for so long, and lists a subscriber's messages, losses, warnings and disagreements.
    pub fn told(&mut self, desk: usize, millis: u64) -> Vec<String> {
        let mut told = Vec::new();
        for _ in 0..millis {
            self.run(1);
            let (now, subscriber) = (self.now(), &mut self.bus.desk(desk).subscriber);
            subscriber.check_freshness(now);
            told.extend(subscriber.events(now).filter_map(|event| match event {
                Event::Message(it) => Some(format!("{} {}", it.topic, it.seq)),
                Event::Loss(it) => {
                    let last = it.last.map(|last| last.to_string()).unwrap_or_default();
                    Some(format!("lost {} {}..{last} {:?}", it.stream, it.first, it.cause))
                }
                Event::Behind(it) => Some(format!("behind {}", it.topic)),
                Event::Disagreement(it) => Some(format!("differs {} {}", it.topic, it.seq)),
                _ => None,
            }));
            subscriber.consume_events(usize::MAX);
        }
        told
    }
}
