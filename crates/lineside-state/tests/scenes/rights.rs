//! What a watcher makes of the list of who may publish what.

use std::net::Ipv4Addr;
use std::sync::Arc;

use lineside_proto::{Grant, Rights};
use lineside_seeds::KnownBug;
use lineside_state::Pace;

use crate::bus::Bus;

const TOPIC: &str = "signal.north";

/// Only those on these hosts may publish the topics that match.
pub fn allow(bus: &mut Bus, desk: usize, pattern: &str, hosts: &[u8]) {
    let (mut rights, now) = (Rights::default(), bus.now());
    let addresses = Some(hosts.iter().map(|host| Ipv4Addr::new(192, 0, 2, 1 + host).into()).collect());
    rights.add(pattern, Grant { names: None, addresses }).unwrap();
    bus.desk(desk).subscriber.set_rights(now, Arc::new(rights));
}

fn start(bus: &mut Bus, name: &str, host: u8, value: &str) -> usize {
    let feed = bus.start_feed(name);
    bus.nodes[feed].host = host;
    bus.put(feed, TOPIC, "N17", value);
    bus.complete(feed);
    feed
}

/// Runs for so long, through which the signal is at danger, and is live or not.
fn assert_danger_for(bus: &mut Bus, desk: usize, millis: u64, is_live: bool) {
    for _ in 0..millis {
        bus.run(1);
        assert_eq!(bus.get(desk, TOPIC, "N17"), Some(("danger".into(), is_live)), "at {}", bus.ms);
    }
}

#[test]
fn a_stray_of_any_name_neither_shows_nor_disputes_nor_revives_a_value() {
    for (name, pace) in [("a-trainee", Pace::Every), ("box", Pace::Every), ("box", Pace::Latest)] {
        let mut bus = Bus::new(1);
        let (feed, desk) = (start(&mut bus, "box", 0, "danger"), bus.start_desk(pace));
        allow(&mut bus, desk, "signal.>", &[0]);
        let watch = bus.watch(desk, "signal.>", &[]);
        bus.run(500);
        let stray = start(&mut bus, name, 7, "clear");
        assert_danger_for(&mut bus, desk, 1000, true);
        assert_eq!(bus.synced(desk, watch).as_deref(), Some("box"));
        bus.close(stray);
        bus.kill(feed);
        bus.run(600);
        start(&mut bus, name, 7, "clear");
        assert_danger_for(&mut bus, desk, 6000, false);
        assert!(!bus.status(desk, watch).is_complete);
        assert_eq!(bus.desk(desk).screen.offenders, [format!("{name} 192.0.2.8 {TOPIC}")]);
    }
}

#[test]
fn a_refused_namesake_does_not_complete_a_watch_that_expects_its_name() {
    let mut bus = Bus::new(1);
    let (stray, desk) = (start(&mut bus, "box", 7, "clear"), bus.start_desk(Pace::Every));
    bus.put(stray, "free", "K", "v");
    allow(&mut bus, desk, "signal.>", &[0]);
    let [guarded, free] = ["signal.>", "free"].map(|pattern| bus.watch(desk, pattern, &["box"]));
    bus.run(2000);
    assert_eq!(bus.status(desk, guarded).waiting_for, ["box"]);
    bus.assert_shows(desk, free, stray, "free");
}

#[test]
fn the_keys_of_a_topic_go_when_it_is_refused_and_are_whole_when_it_is_let_in() {
    for (pace, refused_ms) in [Pace::Every, Pace::Latest].into_iter().flat_map(|it| [0, 1, 30, 3000].map(|ms| (it, ms)))
    {
        let mut bus = Bus::new(1);
        let (feed, desk) = (start(&mut bus, "box", 0, "clear"), bus.start_desk(pace));
        bus.put(feed, "signal.south", "S1", "danger");
        let watch = bus.watch(desk, "signal.>", &["box"]);
        bus.run(500);
        allow(&mut bus, desk, TOPIC, &[]);
        assert!(bus.get(desk, TOPIC, "N17").is_none_or(|(_, is_live)| !is_live));
        bus.put(feed, TOPIC, "N17", "danger");
        bus.run(refused_ms);
        assert!(refused_ms < 30 || bus.get(desk, TOPIC, "N17").is_none());
        assert_eq!(bus.get(desk, "signal.south", "S1"), Some(("danger".into(), true)));
        allow(&mut bus, desk, TOPIC, &[0]);
        bus.run(600);
        bus.assert_shows(desk, watch, feed, TOPIC);
        assert_eq!(bus.synced(desk, watch).as_deref(), Some("box"));
    }
}

