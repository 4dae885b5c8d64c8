//! Packets by which a subscriber learns which messages in the window make up a topic's state. It then fetches them.

use std::ops::Range;
use std::time::Duration;

use super::{List, Tag, Wide, layout};
use crate::StreamId;

layout! {
    /// What a heartbeat says of a publisher that keeps state.
    #[derive(Copy, Default)]
    pub struct StateSummary {
        /// How many of its topics are of snapshots.
        pub snapshot_topics: u32,
        /// Present once it has said that its state is complete: how many topics it had declared by then.
        pub complete_topics: Option<u32>,
    }
}

layout! {
    /// Asks for snapshots. It is repeated until they are offered, since they may have to be written first.
    pub struct SnapshotRequest<'a> {
        /// From the publisher's welcome.
        pub token: Tag,
        /// The snapshots.
        pub needs: List<'a, SnapshotNeed>,
    }
}

layout! {
    /// How new a snapshot must be.
    #[derive(Copy)]
    pub struct SnapshotNeed {
        /// A stream of snapshots.
        pub stream: StreamId,
        /// The sender has the changes after this one, so the snapshot must have been begun no earlier. To a member it
        /// is a number in the run.
        pub since: u64 as Wide,
    }
}

layout! {
    /// Answers a request, as far as it can be.
    pub struct SnapshotOffer<'a> {
        /// Snapshots that are wholly in the window.
        pub snapshots: List<'a, Snapshot>,
    }
}

layout! {
    /// Where a snapshot is, and what it shows. Changes go on while one is written, so it spans some.
    #[derive(Copy)]
    pub struct Snapshot {
        /// A stream of snapshots.
        pub stream: StreamId,
        /// The topic of snapshots that had the stream then. A name that is retired and declared again keeps its streams.
        pub topic: u32,
        /// The number of its first message.
        pub first: u64,
        /// The number after that of its last, which is `first` if it is empty.
        pub until: u64,
        /// The last change before it was begun. From a member, this and `through` are numbers in the run.
        pub since: u64 as Wide,
        /// The last change before it was finished.
        pub through: u64 as Wide,
        /// The uptime at which its first message leaves the window.
        pub expires_at: Duration,
    }
}

impl Snapshot {
    /// Says that the stream's snapshots among these messages are gone, whenever they were to expire.
    pub fn withdrawal(stream: StreamId, messages: Range<u64>) -> Self {
        Self {
            stream,
            topic: 0,
            first: messages.start,
            until: messages.end,
            since: 0,
            through: 0,
            expires_at: Duration::ZERO,
        }
    }

    /// Whether it says only that.
    pub fn is_withdrawal(&self) -> bool {
        self.expires_at.is_zero()
    }
}
