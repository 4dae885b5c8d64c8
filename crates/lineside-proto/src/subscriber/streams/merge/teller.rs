//! Turns a merge's events into the inbox's.

use super::lag::Lag;
use super::voice::{Output, Standing, ToldUnnamed, Topic, UNNAMED, Voice, owed_from};
use crate::subscriber::freshness::Notice;

use crate::subscriber::streams::chunk::{QueuedEvent, Scope, UNDATED};
use crate::subscriber::streams::name_table::desk_time;
use crate::wire::Stamp;
use crate::{Cause, Epoch, StepChange, TopicId, TopicKind, topic};
use lineside_merge::{Basis, Event, Kind, Position, Sink, Subject, SubscriptionId, TopicKey};
use std::cmp::Reverse;
use std::time::Duration;

/// A message that is younger than this at one survey is judged in time by the next.
const OLD_AFTER: Duration = Duration::from_millis(50);

/// A voice, with all that it needs for one call.
pub(super) struct Teller<'a, 'b> {
    pub voice: &'a mut Voice,
    pub out: &'a mut Output<'b>,
    /// The number for a topic that this call opens.
    pub new_topic: TopicId,
    /// For a subscription that is ending, the messages that have been taken back from the inbox.
    pub withdrawn: &'a [(TopicKey, Position)],
    /// What the application is told in place of the cause `Unsubscribed`, if anything.
    pub parting_cause: Option<Cause>,
}

impl Sink for Teller<'_, '_> {
    #[inline]
    fn push(&mut self, event: Event<'_>) {
        let Event::Delivered { topic, position, payload: Some(payload), published_at, is_too_old: false, .. } = event
        else {
            return self.tell(event);
        };
        self.announce();
        let Some(topic) = &mut self.voice.topics[topic.index()] else { return };
        topic.is_retired = false;
        topic.standing.clear();
        self.voice.standing.clear();
        let (topic, seq, stamp) = (topic.id, position.number, Stamp::at(published_at));
        self.voice.has_old_news |= published_at + OLD_AFTER < desk_time(self.out.now);
        self.out.counters.messages_delivered += 1;
        self.out.counters.bytes_delivered += payload.len() as u64;
        self.out.inbox.push_payload(self.voice.slot, (topic, seq, stamp), payload);
    }

    /// The inbox dates what waits in it, so here an event counts as handed over unless it has been taken back.
    fn unread_after(&self, topic: TopicKey) -> Option<Position> {
        Some(self.withdrawn[self.withdrawn.binary_search_by_key(&topic, |it| it.0).ok()?].1)
    }

    fn withdraw(&mut self, _: TopicKey) {}
}

impl Teller<'_, '_> {
    #[cold]
    fn tell(&mut self, event: Event<'_>) {
        match event {
            Event::Started { subscription, after } => {
                // A run that was finished before the first subscription is never announced.
                if after.number == Position::END
                    && !self.voice.is_run_open
                    && !self.voice.subscriptions.values().any(|it| it.has_started)
                    && !self.voice.is_announced
                {
                    self.voice.enter(after.run, self.out.inbox);
                }
                self.voice.start(subscription);
            }
            Event::NotOwed { .. } => {}
            Event::Opened { topic, name, kind } => self.open(topic, name, kind),
            Event::Dropped(key) => self.drop_topic(key),
            Event::Delivered { topic, position, payload: Some(_), .. } => {
                self.tell_of_topic(topic, (position.number, Some(position.number)), Cause::TooOld);
            }
            Event::Delivered { topic, position, published_at, .. } => {
                self.push_event(QueuedEvent::Retired {
                    topic: self.voice.topic(topic).id,
                    seq: position.number,
                    stamp: Stamp::at(published_at),
                });
                let end = self.out.inbox.end_of(self.voice.slot);
                if let Some(topic) = self.voice.topic_mut(topic) {
                    (topic.is_retired, topic.retirement_end) = (true, end);
                    topic.standing.clear();
                }
                self.voice.standing.clear();
            }
            Event::Loss { subject, after, through, cause } => self.tell_of_loss(subject, after, Some(through), cause),
            Event::OpenLoss { subject, after, cause } => self.tell_of_loss(subject, after, None, cause),
            Event::NewRun(run) => {
                self.voice.leave_run(self.out.now);
                self.voice.enter(run, self.out.inbox);
                self.voice.is_run_open = true;
                self.voice.topics.iter_mut().flatten().for_each(|it| it.entered_at = Some(Position::start_of(run)));
                if !self.voice.keys.is_empty() {
                    self.announce();
                }
            }
            Event::Closed(_) => {
                if self.voice.is_announced {
                    self.push_event(QueuedEvent::Closed);
                }
                self.voice.leave_run(self.out.now);
            }
            Event::Disagreement { member, topic, position } => {
                self.voice.disputes.add((member, topic, position.number))
            }
            Event::OutOfStep(topic) => self.step(topic, StepChange::OutOfStep),
            Event::InStep { topic, basis, since } => {
                let member = match basis {
                    Basis::Empty => None,
                    Basis::Snapshot(member) => self.voice.epochs.iter().find(|it| it.0 == member).map(|it| it.1),
                };
                self.step(topic, StepChange::InStep { member, since: since.number });
            }
        }
    }

