//! No message comes after `unsubscribe`, whatever waits behind it and whatever has become of its topic or publisher.

use lineside_proto::{Instant, SubscriptionId};

use super::{publish, retire, start_desk, told};
use crate::harness::{Bus, NOW, Node, ms};

/// Messages 4 to 6 of topic "a" wait for the application, which subscribed after the third.
fn with_a_backlog() -> (Bus, Node, Node, SubscriptionId) {
    let mut bus = Bus::closing_briefly();
    // The desk keeps what waits for as long as its own window.
    bus.settings.window = ms(600_000);
    let desk = start_desk(&mut bus, "other");
    bus.settings.window = ms(10_000);
    let feed = bus.start_publisher("feed");
    publish(&mut bus, feed, "a", 3);
    bus.run(ms(1000));
    let subscription = bus.subscribe(desk, "a", NOW);
    for _ in 4..=6 {
        bus.run(ms(50));
        publish(&mut bus, feed, "a", 1);
    }
    bus.run(ms(10));
    (bus, feed, desk, subscription)
}

#[track_caller]
fn assert_told_after(event: impl FnOnce(&mut Bus, Node, Node), time_ms: u64, rest: &[&str]) {
    let (mut bus, feed, desk, subscription) = with_a_backlog();
    event(&mut bus, feed, desk);
    bus.run(ms(time_ms));
    bus.unsubscribe(desk, subscription);
    assert_eq!(told(&mut bus, desk), [&["a 4.. Unsubscribed"], rest].concat());
}

#[test]
fn messages_before_an_overdue_notice_are_withdrawn() {
    let stall = |bus: &mut Bus, feed, _| {
        let (publisher, now) = bus.publisher(feed);
        publisher.note_collected(now);
        bus.run(ms(11_000));
        bus.publisher(feed).0.note_collected(Instant::NEVER);
    };
    assert_told_after(stall, 0, &["a 7.. Overdue"]);
}

#[test]
fn messages_before_an_overtaken_notice_are_withdrawn() {
    let rewind = |bus: &mut Bus, _, desk| {
        let rewind = bus.subscribe(desk, "a", ms(5000));
        bus.run(ms(10));
        bus.unsubscribe(desk, rewind);
    };
    assert_told_after(rewind, 0, &["a 1..3 Overtaken"]);
}

#[test]
fn messages_of_a_retired_or_forgotten_topic_are_withdrawn() {
    for time_ms in [10, 1000, 25_000] {
        assert_told_after(|bus, feed, _| retire(bus, feed, "a", 0), time_ms, &["a retired"]);
    }
}

#[test]
fn messages_of_an_epoch_that_has_left_the_table_are_withdrawn() {
    assert_told_after(|bus, feed, _| bus.close(feed), 100_000, &["closed"]);
}

#[test]
fn a_rewind_names_the_withdrawn_messages_of_a_topic_whose_end_has_been_told() {
    let (mut bus, feed, desk, subscription) = with_a_backlog();
    retire(&mut bus, feed, "a", 0);
    bus.run(ms(100));
    bus.unsubscribe(desk, subscription);
    assert_eq!(told(&mut bus, desk), ["a 4.. Unsubscribed", "a retired"]);
    bus.subscribe(desk, "a", ms(5000));
    bus.run(ms(100));
    assert_eq!(told(&mut bus, desk), ["a 1..6 Overtaken"]);
}
