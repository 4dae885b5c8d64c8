//! A bus whose `max_datagram` has been raised, and paths that do not carry so much.

use std::cell::{Cell, RefCell};
use std::rc::Rc;
use std::time::Duration;

use lineside_proto::Purpose;
use lineside_proto::wire::Body;
use lineside_seeds::KnownBug;

use crate::harness::Told::*;
use crate::harness::{Bus, Datagram, Fate, Node, ms};

const ETHERNET: usize = 1500 - 28;
const JUMBO: usize = 9000 - 28;
const SMALLEST_TUNNEL: usize = 1280 - 28;

/// A busy feed of short messages, with large ones among them.
fn busy_bus(mut bus: Bus, max_datagram: usize, desks: usize) -> (Bus, Node, Vec<Node>) {
    bus.settings.max_datagram = max_datagram;
    let (feed, desks) = (bus.start_publisher("feed"), (0..desks).map(|_| bus.start_subscriber(">")).collect());
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(250));
    bus.keep_publishing(feed, "a", 300, Duration::from_micros(250));
    bus.keep_publishing(feed, "a", 20_000, ms(20));
    bus.run(ms(1500));
    (bus, feed, desks)
}

/// Every desk has had every message within a second, and none was told that the publisher was silent.
#[track_caller]
fn assert_all_served(bus: &mut Bus, feed: Node, desks: &[Node]) {
    bus.stop_publishing();
    bus.run(ms(500));
    for &desk in desks {
        bus.assert_got_all(desk, feed, "a");
        assert!(!bus.story_of(desk, feed).contains(&Silent(feed)), "{desk:?} called it silent");
        assert!(bus.worst_latency(desk) < ms(1000), "{desk:?} waited {:?}", bus.worst_latency(desk));
    }
}

#[test]
fn a_desk_that_long_packets_do_not_reach_loses_nothing_and_delays_no_other() {
    for max_datagram in [ETHERNET, JUMBO] {
        let (mut bus, feed, desks) = busy_bus(Bus::new(), max_datagram, 3);
        let desk = desks[0];
        bus.net.lose(move |it| (it.to == desk || it.from == desk) && it.bytes.len() > SMALLEST_TUNNEL);
        bus.net.lose_at_random(0.01);
        let long = bus.net.record(move |it| it.to != desk && it.bytes.len() > SMALLEST_TUNNEL);
        bus.run(ms(12_000));
        assert!(long.borrow().len() > 100, "only {} packets were long", long.borrow().len());
        assert_all_served(&mut bus, feed, &desks);
        assert!(desks[1..].iter().all(|&other| bus.worst_latency(other) < ms(250)));
    }
}

#[test]
fn desks_behind_a_tunnel_lose_nothing_though_the_feed_exceeds_the_unicast_budget() {
    for (behind_it, all) in [(1, 3), (2, 9)] {
        let mut bus = Bus::new();
        bus.settings.unicast_budget = 1 << 20;
        let (mut bus, feed, desks) = busy_bus(bus, ETHERNET, all);
        let narrow = desks[..behind_it].to_vec();
        bus.net.lose(move |it| narrow.contains(&it.to) && it.bytes.len() > SMALLEST_TUNNEL);
        bus.run(ms(3000));
        assert_all_served(&mut bus, feed, &desks);
    }
}

#[test]
fn a_tunnel_before_several_desks_or_a_hundred_loses_nothing() {
    for (max_datagram, behind_it, all) in
        [(ETHERNET, 2, 9), (ETHERNET, 9, 9), (JUMBO, 2, 9), (JUMBO, 9, 9), (ETHERNET, 100, 100)]
    {
        let (mut bus, feed, desks) = busy_bus(Bus::new(), max_datagram, all);
        let narrow = desks[..behind_it].to_vec();
        bus.net.lose(move |it| narrow.contains(&it.to) && it.bytes.len() > SMALLEST_TUNNEL);
        bus.run(ms(4000));
        assert_all_served(&mut bus, feed, &desks);
    }
}

#[test]
fn a_tunnel_whose_delay_swings_leaves_no_desk_behind() {
    (0..8).for_each(|seed| assert_current_through_swinging_tunnel(seed, Bus::new().settings.max_datagram));
}

/// Heavy loss beside a queue is taken for a full link, so the desk fetches at its least speed.
#[test]
fn a_tunnel_whose_delay_swings_leaves_no_desk_behind_though_max_datagram_is_too_long_for_it() {
    let bug = KnownBug::new("A desk stays behind a tunnel whose delay swings, if `max_datagram` is too long for it");
    bug.breaks("the desk was left behind", 8)
        .in_seeds(0..8, |seed| assert_current_through_swinging_tunnel(seed, ETHERNET));
}

