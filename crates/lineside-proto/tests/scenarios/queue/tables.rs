//! Unread events need names and publishers that the desk would otherwise forget.

use super::skip_events;
use crate::harness::{Bus, ms};

#[test]
fn a_half_read_queue_expires_after_a_topic_that_was_read_is_forgotten() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.set_away(desk, true);
    bus.publish(feed, "train", 1);
    let (publisher, now) = bus.publisher(feed);
    let train = publisher.declare(now, "train").unwrap();
    publisher.retire(now, train).unwrap();
    bus.keep_publishing(feed, "a", 100, ms(50));
    bus.run(ms(52_000));
    skip_events(&mut bus, desk, 600);
    bus.run(ms(16_000));
    assert!(bus.subscriber(desk).0.counters().messages_lost > 400);
}

#[test]
fn a_half_read_queue_expires_after_a_publisher_that_was_read_is_forgotten() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.set_away(desk, true);
    let other = bus.start_publisher("other");
    bus.publish(other, "z", 1);
    bus.close(other);
    bus.keep_publishing(feed, "a", 100, ms(80));
    bus.run(ms(83_000));
    skip_events(&mut bus, desk, 100);
    bus.run(ms(16_000));
    assert!(bus.subscriber(desk).0.counters().messages_lost > 900);
}

#[test]
fn a_desk_with_the_largest_held_bytes_gets_its_messages() {
    let mut bus = Bus::new();
    bus.settings.held_bytes = usize::MAX;
    let (mut bus, feed, desk) = bus.with_pair();
    bus.net.lose_at_random(0.1);
    bus.keep_publishing(feed, "a", 5000, ms(5));
    bus.run(ms(500));
    bus.stop_publishing();
    bus.run(ms(2000));
    bus.assert_got_all(desk, feed, "a");
}
