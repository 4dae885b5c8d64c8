//! The packets that a desk has read ahead and has yet to handle, as in the library's `subscriber/spool.rs`.

use std::collections::VecDeque;

use lineside_proto::{Purpose, Settings, Spooling};
use lineside_workload::Nanos;

use crate::network::{PacketCopy, Route};

/// A publisher's is always empty, since it has no room.
#[derive(Default)]
pub(super) struct Spool {
    /// Each with when it came.
    pub packets: VecDeque<(PacketCopy, Nanos)>,
    limit: usize,
    /// The batches that have been read since one was last handled.
    pub batches_read: usize,
    /// The last turn left something unhandled.
    pub is_behind: bool,
}

impl Spool {
    pub fn for_desk(settings: &Settings) -> Self {
        Self { limit: settings.held_bytes / Spooling::PART_OF_HELD_BYTES / settings.max_datagram, ..Self::default() }
    }

    /// Whether so many more packets may be read.
    #[inline]
    pub fn has_room(&self, now: Nanos, packets: usize) -> bool {
        let is_recent = |&(_, came_at): &(_, Nanos)| now - came_at < Spooling::LONGEST_WAIT.as_nanos() as Nanos;
        self.packets.len() + packets <= self.limit && self.packets.front().is_none_or(is_recent)
    }
}

/// Whether it is handled as soon as it is read.
pub(super) fn is_answer(copy: PacketCopy) -> bool {
    matches!(copy.to, Route::Socket { .. })
        && matches!(copy.purpose, Purpose::Repair | Purpose::CatchUp | Purpose::Control)
}
