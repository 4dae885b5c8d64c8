//! Takes in the events of feeds: merged changes, the breaks between them, and members' snapshots and disagreements.

use std::collections::BTreeSet;

use lineside_proto::member::{MAX_NUMBER, feed_of};
use lineside_proto::{Cause, Disagreement, Instant, Loss, Message, Retired, Source, Step, StepChange, Subscriber};

use super::alarms::Alarm;
use super::audit::Audit;
use super::dates::Span;
use super::feed_topic::{FeedJoin, FeedTopic, Progress};
use super::parts::{IDLE_REVIEWS, MOST_UNNAMED, Watches};
use super::replica::{Join, Version};
use super::roster::Holder;
use super::stream::{CALM_AFTER_LOSS, CALM_AFTER_NO_ROOM, Merged};
use super::update::Lapse;
use super::view::Standing;
use crate::change::{Change, Summary, split_age};

/// A feed's name, and a topic's.
pub(super) type Names<'a> = (&'a str, &'a str);

impl Watches {
    pub(super) fn handle_step(&mut self, now: Instant, subscriber: &Subscriber, step: &Step<'_>) {
        let (names, run) = ((step.source.publisher, step.topic), step.source.epoch);
        self.has_news = true;
        // The merge keeps a topic for a while after its last watch, and then begins it again with a break.
        let is_known =
            self.feeds.get(names.0).and_then(|it| it.topics.get(names.1)).is_some_and(|it| it.id == step.topic_id);
        if step.change == StepChange::Opened || (step.change == StepChange::OutOfStep && !is_known) {
            let topics = &mut self.feeds.entry(names.0.into()).or_default().topics;
            let former = topics.insert(names.1.into(), FeedTopic::new(step.topic_id, run));
            if let Some(mut former) = former {
                self.let_go_of(now, &mut former);
            }
            return;
        }
        self.with_topic(names, |this, topic| match step.change {
            StepChange::InStep { since, member } if is_known => {
                this.finish_join(now, subscriber, (names, topic), (since, member.is_some()))
            }
            StepChange::OutOfStep => {
                let cause = if std::mem::replace(&mut topic.run, run) == run { Lapse::Loss } else { Lapse::EpochEnded };
                topic.number = if cause == Lapse::Loss { topic.number } else { 0 };
                topic.set_progress(Progress::Joining(FeedJoin::new(run)));
                this.lapse_topic(now, topic, cause);
            }
            _ => {}
        });
        if let StepChange::Dropped = step.change
            && let Some(feed) = self.feeds.get_mut(names.0).filter(|_| is_known)
            && let Some(mut topic) = feed.topics.swap_remove(names.1)
        {
            if self.slot_of(&mut topic).is_some_and(|it| self.table.streams[it].replica.values().is_empty()) {
                let reached = topic.slot.and_then(|slot| self.table.streams[slot].merged).map(|it| it.reached);
                reached.into_iter().for_each(|reached| self.date(now, subscriber, &mut topic, reached));
                self.remove_topics_stream(now, &mut topic, None);
            }
            self.let_go_of(now, &mut topic);
        }
    }

    #[inline]
    pub(super) fn handle_feeds_change(
        &mut self,
        now: Instant,
        subscriber: &Subscriber,
        message: &Message<'_>,
        change: Change<'_>,
    ) {
        let (names, version) = ((message.source.publisher, message.topic), (message.source.epoch, message.seq.0));
        let published_at = now - message.age;
        self.with_topic(names, |this, topic| {
            if (topic.run, topic.id) != (version.0, message.topic_id) {
                return;
            }
            topic.has_changed = true;
            let slot = this.slot_of(topic);
            if let Progress::Joining(join) = &mut topic.progress {
                let (before, date) = (join.bytes(), Span::at(published_at));
                let is_dated = slot.is_some_and(|slot| this.table.streams[slot].needs_date_of(change));
                join.changes.date_delete(change, date, is_dated);
                join.last = version.1;
                let can_go_on = join.changes.change(change, date);
                return this.charge_join(now, topic, before, can_go_on);
            }
            let Some(slot) = topic.is_in_step().then(|| this.show(now, names, topic)).flatten() else {
                topic.set_progress(Progress::Broken);
                return;
            };
            this.date(now, subscriber, topic, (version.0, version.1.saturating_sub(1)));
            let stream = &mut this.table.streams[slot];
            let (end, date) = (this.outbox.end(), stream.true_until.max(now - this.behind_after).min(published_at));
            topic.audit.note_change(version.1, change, stream.value(change.key));
            topic.number = version.1;
            stream.merged.iter_mut().for_each(|it| it.reached = version);
            stream.take_next(
                (now, published_at),
                version,
                change,
                (slot, this.pace),
                (&mut this.outbox, &mut this.room),
            );
            if !stream.is_in_step() {
                (topic.calm_until, _) = (now + CALM_AFTER_NO_ROOM, topic.set_progress(Progress::Broken));
            }
            this.note_change(now, slot, (Standing::InStep, end), date);
        });
    }

