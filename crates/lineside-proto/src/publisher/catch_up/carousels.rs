//! How snapshots go on the shadows.
//!
//! Desks that lack different snapshots have nothing to share, so each stream has one at a time on its shadow. A snapshot
//! expires whole, so its beginning is no more urgent than its end: a latecomer takes the end with the others, and the
//! beginning afterwards.

use rustc_hash::FxHashMap;

use super::sweep::Sweep;
use crate::publisher::window::Window;
use crate::wire::Want;
use crate::{Instant, StreamId};

/// A shadow goes back for a member that lacks no more than this of what it has passed.
const NEAR_BYTES: f64 = 128_000.0;

#[derive(Debug, Default)]
pub(super) struct Carousels {
    /// The first message of the snapshot that is on each stream's shadow, and until when.
    claims: FxHashMap<StreamId, (u64, Instant)>,
}

impl Carousels {
    /// Whether any of these holes is in a snapshot whose shadow has another.
    pub fn are_taken(&self, now: Instant, holes: &[Want], window: &Window) -> bool {
        snapshots(holes, window)
            .any(|(stream, first)| self.claims.get(&stream).is_some_and(|&(it, until)| it != first && now < until))
    }

    pub fn claim(&mut self, holes: &[Want], until: Instant, window: &Window) {
        self.claims.extend(snapshots(holes, window).map(|(stream, first)| (stream, (first, until))));
    }
}

/// Leaves out what a shadow's sweep has long passed in a snapshot. The holes are in order.
pub(super) fn from_the_front(holes: &[Want], sweep: &Sweep, window: &Window) -> Vec<Want> {
    let streams = holes.chunk_by(|a, b| a.stream == b.stream).flat_map(|holes| {
        let (Want { stream, from, .. }, until) = (holes[0], holes[holes.len() - 1].until);
        let is_far = |&front: &_| {
            holes.iter().map(|&it| window.bytes_in(Want { until: it.until.min(front), ..it })).sum::<f64>() > NEAR_BYTES
        };
        let front = sweep.front(stream).filter(|&it| it < until && window.snapshot_of(stream, from.seq) > 0);
        let front = front.filter(is_far).unwrap_or(from);
        holes.iter().map(move |&it| Want { from: it.from.max(front), ..it })
    });
    streams.filter(|it| it.from < it.until).collect()
}

fn snapshots(holes: &[Want], window: &Window) -> impl Iterator<Item = (StreamId, u64)> {
    holes.iter().map(|it| (it.stream, window.snapshot_of(it.stream, it.from.seq))).filter(|it| it.1 > 0)
}
