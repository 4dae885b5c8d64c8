//! `lineside-lab sim`: one workload in the simulator.

use std::num::NonZero;
use std::process::ExitCode;
use std::sync::Arc;
use std::time::Instant;

use indicatif::{ProgressBar, ProgressStyle};
use lineside_sim::{Conditions, Limits, Moment, Options, Outcome};
use lineside_workload::{Plan, START, Workload, seconds};

use crate::options::RunOptions;

/// A thread is worth its barriers from about this many deliveries a simulated second.
const DELIVERIES_PER_THREAD: f64 = 2e6;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    options: RunOptions,
    #[command(flatten)]
    simulator: Simulator,
}

#[derive(clap::Args)]
struct Simulator {
    /// Stop the feeds after this many seconds; the warm-up shrinks to half of that if need be
    #[arg(long, value_name = "S", value_parser = positive)]
    duration: Option<f64>,
    /// The result is the same for any number [default: as many as help, up to the number of cores]
    #[arg(long, value_name = "N")]
    threads: Option<NonZero<usize>>,
    /// Multiply the CPU charged for packets received and sent
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR", value_parser = positive)]
    packet_cost: f64,
    /// Multiply the CPU charged for messages published and delivered
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR", value_parser = positive)]
    message_cost: f64,
    /// Multiply the CPU charged for repair coding
    #[arg(long, default_value_t = 1.0, value_name = "FACTOR", value_parser = positive)]
    coding_cost: f64,
    /// Charge an idle process this much CPU each time that it is woken
    #[arg(long, default_value_t = 0.0, hide_default_value = true, value_name = "US", value_parser = not_negative)]
    wake_us: f64,
    /// Count socket buffers as Linux does, where a packet takes 832 bytes or more, and a full one 2,304
    #[arg(long)]
    kernel_sockets: bool,
    /// Cap what a subscriber may hold back behind gaps, as some of the swarm's seeds do
    #[arg(long, value_name = "KIB")]
    held_kib: Option<usize>,
    /// Let timers fire only at multiples of this, to see what late wake-ups do
    #[arg(long, default_value_t = 0, value_name = "US")]
    timer_tick_us: u32,
    /// Print what everyone did in each tenth of a second, as the run goes
    #[arg(long)]
    timeline: bool,
    // This also fails a run that recovers too slowly or too dearly, which is a verdict and no measured gain. Off
    // because those bounds go beyond the promises, and a workload may overload the bus on purpose. Turn it on to judge
    // as the swarms do. See journal/scoring.md.
    /// Judge stability too, as the swarms do
    #[arg(long)]
    stability: bool,
    #[command(flatten)]
    memory: MemoryCap,
}

#[derive(Clone, Copy, clap::Args)]
pub struct MemoryCap {
    /// Stop, and report a failure, on using this much memory [default: four fifths of what is free]
    #[arg(long, value_name = "GIB", value_parser = positive)]
    pub memory_gib: Option<f64>,
}

impl MemoryCap {
    pub fn bytes(self) -> Option<u64> {
        self.memory_gib.map(|gib| (gib * f64::from(1 << 30)) as u64).or_else(lineside_sim::default_memory_cap)
    }
}

pub fn main(Arguments { options, simulator }: Arguments) -> anyhow::Result<ExitCode> {
    let Plan { mut workload, scale, .. } = options.plan()?;
    simulator.shorten(&mut workload);
    let plan = Arc::new(Plan::new(&workload, scale));
    let outcome = simulator.simulate(&plan)?;
    println!("{}", outcome.costs);
    let report = match simulator.stability {
        true => outcome.stability_report(&plan, simulator.conditions().hold()),
        false => outcome.report(&plan),
    };
    options.conclude(&report)
}

impl Simulator {
    fn shorten(&self, workload: &mut Workload) {
        if let Some(duration_s) = self.duration {
            workload.duration_s = duration_s;
            workload.warmup_s = workload.warmup_s.min(duration_s / 2.0);
        }
    }

    fn conditions(&self) -> Conditions {
        let Self { packet_cost, message_cost, coding_cost, wake_us, kernel_sockets, held_kib, timer_tick_us, .. } =
            *self;
        Conditions { packet_cost, message_cost, coding_cost, wake_us, kernel_sockets, held_kib, timer_tick_us }
    }

    fn simulate(&self, plan: &Arc<Plan>) -> anyhow::Result<Outcome> {
        let threads = self.threads.map_or_else(|| useful_threads(plan), NonZero::get);

        let bar = ProgressBar::new((plan.duration - START) as u64);
        bar.set_style(ProgressStyle::with_template("simulated {msg} {wide_bar} {elapsed}, about {eta} to go")?);
        let began = Instant::now();
        let limits = Limits { memory_bytes: self.memory.bytes(), ..Limits::default() };
        let options = Options { threads, limits, ..self.conditions().options() };
        let mut last: Option<Moment> = None;
        let mut outcome = lineside_sim::simulate(plan, &options, |now| {
            bar.set_message(format!("{:.1} s of {} s", seconds(now.at), seconds(plan.duration)));
            bar.set_position((now.at - START) as u64);
            if self.timeline {
                let line = last.as_ref().map_or_else(Moment::heading, |last| now.since(last).to_string());
                bar.suspend(|| println!("{line}"));
            }
            last = Some(now);
        })?;
        bar.finish_and_clear();

        outcome.run.wall_s = began.elapsed().as_secs_f64();
        if let Some(duration_s) = self.duration {
            outcome.run.caveats.push(format!("the feeds were stopped after {duration_s} s"));
        }
        Ok(outcome)
    }
}

pub fn cores() -> usize {
    std::thread::available_parallelism().map_or(1, NonZero::get)
}

fn useful_threads(plan: &Plan) -> usize {
    let first_desk: f64 = plan.interest(0).first.iter().map(|&topic| plan.topics[topic].rate).sum();
    ((first_desk * plan.subscribers.len() as f64 / DELIVERIES_PER_THREAD) as usize).clamp(1, cores())
}

fn not_negative(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|value: &f64| value.is_finite() && *value >= 0.0).ok_or("expected a number, 0 or above")
}

fn positive(text: &str) -> Result<f64, &'static str> {
    text.parse().ok().filter(|value: &f64| value.is_finite() && *value > 0.0).ok_or("expected a number above 0")
}
