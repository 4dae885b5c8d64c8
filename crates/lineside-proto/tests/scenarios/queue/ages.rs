//! Which `max_age` holds for a message that waits, and how those that are over it are told and counted.

use std::sync::Arc;
use std::time::Duration;

use lineside_proto::wire::Body;
use lineside_proto::{Cause, Grant, Loan, Rights, SubscriptionId};

use super::Reader;
use crate::harness::{Bus, NOW, Node, ms};

/// The notice for a topic that was dropped before its first message.
const DROPPED_AT_FIRST: (u64, Option<u64>, Cause) = (1, None, Cause::Unsubscribed);

const MAX_AGE: Duration = ms(500);

fn within(bus: &mut Bus, desk: Node, pattern: &str) -> SubscriptionId {
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.subscribe_within(now, pattern, MAX_AGE).unwrap()
}

fn feed_and_reader() -> (Bus, Node, Reader) {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("unused"));
    let reader = Reader::of(&mut bus, desk);
    bus.run(ms(250));
    (bus, feed, reader)
}

#[test]
fn max_age_holds_for_a_publisher_that_a_new_list_lets_in() {
    let (mut bus, feed, mut reader) = feed_and_reader();
    within(&mut bus, reader.desk, "a");
    bus.keep_publishing(feed, "a", 100, ms(10));
    for name in ["another", "feed"] {
        let mut rights = Rights::default();
        rights.add(">", Grant { names: Some(vec![name.to_owned()]), ..Grant::default() }).unwrap();
        let (subscriber, now) = bus.subscriber(reader.desk);
        subscriber.set_rights(now, Arc::new(rights));
        bus.run(ms(2000));
    }
    reader.poll_all(&mut bus);
    assert!((MAX_AGE / 2..=MAX_AGE).contains(&reader.oldest("a")), "{:?}", reader.oldest("a"));
}

#[test]
fn a_topic_with_a_max_age_that_is_first_met_after_its_subscription_has_ended_is_only_named() {
    let (mut bus, feed, mut reader) = feed_and_reader();
    let id = within(&mut bus, reader.desk, "a");
    bus.net.cut(reader.desk);
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(3000));
    bus.unsubscribe(reader.desk, id);
    bus.run(ms(1000));
    bus.net.heal();
    bus.run(ms(1000));
    reader.poll_all(&mut bus);
    assert!(reader.got.is_empty());
    assert_eq!(Vec::from_iter(reader.lost.iter().map(|it| (it.first, it.last, it.cause))), [DROPPED_AT_FIRST]);
}

#[test]
fn a_patient_subscriptions_backlog_is_delivered_if_one_with_a_max_age_keeps_its_topic_and_else_named() {
    for overlaps in [true, false] {
        let (mut bus, feed, mut reader) = feed_and_reader();
        let patient = bus.subscribe(reader.desk, "a", NOW);
        overlaps.then(|| within(&mut bus, reader.desk, "a"));
        bus.keep_publishing(feed, "a", 100, ms(1));
        bus.run(ms(3000));
        bus.unsubscribe(reader.desk, patient);
        (!overlaps).then(|| within(&mut bus, reader.desk, "a"));
        bus.run(ms(2000));
        reader.poll_all(&mut bus);
        if overlaps {
            assert!(reader.got.iter().map(|it| it.seq).take(2750).eq(1..=2750));
        } else {
            assert_eq!((reader.lost[0].first, reader.lost[0].last, reader.lost[0].cause), DROPPED_AT_FIRST);
            assert!(reader.got.iter().all(|it| it.age <= MAX_AGE));
        }
        assert!(reader.got.iter().all(|it| it.seq <= 3002 || it.age <= MAX_AGE));
    }
}

#[test]
fn a_later_patient_subscription_lifts_max_age_only_from_its_own_start() {
    let (mut bus, feed, mut reader) = feed_and_reader();
    within(&mut bus, reader.desk, "a");
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(405));
    bus.subscribe(reader.desk, "a", ms(100));
    bus.run(ms(2000));
    reader.poll_all(&mut bus);
    assert_eq!((reader.named("a", Cause::TooOld), reader.got[0].seq), (30, 31));
}

