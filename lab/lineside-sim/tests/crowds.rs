//! Many desks in trouble at once, where what helps each of them would swamp what they share.

mod rules;

use std::ops::RangeInclusive;
use std::sync::{Arc, LazyLock};

use lineside_check::{Report, Verdict, judge};
use lineside_seeds::KnownBug;
use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

fn judged(text: &str) -> Report {
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    judge(&plan, &simulate(&plan, &Options::default(), |_| {}).unwrap().run)
}

/// Runs a workload in which nothing may be lost.
fn run(text: &str) -> Report {
    let report = judged(text);
    rules::assert_passed_with_no_loss(&report);
    report
}

#[track_caller]
fn assert_current_within(report: &Report, fault: usize, limit_s: f64) {
    assert!(report.faults[fault].catch_up_s.is_some_and(|seconds| seconds < limit_s), "{report}");
}

#[track_caller]
fn assert_freeze_below(report: &Report, limit_ms: f64) {
    assert!(
        report.freeze_ms.is_some_and(|freeze_ms| freeze_ms < limit_ms),
        "froze for {limit_ms} ms or more: {report}"
    );
}

#[track_caller]
fn assert_of_draws(text: &str, seeds: RangeInclusive<u64>, held_kib: Option<usize>, holds: fn(&Report) -> bool) {
    let options = Options { held_bytes: held_kib.map(|kib| kib << 10), ..Options::default() };
    let failure = |seed| {
        let plan = Arc::new(Plan::new(&Workload { seed, ..Workload::parse(text).unwrap() }, Scale::default()));
        let report = simulate(&plan, &options, |_| {}).unwrap().report(&plan);
        let Report { violations, owed_lost, freeze_ms, .. } = report;
        (!matches!(report.verdict(), Verdict::Passed | Verdict::Late) || !holds(&report))
            .then(|| format!("--seed {seed}: {violations} violations, {owed_lost} lost, freeze {freeze_ms:.0?} ms"))
    };
    let failures: Vec<_> = seeds.filter_map(failure).collect();
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}

fn loses_nothing(report: &Report) -> bool {
    report.owed_lost == 0
}

const CROWD_BEHIND_ONE_LINK: &str = r#"
    duration_s = 6
    window_s = 3
    network = { host_gbit = 0.5, buffer_kib = 16384, delay_us = 400, jitter_us = 400 }
    feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 15000, zipf = 0.8 }]
    desks = [
        { name = "near", count = 100, racks = [1, 3], topics = 36 },
        { name = "far", count = 50, racks = [4, 5], topics = 12 },
        { name = "other", count = 10, racks = [6, 6], topics = 24 },
    ]
    fault = [
        { kind = "link", on = "desks", dir = "both", loss = 0.01 },
        { kind = "link", on = "racks", pick = [1, 5], dir = "both", loss = 1, at_s = 2, for_s = 0.7 },
    ]
"#;

/// The publisher's link has room for its feed fifteen times over, but not once for each of 150 desks. Served one by
/// one they filled that link for good, and took with them the ten desks that had never been cut off.
#[test]
fn a_crowd_behind_one_bottleneck_catches_up_and_harms_nobody() {
    let report = run(CROWD_BEHIND_ONE_LINK);
    assert_freeze_below(&report, 250.0);
}

/// Among 200 desks somebody misses nearly every packet. With every repair multicast, each desk got 1.94 times its feed.
#[test]
fn outages_at_other_desks_do_not_double_what_a_desk_receives() {
    let text = r#"
        duration_s = 1
        warmup_s = 0.3
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 20000 }]
        desks = [{ name = "dispatch", count = 200, racks = [1, 5], topics = 8 }]
        fault = [{ kind = "link", on = "desks", loss = 0.01, burst_ms = 2 }]
    "#;
    let report = run(text);
    assert!(report.desk_wire_ratio.is_some_and(|ratio| ratio < 1.5), "{report}");
    // Shorter outages pass for chance, and only the lane's airtime keeps their repairs from everyone.
    let report = run(&text.replace("burst_ms = 2", "burst_ms = 0.5"));
    assert!(report.desk_wire_ratio.is_some_and(|ratio| ratio < 1.75), "{report}");
}

