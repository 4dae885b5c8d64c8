//! Where streams put what they deliver, and what they cannot deliver yet.

use super::chunk::{Scope, UNDATED};
use super::merge::{Carrier, MemberLoss, Merger, Output};
use super::{Ended, Hold, Inbox, QueuedEvent};
use crate::subscriber::presence::Directory;
use crate::wire::{Record, Stamp};
use crate::{Cause, Instant, Position, StreamId, SubscriberCounters, TopicId, TopicKind};

/// Lent by the subscriber, for one call.
pub struct Sink<'a> {
    pub inbox: &'a mut Inbox,
    pub hold: &'a mut Hold,
    pub counters: &'a mut SubscriberCounters,
    pub merger: &'a mut Merger,
}

/// The same, for the streams of one epoch.
pub struct Outlet<'a> {
    pub inbox: &'a mut Inbox,
    pub hold: &'a mut Hold,
    pub counters: &'a mut SubscriberCounters,
    pub slot: usize,
    directory: &'a Directory,
    /// Present if the epoch is a member of a feed.
    merger: Option<&'a mut Merger>,
}

/// What a loss notice is about.
#[derive(Debug, Clone, Copy)]
pub struct Subject {
    pub stream: StreamId,
    /// The next of its topics to end. In a member's stream, which has one topic at a time, the messages are that one's.
    pub ends_next: Option<TopicId>,
    /// Present if only this topic's messages are meant.
    pub only: Option<TopicId>,
    /// Everything that was owed from before this stamp has been told.
    pub since: Stamp,
}

impl Sink<'_> {
    #[inline]
    pub fn outlet<'a>(&'a mut self, directory: &'a Directory, slot: usize) -> Outlet<'a> {
        let merger = self.merger.has(slot).then_some(&mut *self.merger);
        Outlet { inbox: self.inbox, hold: self.hold, counters: self.counters, slot, directory, merger }
    }

    pub fn for_merge(&mut self) -> (&mut Merger, Output<'_>) {
        (self.merger, output(self.inbox, self.counters, self.hold))
    }
}

