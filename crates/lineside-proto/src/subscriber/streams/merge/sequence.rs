//! One topic of a feed that has several members: each number once and in order, from whichever brings it first.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;

use rustc_hash::FxBuildHasher;

use crate::wire::Stamp;
use crate::{Cause, Instant, TopicId};

/// A copy that comes more than this many numbers after the first is not compared with it.
const COMPARED: usize = 4096;

/// The member's stream that brought something.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Carrier {
    pub slot: usize,
    pub topic: TopicId,
}

/// What the application is to be told.
#[derive(Debug, Clone, Copy)]
pub enum Outcome<'a> {
    Message { number: u64, stamp: Stamp, payload: &'a [u8] },
    Loss { first: u64, last: Option<u64>, cause: Cause },
    Retired(Stamp),
}

/// A number that is ahead of its turn.
#[derive(Debug)]
struct Early {
    carrier: Carrier,
    since: Instant,
    /// Absent if the member's stream has lost it.
    message: Option<(Stamp, Box<[u8]>)>,
}

#[derive(Debug, Default)]
pub struct Sequence {
    /// Absent until it is known where the subscription begins.
    next: Option<u64>,
    early: BTreeMap<u64, Early>,
    held_bytes: usize,
    /// Of the numbers just before `next`. Zero stands for one that was lost.
    digests: VecDeque<u32>,
    /// The highest number that a member is known to have published and the desk to have lost, and why.
    lost_through: Option<(u64, Cause)>,
}

impl Sequence {
    pub fn next(&self) -> Option<u64> {
        self.next
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// The first number that waits behind a gap, who brought it, and when.
    pub fn first_early(&self) -> Option<(u64, Carrier, Instant)> {
        self.early.first_key_value().map(|(&number, it)| (number, it.carrier, it.since))
    }

    pub fn holds_any_of(&self, slot: usize) -> bool {
        self.early.values().any(|it| it.carrier.slot == slot)
    }

    /// Whether this is what was delivered under its number, if that is remembered.
    #[inline]
    pub fn agrees(&self, number: u64, payload: &[u8]) -> Option<bool> {
        let index = (self.digests.len() as u64).checked_sub(self.next?.checked_sub(number)?)?;
        self.digests.get(index as usize).filter(|&&it| it != 0).map(|&it| it == digest(payload))
    }

    /// Later copies are not compared.
    pub fn forget_contents(&mut self) {
        self.digests = VecDeque::new();
    }

    /// Nothing before this number is owed, unless it is waiting already.
    pub fn start_at(&mut self, number: u64, tell: &mut impl FnMut(Carrier, Outcome<'_>)) {
        let number = self.first_early().map_or(number, |it| it.0.min(number));
        if self.next.is_none_or(|next| next < number && self.early.is_empty()) {
            self.next = Some(number);
            self.digests.clear();
            self.release(tell);
        }
    }

    /// Takes in a number, unless it has had its turn.
    #[inline]
    pub fn offer(
        &mut self,
        now: Instant,
        carrier: Carrier,
        (number, stamp, payload): (u64, Stamp, &[u8]),
        tell: &mut impl FnMut(Carrier, Outcome<'_>),
    ) {
        if self.next == Some(number) {
            self.deliver(carrier, (number, stamp, payload), tell);
            self.release(tell);
        } else if self.next < Some(number) && self.early.get(&number).is_none_or(|it| it.message.is_none()) {
            self.hold(number, Early { carrier, since: now, message: Some((stamp, payload.into())) });
        }
    }

    /// A member has published as far as this number at least, and its copies will not come.
    pub fn note_lost(&mut self, now: Instant, carrier: Carrier, number: u64, cause: Cause) {
        self.lost_through = self.lost_through.filter(|it| it.0 > number).or(Some((number, cause)));
        if self.next.is_none_or(|next| next <= number) && !self.early.contains_key(&number) {
            self.hold(number, Early { carrier, since: now, message: None });
        }
    }

    /// Why the next number has not come, if it never does.
    pub fn cause_of_gap(&self) -> Cause {
        self.lost_through.filter(|it| Some(it.0) >= self.next).map_or(Cause::NoMember, |it| it.1)
    }

    /// Names the first gap as lost, and delivers what waited behind it.
    pub fn give_up_gap(&mut self, tell: &mut impl FnMut(Carrier, Outcome<'_>)) {
        let Some((&number, early)) = self.early.first_key_value() else { return };
        let (end, cause) = (number + u64::from(early.message.is_none()), self.cause_of_gap());
        if let Some(first) = self.next.replace(end) {
            tell(early.carrier, Outcome::Loss { first, last: Some(end - 1), cause });
            (first..end).take(COMPARED).for_each(|_| self.remember(0));
        }
        self.release(tell);
    }

    fn hold(&mut self, number: u64, early: Early) {
        self.held_bytes += early.bytes();
        self.held_bytes -= self.early.insert(number, early).map_or(0, |it| it.bytes());
    }

    #[inline]
    fn release(&mut self, tell: &mut impl FnMut(Carrier, Outcome<'_>)) {
        while let Some(entry) = self.early.first_entry()
            && Some(entry.key() + u64::from(entry.get().message.is_none())) <= self.next
        {
            let (number, early) = entry.remove_entry();
            self.held_bytes -= early.bytes();
            if let Some((stamp, payload)) = early.message.filter(|_| Some(number) == self.next) {
                self.deliver(early.carrier, (number, stamp, &payload), tell);
            }
        }
    }

    #[inline]
    fn deliver(
        &mut self,
        carrier: Carrier,
        (number, stamp, payload): (u64, Stamp, &[u8]),
        tell: &mut impl FnMut(Carrier, Outcome<'_>),
    ) {
        self.next = Some(number + 1);
        self.remember(digest(payload));
        tell(carrier, Outcome::Message { number, stamp, payload });
    }

    #[inline]
    fn remember(&mut self, digest: u32) {
        if self.digests.len() == COMPARED {
            self.digests.pop_front();
        }
        self.digests.push_back(digest);
    }
}

impl Early {
    fn bytes(&self) -> usize {
        2 * size_of::<Self>() + self.message.as_ref().map_or(0, |it| it.1.len())
    }
}

#[inline]
fn digest(payload: &[u8]) -> u32 {
    (FxBuildHasher.hash_one(payload) as u32).max(1)
}
