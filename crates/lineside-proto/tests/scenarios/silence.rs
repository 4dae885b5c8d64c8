//! Telling a frozen screen from a quiet one.

use lineside_proto::Purpose;

use crate::harness::Told::*;
use crate::harness::{Bus, ms};

#[test]
fn a_quiet_publisher_is_not_silent_and_costs_little() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose_at_random(0.1);
    let sent = bus.net.record(|_| true);
    bus.run(ms(60_000));
    assert_eq!(bus.story(desk), [NewEpoch(feed)]);
    assert!(sent.borrow().len() < 60 * 50, "{} datagrams", sent.borrow().len());
}

#[test]
fn silence_is_told_within_500_ms_and_so_is_the_return() {
    for offset in (0..1200).step_by(7) {
        let (mut bus, feed, desk) = Bus::pair();
        bus.run(ms(offset));
        bus.pause(feed);
        bus.run(ms(500));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)]);
        bus.resume(feed);
        bus.run(ms(5));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed), Back(feed)]);
    }
}

#[test]
fn a_publisher_that_answers_but_whose_heartbeats_never_come_is_silent_within_500_ms() {
    for offset in (0..1200).step_by(7) {
        let (mut bus, feed, desk) = Bus::pair();
        bus.run(ms(offset));
        bus.net.lose(|datagram| datagram.is_multicast || datagram.purpose == Purpose::Copy);
        bus.run(ms(500));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)], "from {offset} ms");
        bus.run(ms(5000));
        assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)]);
    }
}

#[test]
fn a_gap_that_a_publisher_will_not_answer_for_is_silence_within_500_ms() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose(move |datagram| datagram.from == desk || datagram.purpose != Purpose::Control);
    bus.run(ms(2000));
    bus.publish(feed, "a", 1);
    assert_eq!(bus.story(desk), [NewEpoch(feed)]);
    bus.run(ms(500));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)]);
    bus.net.heal();
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed), Back(feed), Got(feed, 1..=1)]);
}

#[test]
fn news_of_other_topics_does_not_pass_for_an_answer() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.net.lose(move |datagram| datagram.from == desk || datagram.purpose != Purpose::Control);
    bus.publish(feed, "a", 1);
    for train in 0..20 {
        bus.declare(feed, "train", &[&format!("train.{train}")]);
        bus.run(ms(100));
        if train >= 4 {
            assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed)]);
        }
    }
    bus.net.heal();
    bus.run(ms(250));
    assert_eq!(bus.story(desk), [NewEpoch(feed), Silent(feed), Back(feed), Got(feed, 1..=1)]);
}
