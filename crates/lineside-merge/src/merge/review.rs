//! The periodic review: starts subscriptions, moves cursors, changes runs and drops topics that have ended.

use std::time::Duration;

use super::cursor::{Cursor, Deadlines};
use super::state::{has_ended, try_align};
use super::subscription::Inquiry;
use super::topic::Topic;
use super::{Merge, matching};
use crate::{Cause, Event, Position, Sink, Subject};

impl Merge {
    /// Acts on all that has been reported since the last review. Call it at least once for each round of heartbeats.
    pub fn review(&mut self, now: Duration, sink: &mut impl Sink) {
        self.review_since(now, None, sink);
    }

    /// The same for a watcher, which wants the keys more than it does each change. A snapshot makes up for a gap, so
    /// that does not wait a window for a member which has hung or fallen silent, while another has the state.
    pub fn review_for_watcher(&mut self, now: Duration, sink: &mut impl Sink) {
        self.review_since(now, Some(now.saturating_sub(self.config.behind_after)), sink);
    }

    fn review_since(&mut self, now: Duration, impatient_since: Option<Duration>, sink: &mut impl Sink) {
        std::mem::take(&mut self.unowed).into_iter().for_each(|key| self.begin_later(key, sink));
        // One that started first could deliver what follows the start of an earlier one, which would then need a notice.
        let awaited = self.subscriptions.iter().filter(|it| it.is_about_to_start(self.inquiry(now)));
        let waits_from = awaited.map(|it| it.since).min().unwrap_or(Duration::MAX);
        for index in 0..self.subscriptions.len() {
            let subscription = &self.subscriptions[index];
            if subscription.since <= waits_from
                && let Some(asked) = subscription.decide(self.inquiry(now), || self.reached_by(subscription.since))
            {
                self.start(index, asked, sink);
            }
        }
        let window = self.config.window;
        self.freshness.trim(now, window);
        let deadlines = Deadlines {
            now,
            window,
            patience: self.config.patience,
            began_at: self.first_birth.unwrap_or_default(),
            window_old: self.freshness.announced(now, window),
            patience_old: self.freshness.announced(now, self.config.patience),
            within_window: self.freshness.due(now, window),
            impatient_since,
            has_absentee: false,
        };
        self.advance(&deadlines, sink);
        while self.change_run(&deadlines, sink) {
            self.advance(&deadlines, sink);
        }
        self.check_stalls_and_drop(&deadlines, sink);
    }

