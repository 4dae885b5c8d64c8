//! A copy of a desk's lookups, kept as the web page keeps its own: a key is looked up again only when an update names it, or
//! when the basis of its topic has changed. It must always be what fresh lookups give.

use std::collections::{BTreeMap, BTreeSet};

use lineside_state::{Basis, Lookups, Update};

/// A publisher, a value and whether that is live.
type Shown = (String, Vec<u8>, bool);

#[derive(Default)]
pub struct CopyOfLookups {
    topics: BTreeMap<String, (Basis, BTreeMap<String, Shown>)>,
    named: BTreeMap<String, BTreeSet<String>>,
}

impl CopyOfLookups {
    pub fn note(&mut self, update: Update<'_>) {
        match update {
            Update::Put { origin, key, .. } | Update::Delete { origin, key, .. } => {
                self.named.entry(origin.topic.to_owned()).or_default().insert(key.to_owned());
            }
            Update::InStep { origin, .. } | Update::OutOfDate { origin, .. } | Update::Removed { origin } => {
                _ = self.topics.remove(origin.topic)
            }
            _ => {}
        }
    }

    /// Call it only when no update waits.
    pub fn check(&mut self, lookups: &Lookups<'_>, ms: u64) {
        let (mut before, mut named) = (std::mem::take(&mut self.topics), std::mem::take(&mut self.named));
        for (topic, basis) in lookups.topics() {
            let entries = lookups.keys(topic).filter_map(|key| lookups.get(topic, key));
            let now = BTreeMap::from_iter(
                entries.map(|it| (it.key.to_owned(), (it.publisher.to_owned(), it.value.to_vec(), it.is_live))),
            );
            if let Some((_, copy)) = before.remove(topic).filter(|it| it.0 == basis) {
                let named = named.remove(topic).unwrap_or_default();
                for key in copy.keys().chain(now.keys()).filter(|key| !named.contains(*key)) {
                    assert_eq!(copy.get(key), now.get(key), "{topic} {key} changed unannounced, by {ms} ms");
                }
            }
            self.topics.insert(topic.to_owned(), (basis, now));
        }
    }
}
