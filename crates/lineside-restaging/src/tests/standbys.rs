//! Random histories of three publishers that keep one topic. Lookups at a desk end as the recorder's did.

use std::time::Duration;

use super::network::{Network, WATCHER, WINDOW};
use crate::prompter::Stage;
use crate::step::{Ending, Kind, Step};

pub const TOPIC: &str = "rail.signals";
const KEYS: [&str; 4] = ["N1", "N2", "N3", "N4"];

fn start(network: &mut Network, part: usize) {
    let declare = Step::Declare { topic: TOPIC.to_owned(), kind: Kind::State };
    for step in [Step::Open { name: format!("box-{part}") }, declare, Step::Complete] {
        network.perform(part, &step).unwrap();
    }
    network.wait(Duration::from_millis(400));
}

fn change(network: &mut Network, part: usize, key: &str, value: Option<&str>) {
    let step = Step::Change { topic: TOPIC.to_owned(), key: key.to_owned(), value: value.map(Vec::from) };
    network.perform(part, &step).unwrap();
    network.wait(Duration::from_millis(50));
}

fn screen(network: &Network) -> [Option<(String, bool)>; 4] {
    KEYS.map(|key| network.look_up(TOPIC, key))
}

#[test]
fn a_replay_from_any_moment_gives_a_shared_key_as_the_recorder_had_it() {
    let failures = Vec::from_iter(super::seeds().filter_map(|seed| {
        let (mut network, mut dice) = (Network::new(seed), fastrand::Rng::with_seed(seed));
        let count = dice.usize(2..=3);
        network.start_recorder();
        (0..count).for_each(|part| start(&mut network, part));
        for _ in 0..dice.usize(4..30) {
            let value = [None, Some("clear"), Some("danger"), Some("caution")][dice.usize(..4)];
            change(&mut network, dice.usize(..count), KEYS[dice.usize(..4)], value);
        }
        if dice.bool() {
            network.perform(0, &Step::End(if dice.bool() { Ending::Close } else { Ending::Crash })).unwrap();
        }
        let from = network.now().mul_f64(dice.f64() * 2.0);
        let speed = if dice.bool() { 1.0 } else { f64::INFINITY };
        network.wait(WINDOW + Duration::from_secs(1));
        let (original, recorded) = (screen(&network), network.stop_recorder());
        let replayed = screen(&super::hold(seed, &recorded, &(from..=Duration::MAX), speed).unwrap());
        if std::env::var_os("SHOW").is_some() {
            println!("{recorded}");
        }
        (replayed != original)
            .then(|| format!("seed {seed} from {from:?} at speed {speed}: {replayed:?}, not {original:?}"))
    }));
    assert!(failures.is_empty(), "{} histories failed:\n{}", failures.len(), failures.join("\n"));
}

/// Which of two disputed values is given depends on whose snapshot a desk happens to get first, so only live ones are compared.
#[test]
fn a_recording_that_begins_late_or_has_a_cut_gives_the_live_values_that_the_recorder_had() {
    lineside_seeds::for_each_seed(super::seeds(), |seed| {
        let (mut network, mut dice) = (Network::new(seed), fastrand::Rng::with_seed(seed));
        let (count, start_at, cut_at) = (dice.usize(2..=3), dice.usize(..20), dice.usize(..40));
        (0..count).for_each(|part| start(&mut network, part));
        for turn in 0..20 {
            if turn == start_at {
                network.start_recorder();
                network.wait(Duration::from_secs(1));
            } else if turn == cut_at && turn > start_at {
                network.nodes.get_mut(&WATCHER).unwrap().cut_until = network.now() + Duration::from_millis(900);
            }
            let value = [None, Some("clear"), Some("danger"), Some("caution")][dice.usize(..4)];
            change(&mut network, dice.usize(..count), KEYS[dice.usize(..4)], value);
        }
        network.wait(WINDOW);
        network.perform(dice.usize(..count), &Step::End(Ending::Crash)).unwrap();
        let from = if dice.bool() { Duration::ZERO } else { network.now().mul_f64(dice.f64()) };
        let speed = if dice.bool() { 1.0 } else { f64::INFINITY };
        network.wait(WINDOW + Duration::from_secs(1));
        let live = |network: &Network| screen(network).map(|it| it.filter(|it| it.1));
        let (original, recorded) = (live(&network), network.stop_recorder());
        let replayed = live(&super::hold(seed, &recorded, &(from..=Duration::MAX), speed).unwrap());
        if std::env::var_os("SHOW").is_some() {
            println!("{recorded}");
        }
        // A delete that came late has no age if the recorder no longer needed it, and may then dispute a later put.
        let had_cut = (start_at + 1..20).contains(&cut_at);
        let wrong =
            replayed.iter().zip(&original).filter(|(it, original)| it != original && !(had_cut && it.is_none()));
        let (wrong, story) =
            (Vec::from_iter(wrong), format!("from {from:?} at speed {speed}: {replayed:?}, not {original:?}"));
        assert!(wrong.is_empty(), "{story}");
    });
}

/// The standby puts a key, and the primary then puts another value. `meanwhile` comes between that and the primary's crash.
/// Returns the recording, and checks that the recorder takes neither value for live.
fn record_a_standbys_older_value(
    [standby, primary]: [usize; 2],
    before: impl Fn(&mut Network),
    meanwhile: impl Fn(&mut Network),
) -> String {
    let mut network = Network::new(0);
    (0..2).for_each(|part| start(&mut network, part));
    before(&mut network);
    change(&mut network, standby, "N1", Some("clear"));
    change(&mut network, primary, "N1", Some("danger"));
    meanwhile(&mut network);
    network.wait(Duration::from_secs(1));
    network.perform(primary, &Step::End(Ending::Crash)).unwrap();
    network.wait(WINDOW + Duration::from_secs(1));
    assert!(network.look_up(TOPIC, "N1").is_some_and(|it| !it.1));
    network.stop_recorder()
}

