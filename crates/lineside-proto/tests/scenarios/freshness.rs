//! Never taking an old screen for a live one. In every scenario, the harness also checks that no age is too young.

use std::time::Duration;

use lineside_proto::wire::Body;
use lineside_proto::{Deafness, Purpose};

use crate::harness::Told::*;
use crate::harness::{Bus, Fate, NOW, Node, Sign, ms};

const LIMIT: Duration = ms(250);

fn behind(topic: &str) -> Sign {
    Sign::Behind(topic.to_owned())
}

fn current(topic: &str) -> Sign {
    Sign::Current(topic.to_owned())
}

/// Like `Bus::pair`, but the desk asks for "a" by name, and so is in no doubt about other topics.
fn pair_by_name() -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(250));
    (bus, feed, desk)
}

fn lag(bus: &mut Bus, desk: Node, topic: &str) -> Option<Duration> {
    let (subscriber, now) = bus.subscriber(desk);
    let freshness = subscriber.freshness(now, topic)?;
    assert_eq!(freshness.is_behind, freshness.lag >= LIMIT);
    Some(freshness.lag)
}

#[test]
fn a_slow_application_is_told_behind_and_its_healthy_publisher_is_not_called_silent() {
    let (mut bus, feed, desk) = pair_by_name();
    bus.slow_down(desk, Duration::from_micros(800));
    bus.keep_publishing(feed, "a", 100, Duration::from_micros(400));
    bus.run(ms(13_000));
    assert_eq!(bus.screen(desk).signs, [behind("a")]);
    assert!((ms(6400)..ms(6600)).contains(&lag(&mut bus, desk, "a").unwrap()));
    assert!(bus.subscriber(desk).0.counters().lag_ms > 6400);
    bus.stop_publishing();
    bus.run(ms(14_000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, bus.published(feed, "a"))]);
    assert_eq!(bus.screen(desk).signs, [behind("a"), current("a")]);
    assert!(bus.screen(desk).oldest_unwarned <= LIMIT);
    assert!(bus.screen(desk).worst_excess_age < ms(10));
}

#[test]
fn a_publisher_is_called_silent_only_once_its_last_packets_have_been_read() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.starve(desk, ms(2));
    bus.keep_publishing(feed, "a", 100, ms(1));
    // As a full socket would.
    bus.net.lose(|datagram| matches!(datagram.body(), Body::Heartbeat(_)));
    bus.run(ms(2000));
    bus.stop_publishing();
    bus.run(ms(3000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, bus.published(feed, "a")), Silent(feed)]);
}

#[test]
fn behind_overtakes_a_burst_that_waits_in_the_inbox() {
    let (mut bus, feed, desk) = pair_by_name();
    bus.slow_down(desk, ms(5));
    bus.publish(feed, "a", 200);
    bus.run(ms(900));
    assert_eq!(bus.screen(desk).signs, [behind("a")]);
    bus.run(ms(300));
    assert_eq!(bus.screen(desk).signs, [behind("a"), current("a")]);
    assert!(bus.screen(desk).oldest_unwarned <= LIMIT);
}

#[test]
fn an_age_is_right_however_the_message_comes_and_though_clocks_drift() {
    for (drift, has_queue) in [(-490, false), (490, false), (-490, true), (490, true)] {
        let (mut bus, feed, desk) = Bus::pair();
        bus.set_drift(feed, drift);
        // Parity needs a large audience, and a queue.
        (0..if has_queue { 48 } else { 20 }).for_each(|_| _ = bus.start_subscriber(">"));
        bus.net.lose_at_random(0.05);
        if has_queue {
            bus.net.queue_from(feed);
        }
        bus.keep_publishing(feed, "a", 100, ms(3));
        bus.keep_publishing(feed, "large", 5000, ms(70));
        bus.run(ms(15_000));
        // Behind the queue packets are full, so the socket can hold the shorter pause, and nothing need be fetched.
        // Each second of a pause adds 1 ms of allowance for drift.
        for (pause, must_fetch) in [(ms(2000), !has_queue), (ms(4000), true)] {
            bus.pause(desk);
            bus.run(pause);
            bus.resume(desk);
            bus.run(ms(2000));
            let counters = bus.subscriber(desk).0.counters();
            assert!((counters.packets_decoded > 0 || !has_queue) && counters.naks_sent > 0);
            assert!(counters.fetches_sent > 0 || !must_fetch);
            assert!(bus.worst_latency(desk) > pause - ms(100) && bus.screen(desk).worst_excess_age < ms(5));
            assert!(bus.screen(desk).oldest_unwarned <= LIMIT);
        }
    }
}