#[test]
fn messages_over_their_max_age_are_too_old_though_they_expire_among_patient_ones() {
    let (mut bus, feed, mut reader) = feed_and_reader();
    within(&mut bus, reader.desk, "a");
    bus.subscribe(reader.desk, "b", NOW);
    ["a", "b"].into_iter().for_each(|topic| bus.keep_publishing(feed, topic, 100, ms(1) / 3));
    bus.run(ms(18_000));
    bus.stop_publishing();
    bus.run(ms(10));
    reader.poll_all(&mut bus);
    reader.assert_told_of_all(&bus, feed, "a");
    assert_eq!(reader.named("a", Cause::Expired), 0);
    let counters = bus.subscriber(reader.desk).0.counters();
    assert_eq!(counters.messages_lost, reader.named("b", Cause::Expired));
    assert_eq!(counters.messages_too_old, reader.named("a", Cause::TooOld));
}

#[test]
fn messages_over_their_max_age_are_too_old_though_they_left_the_window_in_a_cut() {
    let (mut bus, feed, mut reader) = feed_and_reader();
    within(&mut bus, reader.desk, "a");
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(300));
    bus.net.cut(reader.desk);
    bus.run(ms(13_000));
    bus.net.heal();
    bus.stop_publishing();
    bus.run(ms(2000));
    reader.poll_all(&mut bus);
    reader.assert_told_of_all(&bus, feed, "a");
    assert_eq!((reader.named("a", Cause::Expired), bus.subscriber(reader.desk).0.counters().messages_lost), (0, 0));
}

#[test]
fn messages_that_grow_too_old_in_a_loan_are_counted_once_when_they_are_read() {
    let (mut bus, feed, reader) = feed_and_reader();
    within(&mut bus, reader.desk, "a");
    bus.publish(feed, "a", 10);
    bus.run(ms(100));
    let ((subscriber, now), mut loan) = (bus.subscriber(reader.desk), Loan::default());
    subscriber.lend(now, usize::MAX, &mut loan);
    let mut lent = loan.events();
    while lent.next_at(now + MAX_AGE).is_some() {}
    // `NewEpoch` and four notices are handed over, and the rest goes back.
    subscriber.consume_lent(5);
    subscriber.end_loan(now + MAX_AGE, &mut loan, 0);
    assert_eq!(subscriber.counters().messages_too_old, 4);
    subscriber.lend(now + MAX_AGE, usize::MAX, &mut loan);
    assert_eq!(subscriber.counters().messages_too_old, 10);
}

#[test]
fn messages_that_wait_at_a_subscriptions_end_have_one_notice_and_do_not_grow_too_old() {
    let (mut bus, feed, mut reader) = feed_and_reader();
    let id = within(&mut bus, reader.desk, "a");
    bus.publish(feed, "a", 100);
    bus.run(ms(400));
    bus.unsubscribe(reader.desk, id);
    bus.run(ms(1000));
    reader.poll_all(&mut bus);
    assert_eq!(Vec::from_iter(reader.lost.iter().map(|it| (it.first, it.last, it.cause))), [DROPPED_AT_FIRST]);
    assert_eq!((reader.got.len(), bus.subscriber(reader.desk).0.counters().messages_too_old), (0, 0));
}

#[test]
fn an_application_at_half_the_feeds_speed_gets_messages_between_its_too_old_notices() {
    for topics in [1, 200, 2000] {
        let (mut bus, feed, mut reader) = feed_and_reader();
        within(&mut bus, reader.desk, "t.>");
        let names = Vec::from_iter((0..topics).map(|n| format!("t.{n}")));
        let (mut turns, mut early) = (names.iter().cycle(), 0);
        for millis in 0..8000 {
            turns.by_ref().take(2).for_each(|topic| bus.publish(feed, topic, 1));
            bus.run(ms(1));
            reader.poll(&mut bus, 1);
            early = if millis == 4000 { reader.got.len() } else { early };
        }
        assert!(reader.got.len() - early > 1000, "{} of 4000 events on {topics} topics", reader.got.len() - early);
        bus.run(ms(10));
        reader.poll_all(&mut bus);
        assert!(reader.got.iter().all(|it| it.age <= MAX_AGE));
        names.iter().step_by(50).for_each(|topic| reader.assert_told_of_all(&bus, feed, topic));
    }
}

