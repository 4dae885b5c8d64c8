//! When each publisher of a shared topic last changed each key, by the desk's clock.
//!
//! After a cut, changes arrive in any order. Their ages show which was published first, and a snapshot has each key's.

use std::time::Duration;

use compact_str::CompactString;
use lineside_proto::Instant;
use rustc_hash::FxHashMap;

/// Ages err by about this much, so the order of arrival stands for changes that are closer.
const SLACK: Duration = Duration::from_millis(3);

/// A publisher's deletes are forgotten once they outnumber its keys by this many.
const MOST_DELETES: usize = 4096;

/// Two clocks are assumed to drift apart by less than one part in this many.
const DRIFT: u32 = 2000;

/// The times between which a change was published.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Span {
    pub from: Instant,
    pub until: Instant,
}

impl Span {
    #[inline]
    pub fn at(time: Instant) -> Self {
        Self { from: time, until: time }
    }

    /// Of a change that was so old, by its publisher's clock, at this time.
    pub fn aged(age: Duration, at: Instant) -> Self {
        Self::at(at - age).widened(age / DRIFT)
    }

    /// For a change that did not arrive by itself, so that the order of arrival says nothing.
    pub fn blurred(self) -> Self {
        self.widened(SLACK)
    }

    fn widened(self, by: Duration) -> Self {
        Self { from: self.from - by, until: self.until + by }
    }

    /// Whether it is the later, given that it arrived later.
    pub fn follows(self, other: Self) -> bool {
        self.from + SLACK >= other.until
    }

    pub fn precedes(self, other: Self) -> bool {
        other.follows(self) && !self.follows(other)
    }
}

/// Those of one publisher.
#[derive(Debug, Default)]
pub(super) struct Dates(FxHashMap<CompactString, Span>);

impl Dates {
    pub fn of(&self, key: &str) -> Option<Span> {
        self.0.get(key).copied()
    }

    pub fn set(&mut self, key: &str, span: Span) {
        match self.0.get_mut(key) {
            Some(date) => *date = span,
            None => _ = self.0.insert(key.into(), span),
        }
    }

    /// Bounds its size, given that no more than so many keys are needed.
    pub fn prune(&mut self, needed: usize, is_needed: impl Fn(&str) -> bool) {
        if self.0.len() > 2 * needed + MOST_DELETES {
            self.0.retain(|key, _| is_needed(key));
            self.0.shrink_to_fit();
        }
    }
}
