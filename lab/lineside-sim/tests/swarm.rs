//! A fixed set of the swarm's seeds, and the failures that it has found.

mod rules;

use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};

use lineside_check::Report;
use lineside_seeds::{KnownBug, for_each_seed};
use lineside_sim::swarm::{
    Demands, FIRST_SEED_WITH_ANY_PEERS, FIRST_SEED_WITH_PATHS, FIRST_SEED_WITH_RETIREMENTS, FIRST_SEED_WITH_STATE,
    FIRST_SEED_WITH_SWITCHES, scenario, trial, trial_of,
};

/// Recovery does not yet pass [`Demands::Stability`] on every seed.
const DEMANDS: Demands = Demands::Promises;

fn trial_of_seed(seed: u64) -> Report {
    trial_of(&scenario(seed), DEMANDS).unwrap_or_else(|it| panic!("lineside-lab swarm --replay {seed}  # {it}"))
}

#[test]
fn the_first_seeds_keep_every_promise() {
    let later = [FIRST_SEED_WITH_SWITCHES, FIRST_SEED_WITH_PATHS, FIRST_SEED_WITH_ANY_PEERS]
        .into_iter()
        .flat_map(|first| first..first + 400);
    for_each_seed((0..1500).chain(later), |seed| _ = trial_of_seed(seed));
}

#[test]
fn the_first_seeds_with_state_keep_every_promise_and_reach_snapshots_restarts_and_conflation() {
    let (with_snapshots, with_all_three) = (AtomicUsize::new(0), AtomicUsize::new(0));
    for_each_seed((FIRST_SEED_WITH_STATE..).take(400), |seed| {
        let (text, report) = (scenario(seed), trial_of_seed(seed));
        let has_snapshots =
            report.publishers.counters["snapshot_messages"] > 0 && report.state.unwrap().maps_checked > 0;
        let has_all_three = has_snapshots && text.contains("conflate") && text.contains("'crash'\non = 'publishers'");
        with_snapshots.fetch_add(has_snapshots.into(), Relaxed);
        with_all_three.fetch_add(has_all_three.into(), Relaxed);
    });
    let (with_snapshots, with_all_three) = (with_snapshots.into_inner(), with_all_three.into_inner());
    assert!(with_snapshots > 200 && with_all_three > 5, "{with_snapshots} and {with_all_three}");
}

#[test]
fn the_first_seeds_with_retirements_keep_every_promise() {
    let with_too_old = AtomicUsize::new(0);
    for_each_seed((FIRST_SEED_WITH_RETIREMENTS..).take(300), |seed| {
        with_too_old.fetch_add((trial_of_seed(seed).desks.counters["messages_too_old"] > 0).into(), Relaxed);
    });
    let with_too_old = with_too_old.into_inner();
    assert!(with_too_old > 20, "{with_too_old}");
}

/// Each file in `found/` once broke a promise, and says how. They are kept as text because seeds change their meaning.
macro_rules! found {
    ($($name:ident,)*) => {$(
        #[test]
        fn $name() {
            if let Err(failure) = trial(include_str!(concat!("found/", stringify!($name), ".toml"))) {
                panic!("{failure}");
            }
        }
    )*};
}

found! {
    a_short_lifes_names_come_out_of_order,
    a_dropped_names_next_topic_is_not_taken_up,
    notices_for_old_holes_leave_no_number_out,
    a_small_hold_keeps_up_with_a_path_that_reorders,
    bursts_that_overflow_a_small_hold_are_fetched_in_time,
    reordered_answers_do_not_slow_a_fetch,
    a_distant_desk_with_a_small_hold_fetches_fast_enough,
    a_convoy_does_not_count_on_what_a_desk_cannot_hold,
    a_crowd_outruns_the_window_of_a_feed_that_has_gone_quiet,
    a_stale_round_trip_does_not_keep_the_pace_down,
    data_after_a_long_cut_is_not_expired,
    a_convoy_with_full_holds_still_moves,
    a_recovered_port_is_not_judged_by_its_old_queue,
    a_slow_desk_loses_nothing_within_the_window,
    large_messages_reach_a_distant_desk_with_little_memory,
    shared_loss_by_chance_is_no_jam,
    a_path_that_reorders_is_no_jam,
    a_ration_grows_with_a_feed_that_was_quiet,
    many_streams_of_large_messages_catch_up_with_little_memory,
    large_messages_on_two_lanes_are_put_together_side_by_side,
    messages_of_two_pieces_do_not_wait_for_large_ones,
    one_feed_does_not_keep_the_room_for_large_messages,
    a_topic_dropped_during_an_outage_is_still_owed,
    a_late_desk_that_drops_a_topic_is_still_owed,
    a_topic_named_late_is_never_taken_for_current,
    a_desk_on_copies_finds_a_restarted_publisher,
    a_small_mtu_is_found_in_time_through_loss,
    a_topic_taken_up_again_in_a_cut_has_its_own_notice,
    a_life_whose_only_witness_dies_is_named,
    a_deaf_publisher_delays_other_watches_only_briefly,
}