#[test]
fn a_young_hole_is_not_given_up_because_the_hole_before_it_was() {
    let (mut bus, feed, mut reader) = feed_and_reader();
    bus.unsubscribe(reader.desk, SubscriptionId(1));
    within(&mut bus, reader.desk, "a");
    bus.publish(feed, "a", 1);
    bus.run(ms(2000));
    reader.poll_all(&mut bus);
    reader.lost.clear();
    // All that comes of two messages is a piece from the middle of the second. The next message comes whole.
    bus.net.lose(|it| match it.body() {
        Body::Data(mut data) => !data.records.any(|record| record.position.piece == 2 || record.position.seq == 4),
        _ => true,
    });
    bus.run(ms(400));
    [100, 5000].into_iter().for_each(|bytes| _ = bus.try_publish(feed, "a", bytes).unwrap());
    bus.run(ms(200));
    bus.publish(feed, "a", 1);
    bus.run(ms(200));
    bus.net.heal();
    bus.run(ms(60));
    reader.poll_all(&mut bus);
    assert_eq!(Vec::from_iter(reader.lost.iter().map(|it| (it.first, it.last))), [(2, Some(2))]);
}

#[test]
fn a_young_hole_is_not_given_up_because_an_incomplete_message_before_it_was() {
    let (mut bus, feed, mut reader) = feed_and_reader();
    // Beside a patient subscription, a hole would wait for a heartbeat.
    bus.unsubscribe(reader.desk, SubscriptionId(1));
    within(&mut bus, reader.desk, "a");
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(2005));
    bus.stop_publishing();
    reader.poll_all(&mut bus);
    reader.lost.clear();
    // Only the last piece of each large message comes.
    bus.net.lose(|it| match it.body() {
        Body::Data(mut data) => {
            !data.records.any(|record| record.pieces > 1 && record.position.piece + 1 == record.pieces)
        }
        _ => true,
    });
    bus.run(ms(450));
    let [first, _] = [(); 2].map(|()| {
        let seq = bus.try_publish(feed, "a", 100).unwrap();
        bus.try_publish(feed, "a", 5000).unwrap();
        bus.run(ms(200));
        seq
    });
    reader.poll_all(&mut bus);
    assert_eq!(Vec::from_iter(reader.lost.iter().map(|it| (it.first, it.last))), [(first, Some(first + 1))]);
}

#[test]
fn each_topic_of_a_stream_lags_by_a_notice_that_has_been_put_back() {
    let (mut bus, feed, mut reader) = feed_and_reader();
    within(&mut bus, reader.desk, ">");
    bus.declare(feed, "shared", &["a", "b"]);
    (0..20).for_each(|n| bus.keep_publishing(feed, &format!("other.{n}"), 100, ms(10)));
    let mut published = Vec::new();
    for round in 0..400 {
        ["a", "b"].into_iter().for_each(|topic| bus.publish(feed, topic, usize::from(round % 70 == 0)));
        published.push((*bus.published(feed, "shared").end(), bus.now()));
        bus.run(ms(10));
        reader.poll(&mut bus, 1);
        let named = reader.lost.iter().filter(|it| it.stream == "shared").filter_map(|it| it.last);
        let told = named.chain(reader.got.iter().filter(|it| it.topic.len() == 1).map(|it| it.seq)).max();
        let Some(&(_, since)) = published.iter().find(|it| it.0 >= told.unwrap_or(0) + 2) else { continue };
        let (least, (subscriber, now)) = (bus.now() - since, bus.subscriber(reader.desk));
        subscriber.refresh(now);
        for topic in ["a", "b"] {
            let lag = subscriber.freshness(now, topic).unwrap().lag;
            assert!(lag >= least, "{topic} lags by {least:?}, and not {lag:?}");
        }
    }
}
