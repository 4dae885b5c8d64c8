//! The pace of requests that one publisher has asked for in its heartbeats.

use std::time::Duration;

use super::retry::backoff;
use crate::tuning::{SPACING_FOR_A_DESK, TRIES_IN_WINDOW, WIDEST_SPACING};
use crate::wire::{Heartbeat, Tag};

/// Repeats of one kind to all publishers together then come at 2,500 a second.
const SPACING_FOR_A_PAIR: Duration = Duration::from_micros(400);

/// No heartbeat is believed to ask for more. It holds 12,000 desks to the rate of reports.
const LONGEST_REPORT_DELAY: Duration = Duration::from_secs(240);

#[derive(Debug, Default)]
pub struct Pace {
    request_delay: Duration,
    /// Of reports, and of complaints.
    report_delays: [Duration; 2],
    /// The next report has a verdict other than `Content`.
    pub is_complaining: bool,
    /// At this spacing its whole audience could go on repeating requests.
    bearable: Duration,
}

impl Pace {
    /// The desk follows so many `publishers`.
    pub fn hear(&mut self, beat: &Heartbeat<'_>, publishers: u32) {
        let widest = WIDEST_SPACING.min(beat.window / TRIES_IN_WINDOW);
        self.bearable = widest.min(SPACING_FOR_A_DESK.max(SPACING_FOR_A_PAIR * publishers) * beat.audience.into());
        self.request_delay = beat.request_delay.min(widest / 2);
        self.report_delays = [beat.report_delay, beat.complaint_delay].map(|it| it.min(LONGEST_REPORT_DELAY));
    }

    /// About how long a request waits for the publisher.
    pub fn request_delay(&self) -> Duration {
        self.request_delay
    }

    /// The least time between a request and its repeat.
    pub fn spacing(&self) -> Duration {
        self.request_delay * 2
    }

    /// The same for a request that has been sent so many times in vain.
    pub fn spacing_after(&self, attempts: u32) -> Duration {
        backoff(attempts).min(self.bearable).max(self.spacing())
    }

    /// How long to hold back the report that has drawn this random number. Each heartbeat revises that, as RTCP's timer
    /// reconsideration does, so the first reports of a crowd put off the rest.
    pub fn hold(&self, lot: Tag) -> Duration {
        self.report_delays[usize::from(self.is_complaining)] * u32::from(lot.0 as u8) / u32::from(u8::MAX)
    }
}
