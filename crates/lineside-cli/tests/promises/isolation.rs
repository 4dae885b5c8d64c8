//! No publisher waits on a receiver, and a receiver's trouble stays its own.

use std::thread::sleep;
use std::time::Duration;

use lineside_testnet::{Direction, Link, Rate};

use crate::scene::{Kind, Scene, exchange, finish, meet};

#[test]
fn a_desk_paused_for_five_seconds_loses_nothing_and_delays_nobody() {
    let scene = Scene::new(2);
    let (mut feed, mut paused, neighbour) = (scene.feed(0, "north"), scene.desk(1), scene.desk(1));
    meet(&feed, &[&paused, &neighbour]);

    paused.process.pause().unwrap();
    // 20 MB in all, which is far more than the paused desk's socket holds.
    feed.padding = 1000;
    for _ in 0..50 {
        exchange(&mut feed, 400, &[&neighbour]);
        sleep(Duration::from_millis(100));
    }
    paused.process.resume().unwrap();
    paused.expect_messages(&feed, 1..=feed.sent);
    exchange(&mut feed, 10, &[&paused, &neighbour]);
    finish(&mut feed, &[&paused, &neighbour]);
}

#[test]
fn an_application_that_stops_reading_holds_up_nobody_and_misses_nothing() {
    let scene = Scene::new(2);
    let (mut feed, stuck, neighbour) = (scene.feed(0, "north"), scene.desk(1), scene.desk(1));
    meet(&feed, &[&stuck, &neighbour]);

    let not_reading = stuck.reading.lock().unwrap();
    feed.padding = 1000;
    for _ in 0..20 {
        exchange(&mut feed, 1000, &[&neighbour]);
    }
    drop(not_reading);
    stuck.expect_messages(&feed, 1..=feed.sent);
    finish(&mut feed, &[&stuck, &neighbour]);
}

#[test]
fn a_publisher_carries_on_and_exits_while_desks_are_dead_paused_cut_off_and_congested() {
    let scene = Scene::new(6);
    let mut feed = scene.feed(0, "north");
    let [healthy, mut dead, mut paused, cut_off, congested] = [1, 2, 3, 4, 5].map(|host| scene.desk(host));
    meet(&feed, &[&healthy, &dead, &paused, &cut_off, &congested]);

    dead.process.crash().unwrap();
    paused.process.pause().unwrap();
    scene.network.cut(Link::Host(4)).unwrap();
    let trickle = Rate { bits_per_s: 100_000, buffer_bytes: 16_000 };
    scene.network.set_rate(Link::Host(5), Direction::Down, Some(trickle)).unwrap();
    for _ in 0..20 {
        exchange(&mut feed, 1000, &[&healthy]);
    }
    finish(&mut feed, &[&healthy]);
    // It ends on time, and its receipt says that the other desks did not confirm.
    assert_eq!(feed.process.wait().unwrap().code(), Some(3));
}

#[test]
fn a_desk_that_restarts_joins_the_live_feed_with_no_notice_for_history() {
    let scene = Scene::new(2);
    let (mut feed, mut desk) = (scene.feed(0, "north"), scene.desk(1));
    meet(&feed, &[&desk]);
    exchange(&mut feed, 10, &[&desk]);
    desk.process.crash().unwrap();
    // The join point is a time, and the two ends measure it with a margin.
    sleep(Duration::from_secs(1));

    let desk = scene.desk(1);
    desk.expect(&feed, Kind::NewEpoch);
    exchange(&mut feed, 10, &[&desk]);
    finish(&mut feed, &[&desk]);
}
