//! What waits first on each topic, which is what its freshness depends on. Each event is looked at once, however long it waits.

use std::collections::VecDeque;

use rustc_hash::FxHashMap;

use super::chunk::QueuedEvent;
use crate::TopicId;
use crate::wire::Stamp;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Waiting {
    Message(TopicId, Stamp),
    /// On this topic's stream.
    Loss(TopicId),
    LossOfUnnamed,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Topic(TopicId),
    StreamOf(TopicId),
    Unnamed,
}

#[derive(Debug, Default)]
pub struct Heads {
    /// For each slot and subject, its runs of events with one stamp, each with the number of its last.
    runs: FxHashMap<(usize, Subject), VecDeque<(u64, Stamp)>>,
    noted_until: u64,
}

impl Heads {
    pub fn noted_until(&self) -> u64 {
        self.noted_until
    }

    pub fn note(&mut self, number: u64, slot: usize, event: &QueuedEvent) {
        self.noted_until = number + 1;
        let (subject, stamp) = match *event {
            QueuedEvent::Message { topic, stamp, .. }
            | QueuedEvent::FeedMessage { topic, stamp, .. }
            | QueuedEvent::Retired { topic, stamp }
            | QueuedEvent::FeedRetired { topic, stamp, .. } => (Subject::Topic(topic), Some(stamp)),
            QueuedEvent::Loss { topic, .. } => (Subject::StreamOf(topic), None),
            QueuedEvent::LossOfUnnamed(_) => (Subject::Unnamed, None),
            _ => return,
        };
        let runs = self.runs.entry((slot, subject)).or_default();
        runs.pop_back_if(|last| Some(last.1) == stamp);
        runs.push_back((number, stamp.unwrap_or_default()));
    }

    /// The events before this number have expired, and all count as old as the first.
    pub fn merge_before(&mut self, end: u64) {
        for runs in self.runs.values_mut() {
            let count = runs.partition_point(|run| run.0 < end);
            if count > 1 {
                runs[count - 1].1 = runs[0].1;
                runs.drain(..count - 1);
            }
        }
    }

    /// Once the events before this number have been taken.
    pub fn at(&mut self, position: u64) -> Vec<(usize, Waiting)> {
        let mut heads = Vec::with_capacity(self.runs.len());
        self.runs.retain(|&(slot, subject), runs| {
            while runs.pop_front_if(|run| run.0 < position).is_some() {}
            runs.shrink_to(if runs.capacity() > 8 * runs.len() { 2 * runs.len() } else { usize::MAX });
            heads.extend(runs.front().map(|&(number, stamp)| match subject {
                Subject::Topic(topic) => (number, slot, Waiting::Message(topic, stamp)),
                Subject::StreamOf(topic) => (number, slot, Waiting::Loss(topic)),
                Subject::Unnamed => (number, slot, Waiting::LossOfUnnamed),
            }));
            !runs.is_empty()
        });
        self.runs.shrink_to(4 * self.runs.len().max(64));
        heads.sort_unstable_by_key(|head| head.0);
        heads.into_iter().map(|(_, slot, waiting)| (slot, waiting)).collect()
    }
}
