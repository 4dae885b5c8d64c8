//! The parts that a client can be told to play.

use serde::{Deserialize, Serialize};

use crate::record::Micros;

#[derive(Clone, Serialize, Deserialize)]
pub(crate) enum Role {
    Feed(Feed),
    Desk(Desk),
    Keeper(Keeper),
    Watch(Watch),
    FeedInC { messages_per_s: i64 },
    DeskInC(Desk),
}

impl Role {
    pub fn is_feed(&self) -> bool {
        matches!(self, Self::Feed(_) | Self::Keeper(_) | Self::FeedInC { .. })
    }
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Feed {
    pub name: String,
    pub messages_per_s: i64,
    pub largest_bytes: usize,
    /// A stranger's are not, since it may have no key to hide them with.
    pub has_watermarks: bool,
}

#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct Desk {
    /// Held for life.
    pub patterns: Vec<String>,
    pub rewind: Micros,
    /// Taken up and dropped again, all the time.
    pub passing_patterns: Vec<String>,
    /// Topics whose freshness it keeps asking for.
    pub watched: Vec<String>,
    pub labour: Option<Labour>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Keeper {
    pub name: String,
    pub changes_per_s: i64,
}

#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Watch {
    pub expected: Vec<String>,
    /// It has a live map, and not a watcher.
    pub redraws_every: Option<Micros>,
}

/// A time in which the application takes long over each message.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Labour {
    pub from: Micros,
    pub until: Micros,
    pub per_message: Micros,
}
