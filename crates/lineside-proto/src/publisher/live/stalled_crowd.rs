//! Whether a crowd of desks is behind a path that stalls until its queue overflows.
//!
//! Their lanes then mend all that they lose: each run once, and their chance losses by parity. For a few desks that would
//! cost all the other listeners too much, and those fetch their runs.

use std::net::SocketAddrV4;
use std::time::Duration;

use rustc_hash::FxHashSet;

use crate::Instant;
use crate::time::ms;
use crate::tuning::STALLED_CROWD;

/// A crowd is also one in so many of the audience, or more.
const ONE_IN: usize = 8;

/// They must all have asked within the first time, and then count as a crowd for the second.
const TOGETHER: Duration = ms(3000);
const LASTS: Duration = ms(4000);

#[derive(Debug, Default)]
pub(super) struct StalledCrowd {
    pub audience: usize,
    /// Fewer than a crowd, and when the first of them asked.
    askers: FxHashSet<SocketAddrV4>,
    since: Instant,
    until: Instant,
}

impl StalledCrowd {
    /// This desk has sent a NAK over such a path.
    pub fn count(&mut self, now: Instant, peer: SocketAddrV4) {
        if self.askers.is_empty() || now - self.since > TOGETHER {
            self.askers.clear();
            self.since = now;
        }
        self.askers.insert(peer);
        if self.askers.len() >= usize::from(STALLED_CROWD).max(self.audience / ONE_IN) {
            self.askers.clear();
            self.until = now + LASTS;
        }
    }

    #[inline]
    pub fn is_there(&self, now: Instant) -> bool {
        now < self.until
    }
}
