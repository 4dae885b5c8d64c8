//! Where in each stream a subscription begins.

use std::time::Duration;

use lineside_proto::Purpose;
use lineside_proto::wire::Body;

use crate::harness::Told::{self, *};
use crate::harness::{Bus, Datagram, Fate, NOW, Node, ms};

#[test]
fn a_subscription_begins_at_its_call_however_late_it_finds_the_publisher() {
    let (mut bus, feed, _) = Bus::pair();
    bus.publish(feed, "a", 4);
    bus.run(ms(20));
    let desk = bus.start_subscriber("a");
    bus.net.cut(desk);
    bus.publish(feed, "a", 2);
    bus.run(ms(8000));
    bus.net.heal();
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 5..=6)]);
}

#[test]
fn a_subscription_begins_at_its_call_however_long_the_answers_wait_in_its_socket() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(1005));
    let desk = bus.start_subscriber("a");
    for _ in 0..5 {
        bus.run(NOW);
        bus.pause(desk);
        bus.run(ms(60));
        bus.net.lose(|it| it.is_multicast);
        bus.run(ms(200));
        bus.net.heal();
        bus.resume(desk);
    }
    bus.stop_publishing();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 101..=230)]);
}

#[test]
fn a_subscription_older_than_the_window_gets_a_notice_that_covers_all_it_was_owed() {
    let (mut bus, feed, _) = Bus::pair();
    bus.keep_publishing(feed, "a", 1000, ms(1));
    bus.run(ms(5000));
    let desk = bus.start_subscriber("a");
    bus.net.cut(desk);
    bus.run(ms(15_000));
    bus.stop_publishing();
    bus.net.heal();
    bus.run(ms(3000));
    let account = bus.account(desk, feed, "a");
    let [Expired(_, lost), Got(_, got)] = &account[..] else { panic!("{account:?}") };
    assert!((4000..=5001).contains(lost.start()) && *got == (lost.end() + 1..=20_000), "{account:?}");
}

#[test]
fn clocks_that_drift_never_make_a_subscription_begin_late() {
    for parts_per_million in [-400, 400] {
        let (mut bus, feed, desk) = Bus::pair();
        bus.set_drift(feed, parts_per_million);
        let late = bus.start_subscriber("b");
        bus.run(ms(600_000));
        bus.net.cut(late);
        bus.run(ms(5000));
        bus.subscribe(late, "a", NOW);
        bus.publish(feed, "a", 1);
        bus.run(ms(5000));
        bus.net.heal();
        bus.run(ms(250));
        bus.assert_got_all(late, feed, "a");
        bus.assert_got_all(desk, feed, "a");
    }
}

#[test]
fn a_publisher_whose_clock_stood_still_does_not_make_later_subscriptions_begin_late() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("b");
    bus.run(ms(250));
    bus.pause(feed);
    bus.set_drift(feed, -999_999);
    bus.run(ms(30_000));
    bus.set_drift(feed, 0);
    bus.resume(feed);
    bus.run(ms(250));
    bus.subscribe(desk, "a", NOW);
    bus.publish(feed, "a", 1);
    bus.run(ms(250));
    bus.assert_got_all(desk, feed, "a");
}

/// The desk learns of it only from the answer to its next hello, which may be a second away.
#[test]
fn a_subscription_just_after_a_publishers_clock_stood_still_skips_nothing_in_silence() {
    for first in ["elsewhere", "route.set"] {
        for (frozen_at, frozen_ms, thawed_ms) in [(2000, 100, 0), (2000, 1500, 0), (2500, 300, 20), (2500, 300, 100)] {
            let mut bus = Bus::new();
            let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(first));
            bus.declare(feed, "route", &["route.set", "route.clear"]);
            bus.declare(feed, "elsewhere", &["elsewhere"]);
            bus.run(ms(frozen_at));
            bus.pause(feed);
            bus.set_drift(feed, -999_999);
            bus.run(ms(frozen_ms));
            bus.set_drift(feed, 0);
            bus.resume(feed);
            bus.run(ms(thawed_ms));
            bus.subscribe(desk, "route.clear", NOW);
            for _ in 0..200 {
                bus.publish(feed, "route.clear", 1);
                bus.run(ms(10));
            }
            let account = bus.account(desk, feed, "route");
            let told = account.iter().flat_map(|told| match told {
                Got(_, range) | Overtaken(_, range) => range.clone(),
                _ => panic!("{account:?}"),
            });
            let mut told = Vec::from_iter(told);
            told.sort_unstable();
            assert!(told.into_iter().eq(1..=200), "beside {first}, after {frozen_ms} ms: {account:?}");
        }
    }
}

