//! A message stays repairable for the window. What is older is named exactly, and does not stall the rest.

use std::thread::sleep;
use std::time::Duration;

use lineside_testnet::Link;

use crate::scene::{Kind, Scene, exchange, finish, meet};

#[test]
fn a_cut_longer_than_the_window_ends_in_exact_ranges_and_then_live_messages() {
    let window = Duration::from_secs(5);
    let scene = Scene::with_window(3, window);
    let (mut feed, cut_off, neighbour) = (scene.feed(0, "north"), scene.desk(1), scene.desk(2));
    meet(&feed, &[&cut_off, &neighbour]);
    exchange(&mut feed, 10, &[&cut_off, &neighbour]);

    scene.network.cut(Link::Host(1)).unwrap();
    exchange(&mut feed, 20, &[&neighbour]);
    cut_off.expect(&feed, Kind::Silent);
    sleep(window + Duration::from_secs(2));
    exchange(&mut feed, 10, &[&neighbour]);
    scene.network.heal(Link::Host(1)).unwrap();

    let (stream, cause) = ("feed.north".to_owned(), "publisher_gone".to_owned());
    cut_off.expect(&feed, Kind::Loss { stream, first: 11, last: None, cause });
    cut_off.expect(&feed, Kind::unnamed());
    cut_off.expect(&feed, Kind::Back);
    let (stream, cause) = ("feed.north".to_owned(), "expired".to_owned());
    cut_off.expect(&feed, Kind::Loss { stream, first: 11, last: Some(30), cause });
    cut_off.expect_messages(&feed, 31..=40);
    exchange(&mut feed, 10, &[&cut_off, &neighbour]);
    finish(&mut feed, &[&cut_off, &neighbour]);
}

#[test]
fn an_interface_going_down_and_up_at_either_end_loses_nothing() {
    let scene = Scene::new(2);
    let (mut feed, desk) = (scene.feed(0, "north"), scene.desk(1));
    meet(&feed, &[&desk]);
    for host in [0, 1] {
        exchange(&mut feed, 10, &[&desk]);
        scene.network.host(host).set_interface_up(false).unwrap();
        let numbers = feed.send(100);
        desk.expect(&feed, Kind::Silent);
        scene.network.host(host).set_interface_up(true).unwrap();
        desk.expect(&feed, Kind::Back);
        desk.expect_messages(&feed, numbers);
    }
    exchange(&mut feed, 10, &[&desk]);
    finish(&mut feed, &[&desk]);
}
