//! What a publisher spends packets on, and when it saves them.

use std::time::Duration;

use lineside_proto::PublisherCounters;
use rand::Rng;

use crate::harness::{Bus, Fate, Node, ms};

/// Publishes one message on each of so many topics and flushes, twice a millisecond. Returns what was sent meanwhile.
fn flush_regularly(bus: &mut Bus, feed: Node, topics: usize, bytes: usize, times: usize) -> [u64; 2] {
    let sent = |counters: &PublisherCounters| [counters.data_sent, counters.parity_sent];
    let before = sent(bus.publisher(feed).0.counters());
    for _ in 0..times {
        (0..topics).for_each(|topic| _ = bus.try_publish(feed, &format!("t.{topic}"), bytes).unwrap());
        bus.publisher(feed).0.flush();
        bus.run(Duration::from_micros(500));
    }
    let after = sent(bus.publisher(feed).0.counters());
    [after[0] - before[0], after[1] - before[1]]
}

/// A publisher with a desk for each of its topics, at 1% loss, that has been flushing for a second.
fn a_desk_for_each(topics: usize) -> (Bus, Node, Vec<Node>) {
    let mut bus = Bus::new();
    let desks = (0..topics).map(|topic| bus.start_subscriber(&format!("t.{topic}"))).collect();
    let feed = bus.start_publisher("feed");
    bus.net.lose_at_random(0.01);
    flush_regularly(&mut bus, feed, topics, 100, 2000);
    (bus, feed, desks)
}

#[test]
fn a_hard_pressed_publisher_merges_flushed_packets() {
    let (mut bus, feed, desks) = a_desk_for_each(50);
    let [data, parity] = flush_regularly(&mut bus, feed, 50, 100, 200);
    assert!(data < 6500 && parity == 0, "{data} packets and {parity} parity for 10,000 messages");
    bus.run(ms(500));
    desks.iter().enumerate().for_each(|(topic, &desk)| bus.assert_got_all(desk, feed, &format!("t.{topic}")));
}

/// Returns how many probes left with the flushes and how many between them, and whether a driver could ever have slept on.
fn probes_of_flushes(gap: Duration) -> ([u64; 2], bool) {
    let (mut bus, feed, _) = Bus::pair();
    let (mut probes, mut could_sleep) = ([0; 2], false);
    for flush in 0..2000 {
        bus.try_publish(feed, "a", 300).unwrap();
        bus.publisher(feed).0.flush();
        for (count, time) in probes.iter_mut().zip([Duration::from_micros(1), gap]) {
            let before = bus.publisher(feed).0.counters().probes_sent;
            bus.run(time);
            let publisher = bus.publisher(feed).0;
            *count += (publisher.counters().probes_sent - before) * u64::from(flush >= 1900);
            could_sleep |= flush >= 1900 && publisher.urgent_deadline() > publisher.next_deadline();
        }
    }
    (probes, could_sleep)
}

#[test]
fn an_early_probe_leaves_with_a_flush_unless_the_next_flush_will_do_as_well() {
    assert_eq!(probes_of_flushes(Duration::from_micros(500)), ([100, 0], true));
    assert_eq!(probes_of_flushes(Duration::from_micros(100)), ([0, 0], false));
}

#[test]
fn a_lane_that_nobody_hears_fills_its_packets() {
    let mut bus = Bus::new();
    let feed = bus.start_publisher("feed");
    bus.keep_publishing(feed, "t", 100, ms(1));
    bus.run(ms(2000));
    let counters = bus.publisher(feed).0.counters();
    assert!((100..250).contains(&(counters.data_sent + counters.probes_sent)), "{counters:?}");
}

#[test]
fn a_subscriber_is_hurried_only_while_its_publisher_flushes() {
    let (mut bus, feed, desk) = Bus::pair();
    for flushes in [false, true, false] {
        for _ in 0..600 {
            bus.publish(feed, "a", 1);
            if flushes {
                bus.publisher(feed).0.flush();
            }
            bus.run(ms(2));
        }
        assert_eq!(bus.subscriber(desk).0.is_hurried(), flushes);
    }
}

/// A flush just before a block's symbol was due took that timer for a probe's, again and again, and never returned.
#[test]
fn flushes_do_not_disturb_the_parity_for_a_crowd() {
    let mut bus = Bus::new();
    let desks = Vec::from_iter((0..45).map(|_| bus.start_subscriber("t")));
    let feed = bus.start_publisher("feed");
    bus.declare(feed, "t", &["t"]);
    bus.run(ms(1500));
    bus.net.filter(|_, rng| if rng.random_bool(0.03) { Fate::Lost } else { Fate::Late(ms(4)) });
    for turn in 0..1500 {
        bus.publish(feed, "t", 1);
        bus.publisher(feed).0.flush();
        bus.run(Duration::from_micros(700 + turn * 37 % 1000));
    }
    let PublisherCounters { data_sent, parity_sent, probes_sent, .. } = *bus.publisher(feed).0.counters();
    assert!(parity_sent > data_sent / 16 && probes_sent < data_sent / 4, "{data_sent}, {parity_sent}, {probes_sent}");
    bus.run(ms(500));
    desks.into_iter().for_each(|desk| bus.assert_got_all(desk, feed, "t"));
}
