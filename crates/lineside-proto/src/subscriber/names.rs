//! Where waiting events get their names: from their feeds, or from copies that outlast those.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use super::freshness::PublisherClock;
use super::presence::{MaxAges, StreamKey};
use super::remote_epoch::RemoteEpoch;
use super::streams::{Author, Authors, Inbox, Names};
use crate::wire::Stamp;
use crate::{Epoch, Instant, Source, StreamId, TopicId, TopicKind, TopicMap, topic};

/// The authors of all unread events.
#[derive(Debug, Clone, Copy)]
pub(super) struct Epochs<'a> {
    pub feeds: &'a [Option<RemoteEpoch>],
    pub departed: &'a Departed,
}

/// The epochs that have left the table of feeds, and whose events still wait. They count against `held_bytes`, as those do.
#[derive(Debug, Default)]
pub(super) struct Departed {
    pub names: FxHashMap<Author, Arc<NamesCopy>>,
    /// Each with a position that the inbox must reach before it can go.
    ends: BTreeSet<(u64, Author)>,
    pub bytes: usize,
    /// Changes whenever an epoch leaves the table, or leaves here.
    pub edition: u64,
}

/// A topic's number is never used again, so each name is copied once.
#[derive(Debug)]
pub(super) struct NamesCopy {
    epoch: Epoch,
    publisher: CompactString,
    clock: PublisherClock,
    max_ages: MaxAges,
    window: Duration,
    is_member: bool,
    topics: TopicMap<TopicCopy>,
    topic_count: u32,
}

#[derive(Debug)]
struct TopicCopy {
    name: CompactString,
    /// Absent if it is the same.
    stream_name: Option<Box<str>>,
    stream: StreamKey,
    kind: TopicKind,
}

impl<'a> Epochs<'a> {
    #[inline]
    pub fn names_of(self, author: Author) -> &'a dyn Names {
        match self.departed.names.get(&author) {
            Some(copy) => &**copy,
            None => self.feeds[author.slot()].as_ref().expect("an author outlives its events"),
        }
    }

    /// The topics that match, of the epochs whose events may be waiting.
    pub fn topics_matching(self, pattern: &str, inbox: &Inbox) -> Vec<(Author, TopicId, StreamId)> {
        let topics_of = |author| {
            let names = self.names_of(author);
            names.topics_matching(pattern).into_iter().map(move |topic| (author, topic, names.stream(topic).0))
        };
        self.authors(inbox).flat_map(topics_of).collect()
    }

    /// The age of the oldest event that waits, whatever has become of its topic.
    pub fn age_of_oldest(self, now: Instant, inbox: &Inbox) -> Option<Duration> {
        self.authors(inbox).filter_map(|it| Some(self.names_of(it).age(now, inbox.oldest_of_all(it)?))).max()
    }

    fn authors(self, inbox: &Inbox) -> impl Iterator<Item = Author> {
        inbox.mentioned().map(|slot| inbox.author(slot)).chain(self.departed.names.keys().copied())
    }
}

impl Authors for Epochs<'_> {
    #[inline]
    fn of(&self, author: Author) -> &dyn Names {
        self.names_of(author)
    }
}

impl Departed {
    /// A feed leaves its slot. Keeps the names that its waiting events need.
    pub fn take_in(&mut self, slot: usize, feed: &RemoteEpoch, inbox: &mut Inbox) {
        if let Some(end) = inbox.end_of(slot) {
            let mut copy = NamesCopy::new(feed);
            let topics = feed.directory().topics_from(0);
            topics.filter(|&it| inbox.last_mention(slot, it).is_some()).for_each(|topic| copy.add(topic, feed));
            self.bytes += copy.bytes();
            self.names.insert(inbox.author(slot), Arc::new(copy));
            self.ends.insert((end, inbox.author(slot)));
        }
        inbox.vacate(slot);
        self.edition += 1;
    }

