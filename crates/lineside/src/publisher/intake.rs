//! Where `publish` leaves a message for whichever thread next drives the protocol.
//!
//! The protocol spends its time as subscribers ask: on repairs, parity and catch-up. A `publish` that shared its lock
//! would wait for all that. So the intake numbers messages itself, and takes only as many as the window is sure to
//! accept.

use lineside_proto::{self as proto, Instant, MAX_MESSAGE_BYTES, Seq, TopicId};

use super::rhythm::Rhythm;
use crate::sys;

/// Beyond this, `publish` moves the waiting messages into the window itself.
const MAX_WAITING_BYTES: usize = 4 << 20;

/// Messages that have their numbers, but are not yet in the window.
#[derive(Default)]
pub(super) struct Tray {
    entries: Vec<Entry>,
    payloads: Vec<u8>,
}

struct Entry {
    published_at: Instant,
    topic: TopicId,
    len: u32,
}

impl Tray {
    /// Takes out every message, oldest first.
    pub(super) fn empty(&mut self, mut take: impl FnMut(Instant, TopicId, &[u8])) {
        let mut rest = self.payloads.as_slice();
        for entry in self.entries.drain(..) {
            let (payload, later) = rest.split_at(entry.len as usize);
            take(entry.published_at, entry.topic, payload);
            rest = later;
        }
        self.payloads.clear();
    }

    fn cost(&self) -> usize {
        self.payloads.len() + self.entries.len() * proto::Publisher::MESSAGE_OVERHEAD_BYTES
    }
}

pub(super) struct Intake {
    tray: Tray,
    /// The most that the tray's cost may reach.
    room: usize,
    stream_of_topic: Vec<usize>,
    newest_of_stream: Vec<u64>,
    pub(super) rhythm: Rhythm,
}

impl Intake {
    pub(super) fn new(now: Instant) -> Self {
        let rhythm = Rhythm::new(now);
        Self { tray: Tray::default(), room: 0, stream_of_topic: Vec::new(), newest_of_stream: Vec::new(), rhythm }
    }

    /// Catches up with direct calls to the protocol, which may have declared topics or used room. The tray is empty.
    pub(super) fn reopen(&mut self, protocol: &proto::Publisher) {
        self.room = protocol.sure_room().min(MAX_WAITING_BYTES);
        while let Some(stream) = protocol.stream_index(TopicId(self.stream_of_topic.len() as u32)) {
            self.stream_of_topic.push(stream);
            self.newest_of_stream.resize(self.newest_of_stream.len().max(stream + 1), 0);
        }
    }

    /// Takes a message, unless only the protocol can say whether it is acceptable.
    pub(super) fn offer(&mut self, now: Instant, topic: TopicId, payload: &[u8]) -> Option<Seq> {
        let stream = *self.stream_of_topic.get(topic.0 as usize)?;
        let cost = payload.len() + proto::Publisher::MESSAGE_OVERHEAD_BYTES;
        if payload.len() > MAX_MESSAGE_BYTES || self.tray.cost() + cost > self.room {
            return None;
        }
        self.tray.entries.push(Entry { published_at: now, topic, len: payload.len() as u32 });
        self.tray.payloads.extend_from_slice(payload);
        // The other thread read this tray last. Taking its memory back on demand would be half the cost of a call.
        sys::prepare_to_write(self.tray.payloads.spare_capacity_mut(), 512);
        sys::prepare_to_write(self.tray.entries.spare_capacity_mut(), 128);
        self.newest_of_stream[stream] += 1;
        Some(Seq(self.newest_of_stream[stream]))
    }

    /// Takes note of a message that went straight into the window, with no others waiting.
    pub(super) fn bypassed(&mut self, topic: TopicId, seq: Seq) {
        self.newest_of_stream[self.stream_of_topic[topic.0 as usize]] = seq.0;
    }

    /// Exchanges the tray for an empty one. `window_room` does not yet allow for the messages handed over.
    pub(super) fn hand_over(&mut self, empty: &mut Tray, window_room: usize) {
        self.room = window_room.saturating_sub(self.tray.cost()).min(MAX_WAITING_BYTES);
        std::mem::swap(&mut self.tray, empty);
    }

    pub(super) fn waiting_since(&self) -> Option<Instant> {
        self.tray.entries.first().map(|entry| entry.published_at)
    }
}
