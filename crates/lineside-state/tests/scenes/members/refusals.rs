//! A member that the desk's list refuses proves nothing by its silence or its position.

use std::net::Ipv4Addr;
use std::sync::Arc;

use lineside_proto::{Grant, Rights};
use lineside_seeds::for_each_seed;

use super::signals::{NORTH, Signals};

const SOUTH: &str = "signal.south";

/// Gives a desk a list that allows each pattern only from these hosts.
fn allow(it: &mut Signals, desk: usize, rules: &[(&str, &[u8])]) {
    let (mut rights, now) = (Rights::default(), it.now());
    for (pattern, hosts) in rules {
        let addresses = hosts.iter().map(|host| Ipv4Addr::new(192, 0, 2, 1 + host).into()).collect();
        rights.add(pattern, Grant { names: None, addresses: Some(addresses) }).unwrap();
    }
    it.desk(desk).subscriber.set_rights(now, Arc::new(rights));
}

/// Members a and b, on hosts 0 and 1.
fn members(it: &mut Signals, start: impl Fn(&mut Signals, &str) -> usize) -> [usize; 2] {
    let [a, b] = ["a", "b"].map(|name| start(it, name));
    it.nodes[b].host = 1;
    [a, b]
}

#[test]
fn messages_that_only_a_refused_member_was_heard_to_publish_come_when_the_allowed_one_is_heard() {
    let mut it = Signals::new(0);
    let ([a, b], desk) = (members(&mut it, |it, name| it.bare_member(name, (1, 0))), it.subscriber(None));
    allow(&mut it, desk, &[("north", &[1])]);
    it.nodes[b].is_cut = true;
    [a, b].into_iter().for_each(|node| it.send(node, "south", 1));
    it.told(desk, 500);
    [a, b].into_iter().for_each(|node| (it.send(node, "north", 2), it.send(node, "south", 3)).0);
    assert_eq!(it.told(desk, 500), ["south 3"]);
    it.heal(b);
    assert!(it.told(desk, 500).contains(&"north 2".into()));
}

#[test]
fn a_topic_that_only_a_refused_member_had_is_not_shown_empty_when_an_allowed_one_starts() {
    let mut it = Signals::new(0);
    it.member_of("a", (1, 5), &[NORTH, SOUTH], "danger");
    let desk = it.watcher();
    allow(&mut it, desk, &[(NORTH, &[1])]);
    it.run(1000);
    let b = it.member_of("b", (1, 5), &[NORTH, SOUTH], "danger");
    it.nodes[b].host = 1;
    for _ in 0..1000 {
        it.run(1);
        let is_shown = it.shown.contains(&NORTH.into());
        assert!(!is_shown || it.get(desk, NORTH, "N17").is_some());
    }
    assert_eq!(it.live(desk, NORTH).unwrap(), "danger");
}

#[test]
fn a_topic_that_the_list_takes_from_the_whole_feed_is_deleted_though_its_name_was_just_reused() {
    let mut it = Signals::new(0);
    let nodes = members(&mut it, |it, name| it.member_of(name, (1, 0), &[NORTH, SOUTH], "danger"));
    let desk = it.watcher();
    it.run(1000);
    for node in nodes {
        let (now, feed) = (it.now(), it.feed(node));
        let topic = feed.keeper.declare(now, &mut feed.publisher, NORTH).unwrap();
        feed.keeper.retire_numbered(now, &mut feed.publisher, topic, 1).unwrap();
    }
    it.set(&nodes, 2, "N17", "clear");
    it.run(200);
    allow(&mut it, desk, &[(NORTH, &[])]);
    it.run(100);
    assert_eq!(it.get(desk, NORTH, "N17"), None);
}

#[test]
fn a_topic_is_not_live_once_only_a_member_that_is_refused_it_is_left() {
    let mut it = Signals::new(0);
    let [a, b] = members(&mut it, |it, name| it.member_of(name, (1, 0), &[NORTH, SOUTH], "clear"));
    let desk = it.watcher();
    allow(&mut it, desk, &[(NORTH, &[1])]);
    it.run(1000);
    it.close(b);
    it.run(120_000);
    it.close(a);
    it.member_of("a", (1, 0), &[NORTH, SOUTH], "clear");
    assert_eq!(it.time_shown_clear(desk, 3000), 0);
}

#[test]
fn a_new_list_deletes_no_topic_that_an_allowed_member_has() {
    let mut it = Signals::new(0);
    let [_, b] = members(&mut it, |it, name| it.member(name, (1, 0), "danger"));
    let now = it.now();
    it.hang(b);
    it.feed(b).publisher.note_source_gone(now).unwrap();
    let desk = it.watcher();
    it.run(1000);
    allow(&mut it, desk, &[(">", &[1])]);
    assert!((0..500).all(|_| (it.run(1), it.get(desk, NORTH, "N17").is_some()).1));
    assert_eq!(it.get(desk, NORTH, "N17"), Some(("danger".into(), false)));
    it.level.push(b);
    it.run(1000);
    assert_eq!(it.live(desk, NORTH).unwrap(), "danger");
}

#[test]
fn a_refused_notice_names_nothing_that_was_delivered() {
    let mut it = Signals::new(0);
    let ([a, b], desk) = (members(&mut it, |it, name| it.bare_member(name, (1, 0))), it.subscriber(None));
    allow(&mut it, desk, &[("test", &[])]);
    it.told(desk, 500);
    for (number, topic) in (1..).zip(["test", "south", "north"]) {
        [a, b].into_iter().for_each(|node| it.send(node, topic, number));
    }
    assert_eq!(it.told(desk, 500), ["south 2", "north 3"]);
    allow(&mut it, desk, &[("test", &[]), ("north", &[1])]);
    it.told(desk, 500);
    it.kill(b);
    it.told(desk, 3000);
    allow(&mut it, desk, &[("test", &[])]);
    let told = it.told(desk, 500);
    assert!(!told.iter().any(|it| it.starts_with("lost north 1..")), "{told:?}");
}

#[test]
fn a_desk_that_starts_beside_a_refused_stray_is_current() {
    for_each_seed(0..24, |seed| {
        let mut it = Signals::new(seed);
        let a = it.bare_member("a", (1, 0));
        it.run(seed * 7 % 50);
        let stray = it.bare_member("test", (1, 500_000));
        it.nodes[stray].host = 1;
        it.send(stray, "north", 500_001);
        it.send(a, "north", 1);
        it.run(1000 + seed * 3);
        let desk = it.subscriber(None);
        allow(&mut it, desk, &[("north", &[0])]);
        assert_eq!(it.told(desk, 300), [""; 0]);
        it.send(a, "north", 2);
        assert_eq!(it.told(desk, 3000), ["north 2"]);
    });
}
