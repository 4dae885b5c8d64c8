//! The second promise at the end of a subscription: delivery stops at the call, and what was still owed is named.

use lineside_proto::wire::Body;
use lineside_proto::{Purpose, SubscriptionId};

use crate::harness::Told::{self, *};
use crate::harness::{Bus, Fate, NOW, Node, ms};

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
fn a_topic_that_is_dropped_while_behind_gets_one_open_notice_and_no_more_messages() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.net.heal();
    bus.keep_publishing(feed, "a", 100, ms(5));
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), DroppedAt(feed, 3)]);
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
fn a_dropped_topic_gets_no_second_notice_when_its_messages_expire() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.run(ms(12_000));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), DroppedAt(feed, 3)]);
    assert_eq!(bus.net.groups_of(desk).len(), 1);
}

#[test]
fn a_dropped_topic_gets_no_second_notice_when_its_publisher_dies() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.crash(feed);
    bus.net.heal();
    let new = bus.start_publisher("feed");
    bus.publish(new, "a", 2);
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), DroppedAt(feed, 3)]);
    assert_eq!(bus.account(desk, new, "a"), []);
}

#[test]
fn a_message_that_is_newer_than_the_drop_is_not_delivered_though_the_publisher_cannot_be_asked() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.net.heal();
    bus.net.lose(move |it| it.from == desk);
    bus.publish(feed, "a", 1);
    bus.run(ms(100));
    bus.close(feed);
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), DroppedAt(feed, 3)]);
}

#[test]
fn nothing_is_named_beyond_a_message_that_is_newer_than_the_drop() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    for is_lost in [false, true, false] {
        bus.net.heal();
        bus.net.lose(move |it| it.from == desk || (is_lost && it.purpose != Purpose::Control));
        bus.publish(feed, "a", 1);
        bus.run(ms(100));
    }
    bus.crash(feed);
    bus.net.heal();
    bus.start_publisher("feed");
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), DroppedAt(feed, 3)]);
}

#[test]
fn an_epoch_that_is_found_only_after_the_drop_names_what_it_owed() {
    let (mut bus, old, desk, id) = following();
    bus.crash(old);
    let new = bus.start_publisher("feed");
    drop_during_a_cut(&mut bus, new, desk, id);
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, old, "a"), [Got(old, 1..=2), DroppedAt(old, 3)]);
    assert_eq!(bus.account(desk, new, "a"), [DroppedAt(new, 1)]);
}

#[test]
fn a_topic_that_is_dropped_while_behind_and_taken_up_again_resumes_at_the_new_call() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.subscribe(desk, "a", NOW);
    bus.publish(feed, "a", 1);
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), DroppedAt(feed, 3), Got(feed, 8..=8)]);
}

#[test]
fn a_topic_that_is_taken_up_again_after_its_open_notice_has_another() {
    for is_replaced in [false, true] {
        let (mut bus, feed, desk, id) = following();
        bus.net.cut(desk);
        bus.run(ms(11_000));
        bus.unsubscribe(desk, id);
        bus.run(ms(500));
        bus.subscribe(desk, "a", NOW);
        bus.publish(feed, "a", 3);
        bus.run(ms(500));
        bus.crash(feed);
        if is_replaced {
            bus.start_publisher("feed");
            bus.net.heal();
        }
        bus.run(ms(if is_replaced { 1000 } else { 10_500 }));
        assert_eq!(
            bus.account(desk, feed, "a"),
            [Got(feed, 1..=2), GoneFrom(feed, 3), DroppedAt(feed, 3), GoneFrom(feed, 3)]
        );
    }
}

#[test]
fn an_unknown_topic_first_taken_up_after_the_notice_for_unnamed_topics_has_its_own_notice() {
    for (is_cut, is_replaced) in [(true, true), (true, false), (false, true)] {
        let (mut bus, feed, desk, _) = following();
        bus.subscribe(desk, "weather.>", NOW);
        bus.start_publisher("other");
        bus.run(ms(500));
        bus.net.lose(move |it| it.to == desk && (is_cut || it.from == feed));
        bus.run(ms(11_000));
        assert_eq!(bus.account(desk, feed, ">"), [GoneFrom(feed, 1)]);
        bus.subscribe(desk, "alarm", NOW);
        bus.publish(feed, "alarm", 3);
        bus.run(ms(500));
        bus.crash(feed);
        is_replaced.then(|| bus.start_publisher("feed"));
        bus.net.heal();
        bus.run(ms(if is_replaced { 1000 } else { 10_500 }));
        assert_eq!(bus.account(desk, feed, ">"), [GoneFrom(feed, 1), GoneFrom(feed, 1)], "{is_cut} {is_replaced}");
    }
}

