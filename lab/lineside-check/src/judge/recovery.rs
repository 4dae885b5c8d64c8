//! What each impairing fault cost its targets, and how soon they were current again.

use std::collections::BTreeMap;

use lineside_workload::{Effect, FOREVER, FaultEntry, Link, MARGIN, Nanos, Plan, Process, Span, Spans, seconds};

use super::audit::Audit;
use super::world::World;
use crate::desk::CURRENT;
use crate::physics::Physics;
use crate::report::FaultReport;

/// What one `[[fault]]` does to one process.
#[derive(Clone, Default)]
struct Strikes {
    impaired: Spans,
    ends: Vec<Nanos>,
}

#[derive(Default)]
struct Toll {
    lost: u64,
    lost_from_survivors: u64,
    lost_after_end: u64,
    catch_up: Nanos,
}

pub(super) fn fault_reports(world: &World, physics: &Physics, audits: &[Audit]) -> Vec<FaultReport> {
    let plan = world.plan;
    let mut entries: BTreeMap<usize, (Effect, Spans, Toll)> = BTreeMap::new();
    for fault in plan.faults.iter().filter(|fault| plan.impairment_by(fault).is_some()) {
        let (_, active, _) = entries.entry(fault.entry).or_insert((fault.effect, Spans::default(), Toll::default()));
        active.insert(Span { from: fault.span.from, until: fault.span.until.max(fault.span.from + 1) });
    }
    if entries.is_empty() {
        return Vec::new();
    }

    let theirs: Vec<_> = (0..plan.publishers.len()).map(|index| strikes(plan, Process::Publisher(index))).collect();
    for audit in audits {
        let process = Process::Subscriber(audit.record.subscriber);
        let (own, own_impairment, behind) = (strikes(plan, process), plan.impairment(process), behind(audit));
        for (entry, (_, _, toll)) in &mut entries {
            let own = own.get(entry);
            for lost in &audit.losses {
                let both = || own.into_iter().chain(theirs[lost.publisher].get(entry));
                for span in both().flat_map(|strikes| strikes.impaired.iter()).collect::<Spans>().iter() {
                    let count = lost.count_in(span);
                    let ends = both().flat_map(|strikes| &strikes.ends).filter(|&&end| span.contains(end));
                    toll.lost += count;
                    toll.lost_from_survivors += if lost.orphaned { 0 } else { count };
                    toll.lost_after_end += ends.max().map_or(0, |&from| lost.count_in(Span { from, ..span }));
                }
            }
            // The other end's own troubles are not this fault's.
            for &end in own.iter().flat_map(|strikes| &strikes.ends) {
                let counts = |publisher: usize| {
                    theirs[publisher].contains_key(entry) || !world.impaired[publisher].contains(end)
                };
                let behind = (0..behind.len())
                    .filter(|&publisher| counts(publisher))
                    .flat_map(|publisher| behind[publisher].iter());
                toll.catch_up = toll.catch_up.max(catch_up(&behind.collect(), end));
            }
            for (theirs, behind) in theirs.iter().zip(&behind) {
                let ends = theirs.get(entry).into_iter().flat_map(|strikes| &strikes.ends);
                for &end in ends.filter(|&&end| !own_impairment.contains(end)) {
                    toll.catch_up = toll.catch_up.max(catch_up(behind, end));
                }
            }
        }
    }

    let report = |(entry, (effect, active, toll)): (usize, (Effect, Spans, Toll))| {
        let recovered =
            toll.catch_up < plan.end && active.iter().all(|span| span.from > world.ended || span.until < plan.end);
        FaultReport {
            entry,
            what: plan.workload.faults.get(entry).map_or(effect.kind().to_owned(), |stated| describe(stated, effect)),
            during_s: active.iter().map(|span| [span.from, span.until.min(plan.end)].map(seconds)).collect(),
            impaired_lost: toll.lost,
            lost_from_survivors: toll.lost_from_survivors,
            lost_after_end: toll.lost_after_end,
            catch_up_s: recovered.then(|| seconds(toll.catch_up)),
            bound_s: physics.of_fault(entry).and_then(|bounds| bounds.bound_s),
            par_s: physics.of_fault(entry).and_then(|bounds| bounds.par_s),
        }
    };
    entries.into_iter().map(report).collect()
}

fn strikes(plan: &Plan, process: Process) -> BTreeMap<usize, Strikes> {
    let mut by_entry: BTreeMap<usize, Strikes> = BTreeMap::new();
    for (fault, impaired) in plan.faults_of(process).filter_map(|fault| Some((fault, plan.impairment_by(fault)?))) {
        let strikes = by_entry.entry(fault.entry).or_default();
        strikes.impaired.insert(impaired);
        strikes.ends.push(fault.span.until);
    }
    by_entry
}

/// By publisher: when the subscriber was waiting for something that came late, or never.
pub(super) fn behind(audit: &Audit) -> Vec<Spans> {
    let mut behind = audit.record.timing.behind.clone();
    for lost in audit.losses.iter().filter(|lost| lost.given_up - lost.scheduled.from > CURRENT) {
        behind[lost.publisher].insert(Span { from: lost.scheduled.from, until: lost.given_up });
    }
    behind
}

/// How long after a fault's end the waiting that it began went on.
pub(super) fn catch_up(behind: &Spans, end: Nanos) -> Nanos {
    // A restarted process is owed nothing for the first moments, so its waiting may begin a little after.
    let waits = behind.iter().take_while(|wait| wait.from <= end + MARGIN);
    waits.last().map_or(0, |wait| if wait.until >= FOREVER { FOREVER } else { (wait.until - end).max(0) })
}

fn describe(stated: &FaultEntry, effect: Effect) -> String {
    let what = match effect {
        Effect::Link(Link { policer: Some(policer), .. }) => format!("{} Gbit/s policer", policer.gbit),
        Effect::Link(Link { other_traffic: Some(other), .. }) => format!("{} Gbit/s of other traffic", other.gbit),
        Effect::Link(link) => match link.gbit {
            Some(gbit) => format!("{gbit} Gbit/s link"),
            None if link.loss == 1.0 => "cut".to_owned(),
            None if link.drops_multicast => "no multicast".to_owned(),
            None if link.mtu.is_some() => "small MTU".to_owned(),
            None => format!("{:.0}% loss", link.loss * 100.0),
        },
        other => other.kind().to_owned(),
    };
    match stated.pick.as_ref().map(|pick| (pick.start(), pick.end())) {
        None => format!("{what} at {}", stated.on),
        Some((first, last)) if first == last => format!("{what} at {} {first}", stated.on),
        Some((first, last)) => format!("{what} at {} {first}-{last}", stated.on),
    }
}
