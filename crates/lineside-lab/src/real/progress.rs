//! Shows how a run is going.

use std::io::{IsTerminal, stderr};

use lineside_workload::{Nanos, Plan, SECOND, seconds};

use super::View;
use super::worker::Status;

/// One line on standard error: rewritten in place on a terminal, and otherwise repeated now and then.
pub struct Line {
    duration: Nanos,
    next: Nanos,
    on_terminal: bool,
}

impl Line {
    pub fn new(plan: &Plan) -> Self {
        Self { duration: plan.duration, next: 0, on_terminal: stderr().is_terminal() }
    }

    pub fn show(&mut self, view: &View) {
        if view.now < self.next {
            return;
        }
        let total = |field: fn(&Status) -> u64| view.statuses.values().map(field).sum::<u64>();
        let line = format!(
            "{:5.1} of {} s: {} published, {} delivered, {} loss notices, {} violations",
            seconds(view.now),
            seconds(self.duration),
            total(|status| status.published),
            total(|status| status.delivered),
            total(|status| status.notices),
            total(|status| status.violations),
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