    fn inquiry(&self, now: Duration) -> Inquiry<'_> {
        Inquiry { now, patience: self.config.patience, members: &self.members, is_discovering: self.is_discovering }
    }

    /// The highest position that the starts of subscriptions show the source to have reached by this time.
    fn reached_by(&self, time: Duration) -> Option<Position> {
        self.subscriptions.iter().filter(|it| it.since <= time).filter_map(|it| Some(it.unnamed()?.asked)).max()
    }

    fn advance(&mut self, deadlines: &Deadlines, sink: &mut impl Sink) {
        let (members, run) = (&self.members, self.delivery.run);
        // One that has just come back is in the merge before its first new pledge.
        let unheard = members
            .iter()
            .filter(|it| it.sent_at.is_some() && !it.pledge.is_closed && !it.is_heard(deadlines.now, deadlines.window));
        let has_absentee = deadlines.impatient_since.is_none()
            && unheard.map(|it| &it.run).chain(&self.absent_runs).any(|&it| it == run);
        let deadlines = &Deadlines { has_absentee, ..*deadlines };
        for topic in self.topics.iter_mut().filter(|it| it.is_wanted && it.cursor.at.run == run) {
            topic.advance(members, &mut self.delivery, sink);
            while topic.cursor.at < Position::end_of(run)
                && topic.give_up_overdue(members, (deadlines, &self.freshness), sink)
            {
                topic.advance(members, &mut self.delivery, sink);
            }
            try_align(topic, members, sink);
        }
        self.subscriptions.iter_mut().for_each(|subscription| subscription.advance(run, members, deadlines, sink));
    }

    /// The lowest of all cursors. There is none until a subscription has started, since only a subscription's own cursor
    /// speaks for the topics that no member lists.
    fn lowest_cursor(&self) -> Option<Position> {
        let unnamed = self.subscriptions.iter().filter_map(|it| Some(it.unnamed()?.cursor.at)).min()?;
        Some(self.topics.iter().filter(|it| it.is_wanted).fold(unnamed, |lowest, it| lowest.min(it.cursor.at)))
    }

    /// Closes the run once every cursor has reached its end, and then enters the next. Says whether it entered one.
    fn change_run(&mut self, deadlines: &Deadlines, sink: &mut impl Sink) -> bool {
        let (ended, end) = (self.delivery.run, Position::end_of(self.delivery.run));
        if self.subscriptions.iter().filter_map(|it| it.unnamed()).any(|it| it.cursor.at < end) {
            return false;
        }
        let Some(lowest) = self.lowest_cursor().filter(|&lowest| lowest >= end) else { return false };
        if !std::mem::replace(&mut self.is_run_closed, true) {
            sink.push(Event::Closed(ended));
        }
        // If every subscription began in a later run, nothing is owed of those between.
        let is_owed_next = lowest == end;
        let Some(run) = (if is_owed_next { self.next_known_run(deadlines) } else { Some(lowest.run) }) else {
            return false;
        };
        let start = Position::start_of(run);
        // On entering a run, every topic is behind until it has caught up, and after a long pause it gets an open notice.
        // So the run's first records and names get time to come.
        if is_owed_next && start > deadlines.patience_old && !self.could_be_current(run, deadlines.now) {
            return false;
        }
        if is_owed_next && run > ended + 1 {
            // A member of a run in between may not have been heard yet.
            if start > deadlines.patience_old {
                return false;
            }
            sink.push(Event::Loss { subject: Subject::Feed, after: end, through: start, cause: Cause::NoMember });
        }
        (self.delivery.run, self.is_run_closed) = (run, false);
        sink.push(Event::NewRun(run));
        self.topics.iter_mut().filter(|it| it.is_wanted).for_each(|it| it.enter_run(&mut self.delivery, sink));
        for unnamed in self.subscriptions.iter_mut().filter_map(|it| it.unnamed_mut()) {
            if unnamed.cursor.at < start {
                (unnamed.cursor, unnamed.is_empty) = (Cursor::new(start), false);
            }
        }
        if self.has_partial_answers() {
            (0..self.subscriptions.len()).for_each(|index| self.begin_topics_later(index, sink));
        }
        true
    }

    /// Whether every cursor would be current as soon as it entered this run.
    fn could_be_current(&self, run: u64, now: Duration) -> bool {
        let (Some(due), start) = (self.due(now), Position::start_of(run)) else { return false };
        due <= start
            || self.members.iter().any(|member| {
                let topics = self.topics.iter().filter(|it| it.is_wanted).map(|it| it.progress_of(member));
                topics.chain([member.unlisted()]).all(|it| it.and_then(|it| member.range_end(it, start)) >= Some(due))
            })
    }

    fn next_known_run(&self, deadlines: &Deadlines) -> Option<u64> {
        let of_members = self.members.iter().filter(|it| it.speaks_for_feed()).map(|it| it.run);
        // A held record may be all that is left of a run. Members with all rights must have reached that run.
        let announced = self.freshness.announced(deadlines.now, Duration::ZERO).run;
        let of_held = self.topics.iter().filter_map(Topic::first_held).map(|it| it.run).filter(|&it| it <= announced);
        let of_topics = self.topics.iter().filter(|it| it.is_wanted).map(|it| it.cursor.at.run);
        let of_unnamed = self.subscriptions.iter().filter_map(|it| Some(it.unnamed()?.cursor.at.run));
        of_members.chain(of_held).chain(of_topics).chain(of_unnamed).filter(|&run| run > self.delivery.run).min()
    }

    fn check_stalls_and_drop(&mut self, deadlines: &Deadlines, sink: &mut impl Sink) {
        let has_closed = self.is_between_runs(deadlines.now);
        for subscription in self.subscriptions.iter_mut().filter(|it| !has_closed || it.unnamed().is_none()) {
            let (subject, at) = subscription.told();
            subscription.alarm.check(subject, at, deadlines, sink);
        }
        // One that is behind keeps its name, so that the application is not told that it has recovered.
        let due = if has_closed { Some(Position::ORIGIN) } else { self.due(deadlines.now) };
        let mut unlisted = Vec::new();
        for topic in self.topics.iter_mut() {
            if topic.is_wanted && !has_closed {
                topic.alarm.check(Subject::Topic(topic.key), topic.cursor.at, deadlines, sink);
            }
            if topic.tracks.is_empty()
                && topic.last_told <= deadlines.window_old
                && (!topic.is_wanted
                    || (due.is_some_and(|due| topic.cursor.at >= due) && has_ended(topic, &self.members)))
            {
                unlisted.push(topic.key);
            }
        }
        // A notice or a new run is no retirement, so those that have had only that are kept while there is room.
        let mut kept = Vec::from_iter(unlisted.extract_if(.., |key| self.topics[*key].awaits_retirement()));
        if let Some(excess @ 1..) = kept.len().checked_sub(self.config.max_unlisted) {
            kept.sort_by_key(|&key| self.topics[key].last_told);
            unlisted.extend(&kept[..excess]);
        }
        for key in unlisted {
            let topic = &self.topics[key];
            if !topic.is_wanted || (self.can_stand_in_for(topic) && sink.unread_after(key).is_none()) {
                let (name, kind) = (topic.name.clone(), topic.kind());
                self.dropped_through = self.dropped_through.max(topic.last_told);
                self.topics.remove(&name, kind);
                sink.push(Event::Dropped(key));
            }
        }
    }

    /// Whether a new cursor for this name, taken from any of its subscriptions, would repeat nothing and skip nothing.
    /// An open notice that a subscription has given for its unnamed topics did not include this one.
    fn can_stand_in_for(&self, topic: &Topic) -> bool {
        let quiet = topic.last_told.max(topic.cursor.unbroken_from)..=topic.cursor.at;
        let mut subscriptions = matching(&self.subscriptions, &self.config, &topic.name);
        topic.first_held().is_none()
            && subscriptions
                .all(|it| !it.alarm.has_fired && it.unnamed().is_some_and(|it| quiet.contains(&it.cursor.at)))
    }
}
