//! Whether a publisher's longest datagrams reach us, found without ICMP (RFC 8899).
//!
//! A path that drops them leaves holes that no fetch fills, so a backlog that does not shrink is the cue to probe.
//! Congestion gives the same cue, and a full queue also prefers short datagrams. But it drops short fillers too, which an
//! MTU never does.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::time::ms;

const STUCK_AFTER: Duration = ms(200);

/// While datagrams come that are within so many bytes of the longest, the cause is far more likely a full link, which
/// probes from every desk would only fill further. So the first waits this much longer.
const NEARLY_FULL_BYTES: usize = 48;
const PATIENCE: u32 = 15;

/// A short filler without the long one counts for one. A probe that brings neither takes back two.
const ENOUGH_EVIDENCE: u8 = 8;
const FOR_NO_ANSWER: u8 = 2;

/// While there is some evidence, the next probe follows each answer, or this long a wait for one.
const ANSWER_WITHIN: Duration = ms(200);

/// Probes are under no lease, so those that show nothing wrong grow rarer for as long as the backlog lasts.
const INTERVALS: RangeInclusive<Duration> = ms(1000)..=ms(8000);

/// One that is lost shows nothing, so the second follows the first sooner.
const FIRST_INTERVAL: Duration = ms(250);

#[derive(Debug, Default)]
pub struct PathMtu {
    least_backlog: Option<u64>,
    stuck_for: Duration,
    /// Since the last nearly full datagram came.
    short_for: Option<Duration>,
    evidence: u8,
    interval: Duration,
    next_probe_in: Duration,
    is_probe_due: bool,
    /// A probe is out, and neither of its fillers has come.
    is_waiting: bool,
}

impl PathMtu {
    pub fn is_small(&self) -> bool {
        self.evidence == ENOUGH_EVIDENCE
    }

    #[inline]
    pub fn note_datagram(&mut self, bytes: usize, most: usize) {
        if bytes + NEARLY_FULL_BYTES > most {
            self.short_for = Some(Duration::ZERO);
        }
    }

    pub fn note_filler(&mut self, is_full: bool) {
        let is_first = std::mem::take(&mut self.is_waiting);
        if is_full {
            (self.evidence, self.next_probe_in) = (0, self.interval.max(*INTERVALS.start()));
        } else if is_first && !self.is_small() {
            (self.evidence, self.next_probe_in) = (self.evidence + 1, Duration::ZERO);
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

    pub fn review(&mut self, listened: Duration, round_trip: Duration, backlog: Option<u64>) {
        self.stuck_for += listened;
        if backlog.zip(self.least_backlog).is_none_or(|(backlog, least)| backlog < least) {
            (self.least_backlog, self.stuck_for) = (backlog, Duration::ZERO);
        }
        if backlog.is_none() {
            (self.interval, self.next_probe_in) = (Duration::ZERO, self.next_probe_in.min(*INTERVALS.start()));
        }
        self.next_probe_in = self.next_probe_in.saturating_sub(listened);
        self.short_for = self.short_for.map(|time| time + listened).filter(|&time| time < STUCK_AFTER * 3);
        if !self.next_probe_in.is_zero() {
            return;
        }
        if std::mem::take(&mut self.is_waiting) && !self.is_small() {
            self.evidence = self.evidence.saturating_sub(FOR_NO_ANSWER);
        }
        self.next_probe_in = match self.evidence {
            0 if self.stuck_for < STUCK_AFTER * if self.short_for.is_some() { PATIENCE } else { 1 } => return,
            0 => {
                let longer = (self.interval * 2).clamp(*INTERVALS.start() * 2, *INTERVALS.end());
                self.interval = if self.interval.is_zero() { FIRST_INTERVAL } else { longer };
                self.interval
            }
            ENOUGH_EVIDENCE => *INTERVALS.start(),
            _ => ANSWER_WITHIN + round_trip,
        };
        self.is_probe_due = true;
    }
}
