//! Hands over one life's events, from wherever they come, each once and in its topic's order.
//!
//! A bookmark may be taken after any event. So a call here either queues notices that may as well be repeated, and
//! changes nothing that a bookmark has, or queues one event and notes that it has been handed over.

use std::time::Duration;

use lineside_proto::{Cause, Epoch, Event, Instant, Loss, Message, Retired, Seq, Source, TopicId, TopicKind};

use super::book::{Author, Cursor, Latest, Life, Retirement};
use super::outbox::{Outbox, Stale};
use super::refusals::Refusals;
use crate::format::Topic;

/// A message, or a retirement.
#[derive(Debug, Clone, Copy)]
pub(super) struct Item<'a> {
    pub topic: &'a str,
    pub stream: &'a str,
    pub id: u32,
    /// Of a retirement, only in a feed.
    pub seq: u64,
    pub message: Option<(TopicKind, &'a [u8])>,
    pub age: Duration,
    /// For one from a history: the number of its topic's message before it.
    pub follows: Option<u64>,
    /// Its publisher has restarted since, so its age cannot be trusted.
    pub is_of_the_past: bool,
}

pub(super) struct Teller<'a> {
    pub name: &'a str,
    pub is_feed: bool,
    pub life: &'a mut Life,
    /// The name's other lives.
    others: [&'a [Life]; 2],
    latest: &'a mut Option<Latest>,
    refusals: &'a mut Refusals,
    pub stale: &'a mut Stale,
    pub out: &'a mut Outbox,
}

impl<'a> Item<'a> {
    pub fn of(event: Event<'a>) -> Option<Self> {
        let (topic, stream, id, seq, message, age) = match event {
            Event::Message(it) => (it.topic, it.stream, it.topic_id, it.seq, Some((it.kind, it.payload)), it.age),
            Event::Retired(it) => (it.topic, it.topic, it.topic_id, it.seq, None, Duration::ZERO),
            _ => return None,
        };
        Some(Self { topic, stream, id: id.0, seq: seq.0, message, age, follows: None, is_of_the_past: false })
    }
}

impl Cursor {
    /// Whether this event of its topic has yet to be handed over or named. A plain publisher's ids rise.
    #[inline]
    pub fn is_before(&self, is_feed: bool, id: u32, seq: u64, is_retirement: bool) -> bool {
        match is_feed {
            true => self.seq < seq,
            false => self.id < id || (self.id == id && self.retired.is_none() && (is_retirement || self.seq < seq)),
        }
    }

    /// Whether it is of the item's topic, and not an earlier one of that name.
    #[inline]
    fn is_of(&self, is_feed: bool, item: &Item<'_>) -> bool {
        self.retired.is_none() && (is_feed || self.id == item.id)
    }

    /// A feed's holes are named by their numbers as they are met.
    fn lacks_before(&self, is_feed: bool, item: &Item<'_>) -> bool {
        !is_feed && item.follows.is_some_and(|it| it > self.seq)
    }
}

impl<'a> Teller<'a> {
    /// It adds the life to the book, if that lacks it.
    #[inline]
    pub fn new(author: &'a mut Author, stale: &'a mut Stale, epoch: u64, out: &'a mut Outbox) -> Self {
        let Author { name, is_feed, lives, latest, refusals, .. } = author;
        let index = lives.iter().rposition(|it| it.epoch == epoch).unwrap_or_else(|| {
            lives.push(Life { epoch, heard_at: out.now, ..Life::default() });
            lives.len() - 1
        });
        let (earlier, rest) = lives.split_at_mut(index);
        let (life, later) = rest.split_first_mut().expect("it is in the book");
        Self { name, is_feed: *is_feed, life, others: [earlier, later], latest, refusals, stale, out }
    }

