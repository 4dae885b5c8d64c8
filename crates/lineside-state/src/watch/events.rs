//! Takes in the subscriber's events: changes, losses, ends and alarms.

use lineside_proto::{Cause, Event, Instant, Loss, Message, Path, PathFault, Subscriber, TopicKind, member};

use super::alarms::Alarm;
use super::dates::Span;
use super::parts::Watches;
use super::update::{Hearing, Lapse, WatchId};
use super::view::Standing;
use crate::change::{Change, split_age};

impl Watches {
    /// As of the events that have been taken in.
    pub fn hearing(&self) -> Hearing {
        self.hearing
    }

    /// Takes in one of the subscriber's events.
    #[inline]
    pub fn handle_event(&mut self, now: Instant, subscriber: &Subscriber, event: Event<'_>) {
        match event {
            Event::Message(message) if message.kind == TopicKind::Plain => {}
            Event::Message(message) => self.handle_message(now, subscriber, &message),
            // It gives nothing up, so a map stays in step. It has long been called stale.
            Event::Loss(Loss { cause: Cause::Overdue, .. }) => {}
            Event::Loss(loss) if loss.stream != Loss::UNNAMED => {
                self.handle_feeds_loss(now, &loss);
                let is_fed =
                    |&slot: &usize| self.table.streams[slot].source.is_some_and(|it| it.0 == loss.source.epoch);
                if let Some(slot) = self.table.named(loss.source.publisher, loss.stream).filter(is_fed) {
                    let is_end = loss.cause == Cause::PublisherGone;
                    self.table.streams[slot].lapse(now, if is_end { Lapse::EpochEnded } else { Lapse::Loss });
                    if loss.cause == Cause::TooOld {
                        self.table.streams[slot].end_calm(now);
                    }
                    self.note_standing(now, slot);
                    let shown = &self.table.streams[slot];
                    // A life that closed before a watch began has made no change that the watch could miss.
                    let closed_first = || {
                        let from = subscriber.state_sources().find(|it| it.source().epoch == loss.source.epoch);
                        let closed_by = from.and_then(|it| it.closed_by(now));
                        closed_by.is_some_and(|at| shown.views.iter().all(|it| at < self.watches[&it.watch].began_at))
                    };
                    let is_chosen = matches!(loss.cause, Cause::TooOld | Cause::Unsubscribed);
                    let is_excused = is_chosen || (is_end && closed_first());
                    self.losses += u64::from(!is_excused);
                } else {
                    self.count_loss_of_unshown(now, subscriber, &loss);
                }
            }
            Event::Loss(loss) => {
                self.count_loss_of_unshown(now, subscriber, &loss);
                self.has_news = true;
            }
            Event::Retired(it) => match self.table.fed_by(it.source.epoch, it.topic_id) {
                Some(slot) => self.end_stream(now, slot, Lapse::Retired),
                None => self.handle_feeds_retirement(now, subscriber, &it),
            },
            Event::Step(step) => self.handle_step(now, subscriber, &step),
            Event::Disagreement(it) => self.handle_disagreement(now, &it),
            Event::Behind(_) | Event::Current(_) => self.check_freshness_at = now,
            Event::SpareLost(source) => self.tell_of_spare(source.publisher, &Alarm::SpareLost),
            Event::SpareBack(source) => self.tell_of_spare(source.publisher, &Alarm::SpareBack),
            Event::PathDown(path, fault) => self.tell_of_path(path, Some(fault)),
            Event::PathUp(path) => self.tell_of_path(path, None),
            Event::Refused(it) => {
                let alarm = Alarm::Offence(Box::new((it.host.into(), it.topic.into())));
                self.patterns
                    .matching(it.topic)
                    .for_each(|id| self.alarms.raise(id, it.source.publisher, alarm.clone()));
                self.has_news = true;
            }
            Event::Deaf(why) => (self.hearing.deafness, self.has_news) = (Some(why), true),
            Event::Hearing => (self.hearing.deafness, self.has_news) = (None, true),
            Event::Blackout(_) => (self.hearing.blackouts, self.has_news) = (self.hearing.blackouts + 1, true),
            _ => self.has_news = true,
        }
    }

