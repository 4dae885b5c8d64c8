//! No message comes after `unsubscribe`, whatever waits behind it and whatever has become of its topic or publisher.

use lineside_proto::{Instant, SubscriptionId};

use super::{members, publish, retire, start_desk, told};
use crate::harness::{Bus, Datagram, NOW, Node, ms};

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
    assert_told_after(rewind, 300, &["a 1..3 Overtaken"]);
}

#[test]
fn messages_of_a_retired_or_forgotten_topic_are_withdrawn() {
    for time_ms in [1000, 25_000] {
        assert_told_after(|bus, feed, _| retire(bus, feed, "a", 0), time_ms, &[]);
    }
}

#[test]
fn messages_of_an_epoch_that_closed_long_ago_are_withdrawn() {
    assert_told_after(|bus, feed, _| bus.close(feed), 100_000, &["closed"]);
}

#[test]
fn a_rewind_brings_the_messages_and_the_end_that_were_withdrawn() {
    let (mut bus, feed, desk, subscription) = with_a_backlog();
    retire(&mut bus, feed, "a", 0);
    retire(&mut bus, feed, "a", 1);
    bus.run(ms(300));
    bus.unsubscribe(desk, subscription);
    assert_eq!(told(&mut bus, desk), ["a 4.. Unsubscribed"]);
    bus.subscribe(desk, "a", ms(600));
    bus.run(ms(100));
    assert_eq!(told(&mut bus, desk), ["a 4", "a 5", "a 6", "a retired", "a 7", "a retired"]);
}

#[test]
fn a_rewind_names_again_what_a_withdrawn_notice_named() {
    let (mut bus, feed, desk, subscription) = with_a_backlog();
    bus.net.lose(Datagram::carries_messages);
    publish(&mut bus, feed, "a", 1);
    bus.run(ms(10_200));
    bus.net.heal();
    publish(&mut bus, feed, "a", 1);
    bus.run(ms(100));
    bus.unsubscribe(desk, subscription);
    assert_eq!(told(&mut bus, desk), ["a 4.. Unsubscribed"]);
    bus.subscribe(desk, "a", ms(20_000));
    bus.run(ms(100));
    assert_eq!(told(&mut bus, desk), ["a 1..7 Expired", "a 8"]);
}

#[test]
fn a_feeds_messages_are_withdrawn_though_a_retirement_follows_them() {
    for is_used_again in [false, true] {
        let mut bus = Bus::new();
        let (member, desk) = (members::start_member(&mut bus, "feed/a"), start_desk(&mut bus, "other"));
        let subscription = bus.subscribe(desk, "t", NOW);
        bus.run(ms(1000));
        members::publish(&mut bus, member, "t", &[1, 2, 3], true);
        is_used_again.then(|| members::publish(&mut bus, member, "t", &[5], false));
        bus.run(ms(1000));
        bus.unsubscribe(desk, subscription);
        let told = told(&mut bus, desk);
        assert!(matches!(&told[..], [notice] if notice.ends_with(" 1.. Unsubscribed")), "{told:?}");
    }
}
