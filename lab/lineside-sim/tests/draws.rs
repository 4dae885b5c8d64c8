//! Small seeds that lost messages. Each workload is run on many draws, since one seed can pass by luck.

mod rules;

use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use lineside_check::Report;
use lineside_seeds::{KnownBug, for_each_seed};
use lineside_sim::swarm::{scenario, trial};
use lineside_sim::{Options, simulate};
use lineside_workload::{Plan, Scale, Workload};

fn draws(text: &str, seeds: RangeInclusive<u64>, held_kib: Option<usize>) -> impl Iterator<Item = (u64, Report)> {
    seeds.map(move |seed| (seed, draw(text, seed, held_kib)))
}

fn draw(text: &str, seed: u64, held_kib: Option<usize>) -> Report {
    let options = Options { held_bytes: held_kib.map(|kib| kib << 10), ..Options::default() };
    let plan = Arc::new(Plan::new(&Workload { seed, ..Workload::parse(text).unwrap() }, Scale::default()));
    simulate(&plan, &options, |_| {}).unwrap().report(&plan)
}

#[track_caller]
fn assert_of_draws(text: &str, seeds: RangeInclusive<u64>, held_kib: Option<usize>, holds: fn(&Report) -> bool) {
    let failure = |(seed, report): (u64, Report)| {
        let Report { violations, owed_lost, freeze_ms, .. } = report;
        (!report.passed() || !holds(&report))
            .then(|| format!("--seed {seed}: {violations} violations, {owed_lost} lost, freeze {freeze_ms:.0?} ms"))
    };
    let failures: Vec<_> = draws(text, seeds, held_kib).filter_map(failure).collect();
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}

fn loses_nothing(report: &Report) -> bool {
    report.owed_lost == 0
}

fn freezes_under_a_second(report: &Report) -> bool {
    report.freeze_ms.is_some_and(|freeze_ms| freeze_ms < 1000.0)
}

#[test]
fn a_tunnel_is_found_though_some_probes_are_lost() {
    assert_of_draws(include_str!("found/tunnel_with_loss.toml"), 1..=20, None, loses_nothing);
}

#[test]
fn a_tunnel_is_found_though_congestion_has_made_probes_rare() {
    assert_of_draws(include_str!("found/tunnel_after_congestion.toml"), 1..=20, None, loses_nothing);
}

#[test]
fn desks_that_hear_multicast_again_are_not_held_to_the_unicast_budget() {
    assert_of_draws(include_str!("found/forgotten_for_4_ms.toml"), 1..=20, None, loses_nothing);
}

#[test]
fn stragglers_do_not_hide_a_restart_from_a_desk_with_peers() {
    assert_of_draws(include_str!("found/stragglers_at_a_desk_with_peers.toml"), 1..=12, None, freezes_under_a_second);
}

const LARGE_MESSAGES: [&str; 2] =
    [include_str!("found/large_messages_from_afar.toml"), include_str!("found/large_messages_and_a_short_window.toml")];

#[test]
fn the_smallest_hold_breaks_no_promise_with_large_messages() {
    for (seed, report) in LARGE_MESSAGES.into_iter().flat_map(|text| draws(text, 1..=40, Some(64))) {
        assert!(report.kept_promises(), "--seed {seed}: {report}");
    }
}

#[test]
fn a_healthy_desk_with_the_default_hold_loses_no_large_message() {
    for (seed, report) in LARGE_MESSAGES.into_iter().flat_map(|text| draws(text, 1..=40, None)) {
        assert!(report.kept_promises() && report.healthy_lost == 0, "--seed {seed}: {report}");
    }
}

#[test]
fn the_smallest_hold_loses_no_large_message() {
    let cases = (1..=40).flat_map(|seed| [(0, seed), (1, seed)]);
    let bug = KnownBug::new("A desk with a 64 KiB reorder buffer loses large messages");
    bug.breaks(rules::UNFAULTED_LOSS, 10).breaks(rules::ANY_LOSS, 5).in_seeds(cases, |(workload, seed)| {
        let report = draw(LARGE_MESSAGES[workload], seed, Some(64));
        if workload == 0 { rules::assert_passed_with_no_loss(&report) } else { rules::assert_no_loss(&report) }
    });
}

