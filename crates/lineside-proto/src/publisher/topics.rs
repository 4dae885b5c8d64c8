//! Declaring and retiring topics, and writing their snapshots.

use super::parts::{Life, Publisher};
use super::snapshots::SHORTEST_SNAPSHOT_LIFE;
use crate::{Accepted, Error, Instant, Seq, StreamId, TopicId, TopicKind};

impl Publisher {
    /// Promises to declare at most so many more topics. A desk that has all their names then needs no notice for `>`.
    pub fn limit_topics(&mut self, more: u32) {
        self.catalog.limit_to(more);
    }

    /// Declares a topic as a stream of its own, or finds one that is already declared.
    pub fn declare(&mut self, now: Instant, topic: &str) -> Result<TopicId, Error> {
        match self.catalog.find(topic) {
            Some(id) => Ok(id),
            None => Ok(self.declare_stream(now, &self.catalog.stream_name_for(topic), &[topic])?[0]),
        }
    }

    /// Declares topics whose messages are numbered and delivered in one order. Declaring the stream again adds to it.
    pub fn declare_stream(&mut self, now: Instant, stream: &str, topics: &[&str]) -> Result<Vec<TopicId>, Error> {
        if self.life != Life::Open {
            return Err(Error::Closed);
        }
        if self.is_member() && topics != [stream] {
            return Err(Error::SharedStream);
        }
        topics.iter().try_for_each(|topic| self.scope.check(topic))?;
        let ids = self.catalog.declare(now, stream, topics)?;
        self.member.iter_mut().for_each(|it| it.declare(ids[0], stream, TopicKind::Plain));
        for (&topic, name) in ids.iter().zip(topics) {
            self.tell_tap(now, Accepted::Topic { topic, name, stream, kind: TopicKind::Plain });
        }
        self.open_new_streams(now);
        if self.announcer.has_news(&self.catalog) {
            self.heartbeat_timer.hurry();
        }
        Ok(ids)
    }

    /// Declares a topic that keeps state, or finds one that is already declared. It takes two topic numbers.
    pub fn declare_state(&mut self, now: Instant, topic: &str) -> Result<TopicId, Error> {
        if let Some(id) = self.catalog.find(topic).filter(|&id| self.kind_of(id) == Some(TopicKind::State)) {
            return Ok(id);
        }
        if self.life != Life::Open {
            return Err(Error::Closed);
        }
        self.scope.check(topic)?;
        let id = self.catalog.declare_state(now, topic)?;
        self.member.iter_mut().for_each(|it| it.declare(id, topic, TopicKind::State));
        self.tell_tap(now, Accepted::Topic { topic: id, name: topic, stream: topic, kind: TopicKind::State });
        self.snapshots.add(self.snapshot_stream(id), id);
        self.open_new_streams(now);
        self.heartbeat_timer.hurry();
        Ok(id)
    }

    /// Ends a topic. Its messages stay repairable for their window, and it is forgotten another window later.
    pub fn retire(&mut self, now: Instant, topic: TopicId) -> Result<(), Error> {
        if self.is_member() { Err(Error::NeedsNumber) } else { self.end_topic(now, topic, None) }
    }

    pub(super) fn end_topic(&mut self, now: Instant, topic: TopicId, number: Option<u64>) -> Result<(), Error> {
        if self.life != Life::Open {
            return Err(Error::Closed);
        }
        let live = self.catalog.open(topic)?;
        if live.kind == TopicKind::State {
            self.snapshots.remove(live.stream.snapshots(), &mut self.window);
        }
        self.catalog.retire(now, topic, self.window.newest(live.stream));
        self.tell_tap(now, Accepted::Retirement { topic, number });
        self.open_until = now;
        self.heartbeat_timer.hurry();
        Ok(())
    }

    /// Forgets the topics that were retired before this time.
    pub(super) fn forget_topics(&mut self, before: Instant) {
        let forget = |topic, name: Option<(&str, _)>| self.member.iter_mut().for_each(|it| it.forget(topic, name));
        let forget_used = |topic, name: &str| self.receipts.note_forgotten(topic, name);
        self.catalog.forget_before(before, |stream| self.window.newest(stream), forget, forget_used);
        self.catalog.forgotten_number = self.member.as_ref().map_or(0, |it| it.ledger.forgotten());
    }