/// Publishers on so many hosts are on the desk's side of the cut.
fn subscribe_in_a_long_cut_beside(hosts: u8) {
    let (mut bus, feed, desk, _) = following();
    bus.subscribe(desk, "weather.>", NOW);
    for host in 2..2 + hosts {
        bus.net.host = host;
        bus.start_publisher(&format!("near-{host}"));
    }
    bus.run(ms(500));
    bus.net.cut(feed);
    bus.run(ms(11_000));
    bus.subscribe(desk, "alarm", NOW);
    bus.publish(feed, "alarm", 3);
    bus.run(ms(500));
    bus.crash(feed);
    bus.net.heal();
    bus.run(ms(10_500));
    assert_eq!(bus.account(desk, feed, ">"), [GoneFrom(feed, 1), GoneFrom(feed, 1)], "it has no notice of its own");
}

#[test]
fn a_subscription_made_in_a_long_cut_has_its_own_notice_though_one_other_host_is_heard() {
    subscribe_in_a_long_cut_beside(1);
}

#[test]
fn a_subscription_made_in_a_long_cut_has_one_notice_whatever_a_witness_says_later() {
    for lives_on in [true, false] {
        let (mut bus, feed, desk, _) = following();
        bus.subscribe(desk, "weather.>", NOW);
        let [_, _, far] = [2, 3, 4].map(|host| {
            bus.net.host = host;
            bus.start_publisher(&format!("other-{host}"))
        });
        bus.run(ms(500));
        bus.net.lose(move |it| [feed, far].contains(&it.from) != [feed, far].contains(&it.to));
        bus.run(ms(5000));
        (!lives_on).then(|| bus.crash(feed));
        bus.run(ms(6000));
        bus.subscribe(desk, "alarm", NOW);
        lives_on.then(|| bus.publish(feed, "alarm", 3));
        bus.run(ms(500));
        bus.crash(feed);
        bus.net.heal();
        bus.run(ms(10_500));
        assert_eq!(bus.account(desk, feed, ">"), [GoneFrom(feed, 1), GoneFrom(feed, 1)]);
    }
}

#[test]
fn a_subscription_made_in_a_long_cut_has_its_own_notice_though_two_other_hosts_are_heard() {
    subscribe_in_a_long_cut_beside(2);
}

#[test]
fn a_dead_feed_is_named_to_each_new_subscription_and_greys_none_until_it_has_a_successor() {
    let (mut bus, feed, desk, _) = following();
    bus.subscribe(desk, "weather.>", NOW);
    bus.start_publisher("other");
    bus.crash(feed);
    bus.run(ms(11_000));
    let signs = bus.screen(desk).signs.len();
    for (notices, topics) in (2..).zip([&["b"][..], &["c", "d", "e.>"], &["f"]]) {
        topics.iter().for_each(|topic| _ = bus.subscribe(desk, topic, NOW));
        bus.run(ms(1));
        assert_eq!(bus.account(desk, feed, ">").len(), notices, "one notice serves those that are made together");
        bus.run(ms(11_000));
    }
    assert_eq!(bus.screen(desk).signs.len(), signs);
    bus.start_publisher("feed");
    bus.run(ms(1000));
    bus.subscribe(desk, "g", NOW);
    bus.run(ms(11_000));
    assert_eq!(bus.account(desk, feed, ">"), vec![GoneFrom(feed, 1); 4]);
}

#[test]
fn each_dropped_topic_of_one_stream_has_its_own_notice_and_the_kept_one_goes_on() {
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
    assert_eq!(
        bus.account(desk, feed, "route"),
        [DroppedAt(feed, 1), DroppedAt(feed, 1), Got(feed, 3..=3), Got(feed, 6..=6), Got(feed, 9..=9)]
    );
}

#[test]
fn old_messages_that_the_application_has_yet_to_take_are_named_in_their_place() {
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
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), DroppedAt(feed, 3)]);
}

/// The epoch's open notices came before the subscription, so none of them named the topic.
#[test]
fn an_epoch_that_was_taken_for_dead_and_comes_back_names_what_a_dropped_topic_was_owed() {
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
    assert_eq!(bus.account(desk, old, "a"), [DroppedAt(old, 3)]);
}