#[test]
fn a_publisher_whose_clock_stood_still_leaves_no_silent_gap_if_it_closes_before_answering_again() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("route.set"));
    bus.declare(feed, "route", &["route.set", "route.clear"]);
    bus.run(ms(2500));
    bus.pause(feed);
    bus.set_drift(feed, -999_999);
    bus.run(ms(100));
    bus.set_drift(feed, 0);
    bus.resume(feed);
    bus.subscribe(desk, "route.clear", NOW);
    bus.run(ms(10));
    bus.publish(feed, "route.clear", 2);
    bus.close(feed);
    bus.run(ms(15_000));
    assert!(!bus.account(desk, feed, "route").is_empty(), "it closes with a silent gap: {:?}", bus.story(desk));
}

#[test]
fn a_publisher_whose_clock_stood_still_leaves_no_silent_gap_if_it_never_answers_again() {
    for end in [Bus::close, Bus::crash] {
        let mut bus = Bus::new();
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("route.set"));
        bus.declare(feed, "route", &["route.set", "route.clear"]);
        bus.run(ms(2500));
        bus.pause(feed);
        bus.set_drift(feed, -999_999);
        bus.run(ms(100));
        bus.set_drift(feed, 0);
        bus.resume(feed);
        bus.net.lose(move |it| it.from == desk);
        bus.subscribe(desk, "route.clear", NOW);
        bus.run(ms(10));
        bus.publish(feed, "route.clear", 2);
        bus.run(ms(60));
        end(&mut bus, feed);
        bus.run(ms(15_000));
        assert_eq!(bus.settled(desk, feed, "route"), 1..=2);
    }
}

/// A desk subscribes to "b", which has had messages for a while, and the publisher crashes. From `queued_from` after the
/// call, all that it sends takes 300 ms longer. No welcome comes after the call, so none can show that its clock ran on.
fn assert_a_queue_is_not_taken_for_a_freeze(stream_of_b: &str, queued_from: Duration) {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    bus.declare(feed, "a", &["a"]);
    bus.declare(feed, stream_of_b, &["b"]);
    let publish_for = |bus: &mut Bus, time: Duration| {
        for _ in 0..time.as_millis() / 10 {
            bus.publish(feed, "b", 1);
            bus.run(ms(10));
        }
    };
    publish_for(&mut bus, ms(2510));
    bus.net.lose(|it| matches!(it.body(), Body::Welcome(_)));
    bus.net.filter(|it, _| if matches!(it.body(), Body::Heartbeat(_)) { Fate::Late(ms(300)) } else { Fate::Arrives });
    bus.subscribe(desk, "b", NOW);
    publish_for(&mut bus, queued_from);
    bus.net.filter(move |it, _| if it.from == feed { Fate::Late(ms(300)) } else { Fate::Arrives });
    publish_for(&mut bus, ms(2000) - queued_from);
    bus.crash(feed);
    bus.run(ms(15_000));
    let account = bus.account(desk, feed, stream_of_b);
    assert!(matches!(&account[0], Got(_, range) if *range.start() == 252), "{account:?}");
    assert!(!account.iter().any(|it| matches!(it, Overtaken(..))), "{account:?}");
}

#[test]
fn a_start_that_the_publisher_named_stands_though_it_then_dies_behind_a_queue() {
    assert_a_queue_is_not_taken_for_a_freeze("b", ms(0));
}

#[test]
fn a_start_that_timely_packets_followed_stands_though_the_publisher_then_dies_behind_a_queue() {
    assert_a_queue_is_not_taken_for_a_freeze("a", ms(100));
}

/// The desk's machine stands still for five seconds with its clock, just after subscribing to "new".
/// Returns the publisher that it knew, the desk, and the publisher of "new".
fn freeze(meanwhile: impl FnOnce(&mut Bus, Node) -> Node) -> (Bus, [Node; 3]) {
    freeze_after(|bus, _| bus.run(ms(500)), meanwhile)
}

/// The same, but the publisher that it knew has been unheard since before, so that nothing hints at the freeze.
fn freeze_unseen() -> (Bus, [Node; 3]) {
    let before = |bus: &mut Bus, feed| {
        bus.run(ms(200));
        bus.net.cut(feed);
        bus.run(ms(300));
    };
    let (mut bus, nodes) = freeze_after(before, |bus, _| bus.start_publisher("another"));
    bus.net.cut(nodes[0]);
    (bus, nodes)
}

