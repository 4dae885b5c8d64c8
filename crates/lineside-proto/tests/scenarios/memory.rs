//! A subscriber's memory is bounded, is given back, and cannot be cornered by one publisher.

use std::time::Duration;

use lineside_proto::{MAX_MESSAGE_BYTES, Purpose};

use crate::harness::{Bus, Node, ms};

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
    // By then it keeps no copies for parity, whose going would hide what stays.
    bus.run(ms(2000));
    let calm = bus.subscriber(desk).0.memory_bytes();
    bus.set_away(desk, true);
    bus.try_publish(feed, "a", 400_000).unwrap();
    (0..400).for_each(|_| _ = bus.try_publish(feed, "a", 1000).unwrap());
    bus.run(ms(200));
    assert!(bus.subscriber(desk).0.memory_bytes() > calm + 700_000);
    bus.set_away(desk, false);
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

/// A desk with the least hold, and publishers that each get only the start of a large message through to it.
fn stuck_in_mid_message(publishers: usize, bytes: usize) -> (Bus, Vec<Node>, Node) {
    let mut bus = Bus::new();
    bus.settings.held_bytes = 1 << 16;
    let stuck: Vec<_> = (0..publishers).map(|index| bus.start_publisher(&format!("stuck-{index}"))).collect();
    let desk = bus.start_subscriber("a");
    stuck.iter().for_each(|&feed| bus.declare(feed, "a", &["a"]));
    bus.run(ms(250));
    for &feed in &stuck {
        let mut packets = 0..10;
        bus.net.lose(move |it| it.from == feed && it.purpose != Purpose::Control && packets.next().is_none());
        bus.try_publish(feed, "a", bytes).unwrap();
    }
    bus.run(ms(10));
    (bus, stuck, desk)
}

#[test]
fn a_large_message_that_is_stuck_does_not_hold_up_others_that_fit_beside_it() {
    let (mut bus, _, desk) = stuck_in_mid_message(1, 300_000);
    let sound = bus.start_publisher("sound");
    for bytes in [2000, 300_000, 2000] {
        bus.try_publish(sound, "a", bytes).unwrap();
        bus.run(ms(50));
    }
    bus.assert_got_all(desk, sound, "a");
}

#[test]
fn large_messages_that_do_not_all_fit_take_turns() {
    let (mut bus, stuck, desk) = stuck_in_mid_message(12, 300_000);
    bus.run(ms(50));
    let bytes = bus.subscriber(desk).0.counters().held_bytes as usize;
    assert!((900_000..=bus.settings.held_bytes * 3 / 2 + MAX_MESSAGE_BYTES).contains(&bytes), "{bytes}");
    bus.net.heal();
    bus.run(ms(2000));
    stuck.iter().for_each(|&feed| bus.assert_got_all(desk, feed, "a"));
}

#[test]
fn events_that_are_never_all_taken_use_bounded_memory() {
    let (mut bus, feed, desk) = Bus::pair();
    let tape = bus.net.record(move |it| it.to == desk);
    bus.pause(desk);
    for round in 0..2000 {
        (0..2).for_each(|_| _ = bus.try_publish(feed, "a", 1000 + round % 7).unwrap());
        bus.run(ms(1));
        let datagrams = tape.take();
        let (subscriber, now) = bus.subscriber(desk);
        datagrams.iter().for_each(|it| subscriber.handle_datagram(now, feed.address(), &it.bytes));
        while subscriber.poll_transmit(now, &mut [0; 1472]).is_some() {}
        subscriber.consume_events(subscriber.events(now).len().saturating_sub(10));
    }
    assert!(bus.subscriber(desk).0.memory_bytes() < 2 << 20);
    // What is left is checked as it is taken.
    bus.resume(desk);
    bus.run(ms(100));
    assert!(!bus.account(desk, feed, "a").is_empty());
}

#[test]
fn room_that_one_publishers_pieces_have_borrowed_is_given_back_for_anothers_message() {
    let mut bus = Bus::new();
    bus.settings.held_bytes = 64 << 10;
    let (deaf, sound) = (bus.start_publisher("deaf"), bus.start_publisher("sound"));
    let desk = bus.start_subscriber("a");
    [deaf, sound].into_iter().for_each(|feed| bus.declare(feed, "a", &["a"]));
    bus.run(ms(250));
    bus.net.cut(deaf);
    bus.publish(deaf, "a", 1);
    bus.run(ms(100));
    bus.net.heal();
    bus.net.lose(move |it| it.to == deaf);
    bus.try_publish(deaf, "a", 900_000).unwrap();
    bus.run(ms(200));
    assert!(bus.subscriber(desk).0.counters().held_bytes > 800_000);
    bus.try_publish(sound, "a", MAX_MESSAGE_BYTES).unwrap();
    for _ in 0..100 {
        bus.run(ms(10));
        assert!(bus.subscriber(desk).0.counters().held_bytes as usize <= (96 << 10) + MAX_MESSAGE_BYTES);
    }
    bus.assert_got_all(desk, sound, "a");
}