impl Outlet<'_> {
    pub fn wanted_topics(&self, stream: StreamId) -> usize {
        self.directory.wanted_topics(stream)
    }

    pub fn shares_stream(&self, topic: TopicId) -> bool {
        let (name, stream_name) = self.directory.names(topic);
        name != stream_name || self.directory.stream_of(topic).is_some_and(|it| self.directory.topics_of(it).len() > 1)
    }

    pub fn is_merged(&self, topic: TopicId) -> bool {
        self.merger.is_some() && self.directory.kind(topic) == TopicKind::Plain
    }

    /// Whether a later topic has its name.
    pub fn has_successor(&self, topic: TopicId) -> bool {
        self.directory.names_matching(self.directory.names(topic).0).any(|other| other > topic)
    }

    pub fn is_wanted(&self, topic: TopicId) -> bool {
        self.directory.is_wanted(topic)
    }

    /// A stream of several topics is followed whole, and only the wanted ones are passed on. Says whether this was.
    #[inline]
    pub fn message(&mut self, record: &Record<'_>, payload: &[u8]) -> bool {
        let (slot, is_wanted) = (self.slot, self.directory.is_wanted(record.topic));
        let record = &self.renumbered(record);
        if is_wanted && let Some((merger, directory, mut out)) = self.merge_of(record.topic) {
            merger.message(slot, (record, payload), directory, &mut out);
        } else if is_wanted {
            if let Some((merger, directory, mut out)) = self.merge_of_kind(record.topic, TopicKind::State) {
                merger.note_change(Carrier { slot, topic: record.topic }, directory, &mut out);
            }
            self.counters.messages_delivered += 1;
            self.counters.bytes_delivered += payload.len() as u64;
            self.inbox.push_message(self.slot, record, payload);
        }
        is_wanted
    }

    /// Gives a notice that stands for so many `messages`. What a member has lost, another may yet bring.
    pub fn loss(
        &mut self,
        Subject { stream, ends_next, only, since }: Subject,
        (first, last): (u64, Option<u64>),
        cause: Cause,
        messages: u64,
    ) {
        let only = only.filter(|&topic| self.directory.stream_of(topic).is_some());
        let Some(topic) = only.or(ends_next).or(self.directory.topics_of(stream).back().copied()) else { return };
        // An overdue stream gives nothing up, and names exactly whatever it then loses.
        if cause != Cause::Overdue {
            self.inbox.note_loss(self.slot);
        }
        let renumbered = |seq: u64| seq.saturating_sub(self.directory.base_of(topic));
        let (carrier, first, last) = (Carrier { slot: self.slot, topic }, renumbered(first), last.map(renumbered));
        if let Some((merger, directory, mut out)) = self.merge_of(carrier.topic) {
            return merger.loss(carrier, MemberLoss { first, last, cause }, directory, &mut out);
        }
        // What has left the window would have been too old, had it come.
        let is_too_old = || last.is_some() && self.directory.max_age_of_stream(stream, since) <= self.directory.window;
        let cause = if cause == Cause::Expired && is_too_old() { Cause::TooOld } else { cause };
        let scope = match only {
            Some(_) => Scope::Topic,
            None if self.directory.topics_of(stream).len() > 1 => Scope::SharedStream(stream),
            None => Scope::Stream,
        };
        // It may follow `Retired`, after which a topic is never behind.
        let since = if cause == Cause::Overtaken && self.directory.is_retired(topic) { UNDATED } else { since };
        self.counters.count_loss(cause, messages);
        self.inbox.push(self.slot, QueuedEvent::Loss { topic, scope, first, last, cause, since });
    }

    /// Gives the open notice for a stream that lags by over a window, unless it is a member's copy of a feed.
    pub fn overdue(&mut self, subject: Subject, first: u64) {
        if self.merger.is_none() {
            self.loss(Subject { since: UNDATED, ..subject }, (first, None), Cause::Overdue, 0);
        }
    }

    /// Whether the merge has weighed a member's topic since this time.
    pub fn is_judged_by_merge(&self, topic: TopicId, since: Instant) -> bool {
        self.is_merged(topic) && self.merger.as_ref().is_some_and(|it| it.has_reviewed_after(since))
    }

    /// The open notice for a topic whose subscription has ended before it had message `first`.
    pub fn notice_of_unsubscribe(&self, topic: TopicId, first: u64) -> QueuedEvent {
        let scope = if self.shares_stream(topic) { Scope::Topic } else { Scope::Stream };
        let first = first.saturating_sub(self.directory.base_of(topic)).max(1);
        QueuedEvent::Loss { topic, scope, first, last: None, cause: Cause::Unsubscribed, since: UNDATED }
    }

    /// Gives that notice.
    pub fn unsubscribed(&mut self, topic: TopicId, first: u64, ended: Ended) {
        let (carrier, notice) = (Carrier { slot: self.slot, topic }, self.notice_of_unsubscribe(topic, first));
        match self.merge_of(topic) {
            Some((merger, directory, mut out)) => merger.name_for_ended(carrier, ended, directory, &mut out),
            None => self.inbox.push(self.slot, notice),
        }
    }

    /// Tells of a topic's end.
    #[cold]
    pub fn retired(&mut self, topic: TopicId, stamp: Stamp) {
        let carrier = Carrier { slot: self.slot, topic };
        if self.merge_of(topic).is_none() {
            self.inbox.push(self.slot, QueuedEvent::Retired { topic, stamp });
        }
        self.merge().into_iter().for_each(|(merger, directory, mut out)| merger.retire(carrier, directory, &mut out));
    }

    /// Tells of a topic that was refused from message `first` on, and has since been retired and forgotten.
    pub fn ended_while_refused(&mut self, topic: TopicId, first: u64, stamp: Stamp) {
        let (carrier, last, cause) = (Carrier { slot: self.slot, topic }, None, Cause::Refused);
        if let Some((merger, directory, mut out)) = self.merge_of(topic) {
            merger.loss(carrier, MemberLoss { first, last, cause }, directory, &mut out);
        } else {
            self.counters.count_loss(cause, 0);
            self.inbox
                .push(self.slot, QueuedEvent::Loss { topic, scope: Scope::Topic, first, last, cause, since: stamp });
        }
        self.retired(topic, stamp);
    }

    /// No later event may mention this topic.
    pub fn forget(&mut self, topic: TopicId) {
        let carrier = Carrier { slot: self.slot, topic };
        self.merge().into_iter().for_each(|(merger, _, mut out)| merger.forget(carrier, &mut out));
    }

    /// For a member of a feed: the first of its messages, up to this one, whose number may not have had its turn.
    pub fn first_needed(&mut self, record: &Record<'_>) -> Option<u64> {
        let (slot, renumbered) = (self.slot, self.renumbered(record));
        let first = self.merge_of(record.topic)?.0.first_needed(slot, &renumbered)?;
        Some(first + self.directory.base_of(record.topic))
    }

    /// With the number that the application knows it by.
    #[inline]
    fn renumbered<'a>(&self, record: &Record<'a>) -> Record<'a> {
        let seq = record.position.seq.saturating_sub(self.directory.base_of(record.topic));
        Record { position: Position { seq, ..record.position }, ..*record }
    }

    #[inline]
    fn merge_of(&mut self, topic: TopicId) -> Option<(&mut Merger, &Directory, Output<'_>)> {
        self.merge_of_kind(topic, TopicKind::Plain)
    }

    #[inline]
    fn merge_of_kind(&mut self, topic: TopicId, kind: TopicKind) -> Option<(&mut Merger, &Directory, Output<'_>)> {
        self.merge().filter(|(_, directory, _)| directory.kind(topic) == kind)
    }

    #[inline]
    fn merge(&mut self) -> Option<(&mut Merger, &Directory, Output<'_>)> {
        Some((self.merger.as_deref_mut()?, self.directory, output(self.inbox, self.counters, self.hold)))
    }
}

#[inline]
fn output<'a>(inbox: &'a mut Inbox, counters: &'a mut SubscriberCounters, hold: &Hold) -> Output<'a> {
    Output { inbox, counters, room_bytes: hold.limit_bytes() / 4 }
}
