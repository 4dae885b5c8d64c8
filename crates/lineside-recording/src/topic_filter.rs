//! The choice of some topics of a recording.

use std::collections::{HashMap, HashSet};

use lineside_proto::{Event, Loss, topic};

use crate::evidence::Note;
use crate::recording::{Item, Recorded};

const MAX_STREAMS: usize = 1 << 18;

/// Leaves out the lines of other topics.
#[derive(Default)]
pub struct TopicFilter {
    patterns: Vec<String>,
    /// The patterns that the next notice of loss concerns, if the recorder has said.
    loss_topics: Option<Vec<String>>,
    /// For each stream that has had a message, whether it has a topic of another name.
    streams: HashMap<String, bool>,
    /// The wanted topics that are behind, and have had no message.
    unplaced: HashSet<String>,
}

impl TopicFilter {
    /// With no patterns it keeps every line.
    pub fn new(patterns: Vec<String>) -> Self {
        Self { patterns, ..Self::default() }
    }

    #[inline]
    pub(crate) fn keeps(&mut self, item: Item<'_>) -> bool {
        let wants = |pattern: &str| self.patterns.iter().any(|it| topic::overlap(it, pattern));
        let event = match item {
            _ if self.patterns.is_empty() => return true,
            Item::Recorded(Recorded::State(line)) => return line.stream().is_none_or(|it| wants(&it.topic)),
            Item::Recorded(Recorded::Event(event)) => event,
            Item::Note(note) => {
                if let Note::LossTopics { topics } = note {
                    self.loss_topics = Some(topics.clone());
                }
                return true;
            }
        };
        match event {
            Event::Message(it) => {
                let has_room = self.streams.len() < MAX_STREAMS;
                match self.streams.get_mut(it.stream) {
                    Some(may_have) => *may_have |= it.stream != it.topic,
                    None if has_room => _ = self.streams.insert(it.stream.to_owned(), it.stream != it.topic),
                    None => {}
                }
                wants(it.topic)
            }
            Event::Loss(it) => match (self.loss_topics.take(), it.topic) {
                (_, Some(topic)) => wants(topic),
                (Some(topics), _) => topics.iter().any(|it| wants(it)),
                // A stream that has shown only its namesake may still have had a topic that has shown nothing.
                (None, None) => {
                    let has_others = self.streams.get(it.stream) != Some(&false) || !self.unplaced.is_empty();
                    has_others || wants(it.stream) || wants(&format!("{}.>", it.stream))
                }
            },
            Event::Behind(it) => {
                if wants(it.topic) && it.topic != Loss::UNNAMED && !self.streams.contains_key(it.topic) {
                    self.unplaced.insert(it.topic.to_owned());
                }
                wants(it.topic)
            }
            Event::Current(it) => {
                self.unplaced.remove(it.topic);
                wants(it.topic)
            }
            Event::Retired(it) => wants(it.topic),
            Event::Disagreement(it) => wants(it.topic),
            _ => true,
        }
    }
}
