//! A subscriber's side: makes one ordered feed of what its members say.
//!
//! Each wanted topic has a cursor, and each subscription has one for the matching names that no member has declared.
//! A cursor moves in three ways only: by delivering the next record, through a range in which a member shows that
//! nothing is missing, or with a notice for exactly the positions passed. Clocks decide only where a subscription
//! starts, when a gap is given up and what counts as current.

mod cursor;
mod digests;
mod freshness;
mod input;
mod member;
mod review;
mod state;
mod subscription;
mod topic;

use std::time::Duration;

use smallvec::SmallVec;

use self::cursor::{Cursor, StallAlarm};
use self::digests::Digests;
use self::freshness::Freshness;
use self::member::{Catalog, Member};
use self::subscription::{Locating, Phase, Subscription, Unnamed};
use self::topic::{Delivery, Topic};
use crate::table::Table;
use crate::{Cause, Event, Located, MemberId, Position, Sink, Subject, SubscriptionId, TopicKey};

/// The times and limits of one merge.
#[derive(Debug, Clone, Copy, Hash)]
pub struct Config {
    /// Whether a pattern matches a name.
    pub matches: fn(pattern: &str, name: &str) -> bool,
    /// The feed's window. A gap that a member may yet fill is waited for this long.
    pub window: Duration,
    /// How long to wait for a member that has not been heard yet, at a gap or at a subscription's start.
    pub patience: Duration,
    /// A topic that lags by this much is not current.
    pub behind_after: Duration,
    /// A subscription that ends gets a notice if it lacks what is this old, or if it is not current.
    pub owed_until: Duration,
    /// How far behind its source a member may be when it says that it is level.
    pub max_skew: Duration,
    /// The most that records may take while they wait for their turn. Beyond it they are [not taken](NotTaken::Full).
    pub max_held_bytes: usize,
    /// The most topics that may have cursors. Beyond it, the subscriptions' unnamed topics fall behind.
    pub max_topics: usize,
    /// The most members' epochs that may be known at once.
    pub max_members: usize,
    /// About how many of the latest events are remembered, at 24 bytes each, to compare later copies with.
    pub compared_events: usize,
}

/// What a member may publish.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Rights {
    /// Everything that the feed may.
    WholeFeed,
    /// Less. It counts only for the topics that are declared for it, and never for starts, runs or freshness.
    Partial,
}

/// A table of the merge is full.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum LimitReached {
    /// See [`Config::max_members`].
    #[error("the feed has too many members")]
    Members,
    /// See [`Config::max_topics`].
    #[error("the feed has too many subscribed topics")]
    Topics,
}

/// Why a record was not taken. The member's stream must not count it as read.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum NotTaken {
    /// It must wait for its turn, and there is no room. Offer it again after a review.
    #[error("the reorder buffer is full")]
    Full,
    /// The topic is not declared for this member, or is no longer wanted.
    #[error("the topic is not followed from this member")]
    NotFollowed,
    /// No ledger gives such numbers.
    #[error("the record's numbers are out of range")]
    Malformed,
}

/// Merges one feed at one subscriber.
///
/// A record costs no search of the topics, and no allocation unless it must wait for its turn. A [review](Self::review)
/// visits each wanted topic.
#[derive(Debug, Clone, Hash)]
pub struct Merge {
    config: Config,
    members: Vec<Member>,
    subscriptions: Vec<Subscription>,
    topics: Table<Topic>,
    delivery: Delivery,
    is_run_closed: bool,
    /// The highest position told on any topic that has been dropped. No rewind goes below it, or it might repeat one.
    dropped_through: Position,
    freshness: Freshness,
    /// The runs of the members that have left, and may have published what no other has.
    absent_runs: SmallVec<[u64; 2]>,
}

impl Merge {
    /// A merge with no members and no subscriptions.
    pub fn new(config: Config) -> Self {
        Self {
            config,
            members: Vec::new(),
            subscriptions: Vec::new(),
            topics: Table::new(),
            delivery: Delivery { run: 0, held_bytes: 0, digests: Digests::new(config.compared_events) },
            is_run_closed: false,
            dropped_through: Position::ORIGIN,
            freshness: Freshness::new(config.behind_after),
            absent_runs: SmallVec::new(),
        }
    }

    /// Changes [`Config::window`] and [`Config::max_held_bytes`].
    pub fn set_limits(&mut self, window: Duration, max_held_bytes: usize) {
        (self.config.window, self.config.max_held_bytes) = (window, max_held_bytes);
    }

