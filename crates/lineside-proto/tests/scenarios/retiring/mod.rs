//! Topics that end: named cases here, feeds of several `members` and how their `feeds` are merged, and random `worlds` with their own `judge`.

mod feeds;
mod judge;
mod members;
mod namesakes;
mod notices;
mod receipts;
mod refused;
mod unsubscribing;
mod worlds;

use lineside_proto::observer::Observer;
use lineside_proto::wire::Body;
use lineside_proto::{Destination, Error, Event, Instant, MAX_TOPICS, Publisher, Settings, TopicId};

use crate::harness::{Bus, NOW, Node, ms};

/// A desk whose events the test takes itself.
fn start_desk(bus: &mut Bus, pattern: &str) -> Node {
    let desk = bus.start_subscriber(pattern);
    bus.set_away(desk, true);
    desk
}

fn take_events(bus: &mut Bus, desk: Node, take: impl FnMut(Event<'_>)) {
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.check_freshness(now);
    let count = subscriber.events(now).map(take).count();
    subscriber.consume_events(count);
}

/// The messages, losses and ends that wait, in a few words each.
fn told(bus: &mut Bus, desk: Node) -> Vec<String> {
    let mut told = Vec::new();
    take_events(bus, desk, |event| match event {
        Event::Message(it) => told.push(format!("{} {}", it.topic, it.seq)),
        Event::Loss(it) => {
            let last = it.last.map(|last| last.to_string()).unwrap_or_default();
            told.push(format!("{} {}..{last} {:?}", it.stream, it.first, it.cause));
        }
        Event::Retired(it) => told.push(format!("{} retired", it.topic)),
        Event::Closed(_) => told.push("closed".to_owned()),
        _ => {}
    });
    told
}

fn publish(bus: &mut Bus, feed: Node, topic: &str, count: usize) -> TopicId {
    let (publisher, now) = bus.publisher(feed);
    let id = publisher.declare(now, topic).unwrap();
    (0..count).for_each(|_| _ = publisher.publish(now, id, b"message").unwrap());
    id
}

/// Publishes so many last messages first.
fn retire(bus: &mut Bus, feed: Node, topic: &str, count: usize) {
    let id = publish(bus, feed, topic, count);
    let (publisher, now) = bus.publisher(feed);
    publisher.retire(now, id).unwrap();
}

/// The desk has had message 1 of topic "a".
fn pair() -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, ">"));
    publish(&mut bus, feed, "a", 1);
    bus.run(ms(200));
    assert_eq!(told(&mut bus, desk), ["a 1"]);
    (bus, feed, desk)
}

#[test]
fn a_retirement_is_told_after_the_last_message_though_that_needs_repair() {
    let (mut bus, feed, desk) = pair();
    bus.net.lose(|it| !matches!(it.body(), Body::Heartbeat(_) | Body::Catalog(_)));
    retire(&mut bus, feed, "a", 2);
    bus.run(ms(200));
    assert_eq!(told(&mut bus, desk), [""; 0]);
    bus.net.heal();
    bus.run(ms(300));
    assert_eq!(told(&mut bus, desk), ["a 2", "a 3", "a retired"]);
}

#[test]
fn a_retired_topic_refuses_every_call_and_its_number_is_not_used_again() {
    let (mut bus, feed, _) = pair();
    retire(&mut bus, feed, "a", 0);
    for wait in [0, 25_000] {
        bus.run(ms(wait));
        assert_ne!(publish(&mut bus, feed, &format!("b.{wait}"), 1), TopicId(0));
        let (publisher, now) = bus.publisher(feed);
        assert_eq!(publisher.publish(now, TopicId(0), b""), Err(Error::TopicRetired { id: 0 }));
        assert_eq!(publisher.retire(now, TopicId(0)), Err(Error::TopicRetired { id: 0 }));
        assert_eq!(publisher.retire(now, TopicId(99)), Err(Error::UnknownTopic { id: 99 }));
    }
}

#[test]
fn a_name_declared_again_follows_its_old_end_and_begins_at_1_once_that_is_forgotten() {
    let (mut bus, feed, desk) = pair();
    retire(&mut bus, feed, "a", 1);
    retire(&mut bus, feed, "a", 1);
    bus.run(ms(100));
    assert_eq!(told(&mut bus, desk), ["a 2", "a retired", "a 3", "a retired"]);
    bus.run(ms(21_000));
    publish(&mut bus, feed, "a", 1);
    bus.run(ms(20));
    assert_eq!(told(&mut bus, desk), ["a 1"]);
}

