//! How far a publisher's streams have got, in brief. It stands in for the list in most heartbeats of a large bus.

use std::time::Duration;

use super::{List, layout};
use crate::StreamId;

layout! {
    /// Says which of a run of streams have moved lately.
    pub struct Digest<'a> {
        /// A stream that is passed over has the `newest` that it had at any time from this uptime on.
        pub since: Duration,
        /// Each `newest` counts every message published before this uptime.
        pub until: Duration,
        /// As in [`Turnover`](super::Turnover), or 0.
        pub forgotten: u32,
        /// Where the run begins. It ends with the last that is listed.
        pub first_stream: StreamId,
        /// The streams that may have moved.
        pub moves: List<'a, Move>,
    }
}

impl Digest<'_> {
    /// The most that one takes besides its moves, as a packet or as a section.
    pub(crate) const HEADER_BYTES: usize = 40;
}

layout! {
    /// One stream of a digest.
    pub struct Move {
        /// How many streams are passed over before it.
        pub still: u16,
        /// As in a heartbeat.
        pub newest: u64,
    }
}

impl Move {
    pub(crate) const MAX_BYTES: usize = 12;
}
