//! Times a subscriber's deliveries. The usual one costs a single increment.

use std::collections::BTreeMap;

use lineside_workload::{MARGIN, MILLISECOND, Nanos, Plan, Process, SECOND, START, Span, Spans, Stamp};

use crate::histogram::{BUCKETS, Histogram, bucket_of};
use crate::path::Paths;
use crate::record::{Overdue, Timing};
use crate::usage::TICK;

/// A desk is current while nothing takes longer than the longest tolerable freeze.
pub(crate) const CURRENT: Nanos = 50 * MILLISECOND;

/// Far away it cannot be that quick, and has this many round trips and its longest outage instead.
const ROUND_TRIPS_WHILE_CURRENT: i64 = 4;

/// The length of the intervals in which stability is judged: half a second, or more ticks in a very long run.
pub(crate) fn interval_length(plan: &Plan) -> Nanos {
    (plan.duration / 500 / TICK).max(5) * TICK
}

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
    /// The present tick's counts: a row of buckets for each healthy class, and a last one for impaired pairs.
    counts: Vec<u32>,
    /// The greatest latency in each row, if it has any.
    greatest: Vec<Option<Nanos>>,
    tick_ends: Nanos,
    slice_length: Nanos,
    interval_length: Nanos,
    /// The longest that a message may take while this desk is current.
    current: Nanos,
    overdue: BTreeMap<(usize, Nanos), Overdue>,
    timing: Timing,
}

impl Stopwatch {
    pub(super) fn new(plan: &Plan, subscriber: usize) -> Stopwatch {
        let path = Paths::new(plan).worst_of(Process::Subscriber(subscriber));
        let feeds = plan.workload.feeds.len();
        Stopwatch {
            counts: vec![0; (2 * feeds + 1) * BUCKETS],
            greatest: vec![None; 2 * feeds + 1],
            tick_ends: START + TICK,
            interval_length: interval_length(plan),
            current: CURRENT.max(ROUND_TRIPS_WHILE_CURRENT * path.round_trip + path.outage),
            slice_length: slice_length(plan),
            overdue: BTreeMap::new(),
            timing: Timing {
                timed: vec![Histogram::default(); feeds],
                warming: vec![Histogram::default(); feeds],
                behind: vec![Spans::default(); plan.publishers.len()],
                paid_afterwards: vec![0; plan.publishers.len()],
                ..Timing::default()
            },
        }
    }

    /// Notes a delivery, and gives its latency.
    #[inline]
    pub(super) fn delivered(&mut self, plan: &Plan, now: Nanos, stamp: Stamp, class: Class) -> Nanos {
        // An error in the clock's offset can put a delivery before its publication.
        let latency = (now - stamp.at).max(0);
        let row = match class {
            Class::Healthy(row) => Some(usize::from(row)),
            Class::Impaired => Some(self.greatest.len() - 1),
            Class::NotOwed => None,
        };
        if let Some(row) = row {
            if now >= self.tick_ends {
                self.end_tick(now);
            }
            self.counts[row * BUCKETS + bucket_of(latency)] += 1;
            let greatest = &mut self.greatest[row];
            *greatest = (*greatest).max(Some(latency));
        }
        if latency > self.current {
            self.delivered_late(plan, now, stamp, class);
        }
        latency
    }

    pub(super) fn timing(&self) -> Timing {
        let mut all = self.clone();
        all.end_tick(all.tick_ends);
        Timing { overdue: all.overdue.into_values().collect(), ..all.timing }
    }

    fn delivered_late(&mut self, plan: &Plan, now: Nanos, stamp: Stamp, class: Class) {
        let publisher = plan.streams[stamp.stream].publisher;
        self.timing.behind[publisher].insert(Span { from: stamp.at, until: now });
        let was_backlog = stamp.at + MARGIN.max(self.current) < plan.duration && now > plan.duration;
        self.timing.paid_afterwards[publisher] += u64::from(class == Class::Impaired && was_backlog);
        if class != Class::NotOwed && now - stamp.at > plan.window + SECOND {
            let this = Overdue { stream: stamp.stream, scheduled: stamp.at, delivered: now };
            let slowest = self.overdue.entry((publisher, stamp.at / TICK)).or_insert(this);
            if now - stamp.at > slowest.delivered - slowest.scheduled {
                *slowest = this;
            }
        }
    }

    /// Empties the counts into the histograms, and moves on to the tick that holds `now`.
    #[cold]
    fn end_tick(&mut self, now: Nanos) {
        let timing = &mut self.timing;
        let [slice, interval] =
            [self.slice_length, self.interval_length].map(|length| ((self.tick_ends - TICK - START) / length) as usize);
        for (row, (counts, greatest)) in self.counts.chunks_mut(BUCKETS).zip(&mut self.greatest).enumerate() {
            let Some(greatest) = greatest.take() else { continue };
            let counts = &mut counts[..=bucket_of(greatest)];
            let by_feed = if row % 2 == 0 { &mut timing.timed } else { &mut timing.warming };
            if let Some(healthy) = by_feed.get_mut(row / 2) {
                healthy.add_buckets(counts, greatest);
                timing.slices.resize_with(slice + 1, Default::default);
                timing.slices[slice].add_buckets(counts, greatest);
            }
            timing.intervals.resize_with(interval + 1, Default::default);
            timing.intervals[interval].add_buckets(counts, greatest);
            counts.fill(0);
        }
        self.tick_ends = now - (now - START) % TICK + TICK;
    }
}