fn freeze_after(
    before: impl FnOnce(&mut Bus, Node),
    meanwhile: impl FnOnce(&mut Bus, Node) -> Node,
) -> (Bus, [Node; 3]) {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("new");
    before(&mut bus, feed);
    bus.net.cut(desk);
    bus.pause(desk);
    bus.set_drift(desk, -999_999);
    bus.run(ms(100));
    let publisher = meanwhile(&mut bus, feed);
    bus.publish(publisher, "new", 2);
    bus.run(ms(5000));
    bus.set_drift(desk, 0);
    bus.resume(desk);
    bus.net.heal();
    bus.publish(publisher, "new", 1);
    (bus, [feed, desk, publisher])
}

fn assert_misses_nothing((mut bus, [_, desk, publisher]): (Bus, [Node; 3])) {
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, publisher, "new"), [Got(publisher, 1..=3)], "it was joined late");
}

#[test]
fn a_desk_whose_clock_stood_still_misses_nothing_of_a_stream_that_began_meanwhile() {
    assert_misses_nothing(freeze(|_, feed| feed));
}

/// A digest shows the hole before the desk has had any cause for a hello. The harness checks each age.
#[test]
fn a_desk_whose_clock_stood_still_gives_true_ages_to_what_it_fetches_from_a_long_list() {
    let before = |bus: &mut Bus, feed| {
        (0..5000).for_each(|n| bus.declare(feed, &format!("t.{n}"), &[&format!("t.{n}")]));
        bus.run(ms(500));
    };
    assert_misses_nothing(freeze_after(before, |_, feed| feed));
}

#[test]
fn a_desk_whose_clock_stood_still_misses_nothing_of_a_publisher_that_began_meanwhile() {
    assert_misses_nothing(freeze(|bus, _| bus.start_publisher("another")));
}

#[test]
fn a_desk_whose_clock_stood_still_misses_nothing_if_no_older_publisher_is_left_to_show_it() {
    assert_misses_nothing(freeze(|bus, feed| {
        bus.crash(feed);
        bus.start_publisher("another")
    }));
}

#[test]
fn a_desk_whose_clock_stood_still_misses_nothing_if_an_older_publisher_shows_the_freeze_late() {
    let (mut bus, nodes) = freeze(|bus, _| bus.start_publisher("another"));
    bus.net.cut(nodes[0]);
    bus.run(ms(400));
    bus.net.heal();
    assert_misses_nothing((bus, nodes));
}

/// The desk gets the same datagrams as if the publisher had been older than the subscription, and cut off.
#[test]
fn a_desk_frozen_with_its_clock_while_it_heard_nobody_joins_a_new_publisher_as_of_the_thaw() {
    let (mut bus, [_, desk, publisher]) = freeze_unseen();
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, publisher, "new"), [Got(publisher, 3..=3)]);
}

#[test]
fn a_publisher_that_is_found_late_beside_another_is_not_taken_for_a_freeze() {
    let (mut bus, _, desk) = Bus::pair();
    let late = bus.start_publisher("late");
    bus.net.cut(late);
    bus.publish(late, "b", 2);
    bus.run(ms(1000));
    let second = bus.start_subscriber("b");
    bus.run(ms(1000));
    bus.publish(late, "b", 1);
    bus.net.heal();
    bus.run(ms(200));
    assert_eq!([desk, second].map(|it| bus.account(it, late, "b")), [[Got(late, 1..=3)], [Got(late, 3..=3)]]);
}

#[test]
fn what_was_skipped_before_an_older_publisher_showed_the_freeze_is_named() {
    let (mut bus, [_, desk, publisher]) = freeze_unseen();
    bus.run(ms(400));
    bus.net.heal();
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, publisher, "new"), [Got(publisher, 3..=3), Overtaken(publisher, 1..=2)]);
}

#[test]
fn what_was_skipped_of_a_publisher_that_closed_before_an_older_one_showed_the_freeze_is_named() {
    let (mut bus, [feed, desk, publisher]) = freeze(|bus, _| bus.start_publisher("another"));
    bus.net.cut(feed);
    bus.run(ms(400));
    bus.close(publisher);
    bus.run(ms(400));
    bus.net.heal();
    bus.run(ms(15_000));
    assert_ne!(bus.account(desk, publisher, "new"), [Got(publisher, 3..=3)], "it closes with a silent gap");
}

