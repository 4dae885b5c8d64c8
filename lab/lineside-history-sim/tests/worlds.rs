//! The rules in seeded worlds, and the proof that each can fire.

use std::sync::Mutex;

use lineside_history_sim::{
    Oddity, Rule, Spoil, Tally, run, run_wider, run_with_slow_first_epoch, run_with_stopping_clock,
};
use lineside_seeds::for_each_seed;

/// `SIM_SEEDS=0..10000` runs others.
fn seeds() -> std::ops::Range<u64> {
    let seeds = std::env::var("SIM_SEEDS").unwrap_or_else(|_| "0..300".to_owned());
    let (first, end) = seeds.split_once("..").expect("SIM_SEEDS must be a range");
    first.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn the_rules_hold_in_every_world() {
    let total = Mutex::new(Tally::default());
    for_each_seed(seeds(), |seed| {
        let tally = run(seed, None).unwrap_or_else(|breach| panic!("{breach:?}"));
        let total = &mut *total.lock().unwrap();
        total.owed += tally.owed;
        total.delivered += tally.delivered;
        total.notices += tally.notices;
        total.resumes += tally.resumes;
    });
    let total = total.into_inner().unwrap();
    println!("{total:?}");
    assert!(total.delivered * 10 > total.owed * 8, "notices have stood for too much: {total:?}");
}

#[test]
fn they_hold_too_if_the_desks_wall_clock_stops_while_it_reboots() {
    for_each_seed(seeds(), |seed| _ = run_with_stopping_clock(seed).unwrap_or_else(|it| panic!("{it:?}")));
}

/// Each world has one oddity, or two, or all. Four seeds in a row have the four kinds of weather.
#[test]
fn the_rules_hold_in_wider_worlds() {
    for_each_seed(seeds(), check_wider);
}

fn check_wider(seed: u64) {
    let pick = |digit: u64| Oddity::ALL[(seed / digit) as usize % Oddity::ALL.len()];
    let oddities = if seed / 4 % 11 == 10 { Oddity::ALL.to_vec() } else { vec![pick(4), pick(44)] };
    run_wider(seed, &oddities).unwrap_or_else(|it| panic!("{it:?} with {oddities:?}"));
}

#[test]
fn they_hold_in_the_wider_worlds_that_once_broke_them() {
    for_each_seed(
        [618, 82417, 82465, 82765, 201772, 202196, 202536, 202589, 202670, 202732, 301549, 301748],
        check_wider,
    );
}

#[test]
fn an_epoch_whose_clock_was_slow_throughout_is_named_on_a_witnesss_word() {
    for_each_seed(0..10, |seed| _ = run_with_slow_first_epoch(seed).unwrap_or_else(|it| panic!("{it:?}")));
}

#[test]
fn each_rule_fires_in_a_spoilt_world() {
    let cases = [
        (Spoil::Garble, Rule::Genuine),
        (Spoil::StaleBookmark, Rule::Once),
        (Spoil::Swap, Rule::InOrder),
        (Spoil::HideLosses, Rule::NoSilentGap),
        (Spoil::LyingDisks, Rule::OnDisk),
        (Spoil::HideBehind, Rule::OldIsNotCurrent),
        (Spoil::HideCurrent, Rule::JoinsLive),
        (Spoil::Hoard, Rule::Bounded),
        (Spoil::CryWolf, Rule::NoFalseAlarm),
        (Spoil::FallSilent, Rule::GoesOn),
        (Spoil::HideLateBehind, Rule::DeadIsNotCurrent),
        (Spoil::CountLive, Rule::Counted),
        (Spoil::ConfirmEarly, Rule::Confirmed),
    ];
    for_each_seed(cases, |(spoil, rule)| {
        assert!((0..200).any(|seed| run(seed, Some(spoil)).is_err_and(|it| it.0 == rule)), "it never fires");
    });
}