    /// Adds a subscription that is owed what the source gave after `since`, which is its time less any rewind.
    pub fn subscribe(
        &mut self,
        now: Duration,
        id: SubscriptionId,
        pattern: &str,
        since: Duration,
        max_age: Option<Duration>,
    ) {
        let announced = self.freshness.surely_announced_before(since);
        let (alarm, phase) = (StallAlarm::new(now), Phase::Locating(Locating::new(announced)));
        self.subscriptions.push(Subscription {
            id,
            pattern: pattern.into(),
            max_age,
            alarm,
            phase,
            since,
            answered_by: SmallVec::new(),
            is_settled: false,
        });
    }

    /// The subscriptions for which this member should be asked how far it had read, each with the time to ask about.
    pub fn questions(&self, member: MemberId) -> impl Iterator<Item = (SubscriptionId, Duration)> {
        let may_answer = self.member(member).is_some_and(Member::speaks_for_feed);
        let open = self.subscriptions.iter().filter(move |it| may_answer && it.has_question_for(member));
        open.map(|it| (it.id, it.since))
    }

    /// Takes a member's answer, from [`Ledger::locate`](crate::Ledger::locate). The next review starts the subscription.
    /// If it has had to start without a level member's answer, this one may move its start forward at once.
    pub fn answer(
        &mut self,
        now: Duration,
        member: MemberId,
        id: SubscriptionId,
        answer: Option<Located>,
        sink: &mut impl Sink,
    ) {
        let Some(member) = self.members.iter().find(|it| it.id == member && it.speaks_for_feed()) else { return };
        let Some(index) = self.subscriptions.iter().position(|it| it.id == id) else { return };
        let (subscription, reached) = (&mut self.subscriptions[index], answer.map(|it| member.position(it.through)));
        if !subscription.has_question_for(member.id) {
            return;
        }
        subscription.answered_by.push(member.id);
        subscription.is_settled |= answer.is_some_and(|it| it.was_level);
        match &mut subscription.phase {
            Phase::Locating(locating) => locating.hear(now, reached),
            Phase::Started(_) => reached.into_iter().for_each(|reached| self.start_later(index, reached, sink)),
        }
    }

    /// A clock has stood still, so this member was asked about too late a time. The subscriptions from `after` on that it
    /// answered for are located again, and go back as a rewind would.
    pub fn locate_again(&mut self, member: MemberId, after: Duration) {
        let misled = |it: &&mut Subscription| it.alarm.wanted_since >= after && it.answered_by.contains(&member);
        for subscription in self.subscriptions.iter_mut().filter(misled) {
            let mut locating = Locating::new(self.freshness.surely_announced_before(subscription.since));
            locating.at_most = match &subscription.phase {
                Phase::Locating(earlier) => earlier.at_most,
                Phase::Started(unnamed) => Some(unnamed.cursor.at),
            };
            subscription.phase = Phase::Locating(locating);
            (subscription.answered_by, subscription.is_settled) = Default::default();
        }
    }

    /// Ends a subscription. Topics that no other matches stop at once. Each gets an open notice if it is not current, or
    /// may lack what some member had published [`Config::owed_until`] ago.
    pub fn unsubscribe(&mut self, now: Duration, id: SubscriptionId, sink: &mut impl Sink) {
        let Some(index) = self.subscriptions.iter().position(|it| it.id == id) else { return };
        let ended = self.subscriptions.remove(index);
        let due = self.freshness.due(now, self.config.behind_after.min(self.config.owed_until));
        let due = due.or(self.has_closed(now).then_some(Position::end_of(self.delivery.run)));
        let due = due.map(|due| due.max(self.most_published_by(now.saturating_sub(self.config.owed_until))));
        let notice = |(subject, after)| {
            due.is_none_or(|due| after < due).then_some(Event::OpenLoss { subject, after, cause: Cause::Unsubscribed })
        };
        for topic in self.topics.iter_mut().filter(|it| it.is_wanted) {
            if !(self.config.matches)(&ended.pattern, &topic.name) {
                continue;
            }
            if matching(&self.subscriptions, &self.config, &topic.name).next().is_some() {
                topic.note_ending(self.freshness.announced(now, Duration::ZERO));
                topic.max_age = max_age_of(&self.subscriptions, &self.config, topic);
            } else {
                let handed = sink.unread_after(topic.key).unwrap_or(topic.cursor.at);
                sink.withdraw(topic.key);
                topic.stop(handed, &mut self.delivery);
                // A subscription that never started gets one notice for its whole pattern.
                if let Some(event) = ended.unnamed().and(notice((Subject::Topic(topic.key), handed))) {
                    sink.push(event);
                }
            }
        }
        if let Some(event) = notice(ended.told()) {
            sink.push(event);
        }
    }

