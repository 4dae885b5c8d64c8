//! A subscriber's memory is bounded, is given back, and cannot be cornered by one publisher.

use std::time::Duration;

use lineside_proto::Purpose;

use crate::harness::{Bus, ms};

#[test]
fn a_subscriber_that_reads_in_fits_uses_bounded_memory() {
    let mut bus = Bus::new();
    bus.settings.held_bytes = 1 << 20;
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    bus.net.lose_at_random(0.02);
    bus.keep_publishing(feed, "a", 1000, Duration::from_micros(100));
    for stop in [3000, 50, 12_000, 300] {
        for _ in 0..500 {
            bus.run(ms(2));
            let bytes = bus.subscriber(desk).0.memory_bytes();
            assert!(bytes < 3 << 20, "{bytes} bytes at {:?}", bus.now());
        }
        bus.pause(desk);
        bus.run(ms(stop));
        bus.resume(desk);
    }
    bus.stop_publishing();
    bus.run(ms(11_000));
    assert_eq!(bus.settled(desk, feed, "a"), bus.published(feed, "a"));
}

#[test]
fn a_subscriber_gives_back_the_memory_that_a_burst_took() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.keep_publishing(feed, "a", 200, ms(2));
    bus.run(ms(1000));
    let calm = bus.subscriber(desk).0.memory_bytes();
    bus.try_publish(feed, "a", 400_000).unwrap();
    bus.run(ms(200));
    assert!(bus.subscriber(desk).0.memory_bytes() > calm + 300_000);
    bus.run(ms(5000));
    assert!(bus.subscriber(desk).0.memory_bytes() < calm + 40_000);
}

#[test]
fn publishers_that_die_in_mid_message_do_not_starve_the_living() {
    let mut bus = Bus::new();
    bus.settings.held_bytes = 1 << 20;
    let (dead, living) = (bus.start_publisher("dead"), bus.start_publisher("living"));
    let desk = bus.start_subscriber("a");
    bus.declare(dead, "a", &["a"]);
    bus.run(ms(250));
    let mut packets = 0..10;
    bus.net.lose(move |datagram| datagram.from == dead && packets.next().is_none());
    bus.try_publish(dead, "a", 1 << 20).unwrap();
    bus.run(ms(10));
    bus.crash(dead);
    bus.try_publish(living, "a", 1 << 20).unwrap();
    bus.run(ms(2000));
    bus.assert_got_all(desk, living, "a");
}

#[test]
fn publishers_that_cannot_be_asked_in_mid_message_do_not_starve_the_others() {
    let mut bus = Bus::new();
    bus.settings.held_bytes = 1 << 20;
    let (deaf, sound) = (bus.start_publisher("deaf"), bus.start_publisher("sound"));
    let desk = bus.start_subscriber("a");
    bus.declare(deaf, "a", &["a"]);
    bus.run(ms(250));
    let mut packets = 0..10;
    bus.net.lose(move |it| {
        it.to == deaf || (it.from == deaf && it.purpose != Purpose::Control && packets.next().is_none())
    });
    bus.try_publish(deaf, "a", 1 << 20).unwrap();
    bus.run(ms(10));
    bus.try_publish(sound, "a", 1 << 20).unwrap();
    bus.run(ms(2000));
    bus.assert_got_all(desk, sound, "a");
}
