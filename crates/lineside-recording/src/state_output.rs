//! Updates to keyed state as text or JSON. The JSON is also what a recording holds.

use std::cell::Cell;
use std::io::{self, Write};
use std::time::Duration;

use base64::prelude::{BASE64_STANDARD, Engine};
use lineside_proto::topic;
use lineside_proto::{Epoch, Message};
use lineside_state::{Change, EarlierDelete, Lapse, Origin, Update, WatchId};
use serde::{Deserialize, Serialize};

/// A change that took less than this to arrive is recorded with no age. Desks order changes that are so close by arrival.
pub const PROMPT: Duration = Duration::from_millis(3);

/// An update that owns its contents.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
#[serde(tag = "event", rename_all = "snake_case")]
pub enum StateLine {
    Put {
        #[serde(flatten)]
        stream: Stream,
        key: String,
        seq: Option<u64>,
        #[serde(flatten)]
        value: Value,
        /// In a recording: how old the change was, if it came in a snapshot or late.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        age_us: Option<u64>,
    },
    Delete {
        #[serde(flatten)]
        stream: Stream,
        key: String,
        seq: Option<u64>,
        #[serde(default, skip_serializing_if = "Option::is_none")]
        age_us: Option<u64>,
    },
    /// A change that a recorder had while its watcher was not in step with the stream, as before a life's first state.
    Early {
        #[serde(flatten)]
        stream: Stream,
        key: String,
        seq: u64,
        #[serde(flatten)]
        value: Option<Value>,
    },
    /// In a recording: a snapshot has shown that this publisher deleted a key, which another publisher of the topic still has.
    DeletedEarlier {
        #[serde(flatten)]
        stream: Stream,
        key: String,
        age_us: u64,
    },
    InStep {
        #[serde(flatten)]
        stream: Stream,
        seq: u64,
    },
    OutOfDate {
        #[serde(flatten)]
        stream: Stream,
        cause: Cause,
    },
    Removed(Stream),
    Stale(Stream),
    Fresh(Stream),
    Synced {
        pattern: String,
        publishers: Vec<String>,
    },
    Unsynced {
        pattern: String,
    },
    MemberLost {
        pattern: String,
        member: String,
    },
    MemberBack {
        pattern: String,
        member: String,
    },
    MemberDiffers {
        member: String,
        topic: String,
        seq: u64,
    },
    Offender {
        publisher: String,
        host: String,
        topic: String,
    },
    LanDown {
        publisher: String,
        interface: String,
        cause: String,
    },
    LanUp {
        publisher: String,
        interface: String,
    },
    Unreadable {
        pattern: String,
        publisher: String,
    },
}

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct Stream {
    pub publisher: String,
    /// In hexadecimal, since many JSON readers round 64-bit numbers.
    epoch: String,
    pub topic: String,
}

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Cause {
    Loss,
    EpochEnded,
    Retired,
}

#[derive(Clone, PartialEq, Hash, Serialize, Deserialize)]
pub enum Value {
    #[serde(rename = "value")]
    Text(String),
    #[serde(rename = "value_base64")]
    Binary(String),
}

/// A command's watches, in the order of its arguments.
pub struct Patterns(pub Vec<(WatchId, String)>);

impl Patterns {
    /// Watches that overlap are each told everything. Only what the first is told makes a line.
    pub fn line(&self, update: Update<'_>) -> Option<StateLine> {
        let (line, watch) = self.line_of_any(update)?;
        line.stream().zip(watch).is_none_or(|(it, watch)| self.is_first(watch, Some(&it.topic))).then_some(line)
    }

    fn is_first(&self, watch: WatchId, topic: Option<&str>) -> bool {
        let first = self.0.iter().find(|(_, pattern)| topic.is_none_or(|topic| topic::matches(pattern, topic)));
        first.is_some_and(|it| it.0 == watch)
    }

