//! The times by which a run is judged. They follow from the file and the size of the hold, before anything runs.

use std::collections::{BTreeMap, BTreeSet};

use lineside_workload::{Effect, FOREVER, Fault, Nanos, Plan, Process, SECOND, START, Span, nanos, seconds};

use crate::desk::interval_length;
use crate::path::{Path, Paths};
use crate::physics::Physics;

/// A desk must be current within so many times par.
const PARS_TO_BE_CURRENT: i64 = 3;
/// Par gains this many round trips, for a desk to notice, ask and speed up.
const ROUND_TRIPS_IN_PAR: i64 = 4;
/// With a small hold, what arrives during a recovery has to be fetched too. Par is multiplied by this.
const SMALL_HOLD_FACTOR: i64 = 3;
/// How long after every desk had to be current the bus must be back to normal.
const SETTLING: Nanos = 5 * SECOND;
/// For how long it is then watched.
const WATCHED: Nanos = 2 * SECOND;

/// How much a subscriber may hold back behind gaps.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Hold {
    /// The bus's default, or more.
    Default,
    /// Less, which triples par.
    Small,
}

/// The least `duration_s` at which every rule that can be judged is. The plan's own must already cover its faults and
/// profiles.
pub fn verdict_time_s(plan: &Plan, physics: &Physics, hold: Hold) -> f64 {
    seconds(Terms::new(plan, physics, hold).verdict_time())
}

pub(super) struct Terms<'a> {
    pub(super) plan: &'a Plan,
    pub(super) physics: &'a Physics,
    /// By subscriber.
    pub(super) paths: Vec<Path>,
    /// Par with its allowances, for each `[[fault]]` that impairs, ends and is feasible.
    pub(super) pars: BTreeMap<usize, Nanos>,
    overload_par: Option<Nanos>,
    /// The times of all the faults that leave a backlog, in order.
    backlogs: BTreeSet<(Nanos, Nanos)>,
}

fn is_strike(plan: &Plan, fault: &Fault) -> bool {
    let must_end = match fault.effect {
        Effect::Slow { .. } => true,
        Effect::Link(link) => link.loss < 1.0,
        _ => false,
    };
    plan.impairment_by(fault).is_some() && (!must_end || fault.span.until < FOREVER)
}

impl<'a> Terms<'a> {
    pub(super) fn new(plan: &'a Plan, physics: &'a Physics, hold: Hold) -> Self {
        let paths = Paths::new(plan);
        let mut round_trips = BTreeMap::new();
        let mut worst: Vec<Path> = plan.processes().map(|process| paths.worst_of(process)).collect();
        for (process, path) in plan.processes().zip(&worst) {
            for fault in plan.faults_of(process) {
                let longest = round_trips.entry(fault.entry).or_default();
                *longest = path.round_trip.max(*longest);
            }
        }
        let factor = if hold == Hold::Small { SMALL_HOLD_FACTOR } else { 1 };
        let allowed = |par_s: f64, round_trip: Nanos| factor * (nanos(par_s) + ROUND_TRIPS_IN_PAR * round_trip);
        let feasible = physics.faults.iter().filter(|fault| fault.feasible);
        let pars =
            feasible.filter_map(|fault| Some((fault.entry, allowed(fault.par_s?, *round_trips.get(&fault.entry)?))));
        let longest = worst.iter().map(|path| path.round_trip).max().unwrap_or(0);
        // One who never comes back asks for nothing, but a switch that never remembers leaves copies on the link.
        let leaves_backlog = |fault: &&Fault| fault.span.until < FOREVER || fault.effect == Effect::Forget;
        let strikes = plan.faults.iter().filter(|fault| is_strike(plan, fault)).filter(leaves_backlog);
        Terms {
            backlogs: strikes.map(|fault| (fault.span.from, fault.span.until)).collect(),
            plan,
            physics,
            pars: pars.collect(),
            overload_par: physics.overload.and_then(|overload| Some(allowed(overload.par_s?, longest))),
            paths: worst.split_off(plan.publishers.len()),
        }
    }

