//! One machine's share of a run that spans many.
//!
//! The same command is started on each machine, by whatever means the operator has. Each works out its share from the
//! list of machines, learns from the first when the run starts, and from then on needs nobody's word for anything.

use std::net::{Ipv4Addr, SocketAddr, SocketAddrV4, ToSocketAddrs};
use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::{Duration, SystemTime};
use std::{fs, thread};

use anyhow::{Context, anyhow, bail, ensure};
use lineside_check::SubscriberRecord;
use lineside_fabric::{Layout, Role, SharedClock, Switch};
use lineside_workload::{Effect, MILLISECOND, Nanos, Plan, SECOND, START, seconds};

use super::load::{Load, Totals};
use super::share::{Share, Terms};
use crate::real::{RunClock, View, records};

#[derive(clap::Args)]
#[command(next_help_heading = "Many machines (with --net fabric)")]
pub struct Options {
    /// The list of machines, one a line: ADDRESS ROLE, where ROLE is relay, publishers or desks. The first keeps the time
    #[arg(long, value_name = "FILE", requires_all = ["index", "out"], conflicts_with_all = ["json", "html"])]
    pub machines: Option<PathBuf>,
    /// Which of them this is, from 0
    #[arg(long, requires = "machines")]
    index: Option<usize>,
    /// The folder for this machine's records, which `report` merges
    #[arg(long, value_name = "FOLDER", requires = "machines")]
    out: Option<PathBuf>,
    /// The UDP port of each machine's switch. The first machine also uses the next one
    #[arg(long, default_value_t = 7400, requires = "machines", value_parser = clap::value_parser!(u16).range(1..65535))]
    port: u16,
    /// How many relays share the work for each block of desks' machines
    #[arg(long, default_value_t = 1, value_name = "N", requires = "machines")]
    stripes: usize,
    /// Seconds from the first machine's start to the feeds'. The others must have started 3 s before that
    #[arg(long, default_value_t = 10, value_name = "SECONDS", requires = "machines")]
    start_in: u64,
    /// Faults of the workload, counted from 0, that you will inflict on the machines yourself. They are only scored
    #[arg(long, value_delimiter = ',', value_name = "N,...", requires = "machines")]
    real_faults: Vec<usize>,
}

/// When the clocks are set: late, so that they have little time to drift, but before any process starts.
const CLOCKS_SET_AT: Nanos = START - SECOND;
/// The load is measured until the first look at the workers that is this near to the feeds' end.
const LOAD_READ_WITHIN: Nanos = 250 * MILLISECOND;
const TIMEKEEPER_PATIENCE: Duration = Duration::from_secs(120);

