//! A stretch of the inbox. Once lent it never changes, so the application can read it while more is added behind it.

use std::collections::vec_deque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use super::authors::Author;
use crate::wire::{Service, Stamp};
use crate::{Cause, Instant, SharedBuffer, StepChange, StreamId, TopicId};

/// An event as numbers. It gets its names when it is read.
#[derive(Debug, Clone)]
pub enum QueuedEvent {
    Message { topic: TopicId, seq: u64, stamp: Stamp, payload: Payload },
    // None of its messages was published before `since`.
    Loss { topic: TopicId, scope: Scope, first: u64, last: Option<u64>, cause: Cause, since: Stamp },
    LossOfUnnamed(Cause),
    Retired { topic: TopicId, seq: u64, stamp: Stamp },
    NewEpoch,
    Silent,
    Back,
    Closed,
    NameConflict,
    Served(Service),
    Step { topic: TopicId, change: StepChange },
    SpareLost,
    SpareBack,
    Disagreement { topic: Option<TopicId>, seq: u64 },
    // It keeps the place of an event that has been removed, and is never read.
    Withdrawn,
}

/// Where a message's bytes lie.
#[derive(Debug, Clone, Copy)]
pub struct Payload {
    /// 0 for its chunk's own bytes, and otherwise one more than the index of a buffer that the chunk shares.
    buffer: u32,
    start: u32,
    len: u32,
}

impl Payload {
    pub fn len(self) -> usize {
        self.len as usize
    }
}

/// Whose messages a loss notice names.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Scope {
    /// Those of its topic, and of no other in the stream.
    Topic,
    /// Those of a stream that has only its topic.
    Stream,
    SharedStream(StreamId),
}

/// The date of an event that leaves nothing in doubt while it waits.
pub const UNDATED: Stamp = Stamp(u64::MAX);

impl QueuedEvent {
    #[inline(always)]
    pub fn is_withdrawn(&self) -> bool {
        matches!(self, Self::Withdrawn)
    }

    /// The topic in whose order it has a place.
    pub fn topic(&self) -> Option<TopicId> {
        match *self {
            Self::Message { topic, .. }
            | Self::Loss { topic, .. }
            | Self::Retired { topic, .. }
            | Self::Step { topic, .. } => Some(topic),
            _ => None,
        }
    }

    /// Whether it stands where its stream had got to. A notice for a rewind or a refusal can name what lies further back.
    pub fn is_in_sequence(&self) -> bool {
        !matches!(self, Self::Loss { cause: Cause::Overtaken | Cause::Refused | Cause::Unsubscribed, .. })
    }

    /// The topic, stamp and payload of a message.
    #[inline]
    pub fn as_message(&self) -> Option<(TopicId, Stamp, Payload)> {
        match *self {
            Self::Message { topic, stamp, payload, .. } => Some((topic, stamp, payload)),
            _ => None,
        }
    }

    /// Copies a message's payload to another chunk.
    pub fn move_payload(&mut self, from: &Chunk, to: &mut Chunk) {
        if let Self::Message { payload, .. } = self {
            *payload = to.copy_in(from.bytes_of(*payload));
        }
    }
}

#[derive(Debug, Clone)]
pub struct Entry {
    pub author: Author,
    /// Events are numbered as they are added. This is how many steps its number is from its chunk's `first`.
    pub offset: u32,
    pub event: QueuedEvent,
}

/// A chunk of a row, and an entry of that.
pub type Spot = (usize, usize);

#[derive(Debug, Clone, Copy)]
pub struct Wait {
    /// The first review after the chunk was sealed.
    pub since: Instant,
    /// How long it takes for the first of its messages to expire. Absent if none will.
    pub limit: Option<Duration>,
}

/// A desk may read so many sockets in turn, each into a buffer of its own.
const LATEST_SHARED: usize = 32;

/// The step between the numbers of events, which leaves room for promoted ones before each.
pub const STEP: u64 = 1 << 12;

