//! Telling a frozen screen from a quiet one.

use std::time::Duration;

use lineside_proto::Purpose;
use lineside_proto::wire::Body;

use crate::harness::Told::*;
use crate::harness::{Bus, Node, Told, ms};

#[test]
fn a_quiet_publisher_is_not_silent_and_costs_little() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose_at_random(0.1);
    let sent = bus.net.record(|_| true);
    bus.run(ms(60_000));
    assert_eq!(bus.story(desk), [NewEpoch(feed)]);
    assert!(sent.borrow().len() < 60 * 50, "{} datagrams", sent.borrow().len());
}

#[test]
fn silence_is_told_within_500_ms_and_so_is_the_return() {
    for offset in (0..1200).step_by(7) {
        let (mut bus, feed, desk) = Bus::pair();
        bus.run(ms(offset));
        bus.pause(feed);
        bus.run(ms(500));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)]);
        bus.resume(feed);
        bus.run(ms(5));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed), Back(feed)]);
    }
}

#[test]
fn one_of_which_only_the_very_first_heartbeat_came_still_has_its_window() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.run(ms(20_000));
    bus.net.lose(|it| matches!(it.body(), Body::Heartbeat(beat) | Body::Greeting(beat) if !beat.uptime.is_zero()));
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(5000));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)]);
}

#[test]
fn a_publisher_that_answers_but_whose_heartbeats_never_come_is_silent_within_500_ms() {
    for offset in (0..1200).step_by(7) {
        let (mut bus, feed, desk) = Bus::pair();
        bus.run(ms(offset));
        bus.net.lose(|datagram| datagram.is_multicast || datagram.purpose == Purpose::Copy);
        bus.run(ms(500));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)], "from {offset} ms");
        bus.run(ms(5000));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)]);
    }
}

#[test]
fn a_gap_that_a_publisher_will_not_answer_for_is_silence_within_500_ms() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose(move |datagram| datagram.from == desk || datagram.purpose != Purpose::Control);
    bus.run(ms(2000));
    bus.publish(feed, "a", 1);
    assert_eq!(bus.story(desk), [NewEpoch(feed)]);
    bus.run(ms(500));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)]);
    bus.net.heal();
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed), Back(feed), Got(feed, 1..=1)]);
}

#[test]
fn news_of_other_topics_does_not_pass_for_an_answer() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose(move |datagram| datagram.from == desk || datagram.purpose != Purpose::Control);
    bus.publish(feed, "a", 1);
    for train in 0..20 {
        bus.declare(feed, "train", &[&format!("train.{train}")]);
        bus.run(ms(100));
        if train >= 4 {
            assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)]);
        }
    }
    bus.net.heal();
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed), Back(feed), Got(feed, 1..=1)]);
}

/// A desk whose application takes exactly as long over "busy" as that takes to publish, and is two seconds behind.
fn two_seconds_behind() -> (Bus, Node, Node) {
    let (mut bus, feed, desk) = Bus::pair();
    let busy = bus.start_publisher("busy");
    bus.keep_publishing(busy, "busy", 1300, ms(10));
    bus.run(ms(500));
    bus.slow_down(desk, ms(20));
    bus.run(ms(4000));
    bus.slow_down(desk, ms(10));
    bus.run(ms(2000));
    (bus, feed, desk)
}

#[test]
fn a_desk_that_stays_two_seconds_behind_still_repairs_a_lost_last_message() {
    let (mut bus, feed, desk) = two_seconds_behind();
    bus.net.lose(move |it| it.from == feed && it.is_multicast && it.purpose != Purpose::Control);
    bus.publish(feed, "a", 1);
    bus.run(ms(100));
    bus.net.heal();
    bus.run(ms(60_000));
    assert_eq!(bus.account(desk, feed, "a"), [Got(feed, 1..=1)]);
}

#[test]
fn a_desk_that_stays_two_seconds_behind_still_finds_a_topic_whose_name_was_lost() {
    let (mut bus, feed, desk) = two_seconds_behind();
    bus.net.lose(move |it| it.is_multicast && matches!(it.body(), Body::Catalog(_)));
    bus.keep_publishing(feed, "new", 100, ms(1000));
    bus.run(ms(60_000));
    let found = bus.account(desk, feed, "new");
    assert!(matches!(found[..], [Got(..)]), "{found:?}");
}

