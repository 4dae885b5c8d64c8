//! Crowds whose requests, or whose repairs, all cross one line at the publishers' end.

use std::sync::Arc;

use lineside_check::Report;
use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

fn run(text: &str) -> Report {
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    simulate(&plan, &Options::default(), |_| {}).unwrap().report(&plan)
}

#[track_caller]
fn assert_nothing_is_lost(text: &str) {
    let report = run(text);
    assert!(report.kept_promises() && report.notices == 0, "{report}");
}

#[test]
fn desks_whose_requests_are_policed_lose_nothing() {
    assert_nothing_is_lost(include_str!("../../../workloads/hard/policed-way-back.toml"));
}

#[test]
fn desks_whose_reports_alone_would_fill_the_way_back_lose_nothing() {
    assert_nothing_is_lost(include_str!("../../../workloads/hard/starved-way-back.toml"));
}

#[test]
fn a_crowd_gets_over_a_cut_through_its_publishers_policer() {
    assert_nothing_is_lost(include_str!("../../../workloads/hard/policed-publishers.toml"));
}

#[test]
fn hopeless_desks_cost_the_others_behind_their_publishers_policer_nothing() {
    let report = run(include_str!("../../../workloads/hard/policed-hopeless.toml"));
    assert!(report.kept_promises() && report.lost_with_no_fault == 0, "{report}");
}
