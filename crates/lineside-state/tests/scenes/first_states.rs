//! Whether the first state that a desk gets of a life hides changes that it could have had singly.

use lineside_proto::{Epoch, Source};
use lineside_state::Pace;

use crate::bus::Bus;

/// A life puts these keys, is complete, and puts those. A member's numbers rise only from then on.
fn is_a_sum(first_number: Option<u64>, loaded: &[&str], later: &[&str]) -> bool {
    let mut bus = Bus::new(1);
    let node = if first_number.is_some() { bus.start_member("box/a", 1, 60_000) } else { bus.start_feed("box") };
    for (index, key) in loaded.iter().chain(later).enumerate() {
        match first_number.map(|first| first + (index + 1).saturating_sub(loaded.len()) as u64) {
            Some(number) => bus.change_numbered(node, "signal", number, key, Some(&[index as u8])),
            None => bus.try_change(node, "signal", key, Some(&[index as u8])).unwrap(),
        }
        let now = bus.now();
        bus.feed(node).publisher.note_alive(now);
        if index + 1 == loaded.len() {
            bus.complete(node);
        }
    }
    let desk = bus.start_desk(Pace::Every);
    bus.watch(desk, "signal", &[]);
    bus.run(1000);
    let source =
        Source { publisher: "box", epoch: first_number.map_or(bus.feed(node).publisher.epoch(), |_| Epoch(1)) };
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
    for (number, load) in cases {
        assert!(!is_a_sum(Some(number), load[0], load[1]), "a load passes for a sum");
    }
}

#[test]
fn a_key_that_was_set_again_after_the_load_is_hidden_whatever_the_feeds_numbers() {
    for number in [None, Some(1), Some(900)] {
        assert!(is_a_sum(number, &["N17", "N18"], &["N17"]));
    }
}
