//! Tracks the epochs that reviews leave out for a while, because their traffic is light and nothing of theirs is missing.
//!
//! A desk of many publishers usually has a hole in one of them. Only that one is then reviewed at every step. All rests
//! end together, so a desk whose epochs all rest wakes once for them.

use std::time::Duration;

use super::presence::Listened;
use crate::Instant;
use crate::time::ms;
use crate::tuning::STEP;

/// How much later than the usual step a resting epoch is reviewed, at most.
const LONGEST_REST: Duration = ms(70);

#[derive(Debug, Default, Clone, Copy)]
struct Rest {
    is_resting: bool,
    /// The time that the desk has run, and has read all that came, in the reviews that left the epoch out.
    listened: Duration,
    read: Duration,
}

#[derive(Debug, Default)]
pub(super) struct Rests {
    /// Kept apart from the epochs, so that passing over one touches none of its memory.
    by_slot: Vec<Rest>,
    count: usize,
    ends_at: Instant,
}

impl Rests {
    #[inline]
    pub fn has(&self, slot: usize) -> bool {
        self.by_slot.get(slot).is_some_and(|it| it.is_resting)
    }

    pub fn count(&self) -> usize {
        self.count
    }

    pub fn ends_at(&self) -> Instant {
        self.ends_at
    }

    /// The epoch has just been reviewed, and need not be again before `until`.
    pub fn begin(&mut self, now: Instant, slot: usize, until: Instant) {
        if self.count == 0 {
            self.ends_at = now + STEP + LONGEST_REST;
        }
        self.by_slot.resize(self.by_slot.len().max(slot + 1), Rest::default());
        self.count += usize::from(!std::mem::replace(&mut self.by_slot[slot].is_resting, true));
        self.ends_at = self.ends_at.min(until);
    }

    /// The next review takes the epoch in.
    pub fn end(&mut self, slot: usize) {
        if self.has(slot) {
            self.by_slot[slot].is_resting = false;
            self.count -= 1;
        }
    }

    pub fn end_all(&mut self) {
        self.by_slot.iter_mut().for_each(|it| it.is_resting = false);
        self.count = 0;
    }

    /// Ends the rests unless they can last until the review after this one.
    pub fn begin_review(&mut self, now: Instant) {
        if now + STEP > self.ends_at {
            self.end_all();
        }
    }

    /// Turns the times since the desk's last review into those since this epoch's. Gives `None` while it rests.
    pub fn since_review_of(&mut self, slot: usize, listened: Duration, read: Listened) -> Option<(Duration, Listened)> {
        let Some(rest) = self.by_slot.get_mut(slot) else { return Some((listened, read)) };
        (rest.listened, rest.read) = (rest.listened + listened, rest.read + read.length);
        let rest = (!rest.is_resting).then(|| std::mem::take(rest))?;
        Some((rest.listened, Listened { length: rest.read, ..read }))
    }
}
