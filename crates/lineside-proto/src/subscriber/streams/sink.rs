//! Where streams put what they deliver, and what they cannot deliver yet.

use super::chunk::{Scope, UNDATED};
use super::merge::{Merger, Output, Reader};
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
    /// When the datagram in hand came, or a later time.
    pub now: Instant,
    pub has_watcher: bool,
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
    now: Instant,
    has_watcher: bool,
}

/// What a loss notice is about.
#[derive(Debug, Clone, Copy)]
pub struct Subject {
    pub stream: StreamId,
    /// The next of its topics to end.
    pub ends_next: Option<TopicId>,
    /// Present if only this topic's messages are meant.
    pub only: Option<TopicId>,
    /// Everything that was owed from before this stamp has been told.
    pub since: Stamp,
}

impl Sink<'_> {
    #[inline]
    pub fn outlet<'a>(&'a mut self, directory: &'a Directory, slot: usize) -> Outlet<'a> {
        let Self { inbox, hold, counters, merger, now, has_watcher } = self;
        let merger = merger.member(slot).is_some().then_some(&mut **merger);
        Outlet { inbox, hold, counters, slot, directory, merger, now: *now, has_watcher: *has_watcher }
    }

    pub fn for_merge(&mut self, now: Instant) -> (&mut Merger, Output<'_>) {
        (self.merger, Output { now, inbox: self.inbox, counters: self.counters, has_watcher: self.has_watcher })
    }

    /// The member of a feed in this slot, with its merge.
    pub fn reader(&mut self, slot: usize) -> Option<Reader<'_>> {
        let (merger, out) = self.for_merge(self.now);
        merger.reader(slot, out)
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

    /// Whether every wanted topic of a stream is retired.
    pub fn wants_only_retired(&self, stream: StreamId) -> bool {
        self.directory.topics_of(stream).iter().all(|&it| self.directory.is_retired(it) || !self.is_wanted(it))
    }

    /// Whether a later topic has its name.
    pub fn has_successor(&self, topic: TopicId) -> bool {
        self.directory.names_matching(self.directory.names(topic).0).any(|other| other > topic)
    }

    #[inline]
    pub fn is_member(&self) -> bool {
        self.merger.is_some()
    }

    pub fn is_wanted(&self, topic: TopicId) -> bool {
        self.directory.is_wanted(topic)
    }

    /// A stream of several topics is followed whole, and only the wanted ones are passed on. Says whether this was.
    #[inline(always)]
    pub fn message(&mut self, stream: StreamId, record: &Record<'_>, payload: &[u8]) -> bool {
        if self.merger.is_some() && self.merge(stream, (record.topic, record.stamp), payload) {
            return true;
        }
        let is_wanted = self.directory.is_wanted(record.topic);
        if is_wanted {
            self.counters.messages_delivered += 1;
            self.counters.bytes_delivered += payload.len() as u64;
            self.inbox.push_message(self.slot, &self.renumbered(record), payload);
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
        // The notice puts its topic behind while it waits, which must not happen after `Retired`.
        let topics = self.directory.topics_of(stream);
        let living = || topics.iter().rfind(|&&it| !self.directory.is_retired(it)).or(topics.back()).copied();
        let Some(topic) = only.or(ends_next).or_else(living) else { return };
        if self.is_merged(topic) {
            return self.reader().iter_mut().filter(|_| last.is_some()).for_each(|reader| reader.loss(stream));
        }
        // An overdue stream gives nothing up, and names exactly whatever it then loses.
        if cause != Cause::Overdue {
            self.inbox.note_loss(self.slot);
        }
        let renumbered = |seq: u64| seq.saturating_sub(self.directory.base_of(topic));
        let (first, last) = (renumbered(first), last.map(renumbered));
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

    /// The open notice for a topic whose subscription has ended before it had message `first`.
    pub fn notice_of_unsubscribe(&self, topic: TopicId, first: u64) -> QueuedEvent {
        let scope = if self.shares_stream(topic) { Scope::Topic } else { Scope::Stream };
        let first = first.saturating_sub(self.directory.base_of(topic)).max(1);
        QueuedEvent::Loss { topic, scope, first, last: None, cause: Cause::Unsubscribed, since: UNDATED }
    }

    /// Gives that notice.
    pub fn unsubscribed(&mut self, topic: TopicId, first: u64, ended: Ended) {
        match self.merger.as_deref_mut().and_then(|it| it.member_mut(self.slot)) {
            Some(member) => member.note_owed_to_ended(ended.count),
            None => {
                self.inbox.note_loss(self.slot);
                self.inbox.push(self.slot, self.notice_of_unsubscribe(topic, first));
            }
        }
    }

    /// Tells of a topic's end.
    #[cold]
    pub fn retired(&mut self, topic: TopicId, stamp: Stamp) {
        self.inbox.push(self.slot, QueuedEvent::Retired { topic, seq: 0, stamp });
    }

    /// Tells of a topic that was refused from message `first` on, and has since been retired and forgotten.
    pub fn ended_while_refused(&mut self, topic: TopicId, first: u64, stamp: Stamp) {
        if self.merger.is_some() {
            return self.reader().iter_mut().for_each(Reader::tell_of_refused_and_forgotten);
        }
        let (scope, cause) = (Scope::Topic, Cause::Refused);
        self.counters.count_loss(cause, 0);
        self.inbox.push(self.slot, QueuedEvent::Loss { topic, scope, first, last: None, cause, since: stamp });
        self.retired(topic, stamp);
    }

    /// A member of a feed has forgotten the last topic of this stream.
    pub fn forget(&mut self, stream: StreamId) {
        self.reader().iter_mut().for_each(|reader| reader.forget(stream));
    }

    /// For a member of a feed: one topic of a stream is forgotten, and a later one remains.
    pub fn relink(&mut self, stream: StreamId, forgotten: TopicId, latest: TopicId) {
        self.reader().iter_mut().for_each(|reader| reader.relink(stream, forgotten, latest));
    }

    /// For a member of a feed: the first of a stream's messages, after `next` and up to this one, that the merge may lack.
    #[inline]
    pub fn first_needed(&mut self, stream: StreamId, next: u64, record: &Record<'_>) -> Option<u64> {
        self.reader()?.first_needed(stream, next, record)
    }

    /// Says whether the message is for a merge. It is kept out of line, so that it costs a plain publisher's messages nothing.
    #[inline(never)]
    fn merge(&mut self, stream: StreamId, (topic, stamp): (TopicId, Stamp), payload: &[u8]) -> bool {
        let is_merged = self.is_merged(topic);
        self.reader().iter_mut().filter(|_| is_merged).for_each(|reader| reader.message(stream, stamp, payload));
        is_merged
    }

    /// Whether a topic's messages go to a merge. A member's snapshots go straight to the watcher.
    #[inline]
    fn is_merged(&self, topic: TopicId) -> bool {
        self.merger.is_some() && self.directory.kind(topic) != TopicKind::Snapshots
    }

    #[inline]
    fn reader(&mut self) -> Option<Reader<'_>> {
        let out = Output { now: self.now, inbox: self.inbox, counters: self.counters, has_watcher: self.has_watcher };
        self.merger.as_deref_mut()?.reader(self.slot, out)
    }

    /// With the number that the application knows it by.
    #[inline]
    fn renumbered<'a>(&self, record: &Record<'a>) -> Record<'a> {
        let seq = record.position.seq.saturating_sub(self.directory.base_of(record.topic));
        Record { position: Position { seq, ..record.position }, ..*record }
    }
}
