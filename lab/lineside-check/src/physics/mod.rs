//! What no bus could beat: how full a workload makes each link and core, and how long each fault must take to get over.
//!
//! It is arithmetic on the file's mean rates. `docs/lab.md` defines L, C, B and T(k).

mod backlog;
mod demand;
mod load;
mod party;
mod resource;

use std::collections::BTreeMap;

use lineside_workload::{FOREVER, Fault, Plan, Process, Span, Spans, seconds};
use rayon::prelude::*;

use self::backlog::{Backlog, Cause, Ending};
use self::demand::Demand;
use self::load::{Scene, Stretch};
use self::party::Party;
pub use self::resource::CpuCosts;
use self::resource::{Kind, Resource, Side};

/// The most that L/C may be in a feasible workload.
pub(crate) const FEASIBLE_FULLNESS: f64 = 0.6;
/// Above this L/C, a link has no room for catch-up at the speed of the feeds beside them, each at the cost of par.
const FULL_LINK: f64 = 1.0 / (2.0 * OVERHEAD);
/// The share of the window within which a feasible fault's T(1.5) lies.
const FEASIBLE_RECOVERY: f64 = 0.8;
/// The k of par. It pays for headers, coding and unwanted topics.
const OVERHEAD: f64 = 1.5;
/// Fewer processes or resources than twice this are not worth waking other threads for.
const BATCH: usize = 64;

/// The limits that a workload sets for any bus.
#[derive(Clone, Debug)]
pub struct Physics {
    /// The greatest L/C of any resource, leaving out the times when a fault that impairs has narrowed it.
    pub fullest: f64,
    /// Which resource that is.
    pub fullest_resource: String,
    /// Whether `fullest` is at most 0.6 and every fault is feasible.
    pub feasible: bool,
    /// Each `[[fault]]` that impairs.
    pub faults: Vec<FaultBounds>,
    /// Load that goes beyond feasible, and comes back while the feeds run.
    pub overload: Option<Overload>,
    desks: Vec<PathEnd>,
    publishers: Vec<PathEnd>,
}

/// How long a `[[fault]]` takes to get over, at its worst target and repetition. None is never.
#[derive(Clone, Copy, Debug)]
pub struct FaultBounds {
    /// Its index in the file.
    pub entry: usize,
    /// T(1), the least that any bus could take.
    pub bound_s: Option<f64>,
    /// 1.3 T(1.5) + 0.3 s, what a good bus should take.
    pub par_s: Option<f64>,
    /// Whether T(1.5) is at most 0.8 windows. A fault that never ends asks for no recovery, and is feasible.
    pub feasible: bool,
}

/// A time of more load than is feasible.
#[derive(Clone, Copy, Debug)]
pub struct Overload {
    /// From when the first resource is too full until the last one no longer is.
    pub span: Span,
    /// Par for getting over it. None is never.
    pub par_s: Option<f64>,
}

/// How full the resources at one end of a path are.
#[derive(Clone, Copy, Debug, Default)]
struct PathEnd {
    rack: usize,
    own: Fullness,
    uplink: Fullness,
}

#[derive(Clone, Copy, Debug, Default)]
struct Fullness {
    outside_faults: f64,
    /// The same, but counting a narrowing that never ends.
    for_good: f64,
    /// Load or a fault leaves it fuller than is feasible for good.
    stays_full: bool,
    /// The same as `for_good`, but leaving out the times when a fault that ends has narrowed it further.
    lasting: f64,
    /// It is a link, and its `lasting` fullness is over [`FULL_LINK`].
    is_full_link: bool,
}

/// What one resource comes to.
struct Finding {
    fullness: Fullness,
    overload: Option<Span>,
    /// T(1) and T(1.5), by `[[fault]]`.
    times_s: BTreeMap<Option<usize>, [f64; 2]>,
}