/// Each desk found that slowing down did not cure its loss, took that for the network's own, and kept the uplink full.
#[test]
fn a_rack_that_changes_all_its_topics_at_once_does_not_jam_its_uplink() {
    let text = r#"
        duration_s = 2
        warmup_s = 0.3
        network = { uplink_gbit = 2.5, buffer_kib = 64, join_ms = 40 }
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 64, rate = 200000 }]
        desks = [{ name = "supervisor", count = 60, racks = [1, 1], topics = 16 }]
        fault = [{ kind = "resubscribe", on = "desks", topics = 16, move = 4, at_s = 0.5 }]
    "#;
    let report = run(text);
    assert_freeze_below(&report, 400.0);
}

/// Nearly everyone misses the same second, behind slow links. Two desks never lose touch, and must not notice much.
const NEARLY_ALL_CUT_OFF: &str = r#"
    duration_s = 5
    window_s = 2
    network = { host_gbit = 0.1 }
    feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 32, rate = 10000 }]
    desks = [
        { name = "dispatch", count = 120, racks = [1, 3], topics = 16, interest = "uniform" },
        { name = "beside", count = 2, racks = [0, 0], topics = 4, interest = "uniform" },
    ]
    fault = [
        { kind = "link", on = "desks", dir = "both", loss = 0.01 },
        { kind = "link", on = "racks", pick = [0, 0], dir = "both", loss = 1, at_s = 0.5, for_s = 1 },
    ]
"#;

/// They used to leave the convoy as they went back to the lanes, and then each fetched the last stretch alone.
#[test]
fn a_convoy_stays_together_until_it_is_back_on_the_lanes() {
    let report = run(NEARLY_ALL_CUT_OFF);
    assert_freeze_below(&report, 50.0);
    assert_current_within(&report, 0, 1.5);
}

/// With so few groups, none is kept for a convoy.
#[test]
fn when_fetching_gains_no_ground_the_lanes_rerun_what_was_missed() {
    let report = run(&NEARLY_ALL_CUT_OFF.replace("host_gbit = 0.1", "host_gbit = 0.1, max_groups = 5"));
    assert_freeze_below(&report, 50.0);
}

/// Seven publishers share an uplink with room for their lanes nearly twice, but not for the feeds once a desk. None
/// has a crowd behind it, so each served its desks one by one, and together they filled the uplink for good.
#[test]
fn publishers_that_share_a_narrow_uplink_get_over_a_short_cut() {
    let text = r#"
        duration_s = 5
        window_s = 3
        network = { uplink_gbit = 0.85, buffer_kib = 1024, delay_us = 400, jitter_us = 400 }
        feed = [{ name = "position", publishers = 7, racks = [0, 0], topics = 336, rate = 55000, zipf = 0.8 }]
        desks = [{ name = "dispatch", count = 108, racks = [1, 27], topics = 52, interest = "regional" }]
        fault = [
            { kind = "link", on = "desks", dir = "both", loss = 0.01 },
            { kind = "link", on = "racks", pick = [0, 0], dir = "up", loss = 1, at_s = 1, for_s = 0.5 },
        ]
    "#;
    let report = run(text);
    assert_freeze_below(&report, 250.0);
}

/// Their losses look like a jam at the publisher, and a publisher that believed so held back the paused desk too.
#[test]
fn slow_ports_do_not_hold_back_a_desk_that_was_paused() {
    let text = r#"
        duration_s = 5
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 30000, zipf = 0.8 }]
        desks = [{ name = "dispatch", count = 50, racks = [1, 3], topics = 24, interest = "regional" }]
        fault = [
            { kind = "link", on = "dispatch", pick = [0, 14], dir = "down", gbit = 0.025, at_s = 0.5, for_s = 4 },
            { kind = "pause", on = "dispatch", pick = [40, 40], at_s = 0.5, for_s = 2 },
        ]
    "#;
    let report = run(text);
    assert_current_within(&report, 1, 1.0);
    // Fifteen are too few for a jam. Thirty begin one, from which the paused desk must be let off.
    let report = run(&text.replace("pick = [0, 14]", "pick = [0, 29]"));
    assert_current_within(&report, 1, 1.5);
}

