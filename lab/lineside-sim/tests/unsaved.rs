//! Full ports, full cores and crashes, where losses and late notices are hardest to avoid.

mod rules;

use std::sync::Arc;

use lineside_check::Report;
use lineside_seeds::KnownBug;
use lineside_sim::swarm::scenario;
use lineside_sim::{Charges, Options, simulate};
use lineside_workload::{Plan, Scale, Workload};
use rayon::prelude::*;

fn judged(text: &str, charges: Charges) -> Report {
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    simulate(&plan, &Options { charges, ..Options::default() }, |_| {}).unwrap().report(&plan)
}

#[track_caller]
fn assert_nothing_is_lost(text: &str, charges: Charges) {
    rules::assert_no_loss(&judged(text, charges));
}

/// A desk can date only what a heartbeat has listed, and here seconds pass between those of one publisher.
const TOO_NARROW_FOR_HEARTBEATS: &str = r#"
    duration_s = 25
    feed = [{ name = "position", publishers = 40, racks = [0, 0], topics = 64, rate = 1500, zipf = 1.2 }]
    desks = [{ name = "hopeless", count = 2, racks = [1, 1], topics = 32 }]
    fault = [{ kind = "link", on = "hopeless", policer_gbit = 0.0002, at_s = 2 }]
"#;

#[test]
fn loss_notices_are_on_time_at_a_port_too_narrow_for_the_heartbeats() {
    assert!(judged(TOO_NARROW_FOR_HEARTBEATS, Charges::default()).kept_promises(), "notices were late");
}

#[test]
fn no_notice_is_late_in_any_draw_of_a_port_too_narrow_for_the_heartbeats() {
    (1..=100).into_par_iter().for_each(|seed| {
        let report = judged(&format!("seed = {seed}\n{TOO_NARROW_FOR_HEARTBEATS}"), Charges::default());
        assert!(report.kept_promises(), "seed {seed}: notices were late");
    });
}

#[test]
fn two_narrow_ports_do_not_keep_a_long_stops_backlog_unsent_until_its_publisher_crashes() {
    let text = r#"
        duration_s = 13
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 24, rate = 4000, profile = [[12, 1], [12, 0]] }]
        desks = [{ name = "narrow", count = 2, racks = [1, 1], topics = 24 }, { name = "wide", count = 6, racks = [2, 2], topics = 24 }]
        fault = [
            { kind = "link", on = "narrow", gbit = 0.0143, buffer_kib = 36 },
            { kind = "crash", on = "publishers", at_s = 12.2 },
            { kind = "pause", on = "publishers", at_s = 2, for_s = 7 },
        ]
    "#;
    let bug = KnownBug::new("Two narrow ports keep a publisher's backlog unsent for everybody");
    bug.breaks("it lost what it had held back", 1).in_one_seed(|| {
        let report = judged(text, Charges::default());
        rules::assert_promises(&report);
        assert!(report.faults[2].catch_up_s.is_some_and(|it| it < 3.0), "it lost what it had held back");
    });
}

#[test]
fn a_desk_gets_over_a_cut_though_its_publishers_core_is_full() {
    let text = r#"
        duration_s = 18
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 200, rate = 8000, zipf = 0 }]
        desks = [{ name = "cut", count = 1, racks = [1, 1], topics = 200 }, { name = "rest", count = 8, racks = [1, 1], topics = 25, interest = "uniform" }]
        fault = [{ kind = "link", on = "cut", dir = "both", loss = 1, at_s = 2, for_s = 5 }]
    "#;
    let report = judged(text, Charges { send_ns: 1.5e5, ..Charges::default() });
    assert!(report.owed_lost == 0, "it lost {} messages", report.owed_lost);
}

/// Its packets hold a message or two each, and used to leave catch-up a quarter of the core. That took 2.5 s.
#[test]
fn a_publisher_whose_core_is_full_of_small_packets_fills_them_while_a_desk_catches_up() {
    let text = r#"
        duration_s = 9
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 8000, zipf = 0 }]
        desks = [{ name = "cut", count = 1, racks = [1, 1], topics = 16 }, { name = "rest", count = 8, racks = [1, 1], topics = 2, interest = "uniform" }]
        fault = [{ kind = "link", on = "cut", dir = "both", loss = 1, at_s = 2, for_s = 2 }]
    "#;
    let report = judged(text, Charges { send_ns: 1.5e5, receive_ns: 1e5, ..Charges::default() });
    rules::assert_no_loss(&report);
    assert!(report.faults[0].catch_up_s.is_some_and(|it| it < 1.8), "it caught up slowly: {report}");
}

/// They fetch the whole feed until their speeds have climbed, and only then get copies.
#[test]
fn desks_without_multicast_on_a_path_that_jitters_get_all_of_a_publisher_that_crashes_after_a_second() {
    let text = r#"
        duration_s = 2
        network = { jitter_us = 40000 }
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 32, rate = 4000, profile = [[1.5, 1], [1.5, 0]] }]
        desks = [{ name = "far", count = 8, racks = [1, 1], topics = 32 }]
        fault = [
            { kind = "link", on = "far", drops = "multicast" },
            { kind = "crash", on = "publishers", at_s = 0, for_s = 0.7 },
            { kind = "crash", on = "publishers", at_s = 1.8 },
        ]
    "#;
    let bug =
        KnownBug::new("Desks without multicast on a path that jitters start too slowly to get all of a short epoch");
    bug.breaks(rules::UNFAULTED_LOSS, 1).in_one_seed(|| {
        assert_nothing_is_lost(text, Charges::default());
    });
}

#[test]
fn small_worlds_whose_losses_were_never_traced_lose_nothing() {
    let seeds = [1_000_000_000_016_059, 1_000_000_000_017_055, 713_464, 81_428_000_038_032, 1_081_428_000_025_494];
    let cases = seeds.into_iter().flat_map(|seed| (0..10).map(move |draw| (seed, draw)));
    let bug = KnownBug::new("These small workloads lose messages, for causes that have not been traced");
    bug.breaks(rules::SAVABLE_LOSS, 22).in_seeds(cases, |(seed, draw)| {
        rules::assert_trial(
            &scenario(seed).replace(&format!("seed = {seed}"), &format!("seed = {}", seed + 40 * draw)),
        );
    });
}

#[test]
fn two_hundred_desks_lose_nothing_though_their_thin_publishers_are_behind_a_policer() {
    let text = include_str!("../../../workloads/hard/policed-thin-publishers.toml");
    let bug = KnownBug::new("Two hundred desks lose messages when their thin publishers are behind a policer");
    bug.breaks(rules::ANY_LOSS, 4)
        .breaks(rules::SAVABLE_LOSS, 3)
        .in_seeds(1..=9, |seed| assert_nothing_is_lost(&format!("seed = {seed}\n{text}"), Charges::default()));
}
