//! How busy a stream is, estimated from readings of its newest message's number.

use std::time::Duration;

/// Readings that are closer together than this count as this far apart.
const LEAST_SECONDS: f64 = 0.02;

/// Readings fade over about `MEMORY_MS`.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Rate<const MEMORY_MS: u32 = 1000> {
    last: Option<(Duration, u64)>,
    messages: f64,
    seconds: f64,
}

impl<const MEMORY_MS: u32> Rate<MEMORY_MS> {
    pub fn observe(&mut self, uptime: Duration, newest: u64) {
        let Some((then, before)) = self.last.replace((uptime, newest)) else { return };
        // The wait for a stream's first message says nothing about its rate.
        if newest > 0 && uptime > then {
            let elapsed = (uptime - then).as_secs_f64();
            let memory = f64::from(MEMORY_MS) / 1e3;
            let kept = memory / (memory + elapsed);
            self.messages = self.messages * kept + newest.saturating_sub(before) as f64;
            self.seconds = self.seconds * kept + elapsed;
        }
    }

    /// Adds a multiple of another rate, as if it had been counted all along.
    pub fn add(&mut self, other: &Self, times: f64) {
        let (rate, seconds) = (self.per_second() + other.per_second() * times, self.seconds.max(other.seconds));
        (self.messages, self.seconds) = (rate.max(0.0) * seconds.max(LEAST_SECONDS), seconds);
    }

    pub fn per_second(&self) -> f64 {
        self.messages / self.seconds.max(LEAST_SECONDS)
    }
}
