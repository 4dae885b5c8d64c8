//! The second promise at the end of a subscription: dropping a topic leaves nothing that was owed untold.

use lineside_proto::wire::Body;
use lineside_proto::{Purpose, SubscriptionId};

use crate::harness::Told::*;
use crate::harness::{Bus, NOW, Node, ms};

/// A desk that follows "a" and has had its first two messages.
fn following() -> (Bus, Node, Node, SubscriptionId) {
    let (mut bus, feed, _) = Bus::closing_briefly().with_pair();
    let desk = bus.start_subscriber("nothing");
    let id = bus.subscribe(desk, "a", NOW);
    bus.publish(feed, "a", 2);
    bus.run(ms(500));
    (bus, feed, desk, id)
}

/// While the desk is cut off, three messages are published, it drops the topic, and two more are.
fn drop_during_a_cut(bus: &mut Bus, feed: Node, desk: Node, id: SubscriptionId) {
    bus.net.cut(desk);
    bus.publish(feed, "a", 3);
    bus.run(ms(250));
    bus.unsubscribe(desk, id);
    bus.run(ms(10));
    bus.publish(feed, "a", 2);
    bus.run(ms(10));
}

#[test]
fn a_desk_that_is_behind_gets_what_was_published_before_it_dropped_the_topic_and_no_more() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.net.heal();
    bus.keep_publishing(feed, "a", 100, ms(5));
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=5)]);
    assert_eq!(bus.net.groups_of(desk).len(), 1);
}

#[test]
fn a_desk_that_is_current_drops_a_topic_at_once_and_asks_nothing() {
    let (mut bus, feed, desk, id) = following();
    let questions = bus.net.record(|it| matches!(it.body(), Body::Locate(_) | Body::Fetch(_)));
    bus.publish(feed, "a", 3);
    bus.unsubscribe(desk, id);
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2)]);
    assert_eq!(questions.borrow().len(), 0);
}

#[test]
fn what_a_dropped_topic_was_owed_is_named_when_it_expires() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.run(ms(12_000));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), Expired(feed, 3..=7)]);
    assert_eq!(bus.net.groups_of(desk).len(), 1);
}

#[test]
fn what_a_dropped_topic_was_owed_is_named_when_its_publisher_dies() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.crash(feed);
    bus.net.heal();
    let new = bus.start_publisher("feed");
    bus.publish(new, "a", 2);
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), GoneFrom(feed, 3)]);
    assert_eq!(bus.account(desk, new, "a"), []);
}

#[test]
fn a_message_that_may_be_newer_than_the_drop_is_named_and_not_delivered() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.net.heal();
    bus.net.lose(move |it| it.from == desk);
    bus.publish(feed, "a", 1);
    bus.run(ms(100));
    bus.close(feed);
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), Gone(feed, 3..=8)]);
}

#[test]
fn an_epoch_that_is_found_only_after_the_drop_still_pays_what_it_owed() {
    let (mut bus, old, desk, id) = following();
    bus.crash(old);
    let new = bus.start_publisher("feed");
    drop_during_a_cut(&mut bus, new, desk, id);
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, old, "a"), [Got(old, 1..=2), GoneFrom(old, 3)]);
    assert_eq!(bus.account(desk, new, "a"), [Got(new, 1..=3)]);
}

#[test]
fn a_topic_that_is_taken_up_again_while_it_is_owed_something_runs_on_without_a_break() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.subscribe(desk, "a", NOW);
    bus.publish(feed, "a", 1);
    bus.net.heal();
    bus.run(ms(1000));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn each_topic_of_one_stream_is_owed_up_to_its_own_drop() {
    let (mut bus, feed, _) = Bus::pair();
    let topics = ["route.set", "route.clear", "route.lock"];
    bus.declare(feed, "route", &topics);
    let desk = bus.start_subscriber("route.lock");
    let ids = [bus.subscribe(desk, "route.set", NOW), bus.subscribe(desk, "route.clear", NOW)];
    bus.run(ms(500));
    bus.net.cut(desk);
    for id in ids {
        topics.iter().for_each(|topic| bus.publish(feed, topic, 1));
        bus.run(ms(250));
        bus.unsubscribe(desk, id);
        bus.run(ms(10));
    }
    topics.iter().for_each(|topic| bus.publish(feed, topic, 1));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "route"), [Got(feed, 1..=3), Got(feed, 5..=6), Got(feed, 9..=9)]);
}

#[test]
fn old_messages_that_the_application_has_yet_to_take_are_not_withdrawn() {
    let (mut bus, feed, desk, id) = following();
    bus.pause(desk);
    let tape = bus.net.record(move |it| it.to == desk && matches!(it.purpose, Purpose::Data | Purpose::Control));
    bus.publish(feed, "a", 3);
    bus.run(ms(300));
    let (subscriber, now) = bus.subscriber(desk);
    tape.borrow().iter().for_each(|datagram| subscriber.handle_datagram(now, feed.address(), &datagram.bytes));
    bus.unsubscribe(desk, id);
    bus.resume(desk);
    bus.run(ms(10));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=5)]);
}

/// The audit found it: the epoch's open notices came before the subscription, so none of them named the topic.
#[test]
fn an_epoch_that_was_taken_for_dead_and_comes_back_pays_what_a_dropped_topic_was_owed() {
    let (mut bus, old, _) = Bus::pair();
    let desk = bus.start_subscriber("b");
    bus.publish(old, "a", 2);
    bus.publish(old, "b", 1);
    bus.run(ms(500));
    bus.net.cut(old);
    let new = bus.start_publisher("feed");
    bus.publish(new, "b", 1);
    bus.run(ms(1000));
    let id = bus.subscribe(desk, "a", NOW);
    bus.run(ms(100));
    bus.publish(old, "a", 3);
    bus.run(ms(500));
    bus.unsubscribe(desk, id);
    bus.run(ms(500));
    bus.net.heal();
    bus.run(ms(1000));
    assert!(bus.story(desk).contains(&NameConflict(old)));
    assert_eq!(bus.account(desk, old, "a"), [Got(old, 3..=5)]);
}
