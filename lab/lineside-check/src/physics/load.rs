//! What one resource is asked to carry through the run, with each stream counted once however many desks want it.

use std::sync::Arc;

use lineside_workload::{Fault, Nanos, Plan};

use super::demand::{Demand, Step};
use super::party::{Party, Phase, Reach, View, stops_data};
use super::resource::{Capacity, CpuCosts, Kind, Resource, Side};

/// All that the file says of who wants what, and when they can have it.
pub(super) struct Scene<'a> {
    pub(super) plan: &'a Plan,
    pub(super) cpu: CpuCosts,
    pub(super) demand: Demand<'a>,
    pub(super) desks: Vec<Party<'a>>,
    pub(super) publishers: Vec<Party<'a>>,
}

/// A time in which nothing changes for a resource. Rates are in its own unit.
#[derive(Clone, Copy, Debug)]
pub(super) struct Stretch {
    pub(super) from: Nanos,
    /// L.
    pub(super) load: f64,
    /// C.
    pub(super) capacity: f64,
    /// The cost of the streams that some desk beyond it is missing.
    pub(super) missed: f64,
    /// Nothing can pass, here or elsewhere on every path, so its capacity goes unused.
    pub(super) shut: bool,
    /// A fault that impairs has lowered its capacity.
    pub(super) throttled: bool,
}

enum Change<'a> {
    Desk { rack: usize, from: Option<&'a Phase>, to: &'a Phase },
    Publisher(usize, &'a Phase),
    Demand(&'a Step),
    Capacity,
}

impl<'a> Scene<'a> {
    /// A resource's stretches, in order. The last never ends.
    pub(super) fn stretches(&self, resource: &Resource, needs_way_back: bool) -> Vec<Stretch> {
        let mut changes: Vec<(Nanos, Change)> = Vec::new();
        changes.extend(self.demand.steps.iter().map(|step| (step.from, Change::Demand(step))));
        for (_, desk) in self.parties(resource, Side::Desks) {
            let earlier = [None].into_iter().chain(desk.phases.iter().map(Some));
            let pairs = earlier.zip(&desk.phases);
            changes.extend(pairs.map(|(from, to)| (to.from, Change::Desk { rack: desk.rack, from, to })));
        }
        for (index, publisher) in self.parties(resource, Side::Publishers) {
            changes.extend(publisher.phases[1..].iter().map(|phase| (phase.from, Change::Publisher(index, phase))));
        }
        let edges = resource.narrowings.iter().flat_map(|fault| [fault.span.from, fault.span.until]);
        changes.extend(edges.filter(|&at| at < lineside_workload::FOREVER).map(|at| (at, Change::Capacity)));
        changes.sort_by_key(|&(at, _)| at);

        let is_desk_core = (resource.kind, resource.side) == (Kind::Core, Side::Desks);
        let mut tally = Tally::new(self, resource, View { socket_helps: !is_desk_core, needs_way_back });
        let together = changes.chunk_by(|a, b| a.0 == b.0);
        together.map(|changes| tally.apply(changes)).collect()
    }

    /// The pauses and cuts of the processes whose streams may pass a resource.
    pub(super) fn stoppages(&self, resource: &Resource) -> Vec<(Side, &'a Fault)> {
        let of = |side| {
            let faults = self.parties(resource, side).flat_map(|(_, party)| party.faults.iter().copied());
            faults.filter(|fault| stops_data(fault)).map(move |fault| (side, fault))
        };
        of(Side::Desks).chain(of(Side::Publishers)).collect()
    }

    fn parties(&self, resource: &Resource, side: Side) -> impl Iterator<Item = (usize, &Party<'a>)> {
        let parties = if side == Side::Desks { &self.desks } else { &self.publishers };
        let indices = if side == resource.side { resource.users.clone() } else { (0..parties.len()).collect() };
        indices.into_iter().map(move |index| (index, &parties[index]))
    }
}

/// A stream's desks beyond a resource. Each pair counts those in its publisher's rack, and those in others.
#[derive(Clone, Copy, Default)]
struct Audience {
    holding: [i32; 2],
    hearing: [i32; 2],
    listed: bool,
}

/// Some of a feed's streams.
#[derive(Clone, Copy, Default)]
struct Sum {
    streams: i32,
    base_rate: f64,
}

/// The running totals of one resource.
struct Tally<'a> {
    scene: &'a Scene<'a>,
    resource: &'a Resource<'a>,
    view: View,
    step: &'a Step,
    /// By publisher.
    publishers: Vec<&'a Phase>,
    /// By stream.
    audiences: Vec<Audience>,
    /// The streams that ever had an audience.
    listed: Vec<usize>,
    /// By feed: the streams that some desk wants, those that some desk misses, and those that some desk gets.
    sums: Vec<[Sum; 3]>,
    /// By feed.
    costs: Vec<[f64; 2]>,
    capacity: Capacity,
}