#[test]
fn a_quiet_topic_stays_current_and_so_does_a_new_one() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.run(ms(5000));
    bus.declare(feed, "b", &["b"]);
    let other = bus.start_publisher("other");
    bus.declare(other, "c", &["c"]);
    let late = bus.start_subscriber("a");
    bus.run(ms(5000));
    assert_eq!([&bus.screen(desk).signs[..], &bus.screen(late).signs].concat(), []);
    assert!(lag(&mut bus, desk, ">").unwrap() < ms(80));
    assert_eq!([lag(&mut bus, desk, "nobodys"), lag(&mut bus, late, "b")], [None, None]);
}

#[test]
fn among_very_many_topics_quiet_ones_stay_current_and_a_hole_is_still_told() {
    let (mut bus, feed, _) = Bus::pair();
    (0..30_000).for_each(|n| bus.declare(feed, &format!("t.{n}"), &[&format!("t.{n}")]));
    let desk = bus.start_subscriber("t.17");
    bus.subscribe(desk, "t.20000", NOW);
    bus.run(ms(2000));
    let told = bus.screen(desk).signs.len();
    (0..30_000).step_by(20).for_each(|n| bus.keep_publishing(feed, &format!("t.{n}"), 10, ms(700)));
    bus.run(ms(2000));
    assert_eq!(bus.screen(desk).signs[told..], []);
    assert!(lag(&mut bus, desk, ">").unwrap() < ms(80));

    bus.stop_publishing();
    bus.net.lose(|datagram| datagram.purpose != Purpose::Control);
    bus.publish(feed, "t.17", 1);
    bus.run(LIMIT);
    assert_eq!(bus.screen(desk).signs[told..], [behind("t.17")]);
    // Having missed the digests that listed it, the desk must not take later ones for news that it is complete.
    bus.net.lose(|datagram| datagram.is_multicast);
    bus.publish(feed, "t.20000", 1);
    bus.run(ms(380));
    bus.net.heal();
    bus.net.lose(|datagram| datagram.purpose != Purpose::Control);
    bus.run(ms(1000));
    assert_eq!(bus.screen(desk).signs[told..], [behind("t.17"), behind("t.20000")]);
}

#[test]
fn a_cut_is_told_within_the_limit_though_nothing_is_delivered() {
    for offset in (0..200).step_by(7) {
        let (mut bus, _, desk) = pair_by_name();
        bus.run(ms(offset));
        bus.net.lose(|_| true);
        bus.run(ms(190));
        assert_eq!(bus.screen(desk).signs, []);
        bus.run(LIMIT - ms(190));
        assert_eq!(bus.screen(desk).signs, [behind("a")]);
        bus.net.heal();
        bus.run(ms(80));
        assert_eq!(bus.screen(desk).signs, [behind("a"), current("a")]);
    }
}

