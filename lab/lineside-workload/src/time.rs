//! Run time, and stretches of it.

use serde::{Deserialize, Serialize};

/// Nanoseconds of run time. Feeds start at 0.
pub type Nanos = i64;

/// One millisecond.
pub const MILLISECOND: Nanos = 1_000_000;
/// One second.
pub const SECOND: Nanos = 1_000 * MILLISECOND;
/// When processes start and subscribe.
pub const START: Nanos = -SECOND;
/// Later than any run ends, with room to add to it.
pub const FOREVER: Nanos = Nanos::MAX / 4;

/// Seconds as run time.
pub fn nanos(seconds: f64) -> Nanos {
    ((seconds * 1e9).round() as Nanos).min(FOREVER)
}

/// Run time as seconds.
pub fn seconds(nanos: Nanos) -> f64 {
    nanos as f64 / 1e9
}

/// A stretch of run time.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Span {
    /// The first instant inside.
    pub from: Nanos,
    /// The first instant after.
    pub until: Nanos,
}

impl Span {
    /// Whether `at` is inside.
    pub fn contains(self, at: Nanos) -> bool {
        self.from <= at && at < self.until
    }

    /// Whether nothing is inside.
    pub fn is_empty(self) -> bool {
        self.until <= self.from
    }

    /// What is inside both, which may be empty.
    pub fn overlap(self, other: Span) -> Span {
        Span { from: self.from.max(other.from), until: self.until.min(other.until) }
    }
}

/// A set of instants, kept as spans in order that do not touch.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Spans(Vec<Span>);

impl Spans {
    /// Adds a span. This is cheapest at the late end.
    pub fn insert(&mut self, span: Span) {
        if span.is_empty() {
            return;
        }
        if let Some(last) = self.0.last_mut().filter(|last| last.contains(span.from)) {
            last.until = last.until.max(span.until);
            return;
        }
        let touched = self.0.partition_point(|s| s.until < span.from)..self.0.partition_point(|s| s.from <= span.until);
        let joined = self.0[touched.clone()]
            .iter()
            .fold(span, |joined, s| Span { from: joined.from.min(s.from), until: joined.until.max(s.until) });
        self.0.splice(touched, [joined]);
    }

    /// Whether `at` is in the set.
    pub fn contains(&self, at: Nanos) -> bool {
        self.around(at).is_some()
    }

    /// The span that holds `at`.
    pub fn around(&self, at: Nanos) -> Option<Span> {
        self.first_ending_after(at).filter(|span| span.from <= at)
    }

    /// The first instant after `at` for which [`contains`](Self::contains) answers differently.
    pub fn next_edge(&self, at: Nanos) -> Nanos {
        self.first_ending_after(at).map_or(FOREVER, |span| if span.from <= at { span.until } else { span.from })
    }

    /// The parts of `span` that are not in the set.
    pub fn gaps_in(&self, span: Span) -> Vec<Span> {
        let starts = std::iter::once(span.from).chain(self.iter().map(|s| s.until));
        let ends = self.iter().map(|s| s.from).chain([span.until]);
        starts.zip(ends).map(|(from, until)| span.overlap(Span { from, until })).filter(|gap| !gap.is_empty()).collect()
    }

    /// The instants in either set.
    pub fn union(&self, other: &Spans) -> Spans {
        self.iter().chain(other.iter()).collect()
    }

    /// The spans, in order.
    pub fn iter(&self) -> impl Iterator<Item = Span> + '_ {
        self.0.iter().copied()
    }

    /// Whether the set is empty.
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    fn first_ending_after(&self, at: Nanos) -> Option<Span> {
        self.0.get(self.0.partition_point(|span| span.until <= at)).copied()
    }
}

impl FromIterator<Span> for Spans {
    fn from_iter<I: IntoIterator<Item = Span>>(spans: I) -> Self {
        let mut set = Spans::default();
        spans.into_iter().for_each(|span| set.insert(span));
        set
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::chance::Chance;

    #[test]
    fn spans_agree_with_a_set_of_instants() {
        for seed in 0..200 {
            let draw = |i, which, below: f64| (Chance::new(seed).with(i).with(which).unit() * below) as Nanos;
            let added: Vec<Span> =
                (0..6).map(|i| Span { from: draw(i, 0, 40.0), until: draw(i, 0, 40.0) + draw(i, 1, 9.0) }).collect();
            let set: Spans = added.iter().copied().collect();
            let inside = |at| added.iter().any(|span| span.contains(at));
            let asked = Span { from: 10, until: 35 };
            let gaps = set.gaps_in(asked);
            for at in 0..50 {
                assert_eq!(set.contains(at), inside(at));
                assert_eq!(set.next_edge(at), (at..60).find(|&t| inside(t) != inside(at)).unwrap_or(FOREVER));
                assert_eq!(gaps.iter().any(|gap| gap.contains(at)), asked.contains(at) && !inside(at));
            }
        }
    }
}