impl Physics {
    /// Works it all out from the plan.
    pub fn new(plan: &Plan, cpu: CpuCosts) -> Physics {
        let demand = Demand::new(plan);
        let parties = |count: usize, process: fn(usize) -> Process| -> Vec<Party> {
            let indices = (0..count).into_par_iter().with_min_len(BATCH);
            indices.map(|index| Party::new(plan, &demand, process(index))).collect()
        };
        let desks = parties(plan.subscribers.len(), Process::Subscriber);
        let publishers = parties(plan.publishers.len(), Process::Publisher);
        let mut resources = Resource::all(plan, Side::Desks, &desks);
        resources.extend(Resource::all(plan, Side::Publishers, &publishers));
        let ways_differ = desks.iter().chain(&publishers).any(Party::loses_way_back);
        let scene = Scene { plan, cpu, demand, desks, publishers };
        let batch = if plan.subscribers.len() < 2 * BATCH { resources.len() } else { 1 };
        let findings: Vec<Finding> =
            resources.par_iter().with_min_len(batch).map(|resource| examine(&scene, resource, ways_differ)).collect();

        let mut times_s = BTreeMap::new();
        findings.iter().flat_map(|finding| &finding.times_s).for_each(|(&entry, &own)| raise(&mut times_s, entry, own));
        let times_s = |entry| times_s.get(&entry).copied().unwrap_or_default();
        let mut ends = BTreeMap::new();
        let impairing = plan.faults.iter().filter(|fault| plan.impairment_by(fault).is_some());
        ends.extend(impairing.map(|fault| (fault.entry, fault.span.until < FOREVER)));
        let bounds = |(entry, ends): (usize, bool)| {
            let [bound_s, padded_s] = if ends { times_s(Some(entry)) } else { [f64::INFINITY; 2] };
            let feasible = !ends || padded_s <= FEASIBLE_RECOVERY * seconds(plan.window);
            FaultBounds { entry, bound_s: bound_s.is_finite().then_some(bound_s), par_s: par_s(padded_s), feasible }
        };
        let faults: Vec<FaultBounds> = ends.into_iter().map(bounds).collect();

        let overloads = findings.iter().filter_map(|finding| finding.overload);
        let overload = overloads.reduce(|a, b| Span { from: a.from.min(b.from), until: a.until.max(b.until) });
        let fullness = findings.iter().map(|finding| finding.fullness.outside_faults);
        let (fullest, resource) = fullness.zip(&resources).max_by(|a, b| a.0.total_cmp(&b.0)).expect("there are desks");
        Physics {
            fullest,
            fullest_resource: resource.name(),
            feasible: fullest <= FEASIBLE_FULLNESS && faults.iter().all(|fault| fault.feasible),
            faults,
            overload: overload.map(|span| Overload { span, par_s: par_s(times_s(None)[1]) }),
            desks: path_ends(Side::Desks, &scene.desks, &resources, &findings),
            publishers: path_ends(Side::Publishers, &scene.publishers, &resources, &findings),
        }
    }

    /// Whether every fault is feasible, whatever the load outside them.
    pub fn faults_are_feasible(&self) -> bool {
        self.faults.iter().all(|fault| fault.feasible)
    }

    pub(crate) fn of_fault(&self, entry: usize) -> Option<&FaultBounds> {
        self.faults.iter().find(|fault| fault.entry == entry)
    }

    /// The greatest L/C outside faults between a publisher and a desk.
    pub(crate) fn fullest_between(&self, publisher: usize, desk: usize) -> f64 {
        self.between(publisher, desk).map(|fullness| fullness.outside_faults).fold(0.0, f64::max)
    }

    /// The same, counting links and cores that a fault narrows for good.
    pub(crate) fn fullest_for_good_between(&self, publisher: usize, desk: usize) -> f64 {
        self.between(publisher, desk).map(|fullness| fullness.for_good).fold(0.0, f64::max)
    }

    /// Whether that path is never fuller than is feasible, except in faults that end.
    pub(crate) fn has_room_between(&self, publisher: usize, desk: usize) -> bool {
        self.fullest_between(publisher, desk) <= FEASIBLE_FULLNESS && self.ends_with_room_between(publisher, desk)
    }

    /// Whether it has room once any overload is over.
    pub(crate) fn ends_with_room_between(&self, publisher: usize, desk: usize) -> bool {
        self.between(publisher, desk).all(|fullness| !fullness.stays_full)
    }

    /// Whether all of a desk's paths have room, counting what narrows them for good but not what passes.
    pub(crate) fn has_lasting_room(&self, desk: usize) -> bool {
        let mut resources = (0..self.publishers.len()).flat_map(|publisher| self.between(publisher, desk));
        resources.all(|fullness| fullness.lasting <= FEASIBLE_FULLNESS)
    }

    /// Whether the load leaves a process's port, and its rack's uplink, no room to catch up at the speed of the feeds.
    pub(crate) fn full_links(&self, process: Process) -> [bool; 2] {
        let end = match process {
            Process::Publisher(index) => self.publishers[index],
            Process::Subscriber(index) => self.desks[index],
        };
        [end.own.is_full_link, end.uplink.is_full_link]
    }

    fn between(&self, publisher: usize, desk: usize) -> impl Iterator<Item = Fullness> {
        let (from, to) = (self.publishers[publisher], self.desks[desk]);
        [from.own, to.own, from.uplink, to.uplink].into_iter().take(if from.rack == to.rack { 2 } else { 4 })
    }
}

