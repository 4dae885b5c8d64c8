//! How fast each stream runs at each moment: its mean rate, in steps that follow profiles, eras and long ticks.
//!
//! The feeds are taken to run on after the file stops them, so that par does not depend on the length of a run.

use lineside_workload::{Feed, MILLISECOND, MIN_PAYLOAD_BYTES, Nanos, Plan, START, nanos, seconds};

/// Queues smooth out a shorter lump, and nobody is the less current for it.
const SHORTEST_LUMP: Nanos = 50 * MILLISECOND;
/// A slope of a profile becomes this many steps, so its peak is missed by under 1% of its rise.
const STEPS_IN_A_SLOPE: usize = 64;

/// A time in which no rate changes. Its lists go by feed.
pub(super) struct Step {
    pub(super) from: Nanos,
    pub(super) factors: Vec<f64>,
    pub(super) eras: Vec<usize>,
}

pub(super) struct Demand<'a> {
    plan: &'a Plan,
    /// In order, from the start of the run. The last never ends.
    pub(super) steps: Vec<Step>,
    /// The mean payload, by feed.
    pub(super) bytes: Vec<f64>,
}

impl<'a> Demand<'a> {
    pub(super) fn new(plan: &'a Plan) -> Self {
        let feeds = &plan.workload.feeds;
        let mut edges: Vec<Nanos> = feeds.iter().flat_map(|feed| edges(plan, feed)).filter(|&at| at > 0).collect();
        edges.extend([START, 0, plan.end]);
        edges.sort_unstable();
        edges.dedup();
        let step = |(index, &from): (usize, &Nanos)| {
            let middle = edges.get(index + 1).map_or(from, |&until| from.midpoint(until));
            let factor = |feed| if from < 0 { 0.0 } else { profile_at(feed, middle) * lump_at(plan, feed, middle) };
            let era = |feed: &Feed| match nanos(feed.reshuffle_s) {
                0 => 0,
                length => (middle.clamp(0, plan.duration - 1) / length) as usize,
            };
            Step { from, factors: feeds.iter().map(factor).collect(), eras: feeds.iter().map(era).collect() }
        };
        let steps = edges.iter().enumerate().map(step).collect();
        Demand { plan, steps, bytes: feeds.iter().map(mean_bytes).collect() }
    }

    /// A stream's feed, and its messages a second before that feed's factor.
    pub(super) fn base_rate(&self, stream: usize, step: &Step) -> (usize, f64) {
        let topic = self.plan.streams[stream].topic;
        let feed = self.plan.topics[topic].feed;
        (feed, self.plan.rate_in_era(topic, step.eras[feed]) / self.plan.topics[topic].streams.len() as f64)
    }

    /// The payload that some streams bring in a second.
    pub(super) fn bytes_per_s(&self, streams: &[usize], at: Nanos) -> f64 {
        let step = &self.steps[self.steps.partition_point(|step| step.from <= at).max(1) - 1];
        let rates = streams.iter().map(|&stream| self.base_rate(stream, step));
        rates.map(|(feed, rate)| rate * step.factors[feed] * self.bytes[feed]).sum()
    }
}

fn edges(plan: &Plan, feed: &Feed) -> Vec<Nanos> {
    let mut edges: Vec<Nanos> = feed.profile.iter().map(|point| nanos(point.0)).collect();
    for pair in feed.profile.windows(2).filter(|pair| pair[0].1 != pair[1].1) {
        let (from_s, step_s) = (pair[0].0, (pair[1].0 - pair[0].0) / STEPS_IN_A_SLOPE as f64);
        edges.extend((1..STEPS_IN_A_SLOPE).map(|step| nanos(from_s + step_s * step as f64)));
    }
    if nanos(feed.reshuffle_s) > 0 {
        edges.extend((0..plan.duration).step_by(nanos(feed.reshuffle_s) as usize));
    }
    if let Some((tick, busy)) = lumps(feed) {
        edges.extend((0..plan.end - busy).step_by(tick as usize).flat_map(|at| [at, at + busy]));
    }
    edges
}

fn profile_at(feed: &Feed, at: Nanos) -> f64 {
    let passed = feed.profile.partition_point(|point| point.0 <= seconds(at));
    let (before, after) = (feed.profile[passed.max(1) - 1], feed.profile[passed.min(feed.profile.len() - 1)]);
    let share = if after.0 > before.0 { (seconds(at) - before.0) / (after.0 - before.0) } else { 0.0 };
    before.1 + (after.1 - before.1) * share
}

/// The length of a tick and of its busy part, if the difference counts.
fn lumps(feed: &Feed) -> Option<(Nanos, Nanos)> {
    let tick = nanos(feed.tick_ms / 1e3);
    let busy = ((tick as f64 * feed.duty) as Nanos).max(SHORTEST_LUMP);
    (busy < tick).then_some((tick, busy))
}

fn lump_at(plan: &Plan, feed: &Feed, at: Nanos) -> f64 {
    match lumps(feed) {
        Some((tick, busy)) if at - at % tick < plan.end - busy && at < plan.end => {
            if at % tick < busy {
                tick as f64 / busy as f64
            } else {
                0.0
            }
        }
        _ => 1.0,
    }
}

fn mean_bytes(feed: &Feed) -> f64 {
    let (least, most) = (*feed.size.start(), *feed.size.end());
    let padding: usize = (least..=most.min(MIN_PAYLOAD_BYTES)).map(|size| MIN_PAYLOAD_BYTES - size).sum();
    (least + most) as f64 / 2.0 + padding as f64 / (most - least + 1) as f64
}
