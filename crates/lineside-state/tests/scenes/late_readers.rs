//! An application that is late by just about `behind_after`, where each of its streams turns stale at another moment.

use lineside_state::{Pace, Update};

use crate::bus::{Bus, Desk};

/// Each look at freshness goes through every stream. With a look for every few updates it would never catch up.
#[test]
fn a_late_reader_of_many_streams_can_read_for_a_while_between_two_looks_at_freshness() {
    let mut bus = Bus::with_defaults(1);
    let (feed, desk) = (bus.start_feed("box"), bus.start_desk(Pace::Every));
    let topics = Vec::from_iter((0..300).map(|n| format!("train.{n}")));
    topics.iter().for_each(|topic| bus.put(feed, topic, "km", "0"));
    bus.complete(feed);
    let watch = bus.watch(desk, "train.>", &["box"]);
    bus.run(2000);
    bus.desk(desk).portion = 0;
    for topic in &topics[1..] {
        bus.put(feed, topic, "km", "1");
        bus.run(1);
    }
    let mut looks = Vec::from_iter((0..100).map(|_| {
        bus.run(1);
        let (now, Desk { watches, subscriber, .. }) = (bus.now(), bus.desk(desk));
        watches.freshness_holds_until(now, subscriber, 0)
    }));
    looks.dedup();
    assert!(looks.len() <= 15, "{} looks in 100 ms", looks.len());
    bus.desk(desk).portion = usize::MAX;
    bus.run(100);
    assert!(topics.iter().all(|topic| !bus.pane(desk, watch, "box", topic).is_stale));
}

#[test]
fn a_late_reader_is_not_told_stale_of_a_stream_that_has_over_25_ms_left() {
    let mut bus = Bus::with_defaults(1);
    let (feed, desk) = (bus.start_feed("box"), bus.start_desk(Pace::Every));
    ["train.old", "train.young"].iter().for_each(|topic| bus.put(feed, topic, "km", "0"));
    bus.complete(feed);
    bus.watch(desk, "train.>", &["box"]);
    bus.run(2000);
    bus.desk(desk).portion = 0;
    for topic in ["train.old", "train.young"] {
        bus.put(feed, topic, "km", "1");
        bus.run(220);
    }
    let stale = bus.desk(desk).watches.updates().filter_map(|it| match it {
        Update::Stale { origin } => Some(origin.topic),
        _ => None,
    });
    assert_eq!(Vec::from_iter(stale), ["train.old"]);
}

/// Each change comes with a `Stale` and a `Fresh`, since the next change of its topic waits in the same late queue.
#[test]
#[should_panic(expected = "updates still wait")]
fn a_watcher_with_twice_the_feeds_speed_catches_up_on_many_quiet_topics() {
    let mut bus = Bus::with_defaults(1);
    let (feed, desk) = (bus.start_feed("box"), bus.start_desk(Pace::Every));
    let topics = Vec::from_iter((0..1000).map(|n| format!("train.{n}")));
    topics.iter().for_each(|topic| bus.put(feed, topic, "km", "0"));
    bus.complete(feed);
    bus.watch(desk, "train.>", &["box"]);
    bus.run(2000);
    bus.desk(desk).update_us = 500;
    for (millis, topic) in (0..7000).zip(topics.iter().cycle()) {
        bus.desk(desk).portion = if millis < 1000 { 0 } else { 2 };
        bus.put(feed, topic, "km", &millis.to_string());
        bus.run(1);
    }
    let waiting = bus.desk(desk).watches.updates().len();
    assert!(waiting < 100, "{waiting} updates still wait");
}
