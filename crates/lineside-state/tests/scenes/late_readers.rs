//! An application that is late by just about `behind_after`, where each of its streams turns stale at another moment.

use lineside_seeds::KnownBug;
use lineside_state::{Pace, Update, WatchId};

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
fn a_watcher_with_twice_the_feeds_speed_catches_up_on_many_quiet_topics() {
    let bug = KnownBug::new("A watcher of many quiet topics that falls behind never catches up");
    bug.breaks("updates still wait", 1).in_script(|| {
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
        assert!(waiting < 100, "updates still wait: {waiting}");
    });
}

/// An application that takes 20 ms over each update of a thousand a second. Returns the two publishers, the desk and its watch.
fn slow_watcher() -> (Bus, [usize; 2], usize, WatchId) {
    let mut bus = Bus::new(1);
    let feeds = ["trains", "signals"].map(|name| {
        let feed = bus.start_feed(name);
        bus.put(feed, name, "time", "0");
        bus.complete(feed);
        feed
    });
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, ">", &["trains", "signals"]);
    bus.run(1000);
    (bus.desk(desk).update_us, bus.desk(desk).portion) = (20_000, 1);
    (bus, feeds, desk, watch)
}

#[test]
fn a_slow_watcher_is_given_no_change_that_has_waited_for_a_window_and_a_half() {
    let (mut bus, [trains, _], desk, watch) = slow_watcher();
    for millis in 0..12_000 {
        bus.put(trains, "trains", "time", &millis.to_string());
        bus.run(1);
        let pane = bus.pane(desk, watch, "trains", "trains");
        let shown: u64 = String::from_utf8_lossy(&pane.keys["time"]).parse().unwrap();
        assert!(millis - shown < 3200, "{shown} is shown at {millis}");
        assert!(millis >= 2000 || pane.lapses == 0, "changes were skipped at {millis}");
    }
    bus.desk(desk).update_us = 0;
    bus.run(500);
    bus.assert_shows(desk, watch, trains, "trains");
    assert_eq!(bus.synced(desk, watch).as_deref(), Some("signals trains"));
    assert!(bus.desk(desk).subscriber.counters().state_losses > 0);
}

#[test]
fn a_watch_is_not_complete_with_a_dead_publisher_though_its_events_wait() {
    let (mut bus, [trains, signals], desk, watch) = slow_watcher();
    bus.desk(desk).leave_unread();
    bus.put(trains, "trains", "time", "1");
    bus.run(600);
    assert!(bus.status(desk, watch).is_complete);
    bus.kill(signals);
    bus.run(600);
    let status = bus.status(desk, watch);
    assert!(!status.is_complete && status.waiting_for == ["signals"] && status.publishers == ["trains"], "{status:?}");
}

/// The bus checks every update.
#[test]
fn changes_that_expire_unread_leave_each_watch_an_exact_picture() {
    crate::members::for_seeds(0..20, |seed| {
        let (mut bus, mut feeds, desk, watch) = slow_watcher();
        bus.dice = fastrand::Rng::with_seed(seed);
        let mut second = bus.watch(desk, "*.0", &[]);
        for _ in 0..15_000 {
            let index = bus.dice.usize(..2);
            let (feed, name) = (feeds[index], ["trains", "signals"][index]);
            let (topic, key) = (format!("{name}.{}", bus.dice.u8(..3)), bus.dice.u8(..6).to_string());
            match bus.dice.u32(..4000) {
                0 => {
                    bus.kill(feed);
                    feeds[index] = bus.start_feed(name);
                    bus.complete(feeds[index]);
                }
                1 => {
                    bus.unwatch(desk, second);
                    second = bus.watch(desk, "*.0", &[]);
                }
                2 => bus.nodes[desk].is_cut = bus.dice.bool(),
                3..1000 => bus.delete(feed, &topic, &key),
                _ => bus.put(feed, &topic, &key, &bus.ms.to_string()),
            }
            bus.run(1);
        }
        bus.heal(desk);
        bus.desk(desk).update_us = 0;
        bus.run(3000);
        for feed in feeds {
            bus.feed(feed).topics.clone().keys().for_each(|topic| bus.assert_shows(desk, watch, feed, topic));
        }
        assert_eq!(bus.synced(desk, watch).as_deref(), Some("signals trains"));
    });
}
