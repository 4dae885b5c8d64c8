//! What the application has asked for, and since when.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use crate::{Instant, SubscriptionId, topic};

/// Where a subscription joins each stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct JoinPoint {
    pub since: Instant,
    pub rewind: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Subscriptions {
    patterns: HashMap<SubscriptionId, String>,
    /// Patterns without wildcards, which are most, and can be looked up.
    exact: HashMap<String, Vec<(SubscriptionId, JoinPoint)>>,
    wild: BTreeMap<SubscriptionId, (String, JoinPoint)>,
    issued: u64,
}

impl Subscriptions {
    pub fn add(&mut self, pattern: &str, join: JoinPoint) -> SubscriptionId {
        self.issued += 1;
        let id = SubscriptionId(self.issued);
        self.patterns.insert(id, pattern.to_owned());
        if topic::has_wildcard(pattern) {
            self.wild.insert(id, (pattern.to_owned(), join));
        } else {
            self.exact.entry(pattern.to_owned()).or_default().push((id, join));
        }
        id
    }

    /// Returns the subscription's pattern, if it existed.
    pub fn remove(&mut self, id: SubscriptionId) -> Option<String> {
        let pattern = self.patterns.remove(&id)?;
        self.wild.remove(&id);
        if let Some(holders) = self.exact.get_mut(&pattern) {
            holders.retain(|(holder, _)| *holder != id);
            if holders.is_empty() {
                self.exact.remove(&pattern);
            }
        }
        Some(pattern)
    }

    /// How far back the subscriptions reach, if there are any.
    pub fn owed_for(&self, now: Instant) -> Option<Duration> {
        let joins = self.exact.values().flatten().map(|(_, join)| join).chain(self.wild.values().map(|(_, join)| join));
        joins.map(|join| (now - join.since).saturating_add(join.rewind)).max()
    }

    /// The earliest join point of the subscriptions that select a topic.
    pub fn join_point(&self, name: &str) -> Option<JoinPoint> {
        let exact = self.exact.get(name).into_iter().flatten().map(|(_, join)| *join);
        let wild = self.wild.values().filter(|(pattern, _)| topic::matches(pattern, name)).map(|(_, join)| *join);
        exact.chain(wild).reduce(JoinPoint::earliest)
    }
}

impl JoinPoint {
    /// The join point that includes everything that either does.
    pub fn earliest(self, other: Self) -> Self {
        let (first, second) = if self.since <= other.since { (self, other) } else { (other, self) };
        Self { rewind: first.rewind.max(second.rewind.saturating_sub(second.since - first.since)), ..first }
    }
}