/// Runs this machine's share, and returns the file that it left, with one line on how it went.
pub fn run(plan: &Arc<Plan>, options: &Options, watch: &mut dyn FnMut(&View)) -> anyhow::Result<(PathBuf, String)> {
    let Options { machines: Some(list), index: Some(index), out: Some(out), .. } = options else {
        bail!("--machines, --index and --out go together");
    };
    let (index, port) = (*index, options.port);
    let machines = read_list(list, port).with_context(|| format!("reading {}", list.display()))?;
    ensure!(index < machines.len(), "--index is {index}, but {} lists {} machines", list.display(), machines.len());
    let layout = Arc::new(Layout::across(plan, &machines, options.stripes).map_err(|error| anyhow!(error))?);
    fs::create_dir_all(out)?;

    // Machines with loopback addresses are pretend ones, which share their ports.
    let own_ip = *machines[index].0.ip();
    let (listen_ip, attach_ip) =
        if own_ip.is_loopback() { (own_ip, own_ip) } else { (Ipv4Addr::UNSPECIFIED, Ipv4Addr::LOCALHOST) };
    let switch =
        Switch::bind(SocketAddrV4::new(listen_ip, port)).with_context(|| format!("listening on port {port}"))?;
    let mut shared_clock = match index {
        0 => SharedClock::keep(SocketAddrV4::new(listen_ip, port + 1), Duration::from_secs(options.start_in))?,
        _ => SharedClock::follow(SocketAddrV4::new(*machines[0].0.ip(), port + 1))?,
    };
    let hosts = layout.hosts_at(index);
    let scratch = records::scratch_directory()?;
    let lasting = is_due_to_be_killed(plan, &hosts, &options.real_faults).then(|| out.join(format!("machine-{index}")));
    let directory = lasting.as_deref().unwrap_or(scratch.path());
    let homes = hosts.into_iter().map(|host| (host, SocketAddrV4::new(attach_ip, port)));
    let crew = super::hire(plan, homes.collect(), directory, options.real_faults.clone())?;

    let mut injected = Plan::new(&plan.workload, plan.scale);
    injected.faults.retain(|fault| !options.real_faults.contains(&fault.entry));
    let origin_ns =
        shared_clock.fix(CLOCKS_SET_AT, TIMEKEEPER_PATIENCE).context("asking the first machine the time")?;
    let clock = RunClock { origin_ns };
    let switch = switch.start(&injected, &layout, index, origin_ns)?;
    let joined = clock.now();
    // A machine that comes back takes over the records of its earlier lives. Any that it finds at the start are stale.
    fs::create_dir_all(directory)?;
    if joined < START {
        records::delete_all(directory)?;
    }
    let origin_unix_s = SystemTime::UNIX_EPOCH.elapsed()?.as_secs_f64() - seconds(joined);

    let (mut at_first, mut load) = (None, None::<Load>);
    let mut notices = 0_u64;
    let run = crew.run(clock, &mut |view| {
        watch(view);
        match &at_first {
            None if view.now >= 0 => at_first = Some(Totals::read()?),
            Some(at_first) if load.is_none() && view.now >= plan.duration - LOAD_READ_WITHIN => {
                load = Some(Totals::read()?.since(at_first));
            }
            _ => {}
        }
        notices = view.statuses.values().map(|status| status.notices).sum();
        Ok(ControlFlow::Continue(()))
    })?;

    let terms = Terms {
        workload_name: plan.workload.name.clone(),
        workload_text: plan.workload.text.clone(),
        scale: plan.scale,
        roles: machines.iter().map(|&(_, role)| role).collect(),
        stripes: options.stripes,
        real_faults: options.real_faults.clone(),
    };
    let (cpus, clock_error) = (thread::available_parallelism()?.get(), shared_clock.error());
    let (load, switch, delays) = (load.unwrap_or_default(), switch.stop(), records::collect_delays(directory)?);
    let slowest = run.subscribers.iter().map(SubscriberRecord::slowest_healthy).max().unwrap_or(0);
    let outcome = format!(
        "{notices} notices, slowest {} ms, {:.0}% busy, {:.0}% stolen, {} lost in the fabric",
        slowest / MILLISECOND,
        100.0 * load.busy(),
        100.0 * load.stolen,
        switch.dropped_by_fabric,
    );
    let share = Share { terms, index, cpus, joined, origin_unix_s, clock_error, load, switch, run, delays };
    let path = share.save(out)?;
    fs::remove_dir_all(directory)?;
    Ok((path, outcome))
}

/// Whether the operator will kill the machine that has these hosts. Its workers' records must then outlast it.
fn is_due_to_be_killed(plan: &Plan, hosts: &[usize], real_faults: &[usize]) -> bool {
    let processes = hosts.iter().flat_map(|&host| &plan.hosts[host].processes);
    let mut faults = processes.flat_map(|&process| plan.faults_of(process));
    faults.any(|fault| fault.effect == Effect::Crash && real_faults.contains(&fault.entry))
}

fn read_list(path: &Path, port: u16) -> anyhow::Result<Vec<(SocketAddrV4, Role)>> {
    let read_line = |line: &str| {
        let (name, role) = line.split_once(char::is_whitespace).context("expected an address and a role")?;
        let address = (name, port).to_socket_addrs()?.find_map(|address| match address {
            SocketAddr::V4(address) => Some(address),
            SocketAddr::V6(_) => None,
        });
        anyhow::Ok((address.context("no IPv4 address")?, role.trim().parse().map_err(|error: String| anyhow!(error))?))
    };
    let text = fs::read_to_string(path)?;
    let lines = (1..).zip(text.lines().map(str::trim)).filter(|(_, line)| !line.is_empty() && !line.starts_with('#'));
    lines.map(|(number, line)| read_line(line).with_context(|| format!("line {number}"))).collect()
}