    pub(super) fn handle_feeds_retirement(&mut self, now: Instant, subscriber: &Subscriber, retired: &Retired<'_>) {
        self.with_topic((retired.source.publisher, retired.topic), |this, topic| {
            if (topic.run, topic.id) != (retired.source.epoch, retired.topic_id) {
                return;
            }
            (topic.has_changed, topic.audit) = (false, Audit::after_retirement(now));
            this.date(now, subscriber, topic, (topic.run, retired.seq.0.saturating_sub(1)));
            this.remove_topics_stream(now, topic, Some(Lapse::Retired));
            // Whatever was missed before, the topic now has no keys.
            topic.set_progress(Progress::InStep);
            topic.number = retired.seq.0;
        });
    }

    /// The merge follows its own notices with a break, but knows nothing of one for changes that waited unread.
    pub(super) fn handle_feeds_loss(&mut self, now: Instant, loss: &Loss<'_>) {
        if loss.last.is_some() {
            self.with_topic((loss.source.publisher, loss.stream), |this, topic| {
                if topic.run == loss.source.epoch {
                    let is_chosen = loss.cause == Cause::TooOld;
                    topic.calm_until = if is_chosen { now } else { now + CALM_AFTER_LOSS };
                    topic.set_progress(Progress::Broken);
                    let is_shown =
                        this.slot_of(topic).is_some_and(|it| this.table.streams[it].replica.version().is_some());
                    this.losses += u64::from(is_shown && !is_chosen);
                    this.lapse_topic(now, topic, Lapse::Loss);
                }
            });
        }
        self.with_members_topic(loss.source, loss.stream, |_, topic| {
            topic.fetch.iter_mut().for_each(|it| it.is_void |= it.member == loss.source.epoch);
        });
    }

    pub(super) fn handle_members_snapshot(&mut self, now: Instant, message: &Message<'_>) {
        self.with_members_topic(message.source, message.topic, |this, topic| {
            let (slot, from) = (this.slot_of(topic), (message.source.epoch, message.topic_id.changes()));
            let Some(fetch) = topic.fetch.as_mut().filter(|it| (it.member, it.topic) == from && !it.is_void) else {
                return;
            };
            (fetch.has_begun, fetch.summary) = (true, Summary::parse(message.payload));
            if let Progress::Joining(join) = &mut topic.progress
                && let Some(change) = Change::of(message)
            {
                let (before, stream) = (join.bytes(), slot.map(|slot| &this.table.streams[slot]));
                let age = split_age(message.payload).map(|it| it.0.age);
                let date = Span::in_snapshot(age, stream.map(|it| it.born_at).unwrap_or_default(), now - message.age);
                change.value.into_iter().for_each(|value| join.snapshot.fill(change.key, value, date));
                join.snapshot.date_delete(change, date, stream.is_some_and(|it| it.needs_date_of(change)));
                this.charge_join(now, topic, before, true);
            }
        });
    }

    pub(super) fn handle_disagreement(&mut self, now: Instant, it: &Disagreement<'_>) {
        self.with_members_topic(it.source, it.topic, |this, topic| {
            topic.began_empty_at = None;
            if topic.audit.judge(now, it.source.epoch, topic.number, false) {
                this.tell_of_difference(it.source.publisher, it.topic, it.seq.0);
            }
            let merged = this.slot_of(topic).and_then(|slot| this.table.streams[slot].merged.as_mut());
            merged.into_iter().for_each(|it| it.is_disputed = true);
            this.check_freshness_at = now;
        });
    }

    pub(super) fn tell_of_difference(&mut self, member: &str, topic: &str, number: u64) {
        for watch in self.patterns.selecting(feed_of(member).unwrap_or_default(), topic) {
            self.alarms.raise(watch, member, Alarm::Disagreement { topic: topic.into(), number });
        }
        self.has_news = true;
    }

    pub(super) fn tell_of_spare(&mut self, name: &str, alarm: &Alarm) {
        let feed = feed_of(name).unwrap_or_default();
        let streams = self.table.streams.iter().filter(|(_, it)| it.merged.is_some() && it.publisher == feed);
        let showing = BTreeSet::from_iter(streams.flat_map(|(_, it)| &it.views).map(|it| it.watch));
        for (&id, watch) in &mut self.watches {
            if watch.lost_members.remove(name) || showing.contains(&id) || watch.expected.iter().any(|it| it == feed) {
                self.alarms.raise(id, name, alarm.clone());
                if matches!(alarm, Alarm::SpareLost) && watch.lost_members.len() < MOST_UNNAMED {
                    watch.lost_members.insert(name.to_owned());
                }
            }
        }
        self.has_news = true;
    }

