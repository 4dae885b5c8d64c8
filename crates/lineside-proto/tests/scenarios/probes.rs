//! Tail-loss probes: how many follow a lane's last packet, and how soon they show that it was lost.

use std::time::Duration;

use lineside_proto::wire::Body;
use lineside_proto::{Group, Purpose};

use crate::harness::{Bus, Datagram, Node, ms};

/// One desk, and so many publishers with one quiet topic each. Returns the first publisher, whose topic is `t.0`.
fn quiet_bus(publishers: usize) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("t.>");
    let feeds = Vec::from_iter((0..publishers).map(|number| bus.start_publisher(&format!("feed{number}"))));
    for (number, &feed) in feeds.iter().enumerate() {
        let topic = format!("t.{number}");
        bus.declare(feed, &topic, &[&topic]);
    }
    bus.run(ms(5000));
    (bus, feeds[0], desk)
}

/// Publishes ten messages, 100 ms apart, and counts the probes that follow them.
fn probes_for_ten_messages(bus: &mut Bus, feed: Node) -> u64 {
    let before = bus.publisher(feed).0.counters().probes_sent;
    for _ in 0..10 {
        bus.publish(feed, "t.0", 1);
        bus.run(ms(100));
    }
    bus.publisher(feed).0.counters().probes_sent - before
}

#[test]
fn a_quiet_lane_sends_one_probe_among_many_publishers_and_three_among_few() {
    let probes = [2, 12].map(|publishers| {
        let (mut bus, feed, _) = quiet_bus(publishers);
        probes_for_ten_messages(&mut bus, feed)
    });
    assert_eq!(probes, [30, 10]);
}

#[test]
fn a_lost_last_packet_is_repaired_within_2_ms_among_many_publishers() {
    let (mut bus, feed, desk) = quiet_bus(12);
    bus.net.lose_next(1, Purpose::Data);
    bus.publish(feed, "t.0", 1);
    bus.run(ms(2));
    bus.assert_got_all(desk, feed, "t.0");
    assert_eq!(bus.subscriber(desk).0.counters().packets_mended, 1);
}

/// A publisher whose quiet topic `q` has a lane of its own beside the busier `b`, and a desk for each pattern.
fn two_lanes(patterns: &[&str]) -> (Bus, Node, Vec<Node>) {
    let mut bus = Bus::new();
    let desks = Vec::from_iter(patterns.iter().map(|pattern| bus.start_subscriber(pattern)));
    let feed = bus.start_publisher("feed");
    ["q", "b"].into_iter().for_each(|topic| bus.declare(feed, topic, &[topic]));
    for _ in 0..50 {
        ["q", "b"].into_iter().for_each(|topic| bus.publish(feed, topic, 1));
        bus.run(ms(100));
    }
    (bus, feed, desks)
}

/// The last packet of `q` is lost, and one of `b` follows it. Returns the probes of `q` that the first desk is sent.
fn probes_after_a_loss(patterns: &[&str]) -> usize {
    let (mut bus, feed, desks) = two_lanes(patterns);
    let first = desks[0];
    let sent = bus.net.record(move |it| it.to == first);
    bus.net.lose(|it| matches!(it.body(), Body::Data(data) if data.lane.group == Group(1)));
    bus.publish(feed, "q", 1);
    bus.run(Duration::from_micros(100));
    bus.publish(feed, "b", 1);
    bus.run(ms(2));
    let wanting = desks.iter().zip(patterns).filter(|it| *it.1 != "b");
    wanting.for_each(|(&desk, _)| bus.assert_got_all(desk, feed, "q"));
    bus.run(ms(40));
    let is_of_q = |it: &&Datagram| matches!(it.body(), Body::Probe(lane) if lane.group == Group(1));
    sent.borrow().iter().filter(is_of_q).count()
}

#[test]
fn a_lane_sends_no_probe_if_a_later_packet_has_shown_its_loss_to_every_listener() {
    assert_eq!(probes_after_a_loss(&[">", ">", "b"]), 0);
}

#[test]
fn a_lane_is_probed_for_one_listener_that_hears_no_other() {
    assert_eq!(probes_after_a_loss(&[">", "q", "b"]), 3);
    let beyond_those_tracked = [&[">"; 128][..], &["q", "b"]].concat();
    assert_eq!(probes_after_a_loss(&beyond_those_tracked), 3);
}

#[test]
fn a_quiet_lane_sends_no_probe_to_napping_desks_and_a_heartbeat_shows_its_loss() {
    let (mut bus, feed, desk) = quiet_bus(12);
    bus.subscriber(desk).0.note_naps(true);
    bus.run(ms(10_000));
    assert_eq!(probes_for_ten_messages(&mut bus, feed), 0);

    bus.net.lose_next(1, Purpose::Data);
    bus.publish(feed, "t.0", 1);
    bus.run(ms(100));
    bus.assert_got_all(desk, feed, "t.0");

    bus.subscriber(desk).0.note_naps(false);
    bus.run(ms(10_000));
    assert_eq!(probes_for_ten_messages(&mut bus, feed), 10);
}