    /// The same, but each watch's updates of a topic make lines, and come with that watch.
    pub fn line_of_any(&self, update: Update<'_>) -> Option<(StateLine, Option<WatchId>)> {
        let pattern = |watch| self.0.iter().find(|it| it.0 == watch).map(|it| it.1.clone());
        let (is_first, told) = (|watch, topic| self.is_first(watch, topic), Cell::new(None));
        let stream = |origin: Origin<'_>| {
            told.set(Some(origin.watch));
            Stream::new(origin.publisher, origin.epoch, origin.topic)
        };
        let line = match update {
            Update::Put { origin, key, value, seq } => {
                StateLine::change(stream(origin), Change { key, value: Some(value) }, seq.map(|it| it.0))
            }
            Update::Delete { origin, key, seq } => {
                StateLine::change(stream(origin), Change { key, value: None }, seq.map(|it| it.0))
            }
            Update::InStep { origin, seq } => StateLine::InStep { stream: stream(origin), seq: seq.0 },
            Update::OutOfDate { origin, cause } => StateLine::OutOfDate {
                stream: stream(origin),
                cause: match cause {
                    Lapse::EpochEnded => Cause::EpochEnded,
                    Lapse::Retired => Cause::Retired,
                    _ => Cause::Loss,
                },
            },
            Update::Removed { origin } => StateLine::Removed(stream(origin)),
            Update::Stale { origin } => StateLine::Stale(stream(origin)),
            Update::Fresh { origin } => StateLine::Fresh(stream(origin)),
            Update::Synced { watch, publishers } => {
                StateLine::Synced { pattern: pattern(watch)?, publishers: publishers.to_vec() }
            }
            Update::MemberLost { watch, member } => {
                StateLine::MemberLost { pattern: pattern(watch)?, member: member.to_owned() }
            }
            Update::MemberBack { watch, member } => {
                StateLine::MemberBack { pattern: pattern(watch)?, member: member.to_owned() }
            }
            Update::MemberDiffers { member, topic, seq, .. } => {
                StateLine::MemberDiffers { member: member.to_owned(), topic: topic.to_owned(), seq: seq.0 }
            }
            Update::Offender { watch, publisher, host, topic } if is_first(watch, Some(topic)) => {
                StateLine::Offender { publisher: publisher.into(), host: host.into(), topic: topic.into() }
            }
            Update::LanDown { watch, publisher, interface, fault } if is_first(watch, None) => StateLine::LanDown {
                publisher: publisher.into(),
                interface: interface.into(),
                cause: fault.name().into(),
            },
            Update::LanUp { watch, publisher, interface } if is_first(watch, None) => {
                StateLine::LanUp { publisher: publisher.into(), interface: interface.into() }
            }
            Update::Unsynced { watch } => StateLine::Unsynced { pattern: pattern(watch)? },
            Update::Unreadable { watch, publisher } => {
                StateLine::Unreadable { pattern: pattern(watch)?, publisher: publisher.to_owned() }
            }
            _ => return None,
        };
        Some((line, told.get()))
    }
}

impl StateLine {
    pub const EVENTS: [&str; 18] = [
        "put",
        "delete",
        "early",
        "deleted_earlier",
        "in_step",
        "out_of_date",
        "removed",
        "stale",
        "fresh",
        "synced",
        "unsynced",
        "unreadable",
        "member_lost",
        "member_back",
        "member_differs",
        "offender",
        "lan_down",
        "lan_up",
    ];

    /// What a plain subscriber's message says, if its topic keeps state.
    pub fn of_message(message: &Message<'_>) -> Option<Self> {
        let change = Change::of(message)?;
        let stream = Stream::new(message.source.publisher, message.source.epoch, message.topic);
        Some(Self::change(stream, change, Some(message.seq.0)))
    }

    pub fn early(message: &Message<'_>) -> Option<Self> {
        let Change { key, value } = Change::of(message)?;
        let stream = Stream::new(message.source.publisher, message.source.epoch, message.topic);
        Some(Self::Early { stream, key: key.to_owned(), seq: message.seq.0, value: value.map(Value::of) })
    }

    fn change(stream: Stream, Change { key, value }: Change<'_>, seq: Option<u64>) -> Self {
        match value {
            Some(value) => Self::Put { stream, key: key.to_owned(), seq, value: Value::of(value), age_us: None },
            None => Self::Delete { stream, key: key.to_owned(), seq, age_us: None },
        }
    }