fn assert_the_older_value_is_not_live(recorded: &str) {
    for (from, speed) in [0, 500].into_iter().flat_map(|from| [(from, 1.0), (from, f64::INFINITY)]) {
        let desk = super::hold(0, recorded, &(Duration::from_millis(from)..=Duration::MAX), speed).unwrap();
        assert!(desk.look_up(TOPIC, "N1").is_some_and(|it| !it.1), "the older value is live from {from} ms at {speed}");
    }
}

#[test]
fn puts_from_before_the_recording_keep_their_order() {
    for parts in [[0, 1], [1, 0]] {
        assert_the_older_value_is_not_live(&record_a_standbys_older_value(parts, |_| {}, Network::start_recorder));
    }
}

#[test]
fn puts_from_before_a_recording_that_has_no_ages_stay_disputed() {
    for parts in [[0, 1], [1, 0]] {
        let recorded = record_a_standbys_older_value(parts, |_| {}, Network::start_recorder);
        assert!(recorded.contains("age_us"));
        assert_the_older_value_is_not_live(&recorded.replace("age_us", "unknown"));
    }
}

/// Every value is put once, so one that is live at any moment of the replay can be looked for at the recorder.
#[test]
fn a_recording_that_has_no_ages_makes_no_value_live_that_the_recorder_never_had_live() {
    let failures = Vec::from_iter(super::seeds().filter_map(|seed| {
        let (mut network, mut dice) = (Network::new(seed), fastrand::Rng::with_seed(seed));
        let mut parts = Vec::from_iter(0..dice.usize(2..=3));
        parts.iter().for_each(|&part| start(&mut network, part));
        for value in 0..12 {
            change(&mut network, dice.usize(..parts.len()), KEYS[dice.usize(..4)], Some(&value.to_string()));
        }
        let late = network.now() + Duration::from_millis(dice.choice([0, 400]).unwrap());
        network.nodes.get_mut(&dice.usize(..parts.len())).unwrap().cut_until = late;
        network.start_recorder();
        network.wait(Duration::from_secs(2));
        for _ in 0..3 {
            let (index, millis) = (dice.usize(..parts.len()), dice.choice([300, 1500, 3000]).unwrap());
            if parts.len() > 1 && dice.u8(..4) == 0 {
                let ending = if dice.bool() { Ending::Close } else { Ending::Crash };
                network.perform(parts.remove(index), &Step::End(ending)).unwrap();
            } else {
                network.nodes.get_mut(&parts[index]).unwrap().cut_until = network.now() + Duration::from_millis(millis);
            }
            network.wait(Duration::from_millis(dice.u64(..4000)));
        }
        network.wait(2 * WINDOW);
        let from = if dice.bool() { Duration::ZERO } else { network.now().mul_f64(dice.f64()) };
        let speed = if dice.bool() { 1.0 } else { f64::INFINITY };
        let recorded = network.stop_recorder().replace("age_us", "unknown");
        let replay = super::hold(seed, &recorded, &(from..=Duration::MAX), speed).unwrap();
        if std::env::var_os("SHOW").is_some() {
            println!("{recorded}");
        }
        let wrong = Vec::from_iter(replay.ever_live.difference(&network.ever_live));
        (!wrong.is_empty()).then(|| format!("seed {seed} from {from:?} at speed {speed}: {wrong:?}"))
    }));
    assert!(failures.is_empty(), "{} histories failed:\n{}", failures.len(), failures.join("\n"));
}

#[test]
fn puts_that_the_recorder_got_after_a_cut_keep_their_order() {
    for (parts, cut_ms) in [[0, 1], [1, 0]].into_iter().flat_map(|it| [(it, 1000), (it, 3000)]) {
        let cut = |network: &mut Network| {
            network.start_recorder();
            network.wait(Duration::from_secs(1));
            network.nodes.get_mut(&WATCHER).unwrap().cut_until = network.now() + Duration::from_millis(cut_ms);
            network.wait(Duration::from_millis(100));
        };
        let wait = |network: &mut Network| _ = network.wait(Duration::from_millis(cut_ms + 1000));
        assert_the_older_value_is_not_live(&record_a_standbys_older_value(parts, cut, wait));
    }
}

#[test]
fn a_standby_that_the_recorder_first_hears_after_its_primarys_crash_is_not_live_with_an_older_value() {
    let hide_standby = |network: &mut Network| {
        network.nodes.get_mut(&0).unwrap().cut_until = network.now() + Duration::from_secs(2);
        network.start_recorder();
    };
    assert_the_older_value_is_not_live(&record_a_standbys_older_value([0, 1], |_| {}, hide_standby));
}

#[test]
fn a_later_value_from_before_the_recording_is_live_once_the_other_publisher_has_crashed() {
    for [first, second] in [[0, 1], [1, 0]] {
        let mut network = Network::new(0);
        (0..2).for_each(|part| start(&mut network, part));
        change(&mut network, first, "N1", Some("clear"));
        change(&mut network, second, "N1", Some("danger"));
        network.start_recorder();
        network.wait(Duration::from_secs(1));
        network.perform(first, &Step::End(Ending::Crash)).unwrap();
        network.wait(WINDOW + Duration::from_secs(1));
        let desk = super::hold(0, &network.stop_recorder(), &(Duration::ZERO..=Duration::MAX), 1.0).unwrap();
        assert_eq!(desk.look_up(TOPIC, "N1"), Some(("danger".to_owned(), true)));
    }
}
