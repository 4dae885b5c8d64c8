//! The keys that browsers have been sent, and what has to be looked up again before the next frame.
//!
//! Values and their liveness always come from the watcher's own lookups. Its updates only say where to look.

use std::collections::{BTreeMap, BTreeSet};

use lineside::{Update, Watcher};

use crate::frame::{Cell, Row};

/// A topic and a key.
pub type Place = (String, String);

#[derive(Default)]
pub struct Picture(BTreeMap<String, BTreeMap<String, Cell>>);

#[derive(Default)]
pub struct Doubts {
    keys: BTreeSet<Place>,
    topics: BTreeSet<String>,
    /// Of each topic.
    publishers: BTreeMap<String, BTreeSet<String>>,
    /// Those with several publishers. No update says when those begin to disagree, so every frame looks.
    shared_topics: BTreeSet<String>,
}

impl Doubts {
    pub fn note(&mut self, update: Update<'_>) {
        match update {
            Update::Put { origin, key, .. } | Update::Delete { origin, key, .. } => {
                self.keys.insert((origin.topic.to_owned(), key.to_owned()));
            }
            Update::InStep { origin, .. } => {
                self.publishers.entry(origin.topic.to_owned()).or_default().insert(origin.publisher.to_owned());
                self.count_publishers(origin.topic);
            }
            Update::Removed { origin } => {
                self.publishers.get_mut(origin.topic).map(|names| names.remove(origin.publisher));
                self.count_publishers(origin.topic);
            }
            Update::OutOfDate { origin, .. } | Update::Stale { origin } | Update::Fresh { origin } => {
                self.topics.insert(origin.topic.to_owned());
            }
            Update::MemberDiffers { topic, .. } => _ = self.topics.insert(topic.to_owned()),
            _ => {}
        }
    }

    fn count_publishers(&mut self, topic: &str) {
        let count = self.publishers.get(topic).map_or(0, BTreeSet::len);
        if count == 0 {
            self.publishers.remove(topic);
        }
        _ = if count > 1 { self.shared_topics.insert(topic.to_owned()) } else { self.shared_topics.remove(topic) };
        self.topics.insert(topic.to_owned());
    }
}

impl Picture {
    /// Brings it up to date, and returns the places that have changed.
    pub fn settle(&mut self, doubts: &mut Doubts, watcher: &Watcher) -> Vec<Place> {
        let mut places = std::mem::take(&mut doubts.keys);
        for topic in std::mem::take(&mut doubts.topics).union(&doubts.shared_topics) {
            let shown = self.0.get(topic).into_iter().flat_map(BTreeMap::keys).map(String::as_str);
            let keys = shown.chain(watcher.entries(topic).map(|it| it.key));
            places.extend(keys.map(|key| (topic.clone(), key.to_owned())));
        }
        places
            .into_iter()
            .filter(|(topic, key)| self.set(topic, key, watcher.get(topic, key).map(Cell::from)))
            .collect()
    }

    /// Says whether that is a change.
    fn set(&mut self, topic: &str, key: &str, cell: Option<Cell>) -> bool {
        if self.row(topic, key).map(|it| it.cell) == cell.as_ref() {
            return false;
        }
        let cells = self.0.entry(topic.to_owned()).or_default();
        match cell {
            Some(cell) => cells.insert(key.to_owned(), cell),
            None => cells.remove(key),
        };
        if cells.is_empty() {
            self.0.remove(topic);
        }
        true
    }

    pub fn row<'a>(&'a self, topic: &'a str, key: &'a str) -> Option<Row<'a>> {
        Some(Row { topic, key, cell: self.0.get(topic)?.get(key)? })
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.0.iter().flat_map(|(topic, cells)| cells.iter().map(move |(key, cell)| Row { topic, key, cell }))
    }
}
