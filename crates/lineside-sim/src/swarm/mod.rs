//! Many small simulations with random topologies and faults, each judged against every promise.

mod scenario;

use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;

use lineside_check::{Report, judge};
use lineside_workload::{Effect, Fault, Feed, MILLISECOND, Nanos, Plan, SECOND, Scale, Workload};

pub use self::scenario::scenario;
use crate::layout::link_delays_us;
use crate::{Options, simulate};

/// What a desk is given, once the last fault has ended, to fetch all that it missed.
const RECOVERY: Nanos = SECOND;

/// Why a workload failed.
pub enum Failure {
    /// A promise was broken, or a message was lost that could have been repaired.
    Judged(Box<Report>),
    /// Something panicked, or refused the workload.
    Aborted(String),
}

/// What a workload file cannot say follows from its seed: one in eight has the least memory that a subscriber may be
/// given, and two in five have coarse timers.
fn options(workload_seed: u64) -> Options {
    let held_bytes = (workload_seed % 8 == 7).then_some(64 * 1024);
    let timer_tick = [0, 0, 0, MILLISECOND / 10, MILLISECOND][(workload_seed % 5) as usize];
    Options { held_bytes, timer_tick, ..Options::default() }
}

/// Simulates and judges the workload in `text`, which is usually a [`scenario`].
///
/// # Errors
/// If the bus broke a promise, lost a message needlessly, or panicked.
pub fn trial(text: &str) -> Result<Report, Failure> {
    let run = || -> Result<(Report, bool), Box<dyn std::error::Error>> {
        let plan = Arc::new(Plan::new(&Workload::parse(text)?, Scale::default()));
        let judged = |options| simulate(&plan, &options, |_| {}).map(|outcome| judge(&plan, &outcome.run));
        let lost_nothing = |report: &Report| report.healthy_lost == 0 && (may_lose(&plan) || report.owed_lost == 0);
        let (options, enough) = (options(plan.seed), bytes_to_hold(&plan));
        let mut report = judged(options)?;
        // With too little memory for the distance a desk must still keep the promises, and with enough, lose nothing.
        if report.kept_promises() && !lost_nothing(&report) && options.held_bytes.is_some_and(|bytes| bytes < enough) {
            report = judged(Options { held_bytes: Some(enough), ..options })?;
        }
        let passed = report.passed() && lost_nothing(&report);
        Ok((report, passed))
    };
    match panic::catch_unwind(AssertUnwindSafe(run)) {
        Ok(Ok((report, true))) => Ok(report),
        Ok(Ok((report, false))) => Err(Failure::Judged(Box::new(report))),
        Ok(Err(error)) => Err(Failure::Aborted(error.to_string())),
        Err(panic) => {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(Failure::Aborted(format!("panic: {}", message.unwrap_or("no message"))))
        }
    }
}

/// Notices keep the promises, but a bus could hide behind them. They are needed only if a process died or dropped a
/// topic with messages on their way, or trouble lasted for nearly a window.
fn may_lose(plan: &Plan) -> bool {
    let impairing = || plan.faults.iter().filter(|fault| plan.impairment_by(fault).is_some());
    let from = impairing().map(|fault| fault.span.from.max(0)).min().unwrap_or(0);
    let until = impairing().map(|fault| fault.span.until).max().unwrap_or(0);
    let is_final = |fault: &Fault| matches!(fault.effect, Effect::Crash | Effect::Resubscribe { .. });
    until - from + RECOVERY > plan.window || plan.faults.iter().any(is_final)
}

/// What arrives while a lost packet is repaired has to be held, as in any protocol that delivers in order. This is
/// four of the longest round trips at the mean rate.
fn bytes_to_hold(plan: &Plan) -> usize {
    let bytes_per_s = |feed: &Feed| feed.rate * (feed.size.start() + feed.size.end()).max(1000) as f64 / 2.0;
    let mean_reordering_us = |fault: &Fault| match fault.effect {
        Effect::Link(link) => link.reorder * link.reorder_ms * 1e3 / 2.0,
        _ => 0.0,
    };
    let delay_us = link_delays_us(plan).chain(plan.faults.iter().map(mean_reordering_us)).fold(0.0, f64::max);
    (4.0 * 8.0 * delay_us * 1e-6 * plan.workload.feeds.iter().map(bytes_per_s).sum::<f64>()) as usize
}

/// Drops each fault that a failing workload fails without, which usually leaves one or two.
pub fn shrink(text: &str) -> String {
    const HEADER: &str = "\n[[fault]]";
    let mut parts: Vec<&str> = text.split(HEADER).collect();
    for index in (1..parts.len()).rev() {
        let fault = parts.remove(index);
        if trial(&parts.join(HEADER)).is_ok() {
            parts.insert(index, fault);
        }
    }
    parts.join(HEADER)
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Judged(report) => match report.examples.first() {
                Some(violation) => write!(f, "{violation} ({} in all)", report.violations),
                None if report.healthy_lost > 0 => write!(f, "healthy desks lost {} messages", report.healthy_lost),
                None if report.missing.is_empty() => write!(f, "{} messages were lost needlessly", report.owed_lost),
                None => write!(f, "no record of {}", report.missing.join(", ")),
            },
            Self::Aborted(reason) => f.write_str(reason),
        }
    }
}
