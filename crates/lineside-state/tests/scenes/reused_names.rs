//! A topic of state that takes the name or the stream of a retired one is never taken for it.

use lineside_state::Pace;

use crate::bus::Bus;

fn retire(bus: &mut Bus, node: usize, topic: &str) {
    let (now, feed) = (bus.now(), bus.feed(node));
    feed.keeper.retire(now, &mut feed.publisher, feed.topics[topic]).unwrap();
}

#[test]
fn a_retired_topic_does_not_take_the_snapshot_of_its_names_next_topic() {
    for seed in 0..6 {
        let mut bus = Bus::with_defaults(seed);
        // The bus's own record has one topic for each name.
        bus.is_checked = false;
        let (feed, desk) = (bus.start_feed("box"), bus.start_desk(Pace::Every));
        bus.put(feed, "train.1", "fixed", "1");
        let watch = bus.watch(desk, "train.1", &["box"]);
        bus.run(700 + 8 * seed);
        bus.nodes[desk].is_mute = true;
        bus.complete(feed);
        bus.run(20);
        bus.put(feed, "train.1", "moving", "2");
        bus.run(10);
        bus.nodes[desk].is_cut = true;
        retire(&mut bus, feed, "train.1");
        bus.declare(feed, "train.1");
        bus.run(5);
        for ms in 0..1000 {
            bus.heal(desk);
            bus.nodes[desk].lacks_multicast = ms < 250;
            bus.run(1);
            let [fixed, moving] = ["fixed", "moving"].map(|key| bus.get(desk, "train.1", key).is_some());
            assert_eq!(fixed, moving, "seed {seed}");
        }
        assert!(bus.status(desk, watch).is_complete);
    }
}

#[test]
fn a_watch_that_followed_a_twin_while_a_name_was_reused_is_in_step_once_the_twin_has_gone() {
    let mut bus = Bus::new(1);
    bus.is_checked = false;
    let (feed, desk) = (bus.start_feed("trains"), bus.start_desk(Pace::Every));
    (0..50).for_each(|_| bus.put(feed, "train.1", "was", "York"));
    bus.complete(feed);
    let watch = bus.watch(desk, "train.*", &["trains"]);
    bus.run(500);
    let twin = bus.start_feed("trains");
    bus.declare(twin, "train.2");
    bus.complete(twin);
    bus.run(1000);
    retire(&mut bus, feed, "train.1");
    bus.run(6000);
    // Its numbers begin again.
    bus.histories.values_mut().for_each(|it| it.changes.clear());
    bus.put(feed, "train.1", "at", "Leeds");
    bus.run(500);
    bus.close(twin);
    bus.run(3000);
    assert!(bus.status(desk, watch).is_complete);
    assert_eq!(["was", "at"].map(|key| bus.get(desk, "train.1", key)), [None, Some(("Leeds".into(), true))]);
}

#[test]
fn a_topic_on_a_retired_ones_stream_is_fresh_after_its_watch_is_renewed_within_a_cut() {
    let mut bus = Bus::new(1);
    let feed = bus.start_feed("trains");
    bus.complete(feed);
    (0..5000).for_each(|_| bus.put(feed, "train.1", "at", "York"));
    retire(&mut bus, feed, "train.1");
    bus.run(6000);
    let run = |bus: &mut Bus, millis: u64| {
        for _ in 0..millis / 5 {
            bus.put(feed, "train.2", "at", "Leeds");
            bus.run(5);
        }
    };
    let desk = bus.start_desk(Pace::Every);
    let first = bus.watch(desk, "train.2", &["trains"]);
    run(&mut bus, 1000);
    bus.nodes[desk].is_cut = true;
    run(&mut bus, 400);
    bus.unwatch(desk, first);
    run(&mut bus, 100);
    let watch = bus.watch(desk, "train.2", &["trains"]);
    bus.heal(desk);
    run(&mut bus, 2000);
    bus.run(100);
    bus.assert_shows(desk, watch, feed, "train.2");
}
