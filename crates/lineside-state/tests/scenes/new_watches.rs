//! A new watch that names no publishers is not complete without one that it can know of.

use lineside_seeds::KnownBug;
use lineside_state::{Pace, WatchId};

use crate::bus::Bus;

fn start_box(bus: &mut Bus, name: &str) -> usize {
    let (feed, phase) = (bus.start_feed(name), bus.dice.u64(..50));
    bus.put(feed, &format!("signal.{name}"), "17", "danger");
    bus.complete(feed);
    bus.run(phase);
    feed
}

fn start_watch(bus: &mut Bus, pattern: &str) -> (usize, WatchId) {
    let desk = bus.start_desk(Pace::Every);
    (desk, bus.watch(desk, pattern, &[]))
}

/// Whom it covers when it is first complete, if that is within so long.
fn first_synced(bus: &mut Bus, (desk, watch): (usize, WatchId), millis: u64) -> Option<String> {
    (0..millis).find_map(|_| {
        bus.run(1);
        bus.synced(desk, watch)
    })
}

#[test]
fn a_new_watch_on_a_lossy_link_is_not_complete_without_a_publisher_whose_multicast_has_yet_to_come() {
    for seed in 0..100 {
        let mut bus = Bus::new(seed);
        let [_, south] = ["north", "south"].map(|name| start_box(&mut bus, name));
        bus.run(500);
        (bus.loss, bus.nodes[south].is_shut_out) = (0.4, true);
        let watch = start_watch(&mut bus, "signal.>");
        let early = first_synced(&mut bus, watch, 600);
        (bus.loss, bus.nodes[south].is_shut_out) = (0.0, false);
        let covered = early.or_else(|| first_synced(&mut bus, watch, 2000));
        assert_eq!(covered.as_deref(), Some("north south"), "seed {seed}");
    }
}

/// This is when `get` prints.
#[test]
fn a_new_watch_on_a_lossy_link_is_never_complete_and_fresh_with_one_publisher_of_two() {
    crate::members::for_seeds(0..1000, |seed| {
        let mut bus = Bus::with_defaults(seed);
        let [_, south] = ["north", "south"].map(|name| start_box(&mut bus, name));
        bus.run(500);
        let ((desk, watch), mended_at) = (start_watch(&mut bus, "signal.>"), bus.dice.u64(500..1500));
        let covered = (0..4000).find_map(|ms| {
            (bus.loss, bus.nodes[south].is_shut_out) = if ms < mended_at { (0.4, true) } else { (0.0, false) };
            bus.run(1);
            let status = bus.status(desk, watch);
            (status.is_complete && status.is_fresh && !status.publishers.is_empty()).then_some((status.publishers, ms))
        });
        let (publishers, ms) = covered.unwrap();
        assert_eq!(publishers, ["north", "south"], "at {ms}, mended at {mended_at}");
    });
}

#[test]
fn a_new_watch_waits_for_the_successor_of_a_publisher_that_has_closed_and_lingers() {
    let mut bus = Bus::with_defaults(1);
    let [north, _] = ["north", "south"].map(|name| start_box(&mut bus, name));
    bus.run(500);
    bus.close(north);
    bus.run(200);
    let (all, other) = (start_watch(&mut bus, "signal.>"), start_watch(&mut bus, "*.south"));
    assert_eq!(first_synced(&mut bus, all, 2000), None);
    assert_eq!(bus.status(all.0, all.1).waiting_for, ["north"]);
    assert_eq!(bus.synced(other.0, other.1).as_deref(), Some("south"));
    start_box(&mut bus, "north");
    assert_eq!(first_synced(&mut bus, all, 1000).as_deref(), Some("north south"));
    let late = start_watch(&mut bus, "signal.>");
    assert_eq!(first_synced(&mut bus, late, 400).as_deref(), Some("north south"));
}

#[test]
fn a_desks_second_watch_waits_for_the_successor_of_a_publisher_that_has_closed_and_lingers() {
    let mut bus = Bus::with_defaults(1);
    let [north, _] = ["north", "south"].map(|name| start_box(&mut bus, name));
    let (desk, _) = start_watch(&mut bus, "track.>");
    bus.run(500);
    bus.close(north);
    bus.run(200);
    let watch = bus.watch(desk, "signal.>", &[]);
    assert_eq!(first_synced(&mut bus, (desk, watch), 2000), None);
    start_box(&mut bus, "north");
    assert_eq!(first_synced(&mut bus, (desk, watch), 1000).as_deref(), Some("north south"));
}

#[test]
fn a_new_watch_does_not_wait_for_a_publisher_that_has_retired_all_its_state() {
    let mut bus = Bus::with_defaults(1);
    let [_, south] = ["north", "south"].map(|name| start_box(&mut bus, name));
    bus.run(1000);
    let (now, feed) = (bus.now(), bus.feed(south));
    let topic = feed.topics.remove("signal.south").unwrap();
    feed.keeper.retire(now, &mut feed.publisher, topic).unwrap();
    bus.run(1000);
    let watch = start_watch(&mut bus, "signal.>");
    assert_eq!(first_synced(&mut bus, watch, 600).as_deref(), Some("north"));
}

