//! Small copies of control centres that collapsed on load which their networks could carry.

mod rules;

use std::sync::Arc;

use lineside_check::{Report, Verdict, judge};
use lineside_seeds::KnownBug;
use lineside_sim::{Charges, Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

fn judged(text: &str, held_bytes: Option<usize>) -> Report {
    judged_with(text, Options { held_bytes, ..Options::default() })
}

fn judged_with(text: &str, options: Options) -> Report {
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    judge(&plan, &simulate(&plan, &options, |_| {}).unwrap().run)
}

/// Runs a workload in which nothing may be lost, and no healthy desk freeze.
fn run(text: &str, held_bytes: Option<usize>) -> Report {
    let report = judged(text, held_bytes);
    rules::assert_passed_with_no_loss(&report);
    report
}

#[track_caller]
fn draw(seed: u64, text: &str) -> Report {
    judged(&format!("seed = {seed}\n{text}"), None)
}

fn assert_few_naks_for_each_shared_loss(report: &Report) {
    rules::assert_passed(report);
    let naks = report.naks_per_shared_loss.expect("losses were shared");
    assert!(naks <= 5.0, "too many NAKs for each shared loss: {naks}");
}

fn assert_of_draws(text: &str, holds: fn(&Report) -> bool) {
    for seed in 1..=3 {
        let report = judged(&format!("seed = {seed}\n{text}"), None);
        assert!(report.kept_promises() && holds(&report), "{report}");
    }
}

/// Its uplink carried every stream on a trunk and on a branch, and the median desk saw no reason for longer blocks.
#[test]
fn a_rack_that_wants_every_topic_keeps_up_though_it_is_a_minority() {
    run(include_str!("../../../workloads/strained/minority.toml"), None);
}

/// Strain merged the lanes, which brought each port three times what it could carry, and so kept them merged.
#[test]
fn strain_does_not_bring_desks_more_that_they_do_not_want() {
    let report = judged(include_str!("../../../workloads/strained/merging.toml"), None);
    assert!(matches!(report.verdict(), Verdict::Passed | Verdict::Late) && report.owed_lost == 0, "{report}");
}

/// A new load began on the quickest lanes, and overflowed the ports before any desk could say so.
#[test]
fn a_new_load_on_narrow_ports_freezes_nobody() {
    run(include_str!("../../../workloads/strained/merging.toml"), None);
}

/// The switch had no entries left for shadows, and sent them all to desks that had missed nothing.
#[test]
fn catching_up_takes_no_more_groups_than_the_bus_was_given() {
    let report = run(include_str!("../../../workloads/strained/flooding.toml"), None);
    assert_eq!(report.flooded_groups, Some(0), "{report}");
}

/// They left the lanes with a debt that they could have held, and then needed a second copy of the feed for good.
#[test]
fn a_crowd_gets_over_a_short_cut_on_a_link_with_no_room_for_two_feeds() {
    run(include_str!("../../../workloads/strained/leaving.toml"), Some(6 << 20));
}

#[test]
fn a_crowd_on_a_link_with_no_room_for_two_feeds_does_not_stay_frozen_after_a_short_cut() {
    run(&format!("seed = 7712\n{}", include_str!("../../../workloads/strained/leaving.toml")), Some(6 << 20));
}

/// Each tick's losses cut the leases, which then could not use the time between ticks. Backlogs grew for good.
#[test]
fn ticks_that_overflow_shallow_queues_lose_nobody_anything() {
    assert_of_draws(include_str!("../../../workloads/strained/ticking.toml"), |report| report.owed_lost == 0);
}

#[test]
fn ticks_that_overflow_shallow_queues_freeze_nobody() {
    assert_of_draws(include_str!("../../../workloads/strained/ticking.toml"), Report::passed);
}

/// When blocks had fallen to 32 ms, merged lanes were parted, which brought the link half as much again in one step.
#[test]
fn a_try_of_quicker_lanes_does_not_overflow_a_narrow_link() {
    let text = r#"
        duration_s = 22
        window_s = 3
        network = { uplink_gbit = 0.0095, buffer_kib = 12 }
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 48, rate = 3000 }]
        desks = [
            { name = "site", count = 12, racks = [1, 1], topics = 48 },
            { name = "near", count = 4, racks = [0, 0], topics = 12 },
        ]
        fault = [{ kind = "link", on = "desks", loss = 0.01 }]
    "#;
    assert_of_draws(text, |report| report.owed_lost == 0 && report.p999_ms.is_some_and(|ms| ms < 250.0));
}

/// A bus that was taken to fit any port began on the quickest lanes, which offer this link twice what it can carry.
#[test]
fn a_small_new_load_on_a_narrow_link_freezes_nobody() {
    let text = r#"
        seed = 1
        duration_s = 4
        network = { uplink_gbit = 0.0095, buffer_kib = 12 }
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 48, rate = 3000 }]
        desks = [
            { name = "site", count = 12, racks = [1, 1], topics = 48 },
            { name = "near", count = 4, racks = [0, 0], topics = 12 },
        ]
        fault = [{ kind = "link", on = "desks", loss = 0.01 }]
    "#;
    run(text, None);
}

