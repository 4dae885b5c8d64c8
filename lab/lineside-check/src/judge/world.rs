//! What all of the judge's parts start from.

use lineside_workload::{Nanos, Plan, Process, Span, Spans};

use super::lives::{self, Life};
use crate::record::{PublisherRecord, SubscriberRecord};

/// Fewer items than twice this are not worth waking other threads for.
pub(super) const BATCH: usize = 16;

/// What is true of a run whatever any one subscriber saw.
pub(super) struct World<'a> {
    pub plan: &'a Plan,
    pub ended: Nanos,
    /// By publisher.
    pub lives: Vec<Vec<Life>>,
    /// By publisher: whether as many lives are known as the plan has.
    pub has_every_life: Vec<bool>,
    /// By publisher.
    pub impaired: Vec<Spans>,
    publishers: &'a [PublisherRecord],
}

impl<'a> World<'a> {
    pub fn new(plan: &'a Plan, ended: Nanos, publishers: &'a [PublisherRecord], desks: &[SubscriberRecord]) -> Self {
        let lives = lives::lives(plan, publishers, desks);
        let planned =
            |publisher| plan.lives(Process::Publisher(publisher)).iter().filter(|life| life.from < ended).count();
        let has_every_life =
            lives.iter().enumerate().map(|(publisher, known)| known.len() >= planned(publisher)).collect();
        World { plan, ended, lives, has_every_life, impaired: plan.publishers_impairment(), publishers }
    }

    /// When a message was scheduled, or if its publisher was behind the schedule, the latest at which it can have been published.
    pub(super) fn published_by(&self, publisher: usize, scheduled: Nanos) -> Nanos {
        let lives = self.publishers.iter().filter(|it| it.publisher == publisher);
        scheduled + lives.filter_map(|it| it.lag_at(scheduled)).max().unwrap_or(0)
    }

    /// When a subscriber held a topic of a living publisher's, and neither was impaired.
    pub(super) fn followed(&self, record: &SubscriberRecord, publisher: usize, impaired: &Spans) -> Vec<Span> {
        let (plan, ours) = (self.plan, Span { from: record.from, until: record.until });
        let feeds = |topic: usize| plan.topics[topic].streams.clone().any(|it| plan.streams[it].publisher == publisher);
        let held: Spans = record.holdings.iter().filter(|it| feeds(it.topic)).map(|it| it.span.overlap(ours)).collect();
        let lives = self.lives[publisher].iter();
        lives.flat_map(|life| held.iter().flat_map(|it| impaired.gaps_in(life.span.overlap(it)))).collect()
    }
}