/// Tries a file with its own seed, and then with others that have the same hold and timers.
#[track_caller]
fn try_draws(text: &str, draws: u64) {
    for_each_seed(0..draws, |draw| try_draw(text, draw));
}

fn try_draw(text: &str, draw: u64) {
    let line = text.lines().find(|line| line.starts_with("seed = ")).expect("it has a seed");
    let first: u64 = line["seed = ".len()..].parse().expect("a number");
    rules::assert_trial(&text.replace(line, &format!("seed = {}", first + 40 * draw)));
}

#[test]
fn a_topic_dropped_while_behind_and_taken_up_again_is_called_behind_anew_to_an_application_that_was_away() {
    try_draws(include_str!("found/slow_watchers_take_topics_up_again.toml"), 10);
}

#[test]
fn a_life_whose_first_heartbeat_alone_comes_has_no_early_notice() {
    try_draws(include_str!("found/only_the_first_heartbeat_comes.toml"), 41);
}

#[test]
fn a_life_whose_second_heartbeat_straggles_in_does_not_have_two_notices() {
    try_draws(include_str!("found/the_second_heartbeat_straggles.toml"), 41);
}

#[test]
fn a_desk_that_knows_nobody_reminds_its_switch_in_time_for_a_short_life() {
    try_draws(include_str!("found/short_lives_after_a_switch_forgets.toml"), 41);
    try_draws(include_str!("found/a_switch_forgets_a_new_desk.toml"), 41);
}

#[test]
fn a_life_whose_name_and_address_never_came_is_named_by_its_epoch() {
    try_draws(include_str!("found/a_life_known_only_by_its_epoch.toml"), 41);
}

#[test]
fn a_life_that_died_before_a_desk_began_raises_no_alarm_though_its_witness_crashes() {
    try_draws(include_str!("found/a_witness_crashes_before_it_says_when.toml"), 12);
}

#[test]
fn a_path_that_grows_longer_twice_is_no_queue() {
    try_draws(include_str!("found/a_path_that_grows_longer_twice.toml"), 3);
}

#[test]
fn a_path_that_grows_longer_twice_is_no_queue_in_any_draw() {
    try_draws(include_str!("found/a_path_that_grows_longer_twice.toml"), 300);
}

#[test]
fn a_detour_that_keeps_coming_back_is_no_queue() {
    try_draws(include_str!("found/a_detour_that_keeps_coming_back.toml"), 8);
}

#[test]
fn a_path_that_was_shorter_for_one_replay_is_no_queue() {
    try_draws(include_str!("found/a_path_that_is_short_for_a_moment.toml"), 8);
}

#[test]
fn a_thin_feed_loses_no_large_message_on_a_path_that_reorders() {
    try_draws(include_str!("found/one_large_message_on_a_reordering_path.toml"), 2000);
}

#[test]
fn unsteady_heartbeats_of_an_idle_feed_do_not_keep_desks_from_their_copies() {
    try_draws(include_str!("found/an_idle_feed_starts_on_a_reordering_path.toml"), 41);
}

#[test]
fn a_backlog_is_paid_quickly_once_its_path_is_empty() {
    try_draws(include_str!("found/uplinks_wide_again_after_a_long_queue.toml"), 2);
    try_draws(include_str!("found/narrow_ports_wide_again_after_a_cut.toml"), 2);
}

