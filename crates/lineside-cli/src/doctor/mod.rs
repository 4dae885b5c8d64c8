//! Multicast fails quietly. These checks make it say why.

pub mod arp;
mod firewall;
pub mod host;
pub mod lans;
pub mod link;
pub mod neighbours;
pub mod paths;
pub mod probe;
pub mod querier;
pub mod routes;

use std::collections::BTreeSet;
use std::fmt;

use lineside::Config;
use serde::Serialize;

/// The MTU that the bus needs: its largest datagram, with the IP and UDP headers.
fn largest_packet(config: &Config) -> usize {
    config.max_datagram + 28
}

/// The outcome of one check.
#[derive(Serialize)]
pub struct Finding {
    pub check: &'static str,
    pub verdict: Verdict,
    pub detail: String,
    /// What to do about it.
    pub cure: Option<String>,
}

#[derive(Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "lowercase")]
pub enum Verdict {
    Ok,
    /// Nothing is known either way.
    Skipped,
    /// The bus works, but slowly, or not for long, or not where it was meant to.
    Warning,
    Failure,
}

/// A check's name, from which its findings are made.
#[derive(Clone, Copy)]
struct Check(&'static str);

impl Check {
    fn ok(self, detail: impl ToString) -> Finding {
        Finding { check: self.0, verdict: Verdict::Ok, detail: detail.to_string(), cure: None }
    }

    fn skipped(self, detail: impl ToString, cure: impl ToString) -> Finding {
        Finding { verdict: Verdict::Skipped, ..self.failure(detail, cure) }
    }

    fn warning(self, detail: impl ToString, cure: impl ToString) -> Finding {
        Finding { verdict: Verdict::Warning, ..self.failure(detail, cure) }
    }

    fn failure(self, detail: impl ToString, cure: impl ToString) -> Finding {
        Finding { verdict: Verdict::Failure, cure: Some(cure.to_string()), ..self.ok(detail) }
    }
}

impl fmt::Display for Finding {
    fn fmt(&self, out: &mut fmt::Formatter<'_>) -> fmt::Result {
        let verdict = match self.verdict {
            Verdict::Ok => "ok",
            Verdict::Skipped => "-",
            Verdict::Warning => "WARN",
            Verdict::Failure => "FAIL",
        };
        writeln!(out, "{verdict:<5} {:<10} {}", self.check, self.detail)?;
        let label = if self.verdict == Verdict::Skipped { "to check" } else { "cure" };
        self.cure.iter().try_for_each(|cure| writeln!(out, "{:17}{label}: {cure}", ""))
    }
}

/// The first few, if there are any.
fn some_of<T: fmt::Display + Ord>(items: impl Iterator<Item = T>, may_be_more: bool) -> Option<String> {
    const NAMED: usize = 3;
    let all = BTreeSet::from_iter(items);
    let named = Vec::from_iter(all.iter().take(NAMED).map(T::to_string)).join(", ");
    match all.len() {
        0 => None,
        1..=NAMED if may_be_more => Some(format!("{named} and perhaps more")),
        1..=NAMED => Some(named),
        count if may_be_more => Some(format!("{named} and at least {} more", count - NAMED)),
        count => Some(format!("{named} and {} more", count - NAMED)),
    }
}
