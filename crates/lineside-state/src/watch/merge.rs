//! One picture from the members of a feed: always the whole picture of the member that has got furthest.
//!
//! Each member has a stream that no watch sees, and the feed has one that no publisher feeds. The members' numbers say
//! which of two pictures is later. The keys in which each differs from the feed's are kept, so a handover costs only those.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use compact_str::CompactString;
use indexmap::IndexSet;
use lineside_proto::{Epoch, Instant, SHORTEST_PLEDGE};
use rustc_hash::FxBuildHasher;
use slab::Slab;

use super::dates::Span;
use super::outbox::Outbox;
use super::stream::{Stream, Voucher};
use super::update::{Lapse, Pace};
use super::view::Standing;
use crate::change::Change;

/// A change that comes more than this many after its first copy is not compared with it.
const COMPARED: usize = 1024;

/// A member that joins ahead of the others waits so long for them, so that no change is skipped.
const PATIENCE: Duration = Duration::from_millis(200);

/// Members that differ go on doing so at every change.
const ALARM_INTERVAL: Duration = Duration::from_secs(1);

/// Where the feed's changes go.
pub(super) struct Shown<'a> {
    pub slot: usize,
    pub streams: &'a mut Slab<Stream>,
    pub pace: Pace,
    pub outbox: &'a mut Outbox,
}

#[derive(Debug)]
struct Member {
    slot: usize,
    differs_in: IndexSet<CompactString>,
    /// The number that it had at the last look, if it was in step.
    number: Option<u64>,
    lead: Option<Lead>,
}

/// A member came into step at a number that the feed had not reached, and has made these changes since.
#[derive(Debug)]
struct Lead {
    from: u64,
    since: Instant,
    changes: Vec<(u64, CompactString, Option<Vec<u8>>)>,
}

#[derive(Debug, Default)]
pub(super) struct Merge {
    members: Vec<Member>,
    /// The feed's epoch, and the number of its picture. Without one, any picture is later.
    shown: Option<(Epoch, u64)>,
    advanced_at: Instant,
    /// Of the latest changes, by number.
    digests: VecDeque<(u64, u64)>,
    /// A member's slot, and a number at which it differs from the feed.
    disagreement: Option<(usize, u64)>,
    may_alarm_at: Instant,
    /// The picture may be that of a member which has since been refused, and no other has got as far yet.
    pub is_tainted: bool,
}

impl Merge {
    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// The member's stream has no keys yet.
    pub fn add(&mut self, slot: usize, feed: &Stream) {
        let differs_in = feed.replica.values().keys().cloned().collect();
        self.members.push(Member { slot, differs_in, number: None, lead: None });
    }

    pub fn remove(&mut self, slot: usize) {
        self.members.retain(|it| it.slot != slot);
    }

    /// The source may number its changes from the start again.
    pub fn forget_numbers(&mut self) {
        self.shown = None;
        self.digests.clear();
    }

    /// A member has fallen out of step or into it, or has made this `change`.
    pub fn note(&mut self, now: Instant, slot: usize, change: Option<Change<'_>>, to: &mut Shown<'_>) {
        let Some(index) = self.members.iter().position(|it| it.slot == slot) else { return };
        let mut arrivals = to.streams[slot].arrivals.take().unwrap_or_default();
        let (member, stream) = (&mut self.members[index], &to.streams[slot]);
        let number = stream.is_in_step().then(|| stream.replica.number());
        match (std::mem::replace(&mut member.number, number).and(change), number) {
            (Some(change), Some(number)) => match &mut member.lead {
                Some(lead) => lead.changes.push((number, change.key.into(), change.value.map(<[u8]>::to_vec))),
                None => self.take_change(now, slot, (number, change), to),
            },
            (None, Some(from)) => member.lead = Some(Lead { from, since: now, changes: Vec::new() }),
            (_, None) => {
                member.lead = None;
                if stream.source.is_none() && stream.has_last_state && self.members.iter().all(|it| it.number.is_none())
                {
                    self.forget_numbers();
                    to.streams[to.slot].has_last_state = true;
                }
            }
        }
        arrivals.drain(..).for_each(|(key, _)| self.members[index].compare(&key, to));
        to.streams[slot].arrivals = Some(arrivals);
        let member = &self.members[index];
        if number.is_some() && number == self.number() && !member.differs_in.is_empty() {
            self.disagreement = number.map(|number| (slot, number));
        }
        self.review(now, to);
    }

    /// Shows the latest picture, and says who vouches for it.
    pub fn review(&mut self, now: Instant, to: &mut Shown<'_>) {
        let furthest = self.members.iter().filter_map(|it| it.number).max();
        self.is_tainted &= furthest < self.number();
        if self.is_tainted && furthest.is_some() && now - self.advanced_at >= PATIENCE {
            self.forget_numbers();
        }
        for index in 0..self.members.len() {
            self.end_lead(now, index, to);
        }
        let mut vouchers = std::mem::take(&mut to.streams[to.slot].vouchers);
        vouchers.clear();
        for member in self.members.iter().filter(|it| it.number.is_some()) {
            let stream = &to.streams[member.slot];
            let is_level = member.number >= self.number() || member.differs_in.is_empty();
            let until = if is_level { Instant::NEVER } else { self.advanced_at + SHORTEST_PLEDGE };
            let place = stream.source.zip(stream.replica.version());
            vouchers.extend(place.map(|(source, (_, seq))| Voucher { source, seq: Some(seq), until }));
        }
        let mut causes = self.members.iter().map(|it| to.streams[it.slot].standing);
        let lapse =
            if causes.any(|it| it == Standing::OutOfDate(Lapse::Loss)) { Lapse::Loss } else { Lapse::EpochEnded };
        let feed = &mut to.streams[to.slot];
        feed.standing =
            if vouchers.iter().any(|it| now < it.until) { Standing::InStep } else { Standing::OutOfDate(lapse) };
        feed.has_last_state &= !feed.is_in_step();
        feed.vouchers = vouchers;
    }

