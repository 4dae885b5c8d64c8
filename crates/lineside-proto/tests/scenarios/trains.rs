//! A desk whose kernel joins datagrams into trains, beside one that is given the same datagrams singly.

use std::time::Duration;

use lineside_proto::Purpose;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::{Bus, Node, ms};

const TOPICS: [&str; 4] = ["a", "b", "c", "d"];

/// A publisher with a lane for each topic, and the two desks. Each reads once a millisecond.
fn with_busy_lanes(seed: u64) -> (Bus, Node, [Node; 2]) {
    let (mut bus, mut rng) = (Bus::seeded(seed), ChaCha8Rng::seed_from_u64(seed));
    let (feed, desks) = (bus.start_publisher("feed"), [(); 2].map(|()| bus.start_subscriber(">")));
    for topic in TOPICS {
        (0..2).for_each(|_| _ = bus.start_subscriber(topic));
        bus.keep_publishing(feed, topic, rng.random_range(100..500), Duration::from_micros(rng.random_range(40..100)));
    }
    for desk in desks {
        bus.enlarge_socket(desk);
        bus.sleep_when_empty(desk, ms(1));
    }
    bus.take_trains(desks[0]);
    bus.run(ms(1500));
    assert!(bus.publisher(feed).0.counters().lanes > 1);
    (bus, feed, desks)
}

fn missed(bus: &mut Bus, desks: [Node; 2]) -> [u64; 2] {
    desks.map(|desk| bus.subscriber(desk).0.counters().packets_missed)
}

#[test]
fn trains_show_the_same_gaps_as_single_datagrams_and_bring_the_same_messages() {
    lineside_seeds::for_each_seed(0..8, |seed| {
        let (mut bus, feed, desks) = with_busy_lanes(seed);
        let (before, one_in) = (missed(&mut bus, desks), [u64::MAX, 200, 30, 7][seed as usize % 4]);
        // Both lose the same packets.
        bus.net.lose(move |it| {
            it.purpose == Purpose::Data
                && desks.contains(&it.to)
                && xxhash_rust::xxh3::xxh3_64(&it.bytes).is_multiple_of(one_in)
        });
        bus.run(ms(300));
        bus.net.heal();
        bus.run(ms(20));
        let after = missed(&mut bus, desks);
        assert_eq!(after[0] - before[0], after[1] - before[1]);
        assert_eq!(after[0] == before[0], one_in == u64::MAX);
        bus.stop_publishing();
        bus.run(ms(2000));
        for (desk, topic) in desks.into_iter().flat_map(|desk| TOPICS.map(|topic| (desk, topic))) {
            bus.assert_got_all(desk, feed, topic);
        }
    });
}

#[test]
fn a_train_shows_that_another_lanes_last_packet_was_lost() {
    let (mut bus, feed, desks) = with_busy_lanes(0);
    bus.stop_publishing();
    bus.keep_publishing(feed, "b", 1000, Duration::from_micros(200));
    bus.run(ms(5));
    bus.net.lose(|it| it.purpose == Purpose::Probe || (it.purpose == Purpose::Data && it.bytes.len() < 900));
    let before = missed(&mut bus, desks);
    bus.publish(feed, "a", 1);
    bus.run(ms(6));
    assert_eq!(missed(&mut bus, desks), before.map(|it| it + 1));
    bus.assert_got_all(desks[0], feed, "a");
}
