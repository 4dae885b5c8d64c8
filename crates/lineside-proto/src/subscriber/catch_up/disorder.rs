//! How far one publisher's packets overtake each other. Queues keep their order, so that much delay is the path's own.

use std::time::Duration;

use crate::time::Nanos;
use crate::tuning::STANDING_QUEUE;

/// Each may wait in a queue of its own: a switch may put catching up last, and unicast comes through another socket.
#[derive(Debug, Clone, Copy)]
pub enum Channel {
    Lanes,
    Unicast,
    /// They take the lanes' route, so any disorder of their own excuses nothing.
    Shadows,
}

#[derive(Debug, Default)]
pub(super) struct Disorder {
    /// The latest uptime seen on the lanes, and by unicast.
    latest: [Nanos; 2],
    /// The most that a packet was overtaken by since the last review, and how many packets have come.
    most: Nanos,
    packets: u32,
    /// How many of those were overtaken by more than it explains.
    beyond: u32,
    mean: Nanos,
}

/// Fewer say too little of whether the path still reorders.
const FEWEST_PACKETS: u32 = 8;

/// So many in one step are more than stragglers.
const NO_STRAGGLERS: u32 = 2;

/// A packet that is later than this is a straggler from an outage, or a recording.
const LONGEST: Nanos = Nanos::of(Duration::from_millis(400));

impl Disorder {
    #[inline]
    pub fn hear(&mut self, sent_at: Nanos, channel: Channel) {
        let Some(latest) = self.latest.get_mut(channel as usize) else { return };
        *latest = sent_at.max(*latest);
        let late = LONGEST.min(*latest - sent_at);
        (self.most, self.packets) = (self.most.max(late), self.packets.saturating_add(1));
        if late > Nanos::of(STANDING_QUEUE) && late.get() > self.get() {
            self.beyond = self.beyond.saturating_add(1);
        }
    }

    /// The delay that it would explain.
    pub fn get(&self) -> Duration {
        (self.mean * 3 / 2).get()
    }

    /// Ends a step, and says whether reordering has set in or grown, so that the latest gaps and delays were its doing.
    /// One straggler is no sign of that, and is soon forgotten.
    pub fn review(&mut self) -> bool {
        let has_grown = self.beyond >= NO_STRAGGLERS;
        if self.packets >= FEWEST_PACKETS || self.most > self.mean {
            (self.mean, self.packets, self.beyond) = ((self.mean * 3 + std::mem::take(&mut self.most)) / 4, 0, 0);
        }
        has_grown
    }
}
