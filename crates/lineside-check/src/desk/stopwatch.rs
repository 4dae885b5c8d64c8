//! Times a subscriber's deliveries. The usual one costs a single increment.

use std::collections::BTreeMap;

use lineside_workload::{MILLISECOND, Nanos, Plan, SECOND, START, Span, Spans, Stamp};

use crate::histogram::{BUCKETS, Histogram, bucket_of};
use crate::record::{Overdue, Timing};
use crate::usage::TICK;

/// A desk is current while nothing takes longer than the longest tolerable freeze.
pub(crate) const CURRENT: Nanos = 50 * MILLISECOND;

/// The length of the slices in which a run is plotted: whole ticks, about a hundred to the feeds' duration.
pub(crate) fn slice_length(plan: &Plan) -> Nanos {
    (plan.duration / 100 / TICK).max(1) * TICK
}

/// How a pair counts in the score.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(super) enum Class {
    #[default]
    NotOwed,
    Impaired,
    /// With its row of the stopwatch.
    Healthy(u16),
}

impl Class {
    pub(super) fn healthy(feed: usize, warming: bool) -> Class {
        Class::Healthy(2 * feed as u16 + u16::from(warming))
    }
}

#[derive(Clone, Debug)]
pub(super) struct Stopwatch {
    /// The present slice's counts: a row of buckets for each healthy class.
    counts: Vec<u32>,
    /// The greatest latency in each row, if it has any.
    greatest: Vec<Option<Nanos>>,
    slice_ends: Nanos,
    slice_length: Nanos,
    overdue: BTreeMap<(usize, Nanos), Overdue>,
    timing: Timing,
}

impl Stopwatch {
    pub(super) fn new(plan: &Plan) -> Stopwatch {
        let feeds = plan.workload.feeds.len();
        Stopwatch {
            counts: vec![0; 2 * feeds * BUCKETS],
            greatest: vec![None; 2 * feeds],
            slice_ends: START + slice_length(plan),
            slice_length: slice_length(plan),
            overdue: BTreeMap::new(),
            timing: Timing {
                timed: vec![Histogram::default(); feeds],
                warming: vec![Histogram::default(); feeds],
                behind: vec![Spans::default(); plan.publishers.len()],
                ..Timing::default()
            },
        }
    }

    /// Notes a delivery, and gives its latency.
    #[inline]
    pub(super) fn delivered(&mut self, plan: &Plan, now: Nanos, stamp: Stamp, class: Class) -> Nanos {
        // An error in the clock's offset can put a delivery before its publication.
        let latency = (now - stamp.at).max(0);
        if let Class::Healthy(row) = class {
            if now >= self.slice_ends {
                self.end_slice(now);
            }
            self.counts[usize::from(row) * BUCKETS + bucket_of(latency)] += 1;
            let greatest = &mut self.greatest[usize::from(row)];
            *greatest = (*greatest).max(Some(latency));
        }
        if latency > CURRENT {
            self.delivered_late(plan, now, stamp, class);
        }
        latency
    }

    pub(super) fn timing(&self) -> Timing {
        let mut all = self.clone();
        all.end_slice(all.slice_ends);
        Timing { overdue: all.overdue.into_values().collect(), ..all.timing }
    }

    fn delivered_late(&mut self, plan: &Plan, now: Nanos, stamp: Stamp, class: Class) {
        let publisher = plan.streams[stamp.stream].publisher;
        self.timing.behind[publisher].insert(Span { from: stamp.at, until: now });
        if class != Class::NotOwed && now - stamp.at > plan.window + SECOND {
            let this = Overdue { stream: stamp.stream, scheduled: stamp.at, delivered: now };
            let slowest = self.overdue.entry((publisher, stamp.at / TICK)).or_insert(this);
            if now - stamp.at > slowest.delivered - slowest.scheduled {
                *slowest = this;
            }
        }
    }

    /// Empties the counts into the histograms, and moves on to the slice that holds `now`.
    #[cold]
    fn end_slice(&mut self, now: Nanos) {
        let timing = &mut self.timing;
        let slice = ((self.slice_ends - START) / self.slice_length) as usize - 1;
        for (row, (counts, greatest)) in self.counts.chunks_mut(BUCKETS).zip(&mut self.greatest).enumerate() {
            let Some(greatest) = greatest.take() else { continue };
            let counts = &mut counts[..=bucket_of(greatest)];
            let by_feed = if row % 2 == 0 { &mut timing.timed } else { &mut timing.warming };
            by_feed[row / 2].add_buckets(counts, greatest);
            timing.slices.resize_with(slice + 1, Default::default);
            timing.slices[slice].add_buckets(counts, greatest);
            counts.fill(0);
        }
        self.slice_ends = now - (now - START) % self.slice_length + self.slice_length;
    }
}
