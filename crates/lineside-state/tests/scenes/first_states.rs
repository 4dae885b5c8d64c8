//! Whether the first state that a desk gets of a life hides changes that it could have had singly.

use std::time::Duration;

use lineside_proto::Source;
use lineside_seeds::KnownBug;
use lineside_state::{Change, Pace};

use crate::bus::Bus;

/// A life puts these keys, is complete, and puts those. A member's numbers rise only from then on.
fn is_a_sum(first_number: Option<u64>, loaded: &[&str], later: &[&str]) -> bool {
    let mut bus = Bus::new(1);
    let node = bus.start_feed(if first_number.is_some() { "box/a" } else { "box" });
    if first_number.is_some() {
        bus.feed(node).publisher.pledge(Duration::from_secs(60), true).unwrap();
    }
    bus.is_checked = false;
    let topic = bus.declare(node, "signal");
    for (index, key) in loaded.iter().chain(later).enumerate() {
        let number = first_number.map(|first| first + (index + 1).saturating_sub(loaded.len()) as u64);
        let mut payload = Vec::from_iter(number.into_iter().flat_map(Change::numbering));
        Change { key, value: Some(&[index as u8]) }.write(&mut payload);
        let (now, feed) = (bus.now(), bus.feed(node));
        feed.keeper.change((now, now), &mut feed.publisher, topic, &payload).unwrap();
        feed.publisher.note_alive(now);
        if index + 1 == loaded.len() {
            bus.complete(node);
        }
    }
    let desk = bus.start_desk(Pace::Every);
    bus.watch(desk, "signal", &[]);
    bus.run(1000);
    let source = Source { publisher: "box", epoch: bus.feed(node).publisher.epoch() };
    bus.desk(desk).watches.began_with_a_sum(source, "signal").unwrap()
}

#[test]
fn a_load_hides_nothing_though_it_sets_a_key_twice() {
    assert!(!is_a_sum(None, &["N17", "N18", "N17"], &[]));
    assert!(!is_a_sum(None, &["N17"], &["N18"]));
    assert!(!is_a_sum(Some(2), &["N17", "N18", "N17"], &[]));
}

#[test]
fn a_lone_members_load_hides_nothing_whatever_its_number() {
    let loads: [[&[&str]; 2]; 2] = [[&["N17", "N18", "N17"], &[]], [&["N17"], &["N18"]]];
    let cases = [1, 900].into_iter().flat_map(|number| loads.map(|load| (number, load)));
    let bug = KnownBug::new("A lone member's first load is reported as if it hid earlier changes");
    bug.breaks("a load passes for a sum", 3).in_cases(cases, |(number, load)| {
        assert!(!is_a_sum(Some(number), load[0], load[1]), "a load passes for a sum");
    });
}

#[test]
fn a_members_load_may_hide_a_fellows_changes_unless_it_has_a_key_for_each_number() {
    assert!(is_a_sum(Some(900), &["N17"], &["N18"]));
    assert!(!is_a_sum(Some(1), &["N17"], &["N18"]));
}

#[test]
fn a_key_that_was_set_again_after_the_load_is_hidden_whatever_the_feeds_numbers() {
    for number in [None, Some(1), Some(900)] {
        assert!(is_a_sum(number, &["N17", "N18"], &["N17"]));
    }
}
