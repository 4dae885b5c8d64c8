//! Takes in the subscriber's events: changes, losses, ends and alarms.

use lineside_proto::{Cause, Deafness, Event, Instant, Loss, Message, Path, PathFault, Subscriber, TopicKind, member};

use super::Watches;
use super::alarms::Alarm;
use super::dates::Span;
use super::update::{Lapse, WatchId};
use crate::change::{Change, split_age};

/// What the subscriber has said of times in which it heard no publisher.
#[derive(Debug, Clone, Copy, Default)]
pub struct Hearing {
    /// Why it hears none now.
    pub deafness: Option<Deafness>,
    /// How many such times could have hidden a whole life.
    pub blackouts: u64,
}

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
                let is_fed =
                    |&slot: &usize| self.table.streams[slot].source.is_some_and(|it| it.0 == loss.source.epoch);
                if let Some(slot) = self.table.named(loss.source.publisher, loss.stream).filter(is_fed) {
                    let is_end = loss.cause == Cause::PublisherGone;
                    self.table.streams[slot].lapse(now, if is_end { Lapse::EpochEnded } else { Lapse::Loss });
                    if loss.cause == Cause::TooOld {
                        self.table.streams[slot].end_calm(now);
                    }
                    self.note_standing(now, slot);
                    let shown = &self.table.streams[self.table.streams[slot].feed.unwrap_or(slot)];
                    // A life that closed before a watch began has made no change that the watch could miss.
                    let closed_first = || {
                        let from = subscriber.state_sources().find(|it| it.source().epoch == loss.source.epoch);
                        let closed_by = from.and_then(|it| it.closed_by(now));
                        closed_by.is_some_and(|at| shown.views.iter().all(|it| at < self.watches[&it.watch].began_at))
                    };
                    let is_chosen = matches!(loss.cause, Cause::TooOld | Cause::Unsubscribed);
                    let is_excused = is_chosen || (is_end && closed_first());
                    self.losses += u64::from(!is_excused && !shown.is_in_step());
                }
            }
            Event::Retired(it) => self
                .table
                .fed_by(it.source.epoch, it.topic_id)
                .into_iter()
                .for_each(|slot| self.retire(now, subscriber, slot)),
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
        let Some(change) = Change::of(message) else { return };
        let aged = split_age(message.payload);
        let numbered = (change, Change::number_in(aged.map_or(message.payload, |it| it.1)).unwrap_or(0));
        let epoch = message.source.epoch;
        if message.kind == TopicKind::Snapshots {
            let Some(slot) = self.table.fed_by(epoch, message.topic_id.changes()) else { return };
            let (stream, written_at) = (&mut self.table.streams[slot], now - message.age);
            let undated = Span { from: stream.born_at.min(written_at), until: written_at };
            let date = aged.map_or(undated, |(it, _)| Span::aged(it.age, written_at));
            return stream.fill(now, numbered, (date, aged.is_some_and(|it| it.0.is_as_loaded)), &mut self.room);
        }
        let Some(slot) =
            self.table.fed_by(epoch, message.topic_id).or_else(|| self.begin_new_topic(now, subscriber, message))
        else {
            return;
        };
        let stream = &mut self.table.streams[slot];
        let (standing, waiting) = (stream.standing, self.outbox.waiting().len());
        stream.change(
            (now, now - message.age),
            (epoch, message.seq.0),
            numbered,
            (slot, self.pace),
            (&mut self.outbox, &mut self.room),
        );
        let (has_moved, shown) = (stream.standing != standing, stream.feed.unwrap_or(slot));
        if shown != slot && stream.is_in_step() && !has_moved {
            self.merge(now, shown, Some(now - message.age), |merge, to| merge.note(now, slot, Some(change), to));
        }
        if self.outbox.waiting().len() > waiting {
            let mut date = now - message.age;
            if shown != slot {
                let earliest = self.table.streams[shown].true_until.max(now - self.behind_after);
                date = subscriber.date_of_change(epoch, date).max(earliest).min(date);
                self.table.streams[shown].true_until = earliest.max(date);
            }
            self.outbox.note_age(shown, date);
            if self.table.streams[shown].views.iter().any(|view| view.seems_fresh(u64::MAX)) {
                self.check_freshness_at = self.check_freshness_at.min(date + self.behind_after);
            }
        }
        if has_moved {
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
        let feed = member::feed_of(message.source.publisher).filter(|_| life.is_member);
        self.patterns.selecting(feed.unwrap_or(message.source.publisher), message.topic).find(is_older)?;
        let topic = (message.topic_id, message.topic);
        let slot = match feed {
            Some(_) => self.connect_member(now, subscriber, message.source, topic)?,
            None => self.table.connect((message.source, None), topic, &self.patterns)?,
        };
        self.table.streams[slot].begin_empty((life.epoch, before));
        self.note_standing(now, slot);
        Some(slot)
    }
}