    /// Gives a change its age, by which a replay orders the changes that several publishers made to one key.
    pub fn dated(mut self, age_of: impl FnOnce(&str, &str, Change<'_>) -> Option<Duration>) -> Self {
        let (stream, key, seq, value, age_us) = match &mut self {
            Self::Put { stream, key, seq, value, age_us } => (stream, key, seq, value.bytes().ok(), age_us),
            Self::Delete { stream, key, seq, age_us } => (stream, key, seq, None, age_us),
            _ => return self,
        };
        let age = age_of(&stream.publisher, &stream.topic, Change { key, value: value.as_deref() });
        *age_us = age.filter(|&age| seq.is_none() || age >= PROMPT).map(|age| age.as_micros() as u64);
        self
    }

    /// This line, and if it completes a snapshot, the deletes on its topic that no update tells of.
    pub fn with_earlier_deletes(
        self,
        deletes_on: impl FnOnce(&str) -> Vec<EarlierDelete>,
    ) -> impl Iterator<Item = Self> {
        let deletes = match &self {
            Self::InStep { stream, .. } => Vec::from_iter(deletes_on(&stream.topic).into_iter().map(|it| {
                let stream = Stream::new(&it.publisher, it.epoch, &stream.topic);
                Self::DeletedEarlier { stream, key: it.key, age_us: it.age.as_micros() as u64 }
            })),
            _ => Vec::new(),
        };
        [self].into_iter().chain(deletes)
    }

    /// About how much memory it has besides its own size.
    pub(crate) fn heap_bytes(&self) -> usize {
        let names = self.stream().map_or(256, |it| it.publisher.len() + it.epoch.len() + it.topic.len());
        names
            + match self {
                Self::Put { key, value: Value::Text(value) | Value::Binary(value), .. } => key.len() + value.len(),
                Self::Delete { key, .. } => key.len(),
                Self::Synced { publishers, .. } => publishers.iter().map(|it| size_of::<String>() + it.len()).sum(),
                _ => 0,
            }
    }

    pub fn in_epoch(&self, epoch: Epoch) -> Self {
        let mut line = self.clone();
        if let Self::Put { stream, .. }
        | Self::Delete { stream, .. }
        | Self::Early { stream, .. }
        | Self::DeletedEarlier { stream, .. }
        | Self::InStep { stream, .. }
        | Self::OutOfDate { stream, .. }
        | Self::Removed(stream)
        | Self::Stale(stream)
        | Self::Fresh(stream) = &mut line
        {
            stream.epoch = epoch.to_string();
        }
        line
    }

    pub fn stream(&self) -> Option<&Stream> {
        match self {
            Self::Put { stream, .. }
            | Self::Delete { stream, .. }
            | Self::Early { stream, .. }
            | Self::DeletedEarlier { stream, .. }
            | Self::InStep { stream, .. }
            | Self::OutOfDate { stream, .. }
            | Self::Removed(stream)
            | Self::Stale(stream)
            | Self::Fresh(stream) => Some(stream),
            Self::Synced { .. }
            | Self::Unsynced { .. }
            | Self::MemberLost { .. }
            | Self::MemberBack { .. }
            | Self::MemberDiffers { .. }
            | Self::Offender { .. }
            | Self::LanDown { .. }
            | Self::LanUp { .. }
            | Self::Unreadable { .. } => None,
        }
    }

    /// Notices go to standard error, except in JSON.
    pub fn write(&self, as_json: bool, out: &mut impl Write) -> io::Result<()> {
        if as_json {
            serde_json::to_writer(&mut *out, self)?;
            return out.write_all(b"\n");
        }
        let notice = match self {
            Self::Put { stream, key, value, .. } => return write_entry(out, &stream.topic, key, &value.bytes()?),
            // It may have been recorded after later ones.
            Self::Early { stream, key, seq, value } => {
                let value = value.as_ref().map(Value::bytes).transpose()?;
                let outcome = value.map_or(" deleted".to_owned(), |value| format!("={}", harmless(&value)));
                format!("change {seq} of {stream} was {}{outcome}", harmless(key.as_bytes()))
            }
            Self::Delete { stream, key, .. } => {
                return writeln!(out, "{} {} deleted", stream.topic, harmless(key.as_bytes()));
            }
            // A watcher is told of no such thing.
            Self::DeletedEarlier { .. } => return Ok(()),
            // `Synced` says it for all of them.
            Self::InStep { .. } => return Ok(()),
            Self::OutOfDate { stream, cause: Cause::Loss } => format!("{stream} is OUT OF DATE: changes were lost"),
            Self::OutOfDate { stream, cause: Cause::Retired } => format!("{stream} is retired"),
            Self::OutOfDate { stream, .. } => {
                format!("{stream} is OUT OF DATE: its publisher has ended, or is out of reach")
            }
            Self::Removed(stream) => format!("{stream} is no more"),
            Self::Stale(stream) => format!("{stream} is STALE"),
            Self::Fresh(stream) => format!("{stream} is fresh"),
            Self::Synced { pattern, publishers } if publishers.is_empty() => {
                format!("{pattern} is complete, with no publisher")
            }
            Self::Synced { pattern, publishers } => format!("{pattern} is complete, from {}", publishers.join(", ")),
            Self::MemberLost { pattern, member } => format!("{pattern} has LOST A SPARE: {member} is not live"),
            Self::MemberBack { pattern, member } => format!("{pattern} has {member} again"),
            Self::MemberDiffers { member, topic, seq } => {
                format!("{member} DISAGREES with another member about {topic} at change {seq}")
            }
            Self::Offender { publisher, host, topic } => {
                format!("{publisher} at {host} is REFUSED: it may not publish {topic}")
            }
            Self::LanDown { publisher, interface, cause } => {
                format!("{publisher} has its PATH DOWN on {interface}: {cause}")
            }
            Self::LanUp { publisher, interface } => format!("{publisher} has its path up again on {interface}"),
            Self::Unsynced { pattern } => format!("{pattern} is NOT COMPLETE"),
            Self::Unreadable { pattern, publisher } => {
                format!("{pattern} lacks {publisher}, which speaks ANOTHER WIRE FORMAT")
            }
        };
        // Keeps the order on a terminal.
        out.flush()?;
        crate::say(format_args!("# {notice}"));
        Ok(())
    }
}

impl Stream {
    fn new(publisher: &str, epoch: Epoch, topic: &str) -> Self {
        Self { publisher: publisher.to_owned(), epoch: epoch.to_string(), topic: topic.to_owned() }
    }

