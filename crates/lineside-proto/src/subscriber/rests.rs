//! Tracks the epochs that reviews leave out for a while, because their traffic is light and nothing of theirs is missing.
//!
//! A desk of many publishers usually has a hole in one of them, or a heartbeat overdue. Only that one is then reviewed at
//! every step. All other rests end together, in a *whole* review, which also does the work that spans all epochs.

use std::time::Duration;

use super::presence::Listened;
use crate::Instant;
use crate::time::ms;
use crate::tuning::STEP;

/// How much later than the usual step a resting epoch is reviewed, at most. One that skips beats adds its extra interval.
const LONGEST_REST: Duration = ms(70);

#[derive(Debug, Default, Clone, Copy)]
struct Rest {
    /// Present while it rests: when its next heartbeat will be overdue.
    until: Option<Instant>,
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
    /// The time that has passed since the last whole review, and the part of it in which the desk read all that came.
    since_whole_review: (Duration, Duration),
}

impl Rests {
    #[inline]
    pub fn has(&self, slot: usize) -> bool {
        self.by_slot.get(slot).is_some_and(|it| it.until.is_some())
    }

    pub fn count(&self) -> usize {
        self.count
    }

    /// When all rests end.
    pub fn ends_at(&self) -> Instant {
        self.ends_at
    }

    /// When the first ends, unless a heartbeat renews it.
    pub fn first_ends_at(&self) -> Instant {
        self.by_slot.iter().filter_map(|it| it.until).fold(self.ends_at, Instant::min)
    }

    /// The epoch has just been reviewed, and need not be again before `until`.
    pub fn begin(&mut self, now: Instant, slot: usize, until: Instant, extra_interval: Duration) {
        let ends_at = now + STEP + LONGEST_REST + extra_interval;
        self.ends_at = if self.count == 0 { ends_at } else { self.ends_at.min(ends_at) };
        self.by_slot.resize(self.by_slot.len().max(slot + 1), Rest::default());
        self.count += usize::from(self.by_slot[slot].until.replace(until).is_none());
    }

    /// For an epoch that rests, and has had a heartbeat.
    pub fn renew(&mut self, slot: usize, until: Instant) {
        self.by_slot[slot].until.iter_mut().for_each(|it| *it = until);
    }

    /// The next review takes the epoch in.
    pub fn end(&mut self, slot: usize) {
        self.count -= usize::from(self.by_slot.get_mut(slot).is_some_and(|it| it.until.take().is_some()));
    }

    pub fn end_all(&mut self) {
        self.by_slot.iter_mut().for_each(|it| it.until = None);
        self.count = 0;
    }

    /// Ends the rests that cannot last until the review after this one.
    pub fn begin_review(&mut self, now: Instant, elapsed: Duration, read: Listened) {
        self.since_whole_review = (self.since_whole_review.0 + elapsed, self.since_whole_review.1 + read.length);
        for rest in &mut self.by_slot {
            self.count -= usize::from(rest.until.take_if(|until| now + STEP > self.ends_at.min(*until)).is_some());
        }
    }

    /// This review is a whole one. Returns the times since the last.
    pub fn begin_whole_review(&mut self, read: Listened) -> (Duration, Listened) {
        let (elapsed, length) = std::mem::take(&mut self.since_whole_review);
        (elapsed, Listened { length, ..read })
    }

    /// Turns the times since the desk's last review into those since this epoch's. Gives `None` while it rests.
    pub fn since_review_of(&mut self, slot: usize, listened: Duration, read: Listened) -> Option<(Duration, Listened)> {
        let Some(rest) = self.by_slot.get_mut(slot) else { return Some((listened, read)) };
        (rest.listened, rest.read) = (rest.listened + listened, rest.read + read.length);
        let rest = rest.until.is_none().then(|| std::mem::take(rest))?;
        Some((rest.listened, Listened { length: rest.read, ..read }))
    }
}