#[test]
fn a_stream_of_several_topics_outlives_one_of_them() {
    let (mut bus, feed, desk) = pair();
    bus.declare(feed, "s", &["s.x", "s.y"]);
    retire(&mut bus, feed, "s.x", 1);
    publish(&mut bus, feed, "s.y", 1);
    bus.run(ms(100));
    assert_eq!(told(&mut bus, desk), ["s.x 1", "s.x retired", "s.y 2"]);
    bus.run(ms(25_000));
    publish(&mut bus, feed, "s.y", 1);
    bus.run(ms(20));
    assert_eq!(told(&mut bus, desk), ["s.y 3"]);
}

#[test]
fn a_later_subscription_hears_of_a_retired_topic_only_if_it_rewinds_to_it() {
    let (mut bus, feed, _) = pair();
    retire(&mut bus, feed, "a", 1);
    bus.run(ms(1000));
    let late = start_desk(&mut bus, ">");
    bus.run(ms(1000));
    assert_eq!(told(&mut bus, late), [""; 0]);
    bus.subscribe(late, "a", ms(2100));
    bus.run(ms(200));
    assert_eq!(told(&mut bus, late), ["a 2", "a retired"]);
}

#[test]
fn a_retired_topic_is_neither_behind_nor_left_open_when_its_publisher_dies() {
    let (mut bus, feed, desk) = pair();
    publish(&mut bus, feed, "b", 0);
    retire(&mut bus, feed, "a", 0);
    bus.run(ms(100));
    assert_eq!(told(&mut bus, desk), ["a retired"]);
    bus.crash(feed);
    bus.run(ms(11_000));
    assert_eq!(told(&mut bus, desk), ["b 1.. PublisherGone", "> 1.. PublisherGone"]);
    bus.run(ms(100));
    assert_eq!(bus.subscriber(desk).0.counters().topics_behind, 1);
}

#[test]
fn a_retired_topic_is_behind_while_its_last_messages_wait_for_the_application() {
    let (mut bus, feed, desk) = pair();
    retire(&mut bus, feed, "a", 1);
    bus.run(ms(1000));
    let (subscriber, now) = bus.subscriber(desk);
    assert!(matches!(subscriber.events(now).next(), Some(Event::Behind(it)) if it.topic == "a"));
    assert!(subscriber.freshness(now, "a").unwrap().is_behind);
}

#[test]
fn ending_another_subscription_withdraws_nothing_of_a_retired_topic() {
    let (mut bus, feed, desk) = pair();
    let other = bus.subscribe(desk, "other", NOW);
    retire(&mut bus, feed, "a", 1);
    bus.run(ms(60));
    bus.unsubscribe(desk, other);
    assert_eq!(told(&mut bus, desk), ["a 2", "a retired"]);
}

#[test]
fn a_retirement_just_before_a_close_is_told_before_it() {
    let (mut bus, feed, desk) = pair();
    bus.net.lose(|it| it.is_multicast && matches!(it.body(), Body::Catalog(_)));
    retire(&mut bus, feed, "a", 1);
    bus.close(feed);
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), ["a 2", "a retired", "closed"]);
}

/// In the cut "a" ends, "b" comes and goes, and "c" begins. Returns what is told once it is over.
fn after_a_cut_of(millis: u64) -> Vec<String> {
    let (mut bus, feed, desk) = pair();
    bus.net.cut(desk);
    retire(&mut bus, feed, "a", 2);
    retire(&mut bus, feed, "b", 4);
    bus.run(ms(millis));
    publish(&mut bus, feed, "c", 2);
    bus.run(ms(100));
    told(&mut bus, desk);
    bus.net.heal();
    bus.run(ms(1000));
    told(&mut bus, desk)
}

#[test]
fn a_desk_that_was_cut_off_for_under_two_windows_is_told_exactly_where_each_topic_ended() {
    let mut told = after_a_cut_of(19_000);
    told.sort_by_key(|it| it.as_bytes()[0]);
    assert_eq!(told, ["a 2..3 Expired", "a retired", "b 1..4 Expired", "b retired", "c 1", "c 2"]);
}

#[test]
fn a_desk_that_was_cut_off_for_longer_gets_open_notices_and_no_loss_of_a_later_topic() {
    assert_eq!(after_a_cut_of(30_000), ["> 1.. Expired", "a 2.. Expired", "a retired", "c 1", "c 2"]);
}

