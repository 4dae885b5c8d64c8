//! The rules hold in random worlds. `CALLS_SEEDS=0..10000` runs more of them.

use std::collections::BTreeMap;
use std::sync::Mutex;

use lineside_calls::world;
use lineside_seeds::{drawn, for_each_seed};

#[test]
fn every_rule_holds_under_every_fault() {
    let seeds = std::env::var("CALLS_SEEDS").unwrap_or("0..400".to_owned());
    let (first, end) = seeds.split_once("..").expect("CALLS_SEEDS is a range such as 0..10000");
    let answers = Mutex::new(BTreeMap::<String, u64>::new());
    for_each_seed(first.parse().unwrap()..end.parse().unwrap(), |seed: u64| {
        let mut verdict = world::run(drawn(seed));
        verdict.violations.sort_unstable();
        verdict.violations.dedup_by_key(|it| it.0);
        assert!(verdict.violations.is_empty(), "{:?}", verdict.violations);
        verdict.answers.into_iter().for_each(|(kind, n)| *answers.lock().unwrap().entry(kind).or_default() += n);
    });
    let answers = answers.into_inner().unwrap();
    println!("{answers:?}");
    let kinds = "reply;no_server;busy;expired;ambiguous;forbidden;unknown, handed over;unknown, not handed over";
    assert!(kinds.split(';').all(|kind| answers.contains_key(kind)), "the worlds were too tame: {answers:?}");
}

#[test]
fn edited_datagrams_cause_no_panic() {
    for_each_seed(0..1000, |seed| {
        let (mut rng, mut script) = (fastrand::Rng::with_seed(drawn(seed)), [0; 601]);
        script.fill_with(|| [0, 1, 0x7f, 0xff, rng.u8(..), rng.u8(..)][rng.usize(..6)]);
        script[0] = seed as u8;
        world::run_forged(&script);
    });
}
