//! A desk or a publisher through the run: which streams it deals in, and how far it can be reached.

use std::sync::Arc;

use lineside_workload::{Effect, FOREVER, Fault, Nanos, Plan, Process, START, Span, Spans, Target, nanos};

use super::demand::Demand;

/// With whom a process can exchange data.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Reach {
    Nobody,
    OwnRack,
    Everyone,
}

impl Reach {
    pub(super) fn covers(self, other_rack: bool) -> bool {
        self >= if other_rack { Reach::Everyone } else { Reach::OwnRack }
    }
}

/// Which faults count as stopping data.
#[derive(Clone, Copy)]
pub(super) struct View {
    /// A paused desk's socket goes on taking packets off the links until it is full. Its core gains nothing by that.
    pub(super) socket_helps: bool,
    /// A cut of the way back stops repairs. A lucky bus needs none, so it counts for par and not for the lower bound.
    pub(super) needs_way_back: bool,
}

/// A time in which nothing changes for a process.
pub(super) struct Phase {
    pub(super) from: Nanos,
    /// What a desk holds, in order of publisher.
    pub(super) streams: Arc<[usize]>,
    /// A process that is down, or out of reach for good, sends and wants nothing.
    pub(super) present: Reach,
    paused: bool,
    socket_full: bool,
    forwards: Reach,
    backwards: Reach,
}

impl Phase {
    pub(super) fn reach(&self, view: View) -> Reach {
        let stopped = if view.socket_helps { self.socket_full } else { self.paused };
        let links = if view.needs_way_back { self.forwards.min(self.backwards) } else { self.forwards };
        if stopped { Reach::Nobody } else { links }
    }
}

pub(super) struct Party<'a> {
    pub(super) rack: usize,
    pub(super) faults: Vec<&'a Fault>,
    /// In order, from the start of the run.
    pub(super) phases: Vec<Phase>,
}

impl<'a> Party<'a> {
    pub(super) fn new(plan: &'a Plan, demand: &Demand, process: Process) -> Self {
        let faults: Vec<&Fault> = plan.faults_of(process).collect();
        let (is_desk, holdings) = match process {
            Process::Subscriber(desk) => (true, holdings(plan, desk)),
            Process::Publisher(_) => (false, vec![(START, Arc::from([]))]),
        };
        let held_at = |at: Nanos| &holdings[holdings.partition_point(|held| held.0 <= at).max(1) - 1].1;
        let socket_fills = |pause: Span| match is_desk {
            true => match demand.bytes_per_s(held_at(pause.from), pause.from.max(0)) {
                // The sum for no topics is minus zero, which must not be divided by.
                0.0 => pause.until,
                bytes_per_s => pause.from + nanos(plan.network.socket_kib * 1024.0 / bytes_per_s),
            },
            false => pause.from,
        };

        // Each pair is for the process itself or its host's link, and for its rack's uplink.
        let [mut absent, mut forwards, mut backwards]: [[Spans; 2]; 3] = Default::default();
        let (mut paused, mut socket_full) = (Spans::default(), Spans::default());
        for &fault @ &Fault { span, target, effect, .. } in &faults {
            let level = usize::from(matches!(target, Target::Rack(_)));
            match effect {
                Effect::Crash => absent[0].insert(span),
                // Unicast may carry everything meanwhile, so like a cut of the way back it counts only for par.
                Effect::Forget if is_desk => backwards[0].insert(span),
                _ if !stops_data(fault) => {}
                Effect::Link(link) => {
                    let cuts_data = if is_desk { link.down } else { link.up };
                    match (cuts_data, span.until < FOREVER) {
                        (true, true) => forwards[level].insert(span),
                        (true, false) => absent[level].insert(span),
                        (false, true) => backwards[level].insert(span),
                        (false, false) => {}
                    }
                }
                _ if span.until >= FOREVER => absent[0].insert(span),
                _ => {
                    paused.insert(span);
                    socket_full.insert(Span { from: socket_fills(span), ..span });
                }
            }
        }

        let all = [&absent, &forwards, &backwards].into_iter().flatten().chain([&paused, &socket_full]);
        let mut edges: Vec<Nanos> = all.flat_map(Spans::iter).flat_map(|span| [span.from, span.until]).collect();
        edges.extend(holdings.iter().map(|held| held.0));
        edges.retain(|&at| at < FOREVER);
        edges.sort_unstable();
        edges.dedup();
        let phase = |from| {
            let reach = |[own, rack]: &[Spans; 2]| match (own.contains(from), rack.contains(from)) {
                (true, _) => Reach::Nobody,
                (false, true) => Reach::OwnRack,
                (false, false) => Reach::Everyone,
            };
            Phase {
                from,
                streams: Arc::clone(held_at(from)),
                present: reach(&absent),
                paused: paused.contains(from),
                socket_full: socket_full.contains(from),
                forwards: reach(&forwards),
                backwards: reach(&backwards),
            }
        };
        Party { rack: plan.hosts[plan.host_of(process)].rack, phases: edges.into_iter().map(phase).collect(), faults }
    }

    pub(super) fn loses_way_back(&self) -> bool {
        self.phases.iter().any(|phase| phase.backwards != Reach::Everyone)
    }
}

/// Whether this is a pause or a cut, which leaves a debt on every resource of a path. A filter is reckoned as a cut,
/// since a publisher need not send every desk a copy.
pub(super) fn stops_data(fault: &Fault) -> bool {
    fault.filters()
        || matches!(fault.effect, Effect::Pause)
        || matches!(fault.effect, Effect::Link(link) if link.loss == 1.0)
}

/// A desk's streams, from each time at which they change.
fn holdings(plan: &Plan, desk: usize) -> Vec<(Nanos, Arc<[usize]>)> {
    let streams = |topics: &[usize]| {
        let mut streams: Vec<usize> = topics.iter().flat_map(|&topic| plan.topics[topic].streams.clone()).collect();
        streams.sort_by_key(|&stream| plan.streams[stream].publisher);
        Arc::from(streams)
    };
    let interest = plan.interest(desk);
    let mut topics = interest.first;
    let mut holdings = vec![(START, streams(&topics))];
    for change in interest.changes {
        topics.retain(|topic| change.dropped.binary_search(topic).is_err());
        topics.extend(change.added);
        holdings.push((change.at, streams(&topics)));
    }
    holdings
}
