//! A link's second queue, which is served only while the first is empty.
//!
//! A link must say at once when a packet will leave, although packets of the upper class that come later will pass it.
//! So its wait is worked out as if they kept their recent rate. What they really take is charged to the packets behind it.

use lineside_workload::{MILLISECOND, Nanos, START};

/// The upper class's rate is remembered for about this long, and for as long again as a full queue takes.
const MEMORY: Nanos = 10 * MILLISECOND;

/// Where the upper class fills the link, packets wait as long as if it left this much.
const LEAST_SHARE: f64 = 0.02;

pub(super) struct LowerClass {
    /// The wire time that its queue held at `as_of`.
    backlog: Nanos,
    as_of: Nanos,
    /// The share of the wire that the upper class has lately left.
    share: f64,
    last_sent_at: Nanos,
    last_length: Nanos,
    pub last_arrival: Nanos,
}

impl LowerClass {
    pub fn new() -> Self {
        Self { backlog: 0, as_of: START, share: 1.0, last_sent_at: START, last_length: 0, last_arrival: START }
    }

    /// Must come before any packet is queued. The upper queue is busy until `drained_at`.
    #[inline]
    pub fn advance(&mut self, now: Nanos, drained_at: Nanos, depth: Nanos) {
        let (elapsed, memory) = ((now - self.as_of) as f64, (MEMORY + depth) as f64);
        let idle = (now - drained_at.max(self.as_of)).max(0);
        self.share = (self.share * memory + idle as f64) / (memory + elapsed);
        (self.backlog, self.as_of) = ((self.backlog - idle).max(0), now);
        // Packets that were promised too long a wait must not hold up those that find the queue empty.
        if self.backlog == 0 {
            (self.last_sent_at, self.last_arrival) = (now, now);
        }
    }

    /// The queue holds bytes, so a change of speed changes how long it takes to drain.
    pub fn stretch(&mut self, factor: f64) {
        self.backlog = (self.backlog as f64 * factor) as Nanos;
    }

    /// How long a packet of the upper class that finds its own queue empty waits for the wire, on average.
    #[inline]
    pub fn take_wire(&mut self) -> Nanos {
        let wait = self.backlog.min(self.last_length / 2);
        self.backlog -= wait;
        wait
    }

    /// When a packet that takes `length` on the wire has left, unless a queue of `depth` has no room for it.
    pub fn enqueue(&mut self, drained_at: Nanos, length: Nanos, depth: Nanos) -> Option<Nanos> {
        (self.backlog + length <= depth).then(|| {
            let ahead = (drained_at - self.as_of).max(0) + self.backlog;
            let starts_at = self.as_of + (ahead as f64 / self.share.max(LEAST_SHARE)) as Nanos;
            (self.backlog, self.last_length) = (self.backlog + length, length);
            self.last_sent_at = self.last_sent_at.max(starts_at) + length;
            self.last_sent_at
        })
    }
}