    /// The slot of the stream that shows a topic. If that has been taken from it, its keys have gone too.
    #[inline]
    pub(super) fn slot_of(&self, topic: &mut FeedTopic) -> Option<usize> {
        let is_its_own =
            |slot| self.table.streams.get(slot).and_then(|it| it.merged).is_some_and(|it| it.topic == topic.id);
        if topic.slot.is_some_and(|slot| !is_its_own(slot)) {
            (topic.slot, _) = (None, topic.set_progress(Progress::Broken));
        }
        topic.slot
    }

    /// Finds or adds a topic's stream, which takes the place of any that a plain publisher of the feed's name has.
    /// There is none if no watch selects it, or that publisher keeps the name.
    pub(super) fn attach(&mut self, now: Instant, (feed, name): Names<'_>, topic: &mut FeedTopic) -> Option<usize> {
        if self.slot_of(topic).is_none() && self.roster.holder_of(feed) != Some(Holder::Plain) {
            let slot = self.table.list(feed, name, &self.patterns)?;
            self.retired.extend(self.table.disconnect(slot));
            let stream = &mut self.table.streams[slot];
            stream.merged = Some(Merged { topic: topic.id, reached: (topic.run, topic.number), is_disputed: false });
            (stream.origin, stream.has_last_state, topic.slot) = (None, false, Some(slot));
            self.lapse_topic(now, topic, Lapse::EpochEnded);
            self.has_news = true;
        }
        topic.slot
    }

    /// For a topic that is in step: the slot of its stream, which is then in step too.
    #[inline]
    pub(super) fn show(&mut self, now: Instant, names: Names<'_>, topic: &mut FeedTopic) -> Option<usize> {
        let had_stream = topic.slot.is_some();
        let slot = self.attach(now, names, topic).filter(|_| topic.is_in_step())?;
        let stream = &mut self.table.streams[slot];
        if !stream.is_in_step() {
            if had_stream {
                (stream.standing, stream.has_last_state) = (Standing::InStep, false);
            } else {
                stream.come_into_step(now, Join::empty((topic.run, topic.number.min(MAX_NUMBER))), &mut self.room);
                stream.began_with_a_sum = false;
            }
            self.note_standing(now, slot);
        }
        Some(slot)
    }

    pub(super) fn lapse_topic(&mut self, now: Instant, topic: &mut FeedTopic, cause: Lapse) {
        if let Some(slot) = self.slot_of(topic).filter(|&slot| self.table.streams[slot].is_in_step()) {
            self.table.streams[slot].lapse(now, cause);
            self.note_standing(now, slot);
        }
    }

    /// There is a `cause` only if an event of the source has ended it.
    pub(super) fn remove_topics_stream(&mut self, now: Instant, topic: &mut FeedTopic, cause: Option<Lapse>) {
        if let Some(slot) = self.slot_of(topic) {
            topic.slot = None;
            self.table.streams[slot].ends_with = cause;
            self.remove_stream(now, slot);
            // A plain publisher that has the feed's name may have been passed over.
            self.topics_seen.clear();
        }
    }

    /// The members no longer keep up a topic's stream. Its keys stay, out of date, like those of a publisher that has ended.
    pub(super) fn let_go_of(&mut self, now: Instant, topic: &mut FeedTopic) {
        self.lapse_topic(now, topic, Lapse::EpochEnded);
        if let Some(slot) = topic.slot.take() {
            self.table.streams[slot].merged = None;
            self.topics_seen.clear();
            self.has_news = true;
        }
        self.retired.extend(topic.fetch.take().map(|it| (it.member, it.topic)));
        topic.set_progress(Progress::Broken);
    }

