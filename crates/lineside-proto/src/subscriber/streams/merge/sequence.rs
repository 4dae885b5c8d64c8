//! One topic of a feed that has several members: each number once and in order, from whichever brings it first.
//!
//! The cursor moves only by delivering a number, by naming it in a notice, or by skipping it. Skips are recorded, so a
//! number that turns out to have been owed is named after all, and no notice names one that has been told.

use std::collections::{BTreeMap, VecDeque};
use std::hash::BuildHasher;
use std::ops::Range;
use std::time::Duration;

use rustc_hash::FxBuildHasher;

use crate::wire::Stamp;
use crate::{Cause, Instant, TopicId};

/// A copy that comes more than this many numbers after the first is not compared with it.
const COMPARED: usize = 4096;

/// There is a skip for each time that the topic was taken up again. Older ones are beyond any rewind.
const MOST_SKIPS: usize = 1024;

/// The member's stream that brought something.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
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

/// Numbers that a member has published, and whose copies from it will not come.
#[derive(Debug, Clone, Copy)]
pub struct Lost {
    pub first: u64,
    pub last: u64,
    pub cause: Cause,
}

/// Who brought a number, when that was published, and since when it has been here.
#[derive(Debug, Clone, Copy)]
pub struct Arrival {
    pub carrier: Carrier,
    pub published_at: Instant,
    pub since: Instant,
    /// That of the most patient subscription that is owed it.
    pub max_age: Duration,
}

/// A number that is ahead of its turn.
#[derive(Debug)]
struct Early {
    arrival: Arrival,
    /// Absent if the member's stream has lost it.
    message: Option<(Stamp, Box<[u8]>)>,
}

#[derive(Debug)]
pub struct Sequence {
    next: u64,
    /// Present from a subscription's beginning until its first number: those before that may not be owed.
    resumes_from: Option<Instant>,
    /// Ascending.
    skips: Vec<Range<u64>>,
    /// Some member published the numbers before this while nobody wanted them.
    pub unowed_before: u64,
    /// An earlier epoch has had the numbers before this, and the source may not have begun them again.
    pub told_before: u64,
    early: BTreeMap<u64, Early>,
    held_bytes: usize,
    /// Of the numbers just before `next`. Zero stands for one that was not delivered.
    digests: VecDeque<u32>,
    lost: Option<Lost>,
}

impl Lost {
    pub fn and(self, other: Option<Self>) -> Self {
        let Some(other) = other else { return self };
        Self { first: self.first.min(other.first), ..if other.last > self.last { other } else { self } }
    }
}

impl Default for Sequence {
    fn default() -> Self {
        let (skips, unowed_before, told_before, early, held_bytes, digests, lost) = Default::default();
        Self {
            next: 1,
            resumes_from: Some(Instant::default()),
            skips,
            unowed_before,
            told_before,
            early,
            held_bytes,
            digests,
            lost,
        }
    }
}

impl Sequence {
    #[inline]
    pub fn next(&self) -> u64 {
        self.next
    }

    pub fn has_begun(&self) -> bool {
        self.next > 1
    }

    /// Whether a gap may be of numbers from before the subscription.
    pub fn may_skip(&self) -> bool {
        self.resumes_from.is_some()
    }

    /// The topic is wanted again from this time.
    pub fn resume_from(&mut self, time: Instant) {
        self.resumes_from = Some(time);
    }

    pub fn held_bytes(&self) -> usize {
        self.held_bytes
    }

    /// The first number that waits behind a gap.
    #[inline]
    pub fn first_early(&self) -> Option<(u64, Arrival)> {
        self.early.first_key_value().map(|(&number, it)| (number, it.arrival))
    }

    /// The first number after the cursor that some member has brought or lost.
    pub fn first_known(&self) -> Option<u64> {
        let lost = self.lost.filter(|it| it.last >= self.next).map_or(u64::MAX, |it| it.first);
        Some(self.first_early()?.0.min(lost).max(self.next))
    }

    pub fn holds_any(&self, test: impl Fn(Carrier) -> bool) -> bool {
        self.early.values().any(|it| test(it.arrival.carrier))
    }

    /// Drops what a member has brought ahead of its turn.
    pub fn withdraw(&mut self, carrier: Carrier) {
        self.held_bytes -=
            self.early.extract_if(.., |_, it| it.arrival.carrier == carrier).map(|it| it.1.bytes()).sum::<usize>();
    }

    /// Whether this is what was delivered under its number, if that is remembered.
    #[inline]
    pub fn agrees(&self, number: u64, payload: &[u8]) -> Option<bool> {
        let index = (self.digests.len() as u64).checked_sub(self.next.checked_sub(number)?)?;
        self.digests.get(index as usize).filter(|&&it| it != 0).map(|&it| it == digest(payload))
    }

    /// The last number that was delivered, and its digest.
    pub fn last_delivered(&self) -> Option<(u64, u32)> {
        (0..self.next).rev().zip(self.digests.iter().rev().copied()).find(|it| it.1 != 0)
    }

    /// Later copies are not compared.
    pub fn forget_contents(&mut self) {
        self.digests = VecDeque::new();
    }

