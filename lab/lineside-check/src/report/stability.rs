//! The verdict on whether a bus gets over trouble, and stays out of it.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a stable bus does. `docs/lab.md` has each rule in full.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Rule {
    /// Nothing is lost that had a second left in the window when the trouble ended.
    NothingSavableLost,
    /// Every desk is current within three times par, while the feeds still run.
    CurrentInTime,
    /// Five seconds later, packets a second and p99.9 are what they were before the first fault.
    BackToNormal,
    /// Beyond feasible load, more load does not bring fewer deliveries.
    NoCollapse,
    /// Each healthy desk's p99.9 is within 100 ms, and what its path adds.
    HealthyTail,
    /// Each healthy desk's freeze is within 250 ms, and what its path adds.
    HealthyFreeze,
}

/// How a run did by the rules of stability.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Stability {
    /// The rules that it broke, each once.
    pub failures: Vec<Instability>,
    /// What the workload gave no means to judge, and why.
    pub unjudged: Vec<String>,
    /// The `[[fault]]`s that impair, end and are feasible.
    pub faults: usize,
    /// Those whose targets were all current within par and its allowances, with the feeds still running.
    pub faults_within_par: usize,
}

/// One broken rule.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Instability {
    /// Which.
    pub rule: Rule,
    /// Its worst case.
    pub detail: String,
}

impl fmt::Display for Instability {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "{:?}: {}", self.rule, self.detail)
    }
}

impl Stability {
    pub(super) fn lines(&self) -> Vec<String> {
        let count = format!("{} of {} faults within par", self.faults_within_par, self.faults);
        let failures = self.failures.iter().map(|failure| format!("BROKEN {failure}"));
        failures.chain([count]).chain(self.unjudged.iter().map(|what| format!("not judged: {what}"))).collect()
    }
}
