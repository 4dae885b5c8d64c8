//! When each publisher of a shared topic last changed each key, by the desk's clock.
//!
//! After a cut, changes arrive in any order. Their ages show which was published first, and a snapshot may show neither.

use std::time::Duration;

use compact_str::CompactString;
use lineside_proto::Instant;
use rustc_hash::FxHashMap;

/// Ages err by about this much, so the order of arrival stands for changes that are closer.
const SLACK: Duration = Duration::from_millis(3);

/// A publisher's deletes are forgotten once they outnumber its keys by this many.
const MOST_DELETES: usize = 4096;

/// The times between which a change was published.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Span {
    pub from: Instant,
    pub until: Instant,
}

impl Span {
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
