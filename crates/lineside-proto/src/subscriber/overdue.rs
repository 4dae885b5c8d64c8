//! Which holes have waited long enough for a lane to fill them, and so must be fetched.
//!
//! No hole is timed. Now and then each stream's known end is marked, and whatever is before the last mark but one is overdue.

use std::time::Duration;

use super::stream::Stream;
use crate::time::ms;
use crate::{Instant, Position};

/// With a few round trips added, how long lanes get to fill a hole. Some get up to twice as long.
const PATIENCE: Duration = ms(10);

/// A desk that is starting up, a slow application or a full queue makes round trips look long, even for a while
/// afterwards. And twice this is as long as a lane remembers.
const LONGEST_PATIENCE: Duration = ms(50);

#[derive(Debug, Default)]
pub(super) struct Overdue {
    /// For each stream, how far it was known to go at the last mark, and at the one before.
    latest: Vec<Position>,
    earlier: Vec<Position>,
    marked_at: Instant,
    patience: Duration,
    gave_up_at: Instant,
}

impl Overdue {
    /// When more may become overdue.
    pub fn deadline(&self) -> Instant {
        self.marked_at + self.patience
    }

    pub fn review(&mut self, now: Instant, streams: &[Stream], round_trip: Duration) {
        self.patience = (PATIENCE + round_trip * 4).min(LONGEST_PATIENCE);
        if now >= self.deadline() {
            self.mark(now, streams);
        }
    }

    /// Makes every hole overdue, and says whether it did. A desk whose lanes keep giving up still waits.
    pub fn give_up_on_lanes(&mut self, now: Instant, streams: &[Stream]) -> bool {
        let is_allowed = now >= self.gave_up_at + PATIENCE;
        if is_allowed {
            self.gave_up_at = now;
            self.mark(now, streams);
            self.lose_patience();
        }
        is_allowed
    }

    /// A fetch has gone unanswered, so the one after the next may be a long way off. Nothing should wait for that.
    pub fn lose_patience(&mut self) {
        self.earlier.clone_from(&self.latest);
    }

    /// The stream's holes before this are overdue.
    pub fn until(&self, index: usize, stream: &Stream) -> Position {
        self.earlier.get(index).map_or(stream.dropped_until(), |&mark| mark.max(stream.dropped_until()))
    }

    pub fn any(&self, streams: &[Stream]) -> bool {
        streams.iter().enumerate().any(|(index, stream)| stream.has_hole() && stream.next() < self.until(index, stream))
    }

    fn mark(&mut self, now: Instant, streams: &[Stream]) {
        std::mem::swap(&mut self.earlier, &mut self.latest);
        self.latest.clear();
        self.latest.extend(streams.iter().map(Stream::due));
        self.marked_at = now;
    }
}
