//! Messages in order of publication, stored end to end in chunks that are freed oldest first.

use std::collections::VecDeque;
use std::ops::Range;

use super::spares::Spares;
use crate::{Instant, TopicId};

pub(super) const CHUNK_BYTES: usize = 256 << 10;

/// A small log grows by a part of its size, so that a quiet publisher's memory follows its messages closely.
const SMALL_CHUNK_BYTES: usize = 16 << 10;
const SMALL_LOG_BYTES: usize = 32 * CHUNK_BYTES;

pub(super) const ENTRY_HEADER_BYTES: usize = 16;

/// Freed chunks are kept up to so many bytes, or one part in so many of the log, which is more than a heartbeat frees.
const ALWAYS_SPARE_BYTES: usize = 64 * CHUNK_BYTES;
const SPARE_ONE_IN: usize = 16;

/// Where a message is stored. Later messages have greater addresses.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Address(u64);

impl Address {
    const OFFSET_BITS: u32 = 21;

    fn new(chunk: u64, offset: usize) -> Self {
        Self(chunk << Self::OFFSET_BITS | offset as u64)
    }

    fn chunk(self) -> u64 {
        self.0 >> Self::OFFSET_BITS
    }

    fn offset(self) -> usize {
        (self.0 & ((1 << Self::OFFSET_BITS) - 1)) as usize
    }
}

#[derive(Debug, Clone, Copy)]
pub(super) struct Entry<'a> {
    pub published_at: Instant,
    pub topic: TopicId,
    pub payload: &'a [u8],
}

#[derive(Debug)]
struct Chunk {
    bytes: Vec<u8>,
    newest_at: Instant,
    /// How much had been appended before it.
    offset: usize,
}

#[derive(Debug, Default)]
pub(super) struct Log {
    chunks: VecDeque<Chunk>,
    first_chunk: u64,
    spares: Spares,
    /// Chunks that were made ahead of need.
    reserved: Vec<Vec<u8>>,
    allocated_bytes: usize,
    appended_bytes: usize,
    is_tight: bool,
}

impl Log {
    /// For one of thousands, which may never hold much. It grows by no more than half, or one message.
    pub fn tight() -> Self {
        Self { is_tight: true, ..Self::default() }
    }

    /// The memory that chunks in use occupy.
    #[inline]
    pub fn bytes(&self) -> usize {
        self.allocated_bytes
    }

    /// How much `bytes` would grow if a payload of this length were appended.
    #[inline]
    pub fn growth_for(&self, len: usize) -> usize {
        let needed = ENTRY_HEADER_BYTES + len;
        if self.has_room_for(needed) { 0 } else { self.next_chunk_bytes(needed) }
    }

    #[inline]
    fn has_room_for(&self, needed: usize) -> bool {
        self.chunks.back().is_some_and(|last| last.bytes.capacity() - last.bytes.len() >= needed)
    }

    #[cold]
    fn next_chunk_bytes(&self, needed: usize) -> usize {
        let has_spare = || !self.reserved.is_empty() || self.spares.find(CHUNK_BYTES..=CHUNK_BYTES).is_some();
        let usual =
            if self.allocated_bytes >= SMALL_LOG_BYTES || has_spare() { CHUNK_BYTES } else { SMALL_CHUNK_BYTES };
        let usual = if self.is_tight { usual.min(self.allocated_bytes / 2) } else { usual };
        // Large messages get a chunk of about their own size, or they would leave up to half of each chunk empty.
        if needed > usual / 8 { self.spares.find(needed..=needed + needed / 8).unwrap_or(needed) } else { usual }
    }

    #[inline]
    pub fn room_ahead(&mut self) -> &[std::mem::MaybeUninit<u8>] {
        self.chunks.back_mut().map_or(&[], |last| last.bytes.spare_capacity_mut())
    }

    #[cold]
    fn add_chunk(&mut self, needed: usize, newest_at: Instant) {
        let size = self.next_chunk_bytes(needed);
        let spare = self.spares.take(size..=size).or_else(|| self.reserved.pop_if(|it| it.capacity() == size));
        let bytes = spare.unwrap_or_else(|| Vec::with_capacity(size));
        self.allocated_bytes += bytes.capacity();
        self.chunks.push_back(Chunk { bytes, newest_at, offset: self.appended_bytes });
    }

