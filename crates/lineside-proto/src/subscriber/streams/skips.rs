//! The messages that a stream has passed without a word, because no subscription wanted them then.
//!
//! A later one may rewind to them. They are then fetched if that keeps the order, and otherwise named in a notice.
//! So the record is exact as far back as the window reaches.

use std::collections::VecDeque;
use std::ops::Range;

use rustc_hash::FxHashMap;

use crate::TopicId;

/// Of what has left the window, which only a long rewind, or a subscription that a frozen clock made late, can be owed. Beyond this the
/// oldest are joined, with what was delivered between them.
const OLD_RANGES: usize = 16;

/// If no heartbeat says where the window begins, so many messages back count as having left it. That is 4 MiB of words.
const LONGEST_REACH: u64 = 1 << 24;

/// The messages in a range: those of one topic, or all of them.
pub type Stretch = (Option<TopicId>, Range<u64>);

#[derive(Debug, Default)]
pub struct Skips {
    /// Skipped whole. Disjoint and ascending. Within the window, each is due to a call by the application.
    ranges: Vec<Range<u64>>,
    singles: Option<Box<Singles>>,
}

/// Messages that were skipped one by one, as every other message of a stream of several topics can be. Each is
/// recorded twice: by its number, and in a run of its topic, within which nothing else of that topic lies.
#[derive(Debug, Default)]
struct Singles {
    /// A bit each, by 64s from an ascending number.
    words: VecDeque<(u64, u64)>,
    /// The bits before this have been dropped.
    words_from: u64,
    /// The runs that the next skip of their topic extends.
    open_runs: FxHashMap<TopicId, Range<u64>>,
    closed_runs: Vec<(TopicId, Range<u64>)>,
}

impl Skips {
    pub fn is_empty(&self) -> bool {
        self.ranges.is_empty() && self.singles.is_none()
    }

    /// The first message from which all were skipped, up to but not including `end`.
    pub fn unbroken_before(&self, mut end: u64) -> u64 {
        while let Some(last) = end.checked_sub(1) {
            let range = self.ranges.get(self.ranges.partition_point(|it| it.end <= last));
            let in_range = range.map_or(0, |it| end.saturating_sub(it.start));
            let in_word = self.singles.as_ref().and_then(|it| {
                let place = it.words.binary_search_by_key(&(last - last % 64), |word| word.0).ok()?;
                Some((it.words[place].1 << (63 - last % 64)).leading_ones().into())
            });
            match in_range.max(in_word.unwrap_or(0)) {
                0 => break,
                skipped => end -= skipped,
            }
        }
        end
    }

    /// The first skipped message from this one on.
    pub fn first_from(&self, seq: u64) -> Option<u64> {
        let in_range = self.ranges.iter().find(|it| it.end > seq).map(|it| it.start);
        let in_word = self.singles.iter().flat_map(|it| &it.words).flat_map(|&it| runs(it)).find(|it| it.end > seq);
        in_range.into_iter().chain(in_word.map(|it| it.start)).min().map(|first| first.max(seq))
    }

    pub fn add(&mut self, new: Range<u64>) {
        if !new.is_empty() {
            self.close_runs();
            insert(new, &mut self.ranges);
        }
    }

    /// The stream has just passed this message.
    pub fn add_one(&mut self, topic: TopicId, seq: u64) {
        let singles = self.singles.get_or_insert_default();
        singles.open_runs.entry(topic).or_insert(seq..seq).end = seq + 1;
        singles.words_from = singles.words_from.min(seq);
        let (first, bit) = (seq - seq % 64, 1 << (seq % 64));
        match singles.words.back_mut() {
            Some(word) if word.0 == first => word.1 |= bit,
            _ => singles.words.push_back((first, bit)),
        }
        if seq - singles.words[0].0 >= LONGEST_REACH + 64 {
            self.expire_before(seq - LONGEST_REACH);
        }
    }

    /// A message of this topic has been delivered.
    #[inline]
    pub fn close_run(&mut self, topic: TopicId) {
        if let Some(singles) = &mut self.singles {
            singles.closed_runs.extend(singles.open_runs.remove_entry(&topic));
        }
    }