/// Each stall begins just as the last backlog has cleared. The first outlasts the window.
#[test]
fn a_stall_that_follows_a_backlog_is_told_within_the_limit() {
    let stalls: [fn(&mut Bus, Node, Node); 4] = [
        |bus, _, desk| bus.net.cut(desk),
        |bus, feed, _| bus.pause(feed),
        |bus, _, _| bus.net.lose(|it| it.purpose != Purpose::Control),
        |bus, _, _| bus.net.lose(|it| it.purpose != Purpose::Control || !it.is_multicast),
    ];
    for seed in 0..200 {
        let mut bus = Bus::seeded(seed);
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
        let topics = ["a", "b", "c", "d"];
        topics.iter().for_each(|topic| bus.keep_publishing(feed, topic, 200, ms(20)));
        bus.run(ms(500));
        bus.net.cut(desk);
        bus.run(ms(9900 + 37 * seed % 1000));
        for round in 0..4 {
            bus.net.heal();
            bus.resume(feed);
            bus.net.filter(move |_, _| Fate::Late(ms(seed % 5 * 20)));
            let give_up_at = bus.now() + ms(5000);
            while topics.iter().any(|topic| bus.screen(desk).is_warned(topic)) {
                assert!(bus.now() < give_up_at, "seed {seed}: the backlog never cleared");
                bus.run(ms(1));
            }
            bus.run(ms(seed * 7 % 60));
            bus.net.heal();
            stalls[(seed as usize + round) % 4](&mut bus, feed, desk);
            bus.run(LIMIT + ms(20));
            assert!(topics.iter().all(|topic| bus.screen(desk).is_behind(topic)), "seed {seed}, round {round}");
        }
        assert!(bus.screen(desk).oldest_unwarned <= LIMIT, "seed {seed}: {:?}", bus.screen(desk).oldest_unwarned);
    }
}

/// A host in the path passes everything on, ever later, and never leaves a silence.
#[test]
fn a_feed_that_is_delayed_little_by_little_is_told_behind() {
    for (delays_answers, step) in [(true, ms(1)), (false, ms(1)), (true, ms(1) / 30)] {
        let (mut bus, feed, desk) = Bus::pair();
        bus.keep_publishing(feed, "a", 100, ms(10));
        let mut delay = Duration::ZERO;
        while delay < ms(3000) {
            delay += step * 10;
            bus.net.heal();
            bus.net.filter(move |it, _| {
                if it.from == feed && (it.is_multicast || delays_answers) { Fate::Late(delay) } else { Fate::Arrives }
            });
            bus.run(ms(100));
        }
        assert!(bus.screen(desk).signs.contains(&behind("a")));
        assert!(bus.screen(desk).oldest_unwarned <= LIMIT, "{:?}", bus.screen(desk).oldest_unwarned);
    }
}

#[test]
fn a_hole_puts_only_its_own_topic_behind() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.declare(feed, "b", &["b"]);
    bus.run(ms(200));
    bus.net.lose(|datagram| datagram.purpose != Purpose::Control);
    bus.publish(feed, "b", 1);
    bus.run(LIMIT);
    assert_eq!(bus.screen(desk).signs, [behind("b")]);
    assert!(lag(&mut bus, desk, "a").unwrap() < ms(80));
    bus.net.heal();
    bus.run(ms(250));
    assert_eq!(bus.screen(desk).signs, [behind("b"), current("b")]);
}

#[test]
fn a_topic_is_as_stale_as_its_stalest_publisher_until_that_is_replaced_or_closes() {
    let (mut bus, feed, desk) = pair_by_name();
    let other = bus.start_publisher("other");
    bus.keep_publishing(other, "a", 100, ms(10));
    bus.run(ms(500));
    bus.crash(feed);
    bus.run(ms(20_000));
    assert_eq!(bus.screen(desk).signs, [behind("a")]);
    let reborn = bus.start_publisher("feed");
    bus.declare(reborn, "a", &["a"]);
    bus.run(ms(500));
    bus.close(other);
    bus.run(ms(5000));
    assert_eq!(bus.screen(desk).signs, [behind("a"), current("a")]);
}

#[test]
fn a_publisher_that_has_yet_to_send_what_it_took_does_not_look_current() {
    let (mut bus, feed, desk) = Bus::pair();
    let (publisher, now) = bus.publisher(feed);
    publisher.note_collected(now);
    bus.run(LIMIT);
    assert_eq!(bus.screen(desk).signs, [behind("a")], "its driver holds messages");

    let (mut bus, feed, desk) = Bus::pair();
    bus.declare(feed, "b", &["b"]);
    bus.run(ms(200));
    bus.pause(feed);
    bus.run(ms(2000));
    bus.resume(feed);
    bus.run(ms(100));
    // After a stop, it lets a backlog out slowly.
    (0..60_000).for_each(|_| _ = bus.try_publish(feed, "b", 1).unwrap());
    bus.publish(feed, "a", 1);
    bus.run(ms(1000));
    assert!(bus.worst_latency(desk) > ms(400) && bus.screen(desk).oldest_unwarned <= LIMIT);
}

