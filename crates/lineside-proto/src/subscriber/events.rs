//! Gives the events in the inbox their names and ages, as the application reads them.

use super::freshness::NoticeIter;
use super::names::Epochs;
use super::streams::{Chunk, Entries, Inbox, Names, QueuedEvent, Scope};
use crate::wire::{Service, Stamp};
use crate::{Cause, Disagreement, Event, Instant, Loss, Message, Retired, Seq, Step, TopicId};

/// The events that are waiting, oldest first.
#[derive(Debug, Clone)]
pub struct Events<'a> {
    now: Instant,
    notices: NoticeIter<'a>,
    entries: Entries<'a>,
    epochs: Epochs<'a>,
}

impl<'a> Events<'a> {
    pub(super) fn new(now: Instant, inbox: &'a Inbox, epochs: Epochs<'a>) -> Self {
        Self { now, notices: inbox.notices.iter(), entries: inbox.waiting(), epochs }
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
            return Some(notice.as_event(self.now));
        }
        let (author, event, chunk) = self.entries.next()?;
        Some(read(self.now, event, chunk, self.epochs.names_of(author)))
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let len = self.notices.size_hint().0 + self.entries.len();
        (len, Some(len))
    }
}

impl ExactSizeIterator for Events<'_> {}

#[inline]
pub(super) fn read<'a>(
    now: Instant,
    event: &QueuedEvent,
    chunk: &'a Chunk,
    names: &'a (impl Names + ?Sized),
) -> Event<'a> {
    let source = names.source();

    match *event {
        QueuedEvent::Message { topic, seq, stamp, payload } => {
            match read_message(now, (topic, seq, stamp), chunk.bytes_of(payload), names) {
                (it, false) => Event::Message(it),
                (it, true) => Event::Loss(Loss::new(source, it.stream, it.seq, Some(it.seq), Cause::TooOld)),
            }
        }
        QueuedEvent::Loss { topic, scope, first, last, cause, .. } => {
            let (name, stream, _) = names.topic(topic);
            let topic = (scope == Scope::Topic).then_some(name);
            Event::Loss(Loss { source, stream, topic, first: Seq(first), last: last.map(Seq), cause })
        }
        QueuedEvent::Step { topic: topic_id, change } => {
            Event::Step(Step { source, topic: names.topic(topic_id).0, topic_id, change })
        }
        QueuedEvent::SpareLost => Event::SpareLost(source),
        QueuedEvent::SpareBack => Event::SpareBack(source),
        QueuedEvent::Withdrawn => unreachable!("withdrawn events are passed over"),
        QueuedEvent::Disagreement { topic, seq } => Event::Disagreement(Disagreement::new(
            source,
            topic.map_or(Loss::UNNAMED, |it| names.topic(it).0),
            Seq(seq),
        )),
        QueuedEvent::Retired { topic: topic_id, seq, .. } => {
            Event::Retired(Retired { source, topic: names.topic(topic_id).0, topic_id, seq: Seq(seq) })
        }
        QueuedEvent::LossOfUnnamed(cause) => Event::Loss(Loss { cause, ..Loss::of_unnamed(source) }),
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

/// Also says whether it is too old, as it can grow in a batch that the application is reading.
#[inline(always)]
pub(super) fn read_message<'a>(
    now: Instant,
    (topic_id, seq, stamp): (TopicId, u64, Stamp),
    payload: &'a [u8],
    names: &'a (impl Names + ?Sized),
) -> (Message<'a>, bool) {
    let ((topic, stream, kind), age) = (names.topic(topic_id), names.age(now, stamp));
    let message = Message { source: names.source(), topic, topic_id, kind, stream, seq: Seq(seq), payload, age };
    (message, age > names.max_age(topic_id, stamp))
}
