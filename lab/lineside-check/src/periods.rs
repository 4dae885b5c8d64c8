//! The parts of a run whose latencies are kept apart. A message belongs to the one in which it was scheduled.

use std::collections::BTreeMap;

use lineside_workload::{FOREVER, Feed, MILLISECOND, Nanos, Plan, SECOND, START, Span, Spans, nanos};
use serde::{Deserialize, Serialize};

use crate::histogram::Histogram;

/// For how long a load is new.
const NEW_LOAD: Nanos = 500 * MILLISECOND;

/// What is going on anywhere on the bus.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Phase {
    /// Some feed's load is new.
    Start,
    /// Nothing has gone wrong yet, but it is too early to call anything usual.
    Settling,
    /// Nothing has gone wrong yet.
    Usual,
    /// Somebody is impaired, by more than a link that is narrow throughout.
    Trouble,
    /// Somebody has been.
    Aftermath,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Period {
    pub(crate) phase: Phase,
    pub(crate) is_warming: bool,
}

impl Period {
    const PHASES: [Phase; 5] = [Phase::Start, Phase::Settling, Phase::Usual, Phase::Trouble, Phase::Aftermath];
    pub(crate) const COUNT: usize = 2 * Self::PHASES.len();

    pub(crate) fn index(self) -> usize {
        2 * self.phase as usize + usize::from(self.is_warming)
    }

    pub(crate) fn from_index(index: usize) -> Period {
        Period { phase: Self::PHASES[index / 2], is_warming: index % 2 == 1 }
    }
}

/// A whole run, in order.
#[derive(Clone, Debug)]
pub(crate) struct Periods(Vec<(Span, Period)>);

impl Periods {
    pub(crate) fn new(plan: &Plan) -> Periods {
        let starts = plan.workload.feeds.iter().flat_map(starts_of);
        let starts: Spans = starts.map(|from| Span { from, until: from + NEW_LOAD }).collect();
        let faults = plan.faults.iter().filter(|fault| !fault.narrows_throughout());
        let troubles: Spans = faults.filter_map(|fault| plan.impairment_by(fault)).collect();
        let first_trouble = troubles.iter().next().map_or(FOREVER, |span| span.from);
        let usual_from = plan.warmup.min(first_trouble - SECOND);
        let phase_at = |at| match at {
            _ if starts.contains(at) => Phase::Start,
            _ if troubles.contains(at) => Phase::Trouble,
            _ if at >= first_trouble => Phase::Aftermath,
            _ if at >= usual_from => Phase::Usual,
            _ => Phase::Settling,
        };
        let edges = starts.iter().chain(troubles.iter()).flat_map(|span| [span.from, span.until]);
        let mut edges = Vec::from_iter(edges.chain([START, usual_from, plan.warmup, FOREVER]));
        edges.sort_unstable();
        edges.dedup();
        let spans = edges.windows(2).map(|pair| Span { from: pair[0], until: pair[1] });
        let period_at = |at| Period { phase: phase_at(at), is_warming: at < plan.warmup };
        Periods(spans.map(|span| (span, period_at(span.from))).collect())
    }

    pub(crate) fn around(&self, at: Nanos) -> (Span, Period) {
        self.0[self.0.partition_point(|(span, _)| span.until <= at)]
    }

    /// The pieces of a span.
    pub(crate) fn within(&self, span: Span) -> impl Iterator<Item = (Span, Period)> {
        self.0.iter().map(move |&(own, period)| (own.overlap(span), period)).filter(|(piece, _)| !piece.is_empty())
    }
}

/// When a feed's rate rises from nothing.
fn starts_of(feed: &Feed) -> impl Iterator<Item = Nanos> {
    let rises = feed.profile.windows(2).filter(|pair| pair[0].1 == 0.0 && pair[1].1 > 0.0);
    rises.map(|pair| nanos(pair[0].0).max(0)).chain((feed.profile[0].1 > 0.0).then_some(0))
}

/// The latencies of a set of pairs.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct Score(BTreeMap<Period, Histogram>);

impl Score {
    pub(crate) fn of(&mut self, period: Period) -> &mut Histogram {
        self.0.entry(period).or_default()
    }

    pub(crate) fn during(&self, counts: impl Fn(Period) -> bool) -> Histogram {
        let mut all = Histogram::default();
        self.0.iter().filter(|&(&period, _)| counts(period)).for_each(|(_, histogram)| all.merge(histogram));
        all
    }

    pub(crate) fn all(&self) -> Histogram {
        self.during(|_| true)
    }

    /// Those after the warm-up.
    pub(crate) fn timed(&self) -> Histogram {
        self.during(|period| !period.is_warming)
    }

    pub(crate) fn merge(&mut self, other: &Score) {
        other.0.iter().for_each(|(&period, histogram)| self.of(period).merge(histogram));
    }
}
