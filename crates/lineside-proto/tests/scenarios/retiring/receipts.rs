//! A receipt counts the desks whose topics are retired, or had yet to be declared when they last reported.

use rand::{Rng, SeedableRng};

use super::{members, publish, retire, start_desk, told};
use crate::harness::{Bus, NOW, ms};
use crate::receipts::{close_and_count, leave};

/// A retired topic is forgotten by then.
const FORGOTTEN: std::time::Duration = ms(25_000);

#[test]
fn a_desk_that_got_all_of_retired_topics_is_confirmed() {
    for (pause, leaves) in [(ms(100), false), (ms(100), true), (FORGOTTEN, false), (FORGOTTEN, true)] {
        let mut bus = Bus::new();
        let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, "trip.>"));
        retire(&mut bus, feed, "trip.1", 1);
        bus.run(ms(500));
        assert_eq!(told(&mut bus, desk), ["trip.1 1", "trip.1 retired"]);
        bus.run(pause);
        // This takes over the forgotten topic's stream.
        publish(&mut bus, feed, "weather", 1);
        bus.run(ms(100));
        leaves.then(|| leave(&mut bus, desk, feed));
        assert_eq!(close_and_count(&mut bus, feed), [1, 0, 0], "{pause:?} {leaves}");
    }
}

#[test]
fn a_desk_that_has_unsubscribed_from_retired_topics_is_not_counted() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, "other"));
    let trips = bus.subscribe(desk, "trip.>", NOW);
    retire(&mut bus, feed, "trip.1", 1);
    bus.run(ms(500));
    assert_eq!(told(&mut bus, desk).len(), 2);
    bus.unsubscribe(desk, trips);
    retire(&mut bus, feed, "trip.2", 1);
    assert_eq!(close_and_count(&mut bus, feed), [0, 0, 0]);
}

/// Desks with random patterns are cut off or not, before the publisher's first topic. Its topics are then used, only
/// declared, retired or forgotten.
#[test]
fn a_desk_counts_exactly_if_its_patterns_cover_a_message() {
    const PATTERNS: [&str; 6] = ["trip.>", "trip.1", "*.2", "signal.*", "weather", "trip.3"];
    const TOPICS: [&str; 5] = ["trip.1", "trip.2", "signal.2", "signal.7", "news"];
    lineside_seeds::for_each_seed(0..40, |seed| {
        let (mut bus, mut rng) = (Bus::seeded(seed), rand_chacha::ChaCha8Rng::seed_from_u64(seed));
        let feed = bus.start_publisher("feed");
        let desks = PATTERNS.map(|pattern| (start_desk(&mut bus, pattern), pattern, rng.random_bool(0.5)));
        bus.run(ms(2000));
        desks.iter().filter(|it| it.2).for_each(|it| bus.net.cut(it.0));
        let mut used = Vec::new();
        for topic in TOPICS {
            let count = usize::from(rng.random_bool(0.5));
            used.extend((count > 0).then_some(topic));
            if rng.random() {
                retire(&mut bus, feed, topic, count)
            } else {
                _ = publish(&mut bus, feed, topic, count)
            }
            bus.run(ms(100));
            desks.iter().for_each(|it| _ = told(&mut bus, it.0));
            bus.run(if rng.random_bool(0.2) { FORGOTTEN } else { NOW });
        }
        // With no message at all, those that were owed nothing would be confirmed.
        publish(&mut bus, feed, "last", 1);
        let is_owed = |pattern| used.iter().any(|topic| lineside_proto::topic::matches(pattern, topic));
        let owed = |is_cut| desks.iter().filter(|it| it.2 == is_cut && is_owed(it.1)).count() as u32;
        assert_eq!(close_and_count(&mut bus, feed), [owed(false), 0, owed(true)], "{desks:?} {used:?}");
    });
}

#[test]
fn a_desk_with_very_many_patterns_counts_if_it_is_cut_off_before_its_first_topic() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, "other"));
    (0..1000).for_each(|number| _ = bus.subscribe(desk, &format!("signal.north.{number}"), NOW));
    bus.run(ms(2000));
    bus.net.cut(desk);
    publish(&mut bus, feed, "signal.north.999", 1);
    assert_eq!(close_and_count(&mut bus, feed), [0, 0, 1]);
}

#[test]
fn a_desk_that_drops_one_of_a_feeds_topics_with_a_notice_is_lost() {
    let mut bus = Bus::new();
    let (member, desk) = (members::start_member(&mut bus, "feed/a"), start_desk(&mut bus, "kept"));
    let dropped = bus.subscribe(desk, "dropped", NOW);
    bus.run(ms(1000));
    members::publish(&mut bus, member, "kept", &[1], false);
    members::publish(&mut bus, member, "dropped", &[2], false);
    bus.run(ms(1000));
    bus.unsubscribe(desk, dropped);
    bus.run(ms(100));
    assert!(told(&mut bus, desk).iter().any(|it| it.ends_with("Unsubscribed")));
    assert_eq!(close_and_count(&mut bus, member), [0, 1, 0]);
}
