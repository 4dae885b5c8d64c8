//! Writes a poll's events as bytes, so that they reach Java in one copy. `Batch.java` reads them.
//!
//! Numbers are little-endian, and `bytes` is an `i32` length and the bytes. Each record starts with its [`Tag`]:
//!
//! ```text
//! Message   slot: i32, seq: i64, payload: bytes
//! Names     source, stream: bytes, topic: bytes                   fills the next slot; NewEpoch empties them all
//! Loss      source, stream: bytes, first: i64, last: i64, cause: u8         `last` is 0 if the loss is open-ended
//! others    source                                                          which is publisher: bytes, epoch: i64
//! ```

use lineside::{Cause, Epoch, Event, Loss, Message, Source, TopicId};
use rustc_hash::FxHashMap;

#[repr(u8)]
enum Tag {
    Message,
    Names,
    Loss,
    NewEpoch,
    Silent,
    Back,
    Closed,
    NameConflict,
}

#[derive(Default)]
pub struct BatchWriter {
    pub bytes: Vec<u8>,
    /// Java makes a topic's strings once, and its messages then refer to them by slot.
    slots: FxHashMap<(Epoch, TopicId), u32>,
}

impl BatchWriter {
    #[inline]
    pub fn write(&mut self, event: Event<'_>) {
        match event {
            Event::Message(message) => self.message(message),
            Event::Loss(loss) => self.loss(loss),
            Event::NewEpoch(source) => {
                // Starting afresh is the simplest way not to keep the names of dead epochs for ever.
                self.slots.clear();
                self.begin(Tag::NewEpoch, source);
            }
            Event::Silent(source) => self.begin(Tag::Silent, source),
            Event::Back(source) => self.begin(Tag::Back, source),
            Event::Closed(source) => self.begin(Tag::Closed, source),
            Event::NameConflict(source) => self.begin(Tag::NameConflict, source),
            _ => {}
        }
    }

    #[inline]
    fn message(&mut self, message: Message<'_>) {
        let next_slot = self.slots.len() as u32;
        let slot = *self.slots.entry((message.source.epoch, message.topic_id)).or_insert(next_slot);
        if slot == next_slot {
            self.begin(Tag::Names, message.source);
            self.sized(message.stream.as_bytes());
            self.sized(message.topic.as_bytes());
        }
        let mut head = [Tag::Message as u8; 17];
        head[1..5].copy_from_slice(&slot.to_le_bytes());
        head[5..13].copy_from_slice(&message.seq.0.to_le_bytes());
        head[13..].copy_from_slice(&(message.payload.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(&head);
        self.bytes.extend_from_slice(message.payload);
    }

    fn loss(&mut self, loss: Loss<'_>) {
        self.begin(Tag::Loss, loss.source);
        self.sized(loss.stream.as_bytes());
        self.bytes.extend(loss.first.0.to_le_bytes());
        self.bytes.extend(loss.last.map_or(0, |last| last.0).to_le_bytes());
        self.bytes.push(match loss.cause {
            Cause::Expired => 0,
            _ => 1,
        });
    }

    fn begin(&mut self, tag: Tag, source: Source<'_>) {
        self.bytes.push(tag as u8);
        self.sized(source.publisher.as_bytes());
        self.bytes.extend(source.epoch.0.to_le_bytes());
    }

    fn sized(&mut self, bytes: &[u8]) {
        self.bytes.extend((bytes.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(bytes);
    }
}
