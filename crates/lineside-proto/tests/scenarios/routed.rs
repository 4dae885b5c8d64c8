//! A routed publisher's quiet start, and publishers that routers or switches shut out.

use std::collections::HashSet;

use lineside_proto::Purpose;
use lineside_proto::wire::Body;

use crate::harness::Told::*;
use crate::harness::{Bus, Node, Sign, ms};

fn routed_bus() -> Bus {
    let mut bus = Bus::new();
    bus.settings.ttl = 3;
    bus
}

#[test]
fn routed_publishers_that_start_together_open_their_lanes_in_turn_and_deliver_meanwhile() {
    let mut bus = routed_bus();
    let desk = bus.start_subscriber(">");
    let feeds = ["a", "b", "c", "d"].map(|topic| {
        let feed = bus.start_publisher(topic);
        bus.declare(feed, topic, &[topic]);
        bus.keep_publishing(feed, topic, 100, ms(50));
        (feed, topic)
    });
    let on_lanes = bus.net.record(|datagram| datagram.purpose == Purpose::Data);
    bus.run(ms(550));
    for opened in 0..=4 {
        bus.run(ms(500));
        assert_eq!(HashSet::<_>::from_iter(on_lanes.borrow().iter().map(|it| it.from)).len(), opened);
    }
    bus.stop_publishing();
    bus.run(ms(100));
    feeds.into_iter().for_each(|(feed, topic)| bus.assert_got_all(desk, feed, topic));
    assert!(bus.worst_latency(desk) < ms(200), "{:?}", bus.worst_latency(desk));
    assert!(!bus.story(desk).iter().any(|told| matches!(told, Silent(_))), "{:?}", bus.story(desk));
}

#[test]
fn a_routed_publisher_that_is_busy_or_closes_does_not_wait_for_its_lanes() {
    for is_busy in [true, false] {
        let mut bus = routed_bus();
        let (desk, feed) = (bus.start_subscriber(">"), bus.start_publisher("feed"));
        bus.declare(feed, "a", &["a"]);
        bus.keep_publishing(feed, "a", 1000, ms(if is_busy { 1 } else { 50 }));
        bus.run(ms(200));
        bus.stop_publishing();
        if !is_busy {
            bus.close(feed);
        }
        bus.run(ms(100));
        assert!(!bus.publisher(feed).0.is_starting_quietly());
        bus.assert_got_all(desk, feed, "a");
    }
}

#[test]
fn one_lost_heartbeat_does_not_put_a_new_publishers_topic_behind() {
    for ttl in [1, 2] {
        let mut bus = Bus::new();
        bus.settings.ttl = ttl;
        let (desk, feed) = (bus.start_subscriber(">"), bus.start_publisher("feed"));
        bus.declare(feed, "a", &["a"]);
        bus.keep_publishing(feed, "a", 10, ms(5));
        bus.run(ms(400));
        let mut is_first = true;
        bus.net.lose(move |it| matches!(it.body(), Body::Heartbeat(_)) && std::mem::take(&mut is_first));
        bus.run(ms(1000));
        let (signs, latest) = (&bus.screen(desk).signs, bus.worst_latency(desk));
        assert!(signs.is_empty(), "with a ttl of {ttl}: {signs:?}, and a message took {latest:?}");
    }
}

/// A desk that hears one publisher of its topic, and a second on another host, whose multicast does not reach it.
fn with_one_shut_out(is_heard_by_the_first: bool) -> (Bus, Node, Node) {
    let (mut bus, _, desk) = routed_bus().with_pair();
    bus.subscriber(desk).0.set_publisher_ports(2..=17);
    bus.run(ms(2000));
    bus.net.host = 2;
    let second = bus.start_publisher("second");
    bus.net.lose(move |it| it.is_multicast && it.from == second && (it.to == desk || !is_heard_by_the_first));
    bus.keep_publishing(second, "a", 100, ms(10));
    (bus, second, desk)
}

fn run_to_the_end(bus: &mut Bus) {
    bus.run(ms(12_000));
    bus.stop_publishing();
    bus.run(ms(500));
}

#[test]
fn a_publisher_that_only_other_publishers_hear_is_found_by_unicast() {
    let (mut bus, second, desk) = with_one_shut_out(true);
    run_to_the_end(&mut bus);
    bus.assert_got_all(desk, second, "a");
}

#[test]
fn a_desk_that_cannot_find_it_is_behind_until_nobody_names_it() {
    let (mut bus, second, desk) = with_one_shut_out(true);
    bus.net.lose(move |it| it.from == second && it.to == desk);
    for time in [1200, 30_000] {
        bus.run(ms(time));
        assert_eq!(bus.screen(desk).signs, [Sign::Behind(">".into())]);
        let (subscriber, now) = bus.subscriber(desk);
        assert!(subscriber.freshness(now, "a").unwrap().is_behind);
    }
    bus.crash(second);
    bus.run(bus.settings.window + ms(200));
    assert_eq!(bus.screen(desk).signs, [Sign::Behind(">".into()), Sign::Current(">".into())]);
}