#[test]
fn what_was_skipped_of_a_closed_publisher_is_named_though_nothing_had_hinted_at_the_freeze() {
    let (mut bus, [_, desk, publisher]) = freeze_unseen();
    bus.run(ms(400));
    bus.close(publisher);
    bus.run(ms(400));
    bus.expect_late_notices(desk);
    bus.net.heal();
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, publisher, "new"), [Got(publisher, 3..=3), Overtaken(publisher, 1..=2)]);
}

#[test]
fn a_rewind_reaches_back_as_far_as_asked_and_names_what_has_left_the_window() {
    let (mut bus, feed, _) = Bus::pair();
    bus.keep_publishing(feed, "a", 100, ms(1000));
    bus.run(ms(20_500));
    bus.stop_publishing();
    let (near, far) = (bus.start_subscriber("b"), bus.start_subscriber("b"));
    bus.subscribe(near, "a", ms(3000));
    bus.subscribe(far, "a", Duration::MAX);
    bus.run(ms(250));
    assert_eq!(bus.story(near), [NewEpoch(feed), Got(feed, 18..=20)]);
    assert_eq!(bus.story(far), [NewEpoch(feed), Expired(feed, 1..=10), Got(feed, 11..=20)]);
}

#[test]
fn a_rewind_never_repeats_a_message() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("b");
    for _ in 0..3 {
        let id = bus.subscribe(desk, "a", ms(5000));
        bus.publish(feed, "a", 2);
        bus.run(ms(250));
        bus.unsubscribe(desk, id);
        bus.publish(feed, "a", 1);
    }
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=8)]);
}

#[test]
fn subscribing_faster_than_the_round_trip_starves_no_subscription() {
    let (mut bus, feed, _) = Bus::pair();
    bus.declare(feed, "restless", &["restless"]);
    bus.net.filter(|_, _| Fate::Late(ms(20)));
    let desk = bus.start_subscriber("a");
    bus.publish(feed, "a", 1);
    for _ in 0..100 {
        let id = bus.subscribe(desk, "restless", NOW);
        bus.run(ms(10));
        bus.unsubscribe(desk, id);
    }
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn the_answer_for_an_ended_subscription_is_not_used_for_the_next() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("b");
    bus.publish(feed, "a", 3);
    bus.run(ms(250));
    bus.net.filter(|_, _| Fate::Late(ms(20)));
    let id = bus.subscribe(desk, "a", NOW);
    bus.run(ms(30));
    bus.unsubscribe(desk, id);
    bus.subscribe(desk, "a", ms(1000));
    bus.run(ms(500));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_rewind_is_honoured_though_an_answer_without_it_is_on_its_way() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("b");
    bus.publish(feed, "a", 3);
    bus.run(ms(250));
    bus.net.filter(|_, _| Fate::Late(ms(1)));
    bus.subscribe(desk, "a", NOW);
    bus.run(ms(1));
    bus.subscribe(desk, "*", ms(1000));
    bus.run(ms(250));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_topic_added_to_an_old_stream_brings_no_notice_for_the_time_before_it() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("route.clear");
    bus.declare(feed, "route", &["route.set"]);
    bus.publish(feed, "route.set", 3);
    bus.run(ms(15_000));
    bus.declare(feed, "route", &["route.clear"]);
    bus.publish(feed, "route.clear", 1);
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 4..=4)]);
}

#[test]
fn a_topic_whose_name_comes_late_is_not_skipped_by_a_later_subscription_to_its_stream() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("route.clear");
    bus.declare(feed, "route", &["route.set"]);
    bus.run(ms(250));
    bus.net.lose(|datagram| datagram.is_multicast);
    bus.declare(feed, "route", &["route.clear"]);
    bus.publish(feed, "route.clear", 1);
    bus.run(ms(50));
    bus.subscribe(desk, "route.set", NOW);
    bus.run(ms(50));
    bus.net.heal();
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=1)]);
}

#[test]
fn a_stream_that_gains_topics_faster_than_the_round_trip_can_still_be_joined() {
    let (mut bus, feed, _) = Bus::pair();
    bus.net.filter(|_, _| Fate::Late(ms(10)));
    let desk = bus.start_subscriber("train.>");
    for train in 0..300 {
        let topic = format!("train.{train}");
        bus.declare(feed, "train", &[&topic]);
        bus.publish(feed, &topic, 1);
        bus.run(ms(10));
    }
    assert!(*bus.settled(desk, feed, "train").end() >= 250, "{:?}", bus.story(desk));
    bus.run(ms(250));
    bus.assert_got_all(desk, feed, "train");
}

