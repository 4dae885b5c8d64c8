//! A subscriber whose table of topic names is full.

use lineside_proto::{Loss, MAX_TOPICS};

use crate::harness::Told::*;
use crate::harness::{Bus, NOW, Node, ms};

/// Starts a publisher with as many topics as one can have, a quarter of the table. The last is `last`.
fn start_large(bus: &mut Bus, name: &str, last: &str) -> Node {
    let names: Vec<_> = (1..MAX_TOPICS).map(|number| format!("t{number}")).collect();
    let feed = bus.start_publisher(name);
    bus.declare(feed, "all", &names.iter().map(String::as_str).collect::<Vec<_>>());
    bus.declare(feed, last, &[last]);
    bus.publish(feed, last, 2);
    bus.run(ms(1000));
    feed
}

fn fill_the_table(bus: &mut Bus, last: &str) -> [Node; 4] {
    [0, 1, 2, 3].map(|number| start_large(bus, &format!("large{number}"), last))
}

#[test]
fn names_that_nobody_wants_do_not_shut_out_a_topic_that_is_wanted() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    fill_the_table(&mut bus, "unwanted");
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 2);
    bus.declare(feed, "b", &["b"]);
    bus.run(ms(250));
    bus.subscribe(desk, "b", NOW);
    bus.publish(feed, "b", 3);
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=2), Got(feed, 1..=3)]);
}

#[test]
fn a_wanted_topic_that_cannot_fit_is_silence_until_there_is_room() {
    let mut bus = Bus::closing_briefly();
    let desk = bus.start_subscriber("a");
    let [first, ..] = fill_the_table(&mut bus, "a");
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 2);
    bus.run(ms(250));
    assert!(bus.story(desk).ends_with(&[NewEpoch(feed), Silent(feed)]));
    bus.close(first);
    bus.run(ms(2000));
    assert!(bus.story(desk).ends_with(&[Back(feed), Got(feed, 1..=2)]));
}

#[test]
fn an_epoch_whose_wanted_topic_never_fitted_ends_with_a_notice() {
    let mut bus = Bus::closing_briefly();
    let desk = bus.start_subscriber("a");
    fill_the_table(&mut bus, "a");
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 2);
    bus.close(feed);
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, feed, Loss::UNNAMED), [GoneFrom(feed, 1)]);
}

#[test]
fn the_names_of_dead_lives_make_way_for_the_living_one() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    for _ in 0..6 {
        let feed = start_large(&mut bus, "feed", "a");
        bus.assert_got_all(desk, feed, "a");
        bus.crash(feed);
    }
}
