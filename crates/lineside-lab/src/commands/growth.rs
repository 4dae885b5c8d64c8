//! `lineside-lab growth`: what a publisher pays for a larger audience.

use std::path::PathBuf;
use std::process::ExitCode;
use std::sync::Arc;

use anyhow::Context;
use lineside_check::{Flow, Report, Series, Sweep, judge};
use lineside_proto::Purpose;
use lineside_sim::{Costs, Outcome};
use lineside_workload::{Plan, Scale, Workload};

use super::sim::Simulator;

#[derive(clap::Args)]
pub struct Arguments {
    /// The workload file, with the largest number of desks
    workload: PathBuf,
    /// Make a run that keeps one desk host in each of these
    #[arg(long, default_value = "300,30,3,1", value_name = "N,..", value_delimiter = ',')]
    #[arg(value_parser = clap::value_parser!(u32).range(1..))]
    desk_divs: Vec<u32>,
    /// Divide every feed's rate by this
    #[arg(long, default_value_t = 1, value_name = "N", value_parser = clap::value_parser!(u32).range(1..))]
    rate_div: u32,
    /// Use this seed in place of the file's
    #[arg(long)]
    seed: Option<u64>,
    /// Write the plots as one web page
    #[arg(long, value_name = "FILE")]
    html: Option<PathBuf>,
    #[command(flatten)]
    simulator: Simulator,
}

pub fn main(mut arguments: Arguments) -> anyhow::Result<ExitCode> {
    let mut workload = Workload::load(&arguments.workload)?;
    arguments.simulator.shorten(&mut workload);
    arguments.desk_divs.sort_by(|a, b| b.cmp(a));
    let mut runs = Vec::new();
    for &desk_div in &arguments.desk_divs {
        let plan =
            Arc::new(Plan::new(&workload, Scale { rate_div: arguments.rate_div, desk_div, seed: arguments.seed }));
        let Outcome { run, costs } = arguments.simulator.simulate(&plan)?;
        let report = judge(&plan, &run);
        eprintln!(
            "{} desks: {} violations, {} healthy pairs lost",
            costs.desks.hosts, report.violations, report.healthy_lost
        );
        runs.push((costs, report));
    }

    let sweep = sweep(&runs);
    println!("{sweep}");
    if let Some(path) = &arguments.html {
        std::fs::write(path, sweep.to_html()).with_context(|| format!("writing {}", path.display()))?;
    }
    Ok(if runs.iter().all(|(_, report)| report.passed()) { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

fn sweep(runs: &[(Costs, Report)]) -> Sweep {
    let series = |name, unit, value: &dyn Fn(&Costs, &Report) -> f64| {
        let values = runs.iter().map(|(costs, report)| value(costs, report)).collect();
        Series { name, unit, values }
    };
    let each = |costs: &Costs, total: f64| total / costs.publishers.hosts as f64 / costs.duration_s;
    let packets =
        |name, flow: fn(&Costs) -> Flow| series(name, "packets/s", &|costs, _| each(costs, flow(costs).packets as f64));
    let Report { workload, duration_s, rate_div, seed, .. } = &runs[0].1;
    Sweep {
        title: "a publisher's load as its audience grows".to_owned(),
        setting: format!("{workload}: simulated; {duration_s} s, rate-div {rate_div}, seed {seed}; the mean publisher"),
        varied: "desks",
        values: runs.iter().map(|(costs, _)| costs.desks.hosts).collect(),
        series: vec![
            packets("all sent", |costs| costs.publishers.outgoing.total()),
            packets("data", |costs| costs.publishers.outgoing.of(Purpose::Data)),
            packets("parity", |costs| costs.publishers.outgoing.of(Purpose::Parity)),
            packets("repair", |costs| costs.publishers.outgoing.of(Purpose::Repair)),
            packets("NAKs heard", |costs| costs.publishers.incoming.of(Purpose::Nak)),
            series("all sent", "Mbit/s", &|costs, _| {
                each(costs, costs.publishers.outgoing.total().bytes as f64 * 8e-6)
            }),
            series("mean publisher", "cores", &|costs, _| each(costs, costs.publishers.cpu_s)),
            series("busiest publisher", "cores", &|costs, _| costs.publishers.busiest.0 / costs.duration_s),
            series("p99.9 at the worst desk", "ms", &|_, report| report.worst_p999_ms.unwrap_or(f64::NAN)),
        ],
    }
}
