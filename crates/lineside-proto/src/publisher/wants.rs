//! What one fetch still asks for.

use super::log::Address;
use super::window::Window;
use crate::wire::Want;
use crate::{Instant, Position, StreamId};

/// A fetch may name this many holes. The rest are asked for again.
const MAX_WANTS: usize = 256;

/// However much its receiver could hold, a shared packet that comes more messages early than this is not counted on.
const LONGEST_REACH: u16 = 256;

/// Holes that the window can fill, ordered by stream and position, each with the address of its first message.
#[derive(Debug)]
pub(super) struct Wants {
    holes: Vec<(Want, Address)>,
    reach: u64,
}

impl Wants {
    pub fn new(wants: impl Iterator<Item = Want>, reach: u16, window: &Window) -> Self {
        let known = wants.filter(|want| want.stream.index() < window.stream_count()).take(MAX_WANTS);
        let mut holes: Vec<_> = known.filter_map(|want| place(want, window)).collect();
        holes.sort_unstable_by_key(|(want, _)| (want.stream, want.from));
        Self { holes, reach: reach.min(LONGEST_REACH).into() }
    }

    /// The hole that is nearest to leaving the window.
    pub fn oldest(&self) -> Option<(Want, Address)> {
        self.holes.iter().min_by_key(|(_, address)| *address).copied()
    }

    pub fn oldest_published_at(&self, window: &Window) -> Option<Instant> {
        self.oldest().map(|(_, address)| window.published_at(address))
    }

    /// About how many messages the holes amount to.
    pub fn messages(&self, window: &Window) -> u64 {
        let length = |want: &Want| want.until.seq.min(window.newest(want.stream) + 1).saturating_sub(want.from.seq);
        self.holes.iter().map(|(want, _)| length(want)).sum()
    }

    /// If any streams lack nothing from before this time, keeps only theirs, and says so. The rest will be asked for again.
    ///
    /// Streams that are wanted up to the present always lack something, so they count only once that is `overdue`.
    pub fn prefer_streams_current_at(&mut self, time: Instant, overdue: Instant, window: &Window) -> bool {
        let is_current = |holes: &&[(Want, Address)]| holes.iter().all(|(_, at)| window.published_at(*at) >= time);
        let streams = self.holes.chunk_by(|(a, _), (b, _)| a.stream == b.stream);
        let preferred: Vec<_> = streams.filter(is_current).flatten().copied().collect();
        let has_any =
            preferred.iter().any(|(want, at)| want.until < Position::END || window.published_at(*at) < overdue);
        if has_any {
            self.holes = preferred;
        }
        has_any
    }

    /// Whether this stretch would come about when it is needed. Any further ahead, its receiver may not hold it.
    pub fn is_ready_for(&self, stretch: Want) -> bool {
        self.holes.get(self.first_ending_after(stretch.stream, stretch.from)).is_some_and(|(want, _)| {
            want.stream == stretch.stream && want.from < stretch.until && stretch.from.seq <= want.from.seq + self.reach
        })
    }

    /// Takes a stretch out of the holes, and says whether it was in any.
    pub fn remove(&mut self, sent: Want, window: &Window) -> bool {
        let start = self.first_ending_after(sent.stream, sent.from);
        let overlaps = |(want, _): &&(Want, Address)| want.stream == sent.stream && want.from < sent.until;
        let count = self.holes[start..].iter().take_while(overlaps).count();
        if count > 0 {
            let before = Want { until: sent.from, ..self.holes[start].0 };
            let after = Want { from: sent.until, ..self.holes[start + count - 1].0 };
            self.holes.splice(start..start + count, [before, after].into_iter().filter_map(|want| place(want, window)));
        }
        count > 0
    }

    /// Forgets a hole that `oldest` returned, or as much of it as the window has lost since.
    pub fn skip(&mut self, stuck: Want, window: &Window) {
        let Some(index) = self.holes.iter().position(|(want, _)| *want == stuck) else { return };
        match place(stuck, window).filter(|(want, _)| *want != stuck) {
            Some(moved) => self.holes[index] = moved,
            None => _ = self.holes.remove(index),
        }
    }

    fn first_ending_after(&self, stream: StreamId, position: Position) -> usize {
        self.holes.partition_point(|(want, _)| (want.stream, want.until) <= (stream, position))
    }
}

fn place(want: Want, window: &Window) -> Option<(Want, Address)> {
    let from = want.from.max(Position::start_of(window.oldest_stored(want.stream)));
    let address = window.address(want.stream, from.seq).filter(|_| from < want.until)?;
    Some((Want { from, ..want }, address))
}
