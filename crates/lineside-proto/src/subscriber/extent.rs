//! Which topics a notice may concern, where it names only a stream or `>`. A recorder writes that down, so that a doubt about
//! one publisher does not spoil a replay of another's topics.

use super::members;
use super::parts::Subscriber;
use super::presence::Standing;
use super::remote_epoch::RemoteEpoch;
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
            let is_feed = self.desk.merger.feed_named(loss.source.publisher).is_some();
            return is_feed.then(|| vec![loss.stream.to_owned()]);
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
            if is_unheard && epoch.has_told_of_unnamed() && !epoch.is_member() && !epoch.is_of_no_concern() {
                topics.lost.extend(scope_of(epoch));
            }
        }
        let others = self.orphans.lags(now).chain(self.desk.guard.lags(now, self.monitor.limit()));
        let mut others = others.chain(members::lags(now, &self.desk.merger, &self.feeds));
        if others.any(|(topic, lag)| topic == Loss::UNNAMED && self.monitor.is_too_much(lag))
            || self.lag_of_unheard(now).is_some()
        {
            topics.late.push(Loss::UNNAMED.to_owned());
        }
        for patterns in [&mut topics.late, &mut topics.lost] {
            patterns.sort_unstable();
            patterns.dedup();
        }
        topics
    }
}

fn scope_of(epoch: &RemoteEpoch) -> Vec<String> {
    epoch.scope().map_or_else(|| vec![Loss::UNNAMED.to_owned()], |it| it.map(str::to_owned).collect())
}
