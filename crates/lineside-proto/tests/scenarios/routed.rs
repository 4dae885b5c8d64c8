//! A routed publisher's quiet start, and publishers that routers or switches shut out.

use std::cell::Cell;
use std::collections::{HashMap, HashSet};
use std::rc::Rc;
use std::time::Duration;

use lineside_proto::wire::Body;
use lineside_proto::{Group, Purpose};
use lineside_seeds::KnownBug;

use crate::harness::Told::*;
use crate::harness::{Bus, FAR, NOW, Node, Router, Sign, ms};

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

/// Forty publishers of thirteen topics start together, behind routers in sparse mode. Each of four desks must get everything.
fn forty_start_together(bus: Bus, every: Duration, has_desk_beside: bool) -> Duration {
    forty_start_with(bus, 400, every, has_desk_beside).1
}

/// Returns the bus, and the longest that any message took.
fn forty_start_with(mut bus: Bus, bytes: usize, every: Duration, has_desk_beside: bool) -> (Bus, Duration) {
    let is_busy = every < ms(100);
    (bus.settings.ttl, bus.net.has_igmp_v2) = (3, true);
    bus.net.router.get_or_insert_default();
    // No two topics have the same audience, so each gets a lane.
    let wants = |desk: usize, topic: usize| topic >> desk & 1 == 1;
    let desks = [0, 1, 2, 3].map(|index| {
        bus.net.host = if has_desk_beside && index == 3 { 50 } else { FAR + index as u8 };
        let desk = bus.start_subscriber("none");
        for topic in (1..=13).filter(|&topic| wants(index, topic)) {
            bus.subscribe(desk, &format!("*.{topic}"), NOW);
        }
        desk
    });
    bus.run(ms(1200));
    if is_busy {
        // These stand for a thousand, each of which can have only a little of a publisher to itself.
        bus.settings.unicast_budget = 100_000;
        let mut fetched = HashMap::new();
        bus.net.lose(move |it| {
            let bytes = fetched.entry((it.from, it.to)).or_insert(0);
            *bytes += if it.purpose == Purpose::CatchUp && !it.is_multicast { it.bytes.len() } else { 0 };
            it.purpose == Purpose::CatchUp && !it.is_multicast && *bytes > 150_000
        });
    }
    let mut streams = Vec::new();
    for host in 1..=40 {
        bus.net.host = host;
        let feed = bus.start_publisher(&format!("feed{host}"));
        for (number, topic) in (1..=13).map(|number| (number, format!("feed{host}.{number}"))) {
            bus.declare(feed, &topic, &[&topic]);
            bus.keep_publishing(feed, &topic, bytes, every);
            streams.push((feed, number, topic));
        }
        bus.run(ms(2));
    }
    for desk in desks {
        bus.subscriber(desk).0.set_publisher_ports(4..=43);
    }
    bus.run(ms(12_000));
    bus.stop_publishing();
    bus.run(ms(1000));
    assert_eq!(desks.map(|desk| bus.subscriber(desk).0.counters().messages_lost), [0; 4], "Expired, at each desk");
    for (index, desk) in desks.into_iter().enumerate() {
        let wanted = streams.iter().filter(|stream| wants(index, stream.1));
        for &(feed, _, ref topic) in wanted {
            assert_eq!(bus.settled(desk, feed, topic), bus.published(feed, topic), "messages have yet to come");
            bus.assert_got_all_overdue_if_late(desk, feed, topic);
        }
        assert_eq!(bus.subscriber(desk).0.counters().without_multicast, 0);
        assert!(
            bus.worst_latency(desk) < ms(if is_busy { 8000 } else { 5000 }),
            "a message took {:?}",
            bus.worst_latency(desk)
        );
    }
    let latest = desks.into_iter().map(|desk| bus.worst_latency(desk)).max().unwrap();
    (bus, latest)
}

#[test]
fn forty_quiet_publishers_that_start_together_do_not_swamp_the_rendezvous_point() {
    forty_start_together(Bus::new(), ms(1300), false);
}

