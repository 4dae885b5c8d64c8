//! What waits for the application counts in its topic's lag.

use lineside_proto::Loan;

use super::{Reader, skip_events};
use crate::harness::{Bus, NOW, ms};

#[test]
fn old_messages_that_wait_are_behind_after_their_topic_is_subscribed_to_again() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("unused"));
    let (id, mut reader) = (bus.subscribe(desk, "a", NOW), Reader::of(&mut bus, desk));
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(3000));
    bus.crash(feed);
    let successor = bus.start_publisher("feed");
    bus.declare(successor, "a", &["a"]);
    bus.run(ms(500));
    // The messages stay, because they are in a batch that has been begun.
    let ((subscriber, now), mut loan) = (bus.subscriber(desk), Loan::default());
    subscriber.lend(now, usize::MAX, &mut loan);
    assert!(subscriber.unsubscribe(now, id));
    subscriber.end_loan(now, &mut loan, 0);
    bus.subscribe(desk, "a", NOW);
    bus.run(ms(50));
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.freshness(now, "a").is_some_and(|it| it.is_behind && it.lag >= ms(3000)));
    reader.poll_all(&mut bus);
    assert!(reader.oldest("a") > ms(3000) && reader.got.iter().all(|it| it.was_warned));
    bus.run(ms(25));
    reader.poll_all(&mut bus);
    assert!(reader.behind.is_empty());
}

#[test]
fn an_application_with_twice_the_feeds_speed_catches_up_on_very_many_quiet_topics() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber(">"));
    let (publisher, now) = bus.publisher(feed);
    let topics = Vec::from_iter((0..14_000).map(|n| publisher.declare(now, &format!("t.{n}")).unwrap()));
    bus.run(ms(2000));
    bus.set_away(desk, true);
    for (millis, topics) in (0..6000).zip(topics.chunks(14).cycle()) {
        let (publisher, now) = bus.publisher(feed);
        topics.iter().for_each(|&topic| _ = publisher.publish(now, topic, b"message").unwrap());
        bus.run(ms(1));
        // Each notice takes it as long as a message.
        skip_events(&mut bus, desk, if millis < 1000 { 0 } else { 28 });
        let (subscriber, now) = bus.subscriber(desk);
        subscriber.refresh(now);
    }
    let (subscriber, now) = bus.subscriber(desk);
    assert_eq!((subscriber.events(now).len(), subscriber.counters().topics_behind), (0, 0));
}
