//! A bus with so many streams that most heartbeats have a digest in place of their list.

use lineside_proto::StreamId;
use lineside_proto::wire::{Body, Digest, Heartbeat, List, Packet};

use crate::harness::Told::*;
use crate::harness::{Bus, Datagram, NOW, Node, ms};

/// Each publisher has the topics `t.N.0` to `t.N.49`.
fn large_bus(pattern: &str) -> (Bus, Vec<Node>, Node) {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber(pattern);
    let start = |number| {
        let feed = bus.start_publisher(&format!("feed{number}"));
        (0..50).map(|n| format!("t.{number}.{n}")).for_each(|topic| bus.declare(feed, &topic, &[&topic]));
        feed
    };
    let feeds = (0..12).map(start).collect();
    bus.run(ms(5000));
    (bus, feeds, desk)
}

fn has_list(datagram: &Datagram) -> bool {
    matches!(datagram.body(), Body::Heartbeat(beat) if beat.digest.is_none())
}

#[test]
fn a_calm_publisher_lists_its_streams_once_a_second_and_its_topics_stay_current() {
    let (mut bus, feeds, desk) = large_bus("t.>");
    let (feed, signs) = (feeds[0], bus.screen(desk).signs.len());
    bus.keep_publishing(feed, "t.0.7", 100, ms(30));
    bus.run(ms(3000));
    let lists = bus.net.record(move |it| (it.from, it.to) == (feed, desk) && has_list(it));
    bus.run(ms(10_000));
    assert!((9..=10).contains(&lists.borrow().len()), "{} lists in 10 s", lists.borrow().len());
    assert_eq!(bus.screen(desk).signs[signs..], []);
}

#[test]
fn a_lone_message_that_its_lane_lost_is_fetched_after_the_next_digest() {
    let (mut bus, feeds, desk) = large_bus("t.>");
    bus.net.lose(|it| has_list(it) || matches!(it.body(), Body::Data(_) | Body::Probe(_)));
    for (number, &feed) in feeds.iter().enumerate() {
        bus.publish(feed, &format!("t.{number}.3"), 1);
        bus.run(ms(313));
        bus.assert_got_all(desk, feed, &format!("t.{number}.3"));
    }
}

/// No publisher sends that, but a stream must not be left at rest with a message that it knows of.
#[test]
fn a_heartbeat_with_both_a_digest_and_a_list_has_its_list_read() {
    let (mut bus, feeds, desk) = large_bus("t.>");
    let feed = feeds[0];
    let lists = bus.net.record(move |it| (it.from, it.to) == (feed, desk) && has_list(it));
    bus.net.lose(move |it| it.from == feed && it.is_multicast);
    bus.net.lose(|it| matches!(it.body(), Body::Knock(_)));
    bus.publish(feed, "t.0.3", 1);
    bus.run(ms(1100));
    let genuine = lists.borrow().last().cloned().unwrap();
    let Ok(Packet { epoch, body: Body::Heartbeat(beat) }) = Packet::parse(&genuine.bytes) else { unreachable!() };
    let digest = Digest { since: NOW, until: NOW, forgotten: 0, first_stream: StreamId(0), moves: List::default() };
    let buffer = &mut [0; 1472];
    let len = Body::Heartbeat(Heartbeat { digest: Some(digest), ..beat }).start(epoch, buffer).finish();
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.handle_datagram(now, feed.address(), &buffer[..len]);
    bus.run(ms(200));
    bus.assert_got_all(desk, feed, "t.0.3");
}

#[test]
fn a_desk_that_is_back_from_a_cut_needs_no_list() {
    let (mut bus, feeds, desk) = large_bus("t.>");
    bus.net.cut(desk);
    bus.publish(feeds[0], "t.0.3", 1);
    bus.run(ms(4000));
    bus.net.heal();
    bus.net.lose(has_list);
    let lookups = bus.net.record(|it| matches!(it.body(), Body::Lookup(_)));
    bus.run(ms(400));
    bus.assert_got_all(desk, feeds[0], "t.0.3");
    assert_eq!((bus.subscriber(desk).0.counters().topics_behind, lookups.borrow().len()), (0, 0));
}

#[test]
fn a_desk_that_was_cut_off_for_over_a_window_goes_live_without_waiting_for_the_regular_list() {
    for phase in [0, 250, 500, 750] {
        let (mut bus, feeds, desk) = large_bus("t.>");
        let feed = feeds[0];
        bus.run(ms(phase));
        bus.net.cut(desk);
        bus.publish(feed, "t.0.3", 20);
        bus.publish(feed, "t.0.new", 1);
        bus.run(ms(11_000));
        bus.net.heal();
        bus.run(ms(250));
        bus.publish(feed, "t.0.3", 1);
        bus.run(ms(2));
        assert_eq!(bus.account(desk, feed, "t.0.3"), [GoneFrom(feed, 1), Expired(feed, 1..=20), Got(feed, 21..=21)]);
    }
}

#[test]
fn a_new_desk_joins_its_lanes_without_waiting_for_the_regular_list() {
    let (mut bus, _, first) = large_bus("t.>");
    for _ in 0..4 {
        let desk = bus.start_subscriber("t.>");
        bus.run(ms(270));
        assert_eq!(bus.net.groups_of(desk), bus.net.groups_of(first));
    }
}

#[test]
fn a_message_that_a_digest_counts_is_named_when_it_leaves_the_window_and_no_sooner() {
    let (mut bus, feeds, desk) = large_bus("t.>");
    let feed = feeds[0];
    bus.net.lose(move |it| it.from == desk || has_list(it) || it.carries_messages());
    bus.publish(feed, "t.0.3", 1);
    bus.run(ms(9990));
    assert_eq!(bus.account(desk, feed, "t.0.3"), []);
    bus.run(ms(240));
    assert_eq!(bus.account(desk, feed, "t.0.3"), [Expired(feed, 1..=1)]);
}

#[test]
fn what_a_digest_counted_before_a_subscription_is_not_named_as_owed() {
    let (mut bus, feeds, desk) = large_bus("t.0.0");
    let feed = feeds[0];
    bus.net.lose(|it| has_list(it) || matches!(it.body(), Body::Located(_)));
    bus.publish(feed, "t.0.3", 5);
    bus.run(ms(200));
    bus.subscribe(desk, "t.0.3", NOW);
    bus.run(ms(10));
    bus.publish(feed, "t.0.3", 1);
    bus.run(ms(11_000));
    assert_eq!(bus.account(desk, feed, "t.0.3"), [OverdueFrom(feed, 6)]);
}

#[test]
fn what_a_publisher_sent_while_it_was_taken_for_dead_is_fetched_after_a_digest() {
    let (mut bus, feeds, desk) = large_bus("t.>");
    let (elder, mut lists) = (feeds[0], 0);
    bus.pause(elder);
    bus.start_publisher("feed0");
    bus.run(ms(2500));
    bus.net.lose(move |it| {
        lists += usize::from((it.from, it.to) == (elder, desk) && has_list(it));
        it.from == elder && has_list(it) && lists > 1
    });
    bus.resume(elder);
    bus.publish(elder, "t.0.3", 2);
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, elder, "t.0.3"), [GoneFrom(elder, 1), Got(elder, 1..=2)]);
}
