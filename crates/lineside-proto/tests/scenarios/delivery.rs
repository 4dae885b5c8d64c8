//! The first two promises: each message once and in order, and no gap skipped, whatever the network does.

use std::time::Duration;

use lineside_proto::{MAX_MESSAGE_BYTES, Purpose};
use rand::Rng;

use crate::harness::Told::*;
use crate::harness::{Bus, Fate, ms};

/// Three streams of mixed rates and sizes reach two subscribers whole, under the given faults.
fn survives(faults: impl FnOnce(&mut Bus)) {
    let (mut bus, feed, desk) = Bus::pair();
    let other = bus.start_subscriber(">");
    faults(&mut bus);
    bus.keep_publishing(feed, "a", 300, Duration::from_micros(200));
    bus.keep_publishing(feed, "b", 80, ms(7));
    bus.keep_publishing(feed, "c", 5000, ms(90));
    bus.run(ms(2000));
    bus.stop_publishing();
    bus.run(ms(3000));
    for stream in ["a", "b", "c"] {
        bus.assert_got_all(desk, feed, stream);
        bus.assert_got_all(other, feed, stream);
    }
}

#[test]
fn a_clean_network_delivers_at_once_and_needs_no_repair() {
    let (mut bus, feed, desk) = Bus::pair();
    let repair = [Purpose::Nak, Purpose::Repair, Purpose::Fetch, Purpose::CatchUp];
    let repairs = bus.net.record(move |datagram| repair.contains(&datagram.purpose));
    bus.keep_publishing(feed, "a", 200, ms(1));
    bus.run(ms(1000));
    bus.stop_publishing();
    bus.run(ms(100));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=1000)]);
    assert!(bus.worst_latency(desk) < ms(2), "{:?}", bus.worst_latency(desk));
    assert_eq!(repairs.borrow().len(), 0);
}

#[test]
fn the_lost_first_message_of_a_new_stream_is_repaired() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.cut(desk);
    bus.publish(feed, "new", 1);
    bus.run(ms(100));
    bus.net.heal();
    bus.publish(feed, "new", 1);
    bus.run(ms(250));
    assert_eq!(bus.account(desk, feed, "new"), [Got(feed, 1..=2)]);
}

#[test]
fn a_nak_is_answered_even_if_it_also_names_a_packet_long_gone() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 1);
    bus.run(ms(500));
    let latecomer = bus.start_subscriber(">");
    bus.run(ms(500));
    // This is the first that the latecomer hears of the lane, so it asks for the packet before as well.
    let fetches = bus.net.record(|datagram| datagram.purpose == Purpose::Fetch);
    bus.net.lose_next(1, Purpose::Data);
    bus.publish(feed, "a", 1);
    bus.run(ms(200));
    assert_eq!(bus.account(latecomer, feed, "a"), [Got(feed, 2..=2)]);
    assert_eq!(fetches.borrow().len(), 0);
}

#[test]
fn a_lost_last_message_is_repaired_without_waiting_for_a_heartbeat() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.publish(feed, "a", 3);
    bus.run(ms(100));
    bus.net.lose_next(1, Purpose::Data);
    bus.publish(feed, "a", 1);
    bus.run(ms(10));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=4)]);
}

#[test]
fn heartbeats_alone_expose_a_lost_last_message() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose(|datagram| datagram.is_multicast && datagram.purpose != Purpose::Control);
    bus.publish(feed, "a", 1);
    bus.run(ms(150));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=1)]);
}

#[test]
fn gaps_are_filled_though_every_nak_is_lost() {
    survives(|bus| {
        bus.net.lose(|datagram| datagram.purpose == Purpose::Nak);
        bus.net.lose_at_random(0.05);
    });
}

#[test]
fn gaps_are_filled_though_every_repair_is_lost() {
    survives(|bus| {
        bus.net.lose(|datagram| matches!(datagram.purpose, Purpose::Repair | Purpose::Parity));
        bus.net.lose_at_random(0.05);
    });
}

#[test]
fn everything_arrives_though_no_live_packet_does() {
    survives(|bus| bus.net.lose(|it| matches!(it.purpose, Purpose::Data | Purpose::Repair | Purpose::Parity)));
}

#[test]
fn everything_arrives_through_heavy_loss_of_every_kind_of_packet() {
    survives(|bus| bus.net.lose_at_random(0.3));
}

#[test]
fn repeated_packets_are_delivered_once() {
    survives(|bus| bus.net.filter(|_, rng| Fate::Repeated(ms(rng.random_range(0..300)))));
}

#[test]
fn reordered_packets_are_delivered_in_order() {
    survives(|bus| bus.net.filter(|_, rng| Fate::Late(Duration::from_micros(rng.random_range(0..30_000)))));
}

#[test]
fn messages_of_any_size_arrive_whole_through_loss() {
    for max_datagram in [480, 1472, 9000] {
        let mut bus = Bus::new();
        bus.settings.max_datagram = max_datagram;
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
        bus.net.lose_at_random(0.05);
        let near_a_packet = max_datagram - 100..=max_datagram + 1;
        for bytes in [0, 1, MAX_MESSAGE_BYTES, 0, 65_536, MAX_MESSAGE_BYTES - 1].into_iter().chain(near_a_packet) {
            bus.try_publish(feed, "a", bytes).unwrap();
            bus.run(ms(3));
        }
        bus.run(ms(3000));
        bus.assert_got_all(desk, feed, "a");
    }
}

#[test]
fn a_message_larger_than_the_hold_still_arrives() {
    let mut bus = Bus::new();
    bus.settings.held_bytes = 1 << 16;
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    bus.run(ms(250));
    bus.net.lose_at_random(0.02);
    for topic in ["a", "b", "c", "a"] {
        bus.try_publish(feed, topic, MAX_MESSAGE_BYTES).unwrap();
    }
    bus.run(ms(9000));
    ["a", "b", "c"].into_iter().for_each(|stream| bus.assert_got_all(desk, feed, stream));
}

#[test]
fn a_distant_subscriber_with_little_memory_keeps_up_through_loss() {
    let mut bus = Bus::new();
    (bus.settings.held_bytes, bus.settings.window) = (1 << 16, ms(2000));
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    bus.net.lose_at_random(0.1);
    bus.net.filter(|_, _| Fate::Late(ms(4)));
    bus.keep_publishing(feed, "a", 16_000, ms(10));
    bus.run(ms(10_000));
    bus.stop_publishing();
    bus.run(ms(2000));
    bus.assert_got_all(desk, feed, "a");
}
