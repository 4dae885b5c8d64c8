//! A workload on the kernel's own multicast: a namespace for each host and a snooping bridge for each rack.

mod link_faults;
mod operator;

use std::collections::{BTreeMap, BTreeSet};
use std::ops::ControlFlow;
use std::sync::{Arc, mpsc};
use std::thread;
use std::time::Instant;

use lineside_check::{Flow, HostTraffic, Run};
use lineside_testnet::{HostPlan, Link, Namespace, Network};
use lineside_workload::{Effect, MARGIN, Nanos, Plan, Process, START, seconds};

use self::link_faults::{LinkFaults, is_delay_made};
use crate::real::resources::CPU_WAIT_COUNTER;
use crate::real::{Attachment, Crew, RunClock, Setup, View, records};

/// What a frame takes on a wire beyond what a port counts: preamble, checksum and gap.
const FRAMING_BYTES: u64 = 24;

/// Handing a packet to another CPU takes an interrupt, which costs about as much as this many copies.
const COPIES_FOR_AN_INTERRUPT: usize = 4;

/// Builds the network, runs the plan on it and takes it down. `watch` is called a few times a second.
///
/// Also returns the plan to judge the run by, in which each fault of a link lasts until it was really lifted.
pub fn run(
    plan: &Arc<Plan>,
    operator: Option<&str>,
    extension: Nanos,
    watch: &mut dyn FnMut(&View),
) -> anyhow::Result<(Plan, Run)> {
    lineside_testnet::become_root_in_user_namespace()?;
    let began = Instant::now();
    let is_desk = |index: usize| index >= plan.publishers.len();
    let hosts = plan.hosts.iter().enumerate().map(|(index, host)| HostPlan { rack: host.rack, leaf: is_desk(index) });
    let hosts = hosts.chain(operator.map(|_| HostPlan { rack: plan.hosts[0].rack, leaf: true }));
    let network = Network::build(&lineside_testnet::Plan { hosts: hosts.collect(), mtu: plan.network.mtu as u32 })?;
    let second = (plan.network.lans > 1).then(|| network.second_lan()).transpose()?;
    let lans = || [&network].into_iter().chain(&second);
    let switching = match has_full_racks(plan).then(|| lans().try_for_each(Network::spread_racks_over_cpus)) {
        Some(Ok(())) => "each rack's packets are copied on CPUs of its own",
        Some(Err(_)) => "senders pay for every copy of their packets, since only real root may hand that to other CPUs",
        None => "senders pay for every copy of their packets, since racks have few desks",
    };
    let mut link_faults = Vec::from_iter(lans().enumerate().map(|(lan, network)| LinkFaults::new(plan, lan, network)));
    link_faults.iter_mut().try_for_each(|faults| faults.apply(START))?;

    let directory = records::scratch_directory()?;
    let namespaces: Vec<Namespace> = (0..plan.hosts.len()).map(|index| Namespace::clone(network.host(index))).collect();
    let setup = Setup {
        hosts: (0..plan.hosts.len()).collect(),
        attachment: Attachment::Multicast,
        directory: directory.path().to_owned(),
        left_to_others: Vec::new(),
        namespace_of: Box::new(move |host| Some(namespaces[host].clone())),
        environment: Vec::new(),
        extension,
    };
    let crew = Crew::hire(plan.clone(), setup)?;
    let clock = RunClock::starting_soon();
    let operator = operator.map(|command| operator::start(command, plan, &network)).transpose()?;
    let (mut run, changed_at) = thread::scope(|scope| {
        // Changing a link takes a process start, which must not make a signal late.
        let followers = link_faults.into_iter().map(|faults| {
            let (running, finished) = mpsc::channel();
            (running, scope.spawn(move || faults.follow(clock, finished)))
        });
        let (running, links): (Vec<_>, Vec<_>) = followers.unzip();
        let run = crew.run(clock, &mut |view| {
            watch(view);
            let is_over = view.now > plan.duration && records::all_settled(plan, directory.path())?;
            Ok(if is_over { ControlFlow::Break(()) } else { ControlFlow::Continue(()) })
        });
        drop(running);
        let mut changed_at = BTreeMap::new();
        for follower in links {
            for (due, made) in follower.join().expect("following the plan does not panic")? {
                changed_at.entry(due).and_modify(|latest| *latest = made.max(*latest)).or_insert(made);
            }
        }
        anyhow::Ok((run?, changed_at))
    })?;

    drop(operator);
    run.network = "kernel multicast, one machine".to_owned();
    run.wall_s = began.elapsed().as_secs_f64();
    run.caveats = caveats(plan);
    let link_lateness = changed_at.iter().map(|(due, made)| made - due).max().unwrap_or(0);
    if link_lateness > MARGIN {
        run.caveats.push(format!("links were changed late, by up to {:.2} s", seconds(link_lateness)));
    }
    let cpus = thread::available_parallelism()?;
    run.notes.push(format!("{} processes on {cpus} CPUs; offloads off; {switching}", plan.processes().count()));
    add_cpu_wait(&mut run);
    add_traffic(&mut run, plan, &network)?;
    let mut as_run = Plan::clone(plan);
    for fault in as_run.faults.iter_mut().filter(|fault| matches!(fault.effect, Effect::Link(_))) {
        fault.span.until = changed_at.get(&fault.span.until).copied().unwrap_or(fault.span.until);
    }
    Ok((as_run, run))
}

