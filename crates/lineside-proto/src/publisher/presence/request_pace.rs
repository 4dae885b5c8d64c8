//! Sets the pace of desks' requests, so that a publisher that is short of time is given less to do.
//!
//! Heartbeats state two delays. Desks space their repeats by the first, as NORM's receivers do by the sender's round trip. They
//! spread their reports over the second, as RTCP's do, so that reports come at a fixed rate whatever the audience.
//! Complaints have a rate and a delay of their own, so that a few desks in trouble are heard promptly among any number that are not.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::tuning::{SPACING_FOR_A_DESK, STEP, WIDEST_SPACING};
use crate::wire::Verdict;

/// A shorter wait is an ordinary late wake-up.
const SLIGHT: Duration = ms(10);

/// Reports come at 100 a second, and complaints at 200. Each takes longer by one part in so many of the delay of requests.
const REPORT_INTERVALS: [Duration; 2] = [ms(10), ms(5)];
const SLOWED_BY_ONE_IN: u32 = 8;

/// So many may come at once.
const REPORT_BURST: u32 = 200;

#[derive(Debug, Default)]
pub struct RequestPace {
    request_delay: Duration,
    /// The longest that a request has waited since the last heartbeat.
    longest_wait: Duration,
    /// When the reports so far would all have come at the fixed rate, and the complaints.
    ends_at: [Instant; 2],
    audience: u32,
}

impl RequestPace {
    pub fn note_wait(&mut self, waited: Duration) {
        self.longest_wait = self.longest_wait.max(waited);
    }

    pub fn count_report(&mut self, now: Instant, verdict: Verdict) {
        let class = usize::from(verdict != Verdict::Content);
        let interval = REPORT_INTERVALS[class] + self.request_delay / SLOWED_BY_ONE_IN;
        // A desk waits for half of the delay on average, so this is enough to hold them all to the rate.
        let longest = REPORT_INTERVALS[class] * REPORT_BURST + interval * self.audience * 2;
        self.ends_at[class] = (self.ends_at[class].max(now) + interval).min(now + longest);
    }

    /// Call it before each heartbeat. The delay can only double from one to the next, so that a single pause slows nobody.
    pub fn review(&mut self, audience: u16) {
        self.audience = audience.into();
        let wait = std::mem::take(&mut self.longest_wait).min(self.request_delay * 2 + STEP);
        let longest = (SPACING_FOR_A_DESK * self.audience).min(WIDEST_SPACING) / 2;
        let delay = wait.max(self.request_delay * 7 / 8).min(longest);
        self.request_delay = if delay < SLIGHT { Duration::ZERO } else { delay };
    }

    pub fn request_delay(&self) -> Duration {
        self.request_delay
    }

    /// Those of reports and of complaints.
    pub fn report_delays(&self, now: Instant) -> [Duration; 2] {
        [0, 1].map(|class| self.ends_at[class] - (now + REPORT_INTERVALS[class] * REPORT_BURST))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn delays_after(audience: u16, waits_ms: &[u64]) -> Vec<u128> {
        let mut pace = RequestPace::default();
        let beat = |&wait: &u64| {
            pace.note_wait(ms(wait));
            pace.review(audience);
            pace.request_delay().as_millis()
        };
        waits_ms.iter().map(beat).collect()
    }

    #[test]
    fn the_delay_follows_a_lasting_wait_and_hardly_stirs_for_one_pause() {
        assert_eq!(delays_after(1000, &[300; 6]), [25, 75, 175, 300, 300, 300]);
        assert_eq!(delays_after(1000, &[5000, 0, 0, 0, 0, 0, 0, 0]), [25, 21, 19, 16, 14, 12, 11, 0]);
    }

    #[test]
    fn a_few_desks_are_never_slowed() {
        assert_eq!(delays_after(9, &[300; 4]), [0; 4]);
    }
}
