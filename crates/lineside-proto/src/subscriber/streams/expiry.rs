//! Turns messages that the application has left waiting for too long into loss notices, one for each stream's run of them.

use rustc_hash::FxHashMap;

use super::chunk::{Chunk, QueuedEvent};
use crate::{Cause, StreamId, TopicId};

/// What becomes of a topic's messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// Those of a snapshot, which outlives the window.
    Kept,
    /// The notices of a stream of several topics span those that are not wanted, as any of its notices do.
    Lost { stream: StreamId, has_other_topics: bool },
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Expired {
    pub messages: u64,
    pub notices: u64,
}

pub struct Summary {
    chunk: Chunk,
    /// By slot and stream, the place of the notice that may still grow.
    growing: FxHashMap<usize, FxHashMap<StreamId, usize>>,
}

impl Summary {
    pub fn new(first: u64) -> Self {
        Self { chunk: Chunk { first, is_summary: true, ..Chunk::default() }, growing: FxHashMap::default() }
    }

    pub fn add(&mut self, slot: usize, event: &QueuedEvent, fate: impl Fn(usize, TopicId) -> Fate, sum: &mut Expired) {
        let (growing, place) = (self.growing.entry(slot).or_default(), self.chunk.entries.len());
        match *event {
            QueuedEvent::Message { topic, seq, .. } => {
                let Fate::Lost { stream, has_other_topics } = fate(slot, topic) else { unreachable!("it is kept") };
                sum.messages += 1;
                if let Some(&place) = growing.get(&stream)
                    && let QueuedEvent::Loss { last: Some(last), .. } = &mut self.chunk.entries[place].1
                    && (*last + 1 == seq || (has_other_topics && *last < seq))
                {
                    return *last = seq;
                }
                sum.notices += 1;
                growing.insert(stream, place);
                let loss =
                    QueuedEvent::Loss { stream, topic: None, first: seq, last: Some(seq), cause: Cause::Expired };
                return self.chunk.push(slot, loss);
            }
            QueuedEvent::Loss { stream, topic: None, last: Some(_), cause: Cause::Expired, .. } => {
                _ = growing.insert(stream, place)
            }
            QueuedEvent::Loss { stream, .. } => _ = growing.remove(&stream),
            // No notice may pass news of its epoch.
            _ => growing.clear(),
        }
        self.chunk.push(slot, event.clone());
    }

    pub fn finish(self) -> Chunk {
        self.chunk
    }
}
