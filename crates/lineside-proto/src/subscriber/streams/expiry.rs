//! Turns messages that the application has left waiting for too long into loss notices, one for each stream's run of them.
//!
//! That is done to shorten the queue, so streams that make up next to none of it keep their messages.

use std::ops::Range;

use rustc_hash::{FxHashMap, FxHashSet};

use super::chunk::{Chunk, Place, QueuedEvent};
use crate::subscriber::presence::StreamKey;
use crate::{Cause, Epoch, TopicId};

/// A quiet stream has one in so many of the busiest one's messages at most, and all of them together one in so many of all.
const QUIET_SHARE: usize = 16;
/// What is spared is copied at each expiry.
const MOST_SPARED_BYTES: usize = 16 << 20;

/// What becomes of a topic's messages.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Fate {
    /// Those of a snapshot, which outlives the window.
    Kept,
    /// The notices of a stream of several topics span those that are not wanted, as any of its notices do.
    Lost { stream: StreamKey, has_other_topics: bool },
}

#[derive(Debug, Clone, Copy, Default)]
pub struct Expired {
    pub messages: u64,
    pub notices: u64,
}

/// The messages that one loss notice can span.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Sequence {
    Stream { slot: usize, stream: StreamKey },
    FeedTopic { epoch: Epoch, id: TopicId },
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Tally {
    messages: usize,
    bytes: usize,
}

impl Tally {
    fn add(&mut self, messages: usize, bytes: usize) {
        (self.messages, self.bytes) = (self.messages + messages, self.bytes + bytes);
    }
}

/// The streams whose messages are spared.
pub struct QuietStreams(FxHashSet<Sequence>);

impl QuietStreams {
    /// Chooses them, quietest first, by the events that have waited for too long.
    pub fn among<'a>(
        events: impl Iterator<Item = &'a (usize, QueuedEvent)>,
        fate: impl Fn(usize, TopicId) -> Fate,
    ) -> Self {
        let (mut topics, mut sequences) = (FxHashMap::<_, Tally>::default(), FxHashMap::<_, Tally>::default());
        for (slot, event) in events {
            match *event {
                QueuedEvent::Message { topic, ref payload, .. } => {
                    topics.entry((*slot, topic)).or_default().add(1, payload.len())
                }
                QueuedEvent::FeedMessage { epoch, id, ref payload, .. } => {
                    sequences.entry(Sequence::FeedTopic { epoch, id }).or_default().add(1, payload.range().len())
                }
                _ => {}
            }
        }
        for ((slot, topic), tally) in topics {
            if let Fate::Lost { stream, .. } = fate(slot, topic) {
                sequences.entry(Sequence::Stream { slot, stream }).or_default().add(tally.messages, tally.bytes);
            }
        }
        let mut ranking = Vec::from_iter(sequences.into_iter().map(|(sequence, tally)| (tally, sequence)));
        ranking.sort_unstable();
        let busiest = ranking.last().map_or(0, |(tally, _)| tally.messages);
        let all: usize = ranking.iter().map(|(tally, _)| tally.messages).sum();
        let (mut quiet, mut spared) = (FxHashSet::default(), Tally::default());
        for (tally, sequence) in ranking {
            if tally.messages <= busiest / QUIET_SHARE
                && spared.messages + tally.messages <= all / QUIET_SHARE
                && spared.bytes + tally.bytes <= MOST_SPARED_BYTES
            {
                spared.add(tally.messages, tally.bytes);
                quiet.insert(sequence);
            }
        }
        Self(quiet)
    }
}

pub struct Summary<'a> {
    chunk: Chunk,
    quiet: &'a QuietStreams,
    /// By slot and stream, the place of the notice that may still grow.
    growing: FxHashMap<usize, FxHashMap<StreamKey, usize>>,
    /// The same for the topics of feeds, whichever members brought them.
    growing_of_feeds: FxHashMap<(Epoch, TopicId), usize>,
}

impl<'a> Summary<'a> {
    pub fn new(first: u64, quiet: &'a QuietStreams) -> Self {
        let (growing, growing_of_feeds) = Default::default();
        Self { chunk: Chunk { first, is_summary: true, ..Chunk::default() }, quiet, growing, growing_of_feeds }
    }

    /// `payloads` are those of the event's chunk.
    pub fn add(
        &mut self,
        slot: usize,
        event: &QueuedEvent,
        payloads: &[u8],
        fate: impl Fn(usize, TopicId) -> Fate,
        sum: &mut Expired,
    ) {
        let (growing, place) = (self.growing.entry(slot).or_default(), self.chunk.entries.len());
        match *event {
            QueuedEvent::Message { topic, seq, stamp, ref payload } => {
                let Fate::Lost { stream, has_other_topics } = fate(slot, topic) else { unreachable!("it is kept") };
                if self.quiet.0.contains(&Sequence::Stream { slot, stream }) {
                    let payload = self.keep(&payloads[payload.clone()]);
                    return self.chunk.push(slot, QueuedEvent::Message { topic, seq, stamp, payload });
                }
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
                    QueuedEvent::Loss { topic, is_of_topic: false, first: seq, last: Some(seq), cause: Cause::Expired };
                return self.chunk.push(slot, loss);
            }
            QueuedEvent::Loss { topic, .. } | QueuedEvent::Retired { topic, .. } => {
                if let Fate::Lost { stream, .. } = fate(slot, topic) {
                    let may_grow = matches!(
                        event,
                        QueuedEvent::Loss { is_of_topic: false, last: Some(_), cause: Cause::Expired, .. }
                    );
                    _ = if may_grow { growing.insert(stream, place) } else { growing.remove(&stream) };
                }
            }
            QueuedEvent::FeedMessage { epoch, topic, id, seq, stamp, ref payload } => {
                if self.quiet.0.contains(&Sequence::FeedTopic { epoch, id }) {
                    let payload = Place::new(self.keep(&payloads[payload.range()]));
                    return self.chunk.push(slot, QueuedEvent::FeedMessage { epoch, topic, id, seq, stamp, payload });
                }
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
            QueuedEvent::FeedLoss { epoch, id, .. } | QueuedEvent::FeedRetired { epoch, id, .. } => {
                _ = self.growing_of_feeds.remove(&(epoch, id))
            }
            // No notice may pass news of its epoch.
            _ => growing.clear(),
        }
        self.chunk.push(slot, event.clone());
    }

    pub fn finish(self) -> Chunk {
        self.chunk
    }

    /// Returns the payload's new place.
    fn keep(&mut self, payload: &[u8]) -> Range<usize> {
        let start = self.chunk.payloads.len();
        self.chunk.payloads.extend_from_slice(payload);
        start..self.chunk.payloads.len()
    }
}
