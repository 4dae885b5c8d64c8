//! Which watches select a topic.

use std::collections::{BTreeMap, HashMap};

use lineside_proto::topic;

use super::update::WatchId;

#[derive(Debug, Default)]
pub(super) struct Patterns {
    /// Those without wildcards, which are most, and can be looked up.
    exact: HashMap<String, Vec<WatchId>>,
    wild: BTreeMap<WatchId, String>,
}

impl Patterns {
    pub fn add(&mut self, watch: WatchId, pattern: &str) {
        if topic::has_wildcard(pattern) {
            self.wild.insert(watch, pattern.to_owned());
        } else {
            self.exact.entry(pattern.to_owned()).or_default().push(watch);
        }
    }

    pub fn remove(&mut self, watch: WatchId) {
        self.wild.remove(&watch);
        self.exact.retain(|_, watches| {
            watches.retain(|it| *it != watch);
            !watches.is_empty()
        });
    }

    pub fn selecting(&self, name: &str) -> impl Iterator<Item = WatchId> {
        let wild = self.wild.iter().filter(move |(_, pattern)| topic::matches(pattern, name)).map(|(watch, _)| watch);
        self.exact.get(name).into_iter().flatten().chain(wild).copied()
    }
}
