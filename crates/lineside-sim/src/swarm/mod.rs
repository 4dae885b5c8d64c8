//! Many small simulations with random topologies and faults, each judged against every promise.

mod scenario;

use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;

use lineside_check::{Report, judge};
use lineside_workload::{Plan, Scale, Workload};

pub use self::scenario::scenario;
use crate::{Options, simulate};

/// Why a workload failed.
pub enum Failure {
    /// A promise was broken, or a healthy desk lost a message.
    Judged(Box<Report>),
    /// Something panicked, or refused the workload.
    Aborted(String),
}

/// Simulates and judges the workload in `text`, which is usually a [`scenario`].
///
/// # Errors
/// If the bus broke a promise, lost a message at a healthy desk, or panicked.
pub fn trial(text: &str) -> Result<Report, Failure> {
    let run = || -> Result<Report, Box<dyn std::error::Error>> {
        let plan = Arc::new(Plan::new(&Workload::parse(text)?, Scale::default()));
        Ok(judge(&plan, &simulate(&plan, &Options::default(), |_| {})?.run))
    };
    match panic::catch_unwind(AssertUnwindSafe(run)) {
        Ok(Ok(report)) if report.passed() && report.healthy_lost == 0 => Ok(report),
        Ok(Ok(report)) => Err(Failure::Judged(Box::new(report))),
        Ok(Err(error)) => Err(Failure::Aborted(error.to_string())),
        Err(panic) => {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(Failure::Aborted(format!("panic: {}", message.unwrap_or("no message"))))
        }
    }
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
                None => write!(f, "no record of {}", report.missing.join(", ")),
            },
            Self::Aborted(reason) => f.write_str(reason),
        }
    }
}