#[test]
fn a_dispute_ends_when_one_of_its_sides_is_refused() {
    let mut bus = Bus::new(1);
    let (_, stray, desk) =
        (start(&mut bus, "box", 0, "danger"), start(&mut bus, "a", 7, "danger"), bus.start_desk(Pace::Every));
    bus.watch(desk, "signal.>", &[]);
    bus.run(500);
    bus.put(stray, TOPIC, "N17", "clear");
    bus.run(500);
    allow(&mut bus, desk, "signal.>", &[0]);
    bus.run(30);
    assert_danger_for(&mut bus, desk, 1000, true);
}

#[test]
fn a_new_list_removes_the_keys_of_a_stray_that_closed_long_before() {
    let mut bus = Bus::new(1);
    let [_, stray, other] = [("box", 0), ("stray", 7), ("other", 1)].map(|it| start(&mut bus, it.0, it.1, "danger"));
    bus.put(stray, TOPIC, "N99", "clear");
    bus.put(other, TOPIC, "N98", "clear");
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, "signal.>", &[]);
    bus.run(1000);
    [stray, other].into_iter().for_each(|it| bus.close(it));
    bus.run(70_000);
    assert_eq!(bus.desk(desk).subscriber.state_sources().count(), 1, "the desk has forgotten both");
    allow(&mut bus, desk, "signal.>", &[0, 1]);
    bus.run(100);
    assert_eq!(["N99", "N98"].map(|key| bus.get(desk, TOPIC, key)), [None, Some(("clear".into(), false))]);
    assert_eq!(bus.status(desk, watch).waiting_for, ["other"]);
}

#[test]
fn a_publisher_that_restarts_with_fewer_rights_keeps_up_the_topic_that_it_may_publish() {
    let bug = KnownBug::new("A publisher that restarts with fewer rights leaves even its allowed topic stale");
    bug.breaks("it stays stale", 1).in_script(|| {
        let mut bus = Bus::new(1);
        let (elder, desk) = (start(&mut bus, "box", 0, "danger"), bus.start_desk(Pace::Every));
        bus.put(elder, "free", "K", "old");
        allow(&mut bus, desk, "signal.>", &[0]);
        bus.watch(desk, ">", &["box"]);
        bus.run(1000);
        bus.kill(elder);
        let feed = start(&mut bus, "box", 7, "clear");
        bus.put(feed, "free", "K", "new");
        bus.run(5000);
        let shown = bus.get(desk, "free", "K");
        assert_danger_for(&mut bus, desk, 1, false);
        assert_eq!(shown, Some(("new".into(), true)), "it stays stale");
    });
}

#[test]
fn a_partly_refused_namesake_does_not_take_over_a_dead_publishers_keys() {
    let mut bus = Bus::new(1);
    let ([feed, stray], desk) =
        ([0, 7].map(|host| start(&mut bus, "box", host, "danger")), bus.start_desk(Pace::Every));
    bus.put(feed, "free", "K", "rightful");
    bus.put(stray, "free", "K", "stray");
    allow(&mut bus, desk, "signal.>", &[0]);
    bus.watch(desk, ">", &["box"]);
    bus.run(1000);
    bus.kill(feed);
    bus.run(6000);
    assert_eq!(bus.get(desk, "free", "K"), Some(("rightful".into(), false)));
}

#[test]
fn a_stray_does_not_replace_a_namesake_that_has_a_refused_topic_of_its_own() {
    let mut bus = Bus::new(0);
    let (rightful, desk) = (start(&mut bus, "box", 0, "clear"), bus.start_desk(Pace::Every));
    bus.put(rightful, "test.x", "T1", "free");
    let (mut rights, now) = (Rights::default(), bus.now());
    rights.add("signal.>", Grant { names: None, addresses: Some(vec![Ipv4Addr::new(192, 0, 2, 1).into()]) }).unwrap();
    rights.add("test.>", Grant { names: Some(Vec::new()), addresses: None }).unwrap();
    bus.desk(desk).subscriber.set_rights(now, Arc::new(rights));
    bus.watch(desk, ">", &[]);
    bus.run(1000);
    let stray = start(&mut bus, "box", 1, "clear");
    bus.put(stray, "chat.x", "note", "hello");
    bus.run(1000);
    bus.put(rightful, TOPIC, "N17", "danger");
    bus.run(300);
    assert_danger_for(&mut bus, desk, 1000, true);
}
