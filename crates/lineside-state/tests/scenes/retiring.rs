//! A retired topic takes its keys with it.

use lineside_proto::Error;
use lineside_state::{Change, Pace, WatchId};

use crate::bus::Bus;

fn retire(bus: &mut Bus, node: usize, topic: &str) {
    let (now, feed) = (bus.now(), bus.feed(node));
    let id = feed.keeper.declare(now, &mut feed.publisher, topic).unwrap();
    feed.keeper.retire(now, &mut feed.publisher, id).unwrap();
}

fn topics_shown(bus: &mut Bus, desk: usize) -> Vec<String> {
    Vec::from_iter(bus.desk(desk).screen.panes.keys().map(|it| it.2.clone()))
}

fn two_trains(pace: Pace) -> (Bus, usize, usize, WatchId) {
    let mut bus = Bus::new(1);
    let (feed, desk) = (bus.start_feed("box"), bus.start_desk(pace));
    ["train.1", "train.2"].into_iter().for_each(|topic| bus.put(feed, topic, "at", "York"));
    bus.complete(feed);
    let watch = bus.watch(desk, "train.>", &[]);
    bus.run(500);
    (bus, feed, desk, watch)
}

#[test]
fn watchers_delete_a_retired_topics_keys_and_stay_complete() {
    for pace in [Pace::Every, Pace::Latest] {
        let (mut bus, feed, desk, watch) = two_trains(pace);
        let (bytes, id) = (bus.feed(feed).keeper.bytes(), bus.declare(feed, "train.1"));
        retire(&mut bus, feed, "train.1");
        for _ in 0..100 {
            bus.run(1);
            assert_eq!(bus.synced(desk, watch).as_deref(), Some("box"));
        }
        assert_eq!((topics_shown(&mut bus, desk), bus.get(desk, "train.1", "at")), (vec!["train.2".into()], None));
        let (now, feed) = (bus.now(), bus.feed(feed));
        assert_eq!(feed.keeper.bytes(), bytes / 2);
        assert_eq!(feed.keeper.change((now, now), &mut feed.publisher, id, b""), Err(Error::TopicRetired { id: id.0 }));
    }
}

/// Cuts last for up to twice the time for which the publisher remembers a retired topic.
#[test]
fn watchers_that_start_or_are_cut_off_while_topics_come_and_go_end_with_exactly_the_live_ones() {
    for seed in 0..12 {
        let mut bus = Bus::new(seed);
        (bus.loss, bus.jitter_ms) = (0.02, seed % 3);
        let (feed, mut live, mut desks) = (bus.start_feed("box"), Vec::new(), Vec::new());
        bus.complete(feed);
        for step in 0..400 {
            if step % 90 == 0 {
                let desk = bus.start_desk([Pace::Every, Pace::Latest][desks.len() % 2]);
                desks.push((desk, bus.watch(desk, "train.>", &[])));
            }
            live.push(format!("train.{step:03}"));
            for _ in 0..3 {
                let (topic, key) = (&live[bus.dice.usize(..live.len())], bus.dice.u8(..4).to_string());
                bus.put(feed, topic, &key, &step.to_string());
            }
            bus.declare(feed, &live[live.len() - 1]);
            if live.len() > 20 {
                let topic = live.remove(bus.dice.usize(2..live.len()));
                retire(&mut bus, feed, &topic);
                let epoch = bus.feed(feed).publisher.epoch();
                bus.diaries.get_mut(&epoch).unwrap().retired.insert(topic, bus.ms);
            }
            for &(desk, _) in &desks {
                bus.nodes[desk].is_cut ^= bus.dice.u8(..70) == 0;
            }
            bus.run(50);
        }
        desks.iter().for_each(|it| bus.heal(it.0));
        bus.run(2000);
        for (desk, watch) in desks {
            assert_eq!(
                (topics_shown(&mut bus, desk), bus.synced(desk, watch)),
                (live.clone(), Some("box".into())),
                "{seed}"
            );
            live.iter().for_each(|topic| bus.assert_shows(desk, watch, feed, topic));
        }
    }
}

/// The bus's own record has one history for each name, so this is judged by lookups alone.
fn put_unrecorded(bus: &mut Bus, node: usize, topic: &str, key: &str) {
    let (now, feed) = (bus.now(), bus.feed(node));
    let id = feed.keeper.declare(now, &mut feed.publisher, topic).unwrap();
    let mut payload = Vec::new();
    Change { key, value: Some(b"Leeds") }.write(&mut payload);
    feed.keeper.change((now, now), &mut feed.publisher, id, &payload).unwrap();
    bus.is_checked = false;
}

