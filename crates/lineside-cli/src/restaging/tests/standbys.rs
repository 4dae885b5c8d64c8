//! Random histories of three publishers that keep one topic. Lookups at a desk end as the recorder's did.

use std::time::Duration;

use super::network::{Network, WINDOW};
use crate::restaging::prompter::Stage;
use crate::restaging::step::{Ending, Kind, Step};

const TOPIC: &str = "rail.signals";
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

/// Snapshots have the ages of their keys, and a recording does not.
#[test]
#[should_panic(expected = "the older value is live")]
fn puts_from_before_the_recording_keep_their_order() {
    for (standby, primary) in [(0, 1), (1, 0)] {
        let mut network = Network::new(0);
        (0..2).for_each(|part| start(&mut network, part));
        change(&mut network, standby, "N1", Some("clear"));
        change(&mut network, primary, "N1", Some("danger"));
        network.start_recorder();
        network.wait(Duration::from_secs(1));
        network.perform(primary, &Step::End(Ending::Crash)).unwrap();
        network.wait(WINDOW + Duration::from_secs(1));
        assert!(network.look_up(TOPIC, "N1").is_some_and(|it| !it.1));
        let span = Duration::from_millis(500)..=Duration::MAX;
        let desk = super::hold(0, &network.stop_recorder(), &span, 1.0).unwrap();
        assert!(desk.look_up(TOPIC, "N1").is_some_and(|it| !it.1), "the older value is live");
    }
}
