//! Shows how a run is going.

use std::collections::BTreeMap;
use std::io::{IsTerminal, stderr};

use lineside_workload::{Nanos, Plan, Process, SECOND, seconds};

use super::View;

/// One line on standard error: rewritten in place on a terminal, and otherwise repeated now and then.
pub struct Line {
    duration: Nanos,
    next: Nanos,
    on_terminal: bool,
    latest: BTreeMap<Process, [u64; 4]>,
    totals: [u64; 4],
}

impl Line {
    pub fn new(plan: &Plan) -> Self {
        Self {
            duration: plan.duration,
            next: 0,
            on_terminal: stderr().is_terminal(),
            latest: BTreeMap::new(),
            totals: [0; 4],
        }
    }

    pub fn show(&mut self, view: &View) {
        for (&process, status) in view.statuses {
            let counts = [status.published, status.delivered, status.notices, status.violations];
            let before = self.latest.insert(process, counts).unwrap_or_default();
            for ((total, count), before) in self.totals.iter_mut().zip(counts).zip(before) {
                // A new life counts from zero.
                *total += count.checked_sub(before).unwrap_or(count);
            }
        }
        if view.now < self.next {
            return;
        }
        let ([published, delivered, notices, violations], now) = (self.totals, seconds(view.now));
        let line = format!(
            "{now:5.1} of {} s: {published} published, {delivered} delivered, {notices} loss notices, \
             {violations} violations",
            seconds(self.duration),
        );
        if self.on_terminal {
            eprint!("\r\x1b[K{line}");
        } else {
            eprintln!("{line}");
            self.next = view.now + (self.duration / 30).max(5 * SECOND);
        }
    }
}

impl Drop for Line {
    fn drop(&mut self) {
        if self.on_terminal {
            eprint!("\r\x1b[K");
        }
    }
}
