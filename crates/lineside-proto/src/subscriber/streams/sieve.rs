//! Rewrites a row of chunks with loss notices in place of messages, one for each stream's run of them.

use std::ops::RangeInclusive;

use rustc_hash::{FxHashMap, FxHashSet};

use super::authors::{Author, Authors};
use super::chunk::{Chunk, Entry, QueuedEvent, Scope, Spot};
use crate::subscriber::presence::StreamKey;
use crate::{Cause, SubscriberCounters, TopicId};

/// The events that keep their order, and that one loss notice can span.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Sequence(Author, StreamKey);

impl Sequence {
    /// Absent for news of a whole epoch.
    pub fn of(entry: &Entry, authors: &dyn Authors) -> Option<Self> {
        entry.event.topic().map(|topic| Self(entry.author, authors.of(entry.author).stream(topic)))
    }
}

pub struct Sieve<'a> {
    pub chunks: Vec<Chunk>,
    /// Buffers that are no longer needed.
    pub spent: Vec<Chunk>,
    /// For each topic, the numbers from a notice to the last message that it has taken in.
    pub merged: FxHashMap<(Author, TopicId), RangeInclusive<u64>>,
    /// The authors of the messages that have been dropped.
    pub dropped_from: FxHashSet<Author>,
    /// The notices that may still grow.
    growing: FxHashMap<Sequence, (Spot, Cause)>,
    /// The latest news of each epoch, which no notice may pass.
    news: FxHashMap<Author, Spot>,
    authors: &'a dyn Authors,
    counters: &'a mut SubscriberCounters,
}

impl<'a> Sieve<'a> {
    pub fn new(authors: &'a dyn Authors, counters: &'a mut SubscriberCounters) -> Self {
        let (chunks, spent, merged, dropped_from, growing, news) = Default::default();
        Self { chunks, spent, merged, dropped_from, growing, news, authors, counters }
    }

    /// `verdict` says why a message must go, if it must. It is told the cause of any notice that could take that in.
    pub fn add(&mut self, mut chunk: Chunk, mut verdict: impl FnMut(&Entry, Sequence, Option<Cause>) -> Option<Cause>) {
        let (entries, index, mut has_dropped) = (std::mem::take(&mut chunk.entries), self.chunks.len(), false);
        chunk.entries.reserve_exact(entries.len());
        self.chunks.push(chunk);
        for mut entry in entries {
            let spot = (index, self.chunks[index].entries.len());
            let Some(sequence) = Sequence::of(&entry, self.authors) else {
                self.news.insert(entry.author, spot);
                self.chunks[index].entries.push(entry);
                continue;
            };

            let notice = self.growing.get(&sequence).copied();
            let (notice, earlier) = notice.filter(|it| self.news.get(&entry.author) < Some(&it.0)).unzip();
            if let Some(cause) = entry.event.as_message().and_then(|_| verdict(&entry, sequence, earlier)) {
                has_dropped = true;
                self.dropped_from.insert(entry.author);
                if self.name(&mut entry, cause, notice) {
                    continue;
                }
            }
            match entry.event {
                QueuedEvent::Loss { last: Some(_), scope: Scope::Stream | Scope::SharedStream(_), cause, .. } => {
                    self.growing.insert(sequence, (spot, cause))
                }
                _ => self.growing.remove(&sequence),
            };
            self.chunks[index].entries.push(entry);
        }
        self.spent.extend(has_dropped.then(|| self.chunks[index].compact()));
    }

    /// Turns a message into a notice. Says whether the earlier notice has taken that in.
    fn name(&mut self, entry: &mut Entry, cause: Cause, earlier: Option<Spot>) -> bool {
        let QueuedEvent::Message { topic, seq, stamp, .. } = entry.event else { return false };
        let names = self.authors.of(entry.author);
        let (name, stream_name, _) = names.topic(topic);
        // The notices of a stream of several topics span those that are not wanted.
        let is_shared = name != stream_name;
        let scope = if is_shared { Scope::SharedStream(names.stream(topic).0) } else { Scope::Stream };
        entry.event = QueuedEvent::Loss { topic, scope, first: seq, last: Some(seq), cause, since: stamp };
        let may_skip = is_shared || names.is_merged_feed();
        if let Some((chunk, place)) = earlier
            && let QueuedEvent::Loss { last: Some(last), cause: its_cause, .. } =
                &mut self.chunks[chunk].entries[place].event
            && *its_cause == cause
            && (*last + 1 == seq || (may_skip && *last < seq))
        {
            *last = seq;
            let first = self.chunks[chunk].number_of(&self.chunks[chunk].entries[place]);
            self.merged.insert((entry.author, topic), first..=self.chunks[self.chunks.len() - 1].number_of(entry));
            self.counters.count_named(cause, 1);
            return true;
        }
        self.counters.count_loss(cause, 1);
        false
    }
}
