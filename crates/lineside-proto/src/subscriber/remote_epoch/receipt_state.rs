//! What a publisher has been told of how this desk fared with its messages.

use crate::Instant;
use crate::wire::{Outcome, Tag, Welcome};

#[derive(Debug, Default)]
pub(super) struct ReceiptState {
    /// Present once the epoch has ended as closed.
    pub at_close: Option<Outcome>,
    /// What hellos have said, since when, and whether one of those has been answered.
    told: Outcome,
    told_at: Instant,
    is_answered: bool,
    pub farewells_sent: u8,
    /// At a desk that reads histories.
    pub reading: Option<crate::Reading>,
}

impl ReceiptState {
    /// Whether the publisher has answered a hello with this outcome, and has been told no other since.
    pub fn is_known(&self, outcome: Outcome) -> bool {
        self.is_answered && self.told == outcome
    }

    pub fn note_told(&mut self, now: Instant, outcome: Outcome) {
        if outcome != self.told {
            (self.told, self.told_at, self.is_answered) = (outcome, now, false);
        }
    }

    /// `token` is the one that our hellos have carried. A publisher ignores the report in one with any other.
    pub fn note_welcome(&mut self, welcome: &Welcome, token: Option<Tag>) {
        self.is_answered |= token == Some(welcome.token) && Instant::from_nanos(welcome.stamp.0) >= self.told_at;
    }
}