    #[inline]
    fn announce(&mut self) {
        if !self.voice.is_announced && self.voice.is_run_open {
            self.voice.is_announced = true;
            self.out.inbox.push(self.voice.slot, QueuedEvent::NewEpoch);
        }
    }

    fn push_event(&mut self, event: QueuedEvent) {
        self.announce();
        self.out.inbox.push(self.voice.slot, event);
    }

    fn open(&mut self, key: TopicKey, name: &str, kind: Kind) {
        let (voice, id, is_state) = (&mut *self.voice, self.new_topic, kind == Kind::State);
        voice.add_name(id, name, if is_state { TopicKind::State } else { TopicKind::Plain });
        voice.topics.resize_with(voice.topics.len().max(key.index() + 1), || None);
        voice.topics[key.index()] = Some(Topic {
            key,
            id,
            is_state,
            is_retired: false,
            retirement_end: None,
            entered_at: None,
            lag: Lag::default(),
            wanted_from: Duration::ZERO,
            refused_after: None,
            is_passed_over: false,
            standing: Standing::default(),
        });
        voice.keys.insert(id, key);
        *voice.open_names.entry(name.into()).or_default() += 1;
        self.announce();
        self.step(key, StepChange::Opened);
    }

    fn drop_topic(&mut self, key: TopicKey) {
        self.step(key, StepChange::Dropped);
        let (id, voice) = (self.voice.topic(key).id, &mut *self.voice);
        let is_behind = |it: &Topic| it.lag.at(desk_time(self.out.now)) >= voice.behind_after;
        let end = voice.last_unread(self.out.inbox).map(|last| last + 1);
        let lingering = end.zip(voice.topics[key.index()].take().filter(is_behind));
        voice.keys.remove(&id);
        voice.dropped.push(Reverse((lingering.as_ref().map_or(0, |it| it.0), id)));
        voice.lingering.extend(lingering);
        let name = &voice.names.entry(id).name;
        match voice.open_names.get_mut(name) {
            Some(count @ 2..) => *count -= 1,
            _ => _ = voice.open_names.remove(name),
        }
    }

    fn step(&mut self, key: TopicKey, change: StepChange) {
        let Topic { id: topic, is_state, .. } = *self.voice.topic(key);
        if is_state && self.out.has_watcher {
            self.push_event(QueuedEvent::Step { topic, change });
        }
    }