    /// The stream has passed messages whose topics are not known.
    pub fn close_runs(&mut self) {
        if let Some(singles) = self.singles.as_mut().filter(|it| !it.open_runs.is_empty()) {
            singles.closed_runs.extend(singles.open_runs.drain());
        }
    }

    /// No rewind can reach the messages before this.
    pub fn expire_before(&mut self, oldest: u64) {
        if let Some(singles) = &mut self.singles {
            while let Some((first, _)) = singles.words.pop_front_if(|word| word.0 + 64 <= oldest) {
                singles.words_from = first + 64;
            }
            let is_old = |run: &Range<u64>| run.end <= singles.words_from;
            let excess = singles.closed_runs.iter().filter(|it| is_old(&it.1)).count().saturating_sub(OLD_RANGES);
            for (_, run) in singles.closed_runs.extract_if(.., |it| is_old(&it.1)).take(excess) {
                insert(run, &mut self.ranges);
            }
        }
        let joined = self.ranges.partition_point(|it| it.end <= oldest).saturating_sub(OLD_RANGES);
        if joined > 0 {
            self.ranges[joined].start = self.ranges[0].start;
            self.ranges.drain(..joined);
        }
    }

    /// Removes what lies within a range, and returns it in order, with how many messages it is known to be.
    /// It is given by numbers alone if that takes at most `most` ranges, and otherwise topic by topic.
    pub fn take(&mut self, within: Range<u64>, most: usize) -> (Vec<Stretch>, u64) {
        if within.is_empty() {
            return (Vec::new(), 0);
        }
        self.close_runs();
        let (mut whole, mut by_topic) = (Vec::new(), Vec::new());
        for range in std::mem::take(&mut self.ranges) {
            let (inside, outside) = split(range, &within);
            self.ranges.extend(outside);
            whole.extend(inside);
        }
        let (mut by_number, mut are_numbers_known) = (whole.clone(), true);
        if let Some(singles) = &mut self.singles {
            for (topic, run) in std::mem::take(&mut singles.closed_runs) {
                let (inside, outside) = split(run, &within);
                singles.closed_runs.extend(outside.map(|run| (topic, run)));
                by_topic.extend(inside.map(|run| (Some(topic), run)));
            }
            are_numbers_known = by_topic.iter().all(|(_, run)| run.start >= singles.words_from);
            singles.words.retain_mut(|(first, bits)| {
                let below = |seq: u64| ((1u128 << seq.saturating_sub(*first).min(64)) - 1) as u64;
                let common = *bits & below(within.end) & !below(within.start);
                by_number.extend(runs((*first, common)));
                *bits ^= common;
                *bits != 0
            });
        }
        self.singles.take_if(|it| it.closed_runs.is_empty());
        by_number.sort_by_key(|it| it.start);
        by_number.dedup_by(|later, earlier| {
            let touches = later.start <= earlier.end;
            earlier.end = if touches { earlier.end.max(later.end) } else { earlier.end };
            touches
        });
        let messages = by_number.iter().map(|it| it.end - it.start).sum();
        if are_numbers_known && by_number.len() <= most {
            return (by_number.into_iter().map(|it| (None, it)).collect(), messages);
        }
        by_topic.extend(whole.into_iter().map(|it| (None, it)));
        by_topic.sort_by_key(|(topic, range)| (range.start, *topic));
        (by_topic, messages)
    }
}

/// Adds a range to disjoint and ascending ones, and joins it to those that it touches.
fn insert(mut new: Range<u64>, ranges: &mut Vec<Range<u64>>) {
    let place = ranges.partition_point(|it| it.end < new.start);
    while let Some(touched) = ranges.get(place).filter(|it| it.start <= new.end) {
        new = new.start.min(touched.start)..new.end.max(touched.end);
        ranges.remove(place);
    }
    ranges.insert(place, new);
}

