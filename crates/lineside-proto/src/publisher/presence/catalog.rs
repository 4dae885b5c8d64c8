//! The topics that a publisher has declared and not yet forgotten, and the streams that they belong to.
//!
//! A retired topic keeps its name and its stream until it is forgotten. If the name is declared again before then, the new
//! topic joins that stream, and so desks get the old one's end before the new one's first message.

use std::collections::{BTreeMap, BTreeSet, HashMap, HashSet};

use compact_str::CompactString;

use super::retirements::Retirements;
use crate::settings::MAX_CATALOG_ITEMS;
use crate::wire::{self, Body, CatalogEntry, CatalogItem, Gap, Generation, List, Retirement, TopicHistory, Turnover};
use crate::{Epoch, Error, Instant, MAX_TOPICS, StreamId, TopicId, TopicKind, TopicMap, topic};

#[derive(Debug)]
struct Topic {
    name: CompactString,
    stream: StreamId,
    declared_at: Instant,
    retired_at: Option<Instant>,
}

/// All that the path of a message needs to know about its topic.
#[derive(Debug, Clone, Copy)]
pub struct LiveTopic {
    pub stream: StreamId,
    pub kind: TopicKind,
    /// That of its stream's [`Generation`].
    pub base: u64,
}

#[derive(Debug)]
struct Stream {
    name: CompactString,
    kind: TopicKind,
    generation: Generation,
    topics: u32,
    last_topic: TopicId,
}

#[derive(Debug, Default)]
pub struct Catalog {
    born_at: Instant,
    items: u32,
    topics: BTreeMap<TopicId, Topic>,
    live: TopicMap<LiveTopic>,
    retirements: Retirements,
    streams: Vec<Stream>,
    topic_ids: HashMap<CompactString, TopicId>,
    stream_ids: HashMap<CompactString, StreamId>,
    /// Streams with no topic left. A number keeps its kind, and those of state stay in their pairs, of which this has the second.
    free_plain: BTreeSet<StreamId>,
    free_state: BTreeSet<StreamId>,
    /// Those that have begun since they were last taken.
    pub new_streams: Vec<(StreamId, TopicKind)>,
    /// Desks may have been told of it, so it is never raised.
    most_topics: Option<u32>,
    /// In a member: the highest number in its run on any topic that has been forgotten.
    pub forgotten_number: u64,
}

impl Catalog {
    pub fn new(born_at: Instant) -> Self {
        Self { born_at, ..Self::default() }
    }

    /// The length of the log, which is also the next topic's number.
    pub fn topic_count(&self) -> u32 {
        self.items
    }

    pub fn limit_to(&mut self, more_topics: u32) {
        self.most_topics = Some(self.items.saturating_add(more_topics).min(self.most_topics.unwrap_or(u32::MAX)));
    }

    /// Unless it is retired.
    pub fn find(&self, topic: &str) -> Option<TopicId> {
        self.topic_ids.get(topic).copied().filter(|&id| self.live.get(id).is_some())
    }

    /// The name of the stream that a topic of this name would join.
    pub fn stream_name_for(&self, topic: &str) -> CompactString {
        self.owner_of(topic).map_or_else(|| topic.into(), |stream| self.streams[stream.index()].name.clone())
    }

    pub fn live(&self) -> &TopicMap<LiveTopic> {
        &self.live
    }

    /// A topic that the application may publish on.
    #[inline]
    pub fn open(&self, topic: TopicId) -> Result<LiveTopic, Error> {
        match self.live.get(topic) {
            Some(live) if live.kind != TopicKind::Snapshots => Ok(*live),
            None if topic.0 < self.items => Err(Error::TopicRetired { id: topic.0 }),
            _ => Err(Error::UnknownTopic { id: topic.0 }),
        }
    }

    /// `state_topics` of the live ones are of snapshots.
    pub fn turnover(&self, state_topics: u32) -> Option<Turnover> {
        let live = self.live.count() as u32;
        (live < self.items).then(|| Turnover { live_topics: live - state_topics, forgotten: self.forgotten() })
    }

    /// As in [`Turnover`].
    pub fn forgotten(&self) -> u32 {
        self.retirements.forgotten().0
    }

    /// Unless the topic has been forgotten.
    pub fn stream_of(&self, topic: TopicId) -> Option<StreamId> {
        self.topics.get(&topic).map(|it| it.stream)
    }

    /// Whether the stream exists, and the first `known` items declare all the topics that it had before `time`.
    pub fn was_known_before(&self, stream: StreamId, known: u32, time: Instant) -> bool {
        let are_others_younger = || {
            known >= self.forgotten()
                && self.topics.range(TopicId(known)..).next().is_none_or(|it| it.1.declared_at >= time)
        };
        self.streams.get(stream.index()).is_some_and(|it| it.last_topic.0 < known || are_others_younger())
    }