    fn source(&self) -> Source<'a> {
        Source { publisher: self.name, epoch: Epoch(self.life.epoch) }
    }

    /// Says whether that queued its `NewEpoch`.
    pub fn announce(&mut self) -> bool {
        let is_news = !std::mem::replace(&mut self.life.is_announced, true);
        if is_news {
            self.out.push(Event::NewEpoch(self.source()));
        }
        is_news
    }

    /// Says whether the item is dealt with. If not, a notice must come first, and it is to be offered again.
    #[inline]
    pub fn offer(&mut self, item: &Item<'_>) -> bool {
        if !self.refusals.is_empty() && self.name_refusal(item.topic) {
            return false;
        }
        let (source, is_feed, life) = (self.source(), self.is_feed, &mut *self.life);
        let cursor = life.cursors.get_mut(item.topic);
        if (is_feed && item.seq <= life.floor.unwrap_or(0))
            || cursor.as_ref().is_some_and(|it| !it.is_before(is_feed, item.id, item.seq, item.message.is_none()))
        {
            return true;
        }
        if cursor.is_none() && item.follows.is_none() && (1..=life.forgotten_through).contains(&item.seq) {
            // It is almost surely a copy, but that can no longer be shown.
            let seq = Seq(item.seq);
            self.out.push(Event::Loss(Loss::new(source, item.topic, seq, Some(seq), Cause::Overtaken)));
            return true;
        }
        let is_next = |it: &&mut Cursor| {
            life.is_announced
                && it.is_of(is_feed, item)
                && (life.hole_after.is_none() || !it.lacks_before(is_feed, item))
        };
        let Some(cursor) = cursor.filter(is_next) else {
            return self.name_up_to(item) && self.offer(item);
        };
        let topic_id = TopicId(cursor.id);
        let Some((kind, payload)) = item.message else {
            cursor.retired = Some(Retirement { at: self.out.now - item.age, is_below_floor: item.follows.is_some() });
            cursor.seq = cursor.seq.max(item.seq);
            let mut retired = Retired::new(source, item.topic);
            (retired.topic_id, retired.seq) = (topic_id, Seq(item.seq));
            self.out.push(Event::Retired(retired));
            // A second publisher of the name may still owe messages on it.
            let has_it = |it: &Life| !it.is_over && it.cursors.get(item.topic).is_some_and(|it| it.retired.is_none());
            if !self.others.iter().any(|lives| lives.iter().any(has_it)) {
                self.stale.remove(item.topic, self.out);
            }
            return true;
        };
        let is_stale = item.age >= self.out.behind_after || item.is_of_the_past || self.stale.is_for_all;
        if is_stale && self.stale.add(item.topic, item.age, self.out) {
            return false;
        }
        (cursor.seq, life.is_in_doubt, life.has_taken) = (item.seq, false, true);
        match item.follows {
            Some(_) => cursor.read_through = item.seq,
            None => cursor.is_live = true,
        }
        *self.latest = Some(Latest { epoch: life.epoch, at: self.out.now - item.age });
        let mut message = Message::new(source, item.topic, item.stream, Seq(item.seq), payload);
        (message.topic_id, message.kind, message.age) = (topic_id, kind, item.age);
        self.out.push_message(message);
        true
    }

    /// Brings a topic's cursor up to just before this item. Says `false` if that has queued a notice, and must be done again.
    #[cold]
    pub fn name_up_to(&mut self, item: &Item<'_>) -> bool {
        if self.announce() {
            return false;
        }
        if !self.life.cursors.get(item.topic).is_some_and(|it| it.is_of(self.is_feed, item)) {
            self.begin_topic(item);
        }
        let (source, cursor) = (self.source(), self.life.cursors.get_mut(item.topic).expect("it has begun"));
        let Some(last) =
            item.follows.filter(|_| self.life.hole_after.is_some() && cursor.lacks_before(self.is_feed, item))
        else {
            return true;
        };
        if self.life.has_quiet_hole && !std::mem::replace(&mut self.life.has_told_of_hole, true) {
            self.doubt(None, Cause::Expired);
            return false;
        }
        let first = std::mem::replace(&mut cursor.seq, last) + 1;
        (cursor.read_through, self.life.has_lost) = (last, true);
        let mut loss = Loss::new(source, item.stream, Seq(first), Some(Seq(last)), Cause::Expired);
        loss.topic = cursor.stream.as_ref().map(|_| item.topic);
        self.out.push(Event::Loss(loss));
        false
    }

    fn begin_topic(&mut self, item: &Item<'_>) {
        let former = self.life.cursors.get(item.topic).map(|it| it.seq);
        let (id, seq) = match self.is_feed {
            true => (self.out.next_id, former.unwrap_or(0)),
            // The numbers of a name that is used again may go on, or begin again, so only the open notice can name its holes.
            false => (item.id, former.and(item.follows).unwrap_or(0)),
        };
        self.out.next_id = self.out.next_id.wrapping_add(self.is_feed.into());
        let stream = (item.stream != item.topic).then(|| item.stream.to_owned());
        self.life.has_shared_streams |= stream.is_some();
        self.life.cursors.insert(item.topic.to_owned(), Cursor { id, seq, stream, ..Cursor::default() });
    }

    /// Notes a topic's messages up to `last` as refused by the list, as far as they have not been handed over.
    pub fn refuse(&mut self, topic: &Topic, first: u64, last: Option<u64>) {
        let cursor = self.life.cursors.get(&topic.name).filter(|it| self.is_feed || it.id >= topic.id);
        if cursor.is_some_and(|it| !it.is_before(self.is_feed, topic.id, last.unwrap_or(first), last.is_none())) {
            return;
        }
        let first = first.max(cursor.map_or(0, |it| it.seq) + 1);
        // A feed's floor also passes what is refused live, of which nothing is seen here.
        let has_room = self.refusals.note(self.life.epoch, topic, first, last.filter(|_| !self.is_feed));
        if !has_room && !std::mem::replace(&mut self.life.has_told_of_refusals, true) {
            self.life.has_lost = true;
            self.doubt(None, Cause::Refused);
        }
    }

    /// Queues the notice for one range of a topic that the list has refused, and says whether there was any.
    #[cold]
    pub fn name_refusal(&mut self, topic: &str) -> bool {
        let Some(range) = self.refusals.take(topic) else { return false };
        let source = Source { publisher: self.name, epoch: Epoch(range.epoch) };
        let mut loss = Loss::new(source, &range.stream, Seq(range.first), range.last.map(Seq), Cause::Refused);
        loss.topic = (range.stream != topic).then_some(topic);
        self.out.push(Event::Loss(loss));
        if range.epoch == self.life.epoch {
            self.life.has_lost = true;
            // Live messages that came before the list changed may still be held.
            let cursor = self.life.cursors.get_mut(topic).filter(|it| it.retired.is_none());
            cursor.into_iter().for_each(|it| it.seq = it.seq.max(range.last.unwrap_or(0)));
        }
        true
    }

    /// Passes on a live notice that may come after later messages. It names nothing that came live.
    pub fn pass_on_late(&mut self, mut loss: Loss<'_>) {
        if let Some(cursor) =
            self.life.cursors.get_mut(loss.topic.unwrap_or(loss.stream)).filter(|it| it.retired.is_none())
        {
            loss.first = loss.first.max(Seq(cursor.read_through.saturating_add(1)));
            cursor.seq = cursor.seq.max(loss.last.map_or(0, |it| it.0));
        }
        if loss.last.is_none_or(|last| last >= loss.first) {
            self.life.has_lost = true;
            self.out.push(Event::Loss(loss));
        }
    }

    /// Passes on the part of a live notice that names nothing which has been handed over.
    pub fn pass_on(&mut self, mut loss: Loss<'_>) {
        if loss.stream == Loss::UNNAMED {
            return self.doubt_some(loss.first.0, loss.last.map(|it| it.0), loss.cause, |it| !it.is_live);
        }
        let topic = loss.topic.unwrap_or(loss.stream);
        let mut had = if self.is_feed { self.life.floor.unwrap_or(0) } else { 0 };
        if self.life.has_shared_streams && loss.topic.is_none() {
            let living = self.life.cursors.values().filter(|it| it.retired.is_none());
            had = living.filter(|it| it.stream.as_deref() == Some(loss.stream)).map(|it| it.seq).fold(had, u64::max);
        }
        if let Some(cursor) = self.life.cursors.get_mut(topic).filter(|it| self.is_feed || it.retired.is_none()) {
            had = had.max(cursor.seq);
            cursor.seq = cursor.seq.max(loss.last.map_or(0, |it| it.0));
        }
        loss.first = loss.first.max(Seq(had.saturating_add(1)));
        if loss.last.is_none_or(|last| last >= loss.first) {
            self.life.has_lost |= loss.last.is_some();
            self.out.push(Event::Loss(loss));
        }
    }

    /// Names whatever each known stream, or any other, has after its cursor. In a feed that may have an end.
    pub fn doubt(&mut self, last: Option<u64>, cause: Cause) {
        self.doubt_some(1, last, cause, |_| true);
    }

    fn doubt_some(&mut self, first: u64, last: Option<u64>, cause: Cause, is_meant: impl Fn(&Cursor) -> bool) {
        let (source, floor) =
            (self.source(), self.life.floor.max(first.checked_sub(1)).filter(|_| self.is_feed).unwrap_or(0));
        let mut streams = std::collections::BTreeMap::from([(Loss::UNNAMED, floor)]);
        for (topic, cursor) in self.life.cursors.iter().filter(|it| it.1.retired.is_none() && is_meant(it.1)) {
            let had = streams.entry(cursor.stream.as_deref().unwrap_or(topic)).or_insert(floor);
            *had = cursor.seq.max(*had);
        }
        for (stream, had) in streams.into_iter().filter(|it| last.is_none_or(|last| it.1 < last)) {
            let loss = Loss::new(source, stream, Seq(had.saturating_add(1)), last.map(Seq), cause);
            self.out.push(Event::Loss(loss));
        }
    }

    /// It has no more. Unless it has closed it keeps its cursors, since it may yet be heard to run.
    pub fn end(&mut self, has_closed: bool) {
        (self.life.is_over, self.life.has_closed, self.life.heard_at) = (true, has_closed, self.out.now);
        if has_closed {
            self.life.cursors = Default::default();
        }
        if has_closed && self.life.is_announced {
            self.out.push(Event::Closed(self.source()));
        }
    }

    /// Says that each of its topics is behind.
    pub fn mark_stale(&mut self, since: Instant) {
        let mut topics = Vec::from_iter(self.life.cursors.iter().filter(|it| it.1.retired.is_none()).map(|it| it.0));
        topics.sort_unstable();
        topics.into_iter().for_each(|topic| _ = self.stale.add(topic, self.out.now - since, self.out));
    }
}

/// Names what came before a life, or from it, on topics that cannot be known.
pub(super) fn loss_of_unnamed(name: &str, epoch: u64) -> Loss<'_> {
    Loss::new(Source { publisher: name, epoch: Epoch(epoch) }, Loss::UNNAMED, Seq(1), None, Cause::PublisherGone)
}
