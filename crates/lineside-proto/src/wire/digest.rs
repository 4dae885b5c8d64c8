//! What a publisher with very many streams says between the heartbeats that list them.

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

layout! {
    /// One stream of a digest.
    pub struct Move {
        /// How many streams are passed over before it.
        pub still: u16,
        /// As in a heartbeat.
        pub newest: u64,
    }
}