#[test]
fn a_desk_that_stays_two_seconds_behind_is_still_told_of_a_close() {
    let is_untold = |wait: &u64| {
        let (mut bus, feed, desk) = two_seconds_behind();
        bus.run(ms(*wait));
        bus.close(feed);
        bus.run(ms(5000));
        !bus.story(desk).contains(&Closed(feed))
    };
    assert_eq!(Vec::from_iter((0..1200).step_by(10).filter(is_untold)), [0; 0], "after these waits, in ms");
}

#[test]
fn a_desk_whose_own_socket_overflows_between_polls_calls_nobody_silent() {
    let (mut bus, feed, desk) = Bus::pair();
    let busy = bus.start_publisher("busy");
    bus.keep_publishing(busy, "busy", 1300, Duration::from_micros(50));
    bus.run(ms(500));
    for pause in 0..60 {
        bus.pause(desk);
        bus.run(ms(200 + pause));
        bus.resume(desk);
        bus.run(ms(26));
    }
    let is_of_feed = |told: &Told| match told {
        Got(it, _) | Expired(it, _) | Gone(it, _) | GoneFrom(it, _) => *it == feed,
        NewEpoch(it) | Silent(it) | Back(it) | Closed(it) | NameConflict(it) => *it == feed,
        Unicast(it) | OverBudget(it) | Multicast(it) | Overtaken(it, _) => *it == feed,
        TooOld(it, _) | Refused(it, _) | RefusedFrom(it, _) | DroppedAt(it, _) | OverdueFrom(it, _) => *it == feed,
    };
    assert_eq!(Vec::from_iter(bus.story(desk).into_iter().filter(is_of_feed)), [NewEpoch(feed)]);
}

#[test]
fn a_desk_whose_socket_overflows_before_every_poll_still_finds_out_that_a_publisher_has_died() {
    let (mut bus, feed, desk) = Bus::pair();
    let busy = bus.start_publisher("busy");
    bus.keep_publishing(busy, "busy", 1300, Duration::from_micros(250));
    bus.run(ms(500));
    bus.crash(feed);
    for _ in 0..60 {
        bus.pause(desk);
        bus.run(ms(200));
        bus.resume(desk);
        bus.run(Duration::ZERO);
    }
    assert!(bus.story(desk).contains(&Silent(feed)));
}

#[test]
fn a_desk_that_polls_once_a_second_has_a_dead_publishers_notice_within_two_windows() {
    let (mut bus, feed, desk) = Bus::pair();
    let busy = bus.start_publisher("busy");
    bus.keep_publishing(busy, "busy", 1300, Duration::from_micros(200));
    bus.run(ms(500));
    bus.crash(feed);
    for _ in 0..20 {
        bus.pause(desk);
        bus.run(ms(1100));
        bus.resume(desk);
        bus.run(Duration::ZERO);
    }
    assert!(bus.screen(desk).is_behind(">"));
    let story = bus.story_of(desk, feed);
    assert!(story.contains(&GoneFrom(feed, 1)), "no open notice after two windows: {story:?}");
}

#[test]
fn an_application_that_was_slow_for_a_while_has_it_within_the_window() {
    let (mut bus, feed, desk) = Bus::pair();
    let busy = bus.start_publisher("busy");
    bus.keep_publishing(busy, "busy", 100, ms(1));
    bus.slow_down(desk, ms(4));
    bus.run(ms(1000));
    bus.crash(feed);
    bus.run(ms(3000));
    bus.slow_down(desk, Duration::ZERO);
    bus.run(ms(8000));
    assert!(bus.story_of(desk, feed).contains(&GoneFrom(feed, 1)), "no open notice a second after the window");
}

#[test]
fn messages_that_come_before_any_heartbeat_put_unnamed_topics_behind_at_once() {
    let mut bus = Bus::new();
    bus.settings.window = ms(1000);
    let (mut bus, feed, desk) = bus.with_pair();
    bus.net.cut(feed);
    bus.run(ms(1500));
    bus.publish(feed, "new", 1);
    bus.run(ms(300));
    bus.net.heal();
    bus.net.lose(|it| matches!(it.body(), Body::Heartbeat(_)));
    bus.publish(feed, "a", 1);
    bus.run(ms(2));
    assert_eq!(bus.account(desk, feed, "a"), [GoneFrom(feed, 1), Got(feed, 1..=1)]);
    assert!(bus.screen(desk).is_warned("new"));
}
