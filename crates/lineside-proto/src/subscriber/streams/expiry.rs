//! Turns messages that the application has left waiting for too long into loss notices, one for each stream's run of them.

use rustc_hash::FxHashMap;

use super::chunk::{Chunk, QueuedEvent};
use crate::{Cause, Epoch, StreamId, TopicId};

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
    /// The same for the topics of feeds, whichever members brought them.
    growing_of_feeds: FxHashMap<(Epoch, u16), usize>,
}

impl Summary {
    pub fn new(first: u64) -> Self {
        let (growing, growing_of_feeds) = Default::default();
        Self { chunk: Chunk { first, is_summary: true, ..Chunk::default() }, growing, growing_of_feeds }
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
            QueuedEvent::FeedMessage { epoch, topic, id, seq, .. } => {
                sum.messages += 1;
                if let Some(&place) = self.growing_of_feeds.get(&(epoch, id))
                    && let QueuedEvent::FeedLoss { last: Some(last), .. } = &mut self.chunk.entries[place].1
                    && *last + 1 == seq
                {
                    return *last = seq;
                }
                sum.notices += 1;
                self.growing_of_feeds.insert((epoch, id), place);
                let (first, last, cause) = (seq, Some(seq), Cause::Expired);
                return self.chunk.push(slot, QueuedEvent::FeedLoss { epoch, topic, id, first, last, cause });
            }
            QueuedEvent::FeedLoss { epoch, id, last: Some(_), cause: Cause::Expired, .. } => {
                _ = self.growing_of_feeds.insert((epoch, id), place)
            }
            QueuedEvent::FeedLoss { epoch, id, .. } => _ = self.growing_of_feeds.remove(&(epoch, id)),
            // No notice may pass news of its epoch.
            _ => growing.clear(),
        }
        self.chunk.push(slot, event.clone());
    }

    pub fn finish(self) -> Chunk {
        self.chunk
    }
}