    /// Whether nothing need be said of this number if it comes.
    pub fn has_settled(&self, number: u64) -> bool {
        number < self.unowed_before || (number < self.next && self.skip_of(number).is_none())
    }

    /// The skipped numbers from this one on, if it is one.
    #[inline]
    pub fn skip_of(&self, number: u64) -> Option<Range<u64>> {
        let skip = self.skips.iter().rev().take_while(|it| number < it.end).last()?;
        (skip.start <= number).then_some(number..skip.end)
    }

    /// Passes over the numbers before this one without a word.
    pub fn skip_to(&mut self, number: u64, tell: &mut impl FnMut(Carrier, Outcome<'_>)) {
        if self.next < number {
            self.skips.drain(..self.skips.len().saturating_sub(MOST_SKIPS));
            self.skips.push(self.next..number);
            self.pass_to(number);
        }
        self.resumes_from = None;
        self.release(tell);
    }

    /// Drops the numbers that wait behind a gap, and passes over them.
    pub fn skip_all_that_waits(&mut self) {
        if let Some((last, _)) = std::mem::take(&mut self.early).pop_last() {
            (self.held_bytes, self.lost) = (0, None);
            self.skip_to(last + 1, &mut |_, _| {});
        }
    }

    /// Names those of these numbers that were skipped.
    pub fn name_skipped(&mut self, numbers: Range<u64>, carrier: Carrier, tell: &mut impl FnMut(Carrier, Outcome<'_>)) {
        for skip in std::mem::take(&mut self.skips) {
            let named = skip.start.max(numbers.start)..skip.end.min(numbers.end);
            if named.is_empty() {
                self.skips.push(skip);
            } else {
                let last = (named.start >= self.told_before).then_some(named.end - 1);
                tell(carrier, Outcome::Loss { first: named.start, last, cause: Cause::Overtaken });
                self.skips
                    .extend([skip.start..named.start, named.end..skip.end].into_iter().filter(|it| !it.is_empty()));
            }
        }
    }

    /// Takes in a number that has not had its turn.
    #[inline]
    pub fn offer(
        &mut self,
        arrival: Arrival,
        (number, stamp, payload): (u64, Stamp, &[u8]),
        tell: &mut impl FnMut(Carrier, Outcome<'_>),
    ) {
        if self.next == number {
            self.deliver(arrival, (number, stamp, payload), tell);
            self.release(tell);
        } else if self.early.get(&number).is_none_or(|it| it.message.is_none()) {
            self.hold(number, Early { arrival, message: Some((stamp, payload.into())) });
        }
    }

    /// They are named once no other member can bring them.
    pub fn note_lost(&mut self, arrival: Arrival, lost: Lost) {
        if self.next <= lost.last {
            self.lost = Some(lost.and(self.lost.filter(|it| it.last >= self.next)));
            if !self.early.contains_key(&lost.last) {
                self.hold(lost.last, Early { arrival, message: None });
            }
        }
    }

    /// Why the next number has not come, if it never does.
    pub fn cause_of_gap(&self) -> Cause {
        self.lost.filter(|it| it.last >= self.next).map_or(Cause::NoMember, |it| it.cause)
    }

    /// Names the first gap as lost, and delivers what waited behind it.
    pub fn give_up_gap(&mut self, cause: Cause, tell: &mut impl FnMut(Carrier, Outcome<'_>)) {
        let Some((&number, early)) = self.early.first_key_value() else { return };
        let end = number + u64::from(early.message.is_none());
        tell(early.arrival.carrier, Outcome::Loss { first: self.next, last: Some(end - 1), cause });
        self.pass_to(end);
        self.release(tell);
    }

    fn pass_to(&mut self, number: u64) {
        let passed = if self.digests.is_empty() { 0 } else { COMPARED };
        (std::mem::replace(&mut self.next, number)..number).take(passed).for_each(|_| self.remember(0));
    }

    fn hold(&mut self, number: u64, early: Early) {
        self.held_bytes += early.bytes();
        self.held_bytes -= self.early.insert(number, early).map_or(0, |it| it.bytes());
    }

    #[inline]
    fn release(&mut self, tell: &mut impl FnMut(Carrier, Outcome<'_>)) {
        while let Some(entry) = self.early.first_entry()
            && entry.key() + u64::from(entry.get().message.is_none()) <= self.next
        {
            let (number, early) = entry.remove_entry();
            self.held_bytes -= early.bytes();
            if let Some((stamp, payload)) = early.message.filter(|_| number == self.next) {
                self.deliver(early.arrival, (number, stamp, &payload), tell);
            }
        }
    }

    #[inline]
    fn deliver(
        &mut self,
        arrival: Arrival,
        (number, stamp, payload): (u64, Stamp, &[u8]),
        tell: &mut impl FnMut(Carrier, Outcome<'_>),
    ) {
        // An older one was still owed to the subscription before.
        self.resumes_from.take_if(|from| *from <= arrival.published_at);
        self.next = number + 1;
        self.remember(digest(payload));
        tell(arrival.carrier, Outcome::Message { number, stamp, payload });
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
pub fn digest(payload: &[u8]) -> u32 {
    (FxBuildHasher.hash_one(payload) as u32).max(1)
}