#[test]
fn a_name_that_is_declared_again_has_only_its_new_keys() {
    for (wait, is_cut) in [(0, false), (0, true), (1000, false), (5000, false), (5000, true)] {
        let (mut bus, feed, desk, watch) = two_trains(Pace::Every);
        bus.nodes[desk].is_cut = is_cut;
        bus.put(feed, "train.1", "at", "Hull");
        retire(&mut bus, feed, "train.1");
        bus.run(wait);
        put_unrecorded(&mut bus, feed, "train.1", "from");
        bus.run(100);
        bus.heal(desk);
        bus.run(1000);
        let values = ["at", "from"].map(|key| bus.get(desk, "train.1", key));
        assert_eq!(values, [None, Some(("Leeds".into(), true))], "{wait} {is_cut}");
        assert!(bus.status(desk, watch).is_complete);
    }
}

#[test]
fn one_member_retires_a_feeds_state_though_the_other_hangs_and_comes_back() {
    ["train.1", "train.2"].into_iter().for_each(retire_beside_a_hung_member);
}

/// A member that has loaded one key of `train.1`, and is level.
fn start_member(bus: &mut Bus, name: &str, number: u64, key: &str) -> usize {
    let (member, now) = (bus.start_member(name, 1, 1_000_000), bus.now());
    bus.change_numbered(member, "train.1", number, key, Some(b"Leeds"));
    bus.complete(member);
    bus.feed(member).publisher.note_alive(now);
    member
}

fn next_number(bus: &mut Bus, member: usize) -> u64 {
    bus.feed(member).publisher.through().unwrap() + 1
}

fn put_next(bus: &mut Bus, member: usize, topic: &str, key: &str) {
    let number = next_number(bus, member);
    bus.change_numbered(member, topic, number, key, Some(b"Leeds"));
}

fn retire_next(bus: &mut Bus, member: usize, topic: &str) {
    let (number, now, feed) = (next_number(bus, member), bus.now(), bus.feed(member));
    let id = feed.keeper.declare(now, &mut feed.publisher, topic).unwrap();
    feed.keeper.retire_numbered(now, &mut feed.publisher, id, number).unwrap();
}

fn retire_beside_a_hung_member(next: &str) {
    let mut bus = Bus::new(1);
    let members = ["box/a", "box/b"].map(|name| start_member(&mut bus, name, 1, "at"));
    let desk = bus.start_desk(Pace::Every);
    let watch = bus.watch(desk, "train.>", &["box"]);
    bus.run(500);
    assert_eq!(bus.get(desk, "train.1", "at"), Some(("Leeds".into(), true)));
    bus.nodes[members[1]].is_paused = true;
    retire_next(&mut bus, members[0], "train.1");
    bus.run(1000);
    assert!(bus.get(desk, "train.1", "at").is_none() && bus.status(desk, watch).is_complete);
    bus.heal(members[1]);
    bus.run(1000);
    assert!(bus.get(desk, "train.1", "at").is_none() && bus.status(desk, watch).is_complete);
    retire_next(&mut bus, members[1], "train.1");
    members.into_iter().for_each(|member| put_next(&mut bus, member, next, "from"));
    bus.run(1000);
    assert_eq!([bus.get(desk, "train.1", "at"), bus.get(desk, next, "from")], [None, Some(("Leeds".into(), true))]);
}

#[test]
fn the_last_change_of_a_retired_topic_is_called_stale_only_if_it_is_old() {
    for cut_ms in [0, 500] {
        let (mut bus, feed, desk, _) = two_trains(Pace::Every);
        bus.desk(desk).looks_every_ms = 100;
        bus.nodes[desk].is_cut = cut_ms > 0;
        for topic in ["train.1", "train.2"] {
            bus.put(feed, topic, "at", "Hull");
            retire(&mut bus, feed, topic);
        }
        bus.run(cut_ms);
        bus.heal(desk);
        bus.run(1000);
        assert!(topics_shown(&mut bus, desk).is_empty());
        assert_eq!(bus.desk(desk).screen.times_stale, if cut_ms > 0 { 2 } else { 0 });
    }
}

/// Both have the key "first".
fn two_members(seed: u64) -> (Bus, [usize; 2]) {
    let mut bus = Bus::new(seed);
    let mut members = ["box/a", "box/b"].map(|name| {
        let (member, phase) = (start_member(&mut bus, name, 9, "first"), bus.dice.u64(..50));
        bus.run(phase);
        member
    });
    members.rotate_left(seed as usize % 2);
    bus.run(500);
    (bus, members)
}

fn change_trains(bus: &mut Bus, member: usize, [old, new]: [u32; 2], key: &str) {
    retire_next(bus, member, &format!("train.{old}"));
    put_next(bus, member, &format!("train.{new}"), key);
}

