//! One feed at a desk: its merge, the subscriptions that this has been given, and its regular review.

use std::time::Duration;

use lineside_merge::{Config, Kind, MemberId, Merge, Position, TopicKey};

use super::lag::Lag;
use super::member::Member;
use super::spares::Spares;
use super::voice::{Output, Subscription, Teller, UNNAMED, Voice, owed_from};
use crate::member::SKEW;
use crate::subscriber::streams::authors::Names;
use crate::subscriber::streams::chunk::QueuedEvent;
use crate::subscriber::streams::name_table::desk_time;
use crate::subscriber::streams::subscriptions::{Ended, GRACE, JoinPoint, OWED_UNTIL, Subscriptions};
use crate::time::ms;
use crate::wire::Stamp;
use crate::{Cause, Epoch, Instant, Loss, MAX_TOPICS, Source, SubscriptionId, TopicId, TopicKind, topic};

/// How long a gap, or the start of a subscription, waits for a member that has not been heard. It is four heartbeats.
const PATIENCE: Duration = ms(200);

/// The epochs of one feed's members that are merged at once.
const MAX_MEMBERS: usize = 64;

/// At 100,000 messages a second, copies are compared if they come within 160 ms of each other.
const COMPARED_EVENTS: usize = 1 << 14;

/// Members that are fed by different sources disagree about everything.
const ALARMS_PER_SECOND: u32 = 64;

/// A review goes through every topic, so with very many they are further apart, and leave time to read the socket.
const FEW_TOPICS: usize = 1000;
const REST_PER_TOPIC: Duration = Duration::from_micros(15);
const LONGEST_REST: Duration = ms(100);

#[derive(Debug)]
pub struct Feed {
    pub merge: Merge,
    pub voice: Voice,
    /// The slots of its members' epochs that have answered, whether or not they are in the merge.
    pub members: Vec<usize>,
    pub spares: Spares,
    /// A plain publisher has taken its name, and no member has joined since.
    pub is_succeeded: bool,
    /// Subscriptions up to this one have been given to the merge, or are of no concern to it.
    pub subscriptions_seen: u64,
    /// The desk's count of verdicts and of subscriptions, when its members' rights were last compared.
    pub rights_seen: (u64, u64),
    /// The silence of a member has counted while the desk's list refused it a wanted topic, as it did the whole feed.
    pub has_passed_refused: bool,
    /// Topics that a member has been refused since the last review.
    pub(super) refused: Vec<TopicKey>,
    behind_after: Duration,
    room_bytes: usize,
    /// Whether its last run had been finished at the last review.
    has_closed: bool,
    /// The [`desk_time`] at which a member last left the merge.
    left_at: Duration,
    /// Subscriptions begin no earlier than this, since an earlier merge of the feed served them until then.
    pub(super) owes_from: Instant,
    /// A member that spoke for the feed has lost that right, and no other has vouched for the present since.
    pub(super) is_tainted: bool,
    /// The count of the last ended subscription that has had its notices.
    settled_ends: u64,
    review_due_at: Instant,
    /// Whether any member vouched for the present at the last review. A change does not wait for the next.
    is_vouched: bool,
    /// How many disagreements have been told since a time.
    alarms: (u32, Instant),
}

impl Feed {
    pub(super) fn new(slot: usize, source: Source<'_>, window: Duration, behind_after: Duration) -> Self {
        let config = Config {
            matches: topic::matches,
            window,
            patience: PATIENCE,
            behind_after,
            owed_until: OWED_UNTIL,
            max_skew: SKEW,
            max_held_bytes: 0,
            max_topics: 2 * MAX_TOPICS,
            max_members: MAX_MEMBERS,
            compared_events: COMPARED_EVENTS,
        };
        Self {
            merge: Merge::new(config),
            voice: Voice::new(slot, source, window),
            members: Vec::new(),
            spares: Spares::default(),
            is_succeeded: false,
            subscriptions_seen: 0,
            rights_seen: (0, 0),
            has_passed_refused: false,
            refused: Vec::new(),
            behind_after,
            room_bytes: 0,
            has_closed: false,
            left_at: Duration::ZERO,

            owes_from: Instant::default(),
            is_tainted: false,
            settled_ends: 0,
            review_due_at: Instant::default(),
            is_vouched: false,
            alarms: (0, Instant::default()),
        }
    }

