//! When each publisher of a shared topic last changed each key, by the desk's clock.
//!
//! After a cut, changes arrive in any order. Their ages show which was published first, and a snapshot may show neither.

use std::time::Duration;

use compact_str::CompactString;
use lineside_proto::{Epoch, Instant};
use rustc_hash::FxHashMap;

use super::replica::Version;

/// Ages err by about this much, so the order of arrival stands for changes that are closer.
const SLACK: Duration = Duration::from_millis(3);

/// A publisher's deletes are forgotten once they outnumber its keys by this many.
const MOST_DELETES: usize = 4096;

/// Any further keys of a stream that is out of step get their snapshot's date.
const MOST_GLIMPSES: usize = 1 << 16;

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

/// The changes that passed while a stream was out of step. Its next snapshot is no older than they are.
#[derive(Debug, Default)]
pub(super) struct Glimpses {
    /// The topic had no change before this time.
    first: Option<(Epoch, Instant)>,
    by_key: FxHashMap<CompactString, (Epoch, Instant)>,
}

impl Glimpses {
    pub fn note(&mut self, (epoch, seq): Version, key: Option<&str>, published_at: Instant) {
        if seq == 1 {
            self.note_empty(epoch, published_at);
        }
        if let Some(key) = key.filter(|_| self.by_key.len() < MOST_GLIMPSES) {
            self.by_key.insert(key.into(), (epoch, published_at));
        }
    }

    pub fn note_empty(&mut self, epoch: Epoch, until: Instant) {
        self.first = Some((epoch, until.max(self.empty_until(epoch))));
    }

    pub fn empty_until(&self, epoch: Epoch) -> Instant {
        self.first.filter(|it| it.0 == epoch).map(|it| it.1).unwrap_or_default()
    }

    /// The date of one key in a snapshot that has this date.
    pub fn narrow(&self, epoch: Epoch, key: &str, date: Span) -> Span {
        let seen = self.first.iter().chain(self.by_key.get(key)).filter(|it| it.0 == epoch);
        let from = seen.map(|it| it.1).fold(date.from, Instant::max);
        Span { from, until: date.until.max(from) }
    }
}
