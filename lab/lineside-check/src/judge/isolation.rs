//! The rule that one desk's trouble is not another's: each healthy desk's tail while others fail and catch up.

use std::collections::{HashMap, HashSet};

use lineside_workload::{Effect, Fault, Plan, Process, Target, seconds};

use super::score::Scores;
use crate::histogram::Histogram;
use crate::path::Paths;
use crate::periods::Phase;
use crate::physics::Physics;
use crate::report::{Disturbance, Isolation};

/// A desk that shares no full link may have a p99.9 of this many times its usual one.
const TIMES_USUAL: f64 = 2.0;
/// Or of this much more.
const ABOVE_USUAL_MS: f64 = 2.0;
/// Any other may have this, and what its path adds.
const SHARED_MS: f64 = 250.0;
/// With fewer, a p99.9 rests on under ten pairs, and two of them cannot be compared.
const FEWEST_PAIRS: u64 = 10_000;
/// The slowest of so many is above the p99.9 nineteen times in twenty, so it can stand for the usual one.
const FEWEST_USUAL_PAIRS: u64 = 3_000;
/// With fewer, one repair that is slow by chance can hold up a thousandth of them.
const MANY_PAIRS: u64 = 200_000;

/// The healthy and narrow pairs of a desk, or of several.
#[derive(Default)]
struct Tails {
    usual: Histogram,
    /// During the others' trouble, and after it.
    judged: [Histogram; 2],
}

struct Desk {
    process: Process,
    /// Its group and rack.
    neighbourhood: (usize, usize),
    shares_full_link: bool,
    is_held_to_usual: bool,
    tails: Tails,
}

/// None if nobody is healthy while another is in trouble, or afterwards.
pub(super) fn judge(plan: &Plan, physics: &Physics, scores: &Scores) -> Option<Isolation> {
    let (desks, paths, mut isolation) = (desks(plan, physics, scores), Paths::new(plan), Isolation::default());
    let mut neighbourhoods: HashMap<(usize, usize), Tails> = HashMap::new();
    for desk in desks.iter().filter(|desk| desk.is_held_to_usual) {
        let all = neighbourhoods.entry(desk.neighbourhood).or_default();
        all.usual.merge(&desk.tails.usual);
        all.judged.iter_mut().zip(&desk.tails.judged).for_each(|(all, own)| all.merge(own));
    }
    for desk in &desks {
        let path = paths.worst_of(desk.process);
        let judged = desk.tails.judged.iter().enumerate().filter(|(_, pairs)| pairs.pairs() > 0);
        let disturbances = Vec::from_iter(judged.map(|(phase, pairs)| {
            let usual_ms = desk.tails.usual_ms().filter(|_| desk.is_held_to_usual && pairs.pairs() >= FEWEST_PAIRS);
            let allowed_ms = match usual_ms {
                None => SHARED_MS + seconds(path.round_trip + path.outage) * 1e3,
                Some(usual_ms) if pairs.pairs() >= MANY_PAIRS => bound_ms(usual_ms),
                Some(usual_ms) => bound_ms(usual_ms).max(neighbourhoods[&desk.neighbourhood].by_chance_ms(phase)),
            };
            let name = plan.name_of(desk.process).to_owned();
            Disturbance { name, p999_ms: pairs.quantile_ms(0.999), usual_ms, allowed_ms }
        }));
        *match disturbances.iter().any(|it| it.usual_ms.is_some()) {
            true => &mut isolation.desks_apart,
            false if desk.shares_full_link => &mut isolation.desks_sharing,
            false => &mut isolation.desks_with_no_usual,
        } += 1;
        isolation.desks_over += usize::from(disturbances.iter().any(|it| it.share_of_allowed() > 1.0));
        let all = isolation.worst.take().into_iter().chain(disturbances);
        isolation.worst = all.max_by(|a, b| a.share_of_allowed().total_cmp(&b.share_of_allowed()));
    }
    isolation.worst.is_some().then_some(isolation)
}

