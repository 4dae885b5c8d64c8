//! Makes one publisher of the members of a feed, between their streams and the inbox.
//!
//! Every member is always followed, and none is preferred. A `group` is one feed. Each of its `topic`s knows how far every
//! `member` has got, and puts their numbers in one `sequence`. Changes to keyed state pass by, for a watcher to merge.
//! A topic's `retirement` is told once, as its messages are.

mod group;
mod member;
mod retirement;
mod sequence;
mod topic;

use std::ops::Range;
use std::time::Duration;

use self::group::Group;
pub use self::group::{MemberLoss, Output};
pub use self::member::Vitals;
use self::member::{Member, Members};
pub use self::sequence::Carrier;
use crate::subscriber::presence::Directory;
use crate::wire::{Record, Stamp};
use crate::{Instant, Source};

#[derive(Debug, Default)]
pub struct Merger {
    groups: Vec<Group>,
    members: Members,
}

impl Merger {
    #[inline]
    pub fn has(&self, slot: usize) -> bool {
        self.members.get(slot).is_some()
    }

    pub fn is_empty(&self) -> bool {
        self.groups.is_empty()
    }

    /// The epoch in this slot says that it is a member.
    pub fn join(&mut self, now: Instant, slot: usize, source: Source<'_>, born_at: Instant) {
        let Some(feed) = crate::member::feed_of(source.publisher).filter(|_| !self.has(slot)) else { return };
        let group = self.groups.iter().position(|it| it.name == feed).unwrap_or_else(|| {
            self.groups.push(Group::new(now, feed));
            self.groups.len() - 1
        });
        self.groups[group].slots.push(slot);
        self.members.insert(slot, Member::new(group, source, born_at));
    }

    /// Frees a slot, unless messages that it brought wait behind a gap. Says whether it is free.
    pub fn release(&mut self, slot: usize) -> bool {
        let Some(index) = self.members.get(slot).map(|it| it.group) else { return true };
        if !self.groups[index].release(slot) {
            return false;
        }
        self.members.remove(slot);
        if self.groups[index].slots.is_empty() {
            self.groups.swap_remove(index);
            let moved = self.groups.get(index).into_iter().flat_map(|it| &it.slots);
            moved.for_each(|&slot| self.members[slot].group = index);
        }
        true
    }

    /// Whether a publisher of this name would belong to a feed that another member keeps up.
    pub fn stands_in_for(&self, publisher: &str) -> bool {
        let feed = crate::member::feed_of(publisher);
        let slots = self.groups.iter().filter(|it| Some(it.name.as_str()) == feed).flat_map(|it| &it.slots);
        slots.map(|&slot| &self.members[slot]).any(|it| it.name != publisher && it.vitals.is_live)
    }

    /// Takes in the next message of a member's plain stream.
    #[inline]
    pub fn message(&mut self, slot: usize, message: (&Record<'_>, &[u8]), names: &Directory, out: &mut Output<'_>) {
        let (group, carrier) = (&mut self.groups[self.members[slot].group], Carrier { slot, topic: message.0.topic });
        if let Some(topic) = group.find(carrier, names, &mut self.members) {
            group.message((topic, carrier), message, &mut self.members, out);
        }
    }

    /// The first message of a member's plain stream, up to this one, whose number may not have had its turn.
    pub fn first_needed(&self, slot: usize, record: &Record<'_>) -> Option<u64> {
        let member = &self.members[slot];
        self.groups[member.group].topics.get(*member.topics.get(&record.topic)?)?.first_needed(slot, record)
    }

    /// Takes in a loss on a member's plain stream.
    pub fn loss(&mut self, carrier: Carrier, loss: MemberLoss, names: &Directory, out: &mut Output<'_>) {
        let group = &mut self.groups[self.members[carrier.slot].group];
        if let Some(topic) = group.find(carrier, names, &mut self.members) {
            group.loss((topic, carrier), loss, &self.members, out);
        }
    }

    /// Takes in the end of a member's plain topic.
    pub fn retire(&mut self, carrier: Carrier, stamp: Stamp, names: &Directory, out: &mut Output<'_>) {
        let group = &mut self.groups[self.members[carrier.slot].group];
        if let Some(topic) = group.find(carrier, names, &mut self.members) {
            group.retire((topic, carrier), stamp, &self.members, out);
        }
    }

    /// The member has forgotten the topic, and no later event may mention it.
    pub fn forget(&mut self, carrier: Carrier, out: &mut Output<'_>) {
        if let Some(topic) = self.members[carrier.slot].topics.remove(&carrier.topic) {
            self.groups[self.members[carrier.slot].group].forget((topic, carrier), &self.members, out);
        }
    }

    /// In this time a member may have had topics that it has since forgotten.
    pub fn note_unseen(&mut self, slot: usize, time: Range<Instant>) {
        (self.members[slot].unseen, self.members[slot].is_unseen_in_doubt) = (Some(time), true);
    }

    /// These topics were not wanted, and now are.
    pub fn start_anew(&mut self, is_new: impl Fn(&str) -> bool) {
        self.groups.iter_mut().for_each(|group| group.start_anew(&is_new));
    }

    /// A survey shows it every member, then [the lag](Self::note_lag) of each wanted topic, and ends in a review.
    pub fn note_vitals(&mut self, slot: usize, vitals: Vitals) {
        let member = &mut self.members[slot];
        (member.vitals, member.is_retired) = (vitals, member.is_retired && vitals.is_gone);
    }

    pub fn note_lag(&mut self, carrier: Carrier, lag: Duration, max_age: Duration, names: &Directory) {
        let group = &mut self.groups[self.members[carrier.slot].group];
        if let Some(topic) = group.find(carrier, names, &mut self.members) {
            group.note_lag(topic, carrier, lag, max_age);
        }
    }

    pub fn review(&mut self, now: Instant, out: &mut Output<'_>) {
        self.groups.iter_mut().for_each(|group| group.review(now, &mut self.members, out));
    }

    /// The lag of each wanted topic of each feed, and of `>`.
    pub fn lags(&self, now: Instant) -> impl Iterator<Item = (&str, Duration)> {
        self.groups.iter().flat_map(move |group| group.lags(now))
    }
}
