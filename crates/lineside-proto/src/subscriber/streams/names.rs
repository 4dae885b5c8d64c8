//! Applies an epoch's catalog to its streams: topics begin, are retired, and are forgotten.
//!
//! A forgotten stream's number and name may each go to a new one. So until every topic that the publisher has forgotten is
//! settled here, no listing is believed and no stream is started. A loss could be named on the wrong topic, or a name's
//! new messages could come before its old end.

use std::time::Duration;

use super::endings::Ending;
use super::{Clocks, Interest, JoinPoint, QueuedEvent, Sink, Stream, Streams, Subscriptions};
use crate::growth::push_sparingly;
use crate::subscriber::presence::Contact;
use crate::wire::{Catalog, CatalogEntry, CatalogItem, Gap, Heartbeat, List, Retirement, Stamp, TopicHistory};
use crate::{Cause, StreamId, TopicId, TopicKind};

impl Streams {
    /// Whether another of its names may be kept.
    pub fn has_room(&self, topic_room: usize) -> bool {
        self.name_scan.has_room(self.directory.topic_count(), topic_room)
    }

    /// Takes in the page's items if they come next, or reads them if there is no room. Says whether any was new.
    pub fn learn_names(
        &mut self,
        page: &Catalog<'_>,
        clocks: Clocks<'_>,
        subscriptions: &Subscriptions,
        topic_room: &mut usize,
        sink: &mut Sink<'_>,
    ) -> bool {
        self.directory.most_topics = page.most_topics;
        // Tombstones are in no order, so the topics whose retirements are known go first.
        self.turnover.forgotten = self.turnover.forgotten.max(page.forgotten.unwrap_or_default());
        self.forget_due(clocks, sink);
        let known = self.directory.topic_count();
        for (count, item) in page.items_after(known) {
            let places = self.directory.places();
            let needed = match item {
                CatalogItem::Topic(..) => 1,
                CatalogItem::Gap(gap) => (gap.last_stream.index() + 1).saturating_sub(places),
                _ => 0,
            };
            if needed > 0 && !self.has_room(topic_room.saturating_sub(needed - 1)) {
                sink.counters.dropped_table_full += 1;
                break;
            }
            match item {
                CatalogItem::Topic(entry, history) => {
                    if self.add_topic(&entry, history, clocks, subscriptions, sink).is_none() {
                        sink.counters.dropped_malformed += 1;
                        break;
                    }
                }
                CatalogItem::Retired(retirement) => {
                    self.note_retired_topic(TopicId(retirement.topic), subscriptions);
                    self.retire(count, retirement, sink);
                }
                CatalogItem::Forgotten(run) => {
                    let gone = Vec::from_iter(self.directory.topics_from(run.start).take_while(|it| it.0 < run.end));
                    gone.into_iter().for_each(|topic| self.forget(topic, clocks, sink));
                }
                CatalogItem::Gap(gap) => self.pass_gap(gap, clocks, subscriptions, sink),
            }
            self.directory.pass_to(count);
            *topic_room -= self.directory.places() - places;
        }
        self.forget_due(clocks, sink);
        let kept = self.directory.topic_count();
        let has_read = !self.has_room(*topic_room) && {
            let mut scan = std::mem::take(&mut self.name_scan);
            let has_read = scan.read(page, kept, |item| self.is_needed(item, clocks, subscriptions));
            self.name_scan = scan;
            has_read
        };
        kept > known || has_read
    }

    /// Forgets the topics that the publisher has, and frees the names that no event needs. An epoch that `is_over` may tell
    /// the application nothing, so it forgets nothing. Returns the heartbeat, without its list if that cannot be believed.
    pub fn follow_turnover<'a>(
        &mut self,
        (beat, is_over): (&Heartbeat<'a>, bool),
        clocks: Clocks<'_>,
        (_, topic_room, mut sink): (&Subscriptions, &mut usize, Sink<'_>),
    ) -> Heartbeat<'a> {
        if !self.has_room(*topic_room) {
            self.nameless.clear(sink.hold);
        }
        let Some(turnover) = beat.turnover else { return beat.clone() };
        (self.turnover.has_begun, self.turnover.forgotten) = (true, self.turnover.forgotten.max(turnover.forgotten));
        if !is_over {
            self.forget_due(clocks, &mut sink);
        }
        let places = self.directory.places();
        while let Some(topic) = self.turnover.take_unmentioned(self.slot, sink.inbox) {
            self.directory.drop_names(topic);
            self.refusals.topics.remove(&topic);
        }
        *topic_room += places - self.directory.places();
        let is_believed = self.has_forgotten(turnover.forgotten);
        Heartbeat { streams: if is_believed { beat.streams.clone() } else { List::default() }, ..beat.clone() }
    }

