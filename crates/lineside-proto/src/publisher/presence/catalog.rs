//! The topics that a publisher has declared, and the streams that they belong to.

use std::collections::{HashMap, HashSet};

use crate::wire::{self, Body, CatalogEntry, List};
use crate::{Epoch, Error, Instant, MAX_TOPICS, StreamId, TopicId, TopicKind, topic};

#[derive(Debug)]
struct Topic {
    name: String,
    kind: TopicKind,
    stream: StreamId,
    declared_at: Instant,
}

#[derive(Debug, Default)]
pub struct Catalog {
    topics: Vec<Topic>,
    streams: Vec<String>,
    /// The latest topic of each stream.
    last_topics: Vec<TopicId>,
    topic_ids: HashMap<String, TopicId>,
    stream_ids: HashMap<String, StreamId>,
    /// Desks may have been told of it, so it is never raised.
    most_topics: Option<u32>,
}

impl Catalog {
    pub fn topic_count(&self) -> u32 {
        self.topics.len() as u32
    }

    pub fn limit_to(&mut self, more_topics: u32) {
        self.most_topics = Some(self.topic_count().saturating_add(more_topics).min(self.limit() as u32));
    }

    fn limit(&self) -> usize {
        self.most_topics.map_or(MAX_TOPICS, |most| most as usize)
    }

    pub fn stream_names(&self) -> &[String] {
        &self.streams
    }

    pub fn find(&self, topic: &str) -> Option<TopicId> {
        self.topic_ids.get(topic).copied()
    }

    pub fn stream_of(&self, topic: TopicId) -> Option<StreamId> {
        self.topics.get(topic.0 as usize).map(|topic| topic.stream)
    }

    pub fn kind_of(&self, topic: TopicId) -> Option<TopicKind> {
        self.topics.get(topic.0 as usize).map(|topic| topic.kind)
    }

    /// Whether the stream exists, and the first `known` topics include all that it had before `time`.
    pub fn was_known_before(&self, stream: StreamId, known: u32, time: Instant) -> bool {
        let are_others_younger = self.topics.get(known as usize).is_none_or(|next| next.declared_at >= time);
        self.last_topics.get(stream.index()).is_some_and(|last| last.0 < known || are_others_younger)
    }

    /// Adds topics to a stream, making it if it is new. On an error nothing is added.
    pub fn declare(&mut self, now: Instant, stream: &str, topics: &[&str]) -> Result<Vec<TopicId>, Error> {
        topic::check_topic(stream)?;
        let id = self.stream_ids.get(stream).copied().unwrap_or(StreamId(self.streams.len() as u32));
        if self.last_topics.get(id.index()).is_some_and(|&last| self.kind_of(last) != Some(TopicKind::Plain)) {
            return Err(Error::TopicTaken { name: stream.to_owned() });
        }
        let mut new = HashSet::new();
        for &name in topics {
            topic::check_topic(name)?;
            match self.find(name).and_then(|topic| self.stream_of(topic)) {
                Some(owner) if owner != id => return Err(Error::TopicTaken { name: name.to_owned() }),
                Some(_) => {}
                None => _ = new.insert(name),
            }
        }
        if self.topics.len() + new.len() > self.limit() {
            return Err(Error::TooManyTopics { limit: self.limit() });
        }
        if id.index() == self.streams.len() && !topics.is_empty() {
            self.streams.push(stream.to_owned());
            self.last_topics.push(TopicId(0));
            self.stream_ids.insert(stream.to_owned(), id);
        }
        let mut add = |name: &str| {
            *self.topic_ids.entry(name.to_owned()).or_insert_with(|| {
                self.last_topics[id.index()] = TopicId(self.topics.len() as u32);
                self.topics.push(Topic { name: name.to_owned(), kind: TopicKind::Plain, stream: id, declared_at: now });
                self.last_topics[id.index()]
            })
        };
        Ok(topics.iter().map(|name| add(name)).collect())
    }

    /// Adds a topic of snapshots and then one of changes, each a new stream, and returns the second.
    pub fn declare_state(&mut self, now: Instant, name: &str) -> Result<TopicId, Error> {
        topic::check_topic(name)?;
        if self.topic_ids.contains_key(name) || self.stream_ids.contains_key(name) {
            return Err(Error::TopicTaken { name: name.to_owned() });
        }
        if self.topics.len() + 2 > self.limit() {
            return Err(Error::TooManyTopics { limit: self.limit() });
        }
        for kind in [TopicKind::Snapshots, TopicKind::State] {
            let (topic, stream) = (TopicId(self.topic_count()), StreamId(self.streams.len() as u32));
            self.topics.push(Topic { name: name.to_owned(), kind, stream, declared_at: now });
            self.streams.push(name.to_owned());
            self.last_topics.push(topic);
            self.topic_ids.insert(name.to_owned(), topic);
            self.stream_ids.insert(name.to_owned(), stream);
        }
        Ok(self.topic_ids[name])
    }

    /// Writes as many names as fit, moving `next` past them. Returns the packet's length.
    pub fn write_page(&self, epoch: Epoch, next: &mut u32, more: bool, buffer: &mut [u8]) -> usize {
        let page = wire::Catalog { first_topic: *next, more, most_topics: self.most_topics, entries: List::default() };
        let mut writer = Body::Catalog(page).start(epoch, buffer);
        for Topic { name: topic, kind, stream, .. } in self.topics.iter().skip(*next as usize) {
            let stream_name = Some(self.streams[stream.index()].as_str()).filter(|name| name != topic);
            if !writer.try_put(&CatalogEntry { topic, kind: *kind, stream: *stream, stream_name }) {
                break;
            }
            *next += 1;
        }
        writer.finish()
    }
}