    /// Adds topics to a stream, making it if it is new. On an error nothing is added.
    pub fn declare(&mut self, now: Instant, stream: &str, topics: &[&str]) -> Result<Vec<TopicId>, Error> {
        topic::check_topic(stream)?;
        let id = self.stream_ids.get(stream).copied();
        if id.is_some_and(|id| self.streams[id.index()].kind != TopicKind::Plain) {
            return Err(Error::TopicTaken { name: stream.to_owned() });
        }
        let mut new = HashSet::new();
        for &name in topics {
            topic::check_topic(name)?;
            if self.owner_of(name).is_some_and(|owner| Some(owner) != id) {
                return Err(Error::TopicTaken { name: name.to_owned() });
            }
            new.extend(self.find(name).is_none().then_some(name));
        }
        if topics.is_empty() {
            return Ok(Vec::new());
        } else if !new.is_empty() {
            self.check_room(new.len())?;
        }
        let id = id.unwrap_or_else(|| {
            let free = self.free_plain.pop_first();
            self.begin_stream(stream, TopicKind::Plain, free)
        });
        Ok(topics.iter().map(|name| self.find(name).unwrap_or_else(|| self.add(now, name, id))).collect())
    }

    /// Adds a topic of snapshots and then one of changes, each alone in its stream, and returns the second.
    pub fn declare_state(&mut self, now: Instant, name: &str) -> Result<TopicId, Error> {
        topic::check_topic(name)?;
        let id = self.stream_ids.get(name).copied().or(self.owner_of(name));
        if self.find(name).is_some() || id.is_some_and(|id| self.streams[id.index()].kind != TopicKind::State) {
            return Err(Error::TopicTaken { name: name.to_owned() });
        }
        self.check_room(2)?;
        let id = id.unwrap_or_else(|| {
            let free = self.free_state.pop_first();
            self.begin_stream(name, TopicKind::Snapshots, free.map(StreamId::snapshots));
            self.begin_stream(name, TopicKind::State, free)
        });
        self.add(now, name, id.snapshots());
        Ok(self.add(now, name, id))
    }

    /// Ends a topic that is [open](Self::open), after this message of its stream.
    pub fn retire(&mut self, now: Instant, topic: TopicId, last: u64) {
        for id in self.with_snapshots(topic) {
            self.live.remove(id);
            self.topics.entry(id).and_modify(|it| it.retired_at = Some(now));
        }
        self.retirements.add(self.items, Retirement { topic: topic.0, last, at: now - self.born_at });
        self.items += 1;
    }

    /// Forgets the topics that were retired before this time. `newest` gives a stream's last message. `forget` is told
    /// of each, with its name and kind if no later topic has that name. `forget_used` is told of those that are
    /// [used](Self::used_topics).
    pub fn forget_before(
        &mut self,
        time: Instant,
        newest: impl Fn(StreamId) -> u64,
        mut forget: impl FnMut(TopicId, Option<(&str, TopicKind)>),
        mut forget_used: impl FnMut(TopicId, &str),
    ) {
        while let Some(topic) = self.retirements.oldest_before(time - self.born_at) {
            for id in self.with_snapshots(topic) {
                let Topic { name, stream, .. } = self.topics.remove(&id).expect("a topic is retired once");
                let was_last = self.topic_ids.get(&name) == Some(&id);
                if was_last {
                    self.topic_ids.remove(&name);
                }
                if id == topic {
                    forget(id, was_last.then_some((&name, self.streams[stream.index()].kind)));
                }
                if newest(stream) > self.streams[stream.index()].generation.base {
                    forget_used(id, &name);
                }
                self.leave_stream(stream, newest(stream));
            }
            let first = self.topics.range(..topic).next_back().map_or(0, |(before, _)| before.0 + 1);
            let until = self.topics.range(topic..).next().map_or(self.items, |(after, _)| after.0);
            self.retirements.forget_oldest(first..until);
        }
        if self.topic_ids.len() < self.topic_ids.capacity() / 8 {
            self.topic_ids.shrink_to_fit();
            self.stream_ids.shrink_to_fit();
        }
    }

    /// The topics whose streams have had a message. `newest` gives a stream's last.
    pub fn used_topics(&self, newest: impl Fn(StreamId) -> u64) -> impl Iterator<Item = (TopicId, &str)> {
        let is_used = move |it: &Topic| newest(it.stream) > self.streams[it.stream.index()].generation.base;
        self.topics.iter().filter(move |(_, it)| is_used(it)).map(|(&id, it)| (id, it.name.as_str()))
    }