#[test]
fn the_smallest_hold_freezes_no_screen_with_large_messages_and_a_short_window() {
    let text = include_str!("found/large_messages_and_a_short_window.toml");
    let bug = KnownBug::new("With a 64 KiB reorder buffer and a short window, large messages are late or lost");
    bug.breaks(rules::FREEZE, 64)
        .breaks(rules::UNFAULTED_LOSS, 41)
        .in_seeds(1..=400, |seed| rules::assert_passed_with_no_loss(&draw(text, seed, Some(64))));
}

#[track_caller]
fn assert_of_seeds(seeds: &[u64]) {
    let failure = |&seed| Some(format!("swarm --promises-only --replay {seed}  # {}", trial(&scenario(seed)).err()?));
    let failures: Vec<_> = seeds.iter().filter_map(failure).collect();
    assert!(failures.is_empty(), "\n{}", failures.join("\n"));
}

#[test]
fn some_thirty_desks_with_no_multicast_lose_nothing_of_a_light_feed() {
    for (_, report) in draws(include_str!("found/more_desks_with_peers_than_the_budget.toml"), 1..=3, None) {
        assert!(report.healthy_lost == 0, "healthy desks lost {} messages", report.healthy_lost);
    }
}

#[test]
fn a_paused_desk_that_holds_no_topic_can_be_judged() {
    assert_of_seeds(&[200_001_635]);
}

#[test]
fn the_seeds_that_the_journal_lists_lose_nothing() {
    assert_of_seeds(&[
        6_025_838_428_344,
        6_025_838_514_449,
        6_025_838_590_056,
        6_025_838_774_382,
        6_025_838_951_810,
        8_800_528_224,
        9_900_139_009,
        555_000_158_943,
        555_000_192_613,
        6_025_838_078_495,
        8_800_012_665,
        9_900_083_122,
        24_127_031,
    ]);
}

#[test]
fn a_desk_on_a_path_that_jitters_catches_up() {
    let text = r#"
        duration_s = 22
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 32, rate = 3000 }]
        desks = [{ name = "dispatch", count = 2, racks = [1, 1], topics = 32 }]
        fault = [
          { kind = "link", on = "publishers", dir = "up", delay_us = 15000, at_s = 1, for_s = 0.04, repeat = 200, every_s = 0.11 },
          { kind = "link", on = "desks", dir = "down", loss = 0.03 },
          { kind = "link", on = "desks", pick = [0, 0], dir = "both", loss = 1, at_s = 3, for_s = 7 },
        ]
    "#;
    for (seed, report) in draws(text, 1..=3, None) {
        assert!(report.kept_promises(), "{report}");
        assert!(loses_nothing(&report), "it never caught up with --seed {seed}, and lost {}", report.owed_lost);
    }
}

/// It was sent one heartbeat in three, learnt nothing from those, and took each swing for a queue.
#[test]
fn a_desk_without_multicast_on_a_path_that_jitters_catches_up() {
    let text = r#"
        duration_s = 15
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 32, rate = 3000 }]
        desks = [{ name = "dispatch", count = 2, racks = [1, 1], topics = 32 }]
        fault = [
          { kind = "link", on = "publishers", dir = "up", delay_us = 15000, at_s = 1, for_s = 0.04, repeat = 200, every_s = 0.11 },
          { kind = "link", on = "desks", dir = "down", loss = 0.01 },
          { kind = "link", on = "desks", drops = "multicast", at_s = 2 },
          { kind = "link", on = "desks", dir = "both", loss = 1, at_s = 3, for_s = 4 },
        ]
    "#;
    for (seed, report) in draws(text, 1..=3, None) {
        let is_prompt = report.faults.last().and_then(|it| it.catch_up_s).is_some_and(|time_s| time_s < 5.0);
        assert!(report.kept_promises() && loses_nothing(&report) && is_prompt, "--seed {seed}: {report}");
    }
}