    /// Its topic and its publisher, which outlive the epoch.
    pub(crate) fn place(&self) -> (String, String) {
        (self.topic.clone(), self.publisher.clone())
    }

    pub fn epoch(&self) -> anyhow::Result<Epoch> {
        Ok(Epoch(u64::from_str_radix(&self.epoch, 16)?))
    }
}

impl std::fmt::Display for Stream {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} of {}", self.topic, self.publisher)
    }
}

impl Value {
    pub fn of(bytes: &[u8]) -> Self {
        str::from_utf8(bytes).map_or_else(|_| Self::Binary(BASE64_STANDARD.encode(bytes)), |it| Self::Text(it.into()))
    }

    pub fn bytes(&self) -> io::Result<Vec<u8>> {
        match self {
            Self::Text(text) => Ok(text.clone().into_bytes()),
            Self::Binary(encoded) => BASE64_STANDARD.decode(encoded).map_err(io::Error::other),
        }
    }
}

pub fn write_entry(out: &mut impl Write, topic: &str, key: &str, value: &[u8]) -> io::Result<()> {
    writeln!(out, "{topic} {}={}", harmless(key.as_bytes()), harmless(value))
}

/// Escapes anything that could upset a terminal.
pub fn harmless(bytes: &[u8]) -> String {
    match str::from_utf8(bytes) {
        Ok(text) if !text.contains(char::is_control) => text.to_owned(),
        _ => bytes.escape_ascii().to_string(),
    }
}
