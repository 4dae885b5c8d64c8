//! The last message that each stream is said to have had, and until when that is known to hold.
//!
//! One page of a heartbeat or a digest vouches for a whole run of streams, so that time is kept for each run.

use std::collections::VecDeque;
use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;

use crate::StreamId;
use crate::growth::push_sparingly;

/// A default window of heartbeats, for twenty streams.
const LEAST_LACKS: usize = 4096;

#[derive(Debug, Default)]
struct Listed {
    newest: u64,
    /// The last message that a digest counted while no topic of the stream was wanted.
    unwanted: u64,
}

#[derive(Debug, Default)]
pub struct Listings {
    streams: Vec<Listed>,
    /// Where each run begins, ascending from 0, and an uptime. Its streams' `newest` count all that was published before.
    runs: SmallVec<[(usize, Duration); 2]>,
    /// Messages that were lacking when they were first listed, with that time. They may expire before another page comes.
    lacked: VecDeque<(Duration, StreamId, u64)>,
}

impl Listings {
    /// Adds a stream that had no message before this uptime.
    pub fn add_stream(&mut self, born_after: Duration) {
        if self.runs.last().is_none_or(|run| run.1 != born_after) {
            self.runs.push((self.streams.len(), born_after));
        }
        push_sparingly(&mut self.streams, Listed::default());
    }

    /// Returns how many messages are news.
    #[inline]
    pub fn note(&mut self, stream: StreamId, newest: u64) -> u64 {
        let known = &mut self.streams[stream.index()].newest;
        newest.saturating_sub(std::mem::replace(known, newest.max(*known)))
    }

    /// No subscription so far is owed any message of the stream that has been listed.
    pub fn pass_over(&mut self, stream: StreamId) {
        let listed = &mut self.streams[stream.index()];
        listed.unwanted = listed.newest;
    }

    /// The last message that has been passed over.
    pub fn passed_over(&self, stream: StreamId) -> u64 {
        self.streams[stream.index()].unwanted
    }

    /// It keeps at least as many as there are streams. Any others wait for their turn in the heartbeats.
    pub fn note_lack(&mut self, published_by: Duration, stream: StreamId, newest: u64) {
        if self.lacked.len() < self.streams.len().max(LEAST_LACKS) {
            self.lacked.push_back((published_by, stream, newest));
        }
    }

    pub fn take_lack_before(&mut self, edge: Duration) -> Option<(StreamId, u64)> {
        self.lacked.pop_front_if(|lack| lack.0 < edge).map(|(_, stream, newest)| (stream, newest))
    }

    /// An uptime, and a message that the stream had not passed by then.
    pub fn of(&self, stream: StreamId) -> (Duration, u64) {
        (self.runs[self.runs.partition_point(|run| run.0 <= stream.index()) - 1].1, self.streams[stream.index()].newest)
    }

    /// Every move that these streams made between two uptimes has been noted. That helps those known as far as the first.
    pub fn vouch(&mut self, streams: Range<usize>, since: Duration, until: Duration) {
        let (first, end) = (self.split_at(streams.start), self.split_at(streams.end));
        self.runs[first..end].iter_mut().filter(|run| run.1 >= since).for_each(|run| run.1 = run.1.max(until));
        self.runs.dedup_by_key(|run| run.1);
    }

    pub fn runs(&self) -> impl Iterator<Item = (Range<usize>, Duration)> {
        let ends = self.runs.iter().skip(1).map(|run| run.0).chain([self.streams.len()]);
        self.runs.iter().zip(ends).map(|(&(start, until), end)| (start..end, until))
    }

    /// Returns the place of the run that begins with this stream.
    fn split_at(&mut self, stream: usize) -> usize {
        let place = self.runs.partition_point(|run| run.0 < stream);
        if stream < self.streams.len() && self.runs.get(place).is_none_or(|run| run.0 > stream) {
            self.runs.insert(place, (stream, self.runs[place - 1].1));
        }
        place
    }
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;

    use super::*;
    use crate::time::ms;

    proptest! {
        #[test]
        fn runs_say_what_a_time_for_each_stream_would(
            births in prop::collection::vec(0..3u64, 0..20),
            pages in prop::collection::vec((0..25usize, 0..25usize, 0..9u64, 0..9u64), 0..20),
        ) {
            let (mut listings, mut times) = (Listings::default(), births);
            times.iter().for_each(|&time| listings.add_stream(ms(time)));
            for (first, count, since, until) in pages {
                listings.vouch(first..first + count, ms(since), ms(until));
                times.iter_mut().skip(first).take(count).filter(|it| **it >= since).for_each(|it| *it = until.max(*it));
                let by_runs = listings.runs().flat_map(|(streams, until)| streams.map(move |_| until));
                prop_assert!(by_runs.eq(times.iter().map(|&time| ms(time))));
                prop_assert!((0..).zip(&times).all(|(id, &time)| listings.of(StreamId(id)).0 == ms(time)));
            }
        }
    }
}
