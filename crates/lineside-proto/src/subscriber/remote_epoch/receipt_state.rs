//! What a publisher has been told of how this desk fared with its messages.

use crate::Instant;
use crate::wire::{Outcome, Tag, Welcome};

#[derive(Debug, Default)]
pub(super) struct ReceiptState {
    /// Present once the epoch has ended as closed.
    pub at_close: Option<Outcome>,
    /// What hellos have said, since when, and whether one of those has been answered.
    told: Outcome,
    /// If they had patterns: the number of the first topic that the publisher holds against those.
    awaited_from: Option<u32>,
    told_at: Instant,
    is_answered: bool,
    pub has_seen_loss: bool,
    pub farewells_sent: u8,
    /// At a desk that reads histories.
    pub reading: Option<crate::Reading>,
}

impl ReceiptState {
    /// Whether the publisher has answered a hello with this outcome, and has been told no other since. Patterns must have
    /// come with all of the catalog's `topics` known, or the publisher may take a later one for wanted.
    pub fn is_known(&self, outcome: Outcome, topics: u32) -> bool {
        self.is_answered && self.told == outcome && self.awaited_from.is_none_or(|first| first >= topics)
    }

    pub fn note_told(&mut self, now: Instant, outcome: Outcome, awaited_from: Option<u32>) {
        if (outcome, awaited_from) != (self.told, self.awaited_from) {
            (self.told, self.awaited_from, self.told_at, self.is_answered) = (outcome, awaited_from, now, false);
        }
    }

    /// `token` is the one that our hellos have carried. A publisher ignores the report in one with any other.
    pub fn note_welcome(&mut self, welcome: &Welcome, token: Option<Tag>) {
        self.is_answered |= token == Some(welcome.token) && Instant::from_nanos(welcome.stamp.0) >= self.told_at;
    }
}