#[test]
fn a_new_subscription_is_owed_only_its_own_time_and_its_rewind() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("other");
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.keep_publishing(feed, "b", 100, ms(10));
    bus.run(ms(3000));
    bus.subscribe(desk, "a", NOW);
    bus.subscribe(desk, "b", ms(2000));
    bus.run(ms(500));
    assert_eq!(bus.screen(desk).signs, [behind("b"), current("b")]);
    assert!(bus.screen(desk).oldest_unwarned <= LIMIT);
}

#[test]
fn a_topic_that_is_dropped_while_behind_is_not_called_current() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("other");
    let id = bus.subscribe(desk, "a", NOW);
    bus.run(ms(200));
    bus.pause(feed);
    bus.run(LIMIT);
    bus.unsubscribe(desk, id);
    bus.resume(feed);
    bus.run(ms(500));
    assert_eq!(bus.screen(desk).signs, [behind("a"), behind(">"), current(">")]);
    assert_eq!(bus.subscriber(desk).0.counters().topics_behind, 0);
}

/// As on turning a page. An application that greys a topic from `Behind` to `Current` would keep it grey.
#[test]
fn a_topic_dropped_while_behind_is_called_current_once_it_is_wanted_again_and_has_caught_up() {
    for is_over in [false, true] {
        let (mut bus, feed, _) = Bus::pair();
        let desk = bus.start_subscriber("other");
        let id = bus.subscribe(desk, "a", NOW);
        bus.run(ms(200));
        bus.pause(feed);
        bus.run(LIMIT);
        bus.unsubscribe(desk, id);
        bus.run(ms(20));
        bus.subscribe(desk, "*", NOW);
        bus.run(if is_over { ms(0) } else { ms(400) });
        bus.resume(feed);
        bus.run(ms(500));
        let signs =
            Vec::from_iter(bus.screen(desk).signs.iter().filter(|&it| [behind("a"), current("a")].contains(it)));
        let (behind, current) = (&behind("a"), &current("a"));
        assert_eq!(signs, if is_over { vec![behind, current] } else { vec![behind, behind, current] });
    }
}

#[test]
fn a_topic_dropped_again_before_its_second_warning_was_read_ends_current_when_wanted_again() {
    let (mut bus, feed, _) = Bus::pair();
    let desk = bus.start_subscriber("other");
    let id = bus.subscribe(desk, "a", NOW);
    bus.run(ms(200));
    bus.pause(feed);
    bus.run(LIMIT);
    bus.unsubscribe(desk, id);
    let id = bus.subscribe(desk, "a", NOW);
    bus.pause(desk);
    bus.run(ms(400));
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.check_freshness(now);
    bus.unsubscribe(desk, id);
    bus.resume(desk);
    bus.resume(feed);
    bus.run(ms(100));
    bus.subscribe(desk, "a", NOW);
    bus.run(ms(500));
    assert!(!bus.screen(desk).is_behind("a"));
}

#[test]
fn topics_whose_names_do_not_come_are_behind_as_one() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose(|datagram| matches!(datagram.body(), Body::Catalog(_)));
    bus.publish(feed, "b", 1);
    bus.run(LIMIT);
    assert_eq!(bus.screen(desk).signs, [behind(">")]);
    assert!(lag(&mut bus, desk, "b").unwrap() >= LIMIT);
    bus.net.heal();
    bus.run(ms(1000));
    assert_eq!(bus.screen(desk).signs, [behind(">"), behind("b"), current(">"), current("b")]);
}

#[test]
fn the_limit_is_a_setting() {
    let (mut bus, feed, _) = Bus::pair();
    bus.settings.behind_after = ms(100);
    let desk = bus.start_subscriber("a");
    bus.run(ms(500));
    bus.pause(feed);
    bus.run(ms(100));
    assert_eq!(bus.screen(desk).signs, [behind("a")]);
}

