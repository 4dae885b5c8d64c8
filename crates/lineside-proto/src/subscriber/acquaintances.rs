//! Who is on the bus and where, for a layer that reads publishers' histories.

use std::net::{Ipv4Addr, SocketAddrV4};

use lineside_merge::Position;

use super::parts::Subscriber;
use super::state_source::StateSource;
use crate::Source;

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
    /// A time by which it had certainly begun.
    pub born_by: crate::Instant,
    /// Whether it ought to answer now: it has neither fallen silent nor left.
    pub is_heard: bool,
    /// Whether its scope and the list of publishers let it have a topic that is subscribed to.
    pub is_of_concern: bool,
    /// For a member: the run and the number up to which all that is wanted of its feed is among the events so far.
    pub feed_told_through: Option<(u64, u64)>,
}

impl Subscriber {
    /// Says that the caller reads the histories of the publishers that keep one. Rewinds then leave those out, but for the
    /// members of feeds. Call it first.
    pub fn leave_past_to_histories(&mut self) {
        self.desk.reads_histories = true;
    }

    /// Every epoch in its table, living or not.
    pub fn acquaintances(&self, now: crate::Instant) -> impl Iterator<Item = Acquaintance<'_>> {
        let epochs = self.feeds.iter().enumerate().filter_map(|(slot, it)| Some((slot, it.as_ref()?)));
        epochs.map(move |(slot, it)| Acquaintance {
            source: it.source(),
            run: it.discovery.run,
            keeps_history: it.discovery.keeps_history,
            addresses: it.contact.answered_from.map(|address| it.contact.heard_from(address)),
            hosts: StateSource(it, &self.desk.inbox).hosts(),
            born_by: it.contact.born_by(),
            is_heard: !it.liveness.is_silent() && it.should_be_heard(now),
            is_of_concern: !it.is_of_no_concern(),
            feed_told_through: (self.desk.merger.member(slot))
                .and_then(|_| self.desk.merger.feed_named(crate::member::feed_of(it.source().publisher)?))
                .and_then(|feed| feed.merge.lowest_position())
                .filter(|it| it.number < Position::END)
                .map(|it| (it.run, it.number)),
        })
    }
}
