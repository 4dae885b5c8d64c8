//! Events that are taken out of the queue before the application has read them.

use lineside_proto::Event;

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
    assert_eq!((reader.lost[0].first, reader.lost[0].last), (4, None));
    assert_eq!(Vec::from_iter(reader.got.iter().map(|it| it.seq)), [1, 2, 3]);
}

#[test]
fn a_silence_that_has_ended_before_a_slow_application_reaches_it_is_told_only_with_an_open_notice() {
    for (cut_ms, expected) in [(1000, &[][..]), (11_000, &["silent", "back"])] {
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
        assert_eq!(Vec::from_iter(told), expected);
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