#[test]
fn a_full_publisher_refuses_more_topics_until_retired_ones_are_forgotten() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    (0..MAX_TOPICS).for_each(|n| _ = publish(&mut bus, feed, &format!("t.{n}"), 0));
    retire(&mut bus, feed, "t.7", 0);
    let (publisher, now) = bus.publisher(feed);
    assert_eq!(publisher.declare(now, "more"), Err(Error::TooManyTopics { limit: MAX_TOPICS }));
    bus.run(ms(20_100));
    publish(&mut bus, feed, "more", 1);
}

/// More in all than a publisher or a desk has room for. Every thousandth stays, so that the forgotten ones are in many runs.
#[test]
fn topics_that_come_and_go_leave_the_catalog_and_the_list_of_streams_no_longer() {
    let mut bus = Bus::new();
    bus.settings.window = ms(500);
    let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, ">"));
    let mut events = 0;
    for step in 0..2800 {
        (0..100).for_each(|n| retire(&mut bus, feed, &format!("t.{step}.{n}"), 1));
        publish(&mut bus, feed, &format!("stays.{}", step / 10), 0);
        bus.run(ms(100));
        take_events(&mut bus, desk, |it| events += usize::from(matches!(it, Event::Message(_) | Event::Retired(_))));
    }
    assert_eq!((events, bus.subscriber(desk).0.counters().loss_notices), (2 * 280_000, 0));
    let late = start_desk(&mut bus, ">");
    let sent = bus.net.record(move |it| it.to == late);
    publish(&mut bus, feed, "stays.0", 1);
    bus.run(ms(1000));
    assert_eq!(told(&mut bus, late), ["stays.0 1"]);
    let (mut items, mut streams) = (0, 0);
    for datagram in sent.borrow().iter() {
        match datagram.body() {
            Body::Catalog(page) => items += page.entries.count(),
            Body::Heartbeat(beat) => streams = streams.max(beat.first_stream.0 as usize + beat.streams.count()),
            _ => {}
        }
    }
    assert!(items < 6000 && (2000..3000).contains(&streams), "{items} items, {streams} streams");
}

#[test]
fn an_observer_lists_only_the_topics_that_are_not_retired() {
    let (settings, mut now, buffer) = (Settings::default(), Instant::default(), &mut [0; 1500]);
    let mut publisher = Publisher::new(settings.clone(), "feed", [1; 32], now).unwrap();
    let mut observer = Observer::new(&settings, [2; 32]).unwrap();
    let address = "192.0.2.1:1".parse().unwrap();
    let mut last = publisher.declare_state(now, "first").unwrap();
    for step in 0..3000 {
        if step % 100 == 0 {
            publisher.retire(now, last).unwrap();
            last = publisher.declare(now, &format!("t.{step}")).unwrap();
            publisher.publish(now, last, b"").unwrap();
        }
        now += ms(10);
        while let Some(sent) = publisher.poll_transmit(now, buffer) {
            observer.handle_datagram(now, address, &buffer[..sent.len]);
        }
        while let Some(sent) = observer.poll_transmit(now, buffer).filter(|it| it.to == Destination::Peer(address)) {
            publisher.handle_datagram(now, address, &buffer[..sent.len]);
        }
    }
    let seen = observer.publishers().next().unwrap();
    let topics = Vec::from_iter(seen.topics.iter().map(|it| (&it.name[..], seen.streams[&it.stream].newest - it.base)));
    assert_eq!((seen.topic_count, topics), (1, vec![("t.2900", 1)]));
}

#[test]
fn topics_that_were_retired_and_forgotten_while_refused_are_told_of_when_their_publisher_is_let_in() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, ">"));
    bus.publish(feed, "t", 1);
    bus.run(ms(500));
    crate::rights::set_list(&mut bus, desk, &[(">", "other")]);
    for topic in ["t", "u"] {
        let (publisher, now) = bus.publisher(feed);
        let id = publisher.declare(now, topic).unwrap();
        publisher.publish(now, id, b"refused").unwrap();
        publisher.retire(now, id).unwrap();
    }
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), ["t 1", "t 2.. Refused"]);
    bus.run(ms(40_000));
    assert_eq!(told(&mut bus, desk), [""; 0]);
    crate::rights::set_list(&mut bus, desk, &[(">", "feed")]);
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), ["t 2.. Refused", "t retired", "u 1.. Refused", "u retired"]);
    bus.run(ms(500));
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.freshness(now, "t").is_none_or(|it| !it.is_behind));
}