#[test]
fn a_desk_that_hears_no_publisher_is_told_so_and_why() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.run(ms(450));
    assert_eq!(bus.screen(desk).signs, []);
    bus.run(ms(5000));
    bus.subscriber(desk).0.note_other_key();
    bus.run(ms(5000));
    let feed = bus.start_publisher("feed");
    bus.run(ms(5000));
    bus.crash(feed);
    bus.run(ms(1000));
    let [nobody, other_key] = [Deafness::NoPublisher, Deafness::OtherKey].map(Sign::Deaf);
    assert_eq!(bus.screen(desk).signs, [nobody.clone(), other_key, Sign::Hearing, behind(">"), nobody]);
}

#[test]
fn deafness_is_told_half_a_second_after_a_cut() {
    for offset in (0..200).step_by(7) {
        let (mut bus, _, desk) = pair_by_name();
        bus.run(ms(offset));
        bus.net.lose(|_| true);
        bus.run(ms(440));
        assert_eq!(bus.screen(desk).signs, [behind("a")]);
        bus.run(ms(85));
        assert_eq!(bus.screen(desk).signs, [behind("a"), Sign::Deaf(Deafness::NoPublisher)]);
    }
}

/// The desk's own slowness made the path look long, so it did not ask again before it blamed the publisher.
#[test]
fn one_answer_that_a_slow_desk_lost_does_not_make_its_publisher_silent() {
    for offset in (0..1000).step_by(100) {
        let (mut bus, feed, desk) = Bus::pair();
        bus.slow_down(desk, ms(300));
        bus.keep_publishing(feed, "a", 100, ms(300));
        bus.run(ms(6000));
        bus.net.lose(|datagram| datagram.is_multicast && datagram.purpose != Purpose::Control);
        bus.run(ms(3000 + offset));
        bus.slow_down(desk, Duration::ZERO);
        bus.publish(feed, "a", 1);
        // As a full socket would.
        bus.net.lose_next(2, Purpose::CatchUp);
        bus.run(ms(2000));
        assert!(!bus.story(desk).contains(&Silent(feed)), "{offset}");
    }
}

/// Nothing can name a topic that the desk has never heard of, so it is behind as one of those that could be any.
#[test]
fn a_topic_declared_during_a_cut_is_never_called_current_and_is_behind_before_its_first_message() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose(|_| true);
    bus.publish(feed, "b", 1);
    bus.run(ms(1000));
    assert!(lag(&mut bus, desk, "b").unwrap() >= ms(1000) && bus.screen(desk).is_behind(">"));
    assert!(lag(&mut bus, desk, ">").unwrap() >= ms(1000));
    bus.net.heal();
    bus.run(ms(1000));
    bus.assert_got_all(desk, feed, "b");
    assert!(bus.screen(desk).signs.contains(&behind("b")) && bus.screen(desk).oldest_unwarned <= LIMIT);
}

#[test]
fn a_topic_declared_while_its_publisher_cannot_be_heard_does_not_pass_for_current() {
    let (mut bus, feed, _) = Bus::pair();
    let (other, desk) = (bus.start_publisher("other"), bus.start_subscriber("alarm.>"));
    bus.publish(other, "alarm.flood", 1);
    bus.run(ms(250));
    bus.net.cut(feed);
    bus.publish(feed, "alarm.fire", 1);
    bus.run(ms(8000));
    let (subscriber, now) = bus.subscriber(desk);
    let freshness = subscriber.freshness(now, "alarm.>");
    assert!(
        bus.screen(desk).is_warned("alarm.fire"),
        "{freshness:?}, {:?}, {:?}",
        bus.story(desk),
        bus.screen(desk).signs
    );
}

