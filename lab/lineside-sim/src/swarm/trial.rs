//! What a small workload must pass.

use std::fmt;
use std::panic::{self, AssertUnwindSafe};
use std::sync::Arc;

use lineside_check::{Report, Verdict};
use lineside_workload::{Effect, FOREVER, Fault, Feed, Nanos, Plan, SECOND, START, Scale, Workload, seconds};

use super::world::World;
use crate::layout::link_delays_us;
use crate::{Conditions, Limits, Options, simulate};

/// What a desk is given, once the last fault has ended, to fetch all that it missed.
const RECOVERY: Nanos = SECOND;

/// Far more than any small world needs unless it has collapsed. Unlike time, it fails the same seeds on every machine.
const LIMITS: Limits = Limits { packets: Some(200_000_000), memory_bytes: None, wall: None };

/// Why a workload failed.
pub enum Failure {
    /// A promise was broken, or a message was lost that could have been repaired.
    Judged(Box<Report>),
    /// This world, which may have been made from the workload, failed in any way when judged for stability.
    Unstable(Box<World>, Box<Report>),
    /// Something panicked, or refused the workload.
    Aborted(String),
}

/// How much is asked of a small workload.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Demands {
    /// Every promise is kept, and nothing is lost needlessly.
    Promises,
    /// That, and it is stable when run again on less kind machines, with the feeds going on until the verdict.
    Stability,
}

/// Makes the [`trial`] of the workload in `text`, and then any more that is demanded. Gives the last report.
///
/// # Errors
/// If either fails.
pub fn trial_of(text: &str, demands: Demands) -> Result<Report, Failure> {
    let report = trial(text)?;
    if demands == Demands::Promises { Ok(report) } else { stability_trial(&prolonged(text)) }
}

/// Simulates a small world, and judges the promises and stability.
///
/// # Errors
/// If the bus failed either, or panicked.
pub fn stability_trial(world: &World) -> Result<Report, Failure> {
    let (report, _) = catching_panics(|| Ok(world.run(1, LIMITS, |_| {})?))?;
    // A world may be drawn in which no desk is owed anything.
    let is_empty = report.verdict() == Verdict::NotProven && report.owed_pairs == 0;
    if report.passed() || is_empty {
        Ok(report)
    } else {
        Err(Failure::Unstable(Box::new(world.clone()), Box::new(report)))
    }
}

/// Simulates a world in which desks with a fault may lose messages.
///
/// # Errors
/// If the bus broke a promise, or panicked, or any other desk lost a message.
pub fn bystander_trial(world: &World) -> Result<Report, Failure> {
    let (report, _) = catching_panics(|| Ok(world.run(1, LIMITS, |_| {})?))?;
    if report.kept_promises() && report.lost_with_no_fault == 0 {
        Ok(report)
    } else {
        Err(Failure::Judged(Box::new(report)))
    }
}

/// A valid workload as it is judged for stability.
fn prolonged(text: &str) -> World {
    let mut world = World { text: text.to_owned(), conditions: Conditions::default() };
    let plan = world.plan();
    world.conditions = Conditions::of_small_seed(plan.seed).less_kind(plan.seed);
    world.conditions.held_kib = world.conditions.held_kib.map(|kib| kib.max(bytes_to_hold(&plan).div_ceil(1024)));
    let ends = plan.faults.iter().map(|fault| fault.span.until).filter(|&until| until < FOREVER);
    let quiet = world.lasting(seconds(ends.fold(plan.duration, Nanos::max)));
    let plan = quiet.plan();
    let verdict_s = quiet.verdict_time_s(&plan, &quiet.physics(&plan));
    if verdict_s.is_finite() { quiet.lasting(verdict_s.max(plan.workload.duration_s)) } else { quiet }
}

/// Simulates and judges the workload in `text`, which is usually a [`scenario`](super::scenario()).
///
/// # Errors
/// If the bus broke a promise, lost a message needlessly, or panicked.
pub fn trial(text: &str) -> Result<Report, Failure> {
    let run = || -> Result<(Report, bool), Box<dyn std::error::Error>> {
        let plan = Arc::new(Plan::new(&Workload::parse(text)?, Scale::default()));
        let options = Options { limits: LIMITS, ..Conditions::of_small_seed(plan.seed).options() };
        let report = simulate(&plan, &options, |_| {})?.report(&plan);
        let lost_nothing = report.healthy_lost == 0 && (may_lose(&plan) || report.owed_lost == 0);
        let passed = report.kept_promises() && lost_nothing && report.needless_loss.is_none();
        Ok((report, passed))
    };
    let (report, passed) = catching_panics(run)?;
    if passed { Ok(report) } else { Err(Failure::Judged(Box::new(report))) }
}

