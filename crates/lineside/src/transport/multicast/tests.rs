use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Instant;

use lineside_testnet::Namespace;

use super::sockets::{udp_socket, while_shared};
use super::*;
use crate::clock;
use crate::link::Link;
use crate::transport::crowd::Reading;
use crate::transport::{Destination, Purpose};

#[test]
fn nobody_can_take_the_port_while_its_socket_is_renewed() {
    Namespace::new().unwrap().run(|| {
        let mut feed = Multicast::open(&Config { interface: Some("lo".into()), ..Config::default() }).unwrap();
        let (address, thief) = (feed.local_address.into(), udp_socket().unwrap());
        thief.set_reuse_address(true).unwrap();
        let fresh = udp_socket().unwrap();
        while_shared([&fresh, &feed.peers], || {
            assert!(thief.bind(&address).is_err(), "another user could have taken it");
            Ok(())
        })
        .unwrap();

        // A child of a fork may keep the old socket open, and must get nothing.
        let _old = [(); 2].map(|()| (feed.peers.try_clone().unwrap(), feed.renew_peers().unwrap()));
        (0..20).for_each(|_| _ = udp_socket().unwrap().send_to(b"hello", &address).unwrap());
        let (started, mut received) = (Instant::now(), 0);
        while received < 20 {
            received += feed.receive(&mut |_, _| {}).unwrap();
            assert!(started.elapsed() < Duration::from_secs(30), "only {received} came");
        }
    });
}

fn host_with_two_networks() -> Namespace {
    let host = Namespace::new().unwrap();
    for (name, number) in [("office", 1), ("bus", 2)] {
        let link = format!("ip link add {name} type veth peer name to-{name}; ip link set to-{name} up");
        host.shell(&format!("{link}; ip addr add 10.{number}.0.1/24 dev {name}; ip link set {name} up")).unwrap();
    }
    host.shell("ip route add default dev office").unwrap();
    host
}

#[test]
fn a_desk_that_had_to_guess_its_network_moves_when_a_peer_is_found() {
    static IS_KNOWN: AtomicBool = AtomicBool::new(false);
    let look_up: LookUp = |_| Ok(Vec::from_iter(IS_KNOWN.load(Relaxed).then_some(Ipv4Addr::new(10, 2, 0, 2))));
    host_with_two_networks().run(|| {
        let config = Config { peers: vec!["feed".parse().unwrap()], ..Config::default() };
        let mut desk = Multicast::open_looking_up(&config, look_up).unwrap();
        desk.join(Group::CONTROL).unwrap();
        assert_eq!(desk.interface().name, "office");
        let mut desk = Link::new(&config, lineside_proto::lans::Role::Subscriber, Box::new(desk)).unwrap().0;
        let mut feed = Multicast::open(&Config { interface: Some("bus".into()), ..Config::default() }).unwrap();
        IS_KNOWN.store(true, Relaxed);
        let started = Instant::now();
        while desk.receive(|_, _, _, _| {}).unwrap() == 0 {
            assert!(started.elapsed() < Duration::from_secs(30), "it stays on the wrong network");
            desk.tend(clock::now());
            feed.send(&[Datagram { to: Destination::Group(Group::CONTROL), purpose: Purpose::Control, bytes: b"a" }]);
            std::thread::sleep(Duration::from_millis(20));
        }
        assert_eq!(*desk.transport.local_address().ip(), Ipv4Addr::new(10, 2, 0, 1));
    });
}

#[test]
fn a_desk_stays_if_it_has_heard_the_bus_or_its_own_network_is_only_away() {
    static IS_OPEN: AtomicBool = AtomicBool::new(false);
    for is_heard in [true, false] {
        let host = host_with_two_networks();
        let late: LookUp = |_| Ok(Vec::from_iter(IS_OPEN.load(Relaxed).then_some(Ipv4Addr::new(10, 2, 0, 2))));
        let look_up: LookUp = if is_heard { late } else { |_| Ok(Vec::new()) };
        let config = Config { peers: vec!["feed".parse().unwrap()], ..Config::default() };
        let mut desk = host.run(|| Multicast::open_looking_up(&config, look_up).unwrap());
        IS_OPEN.store(true, Relaxed);
        if is_heard {
            desk.follower.hear(Ipv4Addr::new(10, 1, 0, 2));
        } else {
            host.shell("ip addr flush dev office").unwrap();
        }
        std::thread::sleep(crate::peers::LOOK_UP_EVERY * 5 / 4);
        host.run(|| desk.tend());
        assert_eq!((desk.interface().name.as_str(), desk.new_address()), ("office", None), "{is_heard}");
    }
}

