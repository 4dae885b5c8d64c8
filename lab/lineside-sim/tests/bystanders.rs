//! Desks with no fault, behind the same narrow link as desks that have one.

mod rules;

use std::sync::Arc;

use lineside_check::{Report, judge};
use lineside_seeds::KnownBug;
use lineside_sim::swarm::{World, bystander_trial, harsh, held, site};
use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};
use rayon::prelude::*;

fn judged(text: &str) -> Report {
    let plan = Arc::new(Plan::new(&Workload::parse(text).unwrap(), Scale::default()));
    judge(&plan, &simulate(&plan, &Options::default(), |_| {}).unwrap().run)
}

#[track_caller]
fn assert_spared(report: &Report, group: &str) {
    let group = report.desk_groups.iter().find(|it| it.name == group).expect("there is such a group");
    assert!(report.kept_promises() && group.healthy_lost == 0, "they were not spared: {report}");
}

/// The link has room for the feed 1.3 times, so a cut of 3.6 s cannot be made up in the window.
#[test]
fn a_hopeless_backlog_costs_its_neighbours_nothing() {
    for (cut_off, buffer_kib) in [(1, 68), (3, 680), (12, 68), (23, 680)] {
        let text = format!(
            r#"
            duration_s = 20
            network = {{ host_gbit = 0.028, buffer_kib = {buffer_kib} }}
            feed = [{{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 10000 }}]
            desks = [
                {{ name = "cut", count = {cut_off}, racks = [1, 1], topics = 48 }},
                {{ name = "rest", count = 25, racks = [1, 2], topics = 48 }},
            ]
            fault = [{{ kind = "link", on = "cut", dir = "both", loss = 1, at_s = 3, for_s = 3.6 }}]
            "#
        );
        assert_spared(&judged(&text), "rest");
    }
}

/// The link has half a feed to spare for a whole window, which is half of what was missed. The sweep used to fall behind
/// the window's edge, and fill the link with messages that had already been reported lost.
#[test]
fn a_backlog_at_the_edge_of_the_window_still_gets_what_the_link_has_room_for() {
    let text = r#"
        duration_s = 28
        network = { host_gbit = 0.016, buffer_kib = 200 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 5000 }]
        desks = [{ name = "cut", count = 1, racks = [1, 1], topics = 8 }]
        fault = [{ kind = "link", on = "cut", dir = "both", loss = 1, at_s = 3, for_s = 10 }]
    "#;
    let report = judged(text);
    assert!(report.kept_promises() && report.owed_lost < 50_000 * 7 / 10, "{report}");
}

/// It fetches seldom, and each fetch passed for new distress, for which the crowd's shadows were held afresh.
#[test]
fn one_slow_application_does_not_hold_up_a_crowds_backlog_for_good() {
    let text = r#"
        seed = 8800001
        duration_s = 20
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 16, rate = 6000 }]
        desks = [
            { name = "slow", count = 1, racks = [1, 1], topics = 16 },
            { name = "rest", count = 12, racks = [2, 2], topics = 16 },
            { name = "cut", count = 6, racks = [3, 3], topics = 16 },
        ]
        fault = [
            { kind = "link", on = "cut", dir = "both", loss = 1, at_s = 6, for_s = 6 },
            { kind = "slow", on = "slow", msgs_per_s = 3000, at_s = 2 },
        ]
    "#;
    let report = judged(text);
    assert!(report.kept_promises() && report.faults[0].impaired_lost == 0, "{report}");
}

/// All multicast goes up the publishers' uplink, and most of each publisher's listeners are on the near side of it.
#[test]
fn a_minority_behind_the_publishers_uplink_can_make_the_lanes_cheap() {
    let text = r#"
        duration_s = 15
        window_s = 3
        network = { uplink_gbit = 0.0105, buffer_kib = 40 }
        feed = [{ name = "position", publishers = 3, racks = [0, 0], topics = 24, rate = 2700 }]
        desks = [
            { name = "site", count = 2, racks = [1, 1], topics = 20, interest = "uniform" },
            { name = "centre", count = 12, racks = [0, 0], topics = 12, interest = "uniform" },
        ]
        fault = [{ kind = "link", on = "desks", dir = "both", loss = 0.015 }]
    "#;
    assert_spared(&judged(text), "site");
}