    /// Makes chunks, written to once so that their pages exist, until `bytes` are in use or reserved.
    pub fn reserve(&mut self, bytes: usize) {
        let chunks = bytes.saturating_sub(self.allocated_bytes) / CHUNK_BYTES;
        self.reserved.resize_with(self.reserved.len().max(chunks), || {
            let mut chunk = std::hint::black_box(vec![1; CHUNK_BYTES]);
            chunk.clear();
            chunk
        });
    }

    #[inline(always)]
    pub fn append(&mut self, entry: Entry<'_>) -> Address {
        if !self.has_room_for(ENTRY_HEADER_BYTES + entry.payload.len()) {
            self.add_chunk(ENTRY_HEADER_BYTES + entry.payload.len(), entry.published_at);
        }
        let last = self.chunks.len() - 1;
        let chunk = &mut self.chunks[last];
        let address = Address::new(self.first_chunk + last as u64, chunk.bytes.len());
        let header = u128::from(entry.published_at.as_nanos()) << 64
            | u128::from(entry.topic.0) << 32
            | entry.payload.len() as u128;
        chunk.bytes.extend_from_slice(&header.to_le_bytes());
        chunk.bytes.extend_from_slice(entry.payload);
        self.appended_bytes = self.appended_bytes.wrapping_add(ENTRY_HEADER_BYTES + entry.payload.len());
        chunk.newest_at = entry.published_at;
        address
    }

    /// Whether the message at an address that `append` returned has yet to be freed.
    #[inline]
    pub fn holds(&self, address: Address) -> bool {
        address.chunk() >= self.first_chunk
    }

    /// The message at such an address.
    #[inline(always)]
    pub fn get(&self, address: Address) -> Entry<'_> {
        let bytes = &self.chunks[(address.chunk() - self.first_chunk) as usize].bytes[address.offset()..];
        let (header, rest) = bytes.split_first_chunk().expect("an address points at a header");
        let header = u128::from_le_bytes(*header);
        Entry {
            published_at: Instant::from_nanos((header >> 64) as u64),
            topic: TopicId((header >> 32) as u32),
            payload: &rest[..header as u32 as usize],
        }
    }

    /// The first message at or after an address, which then moves past it.
    pub fn take_next(&self, from: &mut Address) -> Option<Entry<'_>> {
        let mut address = (*from).max(Address::new(self.first_chunk, 0));
        let len_of = |chunk: u64| self.chunks.get((chunk - self.first_chunk) as usize).map(|it| it.bytes.len());
        if address.offset() == len_of(address.chunk())? {
            address = len_of(address.chunk() + 1).map(|_| Address::new(address.chunk() + 1, 0))?;
        }
        let entry = self.get(address);
        *from = Address::new(address.chunk(), address.offset() + ENTRY_HEADER_BYTES + entry.payload.len());
        Some(entry)
    }

    /// The size of the message at such an address, and of all later ones.
    pub fn bytes_from(&self, address: Address) -> usize {
        let chunk = &self.chunks[(address.chunk() - self.first_chunk) as usize];
        self.appended_bytes.wrapping_sub(chunk.offset) - address.offset()
    }

    /// The addresses of the first chunk that has a message from this time on.
    pub fn chunk_at(&self, time: Instant) -> Range<Address> {
        let chunk = self.first_chunk + self.chunks.partition_point(|chunk| chunk.newest_at < time) as u64;
        Address::new(chunk, 0)..Address::new(chunk + 1, 0)
    }

    /// The oldest address that `free_before` would leave.
    pub fn start_at(&self, edge: Instant) -> Address {
        let freed = self.chunks.iter().take_while(|chunk| chunk.newest_at < edge).count();
        Address::new(self.first_chunk + freed as u64, 0)
    }

    /// Frees the chunks that hold only messages published before `edge`. Returns the time of the newest one freed.
    pub fn free_before(&mut self, edge: Instant) -> Option<Instant> {
        let mut newest_freed = None;
        while let Some(Chunk { bytes, newest_at, .. }) = self.chunks.pop_front_if(|chunk| chunk.newest_at < edge) {
            newest_freed = Some(newest_at);
            self.first_chunk += 1;
            self.allocated_bytes -= bytes.capacity();
            // The allocator keeps smaller ones as well as this could.
            if bytes.capacity() > CHUNK_BYTES / 8 {
                self.spares.put(bytes);
            }
        }
        self.spares.trim(ALWAYS_SPARE_BYTES.max(self.allocated_bytes / SPARE_ONE_IN));
        newest_freed
    }
}
