//! `lineside-lab run`: a workload on real processes.

use std::process::ExitCode;
use std::sync::Arc;

use lineside_check::judge;
use lineside_workload::{Effect, SECOND};

use crate::options::RunOptions;
use crate::real::pinning::Pinning;
use crate::real::{View, progress};
use crate::{fabric, multicast};

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: RunOptions,
    /// What joins the processes
    #[arg(long, value_enum, default_value_t = Net::Multicast)]
    net: Net,
    /// A shell command to run meanwhile on one more host, such as 'lineside top --count 30'. It has the bus's settings
    /// in its environment, and each host's address and name in $HOSTS
    #[arg(long, value_name = "COMMAND")]
    operator: Option<String>,
    /// Wait up to so many seconds longer for desks to get what they are owed. What comes then still counts as late
    #[arg(long, default_value_t = 0, value_name = "S")]
    settle: u16,
    // At twice a full desk's load, a pinned desk took 0.54 to 0.71 of a core, and an unpinned one 0.74 to 1.28 (real).
    // Off because it needs a CPU for each desk, and tails were longer at the normal load. Turn it on to measure a few
    // desks' CPU on a large machine. See journal/batching.md.
    /// Give each desk a CPU that publishers and switches keep off
    #[arg(long, conflicts_with = "machines")]
    pin_desks: bool,
    #[command(flatten)]
    many: fabric::machines::Options,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Net {
    /// The kernel's multicast, between network namespaces on IGMP-snooping bridges
    Multicast,
    /// Switches made of unicast UDP. It needs no privileges, and can span machines
    Fabric,
}

pub fn main(Arguments { options, net, operator, settle, pin_desks, many }: Arguments) -> anyhow::Result<ExitCode> {
    let plan = Arc::new(options.plan()?);
    let is_simulated_only = |effect| matches!(effect, Effect::Link(link) if link.policer.is_some() || link.other_traffic.is_some() || link.stall + link.steal > 0.0);
    anyhow::ensure!(
        !plan.faults_on_any_lan().any(|fault| is_simulated_only(fault.effect)),
        "the real networks cannot make `policer_gbit`, `other_gbit` or `stall`; run this workload with `lineside-lab sim`"
    );
    anyhow::ensure!(operator.is_none() || matches!(net, Net::Multicast), "--operator needs --net multicast");
    anyhow::ensure!(settle == 0 || matches!(net, Net::Multicast), "--settle needs --net multicast");
    anyhow::ensure!(plan.network.lans == 1 || matches!(net, Net::Multicast), "`lans = 2` needs --net multicast");
    if many.machines.is_some() {
        anyhow::ensure!(matches!(net, Net::Fabric), "only --net fabric can span machines");
        let mut line = progress::Line::new(&plan);
        let (share, outcome) = fabric::machines::run(&plan, &many, &mut |view| line.show(view))?;
        drop(line);
        println!("This machine's records, for `lineside-lab report`: {}", share.display());
        println!("{outcome}");
        return Ok(ExitCode::SUCCESS);
    }
    eprintln!("starting {} publishers and {} desks", plan.publishers.len(), plan.subscribers.len());
    let mut line = progress::Line::new(&plan);
    let pinning = if pin_desks { Pinning::reserve(&plan)? } else { Pinning::default() };
    let mut watch = |view: &View| {
        pinning.apply(view);
        line.show(view);
    };
    let (as_run, run) = match net {
        Net::Multicast => multicast::run(&plan, operator.as_deref(), i64::from(settle) * SECOND, &mut watch)?,
        Net::Fabric => ((*plan).clone(), fabric::run(&plan, &mut watch)?),
    };
    drop(line);
    options.conclude(&judge(&as_run, &run))
}
