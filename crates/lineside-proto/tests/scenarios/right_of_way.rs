//! Live data goes first, but a publisher that is never idle still answers.

use std::time::Duration;

use lineside_proto::wire::Tag;
use lineside_proto::{Destination, Position, Purpose};
use rand::Rng;

use crate::harness::siege::{Siege, TICK, stranger};
use crate::harness::{Bus, Fate, Node, ms};

#[test]
fn a_publisher_whose_lanes_are_never_idle_still_answers_a_fetch() {
    let mut siege = Siege::new(1);
    let (node, token) = siege.mad[0];
    let fetch = siege.fetch_everything(token, 100_000);
    for _ in 0..2000 {
        siege.bus.try_publish(siege.feed, "a", 1000).unwrap();
    }
    let (publisher, now) = siege.bus.publisher(siege.feed);
    publisher.handle_datagram(now, node.address(), &fetch);
    let mut buffer = [0; 1472];
    let sent = (0..1000).filter_map(|turn| publisher.poll_transmit(now + TICK * turn, &mut buffer));
    let answers: Vec<_> = sent.enumerate().filter(|(_, it)| it.purpose == Purpose::CatchUp).map(|(at, _)| at).collect();
    assert!((30..60).contains(&answers.len()) && answers[0] > 200, "{answers:?}");
}

#[test]
fn hellos_do_not_take_all_the_turns_that_busy_lanes_yield() {
    let mut siege = Siege::new(1);
    let (node, token) = siege.mad[0];
    let (fetch, hello) = (siege.fetch_everything(token, 100_000), siege.hello(Tag(0)));
    for _ in 0..2000 {
        siege.bus.try_publish(siege.feed, "a", 1000).unwrap();
    }
    let (publisher, now) = siege.bus.publisher(siege.feed);
    publisher.handle_datagram(now, node.address(), &fetch);
    let sent = (0..1000).filter_map(|turn| {
        publisher.handle_datagram(now + TICK * turn, stranger(turn as usize), &hello);
        publisher.poll_transmit(now + TICK * turn, &mut [0; 1472])
    });
    assert!(sent.filter(|it| it.purpose == Purpose::CatchUp).count() >= 15);
}

/// The hole is as old as a publisher that cannot keep up makes it, and another desk wants all that is older.
#[test]
fn busy_lanes_yield_to_a_small_hole_more_often_than_to_a_backlog() {
    let mut siege = Siege::new(2);
    let [(behind, its_token), (healthy, token)] = siege.mad[..] else { unreachable!() };
    let first = siege.bus.try_publish(siege.feed, "a", 1000).unwrap();
    for _ in 0..2000 {
        siege.bus.try_publish(siege.feed, "a", 1000).unwrap();
    }
    let backlog = siege.fetch_everything(its_token, 100_000);
    let hole = siege.fetch(token, 100_000, Position::start_of(first + 1000)..Position::start_of(first + 1020));
    let (publisher, now) = siege.bus.publisher(siege.feed);
    let now = now + ms(200);
    publisher.handle_datagram(now, behind.address(), &backlog);
    publisher.handle_datagram(now, healthy.address(), &hole);
    let sent = (0..400).filter_map(|turn| publisher.poll_transmit(now + TICK * turn, &mut [0; 1472]));
    assert!(sent.filter(|it| it.to == Destination::Peer(healthy.address())).count() >= 20);
}

/// The feed needs 0.83 of `max_rate`. A backlog in the publisher is what makes `publish` wait.
fn assert_max_rate_holds_nobody_up_for(trouble: impl FnOnce(&mut Bus, Node)) {
    let mut bus = Bus::new();
    bus.settings.max_rate = Some(10_000_000);
    let (mut bus, feed, healthy) = bus.with_pair();
    let sick = bus.start_subscriber("a");
    bus.keep_publishing(feed, "a", 1300, Duration::from_micros(167));
    bus.run(ms(3000));
    trouble(&mut bus, sick);
    for _ in 0..80 {
        bus.run(ms(100));
        let unsent = bus.publisher(feed).0.unsent_bytes();
        assert!(unsent < 500_000, "{unsent} bytes wait at {:?}", bus.now());
    }
    assert!(bus.worst_latency(healthy) < ms(100), "{:?}", bus.worst_latency(healthy));
    bus.net.heal();
    bus.stop_publishing();
    bus.run(ms(3000));
    bus.assert_got_all(sick, feed, "a");
}

#[test]
fn a_lossy_desk_uses_up_none_of_max_rate() {
    assert_max_rate_holds_nobody_up_for(|bus, sick| {
        bus.net.filter(move |it, rng| if it.to == sick && rng.random_bool(0.2) { Fate::Lost } else { Fate::Arrives })
    });
}

#[test]
fn a_desk_that_was_paused_uses_up_none_of_max_rate_and_loses_nothing() {
    assert_max_rate_holds_nobody_up_for(|bus, sick| {
        bus.pause(sick);
        bus.run(ms(5000));
        bus.resume(sick);
    });
}
