//! A quick way to read live data, which is nearly all that a desk is sent.
//!
//! It gives what [`Packet::parse`](super::Packet::parse) would, or nothing. It goes in two steps, so that a desk can have
//! the state of the lane and of each stream brought into the cache while the rest is checked. It keeps the records that
//! it has checked, so that they need not be decoded again.

use super::malformed::MAGIC;
use super::{Data, LaneHeader, List, Reader, Record, Stamp, Tag, VERSION};
use crate::{Epoch, Group, Position, TopicId};

/// A datagram that is live data with no sections, if it is sound at all.
pub(crate) struct LiveData<'a> {
    pub epoch: Epoch,
    pub group: Group,
    datagram: &'a [u8],
    rest: Reader<'a>,
}

/// A record that borrows nothing, so that one vector of them can serve every datagram.
#[derive(Debug)]
pub(crate) struct Decoded {
    stamp: Stamp,
    seq: u64,
    topic: TopicId,
    piece: u16,
    pieces: u16,
    /// Where its bytes lie in the datagram.
    start: u32,
    len: u32,
}

/// The records of a datagram that has been read in this way.
#[derive(Clone)]
pub(crate) struct DecodedRecords<'a> {
    datagram: &'a [u8],
    records: std::slice::Iter<'a, Decoded>,
}

impl<'a> LiveData<'a> {
    #[inline(always)]
    pub fn begin(datagram: &'a [u8]) -> Option<Self> {
        let [MAGIC, VERSION, 1, rest @ ..] = datagram else { return None };
        let mut rest = Reader(rest);
        let (Tag(epoch), group) = (rest.get().ok()?, rest.get().ok()?);
        Some(Self { epoch: Epoch(epoch), group, datagram, rest })
    }

    /// `glance` is shown the topic of each record, before it is known whether the datagram is sound.
    #[inline(always)]
    pub fn finish(
        self,
        room: &'a mut Vec<Decoded>,
        mut glance: impl FnMut(TopicId),
    ) -> Option<(Data<'a>, DecodedRecords<'a>)> {
        let Self { group, datagram, mut rest, .. } = self;
        let (number, listeners, sent_at) = (rest.get().ok()?, rest.get().ok()?, rest.get().ok()?);
        let lane = LaneHeader { group, number, listeners, sent_at, trail: rest.get().ok()? };
        let (patience, is_private) = (rest.get().ok()?, rest.get().ok()?);
        room.clear();
        let records = List::read_with(&mut rest, |Record { stamp, topic, position, pieces, bytes }| {
            glance(topic);
            let (start, len) = ((bytes.as_ptr().addr() - datagram.as_ptr().addr()) as u32, bytes.len() as u32);
            room.push(Decoded { stamp, seq: position.seq, topic, piece: position.piece, pieces, start, len });
        });
        let data = Data { lane, patience, is_private, records: records.ok()? };
        Some((data, DecodedRecords { datagram, records: room.iter() }))
    }
}

impl<'a> Iterator for DecodedRecords<'a> {
    type Item = Record<'a>;

    #[inline(always)]
    fn next(&mut self) -> Option<Record<'a>> {
        let &Decoded { stamp, seq, topic, piece, pieces, start, len } = self.records.next()?;
        let bytes = &self.datagram[start as usize..start as usize + len as usize];
        Some(Record { stamp, topic, position: Position { seq, piece }, pieces, bytes })
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use proptest::collection::vec;
    use proptest::prelude::*;

    use super::*;
    use crate::wire::{Body, Packet, Trail};

    /// Of every length of encoding.
    fn number(bits: u32) -> impl Strategy<Value = u64> {
        (any::<u64>(), 64 - bits..64).prop_map(|(value, shift)| value >> shift)
    }

    fn lane() -> impl Strategy<Value = LaneHeader> {
        let trail = (any::<Option<u16>>(), any::<u128>(), 0..=128u32).prop_map(|(slot, marks, shift)| {
            slot.map_or(Trail::default(), |it| Trail::new(it, marks.unbounded_shr(shift)))
        });
        (number(16), number(62), number(16), number(62), trail).prop_map(|(group, number, listeners, micros, trail)| {
            let sent_at = Duration::from_micros(micros);
            LaneHeader { group: Group(group as u16), number, listeners: listeners as u16, sent_at, trail }
        })
    }

    /// Says whether the quick way took it.
    fn compare(datagram: &[u8], room: &mut Vec<Decoded>) -> bool {
        let full = Packet::parse(datagram).ok().filter(|_| crate::wire::is_live_data(datagram));
        let (begun, mut topics) = (LiveData::begin(datagram), Vec::new());
        let quick = begun.and_then(|it| Some((it.epoch, it.finish(room, |topic| topics.push(topic))?)));
        let Some((epoch, (data, decoded))) = quick else {
            assert_eq!(full, None);
            return false;
        };
        assert!(decoded.eq(data.records.clone()) && data.records.clone().map(|it| it.topic).eq(topics));
        assert_eq!(full, Some(Packet { epoch, body: Body::Data(data) }));
        true
    }

    proptest! {
        #![proptest_config(ProptestConfig::with_cases(20_000))]

        #[test]
        fn it_reads_live_data_as_the_parser_does_however_that_is_damaged(
            (lane, patience, is_private) in (lane(), number(20), any::<bool>()),
            records in vec((number(30), number(20), number(40), 0..3u16, 1..4u16, number(8)), 0..6),
            damage in vec((any::<prop::sample::Index>(), prop_oneof![any::<u8>(), 0..3u8, 0x7e..0x83u8]), 1..4),
            (padding, cut) in (0..3usize, any::<prop::sample::Index>()),
        ) {
            let (mut buffer, room, patience) = ([0; 2000], &mut Vec::new(), Duration::from_micros(patience));
            let body = Body::Data(Data { lane, patience, is_private, records: List::default() });
            let mut writer = body.start(Epoch(7), &mut buffer);
            for (stamp, topic, seq, piece, pieces, len) in records {
                let (position, bytes) = (Position { seq, piece: piece % pieces }, &vec![seq as u8; len as usize]);
                writer.put(&Record { stamp: Stamp(stamp), topic: TopicId(topic as u32), position, pieces, bytes });
            }
            let len = writer.finish() + padding;
            prop_assert!(compare(&buffer[..len], room));
            let parsed = Packet::parse(&buffer[..len]).unwrap().body;
            prop_assert!(matches!(parsed, Body::Data(data) if data.lane == lane));
            compare(&buffer[..cut.index(len)], room);
            for (place, byte) in damage {
                buffer[place.index(len.min(60))] = byte;
                compare(&buffer[..len], room);
            }
        }
    }
}