/// A third of the desks are behind a link with little room to spare, which stalls for a moment.
static STALL_BEHIND_A_NEARLY_FULL_LINK: LazyLock<Report> = LazyLock::new(|| {
    judged(
        r#"
        duration_s = 3
        warmup_s = 0.5
        window_s = 2
        network = { buffer_kib = 1024, delay_us = 600, jitter_us = 200 }
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 192, rate = 30000, zipf = 0.8 }]
        desks = [
            { name = "behind", count = 180, racks = [1, 1], topics = 30, interest = "regional" },
            { name = "rest", count = 420, racks = [2, 8], topics = 30, interest = "regional" },
        ]
        fault = [
            { kind = "link", on = "desks", dir = "both", loss = 0.01 },
            { kind = "link", on = "racks", pick = [1, 1], gbit = 0.3 },
            { kind = "link", on = "racks", pick = [1, 1], loss = 1, at_s = 0.6, for_s = 0.15 },
        ]
        "#,
    )
});

/// The repairs of what they missed kept it full, and so caused more loss than they mended, for as long as the feeds ran.
#[test]
fn desks_behind_a_nearly_full_link_get_over_a_stall() {
    let report = &*STALL_BEHIND_A_NEARLY_FULL_LINK;
    assert!(report.passed() && report.owed_lost == 0, "{report}");
    assert_freeze_below(report, 250.0);
    // The run goes on after the feeds, when any backlog could be paid.
    assert_current_within(report, 1, 2.0);
}

/// A strained minority lengthens everybody's blocks, and a lost packet then waits for its parity.
#[test]
fn desks_on_other_links_hardly_notice_that_stall() {
    let bug = KnownBug::new("A stall behind a nearly full link freezes desks on other links");
    bug.breaks("froze for 50 ms or more", 1).in_one_seed(|| {
        rules::assert_promises(&STALL_BEHIND_A_NEARLY_FULL_LINK);
        assert_freeze_below(&STALL_BEHIND_A_NEARLY_FULL_LINK, 50.0);
    });
}

/// The publisher's link has little more room than its lanes need, and a queue that hides that for a quarter of a second.
#[test]
fn a_long_queue_on_a_narrow_link_loses_nobody_anything() {
    let text =
        CROWD_BEHIND_ONE_LINK.replace("host_gbit = 0.5, buffer_kib = 16384", "host_gbit = 0.13, buffer_kib = 4096");
    assert_freeze_below(&run(&text), 1200.0);
}

/// The cut leaves each desk just about as far behind as makes it leave the lanes. Some did, and the link never recovered.
#[test]
fn a_site_on_a_narrow_link_gets_over_a_blink() {
    let text = r#"
        duration_s = 14
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 16, rate = 4000 }]
        desks = [{ name = "site", count = 40, racks = [1, 1], topics = 12, interest = "uniform" }]
        fault = [
            { kind = "link", on = "racks", pick = [1, 1], dir = "both", loss = 1, at_s = 2, for_s = 0.3 },
            { kind = "link", on = "racks", pick = [1, 1], gbit = 0.025, buffer_kib = 1024 },
            { kind = "link", on = "desks", dir = "both", loss = 0.01 },
        ]
    "#;
    // The first cure, to leave them sooner, only moved the trouble to a shorter cut.
    let shorter = text.replace("for_s = 0.3", "for_s = 0.1").replace("count = 40", "count = 64");
    for text in [text, &shorter.replace("publishers = 2", "publishers = 1").replace("kib = 1024", "kib = 64")] {
        let report = judged(text);
        assert!(report.passed(), "{report}");
        assert_current_within(&report, 0, 8.0);
    }
}

/// Desks used to be quicker to leave the lanes in a jam, even with a hole that was mending. Nobody was ever current again.
#[test]
fn a_site_on_a_narrow_link_stays_on_the_lanes_through_a_short_hole() {
    let text = r#"
        seed = 2
        duration_s = 10
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 4000 }]
        desks = [
            { name = "site", count = 64, racks = [1, 1], topics = 12, interest = "uniform" },
            { name = "centre", count = 7, racks = [2, 2], topics = 12, interest = "uniform" },
        ]
        fault = [
            { kind = "link", on = "desks", dir = "both", loss = 0.01 },
            { kind = "link", on = "racks", pick = [1, 1], gbit = 0.025, buffer_kib = 64 },
            { kind = "link", on = "racks", pick = [1, 1], dir = "both", loss = 1, at_s = 3, for_s = 0.1 },
        ]
    "#;
    let report = judged(text);
    assert!(report.passed(), "{report}");
    assert_current_within(&report, 1, 2.0);
}

