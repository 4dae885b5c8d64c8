//! Failures that the swarm has found in worlds with retired topics. Each file says what went wrong.

mod rules;

use lineside_seeds::KnownBug;
use lineside_sim::swarm::trial;

#[test]
fn a_name_that_is_retired_again_and_again_is_behind_on_a_narrow_link() {
    if let Err(failure) =
        trial(include_str!("found/a_name_that_is_retired_again_and_again_is_behind_on_a_narrow_link.toml"))
    {
        panic!("{failure}");
    }
}

#[test]
fn a_renewed_and_retired_name_is_behind_after_pauses() {
    if let Err(failure) = trial(include_str!("found/a_renewed_and_retired_name_is_behind_after_pauses.toml")) {
        panic!("{failure}");
    }
}

#[test]
fn a_slow_desk_that_renews_a_retired_name_passes_over_nothing() {
    if let Err(failure) = trial(include_str!("found/a_slow_desk_that_renews_a_retired_name_passes_over_nothing.toml")) {
        panic!("{failure}");
    }
}

#[test]
fn a_message_of_a_renewed_subscription_is_not_awaited_by_the_last() {
    if let Err(failure) =
        trial(include_str!("found/a_message_of_a_renewed_subscription_is_not_awaited_by_the_last.toml"))
    {
        panic!("{failure}");
    }
}

#[test]
fn a_message_that_a_pause_put_off_until_a_break_is_not_awaited() {
    if let Err(failure) = trial(include_str!("found/a_message_that_a_pause_put_off_until_a_break_is_not_awaited.toml"))
    {
        panic!("{failure}");
    }
}

#[test]
fn young_messages_are_not_named_too_old_if_every_hello_has_waited() {
    let bug = KnownBug::new(
        "If every hello was delayed, a desk misjudges the publisher's clock and drops young messages as too old",
    );
    bug.breaks("broken promises: [NotTooOld]", 1).in_one_seed(|| {
        rules::assert_trial(include_str!("found/young_messages_are_not_named_too_old_if_every_hello_has_waited.toml"));
    });
}

#[test]
fn young_messages_are_not_named_too_old_after_heavy_loss() {
    if let Err(failure) = trial(include_str!("found/young_messages_are_not_named_too_old_after_heavy_loss.toml")) {
        panic!("{failure}");
    }
}

#[test]
fn desks_catch_up_within_the_window_after_a_spell_of_heavy_loss() {
    let bug = KnownBug::new("Desks catch up too slowly after a spell of heavy loss");
    bug.breaks(rules::SAVABLE_LOSS, 1).in_one_seed(|| {
        rules::assert_trial(include_str!("found/desks_catch_up_within_the_window_after_a_spell_of_heavy_loss.toml"));
    });
}

#[test]
fn healthy_desks_with_a_tiny_hold_and_a_max_age_lose_nothing_of_a_tick() {
    let bug = KnownBug::new("Healthy desks with a tiny reorder buffer and a `max_age` lose part of a burst");
    bug.breaks(rules::UNFAULTED_LOSS, 1).in_one_seed(|| {
        rules::assert_trial(include_str!(
            "found/healthy_desks_with_a_tiny_hold_and_a_max_age_lose_nothing_of_a_tick.toml"
        ));
    });
}
