//! Events in the application's hands. They borrow nothing from the subscriber, which may go on running on another thread.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use compact_str::CompactString;

use super::events::{self, Names};
use super::feed::Feed;
use super::freshness::{Notice, PublisherClock};
use super::streams::{Chunk, Entries, Inbox, MaxAges, QueuedEvent};
use crate::wire::Stamp;
use crate::{Epoch, Event, Instant, Source, TopicId, TopicKind, TopicMap};

/// What [`Subscriber::lend`](crate::Subscriber::lend) fills. Keep one for each subscriber, since it remembers names.
#[derive(Debug, Default)]
pub struct Loan {
    chunks: VecDeque<Arc<Chunk>>,
    edition: u64,
    skip: usize,
    len: usize,
    /// By slot.
    epochs: Vec<Option<NamesCopy>>,
    feeds_forgotten: u64,
    notices: NoticeList,
}

/// A topic's number is never used again, so each name is copied once.
#[derive(Debug)]
struct NamesCopy {
    epoch: Epoch,
    publisher: CompactString,
    clock: PublisherClock,
    max_ages: MaxAges,
    /// Each with its stream's name, if that is another.
    topics: TopicMap<(CompactString, Option<Box<str>>, TopicKind)>,
    topic_count: u32,
}

/// It grows through a shared reference, so that notices can be added while earlier events are borrowed.
#[derive(Debug, Default)]
struct NoticeList(OnceLock<Box<(Notice, NoticeList)>>);

/// The events of a [`Loan`], oldest first. Notices that overtake are not among them: see
/// [`Subscriber::take_notice`](crate::Subscriber::take_notice).
#[derive(Debug)]
pub struct Lent<'a> {
    entries: Entries<'a>,
    epochs: &'a [Option<NamesCopy>],
    last_notice: &'a NoticeList,
}

impl Loan {
    /// From the first.
    pub fn events(&self) -> Lent<'_> {
        let entries = Entries::new(self.chunks.iter(), None, self.skip, self.len);
        Lent { entries, epochs: &self.epochs, last_notice: &self.notices }
    }

    /// `feeds_forgotten` is how many the subscriber has ever dropped.
    pub(super) fn fill(&mut self, most: usize, inbox: &mut Inbox, feeds: &[Option<Feed>], feeds_forgotten: u64) {
        self.len = inbox.waiting().len().min(most);
        self.skip = inbox.lend(self.len, &mut self.chunks, &mut self.edition);
        self.epochs.resize_with(feeds.len(), || None);
        if std::mem::replace(&mut self.feeds_forgotten, feeds_forgotten) != feeds_forgotten {
            for (copy, feed) in self.epochs.iter_mut().zip(feeds) {
                copy.take_if(|copy| feed.as_ref().is_none_or(|feed| feed.epoch != copy.epoch));
            }
        }
        for (slot, feed) in inbox.mentioned().filter_map(|slot| Some((slot, feeds[slot].as_ref()?))) {
            self.epochs[slot].get_or_insert_with(|| NamesCopy::new(feed)).update(feed);
        }
    }

    /// The last so many notices go back unread.
    pub(super) fn end(&mut self, unread_notices: usize, inbox: &mut Inbox) {
        if unread_notices > 0 {
            let nodes = Vec::from_iter(std::iter::successors(self.notices.0.get(), |node| node.1.0.get()));
            nodes.iter().rev().take(unread_notices).for_each(|node| inbox.notices.push_front(node.0.clone()));
        }
        inbox.take_back(&mut self.chunks);
        (self.skip, self.len, self.notices) = Default::default();
    }
}

impl<'a> Lent<'a> {
    /// The next, with its age as of `now`.
    #[inline]
    pub fn next_at(&mut self, now: Instant) -> Option<Event<'a>> {
        let (slot, event, payloads) = self.entries.next()?;
        Some(events::read(now, event, payloads, self.epochs[slot].as_ref().expect("its names were copied")))
    }

    /// How many come before the first message that is younger than `age`, and is not among the first so many.
    pub fn before_young(&self, now: Instant, first: usize, age: Duration) -> usize {
        if self.left() <= first {
            return self.left();
        }
        let is_young = |(slot, event, _): (usize, &QueuedEvent, _)| match (event, &self.epochs[slot]) {
            (QueuedEvent::Message { stamp, .. }, Some(names)) => names.age(now, *stamp) < age,
            _ => false,
        };
        self.entries.clone().skip(first).position(is_young).map_or(self.left(), |place| first + place)
    }

    /// How many are left.
    #[inline]
    pub fn left(&self) -> usize {
        self.entries.len()
    }

    pub(super) fn keep(&mut self, notice: Notice) -> Event<'a> {
        while let Some(next) = self.last_notice.0.get() {
            self.last_notice = &next.1;
        }
        self.last_notice.0.get_or_init(|| Box::new((notice, NoticeList::default()))).0.as_event()
    }
}

impl NamesCopy {
    fn new(feed: &Feed) -> Self {
        let (epoch, publisher, clock) = (feed.epoch, feed.name.clone(), feed.survey.clock);
        Self { epoch, publisher, clock, max_ages: MaxAges::default(), topics: TopicMap::default(), topic_count: 0 }
    }

    fn update(&mut self, feed: &Feed) {
        (self.clock, self.max_ages) = (feed.survey.clock, feed.streams().max_ages.clone());
        let directory = feed.directory();
        for id in directory.topics_from(std::mem::replace(&mut self.topic_count, directory.topic_count())) {
            let (name, stream_name, kind) = feed.topic(id);
            self.topics.push(id, (name.into(), (name != stream_name).then(|| stream_name.into()), kind));
        }
        if self.topics.count() > directory.places() + directory.places() / 4 {
            self.topics.retain(|id, _| directory.has_name_for(id));
        }
    }
}

impl Names for NamesCopy {
    #[inline]
    fn source(&self) -> Source<'_> {
        Source { publisher: &self.publisher, epoch: self.epoch }
    }

    #[inline]
    fn topic(&self, topic: TopicId) -> (&str, &str, TopicKind) {
        let (name, stream_name, kind) = self.topics.get(topic).expect("its names were copied");
        (name, stream_name.as_deref().unwrap_or(name), *kind)
    }

    #[inline]
    fn age(&self, now: Instant, stamp: Stamp) -> Duration {
        self.clock.age(now, stamp.uptime())
    }

    #[inline]
    fn max_age(&self, topic: TopicId) -> Duration {
        self.max_ages.of(topic)
    }
}

/// One by one, since a long list would overflow the stack.
impl Drop for NoticeList {
    fn drop(&mut self) {
        let mut next = self.0.take();
        while let Some(mut node) = next {
            next = node.1.0.take();
        }
    }
}
