//! Publishers with too many streams to list in every heartbeat.

use std::time::Duration;

use lineside_proto::Purpose;
use lineside_proto::wire::Body;

use crate::harness::{Bus, NOW, Node, Sign, Told, ms};

fn bus_of(topics: usize, pattern: &str) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(pattern));
    bus.enlarge_socket(desk);
    (0..topics).for_each(|n| bus.declare(feed, &format!("t.{n}"), &[&format!("t.{n}")]));
    bus.run(ms(2000));
    (bus, feed, desk)
}

fn lag(bus: &mut Bus, desk: Node) -> Duration {
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.lag(now).unwrap()
}

#[test]
fn idle_topics_add_no_packets() {
    for topics in [1000, 60_000] {
        let (mut bus, _, desk) = bus_of(topics, ">");
        let sent = bus.net.record(move |datagram| datagram.to == desk);
        bus.run(ms(10_000));
        // In each beat, one page of the list and one digest.
        assert!(sent.borrow().len() < 460, "{} packets in 10 s for {topics} topics", sent.borrow().len());
        assert!(lag(&mut bus, desk) < ms(80));
    }
}

#[test]
fn a_quiet_topics_lost_message_is_fetched_after_the_next_beat() {
    let (mut bus, feed, desk) = bus_of(60_000, "t.31234");
    bus.net.lose(|datagram| datagram.is_multicast && !matches!(datagram.body(), Body::Heartbeat(_) | Body::Digest(_)));
    bus.publish(feed, "t.31234", 1);
    bus.run(ms(120));
    bus.assert_got_all(desk, feed, "t.31234");
}

#[test]
fn a_message_published_early_in_a_cut_is_delivered_within_a_second_of_its_end() {
    let (mut bus, feed, desk) = bus_of(60_000, "t.31234");
    for _ in 0..3 {
        let told = bus.screen(desk).signs.len();
        bus.net.cut(desk);
        bus.publish(feed, "t.31234", 1);
        bus.run(ms(250));
        assert_eq!(bus.screen(desk).signs[told..], [Sign::Behind("t.31234".into())]);
        bus.run(ms(2000));
        bus.net.heal();
        bus.run(ms(1000));
        bus.assert_got_all(desk, feed, "t.31234");
        assert!(!bus.screen(desk).is_behind("t.31234"));
    }
}

#[test]
fn a_message_that_cannot_be_repaired_is_named_when_it_leaves_the_window() {
    for can_ask in [true, false] {
        let (mut bus, feed, desk) = bus_of(60_000, ">");
        let is_presence = |body: Body<'_>| matches!(body, Body::Heartbeat(_) | Body::Digest(_) | Body::Welcome(_));
        bus.net.lose(move |it| if it.from == desk { !can_ask } else { !is_presence(it.body()) });
        let topics = Vec::from_iter((0..60_000).step_by(5000).map(|n| format!("t.{n}")));
        topics.iter().for_each(|topic| bus.publish(feed, topic, 1));
        bus.run(ms(9900));
        assert!(topics.iter().all(|topic| bus.account(desk, feed, topic).is_empty()));
        bus.run(ms(1100));
        for topic in &topics {
            assert_eq!(bus.account(desk, feed, topic), [Told::Expired(feed, 1..=1)], "{topic}, {can_ask}");
        }
    }
}

#[test]
fn new_topics_at_the_end_of_a_long_list_are_prompt_from_their_first_message() {
    let (mut bus, feed, desk) = bus_of(60_000, "new.>");
    bus.net.lose_at_random(0.01);
    for n in 0..200 {
        bus.publish(feed, &format!("new.{n}"), 1);
        bus.keep_publishing(feed, &format!("new.{n}"), 100, ms(100));
        bus.run(ms(10));
    }
    bus.stop_publishing();
    bus.run(ms(200));
    (0..200).for_each(|n| bus.assert_got_all(desk, feed, &format!("new.{n}")));
    assert!(bus.worst_latency(desk) < ms(100), "{:?}", bus.worst_latency(desk));
}

#[test]
fn many_topics_that_speak_in_turn_stay_on_their_lanes() {
    let (mut bus, feed, desk) = bus_of(20_000, "t.0");
    (1..100).for_each(|n| _ = bus.subscribe(desk, &format!("t.{}", n * 199), NOW));
    let speak = |bus: &mut Bus, millis: std::ops::Range<usize>| {
        for milli in millis {
            (0..4).for_each(|n| bus.publish(feed, &format!("t.{}", (milli * 4 + n) * 7919 % 20_000), 1));
            bus.run(ms(1));
        }
    };
    speak(&mut bus, 0..10_000);
    let moves = bus.net.record(|datagram| {
        datagram.purpose == Purpose::Control
            && matches!(datagram.body(), Body::Heartbeat(beat) if beat.streams.clone().any(|it| it.next_route.is_some()))
    });
    speak(&mut bus, 10_000..20_000);
    assert_eq!(moves.borrow().len(), 0);
}

/// The desk hears of the message from a digest, just before the publisher has been silent for a window.
#[test]
fn a_message_that_only_a_digest_has_listed_does_not_expire_early() {
    let (mut bus, feed, desk) = bus_of(1000, "t.7");
    bus.net.lose(move |it| it.to == desk && !matches!(it.body(), Body::Digest(_) | Body::Welcome(_)));
    bus.run(ms(9000));
    bus.publish(feed, "t.7", 1);
    bus.run(ms(2000));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "t.7"), [Told::GoneFrom(feed, 1), Told::Got(feed, 1..=1)]);
}

