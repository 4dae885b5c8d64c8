//! Two ways to keep things in order of time, both built for a clock that only moves forwards.

use std::collections::VecDeque;

use lineside_workload::{FOREVER, Nanos, START, Span};

/// Things that will happen, earliest first, and first come first served within one instant.
///
/// Nearly everything is added in order, since it comes out of a FIFO queue, so a deque beats a heap.
pub(crate) struct Agenda<T>(VecDeque<(Nanos, T)>);

impl<T> Default for Agenda<T> {
    fn default() -> Self {
        Self(VecDeque::new())
    }
}

impl<T> Agenda<T> {
    #[inline]
    pub fn add(&mut self, at: Nanos, item: T) {
        if self.0.back().is_none_or(|last| last.0 <= at) {
            self.0.push_back((at, item));
        } else {
            self.0.insert(self.0.partition_point(|entry| entry.0 <= at), (at, item));
        }
    }

    /// When the first thing happens, or [`FOREVER`].
    #[inline]
    pub fn next_time(&self) -> Nanos {
        self.0.front().map_or(FOREVER, |first| first.0)
    }

    #[inline]
    pub fn pop_before(&mut self, limit: Nanos) -> Option<(Nanos, T)> {
        self.0.pop_front_if(|first| first.0 < limit)
    }

    pub fn items(&self) -> impl Iterator<Item = &T> {
        self.0.iter().map(|entry| &entry.1)
    }
}

/// A value that changes whenever a fault starts or ends.
pub(crate) struct Phases<T> {
    current: T,
    next_change: Nanos,
    /// Latest first.
    coming: Vec<(Nanos, T)>,
}

impl<T> Phases<T> {
    /// Starts as `before`, then follows `value_at`, which may change only at the start of the run or an end of a span.
    pub fn new(before: T, spans: impl Iterator<Item = Span>, value_at: impl Fn(Nanos) -> T) -> Self {
        let mut changes: Vec<Nanos> = spans.flat_map(|span| [span.from.max(START), span.until.max(START)]).collect();
        changes.push(START);
        changes.sort_unstable();
        changes.dedup();
        let coming = changes.into_iter().rev().filter(|&at| at != FOREVER).map(|at| (at, value_at(at))).collect();
        Self { current: before, next_change: START, coming }
    }

    #[inline]
    pub fn current(&self) -> &T {
        &self.current
    }

    #[inline]
    pub fn next_change(&self) -> Nanos {
        self.next_change
    }

    /// Moves to the next phase if it has begun by `now`, and returns the one it replaces.
    #[inline]
    pub fn advance(&mut self, now: Nanos) -> Option<T> {
        if now < self.next_change {
            return None;
        }
        let (_, value) = self.coming.pop()?;
        self.next_change = self.coming.last().map_or(FOREVER, |next| next.0);
        Some(std::mem::replace(&mut self.current, value))
    }
}

pub(crate) fn micros(us: f64) -> Nanos {
    (us * 1e3).round() as Nanos
}

pub(crate) fn millis(ms: f64) -> Nanos {
    (ms * 1e6).round() as Nanos
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_agenda_sorts_by_time_then_by_arrival() {
        let mut agenda = Agenda::default();
        for (at, name) in [(5, 'a'), (9, 'b'), (5, 'c'), (1, 'd'), (10, 'e')] {
            agenda.add(at, name);
        }
        let due: String = std::iter::from_fn(|| agenda.pop_before(10)).map(|entry| entry.1).collect();
        assert_eq!(due, "dacb");
        assert_eq!(agenda.next_time(), 10);
    }
}