    /// Whether a live member that has got just as far has another value for the key.
    pub fn disputes(&self, key: &str, streams: &Slab<Stream>, is_live: impl Fn(&Stream) -> bool) -> bool {
        let mut level = self.members.iter().filter(|it| it.number == self.number());
        level.any(|it| it.differs_in.contains(key) && is_live(&streams[it.slot]))
    }

    /// A member's slot, and a number at which it differs from the feed, if that is worth an alarm.
    pub fn take_disagreement(&mut self, now: Instant) -> Option<(usize, u64)> {
        self.disagreement
            .take()
            .filter(|_| now >= self.may_alarm_at)
            .inspect(|_| self.may_alarm_at = now + ALARM_INTERVAL)
    }

    fn number(&self) -> Option<u64> {
        self.shown.map(|it| it.1)
    }

    /// Takes in a change from a member that the feed had kept up with until then.
    fn take_change(&mut self, now: Instant, slot: usize, (number, change): (u64, Change<'_>), to: &mut Shown<'_>) {
        let Some((epoch, shown)) = self.shown else { return };
        let digest = FxBuildHasher.hash_one((change.key, change.value));
        if number <= shown {
            if self.digests.binary_search_by_key(&number, |it| it.0).is_ok_and(|it| self.digests[it].1 != digest) {
                self.disagreement = Some((slot, number));
            }
            return;
        }
        if self.digests.len() == COMPARED {
            self.digests.pop_front();
        }
        self.digests.push_back((number, digest));
        (self.shown, self.advanced_at) = (Some((epoch, number)), now);
        let index = self.members.iter().position(|it| it.slot == slot).expect("it is a member");
        let Member { number: reached, differs_in, .. } = &self.members[index];
        let is_only_difference = *reached > Some(number) || differs_in.iter().all(|key| key == change.key);
        to.streams[to.slot].has_skipped |= !is_only_difference;
        let Stream { born_at, changed_by: until, .. } = to.streams[slot];
        let date = Span { from: if *reached == Some(number) { until } else { born_at.min(until) }, until };
        to.streams[to.slot].mirror((epoch, number), (change, date), (to.slot, to.pace), to.outbox);
        self.members.iter_mut().for_each(|it| it.compare(change.key, to));
        if !is_only_difference {
            self.disagreement = Some((slot, number));
            self.adopt(now, index, to);
        }
    }

    /// Takes the changes of a member that joined ahead once the feed has reached them, or else goes straight to its picture.
    fn end_lead(&mut self, now: Instant, index: usize, to: &mut Shown<'_>) {
        let (shown, member) = (self.number(), &self.members[index]);
        if member.number.is_none() || (member.lead.is_none() && shown.is_some()) {
            return;
        }
        let may_be_reached = self.members.iter().any(|it| it.number.is_some() && it.lead.is_none());
        let member = &mut self.members[index];
        if let Some(lead) = member.lead.take_if(|it| Some(it.from) <= shown) {
            let slot = member.slot;
            for (number, key, value) in lead.changes {
                self.take_change(now, slot, (number, Change { key: &key, value: value.as_deref() }), to);
            }
        } else if shown.is_none()
            || !may_be_reached
            || member
                .lead
                .as_ref()
                .is_some_and(|it| now - it.since >= PATIENCE || (it.changes.is_empty() && member.differs_in.is_empty()))
        {
            member.lead = None;
            self.adopt(now, index, to);
        }
    }

    /// Goes to a member's picture in one step.
    fn adopt(&mut self, now: Instant, index: usize, to: &mut Shown<'_>) {
        let Member { slot, differs_in, number, .. } = &mut self.members[index];
        let (slot, mut keys) = (*slot, std::mem::take(differs_in));
        let Some(((epoch, _), number)) = self.shown.or(to.streams[slot].replica.version()).zip(*number) else { return };
        let is_ahead = Some(number) > self.number();
        (self.shown, self.advanced_at) = (Some((epoch, number)), now);
        let (member, feed) = to.streams.get2_mut(slot, to.slot).expect("both are in the table");
        if is_ahead && feed.arrivals.is_some() {
            let (puts, shown) = (member.replica.values().iter(), feed.replica.values());
            let repeats = puts.filter(|&(key, put)| shown.get(key).is_some_and(|it| put.repeats(it)));
            keys.extend(repeats.map(|(key, _)| key.clone()));
        }
        feed.has_skipped |= !keys.is_empty() || feed.replica.version().is_some_and(|it| it.0 != epoch);
        for key in keys {
            let (member, feed) = to.streams.get2_mut(slot, to.slot).expect("both are in the table");
            let date = member.replica.values().get(&key).map_or(member.date_of_deletes(), |it| it.date.blurred());
            feed.mirror(
                (epoch, number),
                (Change { key: &key, value: member.value(&key) }, date),
                (to.slot, to.pace),
                to.outbox,
            );
            self.members.iter_mut().for_each(|it| it.compare(&key, to));
        }
        to.streams[to.slot].replica.set_version((epoch, number));
    }
}

impl Member {
    fn compare(&mut self, key: &str, to: &Shown<'_>) {
        if to.streams[self.slot].value(key) == to.streams[to.slot].value(key) {
            self.differs_in.swap_remove(key);
        } else if !self.differs_in.contains(key) {
            self.differs_in.insert(key.into());
        }
    }
}
