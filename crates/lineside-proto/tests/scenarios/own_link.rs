//! A publisher that keeps its own link full, as one does that is given a file.

use std::time::Duration;

use crate::harness::{Bus, Node, ms};

/// Keeps 2,000 messages waiting, as back-pressure would, and so for this long.
fn flood(bus: &mut Bus, feed: Node, time: Duration) {
    for _ in 0..time.as_millis() / 20 {
        while bus.publisher(feed).0.unsent_bytes() < 2_000_000 {
            bus.try_publish(feed, "a", 1000).unwrap();
        }
        bus.run(ms(20));
    }
}

#[test]
fn a_publisher_that_begins_to_fill_a_slow_link_repairs_a_loss_within_half_a_second() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.narrow_own_link(feed, 200);
    bus.net.lose_next(1, lineside_proto::Purpose::Data);
    flood(&mut bus, feed, ms(500));
    assert!(bus.subscriber(desk).0.counters().messages_delivered > 20, "{:?}", bus.story(desk));
}

#[test]
fn a_desk_that_is_cut_off_for_two_seconds_from_a_publisher_with_a_full_link_loses_nothing() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.narrow_own_link(feed, 2000);
    flood(&mut bus, feed, ms(1000));
    bus.net.cut(desk);
    flood(&mut bus, feed, ms(2000));
    bus.net.heal();
    flood(&mut bus, feed, ms(13_000));
    assert_eq!(bus.subscriber(desk).0.counters().loss_notices, 0, "messages were lost");
}

#[test]
fn a_desk_without_multicast_loses_nothing_of_a_publisher_with_a_full_link() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.narrow_own_link(feed, 2000);
    bus.net.lose(move |it| it.is_multicast && it.to == desk);
    flood(&mut bus, feed, ms(16_000));
    assert_eq!(bus.subscriber(desk).0.counters().loss_notices, 0, "messages were lost");
}