/// Each of three feeds began with a burst, and then at half its own rate. The link had room for under a third.
#[test]
fn a_desk_that_catches_up_on_several_feeds_does_not_freeze_its_rack() {
    let text = r#"
        duration_s = 8
        network = { uplink_gbit = 0.0305, buffer_kib = 19 }
        feed = [{ name = "position", publishers = 3, racks = [0, 0], topics = 144, rate = 10500 }]
        desks = [
            { name = "cut", count = 1, racks = [1, 1], topics = 144 },
            { name = "rest", count = 15, racks = [1, 1], topics = 144 },
        ]
        fault = [{ kind = "link", on = "cut", dir = "both", loss = 1, at_s = 3, for_s = 2 }]
    "#;
    for seed in 1..=3 {
        let report = judged(&format!("seed = {seed}\n{text}"));
        assert_spared(&report, "rest");
        assert!(report.desk_groups[1].freeze_ms.is_some_and(|freeze_ms| freeze_ms < 250.0), "{report}");
    }
}

/// The lanes fill all but two places of the smaller table, and the switch floods the crowd's shadows.
#[test]
fn a_crowd_that_fills_its_switchs_table_costs_its_neighbours_nothing() {
    let with_table = |max_groups: u32| {
        judged(&format!(
            r#"
            duration_s = 5
            window_s = 3
            regions = ["north"]
            network = {{ host_gbit = 0.004, max_groups = {max_groups}, buffer_kib = 16 }}
            feed = [{{ name = "position", publishers = 12, racks = [0, 0], topics = 12, rate = 1800, size = [400, 400] }}]
            desks = [{{ name = "dispatch", count = 52, racks = [1, 1], topics = 2, interest = "uniform" }}]
            fault = [{{ kind = "link", on = "desks", pick = [0, 47], loss = 1, at_s = 1, for_s = 1 }}]
            "#
        ))
    };
    rules::assert_passed_with_no_loss(&with_table(1024));
    let bug = KnownBug::new("A switch with a full table floods a crowd's catch-up groups to its neighbours");
    bug.breaks(rules::SAVABLE_LOSS, 1).in_one_seed(|| rules::assert_passed_with_no_loss(&with_table(14)));
}

/// One publisher's lanes took all of its large share, and left the shadows of twelve small ones no entries.
#[test]
fn publishers_of_one_topic_have_entries_for_their_shadows() {
    let report = judged(
        r#"
        duration_s = 4
        regions = ["north"]
        network = { max_groups = 40 }
        feed = [
            { name = "position", publishers = 12, racks = [0, 0], topics = 12, rate = 1800, size = [400, 400] },
            { name = "alarm", publishers = 1, racks = [0, 0], topics = 28, rate = 2000 },
        ]
        desks = [{ name = "dispatch", count = 52, racks = [1, 1], topics = 20, interest = "uniform" }]
        fault = [{ kind = "link", on = "desks", pick = [0, 47], loss = 1, at_s = 1, for_s = 1 }]
        "#,
    );
    assert!(report.passed() && report.owed_lost == 0, "{report}");
    assert_eq!(report.flooded_groups, Some(0), "{report}");
}

/// Its copies were a second feed on the link, and had no lease.
#[test]
fn a_desk_that_loses_multicast_costs_its_rack_nothing() {
    let text = r#"
        seed = 8800138
        duration_s = 19
        window_s = 3
        network = { uplink_gbit = 0.04308, buffer_kib = 26 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 10000 }]
        desks = [
            { name = "sick", count = 1, racks = [1, 1], topics = 48 },
            { name = "rest", count = 8, racks = [1, 1], topics = 48 },
            { name = "near", count = 4, racks = [0, 0], topics = 12 },
        ]
        fault = [
            { kind = "link", on = "sick", drops = "multicast", at_s = 3, for_s = 12 },
            { kind = "link", on = "desks", loss = 0.01 },
        ]
    "#;
    assert_spared(&judged(text), "rest");
}

