//! One picture from the members of a feed: always the whole picture of the member that has got furthest.
//!
//! Each member has a stream that no watch sees, and the feed has one that no publisher feeds. The members' numbers say
//! which of two pictures is later. The keys in which each differs from the feed's are kept, so a handover costs only those.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use compact_str::CompactString;
use indexmap::IndexSet;
use lineside_proto::member::SKEW;
use lineside_proto::{Epoch, Instant};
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

/// How far a member's word goes, as of the last review.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Credit {
    pub is_live: bool,
    /// Its picture is as of this time, unless it has hung within its pledge.
    pub read_until: Instant,
    /// The same for certain.
    pub level_until: Instant,
    /// A member for which this is higher may have begun its numbers again.
    pub numbering: u32,
    /// It had the topic before it was complete. If that had no keys, nothing says which number it is at.
    pub was_loaded: bool,
}

#[derive(Debug)]
struct Member {
    slot: usize,
    differs_in: IndexSet<CompactString>,
    /// The number that it had at the last look, if it was in step.
    number: Option<u64>,
    lead: Option<Lead>,
    credit: Credit,
    /// Its last picture or change was one of the feed's, so a lower number of its own is an earlier state of the same source.
    is_linked: bool,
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
    /// The life of the name that its members have.
    pub life: u64,
    /// Since when that has been over, while a member may yet bring its last changes.
    over_since: Option<Instant>,
    members: Vec<Member>,
    /// The feed's epoch, and the number of its picture. Without one, any picture is later.
    shown: Option<(Epoch, u64)>,
    numbering: u32,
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
    pub fn new(life: u64) -> Self {
        Self { life, ..Self::default() }
    }

    pub fn is_empty(&self) -> bool {
        self.members.is_empty()
    }

    /// The member's stream has no keys yet.
    pub fn add(&mut self, slot: usize, feed: &Stream) {
        let differs_in = feed.replica.values().keys().cloned().collect();
        self.members.push(Member {
            slot,
            differs_in,
            number: None,
            lead: None,
            credit: Credit::default(),
            is_linked: false,
        });
    }

    pub fn slots(&self) -> Vec<usize> {
        self.members.iter().map(|it| it.slot).collect()
    }

    pub fn credit_mut(&mut self, slot: usize) -> Option<&mut Credit> {
        self.members.iter_mut().find(|it| it.slot == slot).map(|it| &mut it.credit)
    }

    /// A member has retired the topic. Goes to its last picture unless another may bring the changes one by one, and says
    /// whether the feed has that picture.
    pub fn finish_with(&mut self, now: Instant, slot: usize, to: &mut Shown<'_>) -> bool {
        let Some(index) = self.members.iter().position(|it| it.slot == slot && it.number.is_some()) else {
            return false;
        };
        if self.members[index].lead.is_some() && !self.can_go_on() {
            self.adopt(now, index, to);
            self.review(now, to);
        }
        self.members[index].lead.is_none() && self.members[index].is_linked
    }

