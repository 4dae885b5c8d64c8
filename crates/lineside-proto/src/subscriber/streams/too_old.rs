//! Turns waiting messages that are over their `max_age` into notices, one for each stream's run of them.

use rustc_hash::FxHashMap;

use super::chunk::{Chunk, QueuedEvent};
use crate::subscriber::presence::StreamKey;
use crate::wire::Stamp;
use crate::{Cause, Epoch, TopicId};

/// What is known of the messages that wait, by the slots of their epochs.
pub trait Ages {
    fn is_too_old(&self, slot: usize, topic: TopicId, stamp: Stamp) -> bool;
    /// The topic's stream, and whether that may have other topics, which its notices span.
    fn stream(&self, slot: usize, topic: TopicId) -> (StreamKey, bool);

    /// It is `None` for a notice.
    #[inline]
    fn must_go(&self, (slot, event): &(usize, QueuedEvent)) -> Option<bool> {
        match *event {
            QueuedEvent::Message { topic, stamp, .. } | QueuedEvent::FeedMessage { topic, stamp, .. } => {
                Some(self.is_too_old(*slot, topic, stamp))
            }
            _ => None,
        }
    }
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Subject {
    Stream(usize, StreamKey),
    TopicOfFeed(Epoch, TopicId),
}

/// Rewrites a row of chunks, each in its place.
#[derive(Default)]
pub struct Sieve {
    pub chunks: Vec<Chunk>,
    /// How many messages have gone.
    pub dropped: u64,
    /// The chunk and the place of each notice that may still grow.
    growing: FxHashMap<Subject, (usize, usize)>,
}

impl Sieve {
    /// The first so many events of the chunk have been taken.
    pub fn add(&mut self, chunk: &Chunk, taken: usize, ages: &impl Ages) {
        let (first, waits_from, is_summary) = (chunk.first + taken as u64, chunk.waits_from.clone(), chunk.is_summary);
        self.chunks.push(Chunk { first, waits_from, is_summary, ..Chunk::default() });
        let (index, mut has_messages) = (self.chunks.len() - 1, false);
        for entry in &chunk.entries[taken..] {
            let Some(event) = self.sift(entry, ages) else { continue };
            has_messages |= matches!(event, QueuedEvent::Message { .. } | QueuedEvent::FeedMessage { .. });
            self.chunks[index].push(entry.0, event);
        }
        if has_messages {
            self.chunks[index].payloads.clone_from(&chunk.payloads);
        }
    }

    /// What stands in the event's place, unless an earlier notice has taken it in.
    fn sift(&mut self, entry: &(usize, QueuedEvent), ages: &impl Ages) -> Option<QueuedEvent> {
        let ((slot, event), cause) = (entry, Cause::TooOld);
        let (subject, seq, may_skip, notice) = match *event {
            QueuedEvent::Message { topic, seq, .. } => {
                let (stream, has_other_topics) = ages.stream(*slot, topic);
                let notice = QueuedEvent::Loss { topic, is_of_topic: false, first: seq, last: Some(seq), cause };
                (Subject::Stream(*slot, stream), seq, has_other_topics, notice)
            }
            QueuedEvent::FeedMessage { epoch, topic, id, seq, .. } => {
                let notice = QueuedEvent::FeedLoss { epoch, topic, id, first: seq, last: Some(seq), cause };
                (Subject::TopicOfFeed(epoch, id), seq, false, notice)
            }
            QueuedEvent::Loss { topic, .. } | QueuedEvent::Retired { topic, .. } => {
                return Some(self.keep(Subject::Stream(*slot, ages.stream(*slot, topic).0), event.clone()));
            }
            QueuedEvent::FeedLoss { epoch, id, .. } => {
                return Some(self.keep(Subject::TopicOfFeed(epoch, id), event.clone()));
            }
            // No notice may pass news of its epoch.
            _ => {
                self.growing.retain(|subject, _| !matches!(subject, Subject::Stream(of, _) if of == slot));
                return Some(event.clone());
            }
        };
        if ages.must_go(entry) != Some(true) {
            return Some(self.keep(subject, event.clone()));
        }
        self.dropped += 1;
        if let Some(&(chunk, place)) = self.growing.get(&subject)
            && let QueuedEvent::Loss { last: Some(last), .. } | QueuedEvent::FeedLoss { last: Some(last), .. } =
                &mut self.chunks[chunk].entries[place].1
            && (*last + 1 == seq || (may_skip && *last < seq))
        {
            *last = seq;
            return None;
        }
        Some(self.keep(subject, notice))
    }

    /// Notes that the event is about to be added.
    fn keep(&mut self, subject: Subject, event: QueuedEvent) -> QueuedEvent {
        if let QueuedEvent::Loss { cause: Cause::TooOld, .. } | QueuedEvent::FeedLoss { cause: Cause::TooOld, .. } =
            event
        {
            let chunk = self.chunks.len() - 1;
            self.growing.insert(subject, (chunk, self.chunks[chunk].entries.len()));
        } else {
            self.growing.remove(&subject);
        }
        event
    }
}