#[test]
fn a_watch_begun_after_a_close_stops_waiting_a_window_after_the_publisher_has_gone() {
    let mut bus = Bus::with_defaults(1);
    let window = bus.settings.window.as_millis() as u64;
    let [north, _] = ["north", "south"].map(|name| start_box(&mut bus, name));
    let [running, renewed, other] = ["signal.>", "signal.>", "track.>"].map(|it| start_watch(&mut bus, it));
    bus.run(500);
    bus.close(north);
    bus.run(200);
    let new = start_watch(&mut bus, "signal.>");
    let [second, renewal] = [other, renewed].map(|(desk, _)| (desk, bus.watch(desk, "signal.>", &[])));
    bus.unwatch(renewed.0, renewed.1);
    let expecting = bus.start_desk(Pace::Every);
    let expecting = (expecting, bus.watch(expecting, "signal.>", &["north"]));
    bus.run(window);
    assert_eq!(first_synced(&mut bus, new, window / 2), None);
    assert_eq!(bus.synced(second.0, second.1), None);
    assert_eq!(bus.get(expecting.0, "signal.north", "17"), None, "a closed life gives a new watch no keys");
    bus.run(window);
    for (desk, watch) in [new, second] {
        assert_eq!(bus.synced(desk, watch).as_deref(), Some("south"));
    }
    assert_eq!(bus.status(expecting.0, expecting.1).waiting_for, ["north"]);
    for (desk, watch) in [running, renewal] {
        assert_eq!(bus.status(desk, watch).waiting_for, ["north"]);
        assert_eq!(bus.get(desk, "signal.north", "17"), Some(("danger".into(), false)));
    }
    start_box(&mut bus, "north");
    bus.run(1000);
    assert_eq!(bus.synced(new.0, new.1).as_deref(), Some("north south"));
}

#[test]
fn a_watch_begun_as_a_replaced_publisher_stops_lingering_counts_no_loss() {
    let mut bus = Bus::new(1);
    let old = start_box(&mut bus, "north");
    bus.run(300);
    bus.close(old);
    start_box(&mut bus, "north");
    bus.run(1400);
    let watches = Vec::from_iter((0..200).map(|_| {
        bus.run(1);
        start_watch(&mut bus, "signal.>")
    }));
    bus.kill(old);
    bus.run(2000);
    for (desk, watch) in watches {
        assert_eq!(bus.synced(desk, watch).as_deref(), Some("north"));
        assert_eq!(bus.desk(desk).subscriber.counters().state_losses, 0, "desk {desk}");
    }
}

/// Its desk gets the same datagrams as one on an empty bus.
#[test]
fn a_new_watch_that_is_cut_off_is_not_complete_and_fresh() {
    let mut bus = Bus::new(1);
    start_box(&mut bus, "north");
    let (desk, watch) = start_watch(&mut bus, "signal.>");
    bus.nodes[desk].is_cut = true;
    for millis in 0..4000 {
        bus.nodes[desk].is_cut = millis < 2000;
        bus.run(1);
        let status = bus.status(desk, watch);
        assert!(
            !(status.is_complete && status.is_fresh) || status.publishers == ["north"],
            "sound and empty at {millis}"
        );
    }
    assert!(bus.status(desk, watch).is_fresh);
}

#[test]
fn a_running_watch_is_not_fresh_without_a_new_publisher_that_only_the_others_hear() {
    for seed in 0..10 {
        let mut bus = Bus::new(seed);
        (0..8).for_each(|it| _ = start_box(&mut bus, &format!("box{it}")));
        let (desk, watch) = start_watch(&mut bus, "signal.>");
        bus.run(11_000);
        let south = bus.start_feed("south");
        bus.nodes[south].is_unheard_by_desks = true;
        bus.put(south, "signal.south", "17", "danger");
        bus.complete(south);
        // The first heartbeats that name it are lost.
        bus.nodes[desk].is_cut = true;
        bus.run(150);
        bus.heal(desk);
        bus.run(250);
        for millis in 400..3000 {
            assert!(!bus.status(desk, watch).is_fresh, "seed {seed}: fresh after {millis} ms");
            bus.run(1);
        }
    }
}

#[test]
fn a_running_watch_stays_fresh_while_publishers_of_other_state_close_and_start() {
    let mut bus = Bus::new(1);
    let [_, south, east] = ["north", "south", "east"].map(|name| start_box(&mut bus, name));
    let (desk, watch) = start_watch(&mut bus, "*.north");
    bus.run(11_000);
    for (feed, successor) in [(south, None), (east, Some("east"))] {
        bus.close(feed);
        successor.into_iter().for_each(|name| _ = start_box(&mut bus, name));
        for _ in 0..600 {
            bus.run(10);
            assert!(bus.status(desk, watch).is_fresh, "at {}", bus.ms);
        }
    }
}

/// As when `put` is stopped and run again under its default name. A watch that began after the linger would not wait.
#[test]
fn a_watch_begun_while_a_closed_publisher_lingers_is_soon_complete_with_its_replacement() {
    let bug = KnownBug::new("A watch that begins while a closed publisher lingers keeps waiting for it");
    bug.breaks("it waits for [\"put-1\"]", 1).in_script(|| {
        let mut bus = Bus::with_defaults(1);
        let start_put = |bus: &mut Bus, name| {
            let feed = bus.start_feed(name);
            bus.put(feed, "signal.north", "17", name);
            bus.complete(feed);
            bus.run(500);
            feed
        };
        let old = start_put(&mut bus, "put-1");
        bus.close(old);
        start_put(&mut bus, "put-2");
        let (desk, watch) = start_watch(&mut bus, "signal.>");
        let covered = first_synced(&mut bus, (desk, watch), 5000);
        assert_eq!(bus.get(desk, "signal.north", "17"), Some(("put-2".into(), true)));
        assert_eq!(covered.as_deref(), Some("put-2"), "it waits for {:?}", bus.status(desk, watch).waiting_for);
    });
}