/// It shows only after 32 messages of each publisher, and by then the queue has overflowed.
#[test]
fn a_small_new_load_behind_a_short_queue_with_little_room_freezes_nobody() {
    let text = r#"
        duration_s = 4
        network = { uplink_gbit = 0.0084, buffer_kib = 4 }
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 48, rate = 3000 }]
        desks = [{ name = "site", count = 12, racks = [1, 1], topics = 48 }, { name = "near", count = 4, racks = [0, 0], topics = 12 }]
        fault = [{ kind = "link", on = "desks", loss = 0.01 }]
    "#;
    let bug = KnownBug::new("A small new load overflows a short queue before desks can report it");
    bug.breaks(rules::FREEZE, 3).in_seeds(1..=3, |seed| rules::assert_passed(&draw(seed, text)));
}

/// Large world 515 in small. Two hosts want everything, and are too few for a quorum.
const TWO_FULL_PORTS: &str = r#"
    duration_s = 3
    network = { host_gbit = 0.06, buffer_kib = 64 }
    feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 128, rate = 20000 }]
    desks = [
        { name = "dispatch", count = 300, racks = [1, 8], topics = 10, interest = "uniform" },
        { name = "depot", count = 2, racks = [9, 9], topics = 128, subscribers = 3 },
    ]
    fault = [{ kind = "link", on = "desks", loss = 0.01 }]
"#;

/// After a new load, blocks went on shortening while their ports overflowed.
#[test]
fn two_hosts_among_hundreds_can_stop_blocks_from_shortening() {
    assert_of_draws(TWO_FULL_PORTS, |report| report.owed_lost == 0 && report.p999_ms.is_some_and(|ms| ms < 250.0));
}

#[test]
fn two_hosts_with_nearly_full_ports_do_not_freeze_under_a_new_load() {
    assert_of_draws(TWO_FULL_PORTS, Report::passed);
}

/// Strain merged the lanes of a small bus, which brought each port three times what it could carry, for good.
#[test]
fn strain_does_not_flood_the_slow_ports_of_a_small_bus() {
    let text = r#"
        duration_s = 4
        window_s = 2
        network = { host_gbit = 0.009, uplink_gbit = 1, buffer_kib = 32 }
        feed = [{ name = "position", publishers = 8, racks = [0, 0], topics = 96, rate = 48000, size = [16, 84] }]
        desks = [{ name = "dispatch", count = 40, racks = [1, 4], topics = 24, interest = "uniform" }]
        fault = [{ kind = "link", on = "desks", loss = 0.01 }]
    "#;
    assert_of_draws(text, |report| report.passed() && report.owed_lost == 0);
}

/// Some packets then come as close together as on a quick port.
#[test]
fn strain_does_not_flood_the_slow_ports_of_a_small_bus_if_their_delay_jitters() {
    let text = r#"
        seed = 1
        duration_s = 3
        window_s = 2
        network = { host_gbit = 0.009, uplink_gbit = 1, buffer_kib = 32, jitter_us = 1000 }
        feed = [{ name = "position", publishers = 8, racks = [0, 0], topics = 96, rate = 48000, size = [16, 84] }]
        desks = [{ name = "dispatch", count = 40, racks = [1, 4], topics = 24, interest = "uniform" }]
        fault = [{ kind = "link", on = "desks", loss = 0.01 }]
    "#;
    run(text, None);
}

/// They had said that there was room for the whole of a bus that was a tenth as busy.
#[test]
fn a_tenfold_rise_in_load_freezes_nobody_on_slow_ports() {
    let text = r#"
        seed = 1
        duration_s = 4
        window_s = 2
        network = { host_gbit = 0.009, uplink_gbit = 1, buffer_kib = 32 }
        feed = [{ name = "position", publishers = 8, racks = [0, 0], topics = 96, rate = 48000, size = [16, 84], profile = [[0, 0.1], [1.5, 0.1], [1.51, 1]] }]
        desks = [{ name = "dispatch", count = 40, racks = [1, 4], topics = 24, interest = "uniform" }]
        fault = [{ kind = "link", on = "desks", loss = 0.01 }]
    "#;
    run(text, None);
}

/// Each publisher brought every desk as much of its own as the busiest had, and all of those together were too much.
#[test]
fn strain_does_not_flood_the_slow_ports_of_desks_that_want_half_of_the_bus() {
    let text = r#"
        seed = 2
        duration_s = 8
        window_s = 4
        network = { host_gbit = 0.018, uplink_gbit = 1, buffer_kib = 32 }
        feed = [{ name = "position", publishers = 8, racks = [0, 0], topics = 96, rate = 48000, size = [16, 84] }]
        desks = [
            { name = "dispatch", count = 24, racks = [1, 4], topics = 48, interest = "uniform" },
            { name = "cut", count = 8, racks = [1, 4], topics = 48, interest = "uniform" },
        ]
        fault = [{ kind = "link", on = "desks", loss = 0.01 }, { kind = "link", on = "cut", gbit = 0.011, at_s = 2 }]
    "#;
    let report = judged(text, None);
    assert!(report.kept_promises(), "{report}");
    assert!(report.lost_with_no_fault == 0, "their ports were flooded: {report}");
}