#[test]
fn messages_that_arrived_are_delivered_though_their_publisher_died_before_saying_where_to_begin() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose(move |datagram| datagram.from == desk);
    bus.declare(feed, "new", &["new"]);
    bus.run(ms(100));
    bus.publish(feed, "new", 2);
    bus.run(ms(100));
    bus.crash(feed);
    bus.run(ms(11_000));
    assert_eq!(bus.account(desk, feed, "new"), [Got(feed, 1..=2), GoneFrom(feed, 3)]);
}

#[test]
fn messages_of_an_older_stream_are_delivered_too_though_their_publisher_died_before_saying_where_to_begin() {
    let mut bus = Bus::new();
    let (desk, feed) = (bus.start_subscriber("nothing"), bus.start_publisher("feed"));
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(250));
    bus.net.lose(move |datagram| datagram.from == desk);
    bus.subscribe(desk, "a", NOW);
    bus.run(ms(100));
    bus.publish(feed, "a", 2);
    bus.run(ms(100));
    assert_eq!(bus.account(desk, feed, "a"), []);
    bus.crash(feed);
    bus.run(ms(11_000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), GoneFrom(feed, 3)]);
}

#[test]
fn what_waited_in_the_socket_from_before_a_subscription_is_not_delivered_when_its_publisher_has_gone() {
    for ending in [Bus::close, Bus::crash] {
        let mut bus = Bus::new();
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
        bus.declare(feed, "a", &["a"]);
        bus.declare(feed, "b", &["b"]);
        let _puts_b_on_the_wire = bus.start_subscriber("b");
        let tape = bus.net.record(move |datagram| datagram.from == feed && datagram.purpose == Purpose::Data);
        bus.run(ms(500));
        bus.pause(desk);
        bus.keep_publishing(feed, "b", 100, ms(5));
        bus.run(ms(125));
        ending(&mut bus, feed);
        bus.run(ms(1000));
        // As if the two topics shared a lane.
        tape.take().into_iter().for_each(|datagram| bus.net.inject(ms(0), Datagram { to: desk, ..datagram }));
        bus.run(ms(11_000));
        bus.subscribe(desk, "b", NOW);
        bus.resume(desk);
        bus.start_publisher("feed");
        bus.run(ms(1000));
        let account = bus.account(desk, feed, "b");
        assert!(!account.iter().any(|told| matches!(told, Got(..))), "{account:?}");
    }
}

#[test]
fn messages_that_a_drop_withdrew_are_not_skipped_by_a_rewind() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("nothing");
    let id = bus.subscribe(desk, "a", NOW);
    bus.run(ms(500));
    // The application is part of the way through a batch when it swaps one pattern for another.
    bus.slow_down(desk, ms(1));
    bus.publish(feed, "a", 10);
    bus.run(ms(3));
    bus.unsubscribe(desk, id);
    bus.subscribe(desk, "*", ms(1000));
    bus.run(ms(100));
    bus.publish(feed, "a", 2);
    bus.run(ms(1000));
    assert_eq!(bus.settled(desk, feed, "a"), 1..=12);
}

#[test]
fn a_rewind_that_expires_while_the_publisher_is_sought_is_named() {
    let (mut bus, feed, _) = Bus::pair();
    bus.keep_publishing(feed, "a", 100, ms(100));
    bus.run(ms(20_050));
    let desk = bus.start_subscriber("nothing");
    bus.net.cut(desk);
    bus.subscribe(desk, "a", ms(5000));
    bus.run(ms(8000));
    bus.net.heal();
    bus.run(ms(1000));
    // Messages 151 to 200 were in the window at the call.
    let account = bus.account(desk, feed, "a");
    assert!(matches!(&account[0], Got(_, range) | Expired(_, range) if *range.start() <= 151), "{account:?}");
}

#[test]
fn a_rewind_on_a_second_topic_of_a_stream_is_delivered_or_named() {
    let (mut bus, feed, _) = Bus::pair();
    bus.declare(feed, "route", &["route.set", "route.clear"]);
    let desk = bus.start_subscriber("route.set");
    bus.run(ms(250));
    bus.publish(feed, "route.clear", 3);
    bus.run(ms(1000));
    bus.subscribe(desk, "route.clear", ms(5000));
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "route"), [Got(feed, 1..=3)]);
}