    /// The keys are now those of the snapshot, or none, with the changes since the break laid over them.
    fn finish_join(
        &mut self,
        now: Instant,
        subscriber: &Subscriber,
        (names, topic): (Names<'_>, &mut FeedTopic),
        (since, has_snapshot): (u64, bool),
    ) {
        let slot = self.slot_of(topic);
        if !matches!(topic.progress, Progress::Joining(_)) {
            return;
        }
        let Progress::Joining(join) = topic.set_progress(Progress::Broken) else { return };
        self.room.to_join += join.bytes();
        let FeedJoin { mut changes, last, snapshot, whole } = *join;
        let whole = whole.filter(|_| has_snapshot);
        let number = whole.map_or(since, |it| it.2).max(last);
        // After a rewind, a member that trails could take the keys back.
        if has_snapshot != whole.is_some() || number < topic.number {
            return;
        }
        let summary = whole.map(|it| it.1);
        let are_all_new = changes.lay_over(if has_snapshot { snapshot } else { Join::new((topic.run, 0)) });
        let had_changed = topic.has_changed;
        (topic.progress, topic.number, topic.has_changed) = (Progress::InStep, number, last > 0);
        let shown = slot.or_else(|| self.table.named(names.0, names.1)).map(|slot| &self.table.streams[slot]);
        let before = shown.and_then(|it| it.replica.version()).filter(|it| it.0 == topic.run);
        let feed = subscriber.merged_feeds().find(|it| it.source().publisher == names.0);
        let members = Vec::from_iter(subscriber.state_sources().filter(|it| it.feed() == Some(names.0)));
        // One that has only ever been shown empty may begin after this number, so the review says when it has gone.
        let may_be_ahead = before.is_some() && !had_changed && shown.is_some_and(|it| it.replica.values().is_empty());
        let is_declared = may_be_ahead || feed.is_some_and(|feed| topic.is_declared(now, feed, &members, false));
        topic.missing_since = topic.missing_since.filter(|_| !is_declared);
        if !has_snapshot && last == 0 && !is_declared {
            topic.audit = Audit::default();
            self.remove_topics_stream(now, topic, None);
        } else if let Some(slot) = self.attach(now, names, topic) {
            // The end of a run is no number that an application knows, and a load may be later than the last change.
            let known = summary.map_or(0, |it| it.last).max(last);
            let seq = if known > 0 { known } else { number }.min(MAX_NUMBER).max(before.map_or(0, |it| it.1));
            (changes.version, changes.through) = ((topic.run, seq), Some(seq));
            let stream = &mut self.table.streams[slot];
            stream.born_at = members.iter().map(|it| it.born_by()).min().unwrap_or_default();
            let began_with_a_sum = stream.began_with_a_sum;
            stream.come_into_step(now, changes, &mut self.room);
            if !stream.is_in_step() {
                (topic.progress, topic.calm_until) = (Progress::Broken, now + CALM_AFTER_NO_ROOM);
                return;
            }
            let hides_changes = !are_all_new || summary.is_some_and(|it| it.hides_changes);
            stream.began_with_a_sum = before.map_or(hides_changes, |_| began_with_a_sum);
            stream.merged = Some(Merged { topic: topic.id, reached: (topic.run, number), is_disputed: false });
            (stream.has_last_state, topic.audit) = (false, Audit::of(now, &stream.replica));
            self.note_standing(now, slot);
        } else {
            topic.progress = Progress::Broken;
        }
        topic.began_empty_at = (!has_snapshot && last == 0).then_some(number);
        if let Some((member, _, through)) = whole.filter(|it| last > it.2 || it.1.checksum == topic.audit.checksum()) {
            topic.audit.judge(now, member, through, true);
        }
    }

    /// A join took `before` bytes, and has had a change or a message of a snapshot since.
    fn charge_join(&mut self, now: Instant, topic: &mut FeedTopic, before: usize, can_go_on: bool) {
        let left = (self.room.to_join + before).checked_sub(topic.bytes_to_join());
        self.room.to_join = left.filter(|_| can_go_on).unwrap_or(self.room.to_join + before);
        if left.is_none() {
            (topic.calm_until, self.room.has_run_out) = (now + CALM_AFTER_NO_ROOM, true);
        }
        if left.is_none() || !can_go_on {
            topic.set_progress(Progress::Broken);
        }
    }

    /// An update is as old as the picture before it, since a member may publish a backlog long after its source did.
    /// This works that out for the picture at this number, unless it has lately done so for an earlier one.
    #[inline]
    pub(super) fn date(&mut self, now: Instant, subscriber: &Subscriber, topic: &mut FeedTopic, reached: Version) {
        if let Some(slot) = self.slot_of(topic)
            && let stream = &mut self.table.streams[slot]
            && (now >= topic.dated_at + IDLE_REVIEWS || stream.true_until + self.behind_after <= now)
        {
            let feed = subscriber.merged_feeds().find(|it| it.source().publisher == stream.publisher);
            let lag = feed.and_then(|feed| feed.lag_at(now, reached));
            (stream.true_until, topic.dated_at) = (lag.map_or(stream.true_until, |lag| now - lag), now);
        }
    }

    /// Lends out a feed's topic, if the merge has it open.
    #[inline]
    fn with_topic(&mut self, (feed, name): Names<'_>, act: impl FnOnce(&mut Self, &mut FeedTopic)) {
        let mut feeds = std::mem::take(&mut self.feeds);
        if let Some(topic) = feeds.get_mut(feed).and_then(|it| it.topics.get_mut(name)) {
            act(self, topic);
        }
        self.feeds = feeds;
    }

    fn with_members_topic(&mut self, member: Source<'_>, name: &str, act: impl FnOnce(&mut Self, &mut FeedTopic)) {
        if let Some(feed) = feed_of(member.publisher) {
            self.with_topic((feed, name), act);
        }
    }
}
