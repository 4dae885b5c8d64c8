//! How a recording's own time relates to its writer's wall clock.
//!
//! Lines are timed by the bus's clock, which never steps and counts a suspend. The wall clock only labels them. Each step of
//! it is recorded and begins a new *span*, as does each run of the writer.

use std::time::{Duration, SystemTime};

use lineside_history::format::Time;

/// A smaller change in the difference between the two clocks is not a step.
const LEAST_STEP: Duration = Duration::from_millis(100);

/// A span's times are in doubt if the clock was later stepped by more than this, and stayed so. A leap second is less.
const LEAST_CORRECTION: Duration = Duration::from_millis(1100);

/// Two readings of the bus's clock that are no further apart than this date the wall clock's reading between them.
const READ_WITHIN: Duration = Duration::from_millis(10);

pub(crate) fn nanos(length: Duration) -> Time {
    length.as_nanos().try_into().unwrap_or(Time::MAX)
}

pub(crate) fn time_of(time: SystemTime) -> Time {
    nanos(time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default())
}

pub(crate) fn wall_time(time: Time) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_nanos(time)
}

/// Reads the bus's clock and the wall clock together, so that a pause between the two does not pass for a step.
pub fn read_clocks<T: Copy>(bus_clock: impl Fn() -> T, since: impl Fn(T) -> Duration) -> (T, SystemTime) {
    loop {
        let (now, wall) = (bus_clock(), SystemTime::now());
        if since(now) <= READ_WITHIN {
            return (now, wall);
        }
    }
}

/// Notices the steps of a writer's wall clock.
pub struct WallClock {
    started: Time,
    /// How far it is ahead of where it would be with no step.
    pub ahead_us: i64,
}

impl WallClock {
    pub fn new(started: SystemTime) -> Self {
        Self { started: time_of(started), ahead_us: 0 }
    }

    /// It showed `wall` at `at`. If it has been stepped, this gives a warning to pass on.
    pub fn note(&mut self, at: Duration, wall: SystemTime) -> Option<String> {
        let ahead_us = ((i128::from(time_of(wall)) - i128::from(self.started) - at.as_nanos() as i128) / 1000) as i64;
        let step = Duration::from_micros(ahead_us.abs_diff(self.ahead_us));
        (step >= LEAST_STEP).then(|| {
            let way = if ahead_us > std::mem::replace(&mut self.ahead_us, ahead_us) { "FORWARD" } else { "BACK" };
            format!("the clock has been set {way} by {}, so a replay may find some times ambiguous", crate::span(step))
        })
    }
}

/// A time through which one run of the writer went on, and its wall clock was not stepped.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Span {
    pub run: u64,
    /// By the recording's own time.
    pub from: Time,
    pub until: Time,
    /// The wall clock at `from`.
    pub wall: Time,
    /// The sum of the run's steps so far.
    pub ahead_us: i64,
}

/// Spans in the order in which they were recorded. The recording's own time never runs backwards, and is the wall clock's
/// until that is stepped.
#[derive(Debug, Clone, Default)]
pub(crate) struct Timeline {
    pub spans: Vec<Span>,
}

/// A period by the recording's own time.
pub(crate) struct Located {
    pub from: Option<Time>,
    pub until: Option<Time>,
    /// The times that were asked for name no one period. This one has as much as may have been meant.
    pub is_ambiguous: bool,
}

impl Span {
    fn wall_until(&self) -> Time {
        self.wall.saturating_add(self.until - self.from)
    }
}

impl Timeline {
    pub fn wall_at(&self, time: Time) -> SystemTime {
        let span = self.spans[self.spans.partition_point(|it| it.from <= time).saturating_sub(1)];
        wall_time((i128::from(time) + i128::from(span.wall) - i128::from(span.from)).clamp(0, Time::MAX.into()) as Time)
    }

    /// The first run may have begun earlier than its clock showed.
    pub fn earliest_wall(&self) -> Time {
        let corrected = self.spans[0].wall.saturating_add_signed(self.correction(&self.spans[0]));
        self.spans.iter().map(|it| it.wall).fold(corrected, Time::min)
    }

    /// By how many nanoseconds the clock was stepped in the rest of a span's run.
    fn correction(&self, span: &Span) -> i64 {
        let last = self.spans.iter().rfind(|it| it.run == span.run).unwrap_or(span);
        last.ahead_us.saturating_sub(span.ahead_us).saturating_mul(1000)
    }

    /// Finds the period between two readings of the wall clock.
    pub fn locate(&self, from: Option<Time>, until: Option<Time>) -> Located {
        let (start, end) = (from.map(|it| self.find(it, false)), until.map(|it| self.find(it, true)));
        let mut is_ambiguous = start.iter().chain(&end).any(|it| !it.1);
        let (mut start, end) = (start.map(|it| it.0), end.map(|it| it.0));
        if let Some((start, end)) = start.as_mut().zip(end).filter(|(start, end)| **start > *end) {
            let span = self.spans.iter().rfind(|it| it.from <= end);
            (*start, is_ambiguous) = (span.map_or(end, |it| it.from), true);
        }
        // Other spans may show some of the times in between.
        let low = from.unwrap_or(self.spans[0].wall);
        let high = until.unwrap_or(self.spans[self.spans.len() - 1].wall_until());
        let is_outside = |it: &&Span| start.is_some_and(|at| it.until < at) || end.is_some_and(|at| it.from > at);
        is_ambiguous |= self.spans.iter().filter(is_outside).any(|it| it.wall < high && it.wall_until() > low);
        Located { from: start, until: end, is_ambiguous }
    }

    /// The first or the last time at which the wall clock showed this, and whether that is sure to be what was meant.
    fn find(&self, wall: Time, wants_last: bool) -> (Time, bool) {
        let spans = || self.spans.iter().enumerate();
        let mut showing = self.spans.iter().filter(|it| (it.wall..=it.wall_until()).contains(&wall));
        if let Some(span) = if wants_last { showing.next_back() } else { showing.next() } {
            let was_corrected = u128::from(self.correction(span).unsigned_abs()) > LEAST_CORRECTION.as_nanos();
            return (span.from + (wall - span.wall), showing.next().is_none() && !was_corrected);
        }
        // It lies in a hole beside the nearest span, unless the clock has skipped it.
        let before = spans().filter(|it| it.1.wall_until() < wall).max_by_key(|it| it.1.wall_until());
        let after = spans().filter(|it| it.1.wall > wall).min_by_key(|it| it.1.wall);
        let in_hole_after = before.and_then(|(index, span)| {
            let time = span.until.saturating_add(wall - span.wall_until());
            self.spans.get(index + 1).is_none_or(|next| time < next.from).then_some(time)
        });
        let in_hole_before = after.and_then(|(index, span)| {
            let time = span.from.saturating_sub(span.wall - wall);
            self.spans[..index].last().is_none_or(|last| time > last.until).then_some(time)
        });
        let (ends, begins) = (before.map(|it| it.1.until), after.map(|it| it.1.from));
        let nearest = if wants_last { begins.max(ends) } else { ends.into_iter().chain(begins).min() };
        in_hole_after.or(in_hole_before).map_or((nearest.unwrap_or(wall), false), |it| (it, true))
    }
}