/// The same.
#[test]
fn a_desk_whose_port_drops_long_packets_costs_its_rack_nothing() {
    let text = r#"
        seed = 8800124
        duration_s = 22
        window_s = 10
        network = { uplink_gbit = 0.00969, buffer_kib = 6 }
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 48, rate = 3000 }]
        desks = [
            { name = "sick", count = 1, racks = [1, 1], topics = 48 },
            { name = "rest", count = 8, racks = [1, 1], topics = 48 },
            { name = "near", count = 4, racks = [0, 0], topics = 12 },
        ]
        fault = [{ kind = "link", on = "sick", mtu = 1400, at_s = 3, for_s = 12 }]
    "#;
    assert_spared(&judged(text), "rest");
}

/// Four healthy desks share an uplink with so many that have this fault for 6 s of a window of 3.
fn beside_a_faulty_path(seed: u64, gbit: f64, buffer_kib: u32, publishers: u32, sick: u32, fault: &str) -> Report {
    judged(&format!(
        r#"
        seed = {seed}
        duration_s = 11
        warmup_s = 3
        window_s = 3
        network = {{ uplink_gbit = {gbit}, buffer_kib = {buffer_kib} }}
        feed = [{{ name = "position", publishers = {publishers}, racks = [0, 0], topics = 48, rate = 3000, profile = [[0, 0.05], [2.5, 1]] }}]
        desks = [
            {{ name = "sick", count = {sick}, racks = [1, 1], topics = 48 }},
            {{ name = "rest", count = 4, racks = [1, 1], topics = 48 }},
            {{ name = "near", count = 4, racks = [0, 0], topics = 12 }},
        ]
        fault = [{{ kind = "link", on = "sick", {fault}, at_s = 4, for_s = 6 }}]
        "#
    ))
}

/// Each was sent a copy of the feed at once, on a link with room for two feeds.
#[test]
fn several_desks_that_lose_multicast_do_not_freeze_their_rack() {
    let report = beside_a_faulty_path(1, 0.013, 80, 2, 4, "drops = 'multicast'");
    assert_spared(&report, "rest");
    assert!(report.desk_groups[1].freeze_ms.is_some_and(|freeze_ms| freeze_ms < 250.0), "they froze: {report}");
}

/// The answers to their size probes overflowed the link, which spoilt the evidence and drew more probes.
#[test]
fn many_desks_that_search_for_their_mtu_behind_one_link_cost_nobody_a_message() {
    let report = beside_a_faulty_path(1, 0.0097, 15, 2, 12, "mtu = 1400");
    assert!(report.passed() && report.owed_lost == 0, "{report}");
}

/// Fragments, and the fillers of four publishers, took what the lanes had left of it.
#[test]
fn fragments_for_desks_with_a_small_mtu_do_not_overfill_a_link_with_little_room() {
    assert_spared(&beside_a_faulty_path(1, 0.0084, 13, 4, 8, "mtu = 1400"), "rest");
}

#[test]
fn desks_behind_a_small_mtu_cost_a_rack_with_little_room_nothing_in_any_draw() {
    (2..=150).for_each(|seed| assert_spared(&beside_a_faulty_path(seed, 0.0084, 13, 4, 8, "mtu = 1400"), "rest"));
}

/// Each had right of way in its turn, and so the backlogs waited until they had expired.
#[test]
fn sick_desks_elsewhere_do_not_starve_a_crowd_on_wide_links() {
    let text = r#"
        seed = 8800001
        duration_s = 30
        window_s = 10
        feed = [{ name = "position", racks = [0, 0], publishers = 2, topics = 16, rate = 6000 }]
        desks = [
            { name = "sick", count = 4, racks = [1, 1], topics = 16 },
            { name = "rest", count = 12, racks = [2, 2], topics = 16 },
            { name = "away", count = 6, racks = [3, 3], topics = 16 },
        ]
        fault = [
            { kind = "link", on = "away", dir = "both", loss = 1, at_s = 4, for_s = 8 },
            { kind = "link", on = "sick", gbit = 0.004, buffer_kib = 64, at_s = 2, for_s = 3, repeat = 5, every_s = 6, stagger_s = 6 },
        ]
    "#;
    let report = judged(text);
    assert!(report.kept_promises() && report.faults[0].impaired_lost == 0, "{report}");
}

