//! The numbers that name things, each a type of its own.

use std::fmt;

/// One life of a publisher. It is random, so it needs no disk and no clock, and epochs have no order.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Epoch(pub u64);

impl fmt::Debug for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Display::fmt(self, f)
    }
}

impl fmt::Display for Epoch {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:016x}", self.0)
    }
}

/// A message's number in its stream, from 1.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Seq(pub u64);

impl fmt::Display for Seq {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(f)
    }
}

/// One of a bus's multicast groups. The driver maps it to an address.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Group(pub u16);

impl Group {
    /// The group that everyone joins. It carries heartbeats and the names of new topics.
    pub const CONTROL: Self = Self(0);

    /// All hosts on the sender's own network. Switches flood it, so they cannot forget who wants it. It is above any shadow.
    pub const BEACON: Self = Self(0xFFFE);

    /// Where this lane's streams are sent to subscribers that catch up together, on a bus of so many groups.
    /// Shadows follow the bus's own groups, and a switch has to track one only while it is in use.
    pub fn shadow(self, groups: u16) -> Self {
        Self(self.0.saturating_add(groups))
    }
}

/// A topic's number within one epoch, from 0 in order of declaration. It is never used again. Each retirement skips one.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct TopicId(pub u32);

impl TopicId {
    /// For a topic that keeps state, the topic of its snapshots, which is declared just before it.
    pub(crate) fn snapshots(self) -> Self {
        Self(self.0.wrapping_sub(1))
    }

    /// The topic of its snapshots, if its kind has one, and then itself.
    pub fn with_snapshots(self, kind: TopicKind) -> impl Iterator<Item = Self> {
        (kind == TopicKind::State).then(|| self.snapshots()).into_iter().chain([self])
    }

    /// For a topic of snapshots, the topic whose state they show.
    pub fn changes(self) -> Self {
        Self(self.0 + 1)
    }
}

/// What a topic's messages are.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum TopicKind {
    /// Whatever the application makes of them.
    #[default]
    Plain,
    /// Changes to keyed state. The topic is a stream of its own.
    State,
    /// The values that such a topic had at some time. They are never sent live, and no subscription selects them.
    Snapshots,
}

/// A stream's number within one epoch, from 0. It goes to another stream once all its topics are retired and forgotten.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct StreamId(pub u32);

impl StreamId {
    pub(crate) fn index(self) -> usize {
        self.0 as usize
    }

    /// For a stream that keeps state, the stream of its snapshots.
    pub(crate) fn snapshots(self) -> Self {
        Self(self.0 - 1)
    }

    /// For a stream of snapshots, the stream whose state they show.
    pub(crate) fn changes(self) -> Self {
        Self(self.0 + 1)
    }
}

/// Names a subscription, so that it can be ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubscriptionId(pub u64);

/// A place in a stream. A message too large for a packet is cut into pieces; any other is its own piece 0.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Position {
    /// The message's number.
    pub seq: u64,
    /// The piece within that message.
    pub piece: u16,
}

/// By message, and then by piece. As one number that takes two instructions and no branch.
impl Ord for Position {
    #[inline(always)]
    fn cmp(&self, other: &Self) -> std::cmp::Ordering {
        let [ours, theirs] = [self, other].map(|it| u128::from(it.seq) << 64 | u128::from(it.piece));
        ours.cmp(&theirs)
    }
}

impl PartialOrd for Position {
    #[inline(always)]
    fn partial_cmp(&self, other: &Self) -> Option<std::cmp::Ordering> {
        Some(self.cmp(other))
    }
}

impl Position {
    /// Beyond every message that a stream will ever have.
    pub const END: Self = Self::start_of(1 << 61);

    /// The first piece of a message.
    pub const fn start_of(seq: u64) -> Self {
        Self { seq, piece: 0 }
    }

    /// What follows this piece, in a message of so many pieces.
    pub(crate) fn after(self, pieces: u16) -> Self {
        if self.piece + 1 < pieces { Self { piece: self.piece + 1, ..self } } else { Self::start_of(self.seq + 1) }
    }
}