impl<'a> Tally<'a> {
    fn new(scene: &'a Scene<'a>, resource: &'a Resource<'a>, view: View) -> Self {
        let step = &scene.demand.steps[0];
        Tally {
            scene,
            resource,
            view,
            step,
            publishers: scene.publishers.iter().map(|publisher| &publisher.phases[0]).collect(),
            audiences: vec![Audience::default(); scene.plan.streams.len()],
            listed: Vec::new(),
            sums: vec![Default::default(); scene.demand.bytes.len()],
            costs: scene.demand.bytes.iter().map(|&bytes| resource.costs(bytes, scene.cpu)).collect(),
            capacity: resource.capacity(step.from),
        }
    }

    /// Makes the changes of one instant, and gives the stretch that begins there.
    fn apply(&mut self, changes: &[(Nanos, Change<'a>)]) -> Stretch {
        let now = changes[0].0;
        for (_, change) in changes {
            match *change {
                Change::Desk { rack, from, to } => self.move_desk(rack, from, to),
                Change::Publisher(index, phase) => {
                    let streams = &self.scene.plan.publishers[index].streams;
                    streams.iter().for_each(|&stream| self.count(stream, -1));
                    self.publishers[index] = phase;
                    streams.iter().for_each(|&stream| self.count(stream, 1));
                }
                Change::Demand(step) => {
                    if std::mem::replace(&mut self.step, step).eras != step.eras {
                        self.sums.fill(Default::default());
                        (0..self.listed.len()).for_each(|index| self.count(self.listed[index], 1));
                    }
                }
                Change::Capacity => self.capacity = self.resource.capacity(now),
            }
        }
        self.stretch(now)
    }

    fn move_desk(&mut self, rack: usize, from: Option<&Phase>, to: &Phase) {
        let state = |phase: &Phase| (Arc::as_ptr(&phase.streams), phase.present, phase.reach(self.view));
        if from.map(state) != Some(state(to)) {
            from.into_iter().for_each(|from| self.add_desk(rack, from, -1));
            self.add_desk(rack, to, 1);
        }
    }

    fn add_desk(&mut self, rack: usize, phase: &Phase, sign: i32) {
        let (Scene { plan, publishers, .. }, resource) = (self.scene, self.resource);
        let reach = phase.reach(self.view);
        let mut add = |stream: usize| {
            let far = publishers[plan.streams[stream].publisher].rack != rack;
            if phase.present.covers(far) && (far || resource.kind != Kind::Uplink) {
                self.count(stream, -1);
                let audience = &mut self.audiences[stream];
                audience.holding[usize::from(far)] += sign;
                audience.hearing[usize::from(far)] += sign * i32::from(reach.covers(far));
                if !std::mem::replace(&mut audience.listed, true) {
                    self.listed.push(stream);
                }
                self.count(stream, 1);
            }
        };
        if resource.side == Side::Desks {
            return phase.streams.iter().copied().for_each(add);
        }
        for &publisher in &resource.users {
            let first = phase.streams.partition_point(|&stream| plan.streams[stream].publisher < publisher);
            let own = phase.streams[first..].iter().take_while(|&&stream| plan.streams[stream].publisher == publisher);
            own.copied().for_each(&mut add);
        }
    }

    /// Puts a stream into the sums, or takes it out.
    fn count(&mut self, stream: usize, sign: i32) {
        let Audience { holding, hearing, .. } = self.audiences[stream];
        if holding == [0, 0] {
            return;
        }
        let publisher = self.publishers[self.scene.plan.streams[stream].publisher];
        let within = |reach: Reach, [near, far]: [i32; 2]| {
            near * i32::from(reach.covers(false)) + far * i32::from(reach.covers(true))
        };
        let wanting = within(publisher.present, holding);
        let getting = within(publisher.present.min(publisher.reach(self.view)), hearing);
        let (feed, base_rate) = self.scene.demand.base_rate(stream, self.step);
        for (sum, desks) in self.sums[feed].iter_mut().zip([wanting, wanting - getting, getting]) {
            if desks > 0 {
                sum.streams += sign;
                // Rounding must not leave a little load behind.
                sum.base_rate = if sum.streams == 0 { 0.0 } else { sum.base_rate + f64::from(sign) * base_rate };
            }
        }
    }

    fn stretch(&self, from: Nanos) -> Stretch {
        let (mut load, mut missed, mut base_load, mut base_rate) = (0.0, 0.0, 0.0, 0.0);
        for (([wanted, missing, _], [first, again]), factor) in
            self.sums.iter().zip(&self.costs).zip(&self.step.factors)
        {
            load += wanted.base_rate * factor * first;
            missed += missing.base_rate * factor * again;
            base_load += wanted.base_rate * first;
            base_rate += wanted.base_rate;
        }
        // What a slow application leaves undone is cheap again once it recovers, so slowness counts against capacity.
        let Capacity { per_s, slow_s, throttled } = self.capacity;
        let capacity = if base_load > 0.0 { per_s * base_load / (base_load + base_rate * slow_s) } else { per_s };
        let any = |which: usize| self.sums.iter().any(|sums| sums[which].streams > 0);
        Stretch { from, load, capacity, missed, shut: any(1) && !any(2), throttled }
    }
}
