//! The messages of snapshots. Each snapshot is stored by itself, so that one that is in use keeps no other.

use std::collections::BTreeMap;
use std::ops::Range;

use super::log::{Address, Entry, Log};
use crate::StreamId;

#[derive(Debug)]
struct Stored {
    log: Log,
    addresses: Vec<Address>,
}

impl Stored {
    fn bytes(&self) -> usize {
        self.log.bytes() + size_of_val(self.addresses.as_slice())
    }
}

/// A snapshot is known by its stream and its first message. One with no message is not here.
#[derive(Debug, Default)]
pub(in crate::publisher) struct SnapshotStore {
    stored: BTreeMap<(StreamId, u64), Stored>,
    bytes: usize,
}

impl SnapshotStore {
    pub(super) fn bytes(&self) -> usize {
        self.bytes
    }

    pub(super) fn append(&mut self, snapshot: (StreamId, u64), entry: Entry<'_>) {
        let stored = self.stored.entry(snapshot).or_insert_with(|| Stored { log: Log::tight(), addresses: Vec::new() });
        self.bytes -= stored.bytes();
        stored.addresses.push(stored.log.append(entry));
        self.bytes += stored.bytes();
    }

    pub fn free(&mut self, snapshot: (StreamId, u64)) {
        self.bytes -= self.stored.remove(&snapshot).map_or(0, |it| it.bytes());
    }

    pub(super) fn get(&self, stream: StreamId, seq: u64) -> Option<Entry<'_>> {
        let (&(_, first), stored) = self.stored.range((stream, 0)..=(stream, seq)).next_back()?;
        Some(stored.log.get(*stored.addresses.get(usize::try_from(seq - first).ok()?)?))
    }

    /// The first message of the last snapshot that begins no later than this one.
    pub(super) fn start_by(&self, stream: StreamId, seq: u64) -> Option<u64> {
        self.beginning_in(stream, 0, seq).next_back().map(|it| it.start)
    }

    /// The first message from this one on that is stored.
    pub(super) fn stored_from(&self, stream: StreamId, seq: u64) -> Option<u64> {
        // Through `gap_around`, the optimiser branches on the unused half of a `None`, which valgrind reports.
        let gap = self.between_neighbours(stream, seq, u64::MAX);
        if gap.contains(&seq) { (gap.end < u64::MAX).then_some(gap.end) } else { Some(seq) }
    }

    /// If a message before `end` is not stored, the whole run of such that it is in.
    pub fn gap_around(&self, stream: StreamId, seq: u64, end: u64) -> Option<Range<u64>> {
        Some(self.between_neighbours(stream, seq, end)).filter(|gap| gap.contains(&seq))
    }

    /// From the end of the last snapshot that begins by this message, to the start of the next, or to `end`.
    fn between_neighbours(&self, stream: StreamId, seq: u64, end: u64) -> Range<u64> {
        let from = self.beginning_in(stream, 0, seq).next_back().map_or(0, |it| it.end);
        let until = self.beginning_in(stream, seq, u64::MAX).next().map_or(end, |it| it.start.min(end));
        from..until
    }

    /// What has been freed after each stored snapshot, in a stream that ends before message `end`.
    pub(super) fn gaps(&self, stream: StreamId, end: u64) -> impl Iterator<Item = Range<u64>> {
        let all = || self.beginning_in(stream, 0, u64::MAX);
        all().zip(all().skip(1).map(|it| it.start).chain([end])).map(|(stored, next)| stored.end..next)
    }

    fn beginning_in(&self, stream: StreamId, from: u64, to: u64) -> impl DoubleEndedIterator<Item = Range<u64>> {
        let stored = self.stored.range((stream, from)..=(stream, to));
        stored.map(|(&(_, first), it)| first..first + it.addresses.len() as u64)
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{Instant, TopicId};

    #[test]
    fn a_snapshot_that_is_freed_between_two_others_leaves_a_gap_of_only_its_own_messages() {
        let (mut store, stream) = (SnapshotStore::default(), StreamId(1));
        for seq in 10..40 {
            let entry = Entry { published_at: Instant::default(), topic: TopicId(1), payload: &[seq as u8] };
            store.append((stream, seq / 10 * 10), entry);
        }
        store.free((stream, 20));
        assert_eq!(
            [19, 20, 29, 30].map(|seq| store.gap_around(stream, seq, 40)),
            [None, Some(20..30), Some(20..30), None]
        );
        assert_eq!([1, 19, 20, 40].map(|seq| store.stored_from(stream, seq)), [Some(10), Some(19), Some(30), None]);
        assert_eq!([19, 20, 30].map(|seq| store.get(stream, seq).map(|it| it.payload[0])), [Some(19), None, Some(30)]);
        assert!(store.bytes() < 1000, "small snapshots took {} bytes", store.bytes());
    }
}