const SLOW_PORTS_OF_TWENTY_FEEDS: &str = r#"
    duration_s = 22
    regions = ["north"]
    feed = [
        { name = "busy", publishers = 6, racks = [0, 0], topics = 120, rate = 6000, zipf = 0, size = [240, 240] },
        { name = "idle", publishers = 14, racks = [0, 0], topics = 280, rate = 14, zipf = 0 },
    ]
    desks = [
        { name = "full", count = 1, racks = [1, 1], topics = 400 },
        { name = "thin", count = 2, racks = [1, 1], topics = 24, interest = "uniform" },
    ]
    fault = [{ kind = "link", on = "thin", gbit = 0.003, buffer_kib = 32 }]
"#;

/// In these draws only one of the ports is full, which is too few to change the price. Probes took a third of it.
#[test]
fn a_lone_slow_port_that_can_carry_its_messages_neither_loses_nor_freezes() {
    for seed in [1, 26] {
        let report = run(&format!("seed = {seed}\n{SLOW_PORTS_OF_TWENTY_FEEDS}"), None);
        assert!(report.narrow.as_ref().and_then(|it| it.all.freeze_ms).is_some_and(|ms| ms < 250.0), "{report}");
    }
}

/// Their few first lanes, if laid out by rate, would bring that port half of the bus.
#[test]
fn routed_publishers_that_start_together_cost_a_slow_port_nothing() {
    assert_routed_start_spares_slow_ports(1..=12);
}

fn assert_routed_start_spares_slow_ports(seeds: std::ops::RangeInclusive<u64>) {
    let text = SLOW_PORTS_OF_TWENTY_FEEDS;
    for seed in seeds {
        let report = judged_with(&format!("seed = {seed}\n{text}"), Options { ttl: 4, ..Options::default() });
        assert!(report.kept_promises(), "{report}");
        assert!(report.owed_lost == 0, "the thin desks lost messages: {report}");
    }
}

/// A publisher used no more than 184 of its groups, so each port also carried a second topic for every one that it wanted.
#[test]
fn a_publisher_with_many_topics_uses_the_groups_that_it_has() {
    let text = r#"
        duration_s = 1.5
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 360, rate = 7200 }]
        desks = [{ name = "dispatch", count = 30, racks = [1, 1], topics = 36, interest = "uniform" }]
    "#;
    assert_of_draws(text, |it| it.desks.counters["records_unwanted"] * 10 < it.desks.counters["records_received"]);
}

/// The messages alone would fill 0.53 of a port. Headers, heartbeats and the repairs of other desks took the rest.
#[test]
fn many_desks_that_want_thin_streams_keep_up_on_half_full_ports() {
    let text = r#"
        seed = 1
        duration_s = 3
        window_s = 2
        network = { host_gbit = 0.0012, uplink_gbit = 1, buffer_kib = 16 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 12000, size = [16, 84] }]
        desks = [{ name = "dispatch", count = 100, racks = [1, 4], topics = 6, interest = "uniform" }]
        fault = [{ kind = "link", on = "desks", loss = 0.02 }, { kind = "link", on = "publishers", dir = "both", gbit = 1 }]
    "#;
    run(text, None);
}

const TWO_HUNDRED_THIN_DESKS: &str = r#"
    seed = 1
    duration_s = 3
    window_s = 2
    network = { host_gbit = 0.0012, uplink_gbit = 1, buffer_kib = 16 }
    feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 12000, size = [16, 84] }]
    desks = [{ name = "dispatch", count = 200, racks = [1, 4], topics = 6, interest = "uniform" }]
    fault = [{ kind = "link", on = "desks", loss = 0.02 }, { kind = "link", on = "publishers", dir = "both", gbit = 1 }]
"#;

#[track_caller]
fn assert_ports_cope(text: &str) {
    let report = judged(text, None);
    assert!(report.kept_promises(), "{report}");
    assert!(report.owed_lost == 0, "their ports overflowed: {report}");
}

/// So many lose from each block that it needs parity. With the headers of part-filled packets, that overflowed every port.
#[test]
fn two_hundred_desks_that_want_thin_streams_lose_nothing_on_half_full_ports() {
    assert_ports_cope(TWO_HUNDRED_THIN_DESKS);
}

/// The messages alone would fill 0.64 of a port.
#[test]
fn two_hundred_desks_whose_thin_streams_fill_two_thirds_of_their_ports_lose_nothing() {
    let bug = KnownBug::new("Overheads make thin streams overflow ports that their messages fill to two thirds");
    bug.breaks("their ports overflowed", 1).in_one_seed(|| {
        assert_ports_cope(&TWO_HUNDRED_THIN_DESKS.replace("0.0012", "0.001"));
    });
}