#[derive(Debug, Clone, Default)]
pub struct Chunk {
    /// The number of the first event that it had.
    pub first: u64,
    /// Its events have been promoted, and are numbered in steps of one.
    pub is_promoted: bool,
    pub entries: Vec<Entry>,
    /// Those that had to be copied.
    pub payloads: Vec<u8>,
    /// The rest lie where they were read or put together, and have so many bytes in all.
    pub shared: Vec<SharedBuffer>,
    pub shared_bytes: usize,
    /// The index of the one that the last payload lay in.
    pub last_shared: usize,
    /// How many of the entries are notices for rewinds.
    pub overtaken: usize,
    /// How many are [`Withdrawn`](QueuedEvent::Withdrawn).
    pub withdrawn: usize,
    pub wait: OnceLock<Wait>,
}

impl Chunk {
    #[inline(always)]
    pub fn push(&mut self, author: Author, event: QueuedEvent) {
        self.overtaken += usize::from(matches!(event, QueuedEvent::Loss { cause: Cause::Overtaken, .. }));
        self.entries.push(Entry { author, offset: self.entries.len() as u32, event });
    }

    #[inline]
    pub fn copy_in(&mut self, bytes: &[u8]) -> Payload {
        let start = self.payloads.len() as u32;
        self.payloads.extend_from_slice(bytes);
        Payload { buffer: 0, start, len: bytes.len() as u32 }
    }

    /// Keeps the buffer in place of a copy, if the bytes lie in it.
    #[inline(always)]
    pub fn share(&mut self, buffer: &SharedBuffer, bytes: &[u8]) -> Option<Payload> {
        let start = bytes.as_ptr().addr().wrapping_sub(buffer.as_ptr().addr());
        if start >= buffer.len() {
            return None;
        }
        if !self.shared.get(self.last_shared).is_some_and(|last| Arc::ptr_eq(last, buffer)) {
            self.find_or_keep(buffer);
        }
        self.shared_bytes += bytes.len();
        Some(Payload { buffer: self.last_shared as u32 + 1, start: start as u32, len: bytes.len() as u32 })
    }

    #[inline(never)]
    fn find_or_keep(&mut self, buffer: &SharedBuffer) {
        let mut latest = self.shared.iter().enumerate().rev().take(LATEST_SHARED);
        self.last_shared = latest.find(|it| Arc::ptr_eq(it.1, buffer)).map_or(self.shared.len(), |it| it.0);
        if self.last_shared == self.shared.len() {
            self.shared.push(Arc::clone(buffer));
        }
    }

    #[inline(always)]
    pub fn bytes_of(&self, Payload { buffer, start, len }: Payload) -> &[u8] {
        let buffer = buffer.checked_sub(1).map_or(&self.payloads, |index| &self.shared[index as usize]);
        &buffer[start as usize..][..len as usize]
    }

    #[inline]
    pub fn payload_bytes(&self) -> usize {
        self.payloads.len() + self.shared_bytes
    }

    /// It will not be read again, so the driver may have its buffers back. Those that are its alone are freed with it.
    pub fn let_go_of_read_buffers(&mut self) {
        self.shared.retain(|it| Arc::strong_count(it) == 1);
        self.shared_bytes = self.shared.iter().map(|it| it.len()).sum();
    }

    #[inline]
    pub fn number_of(&self, entry: &Entry) -> u64 {
        self.first + u64::from(entry.offset) * self.step()
    }

    /// The place of the first entry from this number on. Until any has been taken out, that needs no search.
    pub fn place_of(&self, number: u64) -> usize {
        let guess = (number.saturating_sub(self.first) / self.step()) as usize;
        let is_before = |it: &Entry| self.number_of(it) < number;
        match self.entries.get(guess.wrapping_sub(1)..=guess) {
            Some([before, it]) if is_before(before) && !is_before(it) => guess,
            _ => self.entries.partition_point(is_before),
        }
    }

    #[inline]
    fn step(&self) -> u64 {
        if self.is_promoted { 1 } else { STEP }
    }

