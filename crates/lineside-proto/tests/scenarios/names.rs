//! A subscriber whose table of topic names is full.

use lineside_proto::{Loss, MAX_TOPICS};

use lineside_proto::wire::Body;

use crate::harness::Told::*;
use crate::harness::{Bus, Fate, NOW, Node, ms};

/// Starts a publisher with as many topics as one can have, a quarter of the table. The last is `last`.
fn start_large(bus: &mut Bus, name: &str, last: &str) -> Node {
    let names: Vec<_> = (1..MAX_TOPICS).map(|number| format!("t{number}")).collect();
    let feed = bus.start_publisher(name);
    bus.declare(feed, "all", &names.iter().map(String::as_str).collect::<Vec<_>>());
    bus.declare(feed, last, &[last]);
    bus.publish(feed, last, 2);
    bus.run(ms(1000));
    feed
}

fn fill_the_table(bus: &mut Bus, last: &str) -> [Node; 4] {
    [0, 1, 2, 3].map(|number| start_large(bus, &format!("large{number}"), last))
}

#[test]
fn names_that_nobody_wants_do_not_shut_out_a_topic_that_is_wanted() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    fill_the_table(&mut bus, "unwanted");
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 2);
    bus.declare(feed, "b", &["b"]);
    bus.run(ms(250));
    bus.subscribe(desk, "b", NOW);
    bus.publish(feed, "b", 3);
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=2), Got(feed, 1..=3)]);
}

#[test]
fn names_that_nobody_wants_do_not_stall_a_stream_with_one_wanted_topic_of_two() {
    for is_wanted_first in [true, false] {
        let mut bus = Bus::new();
        let desk = bus.start_subscriber(if is_wanted_first { "a" } else { "other" });
        fill_the_table(&mut bus, "unwanted");
        let feed = bus.start_publisher("feed");
        bus.declare(feed, "both", &["a", "b"]);
        bus.run(ms(250));
        bus.subscribe(desk, "a", NOW);
        ["a", "b", "a"].into_iter().for_each(|topic| bus.publish(feed, topic, 1));
        bus.run(ms(250));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Got(feed, 1..=1), Got(feed, 3..=3)]);
    }
}

#[test]
fn names_that_nobody_wants_do_not_hide_a_closed_life_from_a_rewind() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("other");
    fill_the_table(&mut bus, "unwanted");
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 2);
    bus.run(ms(250));
    bus.close(feed);
    bus.run(ms(2000));
    bus.subscribe(desk, "a", ms(5000));
    bus.run(ms(1000));
    assert!(bus.story(desk).contains(&Got(feed, 1..=2)) || !bus.account(desk, feed, ">").is_empty());
}

#[test]
fn names_that_nobody_wants_do_not_hide_a_new_life_from_a_subscription_that_ends_after_a_pause() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("other");
    fill_the_table(&mut bus, "unwanted");
    let id = bus.subscribe(desk, "a", NOW);
    bus.run(ms(1000));
    bus.pause(desk);
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 2);
    bus.run(ms(1000));
    bus.unsubscribe(desk, id);
    bus.resume(desk);
    bus.run(ms(1000));
    assert_eq!(bus.account(desk, feed, "a"), [DroppedAt(feed, 1)]);
}

#[test]
fn a_feed_that_hangs_stays_behind_until_it_is_back_though_the_desk_is_short_of_room() {
    let is_behind = |is_of_names| {
        let mut bus = Bus::new();
        let (desk, feed) = (bus.start_subscriber("a"), bus.start_publisher("feed"));
        bus.publish(feed, "a", 1);
        bus.run(ms(250));
        bus.pause(feed);
        if is_of_names {
            fill_the_table(&mut bus, "unwanted");
        } else {
            bus.subscribe(desk, "b", NOW);
            for life in 0..520 {
                let job = bus.start_publisher(&format!("job{life}"));
                bus.publish(job, "b", 1);
                bus.run(ms(5));
                bus.crash(job);
            }
        }
        bus.run(ms(10_000));
        let (subscriber, now) = bus.subscriber(desk);
        let while_hung =
            [subscriber.freshness(now, "a").is_some_and(|it| it.is_behind), bus.screen(desk).is_behind("a")];
        bus.resume(feed);
        bus.run(ms(1000));
        (while_hung, bus.screen(desk).is_behind("a"))
    };
    assert_eq!([true, false].map(is_behind), [([true; 2], false); 2]);
}

#[test]
fn a_dead_feed_stays_behind_at_a_crowded_desk_until_an_empty_job_of_its_name_has_come_and_gone() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("*");
    for life in 0..520 {
        let job = bus.start_publisher(&format!("job{life}"));
        bus.publish(job, if life == 0 { "a" } else { "b" }, 1);
        bus.run(ms(if life == 0 { 250 } else { 5 }));
        bus.crash(job);
    }
    bus.run(ms(11_000));
    assert!(bus.screen(desk).is_behind("a"));
    let job = bus.start_publisher("job0");
    bus.close(job);
    bus.run(ms(1000));
    assert!(!bus.screen(desk).is_behind("a"));
}

#[test]
fn a_wanted_topic_that_cannot_fit_is_silence_until_there_is_room() {
    let mut bus = Bus::closing_briefly();
    let desk = bus.start_subscriber("a");
    let [first, ..] = fill_the_table(&mut bus, "a");
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 2);
    bus.run(ms(250));
    assert!(bus.story(desk).ends_with(&[NewEpoch(feed), Silent(feed)]));
    bus.close(first);
    bus.run(ms(2000));
    assert!(bus.story(desk).ends_with(&[Back(feed), Got(feed, 1..=2)]));
}

#[test]
fn an_epoch_whose_wanted_topic_never_fitted_ends_with_a_notice() {
    let mut bus = Bus::closing_briefly();
    let desk = bus.start_subscriber("a");
    fill_the_table(&mut bus, "a");
    let feed = bus.start_publisher("feed");
    bus.publish(feed, "a", 2);
    bus.close(feed);
    bus.run(ms(2000));
    assert_eq!(bus.account(desk, feed, Loss::UNNAMED), [GoneFrom(feed, 1)]);
}

#[test]
fn the_names_of_dead_lives_make_way_for_the_living_one() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    for _ in 0..6 {
        let feed = start_large(&mut bus, "feed", "a");
        bus.assert_got_all(desk, feed, "a");
        bus.crash(feed);
    }
}

#[test]
fn a_page_of_names_that_overtakes_another_is_used_though_its_publisher_dies() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.filter(move |it, _| match it.body() {
        Body::Catalog(page) if page.first_topic == 1 => Fate::Late(ms(100)),
        _ if it.from == desk => Fate::Lost,
        _ => Fate::Arrives,
    });
    for topic in ["b", "c"] {
        bus.publish(feed, topic, 1);
        bus.run(ms(30));
    }
    bus.crash(feed);
    bus.run(ms(12_000));
    assert_ne!(bus.account(desk, feed, "c"), []);
}

#[test]
fn a_message_that_comes_before_its_topics_name_needs_no_fetch() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.filter(|it, _| match it.body() {
        Body::Catalog(_) => Fate::Late(ms(20)),
        Body::Fetch(_) => Fate::Lost,
        _ => Fate::Arrives,
    });
    bus.declare(feed, "a", &["b"]);
    bus.publish(feed, "b", 10);
    bus.run(ms(100));
    bus.assert_got_all(desk, feed, "a");
}