/// That world in small. Desks whose ports overflowed became a crowd, and its shadows brought each the holes of all.
#[test]
fn desks_on_full_ports_are_not_sent_each_others_holes() {
    let text = r#"
        duration_s = 5
        window_s = 3
        regions = ["north"]
        network = { host_gbit = 0.0056, uplink_gbit = 1, buffer_kib = 16, max_groups = 74 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 128, rate = 50000, zipf = 0.45, size = [16, 84] }]
        desks = [{ name = "dispatch", count = 100, racks = [1, 7], topics = 9, interest = "uniform" }]
        fault = [{ kind = "link", on = "desks", loss = 0.02 }, { kind = "link", on = "publishers", dir = "both", gbit = 1 }]
    "#;
    for seed in [2, 4, 5] {
        let report = judged(&format!("seed = {seed}\n{text}"), None);
        assert!(report.kept_promises() && report.owed_lost == 0, "{report}");
    }
}

/// Two desks want a third of what their ports carry, and the ports of two others narrow for 2 s.
fn behind_shapers(seed: u64, bucket_bytes: u32) -> Report {
    let text = r#"
        duration_s = 14
        warmup_s = 2
        window_s = 6
        regions = ["north"]
        network = { host_gbit = 0.003, buffer_kib = 32 }
        feed = [{ name = "position", publishers = 8, racks = [0, 0], topics = 48, rate = 4000, zipf = 0, size = [240, 240] }]
        desks = [
            { name = "thin", count = 2, racks = [1, 1], topics = 6, interest = "uniform" },
            { name = "full", count = 2, racks = [1, 1], topics = 48 },
        ]
        fault = [{ kind = "link", on = "full", gbit = 1 }, { kind = "link", on = "full", gbit = 0.005, at_s = 4, for_s = 2 }]
    "#;
    judged_with(&format!("seed = {seed}\n{text}"), Options { bucket_bytes, ..Options::default() })
}

#[test]
fn merged_lanes_cost_desks_behind_shapers_no_message() {
    for seed in 1..=5 {
        let [plain, shaped] = [0, 10_000].map(|bytes| behind_shapers(seed, bytes));
        assert!(plain.passed(), "{plain}");
        assert!(shaped.kept_promises() && shaped.owed_lost == 0, "{shaped}");
    }
}

/// A token bucket passes packets back to back, so they say that the whole bus would fit.
#[test]
fn merged_lanes_do_not_freeze_desks_behind_shapers() {
    let bug = KnownBug::new("Lanes are merged beyond what desks behind a token bucket can take");
    bug.breaks(rules::FREEZE, 12).in_seeds(1..=12, |seed| rules::assert_passed(&behind_shapers(seed, 10_000)));
}

/// It runs for a moment four times a second, and so saw no queue and never said that it was strained.
#[test]
fn merged_lanes_part_for_a_shaped_desk_that_polls_seldom() {
    let text = r#"
        duration_s = 16
        window_s = 6
        regions = ["north"]
        network = { host_gbit = 0.003, buffer_kib = 1024 }
        feed = [{ name = "feed", publishers = 8, racks = [0, 0], topics = 48, rate = 4000, zipf = 0, size = [240, 240] }]
        desks = [
            { name = "thin", count = 1, racks = [1, 1], topics = 6, interest = "uniform" },
            { name = "full", count = 2, racks = [1, 1], topics = 48 },
        ]
        fault = [
            { kind = "link", on = "full", gbit = 1 },
            { kind = "link", on = "full", gbit = 0.005, buffer_kib = 32, at_s = 4, for_s = 2 },
            { kind = "pause", on = "thin", at_s = 1, for_s = 0.245, repeat = 80, every_s = 0.25 },
        ]
    "#;
    for seed in 1..=3 {
        let options = Options { bucket_bytes: 64_000, ..Options::default() };
        let report = judged_with(&format!("seed = {seed}\n{text}"), options);
        assert!(report.kept_promises() && report.owed_lost == 0, "{report}");
    }
}

/// The start of large world 6025838000007 in small. Each desk was sent the names for itself, and few got through.
#[test]
fn a_crowd_that_starts_together_calls_no_publisher_silent() {
    let text = r#"
        duration_s = 0.1
        window_s = 3
        network = { host_gbit = 0.01, buffer_kib = 8 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 512, rate = 2000 }]
        desks = [{ name = "dispatch", count = 100, racks = [1, 5], topics = 40, interest = "uniform" }]
    "#;
    assert_of_draws(text, Report::kept_promises);
}

/// The surge latches the cheapest price. With a share too small for this loss, every desk fetched, and froze for over a second.
#[test]
fn a_surge_at_five_percent_loss_freezes_nobody_for_long() {
    let text = include_str!("../../../workloads/hard/lossy-surge.toml");
    assert_of_draws(text, |report| report.owed_lost == 0 && report.freeze_ms.is_some_and(|ms| ms < 700.0));
}

/// The repair came after a burst of live data, and by then a good part of the audience had asked for it.
#[test]
fn an_outage_that_all_share_draws_few_naks() {
    let text = include_str!("../../../workloads/strained/ticking-outages.toml");
    let bug = KnownBug::new("An outage that all desks share draws too many NAKs");
    bug.breaks("too many NAKs for each shared loss", 3)
        .in_seeds(1..=3, |seed| assert_few_naks_for_each_shared_loss(&draw(seed, text)));
}