#[test]
fn what_a_rewind_could_only_deliver_out_of_order_is_named_once() {
    let (mut bus, feed, _) = Bus::pair();
    bus.declare(feed, "route", &["route.set", "route.clear"]);
    let desk = bus.start_subscriber("route.set");
    bus.run(ms(250));
    for topic in ["route.clear", "route.set", "route.clear"] {
        bus.publish(feed, topic, 2);
    }
    bus.run(ms(1000));
    for pattern in ["route.clear", "route.*"] {
        bus.subscribe(desk, pattern, ms(5000));
        bus.run(ms(1000));
    }
    assert_eq!(bus.account(desk, feed, "route"), [Got(feed, 3..=4), Overtaken(feed, 1..=2), Got(feed, 5..=6)]);
}

#[test]
fn a_rewind_to_before_an_earlier_subscription_names_exactly_what_that_left_out() {
    let (mut bus, feed, _) = Bus::pair();
    bus.keep_publishing(feed, "a", 100, ms(1000));
    bus.run(ms(5500));
    let desk = bus.start_subscriber("a");
    bus.run(ms(2000));
    bus.subscribe(desk, "*", ms(1000));
    bus.run(ms(100));
    bus.subscribe(desk, ">", ms(5000));
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 6..=7), Overtaken(feed, 3..=5), Got(feed, 8..=8)]);
}

#[test]
fn a_rewind_is_named_though_its_publisher_dies_before_saying_how_far_it_reaches() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("nothing");
    bus.publish(feed, "a", 3);
    bus.run(ms(1000));
    bus.net.lose(move |it| it.from == desk && it.to == feed);
    bus.subscribe(desk, "a", ms(5000));
    bus.run(ms(100));
    bus.crash(feed);
    bus.start_publisher("feed");
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Gone(feed, 1..=3), GoneFrom(feed, 4)]);
}

/// The publisher has freed the first six together with later ones, and no longer knows which came before the rewind.
#[test]
fn a_rewind_in_a_long_cut_names_nothing_that_was_listed_before_its_reach() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("nothing");
    bus.publish(feed, "a", 6);
    bus.run(ms(2000));
    bus.net.cut(feed);
    bus.run(ms(3000));
    bus.publish(feed, "a", 2);
    bus.run(ms(2500));
    bus.subscribe(desk, "a", ms(3000));
    bus.run(ms(10_500));
    bus.publish(feed, "a", 1);
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [GoneFrom(feed, 7), Expired(feed, 7..=8), Got(feed, 9..=9)]);
}

/// The later subscription has yet to have its notice, so the desk is still giving up on the feed when that answers.
#[test]
fn a_rewind_in_a_long_cut_names_nothing_before_its_reach_if_a_welcome_precedes_any_heartbeat() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("b");
    ["a", "b", "c"].iter().for_each(|topic| bus.publish(feed, topic, 6));
    bus.run(ms(2000));
    bus.net.cut(feed);
    bus.run(ms(5500));
    bus.subscribe(desk, "a", ms(3000));
    bus.run(ms(9500));
    bus.subscribe(desk, "c", NOW);
    bus.run(ms(1000));
    bus.net.heal();
    bus.net.lose(|it| matches!(it.body(), Body::Heartbeat(_)));
    bus.publish(feed, "b", 1);
    bus.publish(feed, "a", 1);
    bus.run(ms(100));
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [GoneFrom(feed, 7), Got(feed, 7..=7)]);
}

#[test]
fn a_second_topic_of_a_stream_that_is_behind_begins_at_its_own_call() {
    let (mut bus, feed, _) = Bus::pair();
    bus.declare(feed, "route", &["route.set", "route.clear"]);
    let desk = bus.start_subscriber("route.set");
    bus.run(ms(250));
    bus.net.cut(desk);
    bus.publish(feed, "route.clear", 2);
    bus.publish(feed, "route.set", 1);
    bus.run(ms(1000));
    bus.subscribe(desk, "route.clear", NOW);
    bus.publish(feed, "route.clear", 1);
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "route"), [Got(feed, 3..=4)]);
}

#[test]
fn one_topics_rewind_brings_no_history_of_another() {
    let (mut bus, feed, _) = Bus::pair();
    bus.declare(feed, "route", &["route.set", "route.clear"]);
    bus.publish(feed, "route.set", 2);
    bus.publish(feed, "route.clear", 1);
    bus.run(ms(1000));
    let desk = bus.start_subscriber("route.set");
    bus.subscribe(desk, "route.clear", ms(5000));
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "route"), [Got(feed, 3..=3)]);
}