#[test]
fn a_topic_dropped_by_a_desk_that_then_stops_for_a_window_has_all_that_it_was_owed_named() {
    let (mut bus, feed, _) = Bus::pair();
    let (busy, desk) = (bus.start_publisher("busy"), bus.start_subscriber("busy"));
    let id = bus.subscribe(desk, "a", NOW);
    // It fills the socket of the stopped desk.
    bus.keep_publishing(busy, "busy", 100, ms(5));
    bus.publish(feed, "a", 2);
    bus.run(ms(500));
    bus.net.lose(move |it| it.from == feed && it.to == desk && it.purpose != Purpose::Control);
    bus.publish(feed, "a", 3);
    bus.run(ms(300));
    bus.unsubscribe(desk, id);
    bus.pause(desk);
    bus.run(ms(10));
    bus.publish(feed, "b", 1);
    bus.run(ms(11_000));
    bus.net.heal();
    bus.resume(desk);
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), DroppedAt(feed, 3)]);
}

#[test]
fn a_subscription_that_begins_and_ends_within_a_long_cut_has_all_that_it_was_owed_named() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("nothing");
    bus.run(ms(500));
    bus.net.cut(desk);
    let id = bus.subscribe(desk, "a", NOW);
    bus.keep_publishing(feed, "a", 100, ms(100));
    bus.run(ms(5250));
    bus.unsubscribe(desk, id);
    bus.run(ms(20_000));
    bus.net.heal();
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, feed, "a"), [DroppedAt(feed, 1)]);
}

#[test]
fn dropping_many_topics_of_a_stream_does_not_hold_up_the_one_that_is_kept() {
    let (mut bus, feed, _) = Bus::pair();
    let names = Vec::from_iter((0..1000).map(|train| format!("train.{train}")));
    bus.declare(feed, "trains", &Vec::from_iter(names.iter().map(String::as_str)));
    bus.net.filter(|_, _| Fate::Late(ms(10)));
    let desk = bus.start_subscriber("train.7");
    let id = bus.subscribe(desk, "train.*", NOW);
    bus.run(ms(1000));
    bus.keep_publishing(feed, "train.7", 100, ms(10));
    bus.pause(desk);
    bus.run(ms(300));
    bus.resume(desk);
    bus.unsubscribe(desk, id);
    bus.run(ms(30_000));
    bus.stop_publishing();
    bus.run(ms(1000));
    let mut found = (bus.account(desk, feed, "trains"), bus.worst_latency(desk));
    assert_eq!(found.0.drain(..999).filter(|it| *it == DroppedAt(feed, 1)).count(), 999);
    assert!(matches!(found.0[..], [Got(..)]) && found.1 < ms(1000), "{found:?}");
}

#[test]
fn a_dropped_topic_whose_name_comes_a_window_late_is_named() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("a");
    let (id, other) = (bus.subscribe(desk, "alarm.>", NOW), bus.subscribe(desk, "b", NOW));
    bus.run(ms(250));
    bus.net.cut(desk);
    bus.publish(feed, "alarm.fire", 1);
    bus.run(ms(1000));
    bus.unsubscribe(desk, id);
    bus.run(ms(11_000));
    bus.unsubscribe(desk, other);
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "alarm.fire"), [DroppedAt(feed, 1)]);
}

#[test]
fn a_rewind_is_named_when_its_topic_is_dropped_at_once() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("nothing");
    bus.publish(feed, "a", 5);
    bus.run(ms(1000));
    bus.net.cut(desk);
    let id = bus.subscribe(desk, "a", ms(3000));
    bus.run(ms(100));
    bus.unsubscribe(desk, id);
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [DroppedAt(feed, 1)]);
}

#[test]
fn dropping_topics_of_a_stream_one_by_one_does_not_hold_up_the_one_that_is_kept() {
    let (mut bus, feed, _) = Bus::pair();
    let names = Vec::from_iter((0..1000).map(|train| format!("train.{train}")));
    bus.declare(feed, "trains", &Vec::from_iter(names.iter().map(String::as_str)));
    bus.net.filter(|_, _| Fate::Late(ms(10)));
    let desk = bus.start_subscriber("train.7");
    let ids = Vec::from_iter(names.iter().map(|name| bus.subscribe(desk, name, NOW)));
    bus.run(ms(1000));
    bus.keep_publishing(feed, "train.7", 100, ms(10));
    bus.pause(desk);
    bus.run(ms(300));
    for id in ids {
        bus.unsubscribe(desk, id);
        bus.run(ms(1) / 100);
    }
    bus.resume(desk);
    bus.run(ms(30_000));
    bus.stop_publishing();
    bus.run(ms(1000));
    let notices = vec![DroppedAt(feed, 1); 999];
    assert_eq!(bus.account(desk, feed, "trains"), [notices, vec![Got(feed, bus.published(feed, "trains"))]].concat());
    assert!(bus.worst_latency(desk) < ms(400), "{:?}", bus.worst_latency(desk));
}