    #[inline]
    fn handle_message(&mut self, now: Instant, subscriber: &Subscriber, message: &Message<'_>) {
        let (epoch, published_at) = (message.source.epoch, now - message.age);
        if message.kind == TopicKind::Snapshots {
            let Some(slot) = self.table.fed_by(epoch, message.topic_id.changes()) else {
                return self.handle_members_snapshot(now, message);
            };
            let Some(change) = Change::of(message) else { return };
            let (stream, aged) = (&mut self.table.streams[slot], split_age(message.payload).map(|it| it.0));
            let date = Span::in_snapshot(aged.map(|it| it.age), stream.born_at, published_at);
            return stream.fill(now, change, (date, aged.is_some_and(|it| it.is_as_loaded)), &mut self.room);
        }
        let Some(change) = Change::of(message) else { return };
        let Some(slot) =
            self.table.fed_by(epoch, message.topic_id).or_else(|| self.begin_new_topic(now, subscriber, message))
        else {
            self.note_passed_over(message.source, message.topic, published_at);
            return self.handle_feeds_change(now, subscriber, message, change);
        };
        if self.table.streams[slot].origin.is_none_or(|it| it.0 != epoch) {
            self.note_passed_over(message.source, message.topic, published_at);
        }
        let stream = &mut self.table.streams[slot];
        let (standing, end) = (stream.standing, self.outbox.end());
        let version = (epoch, message.seq.0);
        stream.change((now, published_at), version, change, (slot, self.pace), (&mut self.outbox, &mut self.room));
        self.note_change(now, slot, (standing, end), published_at);
    }

    /// A stream has taken in a change of this date. Before that it had this standing, and the outbox had this end.
    #[inline]
    pub(super) fn note_change(&mut self, now: Instant, slot: usize, (standing, end): (Standing, u64), date: Instant) {
        if self.outbox.end() > end {
            self.outbox.note_age(slot, date);
            if self.table.streams[slot].views.iter().any(|view| view.seems_fresh(u64::MAX)) {
                self.check_freshness_at = self.check_freshness_at.min(date + self.behind_after);
            }
        }
        if self.table.streams[slot].standing != standing {
            self.note_standing(now, slot);
        }
        self.table.arbitrate(slot);
    }

    /// A path may fail before its publisher's streams are known, so every watch that could take one is told.
    fn tell_of_path(&mut self, Path { source, interface }: Path<'_>, fault: Option<PathFault>) {
        let names = [source.publisher].into_iter().chain(member::feed_of(source.publisher));
        for &id in self.watches.keys().filter(|&&id| names.clone().any(|name| self.patterns.admits(id, name))) {
            self.alarms.raise(id, source.publisher, Alarm::Path { interface: interface.into(), fault });
        }
        self.has_news = true;
    }

    /// A topic that is declared after its publisher is complete begins empty, so it is followed from its first change.
    fn begin_new_topic(&mut self, now: Instant, subscriber: &Subscriber, message: &Message<'_>) -> Option<usize> {
        let life = *self.roster.lives.get(message.source.publisher).filter(|it| it.epoch == message.source.epoch)?;
        life.complete_topics.filter(|&topics| message.topic_id.0 >= topics)?;
        let before = message.seq.0.checked_sub(1)?;
        subscriber
            .state_sources()
            .find(|it| it.source().epoch == life.epoch && it.was_untouched_at(message.topic_id, before))?;
        // One that is older than its watches was left by another, and their lag counts only from when they began.
        let is_older = |id: &WatchId| self.watches[id].began_at <= now - message.age;
        self.patterns.selecting(message.source.publisher, message.topic).find(is_older)?;
        let slot = self.table.connect(message.source, (message.topic_id, message.topic), &self.patterns)?;
        self.table.streams[slot].begin_empty((life.epoch, before));
        self.note_standing(now, slot);
        Some(slot)
    }
}
