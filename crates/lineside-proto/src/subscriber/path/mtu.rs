//! Whether a publisher's longest datagrams reach us, found without ICMP (RFC 8899).
//!
//! A path that drops them leaves holes that no fetch fills, so a backlog that does not shrink is the cue to probe. A full
//! queue also prefers short datagrams, so the long filler is compared with one nearly as long, many times over.

use std::time::Duration;

use crate::time::ms;

const STUCK_AFTER: Duration = ms(200);

/// So many short fillers without a long one are no chance.
const MISSES: u8 = 8;

/// Once the answer is known, a probe this often costs a fraction of the smallest lease.
const PROBE_INTERVAL: Duration = ms(1000);

/// Until then the next follows each answer, or this long a wait for one.
const ANSWER_WITHIN: Duration = ms(200);

#[derive(Debug, Default)]
pub struct PathMtu {
    least_backlog: Option<u64>,
    stuck_for: Duration,
    misses: u8,
    next_probe_in: Duration,
    is_probe_due: bool,
    /// A probe is out, and neither of its fillers has come.
    is_waiting: bool,
}

impl PathMtu {
    pub fn is_small(&self) -> bool {
        self.misses == MISSES
    }

    pub fn note_filler(&mut self, is_full: bool) {
        let is_first = std::mem::take(&mut self.is_waiting);
        if is_full {
            (self.misses, self.next_probe_in) = (0, PROBE_INTERVAL);
        } else if is_first {
            self.misses = (self.misses + 1).min(MISSES);
            self.next_probe_in = if self.is_small() { PROBE_INTERVAL } else { Duration::ZERO };
        }
    }

    pub fn is_probe_due(&self) -> bool {
        self.is_probe_due
    }

    /// Says whether to probe now.
    pub fn poll_probe(&mut self) -> bool {
        self.is_waiting |= self.is_probe_due;
        std::mem::take(&mut self.is_probe_due)
    }

    pub fn review(&mut self, listened: Duration, backlog: Option<u64>) {
        self.stuck_for += listened;
        if backlog.zip(self.least_backlog).is_none_or(|(backlog, least)| backlog < least) {
            (self.least_backlog, self.stuck_for) = (backlog, Duration::ZERO);
        }
        self.next_probe_in = self.next_probe_in.saturating_sub(listened);
        if self.next_probe_in.is_zero() && (self.stuck_for >= STUCK_AFTER || self.misses > 0) {
            (self.is_probe_due, self.next_probe_in) = (true, ANSWER_WITHIN);
        }
    }
}
