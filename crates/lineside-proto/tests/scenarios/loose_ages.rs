//! Ages err old by as long as the quickest request took. Two things narrow that when requests wait in a queue.

use lineside_proto::Loan;
use lineside_proto::wire::Body;

use crate::harness::Told::*;
use crate::harness::{Bus, Fate, Node, ms};

/// A desk that takes nothing of "a" that is over 300 ms old.
fn impatient_desk(bus: &mut Bus) -> Node {
    let desk = bus.start_subscriber("other");
    let (subscriber, now) = bus.subscriber(desk);
    subscriber.subscribe_within(now, "a", ms(300)).unwrap();
    desk
}

fn delay_hellos(bus: &mut Bus, desk: Node) {
    let is_slow = move |it: &crate::harness::Datagram| it.from == desk && matches!(it.body(), Body::Hello(_));
    bus.net.filter(move |it, _| if is_slow(it) { Fate::Late(ms(350)) } else { Fate::Arrives });
}

#[test]
fn a_publisher_that_restarts_behind_a_queue_inherits_the_clock_of_its_own_host_only() {
    for is_same_host in [true, false] {
        let mut bus = Bus::new();
        let (old, desk) = (bus.start_publisher("feed"), impatient_desk(&mut bus));
        bus.run(ms(2000));
        delay_hellos(&mut bus, desk);
        bus.crash(old);
        bus.net.host += u8::from(!is_same_host);
        let feed = bus.start_publisher("feed");
        bus.declare(feed, "a", &["a"]);
        bus.run(ms(3000));
        bus.publish(feed, "a", 3);
        bus.run(ms(500));
        let told = if is_same_host { Got(feed, 1..=3) } else { TooOld(feed, 1..=3) };
        assert_eq!(bus.account(desk, feed, "a"), [told]);
    }
}

#[test]
fn a_desk_with_a_max_age_keeps_asking_while_its_ages_are_loose() {
    let hellos = [true, false].map(|has_max_age| {
        let mut bus = Bus::new();
        let feed = bus.start_publisher("feed");
        bus.declare(feed, "a", &["a"]);
        let desk = if has_max_age { impatient_desk(&mut bus) } else { bus.start_subscriber("a") };
        let is_slow = move |it: &crate::harness::Datagram| it.from == desk && matches!(it.body(), Body::Hello(_));
        let hellos = bus.net.record(is_slow);
        bus.net.filter(move |it, _| if is_slow(it) { Fate::Late(ms(110)) } else { Fate::Arrives });
        bus.run(ms(600));
        hellos.take();
        bus.run(ms(2000));
        hellos.take().len()
    });
    assert!(hellos[0] >= hellos[1] + 2, "{hellos:?}");
}

#[test]
fn a_loan_ends_when_its_ages_turn_out_to_be_loose() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("a"));
    delay_hellos(&mut bus, desk);
    bus.run(ms(3000));
    bus.set_away(desk, true);
    bus.publish(feed, "a", 2);
    bus.run(ms(50));
    let ((subscriber, now), mut loan) = (bus.subscriber(desk), Loan::default());
    subscriber.lend(now, usize::MAX, &mut loan);
    assert!(!subscriber.is_loan_outdated(now));
    bus.net.heal();
    bus.run(ms(2000));
    let (subscriber, now) = bus.subscriber(desk);
    assert!(subscriber.is_loan_outdated(now));
    subscriber.end_loan(now, &mut loan, 0);
    subscriber.lend(now, usize::MAX, &mut loan);
    assert!(!subscriber.is_loan_outdated(now));
}
