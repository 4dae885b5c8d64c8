//! Which holes have waited long enough for a lane to fill them, and so must be fetched.
//!
//! No hole is timed. Now and then each stream's known end is marked, and whatever is before the last mark but one is overdue.

use std::time::Duration;

use crate::settings::HEARTBEAT_INTERVAL;
use crate::subscriber::streams::{Stream, Streams};
use crate::tuning::LANES_FIRST;
use crate::{Instant, Position, StreamId};

const MANY_STREAMS: usize = 2048;

#[derive(Debug, Default)]
pub(super) struct Overdue {
    /// For each stream that was awake, how far it was known to go at the last mark, and at the one before.
    latest: Vec<(StreamId, Position)>,
    earlier: Vec<(StreamId, Position)>,
    marked_at: Instant,
    patience: Duration,
    gave_up_at: Instant,
}

impl Overdue {
    /// When more may become overdue.
    pub fn deadline(&self) -> Instant {
        self.marked_at + self.patience.max(self.rest())
    }

    /// Lanes get `patience` to fill a hole, and for some up to twice as long.
    pub fn review(&mut self, now: Instant, streams: &Streams, patience: Duration) {
        // What a lane has given up on comes to light stream by stream, and by the next heartbeat at the latest.
        self.patience = if now < self.gave_up_at + HEARTBEAT_INTERVAL + LANES_FIRST { patience / 4 } else { patience };
        if now >= self.deadline() {
            self.mark(now, streams);
        }
    }

    /// Makes every hole overdue, and says whether it did. A desk whose lanes keep giving up still waits.
    pub fn give_up_on_lanes(&mut self, now: Instant, streams: &Streams) -> bool {
        let is_allowed = now >= self.gave_up_at + LANES_FIRST.max(self.rest());
        if is_allowed {
            self.gave_up_at = now;
            self.mark(now, streams);
            self.earlier.clone_from(&self.latest);
        }
        is_allowed
    }

    /// The stream's holes before this are overdue.
    pub fn until(&self, id: StreamId, stream: &Stream) -> Position {
        let place = self.earlier.binary_search_by_key(&id, |mark| mark.0);
        place.map_or(stream.dropped_until(), |place| self.earlier[place].1.max(stream.dropped_until()))
    }

    /// A mark goes through every stream that is awake, and must not fill the core when very many are.
    fn rest(&self) -> Duration {
        Duration::from_micros(self.latest.len().saturating_sub(MANY_STREAMS) as u64)
    }

    fn mark(&mut self, now: Instant, streams: &Streams) {
        std::mem::swap(&mut self.earlier, &mut self.latest);
        self.latest.clear();
        self.latest.extend(streams.awake().map(|(id, stream)| (id, stream.due())));
        self.marked_at = now;
    }
}
