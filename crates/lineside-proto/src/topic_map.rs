//! A map from topic numbers, which only rise and of which any may be retired.

use crate::TopicId;
use crate::growth::push_sparingly;

/// A sorted list. Up to the first number that is missing, a lookup is an index, so only those who retire topics pay for a search.
#[derive(Debug)]
pub struct TopicMap<T> {
    values: Vec<Option<T>>,
    /// So many of the first values are at their own numbers.
    dense: usize,
    /// The numbers of the rest.
    ids: Vec<TopicId>,
    len: usize,
}

impl<T> Default for TopicMap<T> {
    fn default() -> Self {
        Self { values: Vec::new(), dense: 0, ids: Vec::new(), len: 0 }
    }
}

impl<T> TopicMap<T> {
    /// How many topics it has.
    pub fn count(&self) -> usize {
        self.len
    }

    /// Adds a topic whose number is above all that it has had.
    pub fn push(&mut self, topic: TopicId, value: T) {
        if topic.0 as usize == self.dense && self.ids.is_empty() {
            self.dense += 1;
        } else {
            self.ids.push(topic);
        }
        push_sparingly(&mut self.values, Some(value));
        self.len += 1;
    }

    /// A topic's value.
    #[inline(always)]
    pub fn get(&self, topic: TopicId) -> Option<&T> {
        self.values[self.place_of(topic).ok()?].as_ref()
    }

    /// Starts to bring a topic's value into the cache. It guesses the place, so it is of use only until topics are retired.
    #[inline(always)]
    pub(crate) fn prefetch(&self, topic: TopicId) {
        lineside_prefetch::item(&self.values, topic.0 as usize, size_of::<T>());
    }

    /// A topic's value, to change.
    #[inline]
    pub fn get_mut(&mut self, topic: TopicId) -> Option<&mut T> {
        let place = self.place_of(topic).ok()?;
        self.values[place].as_mut()
    }

    /// The list closes up once half of it is vacant.
    pub fn remove(&mut self, topic: TopicId) -> Option<T> {
        let place = self.place_of(topic).ok()?;
        let value = self.values[place].take()?;
        self.len -= 1;
        if self.len < self.values.len() / 2 {
            self.retain(|_, _| true);
        }
        Some(value)
    }

    /// Removes those that fail the test.
    pub fn retain(&mut self, mut keeps: impl FnMut(TopicId, &T) -> bool) {
        let Self { values, dense, ids, .. } = std::mem::take(self);
        for (id, value) in (0..dense as u32).map(TopicId).chain(ids).zip(values) {
            value.filter(|it| keeps(id, it)).into_iter().for_each(|it| self.push(id, it));
        }
    }

    /// Ascending, from this number on.
    pub fn iter_from(&self, first: u32) -> impl Iterator<Item = (TopicId, &T)> + Clone {
        let (Ok(start) | Err(start)) = self.place_of(TopicId(first));
        let sparse = self.ids[start.saturating_sub(self.dense)..].iter().copied();
        let ids = (start as u32..self.dense as u32).map(TopicId).chain(sparse);
        ids.zip(&self.values[start..]).filter_map(|(id, value)| Some((id, value.as_ref()?)))
    }

    /// Ascending.
    pub fn values_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.values.iter_mut().flatten()
    }

    /// Where it is, or else where it would be.
    #[inline]
    fn place_of(&self, topic: TopicId) -> Result<usize, usize> {
        if (topic.0 as usize) < self.dense { Ok(topic.0 as usize) } else { self.search(topic) }
    }

    #[inline(never)]
    fn search(&self, topic: TopicId) -> Result<usize, usize> {
        self.ids.binary_search(&topic).map(|place| self.dense + place).map_err(|place| self.dense + place)
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeMap;

    use proptest::prelude::*;

    use super::*;

    proptest! {
        #[test]
        fn agrees_with_a_tree_and_is_never_mostly_vacant(
            steps in prop::collection::vec((any::<bool>(), 0..40u32), 0..200),
        ) {
            let (mut map, mut tree, mut next) = (TopicMap::default(), BTreeMap::new(), 0);
            for (adds, number) in steps {
                if adds {
                    next += number / 35;
                    map.push(TopicId(next), number);
                    tree.insert(TopicId(next), number);
                    next += 1;
                } else {
                    prop_assert_eq!(map.remove(TopicId(number % (next + 1))), tree.remove(&TopicId(number % (next + 1))));
                }
                prop_assert!((0..=next).all(|id| map.get(TopicId(id)) == tree.get(&TopicId(id))));
                prop_assert!(map.iter_from(number).eq(tree.range(TopicId(number)..).map(|(&id, value)| (id, value))));
                prop_assert!(map.count() == tree.len() && map.values.len() <= 2 * tree.len() + 1);
            }
        }
    }
}
