//! How the writing of a history or an audit log is going, for the counters. Any thread can tell, even while the disk hangs.

use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use lineside_proto::{Counter, Instant};

/// A writer that is healthy gets something done more often than this.
const STALLS_AFTER: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct DiskHealth {
    /// When the writer last got something done, in nanoseconds. It is 0 while there is no writer.
    worked_at: AtomicU64,
    failures: AtomicU64,
}

impl DiskHealth {
    pub(crate) fn note_work(&self, now: Instant) {
        self.worked_at.store(now.as_nanos(), Relaxed);
    }

    pub(crate) fn note_end(&self) {
        self.worked_at.store(0, Relaxed);
    }

    pub(crate) fn note_failures(&self, count: u64) {
        self.failures.fetch_add(count, Relaxed);
    }

    /// A publisher's are of its history, and a desk's of its audit log.
    pub(crate) fn entries(&self, now: Instant, is_publishers: bool) -> [Counter; 2] {
        let worked_at = Some(self.worked_at.load(Relaxed)).filter(|&it| it > 0).map(Instant::from_nanos);
        let stall = worked_at.map(|at| now - at).filter(|&it| it > STALLS_AFTER).unwrap_or_default();
        let [failures, stalled] = match is_publishers {
            true => [
                ("history_failures", "Times its history dropped messages, or failed to write, read or delete."),
                ("history_stalled_ms", "For how long nothing has reached its history's disk, if over 2 s."),
            ],
            false => [
                ("audit_failures", "Times its audit log could not be written, or left events out."),
                ("audit_stalled_ms", "For how long its audit log has been held up by the disk, if over 2 s."),
            ],
        };
        [
            Counter { name: failures.0, help: failures.1, value: self.failures.load(Relaxed), is_gauge: false },
            Counter { name: stalled.0, help: stalled.1, value: stall.as_millis() as u64, is_gauge: true },
        ]
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_writer_that_hangs_shows_and_one_that_has_ended_does_not() {
        let (health, at) = (DiskHealth::default(), |seconds| Instant::default() + Duration::from_secs(seconds));
        let stalled_ms = |seconds| health.entries(at(seconds), true)[1].value;
        assert_eq!(stalled_ms(100), 0);
        health.note_work(at(100));
        assert_eq!([101, 105].map(stalled_ms), [0, 5000]);
        health.note_end();
        assert_eq!(stalled_ms(105), 0);
    }
}