    /// The number that would follow its last event's.
    #[inline]
    pub fn end(&self) -> u64 {
        self.entries.last().map_or(self.first, |last| self.number_of(last) + self.step())
    }

    /// Moves the events of a later chunk of its kind to its end, with only the payloads that they need. A number that is out of
    /// reach is lowered, which makes its event seem to wait for longer.
    pub fn take_over(&mut self, later: &mut Self) {
        let steps = (later.first - self.first) / self.step();
        let mut entries = std::mem::take(&mut later.entries);
        for mut entry in entries.drain(..) {
            entry.offset = (steps + u64::from(entry.offset)).try_into().unwrap_or(u32::MAX);
            entry.event.move_payload(later, self);
            self.entries.push(entry);
        }
        (self.overtaken, later.entries) = (self.overtaken + later.overtaken, entries);
    }

    /// Gives up the payloads of messages that have gone. Returns its old buffers.
    pub fn compact(&mut self) -> Self {
        let mut old = std::mem::replace(
            self,
            Self { first: self.first, is_promoted: self.is_promoted, wait: self.wait.clone(), ..Self::default() },
        );
        self.take_over(&mut old);
        self.shrink_to(0);
        old
    }

    /// What it is charged.
    pub fn used_bytes(&self) -> usize {
        size_of::<Self>() + self.payload_bytes() + size_of_val(&self.entries[..])
    }

    pub fn room_bytes(&self) -> usize {
        self.payloads.capacity() + self.shared_bytes + self.entries.capacity() * size_of::<Entry>()
    }

    pub fn clear(&mut self) {
        self.entries.clear();
        self.payloads.clear();
        self.shared.clear();
        (self.shared_bytes, self.overtaken, self.wait, self.is_promoted) = Default::default();
    }

    pub fn shrink_to(&mut self, bytes: usize) {
        self.entries.shrink_to(bytes / size_of::<Entry>());
        self.payloads.shrink_to(bytes);
    }
}

/// The events of a row of chunks, each with its author and its chunk.
#[derive(Debug, Clone)]
pub struct Entries<'a> {
    entries: std::slice::Iter<'a, Entry>,
    chunk: Option<&'a Chunk>,
    sealed: vec_deque::Iter<'a, Arc<Chunk>>,
    open: Option<&'a Chunk>,
    left: usize,
}

impl<'a> Entries<'a> {
    /// So many, after those that are skipped in the first chunk.
    #[inline]
    pub fn new(sealed: vec_deque::Iter<'a, Arc<Chunk>>, open: Option<&'a Chunk>, skip: usize, left: usize) -> Self {
        let mut entries = Self { entries: [].iter(), chunk: None, sealed, open, left };
        entries.begin_chunk(skip);
        entries
    }

    #[inline]
    fn begin_chunk(&mut self, skip: usize) -> Option<()> {
        let chunk = self.sealed.next().map(|it| &**it).or_else(|| self.open.take())?;
        (self.entries, self.chunk) = (chunk.entries[skip..].iter(), Some(chunk));
        Some(())
    }

    /// The next, unless it begins another chunk.
    #[inline]
    pub fn peek(&self) -> Option<(Author, &'a QueuedEvent, &'a Chunk)> {
        let Entry { author, event, .. } = self.entries.as_slice().first().filter(|_| self.left > 0)?;
        Some((*author, event, self.chunk?))
    }
}

impl<'a> Iterator for Entries<'a> {
    type Item = (Author, &'a QueuedEvent, &'a Chunk);

    #[inline(always)]
    fn next(&mut self) -> Option<Self::Item> {
        self.left = self.left.checked_sub(1)?;
        loop {
            match self.entries.next() {
                Some(Entry { event: QueuedEvent::Withdrawn, .. }) => {}
                Some(Entry { author, event, .. }) => return Some((*author, event, self.chunk?)),
                None => self.begin_chunk(0)?,
            }
        }
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        (self.left, Some(self.left))
    }
}

impl ExactSizeIterator for Entries<'_> {}
