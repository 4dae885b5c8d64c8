//! Networks that carry no multicast, or no long packets.

use lineside_seal::Keyring;
use lineside_testnet::{Direction, Link, Routed};

use crate::scene::{Desk, Feed, Kind, Scene, exchange, finish, meet};

const MULTICAST: &str = "ip daddr 224.0.0.0/4";

/// Nothing is sent meanwhile, so no message can come first.
#[track_caller]
fn meet_by_unicast(feed: &Feed, desk: &Desk) {
    meet(feed, &[desk]);
    desk.expect(feed, Kind::Unicast);
}

#[test]
fn a_desk_whose_multicast_fails_is_told_loses_nothing_and_goes_back() {
    let scene = Scene::new(3);
    let (mut feed, desk, healthy) = (scene.feed(0, "box"), scene.desk(1), scene.desk(2));
    meet(&feed, &[&desk, &healthy]);
    exchange(&mut feed, 100, &[&desk, &healthy]);
    scene.network.drop_matching(Link::Host(1), Direction::Down, MULTICAST).unwrap();
    let sent = feed.send(2000);
    desk.expect(&feed, Kind::Unicast);
    [&desk, &healthy].iter().for_each(|desk| desk.expect_messages(&feed, sent.clone()));
    exchange(&mut feed, 2000, &[&desk, &healthy]);
    scene.network.heal(Link::Host(1)).unwrap();
    desk.expect(&feed, Kind::Multicast);
    exchange(&mut feed, 100, &[&desk, &healthy]);
    finish(&mut feed, &[&desk, &healthy]);
}

#[test]
fn a_desk_over_the_budget_is_told_and_has_everything_once_multicast_is_back() {
    let scene = Scene::new(2);
    let (mut feed, desk) = (scene.feed_with(0, "box", &[("LINESIDE_UNICAST_BUDGET", "0")]), scene.desk(1));
    meet(&feed, &[&desk]);
    scene.network.drop_matching(Link::Host(1), Direction::Down, MULTICAST).unwrap();
    let sent = feed.send(100);
    desk.expect(&feed, Kind::OverBudget);
    scene.network.heal(Link::Host(1)).unwrap();
    desk.expect_messages(&feed, sent);
}

#[test]
fn a_path_that_silently_drops_long_packets_loses_nothing() {
    // Alone, the desk has the multicast split. Beside others, it gets copies.
    for neighbours in [0, 2] {
        let scene = Scene::new(3);
        for direction in [Direction::Down, Direction::Up] {
            scene.network.drop_matching(Link::Host(1), direction, "ip length > 1280").unwrap();
        }
        let mut feed = scene.feed(0, "box");
        let desks = Vec::from_iter([1, 2, 2][..=neighbours].iter().map(|&host| scene.desk(host)));
        let desks = Vec::from_iter(&desks);
        meet(&feed, &desks);
        for (padding, count) in [(100, 5000), (20_000, 100)] {
            feed.padding = padding;
            exchange(&mut feed, count, &desks);
        }
        finish(&mut feed, &desks);
    }
}

#[test]
fn a_keyed_desk_behind_nat_and_a_tunnel_finds_a_hosts_publishers_and_follows_a_restart_and_a_new_mapping() {
    let (scene, routed, directory) = (Scene::new(1), Routed::new().unwrap(), tempfile::tempdir().unwrap());
    let [site, laptop] = &routed.hosts;
    let translate = |ports: &str| {
        let rules = format!(
            "add table ip nat; add chain ip nat out {{ type nat hook postrouting priority 100; }}; flush chain ip nat out; \
             add rule ip nat out oifname to0 meta l4proto udp snat to 10.202.0.1:{ports}"
        );
        routed.router.shell(&format!("nft '{rules}'")).unwrap();
    };
    translate("40000-40099");
    routed.router.shell("nft delete table netdev routing && ip link set to1 mtu 1300").unwrap();
    laptop.shell("ip link set eth0 mtu 1300").unwrap();
    let key = directory.path().join("key");
    std::fs::write(&key, Keyring::generate().to_secret_text().as_bytes()).unwrap();
    std::fs::set_permissions(&key, std::os::unix::fs::PermissionsExt::from_mode(0o600)).unwrap();
    // One file of settings serves both sides.
    let settings = [("LINESIDE_KEY_FILE", key.to_str().unwrap()), ("LINESIDE_PEERS", "nowhere.invalid,10.202.0.2")];

    let desk = scene.desk_in(laptop, &settings);
    let mut north = scene.feed_in(site, "north", &settings);
    meet_by_unicast(&north, &desk);
    let mut south = scene.feed_in(site, "south", &settings);
    meet_by_unicast(&south, &desk);
    south.padding = 5000;
    exchange(&mut north, 500, &[&desk]);
    exchange(&mut south, 100, &[&desk]);

    // In another zone of its table, the router has forgotten the old mappings.
    translate("41000-41099");
    routed.router.shell("nft 'add table ip raw; add chain ip raw in { type filter hook prerouting priority -300; }; add rule ip raw in ct zone set 1'").unwrap();
    exchange(&mut south, 100, &[&desk]);

    north.process.kill().unwrap();
    north.process.wait().unwrap();
    let mut reborn = scene.feed_in(site, "north", &settings);
    let open_notice =
        Kind::Loss { stream: "feed.north".into(), first: 501, last: None, cause: "publisher_gone".into() };
    desk.expect(&north, open_notice);
    desk.expect(&north, Kind::unnamed());
    meet(&reborn, &[&desk]);
    exchange(&mut reborn, 500, &[&desk]);
    finish(&mut reborn, &[&desk]);
}

#[test]
fn a_whole_bus_runs_without_multicast_through_loss() {
    let scene = Scene::new(5);
    for host in 0..5 {
        scene.network.drop_matching(Link::Host(host), Direction::Up, MULTICAST).unwrap();
        scene.network.set_loss(Link::Host(host), Direction::Down, 0.02).unwrap();
    }
    let peers = [("LINESIDE_PEERS", "10.201.0.1,10.201.0.2:15000")];
    let desks = [2, 3, 4].map(|host| scene.desk_with(host, &peers));
    let desks = Vec::from_iter(&desks);
    let mut feeds =
        [(0, "north", &[][..]), (1, "south", &[("LINESIDE_UNICAST_PORTS", "15000")])].map(|(host, name, settings)| {
            let feed = scene.feed_with(host, name, settings);
            desks.iter().for_each(|desk| meet_by_unicast(&feed, desk));
            feed
        });
    for feed in &mut feeds {
        exchange(feed, 5000, &desks);
        finish(feed, &desks);
    }
}

#[test]
fn a_desk_whose_switch_never_hears_its_reports_finds_a_publisher_by_its_beacon() {
    let (scene, directory) = (Scene::new(2), tempfile::tempdir().unwrap());
    let mute = "nft 'add table ip mute; add chain ip mute out { type filter hook output priority 0; }'
                nft add rule ip mute out ip protocol igmp drop";
    scene.network.host(1).shell(mute).unwrap();
    let key_file = directory.path().join("bus.key");
    std::fs::write(&key_file, Keyring::generate().to_secret_text().as_bytes()).unwrap();
    for environment in [&[][..], &[("LINESIDE_KEY_FILE", key_file.to_str().unwrap())]] {
        let (mut feed, desk) = (scene.feed_with(0, "box", environment), scene.desk_with(1, environment));
        meet_by_unicast(&feed, &desk);
        exchange(&mut feed, 100, &[&desk]);
        finish(&mut feed, &[&desk]);
    }
}
