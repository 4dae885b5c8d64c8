//! The publisher that plays one recorded epoch, with its losses, its stale spells and its end.

use std::collections::{BTreeMap, HashMap, HashSet};
use std::time::{Duration, Instant};

use anyhow::Result;
use lineside::{Config, Publisher, TopicId};

/// Unless `close_linger` is given.
const SETTLING_TIME: Duration = Duration::from_millis(500);

pub type Values = BTreeMap<String, Vec<u8>>;

pub struct Actor {
    pub name: String,
    pub publisher: Publisher,
    pub topics: HashMap<String, TopicId>,
    /// A topic of each stream.
    pub streams: HashMap<String, TopicId>,
    stream_names: HashMap<TopicId, String>,
    /// The topics without which it is not complete, or `None` if nothing shows that its original was.
    pub to_load: Option<HashSet<String>>,
    is_complete: bool,
    /// The topics that have had only early changes, and the last of those.
    early: HashMap<String, u64>,
    /// What each topic's changes add up to.
    values: HashMap<TopicId, Values>,
    doubts: HashSet<Doubt>,
    /// While it has any: when desks will have fallen behind.
    doubt_shows_at: Option<Instant>,
    /// Changes that wait for that. To wait for each new topic in turn would hold up the whole replay.
    held: Vec<(TopicId, String, Option<Vec<u8>>)>,
    behind_after: Duration,
    /// When each stream last had something new. Desks get this long to fetch that, before a fault takes it away.
    busy_at: HashMap<TopicId, Instant>,
    settling_time: Duration,
}

/// A reason why the recorder could not take an epoch, or one of its topics, for live.
#[derive(PartialEq, Eq, Hash)]
pub enum Doubt {
    Silent,
    Behind(String),
    Stale(String),
    OutOfDate(String),
}

impl Actor {
    pub fn new(config: &Config, name: &str, publisher: Publisher, to_load: Option<HashSet<String>>) -> Self {
        let settling_time = config.close_linger.unwrap_or(SETTLING_TIME);
        let (name, behind_after) = (name.to_owned(), config.behind_after);
        let (topics, streams, early, values, doubts, doubt_shows_at, held, busy_at) = Default::default();
        Self {
            name,
            publisher,
            topics,
            streams,
            stream_names: HashMap::new(),
            to_load,
            is_complete: false,
            early,
            values,
            doubts,
            doubt_shows_at,
            held,
            behind_after,
            busy_at,
            settling_time,
        }
    }

    pub fn declare(&mut self, stream: &str, topic: &str) -> Result<TopicId> {
        if let Some(&id) = self.topics.get(topic) {
            return Ok(id);
        }
        let id = self.publisher.declare_stream(stream, &[topic])?[0];
        self.add(stream, topic, id);
        Ok(id)
    }

    /// All are declared at once, so that desks are waited for only once.
    pub fn declare_in_doubt(&mut self, streams: &BTreeMap<String, String>) -> Result<()> {
        streams.iter().try_for_each(|(topic, stream)| self.declare(stream, topic).map(drop))?;
        Ok(())
    }

    fn declare_state(&mut self, topic: &str) -> Result<TopicId> {
        if let Some(&id) = self.topics.get(topic) {
            return Ok(id);
        }
        let id = self.publisher.declare_state(topic)?;
        self.add(topic, topic, id);
        Ok(id)
    }

    pub fn retire(&mut self, topic: &str) -> Result<()> {
        let id = self.declare(topic, topic)?;
        self.release()?;
        self.publisher.retire(id)?;
        self.topics.remove(topic);
        self.early.remove(topic);
        self.values.remove(&id);
        if let Some(stream) = self.stream_names.remove(&id).filter(|stream| self.streams.get(stream) == Some(&id)) {
            let other = self.stream_names.iter().find(|it| *it.1 == stream).map(|it| *it.0);
            _ = if let Some(other) = other { self.streams.insert(stream, other) } else { self.streams.remove(&stream) };
        }
        Ok(())
    }

    /// A topic that has had its whole state.
    pub fn loaded(&self, topic: &str) -> Option<TopicId> {
        self.topics.get(topic).copied().filter(|_| !self.early.contains_key(topic))
    }

    /// Whether a topic has had only early changes.
    pub fn is_loading(&self, topic: &str) -> bool {
        self.early.contains_key(topic)
    }

    /// Whether the recording says when its state is stale. `Behind` may be for another publisher of the topic.
    pub fn keeps(&self, topic: &str) -> bool {
        self.loaded(topic).is_some_and(|id| self.values.contains_key(&id))
    }

    /// Plays a change that comes before its topic's whole state, if it has played all before that one.
    pub fn change_early(
        &mut self,
        topic: &str,
        seq: u64,
        key: &str,
        value: Option<Vec<u8>>,
        is_behind: bool,
    ) -> Result<()> {
        if self.loaded(topic).is_some() || seq != self.early.get(topic).unwrap_or(&0) + 1 {
            return Ok(());
        }
        self.set_doubt(Doubt::Behind(topic.to_owned()), is_behind);
        let id = self.declare_state(topic)?;
        self.early.insert(topic.to_owned(), seq);
        self.change(id, key, value)
    }