#[test]
fn outages_that_take_their_own_repairs_draw_few_naks() {
    let text = include_str!("../../../workloads/strained/ticking-outages.toml");
    let bug = KnownBug::new("An outage that also drops its own repairs draws too many NAKs");
    bug.breaks("too many NAKs for each shared loss", 1)
        .in_seeds([7702], |seed| assert_few_naks_for_each_shared_loss(&run(&format!("seed = {seed}\n{text}"), None)));
}

const SHORT_OUTAGES: &str = r#"
    duration_s = 3
    feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 8000 }]
    desks = [{ name = "dispatch", count = 400, racks = [1, 10], topics = 6, interest = "uniform" }]
    fault = [
        { kind = "link", on = "desks", dir = "both", loss = 0.01 },
        { kind = "link", on = "publishers", dir = "up", loss = 0.003, burst_ms = 1.5 },
    ]
"#;

/// It left each thin lane a gap like those of chance, for which the backoff had fallen to nothing.
#[test]
fn a_short_outage_draws_few_naks_where_most_losses_are_not_shared() {
    let bug = KnownBug::new("A short outage draws too many NAKs where most losses are not shared");
    bug.breaks("too many NAKs for each shared loss", 3)
        .in_seeds(1..=3, |seed| assert_few_naks_for_each_shared_loss(&draw(seed, SHORT_OUTAGES)));
}

/// About eight scouts ask for each loss at once. Five NAKs could be had only by making every lone loss wait for milliseconds.
#[test]
fn a_loss_that_hundreds_of_desks_share_draws_about_ten_naks() {
    for text in [SHORT_OUTAGES, include_str!("../../../workloads/strained/ticking-outages.toml")] {
        assert_of_draws(text, |report| report.passed() && report.naks_per_shared_loss.is_some_and(|naks| naks <= 13.0));
    }
}

/// They stop for 15 ms in every 20, all together, so that many backoffs end at the same moment.
#[test]
fn an_outage_draws_few_naks_from_desks_that_wait_for_a_core_together() {
    let text = r#"
        duration_s = 3
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 3000 }]
        desks = [{ name = "dispatch", count = 96, racks = [1, 1], topics = 16 }]
        fault = [
            { kind = "link", on = "publishers", dir = "up", loss = 0.025, burst_ms = 10 },
            { kind = "pause", on = "desks", at_s = 0.1, for_s = 0.015, repeat = 140, every_s = 0.02 },
        ]
    "#;
    let naks = run(text, None).naks_per_shared_loss.unwrap();
    assert!(naks <= 10.0, "{naks} NAKs for each outage");
}

/// Every desk asked each new lane for its last two packets, which were long forgotten, and so filled the way back.
#[test]
fn streams_that_change_lanes_draw_no_rush_of_naks() {
    let bug = KnownBug::new("Streams that change lanes draw a rush of NAKs");
    bug.breaks("a rush of NAKs", 3).in_seeds(1..=3, |seed| {
        let report = draw(seed, include_str!("../../../workloads/strained/parting.toml"));
        rules::assert_passed(&report);
        assert!(report.max_naks_per_s.is_some_and(|naks| naks < 400), "a rush of NAKs: {report}");
    });
}

/// It runs for 20 ms in every 200, and sent all that it owed in the first instant. That overflowed the uplink each time.
#[test]
fn a_publisher_that_runs_in_fits_does_not_overflow_a_link_that_could_take_them() {
    let text = r#"
        duration_s = 10
        window_s = 3
        network = { uplink_gbit = 0.036, buffer_kib = 20 }
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 48, rate = 5000 }]
        desks = [{ name = "site", count = 4, racks = [1, 1], topics = 48 }]
        fault = [{ kind = "pause", on = "publishers", pick = [0, 0], at_s = 2, for_s = 0.18, repeat = 40, every_s = 0.2 }]
    "#;
    assert_of_draws(text, |report| report.owed_lost == 0);
}

/// Those that were cut off leave the lanes for want of room, and their shadows bring so much that is unwanted that they never gain.
#[track_caller]
fn assert_gets_over_its_cut(text: &str) {
    let report = judged(text, Some(5000 << 10));
    assert!(report.kept_promises() && report.lost_with_no_fault == 0, "{report}");
    assert!(report.owed_lost == 0, "those that were cut off lost messages: {report}");
}

#[test]
fn desks_with_few_shadows_get_over_a_cut_with_the_default_hold_and_window() {
    let text = include_str!("../../../workloads/strained/few-shadows.toml")
        .replace("window_s = 3", "window_s = 10")
        .replace("for_s = 0.8", "for_s = 2.67")
        .replace("duration_s = 12", "duration_s = 15");
    let report = judged(&text, None);
    assert!(report.kept_promises() && report.owed_lost == 0, "{report}");
}