    /// Writes as many items as fit, moving `next` past them. Returns the packet's length.
    pub fn write_page(&self, epoch: Epoch, next: &mut u32, more: bool, buffer: &mut [u8]) -> usize {
        let forgotten = Some(self.forgotten()).filter(|&items| items > 0);
        let page = wire::Catalog {
            first_topic: *next,
            forgotten,
            forgotten_number: self.forgotten_number.into(),
            more,
            most_topics: self.most_topics,
            entries: List::default(),
        };
        let mut writer = Body::Catalog(page).start(epoch, buffer);
        while *next < self.items
            && let item = self.item(*next)
            && writer.try_put(&item)
        {
            *next += if let CatalogItem::Gap(gap) = item { gap.items } else { 1 };
        }
        writer.finish()
    }

    fn item(&self, number: u32) -> CatalogItem<'_> {
        let next_topic = self.topics.range(TopicId(number)..).next();
        if let Some((_, topic)) = next_topic.filter(|(id, _)| id.0 == number) {
            let Stream { ref name, kind, generation, .. } = self.streams[topic.stream.index()];
            let stream_name = Some(name.as_str()).filter(|name| *name != topic.name);
            let history = TopicHistory { generation, retired_at: topic.retired_at.map(|at| at - self.born_at) };
            return CatalogItem::Topic(
                CatalogEntry { topic: &topic.name, kind, stream: topic.stream, stream_name },
                history,
            );
        }
        match self.retirements.first_item_from(number) {
            Some((place, item)) if place == number => item,
            later => {
                let end = later.map_or(self.items, |it| it.0).min(next_topic.map_or(self.items, |(id, _)| id.0));
                let (retired_by, last_stream) = (self.retirements.forgotten().1, self.streams.len() as u32 - 1);
                CatalogItem::Gap(Gap { items: end - number, retired_by, last_stream: StreamId(last_stream) })
            }
        }
    }

    fn owner_of(&self, topic: &str) -> Option<StreamId> {
        self.topic_ids.get(topic).map(|id| self.topics[id].stream)
    }

    fn with_snapshots(&self, topic: TopicId) -> impl Iterator<Item = TopicId> + use<> {
        topic.with_snapshots(self.streams[self.topics[&topic].stream.index()].kind)
    }

    fn check_room(&self, topics: usize) -> Result<(), Error> {
        let items = self.items as usize + topics;
        if let Some(most) = self.most_topics.filter(|&most| items > most as usize) {
            Err(Error::TooManyTopics { limit: most as usize })
        } else if self.topics.len() + topics > MAX_TOPICS {
            Err(Error::TooManyTopics { limit: MAX_TOPICS })
        } else if items > MAX_CATALOG_ITEMS {
            Err(Error::OutOfTopicNumbers)
        } else {
            Ok(())
        }
    }

    fn begin_stream(&mut self, name: &str, kind: TopicKind, free: Option<StreamId>) -> StreamId {
        let id = free.unwrap_or_else(|| {
            let (name, generation) = Default::default();
            self.streams.push(Stream { name, kind, generation, topics: 0, last_topic: TopicId(0) });
            StreamId(self.streams.len() as u32 - 1)
        });
        self.streams[id.index()].name = name.into();
        self.stream_ids.insert(name.into(), id);
        self.new_streams.push((id, kind));
        id
    }

    fn leave_stream(&mut self, id: StreamId, newest: u64) {
        let stream = &mut self.streams[id.index()];
        stream.topics -= 1;
        if stream.topics == 0 {
            stream.generation = Generation { count: stream.generation.count + 1, base: newest };
            self.stream_ids.remove(&std::mem::take(&mut stream.name));
            match stream.kind {
                TopicKind::Plain => _ = self.free_plain.insert(id),
                TopicKind::State => _ = self.free_state.insert(id),
                TopicKind::Snapshots => {}
            }
        }
    }

    fn add(&mut self, now: Instant, name: &str, stream: StreamId) -> TopicId {
        let (id, owner) = (TopicId(self.items), &mut self.streams[stream.index()]);
        (owner.topics, owner.last_topic, self.items) = (owner.topics + 1, id, self.items + 1);
        self.topics.insert(id, Topic { name: name.into(), stream, declared_at: now, retired_at: None });
        self.live.push(id, LiveTopic { stream, kind: owner.kind, base: owner.generation.base });
        self.topic_ids.insert(name.into(), id);
        id
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_last_topic_number_fits_a_record_and_can_be_retired() {
        let (now, mut catalog) = (Instant::default(), Catalog::default());
        catalog.items = MAX_CATALOG_ITEMS as u32 - 1;
        assert_eq!(catalog.declare(now, "a", &["a"]), Ok(vec![TopicId(u32::MAX / 2)]));
        assert_eq!(catalog.declare(now, "b", &["b"]), Err(Error::OutOfTopicNumbers));
        catalog.retire(now, TopicId(u32::MAX / 2), 0);
        assert_eq!(catalog.find("a"), None);
    }
}
