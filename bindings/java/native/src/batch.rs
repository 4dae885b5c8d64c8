//! Writes events as bytes, so that each reaches Java in one copy. `Batch.java` reads them.
//!
//! Numbers are little-endian, and `bytes` is an `i32` length and the bytes. Each record starts with its [`Tag`]:
//!
//! ```text
//! Message   slot: i32, seq: i64, published: i64, payload: bytes           `published` is a `Moment`
//! Names     source, slot: i32, stream: bytes, topic: bytes        fills a slot, and empties those after it; NewEpoch empties them all
//! Loss      source, stream: bytes, first: i64, last: i64, cause: bytes, topic: bytes      `last` may be 0, and `topic` empty, for none
//! Behind    topic: bytes, lag_ns: i64
//! Current   topic: bytes
//! Deaf      cause: bytes
//! Hearing
//! Blackout  length_ns: i64
//! PathDown  source, interface: bytes, cause: bytes
//! PathUp    source, interface: bytes
//! Disagreement  source, topic: bytes, seq: i64
//! Refused   source, host: bytes, topic: bytes
//! Retired   source, topic: bytes
//! others    source                                                          which is publisher: bytes, epoch: i64
//! ```

use std::time::Duration;

use lineside::{Cause, Deafness, Epoch, Event, Loss, Message, Moment, Source, TopicId};
use rustc_hash::FxHashMap;

/// More than a subscriber knows at once. No event tells of the end of a topic that is no longer subscribed to.
const MOST_SLOTS: usize = 5 * lineside::MAX_TOPICS;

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
    Behind,
    Current,
    Deaf,
    Hearing,
    Unicast,
    OverBudget,
    Multicast,
    Blackout,
    OtherFormat,
    PathDown,
    PathUp,
    SpareLost,
    SpareBack,
    Disagreement,
    Refused,
    Retired,
}

#[derive(Default)]
pub struct BatchWriter {
    pub bytes: Vec<u8>,
    /// Java makes a topic's strings once, and its messages then refer to them by slot.
    slots: FxHashMap<(Epoch, TopicId), u32>,
    /// How many topics have been retired since the slots were last given out afresh.
    retired: usize,
}

impl BatchWriter {
    /// Ages are as of `now`.
    #[inline]
    pub fn write(&mut self, event: Event<'_>, now: Moment) {
        match event {
            Event::Message(message) => self.message(message, now),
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
            Event::Unicast(source) => self.begin(Tag::Unicast, source),
            Event::OverBudget(source) => self.begin(Tag::OverBudget, source),
            Event::Multicast(source) => self.begin(Tag::Multicast, source),
            Event::OtherFormat(source) => self.begin(Tag::OtherFormat, source),
            Event::Behind(behind) => {
                self.begin_with_text(Tag::Behind, behind.topic);
                self.bytes.extend(nanos(behind.lag).to_le_bytes());
            }
            Event::Current(current) => self.begin_with_text(Tag::Current, current.topic),
            Event::Deaf(Deafness::NoPublisher) => self.begin_with_text(Tag::Deaf, "NO_PUBLISHER"),
            Event::Deaf(Deafness::OtherKey) => self.begin_with_text(Tag::Deaf, "OTHER_KEY"),
            Event::Deaf(_) => self.begin_with_text(Tag::Deaf, "UNKNOWN"),
            Event::SpareLost(source) => self.begin(Tag::SpareLost, source),
            Event::SpareBack(source) => self.begin(Tag::SpareBack, source),
            Event::Disagreement(it) => {
                self.begin(Tag::Disagreement, it.source);
                self.sized(it.topic.as_bytes());
                self.bytes.extend(it.seq.0.to_le_bytes());
            }
            Event::Refused(it) => {
                self.begin(Tag::Refused, it.source);
                self.sized(it.host.as_bytes());
                self.sized(it.topic.as_bytes());
            }
            Event::Retired(it) => {
                self.retired += 1;
                self.begin(Tag::Retired, it.source);
                self.sized(it.topic.as_bytes());
            }
            Event::Hearing => self.bytes.push(Tag::Hearing as u8),
            Event::Blackout(length) => {
                self.bytes.push(Tag::Blackout as u8);
                self.bytes.extend(nanos(length).to_le_bytes());
            }
            Event::PathDown(path, fault) => {
                self.begin(Tag::PathDown, path.source);
                self.sized(path.interface.as_bytes());
                self.sized(fault.name().to_uppercase().as_bytes());
            }
            Event::PathUp(path) => {
                self.begin(Tag::PathUp, path.source);
                self.sized(path.interface.as_bytes());
            }
            _ => {}
        }
    }

    #[inline]
    fn message(&mut self, message: Message<'_>, now: Moment) {
        if self.retired > self.slots.len() / 2 || self.slots.len() == MOST_SLOTS {
            self.slots.clear();
            self.retired = 0;
        }
        let next_slot = self.slots.len() as u32;
        let slot = *self.slots.entry((message.source.epoch, message.topic_id)).or_insert(next_slot);
        if slot == next_slot {
            self.begin(Tag::Names, message.source);
            self.bytes.extend(slot.to_le_bytes());
            self.sized(message.stream.as_bytes());
            self.sized(message.topic.as_bytes());
        }
        let mut head = [Tag::Message as u8; 25];
        head[1..5].copy_from_slice(&slot.to_le_bytes());
        head[5..13].copy_from_slice(&message.seq.0.to_le_bytes());
        head[13..21].copy_from_slice(&now.earlier_by(message.age).0.to_le_bytes());
        head[21..].copy_from_slice(&(message.payload.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(&head);
        self.bytes.extend_from_slice(message.payload);
    }

    fn loss(&mut self, loss: Loss<'_>) {
        self.begin(Tag::Loss, loss.source);
        self.sized(loss.stream.as_bytes());
        self.bytes.extend(loss.first.0.to_le_bytes());
        self.bytes.extend(loss.last.map_or(0, |last| last.0).to_le_bytes());
        self.sized(match loss.cause {
            Cause::Expired => b"EXPIRED",
            Cause::PublisherGone => b"PUBLISHER_GONE",
            Cause::NoMember => b"NO_MEMBER",
            Cause::Overtaken => b"OVERTAKEN",
            Cause::Refused => b"REFUSED",
            Cause::TooOld => b"TOO_OLD",
            Cause::Unsubscribed => b"UNSUBSCRIBED",
            Cause::Overdue => b"OVERDUE",
            Cause::Overloaded => b"OVERLOADED",
            _ => b"UNKNOWN",
        });
        self.sized(loss.topic.unwrap_or_default().as_bytes());
    }

    fn begin(&mut self, tag: Tag, source: Source<'_>) {
        self.begin_with_text(tag, source.publisher);
        self.bytes.extend(source.epoch.0.to_le_bytes());
    }

    fn begin_with_text(&mut self, tag: Tag, text: &str) {
        self.bytes.push(tag as u8);
        self.sized(text.as_bytes());
    }

    fn sized(&mut self, bytes: &[u8]) {
        self.bytes.extend((bytes.len() as u32).to_le_bytes());
        self.bytes.extend_from_slice(bytes);
    }
}

pub fn nanos(duration: Duration) -> i64 {
    duration.as_nanos().try_into().unwrap_or(i64::MAX)
}
