//! A source whose trains begin, change and end, and the members that read it.

use std::collections::BTreeMap;

use lineside_merge::Position;
use lineside_oracle::{Body, Keys, Name, Scale};
use lineside_proto::member;

use crate::bus::Bus;

/// A member's pledge. A long one is only for worlds in which some member is always well, since nothing else shows a hang.
pub const WITHIN_MS: u64 = 300;
const LONG_WITHIN_MS: u64 = 30_000;

/// A member may trail its source by this much.
pub const MOST_SKEW_MS: u64 = 120;

/// `behind_after`, the 25 ms that the promise allows, and the time between looks.
pub const MOST_LAG_MS: u64 = 285;

/// Every name that a judged desk can meet. A tick is a millisecond.
pub const SCALE: Scale = Scale {
    names: &[
        "m.1A01", "m.first", "m.new", "m.open", "m.other", "m.short", "m.t0", "m.t1", "m.t2", "m.t3", "m.t4", "m.t5",
        "m.t6", "m.t7", "m.t8", "m.t9", "s.1A01", "s.busy", "s.first", "s.next", "s.t0", "s.t1", "s.t2", "s.t3",
        "s.t4", "s.t5", "s.t6", "s.t7", "s.t8", "s.t9",
    ],
    window: 2000,
    behind_after: 250,
    // A member trails, hangs, and is believed until its pledge has run out.
    stale_after: MOST_SKEW_MS + WITHIN_MS + (MOST_LAG_MS - 250),
    time_to_start: 1000,
};

pub type Picture = BTreeMap<String, String>;

/// One life of a name. Names that begin with `s` keep state. Message or value `n` of train `id` is `id.n`.
pub struct Train {
    pub name: String,
    /// Where it began, and then where each number was made.
    pub positions: Vec<Position>,
    /// Where it was retired, or its run ended.
    pub end: Option<Position>,
}

/// Each takes one of the feed's numbers. A beginning is no event, so members pass over its number.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Step {
    Begin,
    Number(u64),
    End,
}

pub struct Source {
    pub trains: Vec<Train>,
    /// The time, the train and the step.
    pub log: Vec<(u64, usize, Step)>,
    /// Each run so far, with its first place in the log.
    runs: Vec<(u64, usize)>,
    /// The same log, as the oracle takes it.
    pub truth: lineside_oracle::Source,
}

/// One process.
#[derive(Default)]
pub struct Member {
    pub node: usize,
    /// An index into the source's runs.
    run: usize,
    /// Its next step of the log.
    pub place: usize,
    pub lag_ms: u64,
    pub is_hung: bool,
    /// It takes a step only this often, unless that is 0.
    pub step_ms: u64,
    /// It lies that the source has nothing at this place.
    pub leaves_out: Option<usize>,
    /// It garbles what it publishes on the topics whose names end so.
    pub garbles: Option<&'static str>,
    /// It has yet to say that its state is complete, which it does when it is level, or has a change to publish.
    is_loading: bool,
    has_finished: bool,
}

pub fn picture(train: usize, number: u64) -> Picture {
    (number.saturating_sub(2).max(1)..=number).map(|n| (format!("k{}", n % 3), format!("{train}.{n}"))).collect()
}

/// The train and the number of a message or value.
pub fn origin_of(bytes: &[u8]) -> (usize, u64) {
    let parse = |(train, number): (&str, &str)| train.parse().ok().zip(number.parse().ok());
    str::from_utf8(bytes).ok().and_then(|it| parse(it.split_once('.')?)).expect("MadeUp: a garbled value has come")
}

/// What stands for a message or value in the oracle.
pub fn body_of((train, number): (usize, u64)) -> [u8; 2] {
    [(number % 3) as u8, 1 + ((train as u64 * 31 + number) % 255) as u8]
}

pub fn keys_of<'a>(values: impl Iterator<Item = &'a [u8]>) -> Keys {
    let mut keys = Keys::default();
    values.for_each(|value| lineside_oracle::apply(&mut keys, Some(body_of(origin_of(value)))));
    keys
}

