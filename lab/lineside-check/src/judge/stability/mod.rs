//! Whether a bus is stable: it gets over each fault in a time set by physics, and leaves healthy desks alone.

mod collapse;
mod normal;
mod offer;
mod spells;
mod terms;

use lineside_workload::{Nanos, Plan, nanos, seconds};

use self::spells::Recoveries;
use self::terms::Terms;
pub use self::terms::{Hold, verdict_time_s};
use super::audit::Audit;
use super::score::OVERFULL;
use super::world::World;
use crate::path::Path;
use crate::physics::{FEASIBLE_FULLNESS, Physics};
use crate::record::Run;
use crate::report::{FaultReport, Instability, Latency, Report, Rule, Stability};

/// A healthy desk's greatest p99.9, before what its path adds.
const HEALTHY_TAIL_MS: f64 = 100.0;
/// And its longest freeze.
const HEALTHY_FREEZE_MS: f64 = 250.0;

/// `report` has everything else about the run.
pub(super) fn judge(
    world: &World,
    physics: &Physics,
    audits: &[Audit],
    run: &Run,
    report: &Report,
    hold: Hold,
) -> Stability {
    let (plan, terms) = (world.plan, Terms::new(world.plan, physics, hold));
    let faults = terms.pars.len();
    if world.ended < plan.duration {
        return Stability {
            unjudged: vec!["anything, since the run was stopped".to_owned()],
            faults,
            ..Stability::default()
        };
    }

    let mut unjudged = beyond_judging(&terms, report);
    let recoveries = Recoveries::new(&terms, world, audits);
    let slowest = |bound_ms, figure| slowest_healthy(&terms, report, FEASIBLE_FULLNESS, bound_ms, figure);
    let findings = [
        (Rule::NothingSavableLost, recoveries.needless_loss(&terms)),
        (Rule::CurrentInTime, recoveries.lateness(&terms)),
        (Rule::BackToNormal, normal::judge(&terms, world, audits, run, &mut unjudged)),
        (Rule::NoCollapse, collapse::judge(&terms, world, audits)),
        (Rule::HealthyTail, slowest(HEALTHY_TAIL_MS, |latency| latency.p999_ms)),
        (Rule::HealthyFreeze, slowest(HEALTHY_FREEZE_MS, |latency| latency.freeze_ms)),
    ];
    Stability {
        failures: findings
            .into_iter()
            .filter_map(|(rule, detail)| Some(Instability { rule, detail: detail? }))
            .collect(),
        unjudged,
        faults,
        faults_within_par: report.faults.iter().filter(|fault| is_within_par(&terms, &recoveries, fault)).count(),
    }
}

/// A fault that runs into another on the same path is not blamed for that one's time, if both are over within par.
fn is_within_par(terms: &Terms, recoveries: &Recoveries, fault: &FaultReport) -> bool {
    let Some(&par) = terms.pars.get(&fault.entry) else { return false };
    let ended_s = fault.during_s.last().map_or(0.0, |during| during[1]);
    let is_quick = |catch_up_s| nanos(catch_up_s) <= par && nanos(ended_s + catch_up_s) <= terms.plan.duration;
    fault.catch_up_s.is_some_and(is_quick) || !recoveries.over_par.contains(&fault.entry)
}

/// The worst loss of what there was the time and the room to fetch, if there was any. Every run is held to this.
pub(super) fn needless_loss(world: &World, physics: &Physics, audits: &[Audit]) -> Option<String> {
    let terms =
        audits.iter().any(|audit| !audit.losses.is_empty()).then(|| Terms::new(world.plan, physics, Hold::Small))?;
    Recoveries::new(&terms, world, audits).needless_loss(&terms)
}

/// The healthy desk that froze for longest, if any did whose path could carry its load. Every run is held to this.
pub(super) fn frozen(plan: &Plan, physics: &Physics, report: &Report) -> Option<String> {
    let terms = Terms::new(plan, physics, Hold::Default);
    slowest_healthy(&terms, report, OVERFULL, HEALTHY_FREEZE_MS, |latency| latency.freeze_ms)
}

/// The desk that is furthest over a bound on its healthy pairs, if any is, among those with paths no fuller than that.
fn slowest_healthy(
    terms: &Terms,
    report: &Report,
    fullest: f64,
    bound_ms: f64,
    figure: fn(&Latency) -> Option<f64>,
) -> Option<String> {
    let desks = report.processes.iter().filter_map(|process| process.latency.as_ref()).enumerate();
    let over = desks.filter(|&(desk, _)| !is_fuller(terms, desk, fullest)).filter_map(|(desk, latency)| {
        let Path { round_trip, queues, outage } = terms.paths[desk];
        let allowed_ms = bound_ms + seconds(round_trip + queues + outage) * 1e3;
        let found_ms = figure(latency).or((latency.healthy_lost > 0).then_some(f64::INFINITY))?;
        (found_ms > allowed_ms).then_some((&latency.name, found_ms, allowed_ms))
    });
    let over: Vec<_> = over.collect();
    let (name, found_ms, allowed_ms) = over.iter().max_by(|a, b| (a.1 - a.2).total_cmp(&(b.1 - b.2)))?;
    Some(format!("{} desks were over; {name} had {found_ms:.1} ms, and was allowed {allowed_ms:.1}", over.len()))
}

fn is_fuller(terms: &Terms, desk: usize, than: f64) -> bool {
    (0..terms.plan.publishers.len()).any(|publisher| terms.physics.fullest_between(publisher, desk) > than)
}

/// What the workload itself keeps from being judged.
fn beyond_judging(terms: &Terms, report: &Report) -> Vec<String> {
    let (plan, physics, mut notes) = (terms.plan, terms.physics, Vec::new());
    let needed: Nanos = terms.verdict_time();
    if needed > plan.duration {
        notes.push(format!(
            "what is due after the feeds stop; they should run for {:.1} s",
            (seconds(needed) * 10.0).ceil() / 10.0
        ));
    }
    let is_cramped =
        |&desk: &usize| (0..plan.publishers.len()).any(|publisher| !physics.has_room_between(publisher, desk));
    let cramped = (0..plan.subscribers.len()).filter(is_cramped).count();
    if cramped > 0 {
        notes
            .push(format!("losses and delays on paths more than {FEASIBLE_FULLNESS} full, which {cramped} desks have"));
    }
    let infeasible =
        report.faults.iter().filter(|fault| physics.of_fault(fault.entry).is_some_and(|bounds| !bounds.feasible));
    notes.extend(infeasible.map(|fault| format!("getting over the {}, which is not feasible", fault.what)));
    notes
}
