//! Whether the path from a publisher stalls until its queue overflows, as it does where a relay keeps losing its processor.
//!
//! A stall shows as a jump in the delay: a silence, which ends with a packet that was sent near its start. A cut ends with
//! a prompt packet, and a full link delays each packet only a little more than the last.
//!
//! Where a crowd shares such a path, fetches would bring each desk's chance losses uncoded, which together are most of the
//! feed. So lanes are given time to mend everything, for as long as their publisher says that it has such a crowd.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::tuning::STALLED_CROWD;

/// The usual timers outlast any shorter stall.
const SHORTEST: Duration = ms(20);

/// The longest stall is that of the last one or two such periods.
const PERIOD: Duration = ms(3000);

/// A run of lost packets that shows this soon after a stall has overflowed its queue, and counts for the second time.
const OVERFLOW_SHOWS_WITHIN: Duration = ms(500);
const OVERFLOW_COUNTS_FOR: Duration = ms(10_000);

#[derive(Debug, Default)]
pub struct Stalls {
    /// From the publisher's last heartbeat.
    pub has_stalled_crowd: bool,
    /// When the latest packet came, and the publisher's uptime in it.
    last: Option<(Instant, Duration)>,
    stalled_at: Option<Instant>,
    /// The longest in the last period and in this one.
    longest: [Duration; 2],
    period_ends_at: Instant,
    overflows_until: Instant,
    /// What the publisher sends until then may not yet show whether others have had the first overflow too.
    in_doubt_until: Instant,
}

impl Stalls {
    /// A multicast packet has come.
    #[inline]
    pub fn hear(&mut self, came_at: Instant, sent_at: Duration) {
        let (last_came_at, last_sent_at) = self.last.unwrap_or((came_at, sent_at));
        self.last = Some((came_at.max(last_came_at), sent_at.max(last_sent_at)));
        if came_at >= self.period_ends_at {
            let last = if came_at - self.period_ends_at < PERIOD { self.longest[1] } else { Duration::ZERO };
            (self.longest, self.period_ends_at) = ([last, Duration::ZERO], came_at + PERIOD);
        }
        let stall = (came_at - last_came_at).saturating_sub(sent_at.saturating_sub(last_sent_at));
        if stall >= SHORTEST {
            (self.longest[1], self.stalled_at) = (self.longest[1].max(stall), Some(came_at));
        }
    }

    /// Whether a run of lost packets that showed now would be the doing of a stall.
    #[inline]
    pub fn is_recent(&self, now: Instant) -> bool {
        self.stalled_at.is_some_and(|at| now - at < OVERFLOW_SHOWS_WITHIN)
    }

    /// Such a run has shown. The publisher has so many listeners.
    pub fn note_overflow(&mut self, now: Instant, audience: u16) {
        if now >= self.overflows_until && audience >= STALLED_CROWD {
            self.in_doubt_until = now + self.longest().mul_f64(crate::tuning::trial("onset", 1.0));
        }
        self.overflows_until = now + OVERFLOW_COUNTS_FOR;
    }

    #[inline]
    pub fn overflow(&self, now: Instant) -> bool {
        now < self.overflows_until && !self.longest().is_zero()
    }

    /// The longest stall, if lanes should be given the time to outlast it, and otherwise zero. The publisher has been heard
    /// up to `heard_until`.
    #[inline]
    pub fn to_outlast(&self, now: Instant, heard_until: Instant) -> Duration {
        let is_shared = self.has_stalled_crowd || heard_until < self.in_doubt_until;
        if is_shared && self.overflow(now) { self.longest() } else { Duration::ZERO }
    }

    #[inline]
    fn longest(&self) -> Duration {
        self.longest[0].max(self.longest[1])
    }
}