    /// Whether a topic is retired, and has nothing more to tell the application.
    pub fn has_ended(&self, topic: TopicId) -> bool {
        let is_ending = |id: StreamId| self.streams[id.index()].bounds.is_ending(topic);
        self.directory.is_retired(topic)
            && (!self.directory.is_wanted(topic) || self.directory.stream_of(topic).is_none_or(is_ending))
    }

    /// A message of a topic's stream that is no later than the last before the topic's own, as applications count.
    pub fn last_before(&self, topic: TopicId) -> u64 {
        let ending = self.directory.stream_of(topic).and_then(|id| {
            let earlier = self.directory.topics_of(id).iter().rev().find(|&&it| it < topic)?;
            self.streams[id.index()].last_of(*earlier, self.directory.retired_at(*earlier)?)
        });
        ending.unwrap_or(0).saturating_sub(self.directory.base_of(topic))
    }

    /// Does nothing with an entry that no publisher could have made.
    fn add_topic(
        &mut self,
        entry: &CatalogEntry<'_>,
        TopicHistory { generation, retired_at }: TopicHistory,
        clocks: Clocks<'_>,
        subscriptions: &Subscriptions,
        sink: &mut Sink<'_>,
    ) -> Option<()> {
        let (id, declared_after) = (entry.stream, self.declared_after());
        let begins_stream = self.directory.begins_stream(entry, generation)?;
        if entry.kind != TopicKind::Snapshots && self.directory.topic_count() < self.turnover.forgotten {
            self.forget_namesakes(entry.topic, clocks, sink);
        }
        if begins_stream {
            self.add_streams_through(id);
            while let Some(&earlier) = self.directory.topics_of(id).front() {
                self.forget(earlier, clocks, sink);
            }
            let next = self.former_cursors.get(id.index()).map_or(0, |&it| it).max(generation.base + 1);
            self.has_delivered_on_former_streams |= self.streams[id.index()].has_delivered();
            self.streams[id.index()] = Stream::new(id, self.had_all_names_at).resumed_at(next);
            self.streams[id.index()].learn_of(self.listings.of(id).1);
            self.routes.set_sent_live(id, entry.kind != TopicKind::Snapshots);
        } else if self.streams[id.index()].interest() == Interest::None
            && self.directory.topics_of(id).iter().rev().all(|&it| self.directory.is_retired(it))
        {
            self.streams[id.index()].progress.note_expiry(declared_after);
        }
        let topic = self.directory.add(entry, generation);
        let first = self.streams[id.index()].next().seq.max(generation.base + 1);
        if entry.kind == TopicKind::Snapshots || self.refusals.refuse_new(topic, entry.topic, first) {
            return Some(());
        }
        let declared_after = declared_after.max(self.turnover.last_retired_at);
        let history = subscriptions.history(entry.topic, |at| clocks.owed_before(at).uptime() > declared_after);
        self.name_for_ended(topic, &history.dropped, retired_at, clocks, sink);
        if self.is_member && !history.taken_over.is_empty() {
            // A merge can hand a backlog on only from a subscription that it has had.
            let live = subscriptions.join_point(entry.topic);
            let left = history.taken_over.iter().filter(|it| live.is_none_or(|live| !live.covers(it.join)));
            self.name_for_ended(topic, &Vec::from_iter(left.copied()), retired_at, clocks, sink);
        }
        self.limit_ages(topic, &history.taken_over, clocks, subscriptions);
        if let Some(join) = history.join
            && !self.is_of_no_use(topic, subscriptions)
            && retired_at.is_none_or(|at| self.is_member || join.reaches_back_to(at, clocks.contact))
        {
            self.name_scan.reconsider();
            self.streams[id.index()].skip_passed_over();
            let was_idle = self.streams[id.index()].interest() == Interest::None;
            self.take_up(topic, join, clocks);
            // A name that is used again begins where it last ended, so there is no need to ask.
            let first = generation.base + self.last_before(topic) + 1;
            if (was_idle && first > generation.base + 1 && first == self.streams[id.index()].next().seq)
                && (join.rewind.is_zero() && join.reaches_back_to(declared_after, clocks.contact))
                && (self.has_forgotten(0) && !self.is_member)
            {
                self.with_stream(id, sink, |stream, outlet| stream.start_at(first, outlet));
            }
        }
        Some(())
    }

