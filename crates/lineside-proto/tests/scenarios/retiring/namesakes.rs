//! Topics that have had one name, one after another.

use lineside_proto::wire::Body;
use lineside_proto::{Event, Purpose};

use super::{pair, publish, retire, start_desk, take_events, told};
use crate::harness::{Bus, NOW, ms};

#[test]
fn a_rewind_after_unsubscribing_does_not_retire_the_living_topic_of_a_name() {
    for is_answered in [true, false] {
        let mut bus = Bus::new();
        let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, "unused"));
        retire(&mut bus, feed, "a", 1);
        bus.run(ms(2000));
        let first = bus.subscribe(desk, "a", NOW);
        bus.run(ms(500));
        publish(&mut bus, feed, "a", 1);
        bus.run(ms(500));
        assert_eq!(told(&mut bus, desk), ["a 2"]);
        bus.net.lose(move |it| !is_answered && matches!(it.body(), Body::Located(_)));
        bus.unsubscribe(desk, first);
        bus.subscribe(desk, "a", ms(9000));
        bus.run(ms(if is_answered { 1000 } else { 21_000 }));
        assert_eq!(told(&mut bus, desk), ["a 1.. Overdue", "a 1..1 Overtaken"][usize::from(is_answered)..]);
    }
}

#[test]
fn forgotten_topics_of_one_name_end_in_order_though_the_catalog_lists_the_later_first() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, "unused"));
    ["a", "neighbour", "between"].iter().for_each(|topic| _ = publish(&mut bus, feed, topic, 1));
    bus.run(ms(500));
    bus.net.lose(|it| matches!(it.body(), Body::Located(_)));
    bus.subscribe(desk, "a", NOW);
    bus.run(ms(100));
    retire(&mut bus, feed, "a", 0);
    publish(&mut bus, feed, "a", 0);
    bus.run(ms(100));
    bus.net.lose(|it| !matches!(it.body(), Body::Heartbeat(_)));
    // The first topic's tombstone is joined to its neighbour's, which comes last.
    ["a", "neighbour"].iter().for_each(|topic| retire(&mut bus, feed, topic, 0));
    bus.run(ms(100));
    bus.net.lose(|_| true);
    bus.pause(desk);
    bus.run(ms(25_000));
    bus.net.heal();
    bus.net.lose(|it| matches!(it.body(), Body::Heartbeat(_) | Body::Located(_)));
    bus.resume(desk);
    bus.run(ms(300));
    let mut ends = Vec::new();
    take_events(&mut bus, desk, |event| {
        ends.extend(if let Event::Retired(it) = event { Some(it.topic_id) } else { None })
    });
    assert!(ends.len() == 2 && ends.is_sorted(), "{ends:?}");
}

#[test]
fn a_desk_that_is_behind_when_it_unsubscribes_gets_one_notice_for_the_topics_of_a_name() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, "unused"));
    let subscription = bus.subscribe(desk, "a", NOW);
    publish(&mut bus, feed, "a", 1);
    bus.run(ms(500));
    bus.pause(desk);
    bus.run(ms(1000));
    retire(&mut bus, feed, "a", 1);
    publish(&mut bus, feed, "a", 1);
    bus.run(ms(100));
    bus.unsubscribe(desk, subscription);
    bus.resume(desk);
    bus.run(ms(10));
    publish(&mut bus, feed, "a", 1);
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), ["a 1.. Unsubscribed"]);
}

#[test]
fn a_burst_that_comes_before_its_topics_name_needs_no_fetch() {
    let (mut bus, feed, desk) = pair();
    bus.run(ms(2000));
    bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
    retire(&mut bus, feed, "a", 0);
    for _ in 0..50 {
        publish(&mut bus, feed, "a", 100);
        bus.run(ms(1));
    }
    bus.net.heal();
    bus.net.lose(|it| it.purpose == Purpose::Fetch);
    bus.run(ms(300));
    assert_eq!(told(&mut bus, desk).last().unwrap(), "a 5001");
    assert_eq!(bus.subscriber(desk).0.counters().held_bytes, 0);
}

#[test]
fn a_forgotten_retirement_is_told_before_the_messages_of_a_namesake_that_is_pages_ahead_of_its_tombstone() {
    let (mut bus, feed, desk) = pair();
    let window = bus.settings.window;
    publish(&mut bus, feed, "b", 0);
    bus.run(ms(200));
    bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
    retire(&mut bus, feed, "a", 0);
    bus.run(window);
    publish(&mut bus, feed, "a", 0);
    let others = Vec::from_iter((0..500).map(|it| format!("another.topic.{it}")));
    bus.declare(feed, "others", &Vec::from_iter(others.iter().map(String::as_str)));
    // The tombstone of "a" is merged into its neighbour's.
    retire(&mut bus, feed, "b", 0);
    bus.run(window * 3);
    publish(&mut bus, feed, "a", 1);
    bus.run(ms(100));
    bus.net.heal();
    bus.run(ms(500));
    let of_a = told(&mut bus, desk).into_iter().filter(|it| it.starts_with("a "));
    assert_eq!(Vec::from_iter(of_a), ["a 2.. Overdue", "a 2.. Expired", "a retired", "a 2"]);
}
