//! Many small simulations with random topologies and faults, each judged against every promise.

mod scenario;

use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;

use lineside_check::{Report, judge};
use lineside_workload::{Effect, Fault, Nanos, Plan, SECOND, Scale, Workload};

pub use self::scenario::scenario;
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

/// The cap on held messages that goes with a workload's seed. One in eight has the least that the bus allows.
pub fn held_kib(workload_seed: u64) -> Option<usize> {
    (workload_seed % 8 == 7).then_some(64)
}

/// Simulates and judges the workload in `text`, which is usually a [`scenario`].
///
/// # Errors
/// If the bus broke a promise, lost a message needlessly, or panicked.
pub fn trial(text: &str) -> Result<Report, Failure> {
    let run = || -> Result<(Report, bool), Box<dyn std::error::Error>> {
        let plan = Arc::new(Plan::new(&Workload::parse(text)?, Scale::default()));
        let options = Options { held_bytes: held_kib(plan.seed).map(|kib| kib * 1024), ..Options::default() };
        let report = judge(&plan, &simulate(&plan, &options, |_| {})?.run);
        let passed = report.passed() && report.healthy_lost == 0 && (may_lose(&plan) || report.owed_lost == 0);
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