#[test]
fn a_rewind_does_not_tell_of_an_old_topics_end_after_messages_of_the_next_of_its_name() {
    let (mut bus, feed, _) = pair();
    retire(&mut bus, feed, "a", 0);
    bus.run(ms(2000));
    let desk = start_desk(&mut bus, ">");
    bus.run(ms(500));
    publish(&mut bus, feed, "a", 1);
    bus.run(ms(500));
    bus.subscribe(desk, "a", ms(9000));
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk), ["a 2", "a 1..1 Overtaken"]);
}

#[test]
fn a_rewind_does_not_put_a_topic_behind_whose_end_has_been_told() {
    let (mut bus, feed, _) = pair();
    let desk = start_desk(&mut bus, "unused");
    let id = bus.subscribe(desk, "a", NOW);
    bus.run(ms(500));
    retire(&mut bus, feed, "a", 1);
    bus.run(ms(700));
    assert_eq!(told(&mut bus, desk), ["a 2", "a retired"]);
    bus.unsubscribe(desk, id);
    bus.run(ms(2000));
    bus.net.cut(feed);
    bus.subscribe(desk, "a", ms(3000));
    for millis in 0..1000 {
        bus.run(ms(1));
        (millis == 50).then(|| bus.net.heal());
        take_events(&mut bus, desk, |event| assert!(!matches!(event, Event::Behind(it) if it.topic == "a")));
    }
}

#[test]
fn a_publisher_that_has_forgotten_the_most_plain_topics_can_declare_one_of_state() {
    let mut bus = Bus::new();
    bus.settings.window = ms(500);
    let feed = bus.start_publisher("feed");
    (0..MAX_TOPICS).for_each(|n| retire(&mut bus, feed, &format!("t.{n}"), 0));
    bus.run(ms(3000));
    let desk = start_desk(&mut bus, ">");
    let (publisher, now) = bus.publisher(feed);
    publisher.declare_state(now, "s").unwrap();
    bus.run(ms(3000));
    told(&mut bus, desk);
    bus.net.cut(desk);
    publish(&mut bus, feed, "s", 1);
    bus.run(ms(20));
    bus.net.heal();
    bus.run(ms(200));
    assert_eq!(told(&mut bus, desk), ["s 1"]);
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.freshness(now, "s").is_some_and(|it| !it.is_behind));
}

#[test]
fn a_rewind_that_reaches_a_forgotten_topic_gets_the_notice_for_unnamed_topics() {
    let mut bus = Bus::new();
    let (feed, early) = (bus.start_publisher("feed"), start_desk(&mut bus, "b"));
    publish(&mut bus, feed, "b", 0);
    retire(&mut bus, feed, "a", 3);
    bus.run(ms(30_000));
    for desk in [early, start_desk(&mut bus, "b")] {
        bus.run(ms(500));
        bus.subscribe(desk, "a", ms(5000));
        bus.run(ms(500));
        assert_eq!(told(&mut bus, desk), [""; 0]);
        bus.subscribe(desk, "a", ms(60_000));
        bus.run(ms(500));
        assert_eq!(told(&mut bus, desk), ["> 1.. Expired"]);
    }
}

#[test]
fn unsubscribing_withdraws_the_messages_of_a_retired_topic_whose_end_waits_behind_a_gap() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, "unused"));
    let subscription = bus.subscribe(desk, "a", NOW);
    publish(&mut bus, feed, "a", 2);
    bus.run(ms(500));
    bus.net.lose(|it| it.purpose != lineside_proto::Purpose::Control);
    retire(&mut bus, feed, "a", 1);
    bus.run(ms(500));
    bus.unsubscribe(desk, subscription);
    assert_eq!(told(&mut bus, desk), ["a 1.. Unsubscribed"]);
}

#[test]
fn unknown_topics_stay_behind_until_the_notice_for_those_that_were_forgotten_is_read() {
    let (mut bus, feed, desk) = pair();
    bus.net.lose(move |it| it.to == desk && !matches!(it.body(), Body::Heartbeat(_) | Body::Welcome(_)));
    retire(&mut bus, feed, "b", 1);
    bus.run(ms(21_000));
    told(&mut bus, desk);
    bus.net.heal();
    bus.run(ms(1000));
    let is_behind = |bus: &mut Bus| {
        let (subscriber, now) = bus.subscriber(desk);
        subscriber.freshness(now, "b").is_some_and(|it| it.is_behind)
    };
    assert!(is_behind(&mut bus));
    assert_eq!(told(&mut bus, desk), ["> 1.. Expired"]);
    bus.run(ms(30));
    assert!(!is_behind(&mut bus));
}
