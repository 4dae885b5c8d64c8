//! Subscriptions that want the present rather than the past.

use std::time::Duration;

use lineside_proto::wire::Body;
use lineside_proto::{Cause, Event, Loan};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::harness::Told::*;
use crate::harness::{Bus, NOW, Node, ms};

const MAX_AGE: Duration = ms(500);

fn start_desk(bus: &mut Bus, pattern: &str) -> Node {
    let desk = bus.start_subscriber("unused");
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.subscribe_within(now, pattern, MAX_AGE).unwrap();
    desk
}

fn feed_and_desk(seed: u64, pattern: &str) -> (Bus, Node, Node) {
    let mut bus = Bus::seeded(seed);
    let (feed, desk) = (bus.start_publisher("feed"), start_desk(&mut bus, pattern));
    ["a", "b"].into_iter().for_each(|topic| bus.declare(feed, topic, &[topic]));
    bus.run(ms(250));
    (bus, feed, desk)
}

#[test]
fn after_a_cut_a_desk_goes_straight_to_live_messages_while_a_recorder_gets_everything() {
    let (mut bus, feed, desk) = feed_and_desk(0, "a");
    let recorder = bus.start_subscriber("a");
    bus.keep_publishing(feed, "a", 1000, ms(1) / 4);
    bus.run(ms(1000));
    bus.net.cut(feed);
    bus.run(ms(3000));
    bus.net.heal();
    bus.run(ms(300));
    assert!(!bus.screen(desk).is_warned("a"));
    bus.stop_publishing();
    bus.run(ms(6000));
    bus.assert_got_all(recorder, feed, "a");
    let account = bus.account(desk, feed, "a");
    assert!(matches!(account[..], [Got(..), TooOld(..), Got(..)]), "{account:?}");
    assert_eq!(bus.settled(desk, feed, "a"), bus.published(feed, "a"));
    assert!(bus.worst_latency(desk) <= MAX_AGE);
    let counters = bus.subscriber(desk).0.counters();
    assert!(counters.records_received - counters.messages_delivered < counters.messages_too_old / 4, "{counters:?}");
    assert_eq!((counters.loss_notices, counters.messages_lost), (0, 0));
}

#[test]
fn what_can_be_repaired_within_max_age_is_delivered() {
    let (mut bus, feed, desk) = feed_and_desk(0, "a");
    bus.keep_publishing(feed, "a", 100, ms(1));
    bus.net.cut(desk);
    bus.run(ms(200));
    bus.net.heal();
    bus.net.lose_at_random(0.05);
    bus.run(ms(3000));
    bus.stop_publishing();
    bus.run(ms(500));
    bus.assert_got_all(desk, feed, "a");
}

#[test]
fn a_quiet_topics_young_message_survives_a_long_cut() {
    let (mut bus, feed, desk) = feed_and_desk(0, "a");
    bus.net.cut(desk);
    for wait in [3000, 100] {
        bus.publish(feed, "a", 1);
        bus.run(ms(wait));
    }
    bus.net.heal();
    bus.run(ms(500));
    assert_eq!(bus.account(desk, feed, "a"), [TooOld(feed, 1..=1), Got(feed, 2..=2)]);
}

#[test]
fn an_application_that_was_away_gets_one_notice_for_the_old_messages_and_all_of_a_patient_subscriptions() {
    let (mut bus, feed, desk) = feed_and_desk(0, ">");
    bus.subscribe(desk, "b", NOW);
    ["a", "b"].into_iter().for_each(|topic| bus.keep_publishing(feed, topic, 100, ms(1)));
    bus.set_away(desk, true);
    bus.run(ms(8000));
    let ((subscriber, now), mut loan) = (bus.subscriber(desk), Loan::default());
    subscriber.lend(now, usize::MAX, &mut loan);
    let (mut lent, mut notices, mut young, mut patient) = (loan.events(), Vec::new(), 0, 0);
    while let Some(event) = lent.next_at(now) {
        match event {
            Event::Loss(it) => notices.push((it.stream, it.first.0, it.cause)),
            Event::Message(it) if it.topic == "a" => young += 1,
            _ => patient += 1,
        }
    }
    assert_eq!(notices, [("a", 1, Cause::TooOld)]);
    assert!((490..=500).contains(&young) && patient > 7990, "{young} and {patient}");
}

#[test]
fn a_max_age_under_10_ms_is_refused() {
    let (mut bus, _, desk) = Bus::pair();
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.subscribe_within(now, "a", ms(9)).unwrap_err().to_string().contains("at least 10 ms"));
}

#[test]
fn no_fault_brings_a_message_over_max_age_or_a_silent_gap_or_costs_a_patient_topic_anything() {
    for seed in 0..40 {
        let ((mut bus, feed, desk), mut dice) = (feed_and_desk(seed, "a"), ChaCha8Rng::seed_from_u64(seed));
        bus.subscribe(desk, "b", NOW);
        bus.keep_publishing(feed, "a", [100, 5000][seed as usize % 2], ms(1));
        bus.keep_publishing(feed, "b", 100, ms(5));
        for _ in 0..8 {
            match dice.random_range(0..5) {
                0 => bus.net.cut(desk),
                1 => bus.pause(desk),
                2 => bus.set_away(desk, true),
                3 => bus.pause(feed),
                _ => bus.net.lose_at_random(0.2),
            }
            bus.run(ms(dice.random_range(0..1200)));
            bus.net.heal();
            [desk, feed].into_iter().for_each(|node| bus.resume(node));
            bus.set_away(desk, false);
            bus.run(ms(dice.random_range(0..500)));
        }
        bus.stop_publishing();
        bus.run(ms(3000));
        assert_eq!(bus.settled(desk, feed, "a"), bus.published(feed, "a"), "seed {seed}");
        assert!(bus.screen(desk).oldest["a"] <= MAX_AGE && !bus.screen(desk).is_warned("a"), "seed {seed}");
        bus.assert_got_all(desk, feed, "b");
    }
}

#[test]
fn a_hole_is_not_given_up_while_it_may_have_messages_of_a_patient_topic_that_has_no_name_yet() {
    let (mut bus, feed, desk) = feed_and_desk(0, "a");
    bus.subscribe(desk, "alarm", NOW);
    bus.keep_publishing(feed, "a", 100, ms(10));
    bus.run(ms(1000));
    bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
    bus.declare(feed, "a", &["alarm"]);
    bus.publish(feed, "alarm", 5);
    bus.run(ms(1500));
    bus.net.heal();
    bus.run(ms(1000));
    assert!(bus.screen(desk).oldest.contains_key("alarm"));
}

#[test]
fn a_new_subscriptions_first_message_is_not_given_up_while_it_can_only_be_young() {
    let (mut bus, feed, _) = feed_and_desk(0, "a");
    bus.keep_publishing(feed, "a", 100, ms(1));
    bus.run(ms(2000));
    bus.net.lose(|it| matches!(it.body(), Body::Data(_) | Body::Resend(_) | Body::Replay(_) | Body::Parity(_)));
    let desk = start_desk(&mut bus, "a");
    bus.run(ms(250));
    bus.net.heal();
    bus.run(ms(1000));
    assert!(matches!(bus.account(desk, feed, "a")[..], [Got(..)]), "{:?}", bus.account(desk, feed, "a"));
}
