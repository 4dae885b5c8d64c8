//! A publisher sets the pace of its desks' requests, so that its work has a ceiling and lateness breeds none.

use lineside_proto::Group;
use lineside_proto::wire::Body;

use crate::harness::{Bus, Node, ms};

fn crowd(desks: usize) -> (Bus, Node, Vec<Node>) {
    let mut bus = Bus::new();
    let desks = (0..desks).map(|_| bus.start_subscriber("t")).collect();
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "t", &["t"]);
    bus.run(ms(3000));
    (bus, feed, desks)
}

/// Lets it run for 2 ms in every 300, so many times.
fn starve(bus: &mut Bus, feed: Node, times: usize) {
    for _ in 0..times {
        bus.pause(feed);
        bus.run(ms(298));
        bus.resume(feed);
        bus.run(ms(2));
    }
}

#[test]
fn desks_ask_a_starved_publisher_about_once_for_each_loss_and_draw_no_parity() {
    let (mut bus, feed, desks) = crowd(400);
    bus.enlarge_socket(feed);
    starve(&mut bus, feed, 10);
    let requests = bus.net.record(move |it| it.to == feed && !it.is_multicast);
    let lossy = desks[..40].to_vec();
    bus.net.lose(move |it| lossy.contains(&it.to) && matches!(it.body(), Body::Data(_)));
    for _ in 0..3 {
        bus.publish(feed, "t", 1);
        starve(&mut bus, feed, 4);
    }
    let count = |is_kind: fn(&Body<'_>) -> bool| requests.borrow().iter().filter(|it| is_kind(&it.body())).count();
    let for_repair = count(|it| matches!(it, Body::Nak(_) | Body::Fetch(_)));
    assert!(for_repair <= 3 * 40 * 3, "{for_repair} requests for 120 losses");
    assert!(count(|_| true) - for_repair < 400, "{} others", count(|_| true) - for_repair);
    assert_eq!(bus.publisher(feed).0.counters().parity_sent, 0);
    bus.run(ms(1000));
    desks.iter().for_each(|&desk| bus.assert_got_all(desk, feed, "t"));
}

#[test]
fn a_crowd_that_is_all_in_trouble_reports_at_the_fixed_rate_and_is_still_counted() {
    let (mut bus, feed, _) = crowd(600);
    let dead = bus.start_publisher("dead");
    bus.declare(dead, "t", &["t"]);
    bus.run(ms(2000));
    bus.crash(dead);
    // The delay grows by the reports that come beyond the rate, so it takes a round of them to settle.
    bus.run(ms(12_000));
    let reports = bus.net.record(move |it| it.to == feed && matches!(it.body(), Body::Hello(_)));
    bus.run(ms(10_000));
    assert!((750..1000 + 300).contains(&reports.borrow().len()), "{}", reports.borrow().len());
    assert_eq!(bus.publisher(feed).0.counters().subscribers, 600);
}

/// Their replays used to share one speed of a thin feed, which paid about thirty such debts a second.
#[test]
fn the_slight_debts_of_a_crowd_are_each_paid_for_one_fetch() {
    let (mut bus, feed, desks) = crowd(300);
    let fetches = bus.net.record(|it| matches!(it.body(), Body::Fetch(_)));
    bus.net.lose(|it| matches!(it.body(), Body::Data(_) | Body::Probe(_)));
    bus.try_publish(feed, "t", 400).unwrap();
    bus.run(ms(100));
    desks.iter().for_each(|&desk| bus.assert_got_all(desk, feed, "t"));
    bus.run(ms(400));
    assert_eq!(fetches.borrow().len(), 300);
}

#[test]
fn a_silent_lane_is_joined_again_only_once_its_publisher_is_no_longer_starved() {
    let (mut bus, feed, desks) = crowd(200);
    let (desk, other) = (desks[0], desks[1]);
    let hellos = bus.net.record(move |it| it.from == other && matches!(it.body(), Body::Hello(_)));
    bus.run(ms(6000));
    let hello = hellos.borrow()[0].bytes.clone();
    let run_late = |bus: &mut Bus| {
        let (publisher, now) = bus.publisher(feed);
        publisher.handle_waiting_datagram(now, ms(300), other.address(), &hello);
        bus.run(ms(25));
    };
    (0..20).for_each(|_| run_late(&mut bus));
    let lanes = Vec::from_iter(bus.net.groups_of(desk).iter().copied().filter(|&it| it != Group::CONTROL));
    lanes.into_iter().for_each(|group| bus.net.forget(desk, group));
    let arrived = bus.net.record(move |it| it.to == desk && it.is_multicast && matches!(it.body(), Body::Data(_)));
    for _ in 0..15 {
        bus.publish(feed, "t", 1);
        (0..6).for_each(|_| run_late(&mut bus));
    }
    assert!(arrived.borrow().is_empty(), "it reminded the switch");
    for _ in 0..15 {
        bus.publish(feed, "t", 1);
        bus.run(ms(150));
    }
    assert!(!arrived.borrow().is_empty(), "it never did");
    bus.assert_got_all(desk, feed, "t");
}