pub fn name_of(topic: &str) -> Name {
    SCALE.names.binary_search(&topic).unwrap_or_else(|_| panic!("MadeUp: the source has no topic {topic}"))
}

impl Train {
    pub fn keeps_state(&self) -> bool {
        self.name.starts_with('s')
    }

    pub fn last(&self) -> u64 {
        self.positions.len() as u64 - 1
    }
}

impl Source {
    pub fn new() -> Self {
        let mut truth = lineside_oracle::Source::new(SCALE);
        truth.add(Position::start_of(1), 0, None);
        Self { trains: Vec::new(), log: Vec::new(), runs: vec![(1, 0)], truth }
    }

    /// The present run's first place in the log.
    pub fn first(&self) -> usize {
        self.runs.last().unwrap().1
    }

    pub fn running(&self, name: &str) -> Option<usize> {
        self.trains.iter().rposition(|it| it.name == name).filter(|&it| self.trains[it].end.is_none())
    }

    pub fn begin(&mut self, ms: u64, name: &str) -> usize {
        self.trains.push(Train { name: name.into(), positions: Vec::new(), end: None });
        self.add(ms, self.trains.len() - 1, Step::Begin);
        self.trains.len() - 1
    }

    pub fn make(&mut self, ms: u64, train: usize) {
        self.add(ms, train, Step::Number(self.trains[train].last() + 1));
    }

    pub fn end(&mut self, ms: u64, train: usize) {
        self.add(ms, train, Step::End);
    }

    /// Begins the next run, with no trains and no retirements.
    pub fn start_afresh(&mut self, ms: u64) {
        self.raise_run(ms, 1);
    }

    pub fn raise_run(&mut self, ms: u64, by: u64) {
        let run = self.truth.top().run;
        self.trains.iter_mut().for_each(|it| _ = it.end.get_or_insert(Position::end_of(run)));
        self.runs.push((run + by, self.log.len()));
        self.truth.add(Position::end_of(run), ms, None);
        self.truth.add(Position::start_of(run + by), ms, None);
        SCALE.matching("s").for_each(|name| self.truth.load(name, Keys::default()));
    }

    fn add(&mut self, ms: u64, id: usize, step: Step) {
        self.log.push((ms, id, step));
        let (position, train) =
            (Position::new(self.truth.top().run, self.truth.top().number + 1), &mut self.trains[id]);
        let body: Option<Body> = match step {
            Step::Begin => None,
            Step::Number(number) => Some(Some(body_of((id, number)))),
            Step::End => Some(None),
        };
        train.end = (step == Step::End).then_some(position);
        train.positions.extend(train.end.is_none().then_some(position));
        self.truth.add(position, ms, SCALE.names.binary_search(&train.name.as_str()).ok().zip(body));
    }
}

/// How a member starts.
#[derive(Clone, Copy, Default)]
pub struct Start {
    pub place: usize,
    pub has_state: bool,
    /// It does not say at once that its state is complete.
    pub is_loading: bool,
    /// It declares none of the trains that are running.
    pub declares_nothing: bool,
    /// It promises a sign of life only every [`LONG_WITHIN_MS`].
    pub has_long_lease: bool,
}

impl Member {
    /// It loads the source's state as of a place in the present run.
    pub fn start(bus: &mut Bus, source: &Source, index: usize, start: Start) -> Self {
        let (&(run, first), name) = (source.runs.last().unwrap(), member::name("feed", &index.to_string()).unwrap());
        let within_ms = if start.has_long_lease { LONG_WITHIN_MS } else { WITHIN_MS };
        let (node, now, loaded) = (bus.start_member(&name, run, within_ms), bus.now(), (start.place - first) as u64);
        bus.feed(node).publisher.resume_after(now, loaded).unwrap();
        let (run, is_loading) = (source.runs.len() - 1, start.has_state);
        let mut member = Self { node, run, place: start.place, is_loading, ..Self::default() };
        let mut running = BTreeMap::new();
        for &(_, train, step) in source.log[first..start.place].iter().filter(|_| !start.declares_nothing) {
            match step {
                Step::Begin => running.insert(train, 0),
                Step::Number(number) => running.insert(train, number),
                Step::End => running.remove(&train),
            };
        }
        for (id, number) in running {
            let train = &source.trains[id];
            member.declare(bus, train);
            for (key, value) in picture(id, number).into_iter().filter(|_| train.keeps_state()) {
                bus.change_numbered(node, &train.name, loaded, &key, Some(value.as_bytes()));
            }
        }
        if !start.is_loading {
            member.complete(bus);
        }
        member
    }

