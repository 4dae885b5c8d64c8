//! A stretch of the inbox. Once sealed it never changes, so the application can read it while more is added behind it.

use std::collections::vec_deque;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use crate::wire::{Service, Stamp};
use crate::{Cause, Epoch, Instant, TopicId};

/// An event as numbers. It gets its names when it is read.
#[derive(Debug, Clone)]
pub enum QueuedEvent {
    Message { topic: TopicId, seq: u64, stamp: Stamp, payload: Range<usize> },
    // The topic stands for its stream, unless only its own messages are meant.
    Loss { topic: TopicId, is_of_topic: bool, first: u64, last: Option<u64>, cause: Cause },
    LossOfUnnamed(Cause),
    Retired { topic: TopicId, stamp: Stamp },
    NewEpoch,
    Silent,
    Back,
    Closed,
    NameConflict,
    Served(Service),
    // These are of the feed that the slot's epoch is a member of. `topic` is the member's number, and `id` the feed's.
    FeedMessage { epoch: Epoch, topic: TopicId, id: TopicId, seq: u64, stamp: Stamp, payload: Place },
    FeedLoss { epoch: Epoch, topic: TopicId, id: TopicId, first: u64, last: Option<u64>, cause: Cause },
    FeedRetired { epoch: Epoch, topic: TopicId, id: TopicId, stamp: Stamp },
    FeedBegan(Epoch),
    FeedClosed(Epoch),
    SpareLost,
    SpareBack,
    Disagreement { topic: TopicId, seq: u64 },
}

/// A range of a chunk's payloads in seven bytes, which keeps a feed's messages as small as any other event.
#[derive(Debug, Clone, Copy)]
pub struct Place {
    start: [u8; 4],
    len: [u8; 3],
}

impl Place {
    #[inline]
    pub fn new(range: Range<usize>) -> Self {
        let [len @ .., _] = (range.len() as u32).to_le_bytes();
        Self { start: (range.start as u32).to_le_bytes(), len }
    }

    #[inline]
    pub fn range(self) -> Range<usize> {
        let (start, [low, middle, high]) = (u32::from_le_bytes(self.start) as usize, self.len);
        start..start + u32::from_le_bytes([low, middle, high, 0]) as usize
    }
}

#[derive(Debug, Default)]
pub struct Chunk {
    /// Events are numbered as they are added. A chunk that is rewritten keeps this, so no event's number ever rises.
    pub first: u64,
    /// Each with the slot of its feed, which is not reused while an entry mentions it.
    pub entries: Vec<(usize, QueuedEvent)>,
    pub payloads: Vec<u8>,
    /// How many of the entries are notices for rewinds.
    pub overtaken: usize,
    /// The first review after it was sealed.
    pub waits_from: OnceLock<Instant>,
    /// It stands for messages that have expired.
    pub is_summary: bool,
}

impl Chunk {
    pub fn push(&mut self, slot: usize, event: QueuedEvent) {
        self.overtaken += usize::from(matches!(event, QueuedEvent::Loss { cause: Cause::Overtaken, .. }));
        self.entries.push((slot, event));
    }

    /// The number after its last event's.
    pub fn end(&self) -> u64 {
        self.first + self.entries.len() as u64
    }

    /// What it is charged.
    pub fn used_bytes(&self) -> usize {
        size_of::<Self>() + self.payloads.len() + size_of_val(&self.entries[..])
    }

    pub fn room_bytes(&self) -> usize {
        self.payloads.capacity() + self.entries.capacity() * size_of::<(usize, QueuedEvent)>()
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.payloads.clear();
        (self.overtaken, self.waits_from, self.is_summary) = Default::default();
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        self.entries.shrink_to(bytes / size_of::<(usize, QueuedEvent)>());
        self.payloads.shrink_to(bytes);
    }
}

/// The events of a row of chunks, each with its slot and the buffer that its payload lies in.
#[derive(Debug, Clone)]
pub struct Entries<'a> {
    entries: std::slice::Iter<'a, (usize, QueuedEvent)>,
    payloads: &'a [u8],
    sealed: vec_deque::Iter<'a, Arc<Chunk>>,
    open: Option<&'a Chunk>,
    left: usize,
}

impl<'a> Entries<'a> {
    /// So many, after those that are skipped in the first chunk.
    pub fn new(sealed: vec_deque::Iter<'a, Arc<Chunk>>, open: Option<&'a Chunk>, skip: usize, left: usize) -> Self {
        let mut entries = Self { entries: [].iter(), payloads: &[], sealed, open, left };
        entries.begin_chunk(skip);
        entries
    }

    fn begin_chunk(&mut self, skip: usize) -> Option<()> {
        let chunk = self.sealed.next().map(|it| &**it).or_else(|| self.open.take())?;
        (self.entries, self.payloads) = (chunk.entries[skip..].iter(), &chunk.payloads);
        Some(())
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = (usize, &'a QueuedEvent, &'a [u8]);

    #[inline]
    fn next(&mut self) -> Option<Self::Item> {
        self.left = self.left.checked_sub(1)?;
        loop {
            if let Some((slot, event)) = self.entries.next() {
                return Some((*slot, event, self.payloads));
            }
            self.begin_chunk(0)?;
        }
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl ExactSizeIterator for Entries<'_> {}
