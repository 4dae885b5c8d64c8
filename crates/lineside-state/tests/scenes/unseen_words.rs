//! Changes that a desk was never given: a delete from before it began, a standby's first state, and a whole life.

use lineside_state::{Change, Pace};

use crate::bus::{Bus, Feed};
use crate::shared_topics::{NAMES, TOPIC, look, looks, pair, start_feed};

#[test]
fn a_key_that_one_publisher_deleted_before_the_desk_began_is_disputed_until_it_is_put_again() {
    for names in NAMES {
        let (mut bus, [primary, standby], _) = pair(0, names);
        bus.delete(primary, TOPIC, "N17");
        bus.run(1000);
        let desk = bus.start_desk(Pace::Every);
        bus.watch(desk, "signal.>", &[]);
        bus.run(1000);
        assert_eq!(look(&bus, desk), "clear disputed");
        bus.put(standby, TOPIC, "N17", "danger");
        assert_eq!(looks(&mut bus, desk, 500).last().unwrap(), "danger live");
    }
}

#[test]
fn a_standby_that_dies_before_its_state_has_come_leaves_keys_disputed_until_they_are_put_again() {
    let mut bus = Bus::new(0);
    let (primary, desk) = (start_feed(&mut bus, "primary", "clear"), bus.start_desk(Pace::Every));
    bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    let standby = bus.start_feed("standby");
    bus.put(standby, TOPIC, "N17", "danger");
    bus.run(200);
    bus.mute_host(desk);
    bus.complete(standby);
    bus.run(400);
    bus.kill(standby);
    bus.heal(desk);
    assert!(!looks(&mut bus, desk, 5000).contains(&"clear live".into()));
    bus.put(primary, TOPIC, "N17", "caution");
    assert_eq!(looks(&mut bus, desk, 500).last().unwrap(), "caution live");
}

#[test]
fn a_life_that_came_and_went_in_a_cut_counts_as_a_loss() {
    for closes in [true, false] {
        let mut bus = Bus::new(0);
        bus.start_feed("bystander");
        let (first, desk) = (start_feed(&mut bus, "box", "clear"), bus.start_desk(Pace::Every));
        bus.watch(desk, "signal.>", &[]);
        bus.run(1000);
        bus.nodes[desk].is_cut = true;
        bus.close(first);
        bus.run(100);
        let second = start_feed(&mut bus, "box", "clear");
        bus.run(300);
        bus.put(second, TOPIC, "N17", "danger");
        bus.run(300);
        if closes {
            bus.close(second)
        } else {
            bus.kill(second)
        }
        bus.run(100);
        start_feed(&mut bus, "box", "clear");
        bus.run(100);
        bus.heal(desk);
        bus.run(5000);
        assert_eq!(look(&bus, desk), "clear live");
        assert!(bus.desk(desk).subscriber.counters().state_losses > 0, "closes: {closes}");
    }
}

#[test]
fn changes_that_expired_with_their_retired_topics_count_as_a_loss() {
    let mut bus = Bus::new(0);
    let (feed, desk) = (start_feed(&mut bus, "box", "clear"), bus.start_desk(Pace::Every));
    bus.desk(desk).leave_unread();
    bus.watch(desk, "signal.>", &[]);
    let take_events = |bus: &mut Bus, millis| {
        for _ in 0..millis {
            bus.run(1);
            let (now, desk) = (bus.now(), bus.desk(desk));
            desk.watches.take_events(now, &mut desk.subscriber, usize::MAX);
            desk.watches.consume_updates(usize::MAX);
        }
    };
    take_events(&mut bus, 1000);
    bus.nodes[desk].is_paused = true;
    for _ in 0..5 {
        let (now, Feed { keeper, publisher, .. }, mut change) = (bus.now(), bus.feed(feed), Vec::new());
        let topic = keeper.declare(now, publisher, "signal.temporary").unwrap();
        Change { key: "T1", value: Some(b"danger") }.write(&mut change);
        keeper.change((now, now), publisher, topic, &change).unwrap();
        keeper.retire(now, publisher, topic).unwrap();
        bus.run(100);
    }
    bus.run(2000);
    bus.heal(desk);
    take_events(&mut bus, 2000);
    assert!(bus.desk(desk).subscriber.counters().state_losses > 0);
}

#[test]
fn a_key_that_was_handed_over_long_before_the_desk_began_is_live() {
    let mut bus = Bus::new(0);
    let north = start_feed(&mut bus, "north", "clear");
    bus.run(100);
    bus.delete(north, TOPIC, "N17");
    bus.run(10);
    start_feed(&mut bus, "south", "danger");
    bus.run(20_000);
    let desk = bus.start_desk(Pace::Every);
    bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    assert_eq!(look(&bus, desk), "danger live");
}
