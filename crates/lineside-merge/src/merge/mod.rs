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
    /// The most topics that are kept though no member lists them, since a gap or a new run may have hidden their retirement.
    /// Beyond it, those that have been quiet for longest count among the unnamed.
    pub max_unlisted: usize,
    /// The most members' epochs that may be known at once.
    pub max_members: usize,
    /// About how many of the latest events are remembered, at 32 bytes each, to compare later copies with.
    pub compared_events: usize,
    /// The most heartbeats and announced positions that are remembered in full. Beyond it, old ones are dated less exactly.
    pub max_history: usize,
    /// The most spans that are remembered for each member. Beyond it, a topic that lags can get a notice though it lacks nothing.
    pub max_spans: usize,
}

/// What a member may publish.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Rights {
    /// Everything that the feed may.
    WholeFeed,
    /// Less. It counts only for the topics that are declared for it, and never for runs or freshness.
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
    /// It must wait for its turn and there is no room, or for its member's answer. Offer it again after a review.
    #[error("the record must be offered again later")]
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
    /// Topics whose earliest subscription has ended since the last review, and left nothing to the others.
    unowed: Vec<TopicKey>,
    first_birth: Option<Duration>,
    freshness: Freshness,
    /// The runs of the members that have left, and may have published what no other has.
    absent_runs: SmallVec<[u64; 2]>,
    /// The subscriber has not listened for long enough to have heard every member.
    is_discovering: bool,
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
            unowed: Vec::new(),
            first_birth: None,
            freshness: Freshness::new(config.behind_after, config.max_history),
            absent_runs: SmallVec::new(),
            is_discovering: false,
        }
    }

    /// Changes [`Config::window`] and [`Config::max_held_bytes`].
    pub fn set_limits(&mut self, window: Duration, max_held_bytes: usize) {
        (self.config.window, self.config.max_held_bytes) = (window, max_held_bytes);
    }

    /// While members may simply not have been heard yet, subscriptions wait for them, for up to [`Config::patience`].
    pub fn set_discovering(&mut self, is_discovering: bool) {
        self.is_discovering = is_discovering;
    }

    /// A member was born at this time. However old a subscription is, it gets no open notice within a window of the first birth.
    pub fn note_birth(&mut self, at: Duration) {
        self.first_birth = Some(self.first_birth.map_or(at, |first| first.min(at)));
    }

    /// Adds a subscription that is owed what the source gave after `since`, which is its time less any rewind.
    pub fn subscribe(
        &mut self,
        made_at: Duration,
        id: SubscriptionId,
        pattern: &str,
        since: Duration,
        max_age: Option<Duration>,
    ) {
        let announced = self.freshness.surely_announced_before(since);
        let (alarm, phase) = (StallAlarm::new(made_at), Phase::Locating(Locating::new(announced)));
        self.subscriptions.push(Subscription {
            id,
            pattern: pattern.into(),
            max_age,
            alarm,
            phase,
            since,
            answered_by: SmallVec::new(),
            partial_answers: Vec::new(),
            is_settled: false,
        });
    }

    /// The subscriptions for which this member should be asked how far it had read, each with the time to ask about.
    pub fn questions(&self, member: MemberId) -> impl Iterator<Item = (SubscriptionId, Duration)> {
        let may_answer = self.member(member).is_some();
        let open = self.subscriptions.iter().filter(move |it| may_answer && it.has_question_for(member));
        open.map(|it| (it.id, it.since))
    }

    /// Takes a member's answer, from [`Ledger::locate`](crate::Ledger::locate). The next review starts the subscription.
    /// If it has started already, a higher answer moves its start forward at once.
    pub fn answer(
        &mut self,
        now: Duration,
        member: MemberId,
        id: SubscriptionId,
        answer: Option<Located>,
        sink: &mut impl Sink,
    ) {
        let Some(member) = self.members.iter().find(|it| it.id == member) else { return };
        let Some(index) = self.subscriptions.iter().position(|it| it.id == id) else { return };
        let (subscription, reached) = (&mut self.subscriptions[index], answer.map(|it| member.position(it.through)));
        if !subscription.has_question_for(member.id) {
            return;
        }
        subscription.answered_by.push(member.id);
        if !member.speaks_for_feed() {
            subscription.partial_answers.extend(reached.map(|reached| (member.id, reached)));
            return self.begin_topics_later(index, sink);
        }
        subscription.is_settled |= answer.is_some_and(|it| it.was_level) && !member.pledge.is_closed;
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
            (subscription.answered_by, subscription.partial_answers, subscription.is_settled) = Default::default();
        }
    }

    /// A member's silence has counted for names that it may not publish. So each subscription begins again where it
    /// began before, and goes back for those names as a rewind would.
    pub fn start_again(&mut self, now: Duration) {
        for subscription in &mut self.subscriptions {
            if let Some(start) = subscription.unnamed().map(|it| it.start) {
                let mut locating = Locating::new(None);
                locating.hear(now, Some(start));
                subscription.phase = Phase::Locating(locating);
                subscription.start_by(start);
            }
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
        let (subject, mut told) = ended.told();
        for topic in self.topics.iter_mut().filter(|it| it.is_wanted) {
            if !(self.config.matches)(&ended.pattern, &topic.name) {
                continue;
            }
            if matching(&self.subscriptions, &self.config, &topic.name).next().is_some() {
                topic.note_ending(self.freshness.announced(now, Duration::ZERO));
                topic.max_age = max_age_of(&self.subscriptions, &self.config, topic);
                // The others take its backlog over, unless nobody has confirmed that this is from after its time.
                if topic.is_untold && ended.unnamed().is_some() {
                    let fresh_at = self.freshness.lag(now, topic.cursor.at).map(|lag| now.saturating_sub(lag));
                    topic.is_untold = !ended.is_settled && fresh_at < Some(ended.since);
                    if topic.is_untold {
                        notice((Subject::Topic(topic.key), topic.cursor.at)).into_iter().for_each(|it| sink.push(it));
                        self.unowed.push(topic.key);
                    }
                }
            } else {
                let handed = sink.unread_after(topic.key).unwrap_or(topic.cursor.at);
                sink.withdraw(topic.key);
                topic.stop(handed, &mut self.delivery);
                // A subscription that never started gets one notice for its whole pattern.
                if ended.unnamed().is_none() {
                    told = told.min(handed);
                } else if let Some(event) = notice((Subject::Topic(topic.key), handed)) {
                    sink.push(event);
                }
            }
        }
        if let Some(event) = notice((subject, told)) {
            sink.push(event);
        } else if ended.unnamed().is_some() {
            // One that renews it goes on from there, in case a topic has just begun whose name has yet to come.
            self.subscriptions.iter_mut().filter(|it| it.pattern == ended.pattern).for_each(|it| it.start_by(told));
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

    /// The position after which a topic is owed events of which nothing has been delivered or named.
    pub fn untold_after(&self, topic: TopicKey) -> Option<Position> {
        self.topics.get(topic).map(|it| it.last_told.max(it.owed_from))
    }

    /// A number up to which a member's copies of a state topic's changes may not all have been compared. Later ones have been.
    pub fn uncompared_through(&self, member: MemberId, topic: TopicKey) -> Option<u64> {
        Some(self.topics.get(topic)?.track(member)?.copies.as_ref()?.uncompared_through)
    }

    /// The highest position that has been announced.
    pub fn announced(&self, now: Duration) -> Position {
        self.freshness.announced(now, Duration::ZERO)
    }

    /// Whether a member with all rights has read this far.
    pub fn has_member_at(&self, position: Position) -> bool {
        let mut whole = self.members.iter().filter(|it| it.speaks_for_feed());
        whole.any(|it| it.pledge.through().is_some_and(|through| it.position(through) >= position))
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
        let reached = subscription.unnamed().and_then(|it| it.at_most).map_or(reached, |it| it.min(reached));
        let Some(unnamed) = subscription.unnamed_mut().filter(|it| it.start < reached) else { return };
        (unnamed.asked, unnamed.start) = (reached, reached);
        if unnamed.cursor.at < reached {
            (unnamed.cursor, unnamed.is_empty) = (Cursor::new(reached), false);
        }
        sink.push(Event::NotOwed { subject: Subject::Unnamed(subscription.id), through: reached });
        self.begin_topics_later(index, sink);
    }

    /// Moves the topics of a subscription past what answers show to be before all of theirs.
    fn begin_topics_later(&mut self, index: usize, sink: &mut impl Sink) {
        let pattern = &self.subscriptions[index].pattern;
        let topics = self.topics.iter().filter(|it| it.is_untold && (self.config.matches)(pattern, &it.name));
        Vec::from_iter(topics.map(|it| it.key)).into_iter().for_each(|key| self.begin_later(key, sink));
    }

    fn begin_later(&mut self, key: TopicKey, sink: &mut impl Sink) {
        if let Some(topic) = self.topics.get_mut(key).filter(|it| it.is_wanted && it.is_untold) {
            let subscriptions = matching(&self.subscriptions, &self.config, &topic.name);
            let start = subscriptions.filter_map(|it| it.start_on(topic, self.delivery.run)).min();
            topic.begin_later(start.unwrap_or_default(), &mut self.delivery, sink);
        }
    }

    fn has_partial_answers(&self) -> bool {
        self.subscriptions.iter().any(|it| !it.partial_answers.is_empty())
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
        let mut tell_overtaken = |subject, (after, through): (Position, Position)| {
            let is_between_runs =
                after.number == Position::END && through == Position::start_of(after.run.saturating_add(1));
            if after < through && !is_between_runs {
                sink.push(Event::Loss { subject, after, through, cause: Cause::Overtaken });
            }
        };
        // A topic that the application knows of gets notices of its own, which leave out what it has been told.
        let pattern = &self.subscriptions[index].pattern;
        if let [topic] = Vec::from_iter(self.topics.iter().filter(|it| it.name == pattern))[..] {
            topic.unaccounted(wished, start).into_iter().for_each(|range| tell_overtaken(subject, range));
        } else if wished < start {
            let from = wished.max(Position::start_of(delivery.run));
            for topic in self.topics.iter().filter(|it| it.may_be_known() && (self.config.matches)(pattern, &it.name)) {
                topic.unaccounted(from, start).into_iter().for_each(|it| tell_overtaken(Subject::Topic(topic.key), it));
            }
            tell_overtaken(subject, (wished, start));
        }
        let at_most = if let Phase::Locating(it) = &self.subscriptions[index].phase { it.at_most } else { None };
        let unnamed = Unnamed { asked, start, at_most, cursor: Cursor::new(start), is_empty: false };
        self.subscriptions[index].phase = Phase::Started(unnamed);
        let subscription = &self.subscriptions[index];
        for topic in self.topics.iter_mut().filter(|it| (self.config.matches)(&subscription.pattern, &it.name)) {
            let since = wanted_since(&self.subscriptions, &self.config, &topic.name);
            topic.alarm.wanted_since = if topic.is_wanted { since.min(topic.alarm.wanted_since) } else { since };
            topic.begin_at(start, delivery, sink);
            topic.account_from(asked);
            topic.max_age = max_age_of(&self.subscriptions, &self.config, topic);
        }
        self.members.iter_mut().for_each(|member| member.catalog = Catalog::Stale);
        sink.push(Event::Started { subscription: id, after: asked });
        self.begin_topics_later(index, sink);
    }
}

fn matching<'a>(
    subscriptions: &'a [Subscription],
    config: &'a Config,
    name: &'a str,
) -> impl Iterator<Item = &'a Subscription> + Clone {
    subscriptions.iter().filter(move |subscription| (config.matches)(&subscription.pattern, name))
}

fn wanted_since(subscriptions: &[Subscription], config: &Config, name: &str) -> Duration {
    matching(subscriptions, config, name).map(|it| it.alarm.wanted_since).min().unwrap_or_default()
}

/// The most patient subscription decides. Changes to state are never too old.
fn max_age_of(subscriptions: &[Subscription], config: &Config, topic: &Topic) -> Option<Duration> {
    let mut limits = matching(subscriptions, config, &topic.name).map(|subscription| subscription.max_age);
    limits.try_fold(Duration::ZERO, |longest, limit| Some(longest.max(limit?))).filter(|_| topic.alignment.is_none())
}