    /// For a life that has ended: whether to wait for a member's last changes.
    pub fn awaits_last_changes(&mut self, now: Instant) -> bool {
        self.can_go_on() && now - *self.over_since.get_or_insert(now) < PATIENCE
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
                Some(lead) => {
                    lead.since = if lead.changes.is_empty() && member.differs_in.is_empty() { now } else { lead.since };
                    lead.changes.push((number, change.key.into(), change.value.map(<[u8]>::to_vec)));
                }
                None if member.credit.numbering < self.numbering => {}
                None => self.take_change(now, slot, (number, change), to),
            },
            (None, Some(from)) => member.lead = Some(Lead { from, since: now, changes: Vec::new() }),
            (_, None) => {
                member.lead = None;
                if stream.source.is_none() && stream.has_last_state && self.members.iter().all(|it| it.number.is_none())
                {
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
            self.begin_again(now, index, to);
            self.end_lead(now, index, to);
            let (shown, member) = (self.number(), &mut self.members[index]);
            member.is_linked = member.number.is_some()
                && (member.is_linked || (member.number >= shown && member.differs_in.is_empty()));
        }
        let mut vouchers = std::mem::take(&mut to.streams[to.slot].vouchers);
        vouchers.clear();
        for member in self.counted() {
            // One that is ahead shows that the picture is old.
            let until = if member.differs_in.is_empty() {
                Instant::NEVER
            } else if member.number < self.number() && member.is_linked {
                self.advanced_at + SKEW
            } else {
                continue;
            };
            to.streams[to.slot].true_until = to.streams[to.slot].true_until.max(member.credit.read_until.min(until));
            let stream = &to.streams[member.slot];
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

    /// The members that are in step, but for those of an earlier numbering.
    fn counted(&self) -> impl Iterator<Item = &Member> {
        self.members.iter().filter(|it| it.number.is_some() && it.credit.numbering >= self.numbering)
    }

    /// Whether a live member's next change would follow on from the picture.
    fn can_go_on(&self) -> bool {
        self.counted().any(|it| it.credit.is_live && it.lead.is_none())
    }

    fn note_advance(&mut self, now: Instant, index: usize, version: (Epoch, u64)) {
        (self.shown, self.advanced_at, self.numbering) = (Some(version), now, self.members[index].credit.numbering);
    }

    /// Takes the picture of a live member whose number is no higher, and yet does not show that it is earlier.
    fn begin_again(&mut self, now: Instant, index: usize, to: &mut Shown<'_>) {
        let Member { number: number @ Some(_), credit: credit @ Credit { is_live: true, .. }, .. } =
            self.members[index]
        else {
            return;
        };
        let differs = !self.members[index].differs_in.is_empty();
        if number > self.number() || (number == self.number() && !differs) {
            return self.numbering = self.numbering.max(credit.numbering);
        }
        let has_it =
            |it: &Member| it.number > self.number() || (it.number == self.number() && it.differs_in.is_empty());
        let is_kept_up = self.members.iter().any(|it| it.credit.is_live && has_it(it));
        if is_kept_up || credit.level_until <= self.advanced_at + SKEW {
            return;
        }
        if credit.numbering > self.numbering {
            self.forget_numbers();
            self.adopt(now, index, to);
        } else if differs && (number == self.number() || (number == Some(0) && credit.was_loaded)) {
            self.adopt(now, index, to);
        }
    }

    /// Takes in a change from a member that the feed had kept up with until then.
    fn take_change(&mut self, now: Instant, slot: usize, (number, change): (u64, Change<'_>), to: &mut Shown<'_>) {
        let Some((epoch, shown)) = self.shown else { return };
        let digest = FxBuildHasher.hash_one((change.key, change.value));
        let index = self.members.iter().position(|it| it.slot == slot).expect("it is a member");
        if number <= shown {
            let agrees = self.digests.binary_search_by_key(&number, |it| it.0).map(|it| self.digests[it].1 == digest);
            self.members[index].is_linked = agrees.unwrap_or(self.members[index].is_linked);
            if agrees == Ok(false) {
                self.disagreement = Some((slot, number));
            }
            return;
        }
        if self.digests.len() == COMPARED {
            self.digests.pop_front();
        }
        self.digests.push_back((number, digest));
        self.note_advance(now, index, (epoch, number));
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
        let (shown, can_go_on) = (self.number(), self.can_go_on());
        let level = self.counted().filter(|it| it.lead.is_none() && it.number >= shown);
        let unchanged_until = level.map(|it| it.credit.level_until).max().unwrap_or_default();
        let member = &mut self.members[index];
        let Some(from) = member.number else { return };
        if shown.is_none() {
            return self.adopt(now, index, to);
        } else if member.credit.numbering < self.numbering {
            return member.lead = None;
        } else if member.number > shown && !member.differs_in.is_empty() {
            member.lead.get_or_insert(Lead { from, since: now, changes: Vec::new() });
        }
        let Some(lead) = member.lead.take() else { return };
        let is_same = lead.changes.is_empty() && member.differs_in.is_empty();
        if Some(lead.from) <= shown {
            let slot = member.slot;
            for (number, key, value) in lead.changes {
                self.take_change(now, slot, (number, Change { key: &key, value: value.as_deref() }), to);
            }
        } else if is_same && unchanged_until >= lead.since + SKEW {
            // Numbers need only rise, and another member has shown that no change bore those between.
        } else if !can_go_on || (!is_same && now - lead.since >= PATIENCE) {
            self.adopt(now, index, to);
        } else {
            member.lead = Some(lead);
        }
    }

    /// Goes to a member's picture in one step.
    fn adopt(&mut self, now: Instant, index: usize, to: &mut Shown<'_>) {
        let Member { slot, differs_in, number, lead, .. } = &mut self.members[index];
        let (slot, mut keys, _) = (*slot, std::mem::take(differs_in), lead.take());
        let before = to.streams[to.slot].replica.version();
        let Some(((own, _), number)) = to.streams[slot].replica.version().zip(*number) else { return };
        let new_epoch = Epoch(own.0.wrapping_add(u64::from(before.is_some_and(|it| it.0 == own && it.1 > number))));
        let (epoch, number) = self.shown.map_or((new_epoch, number), |(epoch, shown)| (epoch, number.max(shown)));
        let is_ahead = Some(number) > self.number();
        self.note_advance(now, index, (epoch, number));
        let (member, feed) = to.streams.get2_mut(slot, to.slot).expect("both are in the table");
        if before.is_none_or(|it| it.0 != epoch) {
            // A member's load may be the sum of a fellow's changes.
            feed.began_with_a_sum = member.is_a_sum() || number != member.replica.values().len() as u64;
        }
        if is_ahead && feed.arrivals.is_some() {
            let (puts, shown) = (member.replica.values().iter(), feed.replica.values());
            let repeats = puts.filter(|&(key, put)| shown.get(key).is_some_and(|it| put.repeats(it)));
            keys.extend(repeats.map(|(key, _)| key.clone()));
        }
        feed.has_skipped |= !keys.is_empty() || before.is_some_and(|it| it != (epoch, number));
        for key in keys {
            let (member, feed) = to.streams.get2_mut(slot, to.slot).expect("both are in the table");
            let date = member.replica.values().get(&key).map_or(member.date_of_deletes(), |it| it.date);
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
