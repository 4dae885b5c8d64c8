//! What a watcher of keyed state needs of the subscriber.

use std::net::Ipv4Addr;

use super::parts::Subscriber;
use super::presence::Lived;
use super::remote_epoch::RemoteEpoch;
use super::state_source::StateSource;
use crate::{Epoch, Instant, Source, TopicId, topic};

impl Subscriber {
    /// The epochs that it knows of which keep state.
    pub fn state_sources(&self) -> impl Iterator<Item = StateSource<'_>> {
        self.feeds
            .iter()
            .flatten()
            .filter(|feed| feed.discovery.state.is_some())
            .map(|feed| StateSource(feed, &self.desk.inbox))
    }

    /// The names of the publishers and feeds that are [live](StateSource::is_live), are not refused, and have declared
    /// topics, but none of state. One that has declared nothing may be about to load its state.
    pub fn live_sources_without_state(&self, now: Instant) -> impl Iterator<Item = &str> {
        let epochs = self.feeds.iter().flatten().filter(|it| it.discovery.state.is_none());
        let live = epochs
            .map(|it| StateSource(it, &self.desk.inbox))
            .filter(move |it| it.is_live(now) && !it.is_barred() && it.topic_count() > 0);
        live.map(|it| it.feed().unwrap_or(it.source().publisher))
    }

    /// The lives that have been found, since the last call, to have gone with topics of state whose names never came.
    /// Those are left out whose place a later life has taken, with its whole list of topics.
    pub fn take_unnamed_state(&mut self) -> impl Iterator<Item = Source<'_>> {
        let sources = || self.feeds.iter().flatten().map(|feed| StateSource(feed, &self.desk.inbox));
        let news = self.desk.unnamed_state.take_news();
        news.filter_map(move |(life, lived)| (!is_succeeded(life, lived, sources())).then_some(life))
    }

    /// The lives that have ended with a topic of state that matches, and still linger with no such successor.
    pub fn lingering_state(&self, now: Instant, pattern: &str) -> impl Iterator<Item = Source<'_>> {
        let ended = self.state_sources().filter(move |it| it.0.is_over() && it.0.should_be_heard(now));
        ended
            .filter(move |it| {
                it.state_topics_from(0).any(|(_, name)| topic::matches(pattern, name) && it.may_publish(name))
            })
            .filter(|it| !is_succeeded(it.source(), Lived::BornBy(it.born_by()), self.state_sources()))
            .map(StateSource::source)
    }

    /// Whether the desk's list would let a publisher on these [hosts](StateSource::hosts) publish a topic.
    pub fn would_permit(&self, publisher: &str, hosts: [Ipv4Addr; 2], topic: &str) -> bool {
        let rights = self.desk.guard.rights.as_ref();
        rights.is_none_or(|it| hosts.iter().any(|&host| it.permit(publisher, host, topic)))
    }

    /// Gives up any snapshot of a topic that keeps state. With `since`, asks for one that was begun after that change.
    /// Its messages come as events, and [`StateSource::snapshot_through`] says when they all have.
    pub fn want_snapshot(&mut self, now: Instant, epoch: Epoch, topic: TopicId, since: Option<u64>) {
        if let Some((slot, Some(feed))) = self.slots.get(&epoch).map(|&slot| (slot, &mut self.feeds[slot])) {
            feed.want_snapshot(now, topic, since, &mut self.desk);
            self.timers.set(slot, feed.deadline());
        }
    }

    /// The same, but only its last message is fetched.
    pub fn want_end_of_snapshot(&mut self, now: Instant, epoch: Epoch, topic: TopicId, since: u64) {
        self.want_snapshot(now, epoch, topic, Some(since));
        if let Some(feed) = self.slots.get(&epoch).and_then(|&slot| self.feeds[slot].as_mut()) {
            feed.discovery.snapshots.want_only_the_end(topic.snapshots());
        }
    }

    /// Names all that is missing of an epoch's topic as [too old](crate::Cause::TooOld), so that none of it is fetched.
    pub fn skip_backlog(&mut self, epoch: Epoch, topic: TopicId) {
        if let Some(feed) = self.slots.get(&epoch).and_then(|&slot| self.feeds[slot].as_mut()) {
            feed.skip_backlog(topic, &mut self.desk);
        }
    }

    /// While there is a watcher, a closed epoch that keeps state waits for it to call [`end_source`](Self::end_source).
    /// Only the watcher knows whether a snapshot is still needed.
    pub fn set_has_watcher(&mut self, has_watcher: bool) {
        self.desk.has_watcher = has_watcher;
    }

    /// Ends an epoch if it [may end](StateSource::may_end), and lets its successor in.
    pub fn end_source(&mut self, now: Instant, epoch: Epoch) {
        let feed = self.slots.get(&epoch).and_then(|&slot| self.feeds[slot].as_mut());
        if let Some(feed) = feed.filter(|feed| feed.may_end(now)) {
            feed.end(now, &mut self.desk);
            self.settle_names(now);
        }
    }

    /// Whether a message of a topic's stream after number `seq` was dropped as being outside every subscription.
    pub fn has_dropped_after(&self, epoch: Epoch, topic: TopicId, seq: u64) -> bool {
        let feed = self.slots.get(&epoch).and_then(|&slot| self.feeds[slot].as_ref());
        let last_unwanted =
            |feed: &RemoteEpoch| Some(feed.streams().all()[feed.directory().stream_of(topic)?.index()].last_unwanted);
        feed.is_some_and(|feed| last_unwanted(feed) > Some(seq.saturating_add(feed.directory().base_of(topic))))
    }
}

/// Whether a later life of its name has listed its whole state.
fn is_succeeded<'a>(life: Source<'_>, lived: Lived, sources: impl Iterator<Item = StateSource<'a>>) -> bool {
    let namesakes = sources.filter(|it| it.source().publisher == life.publisher && it.source() != life);
    let mut later = namesakes.filter(|it| match lived {
        Lived::BornBy(at) => it.born_by() > at,
        Lived::HeardOfAt(at) => it.0.liveness.open_until(&it.0.contact) > at,
    });
    later.any(StateSource::has_listed_its_state)
}