    /// Says that its topics now hold the whole of its state. Until then no snapshot is offered.
    pub fn mark_complete(&mut self) {
        self.snapshots.mark_complete(self.catalog.topic_count());
        self.member.iter_mut().for_each(|it| it.ledger.complete_state());
        self.heartbeat_timer.hurry();
    }

    /// Whether it has said so.
    #[inline]
    pub fn is_complete(&self) -> bool {
        self.snapshots.summary().is_some_and(|it| it.complete_topics.is_some())
    }

    /// The topics of which some subscriber needs a newer snapshot than there is.
    pub fn wanted_snapshots(&self) -> impl Iterator<Item = TopicId> {
        self.snapshots.wanted()
    }

    /// Begins a snapshot of a topic that keeps state. Changes may go on until it is finished.
    pub fn begin_snapshot(&mut self, topic: TopicId) {
        self.snapshots.begin(self.snapshot_stream(topic), self.last_change(topic), &self.window);
    }

    /// Adds a message to the snapshot that has been begun. It is sent only to those who fetch it.
    ///
    /// A key that does not change must never be further from the end than in an earlier snapshot, since a subscriber that
    /// lacks the last few messages of one takes only as many of the next.
    pub fn add_to_snapshot(&mut self, now: Instant, topic: TopicId, payload: &[u8]) {
        let stream = self.snapshot_stream(topic);
        self.window.append_snapshot(
            now,
            (stream, self.snapshots.first_of_unfinished(stream)),
            topic.snapshots(),
            payload,
        );
        self.counters.snapshot_messages += 1;
    }

    /// From now on the snapshot is offered.
    pub fn finish_snapshot(&mut self, now: Instant, topic: TopicId) {
        let life = self.settings.window.max(SHORTEST_SNAPSHOT_LIFE);
        let (stream, through) = (self.snapshot_stream(topic), self.last_change(topic));
        self.snapshots.finish((now, now - self.born_at), (stream, through), life, &self.window);
    }

    /// Frees the snapshots that nobody is fetching, though they have not expired.
    pub fn withdraw_idle_snapshots(&mut self, now: Instant) {
        self.snapshots.withdraw_idle(now, &mut self.window);
    }

    /// The memory that snapshots occupy, which does not count against `window_bytes`.
    pub fn snapshot_bytes(&self) -> usize {
        self.window.snapshot_bytes()
    }

    /// What a topic's messages are, if it is declared and not retired.
    pub fn kind_of(&self, topic: TopicId) -> Option<TopicKind> {
        self.catalog.live().get(topic).map(|it| it.kind)
    }

    /// The topics from this number on that are not retired, each with its kind, its stream, and that stream's last message.
    pub fn topics_from(&self, first: u32) -> impl Iterator<Item = (TopicId, TopicKind, StreamId, Seq)> {
        let topics = self.catalog.live().iter_from(first);
        topics.map(|(id, it)| (id, it.kind, it.stream, Seq(self.window.newest(it.stream) - it.base)))
    }

    /// Fails unless messages or changes may be published on the topic.
    pub fn check_topic(&self, topic: TopicId) -> Result<(), Error> {
        self.catalog.open(topic).map(drop)
    }

    /// A number that is used again keeps its lane and its shadow.
    fn open_new_streams(&mut self, now: Instant) {
        for (stream, kind) in std::mem::take(&mut self.catalog.new_streams) {
            if stream.index() < self.window.stream_count() {
                self.window.reuse_stream(stream);
            } else {
                let is_of_snapshots = kind == TopicKind::Snapshots;
                if is_of_snapshots {
                    self.window.add_snapshot_stream()
                } else {
                    self.window.add_stream()
                }
                self.map.add_stream(is_of_snapshots, &mut self.lanes);
                self.catch_up.add_stream(self.map.routes(stream).0);
                self.heartbeat_timer.add_stream(now, stream.index());
            }
            self.announcer.add_stream(stream, &self.window);
        }
    }

    /// How far a topic's state has got: as a number in a member's run, or else in the topic's stream.
    fn last_change(&self, topic: TopicId) -> u64 {
        match &self.member {
            Some(member) => member.ledger.through().unwrap_or(0),
            None => self.window.newest(self.snapshot_stream(topic).changes()),
        }
    }

    fn snapshot_stream(&self, topic: TopicId) -> StreamId {
        assert_eq!(self.kind_of(topic), Some(TopicKind::State), "only state has snapshots");
        self.catalog.live().get(topic.snapshots()).expect("they are declared together").stream
    }
}