    /// The faults after which a process has to recover. A narrowing that never ends is just the network that it has.
    pub(super) fn strikes_of(&self, process: Process) -> Vec<&'a Fault> {
        self.plan.faults_of(process).filter(|fault| is_strike(self.plan, fault)).collect()
    }

    /// What [`deadline`](Self::deadline) is on a path too full to have a par: twice the time that the bare backlogs need,
    /// and a second, if that is within the window. Faults count together if one begins before the others are got over.
    pub(super) fn deadline_when_cramped(&self, fault: &Fault, fullness: f64) -> Nanos {
        let needed_s = |struck_s: f64| 2.0 * struck_s * fullness / (1.0 - fullness) + 1.0;
        let (mut struck_s, mut lifted) = (0.0, -FOREVER);
        for &(from, until) in &self.backlogs {
            if seconds(from - lifted) > needed_s(struck_s) {
                if from > fault.span.from {
                    break;
                }
                struck_s = 0.0;
            }
            (struck_s, lifted) = (struck_s + seconds(until - from), lifted.max(until));
        }
        let is_feasible = fault.span.until < FOREVER && struck_s + needed_s(struck_s) < seconds(self.plan.window);
        if is_feasible { fault.span.until + nanos(needed_s(struck_s)) } else { FOREVER }
    }

    /// When those struck by a fault that impairs must be current again, which is [`FOREVER`] if that is too much to ask.
    pub(super) fn deadline(&self, fault: &Fault) -> Nanos {
        self.pars.get(&fault.entry).map_or(FOREVER, |par| fault.span.until + PARS_TO_BE_CURRENT * par)
    }

    /// When a good bus would have them current.
    pub(super) fn target(&self, fault: &Fault) -> Nanos {
        self.pars.get(&fault.entry).map_or(FOREVER, |par| fault.span.until + par)
    }

    pub(super) fn verdict_time(&self) -> Nanos {
        let deadlines =
            self.plan.faults.iter().map(|fault| self.deadline(fault)).filter(|&deadline| deadline < FOREVER);
        let watched = self.calm_times().ok().flatten().map(|[_, after]| after.until);
        let overload = self.physics.overload.map(|overload| overload.span.until + SECOND);
        deadlines.chain(watched).chain(overload).fold(self.plan.warmup + WATCHED, Nanos::max)
    }

    /// Whole intervals before the first trouble and well after the last, if there is any trouble.
    ///
    /// # Errors
    /// With the reason, if the two could not be compared.
    pub(super) fn calm_times(&self) -> Result<Option<[Span; 2]>, &'static str> {
        let (plan, mut troubles, mut churn) = (self.plan, Vec::new(), Vec::new());
        for fault in &plan.faults {
            match fault.effect {
                Effect::Resubscribe { .. } => churn.push(fault.span),
                Effect::Clock { .. } => {}
                _ if fault.span.until >= FOREVER && fault.span.from <= 0 => {}
                _ if fault.span.until >= FOREVER => return Err("a fault begins and never ends"),
                _ if plan.impairment_by(fault).is_none() => troubles.push(fault.span),
                _ if self.physics.of_fault(fault.entry).is_some_and(|bounds| !bounds.feasible) => {
                    return Err("a fault is not feasible");
                }
                _ => troubles.extend(
                    Some(Span { until: self.deadline(fault), ..fault.span }).filter(|span| span.until < FOREVER),
                ),
            }
        }
        if let Some(overload) = self.physics.overload {
            let par = self.overload_par.ok_or("the load leaves no room to get over its peak")?;
            troubles.push(Span { until: overload.span.until + PARS_TO_BE_CURRENT * par, ..overload.span });
            let slopes = plan.workload.feeds.iter().flat_map(|feed| feed.profile.windows(2));
            let slopes = slopes.filter(|pair| pair[0].1 != pair[1].1);
            troubles.extend(slopes.map(|pair| Span { from: nanos(pair[0].0), until: nanos(pair[1].0) }));
        }
        let Some(first) = troubles.iter().map(|span| span.from).min() else { return Ok(None) };
        // Churn that had begun by then is part of what is normal.
        if churn.first().is_some_and(|span| span.from >= first) {
            troubles.extend(churn);
        }
        let last = troubles.iter().map(|span| span.until).fold(first, Nanos::max);

        let interval = interval_length(plan);
        let round_down = |at: Nanos| at - (at - START).rem_euclid(interval);
        let round_up = |at: Nanos| round_down(at + interval - 1);
        let before =
            Span { from: round_up(plan.warmup).min(round_down(round_down(first) - SECOND)), until: round_down(first) };
        if before.from < 0 {
            return Err("the feeds have no calm second before the first fault");
        }
        let from = round_up(last + SETTLING);
        Ok(Some([before, Span { from, until: round_up(from + WATCHED) }]))
    }
}
