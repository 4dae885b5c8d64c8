//! What a case is given, and what it has found so far.

use std::fmt::Display;
use std::path::PathBuf;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use lineside_check::Report;

pub struct Bench {
    pub equipment: PathBuf,
    pub is_timed: bool,
    has_failed: AtomicBool,
}

impl Bench {
    pub fn new(equipment: PathBuf, is_timed: bool) -> Self {
        Self { equipment, is_timed, has_failed: AtomicBool::new(false) }
    }

    pub fn has_failed(&self) -> bool {
        self.has_failed.load(Relaxed)
    }

    pub fn expect(&self, holds: bool, what: impl Display) {
        println!("  {:<5} {what}", if holds { "ok" } else { "FAIL" });
        self.has_failed.fetch_or(!holds, Relaxed);
    }

    /// `took_s` is none if it never happened.
    pub fn expect_within(&self, limit_s: f64, took_s: Option<f64>, what: &str) {
        match took_s {
            Some(took_s) if self.is_timed => {
                self.expect(took_s <= limit_s, format!("{what} within {took_s:.2} s (limit {limit_s})"));
            }
            Some(_) => self.expect(true, what),
            None => self.expect(false, format!("{what}: never")),
        }
    }

    pub fn expect_nothing_lost(&self, report: &Report) {
        let Report { owed_lost, owed_pairs, violations, .. } = report;
        let holds = report.kept_promises() && *owed_lost == 0 && *owed_pairs > 0;
        self.expect(holds, format!("{violations} promises broken, and {owed_lost} of {owed_pairs} messages lost"));
        if !holds {
            println!("{report}");
        }
    }
}
