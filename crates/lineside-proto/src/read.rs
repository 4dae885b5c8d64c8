//! What a driver can say of a datagram that it has read.

use std::sync::Arc;
use std::time::Duration;

use crate::Instant;

/// A kernel may join consecutive datagrams of one sender and group into a *train*, which has one time of arrival.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Place {
    /// The datagram's socket takes no trains.
    #[default]
    Alone,
    /// It is the first of a train, or all of it. It may have overtaken trains of other groups, which come in the same read.
    Head,
    /// It came with the one before, so its time says nothing new of the path.
    Follower,
}

/// Bytes that events may refer to, in place of a copy. Their owner can write to them again once it has the only reference.
pub type SharedBuffer = Arc<Vec<u8>>;

/// When and how a datagram was read.
#[derive(Debug, Clone, Copy)]
pub struct Read<'a> {
    /// A time since.
    pub at: Instant,
    /// How long it had waited in its socket by then, or zero if that is not known. It may err long by a millisecond at most.
    pub waited: Duration,
    /// Whether it came in a train.
    pub place: Place,
    /// Present if it was read into a buffer that the driver can spare for as long as its messages wait. They are charged
    /// only for their own bytes, so the driver must bound how many such buffers it has.
    pub buffer: Option<&'a SharedBuffer>,
}

impl Read<'_> {
    /// For a datagram that came by itself, and must be copied.
    #[inline]
    pub fn plain(at: Instant, waited: Duration) -> Self {
        Self { at, waited, place: Place::Alone, buffer: None }
    }
}