#[test]
fn a_desk_without_multicast_on_a_path_that_jitters_always_catches_up_within_two_seconds() {
    let text = r#"
        duration_s = 15
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 32, rate = 3000 }]
        desks = [{ name = "dispatch", count = 2, racks = [1, 1], topics = 32 }]
        fault = [
          { kind = "link", on = "publishers", dir = "up", delay_us = 15000, at_s = 1, for_s = 0.04, repeat = 200, every_s = 0.11 },
          { kind = "link", on = "desks", dir = "down", loss = 0.01 },
          { kind = "link", on = "desks", drops = "multicast", at_s = 2 },
          { kind = "link", on = "desks", dir = "both", loss = 1, at_s = 3, for_s = 4 },
        ]
    "#;
    for (seed, report) in draws(text, 1..=40, None) {
        assert!(report.kept_promises(), "--seed {seed}: a promise was broken");
        let is_prompt = report.faults.last().and_then(|it| it.catch_up_s).is_some_and(|time_s| time_s < 2.0);
        assert!(is_prompt, "--seed {seed}: it was slow to catch up");
    }
}

/// Twice as much is in flight in a round trip as 64 KiB holds.
const DISTANT_AND_LOSSY: u64 = 7_413_319_221_367;

#[test]
fn distant_desks_that_can_hold_four_round_trips_lose_nothing() {
    let text = scenario(DISTANT_AND_LOSSY);
    for (_, report) in draws(&text, DISTANT_AND_LOSSY..=DISTANT_AND_LOSSY, Some(507)) {
        assert!(report.kept_promises() && loses_nothing(&report), "{report}");
    }
}

#[test]
fn distant_desks_with_the_smallest_hold_lose_nothing() {
    assert_of_seeds(&[DISTANT_AND_LOSSY]);
}

#[test]
fn desks_that_are_killed_with_delayed_messages_on_their_way_lose_nothing_while_healthy() {
    let text = scenario(9_800_710);
    let bug =
        KnownBug::new("A desk that is killed while delayed messages are on their way lacks some that were due before");
    bug.breaks(rules::HEALTHY_LOSS, 12).in_seeds(TRIAL_SEEDS, |seed| try_draw(&text, seed));
}

#[test]
fn desks_with_the_smallest_hold_lose_nothing_in_any_draw_of_shared_loss_by_chance() {
    let mut draws = draws(include_str!("found/shared_loss_by_chance_is_no_jam.toml"), 1..=100, Some(64));
    assert!(draws.all(|(_, report)| loses_nothing(&report)), "they lost messages");
}

const TRIAL_SEEDS: Range<u64> = 200..2000;

#[track_caller]
fn try_draws(text: &str) {
    for_each_seed(TRIAL_SEEDS, |seed| try_draw(text, seed));
}

fn try_draw(text: &str, seed: u64) {
    let lines = Vec::from_iter(text.lines().filter(|line| !line.starts_with("seed")));
    rules::assert_trial(&format!("seed = {seed}\n{}", lines.join("\n")));
}

#[test]
fn a_rack_that_its_switch_forgets_is_always_current_again_within_a_window_of_one_second() {
    try_draws(&scenario(9_900_139_009));
}

#[test]
fn a_tunnel_that_also_loses_and_reorders_always_costs_under_a_second() {
    try_draws(include_str!("found/a_small_mtu_is_found_in_time_through_loss.toml"));
}

#[test]
fn a_lossy_tunnel_costs_under_a_second_with_the_smallest_hold() {
    let text = include_str!("found/a_small_mtu_is_found_in_time_through_loss.toml");
    for_each_seed(1..=8000, |seed| assert_of_draws(text, seed..=seed, Some(64), freezes_under_a_second));
}

/// As behind a queue that other traffic fills.
#[test]
fn a_loss_notice_is_on_time_though_heartbeats_take_over_a_second() {
    let text = r#"
        duration_s = 10
        window_s = 2
        feed = [{ name = "position", publishers = 1, racks = [0, 0], topics = 8, rate = 200 }]
        desks = [{ name = "far", count = 1, racks = [1, 1], topics = 8 }]
        fault = [
            { kind = "link", on = "far", delay_us = 1500000, at_s = 3 },
            { kind = "link", on = "racks", pick = [0, 0], dir = "both", loss = 0.05 },
        ]
    "#;
    for_each_seed(1..=5, |seed| rules::assert_promises(&draw(text, seed, None)));
}

