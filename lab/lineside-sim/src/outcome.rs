//! What a simulation leaves behind, and its verdict.

use lineside_check::{Breach, Hold, Report, Run};
use lineside_workload::{Plan, seconds};

use crate::costs::Costs;
use crate::limits::Limit;

/// What a simulation leaves behind.
pub struct Outcome {
    /// What every application saw, for [`lineside_check::judge`].
    pub run: Run,
    /// What it cost.
    pub costs: Costs,
    /// The limit that cut it short, if one did.
    pub stopped_by: Option<Limit>,
}

impl Outcome {
    /// Judges the run. One that was cut short fails, for want of its end.
    pub fn report(&self, plan: &Plan) -> Report {
        self.admit_limit(lineside_check::judge(plan, &self.run))
    }

    /// The same, with the tests of stability.
    pub fn stability_report(&self, plan: &Plan, hold: Hold) -> Report {
        self.admit_limit(lineside_check::judge_stability(plan, &self.run, hold))
    }

    fn admit_limit(&self, mut report: Report) -> Report {
        if let Some(limit) = self.stopped_by {
            report.gave_up = true;
            let ended_s = seconds(self.run.ended);
            report.missing = vec![format!("everything after {ended_s:.1} s, when the simulation reached {limit}")];
            // What was still on its way might yet have been settled in time.
            report.violations -= report.violations_by_kind.remove(&Breach::Unsettled).unwrap_or(0);
            report.examples.retain(|example| example.breach != Breach::Unsettled);
        }
        report
    }
}
