//! Digests of recently delivered events, to which other members' copies are compared.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::Position;

/// A table of fixed size, in which an event displaces only an earlier one.
#[derive(Debug, Clone, Hash)]
pub(super) struct Digests {
    slots: Box<[(Position, u64)]>,
}

/// The digest of an event on the topic whose name has this hash.
#[inline]
pub(super) fn digest(name_hash: u64, payload: Option<&[u8]>) -> u64 {
    payload.map_or(name_hash, |bytes| xxh3_64_with_seed(bytes, name_hash))
}

impl Digests {
    pub fn new(events: usize) -> Self {
        Self { slots: vec![(Position::ORIGIN, 0); events.max(1).next_power_of_two()].into() }
    }

    /// Remembers a delivered event. Says whether another with a different digest was delivered at its position.
    #[inline]
    pub fn note(&mut self, position: Position, digest: u64) -> bool {
        let slot = &mut self.slots[self.index_of(position)];
        if slot.0 < position {
            *slot = (position, digest);
        }
        slot.0 == position && slot.1 != digest
    }

    /// Whether it is certain that this event has not been delivered.
    #[inline]
    pub fn lacks(&self, position: Position, digest: u64) -> bool {
        self.slots[self.index_of(position)].0 < position || self.contradicts(position, digest)
    }

    /// Whether another event is known to have been delivered at this position.
    #[inline]
    pub fn contradicts(&self, position: Position, digest: u64) -> bool {
        let slot = self.slots[self.index_of(position)];
        slot.0 == position && slot.1 != digest
    }

    /// Consecutive numbers get neighbouring slots. Adding the higher bits spreads numbers that rise in large steps.
    #[inline]
    fn index_of(&self, Position { number, .. }: Position) -> usize {
        number.wrapping_add(number >> 10).wrapping_add(number >> 20) as usize & (self.slots.len() - 1)
    }
}
