//! Packets by which one subscriber gets messages from the window, at its own pace.

use super::codec::layout;
use super::{List, Record, Strain, Tag};
use crate::{Position, StreamId};

layout! {
    /// Asks for messages. It replaces the sender's previous fetch.
    pub struct Fetch<'a> {
        /// From the publisher's welcome.
        pub token: Tag,
        /// Echoed in the answer.
        pub id: u32,
        /// The most packets to answer with.
        pub credit: u16,
        /// The most packets to send in a second.
        pub pace: u32,
        /// Present if the sender is on the catch-up group: the number of the last packet it heard there.
        pub shared_seen: Option<u64>,
        /// How many messages early a shared packet may come, and still be held.
        pub reach: u16,
        /// How the path to the sender is doing.
        pub strain: Strain,
        /// What is missing.
        pub wants: List<'a, Want>,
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
    /// Part of the answer to a fetch.
    pub struct Replay<'a> {
        /// The fetch's id. On the catch-up group, the packet's own number, from 1.
        pub number: u64,
        /// The messages.
        pub records: List<'a, Record<'a>>,
    }
}

layout! {
    /// Says that a fetch has had all that it will get.
    pub struct Fetched {
        /// The fetch's.
        pub id: u32,
        /// How many packets were sent to it alone, from which the subscriber learns how many were lost.
        pub packets: u16,
        /// How many more were sent to the catch-up group, and counted as answering it.
        pub shared: u16,
    }
}

impl Fetch<'_> {
    /// The credit of a desk that is about to take the publisher for silent. It is sent one record at once.
    pub(crate) const BEGGING: u16 = 1;
}
