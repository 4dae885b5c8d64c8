//! For a layer that reads publishers' histories: who is on the bus and where, and what that layer has handed over.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::sync::Arc;
use std::time::Duration;

use lineside_merge::Position;

use super::handover::{Handover, Reading};
use super::parts::Subscriber;
use super::remote_epoch::RemoteEpoch;
use super::state_source::StateSource;
use crate::{Epoch, Instant, Rights, Source, SubscriberCounters, member};

/// An epoch that a subscriber knows of.
#[derive(Debug, Clone, Copy)]
pub struct Acquaintance<'a> {
    /// Its own name, which for a member is not the feed's.
    pub source: Source<'a>,
    /// Present if it is a member of a feed.
    pub run: Option<u64>,
    /// Whether its heartbeats say so.
    pub keeps_history: bool,
    /// Once it has answered: where it is heard from, on each of two LANs or twice on one.
    pub addresses: Option<[SocketAddrV4; 2]>,
    /// The addresses by which the list of publishers judges it.
    pub hosts: Option<[Ipv4Addr; 2]>,
    /// That list.
    pub rights: Option<&'a Arc<Rights>>,
    /// How far the list lets it speak for its name.
    pub authority: Authority,
    /// Whether it has a subscribed topic that the list refuses it.
    pub offends: bool,
    /// For how long it keeps its messages for repair.
    pub window: Duration,
    /// A time by which it had certainly begun.
    pub born_by: Instant,
    /// When its latest heartbeat came.
    pub heard_at: Instant,
    /// Whether it ought to answer now: it has neither fallen silent nor left.
    pub is_heard: bool,
    /// Whether it has said that it publishes no more.
    pub has_closed: bool,
    /// Whether the subscriber has made its last event.
    pub is_over: bool,
    /// Whether its events wait, in case an earlier epoch of its name lingers and has yet to be heard.
    pub waits_for_earlier: bool,
    /// Whether its scope and the list of publishers let it have a topic that is subscribed to.
    pub is_of_concern: bool,
    /// For a member: the run and the number up to which all that is wanted of its feed is among the events so far.
    pub feed_told_through: Option<(u64, u64)>,
}

/// How far the list of publishers lets an epoch speak for its name, or a member for its feed, on the subscribed topics.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Authority {
    /// No other publisher of the name may publish more.
    Whole,
    /// It lacks a right that its name has elsewhere, but it has others.
    Partial,
    /// It is refused. It may publish only topics that are open to anyone, if any, and it has none of those.
    Refused,
}

impl Subscriber {
    /// Says that the caller reads the histories of the publishers that keep one. Rewinds then leave those out, but for the
    /// members of feeds. Call it first.
    pub fn leave_past_to_histories(&mut self) {
        self.desk.reads_histories = true;
    }

    /// Every epoch in its table, living or not.
    pub fn acquaintances(&self, now: Instant) -> impl Iterator<Item = Acquaintance<'_>> {
        let epochs = self.feeds.iter().enumerate().filter_map(|(slot, it)| Some((slot, it.as_ref()?)));
        epochs.map(move |(slot, it)| Acquaintance {
            source: it.source(),
            run: it.discovery.run,
            keeps_history: it.discovery.keeps_history,
            addresses: it.contact.answered_from.map(|address| it.contact.heard_from(address)),
            hosts: StateSource(it, &self.desk.inbox).hosts(),
            rights: self.desk.guard.rights.as_ref(),
            authority: self.authority_of(it),
            offends: it.admission.offends,
            window: it.liveness.window(),
            born_by: it.contact.born_by(),
            heard_at: it.liveness.beat_came_at,
            is_heard: !it.liveness.is_silent() && it.should_be_heard(now),
            has_closed: it.liveness.has_closed(),
            is_over: it.is_over(),
            waits_for_earlier: it.is_waiting_for_elders(),
            is_of_concern: !it.is_of_no_concern(),
            feed_told_through: (self.desk.merger.member(slot))
                .and_then(|_| self.desk.merger.feed_named(member::feed_of(it.source().publisher)?))
                .and_then(|feed| feed.merge.lowest_position())
                .filter(|it| it.number < Position::END)
                .map(|it| (it.run, it.number)),
        })
    }

    /// The name that the events bear, and whether that is a feed's, of each epoch with a history that is known to have a
    /// topic which matches. With `>`, it need have none.
    pub fn histories_with(&self, pattern: &str) -> impl Iterator<Item = (&str, bool)> {
        let has_it = move |it: &&RemoteEpoch| {
            pattern == crate::Loss::UNNAMED || it.directory().names_matching(pattern).next().is_some()
        };
        let keepers = self.feeds.iter().flatten().filter(|it| it.discovery.keeps_history);
        let is_owed = |it: &&RemoteEpoch| !it.is_of_no_concern() && self.authority_of(it) != Authority::Refused;
        keepers.filter(has_it).filter(is_owed).map(author_of)
    }

    /// Whether an epoch that is heard, and has not closed, has a topic that it may publish.
    pub fn is_published(&self, topic: &str) -> bool {
        let mut running =
            self.active_feeds().filter(|it| !it.is_over() && !it.liveness.is_silent() && !it.liveness.has_closed());
        running.any(|it| it.directory().names_matching(topic).any(|id| it.directory().is_wanted(id)))
    }

    /// Takes what has been handed over so far, and how far that is for each epoch with a history.
    pub fn note_handover(&mut self, now: Instant, handover: Handover, epochs: impl Iterator<Item = (Epoch, Reading)>) {
        self.desk.handover = Some(handover);
        for (epoch, reading) in epochs {
            if let Some((slot, Some(feed))) = self.slots.get(&epoch).map(|&slot| (slot, &mut self.feeds[slot]))
                && feed.note_reading(now, reading, &self.desk)
            {
                self.timers.set(slot, feed.deadline());
            }
        }
    }

    /// The counters as operators see them.
    pub fn reported_counters(&self) -> SubscriberCounters {
        let mut all = self.desk.counters.clone();
        if let Some(Handover { counters, topics_behind, lag }) = &self.desk.handover {
            (all.messages_delivered, all.bytes_delivered) = (counters.messages_delivered, counters.bytes_delivered);
            (all.loss_notices, all.messages_lost) = (counters.loss_notices, counters.messages_lost);
            (all.behind_notices, all.topics_behind) = (counters.behind_notices, *topics_behind as u64);
            all.lag_ms = all.lag_ms.max(lag.unwrap_or_default().as_millis() as u64);
        }
        all
    }

    fn authority_of(&self, epoch: &RemoteEpoch) -> Authority {
        let Some(own) = epoch.entitlement() else { return Authority::Whole };
        let namesakes = self.feeds.iter().flatten().filter(|it| it.contact.has_token());
        let mut theirs = namesakes.filter(|it| author_of(it) == author_of(epoch)).filter_map(|it| it.entitlement());
        let falls_short = own.lacks_a_right_of_its_name || theirs.any(|it| !own.includes(it));
        let has_none = || epoch.directory().wanted_count() == 0 && !epoch.has_taken_any(&self.desk);
        if !own.has_any || ((falls_short || epoch.admission.offends) && !own.is_listed && has_none()) {
            Authority::Refused
        } else if falls_short {
            Authority::Partial
        } else {
            Authority::Whole
        }
    }
}

fn author_of(epoch: &RemoteEpoch) -> (&str, bool) {
    let name = epoch.source().publisher;
    (epoch.discovery.run.and(member::feed_of(name)).unwrap_or(name), epoch.discovery.run.is_some())
}