    fn add_streams_through(&mut self, last: StreamId) {
        for id in (self.streams.len() as u32..=last.0).map(StreamId) {
            let next = self.former_cursors.get(id.index()).map_or(1, |&it| it);
            push_sparingly(&mut self.streams, Stream::new(id, None).resumed_at(next));
            self.directory.add_stream();
            self.listings.add_stream(self.declared_after());
            self.routes.add_stream();
        }
    }

    /// For a topic that is retired, or about to be.
    pub(super) fn note_retired_topic(&mut self, topic: TopicId, subscriptions: &Subscriptions) {
        if self.directory.stream_of(topic).is_some() && self.directory.is_wanted(topic) {
            self.had_retired_topics.extend(subscriptions.selecting(self.directory.names(topic).0).map(|it| it.0));
        }
    }

    /// `count` is that of the catalog's items up to this one.
    fn retire(&mut self, count: u32, Retirement { topic, last, at }: Retirement, sink: &mut Sink<'_>) {
        let (topic, kind) = (TopicId(topic), self.directory.kind(TopicId(topic)));
        let is_live = !self.directory.is_retired(topic) && kind != TopicKind::Snapshots;
        let Some(id) = self.directory.stream_of(topic).filter(|_| is_live) else { return };
        topic.with_snapshots(kind).for_each(|it| self.directory.retire(it, at));
        self.turnover.note_retired(count, topic);
        self.turnover.last_retired_at = at;
        // A member's retirement is a record of its stream.
        if self.is_member {
            return;
        }
        self.wake(id);
        self.errands.insert(id);
        let ending = Ending { topic, last, at: Stamp::at(at), is_told: false };
        self.streams[id.index()].retire(ending, &mut sink.outlet(&self.directory, self.slot));
    }

    fn forget_due(&mut self, clocks: Clocks<'_>, sink: &mut Sink<'_>) {
        while let Some(topic) = self.turnover.take_due() {
            topic.with_snapshots(self.directory.kind(topic)).for_each(|it| self.forget(it, clocks, sink));
        }
    }

    /// A name is being used again. If its retirement has not come, that is forgotten, and the tombstone may be pages away.
    fn forget_namesakes(&mut self, name: &str, clocks: Clocks<'_>, sink: &mut Sink<'_>) {
        for topic in self.directory.topics_matching(name) {
            if !self.directory.is_retired(topic) {
                topic.with_snapshots(self.directory.kind(topic)).for_each(|it| self.forget(it, clocks, sink));
            }
        }
    }

    /// Tells the application what it is still owed of a topic, none of which can be repaired any more.
    fn forget(&mut self, topic: TopicId, clocks: Clocks<'_>, sink: &mut Sink<'_>) {
        let Some(id) = self.directory.stream_of(topic) else { return };
        let retired_by =
            self.directory.retired_at(topic).unwrap_or(self.turnover.retired_by(clocks.contact, self.directory.window));
        self.turnover.forgotten_until = self.turnover.forgotten_until.max(Some(retired_by));
        let is_kept = self.refusals.contain(topic)
            && !self.streams[id.index()].has_told_end_of(topic, retired_by)
            && self.refusals.keep_forgotten(topic, self.directory.base_of(topic), Stamp::at(retired_by));
        if self.is_member
            && self.directory.topics_of(id).len() == 1
            && self.directory.kind(topic) != TopicKind::Snapshots
        {
            self.with_stream(id, sink, |stream, outlet| {
                stream.settle_before(stream.unheard_of(), Cause::Expired, outlet);
                outlet.forget(id);
            });
        }
        if self.directory.is_wanted(topic) {
            let is_owed = match self.wake(id).interest() {
                Interest::Locating(join) => join.reaches_back_to(retired_by, clocks.contact),
                _ => self.directory.kind(topic) != TopicKind::Snapshots,
            };
            if is_owed && !self.is_member {
                let outlet = &mut sink.outlet(&self.directory, self.slot);
                self.streams[id.index()].give_up_topic(topic, Stamp::at(retired_by), outlet);
            }
            self.let_go(topic, sink.hold);
        }
        self.streams[id.index()].forget_ending(topic);
        self.directory.forget(topic);
        if let Some(&latest) = self.directory.topics_of(id).back().filter(|_| self.is_member) {
            sink.outlet(&self.directory, self.slot).relink(id, topic, latest);
        }
        if !is_kept {
            self.turnover.note_forgotten(topic);
        }
    }

