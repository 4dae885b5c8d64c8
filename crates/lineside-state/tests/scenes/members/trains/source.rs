//! A source whose trains begin, change and end, and the members that read it.

use std::collections::BTreeMap;
use std::time::Duration;

use lineside_proto::member;
use lineside_state::Change;

use crate::bus::Bus;

/// Every member's pledge.
pub const WITHIN_MS: u64 = 300;

pub type Picture = BTreeMap<String, String>;

/// One life of a name. Names that begin with `s` keep state. Message or value `n` of train `id` is `id.n`.
pub struct Train {
    pub name: String,
    /// When it began, and then when each number was made.
    pub made_at: Vec<u64>,
    pub ended_at: Option<u64>,
    /// When each number was first published, by a member that had been level or went on to be.
    pub published_at: BTreeMap<u64, u64>,
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Begin,
    Number(u64),
    End,
}

#[derive(Default)]
pub struct Source {
    pub trains: Vec<Train>,
    /// The time, the train and the step.
    pub log: Vec<(u64, usize, Step)>,
    /// The log before this belongs to an earlier numbering, which no member reads.
    pub first: usize,
}

/// One process.
#[derive(Default)]
pub struct Member {
    pub node: usize,
    /// Its next step of the log.
    pub place: usize,
    pub lag_ms: u64,
    pub is_hung: bool,
    /// It takes a step only this often, unless that is 0.
    pub step_ms: u64,
    pub was_level: bool,
    is_complete: bool,
    /// The trains and numbers that it has published before it was first level, each with the time.
    backlog: Vec<(usize, u64, u64)>,
}

pub fn picture(train: usize, number: u64) -> Picture {
    (number.saturating_sub(2).max(1)..=number).map(|n| (format!("k{}", n % 3), format!("{train}.{n}"))).collect()
}

/// The train and the number of a message or value.
pub fn origin_of(bytes: &[u8]) -> (usize, u64) {
    let (train, number) = str::from_utf8(bytes).unwrap().split_once('.').unwrap();
    (train.parse().unwrap(), number.parse().unwrap())
}

impl Train {
    pub fn keeps_state(&self) -> bool {
        self.name.starts_with('s')
    }

    pub fn last(&self) -> u64 {
        self.made_at.len() as u64 - 1
    }

    /// When the source moved on from this number, if it has.
    pub fn left_at(&self, number: u64) -> Option<u64> {
        self.made_at.get(number as usize + 1).copied().or(self.ended_at)
    }
}

impl Source {
    pub fn running(&self, name: &str) -> Option<usize> {
        self.trains.iter().rposition(|it| it.name == name).filter(|&it| self.trains[it].ended_at.is_none())
    }

    pub fn begin(&mut self, ms: u64, name: &str) -> usize {
        self.trains.push(Train { name: name.into(), made_at: vec![ms], ended_at: None, published_at: BTreeMap::new() });
        self.log.push((ms, self.trains.len() - 1, Step::Begin));
        self.trains.len() - 1
    }

    pub fn make(&mut self, ms: u64, train: usize) {
        self.trains[train].made_at.push(ms);
        self.log.push((ms, train, Step::Number(self.trains[train].last())));
    }

    pub fn end(&mut self, ms: u64, train: usize) {
        self.trains[train].ended_at = Some(ms);
        self.log.push((ms, train, Step::End));
    }

    /// Begins its numbers again, with no retirements. No member may be running.
    pub fn start_afresh(&mut self, ms: u64) {
        self.trains.iter_mut().for_each(|it| _ = it.ended_at.get_or_insert(ms));
        self.first = self.log.len();
    }
}

impl Member {
    /// It loads the source's state as of this place in the log. It says that this is complete at once, or else once it is level.
    pub fn start(bus: &mut Bus, source: &Source, index: usize, place: usize, is_complete: bool) -> Self {
        let node = bus.start_feed(&member::name("feed", &index.to_string()).unwrap());
        bus.feed(node).publisher.pledge(Duration::from_millis(WITHIN_MS), true).unwrap();
        let member = Self { node, place, is_complete, ..Self::default() };
        let mut running = BTreeMap::new();
        for &(_, train, step) in &source.log[source.first..place] {
            match step {
                Step::Begin => running.insert(train, 0),
                Step::Number(number) => running.insert(train, number),
                Step::End => running.remove(&train),
            };
        }
        for (id, number) in running {
            let train = &source.trains[id];
            member.take_step(bus, train, id, Step::Begin);
            for (key, value) in picture(id, number).into_iter().filter(|_| train.keeps_state()) {
                member.put(bus, &train.name, number, (&key, &value));
            }
        }
        if is_complete {
            bus.complete(node);
        }
        member
    }

    /// Its work of one millisecond.
    pub fn run(&mut self, bus: &mut Bus, source: &mut Source) {
        if self.is_hung || bus.nodes[self.node].is_paused {
            return;
        }
        let due = source.log.partition_point(|it| it.0 + self.lag_ms <= bus.ms);
        let most = if self.step_ms == 0 { 50 } else { usize::from(bus.ms.is_multiple_of(self.step_ms)) };
        for place in (self.place..due).take(most) {
            let (_, id, step) = source.log[place];
            self.take_step(bus, &source.trains[id], id, step);
            self.backlog.extend(if let Step::Number(number) = step { Some((id, number, bus.ms)) } else { None });
            self.place = place + 1;
        }
        if self.place >= due && (bus.ms + self.node as u64 * 7).is_multiple_of(20) {
            if !std::mem::replace(&mut self.is_complete, true) {
                bus.complete(self.node);
            }
            let now = bus.now();
            bus.feed(self.node).publisher.note_alive(now);
            (self.was_level, self.step_ms) = (true, 0);
        }
        if self.was_level {
            for (id, number, ms) in self.backlog.drain(..) {
                let at = source.trains[id].published_at.entry(number).or_insert(ms);
                *at = ms.min(*at);
            }
        }
    }

    fn take_step(&self, bus: &mut Bus, train: &Train, id: usize, step: Step) {
        let (now, feed) = (bus.now(), bus.feed(self.node));
        let topic = match train.keeps_state() {
            true => feed.keeper.declare(now, &mut feed.publisher, &train.name).unwrap(),
            false => feed.publisher.declare(now, &train.name).unwrap(),
        };
        match step {
            Step::Begin => {}
            Step::Number(n) if train.keeps_state() => {
                self.put(bus, &train.name, n, (&format!("k{}", n % 3), &format!("{id}.{n}")))
            }
            Step::Number(n) => {
                feed.publisher
                    .publish(now, topic, &[&n.to_le_bytes(), format!("{id}.{n}").as_bytes()].concat())
                    .unwrap();
            }
            Step::End => feed.keeper.retire(now, &mut feed.publisher, topic).unwrap(),
        }
    }

    fn put(&self, bus: &mut Bus, name: &str, number: u64, (key, value): (&str, &str)) {
        let (now, mut payload, feed) = (bus.now(), Change::numbering(number).to_vec(), bus.feed(self.node));
        let topic = feed.keeper.declare(now, &mut feed.publisher, name).unwrap();
        Change { key, value: Some(value.as_bytes()) }.write(&mut payload);
        feed.keeper.change((now, now), &mut feed.publisher, topic, &payload).unwrap();
    }
}
