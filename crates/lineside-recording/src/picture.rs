//! The state that a recording's lines add up to, so that a replay can begin anywhere.

use std::collections::BTreeMap;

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
        let Some(stream) =
            line.stream().filter(|_| !matches!(line, StateLine::Early { .. } | StateLine::DeletedEarlier { .. }))
        else {
            match line.clone() {
                StateLine::Synced { pattern, publishers } => _ = self.synced.insert(pattern, publishers),
                StateLine::Unsynced { pattern } => _ = self.synced.remove(&pattern),
                _ => {}
            }
            return;
        };
        let held = self.streams.entry(stream.place()).or_default();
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
            StateLine::Removed(stream) => _ = self.streams.remove(&stream.place()),
            StateLine::Early { .. }
            | StateLine::DeletedEarlier { .. }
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
        self.streams.get(&stream.place()).into_iter().flat_map(|held| &held.values)
    }

    pub fn value(&self, stream: &Stream, key: &str) -> Option<&Value> {
        self.streams.get(&stream.place())?.values.get(key)
    }

    /// Whether another publisher of the stream's topic has this key.
    pub(crate) fn has_elsewhere(&self, stream: &Stream, key: &str) -> bool {
        self.value_elsewhere(stream, key).is_some()
    }

    /// The value that another publisher of the stream's topic has for this key.
    pub fn value_elsewhere(&self, stream: &Stream, key: &str) -> Option<&Value> {
        self.copies(&stream.topic).filter(|it| *it.0 != stream.publisher).find_map(|it| it.1.values.get(key))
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

    /// Each with its publisher.
    fn copies(&self, topic: &str) -> impl Iterator<Item = (&String, &Held)> {
        let copies = self.streams.range((topic.to_owned(), String::new())..).take_while(move |it| it.0.0 == topic);
        copies.map(|(place, held)| (&place.1, held))
    }

    fn live_copies(&self, topic: &str) -> impl Iterator<Item = &Held> {
        self.copies(topic)
            .map(|it| it.1)
            .filter(|it| it.version.is_some() && it.out_of_date.is_none() && it.stale.is_none())
    }

    /// Whether it is neither stale nor out of date.
    pub fn is_live(&self, stream: &Stream) -> bool {
        self.streams.get(&stream.place()).is_some_and(|held| held.stale.is_none() && held.out_of_date.is_none())
    }

    pub(crate) fn has(&self, stream: &Stream) -> bool {
        self.streams.contains_key(&stream.place())
    }

    pub(crate) fn is_synced(&self, pattern: &str) -> bool {
        self.synced.contains_key(pattern)
    }

    /// Lines that add up to one stream's part of it.
    pub(crate) fn lines_of(&self, stream: &Stream) -> Vec<StateLine> {
        let streams = self.streams.get_key_value(&stream.place()).map(|it| (it.0.clone(), it.1.clone()));
        Self { streams: streams.into_iter().collect(), ..Self::default() }.into_lines()
    }

    /// The same, and takes that part out.
    pub(crate) fn take(&mut self, stream: &Stream) -> Vec<StateLine> {
        Self { streams: self.streams.remove_entry(&stream.place()).into_iter().collect(), ..Self::default() }
            .into_lines()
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