/// In the first two, which have deep queues, healthy desks lost messages before any fault.
#[test]
fn some_worlds_of_each_harsh_family_spare_their_bystanders() {
    for world in [held(93_020), held(93_059), harsh(1), site(2)] {
        bystander_trial(&world).unwrap_or_else(|failure| panic!("{failure} in\n{world}"));
    }
}

/// The link has a tenth to spare and a queue of 0.7 s. Fillers took that tenth, and the queue passed for a swing.
#[test]
fn a_deep_queue_and_small_holds_never_cost_a_bystander_anything() {
    let world = held(93_057);
    (5..40).into_par_iter().for_each(|seed| {
        let text = world.text.replace("seed = 93057", &format!("seed = {seed}"));
        bystander_trial(&World { text, ..world }).unwrap_or_else(|failure| panic!("{failure}"));
    });
}

/// Heartbeats say what has expired, and here they can wait in a queue for over a second.
#[test]
fn a_loss_notice_is_on_time_behind_a_very_deep_queue() {
    let world = held(552_075);
    for seed in 552_075..552_095 {
        let text = world.text.replace("seed = 552075", &format!("seed = {seed}"));
        bystander_trial(&World { text, ..world }).unwrap_or_else(|failure| panic!("{failure}"));
    }
}

/// They were too few for a quorum, so they left the lanes, and then asked for a copy each.
#[test]
fn two_desks_behind_a_link_too_narrow_for_quick_lanes_lose_nothing_as_the_feed_starts() {
    let text = r#"
        seed = 8800043
        duration_s = 19
        window_s = 3
        network = { uplink_gbit = 0.00840, buffer_kib = 51 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 3000 }]
        desks = [
            { name = "sick", count = 1, racks = [1, 1], topics = 48 },
            { name = "rest", count = 1, racks = [1, 1], topics = 48 },
            { name = "near", count = 4, racks = [0, 0], topics = 12 },
        ]
    "#;
    assert_spared(&judged(text), "rest");
}

/// Each new life counts as healthy, so its fetches do not give way.
#[test]
fn desks_in_a_crash_loop_cost_their_rack_nothing() {
    let text = r#"
        seed = 8800151
        duration_s = 22
        window_s = 10
        network = { uplink_gbit = 0.00840, buffer_kib = 51 }
        feed = [{ name = "position", publishers = 2, racks = [0, 0], topics = 48, rate = 3000 }]
        desks = [
            { name = "sick", count = 4, racks = [1, 1], topics = 48 },
            { name = "rest", count = 2, racks = [1, 1], topics = 48 },
            { name = "near", count = 4, racks = [0, 0], topics = 12 },
        ]
        fault = [
            { kind = "crash", on = "sick", at_s = 3, for_s = 0.3, repeat = 10, every_s = 1, stagger_s = 0.5 },
            { kind = "link", on = "desks", loss = 0.01 },
        ]
    "#;
    assert_spared(&judged(text), "rest");
}

/// Their first fetches together could overflow the queue, and there is little room to mend that.
#[test]
fn desks_that_start_together_do_not_freeze_their_neighbours() {
    let text = r#"
        duration_s = 6
        network = { host_gbit = 0.033, buffer_kib = 50 }
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 48, rate = 10000 }]
        desks = [
            { name = "new", count = 16, racks = [1, 1], topics = 48 },
            { name = "rest", count = 16, racks = [1, 1], topics = 48 },
        ]
        fault = [{ kind = "crash", on = "new", for_s = 4, stagger_s = 0.03 }]
    "#;
    for seed in 1..=8 {
        let report = judged(&format!("seed = {seed}\n{text}"));
        assert_spared(&report, "rest");
        assert!(report.desk_groups[1].freeze_ms.is_some_and(|freeze_ms| freeze_ms < 250.0), "they froze: {report}");
    }
}

