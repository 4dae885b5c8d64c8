//! The holes in a large debt that are served as small debts are, ahead of the rest. Holes are given in order.

use crate::publisher::window::Window;
use crate::tuning::LANE_MEMORY;
use crate::wire::Want;
use crate::{Instant, Position};

/// A hole is about to expire in the last of so many parts of the window.
const LAST_PART: u32 = 10;

/// More than this part of a debt would hold up the rest of it, or the desk's crowd.
const MOST_PRESSING: f64 = 0.25;

/// Streams that lack nothing old do not wait for the history of the desk's others. Those that lack least go first.
pub(super) fn recent(now: Instant, holes: &[Want], (oldest, debt_bytes): (Instant, f64), window: &Window) -> Vec<Want> {
    let is_recent = |holes: &&[Want]| {
        (now - window.published_at(holes[0].stream, holes[0].from.seq).unwrap_or(oldest)) * 2 < now - oldest
    };
    let streams = holes.chunk_by(|a, b| a.stream == b.stream).filter(is_recent);
    let mut streams = Vec::from_iter(streams.map(|holes| (bytes_in(holes, window), holes)));
    streams.sort_by(|a, b| a.0.total_cmp(&b.0));
    let mut room = debt_bytes * MOST_PRESSING;
    let fits = |&(bytes, _): &(f64, _)| {
        room -= bytes;
        room >= 0.0
    };
    streams.into_iter().take_while(fits).flat_map(|(_, holes)| holes).copied().collect()
}

/// What a member has missed of a shadow, once it is nearly too late. Its own turns are too few to mend that in time.
pub(super) fn about_to_expire(now: Instant, holes: &[Want], debt_bytes: f64, window: &Window) -> Vec<Want> {
    let at = |it: &Want| window.published_at(it.stream, it.from.seq).unwrap_or(now);
    let missed = Vec::from_iter(holes.chunk_by(|a, b| a.stream == b.stream).flat_map(|holes| {
        let front = holes.iter().max_by_key(|it| it.until.seq - it.from.seq).map_or(now, at);
        let is_late =
            move |it: &Want| front - at(it) > LANE_MEMORY && now - at(it) > window.length - window.length / LAST_PART;
        holes.iter().copied().take_while(is_late).filter(|it| !is_long(now, it, window))
    }));
    if bytes_in(&missed, window) < debt_bytes * MOST_PRESSING { missed } else { Vec::new() }
}

/// A long hole is a backlog of its own, and no miss.
pub(super) fn is_long(now: Instant, hole: &Want, window: &Window) -> bool {
    let at = |position: Position| window.published_at(hole.stream, position.seq).unwrap_or(now);
    at(hole.until) - at(hole.from) >= window.length / LAST_PART
}

fn bytes_in(holes: &[Want], window: &Window) -> f64 {
    holes.iter().map(|&it| window.bytes_in(it)).sum()
}
