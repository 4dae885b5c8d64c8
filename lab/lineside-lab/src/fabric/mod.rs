//! A workload on the UDP fabric, either all on this machine or as one share of many.

mod load;
pub mod machines;
pub mod merge;
mod share;
mod spread;
mod stalls;
pub mod time_table;

use std::collections::BTreeMap;
use std::net::{Ipv4Addr, SocketAddrV4};
use std::ops::ControlFlow;
use std::path::Path;
use std::sync::Arc;
use std::thread;
use std::time::Instant;

use lineside_check::Run;
use lineside_fabric::{Layout, Statistics, Switch};
use lineside_workload::{Effect, Plan, Target, seconds};
use serde_json::json;

use crate::real::{Attachment, Crew, RunClock, Setup, View, records};

/// On one machine there is a switch for this many CPUs.
const CPUS_A_SWITCH: usize = 4;

/// Runs all of the plan on this machine's loopback addresses. `watch` is called a few times a second.
pub fn run(plan: &Arc<Plan>, watch: &mut dyn FnMut(&View)) -> anyhow::Result<Run> {
    let began = Instant::now();
    let cpus = thread::available_parallelism()?.get();
    let count = cpus.div_ceil(CPUS_A_SWITCH).min(plan.racks);
    let anywhere = SocketAddrV4::new(Ipv4Addr::LOCALHOST, 0);
    let switches = (0..count).map(|_| Switch::bind(anywhere)).collect::<Result<Vec<_>, _>>()?;
    let addresses = switches.iter().map(Switch::address).collect::<Result<Vec<_>, _>>()?;
    let layout = Arc::new(Layout::together(plan, &addresses));

    let directory = records::scratch_directory()?;
    let homes = (0..plan.hosts.len()).filter_map(|host| Some((host, addresses[layout.home_of(host)?])));
    let crew = hire(plan, homes.collect(), directory.path(), Vec::new())?;
    let clock = RunClock::starting_soon();
    let start = |(index, switch): (usize, Switch)| switch.start(plan, &layout, index, clock.origin_ns);
    let switches = switches.into_iter().enumerate().map(start).collect::<Result<Vec<_>, _>>()?;
    let mut run = crew.run(clock, &mut |view| {
        watch(view);
        let is_over = view.now > plan.duration && records::all_settled(plan, directory.path())?;
        Ok(if is_over { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
    })?;
    let mut statistics = Statistics::default();
    switches.into_iter().for_each(|switch| statistics.add(&switch.stop()));

    run.network = "UDP fabric, one machine".to_owned();
    run.wall_s = began.elapsed().as_secs_f64();
    run.notes.push(format!("{} processes and {count} switch threads on {cpus} CPUs", plan.processes().count()));
    run.caveats.extend(caveats(plan, &layout, &[]));
    account_for(&mut run, plan, statistics);
    Ok(run)
}

/// Starts the workers of these hosts, each to attach to its switch.
fn hire(
    plan: &Arc<Plan>,
    switches: BTreeMap<usize, SocketAddrV4>,
    directory: &Path,
    left_to_others: Vec<usize>,
) -> anyhow::Result<Crew> {
    let setup = Setup {
        hosts: switches.keys().copied().collect(),
        attachment: Attachment::Fabric { switches },
        directory: directory.to_owned(),
        left_to_others,
        namespace_of: Box::new(|_| None),
        environment: Vec::new(),
        extension: 0,
    };
    Crew::hire(plan.clone(), setup)
}

/// Adds what the switches counted, and what they themselves lost, delayed and cost.
fn account_for(run: &mut Run, plan: &Plan, statistics: Statistics) {
    let [p50, p99, p999, most] = [0.5, 0.99, 0.999, 1.0].map(|fraction| statistics.delay_ms(fraction));
    let Statistics { packets_in, packets_out, dropped_by_faults, dropped_by_fabric, cpu_s, .. } = statistics;
    let bus_cpu_s: f64 = run.usage.iter().map(|usage| usage.cpu_s).sum();
    run.notes.push(format!(
        "the fabric made {packets_out} copies of {packets_in} packets, dropped {dropped_by_faults} as the workload \
         asks and lost {dropped_by_fabric} more itself"
    ));
    run.notes.push(format!(
        "the fabric's own delay, which is part of every latency: p50 {p50:.2}, p99 {p99:.2}, p99.9 {p999:.2}, \
         greatest {most:.1} ms"
    ));
    run.notes.push(format!(
        "the switches used {:.1} cores, and the publishers and desks {:.1}",
        cpu_s / seconds(plan.duration),
        bus_cpu_s / seconds(plan.duration),
    ));
    let figures = json!({
        "packets_in": packets_in, "packets_out": packets_out,
        "dropped_by_faults": dropped_by_faults, "dropped_by_fabric": dropped_by_fabric,
        "delay_p50_ms": p50, "delay_p99_ms": p99, "delay_p999_ms": p999, "delay_max_ms": most,
        "cpu_s": cpu_s, "bus_cpu_s": bus_cpu_s,
        "trunk_bytes": statistics.trunk_bytes_out, "trunk_bundles": statistics.trunk_bundles_out,
        "bundles_detoured": statistics.bundles_detoured,
    });
    run.extra.insert("fabric".to_owned(), figures);
    run.flooded_groups = Some(statistics.flooded_groups.len() as u64);
    run.naks_per_shared_loss = statistics.naks_per_shared_loss;
    run.traffic = statistics.traffic;
}

/// What the file asks for and the fabric does not do.
fn caveats(plan: &Plan, layout: &Layout, real_faults: &[usize]) -> Vec<String> {
    let is_split = |rack: usize| {
        let mut homes =
            (0..plan.hosts.len()).filter(|&host| plan.hosts[host].rack == rack).map(|host| layout.home_of(host));
        homes.next().is_some_and(|first| homes.any(|home| home != first))
    };
    let faults = || plan.faults.iter().filter(|fault| !real_faults.contains(&fault.entry));
    let slows_a_split_rack = faults().any(|fault| match (fault.target, fault.effect) {
        (Target::Rack(rack), Effect::Link(link)) => link.gbit.is_some() && is_split(rack),
        _ => false,
    });
    let mut caveats =
        vec!["[network]: the speed, buffers, delay and jitter of a link without a fault are the fabric's own"];
    if (0..plan.racks).any(is_split) {
        caveats.push("max_groups: a rack on several machines has a whole table on each");
    }
    if faults().any(|fault| fault.rules_out_multicast()) {
        caveats.push("drops: publishers have no known ports here, so a desk that never hears them never finds them");
    }
    if slows_a_split_rack {
        caveats.push("gbit: a rack on several machines has an uplink of that speed on each");
    }
    if faults().any(|fault| matches!(fault.effect, Effect::Clock { .. })) {
        caveats.push("clock: the machine's wall clock is left alone");
    }
    if plan.network.classes > 1 || faults().any(|fault| fault.effect == Effect::Forget) {
        caveats.push("classes, forget: the fabric's switches have one queue, and forget nothing");
    }
    if plan.has_retirements() {
        caveats.push("retire_every: no topic is retired");
    }
    if plan.has_state() {
        caveats.push("keys: messages are published and checked as plain ones, and no state is kept");
    }
    caveats.into_iter().map(str::to_owned).collect()
}
