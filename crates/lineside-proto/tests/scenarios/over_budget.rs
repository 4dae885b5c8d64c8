//! Desks that a publisher has had no room for since they met it.

use crate::harness::Told::*;
use crate::harness::{Bus, Node, ms};

/// A desk without multicast, which has known a publisher for so long before that declares its first topic.
fn meet_before_topic(millis: u64, topic: &str) -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    bus.settings.unicast_budget = 0;
    bus.net.lose(|it| it.is_multicast);
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("yard.*"));
    bus.subscriber(desk).0.set_peers(&[feed.address()]);
    bus.run(ms(millis));
    bus.declare(feed, topic, &[topic]);
    bus.run(ms(1500));
    (bus, feed, desk)
}

#[test]
fn a_desk_is_told_that_it_is_left_out_of_a_topic_that_was_declared_after_they_met() {
    for millis in [0, 5, 50, 250, 350, 450, 1000, 5000, 20_000, 90_000] {
        let (bus, feed, desk) = meet_before_topic(millis, "yard.up");
        let story = bus.story(desk);
        for told in [NewEpoch(feed), OverBudget(feed), Silent(feed)] {
            assert!(story.contains(&told), "declared after {millis} ms: {story:?}");
        }
    }
}

#[test]
fn a_desk_is_not_told_that_it_is_left_out_of_topics_that_it_does_not_want() {
    let (bus, _, desk) = meet_before_topic(1000, "depot.up");
    assert_eq!(bus.story(desk), []);
}
