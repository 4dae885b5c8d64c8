//! How long a datagram has waited, by the kernel's stamp.

use std::time::{Duration, SystemTime};

use lineside_proto::Instant;

use crate::clock;

/// A wait errs long by no more than this, whatever is done to the wall clock.
const LEAST_STEP: Duration = Duration::from_millis(1);

/// The kernel stamps datagrams by the wall clock. If that is set forward, those that are waiting seem older than they are,
/// and if it is set back, younger.
#[derive(Default)]
pub(super) struct WallClock {
    /// The least by which it has been ahead of the monotonic clock since it was last found set, in nanoseconds.
    ahead: Option<i128>,
    /// Stamps from before this mean nothing.
    set_by: Duration,
    /// If it was last set back: by at least how much, and `set_by` until then. Otherwise both are zero.
    set_back: (Duration, Duration),
}

impl WallClock {
    /// Returns its reading, and then the monotonic clock's.
    pub(super) fn read(&mut self) -> (Duration, Instant) {
        let (before, wall) = (clock::now().as_nanos(), SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default());
        let after = clock::now();
        self.note(before, wall, after.as_nanos());
        (wall, after)
    }

    /// It read `wall` between these readings of the monotonic clock.
    fn note(&mut self, before: u64, wall: Duration, after: u64) {
        let [most, least] = [before, after].map(|nanos| wall.as_nanos() as i128 - i128::from(nanos));
        if self.ahead.take_if(|ahead| most > *ahead + LEAST_STEP.as_nanos() as i128).is_some() {
            (self.set_by, self.set_back) = (wall, Default::default());
        }
        if let Some(step) = self.ahead.map(|ahead| ahead - most).filter(|&step| step > LEAST_STEP.as_nanos() as i128) {
            self.set_back = (Duration::from_nanos(step as u64), self.set_by);
        }
        self.ahead = Some(self.ahead.map_or(least, |ahead| ahead.min(least)));
        self.set_by = self.set_by.min(wall);
    }

    #[inline]
    pub(super) fn wait(&self, came_at: Duration, wall: Duration) -> Duration {
        match self.set_back {
            // Only a stamp from the future is certainly from before the step.
            (step, set_by) if came_at > wall => (wall + step).saturating_sub(came_at.max(set_by)),
            _ => wall.saturating_sub(came_at.max(self.set_by)),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_wall_clock_that_is_set_makes_no_wait_seem_longer() {
        let (mut clock, ms) = (WallClock::default(), Duration::from_millis);
        let mut wait = |monotonic_ms: u64, wall_ms, came_at_ms| {
            clock.note(monotonic_ms * 1_000_000, ms(wall_ms), monotonic_ms * 1_000_000);
            clock.wait(ms(came_at_ms), ms(wall_ms)).as_millis()
        };
        assert_eq!([wait(0, 5000, 5000), wait(100, 5100, 5020)], [0, 80]);
        assert_eq!([wait(200, 5500, 5150), wait(250, 5550, 5160), wait(300, 5600, 5560)], [0, 50, 40]);
        assert_eq!([wait(400, 1000, 5650), wait(500, 1100, 1030)], [50, 70]);
    }

    #[test]
    fn a_wall_clock_that_is_set_back_by_more_than_a_wait_does_not_shorten_it() {
        let (mut clock, ms) = (WallClock::default(), Duration::from_millis);
        clock.note(0, ms(5000), 0);
        clock.note(100_000_000, ms(1100), 100_000_000);
        assert_eq!(clock.wait(ms(5020), ms(1100)), ms(80), "its wait depends on the wall clock");
    }

    /// Each row of steps is tried with a datagram that came at each time before each reading.
    #[test]
    fn no_series_of_steps_between_readings_makes_a_wait_seem_longer() {
        let (steps, ms) = ([-4000, -130, -30, 0, 30, 130, 4000], |millis: i64| Duration::from_millis(millis as u64));
        for series in 0..steps.len().pow(4) {
            // Readings are 100 ms apart, and each step comes halfway between two.
            let step = |index: i64| steps[series / steps.len().pow(index as u32) % steps.len()];
            let wall = |time: i64| ms(50_000 + time + (0..(time + 50) / 100).map(step).sum::<i64>());
            let mut clock = WallClock::default();
            for now in (0..=400).step_by(100) {
                clock.note(now as u64 * 1_000_000, wall(now), now as u64 * 1_000_000);
                for came in (0..=now).step_by(10) {
                    assert!(clock.wait(wall(came), wall(now)) <= ms(now - came), "series {series}, {came} to {now}");
                }
            }
        }
    }
}
