//! Which watches select a stream.

use std::collections::{BTreeMap, HashMap};

use lineside_proto::topic;

use super::update::WatchId;

#[derive(Debug, Default)]
pub(super) struct Patterns {
    /// Those without wildcards, which are most, and can be looked up.
    exact: HashMap<String, Vec<WatchId>>,
    wild: BTreeMap<WatchId, String>,
    /// The watches that name their publishers, and take no other's streams.
    publishers: BTreeMap<WatchId, Vec<String>>,
}

impl Patterns {
    pub fn add(&mut self, watch: WatchId, pattern: &str, publishers: &[String]) {
        if topic::has_wildcard(pattern) {
            self.wild.insert(watch, pattern.to_owned());
        } else {
            self.exact.entry(pattern.to_owned()).or_default().push(watch);
        }
        if !publishers.is_empty() {
            self.publishers.insert(watch, publishers.to_vec());
        }
    }

    pub fn remove(&mut self, watch: WatchId) {
        self.wild.remove(&watch);
        self.publishers.remove(&watch);
        self.exact.retain(|_, watches| {
            watches.retain(|it| *it != watch);
            !watches.is_empty()
        });
    }

    pub fn selecting(&self, publisher: &str, name: &str) -> impl Iterator<Item = WatchId> {
        self.matching(name).filter(move |&it| self.admits(it, publisher))
    }

    /// Whomever they expect.
    pub fn matching(&self, name: &str) -> impl Iterator<Item = WatchId> {
        let wild = self.wild.iter().filter(move |(_, pattern)| topic::matches(pattern, name)).map(|(watch, _)| watch);
        self.exact.get(name).into_iter().flatten().chain(wild).copied()
    }

    pub fn admits(&self, watch: WatchId, publisher: &str) -> bool {
        self.publishers.get(&watch).is_none_or(|names| names.iter().any(|it| it == publisher))
    }

    pub fn names_publishers(&self, watch: WatchId) -> bool {
        self.publishers.contains_key(&watch)
    }
}
