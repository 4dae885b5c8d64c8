//! The ways in which an expected failure must turn red. Only here is `should_panic` the right tool.

use lineside_seeds::{KnownBug, count_lost, drawn, for_each_seed};

fn loss(ceiling: usize) -> KnownBug {
    KnownBug::new("Messages are lost").breaks("it lost", ceiling)
}

#[test]
fn a_bug_at_its_ceiling_passes() {
    loss(2).in_seeds(0..20, |seed| assert_eq!(seed % 10 == 0, seed > 20, "it lost {seed}"));
}

#[test]
#[should_panic(expected = "the bug has grown: \"it lost\" in 2 of 20 cases (ceiling 1): 0, 10")]
fn a_bug_above_its_ceiling_fails() {
    loss(1).in_seeds(0..20, |seed| assert!(seed % 10 != 0, "it lost {seed}"));
}

/// Each even seed loses as many messages as its number, which makes 90 in all.
fn lose_in_even_seeds(bug: KnownBug) {
    bug.in_seeds(0..20, |seed| {
        let lost = if seed % 2 == 0 { seed } else { 0 };
        count_lost(lost);
        assert!(lost == 0, "it lost {lost}");
    });
}

#[test]
fn losses_at_their_ceiling_pass() {
    lose_in_even_seeds(loss(20).loses_at_most(90));
}

#[test]
#[should_panic(expected = "the bug has grown: 90 messages were lost (ceiling 89)")]
fn losses_above_their_ceiling_fail_though_every_seed_may_break_the_rule() {
    lose_in_even_seeds(loss(20).loses_at_most(89));
}

#[test]
#[should_panic(expected = "counted none")]
fn a_ceiling_on_losses_that_are_never_counted_fails() {
    loss(1).loses_at_most(90).in_script(|| panic!("it lost 1000"));
}

#[test]
#[should_panic(expected = "another rule is broken in case 999: a wrong answer, and it lost")]
fn another_breach_fails_though_it_comes_last_and_mentions_the_rule() {
    loss(1000).in_seeds(0..1000, |seed| {
        assert!(seed != 999, "a wrong answer, and it lost");
        panic!("it lost");
    });
}

#[test]
#[should_panic(expected = "the bug is fixed")]
fn a_script_that_passes_fails() {
    loss(1).in_script(|| ());
}

#[test]
fn a_bug_that_no_draw_shows_fails() {
    let outcome = std::panic::catch_unwind(|| loss(1).in_seeds(0..100, drop));
    if std::env::var_os("SIM_DRAW").is_none() {
        assert!(outcome.unwrap_err().downcast_ref::<String>().unwrap().starts_with("the bug is fixed"));
    }
}

#[test]
fn a_bug_that_only_another_draw_shows_is_not_fixed() {
    loss(1).in_seeds([7], |seed| assert!(drawn(seed) == seed, "it lost"));
}

#[test]
#[should_panic(expected = "these seeds failed:\n3: odd\n5: odd")]
fn every_failing_seed_is_listed_in_order() {
    for_each_seed(2..7, |seed| assert!(seed % 2 == 0, "odd"));
}
