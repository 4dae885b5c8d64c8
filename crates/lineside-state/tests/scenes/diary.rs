//! When each life did what, against which all that is called fresh or live is held.

use std::collections::{BTreeMap, BTreeSet, HashMap};

use lineside_proto::{Epoch, topic};

use crate::bus::Bus;
use crate::screen::{Keys, Screen, apply};

/// `behind_after`, the 25 ms that the promise allows, and a tick at either end.
const MOST_LAG_MS: u64 = 277;

#[derive(Default)]
pub struct Diary {
    pub name: String,
    pub born_at: u64,
    /// The last time at which it was running and had not closed.
    pub open_until: u64,
    pub is_closed: bool,
    /// When each topic was declared, and when each of its changes was made.
    pub topics: BTreeMap<String, (u64, Vec<u64>)>,
    /// When any of them was retired.
    pub retired: BTreeMap<String, u64>,
}

pub type Diaries = HashMap<Epoch, Diary>;

/// No stream that is in step and not stale lacks an old change, or is of a life that stopped or closed long ago.
pub fn check_screen(screen: &Screen, ms: u64, diaries: &Diaries) {
    for (place, pane) in screen.panes.iter().filter(|(_, it)| it.is_in_step && !it.is_stale) {
        let (epoch, seq) = pane.version.unwrap();
        let Diary { topics, retired, open_until, .. } = &diaries[&epoch];
        let as_of = topics[&place.2].1.get(seq as usize).or(retired.get(&place.2)).unwrap_or(open_until);
        assert!(ms - as_of <= MOST_LAG_MS, "{place:?} is not called stale at {ms} ms, and is as of {as_of} ms");
    }
}

/// Judges what lookups and `status` say at this moment.
pub fn check_lookups(bus: &Bus, node: usize) {
    let desk = bus.nodes[node].desk.as_ref().unwrap();
    let entries = Vec::from_iter(desk.watches.entries(bus.now(), &desk.subscriber, ">"));
    let mut streams: BTreeMap<(&str, &str), Keys> = BTreeMap::new();
    for entry in &entries {
        streams.entry((entry.publisher, entry.topic)).or_default().insert(entry.key.into(), entry.value.into());
    }
    let live = BTreeSet::from_iter(entries.iter().filter(|it| it.is_live).map(|it| (it.publisher, it.topic)));
    for place @ (name, topic) in &live {
        assert!(had_lately(bus, name, topic, &streams[place]), "{topic} of {name} is called live at {} ms", bus.ms);
    }
    for entry in entries.iter().filter(|it| live.contains(&(it.publisher, it.topic))) {
        assert_ne!(entry.is_live, entry.is_disputed, "{entry:?} at {} ms", bus.ms);
        let mut rivals = entries.iter().filter(|it| (it.topic, it.key) == (entry.topic, entry.key) && it.is_live);
        assert!(!entry.is_live || rivals.all(|it| it.value == entry.value), "{entry:?} has a live rival");
    }
    for (&watch, pattern) in &desk.patterns {
        let status = bus.status(node, watch);
        for name in status.publishers.iter().filter(|_| status.is_complete && status.is_fresh) {
            let topics = bus.diaries.values().filter(|it| it.name == *name).flat_map(|it| it.topics.keys());
            for topic in topics.filter(|it| topic::matches(pattern, it)) {
                let keys = streams.get(&(name, topic)).cloned().unwrap_or_default();
                assert!(had_lately(bus, name, topic, &keys), "{status:?} at {} ms, without {topic} of {name}", bus.ms);
            }
        }
    }
}

/// Whether some life of the name had just these keys, recently enough to be called live.
fn had_lately(bus: &Bus, name: &str, topic: &str, keys: &Keys) -> bool {
    let since = bus.ms.saturating_sub(MOST_LAG_MS);
    bus.diaries.iter().filter(|(_, it)| it.name == name && it.open_until >= since).any(|(epoch, diary)| {
        let Some((declared_at, times)) = diary.topics.get(topic) else { return keys.is_empty() };
        let (history, first) = (&bus.histories[&(*epoch, topic.to_owned())], times.partition_point(|&at| at < since));
        let mut then = history.after(first as u64);
        (keys.is_empty() && *declared_at >= since)
            || then == *keys
            || history.changes[first..].iter().any(|(key, value)| {
                apply(&mut then, key, value.as_deref());
                then == *keys
            })
    })
}
