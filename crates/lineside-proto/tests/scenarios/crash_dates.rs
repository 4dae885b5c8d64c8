//! When a witness takes another publisher to have crashed, if it was cut off from that one.

use std::time::Duration;

use crate::harness::{Bus, NOW, Node, ms, unnamed};

/// A witness, and another publisher that it has heard for two seconds.
fn witness_and_feed() -> (Bus, Node, Node) {
    let mut bus = Bus::new();
    bus.checks_ports = true;
    bus.run(ms(60_000));
    let (witness, old) = (bus.start_publisher("witness"), bus.start_publisher("feed"));
    bus.run(ms(2000));
    (bus, witness, old)
}

fn start_desk(bus: &mut Bus, rewind: Duration) -> Node {
    let desk = bus.start_subscriber("other");
    bus.subscribe(desk, "a", rewind);
    desk
}

#[test]
fn a_rewind_over_a_crash_that_its_witness_was_cut_off_from_gets_a_notice() {
    for cut_for in [400, 3000, 30_000, 600_000] {
        let (mut bus, witness, old) = witness_and_feed();
        bus.net.cut(witness);
        bus.run(ms(cut_for));
        bus.publish(old, "a", 5);
        bus.run(ms(if cut_for < 1000 { 10 } else { 1000 }));
        bus.crash(old);
        bus.net.heal();
        bus.run(ms(1000));
        let desk = start_desk(&mut bus, ms(if cut_for < 1000 { 1020 } else { 2500 }));
        bus.run(ms(12_000 + cut_for / 20));
        assert_eq!(bus.story_of(desk, old), [unnamed(old)], "after a cut of {cut_for} ms");
    }
}

#[test]
fn a_subscription_that_began_on_the_witnesss_side_of_the_partition_gets_one_too() {
    for has_older_subscription in [false, true] {
        let (mut bus, _, old) = witness_and_feed();
        bus.net.cut(old);
        bus.run(ms(if has_older_subscription { 0 } else { 2000 }));
        let desk = bus.start_subscriber("other");
        bus.run(ms(3000));
        assert_eq!(bus.story_of(desk, old).len(), usize::from(has_older_subscription));
        bus.subscribe(desk, "a", NOW);
        bus.publish(old, "a", 5);
        bus.run(ms(1000));
        bus.crash(old);
        bus.net.heal();
        bus.run(ms(3000));
        assert_eq!(bus.story_of(desk, old), vec![unnamed(old); 1 + usize::from(has_older_subscription)]);
    }
}

#[test]
fn a_successor_dates_the_crash_if_the_old_host_stays_out_of_reach() {
    let (mut bus, _, old) = witness_and_feed();
    bus.net.cut(old);
    bus.run(ms(3000));
    bus.publish(old, "a", 5);
    bus.run(ms(1000));
    bus.crash(old);
    bus.start_publisher("feed");
    bus.run(ms(2000));
    let [early, late] = [3500, 1500].map(|rewind| start_desk(&mut bus, ms(rewind)));
    bus.run(ms(12_000));
    assert_eq!(bus.story_of(early, old), [unnamed(old)]);
    assert_eq!(bus.story_of(late, old), []);
}

#[test]
fn a_crash_with_no_partition_brings_later_desks_no_notice() {
    let (mut bus, witness, old) = witness_and_feed();
    bus.crash(old);
    bus.run(ms(300));
    let desk = start_desk(&mut bus, NOW);
    bus.run(ms(3000));
    assert!(!bus.publisher(witness).0.has_ports_to_check());
    bus.start_publisher("feed");
    bus.run(ms(12_000));
    assert_eq!(bus.story_of(desk, old), []);
}

#[test]
fn checks_end_when_the_partition_does() {
    for cut_for in [400, 3000] {
        let (mut bus, witness, old) = witness_and_feed();
        bus.net.cut(old);
        bus.run(ms(cut_for));
        assert!(bus.publisher(witness).0.has_ports_to_check());
        bus.net.heal();
        bus.run(ms(500));
        assert!(!bus.publisher(witness).0.has_ports_to_check());
    }
}