#[test]
fn forty_busy_publishers_that_start_together_do_not_swamp_the_rendezvous_point() {
    forty_start_together(Bus::new(), ms(50), false);
}

#[test]
fn forty_publishers_too_busy_for_one_lane_do_not_swamp_the_rendezvous_point_as_they_start() {
    forty_start_with(Bus::new(), 1000, ms(50), false);
}

/// Lanes opened by the clock, before their trees stood, and their messages then kept the routers from building any.
#[test]
fn busy_publishers_that_start_together_behind_slow_routers_lose_nothing() {
    let mut bus = Bus::new();
    bus.net.router = Some(Router::slower_by(ms(1)));
    forty_start_together(bus, ms(50), false);
}

/// All forty double their lanes at once, and must not move to them before their trees stand.
#[test]
fn forty_busy_publishers_lose_nothing_as_they_all_take_more_lanes_at_once() {
    forty_start_with(Bus::seeded(11), 1000, ms(50), false);
}

#[test]
fn desks_that_hear_no_probes_do_not_keep_a_crowds_lanes_shut_unless_they_are_most_of_its_listeners() {
    let mut bus = routed_bus();
    let [deaf, paused, _, _] = [(); 4].map(|()| bus.start_subscriber(">"));
    bus.net.lose(move |it| it.to == deaf && matches!(it.body(), Body::Probe(_)));
    let feeds = Vec::from_iter((0..10).map(|number| bus.start_publisher(&format!("feed{number}"))));
    feeds.iter().for_each(|&feed| bus.keep_publishing(feed, "a", 1000, ms(5)));
    bus.run(ms(500));
    bus.pause(paused);
    bus.run(ms(1500));
    assert!(feeds.iter().all(|&feed| !bus.publisher(feed).0.is_starting_quietly()));
}

/// They can never hear a probe, and kept everything back from the third for three quarters of the window.
#[test]
fn desks_without_multicast_do_not_keep_a_crowds_lanes_shut_even_as_most_of_its_listeners() {
    let mut bus = routed_bus();
    let feeds = Vec::from_iter((0..10).map(|number| bus.start_publisher(&format!("feed{number}"))));
    let [first, second, _] = [(); 3].map(|()| bus.start_subscriber(">"));
    bus.net.lose(move |it| it.is_multicast && [first, second].contains(&it.to));
    for desk in [first, second] {
        bus.subscriber(desk).0.set_peers(&Vec::from_iter(feeds.iter().map(|feed| feed.address())));
    }
    feeds.iter().for_each(|&feed| bus.keep_publishing(feed, "a", 1000, ms(5)));
    bus.run(ms(2500));
    assert!(feeds.iter().all(|&feed| !bus.publisher(feed).0.is_starting_quietly()));
}

/// Their slow heartbeats alone then keep the routers busy for longer than the window. Nothing expires, but what was held
/// back has yet to come at the end.
#[test]
fn busy_publishers_that_start_together_behind_very_slow_routers_lose_nothing() {
    let bug = KnownBug::new("Forty publishers that start together behind very slow routers are over a window late");
    bug.breaks("messages have yet to come", 1).in_script(|| {
        let mut bus = Bus::new();
        bus.net.router = Some(Router::slower_by(ms(3)));
        forty_start_together(bus, ms(50), false);
    });
}

fn with_a_short_window() -> Bus {
    let mut bus = Bus::new();
    bus.settings.window = ms(5000);
    bus
}

#[test]
fn forty_busy_publishers_lose_nothing_with_a_window_shorter_than_their_turns_to_start() {
    forty_start_together(with_a_short_window(), ms(50), false);
}

#[test]
fn forty_publishers_too_busy_for_one_lane_lose_nothing_as_they_start_with_a_short_window() {
    forty_start_with(with_a_short_window(), 1000, ms(50), false);
}