    /// Drops those whose events have been read.
    pub fn review(&mut self, inbox: &Inbox) {
        while let Some(&(end, author)) = self.ends.first().filter(|first| first.0 <= inbox.position()) {
            self.ends.remove(&(end, author));
            // A notice may have been moved back.
            if let Some(end) = inbox.end_of_topics(author) {
                self.ends.insert((end, author));
            } else if let Some(copy) = self.names.remove(&author) {
                (self.bytes, self.edition) = (self.bytes - copy.bytes(), self.edition + 1);
            }
        }
    }
}

impl NamesCopy {
    /// With no topics.
    pub fn new(feed: &RemoteEpoch) -> Self {
        Self {
            epoch: feed.epoch,
            publisher: feed.name.clone(),
            clock: feed.survey.clock,
            max_ages: feed.directory().max_ages.clone(),
            window: feed.window(),
            is_member: feed.is_member(),
            topics: TopicMap::default(),
            topic_count: 0,
        }
    }

    /// Takes in what reading needs, for all of the feed's topics.
    pub fn update(&mut self, feed: &RemoteEpoch) {
        let directory = feed.directory();
        (self.clock, self.max_ages) = (feed.survey.clock, directory.max_ages.clone());
        let copied = std::mem::replace(&mut self.topic_count, directory.topic_count());
        directory.topics_from(copied).for_each(|topic| self.add(topic, feed));
        if self.topics.count() > directory.places() + directory.places() / 4 {
            self.topics.retain(|id, _| directory.has_name_for(id));
        }
    }

    fn add(&mut self, topic: TopicId, feed: &RemoteEpoch) {
        let (name, stream_name, kind) = feed.topic(topic);
        let stream_name = (name != stream_name).then(|| stream_name.into());
        self.topics.push(topic, TopicCopy { name: name.into(), stream_name, stream: feed.stream(topic), kind });
    }

    fn bytes(&self) -> usize {
        let of_topic =
            |it: &TopicCopy| size_of::<TopicCopy>() + it.name.len() + it.stream_name.as_deref().map_or(0, str::len);
        2 * size_of::<Self>() + self.topics.iter_from(0).map(|(_, topic)| of_topic(topic)).sum::<usize>()
    }

    #[inline]
    fn entry(&self, topic: TopicId) -> &TopicCopy {
        self.topics.get(topic).expect("its names were copied")
    }
}

impl Names for NamesCopy {
    #[inline]
    fn source(&self) -> Source<'_> {
        Source { publisher: &self.publisher, epoch: self.epoch }
    }

    #[inline]
    fn topic(&self, topic: TopicId) -> (&str, &str, TopicKind) {
        let TopicCopy { name, stream_name, kind, .. } = self.entry(topic);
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

    #[inline]
    fn age(&self, now: Instant, stamp: Stamp) -> Duration {
        self.clock.age(now, stamp.uptime())
    }

    #[inline]
    fn max_age(&self, topic: TopicId, stamp: Stamp) -> Duration {
        self.max_ages.at(topic, stamp)
    }

    fn window(&self) -> Duration {
        self.window
    }

    fn is_member(&self) -> bool {
        self.is_member
    }
}

impl Names for RemoteEpoch {
    fn source(&self) -> Source<'_> {
        self.source()
    }

    fn topic(&self, topic: TopicId) -> (&str, &str, TopicKind) {
        let (name, stream) = self.directory().names(topic);
        (name, stream, self.directory().kind(topic))
    }

    fn stream(&self, topic: TopicId) -> StreamKey {
        self.directory().stream_key(topic)
    }

    fn topics_matching(&self, pattern: &str) -> Vec<TopicId> {
        self.directory().names_matching(pattern).collect()
    }

    fn topics_of(&self, stream: StreamId) -> Vec<TopicId> {
        let topics = self.directory().topics_of(stream).iter().copied();
        topics.filter(|&it| self.directory().is_wanted(it) && !self.directory().is_retired(it)).collect()
    }

    fn age(&self, now: Instant, stamp: Stamp) -> Duration {
        self.survey.clock.age(now, stamp.uptime())
    }

    fn max_age(&self, topic: TopicId, stamp: Stamp) -> Duration {
        self.directory().max_ages.at(topic, stamp)
    }

    fn window(&self) -> Duration {
        self.liveness.window()
    }

    fn is_member(&self) -> bool {
        self.survey.is_merged
    }
}
