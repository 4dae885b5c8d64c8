//! Events that are taken out of the queue before the application has read them.

use lineside_proto::{Event, Loan};

use super::Reader;
use crate::harness::{Bus, NOW, ms};

#[test]
fn unsubscribing_leaves_no_gap_before_a_notice_that_waits() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("unused"));
    let (subscription, mut reader) = (bus.subscribe(desk, "a", NOW), Reader::of(&mut bus, desk));
    bus.publish(feed, "a", 1);
    bus.run(ms(1000));
    bus.publish(feed, "a", 2);
    bus.run(ms(5));
    bus.crash(feed);
    bus.start_publisher("feed");
    bus.run(ms(185));
    bus.unsubscribe(desk, subscription);
    reader.poll_all(&mut bus);
    assert!(!reader.lost.is_empty() && reader.lost.iter().all(|it| (it.first, it.last) == (1, None)));
    assert!(reader.got.is_empty());
}

#[test]
fn a_silence_that_has_ended_before_a_slow_application_reaches_it_is_told() {
    for cut_ms in [1000, 11_000] {
        let (mut bus, _, desk) = Bus::pair();
        bus.set_away(desk, true);
        bus.net.cut(desk);
        bus.run(ms(cut_ms));
        bus.net.heal();
        bus.run(ms(1000));
        let (subscriber, now) = bus.subscriber(desk);
        let told = subscriber.events(now).filter_map(|event| match event {
            Event::Silent(_) => Some("silent"),
            Event::Back(_) => Some("back"),
            _ => None,
        });
        assert_eq!(Vec::from_iter(told), ["silent", "back"]);
    }
}

#[test]
fn a_withdrawn_message_does_not_put_its_topic_behind_once_that_is_subscribed_to_again() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("b"));
    let (subscription, mut reader) = (bus.subscribe(desk, "a", NOW), Reader::of(&mut bus, desk));
    bus.declare(feed, "a", &["a"]);
    bus.publish(feed, "b", 1);
    bus.run(ms(1000));
    bus.publish(feed, "a", 1);
    bus.run(ms(100));
    bus.unsubscribe(desk, subscription);
    bus.subscribe(desk, "a", NOW);
    bus.run(ms(1000));
    reader.poll_all(&mut bus);
    assert_eq!((reader.got.len(), Vec::from_iter(reader.behind)), (1, vec!["b".to_owned()]));
}

#[test]
fn a_withdrawn_message_overtakes_nothing_that_a_later_rewind_asks_for() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("b"));
    let mut reader = Reader::of(&mut bus, desk);
    bus.publish(feed, "a", 5);
    bus.run(ms(1000));
    let brief = bus.subscribe(desk, "a", NOW);
    bus.run(ms(50));
    bus.publish(feed, "a", 1);
    bus.run(ms(50));
    bus.unsubscribe(desk, brief);
    bus.subscribe(desk, "a", ms(3000));
    bus.run(ms(1000));
    reader.poll_all(&mut bus);
    assert_eq!((Vec::from_iter(reader.got.iter().map(|it| it.seq)), reader.lost.len()), (Vec::from_iter(1..=6), 0));
}

#[test]
fn silences_that_end_behind_a_backlog_are_told_at_the_next_poll_but_after_the_start_of_their_epoch() {
    for has_read_start in [true, false] {
        let mut bus = Bus::new();
        let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
        bus.set_away(desk, !has_read_start);
        bus.keep_publishing(feed, "a", 100, ms(10));
        bus.run(ms(1000));
        bus.set_away(desk, true);
        bus.run(ms(1000));
        let (mut loan, (subscriber, now)) = (Loan::default(), bus.subscriber(desk));
        subscriber.lend(now, usize::MAX, &mut loan);
        for _ in 0..2 {
            bus.pause(feed);
            bus.run(ms(1000));
            bus.resume(feed);
            bus.run(ms(500));
        }
        bus.stop_publishing();
        bus.crash(feed);
        bus.run(ms(1000));
        let (subscriber, now) = bus.subscriber(desk);
        subscriber.end_loan(now, &mut loan, 0);
        subscriber.check_freshness(now);
        let mut told = Vec::from_iter(subscriber.events(now).filter_map(|event| match event {
            Event::NewEpoch(_) => Some("start"),
            Event::Message(_) => Some("messages"),
            Event::Silent(_) => Some("silent"),
            Event::Back(_) => Some("back"),
            _ => None,
        }));
        told.dedup();
        let expected = match has_read_start {
            true => "silent back silent back messages silent",
            false => "start messages silent back messages silent back messages silent",
        };
        assert_eq!(told.join(" "), expected);
    }
}

/// An application that takes a few events and then draws would otherwise draw an old topic as live.
#[test]
fn a_warning_goes_ahead_of_the_good_news_that_waits() {
    let mut bus = Bus::new();
    let (feeds, desk) = (["a", "b"].map(|name| bus.start_publisher(name)), bus.start_subscriber(">"));
    feeds.into_iter().zip(["a", "b"]).for_each(|(feed, topic)| bus.publish(feed, topic, 1));
    bus.run(ms(1000));
    bus.pause(feeds[0]);
    bus.run(ms(350));
    bus.set_away(desk, true);
    bus.resume(feeds[0]);
    bus.run(ms(500));
    bus.pause(feeds[1]);
    bus.run(ms(350));
    let (subscriber, now) = bus.subscriber(desk);
    let told = Vec::from_iter(subscriber.events(now));
    assert!(matches!(told[..], [Event::Behind(_), .., Event::Current(_)]), "{told:?}");
}