#[test]
fn a_dropped_topic_whose_name_comes_late_is_named_however_many_have_been_dropped_since() {
    let (mut bus, feed, desk, _) = following();
    let id = bus.subscribe(desk, "alarm.>", NOW);
    bus.net.cut(desk);
    bus.publish(feed, "alarm.fire", 1);
    bus.run(ms(1000));
    bus.unsubscribe(desk, id);
    for train in 0..3000 {
        let id = bus.subscribe(desk, &format!("train.{train}"), ms(1000));
        bus.run(ms(10));
        bus.unsubscribe(desk, id);
    }
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "alarm.fire"), [DroppedAt(feed, 1)]);
}

#[test]
fn a_dropped_topic_that_cannot_be_fetched_gets_no_more_notices() {
    let (mut bus, feed, desk, id) = following();
    drop_during_a_cut(&mut bus, feed, desk, id);
    bus.net.heal();
    bus.net.lose(move |it| it.from == desk);
    bus.run(ms(500));
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.net.lose(|it| it.purpose != Purpose::Control);
    bus.run(ms(20_000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), DroppedAt(feed, 3)]);
}

#[test]
fn a_dead_epoch_is_named_for_a_pattern_that_was_dropped_while_its_old_heartbeats_waited_in_the_socket() {
    let (mut bus, old, _) = Bus::pair();
    let desk = bus.start_subscriber("a");
    let id = bus.subscribe(desk, "alarm.>", NOW);
    bus.run(ms(500));
    bus.pause(desk);
    bus.run(ms(200));
    bus.net.cut(desk);
    bus.publish(old, "alarm.fire", 1);
    bus.run(ms(1000));
    bus.unsubscribe(desk, id);
    bus.crash(old);
    bus.start_publisher("feed");
    bus.run(ms(1000));
    bus.net.heal();
    bus.resume(desk);
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, old, ">"), [GoneFrom(old, 1)]);
}

#[test]
fn what_is_held_of_a_dropped_topic_is_let_go_though_its_publisher_has_died() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("other"));
    let id = bus.subscribe(desk, "a", NOW);
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(500));
    for round in 0..3 {
        bus.net.cut(desk);
        bus.publish(feed, "a", 1);
        bus.run(ms(150));
        bus.net.heal();
        bus.net.lose(move |it| it.from == desk);
        bus.publish(feed, "a", 1);
        bus.run(ms(200));
        if round == 0 {
            bus.unsubscribe(desk, id);
        }
    }
    bus.crash(feed);
    bus.run(ms(12_000));
    assert_eq!(bus.subscriber(desk).0.counters().held_bytes, 0);
}

#[test]
fn a_dropped_topics_notice_covers_what_a_paused_publisher_had_yet_to_send() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("other"));
    let id = bus.subscribe(desk, "a", NOW);
    bus.publish(feed, "a", 1);
    bus.run(ms(500));
    bus.publish(feed, "a", 20_000);
    bus.run(ms(1));
    bus.pause(feed);
    bus.run(ms(1000));
    bus.unsubscribe(desk, id);
    bus.run(ms(12_000));
    bus.resume(feed);
    bus.run(ms(1000));
    let account = bus.account(desk, feed, "a");
    let is_named = |got: &std::ops::RangeInclusive<u64>, first| *got == (1..=first - 1) && first <= 20_001;
    assert!(matches!(&account[..], [Got(_, got), DroppedAt(_, first)] if is_named(got, *first)), "{account:?}");
}

#[test]
fn a_topic_that_is_dropped_and_taken_up_again_in_a_cut_leaves_out_the_time_between() {
    let mut bus = Bus::new();
    let (desk, feed) = (bus.start_subscriber("other"), bus.start_publisher("feed"));
    let id = bus.subscribe(desk, "a", NOW);
    bus.publish(feed, "a", 1);
    bus.run(ms(500));
    bus.net.cut(desk);
    let publish = |bus: &mut Bus| {
        bus.run(ms(500));
        bus.publish(feed, "a", 1);
        bus.run(ms(500));
    };
    publish(&mut bus);
    bus.unsubscribe(desk, id);
    publish(&mut bus);
    bus.subscribe(desk, "a", NOW);
    publish(&mut bus);
    bus.net.heal();
    bus.run(ms(1000));
    let account = bus.account(desk, feed, "a");
    assert_ne!(account, [Got(feed, 1..=4)], "the time between was delivered too");
    assert_eq!(account, [Got(feed, 1..=1), DroppedAt(feed, 2), Got(feed, 4..=4)]);
}