#[test]
fn a_listed_source_that_nobody_hears_is_found_by_unicast() {
    let (mut bus, second, desk) = with_one_shut_out(false);
    bus.subscriber(desk).0.set_sources(&[*second.address().ip()]);
    run_to_the_end(&mut bus);
    bus.assert_got_all(desk, second, "a");
}

#[test]
#[should_panic(expected = "its topic passes for current")]
fn a_publisher_that_nobody_hears_or_lists_is_not_missed_without_a_word() {
    let (mut bus, _, desk) = with_one_shut_out(false);
    run_to_the_end(&mut bus);
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.freshness(now, "a").unwrap().is_behind, "its topic passes for current");
}

#[test]
#[should_panic(expected = "its topic passes for current")]
fn nor_is_one_that_is_shut_out_beside_another_on_its_host() {
    let (mut bus, _, desk) = routed_bus().with_pair();
    bus.subscriber(desk).0.set_publisher_ports(2..=17);
    bus.run(ms(2000));
    let second = bus.start_publisher("second");
    bus.net.lose(move |it| it.is_multicast && it.from == second && it.to == desk);
    bus.keep_publishing(second, "a", 100, ms(10));
    run_to_the_end(&mut bus);
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.freshness(now, "a").unwrap().is_behind, "its topic passes for current");
}

#[test]
fn a_dead_host_that_a_paused_publisher_names_on_waking_greys_no_screen() {
    let (mut bus, first, desk) = Bus::pair();
    bus.net.host = 2;
    let second = bus.start_publisher("second");
    bus.run(ms(2000));
    bus.pause(first);
    bus.run(ms(200));
    bus.crash(second);
    bus.net.host = 3;
    bus.start_publisher("second");
    bus.run(ms(800));
    bus.resume(first);
    for _ in 0..20 {
        bus.run(ms(1000));
        let (subscriber, now) = bus.subscriber(desk);
        assert!(!subscriber.freshness(now, "a").unwrap().is_behind, "{:?}", bus.screen(desk).signs);
    }
}

#[test]
#[should_panic(expected = "a healthy screen was grey")]
fn nor_does_one_that_two_paused_publishers_name_in_turn() {
    let (mut bus, first, desk) = Bus::pair();
    bus.net.host = 2;
    let second = bus.start_publisher("second");
    bus.net.host = 3;
    let third = bus.start_publisher("third");
    bus.run(ms(2000));
    bus.pause(first);
    bus.pause(second);
    bus.run(ms(200));
    bus.crash(third);
    bus.net.host = 4;
    bus.start_publisher("third");
    bus.run(ms(800));
    bus.resume(first);
    bus.run(ms(400));
    bus.resume(second);
    bus.run(ms(5000));
    let (subscriber, now) = bus.subscriber(desk);
    assert!(!subscriber.freshness(now, "a").unwrap().is_behind, "a healthy screen was grey");
}

#[test]
fn a_host_that_was_heard_once_and_is_shut_out_now_is_still_missed() {
    let (mut bus, _, desk) = routed_bus().with_pair();
    bus.net.host = 2;
    let old = bus.start_publisher("second");
    bus.run(ms(2000));
    bus.crash(old);
    bus.run(ms(20_000));
    assert!(!bus.screen(desk).is_behind(">"));
    let new = bus.start_publisher("second");
    bus.net.lose(move |it| it.from == new && it.to == desk);
    bus.run(ms(1200));
    assert!(bus.screen(desk).is_behind(">"));
}

#[test]
fn a_life_that_a_mute_desk_never_admitted_greys_its_screen_for_a_window_and_no_longer() {
    for seed in 0..20 {
        let mut bus = Bus::seeded(seed);
        bus.settings.is_keyed = true;
        let desk = bus.start_subscriber(">");
        bus.subscriber(desk).0.set_publisher_ports(0..=15);
        let [first, _] = [2, 3].map(|host| {
            bus.net.host = host;
            let feed = bus.start_publisher(&format!("feed{host}"));
            bus.keep_publishing(feed, "a", 100, ms(10));
            feed
        });
        bus.run(ms(3000));
        bus.net.lose(move |it| it.from == desk);
        bus.run(ms(1000));
        bus.crash(first);
        bus.net.host = 4;
        let brief = bus.start_publisher("brief");
        bus.keep_publishing(brief, "b", 100, ms(10));
        bus.run(ms(2000));
        bus.crash(brief);
        bus.run(ms(1000));
        bus.net.heal();
        bus.run(ms(9500));
        assert!(!bus.screen(desk).is_behind(">"), "seed {seed}: {:?}", bus.screen(desk).signs);
    }
}
