//! Turns messages that the application has left waiting for too long into loss notices.
//!
//! That is done to shorten the queue, so streams that make up next to none of it keep their messages. And it is done in
//! bouts, or an application that stays too slow would get nothing but notices.

use std::time::Duration;

use rustc_hash::{FxHashMap, FxHashSet};

use super::authors::{Author, Authors};
use super::chunk::{Chunk, Entry, Wait};
use super::inbox::{CHUNK_BYTES, Inbox};
use super::sieve::{Sequence, Sieve};
use super::too_old::age_and_limit;
use crate::{Cause, Instant, SubscriberCounters, TopicKind};

/// A quiet stream has one in so many of the busiest one's messages at most, and all of them together one in so many of all.
const QUIET_SHARE: usize = 16;
/// What is spared is copied at each expiry.
const MOST_SPARED_BYTES: usize = 16 << 20;

pub struct Expiry<'a> {
    pub now: Instant,
    /// The desk's own. A message may wait for this long, or for its publisher's window if that is longer.
    pub window: Duration,
    pub authors: &'a dyn Authors,
}

impl Expiry<'_> {
    /// Dates the new chunks, and has a bout if one is due. Returns when the next is due. That has passed if lent events are overdue.
    pub fn review(&self, inbox: &mut Inbox, counters: &mut SubscriberCounters) -> Instant {
        inbox.date_new_chunks(|entries| {
            let runs = entries.chunk_by(|a, b| a.author == b.author);
            let limits =
                runs.filter(|run| run.iter().any(|it| self.may_expire(it))).map(|run| self.limit(run[0].author));
            Wait { since: self.now, limit: limits.min() }
        });
        let due_from = |inbox: &Inbox, start| {
            let waits = inbox.waits_from(start).map(|(_, wait)| wait);
            waits
                .filter_map(|it| Some(it.since + it.limit?.saturating_add(it.limit? / 2)))
                .min()
                .unwrap_or(Instant::NEVER)
        };
        if self.now > due_from(inbox, inbox.lent_chunks()) {
            self.expire(inbox, counters);
        }
        due_from(inbox, 0)
    }

    fn expire(&self, inbox: &mut Inbox, counters: &mut SubscriberCounters) {
        let is_old = |it: &Wait| it.limit.is_some_and(|limit| self.now - it.since > limit);
        let start = inbox.lent_chunks();
        let Some((last, _)) = inbox.waits_from(start).filter(|(_, wait)| is_old(wait)).last() else { return };
        let chunks = inbox.take_out(start..last + 1);
        let (quiet, mut sieve) = (self.quiet_streams(&chunks), Sieve::new(self.authors, counters));
        for mut chunk in chunks {
            let since = self.since(&chunk);
            let limits = chunk.entries.iter().filter(|it| self.may_expire(it)).map(|it| self.limit(it.author));
            chunk.wait = Wait { since, limit: limits.filter(|&limit| self.now - since <= limit).min() }.into();
            sieve.add(chunk, |entry, sequence, _| {
                self.cause(entry, since).filter(|&cause| cause == Cause::TooOld || !quiet.contains(&sequence))
            });
        }
        let is_done = |chunk: &Chunk| !chunk.is_promoted && chunk.wait.get().is_some_and(|wait| wait.limit.is_none());
        sieve.chunks.dedup_by(|later, earlier| {
            let fits =
                is_done(earlier) && is_done(later) && earlier.payload_bytes() + later.payload_bytes() <= CHUNK_BYTES;
            if fits {
                earlier.take_over(later);
                earlier.wait = later.wait.clone();
            }
            fits
        });
        inbox.put_back(start, sieve);
    }

    fn limit(&self, author: Author) -> Duration {
        self.window.max(self.authors.of(author).window())
    }

    fn since(&self, chunk: &Chunk) -> Instant {
        chunk.wait.get().map_or(self.now, |wait| wait.since)
    }

    /// A snapshot outlives the window.
    fn may_expire(&self, entry: &Entry) -> bool {
        let kind = |topic| self.authors.of(entry.author).topic(topic).2;
        entry.event.as_message().is_some_and(|(topic, ..)| kind(topic) != TopicKind::Snapshots)
    }

    /// Why an event that has waited since this time would go, unless its stream is quiet.
    fn cause(&self, entry: &Entry, since: Instant) -> Option<Cause> {
        if age_and_limit(self.now, entry, self.authors).is_some_and(|(age, limit)| age > limit) {
            return Some(Cause::TooOld);
        }
        (self.may_expire(entry) && self.now - since > self.limit(entry.author)).then_some(Cause::Expired)
    }

    /// Chooses the streams whose messages are spared, quietest first.
    fn quiet_streams(&self, chunks: &[Chunk]) -> FxHashSet<Sequence> {
        let mut tallies = FxHashMap::<Sequence, (usize, usize)>::default();
        for chunk in chunks {
            for entry in chunk.entries.iter().filter(|it| self.cause(it, self.since(chunk)) == Some(Cause::Expired)) {
                if let Some((sequence, (_, _, payload))) =
                    Sequence::of(entry, self.authors).zip(entry.event.as_message())
                {
                    let (messages, bytes) = tallies.entry(sequence).or_default();
                    (*messages, *bytes) = (*messages + 1, *bytes + payload.len());
                }
            }
        }
        let mut ranking = Vec::from_iter(tallies.into_iter().map(|(sequence, tally)| (tally, sequence)));
        ranking.sort_unstable();
        let busiest = ranking.last().map_or(0, |&((messages, _), _)| messages);
        let all: usize = ranking.iter().map(|&((messages, _), _)| messages).sum();
        let (mut quiet, mut room, mut room_bytes) = (FxHashSet::default(), all / QUIET_SHARE, MOST_SPARED_BYTES);
        for ((messages, bytes), sequence) in ranking {
            if messages <= room.min(busiest / QUIET_SHARE) && bytes <= room_bytes {
                (room, room_bytes) = (room - messages, room_bytes - bytes);
                quiet.insert(sequence);
            }
        }
        quiet
    }
}