/// The part of a range that is within another, and the parts that are not.
fn split(range: Range<u64>, within: &Range<u64>) -> (Option<Range<u64>>, impl Iterator<Item = Range<u64>> + use<>) {
    let inside = range.start.max(within.start)..range.end.min(within.end);
    let outside = [range.start..range.end.min(within.start), range.start.max(within.end)..range.end];
    (Some(inside).filter(|it| !it.is_empty()), outside.into_iter().filter(|it| !it.is_empty()))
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

    fn topic_of(seq: u64) -> TopicId {
        TopicId((seq.wrapping_mul(0x9e37_79b9) >> 16) as u32 % 5)
    }

    /// Ascending, with any that is named twice.
    fn named(stretches: Vec<Stretch>) -> Vec<u64> {
        let each = |(topic, range): Stretch| range.filter(move |&seq| topic.is_none_or(|it| it == topic_of(seq)));
        let mut named = Vec::from_iter(stretches.into_iter().flat_map(each));
        named.sort_unstable();
        named
    }

    #[test]
    fn a_stream_that_is_dropped_many_times_names_only_what_it_skipped() {
        let (mut skips, skipped) = (Skips::default(), Vec::from_iter((1..=20).map(|n| 10 * n..10 * n + 5)));
        skipped.iter().for_each(|range| skips.add(range.clone()));
        let taken = skips.take(0..u64::MAX, 16).0;
        assert_eq!(taken, Vec::from_iter(skipped.into_iter().map(|it| (None, it))), "a delivered message is named");
    }

    #[test]
    fn a_topic_that_was_skipped_for_longer_than_the_window_is_named_exactly() {
        let (mut skips, skipped) = (Skips::default(), Vec::from_iter((1..9000).filter(|&it| topic_of(it).0 == 2)));
        skipped.iter().for_each(|&seq| skips.add_one(topic_of(seq), seq));
        skips.expire_before(8000);
        assert_eq!(named(skips.take(0..u64::MAX, usize::MAX).0), skipped);
    }

    #[test]
    fn within_the_window_it_agrees_with_a_set() {
        let mut rng = rand_chacha::ChaCha12Rng::seed_from_u64(0);
        let (mut skips, mut set) = (Skips::default(), BTreeSet::new());
        let (mut next, mut oldest, mut is_wanted) = (1u64, 1, [false; 5]);
        for _ in 0..200_000 {
            let first = rng.random_range(oldest..=next);
            match rng.random_range(0..1000) {
                0..3 => {
                    let jump = next..next + rng.random_range(0..150);
                    next = jump.end;
                    skips.add(jump.clone());
                    set.extend(jump);
                }
                // A loss notice.
                3..6 => (skips.close_runs(), next += rng.random_range(1..20)).0,
                6..20 => is_wanted[rng.random_range(0..5)] ^= true,
                20..26 => {
                    let (within, most) = (first..first + rng.random_range(0..300), rng.random_range(0..20));
                    let (taken, messages) = skips.take(within.clone(), most);
                    let due = Vec::from_iter(within.filter(|seq| set.remove(seq)));
                    assert!(taken.is_sorted_by_key(|it| it.1.start));
                    assert_eq!((messages, named(taken)), (due.len() as u64, due));
                }
                // The stream goes back.
                26 => {
                    skips.take(first..u64::MAX, 0);
                    set.split_off(&first);
                    next = first;
                }
                _ if is_wanted[topic_of(next).0 as usize] => (skips.close_run(topic_of(next)), next += 1).0,
                _ => (skips.add_one(topic_of(next), next), set.insert(next), next += 1).0,
            }
            oldest = oldest.max(next.saturating_sub(500));
            skips.expire_before(oldest);
            let kept = skips.singles.as_ref().map_or(0, |it| it.words.len() + it.closed_runs.len());
            assert!(skips.ranges.len() < 2 * OLD_RANGES && kept < 200);
        }
        let left = BTreeSet::from_iter(named(skips.take(0..u64::MAX, 0).0));
        assert!(skips.is_empty() && left.is_superset(&set));
    }
}
