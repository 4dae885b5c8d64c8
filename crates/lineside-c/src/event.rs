//! Events, flattened into one plain structure so that a binding crosses the boundary once a batch.

#![allow(non_camel_case_types)]

use std::ffi::c_char;

/// UTF-8 text. It does NOT end in a zero: print it with "%.*s".
#[repr(C)]
pub struct Text {
    pub data: *const c_char,
    pub size: usize,
}

/// What an event says.
#[repr(C)]
pub enum EventKind {
    LINESIDE_MESSAGE = 1,
    /// Messages `seq` to `last_seq` of `stream` will never come. It is ">" for topics whose names never arrived.
    LINESIDE_LOSS = 2,
    /// A publisher has been found, or has restarted. This comes before the epoch's first message.
    LINESIDE_NEW_EPOCH = 3,
    /// The publisher cannot be heard, so what it last said may be stale.
    LINESIDE_SILENT = 4,
    /// A silent publisher can be heard again.
    LINESIDE_BACK = 5,
    /// The publisher has closed, and all it sent is accounted for.
    LINESIDE_CLOSED = 6,
    /// Two live processes use this publisher's name. Their epochs tell their messages apart.
    LINESIDE_NAME_CONFLICT = 7,
}

/// Why messages were lost.
#[repr(C)]
pub enum Cause {
    /// The event is not a loss.
    LINESIDE_CAUSE_NONE = 0,
    /// They left the publisher's window before they could be repaired.
    LINESIDE_CAUSE_EXPIRED = 1,
    /// The publisher has gone, and its window with it.
    LINESIDE_CAUSE_PUBLISHER_GONE = 2,
}

/// A message or a notice. Fields that do not apply are zero or empty; no pointer is NULL.
#[repr(C)]
pub struct Event {
    pub kind: EventKind,
    pub cause: Cause,
    pub publisher: Text,
    pub epoch: u64,
    /// For a message or a loss.
    pub stream: Text,
    /// A message's number in its stream, from 1, or the first number lost.
    pub seq: u64,
    /// The last number lost, or UINT64_MAX if nobody can know: everything from `seq` on may be lost.
    pub last_seq: u64,
    pub topic: Text,
    /// Together with `epoch` this identifies the topic, so it makes a cheap key for a cache.
    pub topic_id: u32,
    pub payload: *const u8,
    pub payload_size: usize,
}

impl From<&str> for Text {
    fn from(text: &str) -> Self {
        Self { data: text.as_ptr().cast(), size: text.len() }
    }
}

impl Event {
    fn about(kind: EventKind, source: bus::Source<'_>) -> Self {
        let nothing = || Text { data: c"".as_ptr(), size: 0 };
        Self {
            kind,
            cause: Cause::LINESIDE_CAUSE_NONE,
            publisher: source.publisher.into(),
            epoch: source.epoch.0,
            stream: nothing(),
            seq: 0,
            last_seq: 0,
            topic: nothing(),
            topic_id: 0,
            payload: c"".as_ptr().cast(),
            payload_size: 0,
        }
    }
}

impl Event {
    /// Absent for a kind that C does not know.
    pub(crate) fn of(event: bus::Event<'_>) -> Option<Self> {
        Some(match event {
            bus::Event::Message(message) => Self {
                stream: message.stream.into(),
                seq: message.seq.0,
                topic: message.topic.into(),
                topic_id: message.topic_id.0,
                payload: message.payload.as_ptr(),
                payload_size: message.payload.len(),
                ..Self::about(EventKind::LINESIDE_MESSAGE, message.source)
            },
            bus::Event::Loss(loss) => Self {
                cause: match loss.cause {
                    bus::Cause::Expired => Cause::LINESIDE_CAUSE_EXPIRED,
                    _ => Cause::LINESIDE_CAUSE_PUBLISHER_GONE,
                },
                stream: loss.stream.into(),
                seq: loss.first.0,
                last_seq: loss.last.map_or(u64::MAX, |last| last.0),
                ..Self::about(EventKind::LINESIDE_LOSS, loss.source)
            },
            bus::Event::NewEpoch(source) => Self::about(EventKind::LINESIDE_NEW_EPOCH, source),
            bus::Event::Silent(source) => Self::about(EventKind::LINESIDE_SILENT, source),
            bus::Event::Back(source) => Self::about(EventKind::LINESIDE_BACK, source),
            bus::Event::Closed(source) => Self::about(EventKind::LINESIDE_CLOSED, source),
            bus::Event::NameConflict(source) => Self::about(EventKind::LINESIDE_NAME_CONFLICT, source),
            _ => return None,
        })
    }
}
