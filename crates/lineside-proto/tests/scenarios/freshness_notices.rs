//! `Current` never comes ahead of what it covers, and `Behind` states the lag at the moment that it is handed over.

use lineside_proto::Event;
use lineside_proto::wire::Body;

use crate::harness::{Bus, NOW, Told, ms};

#[test]
fn a_topic_is_behind_while_its_rewinds_notice_waits() {
    let mut bus = Bus::new();
    let (feed, desk) = (bus.start_publisher("feed"), bus.start_subscriber("busy"));
    bus.publish(feed, "quiet", 5);
    bus.run(ms(1000));
    bus.subscribe(desk, "quiet", NOW);
    bus.run(ms(100));
    bus.publish(feed, "quiet", 1);
    bus.run(ms(100));
    bus.slow_down(desk, ms(5));
    bus.publish(feed, "busy", 200);
    bus.run(ms(20));
    bus.subscribe(desk, "quiet", ms(1210 + 20));
    bus.run(ms(20));
    while !bus.account(desk, feed, "quiet").contains(&Told::Overtaken(feed, 1..=5)) {
        assert!(bus.screen(desk).is_behind("quiet") && bus.now() < ms(3000), "at {:?}", bus.now());
        bus.run(ms(10));
    }
    bus.run(ms(100));
    assert!(!bus.screen(desk).is_behind("quiet"));
}

#[test]
fn a_dead_publishers_topic_stays_behind_until_its_successor_has_named_its_topics() {
    for has_the_topic in [true, false] {
        let (mut bus, old, desk) = Bus::pair();
        bus.crash(old);
        bus.run(ms(1000));
        bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
        let new = bus.start_publisher("feed");
        bus.publish(new, if has_the_topic { "a" } else { "b" }, 1);
        bus.net.cut(desk);
        bus.run(ms(1000));
        bus.net.heal();
        bus.net.lose(|it| matches!(it.body(), Body::Catalog(_)));
        for _ in 0..100 {
            bus.run(ms(10));
            assert!(bus.screen(desk).is_behind("a"), "at {:?}", bus.now());
        }
        bus.net.heal();
        bus.run(ms(1000));
        assert!(!bus.screen(desk).is_warned("a"));
    }
}

#[test]
fn behind_states_the_lag_when_the_application_takes_it() {
    let (mut bus, feed, desk) = Bus::pair();
    bus.set_away(desk, true);
    bus.publish(feed, "a", 1);
    bus.run(ms(8000));
    let (subscriber, now) = bus.subscriber(desk);
    let Some(Event::Behind(behind)) = subscriber.events(now).next() else { panic!("it is not behind") };
    assert!((ms(8000)..ms(8010)).contains(&behind.lag), "{behind:?}");
}
