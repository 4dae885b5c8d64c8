//! Gives the events in the inbox their names and ages, as the application reads them.

use std::collections::vec_deque;
use std::time::Duration;

use super::feed::Feed;
use super::freshness::Notice;
use super::streams::{Entries, Inbox, QueuedEvent};
use crate::wire::{Service, Stamp};
use crate::{Disagreement, Event, Instant, Loss, Message, Seq, Source, StreamId, TopicId, TopicKind, member};

/// What an epoch's events need in order to be read.
pub(super) trait Names {
    fn source(&self) -> Source<'_>;
    /// Its name, its stream's name and its kind.
    fn topic(&self, topic: TopicId) -> (&str, &str, TopicKind);
    fn stream(&self, stream: StreamId) -> &str;
    fn age(&self, now: Instant, stamp: Stamp) -> Duration;
}

impl Names for Feed {
    #[inline]
    fn source(&self) -> Source<'_> {
        self.source()
    }

    #[inline]
    fn topic(&self, topic: TopicId) -> (&str, &str, TopicKind) {
        let (name, stream) = self.directory().names(topic);
        (name, stream, self.directory().kind(topic))
    }

    fn stream(&self, stream: StreamId) -> &str {
        self.directory().stream_name(stream)
    }

    #[inline]
    fn age(&self, now: Instant, stamp: Stamp) -> Duration {
        self.survey.clock.age(now, stamp.uptime())
    }
}

/// The events that are waiting, oldest first.
#[derive(Debug, Clone)]
pub struct Events<'a> {
    now: Instant,
    notices: vec_deque::Iter<'a, Notice>,
    entries: Entries<'a>,
    feeds: &'a [Option<Feed>],
}

impl<'a> Events<'a> {
    pub(super) fn new(now: Instant, inbox: &'a Inbox, feeds: &'a [Option<Feed>]) -> Self {
        Self { now, notices: inbox.notices.iter(), entries: inbox.waiting(), feeds }
    }

    /// Gives the messages that follow their ages as of this time.
    #[inline]
    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
    }
}

impl<'a> Iterator for Events<'a> {
    type Item = Event<'a>;

    #[inline]
    fn next(&mut self) -> Option<Event<'a>> {
        if let Some(notice) = self.notices.next() {
            return Some(notice.as_event());
        }
        let (slot, event, payloads) = self.entries.next()?;
        Some(read(self.now, event, payloads, self.feeds[slot].as_ref().expect("a feed outlives its events")))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let len = self.notices.len() + self.entries.len();
        (len, Some(len))
    }
}

impl ExactSizeIterator for Events<'_> {}

#[inline]
pub(super) fn read<'a>(now: Instant, event: &QueuedEvent, payloads: &'a [u8], names: &'a impl Names) -> Event<'a> {
    let source = names.source();
    let of_feed = |epoch| Source { publisher: member::feed_of(source.publisher).unwrap_or_default(), epoch };
    match *event {
        QueuedEvent::Message { topic: topic_id, seq, stamp, ref payload } => {
            let (topic, stream, kind) = names.topic(topic_id);
            let (payload, age) = (&payloads[payload.clone()], names.age(now, stamp));
            Event::Message(Message { source, topic, topic_id, kind, stream, seq: Seq(seq), payload, age })
        }
        QueuedEvent::Loss { stream, topic, first, last, cause } => {
            let (stream, topic) = (names.stream(stream), topic.map(|topic| names.topic(topic).0));
            Event::Loss(Loss { source, stream, topic, first: Seq(first), last: last.map(Seq), cause })
        }
        QueuedEvent::FeedMessage { epoch, topic, id, seq, stamp, ref payload } => {
            let ((topic, stream, kind), source, topic_id) = (names.topic(topic), of_feed(epoch), TopicId(id.into()));
            let (payload, age) = (&payloads[payload.start as usize..payload.end as usize], names.age(now, stamp));
            Event::Message(Message { source, topic, topic_id, kind, stream, seq: Seq(seq), payload, age })
        }
        QueuedEvent::FeedLoss { epoch, topic, first, last, cause, .. } => {
            Event::Loss(Loss::new(of_feed(epoch), names.topic(topic).0, Seq(first), last.map(Seq), cause))
        }
        QueuedEvent::FeedBegan(epoch) => Event::NewEpoch(of_feed(epoch)),
        QueuedEvent::FeedClosed(epoch) => Event::Closed(of_feed(epoch)),
        QueuedEvent::SpareLost => Event::SpareLost(source),
        QueuedEvent::SpareBack => Event::SpareBack(source),
        QueuedEvent::Disagreement { topic, seq } => {
            Event::Disagreement(Disagreement::new(source, names.topic(topic).0, Seq(seq)))
        }
        QueuedEvent::LossOfUnnamed => Event::Loss(Loss::of_unnamed(source)),
        QueuedEvent::NewEpoch => Event::NewEpoch(source),
        QueuedEvent::Silent => Event::Silent(source),
        QueuedEvent::Back => Event::Back(source),
        QueuedEvent::Closed => Event::Closed(source),
        QueuedEvent::NameConflict => Event::NameConflict(source),
        QueuedEvent::Served(Service::Multicast) => Event::Multicast(source),
        QueuedEvent::Served(Service::Unicast) => Event::Unicast(source),
        QueuedEvent::Served(Service::OverBudget) => Event::OverBudget(source),
    }
}
