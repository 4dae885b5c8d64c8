//! The pace at which the lanes make up for a stop of the publisher. Nobody leases it, so it follows the median listener.

use std::ops::RangeInclusive;
use std::time::Duration;

use crate::Instant;
use crate::budget::LATE_WAKE_UP;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::wire::Pressure;

/// As multiples of the usual rate. A faster one would hold up what desks get from every other publisher.
const SPEEDS: RangeInclusive<f64> = 1.15..=2.5;
const FIRST_SPEED: f64 = 1.5;

/// A quiet feed may go faster than that, up to so many messages a second.
const QUIET_RATE: f64 = 100_000.0;

/// A new throttle may be three times too quick: it has a first speed, and sees only part of a short stop.
const FITS_TOO_SLOW_BY: f64 = 4.0;

#[derive(Debug)]
pub(super) struct Throttle {
    resumed_at: Instant,
    stopped_for: Duration,
    /// In messages a second: before the stop, or during it if the backlog shows that to be more.
    usual: f64,
    speed: f64,
    has_strained: bool,
    shortest_measure: Duration,
}

impl Throttle {
    pub fn new(now: Instant, stopped_for: Duration, usual_per_second: f64) -> Self {
        Self {
            resumed_at: now,
            stopped_for,
            usual: usual_per_second.max(QUIET_RATE / 200.0),
            speed: FIRST_SPEED,
            has_strained: false,
            shortest_measure: stopped_for.mul_f64(SPEEDS.end() / FITS_TOO_SLOW_BY),
        }
    }

    /// The share of each wait that a publisher in fits can afford. By itself it is too slow, and the speed then rises with
    /// the backlog until that just fills each fit. Anything quicker would be a burst, which a narrow link may not take.
    pub fn share_in_fits(fit: Duration, stop: Duration) -> f64 {
        (FITS_TOO_SLOW_BY * fit.div_duration_f64(fit + stop)).min(1.0)
    }

    /// In fits the speed keeps up with the feed only once the backlog has grown well beyond the stop that it is
    /// measured against, and perhaps beyond the window. So that measure shrinks, until the backlog need not grow.
    pub fn note_fit(&mut self, fit: Duration, stop: Duration) {
        if !self.has_strained && Self::share_in_fits(fit, stop) < 1.0 {
            self.stopped_for = self.stopped_for.saturating_sub(fit + stop).max(self.shortest_measure);
        }
    }

    /// A message that was due at `due_at` has gone, and so many wait. Says when the next is due, after that `share` of the usual wait.
    #[inline]
    pub fn next_at(&mut self, now: Instant, due_at: Instant, waiting: usize, share: f64) -> Instant {
        self.usual = self.usual.max(waiting as f64 / self.stopped_for.as_secs_f64());
        due_at.max(now - LATE_WAKE_UP) + Duration::from_secs_f64(share / (self.usual * self.speed))
    }

    /// Says whether the stop has been made up for. The application needs a moment to publish what it owes.
    pub fn review(&mut self, now: Instant, pressure: Pressure, waiting: usize) -> bool {
        self.has_strained |= pressure == Pressure::Strained;
        let factor = match pressure {
            Pressure::Easy => 1.7,
            Pressure::Busy => 1.08,
            Pressure::Strained => 0.8,
        };
        self.speed = (self.speed * factor).clamp(*SPEEDS.start(), SPEEDS.end().max(QUIET_RATE / self.usual));
        waiting <= 1 && now - self.resumed_at >= HEARTBEAT_INTERVAL * 2
    }
}
