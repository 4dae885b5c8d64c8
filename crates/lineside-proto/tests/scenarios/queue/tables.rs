//! Unread events need names and publishers that the desk would otherwise forget.

use lineside_proto::{Cause, Group, Membership};

use super::{Reader, skip_events};
use crate::harness::{Bus, ms};

#[test]
fn a_half_read_queue_expires_after_a_topic_that_was_read_is_forgotten() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.set_away(desk, true);
    bus.publish(feed, "train", 1);
    let (publisher, now) = bus.publisher(feed);
    let train = publisher.declare(now, "train").unwrap();
    publisher.retire(now, train).unwrap();
    bus.keep_publishing(feed, "a", 100, ms(50));
    bus.run(ms(52_000));
    skip_events(&mut bus, desk, 600);
    bus.run(ms(16_000));
    assert!(bus.subscriber(desk).0.counters().messages_lost > 400);
}

#[test]
fn a_half_read_queue_expires_after_a_publisher_that_was_read_is_forgotten() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.set_away(desk, true);
    let other = bus.start_publisher("other");
    bus.publish(other, "z", 1);
    bus.close(other);
    bus.keep_publishing(feed, "a", 100, ms(80));
    bus.run(ms(83_000));
    skip_events(&mut bus, desk, 100);
    bus.run(ms(16_000));
    assert!(bus.subscriber(desk).0.counters().messages_lost > 900);
}

#[test]
fn a_half_read_chunk_fills_up_after_a_topic_that_was_read_is_forgotten() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.set_away(desk, true);
    bus.publish(feed, "train", 1);
    let (publisher, now) = bus.publisher(feed);
    let train = publisher.declare(now, "train").unwrap();
    publisher.retire(now, train).unwrap();
    bus.keep_publishing(feed, "a", 100, ms(50));
    bus.run(ms(10_000));
    skip_events(&mut bus, desk, 100);
    bus.run(ms(60_000));
    assert!(bus.subscriber(desk).0.counters().messages_lost > 900);
}

#[test]
fn a_desk_with_the_largest_held_bytes_gets_its_messages() {
    let mut bus = Bus::new();
    bus.settings.held_bytes = usize::MAX;
    let (mut bus, feed, desk) = bus.with_pair();
    bus.net.lose_at_random(0.1);
    bus.keep_publishing(feed, "a", 5000, ms(5));
    bus.run(ms(500));
    bus.stop_publishing();
    bus.run(ms(2000));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn unread_messages_expire_by_their_own_publishers_window() {
    let (mut bus, feed, desk) = Bus::pair();
    let mut reader = Reader::of(&mut bus, desk);
    bus.settings.window = ms(3_600_000);
    let archive = bus.start_publisher("archive");
    bus.keep_publishing(feed, "a", 100, ms(1));
    bus.keep_publishing(archive, "z", 100, ms(1));
    bus.run(ms(25_000));
    reader.poll_all(&mut bus);
    assert!((ms(10_000)..ms(16_000)).contains(&reader.oldest("a")), "{:?}", reader.oldest("a"));
    assert_eq!(reader.named("z", Cause::Expired), 0);
}

#[test]
fn an_unread_event_does_not_keep_the_names_of_other_retired_topics() {
    let mut bus = Bus::new();
    bus.settings.window = ms(500);
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    let churners = Vec::from_iter((0..4).map(|n| bus.start_publisher(&format!("churner-{n}"))));
    bus.set_away(desk, true);
    bus.publish(feed, "a", 1);
    for step in 0..1400 {
        for &churner in &churners {
            let (publisher, now) = bus.publisher(churner);
            for n in 0..50 {
                let topic = publisher.declare(now, &format!("z.{step}.{n}")).unwrap();
                publisher.retire(now, topic).unwrap();
            }
        }
        bus.run(ms(20));
    }
    let counters = bus.subscriber(desk).0.counters();
    assert_eq!((counters.dropped_table_full, counters.loss_notices), (0, 0));
}

#[test]
fn a_desk_that_has_not_read_a_thousand_past_lives_follows_the_next() {
    let mut bus = Bus::closing_briefly();
    let desk = bus.start_subscriber(">");
    let mut reader = Reader::of(&mut bus, desk);
    for n in 0..1100 {
        let job = bus.start_publisher(&format!("job-{n}"));
        bus.publish(job, &format!("report.{n}"), 1);
        bus.close(job);
        bus.run(ms(200));
    }
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.freshness(now, "report.0").is_some_and(|it| it.lag >= ms(220_000)));
    (0..40).for_each(|_| reader.poll(&mut bus, 100));
    let told = reader.lost.iter().map(|it| &it.stream).chain(reader.got.iter().map(|it| &it.topic));
    assert!(told.cloned().eq((0..1100).map(|n| format!("report.{n}"))));
    assert!(reader.got.len() >= 50 && reader.got.iter().all(|it| it.was_warned || it.age < ms(250)));
    bus.run(ms(1000));
    reader.poll_all(&mut bus);
    assert!(reader.behind.is_empty() && bus.subscriber(desk).0.held_bytes() < 1000);
}

#[test]
fn a_publisher_that_finds_the_table_full_of_living_ones_gets_a_notice_and_is_behind() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    let mut reader = Reader::of(&mut bus, desk);
    for n in 0..=1024 {
        let feed = bus.start_publisher(&format!("feed-{n}"));
        // Publishers that hear each other would tell the desk of the last.
        bus.net.change_membership(feed, Membership::Leave(Group::CONTROL));
        bus.run(ms(if n % 64 == 63 { 100 } else { 0 }));
    }
    bus.run(ms(400));
    reader.poll_all(&mut bus);
    assert!(matches!(&reader.lost[..], [it] if it.publisher == "feed-1024" && it.stream == ">"), "{:?}", reader.lost);
    assert!(reader.behind.contains(">"));
}
