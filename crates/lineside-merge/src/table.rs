//! A table of topics, which are found by name when they are declared and by key for each message.

use std::collections::BTreeMap;
use std::ops::{Index, IndexMut};

use compact_str::CompactString;

use crate::Kind;

/// Stands for a topic in one [`Ledger`](crate::Ledger) or [`Merge`](crate::Merge).
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TopicKey {
    index: u32,
    /// Tells a slot's occupants apart, so that a key which was kept too long finds nothing.
    generation: u32,
}

impl TopicKey {
    /// A small number for use as an index. A later topic may have it once this one has been dropped.
    pub fn index(self) -> usize {
        self.index as usize
    }
}

/// A name that is used for both messages and state counts as two topics.
#[derive(Debug, Clone, Hash)]
pub(crate) struct Table<T> {
    slots: Vec<(TopicKey, Option<T>)>,
    free: Vec<u32>,
    keys: BTreeMap<(CompactString, Kind), TopicKey>,
}

impl<T> Table<T> {
    pub fn new() -> Self {
        Self { slots: Vec::new(), free: Vec::new(), keys: BTreeMap::new() }
    }

    pub fn len(&self) -> usize {
        self.keys.len()
    }

    pub fn find(&self, name: &str, kind: Kind) -> Option<TopicKey> {
        self.keys.get(&(name.into(), kind)).copied()
    }

    pub fn insert_with(&mut self, name: &str, kind: Kind, make: impl FnOnce(TopicKey) -> T) -> TopicKey {
        let index = self.free.pop().unwrap_or_else(|| {
            let index = self.slots.len() as u32;
            self.slots.push((TopicKey { index, generation: 0 }, None));
            index
        });
        let (key, slot) = &mut self.slots[index as usize];
        *slot = Some(make(*key));
        self.keys.insert((name.into(), kind), *key);
        *key
    }

    pub fn remove(&mut self, name: &str, kind: Kind) -> Option<T> {
        let index = self.keys.remove(&(name.into(), kind))?.index;
        let (key, slot) = &mut self.slots[index as usize];
        key.generation = key.generation.wrapping_add(1);
        self.free.push(index);
        slot.take()
    }

    #[inline]
    pub fn get(&self, key: TopicKey) -> Option<&T> {
        self.slots.get(key.index()).filter(|slot| slot.0 == key)?.1.as_ref()
    }

    #[inline]
    pub fn get_mut(&mut self, key: TopicKey) -> Option<&mut T> {
        self.slots.get_mut(key.index()).filter(|slot| slot.0 == key)?.1.as_mut()
    }

    pub fn iter(&self) -> impl Iterator<Item = &T> {
        self.slots.iter().filter_map(|slot| slot.1.as_ref())
    }

    pub fn iter_mut(&mut self) -> impl Iterator<Item = &mut T> {
        self.slots.iter_mut().filter_map(|slot| slot.1.as_mut())
    }
}

impl<T> Index<TopicKey> for Table<T> {
    type Output = T;

    fn index(&self, key: TopicKey) -> &T {
        self.get(key).expect("the topic is in the table")
    }
}

impl<T> IndexMut<TopicKey> for Table<T> {
    fn index_mut(&mut self, key: TopicKey) -> &mut T {
        self.get_mut(key).expect("the topic is in the table")
    }
}