#[test]
fn a_message_that_a_heartbeat_lists_before_any_digest_is_named_when_it_leaves_the_window() {
    let (mut bus, feed, desk) = bus_of(60_000, ">");
    bus.net.lose(move |it| it.from == desk || !matches!(it.body(), Body::Heartbeat(_) | Body::Digest(_)));
    // Every page of the list has one of them.
    let topics = Vec::from_iter((0..60_000).step_by(100).map(|n| format!("t.{n}")));
    topics.iter().for_each(|topic| bus.publish(feed, topic, 1));
    bus.run(ms(11_000));
    for topic in &topics {
        assert_eq!(bus.account(desk, feed, topic), [Told::Expired(feed, 1..=1)], "{topic}");
    }
}

/// After the cut only digests tell of the stream, and its page of the list is over a window old.
#[test]
fn a_rewind_on_a_stream_that_was_listed_long_ago_does_not_expire_early() {
    let (mut bus, feed, desk) = bus_of(60_000, "t.0");
    bus.net.cut(desk);
    bus.run(ms(9000));
    bus.net.heal();
    bus.net.lose(|it| matches!(it.body(), Body::Lookup(_) | Body::Fetch(_) | Body::Nak(_)));
    bus.net.lose(
        |it| matches!(it.body(), Body::Heartbeat(beat) if (9600..=10_000).contains(&(beat.first_stream.0 % 30_000))),
    );
    bus.run(ms(1000));
    let topics = ["t.10000", "t.40000"];
    topics.iter().for_each(|topic| bus.publish(feed, topic, 1));
    bus.run(ms(500));
    topics.iter().for_each(|topic| _ = bus.subscribe(desk, topic, ms(1000)));
    bus.run(ms(200));
    bus.net.cut(desk);
    bus.run(ms(1000));
    bus.net.heal();
    bus.run(ms(2000));
    topics.iter().for_each(|topic| bus.assert_got_all(desk, feed, topic));
}

#[test]
fn a_resting_streams_last_message_is_delivered_after_a_close_and_named_after_a_restart() {
    for closes in [true, false] {
        let (mut bus, feed, desk) = bus_of(60_000, "t.31234");
        bus.net.cut(desk);
        bus.publish(feed, "t.31234", 1);
        bus.run(ms(350));
        assert!(bus.screen(desk).is_behind("t.31234"));
        bus.net.heal();
        if closes {
            bus.close(feed);
        } else {
            bus.crash(feed);
        }
        bus.start_publisher("feed");
        bus.run(ms(3000));
        let end = if closes { Told::Got(feed, 1..=1) } else { Told::GoneFrom(feed, 1) };
        assert_eq!(bus.account(desk, feed, "t.31234"), [end]);
    }
}

#[test]
fn a_message_on_each_of_65_000_new_topics_is_delivered_though_a_third_of_the_burst_is_dropped() {
    let (mut bus, feed, desk) = bus_of(1, ">");
    let others = [(); 2].map(|()| bus.start_subscriber(">"));
    bus.run(ms(500));
    bus.net.lose_at_random(0.33);
    for step in 0..100 {
        (0..650).for_each(|n| bus.publish(feed, &format!("new.{step}.{n}"), 1));
        bus.run(ms(10));
    }
    bus.net.heal();
    bus.run(ms(8000));
    for desk in others.into_iter().chain([desk]) {
        let counters = bus.subscriber(desk).0.counters();
        assert_eq!((counters.messages_delivered, counters.topics_behind), (65_000, 0));
        assert!(bus.screen(desk).oldest_unwarned <= ms(250), "{:?}", bus.screen(desk).oldest_unwarned);
    }
}

/// Both publishers have every name, and only one of them comes back at first.
#[test]
fn each_of_very_many_topics_is_behind_once_and_current_only_when_all_its_publishers_are() {
    let (mut bus, _, desk) = bus_of(10_000, ">");
    let other = bus.start_publisher("other");
    (0..10_000).for_each(|n| bus.declare(other, &format!("t.{n}"), &[&format!("t.{n}")]));
    bus.run(ms(2000));
    let told = bus.screen(desk).signs.len();
    let signs = |bus: &Bus| {
        let signs = bus.screen(desk).signs[told..].iter();
        signs.filter(|it| matches!(it, Sign::Behind(topic) | Sign::Current(topic) if topic != ">")).count()
    };
    bus.net.cut(desk);
    bus.run(ms(250));
    assert_eq!(signs(&bus), 10_000);
    bus.net.heal();
    bus.net.cut(other);
    bus.run(ms(2000));
    assert_eq!(signs(&bus), 10_000);
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!((signs(&bus), bus.subscriber(desk).0.counters().topics_behind), (20_000, 0));
}

#[test]
fn a_thousand_new_topics_a_second_do_not_have_a_long_list_sent_again_and_again() {
    let (mut bus, feed, desk) = bus_of(20_000, "t.0");
    bus.net.lose_at_random(0.02);
    let sent = bus.net.record(move |it| it.to == desk && it.purpose == Purpose::Control);
    for n in 0..3000 {
        bus.publish(feed, &format!("new.{n}"), 1);
        bus.run(ms(1));
    }
    assert!(sent.borrow().len() < 3 * 700, "{} packets in 3 s", sent.borrow().len());
}