#[test]
fn desks_with_small_holds_and_few_shadows_get_over_a_cut() {
    let bug = KnownBug::new("Desks with small reorder buffers and few catch-up groups lose messages after a cut");
    bug.breaks("those that were cut off lost messages", 1).in_one_seed(|| {
        assert_gets_over_its_cut(include_str!("../../../workloads/strained/few-shadows.toml"));
    });
}

#[test]
fn racks_with_small_holds_and_full_ports_get_over_a_cut() {
    let bug = KnownBug::new("Racks with small reorder buffers and full ports lose messages after a cut");
    bug.breaks("those that were cut off lost messages", 1).in_one_seed(|| {
        assert_gets_over_its_cut(&format!("seed = 2\n{}", include_str!("../../../workloads/strained/full-ports.toml")));
    });
}

/// Four desks are cut off for 2 s of a window of 3, behind an uplink whose spare room is so many feeds.
fn after_a_cut_with(spare: f64, held_kib: usize) -> Report {
    let gbit = 0.0068 * (1.0 + spare);
    let text = format!(
        r#"
        seed = 1
        duration_s = 16
        window_s = 3
        network = {{ uplink_gbit = {gbit}, buffer_kib = 80 }}
        feed = [{{ name = "position", publishers = 4, racks = [0, 0], topics = 48, rate = 3000 }}]
        desks = [{{ name = "cut", count = 4, racks = [1, 1], topics = 48 }}, {{ name = "rest", count = 8, racks = [1, 1], topics = 48 }}]
        fault = [
            {{ kind = "link", on = "cut", dir = "both", loss = 1, at_s = 3, for_s = 2 }},
            {{ kind = "link", on = "desks", loss = 0.01 }},
        ]
        "#
    );
    let report = judged(&text, Some(held_kib << 10));
    assert!(report.kept_promises() && report.lost_with_no_fault == 0, "{report}");
    report
}

/// They hold a ninth of a window. They used to stay a window behind, and lose three messages in four, for good.
#[test]
fn desks_that_could_never_catch_up_are_current_again_some_day() {
    let report = after_a_cut_with(0.25, 256);
    assert!(report.faults[0].catch_up_s.is_some_and(|time_s| time_s < 8.0), "they stayed at the edge: {report}");
}

/// Off the lanes they get nothing from their holds, and the link carries the lanes for their neighbours anyway.
#[test]
fn desks_whose_holds_could_save_them_leave_the_windows_edge_after_a_cut() {
    let bug = KnownBug::new("Desks stay a window behind after a cut, though their reorder buffers could save them");
    bug.breaks("they stayed at the edge", 1).in_one_seed(|| {
        let report = after_a_cut_with(0.9, 1400);
        assert!(report.faults[0].catch_up_s.is_some_and(|time_s| time_s < 8.0), "they stayed at the edge: {report}");
    });
}

/// Its stops are too short to renew the throttle, which went on measuring the backlog against the long one.
#[test]
fn a_busy_publisher_that_runs_in_fits_after_a_long_pause_gets_through_its_backlog() {
    let text = r#"
        seed = 7
        duration_s = 10
        window_s = 2
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 75000 }]
        desks = [{ name = "site", count = 1, racks = [1, 1], topics = 16 }]
        fault = [
            { kind = "pause", on = "publishers", at_s = 1, for_s = 1.6 },
            { kind = "pause", on = "publishers", at_s = 2.602, for_s = 0.045, repeat = 120, every_s = 0.05 },
        ]
    "#;
    let report = judged(text, None);
    assert!(report.kept_promises(), "{report}");
    assert_eq!(report.owed_lost, 0, "its backlog grew");
}

#[track_caller]
fn assert_fits_lose_nothing(text: &str) {
    for seed in 1..=3 {
        let report = judged(&format!("seed = {seed}\n{text}"), None);
        assert!(report.kept_promises(), "{report}");
        assert_eq!(report.owed_lost, 0, "the backlog was lost: {report}");
    }
}

/// The link could carry the feed within the fits, but not the backlog as well.
#[test]
fn fits_after_a_long_pause_do_not_overflow_a_link() {
    assert_fits_lose_nothing(
        r#"
        duration_s = 9.1
        window_s = 2
        network = { uplink_gbit = 0.8, buffer_kib = 256 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 50000 }]
        desks = [
            { name = "site", count = 2, racks = [1, 1], topics = 16 },
            { name = "near", count = 3, racks = [0, 0], topics = 16 },
        ]
        fault = [
            { kind = "pause", on = "publishers", at_s = 1, for_s = 1.4 },
            { kind = "pause", on = "publishers", at_s = 2.402, for_s = 0.085, repeat = 46, every_s = 0.1 },
        ]
        "#,
    );
}

/// The backlog went out at up to twenty times the feed, and only the median desk could slow it.
#[test]
fn the_backlog_of_one_pause_does_not_overflow_a_minoritys_link() {
    assert_fits_lose_nothing(
        r#"
        duration_s = 11
        window_s = 3
        network = { uplink_gbit = 0.0183, buffer_kib = 28 }
        feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 24, rate = 5000, profile = [[0, 0.05], [2.5, 1]] }]
        desks = [
            { name = "site", count = 5, racks = [1, 1], topics = 24 },
            { name = "near", count = 8, racks = [0, 0], topics = 24 },
        ]
        fault = [{ kind = "link", on = "desks", loss = 0.01 }, { kind = "pause", on = "publishers", at_s = 4, for_s = 2.1 }]
        "#,
    );
}

