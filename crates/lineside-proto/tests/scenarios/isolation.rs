//! The fourth promise: no publisher waits on a receiver, and a receiver's trouble is its own.

use std::time::Duration;

use lineside_proto::Purpose;

use crate::harness::Told::*;
use crate::harness::{Bus, Node, ms};

/// Ten thousand messages a second go to a healthy subscriber and to one that has trouble for five seconds.
fn with_one_in_trouble(begin: impl FnOnce(&mut Bus, Node)) -> (Bus, Node, Node) {
    let (mut bus, feed, healthy) = Bus::pair();
    let troubled = bus.start_subscriber("a");
    bus.run(ms(250));
    bus.keep_publishing(feed, "a", 300, Duration::from_micros(100));
    bus.run(ms(1000));
    let extra = bus.net.record(move |it| it.to == healthy && matches!(it.purpose, Purpose::Repair | Purpose::CatchUp));
    begin(&mut bus, troubled);
    bus.run(ms(5000));
    bus.net.heal();
    let extra_after =
        bus.net.record(move |it| it.to == healthy && matches!(it.purpose, Purpose::Repair | Purpose::CatchUp));
    bus.resume(troubled);
    bus.run(ms(3000));
    bus.stop_publishing();
    bus.run(ms(100));

    assert_eq!(bus.story(healthy), [NewEpoch(feed), Got(feed, 1..=90_000)]);
    assert!(bus.worst_latency(healthy) < ms(2), "{:?}", bus.worst_latency(healthy));
    let (extra, live) = (extra.borrow().len() + extra_after.borrow().len(), bus.publisher(feed).0.counters().data_sent);
    assert!(extra as u64 * 100 < live, "the healthy subscriber was sent {extra} repairs with {live} packets");
    (bus, feed, troubled)
}

#[test]
fn a_publisher_that_was_stopped_does_not_swamp_desks_with_its_backlog() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.publish(feed, "a", 1);
    bus.run(ms(300));
    bus.pause(feed);
    bus.run(ms(1000));
    bus.resume(feed);
    bus.run(ms(1));
    bus.publish(feed, "a", 50_000);
    bus.run(ms(100));
    let got = *bus.settled(desk, feed, "a").end();
    assert!((5000..15_000).contains(&got), "{got}");
    bus.run(ms(500));
    bus.assert_got_all(desk, feed, "a");
}

/// Hundreds of packets were filled before the driver had noticed the stop, and left together.
#[test]
fn a_stopped_publisher_does_not_swamp_desks_if_its_application_wakes_before_its_driver() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.publish(feed, "a", 1);
    bus.run(ms(300));
    bus.pause(feed);
    bus.run(ms(1000));
    bus.resume(feed);
    let sent = bus.net.record(|it| it.purpose == Purpose::Data);
    bus.publish(feed, "a", 5000);
    bus.run(ms(2));
    assert!(sent.borrow().len() < 10, "{} packets left at once", sent.borrow().len());
    bus.run(ms(2000));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_subscriber_paused_for_five_seconds_loses_nothing_and_delays_nobody() {
    let (bus, feed, paused) = with_one_in_trouble(Bus::pause);
    // Its own absence is not the publisher's silence.
    assert_eq!(bus.story(paused), [NewEpoch(feed), Got(feed, 1..=90_000)]);
}

#[test]
fn a_subscriber_cut_off_for_five_seconds_loses_nothing_and_delays_nobody() {
    let (bus, feed, cut) = with_one_in_trouble(|bus, desk| bus.net.cut(desk));
    bus.assert_got_all(cut, feed, "a");
}

#[test]
fn a_subscriber_that_cannot_hear_delays_nobody() {
    let (bus, feed, deaf) = with_one_in_trouble(|bus, desk| bus.net.lose(move |datagram| datagram.to == desk));
    bus.assert_got_all(deaf, feed, "a");
}

#[test]
fn a_subscriber_that_cannot_be_heard_stays_live() {
    let (bus, feed, mute) = with_one_in_trouble(|bus, desk| bus.net.lose(move |datagram| datagram.from == desk));
    assert_eq!(bus.story(mute), [NewEpoch(feed), Got(feed, 1..=90_000)]);
    assert!(bus.worst_latency(mute) < ms(2), "{:?}", bus.worst_latency(mute));
}

#[test]
fn a_subscriber_that_loses_packets_and_cannot_ask_recovers_when_it_can() {
    let (bus, feed, mute) = with_one_in_trouble(|bus, desk| {
        bus.net.lose(move |datagram| datagram.from == desk);
        let mut packets = (0..20).cycle();
        bus.net.lose(move |datagram| datagram.to == desk && packets.next() == Some(0));
    });
    bus.assert_got_all(mute, feed, "a");
}

#[test]
fn a_subscriber_that_stops_reading_does_not_hold_the_window_open() {
    let window_bytes = |stops: bool| {
        let (mut bus, feed, desk) = Bus::pair();
        bus.keep_publishing(feed, "a", 1000, ms(1));
        bus.run(ms(500));
        if stops {
            bus.pause(desk);
        }
        bus.run(ms(30_000));
        bus.publisher(feed).0.memory_bytes()
    };
    assert_eq!(window_bytes(true), window_bytes(false));
    assert!(window_bytes(true) < 12_000 * 1000);
}

/// One fetch names fewer than a hundred, and those that were current used to take the places of those that were not.
#[test]
fn a_desk_off_the_lanes_fetches_every_one_of_thousands_of_streams() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    let topics = Vec::from_iter((0..2000).map(|topic| format!("train.{topic}")));
    bus.net.cut(desk);
    topics.iter().for_each(|topic| _ = bus.try_publish(feed, topic, 2000).unwrap());
    bus.run(ms(100));
    bus.net.heal();
    bus.run(ms(5000));
    topics.iter().for_each(|topic| bus.assert_got_all(desk, feed, topic));
}