#[test]
fn what_waited_in_the_socket_from_before_a_subscription_is_not_delivered_when_that_has_left_the_window() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("nothing");
    let tape = bus.net.record(move |datagram| datagram.from == feed && datagram.purpose == Purpose::Data);
    bus.run(ms(500));
    bus.publish(feed, "a", 2);
    bus.run(ms(1000));
    bus.pause(desk);
    bus.subscribe(desk, "a", NOW);
    tape.take().into_iter().for_each(|datagram| bus.net.inject(ms(0), Datagram { to: desk, ..datagram }));
    bus.run(ms(100));
    bus.publish(feed, "a", 1);
    bus.run(ms(12_000));
    bus.resume(desk);
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Expired(feed, 3..=3)]);
}

#[test]
fn messages_that_arrived_are_delivered_though_no_heartbeat_has_listed_their_stream() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "a", &["a"]);
    let _puts_a_on_the_wire = bus.start_subscriber("a");
    bus.run(ms(510));
    bus.net.lose(|it| matches!(it.body(), Body::Located(_)));
    let desk = bus.start_subscriber("a");
    let tape = bus.net.record(move |datagram| datagram.from == feed && datagram.purpose == Purpose::Data);
    bus.run(ms(70));
    bus.publish(feed, "a", 2);
    bus.run(ms(5));
    bus.crash(feed);
    tape.take().into_iter().for_each(|datagram| bus.net.inject(ms(0), Datagram { to: desk, ..datagram }));
    bus.net.heal();
    bus.start_publisher("feed");
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=2), GoneFrom(feed, 3)]);
}

#[test]
fn a_rewind_past_forty_drops_names_only_what_was_skipped() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("other"));
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(250));
    for _ in 0..40 {
        bus.publish(feed, "a", 1);
        bus.run(ms(60));
        let id = bus.subscribe(desk, "a", NOW);
        bus.run(ms(20));
        bus.publish(feed, "a", 1);
        bus.run(ms(60));
        bus.unsubscribe(desk, id);
        bus.run(ms(20));
    }
    bus.subscribe(desk, "a", ms(9000));
    bus.run(ms(250));
    let (got, named) = ((1..=40).map(|n| 2 * n..=2 * n), (1..=40).map(|n| 2 * n - 1..=2 * n - 1));
    let told = got.map(|it| Got(feed, it)).chain(named.map(|it| Overtaken(feed, it)));
    assert_eq!(bus.account(desk, feed, "a"), Vec::from_iter(told));
}

#[test]
fn a_rewind_on_a_stream_of_two_topics_names_only_what_was_skipped() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("route.set"));
    bus.declare(feed, "route", &["route.set", "route.clear"]);
    for _ in 0..200 {
        ["route.clear", "route.set"].iter().for_each(|topic| bus.publish(feed, topic, 1));
        bus.run(ms(10));
    }
    bus.subscribe(desk, "route.clear", ms(9000));
    bus.run(ms(250));
    let (got, named) = ((1..=200).map(|n| 2 * n..=2 * n), (1..=200).map(|n| 2 * n - 1..=2 * n - 1));
    let told = got.map(|it| Got(feed, it)).chain(named.map(|it| Overtaken(feed, it)));
    assert_eq!(bus.account(desk, feed, "route"), Vec::from_iter(told));
}

/// Returns what the notices name, and how many they are.
fn rewinding_past_twenty_thousand_skips() -> (Vec<Told>, u64, Node) {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("route.set"));
    bus.declare(feed, "route", &["route.set", "route.clear"]);
    for _ in 0..2000 {
        ["route.clear", "route.set"].repeat(10).iter().for_each(|topic| bus.publish(feed, topic, 1));
        bus.run(ms(1));
    }
    bus.run(ms(250));
    bus.subscribe(desk, "route.clear", ms(9000));
    bus.run(ms(250));
    (bus.account(desk, feed, "route").split_off(20_000), bus.subscriber(desk).0.counters().loss_notices, feed)
}

#[test]
fn a_rewind_brings_too_few_notices_to_hold_up_live_messages_and_they_name_all_that_was_skipped() {
    let (notices, count, _) = rewinding_past_twenty_thousand_skips();
    assert!(count <= 4096, "{count} notices");
    let named =
        notices.iter().flat_map(|it| if let Overtaken(_, range) = it { range.clone() } else { panic!("{it:?}") });
    assert!(named.filter(|seq| seq % 2 == 1).eq((1..40_000).step_by(2)));
}