/// Each fit was a burst of several times what the link's queue could hold.
#[test]
fn a_publisher_that_runs_in_fits_does_not_overflow_a_narrow_link_with_its_backlog() {
    assert_fits_lose_nothing(
        r#"
        duration_s = 12
        window_s = 3
        network = { uplink_gbit = 0.0366, buffer_kib = 224 }
        feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 24, rate = 10000, profile = [[0, 0.05], [2.5, 1]] }]
        desks = [{ name = "site", count = 5, racks = [1, 1], topics = 24 }]
        fault = [
            { kind = "pause", on = "publishers", at_s = 4, for_s = 1.7 },
            { kind = "pause", on = "publishers", at_s = 5.702, for_s = 0.15, repeat = 12, every_s = 0.2 },
        ]
        "#,
    );
}

#[test]
fn a_publisher_that_runs_in_fits_does_not_swamp_busy_desks() {
    assert_fits_lose_nothing(
        r#"
        duration_s = 7.7
        window_s = 2
        network = { socket_kib = 208, buffer_kib = 64 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 30000 }]
        desks = [{ name = "site", count = 2, racks = [1, 1], topics = 16 }]
        fault = [
            { kind = "pause", on = "publishers", at_s = 1, for_s = 1.4 },
            { kind = "pause", on = "publishers", at_s = 2.402, for_s = 0.0152, repeat = 165, every_s = 0.02 },
            { kind = "slow", on = "desks", msgs_per_s = 39000 },
        ]
        "#,
    );
}

/// Messages were kept until they were nearly a window old, and the next stop took the time to repair them.
#[test]
fn a_publisher_that_runs_in_fits_costs_desks_on_a_lossy_link_no_message() {
    assert_fits_lose_nothing(
        r#"
        duration_s = 9.3
        window_s = 2
        network = { uplink_gbit = 0.017, buffer_kib = 151 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 5000, profile = [[0, 0.05], [2, 1]] }]
        desks = [{ name = "site", count = 2, racks = [1, 1], topics = 16 }]
        fault = [
            { kind = "pause", on = "publishers", at_s = 3, for_s = 1.29 },
            { kind = "pause", on = "publishers", at_s = 4.292, for_s = 0.1268, repeat = 15, every_s = 0.2 },
            { kind = "link", on = "desks", loss = 0.01 },
        ]
        "#,
    );
}

/// Each short wait wiped out what the last stop had left owing, or had all of the next one's messages sent at once.
#[test]
fn a_publisher_whose_fits_are_cut_in_two_by_waits_for_a_core_costs_desks_no_message() {
    assert_fits_lose_nothing(
        r#"
        duration_s = 8.92
        window_s = 3
        network = { uplink_gbit = 0.01477, buffer_kib = 9 }
        feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 24, rate = 4000, profile = [[0, 0.05], [2, 1]] }]
        desks = [{ name = "site", count = 5, racks = [1, 1], topics = 24 }]
        fault = [
            { kind = "pause", on = "publishers", at_s = 3, for_s = 1.4236 },
            { kind = "pause", on = "publishers", at_s = 4.4486, for_s = 0.075, repeat = 26, every_s = 0.1 },
            { kind = "pause", on = "publishers", at_s = 4.4246, for_s = 0.0037, repeat = 114, every_s = 0.0316 },
        ]
        "#,
    );
}

/// Only most desks could slow it below the feed's rate, which in fits is several times what the link can take.
#[test]
fn a_publisher_that_runs_in_fits_does_not_overflow_a_minoritys_link() {
    assert_fits_lose_nothing(
        r#"
        duration_s = 8.44
        window_s = 3
        network = { uplink_gbit = 0.02158, buffer_kib = 13.2 }
        feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 24, rate = 6000, profile = [[0, 0.05], [2, 1]] }]
        desks = [{ name = "site", count = 3, racks = [1, 1], topics = 24 }, { name = "near", count = 6, racks = [0, 0], topics = 24 }]
        fault = [
            { kind = "pause", on = "publishers", at_s = 3, for_s = 1.8022 },
            { kind = "pause", on = "publishers", at_s = 4.8182, for_s = 0.0840, repeat = 18, every_s = 0.1 },
            { kind = "pause", on = "publishers", at_s = 4.8032, for_s = 0.0048, repeat = 69, every_s = 0.0521 },
        ]
        "#,
    );
}

