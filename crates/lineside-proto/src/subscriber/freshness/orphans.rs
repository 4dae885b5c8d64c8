//! The wanted topics of silent epochs that there was no room to remember, and of those that closed while their
//! applications gave no sign of life. They stay behind until the name is heard again, or,
//! after a close, until any other publisher has them.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use compact_str::CompactString;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::{Epoch, Instant, Loss};

/// Each survey goes through them. Beyond this, `>` stands for those that have been silent for longest.
const MAX_TOPICS: usize = 16_384;

/// Beyond this many epochs, all are compared again.
const MAX_COMPARED: usize = 4096;

#[derive(Debug, Default)]
pub struct Orphans {
    /// By the hash of the publisher's name: from when they lag until when it was last heard, and its topics.
    names: FxHashMap<u128, (Range<Instant>, Vec<CompactString>)>,
    /// The names among those whose epochs closed.
    closed: FxHashSet<u128>,
    /// The epochs that their topics have been held against, each with how many topics it had then.
    compared: FxHashMap<Epoch, u32>,
    /// When the first was last heard whose very name found no room. Nothing can then show that it is back.
    nameless_since: Option<Instant>,
}

impl Orphans {
    pub fn adopt<'a>(&mut self, name_hash: u128, heard_at: Instant, topics: impl Iterator<Item = &'a str>) {
        self.closed.remove(&name_hash);
        self.insert(name_hash, heard_at..heard_at, topics);
    }

    /// The same for topics that were stale before their epoch closed.
    pub fn adopt_stale<'a>(&mut self, name_hash: u128, stale: Range<Instant>, topics: impl Iterator<Item = &'a str>) {
        // A successor that closes stale too takes nothing off its predecessor's account.
        let earlier = self.names.remove(&name_hash).map(|it| it.1).unwrap_or_default();
        let all = BTreeSet::from_iter(earlier.into_iter().chain(topics.map(Into::into)));
        self.insert(name_hash, stale, all.iter().map(CompactString::as_str));
        self.closed.insert(name_hash);
        self.closed.retain(|it| self.names.contains_key(it));
        self.compared.clear();
    }

    /// A living epoch with so many topics speaks for those that it `has`, in place of any publisher that closed.
    pub fn release_closed(&mut self, (epoch, topic_count): (Epoch, u32), has: impl Fn(&str) -> bool) {
        if self.closed.is_empty() || self.compared.insert(epoch, topic_count) == Some(topic_count) {
            return;
        }
        self.closed.retain(|name| {
            self.names.get_mut(name).is_some_and(|(_, topics)| {
                topics.retain(|it| !has(it));
                !topics.is_empty()
            })
        });
        if self.compared.len() > MAX_COMPARED {
            self.compared.clear();
        }
    }

    fn insert<'a>(&mut self, name_hash: u128, stale: Range<Instant>, topics: impl Iterator<Item = &'a str>) {
        self.names.insert(name_hash, (stale, topics.map(Into::into).collect()));
        self.names.retain(|_, (_, topics)| !topics.is_empty());
        let mut count: usize = self.names.values().map(|(_, topics)| topics.len()).sum();
        while count > MAX_TOPICS
            && let Some((&name, (stale, topics))) =
                self.names.iter_mut().min_by_key(|(_, (stale, topics))| (topics.len() == 1, stale.start))
        {
            if topics.len() > 1 {
                count -= std::mem::replace(topics, vec![Loss::UNNAMED.into()]).len() - 1;
            } else {
                self.nameless_since.get_or_insert(stale.start);
                self.names.remove(&name);
                count -= 1;
            }
        }
    }

    /// An epoch of this name spoke for its topics at this time.
    pub fn release(&mut self, name_hash: u128, at: Instant) {
        if self.names.get(&name_hash).is_some_and(|(stale, _)| at > stale.end) {
            self.names.remove(&name_hash);
        }
    }

    pub fn forget_unwanted(&mut self, is_wanted: impl Fn(&str) -> bool) {
        self.names.values_mut().for_each(|(_, topics)| topics.retain(|topic| is_wanted(topic)));
    }

    pub fn lags(&self, now: Instant) -> impl Iterator<Item = (&str, Duration)> {
        let named =
            self.names.values().flat_map(|(stale, topics)| topics.iter().map(|topic| (topic.as_str(), stale.start)));
        named.chain(self.nameless_since.map(|at| (Loss::UNNAMED, at))).map(move |(topic, at)| (topic, now - at))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn behind(orphans: &Orphans, topic: &str) -> bool {
        orphans.lags(Instant::NEVER).any(|it| it.0 == topic)
    }

    #[test]
    fn topics_that_find_no_room_keep_the_wildcard_behind_until_their_publisher_is_back() {
        for count in [MAX_TOPICS, MAX_TOPICS + 1] {
            let (mut orphans, topics) = (Orphans::default(), Vec::from_iter((0..count).map(|n| n.to_string())));
            orphans.adopt(1, Instant::from_nanos(1), topics.iter().map(String::as_str));
            assert_eq!(behind(&orphans, ">"), count > MAX_TOPICS);
            orphans.adopt(2, Instant::from_nanos(2), ["a", "b"].into_iter());
            assert!(behind(&orphans, ">") && behind(&orphans, "a") && !behind(&orphans, "0"));
            orphans.release(1, Instant::from_nanos(3));
            assert!(!behind(&orphans, ">") && behind(&orphans, "a"));
        }
    }

    #[test]
    fn a_publisher_whose_name_finds_no_room_keeps_the_wildcard_behind() {
        let mut orphans = Orphans::default();
        orphans.names.extend(
            (0..MAX_TOPICS as u128).map(|name| (name, (Instant::default()..Instant::default(), vec!["a".into()]))),
        );
        orphans.adopt(u128::MAX, Instant::from_nanos(1), ["b"].into_iter());
        assert!(behind(&orphans, ">") && behind(&orphans, "b"));
        assert_eq!(orphans.names.len(), MAX_TOPICS);
    }
}
