//! How many events to lend at once. No notice can reach an application in the middle of a batch, so batches must be short.

use std::time::Duration;

use lineside_proto::Instant;

/// About how long the application should take over a batch.
const BATCH_TIME: Duration = Duration::from_millis(10);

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

    /// The most that a batch may have.
    pub(crate) fn lend(&mut self, now: Instant) -> usize {
        self.lent_at = now;
        self.events
    }

    /// The application is back for more, after a batch of so many.
    pub(crate) fn note_return(&mut self, now: Instant, events: usize) {
        if events > 0 {
            let affordable = BATCH_TIME.div_duration_f32(now - self.lent_at) * events as f32;
            self.events = (affordable as usize).clamp(1, MOST_EVENTS);
        }
    }
}
