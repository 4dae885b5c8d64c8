//! Packets by which subscribers get messages from the window, each no faster than it has asked.

use std::time::Duration;

use super::codec::layout;
use super::{List, Record, Tag};
use crate::tuning::{BYTES_BETWEEN_FETCHES, FETCH_INTERVALS};
use crate::{Group, Position, StreamId};

layout! {
    /// Asks for messages. What is already on its way is not sent again, so repeating it is harmless.
    pub struct Fetch<'a> {
        /// From the publisher's welcome.
        pub token: Tag,
        /// Counts the sender's fetches, so that one which has been overtaken can be ignored.
        pub number: u64,
        /// How many bytes a second the sender may be sent.
        pub lease: u64,
        /// How many bytes of the holes to send, counting those on their way.
        pub credit: u64,
        /// The latest `sent_at` that the sender has seen in a replay.
        pub echo: Duration,
        /// False if it has lately been unable to hear a shadow.
        pub can_share: bool,
        /// The encoding of a list of [`ShadowEcho`]: the shadows that it has joined.
        pub shadows: &'a [u8],
        /// What is missing.
        pub wants: List<'a, Want>,
    }
}

impl Fetch<'_> {
    /// How long until its sender repeats it, at the most.
    pub(crate) fn interval(&self) -> Duration {
        let interval = Duration::from_secs_f64(BYTES_BETWEEN_FETCHES / self.lease.max(1) as f64);
        interval.clamp(*FETCH_INTERVALS.start(), *FETCH_INTERVALS.end())
    }
}

layout! {
    /// How far a subscriber has got on one shadow.
    #[derive(Copy)]
    pub struct ShadowEcho {
        /// The shadow.
        pub group: Group,
        /// What was sent there before this uptime has arrived, or will not.
        pub echo: Duration,
    }
}

layout! {
    /// A hole in a stream.
    #[derive(Copy)]
    pub struct Want {
        /// The stream.
        pub stream: StreamId,
        /// The first missing position.
        pub from: Position,
        /// The position after the last one missing.
        pub until: Position,
    }
}

layout! {
    /// Part of the answer to a fetch, for its sender alone. With no records, it shows that all before it has been sent.
    pub struct Replay<'a> {
        /// The publisher's uptime.
        pub sent_at: Duration,
        /// Counts the replays to this subscriber. It starts again at 1 after a pause in its fetches.
        pub number: u64,
        /// Others lack the same messages, so they will be sent on the shadows.
        pub is_shared: bool,
        /// The messages.
        pub records: List<'a, Record<'a>>,
    }
}
