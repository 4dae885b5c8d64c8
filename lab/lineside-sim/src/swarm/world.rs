//! A workload and the machines that it runs on: all that it takes to repeat a run of either swarm.

use std::fmt;
use std::sync::Arc;

use lineside_check::{Hold, Physics, Report, verdict_time_s};
use lineside_proto::Settings;
use lineside_workload::{Plan, Scale, Workload};

use super::dice::Dice;
use crate::{Conditions, Limit, Limits, Moment, Options, simulate};

/// Displays as a workload file, whose first line says how to run it.
#[derive(Clone, Debug)]
pub struct World {
    /// A valid workload, with `duration_s` on a line of its own.
    pub text: String,
    /// What the workload cannot say.
    pub conditions: Conditions,
}

impl World {
    /// The workload, spelt out.
    ///
    /// # Panics
    /// If the text is no workload.
    pub fn plan(&self) -> Plan {
        let workload = Workload::parse(&self.text).unwrap_or_else(|error| panic!("{error} in\n{}", self.text));
        Plan::new(&workload, Scale::default())
    }

    /// What any bus could do with `plan` on these machines.
    pub fn physics(&self, plan: &Plan) -> Physics {
        Physics::new(plan, self.conditions.options().charges.into())
    }

    /// Simulates it, and judges the promises and stability. Also says what cut the run short, if anything did.
    ///
    /// # Errors
    /// If the bus refuses the workload's network.
    pub fn run(
        &self,
        threads: usize,
        limits: Limits,
        progress: impl FnMut(Moment),
    ) -> Result<(Report, Option<Limit>), lineside_proto::Error> {
        let plan = Arc::new(self.plan());
        let outcome = simulate(&plan, &Options { threads, limits, ..self.conditions.options() }, progress)?;
        Ok((outcome.stability_report(&plan, self.conditions.hold()), outcome.stopped_by))
    }

    /// The least `duration_s` that gives a verdict on stability, to a tenth of a second.
    pub(super) fn verdict_time_s(&self, plan: &Plan, physics: &Physics) -> f64 {
        (verdict_time_s(plan, physics, self.conditions.hold()) * 10.0).ceil() / 10.0
    }

    pub(super) fn lasting(&self, duration_s: f64) -> Self {
        let line = |line: &str| match line.starts_with("duration_s") {
            true => format!("duration_s = {duration_s}\n"),
            false => format!("{line}\n"),
        };
        Self { text: self.text.lines().map(line).collect(), conditions: self.conditions }
    }
}

impl Conditions {
    /// One small seed in eight has the least memory that a subscriber may be given, and two in five have coarse timers.
    pub fn of_small_seed(seed: u64) -> Self {
        let (held_kib, timer_tick_us) = ((seed % 8 == 7).then_some(64), [0, 0, 0, 100, 1000][(seed % 5) as usize]);
        Self { held_kib, timer_tick_us, ..Self::default() }
    }

    /// Half the seeds pay for waking, and half have their sockets counted as a kernel would.
    pub(super) fn less_kind(self, seed: u64) -> Self {
        let mut dice = Dice::new(seed, "less kind", 0);
        Self { wake_us: dice.sometimes(2, 0.0, 1.0, 30.0), kernel_sockets: dice.one_in(2), ..self }
    }

    /// Whether par allows for a small hold.
    pub fn hold(&self) -> Hold {
        let is_small = self.held_kib.is_some_and(|kib| kib.saturating_mul(1024) < Settings::default().held_bytes);
        if is_small { Hold::Small } else { Hold::Default }
    }
}

impl fmt::Display for World {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        const COMMAND: &str = "# lineside-lab sim THIS_FILE";
        writeln!(f, "{COMMAND} --stability{}", self.conditions)?;
        self.text.lines().filter(|line| !line.starts_with(COMMAND)).try_for_each(|line| writeln!(f, "{line}"))
    }
}
