//! The epochs that queued events come from, and what must be known of them for as long as any such event waits.

use std::time::Duration;

use crate::subscriber::presence::StreamKey;
use crate::wire::Stamp;
use crate::{Instant, Source, StreamId, TopicId, TopicKind};

/// A slot in the table of feeds, and which of its occupants is meant. So an event can outlast its feed.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Author(u32);

impl Author {
    /// Enough for a full table of epochs, a merged feed for each, and the feeds that have no epoch left.
    pub const SLOTS: usize = 4096;

    pub fn first_in(slot: usize) -> Self {
        Self(slot as u32)
    }

    #[inline]
    pub fn slot(self) -> usize {
        self.0 as usize % Self::SLOTS
    }

    /// The next occupant of its slot.
    pub fn successor(self) -> Self {
        Self(self.0.wrapping_add(Self::SLOTS as u32))
    }
}

/// What an epoch's events need in order to be read and judged.
pub trait Names {
    fn source(&self) -> Source<'_>;
    /// Its name, its stream's name and its kind.
    fn topic(&self, topic: TopicId) -> (&str, &str, TopicKind);
    fn stream(&self, topic: TopicId) -> StreamKey;
    fn topics_matching(&self, pattern: &str) -> Vec<TopicId>;
    /// Those that are wanted and not retired.
    fn topics_of(&self, stream: StreamId) -> Vec<TopicId>;
    fn age(&self, now: Instant, stamp: Stamp) -> Duration;
    fn max_age(&self, topic: TopicId, stamp: Stamp) -> Duration;
    fn window(&self) -> Duration;
    /// Whether it is the merge of a feed's members, whose numbers are shared by all its topics.
    fn is_merged_feed(&self) -> bool;

    /// The name of the topic that lags while these events wait. Snapshots are on no screen.
    fn shown_as(&self, topic: TopicId) -> Option<&str> {
        let (name, _, kind) = self.topic(topic);
        (kind != TopicKind::Snapshots).then_some(name)
    }
}

/// Knows the author of every event that is unread.
pub trait Authors {
    fn of(&self, author: Author) -> &dyn Names;
}