    /// A reader is current if it has been handed everything up to this position. If there is none, nobody is current.
    pub fn due(&self, now: Duration) -> Option<Position> {
        self.freshness.due(now, self.config.behind_after)
    }

    /// The lag of a reader that has been handed everything up to this position. It is under `behind_after` from
    /// [`Merge::due`] on, and absent if no member has vouched for the position within a window.
    pub fn lag(&self, now: Duration, handed: Position) -> Option<Duration> {
        self.freshness.lag(now, handed)
    }

    /// Whether the last run that is known has been closed. Such a feed owes nothing, and gets no open notices.
    pub fn has_closed(&self, now: Duration) -> bool {
        self.is_run_closed && self.freshness.announced(now, Duration::ZERO).run <= self.delivery.run
    }

    /// The same, or the next run has only just been heard of, and is being given time to come.
    pub fn is_between_runs(&self, now: Duration) -> bool {
        self.is_run_closed && self.freshness.announced(now, self.config.patience).run <= self.delivery.run
    }

    /// How far the application has been handed a wanted topic.
    pub fn handed(&self, topic: TopicKey, sink: &impl Sink) -> Option<Position> {
        let told = self.position(topic)?;
        Some(sink.unread_after(topic).unwrap_or(told))
    }

    /// The cursor of a wanted topic.
    #[inline]
    pub fn position(&self, topic: TopicKey) -> Option<Position> {
        Some(self.topics.get(topic).filter(|it| it.is_wanted)?.cursor.at)
    }

    /// The members that have declared a topic.
    pub fn members_with(&self, topic: TopicKey) -> impl Iterator<Item = MemberId> {
        self.topics.get(topic).into_iter().flat_map(|it| &it.tracks).map(|track| track.member)
    }

    /// Every subscription, with its [unnamed position](Self::unnamed_position) if it has started.
    pub fn subscriptions(&self) -> impl Iterator<Item = (SubscriptionId, Option<Position>)> {
        self.subscriptions.iter().map(|it| (it.id, it.unnamed().map(|unnamed| unnamed.cursor.at)))
    }

    /// Whether a member claims to be level with its source while it is far behind what has been announced.
    pub fn is_disputed(&self, id: MemberId) -> bool {
        self.member(id).is_some_and(|member| member.is_disputed)
    }

    /// Whether a member's latest pledge is short of what others had announced `margin` before it was sent.
    pub fn trails(&self, id: MemberId, margin: Duration) -> bool {
        let reached = self.member(id).and_then(|it| Some((it.position(it.pledge.through()?), it.sent_at?)));
        reached.is_none_or(|(position, sent_at)| position < self.freshness.announced(sent_at, margin))
    }

    /// The cursor of the [unnamed](Subject::Unnamed) topics of a subscription that has started.
    pub fn unnamed_position(&self, id: SubscriptionId) -> Option<Position> {
        Some(self.subscriptions.iter().find(|it| it.id == id)?.unnamed()?.cursor.at)
    }

    /// Whether none of a subscription's unnamed topics has any keys, so that a watch lacks no topic.
    pub fn is_unnamed_empty(&self, id: SubscriptionId) -> bool {
        self.subscriptions.iter().any(|it| it.id == id && it.unnamed().is_some_and(|unnamed| unnamed.is_empty))
    }

    /// The lowest of all cursors, once every subscription has started. All that is owed up to there has been told.
    pub fn lowest_position(&self) -> Option<Position> {
        let wanted = self.topics.iter().filter(|it| it.is_wanted).map(|it| Some(it.cursor.at));
        self.subscriptions().map(|it| it.1).chain(wanted).min()?
    }

    /// What the records that wait for their turn count for against [`Config::max_held_bytes`].
    pub fn held_bytes(&self) -> usize {
        self.delivery.held_bytes
    }

    #[inline]
    fn member(&self, id: MemberId) -> Option<&Member> {
        self.members.iter().find(|member| member.id == id)
    }

    fn member_mut(&mut self, id: MemberId) -> Option<&mut Member> {
        self.members.iter_mut().find(|member| member.id == id)
    }

    /// No known member can have published more than this by that time. Those that are heard may trail one that is not.
    fn most_published_by(&self, time: Duration) -> Position {
        let of_member = |member: &Member| {
            let is_bounded = member.sent_at.is_none_or(|at| at >= time) || member.pledge.is_closed;
            let latest = if is_bounded { member.pledge.through().unwrap_or(0) } else { Position::END };
            self.freshness.first_vouched_since(member.id, time).unwrap_or(member.position(latest))
        };
        let of_members = self.members.iter().filter(|it| it.speaks_for_feed()).map(of_member);
        of_members.chain(self.absent_runs.iter().map(|&run| Position::end_of(run))).max().unwrap_or_default()
    }