/// Each publisher's own link is full in turn, with over a second of queue. The other's prompt heartbeats used to hide that.
#[test]
fn a_very_deep_queue_at_each_publisher_loses_nobody_anything() {
    let text = r#"
        duration_s = 20
        network = { delay_us = 100, host_gbit = 0.025, buffer_kib = 4096 }
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 16, rate = 4000 }]
        desks = [
            { name = "crowd", count = 40, racks = [1, 2], topics = 12, interest = "uniform" },
            { name = "healthy", count = 6, racks = [4, 4], topics = 12, interest = "uniform" },
        ]
        fault = [
            { kind = "link", on = "racks", pick = [1, 2], dir = "both", loss = 1, at_s = 1, for_s = 6 },
            { kind = "link", on = "desks", dir = "both", loss = 0.01 },
        ]
    "#;
    let report = run(text);
    assert_current_within(&report, 0, 9.0);
}

/// It looks like a jam, but mending it takes ten times the feed's rate, and the links have room for that.
const HEAVY_LOSS_EVERYWHERE: &str = r#"
        duration_s = 3
        warmup_s = 0.5
        window_s = 0.7
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 10000, zipf = 0.8 }]
        desks = [{ name = "dispatch", count = 200, racks = [1, 5], topics = 16 }]
        fault = [{ kind = "link", on = "desks", dir = "both", loss = 0.3, at_s = 0.7, for_s = 1.5 }]
    "#;

/// A crowd first gives way, in case it is behind a policer, and that takes most of so short a window.
#[test]
fn heavy_loss_everywhere_is_mended_within_a_short_window() {
    let bug = KnownBug::new("Heavy loss at every desk is not repaired within a short window");
    bug.breaks(rules::ANY_LOSS, 1).in_one_seed(|| {
        run(HEAVY_LOSS_EVERYWHERE);
    });
}

#[test]
fn heavy_loss_everywhere_is_mended_within_the_default_window() {
    run(&HEAVY_LOSS_EVERYWHERE
        .replace("window_s = 0.7", "")
        .replace("duration_s = 3", "duration_s = 7")
        .replace("for_s = 1.5", "for_s = 4"));
}

/// The next fault may come at any time. The pace used to fall with the backlog, and this took 2.1 s.
#[test]
fn a_light_desk_clears_nearly_a_window_in_about_a_second() {
    let text = r#"
        duration_s = 12
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 8000 }]
        desks = [{ name = "dispatch", count = 2, racks = [1, 1], topics = 16 }]
        fault = [{ kind = "link", on = "dispatch", pick = [0, 0], dir = "both", loss = 1, at_s = 0.5, for_s = 9 }]
    "#;
    let report = run(text);
    assert_current_within(&report, 0, 1.3);
}

#[test]
fn where_switches_serve_catch_up_last_it_hardly_delays_a_neighbours_live_messages() {
    let one_desk = include_str!("classes.toml").replace("pick = [0, 7]", "pick = [0, 0]");
    let p999_ms = |text: &str| run(text).worst_p999_ms.unwrap();
    let calm = p999_ms(one_desk.split("[[fault]]").next().unwrap());
    assert!(p999_ms(&one_desk) <= 1.1 * calm);
    assert!(p999_ms(&one_desk.replace("classes = 2", "classes = 1")) > 2.0 * calm);
}

/// The bare load is 0.57 of each port, which leaves room to catch up in 3.3 s.
#[test]
fn a_crowd_in_the_lower_class_catches_up_on_ports_that_live_data_nearly_fills() {
    let text = include_str!("classes.toml")
        .replace("duration_s = 10", "duration_s = 16")
        .replace("host_gbit = 0.2", "host_gbit = 0.07")
        .replace("[1, 1]\ntopics = 96", "[1, 1]\ntopics = 80\ninterest = 'uniform'");
    let report = judged(&format!("{text}[[fault]]\nkind = 'link'\non = 'desks'\ndir = 'both'\nloss = 0.01"));
    assert!(report.kept_promises() && report.owed_lost == 0, "it lost what it had time to fetch: {report}");
}

