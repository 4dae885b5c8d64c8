//! Where a desk cannot tell two histories apart, it does the most that is right in both.

use lineside_proto::Purpose;

use crate::harness::Told::*;
use crate::harness::{Bus, Fate, ms};

#[test]
fn a_new_publisher_behind_a_queue_that_another_shows_is_warned_of_in_time() {
    let (mut bus, _, desk) = Bus::pair();
    bus.net.filter(move |it, _| if it.to == desk { Fate::Late(ms(180)) } else { Fate::Arrives });
    bus.run(ms(1000));
    assert!(!bus.screen(desk).is_behind(">"));
    let newcomer = bus.start_publisher("newcomer");
    bus.publish(newcomer, "b", 1);
    bus.run(ms(252));
    assert!(bus.screen(desk).is_behind(">"));
    bus.run(ms(2000));
    bus.assert_got_all(desk, newcomer, "b");
}

/// Its first heartbeat is that of one which began 180 ms later.
#[test]
fn a_new_publisher_behind_a_queue_of_its_own_is_warned_of_no_later_than_that_is_long() {
    let (mut bus, _, desk) = Bus::pair();
    let newcomer = bus.start_publisher("newcomer");
    bus.net.filter(move |it, _| if [it.from, it.to].contains(&newcomer) { Fate::Late(ms(180)) } else { Fate::Arrives });
    bus.publish(newcomer, "b", 1);
    bus.run(ms(180 + 252));
    assert!(bus.screen(desk).is_behind(">"));
}

/// Had the elder crashed, its gap would have to be named before the successor's first message. So it is here.
#[test]
fn a_stopped_publisher_that_is_replaced_and_wakes_costs_only_the_gaps_that_were_open() {
    let (mut bus, elder, desk) = Bus::pair();
    bus.publish(elder, "a", 1);
    bus.run(ms(100));
    bus.net.lose(move |it| it.to == elder || it.purpose != Purpose::Control);
    bus.publish(elder, "a", 1);
    bus.run(ms(5));
    bus.net.heal();
    bus.net.lose(move |it| it.to == elder);
    bus.publish(elder, "a", 1);
    bus.run(ms(2));
    bus.pause(elder);
    bus.net.heal();
    bus.start_publisher("feed");
    bus.run(ms(2500));
    bus.resume(elder);
    bus.publish(elder, "a", 2);
    bus.run(ms(1000));
    let account = [Got(elder, 1..=1), Gone(elder, 2..=2), Got(elder, 3..=3), GoneFrom(elder, 4), Got(elder, 4..=5)];
    assert_eq!(bus.account(desk, elder, "a"), account);
}
