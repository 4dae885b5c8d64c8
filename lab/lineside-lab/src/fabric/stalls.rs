//! Tells the stalls of the machines and their network from those of the bus.
//!
//! No bus can deliver a message while its path stands still. What the bus answers for is how much longer than that
//! its slowest message took, and how it did on the paths that never stalled.

use lineside_check::{Run, SubscriberRecord};
use lineside_fabric::{Layout, Role, Stall};
use lineside_workload::{Nanos, Plan, seconds};
use serde_json::json;

use super::share::Share;
use super::spread::Spread;

pub fn note_stalls(run: &mut Run, plan: &Plan, layout: &Layout, shares: &[Share]) {
    // For each desks' machine, the longest stall on its paths and its slowest delivery.
    let outcome = |share: &Share| {
        let slowest = share.run.subscribers.iter().map(SubscriberRecord::slowest_healthy).max();
        (longest_on_paths(plan, layout, shares, share.index), slowest.unwrap_or(0))
    };
    let outcomes: Vec<_> = shares.iter().filter(|it| layout.role_of(it.index) == Role::Desks).map(outcome).collect();
    let spared = || outcomes.iter().filter(|(stall, _)| stall.is_none()).map(|&(_, slowest)| ms(slowest));
    let hit = || outcomes.iter().filter_map(|&(stall, slowest)| Some((stall?, slowest)));

    if spared().count() > 0 {
        run.notes.push(format!(
            "{} desks' machines had no stall of {:.0} ms on any path, and (median/most) a slowest delivery of {} ms",
            spared().count(),
            ms(Stall::SHORTEST),
            Spread::of(spared()),
        ));
    }
    if hit().count() > 0 {
        run.notes.push(format!(
            "{} desks' machines had (median/most) a longest stall of {} ms on some path, real faults included, and \
             a slowest delivery {} ms longer than that",
            hit().count(),
            Spread::of(hit().map(|(stall, _)| ms(stall))),
            Spread::of(hit().map(|(stall, slowest)| ms((slowest - stall).max(0)))),
        ));
    }
    let describe = |(at, stall): (usize, &Stall)| json!({ "machine": at, "trunk": stall.trunk, "at_s": seconds(stall.from), "ms": ms(stall.length) });
    run.extra.insert("stalls".to_owned(), while_feeding(plan, shares).map(describe).collect());
}

/// The longest stall between a desks' machine and any publisher. For other machines, that of their own trunks.
pub fn longest_on_paths(plan: &Plan, layout: &Layout, shares: &[Share], machine: usize) -> Option<Nanos> {
    let trunks = if layout.role_of(machine) == Role::Desks { layout.trunks_to(machine) } else { Vec::new() };
    let is_on_a_path = |&(at, stall): &(usize, &Stall)| match stall.trunk {
        _ if trunks.is_empty() => at == machine,
        Some(from) => trunks.contains(&[from, at]),
        None => trunks.as_flattened().contains(&at),
    };
    while_feeding(plan, shares).filter(is_on_a_path).map(|(_, stall)| stall.length).max()
}

/// The stalls while the feeds ran, each with the machine that saw it.
fn while_feeding<'a>(plan: &Plan, shares: &'a [Share]) -> impl Iterator<Item = (usize, &'a Stall)> {
    let all = shares.iter().flat_map(|share| share.switch.stalls.iter().map(|stall| (share.index, stall)));
    all.filter(|(_, stall)| stall.from < plan.duration && stall.from + stall.length > 0)
}

fn ms(time: Nanos) -> f64 {
    seconds(time) * 1e3
}
