//! When publishers choose their lanes. Each change costs every listener a leave and a join.

use std::collections::BTreeSet;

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
