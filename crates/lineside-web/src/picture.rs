//! The keys that browsers have been sent, and what has to be looked up again before the next frame.
//!
//! Values and their liveness always come from the watcher's own lookups. A key is looked up again when an update names it,
//! and a whole topic when the basis of its lookups has changed.

use std::collections::{BTreeMap, BTreeSet};

use lineside::Update;
use lineside_state::{Basis, Lookups};

use crate::frame::{Cell, Row};

/// A topic and a key.
pub type Place = (String, String);

#[derive(Default)]
pub struct Picture(BTreeMap<String, Topic>);

#[derive(Default)]
struct Topic {
    cells: BTreeMap<String, Cell>,
    /// As of its last lookups.
    basis: Option<Basis>,
}

/// What the updates since the last frame have touched.
#[derive(Default)]
pub struct Doubts {
    keys: BTreeSet<Place>,
    topics: BTreeSet<String>,
}

impl Doubts {
    pub fn note(&mut self, update: Update<'_>) {
        match update {
            Update::Put { origin, key, .. } | Update::Delete { origin, key, .. } => {
                self.keys.insert((origin.topic.to_owned(), key.to_owned()));
            }
            Update::InStep { origin, .. } | Update::OutOfDate { origin, .. } | Update::Removed { origin } => {
                _ = self.topics.insert(origin.topic.to_owned())
            }
            _ => {}
        }
    }
}

impl Picture {
    /// Brings it up to date, and returns the places that have changed.
    pub fn settle(&mut self, doubts: &mut Doubts, lookups: &Lookups<'_>) -> Vec<Place> {
        let Doubts { keys: mut places, mut topics } = std::mem::take(doubts);
        let bases = BTreeMap::from_iter(lookups.topics());
        topics.extend(self.0.keys().filter(|name| !bases.contains_key(name.as_str())).cloned());
        for (&name, &basis) in &bases {
            if self.0.get(name).and_then(|it| it.basis) != Some(basis) {
                self.0.entry(name.to_owned()).or_default().basis = Some(basis);
                topics.insert(name.to_owned());
            }
        }
        for topic in &topics {
            let shown = self.0.get(topic).into_iter().flat_map(|it| it.cells.keys()).map(String::as_str);
            places.extend(shown.chain(lookups.keys(topic)).map(|key| (topic.clone(), key.to_owned())));
        }
        let is_change = |(topic, key): &Place| self.set(topic, key, lookups.get(topic, key).map(Cell::from));
        let changed = places.into_iter().filter(is_change).collect();
        for gone in topics.iter().filter(|name| !bases.contains_key(name.as_str())) {
            self.0.remove(gone);
        }
        changed
    }

    /// Says whether that is a change.
    fn set(&mut self, topic: &str, key: &str, cell: Option<Cell>) -> bool {
        if self.row(topic, key).map(|it| it.cell) == cell.as_ref() {
            return false;
        }
        let cells = &mut self.0.entry(topic.to_owned()).or_default().cells;
        match cell {
            Some(cell) => cells.insert(key.to_owned(), cell),
            None => cells.remove(key),
        };
        true
    }

    pub fn row<'a>(&'a self, topic: &'a str, key: &'a str) -> Option<Row<'a>> {
        Some(Row { topic, key, cell: self.0.get(topic)?.cells.get(key)? })
    }

    pub fn rows(&self) -> impl Iterator<Item = Row<'_>> {
        self.0.iter().flat_map(|(topic, it)| it.cells.iter().map(move |(key, cell)| Row { topic, key, cell }))
    }
}
