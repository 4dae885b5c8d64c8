//! Chunks that the log has freed, kept so that a steady publisher neither allocates nor faults pages in.

use std::collections::VecDeque;
use std::ops::RangeInclusive;

/// Only so many of the latest are looked at. Among messages of mixed sizes, nearly each finds one that fits.
const LOOKED_AT: usize = 64;

#[derive(Debug, Default)]
pub(super) struct Spares {
    /// Oldest first.
    chunks: VecDeque<Vec<u8>>,
    bytes: usize,
}

impl Spares {
    /// The size of the one that `take` would give.
    pub fn find(&self, sizes: RangeInclusive<usize>) -> Option<usize> {
        self.place_of(sizes).map(|place| self.chunks[place].capacity())
    }

    pub fn take(&mut self, sizes: RangeInclusive<usize>) -> Option<Vec<u8>> {
        let chunk = self.chunks.remove(self.place_of(sizes)?)?;
        self.bytes -= chunk.capacity();
        Some(chunk)
    }

    pub fn put(&mut self, mut chunk: Vec<u8>) {
        chunk.clear();
        self.bytes += chunk.capacity();
        self.chunks.push_back(chunk);
    }

    /// Frees the oldest, until no more than so many bytes are left.
    pub fn trim(&mut self, most_bytes: usize) {
        while let Some(chunk) = self.chunks.pop_front_if(|_| self.bytes > most_bytes) {
            self.bytes -= chunk.capacity();
        }
    }

    fn place_of(&self, sizes: RangeInclusive<usize>) -> Option<usize> {
        (0..self.chunks.len()).rev().take(LOOKED_AT).find(|&place| sizes.contains(&self.chunks[place].capacity()))
    }
}