#[test]
fn a_loss_notice_is_on_time_on_an_overfull_port_after_a_publishers_pause_and_fits() {
    for_each_seed(7_720_056..=7_720_063, assert_no_late_notice_on_an_overfull_port);
}

/// About one draw in sixty used to fail. The judge counts from when a message was due to be published, which a pause puts off.
#[test]
fn a_loss_notice_is_on_time_on_an_overfull_port_in_any_draw() {
    for_each_seed(1..=60, assert_no_late_notice_on_an_overfull_port);
}

fn assert_no_late_notice_on_an_overfull_port(seed: u64) {
    let text = r#"
        duration_s = 12.77
        feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 24, rate = 2000 }]
        desks = [
            { name = "sick", count = 3, racks = [1, 1], topics = 24 },
            { name = "wide", count = 3, racks = [2, 2], topics = 24 },
            { name = "mate", count = 1, racks = [1, 1], topics = 24 },
        ]
        fault = [
            { kind = "link", on = "desks", loss = 0.01 },
            { kind = "link", on = "sick", gbit = 0.003246, buffer_kib = 64, at_s = 2.9 },
            { kind = "pause", on = "publishers", at_s = 3, for_s = 3.383074 },
            { kind = "pause", on = "publishers", at_s = 6.393228, for_s = 0.039846, repeat = 44, every_s = 0.05 },
        ]
    "#;
    rules::assert_promises(&draw(text, seed, None));
}

/// One draw in some hundreds loses, which is the tail of a delay that many show.
#[test]
fn desks_that_start_beside_a_tunnel_are_prompt_and_have_their_messages_before_they_are_killed() {
    let text = scenario(555_000_158_943);
    let bug = KnownBug::new("Desks that start beside a tunnel are held up for over 50 ms");
    bug.breaks("held up beside a tunnel", 18).in_seeds(TRIAL_SEEDS, |seed| {
        try_draw(&text, seed);
        if seed < 400 {
            let report = draw(&text, seed, Some(64));
            rules::assert_promises(&report);
            assert!(report.freeze_ms.is_some_and(|it| it <= 50.0), "held up beside a tunnel: {report}");
        }
    });
}

#[track_caller]
fn assert_nothing_savable_is_lost(text: &str, seeds: RangeInclusive<u64>) {
    for_each_seed(seeds, |seed| assert_nothing_savable_is_lost_in_draw(text, seed));
}

fn assert_nothing_savable_is_lost_in_draw(text: &str, seed: u64) {
    let report = draw(text, seed, None);
    rules::assert_promises(&report);
    assert!(report.needless_loss.is_none(), "{}: {report}", rules::SAVABLE_LOSS);
}

#[test]
fn desks_catch_up_in_time_once_an_uplink_is_wide_again() {
    assert_nothing_savable_is_lost(include_str!("found/uplink_wide_again.toml"), 1..=6);
}

#[test]
fn desks_catch_up_in_time_in_every_draw_once_an_uplink_is_wide_again() {
    assert_nothing_savable_is_lost(include_str!("found/uplink_wide_again.toml"), 7..=400);
}

/// It misses 58,000 deliveries in each draw.
#[test]
fn a_site_behind_a_short_queue_saves_nearly_all_of_a_cut_of_its_publishers() {
    let draws = draws(include_str!("found/publishers_cut_behind_a_short_queue.toml"), 1..=16, None);
    let lost: u64 = draws.map(|(_, report)| report.owed_lost).sum();
    assert!(lost < 16 * 1000, "it lost {lost} messages");
}

#[test]
fn a_site_behind_a_short_queue_often_gets_over_a_cut_of_its_publishers() {
    let draws = draws(include_str!("found/publishers_cut_behind_a_short_queue.toml"), 1..=16, None);
    let spared = draws.filter(|(_, report)| report.kept_promises() && loses_nothing(report)).count();
    assert!(spared >= 11, "it lost nothing in only {spared} draws");
}

