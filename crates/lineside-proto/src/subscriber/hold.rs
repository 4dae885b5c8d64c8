//! The memory that all of a subscriber's streams share for what they cannot deliver yet.

use crate::wire::Record;
use crate::{MAX_MESSAGE_BYTES, Position, TopicId};

/// What a held record costs beyond its bytes: its place in a tree, and the allocator's books.
const OVERHEAD_BYTES: usize = 96;

/// Small records are copied into buffers of one size, which are reused.
const SMALL_BYTES: usize = 448;
const MAX_SPARE: usize = 4096;

/// A record that arrived before its turn.
#[derive(Debug)]
pub(super) struct Held {
    topic: TopicId,
    pub pieces: u16,
    bytes: Vec<u8>,
}

impl Held {
    pub fn as_record(&self, position: Position) -> Record<'_> {
        Record { topic: self.topic, position, pieces: self.pieces, bytes: &self.bytes }
    }
}

/// How a record came.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Arrival {
    Live,
    /// On the catch-up group, perhaps for someone far ahead of us.
    Shared,
    Fetched,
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

    /// Copies a record, if there is room. Live records leave some for fetched ones, which are what drains the rest.
    ///
    /// A shared record is kept only if the `ahead` messages that come before it would fit too. Otherwise what is sent
    /// for desks far in front fills the hold, the publisher counts on us for near ones that we drop, and nobody moves.
    pub fn keep(&mut self, record: &Record<'_>, arrival: Arrival, ahead: u64) -> Option<Held> {
        let limit = match arrival {
            Arrival::Live => self.limit_bytes / 4 * 3,
            Arrival::Shared => {
                let message_bytes = usize::from(record.pieces) * (record.bytes.len().max(SMALL_BYTES) + OVERHEAD_BYTES);
                self.limit_bytes.saturating_sub(message_bytes.saturating_mul(ahead.try_into().unwrap_or(usize::MAX)))
            }
            Arrival::Fetched => self.limit_bytes,
        };
        if self.held_bytes >= limit {
            return None;
        }
        let spare = if record.bytes.len() <= SMALL_BYTES { self.spare.pop() } else { None };
        let mut bytes = spare.unwrap_or_else(|| Vec::with_capacity(record.bytes.len().max(SMALL_BYTES)));
        bytes.extend_from_slice(record.bytes);
        self.held_bytes += bytes.capacity() + OVERHEAD_BYTES;
        Some(Held { topic: record.topic, pieces: record.pieces, bytes })
    }

    pub fn release(&mut self, Held { mut bytes, .. }: Held) {
        self.held_bytes -= bytes.capacity() + OVERHEAD_BYTES;
        if bytes.capacity() == SMALL_BYTES && self.spare.len() < MAX_SPARE {
            bytes.clear();
            self.spare.push(bytes);
        }
    }

    pub fn can_assemble(&self) -> bool {
        self.assembling_bytes < self.limit_bytes / 2
    }

    /// Reserves room for the whole of a large message, so that one that is begun can always be finished.
    pub fn begin_assembly(&mut self, first_piece: &Record<'_>) -> Option<Vec<u8>> {
        self.can_assemble().then(|| {
            let most = usize::from(first_piece.pieces) * first_piece.bytes.len();
            let message = Vec::with_capacity(most.min(MAX_MESSAGE_BYTES));
            self.assembling_bytes += message.capacity();
            message
        })
    }

    pub fn end_assembly(&mut self, message: Vec<u8>) {
        self.assembling_bytes -= message.capacity();
    }
}
