//! Which members of a feed have yet to retire a name that another has retired.
//!
//! A feed never uses a name again, so their topics of that name are only copies of the one that has ended.

use std::time::Duration;

use compact_str::CompactString;
use lineside_proto::{Epoch, Instant, MAX_TOPICS, Subscriber, TopicId};
use rustc_hash::FxHashMap;

/// A member that is live so long after a retirement is past it. It never had the topic, or retired it unseen.
const PAST_AFTER: Duration = Duration::from_secs(10);

/// A member's sign of life may overtake its retirements, so it counts as live only from the second sweep on.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// A feed, and the name of a topic.
pub(super) type Name = (CompactString, CompactString);

#[derive(Debug)]
struct Member {
    feed: CompactString,
    born_at: Instant,
    is_current: bool,
    live_since: Option<Instant>,
}

#[derive(Debug, Default)]
pub(super) struct Retirements {
    members: FxHashMap<Epoch, Member>,
    /// When the first member retired each.
    by_name: FxHashMap<Name, Instant>,
    news: Vec<(Name, Epoch, TopicId)>,
    swept_at: Instant,
}

impl Retirements {
    /// A topic has ended. Says whether it is a member's.
    pub fn note(&mut self, now: Instant, (epoch, topic): (Epoch, TopicId), name: &str) -> bool {
        let Some(member) = self.members.get(&epoch) else { return false };
        if !self.trails(epoch, name) {
            let name = (member.feed.clone(), CompactString::from(name));
            self.by_name.insert(name.clone(), now);
            self.news.push((name, epoch, topic));
        }
        true
    }

    /// Whether the feed has retired the name since this member began.
    pub fn trails(&self, epoch: Epoch, name: &str) -> bool {
        let Some(member) = self.members.get(&epoch) else { return false };
        self.by_name.get(&(member.feed.clone(), name.into())).is_some_and(|&at| member.born_at <= at)
    }

    /// Dates the retirements that have been noted since the last call, and gives their names.
    pub fn take_news(&mut self, subscriber: &Subscriber) -> Vec<Name> {
        for from in subscriber.state_sources() {
            for (name, _, topic) in self.news.iter().filter(|it| it.1 == from.source().epoch) {
                self.by_name.extend(from.retired_at(*topic).map(|at| (name.clone(), at)));
            }
        }
        self.news.drain(..).map(|it| it.0).collect()
    }

    /// Learns how the members stand, and drops the names that all are past.
    pub fn review(&mut self, now: Instant, subscriber: &Subscriber) {
        let before = std::mem::take(&mut self.members);
        self.members.extend(subscriber.state_sources().filter_map(|from| {
            let (epoch, feed) = (from.source().epoch, from.feed()?.into());
            let live_since = from.is_live(now).then(|| before.get(&epoch).and_then(|it| it.live_since).unwrap_or(now));
            Some((epoch, Member { feed, born_at: from.born_by(), is_current: from.is_current(), live_since }))
        }));
        if now - self.swept_at >= SWEEP_INTERVAL {
            self.sweep(now, subscriber.longest_wait());
        }
    }

    fn sweep(&mut self, now: Instant, window: Duration) {
        self.swept_at = now;
        let is_full = self.by_name.len() > MAX_TOPICS;
        let may_lag = |it: &&Member| it.is_current && it.live_since.is_none_or(|at| now - at < SWEEP_INTERVAL);
        let lagging = Vec::from_iter(self.members.values().filter(may_lag));
        self.by_name.retain(|(feed, _), &mut at| {
            // A member that is met later tells of its own retirements for two windows.
            let is_recent = now - at < window.saturating_mul(2).saturating_add(PAST_AFTER);
            let is_awaited = lagging.iter().any(|it| it.feed == feed && it.born_at <= at);
            if is_full { now - at < PAST_AFTER } else { is_recent || is_awaited }
        });
    }
}
