//! How long a publisher that can be heard has left our requests without a useful answer.
//!
//! Heartbeats show only that the path *from* a publisher works. If the path to it is cut, a stream with a hole is as
//! frozen as if the publisher had died, and the application must know.

use std::time::Duration;

use crate::settings::HEARTBEAT_INTERVAL;
use crate::time::ms;

/// With the time it takes to find a hole and ask, this is under half a second.
const STARVED_AFTER: Duration = ms(350);

#[derive(Debug, Default)]
pub(super) struct Hunger {
    unfed: Duration,
}

impl Hunger {
    pub fn is_starved(&self) -> bool {
        self.unfed >= STARVED_AFTER
    }

    /// Something that was asked for has come. Says whether that ends starvation.
    pub fn feed(&mut self) -> bool {
        std::mem::take(self).is_starved()
    }

    /// Time counts only while we were running and the publisher, `quiet` for so long, was being heard.
    pub fn review(&mut self, is_asking: bool, listened: Duration, quiet: Duration) {
        if !is_asking {
            *self = Self::default();
        } else if quiet < HEARTBEAT_INTERVAL * 2 {
            self.unfed += listened.min(HEARTBEAT_INTERVAL);
        }
    }
}
