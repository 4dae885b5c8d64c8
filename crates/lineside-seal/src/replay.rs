//! Which counters of one channel have been seen. One that 960 others have overtaken may be refused, and so repaired like
//! any other loss.

use std::collections::VecDeque;
use std::hash::Hash;

use rustc_hash::FxHashMap;

const WORDS: u32 = 16;
const REMEMBERED: usize = 960;

/// About 3 MiB for each of the two generations.
const BRIEF_CHANNELS: usize = 57_344;

/// For unicast, whose sender counts what it sends to everyone: the distance between two counters says nothing of how
/// many came here between them. So this keeps the counters themselves.
#[derive(Clone, Default)]
pub(crate) struct SparseWindow {
    /// The highest that has been forgotten. Counters begin at 1.
    floor: u32,
    /// Ascending.
    seen: VecDeque<u32>,
}

impl SparseWindow {
    pub fn has_reached(&self, counter: u32) -> bool {
        self.seen.back().is_some_and(|&newest| newest >= counter)
    }

    /// Notes `counter`, and says whether it is new.
    pub fn admit(&mut self, counter: u32) -> bool {
        match if self.has_reached(counter) { self.seen.binary_search(&counter) } else { Err(self.seen.len()) } {
            Err(index) if counter > self.floor => self.seen.insert(index, counter),
            _ => return false,
        }
        if self.seen.len() > REMEMBERED {
            self.floor = self.seen.pop_front().unwrap_or(self.floor);
        }
        true
    }
}

/// For a group, of which a member gets every datagram: the sliding bitmap of RFC 6479.
#[derive(Default)]
pub(crate) struct ReplayWindow {
    newest_word: u32,
    seen: [u64; WORDS as usize],
}

impl ReplayWindow {
    /// Notes `counter`, and says whether it is new.
    pub fn admit(&mut self, counter: u32) -> bool {
        let (word, bit) = (counter / 64, 1 << (counter % 64));
        if word + WORDS <= self.newest_word {
            return false;
        }
        for reused in (self.newest_word + 1..=word).take(WORDS as usize) {
            self.seen[(reused % WORDS) as usize] = 0;
        }
        self.newest_word = self.newest_word.max(word);
        let seen = &mut self.seen[(word % WORDS) as usize];
        let is_new = *seen & bit == 0;
        *seen |= bit;
        is_new
    }
}

/// For channels that have no room for a window: the highest few counters of each, ascending.
pub(crate) struct BriefWindows<K> {
    /// When the first is full it becomes the second. So only a channel is forgotten that so many others have come after.
    generations: [FxHashMap<K, [u32; 8]>; 2],
}

impl<K: Hash + Eq> BriefWindows<K> {
    pub fn new() -> Self {
        Self { generations: Default::default() }
    }

    pub fn has_passed(&self, channel: &K, counter: u32) -> bool {
        let seen = self.generations.iter().find_map(|it| it.get(channel));
        seen.is_some_and(|seen| counter <= seen[0] || seen.contains(&counter))
    }

    pub fn note(&mut self, channel: K, counter: u32) {
        let mut seen = self.generations.iter_mut().find_map(|it| it.remove(&channel)).unwrap_or_default();
        seen[0] = counter;
        seen.sort_unstable();
        if self.generations[0].len() == BRIEF_CHANNELS {
            self.generations[1] = std::mem::take(&mut self.generations[0]);
        }
        self.generations[0].insert(channel, seen);
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn a_sparse_window_admits_each_counter_once_unless_it_is_older_than_all_that_are_remembered() {
        let (mut window, mut seen, mut front) = (SparseWindow::default(), BTreeSet::new(), 1u32);
        for step in 0..20_000u32 {
            let chance = step.wrapping_mul(0x9e37_79b9) >> 8;
            front += if chance % 1000 == 0 { 300_000 } else { chance % 3 };
            let counter = front.saturating_sub(chance / 3 % 3000).max(1);
            let is_due = !seen.contains(&counter) && seen.range(counter..).nth(REMEMBERED).is_none();
            assert_eq!(window.admit(counter), is_due, "{counter}");
            seen.extend(is_due.then_some(counter));
        }
    }

    #[test]
    fn agrees_with_a_set_that_forgets_nothing() {
        for start in [0, u32::MAX - 400_000] {
            let (mut window, mut seen, mut front) = (ReplayWindow::default(), BTreeSet::new(), start);
            for step in 0..50_000u32 {
                let chance = step.wrapping_mul(0x9e37_79b9) >> 8;
                front += if chance % 1000 == 0 { 3000 } else { chance % 3 };
                let counter = front.saturating_sub(chance / 3 % 1200);
                let is_recent = seen.last().is_none_or(|&newest: &u32| newest.saturating_sub(counter) <= 960);
                if window.admit(counter) {
                    assert!(seen.insert(counter), "{counter} was admitted twice");
                } else {
                    assert!(seen.contains(&counter) || !is_recent, "{counter} is new and recent");
                }
            }
        }
    }
}
