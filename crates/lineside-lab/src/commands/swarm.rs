//! `lineside-lab swarm`: many small random simulations.

use std::collections::BTreeMap;
use std::num::NonZero;
use std::process::ExitCode;
use std::sync::Mutex;
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
use lineside_check::Report;
use lineside_sim::swarm::{Failure, scenario, shrink, trial};

use super::sim::cores;

#[derive(clap::Args)]
pub struct Arguments {
    /// How many seeds to try
    #[arg(long, default_value_t = 10_000, value_name = "N")]
    seeds: u64,
    /// The first of them
    #[arg(long, default_value_t = 0, value_name = "SEED")]
    from: u64,
    /// Start no more seeds after this many seconds
    #[arg(long, value_name = "S")]
    time_limit: Option<u64>,
    /// Start no more seeds after this many have failed
    #[arg(long, default_value_t = 10, value_name = "N")]
    max_failures: u64,
    /// How many seeds to run at once [default: the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Run one seed. Its workload goes to standard output, without the faults that a failure does not need
    #[arg(long, value_name = "SEED", conflicts_with_all = ["seeds", "from"])]
    replay: Option<u64>,
}

pub fn main(arguments: Arguments) -> anyhow::Result<ExitCode> {
    let passed = match arguments.replay {
        Some(seed) => replay(seed),
        None => search(&arguments)?,
    };
    Ok(if passed { ExitCode::SUCCESS } else { ExitCode::FAILURE })
}

/// What the seeds so far have come to.
#[derive(Default)]
struct Tally {
    started: u64,
    failed: u64,
    deliveries: u64,
    notices: u64,
    /// In milliseconds, with its seed.
    longest_freeze: (f64, u64),
    /// For each of the bus's counters, the seeds in which it moved. It shows which paths the swarm reaches.
    reached: BTreeMap<String, u64>,
}

fn search(arguments: &Arguments) -> anyhow::Result<bool> {
    let bar = ProgressBar::new(arguments.seeds);
    bar.set_style(ProgressStyle::with_template("{human_pos} seeds {wide_bar} {elapsed}, about {eta} to go")?);
    let (began, time_limit) = (Instant::now(), arguments.time_limit.map_or(Duration::MAX, Duration::from_secs));
    let shared = Mutex::new(Tally::default());
    let tally = || shared.lock().expect("nothing panics under this lock");
    let next_seed = || {
        let mut tally = tally();
        let goes_on = tally.started < arguments.seeds && tally.failed < arguments.max_failures;
        (goes_on && began.elapsed() < time_limit).then(|| {
            tally.started += 1;
            arguments.from.wrapping_add(tally.started - 1)
        })
    };
    let work = || {
        while let Some(seed) = next_seed() {
            match trial(&scenario(seed)) {
                Ok(report) => tally().add(seed, report),
                Err(failure) => {
                    tally().failed += 1;
                    bar.suspend(|| println!("lineside-lab swarm --replay {seed}  # {failure}"));
                }
            }
            bar.inc(1);
        }
    };
    std::thread::scope(|scope| {
        for _ in 0..arguments.threads.map_or_else(cores, NonZero::get) {
            scope.spawn(work);
        }
    });
    bar.finish_and_clear();

    let Tally { started, failed, deliveries, notices, longest_freeze: (freeze_ms, seed), reached } = &*tally();
    println!("Seeds in which each counter moved:");
    for row in reached.iter().collect::<Vec<_>>().chunks(3) {
        println!("{}", row.iter().map(|(name, seeds)| format!("  {name:26}{seeds:>9}")).collect::<String>());
    }
    println!("The longest that a healthy desk waited for a message was {freeze_ms:.0} ms, with seed {seed}.");
    let (from, elapsed_s) = (arguments.from, began.elapsed().as_secs_f64());
    println!(
        "{failed} of {started} seeds from {from} failed; the rest had {deliveries} deliveries and {notices} notices ({elapsed_s:.0} s)"
    );
    Ok(*failed == 0)
}

impl Tally {
    fn add(&mut self, seed: u64, report: Report) {
        self.deliveries += report.delivered;
        self.notices += report.notices;
        if let Some(freeze_ms) = report.freeze_ms.filter(|&freeze_ms| freeze_ms > self.longest_freeze.0) {
            self.longest_freeze = (freeze_ms, seed);
        }
        let mut counters = report.publishers.counters;
        report.desks.counters.into_iter().for_each(|(name, value)| *counters.entry(name).or_default() += value);
        for (name, value) in counters {
            *self.reached.entry(name).or_default() += u64::from(value > 0);
        }
    }
}

fn replay(seed: u64) -> bool {
    let mut text = scenario(seed);
    let mut outcome = trial(&text);
    if outcome.is_err() {
        text = shrink(&text);
        outcome = trial(&text);
    }
    print!("{text}");
    match &outcome {
        Ok(report) => eprintln!("\n{report}"),
        Err(failure @ Failure::Judged(report)) => eprintln!("\n{report}\nfailed: {failure}"),
        Err(failure) => eprintln!("\nfailed: {failure}"),
    }
    outcome.is_ok()
}
