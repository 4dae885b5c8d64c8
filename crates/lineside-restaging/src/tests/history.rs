//! Random histories of two publishers and a feed of two members, with restarts, retirements, pauses and cuts.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use super::network::{Network, SUBSCRIBER, WATCHER};
use crate::prompter::Stage;
use crate::step::{Ending, Kind, PartId, Step};

pub const FEED: &str = "line";

/// Also returns the times at which only one half of the recorder was paused or cut off, or was catching up after that.
/// With strangers, half of all lives answer nobody at first.
pub fn record(seed: u64, has_strangers: bool) -> (String, Vec<Range<Duration>>) {
    let mut history = History {
        network: Network::new(seed),
        dice: fastrand::Rng::with_seed(!seed),
        has_strangers,
        parts: 0,
        serial: 0,
        split: Vec::new(),
    };
    let mut sources = ["east", "west", FEED].map(|name| Source { name, ..Source::default() });
    let (unrecorded, count) = (history.dice.usize(..20), history.dice.usize(1..=3));
    history.dice.shuffle(&mut sources);
    let mut started = Duration::ZERO;
    for turn in 0..70 {
        if turn == unrecorded {
            history.network.start_recorder();
            started = history.network.now();
        }
        let source = &mut sources[history.dice.usize(..count)];
        if source.parts.is_empty() {
            history.start(source)
        } else {
            history.act(source)
        }
        let millis = [0, 0, 0, 2, 10, 60, 60, 400, 900][history.dice.usize(..9)];
        history.network.wait(Duration::from_millis(millis));
    }
    history.network.wait(Duration::from_secs(6));
    (history.network.stop_recorder(), history.split.iter().map(|it| it.start - started..it.end - started).collect())
}

struct History {
    network: Network,
    dice: fastrand::Rng,
    has_strangers: bool,
    parts: PartId,
    /// No two messages or values are alike.
    serial: u64,
    split: Vec<Range<Duration>>,
}

#[derive(Default)]
struct Source {
    name: &'static str,
    /// Those that are running.
    parts: Vec<PartId>,
    topics: Vec<String>,
    /// The last that a feed has used in this run.
    number: u64,
    /// A feed does not use a name twice.
    retirements: BTreeMap<String, u64>,
}

impl History {
    fn start(&mut self, source: &mut Source) {
        self.network.wait(Duration::from_millis(100));
        // Its state begins empty, so it is not the run that it was.
        (self.network.run, source.number) = (self.network.run + u64::from(source.name == FEED), 0);
        let members: &[_] = if source.name == FEED { &["/a", "/b"] } else { &[""] };
        for member in members {
            self.parts += 1;
            source.parts.push(self.parts);
            let open = Step::Open { name: format!("{}{member}", source.name) };
            self.network.perform_as(self.parts, &open, (source.name == FEED).then_some(0)).unwrap();
            if self.has_strangers && self.dice.bool() {
                let until = self.network.now() + Duration::from_millis([400, 1500, 5000][self.dice.usize(..3)]);
                self.network.nodes.get_mut(&self.parts).unwrap().deaf_until = until;
            }
        }
        (0..self.dice.usize(..5)).for_each(|_| self.change(source));
        if self.dice.u8(..4) > 0 {
            self.perform(source, &Step::Complete, 0);
        }
    }

    fn act(&mut self, source: &mut Source) {
        let until = self.network.now() + Duration::from_millis([100, 400, 1000, 2600, 5000][self.dice.usize(..5)]);
        match self.dice.u8(..100) {
            0..28 => {
                let topic = self.topic(source, false);
                let (number, payload) = self.next(source);
                self.perform(source, &Step::Publish { topic, payload }, number);
            }
            28..56 => self.change(source),
            56..62 => {
                let keeps_state = self.dice.bool();
                self.topic(source, keeps_state);
            }
            62..72 => self.perform(source, &Step::Complete, 0),
            72..82 if !source.topics.is_empty() => {
                let topic = source.topics.swap_remove(self.dice.usize(..source.topics.len()));
                *source.retirements.entry(topic.rsplit_once('.').unwrap().0.to_owned()).or_default() += 1;
                source.number += 1;
                self.perform(source, &Step::Retire { topic }, source.number);
            }
            82..90 => self.end(source),
            90..93 => self.network.nodes.get_mut(&source.parts[0]).unwrap().cut_until = until,
            93..99 => {
                let (is_cut, halves) = (self.dice.bool(), [&[SUBSCRIBER, WATCHER][..], &[SUBSCRIBER], &[WATCHER]]);
                let halves = halves[self.dice.usize(..6).saturating_sub(3)];
                for half in halves {
                    let Some(node) = self.network.nodes.get_mut(half) else { return };
                    *(if is_cut { &mut node.cut_until } else { &mut node.paused_until }) = until;
                    self.split.extend((halves.len() == 1).then(|| self.network.now()..until + Duration::from_secs(1)));
                }
            }
            _ => {}
        }
    }

    fn end(&mut self, source: &mut Source) {
        let ending = if self.dice.bool() { Ending::Close } else { Ending::Crash };
        let spared = if self.dice.u8(..3) == 0 { source.parts.len() - 1 } else { 0 };
        let finishes = (source.name == FEED && spared == 0).then_some(source.number);
        for part in source.parts.drain(spared..) {
            self.network.perform_as(part, &Step::End(ending), finishes).unwrap();
        }
        if source.parts.is_empty() {
            source.topics.clear();
        }
    }

    fn change(&mut self, source: &mut Source) {
        let (topic, key) = (self.topic(source, true), format!("k{}", self.dice.u8(..3)));
        let (number, value) = self.next(source);
        let value = (self.dice.u8(..5) > 0).then_some(value);
        self.perform(source, &Step::Change { topic, key, value }, number);
    }

    /// One of three of each kind, declared if need be. Two of the plain ones share a stream, except in a feed.
    fn topic(&mut self, source: &mut Source, keeps_state: bool) -> String {
        let (index, is_feed) = (self.dice.u8(..3), source.name == FEED);
        let stem = format!("rail.{}.{}{index}", source.name, if keeps_state { "state" } else { "plain" });
        let topic = format!("{stem}.{}", source.retirements.get(&stem).filter(|_| is_feed).unwrap_or(&0));
        if !source.topics.contains(&topic) {
            let stream = if index == 0 || is_feed { &topic } else { "shared" };
            let kind = if keeps_state { Kind::State } else { Kind::plain(stream) };
            self.perform(source, &Step::Declare { topic: topic.clone(), kind }, 0);
            source.topics.push(topic.clone());
        }
        topic
    }

    fn next(&mut self, source: &mut Source) -> (u64, Vec<u8>) {
        (source.number, self.serial) = (source.number + 1, self.serial + 1);
        (source.number, format!("v{}", self.serial).into())
    }

    fn perform(&mut self, source: &Source, step: &Step, number: u64) {
        for &part in &source.parts {
            self.network.perform_as(part, step, (source.name == FEED).then_some(number)).unwrap();
        }
    }
}
