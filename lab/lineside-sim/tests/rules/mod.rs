//! Assertions on a report that name the worst rule that it breaks, so that an expected failure accepts nothing worse.

#![allow(dead_code, reason = "each test program uses only some")]

use lineside_check::Report;
use lineside_sim::swarm::{Failure, trial};

pub const UNFAULTED_LOSS: &str = "desks with no fault lost messages";
pub const HEALTHY_LOSS: &str = "healthy desks lost messages";
pub const SAVABLE_LOSS: &str = "savable messages were lost";
pub const ANY_LOSS: &str = "messages were lost";
pub const FREEZE: &str = "healthy desks froze";

/// The message lists every kind of promise that was broken, as in `broken promises: [Late]`.
#[track_caller]
pub fn assert_promises(report: &Report) {
    assert!(report.missing.is_empty(), "records are missing: {report}");
    assert!(report.kept_promises(), "broken promises: {:?}: {report}", report.violations_by_kind.keys());
}

#[track_caller]
pub fn assert_no_loss(report: &Report) {
    assert_no_needless_loss(report);
    assert!(report.owed_lost == 0, "{ANY_LOSS}: {report}");
}

#[track_caller]
fn assert_no_needless_loss(report: &Report) {
    assert_promises(report);
    lineside_seeds::count_lost(report.owed_lost);
    assert!(report.lost_with_no_fault.min(report.healthy_lost) == 0, "{UNFAULTED_LOSS}: {report}");
    assert!(report.healthy_lost == 0, "{HEALTHY_LOSS}: {report}");
    assert!(report.needless_loss.is_none(), "{SAVABLE_LOSS}: {report}");
}

#[track_caller]
pub fn assert_passed(report: &Report) {
    if !report.passed() {
        assert_no_needless_loss(report);
        assert!(report.instabilities().is_empty(), "the bus was unstable: {report}");
        assert!(report.unmet.is_empty(), "the workload's requirements were not met: {report}");
        assert!(report.frozen.is_none(), "{FREEZE}: {report}");
        panic!("nothing was proven: {report}");
    }
}

#[track_caller]
pub fn assert_passed_with_no_loss(report: &Report) {
    if report.owed_lost > 0 {
        assert_no_loss(report);
    }
    assert_passed(report);
}

/// The swarm's [`trial`] of a small workload.
#[track_caller]
pub fn assert_trial(text: &str) {
    let Err(failure) = trial(text) else { return };
    if let Failure::Judged(report) = &failure {
        assert_no_loss(report);
    }
    panic!("{failure}");
}