/// Whether the racks that have desks have enough of them for their copying to be worth handing to other CPUs.
fn has_full_racks(plan: &Plan) -> bool {
    let desks = &plan.hosts[plan.publishers.len()..];
    desks.len() > COPIES_FOR_AN_INTERRUPT * BTreeSet::from_iter(desks.iter().map(|host| host.rack)).len()
}

/// The format gives each desk a core of its own. This says how far the machine fell short of that.
fn add_cpu_wait(run: &mut Run) {
    let desks = run.usage.iter().filter(|usage| matches!(usage.process, Process::Subscriber(_)));
    let Some(longest_ms) = desks.filter_map(|usage| usage.counters.get(CPU_WAIT_COUNTER)).max() else { return };
    let share = *longest_ms as f64 / 1e3 / seconds(run.ended - START);
    run.extra.insert("desk_cpu_wait_max".to_owned(), share.into());
    if share >= 0.01 {
        run.caveats
            .push(format!("desks shared their CPUs: one spent {:.0}% of the run waiting for its turn", share * 100.0));
    }
}

fn add_traffic(run: &mut Run, plan: &Plan, network: &Network) -> anyhow::Result<()> {
    let on_the_wire =
        |flow: lineside_testnet::Flow| Flow { packets: flow.packets, bytes: flow.bytes + flow.packets * FRAMING_BYTES };
    let (mut overflowed, mut shared_losses) = (0, 0);
    for (link, traffic) in network.traffic()? {
        overflowed += traffic.down.overflowed + traffic.up.overflowed;
        if let Link::Host(host) = link
            && host < plan.hosts.len()
        {
            run.traffic.push(HostTraffic { host, down: on_the_wire(traffic.down), up: on_the_wire(traffic.up) });
            shared_losses += if host < plan.publishers.len() { traffic.up.dropped } else { 0 };
        }
    }
    run.extra.insert("packets_dropped_leaving_publishers".to_owned(), shared_losses.into());
    if overflowed > 0 {
        run.caveats.push(format!("the machine fell behind with its switching and lost {overflowed} more packets"));
    }
    Ok(())
}

/// What the file asks for and the kernel cannot do.
fn caveats(plan: &Plan) -> Vec<String> {
    let on_a_link = |has: fn(&lineside_workload::Link) -> bool| {
        plan.faults_on_any_lan().any(|fault| matches!(&fault.effect, Effect::Link(link) if has(link)))
    };
    let lacks_a_delay = plan.faults_on_any_lan().any(|fault| {
        matches!(fault.effect, Effect::Link(link) if link.delay_us.is_some()) && !is_delay_made(plan, fault)
    });
    let steps_a_clock = plan.faults.iter().any(|fault| matches!(fault.effect, Effect::Clock { .. }));
    let caveats = [
        (true, "[network]: link speeds, buffers, delay, jitter and join time are the machine's own"),
        (true, "max_groups is given to the bus as its budget, but the bridges' tables are larger and never flood"),
        (on_a_link(|link| link.burst_ms > 0.0), "burst_ms: the same share of packets is lost, but independently"),
        (on_a_link(|link| link.duplicate > 0.0), "duplicate: no packet is duplicated"),
        (on_a_link(|link| link.reorder > 0.0), "reorder: no packet is held back"),
        (lacks_a_delay, "delay_us: no link is given more delay, but one that leads up from a host on one LAN of two"),
        (on_a_link(|link| link.buffer_kib.is_some() && link.gbit.is_none()), "buffer_kib: applies only with gbit"),
        (plan.network.classes > 1, "classes: every link has one queue"),
        (plan.faults_on_any_lan().any(|fault| fault.effect == Effect::Forget), "forget: the switches forget nothing"),
        (plan.has_retirements(), "retire_every: no topic is retired"),
        (plan.has_state(), "keys: messages are published and checked as plain ones, and no state is kept"),
        (steps_a_clock, "clock: namespaces share the machine's wall clock, which is left alone"),
    ];
    caveats.into_iter().filter(|&(applies, _)| applies).map(|(_, caveat)| caveat.to_owned()).collect()
}
