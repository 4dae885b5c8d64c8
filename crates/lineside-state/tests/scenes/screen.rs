//! An application's picture, made from updates alone, and held against what the publishers really did.

use std::collections::{BTreeMap, HashMap};

use lineside_proto::Epoch;
use lineside_state::{Origin, Pace, Update, WatchId};

pub type Keys = BTreeMap<String, Vec<u8>>;

/// What one life of a publisher did to one topic.
#[derive(Default)]
pub struct History {
    pub changes: Vec<(String, Option<Vec<u8>>)>,
    /// How many of them came before it was complete, once it is.
    pub loaded: Option<u64>,
}

impl History {
    pub fn after(&self, seq: u64) -> Keys {
        let mut keys = Keys::new();
        self.changes[..seq as usize].iter().for_each(|(key, value)| apply(&mut keys, key, value.as_deref()));
        keys
    }
}

pub type Histories = HashMap<(Epoch, String), History>;

#[derive(Debug, Default)]
pub struct Pane {
    pub keys: Keys,
    pub is_in_step: bool,
    pub is_stale: bool,
    pub version: Option<(Epoch, u64)>,
    pub lapses: usize,
    pub numbered_changes: usize,
    pub other_changes: usize,
}

#[derive(Debug, Default)]
pub struct Screen {
    /// By watch, publisher and topic.
    pub panes: BTreeMap<(WatchId, String, String), Pane>,
    pub synced: BTreeMap<WatchId, Vec<String>>,
    pub unreadable: Vec<(WatchId, String)>,
    /// The publisher, the host and the topic of each.
    pub offenders: Vec<String>,
    pub times_stale: usize,
}

impl Screen {
    pub fn show(&mut self, update: Update<'_>, pace: Pace, histories: &Histories) {
        let name = |it: Origin<'_>| (it.watch, it.publisher.to_owned(), it.topic.to_owned());
        let history = |it: Origin<'_>| &histories[&(it.epoch, it.topic.to_owned())];
        let mut change = |origin: Origin<'_>, key: &str, value: Option<&[u8]>, seq: Option<u64>| {
            let pane = self.panes.entry(name(origin)).or_default();
            if let Some(seq) = seq {
                assert!(
                    pane.is_in_step && pane.version == Some((origin.epoch, seq - 1)),
                    "a gap or repeat: {update:?}"
                );
                assert_eq!(history(origin).changes[seq as usize - 1], (key.to_owned(), value.map(<[u8]>::to_vec)));
                pane.version = Some((origin.epoch, seq));
                pane.numbered_changes += 1;
            } else {
                assert!(pace == Pace::Latest || !pane.is_in_step, "a change was skipped unasked: {update:?}");
                assert!(value.is_some() || pane.keys.contains_key(key), "it never had the key: {update:?}");
                pane.other_changes += 1;
            }
            apply(&mut pane.keys, key, value);
        };
        match update {
            Update::Put { origin, key, value, seq } => change(origin, key, Some(value), seq.map(|it| it.0)),
            Update::Delete { origin, key, seq } => change(origin, key, None, seq.map(|it| it.0)),
            Update::InStep { origin, seq } => {
                let pane = self.panes.entry(name(origin)).or_default();
                assert!(
                    history(origin).loaded.is_some_and(|loaded| loaded <= seq.0),
                    "a part for the whole: {update:?}"
                );
                assert!(pane.keys == history(origin).after(seq.0), "a map that never was: {update:?}");
                assert!(pane.version.is_none_or(|it| it.0 != origin.epoch || it.1 <= seq.0), "backwards: {update:?}");
                (pane.is_in_step, pane.version) = (true, Some((origin.epoch, seq.0)));
            }
            Update::OutOfDate { origin, .. } => {
                let pane = self.panes.get_mut(&name(origin)).unwrap();
                assert!(std::mem::take(&mut pane.is_in_step));
                pane.lapses += 1;
            }
            Update::Removed { origin } => assert!(self.panes.remove(&name(origin)).unwrap().keys.is_empty()),
            Update::Stale { origin } => {
                self.times_stale += 1;
                assert!(!std::mem::replace(&mut self.panes.entry(name(origin)).or_default().is_stale, true))
            }
            Update::Fresh { origin } => {
                assert!(std::mem::take(&mut self.panes.get_mut(&name(origin)).unwrap().is_stale))
            }
            Update::Synced { watch, publishers } => {
                for ((_, publisher, _), pane) in self.panes.iter().filter(|((of, ..), _)| *of == watch) {
                    assert!(pane.is_in_step && publishers.contains(publisher), "{update:?} despite {publisher}");
                }
                self.synced.insert(watch, publishers.to_vec());
            }
            Update::Unsynced { watch } => assert!(self.synced.remove(&watch).is_some()),
            Update::Unreadable { watch, publisher } => self.unreadable.push((watch, publisher.to_owned())),
            Update::Offender { publisher, host, topic, .. } => self.offenders.push([publisher, host, topic].join(" ")),
            _ => unreachable!(),
        }
    }

    pub fn drop_watch(&mut self, watch: WatchId) {
        self.panes.retain(|(of, ..), _| *of != watch);
        self.synced.remove(&watch);
    }
}

pub fn apply(keys: &mut Keys, key: &str, value: Option<&[u8]>) {
    match value {
        Some(value) => keys.insert(key.to_owned(), value.to_vec()),
        None => keys.remove(key),
    };
}