/// As in the lab's `sparse-beside`, what was held back came late, and far desks fetched it all.
#[test]
fn busy_ones_are_not_five_seconds_late_beside_a_desk_on_their_network() {
    let latest = forty_start_together(Bus::new(), ms(50), true);
    assert!(latest < ms(5000), "{latest:?}");
}

#[test]
fn forty_that_began_with_a_lane_each_come_to_have_all_their_lanes_a_few_at_a_time() {
    let (mut bus, _) = forty_start_with(Bus::new(), 400, ms(1300), false);
    let probes = bus.net.record(|it| matches!(it.body(), Body::Probe(_)));
    let mut trees = HashSet::new();
    for _ in 0..70 {
        bus.run(ms(1000));
        let before = trees.len();
        for probe in probes.take() {
            if let Body::Probe(lane) = probe.body() {
                trees.insert((probe.from, lane.group));
            }
        }
        assert!(trees.len() - before <= 50, "{} trees in a second", trees.len() - before);
    }
    assert!(trees.len() > 40 * 8, "only {} trees", trees.len());
}

/// It wants a twentieth of six feeds, which is 0.6 Mbit/s, and has a port of 3.
#[test]
fn the_few_first_lanes_of_a_crowd_do_not_overfill_the_port_of_a_desk_that_wants_little() {
    let mut bus = routed_bus();
    let (_full, thin) = (bus.start_subscriber(">"), bus.start_subscriber("*.0"));
    for number in 0..20 {
        let feed = bus.start_publisher(&format!("feed{number}"));
        for topic in (0..20).map(|topic| format!("feed{number}.{topic}")) {
            bus.declare(feed, &topic, &[&topic]);
            if number < 6 {
                bus.keep_publishing(feed, &topic, 240, ms(20));
            }
        }
    }
    bus.run(ms(9000));
    let arrivals = bus.net.record(move |it| it.to == thin);
    bus.run(ms(1000));
    let megabits = arrivals.take().iter().map(|it| it.bytes.len() + 66).sum::<usize>() as f64 * 8e-6;
    assert!(megabits < 3.0, "a window after the start it is still sent {megabits:.1} Mbit/s");
}

/// Their shadows' first packets took the routers' time from the lanes that were still to be built.
#[test]
fn a_few_desks_get_no_shadows_while_routers_build_a_crowds_lanes() {
    let mut bus = routed_bus();
    let desks = [(); 4].map(|()| bus.start_subscriber(">"));
    for number in 0..20 {
        let feed = bus.start_publisher(&format!("feed{number}"));
        bus.keep_publishing(feed, "a", 240, ms(20));
    }
    let is_cut = Rc::new(Cell::new(false));
    let seen = is_cut.clone();
    bus.net.lose(move |it| seen.get() && desks.contains(&it.to));
    let on_shadows = bus.net.record(|it| it.purpose == Purpose::CatchUp && it.is_multicast);
    for has_shadows in [false, true] {
        bus.run(ms(3500));
        is_cut.set(true);
        bus.run(ms(1000));
        is_cut.set(false);
        bus.run(ms(1000));
        assert_eq!(!on_shadows.take().is_empty(), has_shadows);
        assert!(desks.iter().all(|&desk| bus.subscriber(desk).0.counters().backlog_messages < 20));
    }
}

#[test]
fn a_desk_on_the_publishers_network_costs_the_far_ones_nothing() {
    forty_start_together(Bus::new(), ms(1300), true);
}

/// A router admits one of forty to the control group. That one names each of the others once in four seconds.
#[test]
fn a_far_desk_finds_those_that_one_publisher_names_before_it_names_them_again() {
    let mut bus = routed_bus();
    let desk = bus.start_subscriber(">");
    bus.subscriber(desk).0.set_publisher_ports(1..=40);
    let feeds = Vec::from_iter((2..42).map(|host| {
        bus.net.host = host;
        bus.start_publisher(&format!("feed{host}"))
    }));
    bus.net.lose(move |it| it.is_multicast && it.to == desk && it.from != feeds[0]);
    bus.run(ms(2500));
    assert_eq!(bus.subscriber(desk).0.counters().publishers, 40);
}

