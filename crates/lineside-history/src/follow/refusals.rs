//! Remembers what the list of publishers has made the desk pass over, and names it if the list comes to allow it.

use std::collections::BTreeMap;

use lineside_proto::{Cause, Epoch, Event, Loss, Seq, Source};
use serde::{Deserialize, Serialize};

use super::Peer;
use super::book::Author;
use super::outbox::{Outbox, Stale};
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

/// What a track keeps of its refusals only while it runs.
#[derive(Default)]
pub(super) struct Review {
    /// The topics that the application has had, and that nobody of the name may publish now.
    unfed: Stale,
    /// Those whose notices have been queued. They leave the book once those have been handed over.
    told: Vec<String>,
}

impl Refusals {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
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

impl Review {
    /// Call it only while no event waits to be handed over. `own` are the name's publishers.
    pub fn tend(&mut self, author: &mut Author, own: &[&Peer], out: &mut Outbox) {
        self.settle(author);
        let Author { name, refusals, lives, heard_at, .. } = author;
        for (topic, ranges) in &refusals.0 {
            if !own.iter().any(|it| it.is_heard && it.permits(topic)) {
                let is_shown = |it: &super::book::Life| it.cursors.get(topic).is_some_and(|it| it.retired.is_none());
                if lives.iter().any(|it| !it.is_over && is_shown(it)) {
                    self.unfed.add(topic, (out.now - *heard_at).max(out.behind_after), out);
                }
                continue;
            }
            for it in ranges {
                let source = Source { publisher: name, epoch: Epoch(it.epoch) };
                let mut loss = Loss::new(source, &it.stream, Seq(it.first), it.last.map(Seq), Cause::Refused);
                loss.topic = (it.stream != *topic).then_some(topic.as_str());
                out.push(Event::Loss(loss));
                lives.iter_mut().filter(|life| life.epoch == it.epoch).for_each(|life| life.has_lost = true);
            }
            self.told.push(topic.clone());
        }
        self.unfed.retain(|topic| refusals.0.contains_key(topic), out);
    }

    /// Call it once the notices that have been queued have been handed over.
    #[inline]
    pub fn settle(&mut self, author: &mut Author) {
        while let Some(topic) = self.told.pop() {
            author.refusals.0.remove(&topic);
        }
    }

    pub fn clear(&mut self, out: &mut Outbox) {
        self.unfed.clear(out);
    }
}
