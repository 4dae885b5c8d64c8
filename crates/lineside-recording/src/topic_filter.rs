//! The choice of some topics of a recording.

use std::collections::HashMap;

use lineside_proto::{Event, Loss, topic};

use crate::recording::Recorded;

const MAX_STREAMS: usize = 1 << 18;

/// Leaves out the lines of other topics.
#[derive(Default)]
pub struct TopicFilter {
    patterns: Vec<String>,
    /// For each stream that has had a message, whether it has a topic of another name.
    streams: HashMap<String, bool>,
}

impl TopicFilter {
    /// With no patterns it keeps every line.
    pub fn new(patterns: Vec<String>) -> Self {
        Self { patterns, ..Self::default() }
    }

    #[inline]
    pub fn keeps(&mut self, recorded: Recorded<'_>) -> bool {
        let wants = |name: &str| name == Loss::UNNAMED || self.patterns.iter().any(|it| topic::matches(it, name));
        match recorded {
            _ if self.patterns.is_empty() => true,
            Recorded::State(line) => line.stream().is_none_or(|it| wants(&it.topic)),
            Recorded::Event(Event::Message(it)) => {
                let (is_wanted, has_room) = (wants(it.topic), self.streams.len() < MAX_STREAMS);
                match self.streams.get_mut(it.stream) {
                    Some(may_have) => *may_have |= it.stream != it.topic,
                    None if has_room => _ = self.streams.insert(it.stream.to_owned(), it.stream != it.topic),
                    None => {}
                }
                is_wanted
            }
            // A stream that has several topics, or has shown none, may have had a wanted one.
            Recorded::Event(Event::Loss(it)) => {
                it.topic.map_or_else(|| wants(it.stream) || self.streams.get(it.stream) != Some(&false), wants)
            }
            Recorded::Event(Event::Behind(it)) => wants(it.topic),
            Recorded::Event(Event::Current(it)) => wants(it.topic),
            Recorded::Event(Event::Retired(it)) => wants(it.topic),
            Recorded::Event(Event::Disagreement(it)) => wants(it.topic),
            Recorded::Event(_) => true,
        }
    }
}