/// Those that have room, and anything to be judged by.
fn desks(plan: &Plan, physics: &Physics, scores: &Scores) -> Vec<Desk> {
    let struck = Struck::new(plan, physics);
    let is_load_steady =
        plan.workload.feeds.iter().all(|feed| feed.profile.iter().all(|point| point.1 == feed.profile[0].1));
    let is_bus_steady =
        is_load_steady && (0..plan.publishers.len()).all(|index| is_path_steady(plan, Process::Publisher(index)));
    let desk = |index: usize| {
        let (process, mut score) = (Process::Subscriber(index), scores.by_subscriber[index].clone());
        score.merge(&scores.narrow[index]);
        let [usual, during, after] =
            [Phase::Usual, Phase::Trouble, Phase::Aftermath].map(|phase| score.during(|period| period.phase == phase));
        (during.pairs() + after.pairs() > 0).then(|| {
            let shares_full_link = struck.shares_full_link_with(plan, physics, process);
            let has_usual = is_bus_steady && usual.pairs() >= FEWEST_USUAL_PAIRS && is_path_steady(plan, process);
            Desk {
                process,
                neighbourhood: (plan.subscribers[index].group, plan.hosts[plan.host_of(process)].rack),
                shares_full_link,
                is_held_to_usual: has_usual && !shares_full_link,
                tails: Tails { usual, judged: [during, after] },
            }
        })
    };
    (0..plan.subscribers.len()).filter(|&index| physics.has_lasting_room(index)).filter_map(desk).collect()
}

fn bound_ms(usual_ms: f64) -> f64 {
    (TIMES_USUAL * usual_ms).max(usual_ms + ABOVE_USUAL_MS)
}

impl Tails {
    fn usual_ms(&self) -> Option<f64> {
        self.usual.quantile_ms(if self.usual.pairs() >= FEWEST_PAIRS { 0.999 } else { 1.0 })
    }

    /// The tail that one of these desks may have by chance: their slowest usual pair, unless together they are over.
    fn by_chance_ms(&self, phase: usize) -> f64 {
        let tails = self.judged[phase].quantile_ms(0.999).zip(self.usual_ms());
        let are_within = tails.is_some_and(|(found_ms, usual_ms)| found_ms <= bound_ms(usual_ms));
        self.usual.quantile_ms(1.0).filter(|_| are_within).unwrap_or(0.0)
    }
}

/// Whether no fault too light to impair, such as a longer route, begins or ends on a process's links while the feeds run.
fn is_path_steady(plan: &Plan, process: Process) -> bool {
    let is_light = |fault: &&Fault| matches!(fault.effect, Effect::Link(_)) && plan.impairment_by(fault).is_none();
    plan.faults_of(process).filter(is_light).all(|fault| fault.span.from <= 0 && fault.span.until >= plan.duration)
}

/// Whether catching up may fill a process's port, and its rack's uplink. It may any that is narrow throughout, either way.
fn full_links(plan: &Plan, physics: &Physics, process: Process) -> [bool; 2] {
    let mut are_full = physics.full_links(process);
    for fault in plan.faults_of(process).filter(|fault| fault.narrows_throughout()) {
        are_full[usize::from(matches!(fault.target, Target::Rack(_)))] = true;
    }
    are_full
}

/// Where those are who fail, or who sit behind a link too narrow for them.
#[derive(Default)]
struct Struck {
    hosts: HashSet<usize>,
    racks: HashSet<usize>,
    has_publisher: bool,
    /// Whatever anybody is sent again passes the publishers' links.
    is_any_publisher_link_full: bool,
}

impl Struck {
    fn new(plan: &Plan, physics: &Physics) -> Struck {
        let mut struck = Struck::default();
        for process in plan.processes() {
            let fails =
                plan.faults_of(process).any(|fault| !fault.narrows_throughout() && plan.impairment_by(fault).is_some());
            match process {
                Process::Publisher(_) => {
                    struck.has_publisher |= fails;
                    struck.is_any_publisher_link_full |= full_links(plan, physics, process).contains(&true);
                }
                Process::Subscriber(desk) if fails || !physics.has_lasting_room(desk) => {
                    struck.hosts.insert(plan.host_of(process));
                    struck.racks.insert(plan.hosts[plan.host_of(process)].rack);
                }
                Process::Subscriber(_) => {}
            }
        }
        struck
    }

    fn shares_full_link_with(&self, plan: &Plan, physics: &Physics, desk: Process) -> bool {
        let (host, [is_port_full, is_uplink_full]) = (plan.host_of(desk), full_links(plan, physics, desk));
        self.is_any_publisher_link_full
            || is_port_full && (self.has_publisher || self.hosts.contains(&host))
            || is_uplink_full && (self.has_publisher || self.racks.contains(&plan.hosts[host].rack))
    }
}