    /// Topics may have come and gone whose names will never be known. One notice serves for all that were retired before it.
    fn pass_gap(&mut self, gap: Gap, clocks: Clocks<'_>, subscriptions: &Subscriptions, sink: &mut Sink<'_>) {
        self.add_streams_through(gap.last_stream);
        self.turnover.forgotten_until = self.turnover.forgotten_until.max(Some(gap.retired_by));
        if self.hides_what_is_owed(gap, clocks, subscriptions) {
            self.turnover.gap_told_at = Some(clocks.contact.uptime().max(gap.retired_by));
            self.name_forgotten(sink);
        }
    }

    /// A rewind may reach topics that have been retired and forgotten. A notice for `>` that still waits serves for it too.
    pub fn name_forgotten_for(&self, rewind: JoinPoint, contact: &Contact, sink: &mut Sink<'_>) {
        let until = self.turnover.forgotten_until.filter(|&at| rewind.reaches_back_to(at, contact));
        if until.is_some() && !sink.inbox.has_loss_of_unnamed(self.slot) {
            self.name_forgotten(sink);
        }
    }

    /// A merge knows by the numbers whether it lacks anything of a member's forgotten topics.
    fn name_forgotten(&self, sink: &mut Sink<'_>) {
        if !self.is_member {
            sink.inbox.note_loss(self.slot);
            sink.counters.loss_notices += 1;
            sink.inbox.push(self.slot, QueuedEvent::LossOfUnnamed(Cause::Expired));
        }
    }

    fn hides_what_is_owed(&self, gap: Gap, clocks: Clocks<'_>, subscriptions: &Subscriptions) -> bool {
        !self.is_of_no_concern
            && self.turnover.gap_told_at < Some(gap.retired_by)
            && subscriptions.spans().any(|(join, ended_at)| {
                join.reaches_back_to(gap.retired_by, clocks.contact)
                    && ended_at.is_none_or(|at| clocks.owed_before(at).uptime() > self.declared_after())
            })
    }

    /// Whether an item must be taken in although the table is full.
    fn is_needed(&self, item: &CatalogItem<'_>, clocks: Clocks<'_>, subscriptions: &Subscriptions) -> bool {
        match item {
            // A stream cannot pass a message whose topic has no name here.
            CatalogItem::Topic(entry, _) => {
                let is_late_enough = |at| clocks.owed_before(at).uptime() > self.declared_after();
                subscriptions.join_point(entry.topic).is_some()
                    || subscriptions.ended(entry.topic, is_late_enough).next().is_some()
                    || self.streams.get(entry.stream.index()).is_some_and(|it| it.interest() != Interest::None)
            }
            // Its stream's number will be another's.
            CatalogItem::Retired(retirement) => self.directory.stream_of(TopicId(retirement.topic)).is_some(),
            CatalogItem::Forgotten(run) => {
                self.directory.topics_from(run.start).next().is_some_and(|it| it.0 < run.end)
            }
            CatalogItem::Gap(gap) => self.hides_what_is_owed(*gap, clocks, subscriptions),
        }
    }

    /// Any topic whose name comes now was declared after this uptime.
    fn declared_after(&self) -> Duration {
        self.had_all_names_at.unwrap_or_default()
    }
}