    pub fn slot(&self) -> usize {
        self.voice.slot
    }

    pub fn name(&self) -> &str {
        &self.voice.names.publisher
    }

    /// Its name, and its present run.
    pub fn source(&self) -> Source<'_> {
        self.voice.names.source()
    }

    pub fn has_closed(&self) -> bool {
        self.has_closed
    }

    /// Whether any member is in the merge.
    pub fn has_members(&self) -> bool {
        !self.voice.epochs.is_empty()
    }

    /// Whether it may have more to give, so that its topics can be behind.
    pub fn is_judged(&self) -> bool {
        !self.has_closed && !self.is_succeeded
    }

    /// Whether only a member that has since been refused put it so far ahead that those which are trusted count for nothing.
    pub fn was_led_astray(&self) -> bool {
        self.is_tainted && self.voice.epochs.iter().any(|it| self.merge.is_disputed(it.0))
    }

    pub fn has_topics(&self) -> bool {
        !self.voice.keys.is_empty()
    }

    /// When it lost its last member. Absent while it has one in the table of epochs.
    pub fn abandoned_at(&self) -> Option<Duration> {
        self.members.is_empty().then_some(self.left_at)
    }

    pub fn key_of(&self, topic: TopicId) -> Option<TopicKey> {
        self.voice.keys.get(&topic).copied()
    }

    pub fn is_due(&self, now: Instant) -> bool {
        now >= self.review_due_at || self.is_vouched != self.merge.due(desk_time(now)).is_some()
    }

    pub fn review_by(&mut self, at: Instant) {
        self.review_due_at = self.review_due_at.min(at);
    }

    /// Sets how long its members keep their messages, and what its records may take while they wait for their turn.
    pub fn set_limits(&mut self, window: Duration, room_bytes: usize) {
        (self.voice.names.window, self.room_bytes) = (window, room_bytes);
        self.merge.set_limits(window, room_bytes);
    }

    /// Whether a stream that found the merge full may try again.
    pub(super) fn has_room(&self) -> bool {
        self.merge.held_bytes() < self.room_bytes / 2
    }

    pub(super) fn enrol(&mut self, slot: usize, born_at: Duration) {
        self.voice.began_at = if self.is_judged() { self.voice.began_at.min(born_at) } else { born_at };
        self.members.push(slot);
    }

    pub(super) fn note_join(&mut self, id: MemberId, epoch: Epoch) {
        (self.is_succeeded, self.subscriptions_seen, self.rights_seen) = (false, 0, (0, 0));
        self.voice.epochs.push((id, epoch));
    }

    pub(super) fn note_leave(&mut self, id: MemberId, now: Duration) {
        self.left_at = now;
        self.voice.epochs.retain(|it| it.0 != id);
    }

    #[inline]
    pub(super) fn teller<'a, 'b>(&'a mut self, out: &'a mut Output<'b>) -> (&'a mut Merge, Teller<'a, 'b>) {
        let parting_cause = Some(Cause::Unsubscribed);
        (&mut self.merge, Teller { voice: &mut self.voice, out, new_topic: UNNAMED, withdrawn: &[], parting_cause })
    }

    /// A member has this name. Returns its key, if the merge wants it.
    pub(super) fn declare(
        &mut self,
        member: MemberId,
        (name, kind): (&str, TopicKind),
        (topic_ids, subscriptions): (&mut u32, &Subscriptions),
        out: &mut Output<'_>,
    ) -> Option<TopicKey> {
        let (new_topic, (merge, teller)) =
            (TopicId(topic_ids.checked_add(1).filter(|&it| it < u32::MAX)?), self.teller(out));
        let kind = if kind == TopicKind::State { Kind::State } else { Kind::Messages };
        let declared = merge.declare(member, name, kind, &mut Teller { new_topic, ..teller });
        let key = declared.inspect_err(|_| out.counters.dropped_table_full += 1).ok()??;
        if self.voice.topic(key).id == new_topic {
            *topic_ids = new_topic.0;
            self.limit_ages(key, Stamp(0), subscriptions);
            let (now, join) = (desk_time(out.now), subscriptions.join_point(name)?);
            let fresh_at =
                self.merge.position(key).and_then(|it| self.merge.lag(now, it)).map(|lag| now.saturating_sub(lag));
            let lag = &mut self.voice.topic_mut(key)?.lag;
            *lag = Lag::new(owed_from(join));
            lag.update(fresh_at, None, 0);
            self.review_by(out.now);
        }
        Some(key)
    }

    pub fn has_subscription(&self, id: SubscriptionId) -> bool {
        self.voice.subscriptions.contains_key(&merge_id(id))
    }

    /// Whether every subscription that it has been given knows where it begins.
    pub fn has_started_all(&self) -> bool {
        self.merge.subscriptions().all(|(_, position)| position.is_some())
    }

    /// Gives the merge a subscription. One that was made ahead of its time begins now.
    pub fn subscribe(&mut self, now: Instant, id: SubscriptionId, subscriptions: &Subscriptions) {
        let Some((pattern, join, max_age)) = subscriptions.get(id) else { return };
        let join = if join.since < self.owes_from {
            JoinPoint { since: self.owes_from, rewind: Duration::ZERO }
        } else {
            JoinPoint { since: join.since.min(now), ..join }
        };
        self.merge.subscribe(desk_time(now), merge_id(id), pattern, owed_from(join), max_age);
        let subscription =
            Subscription { pattern: pattern.into(), join, lag: Lag::new(owed_from(join)), has_started: false };
        self.voice.subscriptions.insert(merge_id(id), subscription);
        for key in self.topics_matching(pattern) {
            self.limit_ages(key, Stamp::at(owed_from(join)), subscriptions);
            let is_wanted = self.merge.position(key).is_some();
            match self.voice.topic_mut(key) {
                Some(topic) if is_wanted => topic.lag.go_back(owed_from(join)),
                Some(topic) => topic.lag = Lag::new(owed_from(join)),
                None => {}
            }
        }
        self.review_by(now);
    }

    /// A subscription has begun that no member is left to serve. Gives the open notice if it reaches back to their time.
    pub fn tell_of_short_rewind(&mut self, join: JoinPoint, out: &mut Output<'_>) {
        if owed_from(join) < self.left_at && !join.rewind.is_zero() {
            self.voice.last_unnamed = None;
            self.teller(out).1.tell_of_unnamed(Cause::PublisherGone);
        }
    }

    /// A subscription has ended. Takes back the waiting messages of the topics that no other selects.
    pub fn unsubscribe(&mut self, id: SubscriptionId, ended: Ended, live: &Subscriptions, out: &mut Output<'_>) {
        let Some(pattern) = self.voice.subscriptions.get(&merge_id(id)).map(|it| it.pattern.clone()) else { return };
        let (mut withdrawn, mut spots) = (Vec::new(), Vec::new());
        for key in self.topics_matching(&pattern) {
            let topic = self.voice.topic(key).id;
            if live.join_point(&self.voice.names.entry(topic).name).is_some() {
                self.limit_ages(key, Stamp::at(desk_time(ended.at)), live);
            } else if self.merge.position(key).is_some() {
                spots.extend(self.voice.withdraw_from_earlier_runs(topic, out.inbox));
                let waiting = out.inbox.choose_last(self.slot(), topic);
                withdrawn.extend(waiting.last().map(|first| (key, Position::new(self.voice.run(), first.seq - 1))));
                spots.extend(waiting.iter().map(|it| it.spot));
            }
        }
        withdrawn.sort_unstable();
        spots.sort_unstable();
        out.inbox.remove(&spots);
        let was_owed_any = desk_time(ended.at).saturating_sub(owed_from(ended.join)) > GRACE;
        self.settled_ends = if self.is_judged() { ended.count } else { self.settled_ends };
        self.voice.last_unnamed = None;
        let (parting_cause, (merge, teller)) = (was_owed_any.then_some(Cause::Unsubscribed), self.teller(out));
        merge.unsubscribe(
            desk_time(ended.at),
            merge_id(id),
            &mut Teller { withdrawn: &withdrawn, parting_cause, ..teller },
        );
        self.voice.subscriptions.remove(&merge_id(id));
    }

    /// A member has a topic that was owed to the subscription which ended as number `count`.
    pub(super) fn tell_ended(&mut self, count: u64, out: &mut Output<'_>) {
        if count > self.settled_ends {
            self.settled_ends = count;
            self.teller(out).1.tell_of_unnamed(Cause::Unsubscribed);
        }
    }

    /// It is to give nothing more, unless a member joins. Topics that are not current get their open notices.
    pub fn give_up(&mut self, out: &mut Output<'_>) {
        let (later, parting_cause) = (desk_time(out.now) + self.behind_after, Some(Cause::PublisherGone));
        for id in Vec::from_iter(self.voice.subscriptions.keys().copied()) {
            let (merge, teller) = self.teller(out);
            merge.unsubscribe(later, id, &mut Teller { parting_cause, ..teller });
        }
        self.voice.subscriptions.clear();
        (self.is_succeeded, self.voice.is_announced, self.owes_from) = (true, false, out.now);
    }

    /// The desk's list has let a member publish a topic. If no other could, names what has been passed over.
    pub(super) fn admit(&mut self, member: MemberId, key: TopicKey, out: &mut Output<'_>) {
        let (Some(cursor), run) = (self.merge.position(key), self.voice.run()) else { return };
        let refused_after = self.voice.topic_mut(key).and_then(|it| it.refused_after.take());
        if !self.has_passed_refused || self.merge.members_with(key).any(|it| it != member) {
            return;
        }
        let after = refused_after.filter(|it| it.run == run).map_or(0, |it| it.number);
        let (merge, mut teller) = self.teller(out);
        if cursor > Position::new(run, after) {
            let last = Some(cursor.number).filter(|_| cursor < Position::end_of(run));
            teller.tell_of_topic(key, (after + 1, last), Cause::Refused);
        }
        merge.interrupt(key, &mut teller);
    }

    /// The application has missed changes of a state topic that the merge had delivered.
    pub fn interrupt(&mut self, topic: TopicId, out: &mut Output<'_>) {
        if let Some(key) = self.key_of(topic) {
            let (merge, mut teller) = self.teller(out);
            merge.interrupt(key, &mut teller);
        }
    }

    /// Acts on what the members' streams have shown since the last time. `members` is by slot.
    pub fn advance(&mut self, members: &[Option<Box<Member>>], out: &mut Output<'_>) {
        let now = out.now;
        let (slots, run) = (self.members.clone(), self.voice.run());
        let members = || slots.iter().filter_map(|&slot| members.get(slot)?.as_deref());
        for key in std::mem::take(&mut self.refused) {
            let cursor = self.merge.position(key).filter(|&it| it < Position::end_of(run));
            if let Some(cursor) = cursor.filter(|_| self.merge.members_with(key).next().is_none())
                && self.voice.topic_mut(key).is_some_and(|it| it.refused_after.replace(cursor).is_none())
            {
                self.teller(out).1.tell_of_topic(key, (cursor.number + 1, None), Cause::Refused);
            }
        }
        let (merge, mut teller) = self.teller(out);
        let review = if teller.out.has_watcher { Merge::review_for_watcher } else { Merge::review };
        review(merge, desk_time(now), &mut teller);
        (self.has_closed, self.voice.last_unnamed) = (self.merge.is_between_runs(desk_time(now)), None);
        if std::mem::take(&mut self.voice.has_lost) {
            members().for_each(|member| out.inbox.note_loss(member.slot));
        }
        for (id, key, seq) in std::mem::take(&mut self.voice.disputes) {
            self.alarms = if now - self.alarms.1 >= Duration::from_secs(1) { (0, now) } else { self.alarms };
            if let Some(member) = members().find(|it| it.id == Some(id) && self.alarms.0 < ALARMS_PER_SECOND) {
                self.alarms.0 += 1;
                out.inbox.push(
                    member.slot,
                    QueuedEvent::Disagreement { topic: key.and_then(|it| member.topic_of(it)), seq },
                );
            }
        }
        self.voice.drop_unmentioned_names(out.inbox);
    }

    /// Brings every lag up to date, and sets the time of the next review.
    pub fn measure(&mut self, out: &mut Output<'_>) {
        let Self { merge, voice, behind_after, .. } = self;
        let (now, read, slot) = (desk_time(out.now), out.inbox.position(), voice.slot);
        // Quiet topics all have the same cursor.
        let mut last = (Position::ORIGIN, None);
        let mut fresh_at = |position: Position| {
            last = if last.0 == position { last } else { (position, merge.lag(now, position)) };
            last.1.map(|lag| now.saturating_sub(lag))
        };
        let (notice, mut unstarted, mut first_due) = (out.inbox.last_mention(slot, UNNAMED), Vec::new(), Duration::MAX);
        let mut note_due = |lag: &Lag| {
            let due = lag.fresh_at() + *behind_after;
            first_due = if due > now { first_due.min(due) } else { first_due };
        };
        for (id, position) in merge.subscriptions() {
            let Some(subscription) = voice.subscriptions.get_mut(&id) else { continue };
            // Until its first topics are named, a new feed is in doubt for no longer than any new publisher.
            let began_at = if position.is_none() { voice.began_at.min(now) } else { Duration::ZERO };
            subscription.lag.set_owed_from(owed_from(subscription.join).max(began_at));
            subscription.lag.update(position.and_then(&mut fresh_at), notice, read);
            note_due(&subscription.lag);
            unstarted.extend(position.is_none().then(|| (subscription.pattern.clone(), owed_from(subscription.join))));
        }
        for topic in voice.topics.iter_mut().flatten() {
            let Some(position) = merge.position(topic.key) else { continue };
            if let Some(start) = topic.entered_at.take() {
                topic.lag.update(fresh_at(start), None, read);
            }
            // A backlog is dated by when a member published it, which can be long after the source gave it.
            let was_behind = topic.lag.at(now) >= *behind_after;
            let unread = was_behind.then(|| out.inbox.last_mention(slot, topic.id)).flatten();
            topic.lag.update(fresh_at(position), unread, read);
            for (_, since) in unstarted.iter().filter(|it| topic::matches(&it.0, &voice.names.entry(topic.id).name)) {
                topic.lag.go_back(*since);
            }
            note_due(&topic.lag);
        }
        let rest = (REST_PER_TOPIC * voice.keys.len().saturating_sub(FEW_TOPICS) as u32).min(LONGEST_REST);
        (self.review_due_at, self.is_vouched) = (out.now + rest.min(first_due - now), merge.due(now).is_some());
        self.is_tainted &= !self.is_vouched;
    }

    /// The lag of each wanted topic, and of `>`.
    pub(super) fn lags(&self, now: Instant) -> impl Iterator<Item = (&str, Duration)> {
        let (voice, now) = (&self.voice, desk_time(now));
        let topics = voice.topics.iter().flatten().filter(|it| self.merge.position(it.key).is_some());
        let named = topics
            .clone()
            .filter(|it| !it.is_retired)
            .map(move |it| (voice.names.entry(it.id).name.as_str(), it.lag.at(now)));
        let unnamed = voice.subscriptions.values().filter(|it| !voice.is_named(it)).map(|it| &it.lag);
        let unnamed = unnamed.chain(topics.filter(|it| it.is_retired).map(|it| &it.lag)).map(|it| it.at(now)).max();
        named.chain(unnamed.map(|lag| (Loss::UNNAMED, lag))).take_while(|_| self.is_judged())
    }

    /// Whether no name has any keys that matches a subscription, and that no member has declared.
    pub fn is_unnamed_empty(&self, id: SubscriptionId) -> bool {
        self.merge.is_unnamed_empty(merge_id(id))
    }

    /// The subscriptions about whose beginning a member must be asked.
    pub fn questions(&self, member: MemberId) -> impl Iterator<Item = (lineside_merge::SubscriptionId, JoinPoint)> {
        self.merge.questions(member).filter_map(|(id, _)| Some((id, self.voice.subscriptions.get(&id)?.join)))
    }

    fn topics_matching(&self, pattern: &str) -> Vec<TopicKey> {
        let topics = self.voice.topics.iter().flatten();
        topics.filter(|it| topic::matches(pattern, &self.voice.names.entry(it.id).name)).map(|it| it.key).collect()
    }

    /// The live subscriptions decide how old a topic's messages may be from this stamp on.
    fn limit_ages(&mut self, key: TopicKey, from: Stamp, live: &Subscriptions) {
        let id = self.voice.topic(key).id;
        let max_age = live.max_ages(&self.voice.names.entry(id).name).map(|it| it.1).max();
        max_age.into_iter().for_each(|max_age| self.voice.names.max_ages.set_from(id, from, max_age));
    }
}

fn merge_id(id: SubscriptionId) -> lineside_merge::SubscriptionId {
    lineside_merge::SubscriptionId(id.0)
}