/// The few whom the router has admitted to the control group are heard only once too, and used to pass for that group's use.
#[test]
fn a_far_desk_reports_the_standby_group_again_if_a_router_has_lost_that_alone() {
    let mut bus = routed_bus();
    (bus.net.has_igmp_v2, bus.net.router) = (true, Some(Router::default()));
    let [_, desk] = [50, FAR].map(|host| {
        bus.net.host = host;
        bus.start_subscriber(">")
    });
    bus.subscriber(desk).0.set_publisher_ports(2..=17);
    bus.run(ms(1200));
    for host in 1..=12 {
        bus.net.host = host;
        let feed = bus.start_publisher(&format!("feed{host}"));
        bus.keep_publishing(feed, "a", 100, ms(100));
    }
    for is_lost in [false, true] {
        if is_lost {
            bus.net.forget(desk, bus.settings.standby_group());
        }
        bus.run(ms(7000));
        let counters = bus.subscriber(desk).0.counters();
        assert_eq!((counters.publishers, counters.without_multicast), (12, 0), "lost: {is_lost}");
        assert!(!bus.screen(desk).is_behind(">"));
    }
}

#[test]
fn a_desk_that_is_out_of_the_control_group_is_told_of_a_routed_publisher_that_crashes_in_its_quiet_start() {
    let mut bus = routed_bus();
    (bus.net.has_igmp_v2, bus.net.router, bus.net.host) = (true, Some(Router::default()), FAR);
    let desk = bus.start_subscriber(">");
    bus.run(ms(1010));
    assert!(!bus.net.groups_of(desk).contains(&Group::CONTROL));
    bus.net.host = 1;
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 3);
    bus.run(ms(50));
    bus.crash(feed);
    bus.run(bus.settings.window + ms(1000));
    let story = bus.story(desk);
    assert!(story.iter().any(|told| matches!(told, GoneFrom(life, _) if *life == feed)), "{story:?}");
}

/// Its switch forgets a host on which another process holds the control group, and will never let go of it.
fn forgotten_beside(neighbour: fn(&mut Bus) -> Node, ttl: u8) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    (bus.settings.ttl, bus.settings.unicast_budget, bus.net.has_igmp_v2) = (ttl, 50_000, true);
    let feed = bus.start_publisher("feed");
    bus.net.host = 2;
    let desk = bus.start_subscriber(">");
    bus.keep_publishing(feed, "a", 400, ms(2));
    neighbour(&mut bus);
    bus.run(ms(2000));
    bus.net.forget_host(desk);
    (bus, feed, desk)
}

fn paused_desk(bus: &mut Bus) -> Node {
    let neighbour = bus.start_subscriber(">");
    bus.run(ms(2000));
    bus.pause(neighbour);
    neighbour
}

#[test]
fn a_forgotten_desk_loses_nothing_and_meets_new_publishers_though_a_neighbour_holds_the_control_group() {
    let publisher = |bus: &mut Bus| bus.start_publisher("beside");
    for (neighbour, ttl) in [(paused_desk as fn(&mut Bus) -> Node, 1), (paused_desk, 3), (publisher, 1)] {
        let (mut bus, feed, desk) = forgotten_beside(neighbour, ttl);
        bus.net.host = 3;
        let mut feeds = vec![feed];
        // The switch has no querier, and so forgets again.
        for name in ["second", "third"] {
            bus.run(ms(3000));
            assert!(!bus.screen(desk).is_warned("a"), "{:?}", bus.screen(desk).signs);
            feeds.push(bus.start_publisher(name));
            bus.keep_publishing(feeds[feeds.len() - 1], "a", 100, ms(50));
            bus.run(ms(12_000));
            bus.net.forget_host(desk);
        }
        run_to_the_end(&mut bus);
        feeds.into_iter().for_each(|feed| bus.assert_got_all(desk, feed, "a"));
    }
}

