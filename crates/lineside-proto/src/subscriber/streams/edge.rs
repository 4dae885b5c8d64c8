//! Asks a publisher when messages leave its window, while the heartbeats that would say so do not get through.
//!
//! A desk can date a message only between two heartbeats that it has had. If those are seconds apart, its own clock
//! leaves it a choice between a notice that is late, and giving up what could still be repaired. Most answers are lost on
//! such a path too, so it asks early, and each answer lasts for seconds.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use rand::Rng;
use rand::seq::SliceRandom;

use super::{Interest, Sink, Streams};
use crate::subscriber::presence::SILENT_AFTER;
use crate::wire::{Body, Locate, Located, Since, Tag};
use crate::{Cause, Epoch, StreamId, TopicKind};

/// It asks about the uptimes that are multiples of this, which are its *marks*.
const MARK: Duration = SILENT_AFTER;

/// A question is about the last mark and those that follow within half a window, up to so many.
const MARKS_ASKED: u32 = 10;

#[derive(Debug, Default)]
pub struct EdgeForecast {
    /// The first message that will be in the window at each mark.
    oldest: BTreeMap<(u32, StreamId), u64>,
    /// The latest uptime in any answer.
    answered_at: Duration,
}

/// Uptimes of the publisher's.
#[derive(Debug, Clone, Copy)]
pub struct Uptimes {
    pub now: Duration,
    /// Of the latest news of its messages.
    pub heard: Duration,
    pub window: Duration,
    /// That, and the longest that its messages have lately waited to be sent.
    pub kept_for: Duration,
}

impl Uptimes {
    /// What was published before this will have expired after so many more marks.
    pub fn edge(self, marks: u32) -> Duration {
        self.now.saturating_add(MARK * marks).saturating_sub(self.kept_for)
    }

    fn marks(self) -> Range<u32> {
        mark_at(self.now)..mark_at(self.now) + (mark_at(self.window / 2) + 1).min(MARKS_ASKED)
    }
}

impl EdgeForecast {
    /// Writes a question if any is needed. Its nonce is `secret` less the first mark, so an answer says what it is about.
    pub fn poll(
        &mut self,
        (epoch, token, secret): (Epoch, Tag, u64),
        uptimes: Uptimes,
        streams: &Streams,
        rng: &mut impl Rng,
        buffer: &mut [u8],
    ) -> Option<usize> {
        let mut undated = Vec::from_iter(self.undated(uptimes, streams));
        undated.shuffle(rng);
        let (&stream, marks) = (undated.first()?, uptimes.marks());
        let first = marks.clone().find(|mark| !self.oldest.contains_key(&(mark + 1, stream)))?;
        // A full port passes hardly any but the shortest datagrams, so questions are of every size.
        let most = (MARKS_ASKED as usize) << rng.random_range(0..=undated.len().ilog2());
        let questions =
            undated.into_iter().flat_map(|stream| (first..marks.end).map(move |mark| (stream, MARK * mark)));
        let (nonce, topics) = (Tag(secret.wrapping_sub(first.into())), streams.directory.topic_count());
        let mut writer = Body::Locate(Locate::new(token, nonce, topics)).start(epoch, buffer);
        // A rewind to the epoch's birth stops at the window.
        _ = questions.take(most).all(|(stream, uptime)| writer.try_put(&Since { stream, uptime, rewind: uptime }));
        Some(writer.finish())
    }

    pub fn is_in_use(&self) -> bool {
        !self.oldest.is_empty()
    }

    pub fn is_needed(&self, uptimes: Uptimes, streams: &Streams) -> bool {
        self.undated(uptimes, streams).next().is_some()
    }

    /// Says whether this answers a question of its own.
    pub fn hear(&mut self, secret: u64, uptime: Duration, located: &Located<'_>, streams: &Streams) -> bool {
        // A question leaves out the marks that are known, so its first may still be to come.
        let first =
            u32::try_from(secret.wrapping_sub(located.nonce.0)).ok().filter(|&it| it < mark_at(uptime) + MARKS_ASKED);
        let Some(first) = first else { return false };
        self.answered_at = self.answered_at.max(located.uptime);
        let starts = Vec::from_iter(located.streams.clone().filter(|it| streams.follows_messages(it.stream)));
        for starts in starts.chunk_by(|a, b| a.stream == b.stream) {
            let marks = (first..first + MARKS_ASKED).map(|mark| mark.max(mark_at(uptime)));
            for (mark, start) in marks.zip(starts) {
                let oldest = self.oldest.entry((mark, start.stream)).or_default();
                *oldest = start.seq.max(*oldest);
            }
        }
        true
    }

    /// Gives up on what has left the window by this uptime.
    pub fn expire(&mut self, uptime: Duration, streams: &mut Streams, sink: &mut Sink<'_>) {
        while let Some(entry) = self.oldest.first_entry().filter(|it| it.key().0 <= mark_at(uptime)) {
            let ((_, id), oldest) = entry.remove_entry();
            if streams.follows_messages(id) {
                streams.with_stream(id, sink, |stream, outlet| {
                    stream.learn_of(oldest.saturating_sub(1));
                    stream.settle_before(oldest, Cause::Expired, outlet);
                });
            }
        }
    }

    /// A publisher that has not been heard since a stream stopped is dead or cut off, and is not asked early.
    fn undated(&self, uptimes: Uptimes, streams: &Streams) -> impl Iterator<Item = StreamId> {
        let Uptimes { now, heard, .. } = uptimes;
        let (ahead, heard) = (uptimes.marks().len() as u32 * 3 / 4, heard.max(self.answered_at));
        let stuck = streams.stuck_before(heard.min(uptimes.edge(ahead)).saturating_sub(SILENT_AFTER));
        stuck.filter(move |&stream| !self.oldest.contains_key(&(mark_at(now) + ahead, stream)))
    }
}

fn mark_at(uptime: Duration) -> u32 {
    (uptime.as_millis() / MARK.as_millis()).min((u32::MAX - MARKS_ASKED).into()) as u32
}

impl Streams {
    /// Those that may lack something that was published before this uptime.
    fn stuck_before(&self, uptime: Duration) -> impl Iterator<Item = StreamId> {
        let awake = self.awake().filter(move |(_, it)| it.progress.owed_from(it.next().seq).uptime() < uptime);
        let runs = self.resting_runs().filter(move |&(_, until)| until < uptime).flat_map(|(run, _)| run);
        let resting = runs.map(|index| StreamId(index as u32)).filter(|&id| self.rested_until(id).is_some());
        awake.map(|(id, _)| id).chain(resting).filter(|&id| self.follows_messages(id))
    }

    /// A snapshot outlives the window.
    fn follows_messages(&self, id: StreamId) -> bool {
        self.all().get(id.index()).is_some_and(|it| it.interest() == Interest::Following)
            && self.directory.topics_of(id).front().is_some_and(|&it| self.directory.kind(it) != TopicKind::Snapshots)
    }
}
