//! A set of one epoch's streams, so that regular work can keep to those that need it.

use std::ops::Range;

use fixedbitset::FixedBitSet;

use crate::StreamId;

/// The first so many streams are kept in place. A desk looks at several sets for each packet, and on a machine that runs
/// many desks, each pointer that it follows is a miss in the cache.
const IN_PLACE: usize = u64::BITS as usize;

#[derive(Debug, Default)]
pub(crate) struct StreamSet {
    first: u64,
    /// By index, so that its own first bits stay clear.
    rest: FixedBitSet,
}

impl StreamSet {
    #[inline]
    pub fn contains(&self, stream: StreamId) -> bool {
        match stream.index() {
            index @ ..IN_PLACE => self.first >> index & 1 == 1,
            index => self.rest.contains(index),
        }
    }

    #[inline]
    pub fn insert(&mut self, stream: StreamId) {
        match stream.index() {
            index @ ..IN_PLACE => self.first |= 1 << index,
            index => self.rest.grow_and_insert(index),
        }
    }

    /// Says whether it was there.
    #[inline]
    pub fn remove(&mut self, stream: StreamId) -> bool {
        let was_there = self.contains(stream);
        match stream.index() {
            index @ ..IN_PLACE => self.first &= !(1 << index),
            index if was_there => self.rest.remove(index),
            _ => {}
        }
        was_there
    }

    pub fn count(&self) -> usize {
        self.first.count_ones() as usize + self.rest.count_ones(..)
    }

    pub fn has_any_of(&self, indices: Range<usize>) -> bool {
        let end = indices.end.min(self.rest.len());
        self.first_ones().any(|index| indices.contains(&index))
            || (indices.start < end && self.rest.contains_any_in_range(indices.start..end))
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
        self.first_ones().chain(self.rest.ones()).map(|index| StreamId(index as u32))
    }

    fn first_ones(&self) -> impl Iterator<Item = usize> + use<> {
        let some = |bits: u64| (bits != 0).then_some(bits);
        std::iter::successors(some(self.first), move |bits| some(bits & (bits - 1)))
            .map(|bits| bits.trailing_zeros() as usize)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_an_ordered_set(steps in prop::collection::vec((0..140u32, any::<bool>(), 0..140usize), 0..200)) {
            let (mut set, mut model) = (StreamSet::default(), BTreeSet::new());
            for (id, is_added, start) in steps {
                if is_added {
                    set.insert(StreamId(id));
                    model.insert(id);
                } else {
                    prop_assert_eq!(set.remove(StreamId(id)), model.remove(&id));
                }
                prop_assert!(set.iter().map(|it| it.0).eq(model.iter().copied()) && set.count() == model.len());
                prop_assert_eq!(set.has_any_of(start..start + 9), model.range(start as u32..start as u32 + 9).count() > 0);
            }
        }
    }
}
