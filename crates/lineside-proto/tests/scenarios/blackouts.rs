//! Spells that no known publisher lived through, in which a whole life can be missed.

use std::time::Duration;

use crate::harness::{Bus, NOW, Node, ms};

#[track_caller]
fn assert_blackouts(bus: &Bus, desk: Node, expected_ms: &[u64]) {
    let told = &bus.screen(desk).blackouts;
    let is_near = |(told, &millis): (&Duration, &u64)| (ms(millis - 1)..ms(millis + 60)).contains(told);
    assert!(told.len() == expected_ms.len() && told.iter().zip(expected_ms).all(is_near), "{told:?}");
}

/// Nothing that reaches the desk differs from an empty bus, so the life cannot be named.
#[test]
fn a_life_that_crashes_within_a_cut_with_no_witness_is_covered_by_a_blackout() {
    for (is_keyed, is_paused) in [(false, false), (true, false), (false, true)] {
        let mut bus = Bus::new();
        bus.settings.is_keyed = is_keyed;
        let desk = bus.start_subscriber("a");
        bus.run(ms(100));
        bus.net.cut(desk);
        is_paused.then(|| bus.pause(desk));
        let brief = bus.start_publisher("feed");
        bus.publish(brief, "a", 2);
        bus.run(ms(500));
        bus.crash(brief);
        bus.run(ms(100));
        bus.start_publisher("feed");
        bus.net.heal();
        bus.resume(desk);
        bus.run(ms(400));
        assert_blackouts(&bus, desk, &[700]);
        bus.run(ms(11_000));
        assert_blackouts(&bus, desk, &[700]);
    }
}

#[test]
fn a_cut_that_a_publisher_lived_through_is_no_blackout_though_a_younger_one_is_heard_first() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.net.cut(desk);
    let elder = bus.start_publisher("elder");
    bus.run(ms(5000));
    bus.start_publisher("younger");
    bus.net.heal();
    bus.net.cut(elder);
    bus.run(ms(150));
    bus.net.heal();
    bus.run(ms(5000));
    assert_blackouts(&bus, desk, &[]);
}

#[test]
fn each_spell_between_lives_is_one_blackout_and_a_quick_restart_is_none() {
    let (mut bus, mut feed, desk) = Bus::pair();
    for gap in [100, 2000, 0, 400, 30_000] {
        bus.crash(feed);
        bus.run(ms(gap));
        feed = bus.start_publisher("feed");
        bus.run(ms(1000));
    }
    assert_blackouts(&bus, desk, &[2000, 30_000]);
}

#[test]
fn a_blackout_is_not_told_to_a_desk_that_subscribed_only_after_it() {
    let mut bus = Bus::new();
    let desk = bus.start_subscriber("a");
    bus.unsubscribe(desk, lineside_proto::SubscriptionId(1));
    bus.run(ms(2000));
    bus.start_publisher("feed");
    bus.run(ms(100));
    bus.subscribe(desk, "a", NOW);
    bus.run(ms(2000));
    assert_blackouts(&bus, desk, &[]);
}
