//! When a change was published, by the desk's clock.
//!
//! After a cut, changes arrive in any order. Their ages show which was published first, and a snapshot has each key's.

use std::time::Duration;

use lineside_proto::Instant;

/// Ages err by about this much, so the order of arrival stands for changes that are closer.
const SLACK: Duration = Duration::from_millis(3);

/// Two clocks are assumed to drift apart by less than one part in this many.
const DRIFT: u32 = 2000;

/// The times between which a change was published.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Span {
    pub from: Instant,
    pub until: Instant,
}

impl Span {
    #[inline]
    pub fn at(time: Instant) -> Self {
        Self { from: time, until: time }
    }

    /// Of a change in a snapshot that was written at this time. Its order of arrival says nothing. `age` is by its
    /// publisher's clock. If the message had no room for that, the change may be as old as the publisher.
    pub fn in_snapshot(age: Option<Duration>, born_at: Instant, at: Instant) -> Self {
        let Some(age) = age else { return Self { from: born_at.min(at), until: at } };
        let error = SLACK + age / DRIFT;
        Self { from: at - age - error, until: at - age + error }
    }

    pub fn middle(self) -> Instant {
        self.from + (self.until - self.from) / 2
    }

    /// Whether it is the later, given that it arrived later.
    pub fn follows(self, other: Self) -> bool {
        self.from + SLACK >= other.until
    }

    /// Whether it is the earlier, whenever it arrived.
    pub fn precedes(self, other: Self) -> bool {
        other.follows(self) && !self.follows(other)
    }
}