#[test]
fn a_publisher_that_is_heard_and_cannot_be_asked_does_not_pass_for_current() {
    let (mut bus, other, desk) = Bus::pair();
    let feed = bus.start_publisher("second");
    bus.net.lose(move |it| it.from == desk && it.to == feed);
    bus.keep_publishing(feed, "a", 100, ms(100));
    bus.run(ms(60_000));
    let (subscriber, now) = bus.subscriber(desk);
    let freshness = subscriber.freshness(now, "a");
    let is_told = bus.screen(desk).is_warned("a") || bus.story(desk) != [NewEpoch(other)];
    assert!(is_told, "{freshness:?}, {:?}, {:?}", bus.story(desk), bus.screen(desk).signs);
}

#[test]
fn unknown_topics_are_behind_within_the_limit_and_current_when_the_cause_is_gone() {
    for (offset, is_heard) in (0..200).step_by(7).zip([false, true].into_iter().cycle()) {
        let mut bus = Bus::new();
        let (desk, known) = (bus.start_subscriber("alarm.*"), bus.start_publisher("feed"));
        bus.run(ms(250 + offset));
        if is_heard {
            let stranger = bus.start_publisher("stranger");
            bus.net.lose(move |it| it.to == stranger);
        } else {
            bus.net.cut(known);
        }
        bus.run(ms(190));
        assert_eq!(bus.screen(desk).signs, []);
        bus.run(LIMIT - ms(189));
        assert_eq!(bus.screen(desk).signs, [behind(">")]);
        bus.net.heal();
        bus.run(LIMIT);
        assert_eq!(bus.screen(desk).signs, [behind(">"), current(">")]);
    }
}

#[test]
fn a_successor_that_waits_for_its_turn_is_behind() {
    let (mut bus, old, desk) = Bus::pair();
    bus.net.lose(move |it| it.from == old && it.purpose != Purpose::Control);
    bus.publish(old, "a", 1);
    bus.close(old);
    bus.run(ms(10));
    let new = bus.start_publisher("feed");
    bus.publish(new, "b", 1);
    bus.run(LIMIT);
    assert!(bus.story_of(desk, new).is_empty() && bus.screen(desk).is_behind("b"));
}

#[test]
fn unknown_topics_are_behind_again_as_soon_as_their_publisher_is_back() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.cut(desk);
    bus.publish(feed, "b", 1);
    bus.run(ms(11_000));
    assert!(!bus.screen(desk).is_behind(">"));
    bus.net.heal();
    bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
    while !bus.story(desk).contains(&Back(feed)) {
        bus.run(Duration::from_micros(100));
    }
    assert!(bus.screen(desk).is_behind(">"));
}

#[test]
fn a_rewind_on_a_stream_that_is_followed_already_is_behind_from_its_call() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a.x", 200);
    bus.keep_publishing(feed, "b", 100, Duration::from_micros(200));
    bus.run(ms(1000));
    let desk = bus.start_subscriber("a.x");
    bus.subscribe(desk, "b", NOW);
    bus.run(ms(1000));
    bus.net.filter(|_, _| Fate::Late(ms(15)));
    bus.subscribe(desk, "a.>", ms(9000));
    assert!(lag(&mut bus, desk, "a.x").unwrap() >= ms(2000));
    bus.run(ms(500));
    bus.assert_got_all(desk, feed, "a.x");
    assert_eq!(bus.screen(desk).signs, [behind("a.x"), current("a.x")]);
    assert!(bus.screen(desk).oldest_unwarned < LIMIT);
}

/// Surveys leave such a one out, until something happens that concerns it.
#[test]
fn the_topics_of_a_publisher_that_is_long_dead_are_behind_exactly_until_it_is_replaced_or_back() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    let [dead, cut] = [("dead", ["a", "b"]), ("cut", ["a", "c"])].map(|(name, topics)| {
        let feed = bus.start_publisher(name);
        topics.iter().for_each(|topic| bus.declare(feed, topic, &[topic]));
        feed
    });
    bus.run(ms(500));
    bus.crash(dead);
    bus.net.cut(cut);
    let behind_after = |bus: &mut Bus, millis| {
        bus.run(ms(millis));
        ["a", "b", "c"].map(|topic| bus.screen(desk).is_behind(topic))
    };
    assert_eq!(behind_after(&mut bus, 15_000), [true, false, false]);
    assert!(bus.subscriber(desk).0.counters().lag_ms > 14_900);
    let [_, of_c] = ["b", "c"].map(|topic| bus.subscribe(desk, topic, NOW));
    assert_eq!(behind_after(&mut bus, 300), [true; 3]);
    assert_eq!(behind_after(&mut bus, 15_000), [true; 3]);
    bus.unsubscribe(desk, of_c);
    bus.run(ms(100));
    assert_eq!(bus.subscriber(desk).0.counters().topics_behind, 2);
    bus.start_publisher("dead");
    assert_eq!(behind_after(&mut bus, 1000)[..2], [true, false]);
    bus.net.heal();
    assert_eq!(behind_after(&mut bus, 500)[..2], [false, false]);
}