    fn tell_of_loss(
        &mut self,
        subject: Subject,
        after: Position,
        through: Option<Position>,
        cause: lineside_merge::Cause,
    ) {
        let (subscription, run) = match subject {
            Subject::Unnamed(id) | Subject::Pattern(id) => (self.voice.subscriptions.get(&id), self.voice.run()),
            Subject::Topic(_) | Subject::Feed => (None, self.voice.run()),
        };
        if matches!(subject, Subject::Unnamed(_)) && subscription.is_some_and(|it| self.voice.is_named(it)) {
            return;
        }
        let cause = match cause {
            lineside_merge::Cause::Expired => Cause::Expired,
            lineside_merge::Cause::NoMember => Cause::NoMember,
            lineside_merge::Cause::TooOld => Cause::TooOld,
            lineside_merge::Cause::Overtaken => Cause::Overtaken,
            lineside_merge::Cause::Stalled => match subject {
                Subject::Topic(key) if self.voice.topic(key).refused_after.is_some() => return,
                _ => self.voice.stall_cause,
            },
            lineside_merge::Cause::Unsubscribed => match self.parting_cause {
                Some(cause) => cause,
                None => return,
            },
            lineside_merge::Cause::Unobserved => {
                let from = subscription.map_or(Duration::MAX, |it| owed_from(it.join));
                self.tell_of_blackout(self.voice.began_at.saturating_sub(from));
                self.tell_of_runs_left(|left, at| at > from && through.is_some_and(|it| left < it.run));
                self.voice.unobserved_run = through.map(|it| it.run.saturating_sub(1));
                return self.tell_of_unobserved_run();
            }
        };
        // A notice is in its epoch's numbers. So what it has of any other run is told as a life that was missed.
        if let Some(through) = through.filter(|it| after.run != run || it.run != run) {
            let first_missed =
                if after.number == Position::END || after.run == run { after.run + 1 } else { after.run };
            self.tell_of_missed_run(first_missed.min(through.run));
            self.tell_of_runs_left(|left, _| left > first_missed && left != run && Position::start_of(left) < through);
            if !(after.run..=through.run).contains(&run) {
                return;
            }
        }
        let first = match after {
            _ if after == Position::end_of(run) && through.is_none() => {
                let next = Position::new(run.saturating_add(1), 1);
                if cause == Cause::Unsubscribed || self.voice.standing.add(self.out.now, next, Cause::PublisherGone) {
                    self.tell_of_missed_run(next.run);
                }
                return;
            }
            _ if after == Position::end_of(run) || through == Some(Position::start_of(run)) => return,
            _ if after.run == run => after.number + 1,
            _ => 1,
        };
        let last = through.filter(|&it| it < Position::end_of(run)).map(|it| it.number);
        // Nobody can say how long a run was whose end no member has stated.
        let cause = if cause == Cause::NoMember && last.is_none() { Cause::PublisherGone } else { cause };
        match subject {
            Subject::Topic(key) if last.is_some() || !self.voice.topic(key).is_retired => {
                self.tell_of_topic(key, (first, last), cause)
            }
            Subject::Pattern(id) if cause == Cause::Overtaken => self.tell_of_pattern(id, (first, last), cause),
            _ => self.tell_of_unnamed_range((first, last), cause),
        }
    }

    pub fn tell_of_topic(&mut self, key: TopicKey, (first, last): (u64, Option<u64>), cause: Cause) {
        let Topic { id, ref lag, .. } = *self.voice.topic(key);
        let is_dated = last.is_some() && cause != Cause::Overtaken;
        let since = if is_dated { Stamp::at(lag.fresh_at()) } else { UNDATED };
        // What has left the window would have been too old, had it come.
        let is_too_old = is_dated && self.voice.names.max_ages.longest_since(id, since) <= self.voice.names.window;
        let cause = if cause == Cause::Expired && is_too_old { Cause::TooOld } else { cause };
        let from = Position::new(self.voice.run(), first);
        if let Some(topic) = self.voice.topic_mut(key) {
            topic.is_retired &= !is_dated;
            if last.is_some() {
                topic.standing.clear();
            } else if !topic.standing.add(self.out.now, from, cause) {
                return;
            }
        }
        self.announce();
        self.push_loss(id, (first, last), cause, since);
    }

