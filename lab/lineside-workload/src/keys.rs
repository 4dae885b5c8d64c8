//! What the messages of a feed with `keys` do to its state.

use crate::chance::{Chance, Purpose};
use crate::plan::Plan;
use crate::time::{Nanos, nanos};

/// The history of one stream's keys, which is the same in each life of its publisher. Only the values differ.
#[derive(Clone, Copy, Debug)]
pub struct Keys {
    /// They are named by the numbers below this.
    pub count: usize,
    deletes: f64,
    chance: Chance,
}

impl Keys {
    /// The key that message `seq` changes, and whether it puts its payload there rather than deleting it.
    #[inline]
    pub fn change(&self, seq: u64) -> (usize, bool) {
        let chance = self.chance.with(seq as usize);
        (chance.below(self.count), self.deletes == 0.0 || chance.with(0).unit() >= self.deletes)
    }
}

impl Plan {
    /// A stream's keys, if it keeps state.
    pub fn keys(&self, stream: usize) -> Option<Keys> {
        let feed = &self.workload.feeds[self.publishers[self.streams[stream].publisher].feed];
        let chance = Chance::of(self.seed, Purpose::Key).with(stream);
        (feed.keys > 0).then_some(Keys { count: feed.keys, deletes: feed.deletes, chance })
    }

    /// When a life of a publisher says that its state is complete: after all that is scheduled earlier.
    pub fn loaded_at(&self, publisher: usize, born: Nanos) -> Nanos {
        born + nanos(self.workload.feeds[self.publishers[publisher].feed].load_s)
    }

    /// Whether any feed keeps state.
    pub fn has_state(&self) -> bool {
        self.workload.feeds.iter().any(|feed| feed.keys > 0)
    }

    /// Whether any feed retires topics.
    pub fn has_retirements(&self) -> bool {
        self.workload.feeds.iter().any(|feed| feed.retire_every > 0)
    }
}
