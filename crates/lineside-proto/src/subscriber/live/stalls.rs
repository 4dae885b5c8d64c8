//! How long the path from a publisher has lately stalled for, as it does where a relay keeps losing its processor.
//!
//! A stall shows as a jump in the delay: a silence, which ends with a packet that was sent near its start. A cut ends with
//! a prompt packet, and a full link delays each packet only a little more than the last.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// The longest stall is that of the last one or two such periods.
const PERIOD: Duration = ms(3000);

#[derive(Debug, Default)]
pub struct Stalls {
    /// When the latest packet came, and the publisher's uptime in it.
    last: Option<(Instant, Duration)>,
    /// The longest in the last period and in this one.
    longest: [Duration; 2],
    period_ends_at: Instant,
}

impl Stalls {
    /// A multicast packet has come. Returns the longest stall of late, or zero if the usual timers outlast that.
    #[inline]
    pub fn hear(&mut self, came_at: Instant, sent_at: Duration) -> Duration {
        let (last_came_at, last_sent_at) = self.last.unwrap_or((came_at, sent_at));
        self.last = Some((came_at.max(last_came_at), sent_at.max(last_sent_at)));
        if came_at >= self.period_ends_at {
            let last = if came_at - self.period_ends_at < PERIOD { self.longest[1] } else { Duration::ZERO };
            (self.longest, self.period_ends_at) = ([last, Duration::ZERO], came_at + PERIOD);
        }
        let stall = (came_at - last_came_at).saturating_sub(sent_at.saturating_sub(last_sent_at));
        if stall >= ms(crate::tuning::trial("least", 60.0) as u64) {
            self.longest[1] = self.longest[1].max(stall);
        }
        self.longest[0].max(self.longest[1])
    }
}
