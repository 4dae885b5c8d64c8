//! Topics that end while the list of publishers refuses them.

use super::{pair, publish, retire, told};
use crate::harness::ms;
use crate::rights::set_list;

#[test]
fn a_name_declared_again_while_it_is_refused_gets_a_notice_of_only_its_new_messages() {
    for pause in [0, 500] {
        let (mut bus, feed, desk) = pair();
        retire(&mut bus, feed, "a", 1);
        bus.run(ms(100));
        assert_eq!(told(&mut bus, desk), ["a 2", "a retired"]);
        set_list(&mut bus, desk, &[("a", "other")]);
        bus.run(ms(pause));
        publish(&mut bus, feed, "a", 2);
        bus.run(ms(500));
        set_list(&mut bus, desk, &[]);
        publish(&mut bus, feed, "a", 1);
        bus.run(ms(500));
        assert_eq!(told(&mut bus, desk), ["a 3..4 Refused", "a 5"]);
    }
}

#[test]
fn a_topic_that_was_retired_while_refused_is_not_behind_once_its_replaced_publisher_is_let_in() {
    let (mut bus, feed, desk) = pair();
    set_list(&mut bus, desk, &[("a", "other")]);
    retire(&mut bus, feed, "a", 1);
    bus.run(ms(500));
    bus.crash(feed);
    let successor = bus.start_publisher("feed");
    publish(&mut bus, successor, "b", 1);
    let behind = [&[("a", "other")][..], &[]].map(|list| {
        set_list(&mut bus, desk, list);
        bus.run(ms(1000));
        told(&mut bus, desk);
        let (subscriber, now) = bus.subscriber(desk);
        subscriber.freshness(now, "a").is_some_and(|it| it.is_behind)
    });
    assert_eq!(behind, [true, false]);
}

#[test]
fn a_topic_that_was_retired_while_refused_is_not_behind_after_its_retirement_is_told() {
    let (mut bus, feed, desk) = pair();
    set_list(&mut bus, desk, &[("a", "other")]);
    retire(&mut bus, feed, "a", 0);
    bus.run(ms(500));
    set_list(&mut bus, desk, &[]);
    bus.run(ms(100));
    assert_eq!(told(&mut bus, desk), ["a 2.. Refused", "a retired"]);
    bus.run(ms(30));
    assert_eq!(bus.subscriber(desk).0.counters().topics_behind, 0);
}