    /// Gives a topic its whole state.
    pub fn load(&mut self, topic: &str, values: Values, is_stale: bool) -> Result<()> {
        let id = self.declare_state(topic)?;
        self.set_doubt(Doubt::Stale(topic.to_owned()), is_stale);
        self.early.remove(topic);
        let former = self.values.remove(&id).unwrap_or_default();
        if self.held.iter().any(|it| it.0 == id) {
            self.release()?;
        }
        self.set_doubt(Doubt::Behind(topic.to_owned()), false);
        let deletes = former.keys().filter(|&key| !values.contains_key(key)).map(|key| (id, key.clone(), None));
        let puts = values.iter().filter(|&(key, value)| former.get(key) != Some(value));
        self.held.extend(deletes.chain(puts.map(|(key, value)| (id, key.clone(), Some(value.clone())))));
        self.values.insert(id, values);
        self.note_busy(topic);
        self.to_load.iter_mut().for_each(|topics| _ = topics.remove(topic));
        if self.shows_doubt() { self.release() } else { Ok(()) }
    }

    /// Desks take its state from then on, so they must be able to see all of that, and any doubt of it.
    pub fn complete_if_loaded(&mut self) -> Result<()> {
        if !self.is_complete && self.to_load.as_ref().is_some_and(HashSet::is_empty) {
            self.release()?;
            self.let_doubt_show();
            self.publisher.mark_complete();
            self.is_complete = true;
        }
        Ok(())
    }

    fn add(&mut self, stream: &str, topic: &str, id: TopicId) {
        // Desks need time to fall behind on a new topic.
        self.doubt_shows_at = self.is_in_doubt().then(|| Instant::now() + self.behind_after);
        self.topics.insert(topic.to_owned(), id);
        self.stream_names.insert(id, stream.to_owned());
        self.streams.entry(stream.to_owned()).or_insert(id);
    }

    pub fn note_busy(&mut self, stream: &str) {
        self.busy_at.extend(self.streams.get(stream).map(|&id| (id, Instant::now())));
    }

    /// While it has any doubt, it vouches for nothing, and desks fall behind.
    pub fn set_doubt(&mut self, doubt: Doubt, holds: bool) {
        let is_news = if holds { self.doubts.insert(doubt) } else { self.doubts.remove(&doubt) };
        if is_news {
            self.publisher.stage_stall(self.is_in_doubt());
            let shows_at = self.doubt_shows_at.unwrap_or(Instant::now() + self.behind_after);
            self.doubt_shows_at = self.is_in_doubt().then_some(shows_at);
        }
    }

    /// What was recorded in doubt must not reach desks before the doubt does.
    pub fn let_doubt_show(&self) {
        if let Some(at) = self.doubt_shows_at {
            std::thread::sleep(at.saturating_duration_since(Instant::now()));
        }
    }

    /// Whether desks have had time to see any doubt that it has.
    pub fn shows_doubt(&self) -> bool {
        self.doubt_shows_at.is_none_or(|at| at <= Instant::now())
    }

    pub fn change(&mut self, topic: TopicId, key: &str, value: Option<Vec<u8>>) -> Result<()> {
        let values = self.values.entry(topic).or_default();
        _ = if let Some(value) = &value { values.insert(key.to_owned(), value.clone()) } else { values.remove(key) };
        self.held.push((topic, key.to_owned(), value));
        if self.shows_doubt() { self.release() } else { Ok(()) }
    }

    /// Publishes the changes that it holds, as soon as it may.
    pub fn release(&mut self) -> Result<()> {
        for (topic, key, value) in std::mem::take(&mut self.held) {
            self.let_doubt_show();
            match value {
                Some(value) => self.publisher.put(topic, &key, &value)?,
                None => self.publisher.delete(topic, &key)?,
            };
            self.busy_at.insert(topic, Instant::now());
        }
        Ok(())
    }

    pub fn is_in_doubt(&self) -> bool {
        !self.doubts.is_empty()
    }

    /// `stream` is one of the values of `streams`.
    pub fn lose(&mut self, stream: TopicId, count: u64) -> Result<()> {
        self.settle(self.busy_at.get(&stream).copied());
        Ok(self.publisher.stage_loss(stream, count.try_into().unwrap_or(u32::MAX))?)
    }

    pub fn crash(self) {
        self.settle(self.busy_at.values().max().copied());
        self.publisher.stage_crash();
    }

    fn settle(&self, busy_at: Option<Instant>) {
        std::thread::sleep(busy_at.map_or(Duration::ZERO, |at| self.settling_time.saturating_sub(at.elapsed())));
    }
}
