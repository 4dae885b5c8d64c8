//! The topics that a publisher has declared, and the streams that they belong to.

use std::collections::{HashMap, HashSet};

use crate::wire::{self, Body, CatalogEntry, List};
use crate::{Epoch, Error, Instant, MAX_TOPICS, StreamId, TopicId, topic};

#[derive(Debug)]
struct Topic {
    name: String,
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
}

impl Catalog {
    pub fn topic_count(&self) -> u32 {
        self.topics.len() as u32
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

    /// Whether the stream exists, and the first `known` topics include all that it had before `time`.
    pub fn was_known_before(&self, stream: StreamId, known: u32, time: Instant) -> bool {
        let are_others_younger = self.topics.get(known as usize).is_none_or(|next| next.declared_at >= time);
        self.last_topics.get(stream.index()).is_some_and(|last| last.0 < known || are_others_younger)
    }

    /// Adds topics to a stream, making it if it is new. On an error nothing is added.
    pub fn declare(&mut self, now: Instant, stream: &str, topics: &[&str]) -> Result<Vec<TopicId>, Error> {
        topic::check_topic(stream)?;
        let id = self.stream_ids.get(stream).copied().unwrap_or(StreamId(self.streams.len() as u32));
        let mut new = HashSet::new();
        for &name in topics {
            topic::check_topic(name)?;
            match self.find(name).and_then(|topic| self.stream_of(topic)) {
                Some(owner) if owner != id => return Err(Error::TopicTaken { name: name.to_owned() }),
                Some(_) => {}
                None => _ = new.insert(name),
            }
        }
        if self.topics.len() + new.len() > MAX_TOPICS {
            return Err(Error::TooManyTopics { limit: MAX_TOPICS });
        }
        if id.index() == self.streams.len() && !topics.is_empty() {
            self.streams.push(stream.to_owned());
            self.last_topics.push(TopicId(0));
            self.stream_ids.insert(stream.to_owned(), id);
        }
        let mut add = |name: &str| {
            *self.topic_ids.entry(name.to_owned()).or_insert_with(|| {
                self.last_topics[id.index()] = TopicId(self.topics.len() as u32);
                self.topics.push(Topic { name: name.to_owned(), stream: id, declared_at: now });
                self.last_topics[id.index()]
            })
        };
        Ok(topics.iter().map(|name| add(name)).collect())
    }

    /// Writes as many names as fit, moving `next` past them. Returns the packet's length.
    pub fn write_page(&self, epoch: Epoch, next: &mut u32, more: bool, buffer: &mut [u8]) -> usize {
        let page = wire::Catalog { first_topic: *next, more, entries: List::default() };
        let mut writer = Body::Catalog(page).start(epoch, buffer);
        for Topic { name: topic, stream, .. } in self.topics.iter().skip(*next as usize) {
            let stream_name = Some(self.streams[stream.index()].as_str()).filter(|name| name != topic);
            if !writer.try_put(&CatalogEntry { topic, stream: *stream, stream_name }) {
                break;
            }
            *next += 1;
        }
        writer.finish()
    }
}
