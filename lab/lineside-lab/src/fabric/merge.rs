//! Puts the machines' shares together into one run, and says what the machines themselves contributed.

use std::net::{Ipv4Addr, SocketAddrV4};
use std::path::{Path, PathBuf};

use anyhow::{Context, anyhow, bail, ensure};
use lineside_check::Run;
use lineside_fabric::{Layout, Role, Statistics};
use lineside_workload::{FOREVER, Plan, Process, START, Workload, seconds};
use serde_json::json;

use super::share::Share;
use super::spread::Spread;
use super::stalls::{longest_on_paths, note_stalls};
use super::time_table::Machine;

pub fn merge(folders: &[PathBuf], fault_log: Option<&Path>) -> anyhow::Result<(Plan, Run, Vec<Machine>)> {
    let mut shares = Vec::new();
    for folder in folders {
        shares.extend(Share::load_all(folder)?);
    }
    shares.sort_by_key(|share| share.index);
    let terms = shares.first().context("no machine's records are in those folders")?.terms.clone();
    for pair in shares.windows(2) {
        ensure!(pair[0].index != pair[1].index, "there are two records of machine {}", pair[0].index);
        ensure!(pair[1].terms == terms, "machines {} and {} were not in the same run", pair[0].index, pair[1].index);
    }
    let mut workload = Workload::parse(&terms.workload_text)?;
    workload.name.clone_from(&terms.workload_name);
    let plan = Plan::new(&workload, terms.scale);
    let machines: Vec<_> =
        terms.roles.iter().map(|&role| (SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0), role)).collect();
    let layout = Layout::across(&plan, &machines, terms.stripes).map_err(|error| anyhow!(error))?;

    let mut run = Run {
        network: format!("UDP fabric, {} machines", machines.len()),
        ended: plan.end,
        wall_s: seconds(plan.end - START),
        caveats: super::caveats(&plan, &layout, &terms.real_faults),
        ..Run::default()
    };
    note_absences(&mut run, &shares);
    note_clocks(&mut run, &mut shares);
    note_machines(&mut run, &plan, &shares);
    note_stalls(&mut run, &plan, &layout, &shares);
    if let Some(path) = fault_log {
        let text = std::fs::read_to_string(path).with_context(|| format!("reading {}", path.display()))?;
        for (number, line) in (1..).zip(text.lines()) {
            note_fault(&mut run, &plan, &shares[0], line).with_context(|| format!("{}:{number}", path.display()))?;
        }
    } else if !terms.real_faults.is_empty() {
        run.caveats.push(format!("no log shows that faults {:?} were really inflicted", terms.real_faults));
    }
    let mut statistics = Statistics::default();
    let stalls = Vec::from_iter(shares.iter().map(|it| longest_on_paths(&plan, &layout, &shares, it.index)));
    let mut machines = Vec::new();
    for (share, longest_stall) in shares.into_iter().zip(stalls) {
        statistics.add(&share.switch);
        machines.push(Machine {
            index: share.index,
            role: terms.roles[share.index],
            cpus: share.cpus,
            load: share.load,
            switch: share.switch,
            longest_stall: longest_stall.unwrap_or(0),
            desks: share
                .run
                .subscribers
                .iter()
                .map(|it| plan.name_of(Process::Subscriber(it.subscriber)).to_string())
                .collect(),
            delays: share.delays,
        });
        run.subscribers.extend(share.run.subscribers);
        run.publishers.extend(share.run.publishers);
        run.usage.extend(share.run.usage);
    }
    super::account_for(&mut run, &plan, statistics);
    Ok((plan, run, machines))
}

fn note_absences(run: &mut Run, shares: &[Share]) {
    let has_share = |index: &usize| shares.binary_search_by_key(index, |share| share.index).is_ok();
    let missing: Vec<_> = (0..shares[0].terms.roles.len()).filter(|index| !has_share(index)).collect();
    if !missing.is_empty() {
        run.caveats.push(format!("no records came from machines {missing:?}"));
    }
    for share in shares.iter().filter(|share| share.joined > START) {
        run.notes.push(format!("machine {} joined the run at {:.1} s", share.index, seconds(share.joined)));
    }
    run.extra.insert("missing_machines".to_owned(), json!(missing));
}