    /// A pattern with no wildcard is its one topic, if that is open.
    fn tell_of_pattern(&mut self, id: SubscriptionId, range: (u64, Option<u64>), cause: Cause) {
        let pattern = self.voice.subscriptions.get(&id).map(|it| &it.pattern).filter(|it| !topic::has_wildcard(it));
        let mut open = self.voice.topics.iter().flatten();
        match pattern.and_then(|name| open.find(|it| self.voice.names.entry(it.id).name == name)) {
            Some(topic) => self.tell_of_topic(topic.key, range, cause),
            None => self.tell_of_unnamed_range(range, cause),
        }
    }

    /// Gives the open notice for `>`.
    pub fn tell_of_unnamed(&mut self, cause: Cause) {
        self.tell_of_unnamed_range((1, None), cause);
    }

    fn tell_of_unnamed_range(&mut self, (first, last): (u64, Option<u64>), cause: Cause) {
        if last.is_none() && !self.voice.standing.add(self.out.now, Position::new(self.voice.run(), first), cause) {
            return;
        }
        // Subscriptions that need the same notice together share one, which begins with the earliest.
        if let Some(told) = self.voice.told_unnamed.iter_mut().rfind(|it| (it.last, it.cause) == (last, cause)) {
            let notice = QueuedEvent::Loss { topic: UNNAMED, scope: Scope::Stream, first, last, cause, since: UNDATED };
            if told.first <= first || self.out.inbox.amend_loss(told.number, notice) {
                told.first = told.first.min(first);
                return;
            }
        }
        self.voice.told_unnamed.push(ToldUnnamed { first, last, cause, number: self.out.inbox.end() });
        self.push_loss(UNNAMED, (first, last), cause, UNDATED);
    }

    /// Numbers belong to the whole feed, so a range does not say how many messages it held. It counts as one.
    fn push_loss(&mut self, topic: TopicId, (first, last): (u64, Option<u64>), cause: Cause, since: Stamp) {
        self.voice.has_lost |= cause != Cause::Overdue;
        self.out.counters.count_loss(cause, u64::from(last.is_some() && topic != UNNAMED));
        self.out
            .inbox
            .push(self.voice.slot, QueuedEvent::Loss { topic, scope: Scope::Stream, first, last, cause, since });
    }

    /// `is_reached` is given each run that the desk has left, and when.
    fn tell_of_runs_left(&mut self, is_reached: impl Fn(u64, Duration) -> bool) {
        let reached = Vec::from_iter(self.voice.runs_left.iter().filter(|it| is_reached(it.0, it.1)).map(|it| it.0));
        reached.into_iter().for_each(|it| self.tell_of_missed_run(it));
    }

    /// Runs need not begin at 1, so only a witness's word shows that there was one before the first that is known.
    pub fn tell_of_unobserved_run(&mut self) {
        if let Some(run) = self.voice.unobserved_run.take_if(|_| self.voice.had_earlier_member) {
            self.voice.had_earlier_member = false;
            self.tell_of_missed_run(run);
        }
    }

    fn tell_of_missed_run(&mut self, run: u64) {
        self.voice.standing.add(self.out.now, Position::new(run, 1), Cause::PublisherGone);
        let (publisher, epoch) = (&self.voice.names.publisher, Epoch(run));
        let is_same = |it: &Notice| matches!(it, Notice::Missed { publisher: its_name, epoch: its } if (its_name, *its) == (publisher, epoch));
        if !self.out.inbox.notices.iter().any(is_same) {
            self.out.counters.loss_notices += 1;
            self.out.inbox.notices.push_back(Notice::Missed { publisher: publisher.clone(), epoch });
        }
    }

    fn tell_of_blackout(&mut self, length: Duration) {
        let length = length.min(desk_time(self.out.now));
        if !self.out.inbox.notices.iter().any(|it| matches!(it, Notice::Blackout(told) if *told >= length)) {
            self.out.inbox.notices.push_back(Notice::Blackout(length));
        }
    }
}
