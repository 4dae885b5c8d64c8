//! The memory that all of a subscriber's streams share for what they cannot deliver yet.

use crate::wire::{Record, Stamp};
use crate::{MAX_MESSAGE_BYTES, Position, TopicId};

/// What a held record costs beyond its bytes: its place in a tree, and the allocator's books.
const OVERHEAD_BYTES: usize = 96;

/// Small records are copied into buffers of one size, which are reused.
const SMALL_BYTES: usize = 448;
const MAX_SPARE: usize = 4096;

/// A record that arrived before its turn.
#[derive(Debug)]
pub(super) struct Held {
    stamp: Stamp,
    topic: TopicId,
    pub pieces: u16,
    bytes: Vec<u8>,
}

impl Held {
    pub fn as_record(&self, position: Position) -> Record<'_> {
        Record { stamp: self.stamp, topic: self.topic, position, pieces: self.pieces, bytes: &self.bytes }
    }

    pub fn cost_bytes(&self) -> usize {
        self.bytes.capacity() + OVERHEAD_BYTES
    }
}

#[derive(Debug)]
pub(super) struct Hold {
    limit_bytes: usize,
    held_bytes: usize,
    assembling_bytes: usize,
    spare: Vec<Vec<u8>>,
}

impl Hold {
    pub fn new(limit_bytes: usize) -> Self {
        Self { limit_bytes, held_bytes: 0, assembling_bytes: 0, spare: Vec::new() }
    }

    pub fn limit_bytes(&self) -> usize {
        self.limit_bytes
    }

    pub fn bytes(&self) -> usize {
        self.held_bytes + self.assembling_bytes
    }

    pub fn free_bytes(&self) -> usize {
        self.limit_bytes.saturating_sub(self.held_bytes)
    }

    /// Copies a record. Its `Shelf` has seen to it that there is room.
    pub fn keep(&mut self, record: &Record<'_>) -> Held {
        let spare = if record.bytes.len() <= SMALL_BYTES { self.spare.pop() } else { None };
        let mut bytes = spare.unwrap_or_else(|| Vec::with_capacity(record.bytes.len().max(SMALL_BYTES)));
        bytes.extend_from_slice(record.bytes);
        let held = Held { stamp: record.stamp, topic: record.topic, pieces: record.pieces, bytes };
        self.held_bytes += held.cost_bytes();
        held
    }

    pub fn release(&mut self, held: Held) {
        self.held_bytes -= held.cost_bytes();
        let mut bytes = held.bytes;
        if bytes.capacity() == SMALL_BYTES && self.spare.len() < MAX_SPARE {
            bytes.clear();
            self.spare.push(bytes);
        }
    }

    /// Lets a few spare buffers go, so that those of a backlog are not kept for good.
    pub fn review(&mut self) {
        self.spare.truncate(self.spare.len() - self.spare.len() / 64);
    }

    /// Large messages share half as much again as the limit, and the room of the largest that there can be.
    pub fn can_assemble(&self, bytes: u32) -> bool {
        self.assembling_bytes + bytes as usize <= self.limit_bytes / 2 + MAX_MESSAGE_BYTES
    }

    /// Whether some large message may have to wait for room.
    pub fn is_crowded(&self) -> bool {
        self.assembling_bytes > self.limit_bytes / 2
    }

    /// Reserves room for the whole of a large message, so that one that is begun can always be finished.
    /// The error is how many bytes it needs.
    pub fn begin_assembly(&mut self, first_piece: &Record<'_>) -> Result<Vec<u8>, u32> {
        let bytes = (usize::from(first_piece.pieces) * first_piece.bytes.len()).min(MAX_MESSAGE_BYTES) as u32;
        if !self.can_assemble(bytes) {
            return Err(bytes);
        }
        let message = Vec::with_capacity(bytes as usize);
        self.assembling_bytes += message.capacity();
        Ok(message)
    }

    pub fn end_assembly(&mut self, message: Vec<u8>) {
        self.assembling_bytes -= message.capacity();
    }
}
