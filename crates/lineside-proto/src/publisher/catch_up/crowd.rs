//! Notices when several desks lack the same messages, which must then cross each link only once.

use std::net::SocketAddrV4;

use crate::Instant;
use crate::publisher::window::Window;
use crate::tuning::{CROWD_SPAN, FETCH_INTERVALS};
use crate::wire::Want;

#[derive(Debug, Clone, Copy)]
struct Asker {
    peer: SocketAddrV4,
    asked_at: Instant,
    hole: Want,
    published_at: Instant,
}

/// The last two desks to ask for each stream. In a crowd of any size, those are very likely two of its members.
#[derive(Debug, Default)]
pub(super) struct Crowds(Vec<[Option<Asker>; 2]>);

impl Crowds {
    /// Takes in a fetch's holes, ordered by stream, and says whether two other desks share any stream's first.
    pub fn has_company(&mut self, now: Instant, peer: SocketAddrV4, holes: &[Want], window: &Window) -> bool {
        self.0.resize(window.stream_count(), [None; 2]);
        holes.chunk_by(|a, b| a.stream == b.stream).map(|holes| holes[0]).fold(false, |has_company, hole| {
            let published_at = window.published_at(hole.stream, hole.from.seq).unwrap_or(now);
            let is_alike = |other: &Asker| {
                let apart = (published_at - other.published_at).max(other.published_at - published_at);
                let overlaps = other.hole.from < hole.until && hole.from < other.hole.until;
                other.peer != peer
                    && now - other.asked_at < *FETCH_INTERVALS.end() * 2
                    && overlaps
                    && apart < CROWD_SPAN
            };
            let last_two @ [earlier, later] = self.0[hole.stream.index()];
            let other = if later.is_some_and(|later| later.peer == peer) { earlier } else { later };
            self.0[hole.stream.index()] = [other, Some(Asker { peer, asked_at: now, hole, published_at })];
            has_company || last_two.iter().all(|other| other.as_ref().is_some_and(is_alike))
        })
    }
}