#[test]
fn a_desk_that_found_only_a_later_peer_chooses_again() {
    let config = Config { peers: ["feed", "10.1.0.2"].map(|it| it.parse().unwrap()).into(), ..Config::default() };
    let desk = host_with_two_networks().run(|| Multicast::open_looking_up(&config, |_| Ok(Vec::new())).unwrap());
    assert!(desk.second_choice.is_some(), "it will never choose again");
}

/// A desk moves to the new address, and a publisher's `publish` fails.
#[test]
fn the_first_peer_overrules_a_later_one_as_soon_as_its_name_is_found() {
    static IS_KNOWN: AtomicBool = AtomicBool::new(false);
    let look_up: LookUp = |_| Ok(Vec::from_iter(IS_KNOWN.load(Relaxed).then_some(Ipv4Addr::new(10, 2, 0, 2))));
    let config = Config { peers: ["feed", "10.1.0.2"].map(|it| it.parse().unwrap()).into(), ..Config::default() };
    host_with_two_networks().run(|| {
        let mut feed = Multicast::open_with(&config, look_up, Some(config.publisher_ports()), 0).unwrap();
        assert_eq!(feed.interface().name, "office");
        IS_KNOWN.store(true, Relaxed);
        let started = Instant::now();
        while feed.new_address() != Some(Ipv4Addr::new(10, 2, 0, 1)) {
            assert!(started.elapsed() < Duration::from_secs(30), "it stays on the wrong network");
            std::thread::sleep(Duration::from_millis(20));
            feed.tend();
        }
    });
}

/// The filter used to follow what was wanted, and so dropped the only group that the host was really in.
#[test]
fn the_standby_group_is_heard_while_the_kernel_holds_up_the_way_back() {
    Namespace::new().unwrap().run(|| {
        let config = Config { interface: Some("lo".into()), ..Config::default() };
        let [mut desk, mut feed] = [(); 2].map(|()| Multicast::open(&config).unwrap());
        let standby = desk.standby;
        let swap = |desk: &mut Multicast, from, to| {
            desk.change_soon(Membership::Join(to)).unwrap();
            desk.change_soon(Membership::Leave(from)).unwrap();
            desk.settle();
        };
        let started = Instant::now();
        let go_on = |what| assert!(started.elapsed() < Duration::from_secs(30), "{what}");
        // Alone on its host, it would not need to leave.
        [&mut desk, &mut feed].into_iter().for_each(|it| it.join(Group::CONTROL).unwrap());
        swap(&mut desk, Group::CONTROL, standby);
        while !desk.joiner.is_idle() {
            go_on("it never left");
        }
        desk.joiner.stall()(&mut || {
            swap(&mut desk, standby, Group::CONTROL);
            desk.tend();
            feed.send(&[Datagram { to: Destination::Group(standby), purpose: Purpose::Control, bytes: b"new" }]);
            while desk.receive(&mut |_, _| {}).unwrap() == 0 {
                go_on("nothing came");
            }
        });
    });
}

/// The real table belongs to the whole machine, so the publisher is given a reading of one that has no room.
#[test]
fn a_host_that_has_no_room_in_the_neighbour_table_is_answered_through_the_control_group() {
    let network = lineside_testnet::Network::with_hosts(2).unwrap();
    let config = Config { interface: Some("eth0".into()), ..Config::default() };
    let mut feed = network.host(0).run(|| Multicast::open_for_publisher(&config)).unwrap();
    let mut desks = [(); 2].map(|()| {
        network
            .host(1)
            .run(|| Multicast::open_for_subscriber(&config).map(|mut it| (it.join(Group::CONTROL).unwrap(), it).1))
            .unwrap()
    });
    let chain = "add table ip t; add chain ip t c { type filter hook output priority 0; }";
    network.host(0).shell(&format!("nft '{chain}; add rule ip t c ip daddr != 224.0.0.0/4 drop'")).unwrap();
    feed.relay.crowd.as_mut().unwrap().take_reading(clock::now(), Reading { limit: 1, held: Vec::new() });
    let answer =
        Datagram { to: Destination::Peer(desks[0].local_address), purpose: Purpose::Control, bytes: b"answer" };
    let (started, mut heard) = (Instant::now(), [const { Vec::new() }; 2]);
    while !heard.iter().all(|it| it.len() > 2) {
        assert!(started.elapsed() < Duration::from_secs(60), "{heard:?}");
        feed.send(&[answer, Datagram { to: Destination::Group(Group::CONTROL), bytes: b"heartbeat", ..answer }]);
        desks[0].wait(Duration::from_millis(100)).unwrap();
        for (desk, heard) in desks.iter_mut().zip(&mut heard) {
            desk.receive(&mut |_, bytes| heard.push(bytes == answer.bytes)).unwrap();
        }
    }
    assert_eq!(heard.map(|it| it.contains(&true)), [true, false]);
}