#[test]
fn a_successor_that_comes_and_goes_within_a_pause_ends_the_wait_for_a_dead_publisher() {
    let mut bus = Bus::new();
    let (desk, dead) = (bus.start_subscriber("a"), bus.start_publisher("job"));
    bus.publish(dead, "a", 1);
    bus.run(ms(500));
    bus.crash(dead);
    bus.run(ms(1000));
    bus.pause(desk);
    let job = bus.start_publisher("job");
    bus.run(ms(200));
    bus.close(job);
    bus.run(ms(1500));
    bus.resume(desk);
    bus.run(ms(14_000));
    assert!(!bus.screen(desk).is_behind("a"), "its topic stays behind");
}

#[test]
fn a_topic_whose_source_has_gone_stays_behind_after_a_close_until_there_is_a_successor() {
    let mut bus = Bus::closing_briefly();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    let (publisher, now) = bus.publisher(feed);
    publisher.pledge(ms(5000)).unwrap();
    publisher.note_alive(now);
    bus.publish(feed, "a", 1);
    bus.run(ms(1000));
    let (publisher, now) = bus.publisher(feed);
    publisher.note_source_gone(now).unwrap();
    bus.run(ms(1000));
    bus.close(feed);
    bus.run(ms(70_000));
    assert!(bus.screen(desk).is_behind("a") && !bus.screen(desk).signs.contains(&Sign::Current("a".into())));
    let successor = bus.start_publisher("feed");
    bus.publish(successor, "a", 1);
    bus.run(ms(1000));
    assert!(!bus.screen(desk).is_behind("a"));
}

/// The notices of the earlier subscription make the topic behind, and the new one is too young to be.
#[test]
fn a_topic_that_is_taken_up_again_is_not_called_current_while_its_publisher_is_silent() {
    let (mut bus, feed, desk) = pair_by_name();
    bus.set_away(desk, true);
    bus.net.cut(desk);
    bus.publish(feed, "a", 1);
    bus.run(ms(11_000));
    bus.net.heal();
    bus.run(ms(500));
    bus.pause(feed);
    bus.run(ms(2000));
    bus.unsubscribe(desk, lineside_proto::SubscriptionId(1));
    bus.subscribe(desk, "a", NOW);
    bus.slow_down(desk, ms(1));
    bus.set_away(desk, false);
    bus.run(ms(1000));
    assert!(!bus.screen(desk).signs.contains(&current("a")), "{:?}", bus.screen(desk).signs);
    assert!(bus.screen(desk).is_behind("a"));
    bus.resume(feed);
    bus.run(ms(200));
    assert!(!bus.screen(desk).is_behind("a"));
}

#[test]
fn a_renewed_topic_is_not_called_current_if_it_has_fallen_behind_again_before_that_is_read() {
    let (mut bus, feed, desk) = pair_by_name();
    bus.net.cut(feed);
    bus.run(ms(300));
    bus.unsubscribe(desk, lineside_proto::SubscriptionId(1));
    bus.net.heal();
    bus.run(ms(500));
    bus.set_away(desk, true);
    bus.subscribe(desk, "a", NOW);
    bus.run(ms(500));
    bus.net.cut(feed);
    bus.run(ms(300));
    bus.set_away(desk, false);
    bus.run(ms(10));
    assert_eq!(bus.screen(desk).signs, [behind("a"), behind("a")]);
}
