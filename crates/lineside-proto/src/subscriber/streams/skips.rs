//! The messages that a stream has passed without a word, because no subscription wanted them then.
//!
//! A later one may rewind to them. They are then fetched if that keeps the order, and otherwise named in a notice.

use std::ops::Range;

/// Beyond this the oldest two are joined, with what was delivered between them. A notice then errs wide.
const MAX_RANGES: usize = 16;

/// Disjoint and ascending.
#[derive(Debug, Default)]
pub struct Skips(Vec<Range<u64>>);

impl Skips {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    pub fn add(&mut self, mut new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let place = self.0.iter().rposition(|it| it.end < new.start).map_or(0, |before| before + 1);
        while let Some(touched) = self.0.get(place).filter(|it| it.start <= new.end) {
            new = new.start.min(touched.start)..new.end.max(touched.end);
            self.0.remove(place);
        }
        self.0.insert(place, new);
        if self.0.len() > MAX_RANGES {
            self.0[1].start = self.0[0].start;
            self.0.remove(0);
        }
    }

    /// Removes and returns what lies within a range.
    pub fn take(&mut self, within: Range<u64>) -> Vec<Range<u64>> {
        let mut taken = Vec::new();
        for it in std::mem::take(&mut self.0) {
            let common = it.start.max(within.start)..it.end.min(within.end);
            if common.is_empty() {
                self.add(it);
            } else {
                self.add(it.start..common.start);
                self.add(common.end..it.end);
                taken.push(common);
            }
        }
        taken
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    #[should_panic(expected = "a delivered message would be named")]
    fn a_stream_that_is_dropped_many_times_names_only_what_it_skipped() {
        let (mut skips, skipped) = (Skips::default(), Vec::from_iter((1..=20).map(|n| 10 * n..10 * n + 5)));
        skipped.iter().for_each(|range| skips.add(range.clone()));
        assert_eq!(skips.take(0..u64::MAX), skipped, "a delivered message would be named");
    }
}
