//! For a desk that reads histories: the outcome in its receipt depends on how far the application has got.

use super::parts::RemoteEpoch;
use crate::subscriber::desk::Desk;
use crate::wire::Outcome;
use crate::{Instant, Reading};

impl RemoteEpoch {
    /// Absent if the live messages are all that the desk can be owed.
    fn reading(&self, desk: &Desk) -> Option<Reading> {
        let is_read = desk.reads_histories && self.discovery.keeps_history && !self.is_of_no_concern();
        is_read.then(|| self.receipt.reading.unwrap_or(Reading::Owing))
    }

    /// What the publisher is told.
    pub(super) fn outcome(&self, desk: &Desk) -> Outcome {
        let (live, has_closed) = (self.live_outcome(desk), self.receipt.at_close.is_some());
        self.reading(desk).map_or(live, |it| it.outcome(live, has_closed, self.is_member()))
    }

    /// Whether the cursors of the live streams show all that the desk lacks.
    pub(super) fn has_read_history(&self, desk: &Desk) -> bool {
        self.reading(desk) != Some(Reading::Owing) && self.live_outcome(desk) != Outcome::Lost
    }

    /// Says whether that is a change. After the close it is reported at once.
    pub fn note_reading(&mut self, now: Instant, reading: Reading, desk: &Desk) -> bool {
        let has_changed = self.receipt.reading.replace(reading) != Some(reading);
        if has_changed && self.owes_receipt(now, desk) {
            self.report_soon(now);
            self.contact.hold_no_later_than(now);
        }
        has_changed
    }
}
