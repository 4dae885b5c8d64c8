//! Times a subscriber's deliveries. The usual one costs a single increment.

use std::collections::BTreeMap;

use lineside_workload::{MARGIN, MILLISECOND, Nanos, Plan, Process, SECOND, START, Span, Spans, Stamp};

use crate::histogram::{BUCKETS, bucket_of};
use crate::path::Paths;
use crate::periods::{Period, Score};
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
    /// With its row of the stopwatch.
    Owed(u16),
}

/// The first row is for impaired pairs. Then come a row for each period of the narrow ones, and of each feed's healthy ones.
const FIRST_NARROW: usize = 1;
const FIRST_HEALTHY: usize = FIRST_NARROW + Period::COUNT;

impl Class {
    pub(super) const IMPAIRED: Class = Class::Owed(0);

    /// Impaired only by a link that is narrow throughout.
    pub(super) fn narrow(period: Period) -> Class {
        Class::Owed((FIRST_NARROW + period.index()) as u16)
    }

    pub(super) fn healthy(feed: usize, period: Period) -> Class {
        let row = FIRST_HEALTHY + feed * Period::COUNT + period.index();
        Class::Owed(row.try_into().expect("a workload has at most a few thousand feeds"))
    }

    fn is_impaired(self) -> bool {
        matches!(self, Class::Owed(row) if usize::from(row) < FIRST_HEALTHY)
    }
}

/// One class's deliveries in the present tick.
#[derive(Clone, Debug)]
struct Row {
    greatest: Nanos,
    counts: [u32; BUCKETS],
}

impl Row {
    #[cold]
    fn empty() -> Box<Row> {
        Box::new(Row { greatest: 0, counts: [0; BUCKETS] })
    }
}

#[derive(Clone, Debug)]
pub(super) struct Stopwatch {
    /// Only those with a delivery in the present tick are there.
    rows: Vec<Option<Box<Row>>>,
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
            rows: vec![None; FIRST_HEALTHY + feeds * Period::COUNT],
            tick_ends: START + TICK,
            interval_length: interval_length(plan),
            current: CURRENT.max(ROUND_TRIPS_WHILE_CURRENT * path.round_trip + path.outage),
            slice_length: slice_length(plan),
            overdue: BTreeMap::new(),
            timing: Timing {
                healthy: vec![Score::default(); feeds],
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
        if let Class::Owed(row) = class {
            if now >= self.tick_ends {
                self.end_tick(now);
            }
            let row = self.rows[usize::from(row)].get_or_insert_with(Row::empty);
            row.counts[bucket_of(latency)] += 1;
            row.greatest = row.greatest.max(latency);
        }
        if latency > self.current {
            self.delivered_late(plan, now, stamp, class);
        } else if latency >= super::screen::LIMIT {
            self.timing.alarming.insert(Span { from: stamp.at, until: now });
        }
        latency
    }

    pub(super) fn timeline_bytes(&self) -> usize {
        let slices = self.timing.slices.iter().map(|it| it.memory_bytes());
        slices.chain(self.timing.intervals.iter().map(|it| it.memory_bytes())).sum()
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
        self.timing.paid_afterwards[publisher] += u64::from(class.is_impaired() && was_backlog);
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
        for (index, row) in self.rows.iter_mut().enumerate() {
            let Some(row) = row.take() else { continue };
            let (counts, greatest) = (&row.counts[..=bucket_of(row.greatest)], row.greatest);
            if let Some(index) = index.checked_sub(FIRST_HEALTHY) {
                let period = Period::from_index(index % Period::COUNT);
                timing.healthy[index / Period::COUNT].of(period).add_buckets(counts, greatest);
                timing.slices.resize_with(slice + 1, Default::default);
                timing.slices[slice].add_buckets(counts, greatest);
            } else if let Some(index) = index.checked_sub(FIRST_NARROW) {
                timing.narrow.of(Period::from_index(index)).add_buckets(counts, greatest);
            }
            timing.intervals.resize_with(interval + 1, Default::default);
            timing.intervals[interval].add_buckets(counts, greatest);
        }
        self.tick_ends = now - (now - START) % TICK + TICK;
    }
}
