//! What a publisher of a replay can be told to do.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::time::Duration;

/// Numbers the publishers of a replay. Each recorded epoch is one, and so is each feed with members.
pub type PartId = usize;

#[derive(Debug)]
pub enum Step {
    Open {
        name: String,
    },
    /// It is heard and answers nobody, so desks cannot learn its topics.
    OpenDeaf {
        name: String,
    },
    Hear,
    Declare {
        topic: String,
        kind: Kind,
    },
    Publish {
        topic: String,
        payload: Vec<u8>,
    },
    Change {
        topic: String,
        key: String,
        value: Option<Vec<u8>>,
    },
    Retire {
        topic: String,
    },
    /// So many messages of this topic's stream.
    Lose {
        topic: String,
        count: u64,
    },
    Complete,
    /// It vouches for nothing more, so desks fall behind on all its topics.
    Stall,
    /// Waits until they have.
    ShowStall,
    /// It is now stalled only for so long, so that its next changes bear a later time than any before the last `Pause`.
    ShortenStall(Duration),
    /// Waits for long enough that desks can tell what follows from what came before.
    Pause,
    /// Waits until running desks have fetched its state.
    AwaitFetches,
    /// This publisher is about to change a topic's key, so long after another did. Waits until desks can tell their order.
    KeepOrder {
        place: (String, String),
        publisher: String,
        gap: Duration,
    },
    Resume,
    End(Ending),
}

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Ending {
    Close,
    Crash,
}

#[derive(Debug, Clone, PartialEq)]
pub enum Kind {
    Plain { stream: String },
    State,
}

/// The topics that a publisher has declared and not retired.
#[derive(Default)]
pub struct Topics {
    kinds: BTreeMap<String, Kind>,
    streams: HashMap<String, BTreeSet<String>>,
}

impl Step {
    /// About how much memory it takes.
    pub fn bytes(&self) -> usize {
        size_of::<Self>()
            + match self {
                Self::Publish { topic, payload } => topic.len() + payload.len(),
                Self::Change { topic, key, value } => topic.len() + key.len() + value.as_ref().map_or(0, Vec::len),
                _ => 0,
            }
    }
}

impl Kind {
    pub fn plain(stream: &str) -> Self {
        Self::Plain { stream: stream.to_owned() }
    }

    pub fn stream_of<'a>(&'a self, topic: &'a str) -> &'a str {
        if let Self::Plain { stream } = self { stream } else { topic }
    }
}

impl Topics {
    pub fn add(&mut self, topic: &str, kind: Kind) {
        self.remove(topic);
        self.streams.entry(kind.stream_of(topic).to_owned()).or_default().insert(topic.to_owned());
        self.kinds.insert(topic.to_owned(), kind);
    }

    pub fn remove(&mut self, topic: &str) -> Option<Kind> {
        let kind = self.kinds.remove(topic)?;
        let stream = kind.stream_of(topic);
        if self.streams.get_mut(stream).is_some_and(|topics| topics.remove(topic) && topics.is_empty()) {
            self.streams.remove(stream);
        }
        Some(kind)
    }

    pub fn kind_of(&self, topic: &str) -> Option<&Kind> {
        self.kinds.get(topic)
    }

    pub fn first_of(&self, stream: &str) -> Option<&String> {
        self.streams.get(stream)?.first()
    }

    pub fn iter(&self) -> impl Iterator<Item = (&String, &Kind)> {
        self.kinds.iter()
    }
}