/// They are enough to change the price, though no price would make the feed fit their ports.
#[test]
fn three_desks_with_bad_ports_do_not_slow_the_rest() {
    let text = r#"
        seed = 8800001
        duration_s = 15
        window_s = 10
        feed = [{ name = "position", racks = [0, 0], publishers = 2, topics = 16, rate = 6000 }]
        desks = [
            { name = "sick", count = 3, racks = [1, 1], topics = 16 },
            { name = "rest", count = 12, racks = [2, 2], topics = 16 },
        ]
        fault = [
            { kind = "link", on = "desks", loss = 0.01 },
            { kind = "link", on = "sick", gbit = 0.008, buffer_kib = 64 },
        ]
    "#;
    let report = judged(text);
    assert_spared(&report, "rest");
    assert!(report.p99_ms.is_some_and(|p99_ms| p99_ms < 5.0), "they were slowed: {report}");
}

/// Four feeds cross an uplink with 1.3 times the room that they need. Each case loses in nearly every draw.
fn assert_spared_with_little_room(buffer_kib: u32, window_s: u32, faults: &str) {
    for seed in 1..=3 {
        let text = format!(
            r#"
            seed = {seed}
            duration_s = 22
            window_s = {window_s}
            network = {{ uplink_gbit = 0.0084, buffer_kib = {buffer_kib} }}
            feed = [{{ name = "position", publishers = 4, racks = [0, 0], topics = 48, rate = 3000 }}]
            desks = [
                {{ name = "some", count = 4, racks = [1, 1], topics = 48 }},
                {{ name = "rest", count = 8, racks = [1, 1], topics = 48 }},
                {{ name = "near", count = 4, racks = [0, 0], topics = 12 }},
            ]
            fault = [{{ kind = "link", on = "desks", loss = 0.01 }}, {faults}]
            "#
        );
        assert_spared(&judged(&text), "rest");
    }
}

#[test]
fn several_desks_that_lose_multicast_cost_a_rack_with_little_room_nothing() {
    assert_spared_with_little_room(
        4,
        10,
        r#"{ kind = "link", on = "some", drops = "multicast", at_s = 3, for_s = 12 }"#,
    );
}

#[test]
fn desks_that_are_cut_off_in_turn_cost_a_rack_with_little_room_nothing() {
    let cuts = r#"{ kind = "link", on = "some", dir = "both", loss = 1, at_s = 3, for_s = 1, stagger_s = 8 }"#;
    assert_spared_with_little_room(12, 10, cuts);
}

#[test]
fn a_rack_with_little_room_and_a_short_queue_loses_nothing_without_a_fault() {
    assert_spared_with_little_room(4, 3, "");
}

/// Their ports have three times the room that they need. With no sick desk elsewhere they are current in 5 s.
#[test]
fn sick_desks_elsewhere_do_not_starve_a_crowd_on_narrow_ports() {
    let text = r#"
        seed = 8800001
        duration_s = 30
        feed = [{ name = "position", racks = [0, 0], publishers = 2, topics = 16, rate = 6000 }]
        desks = [
            { name = "sick", count = 4, racks = [1, 1], topics = 16 },
            { name = "rest", count = 12, racks = [2, 2], topics = 16 },
            { name = "away", count = 6, racks = [3, 3], topics = 16 },
        ]
        fault = [
            { kind = "link", on = "away", dir = "both", loss = 1, at_s = 4, for_s = 8 },
            { kind = "link", on = "sick", gbit = 0.004, buffer_kib = 64, at_s = 2, for_s = 3, repeat = 5, every_s = 6, stagger_s = 6 },
            { kind = "link", on = "away", gbit = 0.04, buffer_kib = 200 },
        ]
    "#;
    let report = judged(text);
    assert_spared(&report, "rest");
    assert!(report.faults[0].impaired_lost == 0, "they were starved: {report}");
}

const THIN_LANES_ON_ONE_LINK: &str = r#"
    duration_s = 8
    window_s = 3
    network = { uplink_gbit = 0.0063, buffer_kib = 83 }
    feed = [{ name = "position", publishers = 3, racks = [0, 0], topics = 32, rate = 1881, zipf = 0 }]
    desks = [
        { name = "site", count = 60, racks = [1, 1], topics = 12, interest = "uniform" },
        { name = "near", count = 2, racks = [0, 0], topics = 4, interest = "uniform" },
    ]
    [[fault]]
    kind = "link"
    on = "desks"
    dir = "both"
    loss = 0.025
