//! What is still owed on a topic that the application has dropped.
//!
//! A subscription is owed what was published up to `GRACE` before its end. A desk that can show it has had all that
//! drops the topic at once. One that cannot must *part* from it: the stream runs on to the first message published
//! after the call, which only the publisher can name, and the topic is dropped there.

use std::collections::VecDeque;
use std::time::Duration;

use super::subscriptions::JoinPoint;
use crate::{Instant, TopicId};

#[derive(Debug, Clone, Copy)]
struct Parting {
    topic: TopicId,
    at: Instant,
    /// Every message before this was published before the call.
    stop: u64,
    /// And no other is owed.
    is_final: bool,
}

/// The topics of one stream that have been dropped and are still owed something, in the order of the calls.
#[derive(Debug, Default)]
pub struct Partings(VecDeque<Parting>);

impl Partings {
    /// `known` is the first message that the stream had not heard of by the call.
    pub fn begin(&mut self, topic: TopicId, at: Instant, known: u64) {
        if !self.has(topic) {
            let place = self.0.partition_point(|parting| parting.at <= at);
            self.0.insert(place, Parting { topic, at, stop: known, is_final: false });
        }
    }

    pub fn has(&self, topic: TopicId) -> bool {
        self.0.iter().any(|parting| parting.topic == topic)
    }

    pub fn count(&self) -> usize {
        self.0.len()
    }

    /// The topic is wanted again, so the stream runs on without a break.
    pub fn cancel(&mut self, topic: TopicId) {
        self.0.retain(|parting| parting.topic != topic);
    }

    /// The first message that the stream may not pass yet.
    pub fn stop(&self) -> u64 {
        self.0.front().map_or(u64::MAX, |parting| parting.stop)
    }

    /// What to ask the publisher. Where a subscription ends is where another would begin.
    pub fn question(&self) -> Option<JoinPoint> {
        let parting = self.0.front().filter(|parting| !parting.is_final)?;
        Some(JoinPoint { since: parting.at, rewind: Duration::ZERO })
    }

    pub fn answer(&mut self, stop: u64) {
        if let Some(parting) = self.0.front_mut() {
            (parting.stop, parting.is_final) = (stop, true);
        }
    }

    /// The next topic that is owed nothing more, now that the cursor is at `next`.
    pub fn take_finished(&mut self, next: u64) -> Option<TopicId> {
        self.0.pop_front_if(|parting| parting.is_final && parting.stop <= next).map(|parting| parting.topic)
    }

    pub fn take_all(&mut self) -> impl Iterator<Item = TopicId> + use<> {
        std::mem::take(&mut self.0).into_iter().map(|parting| parting.topic)
    }
}