/// The fits leave the link room for 0.6 of the feed. Leases see a queue in each, and mend nothing until they are over.
#[test]
fn fits_for_most_of_a_window_behind_a_short_queue_lose_nothing() {
    assert_fits_lose_nothing(
        r#"
        duration_s = 9.01
        window_s = 3
        network = { uplink_gbit = 0.02909, buffer_kib = 8.9 }
        feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 24, rate = 6000, profile = [[0, 0.05], [2, 1]] }]
        desks = [{ name = "site", count = 5, racks = [1, 1], topics = 24 }]
        fault = [
            { kind = "pause", on = "publishers", at_s = 3, for_s = 1.7401 },
            { kind = "pause", on = "publishers", at_s = 4.7561, for_s = 0.0840, repeat = 24, every_s = 0.1 },
            { kind = "pause", on = "publishers", at_s = 4.7411, for_s = 0.0038, repeat = 140, every_s = 0.0257 },
        ]
        "#,
    );
}

/// The link could carry all that was owed in two thirds of the window.
#[test]
fn a_publishers_pause_of_a_whole_window_loses_nothing_behind_a_narrow_link() {
    assert_fits_lose_nothing(
        r#"
        duration_s = 18
        window_s = 3
        network = { uplink_gbit = 0.0165, buffer_kib = 16 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 5000, profile = [[0, 0.05], [2, 1]] }]
        desks = [{ name = "site", count = 3, racks = [1, 1], topics = 16 }]
        fault = [{ kind = "pause", on = "publishers", at_s = 3, for_s = 3 }]
        "#,
    );
}

/// The uplink is narrow for a moment, which latches the cheapest price: as the feed begins, or as the backlog does.
#[test]
fn a_passing_jam_does_not_keep_a_backlog_unsent_until_its_publisher_crashes() {
    for jam_at_s in [0.1, 5.0] {
        let text = format!(
            r#"
            duration_s = 8
            feed = [{{ name = "position", publishers = 1, racks = [0, 0], topics = 24, rate = 4000, profile = [[7.6, 1], [7.6, 0]] }}]
            desks = [{{ name = "site", count = 6, racks = [1, 1], topics = 24 }}]
            fault = [
                {{ kind = "link", on = "racks", pick = [1, 1], gbit = 0.005, at_s = {jam_at_s}, for_s = 0.1 }},
                {{ kind = "pause", on = "publishers", at_s = 2.5, for_s = 2.5 }},
                {{ kind = "crash", on = "publishers", at_s = 7.7 }},
            ]
            "#
        );
        assert_of_draws(&text, |report| report.notices == 0 && report.faults[1].catch_up_s.is_some_and(|s| s < 2.5));
    }
}

const A_PAUSE_WITH_TWO_NARROW_PORTS: &str = r#"
    duration_s = 12
    feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 24, rate = 4000 }]
    desks = [{ name = "narrow", count = 2, racks = [1, 1], topics = 24 }, { name = "wide", count = 6, racks = [2, 2], topics = 24 }]
    fault = [
        { kind = "link", on = "desks", loss = 0.01 },
        { kind = "link", on = "narrow", gbit = 0.0143, buffer_kib = 36 },
        { kind = "pause", on = "publishers", at_s = 3, for_s = 2 },
    ]
"#;

#[test]
fn nobody_freezes_once_a_backlog_has_had_its_time_though_two_ports_are_narrow() {
    let report = judged(A_PAUSE_WITH_TWO_NARROW_PORTS, None);
    assert!(report.kept_promises() && report.owed_lost == 0, "{report}");
    assert!(report.freeze_ms.is_some_and(|time| time < 250.0), "{report}");
}

/// Without the two narrow ports, all are current in 0.6 s. Those can fetch what they miss of the backlog.
#[test]
fn wide_desks_are_soon_current_after_a_pause_though_two_others_are_narrow() {
    let report = judged(A_PAUSE_WITH_TWO_NARROW_PORTS, None);
    assert!(report.p999_ms.is_some_and(|ms| ms < 100.0), "they waited for the narrow ones: {report}");
}

/// With 4,000 messages a second to spare, the backlog needs 1.25 s. It is allowed twice that, and a second.
#[test]
fn busy_desks_get_over_a_short_pause() {
    let text = r#"
        duration_s = 10
        network = { socket_kib = 208 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 10000 }]
        desks = [{ name = "busy", count = 12, racks = [1, 1], topics = 48 }]
        fault = [{ kind = "slow", on = "desks", msgs_per_s = 14000 }, { kind = "pause", on = "desks", at_s = 3, for_s = 0.5 }]
    "#;
    let report = judged(text, None);
    assert!(report.kept_promises() && report.notices == 0, "{report}");
    assert!(report.faults[1].catch_up_s.is_some_and(|time_s| time_s <= 3.5), "they were slow to catch up: {report}");
    assert!(report.owed_lost == 0, "{report}");
}

/// As when a thousand desks share eight cores. Forty publishers' heartbeats alone are more than a desk can read.
#[test]
fn desks_that_cannot_even_read_the_heartbeats_are_told_in_time() {
    let text = r#"
        duration_s = 10
        window_s = 2
        feed = [{ name = "position", publishers = 40, racks = [0, 0], topics = 80, rate = 80 }]
        desks = [{ name = "desk", count = 4, racks = [1, 1], topics = 80 }]
    "#;
    let charges = Charges { receive_ns: 2e6, send_ns: 3e6, ..Charges::default() };
    rules::assert_promises(&judged_with(text, Options { charges, ..Options::default() }));
}
