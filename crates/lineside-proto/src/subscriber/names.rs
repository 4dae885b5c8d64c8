//! Where waiting events get their names: from their feeds, or from copies that outlast those.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;

use super::presence::StreamKey;
use super::remote_epoch::RemoteEpoch;
use super::streams::{Author, Authors, Inbox, Merger, NameTable, Names, TopicNames};
use crate::wire::Stamp;
use crate::{Instant, Source, StreamId, TopicId, TopicKind};

/// The authors of all unread events.
#[derive(Debug, Clone, Copy)]
pub(super) struct Epochs<'a> {
    pub feeds: &'a [Option<RemoteEpoch>],
    pub merger: &'a Merger,
    pub departed: &'a Departed,
}

/// The epochs that have left the table of feeds, and whose events still wait. They count against `held_bytes`, as those do.
#[derive(Debug, Default)]
pub(super) struct Departed {
    pub names: FxHashMap<Author, Arc<NameTable>>,
    /// Each with a position that the inbox must reach before it can go.
    ends: BTreeSet<(u64, Author)>,
    pub bytes: usize,
    /// Changes whenever an epoch leaves the table, or leaves here.
    pub edition: u64,
}

impl<'a> Epochs<'a> {
    #[inline]
    pub fn names_of(self, author: Author) -> &'a dyn Names {
        match self.departed.names.get(&author) {
            Some(copy) => &**copy,
            None => match &self.feeds[author.slot()] {
                Some(feed) => feed,
                None => self.merger.names(author.slot()).expect("an author outlives its events"),
            },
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

    /// Those whose events may be waiting.
    pub fn authors(self, inbox: &Inbox) -> impl Iterator<Item = Author> {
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
            let mut copy = NameTable::of_epoch(feed);
            let topics = feed.directory().topics_from(0);
            topics.filter(|&it| inbox.last_mention(slot, it).is_some()).for_each(|topic| copy.add(topic, feed));
            self.keep(inbox.author(slot), end, copy);
        }
        inbox.vacate(slot);
        self.edition += 1;
    }

    /// The same for the runs that a merged feed has left behind.
    pub fn take_in_runs(&mut self, runs: &mut Vec<(Author, u64, NameTable)>) {
        self.edition += runs.len() as u64;
        runs.drain(..).for_each(|(author, end, names)| self.keep(author, end, names));
    }

    fn keep(&mut self, author: Author, end: u64, names: NameTable) {
        self.bytes += names.bytes();
        self.names.insert(author, Arc::new(names));
        self.ends.insert((end, author));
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

impl NameTable {
    /// A copy of an epoch's names, with no topics yet.
    pub(super) fn of_epoch(feed: &RemoteEpoch) -> Self {
        Self {
            max_ages: feed.directory().max_ages.clone(),
            ..Self::new(feed.source(), Some(feed.survey.clock), feed.window())
        }
    }

    /// Takes in what reading needs, for all of the epoch's topics.
    pub(super) fn update(&mut self, feed: &RemoteEpoch) {
        let directory = feed.directory();
        (self.clock, self.max_ages) = (Some(feed.survey.clock), directory.max_ages.clone());
        let copied = std::mem::replace(&mut self.topic_count, directory.topic_count());
        directory.topics_from(copied).for_each(|topic| self.add(topic, feed));
        if self.topics.count() > directory.places() + directory.places() / 4 {
            self.topics.retain(|id, _| directory.has_name_for(id));
        }
    }

    fn add(&mut self, topic: TopicId, feed: &RemoteEpoch) {
        let (name, stream_name, kind) = feed.topic(topic);
        let stream_name = (name != stream_name).then(|| stream_name.into());
        self.topics.push(topic, TopicNames { name: name.into(), stream_name, stream: feed.stream(topic), kind });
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

    fn is_merged_feed(&self) -> bool {
        false
    }
}
