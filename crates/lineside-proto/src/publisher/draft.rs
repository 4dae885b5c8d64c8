//! The records that wait on a lane, and how they are cut into packets.
//!
//! Parity is as long as a block's longest packet. So a block that is known whole is cut into packets of about equal
//! length, and into more of them than it needs if the shorter parity is worth the extra packets.

use crate::Instant;
use crate::wire::{Record, Writer};

/// What cutting may weigh.
#[derive(Debug, Clone, Copy)]
pub(super) struct Tariff {
    /// What one more packet costs a listener, in bytes of equal worth.
    pub packet_bytes: usize,
    /// The parity will be this long anyway.
    pub least_parity_bytes: usize,
}

#[derive(Debug, Default)]
pub(super) struct Draft {
    bytes: Vec<u8>,
    /// Where each record ends.
    ends: Vec<usize>,
    begun_at: Instant,
}

impl Draft {
    /// When its first record came.
    #[inline]
    pub fn begun_at(&self) -> Option<Instant> {
        (!self.ends.is_empty()).then_some(self.begun_at)
    }

    /// Adds a record, unless the draft would then be longer than `limit`.
    #[inline]
    pub fn try_push(&mut self, now: Instant, record: &Record<'_>, limit: usize) -> bool {
        let len = self.len();
        self.bytes.resize(self.bytes.len().max(limit), 0);
        let mut writer = Writer::new(&mut self.bytes[len.min(limit)..limit]);
        let fits = writer.try_put(record);
        if fits {
            self.begun_at = if len == 0 { now } else { self.begun_at };
            self.ends.push(len + writer.finish());
        }
        fits
    }

    /// Empties it into packets of at most `room` bytes: the fewest, or the cheapest with their parity.
    pub fn cut(&mut self, room: usize, tariff: Option<Tariff>, mut take: impl FnMut(&[u8])) {
        let limit = tariff.map_or(room, |tariff| self.cheapest_limit(room, tariff));
        self.packets(limit).for_each(|packet| take(&self.bytes[packet]));
        self.ends.clear();
    }

    fn len(&self) -> usize {
        self.ends.last().copied().unwrap_or(0)
    }

    /// Tries ever shorter limits, each just below the longest packet that the last one gave.
    fn cheapest_limit(&self, room: usize, tariff: Tariff) -> usize {
        let (mut limit, mut best) = (room, (usize::MAX, room));
        loop {
            let (count, longest) =
                self.packets(limit).fold((0, 0), |(count, longest), packet| (count + 1, packet.len().max(longest)));
            let for_packets = count * tariff.packet_bytes;
            best = best.min((for_packets + longest.max(tariff.least_parity_bytes), limit));
            // No shorter limit can do better than perfectly equal packets, as many as these or one more.
            let hope = (self.len() / count.max(1)).min(self.len() / (count + 1) + tariff.packet_bytes);
            if longest > limit || longest <= tariff.least_parity_bytes || for_packets + hope >= best.0 {
                return best.1;
            }
            limit = (longest - 1).min(longest - longest / 32);
        }
    }

    /// Fills each packet as far as `limit`. A record longer than that has a packet to itself.
    fn packets(&self, limit: usize) -> impl Iterator<Item = std::ops::Range<usize>> {
        let (mut start, mut ends) = (0, &self.ends[..]);
        std::iter::from_fn(move || {
            let count = ends.partition_point(|end| end - start <= limit).max(1);
            let end = *ends.split_off(..count)?.last()?;
            Some(std::mem::replace(&mut start, end)..end)
        })
    }
}

#[cfg(test)]
mod tests {
    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::wire::{List, Reader};
    use crate::{Position, TopicId};

    const TARIFF: Tariff = Tariff { packet_bytes: 300, least_parity_bytes: 0 };

    /// The sizes of the messages in each packet.
    fn cut(sizes: &[usize], tariff: Option<Tariff>) -> Vec<Vec<usize>> {
        let (mut draft, mut packets) = (Draft::default(), Vec::new());
        for &size in sizes {
            let record =
                Record { topic: TopicId(0), position: Position::start_of(1), pieces: 1, bytes: &vec![7; size] };
            assert!(draft.try_push(Instant::default(), &record, 1 << 16));
        }
        draft.cut(1432, tariff, |packet| {
            assert!(packet.len() <= 1432);
            let records: List<'_, Record<'_>> = Reader(packet).get().unwrap();
            packets.push(records.map(|record| record.bytes.len()).collect());
        });
        packets
    }

    #[test]
    fn a_block_is_cut_evenly_and_only_if_that_pays() {
        assert_eq!(cut(&[200; 8], None), [vec![200; 7], vec![200]]);
        assert_eq!(cut(&[200; 8], Some(TARIFF)), [[200; 4]; 2]);
        assert_eq!(cut(&[400; 2], Some(TARIFF)), [[400]; 2]);
        assert_eq!(cut(&[200; 2], Some(TARIFF)), [[200; 2]]);
        assert_eq!(cut(&[400; 2], Some(Tariff { least_parity_bytes: 900, ..TARIFF })), [[400; 2]]);
    }

    proptest! {
        #[test]
        fn every_record_comes_out_whole_and_in_order(sizes in vec(0..1400usize, 0..30)) {
            assert_eq!(cut(&sizes, Some(TARIFF)).concat(), sizes);
        }
    }
}