#[test]
fn a_desk_that_hears_only_the_standby_group_stays_current_with_a_long_list() {
    let neighbour = |bus: &mut Bus| {
        let host = std::mem::replace(&mut bus.net.host, 1);
        let feed = bus.start_publisher("long");
        (0..5000).for_each(|n| bus.declare(feed, &format!("t.{n}"), &[&format!("t.{n}")]));
        bus.keep_publishing(feed, "t.2500", 400, ms(2));
        bus.net.host = host;
        paused_desk(bus)
    };
    for ttl in [1, 3] {
        let (mut bus, _, desk) = forgotten_beside(neighbour, ttl);
        bus.run(ms(3000));
        assert_eq!(bus.subscriber(desk).0.counters().topics_behind, 0, "with a ttl of {ttl}");
    }
}

#[test]
fn a_desk_that_starts_beside_a_paused_desk_that_is_forgotten_gets_every_message() {
    for ttl in [1, 3] {
        let (mut bus, feed, _) = forgotten_beside(paused_desk, ttl);
        let (before, desk) = (*bus.published(feed, "a").end(), bus.start_subscriber(">"));
        run_to_the_end(&mut bus);
        let (account, last) = (bus.account(desk, feed, "a"), *bus.published(feed, "a").end());
        assert!(
            matches!(&account[..], [Got(_, got)] if *got.start() <= before + 1 && *got.end() == last),
            "{account:?}"
        );
    }
}

#[test]
fn a_forgotten_desk_finds_a_publisher_though_a_paused_neighbour_holds_the_standby_group_too() {
    let mut bus = Bus::new();
    bus.net.has_igmp_v2 = true;
    let neighbour = bus.start_subscriber(">");
    bus.run(ms(1200));
    bus.pause(neighbour);
    bus.net.forget_host(neighbour);
    let desk = bus.start_subscriber(">");
    bus.net.host = 2;
    bus.start_publisher("feed");
    bus.run(ms(10_000));
    assert_eq!(bus.subscriber(desk).0.counters().publishers, 1, "it hears nobody");
}

#[test]
fn a_desk_leaves_the_standby_group_once_the_control_group_is_back() {
    let (mut bus, _, desk) = forgotten_beside(paused_desk, 1);
    let standby = bus.settings.standby_group();
    bus.run(ms(3000));
    assert!(bus.net.groups_of(desk).contains(&standby));
    bus.net.query();
    bus.run(ms(1200));
    for _ in 0..100 {
        assert!(!bus.net.groups_of(desk).contains(&standby));
        bus.run(ms(50));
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

/// A command stops once its lag is less than the time since it was told to.
#[test]
fn a_shut_out_publisher_counts_in_a_desks_lag_from_when_it_is_first_named() {
    let (mut bus, _, desk) = with_one_shut_out(true);
    bus.run(ms(200));
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.lag(now).unwrap() >= ms(200));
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
fn a_publisher_that_nobody_hears_or_lists_is_not_missed_without_a_word() {
    let (mut bus, second, desk) = with_one_shut_out(false);
    run_to_the_end(&mut bus);
    bus.assert_got_all(desk, second, "a");
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.freshness(now, "a").unwrap().is_behind, "its topic passes for current");
}

#[test]
fn a_publisher_that_is_shut_out_beside_another_on_its_host_is_not_missed_without_a_word() {
    let (mut bus, _, desk) = routed_bus().with_pair();
    bus.subscriber(desk).0.set_publisher_ports(2..=17);
    bus.run(ms(2000));
    let second = bus.start_publisher("second");
    bus.net.lose(move |it| it.is_multicast && it.from == second && it.to == desk);
    bus.keep_publishing(second, "a", 100, ms(10));
    run_to_the_end(&mut bus);
    bus.assert_got_all(desk, second, "a");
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
fn a_dead_host_that_two_paused_publishers_name_in_turn_greys_no_screen() {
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
