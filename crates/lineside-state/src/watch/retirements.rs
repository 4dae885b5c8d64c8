//! Which members of a feed have yet to retire a name that another has retired.
//!
//! Nothing on the wire says that two members' topics of one name are the same topic. But members retire a name equally
//! often, so one that has done so less often, since both began, still has an earlier topic.

use std::time::Duration;

use compact_str::CompactString;
use lineside_proto::{Epoch, Instant, MAX_TOPICS, Subscriber, TopicId};
use rustc_hash::FxHashMap;

/// A member that is live so long after a retirement is past it. It never had the topic, or retired it unseen.
const PAST_AFTER: Duration = Duration::from_secs(10);

/// A member's sign of life may overtake its retirements, so it counts as live only from the second sweep on.
const SWEEP_INTERVAL: Duration = Duration::from_secs(1);

/// Beyond so many retirements of one name, the count begins again.
const MOST_ENDS: usize = 1024;

/// A feed, and the name of a topic.
pub(super) type Name = (CompactString, CompactString);

#[derive(Debug)]
struct Member {
    feed: CompactString,
    born_at: Instant,
    is_current: bool,
    live_since: Option<Instant>,
}

/// One member's retirements of one name.
#[derive(Debug)]
struct Tally {
    /// It owes none from before this time.
    since: Instant,
    ends: FxHashMap<TopicId, Instant>,
}

#[derive(Debug, Default)]
struct Tallies(Vec<(Epoch, Tally)>);

#[derive(Debug, Default)]
pub(super) struct Retirements {
    members: FxHashMap<Epoch, Member>,
    by_name: FxHashMap<Name, Tallies>,
    news: Vec<(Name, Epoch, TopicId)>,
    swept_at: Instant,
}

impl Retirements {
    /// A topic has ended. Says whether it is a member's.
    pub fn note(&mut self, now: Instant, (epoch, topic): (Epoch, TopicId), name: &str) -> bool {
        let Some(member) = self.members.get(&epoch) else { return false };
        let name = (member.feed.clone(), name.into());
        let ends = &mut self.by_name.entry(name.clone()).or_default().of(epoch, member).ends;
        if !ends.contains_key(&topic) {
            self.news.push((name, epoch, topic));
        }
        ends.entry(topic).or_insert(now);
        true
    }

    /// Whether this member's topic of the name is one that another member has retired.
    pub fn trails(&self, epoch: Epoch, name: &str) -> bool {
        let Some(member) = self.members.get(&epoch) else { return false };
        self.by_name.get(&(member.feed.clone(), name.into())).is_some_and(|it| it.trails(epoch, member))
    }

    /// Dates the retirements that have been noted since the last call, and gives their names.
    pub fn take_news(&mut self, subscriber: &Subscriber) -> Vec<Name> {
        for from in subscriber.state_sources() {
            for (name, epoch, topic) in self.news.iter().filter(|it| it.1 == from.source().epoch) {
                if let Some((tallies, member)) = self.by_name.get_mut(name).zip(self.members.get(epoch)) {
                    tallies.of(*epoch, member).ends.extend(from.retired_at(*topic).map(|at| (*topic, at)));
                }
            }
        }
        self.news.drain(..).map(|it| it.0).collect()
    }

    /// Learns how the members stand, and drops what is no longer needed. Says whether one has ceased to trail.
    pub fn review(&mut self, now: Instant, subscriber: &Subscriber) -> bool {
        let before = std::mem::take(&mut self.members);
        self.members.extend(subscriber.state_sources().filter_map(|from| {
            let (epoch, feed) = (from.source().epoch, from.feed()?.into());
            let live_since = from.is_live(now).then(|| before.get(&epoch).and_then(|it| it.live_since).unwrap_or(now));
            Some((epoch, Member { feed, born_at: from.born_by(), is_current: from.is_current(), live_since }))
        }));
        now - self.swept_at >= SWEEP_INTERVAL && self.sweep(now, subscriber.longest_wait())
    }

    fn sweep(&mut self, now: Instant, window: Duration) -> bool {
        self.swept_at = now;
        let (is_full, mut has_changed) = (self.by_name.len() > MAX_TOPICS, false);
        self.by_name.retain(|(feed, _), tallies| {
            let ends = tallies.0.iter().flat_map(|it| it.1.ends.values().copied());
            let (count, age) = (ends.clone().count(), now - ends.max().unwrap_or_default());
            let mut is_awaited = false;
            for (&epoch, member) in self.members.iter().filter(|(_, it)| it.feed == feed && it.is_current) {
                if !tallies.trails(epoch, member) {
                    continue;
                }
                let others = tallies.0.iter().filter(|it| it.0 != epoch);
                let is_past = others.flat_map(|it| it.1.ends.values()).all(|&at| now - at >= PAST_AFTER);
                if is_past && member.live_since.is_some_and(|at| now - at >= SWEEP_INTERVAL) {
                    (tallies.of(epoch, member).since, has_changed) = (now, true);
                } else {
                    is_awaited = true;
                }
            }
            // A member that is met later tells of its own retirements for two windows.
            let is_recent = age < window.saturating_mul(2).saturating_add(PAST_AFTER);
            let is_kept = count <= MOST_ENDS && if is_full { age < PAST_AFTER } else { is_recent || is_awaited };
            has_changed |= is_awaited && !is_kept;
            is_kept
        });
        has_changed
    }
}

impl Tallies {
    fn of(&mut self, epoch: Epoch, member: &Member) -> &mut Tally {
        let index = self.0.iter().position(|it| it.0 == epoch).unwrap_or_else(|| {
            self.0.push((epoch, Tally { since: member.born_at, ends: FxHashMap::default() }));
            self.0.len() - 1
        });
        &mut self.0[index].1
    }

    fn trails(&self, epoch: Epoch, member: &Member) -> bool {
        let own = self.0.iter().find(|it| it.0 == epoch).map(|it| &it.1);
        self.0.iter().any(|(_, other)| {
            let since = other.since.max(own.map_or(member.born_at, |it| it.since));
            let count = |tally: &Tally| tally.ends.values().filter(|&&at| at >= since).count();
            // A younger member that goes over its source again repeats retirements from before its time.
            own.map_or(0, count) < count(other) && own.map_or(0, |it| it.ends.len()) < other.ends.len()
        })
    }
}
