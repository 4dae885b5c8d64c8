//! In order, once, and with no silent gap, whatever happens to packets.

use std::sync::mpsc::{self, Receiver};

use lineside_testnet::{Direction, Link, PATIENCE, Packet, Tap, mortal};

use crate::scene::{Kind, Scene, exchange, finish, meet};

/// Loses the first `count` packets that match, and says so when the last of them has gone.
fn lose(tap: &Tap, mut count: usize, matches: impl Fn(&Packet) -> bool + Send + 'static) -> Receiver<()> {
    let (all_lost, done) = mpsc::channel();
    tap.set_filter(move |packet| {
        if count == 0 || !matches(&packet) {
            return vec![packet];
        }
        count -= 1;
        if count == 0 {
            let _ = all_lost.send(());
        }
        vec![]
    });
    done
}

#[test]
fn every_desk_gets_everything_once_and_in_order_through_heavy_loss_both_ways() {
    let scene = Scene::new(4);
    let mut feed = scene.feed(0, "north");
    let desks = [&scene.desk(1), &scene.desk(2), &scene.desk(3), &scene.desk(3)];
    meet(&feed, &desks);
    for host in 0..4 {
        let both_ways = [Direction::Up, Direction::Down].map(|direction| (Link::Host(host), direction, 0.1));
        scene.network.set_losses(&both_ways).unwrap();
    }
    for _ in 0..10 {
        exchange(&mut feed, 500, &desks);
    }
    for host in 0..4 {
        scene.network.heal(Link::Host(host)).unwrap();
    }
    assert!(scene.network.dropped(Link::Host(0), Direction::Up).unwrap() > 0);
    finish(&mut feed, &desks);
}

#[test]
fn the_lost_first_message_of_a_publisher_that_starts_later_is_repaired() {
    let scene = Scene::new(3);
    let tap = scene.network.tap(1).unwrap();
    let (earlier, desk) = (scene.feed(2, "south"), scene.desk(1));
    meet(&earlier, &[&desk]);

    let mut feed = scene.feed(0, "north");
    let first = feed.label(1);
    let lost = lose(&tap, 1, move |packet| packet.contains(&first));
    let numbers = feed.send(50);
    desk.expect(&feed, Kind::NewEpoch);
    desk.expect_messages(&feed, numbers);
    lost.try_recv().expect("the first message should have been lost");
    finish(&mut feed, &[&desk]);
}

#[test]
fn a_lost_last_message_is_repaired_though_nothing_follows_it() {
    let scene = Scene::new(2);
    let tap = scene.network.tap(1).unwrap();
    let (mut feed, desk) = (scene.feed(0, "north"), scene.desk(1));
    meet(&feed, &[&desk]);
    exchange(&mut feed, 10, &[&desk]);

    let last = feed.label(11);
    let lost = lose(&tap, 1, move |packet| packet.contains(&last));
    exchange(&mut feed, 1, &[&desk]);
    lost.try_recv().expect("the last message should have been lost");
    finish(&mut feed, &[&desk]);
}

#[test]
fn repair_goes_on_when_requests_and_then_repairs_are_lost() {
    const EACH: usize = 5;
    let scene = Scene::new(2);
    let (feed_tap, desk_tap) = (scene.network.tap(0).unwrap(), scene.network.tap(1).unwrap());
    let (mut feed, desk) = (scene.feed(0, "north"), scene.desk(1));
    meet(&feed, &[&desk]);
    exchange(&mut feed, 10, &[&desk]);

    // Only a packet this long can carry the message, whether as itself or as parity. Requests are far shorter.
    feed.padding = 1000;
    let is_long = |packet: &Packet| packet.payload().len() >= 1000;
    desk_tap.set_filter(move |packet| if is_long(&packet) { vec![] } else { vec![packet] });
    let requests_lost = lose(&feed_tap, EACH, |packet| packet.direction() == Direction::Down);
    let numbers = feed.send(1);
    requests_lost.recv_timeout(PATIENCE).expect("the desk should have kept asking");
    let repairs_lost = lose(&desk_tap, EACH, is_long);
    desk.expect_messages(&feed, numbers);
    repairs_lost.try_recv().expect("the publisher should have kept answering");
    finish(&mut feed, &[&desk]);
}

#[test]
fn duplicated_and_reordered_packets_are_delivered_once_and_in_order() {
    let scene = Scene::new(2);
    let tap = scene.network.tap(1).unwrap();
    // Packets pass in threes, last first, and each three comes again after the next.
    let (mut waiting, mut earlier) = (Vec::new(), Vec::new());
    tap.set_filter(move |packet| {
        waiting.insert(0, packet);
        if waiting.len() < 3 {
            return vec![];
        }
        let again = std::mem::replace(&mut earlier, std::mem::take(&mut waiting));
        [earlier.clone(), again].concat()
    });
    let (mut feed, desk) = (scene.feed(0, "north"), scene.desk(1));
    meet(&feed, &[&desk]);
    for _ in 0..10 {
        exchange(&mut feed, 200, &[&desk]);
    }
    finish(&mut feed, &[&desk]);
}

#[test]
fn a_message_of_a_mebibyte_arrives_whole_through_loss_and_without_ip_fragments() {
    let scene = Scene::new(2);
    let (mut feed, desk) = (scene.feed(0, "north"), scene.desk(1));
    meet(&feed, &[&desk]);
    scene.network.drop_matching(Link::Host(0), Direction::Up, "ip frag-off & 0x3fff != 0").unwrap();
    scene.network.set_loss(Link::Host(1), Direction::Down, 0.05).unwrap();
    feed.padding = (1 << 20) - feed.label(1).len();
    exchange(&mut feed, 3, &[&desk]);
    assert!(scene.network.dropped(Link::Host(1), Direction::Down).unwrap() > 0);
    assert_eq!(scene.network.dropped(Link::Host(0), Direction::Up).unwrap(), 0);
    finish(&mut feed, &[&desk]);
}

/// The first desk gets nothing long but by a shadow. The other two get nothing long at all, and so keep the crowd going.
#[test]
fn a_crowd_is_served_on_shadows_even_with_a_key_and_named_sources() {
    let (scene, directory) = (Scene::new(4), tempfile::tempdir().unwrap());
    let (key, source) = (directory.path().join("key"), scene.network.host(0).address().to_string());
    assert!(mortal(env!("CARGO_BIN_EXE_lineside")).arg("keygen").arg(&key).output().unwrap().status.success());
    let key = ("LINESIDE_KEY_FILE", key.to_str().unwrap());
    let bus = [key, ("LINESIDE_FIRST_GROUP", "232.7.0.0"), ("LINESIDE_SOURCES", &source)];
    let mut feed = scene.feed_with(0, "north", &bus);
    let [first, second, third] = &[1, 2, 3].map(|host| scene.desk_with(host, &bus));
    meet(&feed, &[first, second, third]);
    for (host, rule) in
        [(1, "ip daddr != 232.7.4.0/22 udp length > 900"), (2, "udp length > 900"), (3, "udp length > 900")]
    {
        scene.network.drop_matching(Link::Host(host), Direction::Down, rule).unwrap();
    }
    feed.padding = 1000;
    let numbers = feed.send(5);
    first.expect_messages(&feed, numbers.clone());
    assert!(scene.network.dropped(Link::Host(1), Direction::Down).unwrap() >= 5);
    (1..4).for_each(|host| scene.network.heal(Link::Host(host)).unwrap());
    [second, third].iter().for_each(|desk| desk.expect_messages(&feed, numbers.clone()));
    finish(&mut feed, &[first, second, third]);
}