    /// Its work of one millisecond. Once it has read all of a run that has ended, it finishes that.
    pub fn run(&mut self, bus: &mut Bus, source: &Source) {
        if self.is_hung || self.has_finished || bus.nodes[self.node].is_paused {
            return;
        }
        let (first, end) = (source.runs[self.run].1, source.runs.get(self.run + 1).map(|it| it.1));
        let due = source.log.partition_point(|it| it.0 + self.lag_ms <= bus.ms).min(end.unwrap_or(usize::MAX));
        let most = if self.step_ms == 0 { 50 } else { usize::from(bus.ms.is_multiple_of(self.step_ms)) };
        for place in (self.place..due).take(most) {
            let (_, id, step) = source.log[place];
            let step = if self.leaves_out == Some(place) { Step::Begin } else { step };
            self.take_step(bus, (&source.trains[id], id), step, (place - first + 1) as u64);
            self.place = place + 1;
        }
        let now = bus.now();
        if Some(self.place) == end {
            self.complete(bus);
            // It may just have jumped, and must not claim to have read what it passed over.
            bus.feed(self.node).publisher.resume_after(now, (self.place - first) as u64).unwrap();
            bus.feed(self.node).publisher.finish(now).unwrap();
            self.has_finished = true;
        } else if self.place >= due && (bus.ms + self.node as u64 * 7).is_multiple_of(20) {
            self.complete(bus);
            let publisher = &mut bus.feed(self.node).publisher;
            publisher.resume_after(now, (self.place - first) as u64).unwrap();
            publisher.note_alive(now);
            self.step_ms = 0;
        }
    }

    /// Whether its run is still the source's.
    pub fn is_in_run(&self, source: &Source) -> bool {
        self.run + 1 == source.runs.len()
    }

    pub fn complete(&mut self, bus: &mut Bus) {
        if std::mem::take(&mut self.is_loading) {
            bus.complete(self.node);
        }
    }

    fn declare(&self, bus: &mut Bus, train: &Train) -> lineside_proto::TopicId {
        let (now, feed) = (bus.now(), bus.feed(self.node));
        match train.keeps_state() {
            true => feed.keeper.declare(now, &mut feed.publisher, &train.name).unwrap(),
            false => feed.publisher.declare(now, &train.name).unwrap(),
        }
    }

    fn take_step(&mut self, bus: &mut Bus, (train, id): (&Train, usize), step: Step, number: u64) {
        if train.keeps_state() && step != Step::Begin {
            self.complete(bus);
        }
        let (topic, now, feed) = (self.declare(bus, train), bus.now(), bus.feed(self.node));
        let is_garbled = self.garbles.is_some_and(|end| train.name.ends_with(end));
        let text = |n| if is_garbled { "garbled".to_owned() } else { format!("{id}.{n}") };
        match step {
            Step::Begin => {
                feed.publisher.resume_after(now, number - 1).unwrap();
                feed.publisher.skip_to(now, number).unwrap();
            }
            Step::Number(n) if train.keeps_state() => {
                bus.change_numbered(self.node, &train.name, number, &format!("k{}", n % 3), Some(text(n).as_bytes()))
            }
            Step::Number(n) => {
                _ = feed.publisher.publish_numbered(now, now, topic, number, text(n).as_bytes()).unwrap()
            }
            Step::End => feed.keeper.retire_numbered(now, &mut feed.publisher, topic, number).unwrap(),
        }
    }
}
