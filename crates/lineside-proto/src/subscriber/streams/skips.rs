//! The messages that a stream has passed without a word, because no subscription wanted them then.
//!
//! A later one may rewind to them. They are then fetched if that keeps the order, and otherwise named in a notice.
//! So the record is exact as far back as a rewind can reach.

use std::collections::VecDeque;
use std::ops::Range;

/// Of what has left the window. Beyond this the oldest are joined, with what was delivered between them.
const OLD_RANGES: usize = 16;

/// If no heartbeat says where the window begins, so many messages back count as having left it. That is 4 MiB of words.
const LONGEST_REACH: u64 = 1 << 24;

#[derive(Debug, Default)]
pub struct Skips {
    /// Disjoint and ascending. Within the window, each took a call by the application.
    ranges: Vec<Range<u64>>,
    /// A stream of several topics can skip every other message. So those get a bit each, by 64s from an ascending number.
    words: VecDeque<(u64, u64)>,
}

impl Skips {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.words.is_empty()
    }

    pub fn add(&mut self, mut new: Range<u64>) {
        if new.is_empty() {
            return;
        }
        let place = self.ranges.iter().rposition(|it| it.end < new.start).map_or(0, |before| before + 1);
        while let Some(touched) = self.ranges.get(place).filter(|it| it.start <= new.end) {
            new = new.start.min(touched.start)..new.end.max(touched.end);
            self.ranges.remove(place);
        }
        self.ranges.insert(place, new);
    }

    pub fn add_one(&mut self, seq: u64) {
        let (first, bit) = (seq - seq % 64, 1 << (seq % 64));
        let place = self.words.iter().rposition(|word| word.0 < first).map_or(0, |before| before + 1);
        if let Some(word) = self.words.get_mut(place).filter(|word| word.0 == first) {
            word.1 |= bit;
        } else {
            self.words.insert(place, (first, bit));
            self.expire_before(seq.saturating_sub(LONGEST_REACH));
        }
    }

    /// No rewind can reach the messages before this.
    pub fn expire_before(&mut self, oldest: u64) {
        while let Some(&word) = self.words.front().filter(|word| word.0 + 64 <= oldest) {
            self.words.pop_front();
            runs(word).for_each(|run| self.add(run));
        }
        let joined = self.ranges.partition_point(|it| it.end <= oldest).saturating_sub(OLD_RANGES);
        join_first(joined, &mut self.ranges);
    }

    /// Removes and returns what lies within a range, in order and in as few ranges as can be.
    pub fn take(&mut self, within: Range<u64>) -> Vec<Range<u64>> {
        let mut taken = Vec::new();
        for it in std::mem::take(&mut self.ranges) {
            self.add(it.start..it.end.min(within.start));
            self.add(it.start.max(within.end)..it.end);
            taken.push(it.start.max(within.start)..it.end.min(within.end));
        }
        self.words.retain_mut(|(first, bits)| {
            let below = |seq: u64| ((1u128 << seq.saturating_sub(*first).min(64)) - 1) as u64;
            let common = *bits & below(within.end) & !below(within.start);
            taken.extend(runs((*first, common)));
            *bits ^= common;
            *bits != 0
        });
        taken.retain(|it| !it.is_empty());
        taken.sort_unstable_by_key(|it| it.start);
        taken.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            earlier.end = if touches { earlier.end.max(later.end) } else { earlier.end };
            touches
        });
        taken
    }
}

/// Joins so many of the first ranges to the next, with what lies between them.
pub fn join_first(count: usize, ranges: &mut Vec<Range<u64>>) {
    if count > 0 {
        ranges[count].start = ranges[0].start;
        ranges.drain(..count);
    }
}

fn runs((first, mut bits): (u64, u64)) -> impl Iterator<Item = Range<u64>> {
    std::iter::from_fn(move || {
        let start = (bits != 0).then(|| bits.trailing_zeros())?;
        let end = start + (bits >> start).trailing_ones();
        bits &= bits.wrapping_add(1 << start);
        Some(first + u64::from(start)..first + u64::from(end))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use rand::{Rng, SeedableRng};

    use super::*;

    #[test]
    fn a_stream_that_is_dropped_many_times_names_only_what_it_skipped() {
        let (mut skips, skipped) = (Skips::default(), Vec::from_iter((1..=20).map(|n| 10 * n..10 * n + 5)));
        skipped.iter().for_each(|range| skips.add(range.clone()));
        assert_eq!(skips.take(0..u64::MAX), skipped, "a delivered message would be named");
    }

    #[test]
    fn within_the_window_it_agrees_with_a_set() {
        let mut rng = rand_chacha::ChaCha12Rng::seed_from_u64(0);
        let (mut skips, mut set) = (Skips::default(), BTreeSet::new());
        for oldest in 0..20_000 {
            let first = oldest + rng.random_range(0..500);
            let some = first..first + rng.random_range(0..150);
            match rng.random_range(0..100) {
                0 => (skips.add(some.clone()), set.extend(some)).0,
                1 => (some.clone().for_each(|seq| skips.add_one(seq)), set.extend(some)).0,
                2..6 => {
                    let (taken, due) = (skips.take(some.clone()), some.filter(|seq| set.remove(seq)));
                    assert!(taken.is_sorted_by(|a, b| a.end < b.start) && taken.into_iter().flatten().eq(due));
                }
                _ => (skips.add_one(first), set.insert(first)).0,
            }
            skips.expire_before(oldest);
        }
        assert!(skips.ranges.len() < 2 * OLD_RANGES && skips.words.len() < 12);
        let left = BTreeSet::from_iter(skips.take(0..u64::MAX).into_iter().flatten());
        assert!(skips.is_empty() && left.is_superset(&set));
    }
}
