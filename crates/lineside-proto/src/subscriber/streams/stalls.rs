//! Streams that want the present rather than the past: they give up a hole once its first message may be too old.

use std::collections::BTreeMap;
use std::time::Duration;

use super::{Sink, Streams, Subscriptions};
use crate::subscriber::freshness::PublisherClock;
use crate::subscriber::presence::Directory;
use crate::{Cause, Instant, StreamId, TopicId, TopicKind};

/// Since when each of an epoch's streams that have a `max_age` has lacked something.
#[derive(Debug, Default)]
pub struct Stalls(BTreeMap<StreamId, Instant>);

impl Streams {
    /// Other subscriptions may now select these topics. One that none selects keeps what it had.
    pub fn note_max_ages(&mut self, topics: impl FnOnce(&Directory) -> Vec<TopicId>, subscriptions: &Subscriptions) {
        if !subscriptions.have_max_ages() && self.max_ages.is_empty() {
            return;
        }
        for topic in topics(&self.directory) {
            if self.directory.is_wanted(topic)
                && self.directory.kind(topic) != TopicKind::Snapshots
                && let Some(max_age) = subscriptions.max_age(self.directory.names(topic).0)
            {
                self.max_ages.set(topic, max_age);
            }
        }
    }

    /// The regular look at the streams that have holes.
    pub fn give_up_old_holes(
        &mut self,
        now: Instant,
        clock: &PublisherClock,
        stalls: &mut Stalls,
        sink: &mut Sink<'_>,
    ) {
        if self.max_ages.is_empty() {
            return;
        }
        let before = std::mem::take(&mut stalls.0);
        for id in Vec::from_iter(self.awake().filter(|(_, it)| it.lacks_a_message()).map(|it| it.0)) {
            let topics = self.directory.wanted_topics_of(&[id]).into_iter();
            let max_age = topics.map(|topic| self.max_ages.of(topic)).max().unwrap_or(Duration::MAX);
            let since = before.get(&id).copied().unwrap_or(now);
            if max_age < Duration::MAX && now - since >= Subscriptions::patience(max_age) {
                let is_too_old = |uptime| clock.age(now, uptime) > max_age;
                self.with_stream(id, sink, |stream, outlet| stream.give_up_holes_while(is_too_old, outlet));
            }
            stalls.0.extend(self.all()[id.index()].lacks_a_message().then_some((id, since)));
        }
    }

    /// Gives up all that a topic's stream lacks, in one notice. What it holds beyond a gap is of no use without the rest.
    pub fn skip_backlog(&mut self, topic: TopicId, sink: &mut Sink<'_>) {
        if let Some(id) = self.directory.stream_of(topic) {
            self.with_stream(id, sink, |it, outlet| {
                it.drop_held(outlet.hold);
                it.settle_before(it.unheard_of(), Cause::TooOld, outlet);
            });
        }
    }
}