fn live_keys(bus: &mut Bus, desk: usize) -> Vec<String> {
    let (now, desk) = (bus.now(), bus.desk(desk));
    desk.watches.entries(now, &desk.subscriber, ">").filter(|it| it.is_live).map(|it| it.key.into()).collect()
}

#[test]
fn a_desk_that_starts_before_all_members_have_retired_a_name_shows_only_its_new_topic() {
    start_between_two_retirements([1, 1]);
}

#[test]
fn a_desk_that_starts_before_all_members_have_retired_a_topic_does_not_show_it() {
    start_between_two_retirements([1, 2]);
}

fn start_between_two_retirements(trains: [u32; 2]) {
    for seed in 0..12 {
        let (mut bus, members @ [leader, laggard]) = two_members(seed);
        change_trains(&mut bus, leader, trains, "second");
        bus.run(200);
        let desk = bus.start_desk(Pace::Every);
        let watch = bus.watch(desk, "train.>", &["box"]);
        for _ in 0..2000 {
            bus.run(1);
            let keys = live_keys(&mut bus, desk);
            assert!(keys == ["second"] || !bus.status(desk, watch).is_complete, "seed {seed}: {keys:?}");
        }
        assert!(bus.status(desk, watch).is_complete);
        change_trains(&mut bus, laggard, trains, "second");
        for ms in 0..2000 {
            if ms == 1000 {
                bus.kill(members[seed as usize / 2 % 2]);
            }
            bus.run(1);
            assert_eq!(live_keys(&mut bus, desk), ["second"], "seed {seed} at {ms}");
        }
    }
}

#[test]
fn a_member_that_returns_with_two_retirements_of_a_name_does_not_end_its_third_topic() {
    return_with_two_retirements([[1, 1], [1, 1]]);
}

#[test]
fn a_member_that_returns_with_two_retirements_brings_neither_topic_back() {
    return_with_two_retirements([[1, 2], [2, 3]]);
}

fn return_with_two_retirements(changes: [[u32; 2]; 2]) {
    for seed in 0..8 {
        let (mut bus, members @ [present, absent]) = two_members(seed);
        let desk = bus.start_desk(Pace::Every);
        bus.watch(desk, "train.>", &["box"]);
        bus.run(500);
        bus.nodes[absent].is_cut = true;
        for (trains, key) in changes.into_iter().zip(["second", "third"]) {
            [present, absent].into_iter().for_each(|member| change_trains(&mut bus, member, trains, key));
            bus.run(if seed < 4 { 400 } else { 5000 });
        }
        bus.heal(absent);
        for ms in 0..9000 {
            if ms == 8000 {
                bus.kill(members[seed as usize / 2 % 2]);
            }
            bus.run(1);
            assert_eq!(live_keys(&mut bus, desk), ["third"], "seed {seed} at {ms}");
        }
    }
}

#[test]
fn a_topic_does_not_come_back_when_a_lagging_member_declares_it_after_another_has_retired_it() {
    let (mut bus, [leader, laggard]) = two_members(1);
    let desk = bus.start_desk(Pace::Every);
    bus.watch(desk, "train.>", &["box"]);
    for (old, key) in [(1, "second"), (2, "third")] {
        bus.run(500);
        change_trains(&mut bus, leader, [old, old + 1], key);
    }
    bus.run(1000);
    change_trains(&mut bus, laggard, [1, 2], "second");
    for step in 0..2000 {
        bus.run(10);
        assert_eq!(live_keys(&mut bus, desk), ["third"], "at step {step}");
    }
}

#[test]
fn a_publisher_that_retires_its_only_topic_and_closes_leaves_watches_complete() {
    for starts_late in [false, true] {
        let mut bus = Bus::new(1);
        let (south, north) = (bus.start_feed("south"), bus.start_feed("north"));
        for (feed, topic) in [(south, "s.south"), (north, "s.north")] {
            bus.put(feed, topic, "key", "value");
            bus.complete(feed);
        }
        let start_watch = |bus: &mut Bus| {
            let desk = bus.start_desk(Pace::Every);
            (desk, bus.watch(desk, "s.>", &[]))
        };
        let early = (!starts_late).then(|| start_watch(&mut bus));
        bus.run(1000);
        retire(&mut bus, north, "s.north");
        bus.run(1000);
        let (desk, watch) = early.unwrap_or_else(|| start_watch(&mut bus));
        bus.run(1000);
        bus.close(north);
        bus.run(15_000);
        assert!(bus.status(desk, watch).is_complete, "{:?}", bus.status(desk, watch));
    }
}
