//! A set of one epoch's streams, so that regular work can keep to those that need it.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use crate::StreamId;

#[derive(Debug, Default)]
pub(crate) struct StreamSet(FixedBitSet);

impl StreamSet {
    #[inline]
    pub fn contains(&self, stream: StreamId) -> bool {
        self.0.contains(stream.index())
    }

    #[inline]
    pub fn insert(&mut self, stream: StreamId) {
        self.0.grow_and_insert(stream.index());
    }

    /// Says whether it was there.
    #[inline]
    pub fn remove(&mut self, stream: StreamId) -> bool {
        self.contains(stream).then(|| self.0.remove(stream.index())).is_some()
    }

    pub fn count(&self) -> usize {
        self.0.count_ones(..)
    }

    pub fn has_any_of(&self, indices: Range<usize>) -> bool {
        let end = indices.end.min(self.0.len());
        indices.start < end && self.0.contains_any_in_range(indices.start..end)
    }

    /// Ascending, and without those of another set.
    pub fn without<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = StreamId> {
        self.iter().filter(|&stream| !other.contains(stream))
    }

    /// Ascending from this index, and then from the beginning.
    pub fn iter_round(&self, first: usize) -> impl Iterator<Item = StreamId> {
        let is_early = move |stream: &StreamId| stream.index() < first;
        self.iter().skip_while(is_early).chain(self.iter().take_while(is_early))
    }

    /// Ascending.
    pub fn iter(&self) -> impl Iterator<Item = StreamId> {
        self.0.ones().map(|index| StreamId(index as u32))
    }
}