"#;

/// The lanes stayed apart, as they must for desks on slow ports. Their parity and repairs then took half of the link.
#[test]
fn thin_lanes_merge_for_desks_that_share_a_link() {
    assert_spared(&judged(THIN_LANES_ON_ONE_LINK), "site");
    bystander_trial(&harsh(5116)).unwrap_or_else(|failure| panic!("{failure}"));
}

/// It has less room than a desk's own port would need for the whole bus, but carries all of that already.
#[test]
fn thin_lanes_merge_for_desks_that_share_a_link_with_little_room() {
    let text = r#"
        duration_s = 10
        window_s = 3
        network = { uplink_gbit = 0.0088, buffer_kib = 24 }
        feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 48, rate = 3000 }]
        desks = [
            { name = "depot", count = 2, racks = [1, 1], topics = 48 },
            { name = "rest", count = 40, racks = [1, 1], topics = 12, interest = "uniform" },
        ]
        fault = [{ kind = "link", on = "desks", loss = 0.01 }]
    "#;
    [12, 19].into_iter().for_each(|seed| assert_spared(&judged(&format!("seed = {seed}\n{text}")), "rest"));
}

#[test]
fn merged_thin_lanes_part_as_far_as_a_port_that_slows_needs() {
    let slows = "[[fault]]\nkind = 'link'\non = 'near'\ngbit = 0.002\nbuffer_kib = 16\nat_s = 4";
    let report = judged(&format!("{THIN_LANES_ON_ONE_LINK}{slows}").replace("duration_s = 8", "duration_s = 10"));
    assert!(report.kept_promises() && report.owed_lost == 0, "{report}");
}

const LOSSY_DESKS_BEFORE_A_LINK: &str = r#"
    duration_s = 10
    window_s = 3
    network = { uplink_gbit = 0.009, buffer_kib = 12 }
    feed = [{ name = "position", publishers = 4, racks = [0, 0], topics = 48, rate = 3000 }]
    desks = [{ name = "site", count = 12, racks = [1, 1], topics = 48 }, { name = "near", count = 4, racks = [0, 0], topics = 12 }]
    fault = [{ kind = "link", on = "desks", loss = 0.01 }, { kind = "link", on = "near", loss = 0.3, at_s = 2 }]
"#;

/// What was multicast to mend their losses crossed the link too.
#[test]
fn lossy_desks_before_a_narrow_link_cost_those_behind_it_nothing() {
    (1..=3).for_each(|seed| assert_spared(&judged(&format!("seed = {seed}\n{LOSSY_DESKS_BEFORE_A_LINK}")), "site"));
}

/// They are slow to report heavy loss, and their repairs filled the link meanwhile.
#[test]
fn lossy_desks_before_a_link_with_very_little_room_cost_those_behind_it_nothing() {
    let text = LOSSY_DESKS_BEFORE_A_LINK.replace("0.009", "0.0084");
    (1..=20).for_each(|seed| assert_spared(&judged(&format!("seed = {seed}\n{text}")), "site"));
}

/// Others' narrow ports strain the bus, and these ask often enough to be refused, so they must fetch.
#[test]
fn refusing_repairs_on_a_strained_bus_does_not_freeze_distant_desks_on_a_lossy_network() {
    let text = r#"
        duration_s = 7
        feed = [{ name = "position", racks = [0, 0], publishers = 2, topics = 24, rate = 2000 }]
        desks = [
            { name = "sick", count = 6, racks = [1, 1], topics = 24 },
            { name = "wide", count = 3, racks = [2, 2], topics = 12 },
            { name = "mate", count = 1, racks = [1, 1], topics = 24 },
        ]
        fault = [
            { kind = "link", on = "desks", loss = 0.03 },
            { kind = "link", on = "sick", gbit = 0.002709, buffer_kib = 16, at_s = 0 },
            { kind = "link", on = "racks", pick = [2, 2], delay_us = 20000, loss = 0, burst_ms = 10 },
            { kind = "link", on = "publishers", dir = "up", loss = 0.03 },
        ]
    "#;
    let bug = KnownBug::new("Refused repairs on a strained bus freeze distant desks on a lossy network");
    bug.breaks("they froze", 8).in_seeds(1..=8, |seed| {
        let report = judged(&format!("seed = {seed}\n{text}"));
        assert_spared(&report, "wide");
        assert!(report.desk_groups[1].freeze_ms.is_some_and(|freeze_ms| freeze_ms < 250.0), "they froze: {report}");
    });
}

