//! Tail-loss probes: how many follow a lane's last packet, and how soon they show that it was lost.

use lineside_proto::Purpose;

use crate::harness::{Bus, Node, ms};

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
