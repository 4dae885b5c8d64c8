//! `Current` never comes ahead of what it covers, and `Behind` states the lag at the moment that it is handed over.

use lineside_proto::Event;
use lineside_proto::wire::Body;

use crate::harness::{Bus, NOW, Node, Told, ms};

#[test]
fn a_topic_is_behind_while_its_rewinds_notice_waits() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("busy"));
    bus.publish(feed, "quiet", 5);
    bus.run(ms(1000));
    bus.subscribe(desk, "quiet", NOW);
    bus.run(ms(100));
    bus.publish(feed, "quiet", 1);
    bus.run(ms(100));
    bus.slow_down(desk, ms(5));
    bus.publish(feed, "busy", 200);
    bus.run(ms(20));
    bus.subscribe(desk, "quiet", ms(1210 + 20));
    bus.run(ms(20));
    while !bus.account(desk, feed, "quiet").contains(&Told::Overtaken(feed, 1..=5)) {
        assert!(bus.screen(desk).is_behind("quiet") && bus.now() < ms(3000), "at {:?}", bus.now());
        bus.run(ms(10));
    }
    bus.run(ms(100));
    assert!(!bus.screen(desk).is_behind("quiet"));
}

#[test]
fn a_dead_publishers_topic_stays_behind_until_its_successor_has_named_its_topics() {
    for has_the_topic in [true, false] {
        let (mut bus, old, desk) = Bus::pair();
        bus.crash(old);
        bus.run(ms(1000));
        bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
        let new = bus.start_publisher("feed");
        bus.publish(new, if has_the_topic { "a" } else { "b" }, 1);
        bus.net.cut(desk);
        bus.run(ms(1000));
        bus.net.heal();
        bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
        for _ in 0..100 {
            bus.run(ms(10));
            assert!(bus.screen(desk).is_behind("a"), "at {:?}", bus.now());
        }
        bus.net.heal();
        bus.run(ms(1000));
        assert!(!bus.screen(desk).is_warned("a"));
    }
}

#[test]
fn behind_states_the_lag_when_the_application_takes_it() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.set_away(desk, true);
    bus.publish(feed, "a", 1);
    bus.run(ms(8000));
    let (subscriber, now) = bus.subscriber(desk);
    let Some(Event::Behind(behind)) = subscriber.events(now).next() else { panic!("it is not behind") };
    assert!((ms(8000)..ms(8010)).contains(&behind.lag), "{behind:?}");
}

/// A publisher with a pledge, whose source goes once it has published on these topics.
fn start_and_lapse(bus: &mut Bus, name: &str, topics: &[&str]) -> Node {
    let feed = bus.start_publisher(name);
    bus.publisher(feed).0.pledge(ms(5000)).unwrap();
    for topic in topics {
        bus.publish(feed, topic, 1);
        bus.run(ms(200));
    }
    let (publisher, now) = bus.publisher(feed);
    publisher.note_source_gone(now).unwrap();
    bus.run(ms(1000));
    feed
}

#[test]
fn a_successor_whose_source_is_still_gone_makes_no_topic_current() {
    for end in [Bus::close, Bus::crash] {
        let mut bus = Bus::closing_briefly();
        let desk = bus.start_subscriber("signal.>");
        let old = start_and_lapse(&mut bus, "feed", &["signal.north"]);
        end(&mut bus, old);
        bus.run(ms(1000));
        let new = start_and_lapse(&mut bus, "feed", &[]);
        bus.run(ms(14_000));
        assert!(bus.screen(desk).is_behind("signal.north"));
        bus.publish(new, "signal.south", 1);
        bus.run(ms(500));
        assert!(!bus.screen(desk).is_warned("signal.north"));
    }
}