#[test]
fn a_rewind_past_twenty_thousand_skips_names_no_message_that_was_delivered() {
    let (notices, _, feed) = rewinding_past_twenty_thousand_skips();
    assert_eq!(notices[0], Overtaken(feed, 1..=1), "a delivered message is named");
    assert!(notices.into_iter().eq((1..40_000).step_by(2).map(|seq| Overtaken(feed, seq..=seq))));
}

#[test]
fn a_notice_for_a_topic_leaves_out_the_time_when_that_topic_was_delivered() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("route.set"));
    let topics = ["route.clear", "route.set", "route.lock", "route.set"];
    bus.declare(feed, "route", &topics[..3]);
    let publish = |bus: &mut Bus| {
        for _ in 0..300 {
            topics.repeat(5).iter().for_each(|topic| bus.publish(feed, topic, 1));
            bus.run(ms(1));
        }
        bus.run(ms(300));
    };
    publish(&mut bus);
    let id = bus.subscribe(desk, "route.clear", NOW);
    publish(&mut bus);
    bus.unsubscribe(desk, id);
    publish(&mut bus);
    bus.subscribe(desk, "route.*", ms(9000));
    bus.run(ms(250));
    let mut told = Vec::from_iter(bus.account(desk, feed, "route").into_iter().flat_map(|it| match it {
        Got(_, range) | Overtaken(_, range) => range,
        other => panic!("{other:?}"),
    }));
    told.sort_unstable();
    assert!(told.into_iter().eq(1..=18_000), "a message is told twice, or not at all");
    let counters = bus.subscriber(desk).0.counters();
    assert_eq!((counters.loss_notices, counters.messages_lost), (3, 7500));
}

#[test]
fn messages_that_wait_do_not_make_a_rewinds_notices_wider() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("route.set"));
    bus.declare(feed, "route", &["route.set", "route.clear"]);
    bus.subscribe(desk, "burst", NOW);
    ["route.clear", "route.set"].repeat(30).iter().for_each(|topic| bus.publish(feed, topic, 1));
    bus.publish(feed, "burst", 1);
    bus.run(ms(250));
    let burst = bus.net.record(move |it| it.to == desk && it.purpose == Purpose::Data);
    bus.pause(desk);
    (0..6000).for_each(|_| _ = bus.try_publish(feed, "burst", 8).unwrap());
    bus.run(ms(200));
    bus.subscribe(desk, "route.clear", ms(9000));
    let (subscriber, now) = bus.subscriber(desk);
    burst.take().iter().for_each(|it| subscriber.handle_datagram(now, feed.address(), &it.bytes));
    assert!(subscriber.events(now).len() > 4096);
    let (buffer, mut datagrams) = (&mut [0; 1472], Vec::new());
    while let Some(sent) = subscriber.poll_transmit(now, buffer) {
        datagrams.push(buffer[..sent.len].to_vec());
    }
    let (publisher, then) = bus.publisher(feed);
    datagrams.drain(..).for_each(|request| publisher.handle_datagram(then, desk.address(), &request));
    while let Some(sent) = publisher.poll_transmit(then, buffer) {
        datagrams.push(buffer[..sent.len].to_vec());
    }
    datagrams.iter().for_each(|it| bus.subscriber(desk).0.handle_datagram(now, feed.address(), it));
    bus.resume(desk);
    bus.run(ms(250));
    assert_eq!(
        bus.account(desk, feed, "route")[30..],
        Vec::from_iter((1..60).step_by(2).map(|n| Overtaken(feed, n..=n)))
    );
}

#[test]
fn a_rewind_that_its_publisher_never_answers_names_nothing_from_before_an_older_delivery() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("unused"));
    for _ in 0..2 {
        bus.publish(feed, "a", 1);
        bus.run(ms(1000));
        let subscription = bus.subscribe(desk, "a", ms(0));
        bus.publish(feed, "a", 1);
        bus.run(ms(1000));
        bus.unsubscribe(desk, subscription);
    }
    bus.set_away(desk, true);
    bus.crash(feed);
    bus.subscribe(desk, "a", ms(500));
    bus.start_publisher("feed");
    bus.run(ms(1000));
    let (subscriber, now) = bus.subscriber(desk);
    let named = subscriber.events(now).filter_map(|event| match event {
        lineside_proto::Event::Loss(it) if it.stream == "a" => Some((it.first.0, it.last)),
        _ => None,
    });
    assert_eq!(Vec::from_iter(named), [(5, None)]);
}
