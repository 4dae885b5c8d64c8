//! One deadline for each of many numbered things, with the earliest always at hand.

use crate::Instant;

/// A tournament tree: the leaves are deadlines, and each parent is the earlier of its children.
#[derive(Debug, Clone)]
pub(crate) struct Timers {
    tree: Vec<Instant>,
}

impl Default for Timers {
    fn default() -> Self {
        Self { tree: vec![Instant::NEVER; 2] }
    }
}

impl Timers {
    pub fn set(&mut self, index: usize, deadline: Instant) {
        while index >= self.leaves() {
            self.grow();
        }
        let (mut node, mut earliest) = (self.leaves() + index, deadline);
        while node > 0 && self.tree[node] != earliest {
            self.tree[node] = earliest;
            earliest = earliest.min(self.tree[node ^ 1]);
            node /= 2;
        }
    }

    pub fn earliest(&self) -> Instant {
        self.tree[1]
    }

    /// The index with the earliest deadline, if that has come. It stays due until it is set again.
    pub fn due(&self, now: Instant) -> Option<usize> {
        if self.earliest() > now || self.earliest() == Instant::NEVER {
            return None;
        }
        let mut node = 1;
        while node < self.leaves() {
            node = 2 * node + usize::from(self.tree[2 * node] != self.tree[node]);
        }
        Some(node - self.leaves())
    }

    fn leaves(&self) -> usize {
        self.tree.len() / 2
    }

    fn grow(&mut self) {
        let deadlines = self.tree.split_off(self.leaves());
        self.tree = vec![Instant::NEVER; 4 * deadlines.len()];
        for (index, deadline) in deadlines.into_iter().enumerate() {
            self.set(index, deadline);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    proptest::proptest! {
        #[test]
        fn agrees_with_a_plain_search(sets in proptest::collection::vec((0..40usize, 0..50u64), 1..200)) {
            let (mut timers, mut model) = (Timers::default(), [Instant::NEVER; 40]);
            for (index, nanos) in sets {
                model[index] = Instant::from_nanos(nanos);
                timers.set(index, model[index]);
                let (first, &earliest) = model.iter().enumerate().min_by_key(|(_, at)| **at).unwrap();
                assert_eq!((timers.earliest(), timers.due(earliest)), (earliest, Some(first)));
            }
        }
    }
}