#[test]
fn a_successor_whose_source_goes_before_it_has_a_topic_casts_doubt_where_its_predecessor_was_wanted() {
    for end in [Bus::close, Bus::crash] {
        let mut bus = Bus::closing_briefly();
        let [near, far] = ["signal.>", "train.>"].map(|it| bus.start_subscriber(it));
        let old = start_and_lapse(&mut bus, "feed", &["signal.north"]);
        end(&mut bus, old);
        let new = bus.start_publisher("feed");
        bus.publisher(new).0.pledge(ms(5000)).unwrap();
        let (publisher, now) = bus.publisher(new);
        publisher.note_alive(now);
        bus.run(ms(2000));
        assert!(!bus.screen(near).is_behind(">"));
        let (publisher, now) = bus.publisher(new);
        publisher.note_source_gone(now).unwrap();
        bus.run(ms(14_000));
        assert_eq!([near, far].map(|it| bus.screen(it).is_behind(">")), [true, false]);
        let (publisher, now) = bus.publisher(new);
        publisher.note_alive(now);
        bus.run(ms(100));
        assert!(!bus.screen(near).is_behind(">"));
    }
}

#[test]
fn a_publisher_whose_source_is_gone_casts_doubt_on_its_scope() {
    let mut bus = Bus::new();
    let [near, far] = ["signal.>", "train.>"].map(|it| bus.start_subscriber(it));
    bus.settings.scope = vec!["signal.>".to_owned()];
    let feed = start_and_lapse(&mut bus, "feed", &[]);
    bus.run(ms(14_000));
    assert_eq!([near, far].map(|it| bus.screen(it).is_behind(">")), [true, false]);
    assert_eq!(bus.story(near), []);
    let (publisher, now) = bus.publisher(feed);
    publisher.note_alive(now);
    bus.run(ms(100));
    assert!(!bus.screen(near).is_behind(">"));
}

#[test]
fn a_topic_that_closed_stale_is_current_once_a_publisher_of_another_name_has_it() {
    let mut bus = Bus::closing_briefly();
    let desk = bus.start_subscriber(">");
    let old = start_and_lapse(&mut bus, "old", &["a", "b"]);
    bus.close(old);
    bus.run(ms(1000));
    let new = bus.start_publisher("new");
    bus.run(ms(1000));
    assert!(bus.screen(desk).is_behind("a"));
    bus.publish(new, "a", 1);
    bus.run(ms(500));
    assert_eq!(["a", "b"].map(|it| bus.screen(desk).is_behind(it)), [false, true]);
}

#[test]
fn a_rewind_does_not_put_off_the_open_notice_of_an_older_subscription() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("north"));
    bus.declare(feed, "s", &["north", "south"]);
    ["north", "south", "north"].into_iter().for_each(|topic| bus.publish(feed, topic, 1));
    bus.run(ms(1000));
    bus.crash(feed);
    bus.run(ms(8000));
    bus.subscribe(desk, "south", ms(1000));
    bus.run(ms(3000));
    assert_eq!(bus.account(desk, feed, "s").last(), Some(&Told::GoneFrom(feed, 4)));
}

#[test]
fn a_desk_that_was_frozen_with_its_clock_does_not_take_a_restart_for_twins() {
    let mut bus = Bus::new();
    bus.start_publisher("clock");
    let (old, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    bus.publish(old, "a", 1);
    bus.run(ms(6000));
    bus.pause(desk);
    bus.net.cut(desk);
    bus.set_drift(desk, -999_999);
    bus.run(ms(1000));
    bus.crash(old);
    bus.run(ms(500));
    let new = bus.start_publisher("feed");
    bus.publish(new, "a", 1);
    bus.run(ms(3500));
    bus.set_drift(desk, 0);
    bus.net.heal();
    bus.resume(desk);
    bus.run(ms(2000));
    let told = [
        Told::NewEpoch(old),
        Told::Got(old, 1..=1),
        Told::GoneFrom(old, 2),
        Told::NewEpoch(new),
        Told::Got(new, 1..=1),
    ];
    assert_eq!(bus.story(desk), told);
}
