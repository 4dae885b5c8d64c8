//! Which counters of one channel have been seen. One that 960 others have overtaken may be refused, and so repaired like
//! any other loss.

use std::collections::VecDeque;

const WORDS: u32 = 16;
const REMEMBERED: usize = 960;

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

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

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
