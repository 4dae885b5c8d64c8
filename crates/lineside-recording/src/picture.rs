//! The state that a recording's lines add up to, so that a replay can begin anywhere.

use std::collections::BTreeMap;

use lineside_proto::topic;

use crate::state_output::{StateLine, Stream, Value};

#[derive(Clone, Default)]
pub struct Picture {
    /// By topic and publisher. Keys outlive an epoch: a restart is recorded as the differences.
    streams: BTreeMap<(String, String), Held>,
    /// The patterns that are complete, and their publishers.
    synced: BTreeMap<String, Vec<String>>,
}

#[derive(Clone, Default)]
struct Held {
    values: BTreeMap<String, Value>,
    /// The epoch and the change that the values are of, unless they are on their way to a whole state.
    version: Option<(Stream, u64)>,
    out_of_date: Option<StateLine>,
    stale: Option<StateLine>,
    /// The last stream that a line named.
    name: Option<Stream>,
}

impl Picture {
    pub fn apply(&mut self, line: &StateLine) {
        let Some(stream) = line.stream().filter(|_| !matches!(line, StateLine::Early { .. })) else {
            match line.clone() {
                StateLine::Synced { pattern, publishers } => _ = self.synced.insert(pattern, publishers),
                StateLine::Unsynced { pattern } => _ = self.synced.remove(&pattern),
                _ => {}
            }
            return;
        };
        let held = self.streams.entry(place_of(stream)).or_default();
        held.name = Some(stream.clone());
        match line.clone() {
            StateLine::Put { stream, key, seq, value, .. } => {
                held.values.insert(key, value);
                held.version = seq.map(|seq| (stream, seq));
            }
            StateLine::Delete { stream, key, seq, .. } => {
                held.values.remove(&key);
                held.version = seq.map(|seq| (stream, seq));
            }
            StateLine::InStep { stream, seq } => (held.version, held.out_of_date) = (Some((stream, seq)), None),
            lapse @ StateLine::OutOfDate { .. } => held.out_of_date = Some(lapse),
            stale @ StateLine::Stale(_) => held.stale = Some(stale),
            StateLine::Fresh(_) => held.stale = None,
            StateLine::Removed(stream) => _ = self.streams.remove(&place_of(&stream)),
            StateLine::Early { .. }
            | StateLine::Synced { .. }
            | StateLine::Unsynced { .. }
            | StateLine::MemberLost { .. }
            | StateLine::MemberBack { .. }
            | StateLine::MemberDiffers { .. }
            | StateLine::Offender { .. }
            | StateLine::LanDown { .. }
            | StateLine::LanUp { .. }
            | StateLine::Unreadable { .. } => {}
        }
    }

    pub fn values(&self, stream: &Stream) -> impl Iterator<Item = (&String, &Value)> {
        self.streams.get(&place_of(stream)).into_iter().flat_map(|held| &held.values)
    }

    /// Whether the live publishers of a topic have different values for a key.
    pub fn is_disputed(&self, topic: &str, key: &str) -> bool {
        let mut values = self.live_copies(topic).filter_map(|it| it.values.get(key));
        values.next().is_some_and(|first| values.any(|it| it != first))
    }

    pub fn first_disputed_key(&self, topic: &str) -> Option<String> {
        self.live_copies(topic)
            .skip(1)
            .flat_map(|it| it.values.keys())
            .find(|key| self.is_disputed(topic, key))
            .cloned()
    }

    fn live_copies(&self, topic: &str) -> impl Iterator<Item = &Held> {
        let copies = self.streams.range((topic.to_owned(), String::new())..).take_while(move |it| it.0.0 == topic);
        copies.map(|it| it.1).filter(|it| it.version.is_some() && it.out_of_date.is_none() && it.stale.is_none())
    }

    /// Whether it is neither stale nor out of date.
    pub fn is_live(&self, stream: &Stream) -> bool {
        self.streams.get(&place_of(stream)).is_some_and(|held| held.stale.is_none() && held.out_of_date.is_none())
    }

    /// Lines that take out whatever none of these patterns selects.
    pub(crate) fn removals_beyond(&self, patterns: &[String]) -> Vec<StateLine> {
        let streams = self.streams.values().filter_map(|it| it.name.clone());
        let removed = streams.filter(|it| !patterns.iter().any(|pattern| topic::matches(pattern, &it.topic)));
        let unsynced = self.synced.keys().filter(|it| !patterns.contains(it)).cloned();
        removed.map(StateLine::Removed).chain(unsynced.map(|pattern| StateLine::Unsynced { pattern })).collect()
    }

    /// Lines that add up to the same.
    pub fn into_lines(self) -> Vec<StateLine> {
        let (mut lines, mut notices) = (Vec::new(), Vec::new());
        for Held { values, version, out_of_date, stale, name } in self.streams.into_values() {
            let Some(name) = name else { continue };
            let put = |(key, value)| StateLine::Put { stream: name.clone(), key, seq: None, value, age_us: None };
            lines.extend(values.into_iter().map(put));
            lines.extend(version.map(|(stream, seq)| StateLine::InStep { stream, seq }));
            notices.extend(out_of_date.into_iter().chain(stale));
        }
        // Last, since the end of an epoch must follow all of its streams.
        lines.extend(notices);
        lines.extend(self.synced.into_iter().map(|(pattern, publishers)| StateLine::Synced { pattern, publishers }));
        lines
    }
}

fn place_of(stream: &Stream) -> (String, String) {
    (stream.topic.clone(), stream.publisher.clone())
}
