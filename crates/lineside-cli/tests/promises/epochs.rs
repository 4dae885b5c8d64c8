//! A publisher that restarts begins a new epoch, and epochs never mix.

use std::sync::mpsc;

use lineside_proto::wire;
use lineside_testnet::{Direction, arrivals, mortal};

use crate::scene::{Desk, Feed, Kind, Scene, exchange, finish, meet, record};

/// Expects the open-ended notice that ends `old`, then the new epoch, which it returns.
#[track_caller]
fn expect_restart(desk: &Desk, old: &Feed, old_epoch: &str) -> String {
    let (stream, cause) = (format!("feed.{}", old.name), "publisher_gone".to_owned());
    assert_eq!(desk.expect(old, Kind::Loss { stream, first: old.sent + 1, last: None, cause }), old_epoch);
    assert_eq!(desk.expect(old, Kind::unnamed()), old_epoch);
    let new_epoch = desk.expect(old, Kind::NewEpoch);
    assert_ne!(new_epoch, old_epoch);
    new_epoch
}

#[test]
fn a_publisher_killed_and_restarted_with_its_clock_set_back_begins_a_new_epoch() {
    // `faketime` itself would stand between us and the process that we want to kill.
    let library = mortal("faketime").args(["-f", "+0", "printenv", "LD_PRELOAD"]).output();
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
    // They are caught as they leave, for the switch passes on a lane only once it has heard that the desk joined.
    let (feed_tap, desk_tap) = (scene.network.tap(0).unwrap(), scene.network.tap(1).unwrap());
    let early = record(&feed_tap);
    let (mut old, desk) = (scene.feed(0, "north"), scene.desk(1));
    let old_epoch = desk.expect(&old, Kind::NewEpoch);
    exchange(&mut old, 10, &[&desk]);

    // The desk sees nothing of the next ten messages until the epoch is over.
    let ((hold, held), epoch) = (mpsc::channel(), old_epoch.clone());
    feed_tap.set_filter(move |packet| {
        let is_old = wire::Packet::parse(packet.payload()).is_ok_and(|it| it.epoch.to_string() == epoch);
        if is_old && packet.direction() == Direction::Up {
            _ = hold.send(packet);
            return vec![];
        }
        vec![packet]
    });
    let mut stragglers: Vec<_> = early.try_iter().filter(|packet| packet.direction() == Direction::Up).collect();
    old.send(10);
    let last = arrivals(&held).inspect(|packet| stragglers.push(packet.clone())).find(|it| it.contains(&old.label(20)));
    assert!(last.is_some(), "the last message should have been sent");
    old.process.crash().unwrap();
    desk.expect(&old, Kind::Silent);
    old.sent = 10;
    stragglers.extend(held.try_iter());

    let mut new = scene.feed(0, "north");
    let new_epoch = expect_restart(&desk, &old, &old_epoch);
    for _ in 0..3 {
        stragglers.iter().for_each(|packet| desk_tap.deliver(packet));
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

    // All that each sent comes, in order and under its own epoch.
    let (mut next_of_first, mut next_of_second) = (11, 1);
    while next_of_first <= first.sent || next_of_second <= second.sent {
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
