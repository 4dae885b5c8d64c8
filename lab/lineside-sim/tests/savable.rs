//! Messages that are still in the window, and that the links could carry, are not lost.

use std::sync::Arc;

use lineside_check::Report;
use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

/// Runs a file of `workloads/savable` on three seeds.
#[track_caller]
fn assert_of(name: &str, complaint: &str, holds: impl Fn(&Report) -> bool) {
    let path = format!("{}/../../workloads/savable/{name}.toml", env!("CARGO_MANIFEST_DIR"));
    let text = std::fs::read_to_string(path).unwrap();
    for seed in 1..=3 {
        let plan = Arc::new(Plan::new(&Workload { seed, ..Workload::parse(&text).unwrap() }, Scale::default()));
        let report = simulate(&plan, &Options::default(), |_| {}).unwrap().report(&plan);
        assert!(report.kept_promises(), "{report}");
        assert!(holds(&report), "{complaint}: {report}");
    }
}

#[track_caller]
fn assert_nothing_is_lost(name: &str) {
    assert_of(name, "messages were lost", |report| report.owed_lost == 0);
}

/// Nothing is lost, and the last fault is made up for within so many seconds.
#[track_caller]
fn assert_made_up(name: &str, within_s: f64) {
    let is_prompt = |report: &Report| report.faults.last().unwrap().catch_up_s.is_some_and(|it| it < within_s);
    assert_of(name, "it was not made up in time", |report| report.owed_lost == 0 && is_prompt(report));
}

#[test]
fn a_short_cut_on_a_path_that_jitters_is_soon_made_up() {
    assert_made_up("jittery-cut", 3.0);
}

#[test]
fn a_long_cut_on_a_lossy_path_that_jitters_is_soon_made_up() {
    assert_made_up("jittery-lossy-cut", 5.0);
}

#[test]
fn a_long_cut_that_leaves_a_bad_cable_behind_is_soon_made_up() {
    assert_made_up("bad-cable", 2.5);
}

#[test]
fn the_small_debts_of_a_crowd_on_stalling_paths_do_not_wait_seconds_for_their_turns() {
    assert_of("stalling-crowd", "they were late", |report| report.p999_ms.is_some_and(|it| it < 1400.0));
}

#[test]
fn a_long_cut_on_a_path_that_keeps_stalling_is_soon_made_up() {
    assert_made_up("stalling-cut", 3.0);
}

#[test]
fn desks_without_multicast_on_a_path_that_jitters_lose_nothing() {
    assert_nothing_is_lost("jittery-peers");
}

#[test]
fn desks_without_multicast_on_a_path_that_jitters_keep_their_copies_and_stay_current() {
    assert_of("jittery-peers", "they froze", |report| report.desk_groups[0].freeze_ms.is_some_and(|it| it < 500.0));
}

#[test]
fn a_long_cut_of_a_link_that_ticking_feeds_half_fill_loses_nothing() {
    assert_nothing_is_lost("half-full-ticks");
}

#[test]
fn late_wake_ups_do_not_keep_a_backlog_unsent_until_its_publisher_crashes() {
    assert_made_up("late-wake-ups", 1.5);
}

#[test]
fn two_narrow_ports_do_not_keep_a_backlog_from_other_desks_until_its_publisher_crashes() {
    assert_of("two-narrow-ports", "the wide desks lost messages", |report| {
        report.faults.last().unwrap().catch_up_s.is_some_and(|it| it < 2.0) && report.desk_groups[1].healthy_lost == 0
    });
}

#[test]
fn every_hole_is_mended_within_a_second_after_a_publisher_has_twice_been_deaf() {
    assert_nothing_is_lost("deaf-twice");
}

#[test]
fn desks_are_current_within_a_second_after_a_publisher_has_twice_been_deaf() {
    assert_made_up("deaf-twice-running", 1.0);
}
