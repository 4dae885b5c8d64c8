//! What a desk tells a publisher about the messages that it was owed.

use super::codec::as_number;
use super::sections::absent_when_default;
use super::{List, layout};
use crate::StreamId;

/// How a desk has fared with one epoch so far.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Outcome {
    /// It wants some of the epoch's topics, retired or not, or lacks names that it may want. It has lost nothing yet.
    #[default]
    Following,
    /// The epoch has closed, and the desk has every message that it was owed, which was at least one.
    Complete,
    /// It has given up on some messages, with a loss notice. That is final.
    Lost,
    /// It wants nothing of the epoch, or is leaving.
    NotFollowing,
    /// The epoch has closed, and none of its messages was owed to the desk, or of a kind that the desk takes.
    NothingOwed,
}

as_number! {
    Outcome: |n| [Outcome::Following, Outcome::Complete, Outcome::Lost, Outcome::NotFollowing, Outcome::NothingOwed]
            .get(usize::try_from(n).ok()?).copied(),
        |outcome| outcome as u64;
}
absent_when_default!(Outcome);

layout! {
    /// How far a desk that is leaving had got. It cannot know whether that was everything, but the publisher can.
    pub struct Cursors<'a> {
        /// How many items of the catalog it knew.
        pub topics: u32,
        /// Every stream that it wanted.
        pub streams: List<'a, Cursor>,
    }
}

layout! {
    /// How far a desk had got in one stream.
    pub struct Cursor {
        /// The stream.
        pub stream: StreamId,
        /// The first message that it lacked.
        pub next: u64,
    }
}

layout! {
    /// The topics that a desk would follow if they were declared.
    pub struct Awaited<'a> {
        /// It wants nothing more of so many items of the catalog.
        pub topics: u32,
        /// Patterns in the form of a scope. They cover its subscriptions, and may be wider.
        pub patterns: &'a str,
    }
}
