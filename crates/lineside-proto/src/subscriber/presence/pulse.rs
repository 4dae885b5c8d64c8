//! How often a publisher gets to run, by what its heartbeats say of being held up.

use std::time::Duration;

use crate::settings::HEARTBEAT_INTERVAL;

/// The mean is over about so many beats, so that one pause of any length counts for nothing.
const BEATS: u32 = 8;

#[derive(Debug, Default)]
pub struct Pulse {
    mean_stop: Duration,
}

impl Pulse {
    pub fn hear_beat(&mut self, stopped_for: Option<Duration>) {
        self.mean_stop =
            (self.mean_stop * (BEATS - 1) + stopped_for.unwrap_or_default().min(HEARTBEAT_INTERVAL * BEATS)) / BEATS;
    }

    /// About what share of its heartbeats it has had the time to send. Lost ones do not lower that.
    pub fn strength(&self) -> f64 {
        HEARTBEAT_INTERVAL.div_duration_f64(self.mean_stop.max(HEARTBEAT_INTERVAL))
    }
}
