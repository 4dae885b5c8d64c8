//! A quick way to read live data, which is nearly all that a desk is sent.
//!
//! It gives what [`Packet::parse`](super::Packet::parse) would, or nothing. It goes in two steps, so that a desk can have
//! the state of the lane and of each stream brought into the cache while the rest is checked.

use super::malformed::MAGIC;
use super::{Data, LaneHeader, List, Reader, Tag, VERSION};
use crate::{Epoch, Group, TopicId};

/// A datagram that is live data with no sections, if it is sound at all.
pub(crate) struct LiveData<'a> {
    pub epoch: Epoch,
    pub group: Group,
    rest: Reader<'a>,
}

impl<'a> LiveData<'a> {
    #[inline(always)]
    pub fn begin(datagram: &'a [u8]) -> Option<Self> {
        let [MAGIC, VERSION, 1, rest @ ..] = datagram else { return None };
        let mut rest = Reader(rest);
        let (Tag(epoch), group) = (rest.get().ok()?, rest.get().ok()?);
        Some(Self { epoch: Epoch(epoch), group, rest })
    }

    /// `glance` is shown the topic of each record, before it is known whether the datagram is sound.
    #[inline(always)]
    pub fn finish(self, mut glance: impl FnMut(TopicId)) -> Option<Data<'a>> {
        let Self { group, mut rest, .. } = self;
        let (number, listeners, sent_at) = (rest.get().ok()?, rest.get().ok()?, rest.get().ok()?);
        let lane = LaneHeader { group, number, listeners, sent_at, trail: rest.get().ok()? };
        let (patience, is_private) = (rest.get().ok()?, rest.get().ok()?);
        let records = List::read_with(&mut rest, |record: super::Record<'_>| glance(record.topic)).ok()?;
        Some(Data { lane, patience, is_private, records })
    }
}
