//! What one publisher of a replay has by some line, and the steps that have brought it there.

use std::collections::{BTreeMap, HashMap, HashSet};

use lineside_proto::topic;

use super::step::{Ending, Kind, Step, Topics};

pub type Values = BTreeMap<String, Vec<u8>>;

#[derive(Default)]
pub struct Role {
    pub steps: Vec<Step>,
    /// Roles that began later have a higher one.
    pub seniority: u64,
    pub topics: Topics,
    pub is_complete: bool,
    pub is_deaf: bool,
    pub ending: Option<Ending>,
    values: HashMap<String, Values>,
    /// The topics that have had their whole state.
    loaded: HashSet<String>,
    /// The first changes of those that have not.
    early: HashMap<String, Early>,
    doubts: HashSet<(Doubt, String)>,
}

#[derive(Default)]
struct Early {
    count: u64,
    /// Once it is complete, watchers would take them for live. So they wait for the picture that they lead to.
    held: Vec<(String, Option<Vec<u8>>)>,
}

/// A reason why the recorder could not take a topic for live.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub enum Doubt {
    Behind,
    StaleOrOutOfDate,
    MembersDiffer,
    /// Not the recorder's: the replay is beginning, and has yet to order the changes of keys that others have too.
    Unordered,
    /// Another publisher of one of its topics is older than the recording, and the replay has yet to give it its state.
    RivalIsLoading,
    /// A publisher that has ended had a later value for one of its keys, and the replay could not play them in that order.
    Overtaken,
}

impl Role {
    pub fn open(&mut self, name: &str) {
        let name = name.to_owned();
        self.steps.push(if self.is_deaf { Step::OpenDeaf { name } } else { Step::Open { name } });
    }

    /// A feed that has started again may use a name for something else.
    pub fn declare(&mut self, topic: &str, kind: Kind) {
        if self.topics.kind_of(topic) != Some(&kind) {
            self.retire(topic);
            self.topics.add(topic, kind.clone());
            self.steps.push(Step::Declare { topic: topic.to_owned(), kind });
        }
    }

    pub fn retire(&mut self, topic: &str) {
        self.early.remove(topic);
        if self.topics.remove(topic).is_some() {
            self.values.remove(topic);
            self.loaded.remove(topic);
            self.steps.push(Step::Retire { topic: topic.to_owned() });
            for doubt in [Doubt::Behind, Doubt::StaleOrOutOfDate, Doubt::MembersDiffer] {
                self.set_doubt(doubt, topic, false);
            }
            let keys =
                self.doubts.iter().filter_map(|it| Some(it.1.strip_prefix(topic)?.strip_prefix(' ')?.to_owned()));
            Vec::from_iter(keys).iter().for_each(|key| self.set_overtaken(topic, key, false));
        }
    }

    pub fn lose(&mut self, stream: &str, count: u64) {
        self.steps.extend(self.topics.first_of(stream).map(|topic| Step::Lose { topic: topic.clone(), count }));
    }

    /// Whether it has a topic's whole state.
    pub fn keeps(&self, topic: &str) -> bool {
        self.loaded.contains(topic)
    }

    pub fn keeps_any(&self) -> bool {
        !self.loaded.is_empty()
    }

    pub fn change(&mut self, topic: &str, key: &str, value: Option<Vec<u8>>) {
        let values = self.values.entry(topic.to_owned()).or_default();
        _ = if let Some(value) = &value { values.insert(key.to_owned(), value.clone()) } else { values.remove(key) };
        self.steps.push(Step::Change { topic: topic.to_owned(), key: key.to_owned(), value });
    }

    /// Takes a change that comes before its topic's whole state, if it has taken all before that one.
    pub fn change_early(&mut self, topic: &str, seq: u64, key: &str, value: Option<Vec<u8>>) {
        if self.keeps(topic) || seq != self.early.get(topic).map_or(0, |it| it.count) + 1 {
            return;
        }
        if self.is_complete {
            self.early.entry(topic.to_owned()).or_default().held.push((key.to_owned(), value));
        } else if self.topics.kind_of(topic) == Some(&Kind::State) {
            self.change(topic, key, value);
        } else {
            return;
        }
        self.early.entry(topic.to_owned()).or_default().count = seq;
    }

    /// Gives a topic its whole state.
    pub fn load(&mut self, topic: &str, values: Values, is_in_doubt: bool) {
        let early = self.early.remove(topic).unwrap_or_default();
        self.declare(topic, Kind::State);
        if is_in_doubt {
            self.set_doubt(Doubt::StaleOrOutOfDate, topic, true);
        }
        early.held.into_iter().for_each(|(key, value)| self.change(topic, &key, value));
        let former = self.values.remove(topic).unwrap_or_default();
        let deletes = former.keys().filter(|&key| !values.contains_key(key)).map(|key| (key, None));
        let puts =
            values.iter().filter(|&(key, value)| former.get(key) != Some(value)).map(|it| (it.0, Some(it.1.clone())));
        let change = |(key, value): (&String, _)| Step::Change { topic: topic.to_owned(), key: key.clone(), value };
        self.steps.extend(deletes.chain(puts).map(change));
        self.values.insert(topic.to_owned(), values);
        self.loaded.insert(topic.to_owned());
        self.set_doubt(Doubt::StaleOrOutOfDate, topic, is_in_doubt);
        // From here on the watcher's lines say when it is stale. `Behind` may be for another publisher of the topic.
        self.set_doubt(Doubt::Behind, topic, false);
    }

    pub fn retire_unloaded(&mut self, pattern: &str) {
        let unloaded = self.topics.iter().filter(|it| *it.1 == Kind::State && !self.keeps(it.0)).map(|it| it.0.clone());
        Vec::from_iter(unloaded.filter(|it| topic::matches(pattern, it))).iter().for_each(|topic| self.retire(topic));
    }

    /// A topic that is not loaded by now had been retired.
    pub fn complete(&mut self) {
        self.retire_unloaded(">");
        self.is_complete = true;
        self.steps.push(Step::Complete);
    }

    pub fn is_stalled(&self) -> bool {
        !self.doubts.is_empty()
    }

    pub fn has_doubt(&self, doubt: Doubt) -> bool {
        self.doubts.iter().any(|it| it.0 == doubt)
    }

    pub fn set_overtaken(&mut self, topic: &str, key: &str, holds: bool) {
        if holds || self.is_stalled() {
            self.set_doubt(Doubt::Overtaken, &format!("{topic} {key}"), holds);
        }
    }

    /// While it has any doubt it stalls.
    pub fn set_doubt(&mut self, doubt: Doubt, topic: &str, holds: bool) {
        let was_sure = self.doubts.is_empty();
        if holds {
            self.doubts.insert((doubt, topic.to_owned()));
        } else if !was_sure {
            self.doubts.remove(&(doubt, topic.to_owned()));
        }
        if was_sure != self.doubts.is_empty() {
            self.steps.push(if was_sure { Step::Stall } else { Step::Resume });
        }
    }

    /// Takes the shortest way to the same topics, values and doubt.
    pub fn catch_up(&mut self, name: &str) {
        self.open(name);
        self.steps.extend((!self.doubts.is_empty() || self.ending.is_some()).then_some(Step::Stall));
        self.steps.extend(self.topics.iter().map(|it| Step::Declare { topic: it.0.clone(), kind: it.1.clone() }));
        for (topic, _) in self.topics.iter() {
            for (key, value) in self.values.get(topic).into_iter().flatten() {
                self.steps.push(Step::Change { topic: topic.clone(), key: key.clone(), value: Some(value.clone()) });
            }
        }
    }
}
