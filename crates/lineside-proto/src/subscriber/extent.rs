//! Which topics a notice may concern, where it names only a stream or `>`. A recorder writes that down, so that a doubt about
//! one publisher does not spoil a replay of another's topics.

use std::collections::BTreeSet;
use std::time::Duration;

use super::parts::Subscriber;
use super::presence::Standing;
use super::remote_epoch::RemoteEpoch;
use crate::member::feed_of;
use crate::{Instant, Loss};

/// The patterns within which there may be topics whose names have not come.
#[derive(Debug, Default)]
pub struct UnnamedTopics {
    /// Those that `>` is behind for.
    pub late: Vec<String>,
    /// Those of publishers that have had the open notice for `>`, and may be only cut off, since they have no successor.
    pub lost: Vec<String>,
}

impl Subscriber {
    /// The patterns within which the messages of a notice lie, unless its epoch or its stream is not known.
    pub fn topics_of_loss(&self, loss: &Loss<'_>) -> Option<Vec<String>> {
        let Some(&slot) = self.slots.get(&loss.source.epoch) else {
            // Each topic of a feed with members is a stream of its own.
            let feed = self.desk.merger.feed_named(loss.source.publisher)?;
            let is_named = loss.stream != Loss::UNNAMED;
            return Some(if is_named { vec![loss.stream.to_owned()] } else { self.scope_of_members(&feed.members) });
        };
        let epoch = self.feeds[slot].as_ref()?;
        if loss.stream == Loss::UNNAMED {
            return Some(scope_of(epoch));
        }
        let directory = epoch.directory();
        let mut candidates = directory.names_matching(loss.stream).chain(directory.topics_from(0));
        let member = candidates.find(|&it| directory.names(it).1 == loss.stream)?;
        let topics = directory.stream_of(member).into_iter().flat_map(|it| directory.topics_of(it)).copied();
        let mut names = Vec::from_iter(topics.chain([member]).map(|it| directory.names(it).0.to_owned()));
        names.sort_unstable();
        names.dedup();
        Some(names)
    }

    /// What `>` stands for at present.
    pub fn unnamed_topics(&self, now: Instant) -> UnnamedTopics {
        let (mut topics, subscriptions) = (UnnamedTopics::default(), &self.desk.subscriptions);
        for epoch in self.feeds.iter().flatten() {
            if epoch.lag_of_unnamed(now, |lag| self.monitor.is_near(lag), subscriptions).is_some() {
                topics.late.extend(scope_of(epoch));
            }
            let is_unheard = epoch.liveness.is_silent() && epoch.life.standing == Standing::Current;
            if is_unheard && epoch.has_told_of_unnamed() && !epoch.is_of_no_concern() && !self.has_stand_in(epoch) {
                topics.lost.extend(scope_of(epoch));
            }
        }
        let is_late = |(topic, lag): (&str, Duration)| topic == Loss::UNNAMED && self.monitor.is_too_much(lag);
        for feed in self.desk.merger.feeds().filter(|it| it.lags(now).any(is_late)) {
            topics.late.extend(self.scope_of_members(&feed.members));
        }
        let mut others = self.orphans.lags(now).chain(self.desk.guard.lags(now, self.monitor.limit()));
        if others.any(is_late) || self.lag_of_unheard(now).is_some() {
            topics.late.push(Loss::UNNAMED.to_owned());
        }
        for patterns in [&mut topics.late, &mut topics.lost] {
            patterns.sort_unstable();
            patterns.dedup();
        }
        topics
    }

    /// Whether it is a member of a feed for which another speaks, or has spoken to the end.
    fn has_stand_in(&self, epoch: &RemoteEpoch) -> bool {
        let is_fellow = |it: &&RemoteEpoch| it.is_member() && feed_of(&it.name) == feed_of(&epoch.name);
        let mut fellows = self.feeds.iter().flatten().map(|it| -> &RemoteEpoch { it }).filter(is_fellow);
        epoch.is_member() && fellows.any(|it| !it.liveness.is_silent() || it.liveness.has_closed())
    }

    fn scope_of_members(&self, slots: &[usize]) -> Vec<String> {
        let scope = BTreeSet::from_iter(slots.iter().filter_map(|&it| self.feeds[it].as_ref()).flat_map(scope_of));
        if scope.is_empty() { vec![Loss::UNNAMED.to_owned()] } else { scope.into_iter().collect() }
    }
}

fn scope_of(epoch: &RemoteEpoch) -> Vec<String> {
    epoch.scope().map_or_else(|| vec![Loss::UNNAMED.to_owned()], |it| it.map(str::to_owned).collect())
}