/// The link's queue holds three packets, which even merged lanes and their repairs can overflow.
#[test]
fn sixty_desks_behind_a_lossy_link_that_is_over_half_full_lose_nothing() {
    let bug = KnownBug::new("A crowd on lossy links with a queue of three packets never gets over the start of a load");
    bug.breaks("healthy desks lost", 4).in_seeds([70_037, 1, 2, 3], |seed| {
        let mut world = harsh(70_037);
        world.text = world.text.replace("seed = 70037", &format!("seed = {seed}"));
        bystander_trial(&world).unwrap_or_else(|failure| panic!("{failure}"));
    });
}

/// They share a sweep, where only the oldest backlog moved. That one is at the window's edge, and never ends.
#[test]
fn a_short_backlog_does_not_expire_behind_a_hopeless_one() {
    let text = r#"
        duration_s = 28
        feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 8, rate = 3000 }]
        desks = [
            { name = "long", count = 8, racks = [1, 1], topics = 8 },
            { name = "short", count = 2, racks = [1, 1], topics = 8 },
        ]
        fault = [
            { kind = "link", on = "desks", loss = 0.02 },
            { kind = "link", on = "racks", pick = [1, 1], gbit = 0.0125, buffer_kib = 64 },
            { kind = "link", on = "long", dir = "both", loss = 1, at_s = 2, for_s = 11 },
            { kind = "link", on = "short", dir = "both", loss = 1, at_s = 12, for_s = 2 },
        ]
    "#;
    let report = judged(text);
    assert!(report.kept_promises(), "{report}");
    assert!(report.faults.last().unwrap().impaired_lost == 0, "they waited for the hopeless: {report}");
}

/// Both cuts end together, on a link with 1.4 times the room.
#[track_caller]
fn assert_shorter_cut_is_made_up(long_s: f64, short_s: f64) {
    let (long_at_s, short_at_s) = (13.0 - long_s, 13.0 - short_s);
    let text = format!(
        r#"
        duration_s = 28
        feed = [{{ name = "position", racks = [0, 0], publishers = 1, topics = 8, rate = 3000 }}]
        desks = [
            {{ name = "long", count = 4, racks = [1, 1], topics = 8 }},
            {{ name = "short", count = 2, racks = [1, 1], topics = 8 }},
            {{ name = "rest", count = 2, racks = [1, 1], topics = 8 }},
        ]
        fault = [
            {{ kind = "link", on = "racks", pick = [1, 1], gbit = 0.0095, buffer_kib = 64 }},
            {{ kind = "link", on = "long", dir = "both", loss = 1, at_s = {long_at_s}, for_s = {long_s} }},
            {{ kind = "link", on = "short", dir = "both", loss = 1, at_s = {short_at_s}, for_s = {short_s} }},
        ]
    "#
    );
    let report = judged(&text);
    assert!(report.kept_promises(), "{report}");
    assert!(report.faults.last().unwrap().impaired_lost == 0, "they waited for the hopeless: {report}");
}

/// The hopeless left expired cursors behind, and their newest passed for the next backlog.
#[test]
fn a_short_backlog_does_not_expire_behind_a_hopeless_one_on_a_link_with_little_room() {
    assert_shorter_cut_is_made_up(11.0, 2.5);
}

#[test]
fn a_backlog_that_needs_over_a_third_of_its_window_does_not_expire_behind_a_hopeless_one() {
    assert_shorter_cut_is_made_up(11.0, 3.5);
}

/// The longer backlog is not known to be hopeless until it has reached the edge.
#[test]
fn a_short_backlog_does_not_wait_for_a_hopeless_one_that_is_still_within_the_window() {
    assert_shorter_cut_is_made_up(6.0, 3.5);
}
