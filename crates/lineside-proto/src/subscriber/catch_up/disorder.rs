//! How far one publisher's packets overtake each other. Queues keep their order, so that much delay is the path's own.

use std::time::Duration;

/// Each may wait in a queue of its own: a switch may put catching up last, and unicast comes through another socket.
#[derive(Debug, Clone, Copy)]
pub enum Channel {
    Lanes,
    Shadows,
    Unicast,
}

#[derive(Debug, Default)]
pub(super) struct Disorder {
    /// The latest uptime seen on each channel.
    latest: [Duration; 3],
    /// The most that a packet was overtaken by since the last review, and how many packets have come.
    most: Duration,
    packets: u32,
    mean: Duration,
}

/// Fewer say too little of whether the path still reorders.
const FEWEST_PACKETS: u32 = 8;

/// A packet that is later than this is a straggler from an outage, or a recording.
const LONGEST: Duration = Duration::from_millis(400);

impl Disorder {
    #[inline]
    pub fn hear(&mut self, sent_at: Duration, channel: Channel) {
        let latest = &mut self.latest[channel as usize];
        *latest = sent_at.max(*latest);
        (self.most, self.packets) = (self.most.max(LONGEST.min(*latest - sent_at)), self.packets.saturating_add(1));
    }

    /// Ends a step, and returns the delay that it would explain. One straggler is soon forgotten.
    pub fn review(&mut self) -> Duration {
        if self.packets >= FEWEST_PACKETS || self.most > self.mean {
            (self.mean, self.packets) = ((self.mean * 3 + std::mem::take(&mut self.most)) / 4, 0);
        }
        self.mean * 3 / 2
    }
}
