//! Remembers what the list of publishers has made the desk pass over, and names it if the list comes to allow it.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};

use super::Peer;
use super::book::{Author, Life};
use super::outbox::Outbox;
use super::track::Track;
use crate::format::Topic;

/// What finds no room is named at once.
const MAX_TOPICS: usize = 1024;
const MAX_EPOCHS_OF_A_TOPIC: usize = 16;

/// For each topic, the epochs of one name in which it has been passed over.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Refusals(pub BTreeMap<String, Vec<Refusal>>);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Refusal {
    pub epoch: u64,
    pub stream: String,
    pub first: u64,
    /// Absent if more than these messages may have been passed over.
    pub last: Option<u64>,
}

impl Refusals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Removes a topic's earliest range.
    pub fn take(&mut self, topic: &str) -> Option<Refusal> {
        let ranges = self.0.get_mut(topic)?;
        let range = ranges.remove(0);
        if ranges.is_empty() {
            self.0.remove(topic);
        }
        Some(range)
    }

    /// Notes that these numbers of a topic have been passed over. Says whether there was room.
    pub fn note(&mut self, epoch: u64, topic: &Topic, first: u64, last: Option<u64>) -> bool {
        if self.0.len() >= MAX_TOPICS && !self.0.contains_key(&topic.name) {
            return false;
        }
        let ranges = match self.0.get_mut(&topic.name) {
            Some(ranges) => ranges,
            None => self.0.entry(topic.name.clone()).or_default(),
        };
        if let Some(range) = ranges.iter_mut().find(|it| it.epoch == epoch && it.stream == topic.stream) {
            (range.first, range.last) = (range.first.min(first), range.last.zip(last).map(|it| it.0.max(it.1)));
        } else if ranges.len() < MAX_EPOCHS_OF_A_TOPIC {
            ranges.push(Refusal { epoch, stream: topic.stream.clone(), first, last });
        } else {
            return false;
        }
        true
    }
}

impl Track {
    /// Keeps refused topics behind, and queues one notice for a topic that a publisher of the name may publish now.
    pub fn review_refusals(&mut self, own: &[&Peer], out: &mut Outbox) {
        let Author { refusals, lives, heard_at, .. } = &self.author;
        let is_allowed = |topic: &str| own.iter().any(|it| it.is_heard && it.permits(topic));
        if let Some((topic, epoch)) =
            refusals.0.iter().find(|it| is_allowed(it.0)).map(|it| (it.0.clone(), it.1[0].epoch))
        {
            // Its life may have left the book, and must not come back as one that is owed.
            let epoch = self.life(epoch).or(lives.last()).map_or(epoch, |it| it.epoch);
            // The notice leaves the book as it is queued, so no other event may come first.
            if out.events.is_empty() {
                self.teller(epoch, out).name_refusal(&topic);
            }
            return;
        }
        for topic in refusals.0.keys() {
            let is_shown = |it: &Life| !it.is_over && it.cursors.get(topic).is_some_and(|it| it.retired.is_none());
            if lives.iter().any(is_shown) {
                self.unfed.add(topic, (out.now - *heard_at).max(out.behind_after), out);
            }
        }
        self.unfed.retain(|topic| refusals.0.contains_key(topic), out);
    }
}