fn catching_panics<T>(run: impl FnOnce() -> Result<T, Box<dyn std::error::Error>>) -> Result<T, Failure> {
    match panic::catch_unwind(AssertUnwindSafe(run)) {
        Ok(Ok(value)) => Ok(value),
        Ok(Err(error)) => Err(Failure::Aborted(error.to_string())),
        Err(panic) => {
            let message = panic.downcast_ref::<String>().map(String::as_str).or(panic.downcast_ref::<&str>().copied());
            Err(Failure::Aborted(format!("panic: {}", message.unwrap_or("no message"))))
        }
    }
}

/// Notices keep the promises, but a bus could hide behind them. They are needed only if a process died or dropped a
/// topic with messages on their way, or has a `max_age`, or trouble lasted for nearly a window. Which messages that
/// excuses is the checker's business.
fn may_lose(plan: &Plan) -> bool {
    let impairing = || plan.faults.iter().filter(|fault| plan.impairment_by(fault).is_some());
    let from = impairing().map(|fault| fault.span.from.max(0)).min().unwrap_or(0);
    // A small MTU is got over while it lasts. So is a lack of multicast, but only within a budget, and by desks that
    // already know their publishers.
    let has_few_desks = plan.subscribers.len() <= 4;
    let is_got_over = |fault: &Fault| match fault.effect {
        Effect::Link(link) => link.mtu.is_some() || (fault.filters() && has_few_desks && fault.span.from > START),
        _ => false,
    };
    let ends = |fault: &Fault| {
        let is_got_over = is_got_over(fault) || plan.must_be_got_over(fault);
        fault.span.until.min(if is_got_over { fault.span.from.max(0) + SECOND } else { FOREVER })
    };
    let until = impairing().map(ends).max().unwrap_or(0);
    let is_final = |fault: &Fault| matches!(fault.effect, Effect::Crash | Effect::Resubscribe { .. });
    let has_max_age = (0..plan.subscribers.len()).any(|desk| plan.max_age(desk).is_some());
    until - from + RECOVERY > plan.window || has_max_age || plan.faults.iter().any(is_final)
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
pub fn shrink(text: &str, demands: Demands) -> String {
    const HEADER: &str = "\n[[fault]]";
    let mut parts: Vec<&str> = text.split(HEADER).collect();
    for index in (1..parts.len()).rev() {
        let fault = parts.remove(index);
        if trial_of(&parts.join(HEADER), demands).is_ok() {
            parts.insert(index, fault);
        }
    }
    parts.join(HEADER)
}

impl fmt::Display for Failure {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Unstable(_, report) if report.verdict() == Verdict::NotProven => f.write_str("nothing owed arrived"),
            Self::Unstable(_, report) if report.kept_promises() => {
                let failures = report.stability.iter().flat_map(|stability| &stability.failures);
                let lost = format!("healthy desks lost {} messages", report.healthy_lost);
                let all = failures.map(ToString::to_string).chain((report.healthy_lost_with_room > 0).then_some(lost));
                let all = all.chain(report.frozen.clone().filter(|_| report.instabilities().is_empty()));
                f.write_str(&Vec::from_iter(all.chain(report.unmet.clone())).join("; "))
            }
            Self::Judged(report) | Self::Unstable(_, report) => match report.examples.first() {
                Some(violation) => write!(f, "{violation} ({} in all)", report.violations),
                None if report.missing.is_empty() && report.lost_with_no_fault.min(report.healthy_lost) > 0 => {
                    write!(f, "healthy desks lost {} messages, and never had a fault", report.lost_with_no_fault)
                }
                None if report.missing.is_empty() && report.healthy_lost > 0 => {
                    write!(f, "healthy desks lost {} messages", report.healthy_lost)
                }
                None if report.missing.is_empty() => {
                    let worst = report.needless_loss.iter().map(|worst| format!(": {worst}"));
                    write!(f, "{} messages were lost needlessly{}", report.owed_lost, String::from_iter(worst))
                }
                None => write!(f, "no record of {}", report.missing.join(", ")),
            },
            Self::Aborted(reason) => f.write_str(reason),
        }
    }
}
