//! Digests of recently delivered events, to which other members' copies are compared.

use xxhash_rust::xxh3::xxh3_64_with_seed;

use crate::{Position, Record};

/// A table of fixed size, in which an event displaces only an earlier one.
#[derive(Debug, Clone, Hash)]
pub(super) struct Digests {
    /// Each event's position and digest, and the number of the event that its topic was delivered before it, or 0.
    slots: Box<[(Position, u64, u64)]>,
}

/// The digest of an event on the topic whose name has this hash.
#[inline]
pub(super) fn digest(name_hash: u64, payload: Option<&[u8]>) -> u64 {
    payload.map_or(name_hash, |bytes| xxh3_64_with_seed(bytes, name_hash))
}

impl Digests {
    pub fn new(events: usize) -> Self {
        Self { slots: vec![(Position::ORIGIN, 0, 0); events.max(1).next_power_of_two()].into() }
    }

    /// Remembers a delivered event. Says whether another with a different digest was delivered at its position.
    #[inline]
    pub fn note(&mut self, position: Position, digest: u64, previous: u64) -> bool {
        let slot = &mut self.slots[self.index_of(position)];
        if slot.0 < position {
            *slot = (position, digest, previous);
        }
        slot.0 == position && slot.1 != digest
    }

    /// Whether it is certain that this event has not been delivered.
    #[inline]
    pub fn lacks(&self, position: Position, digest: u64) -> bool {
        self.slots[self.index_of(position)].0 < position || self.contradicts(position, digest)
    }

    /// The number of the event that came before this one on its topic, or 0 if that is not known.
    #[inline]
    pub fn previous(&self, position: Position) -> u64 {
        let slot = self.slots[self.index_of(position)];
        if slot.0 == position { slot.2 } else { 0 }
    }

    /// Whether a later event has displaced whatever was delivered at this position.
    #[inline]
    pub fn has_forgotten(&self, position: Position) -> bool {
        self.slots[self.index_of(position)].0 > position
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

/// How much of one member's stream of a topic has been compared.
#[derive(Debug, Clone, Default, Hash)]
pub(super) struct Copies {
    /// The number of its last record.
    last_record: u64,
    /// Its copies of the events up to this number may not all have been compared. Later ones have been.
    pub uncompared_through: u64,
}

impl Copies {
    /// The stream has brought this record, perhaps after passing over others.
    #[inline]
    pub fn note_record(&mut self, record: &Record<'_>, is_too_late_to_compare: bool) {
        if is_too_late_to_compare {
            self.uncompared_through = self.uncompared_through.max(record.number);
        } else if record.after > self.last_record {
            self.uncompared_through = self.uncompared_through.max(record.after);
        }
        self.last_record = record.number;
    }

    /// The stream has nothing more up to `through`, and the topic's last event has the number `told`.
    #[inline]
    pub fn note_read(&mut self, through: u64, told: u64) {
        if self.last_record < told && told <= through {
            self.uncompared_through = self.uncompared_through.max(told);
        }
    }
}
