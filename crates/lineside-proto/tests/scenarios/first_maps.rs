//! When publishers choose their lanes. Each change costs every listener a leave and a join.

use std::collections::BTreeSet;
use std::time::Duration;

use lineside_proto::wire::Body;

use crate::harness::{Bus, Node, ms};

/// Forty publishers of 50 topics start 2 ms apart. `look` is called after each.
fn start_crowd(bus: &mut Bus, mut look: impl FnMut(&Bus)) -> Vec<Node> {
    let start = |number| {
        let feed = bus.start_publisher(&format!("feed{number}"));
        (0..50).map(|n| format!("t.{number}.{n}")).for_each(|topic| bus.declare(feed, &topic, &[&topic]));
        bus.run(ms(2));
        look(bus);
        feed
    };
    (0..40).map(start).collect()
}

#[test]
fn publishers_that_start_together_keep_their_pace_and_make_a_desk_leave_few_groups() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("t.*.7");
    let beats = bus.net.record(move |it| it.to == desk && matches!(it.body(), Body::Heartbeat(_)));
    let mut joined = BTreeSet::new();
    start_crowd(&mut bus, |bus| joined.extend(bus.net.groups_of(desk).clone()));
    for _ in 0..92 {
        bus.run(ms(10));
        joined.extend(bus.net.groups_of(desk).clone());
    }
    let (left, beats) = (joined.len() - bus.net.groups_of(desk).len(), beats.borrow().len());
    assert!(left <= 4 && beats < 40 * 32, "it left {left} groups, and heard {beats} heartbeats in a second");
}

#[test]
fn a_publisher_with_something_to_send_does_not_wait_for_the_crowd() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("t.20.7");
    let feed = start_crowd(&mut bus, |_| {})[20];
    let on_lanes = bus.net.record(move |it| it.to == desk && matches!(it.body(), Body::Data(_)));
    bus.keep_publishing(feed, "t.20.7", 100, ms(1));
    bus.run(ms(50));
    assert!(!on_lanes.borrow().is_empty());
    bus.stop_publishing();
    bus.run(ms(100));
    bus.assert_got_all(desk, feed, "t.20.7");
    assert!(bus.worst_latency(desk) < ms(50), "{:?}", bus.worst_latency(desk));
}

/// Twelve thin feeds whose first maps pair topics that 200 desks want with busier ones that they do not. Returns the uptime
/// at which each first announces a move. `run` lets 150 ms pass.
fn first_moves(mut run: impl FnMut(&mut Bus, &[Node])) -> Vec<Duration> {
    let mut bus = Bus::new();
    bus.settings.groups = 40;
    let desks = Vec::from_iter((0..200).map(|_| bus.start_subscriber("t.*.0")));
    let start = |number| {
        let feed = bus.start_publisher(&format!("feed{number}"));
        (0..4).map(|n| format!("t.{number}.{n}")).for_each(|topic| bus.declare(feed, &topic, &[&topic]));
        feed
    };
    let feeds = Vec::from_iter((0..12).map(start));
    bus.run(ms(1000));
    let desk = desks[0];
    let moves = bus.net.record(move |it| {
        it.to == desk
            && matches!(it.body(), Body::Heartbeat(beat) if beat.streams.clone().any(|it| it.next_route.is_some()))
    });
    for _ in 0..35 {
        (0..).zip(&feeds).for_each(|(number, &feed)| bus.publish(feed, &format!("t.{number}.1"), 10));
        run(&mut bus, &feeds);
    }
    let first_of = |&feed: &Node| match moves.borrow().iter().find(|it| it.from == feed)?.body() {
        Body::Heartbeat(beat) => Some(beat.uptime),
        _ => None,
    };
    feeds.iter().filter_map(first_of).collect()
}

#[test]
fn thin_feeds_of_a_crowd_move_in_turn() {
    let moves = first_moves(|bus, _| bus.run(ms(150)));
    let spread = moves.iter().max().zip(moves.iter().min()).map(|(last, first)| *last - *first);
    assert!(moves.len() >= 6 && spread > Some(ms(1000)), "{moves:?}");
}

#[test]
fn thin_feeds_do_not_move_while_they_are_starved() {
    let moves = first_moves(|bus, feeds| {
        feeds.iter().for_each(|&feed| bus.pause(feed));
        bus.run(ms(148));
        feeds.iter().for_each(|&feed| bus.resume(feed));
        bus.run(ms(2));
    });
    assert_eq!(moves, []);
}
