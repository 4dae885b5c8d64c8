//! Crowds whose requests, or whose repairs, all cross one line at the publishers' end.

use std::sync::Arc;

use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

#[track_caller]
fn assert_nothing_is_lost(text: &str) {
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    let report = simulate(&plan, &Options::default(), |_| {}).unwrap().report(&plan);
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