#[test]
fn a_site_behind_a_short_queue_gets_over_a_cut_of_its_publishers() {
    let text = include_str!("found/publishers_cut_behind_a_short_queue.toml");
    let bug = KnownBug::new("A site behind a short queue catches up too slowly after a cut of its publishers");
    bug.breaks(rules::SAVABLE_LOSS, 5).in_seeds(1..=40, |seed| assert_nothing_savable_is_lost_in_draw(text, seed));
}

#[test]
fn a_site_behind_a_short_queue_gets_over_a_cut_of_two_thirds_of_the_default_window() {
    let text = include_str!("found/publishers_cut_behind_a_short_queue.toml")
        .replace("window_s = 3", "window_s = 10")
        .replace("for_s = 1.967", "for_s = 6.56")
        .replace("duration_s = 10", "duration_s = 22");
    assert_nothing_savable_is_lost(&text, 1..=8);
}

#[test]
fn a_desk_that_starts_behind_deep_queues_skips_nothing_without_a_notice() {
    for (seed, report) in draws(include_str!("found/start_behind_deep_queues.toml"), 1..=20, None) {
        assert!(report.kept_promises(), "--seed {seed}: {report}");
    }
}

/// Each wait for a core passed for a queue, and cut the lease of the whole crowd.
#[test]
fn desks_that_keep_waiting_for_a_core_catch_up_on_a_wide_link() {
    let text = r#"
        duration_s = 8
        window_s = 5
        feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 24, rate = 7500 }]
        desks = [{ name = "busy", count = 4, racks = [1, 1], topics = 24 }]
        fault = [
            { kind = "link", on = "desks", loss = 0.02 },
            { kind = "pause", on = "desks", at_s = 1, for_s = 0.02, repeat = 80, every_s = 0.083, stagger_s = 0.08 },
            { kind = "pause", on = "desks", at_s = 1, for_s = 0.012, repeat = 110, every_s = 0.059, stagger_s = 0.05 },
            { kind = "link", on = "desks", dir = "both", loss = 1, at_s = 2, for_s = 2 },
        ]
    "#;
    assert_of_draws(text, 1..=4, None, |report| {
        loses_nothing(report) && report.faults.last().and_then(|it| it.catch_up_s).is_some_and(|time_s| time_s < 2.5)
    });
}

/// They have no multicast, and their messages need two thirds of the budget.
#[test]
fn desks_that_live_on_their_leases_lose_nothing_though_they_keep_waiting_for_a_core() {
    let text = r#"
        duration_s = 8
        window_s = 3
        feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 24, rate = 12000 }]
        desks = [{ name = "far", count = 8, racks = [1, 1], topics = 24 }]
        fault = [
            { kind = "link", on = "desks", loss = 0.01 },
            { kind = "link", on = "far", drops = "multicast", at_s = 0 },
            { kind = "pause", on = "desks", at_s = 1, for_s = 0.02, repeat = 80, every_s = 0.083, stagger_s = 0.08 },
            { kind = "pause", on = "publishers", at_s = 1, for_s = 0.012, repeat = 110, every_s = 0.059 },
        ]
    "#;
    for (_, report) in draws(text, 1..=1, None) {
        assert!(report.kept_promises(), "{report}");
        assert!(report.notices == 0, "they lost messages: {report}");
    }
}

/// Every packet of the first batch has waited, which is no sign of a queue.
#[test]
fn desks_without_multicast_lose_nothing_though_each_wait_for_a_core_leaves_over_a_batch_to_read() {
    let text = r#"
        duration_s = 6
        window_s = 3
        feed = [{ name = "position", racks = [0, 0], publishers = 1, topics = 24, rate = 48000 }]
        desks = [{ name = "far", count = 2, racks = [1, 1], topics = 24 }]
        fault = [
            { kind = "link", on = "desks", loss = 0.01 },
            { kind = "link", on = "far", drops = "multicast", at_s = 0 },
            { kind = "pause", on = "desks", at_s = 1, for_s = 0.02, repeat = 80, every_s = 0.083, stagger_s = 0.08 },
            { kind = "pause", on = "publishers", at_s = 1, for_s = 0.012, repeat = 110, every_s = 0.059 },
        ]
    "#;
    for (_, report) in draws(text, 1..=1, None) {
        assert!(report.kept_promises(), "{report}");
        assert!(report.notices == 0, "they lost messages: {report}");
    }
}
