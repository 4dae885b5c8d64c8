//! A publisher that restarts begins a new epoch, and epochs never mix.

use std::process::Command;
use std::sync::mpsc;

use lineside_testnet::Direction;

use crate::scene::{Desk, Feed, Kind, Scene, exchange, finish, meet};

/// Expects the open-ended notice that ends `old`, then the new epoch, which it returns.
#[track_caller]
fn expect_restart(desk: &Desk, old: &Feed, old_epoch: &str) -> String {
    let (stream, cause) = (format!("feed.{}", old.name), "publisher_gone".to_owned());
    assert_eq!(desk.expect(old, Kind::Loss { stream, first: old.sent + 1, last: None, cause }), old_epoch);
    let new_epoch = desk.expect(old, Kind::NewEpoch);
    assert_ne!(new_epoch, old_epoch);
    new_epoch
}

#[test]
fn a_publisher_killed_and_restarted_with_its_clock_set_back_begins_a_new_epoch() {
    // `faketime` itself would stand between us and the process that we want to kill.
    let library = Command::new("faketime").args(["-f", "+0", "printenv", "LD_PRELOAD"]).output();
    let library = String::from_utf8(library.expect("this test needs `faketime` installed").stdout).unwrap();
    let a_year_ago = [("LD_PRELOAD", library.trim()), ("FAKETIME", "-365d"), ("FAKETIME_DONT_FAKE_MONOTONIC", "1")];

    let scene = Scene::new(2);
    let (mut old, desk) = (scene.feed(0, "north"), scene.desk(1));
    let old_epoch = desk.expect(&old, Kind::NewEpoch);
    exchange(&mut old, 100, &[&desk]);
    old.process.crash().unwrap();
    desk.expect(&old, Kind::Silent);

    let mut new = scene.feed_with(0, "north", &a_year_ago);
    let numbers = new.send(100);
    expect_restart(&desk, &old, &old_epoch);
    desk.expect_messages(&new, numbers);
    finish(&mut new, &[&desk]);
    // Killed, it would leave libfaketime's shared memory behind.
    assert!(new.process.wait().unwrap().success());
}

#[test]
fn stragglers_of_a_dead_epoch_neither_mix_in_nor_revive_it() {
    let scene = Scene::new(2);
    let tap = scene.network.tap(1).unwrap();
    let (keep, kept) = mpsc::channel();
    let keep_too = keep.clone();
    tap.set_filter(move |packet| keep.send(packet.clone()).map(|()| vec![packet]).unwrap_or_default());
    let (mut old, desk) = (scene.feed(0, "north"), scene.desk(1));
    let old_epoch = desk.expect(&old, Kind::NewEpoch);
    exchange(&mut old, 10, &[&desk]);

    // The desk sees nothing of the next ten messages until the epoch is over.
    tap.set_filter(move |packet| keep_too.send(packet).map(|()| vec![]).unwrap_or_default());
    old.send(10);
    let mut stragglers = Vec::new();
    while !stragglers.last().is_some_and(|packet: &lineside_testnet::Packet| packet.contains(&old.label(20))) {
        stragglers.push(kept.recv_timeout(crate::scene::PATIENCE).unwrap());
    }
    old.process.crash().unwrap();
    desk.expect(&old, Kind::Silent);
    old.sent = 10;
    tap.set_filter(|packet| vec![packet]);
    stragglers.extend(kept.try_iter());
    stragglers.retain(|packet| packet.direction() == Direction::Down);

    let mut new = scene.feed(0, "north");
    let new_epoch = expect_restart(&desk, &old, &old_epoch);
    for _ in 0..3 {
        stragglers.iter().for_each(|packet| tap.inject(packet));
        exchange(&mut new, 10, &[&desk]);
    }
    new.close();
    assert_eq!(desk.expect(&new, Kind::Closed), new_epoch);
}

#[test]
fn two_live_publishers_with_one_name_are_kept_apart_and_reported() {
    let scene = Scene::new(3);
    let (mut first, desk) = (scene.feed(0, "north"), scene.desk(2));
    let first_epoch = desk.expect(&first, Kind::NewEpoch);
    exchange(&mut first, 10, &[&desk]);

    let mut second = scene.feed(1, "north");
    while desk.next().kind != Kind::NameConflict {}
    first.send(50);
    second.send(50);

    // Whatever the desk takes from the second, it is in order and under the second's own epoch.
    let (mut next_of_first, mut next_of_second) = (11, 1);
    while next_of_first <= first.sent {
        let event = desk.next();
        let (feed, next) =
            if event.epoch == first_epoch { (&first, &mut next_of_first) } else { (&second, &mut next_of_second) };
        match event.kind {
            Kind::Message { seq, payload } => {
                assert!(seq == *next && payload.starts_with(&feed.label(seq)), "{payload} came as number {seq}");
                *next += 1;
            }
            Kind::NameConflict | Kind::NewEpoch => {}
            other => panic!("neither has lost anything or ended, yet: {other:?}"),
        }
    }
}

#[test]
fn a_paused_publisher_is_reported_silent_and_comes_back_in_the_same_epoch() {
    let scene = Scene::new(2);
    let (mut feed, desk) = (scene.feed(0, "north"), scene.desk(1));
    meet(&feed, &[&desk]);
    exchange(&mut feed, 10, &[&desk]);
    feed.process.pause().unwrap();
    let epoch = desk.expect(&feed, Kind::Silent);
    feed.process.resume().unwrap();
    assert_eq!(desk.expect(&feed, Kind::Back), epoch);
    exchange(&mut feed, 10, &[&desk]);
    finish(&mut feed, &[&desk]);
}
