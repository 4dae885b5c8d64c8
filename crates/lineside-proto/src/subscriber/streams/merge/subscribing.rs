//! Where subscriptions begin and end in a feed's merge.

use super::feed::Feed;
use super::lag::Lag;
use super::teller::Teller;
use super::voice::{Output, Subscription, owed_from};

use crate::subscriber::streams::name_table::desk_time;
use crate::subscriber::streams::subscriptions::{Ended, GRACE, JoinPoint, Subscriptions};
use crate::wire::Stamp;
use crate::{Cause, Instant, SubscriptionId, topic};
use std::time::Duration;

use lineside_merge::{MemberId, Position, TopicKey};

impl Feed {
    pub fn has_subscription(&self, id: SubscriptionId) -> bool {
        self.voice.subscriptions.contains_key(&merge_id(id))
    }

    /// Whether every subscription that it has been given knows where it begins.
    pub fn has_started_all(&self) -> bool {
        self.merge.subscriptions().all(|(_, position)| position.is_some())
    }

    /// The patterns of those that do not, each with its lag.
    pub fn unstarted(&self, now: Instant) -> impl Iterator<Item = (&str, Duration)> {
        let waiting = self.voice.subscriptions.values().filter(|it| !it.has_started && self.is_judged());
        // While no member vouches for the present, a young subscription is no better off than the one that it replaces.
        let is_stale =
            !self.is_vouched && desk_time(now) >= self.voice.began_at.saturating_add(self.voice.behind_after);
        let least = if is_stale { self.voice.behind_after } else { Duration::ZERO };
        waiting.map(move |it| (it.pattern.as_str(), it.lag.at(desk_time(now)).max(least)))
    }

    /// Gives the merge a subscription. One that was made ahead of its time begins now.
    pub fn subscribe(&mut self, now: Instant, id: SubscriptionId, subscriptions: &Subscriptions) {
        let Some((pattern, join, max_age)) = subscriptions.get(id) else { return };
        let join = if join.since < self.owes_from {
            JoinPoint { since: self.owes_from, rewind: Duration::ZERO }
        } else {
            JoinPoint { since: join.since.min(now), ..join }
        };
        // The desk may have been cut off from its members since long before this.
        self.merge.subscribe(desk_time(join.since), merge_id(id), pattern, owed_from(join), max_age);
        let subscription =
            Subscription { pattern: pattern.into(), join, lag: Lag::new(owed_from(join)), has_started: false };
        self.voice.subscriptions.insert(merge_id(id), subscription);
        self.voice.forget_notices();
        for key in self.topics_matching(pattern) {
            self.limit_ages(key, Stamp::at(owed_from(join)), subscriptions);
            let is_wanted = self.merge.position(key).is_some();
            match self.voice.topic_mut(key) {
                Some(topic) if is_wanted => topic.lag.go_back(owed_from(join)),
                Some(topic) => (topic.lag, topic.wanted_from) = (Lag::new(owed_from(join)), owed_from(join)),
                None => {}
            }
        }
        self.review_by(now);
    }

    /// A subscription has begun that no member is left to serve. Gives the open notice if it reaches back to their time.
    pub fn tell_of_short_rewind(&mut self, join: JoinPoint, out: &mut Output<'_>) {
        if owed_from(join) < self.left_at && !join.rewind.is_zero() {
            self.voice.forget_notices();
            self.teller(out).1.tell_of_unnamed(Cause::PublisherGone);
        }
    }

    /// A subscription has ended. Takes back the waiting messages of the topics that no other selects.
    pub fn unsubscribe(&mut self, id: SubscriptionId, ended: Ended, live: &Subscriptions, out: &mut Output<'_>) {
        let Some(pattern) = self.voice.subscriptions.get(&merge_id(id)).map(|it| it.pattern.clone()) else { return };
        let (mut withdrawn, mut dropped, mut wanted_from) = (Vec::new(), Vec::new(), owed_from(ended.join));
        for key in self.topics_matching(&pattern) {
            let topic = self.voice.topic(key).id;
            if live.join_point(&self.voice.names.entry(topic).name).is_some() {
                self.limit_ages(key, Stamp::at(desk_time(ended.at)), live);
            } else if self.merge.position(key).is_some() {
                dropped.push(topic);
                wanted_from = wanted_from.min(self.voice.topic(key).wanted_from);
            }
        }
        let mut spots = self.voice.withdraw_from_earlier_runs(&dropped, out.inbox);
        for (topic, waiting) in out.inbox.choose_last_of(out.inbox.author(self.slot()), &dropped) {
            let handed = waiting.first().map(|first| Position::new(self.voice.run(), first.seq - 1));
            withdrawn.extend(self.key_of(topic).zip(handed));
            spots.extend(waiting.iter().map(|it| it.spot));
        }
        withdrawn.sort_unstable();
        spots.sort_unstable();
        out.inbox.remove(&spots);
        let was_owed_any = desk_time(ended.at).saturating_sub(wanted_from) > GRACE;
        self.settled_ends = if self.is_judged() { ended.count } else { self.settled_ends };
        self.voice.told_unnamed.clear();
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
        let (later, parting_cause) = (desk_time(out.now) + self.voice.behind_after, Some(Cause::PublisherGone));
        for id in Vec::from_iter(self.voice.subscriptions.keys().copied()) {
            let (merge, teller) = self.teller(out);
            merge.unsubscribe(later, id, &mut Teller { parting_cause, ..teller });
        }
        self.voice.subscriptions.clear();
        (self.is_succeeded, self.voice.is_announced, self.owes_from) = (true, false, out.now);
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
    pub(super) fn limit_ages(&mut self, key: TopicKey, from: Stamp, live: &Subscriptions) {
        let id = self.voice.topic(key).id;
        let max_age = live.max_ages(&self.voice.names.entry(id).name).map(|it| it.1).max();
        max_age.into_iter().for_each(|max_age| self.voice.names.max_ages.set_from(id, from, max_age));
    }
}

fn merge_id(id: SubscriptionId) -> lineside_merge::SubscriptionId {
    lineside_merge::SubscriptionId(id.0)
}