/// A latency is a desk's clock less a publisher's, so it has the error of both.
fn note_clocks(run: &mut Run, shares: &mut [Share]) {
    let error = |share: &Share| share.clock_error.at_start.max(share.clock_error.at_end);
    let worst_publisher = having(shares, Role::Publishers).map(error).max().unwrap_or(0);
    for share in shares.iter_mut() {
        let error = error(share) + worst_publisher;
        share.run.subscribers.iter_mut().for_each(|record| record.allow_for_clock_error(error));
    }
    let errors_ms = |role| Spread::of(having(shares, role).map(|share| seconds(error(share)) * 1e3));
    let (publishers, desks) = (errors_ms(Role::Publishers), errors_ms(Role::Desks));
    let (typical, worst) = (publishers.median + desks.median, publishers.most + desks.most);
    run.notes.push(format!(
        "clocks, with their drift, put each latency out by at most {typical:.1} ms between typical machines, and \
         {worst:.1} ms between the worst two"
    ));
    run.extra.insert("clock_error_ms".to_owned(), json!({ "typical": typical, "worst": worst }));
}

fn note_machines(run: &mut Run, plan: &Plan, shares: &[Share]) {
    let gbit = |bytes: u64| bytes as f64 * 8e-9 / seconds(plan.duration);
    for (role, name) in [(Role::Publishers, "publishers'"), (Role::Relay, "relay"), (Role::Desks, "desks'")] {
        let spread = |figure: &dyn Fn(&Share) -> f64| Spread::of(having(shares, role).map(figure));
        let (count, cpus) = (having(shares, role).count(), having(shares, role).map(|share| share.cpus).sum::<usize>());
        if count > 0 {
            run.notes.push(format!(
                "{count} {name} machines with {cpus} CPUs in all (median/most): {:.0}% busy, {:.0}% stolen, \
                 {:.2} Gbit/s in, {:.2} out, {:.0} packets lost on the way in",
                spread(&|share| 100.0 * share.load.busy()),
                spread(&|share| 100.0 * share.load.stolen),
                spread(&|share| gbit(share.switch.trunk_bytes_in)),
                spread(&|share| gbit(share.switch.trunk_bytes_out)),
                spread(&|share| share.switch.dropped_by_fabric as f64),
            ));
        }
    }
    let machine = |share: &Share| {
        json!({
            "index": share.index, "role": share.terms.roles[share.index], "cpus": share.cpus,
            "busy": share.load.busy(), "stolen": share.load.stolen, "load": share.load, "switch_cpu_s": share.switch.cpu_s,
            "gbit_in": gbit(share.switch.trunk_bytes_in), "gbit_out": gbit(share.switch.trunk_bytes_out),
            "dropped_by_fabric": share.switch.dropped_by_fabric,
            "delay_p999_ms": share.switch.delay_ms(0.999), "delay_max_ms": share.switch.delay_ms(1.0),
        })
    };
    run.extra.insert("machines".to_owned(), shares.iter().map(machine).collect());
}

/// Desks score themselves as they go, so a real fault has to fall within the span that the workload gave it.
fn note_fault(run: &mut Run, plan: &Plan, timekeeper: &Share, line: &str) -> anyhow::Result<()> {
    let [entry, struck, lifted, what] = line.splitn(4, ' ').collect::<Vec<_>>()[..] else {
        bail!("expected a fault's number, when it struck, when it was lifted or -, and what it was");
    };
    let entry: usize = entry.parse()?;
    ensure!(timekeeper.terms.real_faults.contains(&entry), "fault {entry} was not among the run's --real-faults");
    let run_time =
        |unix_s: &str| anyhow::Ok(lineside_workload::nanos(unix_s.parse::<f64>()? - timekeeper.origin_unix_s));
    let (struck, lifted) = (run_time(struck)?, if lifted == "-" { FOREVER } else { run_time(lifted)? });
    let span = plan.faults.iter().find(|fault| fault.entry == entry).context("the workload has no such fault")?.span;
    let show = |from, until| match until {
        FOREVER => format!("{:.1} s on", seconds(from)),
        _ => format!("{:.1} to {:.1} s", seconds(from), seconds(until)),
    };
    let text = format!("real fault, {}: {what}; scored as {}", show(struck, lifted), show(span.from, span.until));
    if span.from <= struck && lifted <= span.until {
        run.notes.push(text);
    } else {
        run.caveats.push(format!("{text}, which does not cover it"));
    }
    Ok(())
}

fn having(shares: &[Share], role: Role) -> impl Iterator<Item = &Share> {
    shares.iter().filter(move |share| share.terms.roles[share.index] == role)
}
