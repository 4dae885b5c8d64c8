//! How many events to lend at once. No notice can reach an application in the middle of a batch, so batches must be short.

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::Duration;

use lineside_proto::Instant;

/// About how long the application should take over a batch.
pub(crate) const BATCH_TIME: Duration = Duration::from_millis(10);

/// An application that suddenly takes a millisecond for each has finished these before any is too old.
const MOST_EVENTS: usize = 256;

/// Until the application's speed is known.
const FIRST_EVENTS: usize = 16;

pub(crate) struct Portion {
    events: usize,
    lent_at: Instant,
}

impl Portion {
    pub(crate) fn new() -> Self {
        Self { events: FIRST_EVENTS, lent_at: Instant::default() }
    }

    /// About how many the application takes in [`BATCH_TIME`].
    pub(crate) fn events(&self) -> usize {
        self.events
    }

    /// The most that a batch may have.
    pub(crate) fn lend(&mut self, now: Instant) -> usize {
        self.lent_at = now;
        self.events
    }

    /// Whether the application has had its batch for much longer than was meant.
    pub(crate) fn is_overdue(&self, now: Instant) -> bool {
        now > self.lent_at + BATCH_TIME * 2
    }

    /// The application is back for more, after so many messages. Notices are quickly dealt with, so they show nothing
    /// of its speed, and one quick batch shows little.
    pub(crate) fn note_return(&mut self, now: Instant, messages: usize) {
        if messages > 0 {
            let affordable = BATCH_TIME.div_duration_f32(now - self.lent_at) * messages as f32;
            self.events = (affordable as usize).clamp(1, MOST_EVENTS.min(2 * self.events));
        }
    }
}

/// How far the application has read in what it was lent. It is atomic so that a batch can go to another thread.
#[derive(Default)]
pub(crate) struct Taken(AtomicUsize);

impl Taken {
    #[inline]
    pub(crate) fn reach(&self, count: usize) {
        self.0.store(self.0.load(Relaxed).max(count), Relaxed);
    }

    /// Counts these items as they are read, after so many others.
    pub(crate) fn counting<I: ExactSizeIterator>(
        &self,
        before: usize,
        items: I,
    ) -> impl ExactSizeIterator<Item = I::Item> {
        items.enumerate().map(move |(index, item)| {
            self.reach(before + index + 1);
            item
        })
    }

    pub(crate) fn count(&self) -> usize {
        self.0.load(Relaxed)
    }

    /// How many to discard, now that the application is back. One that reads none polls only to keep the bus going.
    pub(crate) fn of(&self, lent: usize) -> usize {
        match self.count() {
            0 => lent,
            read => read,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn it_shrinks_at_once_and_grows_by_doubling() {
        let (mut portion, mut now) = (Portion::new(), Instant::default());
        let sizes = [1, 1, 1, 1, 1, 20_000, 1, 1].map(|micros_each| {
            let size = portion.lend(now);
            now += Duration::from_micros(micros_each) * size as u32;
            portion.note_return(now, size);
            size
        });
        assert_eq!(sizes, [16, 32, 64, 128, 256, 256, 1, 2]);
    }
}
