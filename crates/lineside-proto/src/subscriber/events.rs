//! Gives the events in the inbox their names and ages, as the application reads them.

use std::collections::vec_deque;

use super::feed::Feed;
use super::freshness::Notice;
use super::streams::{Inbox, QueuedEvent};
use crate::wire::Service;
use crate::{Event, Instant, Loss, Message, Seq};

/// The events that are waiting, oldest first.
#[derive(Debug, Clone)]
pub struct Events<'a> {
    now: Instant,
    notices: vec_deque::Iter<'a, Notice>,
    entries: std::slice::Iter<'a, (usize, QueuedEvent)>,
    payloads: &'a [u8],
    feeds: &'a [Option<Feed>],
}

impl<'a> Events<'a> {
    pub(super) fn new(now: Instant, inbox: &'a Inbox, feeds: &'a [Option<Feed>]) -> Self {
        Self { now, notices: inbox.notices.iter(), entries: inbox.waiting().iter(), payloads: inbox.payloads(), feeds }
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
        let (slot, event) = self.entries.next()?;
        let feed = self.feeds[*slot].as_ref().expect("a feed outlives its events");
        let source = feed.source();
        Some(match *event {
            QueuedEvent::Message { topic: topic_id, seq, stamp, ref payload } => {
                let (topic, stream) = feed.directory().names(topic_id);
                let (payload, age) = (&self.payloads[payload.clone()], feed.survey.clock.age(self.now, stamp.uptime()));
                let kind = feed.directory().kind(topic_id);
                Event::Message(Message { source, topic, topic_id, kind, stream, seq: Seq(seq), payload, age })
            }
            QueuedEvent::Loss { stream, topic, first, last, cause } => {
                let topic = topic.map(|topic| feed.directory().names(topic).0);
                let stream = feed.directory().stream_name(stream);
                Event::Loss(Loss { source, stream, topic, first: Seq(first), last: last.map(Seq), cause })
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
        })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let len = self.notices.len() + self.entries.len();
        (len, Some(len))
    }
}

impl ExactSizeIterator for Events<'_> {}
