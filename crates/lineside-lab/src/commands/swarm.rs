//! `lineside-lab swarm`: many small random simulations.

use std::num::NonZero;
use std::process::ExitCode;
use std::sync::Mutex;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::{Duration, Instant};

use indicatif::{ProgressBar, ProgressStyle};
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

fn search(arguments: &Arguments) -> anyhow::Result<bool> {
    let bar = ProgressBar::new(arguments.seeds);
    bar.set_style(ProgressStyle::with_template("{human_pos} seeds {wide_bar} {elapsed}, about {eta} to go")?);
    let (began, time_limit) = (Instant::now(), arguments.time_limit.map_or(Duration::MAX, Duration::from_secs));
    let [taken, failed, pairs] = [0; 3].map(AtomicU64::new);
    let longest_freeze = Mutex::new((0.0, 0));
    let work = || {
        while failed.load(Relaxed) < arguments.max_failures && began.elapsed() < time_limit {
            let Ok(index) =
                taken.fetch_update(Relaxed, Relaxed, |taken| (taken < arguments.seeds).then_some(taken + 1))
            else {
                return;
            };
            let seed = arguments.from.wrapping_add(index);
            match trial(&scenario(seed)) {
                Ok(report) => {
                    pairs.fetch_add(report.healthy_pairs, Relaxed);
                    let mut longest = longest_freeze.lock().expect("nothing panics under this lock");
                    if let Some(freeze_ms) = report.freeze_ms.filter(|&freeze_ms| freeze_ms > longest.0) {
                        *longest = (freeze_ms, seed);
                    }
                }
                Err(failure) => {
                    failed.fetch_add(1, Relaxed);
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

    let [taken, failed, pairs] = [taken, failed, pairs].map(AtomicU64::into_inner);
    let (from, elapsed_s) = (arguments.from, began.elapsed().as_secs_f64());
    println!("{taken} seeds from {from} in {elapsed_s:.0} s: {failed} failed; {pairs} healthy pairs in the rest");
    let (freeze_ms, seed) = longest_freeze.into_inner()?;
    println!("The longest that a healthy desk waited for a message was {freeze_ms:.0} ms, with seed {seed}");
    Ok(failed == 0)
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
