//! How long a publisher that can be heard has left our requests without a useful answer.
//!
//! Heartbeats show only that the path *from* a publisher works. If the path to it is cut, a stream with a hole is as
//! frozen as if the publisher had died, and the application must know.

use std::time::Duration;

use crate::settings::HEARTBEAT_INTERVAL;
use crate::time::ms;

/// With the time it takes to find a hole and ask, this is under half a second.
const TIMEOUT: Duration = ms(350);

#[derive(Debug, Default)]
pub struct RequestTimeout {
    unanswered_for: Duration,
    /// What that was when its successor was first found to answer.
    outdone_at: Option<Duration>,
}

impl RequestTimeout {
    pub fn has_expired(&self) -> bool {
        self.unanswered_for >= TIMEOUT
    }

    pub fn expired_for(&self) -> Option<Duration> {
        self.unanswered_for.checked_sub(TIMEOUT)
    }

    /// Its successor has answered something that was sent since the timeout, so our requests do get out.
    pub fn note_successors_answer(&mut self) {
        self.outdone_at.get_or_insert(self.unanswered_for);
    }

    /// Whether a third of the window has passed since then. Less could be a blip, or a lost ARP request, and more would
    /// leave the successor's messages too little time.
    pub fn is_hopeless(&self, window: Duration) -> bool {
        self.outdone_at.is_some_and(|at| self.unanswered_for >= at + TIMEOUT.max(window / 3))
    }

    /// Something that was asked for has come. Says whether that ends a timeout.
    pub fn note_answer(&mut self) -> bool {
        std::mem::take(self).has_expired()
    }

    /// Time counts only while we were running and the publisher, `quiet` for so long, was being heard.
    pub fn review(&mut self, is_asking: bool, listened: Duration, quiet: Duration) {
        if !is_asking {
            *self = Self::default();
        } else if quiet < HEARTBEAT_INTERVAL * 2 {
            self.unanswered_for += listened.min(HEARTBEAT_INTERVAL);
        }
    }
}
