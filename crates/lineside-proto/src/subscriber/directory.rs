//! The names of one epoch's topics and streams, and which of them the application wants.

use crate::wire::CatalogEntry;
use crate::{MAX_TOPICS, StreamId, TopicId, topic};

/// All that the path of a message needs to know about its topic.
#[derive(Debug, Clone, Copy)]
struct Routing {
    stream: StreamId,
    is_wanted: bool,
}

#[derive(Debug)]
struct StreamEntry {
    name: Box<str>,
    wanted_topics: u32,
}

#[derive(Debug, Default)]
pub(super) struct Directory {
    routings: Vec<Routing>,
    topic_names: Vec<Box<str>>,
    streams: Vec<StreamEntry>,
}

impl Directory {
    pub fn topic_count(&self) -> u32 {
        self.routings.len() as u32
    }

    /// Adds the next topic, unless the entry is one that no publisher could have made.
    pub fn add(&mut self, entry: &CatalogEntry<'_>) -> Option<TopicId> {
        let stream_name = entry.stream_name.unwrap_or(entry.topic);
        topic::check_topic(entry.topic).and(topic::check_topic(stream_name)).ok()?;
        if self.routings.len() == MAX_TOPICS || entry.stream.index() > self.streams.len() {
            return None;
        }
        if entry.stream.index() == self.streams.len() {
            self.streams.push(StreamEntry { name: stream_name.into(), wanted_topics: 0 });
        }
        self.routings.push(Routing { stream: entry.stream, is_wanted: false });
        self.topic_names.push(entry.topic.into());
        Some(TopicId(self.topic_count() - 1))
    }

    #[inline]
    pub fn stream_of(&self, topic: TopicId) -> Option<StreamId> {
        self.routings.get(topic.0 as usize).map(|routing| routing.stream)
    }

    #[inline]
    pub fn is_wanted(&self, topic: TopicId) -> bool {
        self.routings.get(topic.0 as usize).is_some_and(|routing| routing.is_wanted)
    }

    pub fn is_stream_wanted(&self, stream: StreamId) -> bool {
        self.streams[stream.index()].wanted_topics > 0
    }

    /// Returns the topic's stream.
    pub fn set_wanted(&mut self, topic: TopicId, is_wanted: bool) -> StreamId {
        let routing = &mut self.routings[topic.0 as usize];
        let wanted_topics = &mut self.streams[routing.stream.index()].wanted_topics;
        *wanted_topics = *wanted_topics + u32::from(is_wanted) - u32::from(routing.is_wanted);
        routing.is_wanted = is_wanted;
        routing.stream
    }

    pub fn topics_matching(&self, pattern: &str) -> Vec<TopicId> {
        let is_wild = topic::has_wildcard(pattern);
        let selects = |name: &str| if is_wild { topic::matches(pattern, name) } else { pattern == name };
        (0..).map(TopicId).zip(&self.topic_names).filter(|(_, name)| selects(name)).map(|(id, _)| id).collect()
    }

    /// The names of a topic and of its stream.
    #[inline]
    pub fn names(&self, topic: TopicId) -> (&str, &str) {
        let index = topic.0 as usize;
        (&self.topic_names[index], self.stream_name(self.routings[index].stream))
    }

    #[inline]
    pub fn stream_name(&self, stream: StreamId) -> &str {
        &self.streams[stream.index()].name
    }
}