    /// The source had reached this position before a subscription that has started. It is owed nothing up to there.
    fn start_later(&mut self, index: usize, reached: Position, sink: &mut impl Sink) {
        let subscription = &mut self.subscriptions[index];
        let Some(unnamed) = subscription.unnamed_mut().filter(|it| it.start < reached) else { return };
        (unnamed.asked, unnamed.start) = (reached, reached);
        if unnamed.cursor.at < reached {
            (unnamed.cursor, unnamed.is_empty) = (Cursor::new(reached), false);
        }
        sink.push(Event::NotOwed { subject: Subject::Unnamed(subscription.id), through: reached });
        let pattern = &self.subscriptions[index].pattern;
        for topic in self.topics.iter_mut().filter(|it| it.is_wanted && (self.config.matches)(pattern, &it.name)) {
            let starts = matching(&self.subscriptions, &self.config, &topic.name).filter_map(Subscription::unnamed);
            let start = starts.map(|it| it.start).min().unwrap_or_default();
            topic.begin_later(start, &mut self.delivery, sink);
        }
    }

    /// Starts a subscription at `asked`, or as near to it as order allows.
    fn start(&mut self, index: usize, asked: Position, sink: &mut impl Sink) {
        let (id, delivery) = (self.subscriptions[index].id, &mut self.delivery);
        let open_run = Some(delivery.run).filter(|&run| run > 0 && !self.is_run_closed);
        let lowest_run = self.members.iter().filter(|it| it.speaks_for_feed()).map(|it| it.run).chain(open_run).min();
        let Some(run) = (asked != Position::ORIGIN).then_some(asked.run).or(lowest_run) else { return };
        let wished = asked.max(Position::start_of(run));
        if delivery.run == 0 {
            // A run that ended before the first subscription is not announced.
            (delivery.run, self.is_run_closed) = (run, asked == Position::end_of(run));
            if !self.is_run_closed {
                sink.push(Event::NewRun(run));
            }
        }
        let run_floor = Position::new(delivery.run, if self.is_run_closed { Position::END } else { 0 });
        let start = wished.max(run_floor).max(self.dropped_through);
        let subject = Subject::Pattern(id);
        if asked < wished && run > 1 {
            sink.push(Event::Loss { subject, after: asked, through: wished, cause: Cause::Unobserved });
        }
        // The notice for a pattern that is one known name leaves out what that topic has been told.
        let named = Vec::from_iter(self.topics.iter().filter(|it| it.name == self.subscriptions[index].pattern));
        let overtaken = if let [topic] = named[..] { topic.unaccounted(wished, start) } else { vec![(wished, start)] };
        for (after, through) in overtaken {
            let is_between_runs =
                after.number == Position::END && through == Position::start_of(after.run.saturating_add(1));
            if after < through && !is_between_runs {
                sink.push(Event::Loss { subject, after, through, cause: Cause::Overtaken });
            }
        }
        let unnamed = Unnamed { asked, start, cursor: Cursor::new(start), is_empty: false };
        self.subscriptions[index].phase = Phase::Started(unnamed);
        let subscription = &self.subscriptions[index];
        for topic in self.topics.iter_mut().filter(|it| (self.config.matches)(&subscription.pattern, &it.name)) {
            let since = subscription.alarm.wanted_since;
            topic.alarm.wanted_since = if topic.is_wanted { since.min(topic.alarm.wanted_since) } else { since };
            topic.begin_at(start, delivery, sink);
            topic.max_age = max_age_of(&self.subscriptions, &self.config, topic);
        }
        self.members.iter_mut().for_each(|member| member.catalog = Catalog::Stale);
        sink.push(Event::Started { subscription: id, after: asked });
    }
}

fn matching<'a>(
    subscriptions: &'a [Subscription],
    config: &'a Config,
    name: &'a str,
) -> impl Iterator<Item = &'a Subscription> + Clone {
    subscriptions.iter().filter(move |subscription| (config.matches)(&subscription.pattern, name))
}

/// The most patient subscription decides. Changes to state are never too old.
fn max_age_of(subscriptions: &[Subscription], config: &Config, topic: &Topic) -> Option<Duration> {
    let mut limits = matching(subscriptions, config, &topic.name).map(|subscription| subscription.max_age);
    limits.try_fold(Duration::ZERO, |longest, limit| Some(longest.max(limit?))).filter(|_| topic.alignment.is_none())
}
