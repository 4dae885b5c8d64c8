//! The rule that one desk's trouble is not another's: each healthy desk's tail while others fail and catch up.

use std::collections::HashSet;

use lineside_workload::{Effect, Fault, Plan, Process, Target, seconds};

use super::score::Scores;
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

/// None if nobody is healthy while another is in trouble, or afterwards.
pub(super) fn judge(plan: &Plan, physics: &Physics, scores: &Scores) -> Option<Isolation> {
    let (paths, struck, mut isolation) = (Paths::new(plan), Struck::new(plan, physics), Isolation::default());
    let is_load_steady =
        plan.workload.feeds.iter().all(|feed| feed.profile.iter().all(|point| point.1 == feed.profile[0].1));
    let is_bus_steady =
        is_load_steady && (0..plan.publishers.len()).all(|index| is_path_steady(plan, Process::Publisher(index)));
    for desk in (0..plan.subscribers.len()).filter(|&desk| physics.has_lasting_room(desk)) {
        let mut score = scores.by_subscriber[desk].clone();
        score.merge(&scores.narrow[desk]);
        let [usual, during, after] =
            [Phase::Usual, Phase::Trouble, Phase::Aftermath].map(|phase| score.during(|period| period.phase == phase));
        if during.pairs() + after.pairs() == 0 {
            continue;
        }
        let process = Process::Subscriber(desk);
        let shares_full_link = struck.shares_full_link_with(plan, physics, process);
        let is_comparable = is_bus_steady && usual.pairs() >= FEWEST_USUAL_PAIRS && is_path_steady(plan, process);
        let usual_ms = usual.quantile_ms(if usual.pairs() >= FEWEST_PAIRS { 0.999 } else { 1.0 });
        let usual_ms = usual_ms.filter(|_| is_comparable && !shares_full_link);
        let path = paths.worst_of(process);
        let tails = [during, after].into_iter().filter(|pairs| pairs.pairs() > 0).map(|pairs| {
            let usual_ms = usual_ms.filter(|_| pairs.pairs() >= FEWEST_PAIRS);
            let allowed_ms = usual_ms.map_or(SHARED_MS + seconds(path.round_trip + path.outage) * 1e3, |usual_ms| {
                (TIMES_USUAL * usual_ms).max(usual_ms + ABOVE_USUAL_MS)
            });
            let name = plan.name_of(process).to_owned();
            Disturbance { name, p999_ms: pairs.quantile_ms(0.999), usual_ms, allowed_ms }
        });
        let tails: Vec<Disturbance> = tails.collect();
        *match tails.iter().any(|tail| tail.usual_ms.is_some()) {
            true => &mut isolation.desks_apart,
            false if shares_full_link => &mut isolation.desks_sharing,
            false => &mut isolation.desks_with_no_usual,
        } += 1;
        isolation.desks_over += usize::from(tails.iter().any(|tail| tail.share_of_allowed() > 1.0));
        let so_far = isolation.worst.take().into_iter();
        isolation.worst = so_far.chain(tails).max_by(|a, b| a.share_of_allowed().total_cmp(&b.share_of_allowed()));
    }
    isolation.worst.is_some().then_some(isolation)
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
