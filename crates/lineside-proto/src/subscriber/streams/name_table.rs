//! The names that an author's events need, apart from any epoch in the table: a copy of an epoch's, or a merged feed's own.

use std::time::Duration;

use compact_str::CompactString;

use super::authors::Names;
use crate::subscriber::freshness::PublisherClock;
use crate::subscriber::presence::{MaxAges, StreamKey};
use crate::wire::Stamp;
use crate::{Epoch, Instant, Source, StreamId, TopicId, TopicKind, TopicMap, topic};

/// A message can be older than the origin of the desk's clock, so [`desk_time`] begins this long before that.
pub const BEFORE_ORIGIN: Duration = Duration::from_secs(365 * 86_400);

/// A time of the desk's, as merges count it. A merged feed's events are stamped with it, since they come from several clocks.
#[inline]
pub fn desk_time(at: Instant) -> Duration {
    (at - Instant::default()) + BEFORE_ORIGIN
}

/// Out of line, so that it costs a plain publisher's messages nothing.
#[inline(never)]
fn age_by_desk_time(now: Instant, stamp: Stamp) -> Duration {
    desk_time(now).saturating_sub(stamp.uptime())
}

/// A topic's number is never used again, so each name is copied once.
#[derive(Debug)]
pub struct NameTable {
    pub epoch: Epoch,
    pub publisher: CompactString,
    /// Absent for a merged feed.
    pub clock: Option<PublisherClock>,
    pub max_ages: MaxAges,
    pub window: Duration,
    pub topics: TopicMap<TopicNames>,
    /// Every topic that it has had has a lower number.
    pub topic_count: u32,
}

/// Every message is read with one of these, so each has a cache line to itself.
#[derive(Debug, Clone)]
#[repr(align(64))]
pub struct TopicNames {
    pub name: CompactString,
    /// Absent if it is the same.
    pub stream_name: Option<Box<str>>,
    pub stream: StreamKey,
    pub kind: TopicKind,
}

impl NameTable {
    /// With no topics.
    pub fn new(Source { publisher, epoch }: Source<'_>, clock: Option<PublisherClock>, window: Duration) -> Self {
        let (max_ages, topics) = Default::default();
        Self { epoch, publisher: publisher.into(), clock, max_ages, window, topics, topic_count: 0 }
    }

    /// Takes in what has changed in the table that it is a copy of.
    pub fn update_from(&mut self, original: &Self) {
        (self.max_ages, self.window) = (original.max_ages.clone(), original.window);
        let copied = std::mem::replace(&mut self.topic_count, original.topic_count);
        original.topics.iter_from(copied).for_each(|(id, names)| self.topics.push(id, names.clone()));
        if self.topics.count() > original.topics.count() + original.topics.count() / 4 {
            self.topics.retain(|id, _| original.topics.get(id).is_some());
        }
    }

    pub fn bytes(&self) -> usize {
        let of_topic =
            |it: &TopicNames| size_of::<TopicNames>() + it.name.len() + it.stream_name.as_deref().map_or(0, str::len);
        2 * size_of::<Self>() + self.topics.iter_from(0).map(|(_, topic)| of_topic(topic)).sum::<usize>()
    }

    #[inline]
    pub fn entry(&self, topic: TopicId) -> &TopicNames {
        self.topics.get(topic).expect("a name outlives all mention of it")
    }
}

impl Names for NameTable {
    #[inline]
    fn source(&self) -> Source<'_> {
        Source { publisher: &self.publisher, epoch: self.epoch }
    }

    #[inline(always)]
    fn topic(&self, topic: TopicId) -> (&str, &str, TopicKind) {
        let TopicNames { name, stream_name, kind, .. } = self.entry(topic);
        (name, stream_name.as_deref().unwrap_or(name), *kind)
    }

    fn stream(&self, topic: TopicId) -> StreamKey {
        self.entry(topic).stream
    }

    fn topics_matching(&self, pattern: &str) -> Vec<TopicId> {
        self.topics.iter_from(0).filter(|(_, it)| topic::matches(pattern, &it.name)).map(|(id, _)| id).collect()
    }

    fn topics_of(&self, stream: StreamId) -> Vec<TopicId> {
        self.topics.iter_from(0).filter(|(_, it)| it.stream.0 == stream).map(|(id, _)| id).collect()
    }

    #[inline(always)]
    fn age(&self, now: Instant, stamp: Stamp) -> Duration {
        match &self.clock {
            Some(clock) => clock.age_of(now, stamp),
            None => age_by_desk_time(now, stamp),
        }
    }

    #[inline(always)]
    fn max_age(&self, topic: TopicId, stamp: Stamp) -> Duration {
        self.max_ages.at(topic, stamp)
    }

    fn window(&self) -> Duration {
        self.window
    }

    fn is_merged_feed(&self) -> bool {
        self.clock.is_none()
    }
}
