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
