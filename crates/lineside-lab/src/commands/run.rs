//! `lineside-lab run`: a workload on real processes.

use std::process::ExitCode;
use std::sync::Arc;

use lineside_check::judge;

use crate::multicast;
use crate::options::RunOptions;
use crate::real::progress;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: RunOptions,
    /// What joins the processes
    #[arg(long, value_enum, default_value_t = Net::Multicast)]
    net: Net,
}

#[derive(Clone, Copy, clap::ValueEnum)]
enum Net {
    /// The kernel's multicast, between network namespaces on IGMP-snooping bridges
    Multicast,
}

pub fn main(Arguments { options, net }: Arguments) -> anyhow::Result<ExitCode> {
    let plan = Arc::new(options.plan()?);
    eprintln!("starting {} publishers and {} desks", plan.publishers.len(), plan.subscribers.len());
    let mut line = progress::Line::new(&plan);
    let run = match net {
        Net::Multicast => multicast::run(&plan, &mut |view| line.show(view))?,
    };
    drop(line);
    options.conclude(&judge(&plan, &run))
}
