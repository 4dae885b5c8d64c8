//! Lets out what a new publisher has held back while desks joined its lanes.
//!
//! Publishers often restart together. If each sent its backlog as fast as it could, a desk would get the sum of their
//! top speeds, and lose most of it. So the backlog is played at the pace at which it was published, a little speeded up.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// A port or a core that is two thirds busy can take this with room to spare. A wait of 55 ms is made up in 165.
const SPEED: f64 = 4.0 / 3.0;

/// Lanes open within this. What is older than that waited for a process that was stopped, and need not wait again.
const LONGEST_HOLD: Duration = ms(60);

#[derive(Debug, Clone, Copy)]
pub(super) struct Opening {
    opens_at: Instant,
    first_published_at: Option<Instant>,
}

impl Opening {
    pub fn new(opens_at: Instant) -> Self {
        Self { opens_at, first_published_at: None }
    }

    /// When the next message in order of publication may go, or `None` if the lanes have caught up for good.
    pub fn release_at(&mut self, published_at: Instant) -> Option<Instant> {
        let first = *self.first_published_at.get_or_insert(published_at.max(self.opens_at - LONGEST_HOLD));
        Some(self.opens_at + (published_at - first).div_f64(SPEED)).filter(|&at| at > published_at)
    }
}