/// What its two dropped subscriptions are told. If the name comes after both have ended, one notice serves.
fn notices_of_three_times(feed: Node, is_name_known: bool) -> Vec<Told> {
    vec![DroppedAt(feed, 1); if is_name_known { 2 } else { 1 }]
}

/// A desk subscribes to "a" three times in a cut. One message is published in each subscription, and one between each two.
fn subscribe_three_times_in_a_cut(is_name_known: bool) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    let (desk, feed) = (bus.start_subscriber("other"), bus.start_publisher("feed"));
    bus.declare(feed, "other", &["other"]);
    if is_name_known {
        bus.declare(feed, "a", &["a"]);
    }
    bus.run(ms(500));
    bus.net.cut(desk);
    let mut subscription = None;
    for _ in 0..5 {
        match subscription.take() {
            Some(id) => bus.unsubscribe(desk, id),
            None => subscription = Some(bus.subscribe(desk, "a", NOW)),
        }
        bus.run(ms(400));
        bus.publish(feed, "a", 1);
        bus.run(ms(400));
    }
    (bus, feed, desk)
}

#[test]
fn each_break_between_subscriptions_is_left_out_even_if_the_topics_name_comes_afterwards() {
    for is_name_known in [true, false] {
        let (mut bus, feed, desk) = subscribe_three_times_in_a_cut(is_name_known);
        bus.net.heal();
        bus.run(ms(1000));
        assert_eq!(
            bus.account(desk, feed, "a"),
            [notices_of_three_times(feed, is_name_known), vec![Got(feed, 5..=5)]].concat()
        );
    }
}

#[test]
fn a_rewind_before_the_cut_ends_brings_the_breaks_that_it_reaches() {
    for is_name_known in [true, false] {
        let (mut bus, feed, desk) = subscribe_three_times_in_a_cut(is_name_known);
        bus.subscribe(desk, "a", ms(1500));
        bus.net.heal();
        bus.run(ms(1000));
        assert_eq!(
            bus.account(desk, feed, "a"),
            [notices_of_three_times(feed, is_name_known), vec![Got(feed, 4..=5)]].concat()
        );
    }
}

#[test]
fn a_rewind_after_the_cut_names_the_breaks_that_were_left_out() {
    let (mut bus, feed, desk) = subscribe_three_times_in_a_cut(true);
    bus.net.heal();
    bus.run(ms(1000));
    bus.subscribe(desk, "a", ms(9000));
    bus.run(ms(250));
    assert_eq!(bus.account(desk, feed, "a")[3..], [Overtaken(feed, 1..=4)]);
}

#[test]
fn a_rewind_brings_what_the_notice_for_a_dropped_topic_named() {
    let (mut bus, feed, desk, id) = following();
    bus.set_away(desk, true);
    bus.publish(feed, "a", 3);
    bus.run(ms(1000));
    bus.unsubscribe(desk, id);
    bus.subscribe(desk, "a", ms(5000));
    bus.set_away(desk, false);
    bus.run(ms(500));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), DroppedAt(feed, 3), Got(feed, 3..=5)]);
}

#[test]
fn a_publisher_that_was_replaced_before_a_subscription_brings_it_no_notice_at_its_end() {
    let (mut bus, old, desk, id) = following();
    bus.unsubscribe(desk, id);
    bus.crash(old);
    let new = bus.start_publisher("feed");
    bus.declare(new, "a", &["a"]);
    bus.run(ms(1000));
    let id = bus.subscribe(desk, "a", NOW);
    bus.run(ms(1000));
    bus.unsubscribe(desk, id);
    bus.run(ms(1000));
    assert_eq!((bus.account(desk, old, "a"), bus.account(desk, new, "a")), (vec![Got(old, 1..=2)], vec![]));
}

#[test]
fn a_subscription_that_is_replaced_with_no_break_loses_nothing_of_a_topic_whose_name_comes_later() {
    let (mut bus, feed, desk, _) = following();
    let id = bus.subscribe(desk, "alarm.>", NOW);
    bus.net.cut(desk);
    bus.publish(feed, "alarm.fire", 2);
    bus.run(ms(1000));
    bus.subscribe(desk, "alarm.fire", NOW);
    bus.unsubscribe(desk, id);
    bus.publish(feed, "alarm.fire", 1);
    bus.net.heal();
    bus.run(ms(1000));
    bus.assert_got_all(desk, feed, "alarm.fire");
}