/// Its outage made it look like one of those in the jam, and it shared their ration until its backlog had expired.
#[test]
fn a_jam_on_one_rack_does_not_starve_a_desk_on_another() {
    let text = r#"
        duration_s = 8
        warmup_s = 0.5
        window_s = 3
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 10000, zipf = 0.8 }]
        desks = [
            { name = "narrow", count = 24, racks = [1, 1], topics = 36 },
            { name = "rest", count = 30, racks = [2, 2], topics = 36 },
            { name = "apart", count = 1, racks = [3, 3], topics = 48 },
        ]
        fault = [
            { kind = "link", on = "apart", dir = "both", loss = 1, at_s = 2, for_s = 1.5 },
            { kind = "link", on = "desks", dir = "both", loss = 0.01 },
            { kind = "link", on = "racks", pick = [1, 1], gbit = 0.02, at_s = 0.5, for_s = 7 },
        ]
    "#;
    // On the narrower link, the jam's own desks ask so seldom that it seems to come and go.
    for text in [text, &text.replace("gbit = 0.02", "gbit = 0.01")] {
        let report = judged(text);
        assert!(report.passed(), "{report}");
        assert_current_within(&report, 0, 1.5);
        assert_eq!(report.faults[0].impaired_lost, 0);
    }
}

/// Desks used to leave the lanes with a hole of just this length, but not all of them, and those that did never caught up.
#[test]
fn a_crowd_behind_a_narrow_link_gets_over_a_cut_of_a_second_or_two() {
    let text = r#"
        duration_s = 7
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 4000 }]
        desks = [{ name = "site", count = 64, racks = [1, 1], topics = 12, interest = "uniform" }]
        fault = [
            { kind = "link", on = "desks", dir = "both", loss = 0.01 },
            { kind = "link", on = "racks", pick = [1, 1], gbit = 0.025, buffer_kib = 64, at_s = 0, for_s = 6.5 },
            { kind = "link", on = "racks", pick = [1, 1], dir = "both", loss = 1, at_s = 1.5, for_s = 1.4 },
        ]
    "#;
    for seed in 1..=4 {
        assert_current_within(&run(&format!("seed = {seed}\n{text}")), 1, 3.0);
    }
}

/// Parity leaves this link no room for the crowd. The desks in the other rack used to lose messages too.
#[test]
fn lanes_make_room_on_a_publishers_own_full_link() {
    let text = r#"
        duration_s = 8
        window_s = 4
        network = { host_gbit = 0.015, buffer_kib = 256 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 16, rate = 4000 }]
        desks = [
            { name = "site", count = 64, racks = [1, 1], topics = 12, interest = "uniform" },
            { name = "centre", count = 6, racks = [2, 2], topics = 12, interest = "uniform" },
        ]
        fault = [
            { kind = "link", on = "desks", dir = "both", loss = 0.001 },
            { kind = "link", on = "racks", pick = [1, 1], dir = "both", loss = 1, at_s = 1.5, for_s = 0.7 },
        ]
    "#;
    assert_current_within(&run(text), 0, 5.0);
}

#[test]
fn a_lossy_path_that_becomes_longer_is_not_taken_for_a_full_queue() {
    let freezes_under_a_second = |report: &Report| report.freeze_ms.is_some_and(|freeze_ms| freeze_ms < 1000.0);
    assert_of_draws(include_str!("found/lossy_path_becomes_longer.toml"), 1..=10, None, freezes_under_a_second);
    let text = include_str!("found/lossy_path_becomes_longer_with_a_short_window.toml");
    assert_of_draws(text, 1..=5, None, loses_nothing);
}

#[test]
fn a_member_of_a_crowd_whose_hold_is_full_still_gains() {
    assert_of_draws(include_str!("found/crowd_with_full_holds.toml"), 1..=4, Some(508), loses_nothing);
}

/// Each tick queues for about a millisecond, at ports that are a tenth full and never overflow.
#[test]
fn chance_loss_at_the_end_of_a_burst_does_not_slow_repair() {
    let text = r#"
        duration_s = 6
        warmup_s = 1
        network = { host_gbit = 0.1 }
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 96, rate = 8000, zipf = 0.8, tick_ms = 5, duty = 0.01 }]
        desks = [{ name = "dispatch", count = 24, racks = [1, 1], topics = 48 }]
        fault = [{ kind = "link", on = "desks", dir = "both", loss = 0.01 }]
    "#;
    assert_of_draws(text, 101..=104, None, |report| {
        loses_nothing(report) && report.worst_p999_ms.is_some_and(|ms| ms < 10.0)
    });
}
