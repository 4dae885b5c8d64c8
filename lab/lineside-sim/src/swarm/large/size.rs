//! How big a world is, and what it would take to simulate with a bus that meets par.

use std::collections::BTreeSet;

use lineside_check::FaultBounds;
use lineside_workload::{Effect, Plan, Process, Target};

/// Interests are dear to draw, and means need few of them.
const SAMPLE_EVERY: usize = 7;

/// What the simulator needs for a subscriber that holds nothing back, as measured on `peak.toml`.
const SUBSCRIBER_BYTES: f64 = 4e6;
/// What a message takes in a window or a hold, besides its payload.
const BOOKKEEPING_BYTES: f64 = 40.0;

/// The part of par that is leeway, in which a desk that has caught up holds nothing.
const LEEWAY_S: f64 = 0.2;

/// The size of a world, before any `profile`.
#[derive(Clone, Copy, Debug)]
pub struct Size {
    /// How many subscribing processes there are.
    pub subscribers: usize,
    /// Messages a second from all feeds.
    pub rate: f64,
    /// Messages a second at a subscriber, on average.
    pub intake: f64,
    /// Their bytes a second.
    pub intake_bytes: f64,
    /// The most subscribers that one fault impairs.
    pub most_struck: usize,
}

impl Size {
    /// Measures `plan`.
    pub fn of(plan: &Plan) -> Self {
        let sample: Vec<_> = (0..plan.subscribers.len()).step_by(SAMPLE_EVERY).map(|who| plan.interest(who)).collect();
        let mean = |of: &dyn Fn(usize) -> f64| {
            sample.iter().flat_map(|interest| &interest.first).map(|&topic| of(topic)).sum::<f64>()
                / sample.len() as f64
        };
        Self {
            subscribers: plan.subscribers.len(),
            rate: plan.topics.iter().map(|topic| topic.rate).sum(),
            intake: mean(&|topic| plan.topics[topic].rate),
            intake_bytes: mean(&|topic| plan.topics[topic].rate * mean_bytes(plan, topic)),
            most_struck: (0..plan.workload.faults.len()).map(|entry| struck(plan, entry).1).max().unwrap_or(0),
        }
    }

    /// In simulated seconds of `peak.toml`, where half the work goes with messages and half with their bytes.
    pub(super) fn work(&self, full_rate_s: f64) -> f64 {
        self.subscribers as f64 * (self.intake + self.intake_bytes / 240.0) / 2.0 * full_rate_s / 440e6
    }

    /// What is needed whatever the desks hold back.
    pub(super) fn least_memory(&self, windows: &[f64]) -> f64 {
        windows.iter().sum::<f64>() + self.subscribers as f64 * SUBSCRIBER_BYTES
    }

    /// What a `[[fault]]` makes all the desks hold back, if each keeps all that comes until it is current.
    pub(super) fn held_after_fault(&self, plan: &Plan, bounds: &FaultBounds, hold_bytes: f64) -> f64 {
        let (fault, (publishers, subscribers)) = (&plan.workload.faults[bounds.entry], struck(plan, bounds.entry));
        let while_it_lasts_s = match fault.effect {
            Effect::Crash => return 0.0,
            Effect::Link(link) if link.loss < 1.0 => fault.for_s.unwrap_or(0.0),
            Effect::Slow { .. } => fault.for_s.unwrap_or(0.0),
            _ => 0.0,
        };
        let behind_s = while_it_lasts_s + bounds.par_s.map_or(f64::INFINITY, |par_s| par_s - LEEWAY_S);
        let part = publishers as f64 / plan.publishers.len() as f64;
        let everyone = if part > 0.0 { self.held(self.subscribers, behind_s * part, hold_bytes) } else { 0.0 };
        everyone.max(self.held(subscribers, behind_s, hold_bytes))
    }

    /// What so many desks hold back while they are behind for so long.
    pub(super) fn held(&self, desks: usize, behind_s: f64, hold_bytes: f64) -> f64 {
        desks as f64 * ((self.intake_bytes + self.intake * BOOKKEEPING_BYTES) * behind_s).min(hold_bytes)
    }
}

/// The bytes that each publisher keeps for repair, if that is `full_rate_s` of its messages.
pub(super) fn windows(plan: &Plan, full_rate_s: f64) -> Vec<f64> {
    let bytes_per_s = |&stream: &usize| {
        let topic = plan.streams[stream].topic;
        let rate = plan.topics[topic].rate / plan.topics[topic].streams.len() as f64;
        rate * (mean_bytes(plan, topic) + BOOKKEEPING_BYTES)
    };
    plan.publishers
        .iter()
        .map(|publisher| publisher.streams.iter().map(bytes_per_s).sum::<f64>() * full_rate_s)
        .collect()
}

fn mean_bytes(plan: &Plan, topic: usize) -> f64 {
    let size = &plan.workload.feeds[plan.topics[topic].feed].size;
    (size.start() + size.end()) as f64 / 2.0
}

/// How many publishers, and how many subscribers, a `[[fault]]` impairs.
fn struck(plan: &Plan, entry: usize) -> (usize, usize) {
    let mut processes: BTreeSet<Process> = BTreeSet::new();
    for fault in plan.faults.iter().filter(|fault| fault.entry == entry && plan.impairment_by(fault).is_some()) {
        match fault.target {
            Target::Process(process) => processes.extend([process]),
            Target::Host(host) => processes.extend(&plan.hosts[host].processes),
            Target::Rack(rack) => {
                processes.extend(plan.hosts.iter().filter(|host| host.rack == rack).flat_map(|host| &host.processes));
            }
        }
    }
    let publishers = processes.iter().filter(|process| matches!(process, Process::Publisher(_))).count();
    (publishers, processes.len() - publishers)
}
