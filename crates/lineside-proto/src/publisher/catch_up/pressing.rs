//! The holes in a large debt that are served as small debts are, ahead of the rest. Holes are given in order.

use crate::Instant;
use crate::publisher::window::Window;
use crate::tuning::LANE_MEMORY;
use crate::wire::Want;

/// A hole is about to expire in the last of so many parts of the window.
const LAST_PART: u32 = 10;

/// A member that has missed more than this part of its debt would hold up its crowd.
const MOST_MISSED: f64 = 0.25;

/// A stream that lacks less than a packet, and nothing old, does not wait for the history of the desk's others.
pub(super) fn recent(
    now: Instant,
    holes: &[Want],
    (oldest, packet_bytes): (Instant, usize),
    window: &Window,
) -> Vec<Want> {
    let is_recent = |holes: &&[Want]| {
        let at = window.published_at(holes[0].stream, holes[0].from.seq).unwrap_or(oldest);
        bytes_in(holes, window) < packet_bytes as f64 && (now - at) * 2 < now - oldest
    };
    holes.chunk_by(|a, b| a.stream == b.stream).filter(is_recent).take(2).flatten().copied().collect()
}

/// What a member has missed of a shadow, once it is nearly too late. Its own turns are too few to mend that in time.
pub(super) fn about_to_expire(now: Instant, holes: &[Want], debt_bytes: f64, window: &Window) -> Vec<Want> {
    let at = |it: &Want| window.published_at(it.stream, it.from.seq).unwrap_or(now);
    let missed = Vec::from_iter(holes.chunk_by(|a, b| a.stream == b.stream).flat_map(|holes| {
        let front = holes.iter().max_by_key(|it| it.until.seq - it.from.seq).map_or(now, at);
        let is_late =
            move |it: &Want| front - at(it) > LANE_MEMORY && now - at(it) > window.length - window.length / LAST_PART;
        // A long hole is a backlog of its own, and no miss.
        let is_short = move |it: &Want| at(&Want { from: it.until, ..*it }) - at(it) < window.length / LAST_PART;
        holes.iter().copied().take_while(is_late).filter(is_short)
    }));
    if bytes_in(&missed, window) < debt_bytes * MOST_MISSED { missed } else { Vec::new() }
}

fn bytes_in(holes: &[Want], window: &Window) -> f64 {
    holes.iter().map(|&it| window.bytes_in(it)).sum()
}