fn assert_current_through_swinging_tunnel(seed: u64, max_datagram: usize) {
    let mut bus = Bus::seeded(seed);
    bus.settings.max_datagram = max_datagram;
    let (feed, desks) = (bus.start_publisher("feed"), [(); 3].map(|()| bus.start_subscriber(">")));
    let (desk, delay) = (desks[0], Rc::new(Cell::new(Duration::ZERO)));
    let late_by = delay.clone();
    bus.net.lose(move |it| it.to == desk && it.bytes.len() > 1400 - 28);
    bus.net.filter(move |it, _| if it.to == desk { Fate::Late(late_by.get()) } else { Fate::Arrives });
    bus.keep_publishing(feed, "a", 200, ms(20));
    bus.keep_publishing(feed, "a", 2500, ms(20));
    // A queue fills and drains.
    let steps = 10 + 5 * seed;
    for step in 0..800 {
        delay.set(ms((step % (2 * steps)).min(2 * steps - step % (2 * steps)) * 3));
        bus.run(ms(10));
    }
    bus.run(ms(2000));
    bus.stop_publishing();
    bus.run(ms(500));
    desks[1..].iter().for_each(|&desk| bus.assert_got_all(desk, feed, "a"));
    assert_eq!(bus.settled(desk, feed, "a"), bus.published(feed, "a"), "the desk was left behind");
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_path_that_is_only_a_few_bytes_too_narrow_costs_under_a_second() {
    let mut bus = Bus::new();
    bus.settings.max_datagram = ETHERNET;
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    bus.declare(feed, "a", &["a"]);
    bus.run(ms(250));
    let too_long = bus.net.record(move |it| it.to == desk && it.bytes.len() > 1458 - 28);
    bus.net.lose(move |it| it.to == desk && it.bytes.len() > 1458 - 28);
    for turn in 0..500 {
        bus.try_publish(feed, "b", 1390 + turn % 13).unwrap();
        if turn % 50 == 0 {
            bus.try_publish(feed, "a", 3000).unwrap();
        }
        bus.run(ms(10));
    }
    assert!(!too_long.borrow().is_empty());
    assert_all_served(&mut bus, feed, &[desk]);
}

fn reports_of_a_small_mtu(bus: &mut Bus) -> Rc<RefCell<Vec<Datagram>>> {
    bus.net.record(|it| matches!(it.body(), Body::Hello(hello) if hello.report.gets_only_short))
}

fn assert_reports_an_mtu_below_1280() -> Bus {
    let (mut bus, feed, _) = Bus::pair();
    bus.net.lose(|it| it.bytes.len() > 1000);
    let reports = reports_of_a_small_mtu(&mut bus);
    bus.try_publish(feed, "a", 1400).unwrap();
    bus.run(ms(8000));
    assert!(!reports.borrow().is_empty(), "no report tells of its path");
    bus
}

#[test]
fn a_desk_that_has_lost_all_multicast_blames_no_table_when_its_copies_of_lanes_stay_away() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.keep_publishing(feed, "a", 100, ms(5));
    bus.run(ms(500));
    bus.net.lose(|it| it.is_multicast || matches!(it.body(), Body::Data(_) | Body::Probe(_) | Body::Parity(_)));
    bus.run(ms(5000));
    let counters = bus.subscriber(desk).0.counters();
    assert_eq!((counters.without_multicast, counters.silent_lanes), (1, 0));
}

/// `top`, and `doctor` on any other host, know only what the desk reports.
#[test]
fn a_desk_reports_an_mtu_below_1280_while_it_lacks_a_long_message() {
    assert_reports_an_mtu_below_1280();
}

#[test]
fn a_desk_reports_an_mtu_below_1280_until_its_path_is_mended() {
    let mut bus = assert_reports_an_mtu_below_1280();
    for is_mended in [false, true] {
        if is_mended {
            bus.net.heal();
        }
        bus.run(ms(if is_mended { 1500 } else { 10_000 }));
        let reports = reports_of_a_small_mtu(&mut bus);
        bus.run(ms(2000));
        assert_eq!(reports.borrow().is_empty(), is_mended, "its reports are out of date");
    }
}

#[test]
fn a_desk_whose_fetches_go_unanswered_for_another_reason_reports_no_small_mtu() {
    let no_unicast: fn(&Datagram) -> bool =
        |it| matches!(it.body(), Body::Welcome(_) | Body::SizeProbe(_) | Body::Fetch(_));
    let passed_over: fn(&Datagram) -> bool = |it| matches!(it.body(), Body::SizeProbe(_) | Body::Fetch(_));
    for (is_lost, bytes) in [(no_unicast, 100), (passed_over, 1300)] {
        let (mut bus, feed, _) = Bus::pair();
        bus.keep_publishing(feed, "a", bytes, ms(700));
        bus.run(ms(1000));
        let reports = reports_of_a_small_mtu(&mut bus);
        bus.net.lose(move |it| is_lost(it) || matches!(it.purpose, Purpose::Repair | Purpose::Parity));
        bus.net.lose_next(1, Purpose::Data);
        bus.run(ms(9000));
        assert!(reports.borrow().is_empty(), "it blames the MTU, with messages of {bytes} bytes");
    }
}