fn examine(scene: &Scene, resource: &Resource, ways_differ: bool) -> Finding {
    let plan = scene.plan;
    let stretches = scene.stretches(resource, true);
    let fill = |stretch: &Stretch| stretch.load / stretch.capacity;
    let while_fed = stretches.iter().filter(|stretch| !stretch.throttled && stretch.from < plan.duration);
    let starved = stretches.last().is_some_and(|last| last.throttled && fill(last) > FEASIBLE_FULLNESS);
    let outside_faults = while_fed.map(fill).fold(0.0, f64::max);
    let narrowed_since = resource.narrowings.iter().filter(|it| it.span.until >= FOREVER).map(|it| it.span.from).min();
    let is_narrowed = |it: &&Stretch| it.throttled && narrowed_since.is_some_and(|since| it.from >= since);
    let for_good = stretches.iter().filter(is_narrowed).map(fill).fold(outside_faults, f64::max);
    let passing = resource.narrowings.iter().filter(|it| it.span.until < FOREVER && plan.impairment_by(it).is_some());
    let passing: Spans = passing.map(|fault| fault.span).collect();
    let lasting = stretches.iter().filter(|it| !passing.contains(it.from) && it.from < plan.duration).map(fill);
    let lasting = lasting.fold(0.0, f64::max);
    let is_over = |stretch: &Stretch| !stretch.throttled && fill(stretch) > FEASIBLE_FULLNESS;
    let overload = stretches.iter().position(is_over).zip(stretches.iter().rposition(is_over));
    let overload = overload
        .and_then(|(first, last)| Some(Span { from: stretches[first].from, until: stretches.get(last + 1)?.from }))
        .filter(|span| span.until < plan.duration);
    let fullness = Fullness {
        outside_faults,
        for_good,
        stays_full: starved || outside_faults > FEASIBLE_FULLNESS && overload.is_none(),
        lasting,
        is_full_link: resource.kind != Kind::Core && lasting > FULL_LINK,
    };

    let ending =
        |cause, fault: &Fault| Ending { at: fault.span.until, began: fault.span.from, cause, entry: Some(fault.entry) };
    let mut endings: Vec<Ending> = resource.narrowings.iter().map(|fault| ending(Cause::Narrowness, fault)).collect();
    for (side, fault) in scene.stoppages(resource) {
        endings.push(ending(if side == resource.side { Cause::Stoppage } else { Cause::FarStoppage }, fault));
    }
    endings.extend(overload.map(|span| Ending {
        at: span.until,
        began: span.from,
        cause: Cause::Narrowness,
        entry: None,
    }));
    // Whoever is behind a link or core that is too narrow for good never recovers, and must not make that everyone's par.
    endings.retain(|ending| ending.at < FOREVER && !starved);
    endings.sort_unstable();
    endings.dedup();

    let mut times_s = BTreeMap::new();
    if !endings.is_empty() {
        let lucky = ways_differ.then(|| scene.stretches(resource, false));
        let bounds = Backlog::new(lucky.as_ref().unwrap_or(&stretches), plan.window, 1.0).clearing_times(&endings);
        let padded = Backlog::new(&stretches, plan.window, OVERHEAD).clearing_times(&endings);
        bounds.into_iter().for_each(|(entry, time_s)| raise(&mut times_s, entry, [time_s, 0.0]));
        padded.into_iter().for_each(|(entry, time_s)| raise(&mut times_s, entry, [0.0, time_s]));
    }
    Finding { fullness, overload, times_s }
}

fn raise(times_s: &mut BTreeMap<Option<usize>, [f64; 2]>, entry: Option<usize>, to: [f64; 2]) {
    let times_s = times_s.entry(entry).or_default();
    *times_s = [times_s[0].max(to[0]), times_s[1].max(to[1])];
}

fn par_s(padded_s: f64) -> Option<f64> {
    padded_s.is_finite().then_some(1.3 * padded_s + 0.3)
}

fn path_ends(side: Side, parties: &[Party], resources: &[Resource], findings: &[Finding]) -> Vec<PathEnd> {
    let mut ends: Vec<PathEnd> =
        parties.iter().map(|party| PathEnd { rack: party.rack, ..PathEnd::default() }).collect();
    for (resource, finding) in resources.iter().zip(findings).filter(|(resource, _)| resource.side == side) {
        for &user in &resource.users {
            let fullness = if resource.kind == Kind::Uplink { &mut ends[user].uplink } else { &mut ends[user].own };
            fullness.outside_faults = fullness.outside_faults.max(finding.fullness.outside_faults);
            fullness.for_good = fullness.for_good.max(finding.fullness.for_good);
            fullness.lasting = fullness.lasting.max(finding.fullness.lasting);
            fullness.stays_full |= finding.fullness.stays_full;
            fullness.is_full_link |= finding.fullness.is_full_link;
        }
    }
    ends
}
