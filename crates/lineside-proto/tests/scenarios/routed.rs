//! A routed publisher's quiet start.

use std::collections::HashSet;

use lineside_proto::Purpose;
use lineside_proto::wire::Body;

use crate::harness::Told::*;
use crate::harness::{Bus, ms};

fn routed_bus() -> Bus {
    let mut bus = Bus::new();
    bus.settings.ttl = 3;
    bus
}

#[test]
fn routed_publishers_that_start_together_open_their_lanes_in_turn_and_deliver_meanwhile() {
    let mut bus = routed_bus();
    let desk = bus.start_subscriber(">");
    let feeds = ["a", "b", "c", "d"].map(|topic| {
        let feed = bus.start_publisher(topic);
        bus.declare(feed, topic, &[topic]);
        bus.keep_publishing(feed, topic, 100, ms(50));
        (feed, topic)
    });
    let on_lanes = bus.net.record(|datagram| datagram.purpose == Purpose::Data);
    bus.run(ms(550));
    for opened in 0..=4 {
        bus.run(ms(500));
        assert_eq!(HashSet::<_>::from_iter(on_lanes.borrow().iter().map(|it| it.from)).len(), opened);
    }
    bus.stop_publishing();
    bus.run(ms(100));
    feeds.into_iter().for_each(|(feed, topic)| bus.assert_got_all(desk, feed, topic));
    assert!(bus.worst_latency(desk) < ms(200), "{:?}", bus.worst_latency(desk));
    assert!(!bus.story(desk).iter().any(|told| matches!(told, Silent(_))), "{:?}", bus.story(desk));
}

#[test]
fn a_routed_publisher_that_is_busy_or_closes_does_not_wait_for_its_lanes() {
    for is_busy in [true, false] {
        let mut bus = routed_bus();
        let (desk, feed) = (bus.start_subscriber(">"), bus.start_publisher("feed"));
        bus.declare(feed, "a", &["a"]);
        bus.keep_publishing(feed, "a", 1000, ms(if is_busy { 1 } else { 50 }));
        bus.run(ms(200));
        bus.stop_publishing();
        if !is_busy {
            bus.close(feed);
        }
        bus.run(ms(100));
        assert!(!bus.publisher(feed).0.is_starting_quietly());
        bus.assert_got_all(desk, feed, "a");
    }
}

#[test]
fn one_lost_heartbeat_does_not_put_a_new_publishers_topic_behind() {
    for ttl in [1, 2] {
        let mut bus = Bus::new();
        bus.settings.ttl = ttl;
        let (desk, feed) = (bus.start_subscriber(">"), bus.start_publisher("feed"));
        bus.declare(feed, "a", &["a"]);
        bus.keep_publishing(feed, "a", 10, ms(5));
        bus.run(ms(400));
        let mut is_first = true;
        bus.net.lose(move |it| matches!(it.body(), Body::Heartbeat(_)) && std::mem::take(&mut is_first));
        bus.run(ms(1000));
        let (signs, latest) = (&bus.screen(desk).signs, bus.worst_latency(desk));
        assert!(signs.is_empty(), "with a ttl of {ttl}: {signs:?}, and a message took {latest:?}");
    }
}
