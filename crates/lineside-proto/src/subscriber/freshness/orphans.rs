//! The wanted topics of silent epochs that there was no room to remember. They stay behind until the name is heard again.

use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::FxHashMap;

use crate::Instant;

/// Each survey goes through them. Beyond this, those that have been silent for longest are let go.
const MAX_TOPICS: usize = 16_384;

#[derive(Debug, Default)]
pub struct Orphans {
    /// By the hash of the publisher's name: when it was last heard, and its topics.
    names: FxHashMap<u128, (Instant, Vec<CompactString>)>,
}

impl Orphans {
    pub fn adopt<'a>(&mut self, name_hash: u128, heard_at: Instant, topics: impl Iterator<Item = &'a str>) {
        self.names.insert(name_hash, (heard_at, topics.take(MAX_TOPICS).map(Into::into).collect()));
        self.names.retain(|_, (_, topics)| !topics.is_empty());
        while self.names.values().map(|(_, topics)| topics.len()).sum::<usize>() > MAX_TOPICS
            && let Some((&oldest, _)) = self.names.iter().min_by_key(|(_, (heard_at, _))| *heard_at)
        {
            self.names.remove(&oldest);
        }
    }

    /// An epoch of this name spoke for its topics at this time.
    pub fn release(&mut self, name_hash: u128, at: Instant) {
        if self.names.get(&name_hash).is_some_and(|(heard_at, _)| at > *heard_at) {
            self.names.remove(&name_hash);
        }
    }

    pub fn forget_unwanted(&mut self, is_wanted: impl Fn(&str) -> bool) {
        self.names.values_mut().for_each(|(_, topics)| topics.retain(|topic| is_wanted(topic)));
    }

    pub fn lags(&self, now: Instant) -> impl Iterator<Item = (&str, Duration)> {
        self.names.values().flat_map(move |(at, topics)| topics.iter().map(move |topic| (topic.as_str(), now - *at)))
    }
}
