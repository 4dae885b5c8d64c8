//! What one subscriber's events must satisfy for as long as nobody has lied to it.

use std::collections::{BTreeMap, BTreeSet};

use lineside_proto::{Cause, Epoch, Event};

/// The message of this number and length. It differs between epochs and streams, and all along its length.
pub fn payload(epoch: Epoch, stream: &str, seq: u64, len: usize) -> Vec<u8> {
    let key = epoch.0 ^ seq << 24 ^ (len as u64) << 8 ^ u64::from(stream.as_bytes()[0]);
    let mut bytes = Vec::with_capacity(len + 8);
    for word in 0..len.div_ceil(8) as u64 {
        bytes.extend((key ^ word << 44).wrapping_mul(0x9e37_79b9_7f4a_7c15).to_be_bytes());
    }
    bytes.truncate(len);
    bytes
}

#[derive(Default)]
pub struct Witness {
    pub was_lied_to: bool,
    /// After that, numbers may rightly skip.
    pub has_resubscribed: bool,
    /// The last number that each stream has delivered or reported lost.
    settled: BTreeMap<(Epoch, u8), u64>,
    /// The messages of the streams that have one topic.
    delivered: BTreeSet<(Epoch, u8, u64)>,
}

impl Witness {
    pub fn see(&mut self, event: Event<'_>) {
        let (source, stream, first, last) = match event {
            _ if self.was_lied_to => return,
            Event::Message(it) => {
                assert!(it.payload == payload(it.source.epoch, it.stream, it.seq.0, it.payload.len()), "{it:?}");
                self.delivered.extend((it.topic == it.stream).then_some((
                    it.source.epoch,
                    it.stream.as_bytes()[0],
                    it.seq.0,
                )));
                (it.source, it.stream, it.seq.0, it.seq.0)
            }
            // A rewind names what its stream has passed over, and so looks back.
            Event::Loss(it) if it.cause == Cause::Overtaken => {
                let (epoch, stream, last) = (it.source.epoch, it.stream.as_bytes()[0], it.last.unwrap().0);
                assert!(self.has_resubscribed && last <= self.settled[&(epoch, stream)], "{it:?} is not overtaken");
                let mut named = self.delivered.range((epoch, stream, it.first.0)..=(epoch, stream, last));
                return assert!(named.next().is_none(), "{it:?} names what was delivered");
            }
            Event::Loss(it) if it.cause == Cause::Overdue => return assert!(it.last.is_none(), "{it:?} has an end"),
            // It moves no stream on, and a dropped rewind makes it look back.
            Event::Loss(it) if it.cause == Cause::Unsubscribed => {
                return assert!(self.has_resubscribed && it.last.is_none(), "{it:?} follows no call");
            }
            Event::Loss(it) => (it.source, it.stream, it.first.0, it.last.map_or(it.first.0 - 1, |last| last.0)),
            _ => return,
        };
        let settled = self.settled.insert((source.epoch, stream.as_bytes()[0]), last).unwrap_or(0);
        assert!(first > settled, "{event:?} comes after {settled}");
        assert!(first == settled + 1 || self.has_resubscribed, "{event:?} skips from {settled}");
    }
}
