//! What a subscription selects, for as long as it lasts.

use lineside_proto::Purpose;

use crate::harness::Told::*;
use crate::harness::{Bus, NOW, ms};

#[test]
fn wildcards_select_topics_and_overlapping_patterns_deliver_once() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("signal.*.017"));
    bus.subscribe(desk, "position.>", NOW);
    bus.subscribe(desk, "position.north", NOW);
    let wanted = ["signal.north.017", "signal.south.017", "position.north", "position.north.4"];
    let unwanted = ["signal.north.018", "signal.017", "signal.north.017.x", "position"];
    wanted.iter().chain(&unwanted).for_each(|topic| bus.publish(feed, topic, 2));
    bus.run(ms(250));
    wanted.iter().for_each(|topic| bus.assert_got_all(desk, feed, topic));
    unwanted.iter().for_each(|topic| assert_eq!(bus.account(desk, feed, topic), []));
}

#[test]
fn publishers_of_one_topic_each_have_a_stream() {
    let (mut bus, first, desk) = Bus::pair();
    let second = bus.start_publisher("second");
    bus.net.lose_at_random(0.05);
    bus.keep_publishing(first, "a", 100, ms(2));
    bus.keep_publishing(second, "a", 100, ms(3));
    bus.run(ms(1000));
    bus.stop_publishing();
    bus.run(ms(500));
    bus.assert_got_all(desk, first, "a");
    bus.assert_got_all(desk, second, "a");
}

#[test]
fn unsubscribing_stops_messages_and_leaves_groups_and_the_time_away_is_no_loss() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("b");
    let id = bus.subscribe(desk, "a", NOW);
    bus.publish(feed, "a", 2);
    bus.run(ms(250));
    bus.unsubscribe(desk, id);
    bus.publish(feed, "a", 2);
    bus.run(ms(15_000));
    assert_eq!(bus.net.groups_of(desk).len(), 1);
    bus.subscribe(desk, "a", NOW);
    bus.publish(feed, "a", 2);
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=2), Got(feed, 5..=6)]);
}

#[test]
fn a_topic_stays_wanted_while_any_subscription_selects_it() {
    let (mut bus, feed, desk) = Bus::pair();
    let id = bus.subscribe(desk, "a", NOW);
    bus.publish(feed, "a", 1);
    bus.unsubscribe(desk, id);
    bus.publish(feed, "a", 1);
    bus.run(ms(10));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn unsubscribing_withdraws_messages_that_were_waiting() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("b");
    let id = bus.subscribe(desk, "a", NOW);
    bus.run(ms(250));
    bus.pause(desk);
    let tape = bus.net.record(move |datagram| datagram.to == desk && datagram.purpose == Purpose::Data);
    bus.publish(feed, "a", 2);
    bus.run(ms(10));
    let (subscriber, now) = bus.subscriber(desk);
    tape.borrow().iter().for_each(|datagram| subscriber.handle_datagram(now, feed.address(), &datagram.bytes));
    assert_eq!(subscriber.events(now).len(), 2);
    assert!(subscriber.unsubscribe(now, id));
    assert_eq!(subscriber.events(now).len(), 0);
    assert!(!subscriber.unsubscribe(now, id));
}

#[test]
fn topics_of_one_stream_keep_their_order_through_loss() {
    let (mut bus, feed, whole) = Bus::pair();
    let part = bus.start_subscriber("route.clear");
    bus.declare(feed, "route", &["route.set", "route.clear"]);
    bus.net.lose_at_random(0.1);
    for _ in 0..200 {
        bus.publish(feed, "route.set", 1);
        bus.run(ms(1));
        bus.publish(feed, "route.clear", 1);
    }
    bus.run(ms(1000));
    bus.assert_got_all(whole, feed, "route");
    let every_other: Vec<_> = (1..=200).map(|n| Got(feed, 2 * n..=2 * n)).collect();
    assert_eq!(bus.account(part, feed, "route"), every_other);
}