#[test]
fn a_backlog_is_paid_quickly_on_an_empty_path_at_a_desk_that_started_on_a_strained_bus() {
    try_draws(include_str!("found/desks_that_start_on_a_strained_bus.toml"), 3);
}

#[test]
fn a_backlog_of_large_messages_is_always_paid_in_time_through_loss_once_uplinks_are_wide_again() {
    let text = include_str!("found/large_messages_after_narrow_uplinks.toml");
    let bug = KnownBug::new("After a narrow uplink is wide again, loss keeps a lone desk's catch-up too slow");
    bug.breaks(rules::SAVABLE_LOSS, 7).in_seeds(0..200, |draw| try_draw(text, draw));
}

#[test]
fn a_lease_leaves_its_allowance_in_time_for_a_short_window() {
    let text = include_str!("found/a_publisher_is_met_after_heavy_loss.toml");
    let bug = KnownBug::new("A desk that meets a publisher after heavy loss catches up too slowly for a short window");
    bug.breaks(rules::SAVABLE_LOSS, 18).in_seeds(0..4000, |draw| try_draw(text, draw));
}

#[test]
fn the_lease_of_a_new_desk_without_multicast_grows_in_time_while_the_delay_changes() {
    try_draws(include_str!("found/new_desks_with_peers_and_a_changing_delay.toml"), 10);
}

#[test]
fn the_lease_of_a_desk_without_multicast_grows_in_time_on_a_path_that_reorders() {
    let text = include_str!("found/peers_on_a_reordering_path.toml");
    let bug = KnownBug::new("A desk without multicast on a path that reorders speeds up too slowly");
    bug.breaks(rules::UNFAULTED_LOSS, 10).in_seeds(0..10, |draw| try_draw(text, draw));
}

#[test]
fn nothing_savable_is_lost_when_a_switch_forgets_beside_slow_desks() {
    try_draws(include_str!("found/slow_desks_behind_a_forgetful_switch.toml"), 10);
}

#[test]
fn nothing_savable_is_lost_after_a_long_pause_while_the_delay_changes() {
    try_draws(include_str!("found/a_long_pause_and_a_changing_delay.toml"), 40);
}

#[test]
fn desks_without_multicast_are_all_served_if_their_messages_fit_the_budget() {
    try_draws(include_str!("found/peers_near_the_budget.toml"), 10);
}

#[test]
fn desks_without_multicast_are_all_served_though_their_whole_lanes_would_not_fit_the_budget() {
    try_draws(include_str!("found/peers_want_half_of_their_lanes.toml"), 10);
}

#[test]
fn desks_without_multicast_lose_nothing_when_a_publisher_restarts_several_times_under_load() {
    let text = include_str!("found/quick_restarts_without_multicast.toml");
    let bug = KnownBug::new("Desks without multicast lose messages when a busy publisher restarts several times");
    bug.breaks(rules::UNFAULTED_LOSS, 100).in_seeds(0..100, |draw| try_draw(text, draw));
}

#[test]
fn publishers_that_restart_together_do_not_swamp_their_desks() {
    let outcome = trial(include_str!("found/publishers_that_restart_together_do_not_swamp_their_desks.toml"));
    let report = outcome.unwrap_or_else(|failure| panic!("{failure}"));
    assert!(report.passed() && report.freeze_ms.is_some_and(|freeze_ms| freeze_ms < 250.0), "{report}");
    assert_eq!(report.desks.counters["packets_missed"], 0, "{report}");
}

#[test]
fn publishers_that_restart_together_delay_no_message_by_ten_milliseconds() {
    let outcome = trial(include_str!("found/publishers_that_restart_together_do_not_swamp_their_desks.toml"));
    let report = outcome.unwrap_or_else(|failure| panic!("{failure}"));
    assert!(report.freeze_ms.is_some_and(|freeze_ms| freeze_ms < 10.0), "it was held back: {report}");
}

#[test]
fn a_slow_desk_is_current_soon_after_it_recovers() {
    let outcome = trial(include_str!("found/a_slow_desk_is_current_soon_after_it_recovers.toml"));
    let report = outcome.unwrap_or_else(|failure| panic!("{failure}"));
    assert!(report.faults[0].catch_up_s.is_some_and(|seconds| seconds < 1.0), "{report}");
}
