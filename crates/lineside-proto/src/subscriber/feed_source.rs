//! What a watcher of state needs to know about a feed with members, beyond its events.

use std::time::Duration;

use lineside_merge::Position;

use super::parts::Subscriber;
use super::streams::{Feed, Member, Merger, desk_time};
use crate::{Epoch, Instant, Source, SubscriptionId, TopicId};

/// A feed's merge. All this is as of the last event, so ask only when none is waiting.
#[derive(Debug, Clone, Copy)]
pub struct MergedFeed<'a> {
    feed: &'a Feed,
    subscriber: &'a Subscriber,
}

impl<'a> MergedFeed<'a> {
    /// Its name, and its present run.
    pub fn source(self) -> Source<'a> {
        self.feed.source()
    }

    /// Whether its last run has been finished.
    pub fn has_closed(self) -> bool {
        self.feed.has_closed()
    }

    /// Whether every topic with keys that matches a subscription has been opened. That is so if no member may publish any.
    pub fn has_all_state(self, subscription: SubscriptionId) -> bool {
        !self.feed.has_subscription(subscription) || self.feed.is_unnamed_empty(subscription)
    }

    /// For how long it may have had a topic that matches a subscription, and that has not been opened. As for the
    /// other lags here, there is none unless a member has vouched within a window.
    pub fn lag_of_unnamed(self, now: Instant, subscription: SubscriptionId) -> Option<Duration> {
        if !self.feed.has_subscription(subscription) {
            return Some(Duration::ZERO);
        }
        let position = self.feed.merge.unnamed_position(lineside_merge::SubscriptionId(subscription.0))?;
        self.feed.merge.lag(desk_time(now), position)
    }

    /// The lag of a reader that has had everything up to this number of this run.
    pub fn lag_at(self, now: Instant, (run, number): (Epoch, u64)) -> Option<Duration> {
        self.feed.merge.lag(desk_time(now), Position::new(run.0, number))
    }

    /// The run, and the number in it up to which all of a wanted topic has been delivered or named.
    pub fn cursor(self, topic: TopicId) -> Option<(Epoch, u64)> {
        self.feed.merge.position(self.feed.key_of(topic)?).map(|it| (Epoch(it.run), it.number))
    }

    /// A member's own number for a topic, if it has declared that and not retired it.
    pub fn open_topic_of(self, member: Epoch, topic: TopicId) -> Option<TopicId> {
        let member = self.member(member)?;
        let names = self.subscriber.feeds[member.slot].as_ref()?.directory();
        member.topic_of(self.feed.key_of(topic)?).filter(|&it| !names.is_retired(it))
    }

    /// Whether a member has read the present run up to this number.
    pub fn has_read(self, member: Epoch, number: u64) -> bool {
        self.member(member).is_some_and(|it| it.run == self.source().epoch.0 && it.through() >= Some(number))
    }

    /// Whether the desk may have passed over any of a member's copies of a topic's changes above this number.
    pub fn has_uncompared(self, member: Epoch, topic: TopicId, above: u64) -> bool {
        let ids = self.member(member).and_then(|it| it.id).zip(self.feed.key_of(topic));
        ids.and_then(|(member, key)| self.feed.merge.uncompared_through(member, key)) > Some(above)
    }

    /// Whether only members that may not publish a topic are left to speak for it, so that its cursor proves nothing.
    pub fn is_refused(self, topic: TopicId) -> bool {
        self.feed.is_refused(topic)
    }

    /// Whether a member had no keys on a topic at some number from this one up to the topic's cursor.
    pub fn shows_empty(self, member: Epoch, topic: TopicId, from: u64) -> bool {
        let ids = self.member(member).and_then(|it| it.id).zip(self.feed.key_of(topic));
        ids.is_some_and(|(member, key)| self.feed.merge.shows_empty(member, key, from))
    }

    fn member(self, epoch: Epoch) -> Option<&'a Member> {
        self.subscriber.desk.merger.member(*self.subscriber.slots.get(&epoch)?)
    }

    /// If a topic needs a snapshot, the members that can give one: the epoch, its own number for the topic, and the
    /// number in the run at or after which the snapshot must be begun.
    pub fn snapshot_sources(self, topic: TopicId) -> impl Iterator<Item = (Epoch, TopicId, u64)> + 'a {
        let (Subscriber { feeds, desk, .. }, key) = (self.subscriber, self.feed.key_of(topic));
        self.feed.members.iter().filter_map(move |&slot| {
            let (member, key) = (desk.merger.member(slot)?, key?);
            let epoch = feeds[slot].as_ref()?.epoch;
            Some((epoch, self.open_topic_of(epoch, topic)?, self.feed.merge.snapshot_since(member.id?, key)?))
        })
    }
}

impl Subscriber {
    /// The feeds with members that it knows of.
    pub fn merged_feeds(&self) -> impl Iterator<Item = MergedFeed<'_>> {
        self.desk.merger.feeds().map(|feed| MergedFeed { feed, subscriber: self })
    }

    /// The snapshot that was asked of a member has all been delivered. Says whether the merge can use it. If so, keep it
    /// until the topic's next [`Step`](crate::Step).
    pub fn offer_snapshot(&mut self, now: Instant, member: Epoch, topic: TopicId) -> bool {
        let Some((slot, Some(epoch))) = self.slots.get(&member).map(|&slot| (slot, &self.feeds[slot])) else {
            return false;
        };
        let span = epoch.discovery.snapshots.delivered_span(topic.snapshots(), epoch.streams());
        let Some((stream, span)) = epoch.directory().stream_of(topic).zip(span) else { return false };
        self.monitor.survey_by(now);
        self.desk.reader(now, slot).is_some_and(|mut reader| reader.offer_snapshot(stream, span))
    }

    /// As [`skip_backlog`](Self::skip_backlog), for the feed's topic that this topic of a member's carries.
    pub fn skip_feeds_backlog(&mut self, now: Instant, member: Epoch, topic: TopicId) {
        if let Some(&slot) = self.slots.get(&member)
            && let Some(stream) = self.feeds[slot].as_ref().and_then(|it| it.directory().stream_of(topic))
            && let Some(mut reader) = self.desk.reader(now, slot)
        {
            reader.skip_backlog(stream);
            self.monitor.survey_by(now);
        }
    }

    /// The watcher has missed changes of a feed's topic that the merge had delivered, so the topic is out of step.
    pub fn interrupt(&mut self, now: Instant, topic: TopicId) {
        let mut sink = self.desk.sink();
        let (merger, mut out) = sink.for_merge(now);
        Merger::feeds_mut(merger).for_each(|feed| feed.interrupt(topic, &mut out));
    }

    /// Drops all that it knows of a feed's runs and numbers. Its members, if it has any, begin it afresh.
    pub fn forget_merged_feed(&mut self, now: Instant, name: &str) {
        self.desk.merger.feed_named(name).map(Feed::slot).into_iter().for_each(|slot| self.remove_feed(now, slot));
    }
}
