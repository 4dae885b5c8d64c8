//! Processes that start before their network, or whose network moves while they run.

use std::net::Ipv4Addr;
use std::time::{Duration, Instant};

use lineside::transport::{Datagram, Destination, Interface, Multicast, Purpose, Transport};
use lineside::{Config, Error, Event, Publisher, Subscriber};
use lineside_testnet::Namespace;

const PATIENCE: Duration = Duration::from_secs(30);
const ADDRESS: &str = "ip address add 10.201.0.2/16 dev eth0";
const DEFAULT_ROUTE: &str = "ip route replace default via 10.201.0.254";
const TUNNEL: &str = "ip tuntap add vpn mode tun; ip link set vpn up; ip address add 10.50.0.2/24 dev vpn";

/// Two hosts joined by a cable. `far` is at 10.201.0.1, and `near` has an `eth0` with no address.
struct Pair {
    far: Namespace,
    near: Namespace,
}

impl Pair {
    fn new() -> Self {
        let pair = Self { far: Namespace::new().unwrap(), near: Namespace::new().unwrap() };
        let switch = "ip link add lan up type bridge mcast_snooping 0; ip address add 10.201.0.1/16 dev lan";
        pair.far.shell(switch).unwrap();
        pair.plug("eth0");
        pair
    }

    fn plug(&self, name: &str) {
        let near = self.near.path();
        self.far
            .shell(&format!("ip link add to-{name} up master lan type veth peer name {name} netns {near}"))
            .unwrap();
        self.near.shell(&format!("ip link set {name} up")).unwrap();
    }
}

/// A network that leads nowhere.
fn dead_end(name: &str, address: &str) -> String {
    format!(
        "ip link add {name} up type veth peer name to-{name}; ip link set to-{name} up; ip address add {address} dev {name}"
    )
}

fn config(settings: &[(&str, &str)]) -> Config {
    let mut config = Config { window: PATIENCE, close_linger: Some(Duration::ZERO), ..Config::default() };
    settings.iter().for_each(|(key, value)| config.set(key, value).unwrap());
    config
}

#[track_caller]
fn until(what: &str, mut is_so: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_so() {
        assert!(started.elapsed() < PATIENCE, "it never came about that {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}

fn desk_on(host: &Namespace, config: &Config) -> Subscriber {
    let mut desk = host.run(|| Subscriber::open(config)).unwrap();
    desk.subscribe("signal").unwrap();
    desk
}

/// A new publisher can be found only by multicast, and heard only if unicast works both ways.
#[track_caller]
fn assert_reaches(from: &Namespace, config: &Config, host: &Namespace, desk: &mut Subscriber, name: &str) {
    let publisher = from.run(|| Publisher::open(config, name)).unwrap();
    publisher.publish(publisher.declare("signal").unwrap(), name.as_bytes()).unwrap();
    await_message(host, desk, name);
}

#[track_caller]
fn await_message(host: &Namespace, desk: &mut Subscriber, payload: &str) {
    let is_it = |event: &Event<'_>| matches!(event, Event::Message(it) if it.payload == payload.as_bytes());
    until(&format!("`{payload}` arrived"), || {
        host.run(|| desk.poll(Duration::ZERO).unwrap().filter(is_it).count() > 0)
    });
}

fn starts_before_the_network(before: &str, after: &str, settings: &[(&str, &str)]) {
    let (Pair { far, near }, early) = (Pair::new(), config(settings));
    near.shell(before).unwrap();
    let mut desk = desk_on(&near, &early);
    let publisher = near.run(|| Publisher::open(&early, "early")).unwrap();
    let topic = publisher.declare("signal").unwrap();
    // They hear each other, which must not keep either where it is.
    publisher.publish(topic, b"local").unwrap();
    await_message(&near, &mut desk, "local");

    near.shell(after).unwrap();
    until("`publish` failed", || matches!(publisher.publish(topic, b"lost"), Err(Error::CannotSend { .. })));
    assert!(publisher.close().unwrap_err().to_string().contains("to 10.201.0.2"));
    assert_reaches(&far, &config(&[]), &near, &mut desk, "far");
    assert_reaches(&near, &early, &far, &mut desk_on(&far, &config(&[])), "reopened");
}

#[test]
fn processes_that_start_with_no_network_find_the_first() {
    starts_before_the_network("", ADDRESS, &[]);
}

#[test]
fn processes_that_start_on_a_container_bridge_find_the_routed_network() {
    starts_before_the_network(&dead_end("docker0", "172.17.0.1/16"), &format!("{ADDRESS}; {DEFAULT_ROUTE}"), &[]);
}

#[test]
fn processes_that_start_on_a_link_local_address_take_the_real_one() {
    for settings in [&[][..], &[("interface", "eth0")]] {
        starts_before_the_network("ip address add 169.254.7.7/16 dev eth0 scope link", ADDRESS, settings);
    }
}

#[test]
fn processes_that_start_before_the_route_to_their_peer_follow_it() {
    let wifi = format!("{}; ip route add default via 192.168.1.1", dead_end("wlan0", "192.168.1.5/24"));
    starts_before_the_network(&wifi, ADDRESS, &[("peers", "10.201.0.1")]);
}

fn into_a_bridge(pair: &Pair) {
    let script =
        "ip link add br0 up type bridge mcast_snooping 0; ip address flush dev eth0; ip link set eth0 master br0
                  ip address add 10.201.0.2/16 dev br0";
    pair.near.shell(script).unwrap();
}

fn replugged(pair: &Pair) {
    pair.near.shell("ip link delete eth0").unwrap();
    pair.plug("eth1");
    pair.near.shell("ip address add 10.201.0.2/16 dev eth1").unwrap();
}

fn onto_wifi(pair: &Pair) {
    pair.plug("wlan0");
    pair.near.shell("ip address flush dev eth0; ip address add 10.201.0.77/16 dev wlan0").unwrap();
}

#[test]
fn a_desk_follows_its_network_to_another_interface() {
    let named_sources = [("first_group", "232.7.0.0"), ("sources", "10.201.0.1")];
    for (change, settings) in [(into_a_bridge as fn(&Pair), &[][..]), (onto_wifi, &[]), (replugged, &named_sources)] {
        let (pair, config) = (Pair::new(), config(settings));
        pair.near.shell(ADDRESS).unwrap();
        let mut desk = desk_on(&pair.near, &config);
        assert_reaches(&pair.far, &config, &pair.near, &mut desk, "before");
        change(&pair);
        assert_reaches(&pair.far, &config, &pair.near, &mut desk, "after");
    }
}

#[test]
fn a_publisher_keeps_its_epoch_and_repairs_the_gap_when_its_address_moves_to_another_interface() {
    for (change, settings) in [(into_a_bridge as fn(&Pair), &[("interface", "eth0")][..]), (replugged, &[])] {
        let pair = Pair::new();
        pair.near.shell(ADDRESS).unwrap();
        // The desk's host would never ask again which card has the address.
        pair.far.shell("ip ntable change name arp_cache dev lan delay_probe 600000").unwrap();
        let mut desk = desk_on(&pair.far, &config(&[]));
        let publisher = pair.near.run(|| Publisher::open(&config(settings), "box")).unwrap();
        let topic = publisher.declare("signal").unwrap();
        publisher.publish(topic, b"before").unwrap();
        await_message(&pair.far, &mut desk, "before");
        change(&pair);
        publisher.publish(topic, b"meanwhile").unwrap();
        await_message(&pair.far, &mut desk, "meanwhile");
    }
}

#[test]
fn publish_fails_when_the_network_has_moved_to_another_address() {
    let unlabel = |pair: &Pair| _ = pair.near.shell("ip address delete 10.201.0.100/16 dev eth0").unwrap();
    for (change, settings) in [(onto_wifi as fn(&Pair), &[][..]), (unlabel, &[("interface", "eth0:1")])] {
        let pair = Pair::new();
        pair.near.shell(&format!("{ADDRESS}; ip address add 10.201.0.100/16 dev eth0 label eth0:1")).unwrap();
        let publisher = pair.near.run(|| Publisher::open(&config(settings), "box")).unwrap();
        let topic = publisher.declare("signal").unwrap();
        change(&pair);
        until("`publish` failed", || matches!(publisher.publish(topic, b"lost"), Err(Error::CannotSend { .. })));
    }
}

/// Sockets on `near` that have heard `far`.
fn at_home(pair: &Pair) -> Multicast {
    pair.near.shell(ADDRESS).unwrap();
    let [mut feed, mut desk] = [&pair.far, &pair.near].map(|it| it.run(|| Multicast::open(&config(&[]))).unwrap());
    until("the desk heard the feed", || {
        feed.send(&[Datagram { to: Destination::Peer(desk.local_address()), purpose: Purpose::Control, bytes: b"a" }]);
        desk.receive(&mut |_, _| {}).unwrap() > 0
    });
    desk
}

fn tend(host: &Namespace, sockets: &mut Multicast) -> Option<Ipv4Addr> {
    host.run(|| {
        sockets.tend();
        sockets.new_address()
    })
}

#[test]
fn a_process_that_has_heard_the_bus_leaves_only_when_that_network_stays_away_and_then_returns() {
    let pair = Pair::new();
    let mut desk = at_home(&pair);
    pair.near.shell(&format!("{}; ip route add default dev vpn0", dead_end("vpn0", "192.168.1.5/24"))).unwrap();
    assert_eq!(tend(&pair.near, &mut desk), None, "a new default route is no reason to go");
    pair.near.shell("ip address flush dev eth0").unwrap();
    assert_eq!(tend(&pair.near, &mut desk), None, "a blink is no reason to go");
    let vpn = Ipv4Addr::new(192, 168, 1, 5);
    until("it gave up waiting", || tend(&pair.near, &mut desk) == Some(vpn));
    pair.near.run(|| desk.move_to(vpn)).unwrap();
    pair.near.shell(ADDRESS).unwrap();
    assert_eq!(tend(&pair.near, &mut desk), Some(Ipv4Addr::new(10, 201, 0, 2)));
}

/// A desk may move first, and then speak to a publisher beside it that has yet to learn of the new address.
#[test]
fn a_new_address_of_this_host_is_not_taken_for_another_host() {
    let Pair { near, far: _far } = Pair::new();
    near.shell(&dead_end("docker0", "172.17.0.1/16")).unwrap();
    let mut feed = near.run(|| Multicast::open(&config(&[]))).unwrap();
    near.shell(&format!("{ADDRESS}; {DEFAULT_ROUTE}")).unwrap();
    near.run(|| std::net::UdpSocket::bind("10.201.0.2:0")).unwrap().send_to(b"hello", feed.local_address()).unwrap();
    until("it arrived", || feed.receive(&mut |_, _| {}).unwrap() > 0);
    assert_eq!(tend(&near, &mut feed), Some(Ipv4Addr::new(10, 201, 0, 2)));
}

#[test]
fn a_process_whose_network_is_away_falls_back_neither_to_loopback_nor_to_a_container_bridge() {
    for other in [String::new(), dead_end("docker0", "172.17.0.1/16")] {
        let Pair { near, far: _far } = Pair::new();
        near.shell(&format!("{ADDRESS}; {DEFAULT_ROUTE}\n{other}")).unwrap();
        let mut desk = near.run(|| Multicast::open(&config(&[]))).unwrap();
        near.shell("ip address flush dev eth0").unwrap();
        assert_eq!([(); 2].map(|()| tend(&near, &mut desk)), [None; 2]);
    }
}

#[test]
fn the_bus_goes_on_the_wire_whatever_other_addresses_come_first() {
    let on_lo = "ip address add 10.201.0.2/32 dev lo";
    let link_local = "ip address add 169.254.7.7/16 dev eth0 scope link";
    let twin = dead_end("other", "10.201.0.2/32");
    for (script, interface) in [
        (format!("{on_lo}; {ADDRESS}; {DEFAULT_ROUTE}"), None),
        (format!("{on_lo}; {ADDRESS}"), Some("10.201.0.2")),
        (format!("{on_lo}; ip route add default dev eth0 src 10.201.0.2"), None),
        (format!("{link_local}; {ADDRESS}"), None),
        (format!("{link_local}; {ADDRESS}"), Some("eth0")),
        (format!("{ADDRESS} label eth0:1"), Some("eth0")),
        (format!("{twin}; {ADDRESS}; {DEFAULT_ROUTE}"), None),
    ] {
        let Pair { far, near } = Pair::new();
        near.shell(&script).unwrap();
        let config = config(&[("first_group", "232.7.0.0"), ("sources", "10.201.0.1")]);
        let here = Config { interface: interface.map(str::to_owned), ..config.clone() };
        let found = near.run(|| Interface::find(&here)).unwrap();
        assert_eq!((found.name.as_str(), found.address), ("eth0", Ipv4Addr::new(10, 201, 0, 2)), "{script}");
        assert_reaches(&far, &config, &near, &mut desk_on(&near, &here), "far");
    }
}

/// A desk and a publisher that have heard no other host run on, while `change` gives the default route to another network.
fn outlive_a_new_default_route(change: &str) {
    let Pair { far, near } = Pair::new();
    near.shell(&format!("{ADDRESS}; {DEFAULT_ROUTE}")).unwrap();
    let mut desk = desk_on(&near, &config(&[]));
    let publisher = near.run(|| Publisher::open(&config(&[]), "near")).unwrap();
    let topic = publisher.declare("signal").unwrap();
    near.shell(change).unwrap();
    for _ in 0..60 {
        near.run(|| desk.poll(Duration::ZERO).unwrap().count());
        publisher.publish(topic, b"clear").expect("it has left the bus's network");
        std::thread::sleep(Duration::from_millis(50));
    }
    assert_reaches(&far, &config(&[]), &near, &mut desk, "far");
}

#[test]
fn processes_that_have_heard_no_other_host_stay_when_a_vpn_takes_the_default_route() {
    outlive_a_new_default_route(&format!("{TUNNEL}; ip route replace default dev vpn"));
}

#[test]
fn processes_that_have_heard_no_other_host_stay_when_a_second_card_takes_the_default_route() {
    outlive_a_new_default_route(&format!(
        "{}; ip route replace default via 10.50.0.1",
        dead_end("office", "10.50.0.2/24")
    ));
}

/// From inside, this looks the same as a second card that takes the route from the bus's.
#[test]
fn a_desk_that_started_on_wifi_moves_to_the_cable_when_it_hears_a_publisher_there() {
    for is_local in [false, true] {
        let Pair { far, near } = Pair::new();
        near.shell(&format!("{}; ip route add default via 192.168.1.1", dead_end("wlan0", "192.168.1.5/24"))).unwrap();
        let mut desk = desk_on(&near, &config(&[]));
        near.shell(&format!("{ADDRESS}; {DEFAULT_ROUTE}")).unwrap();
        assert_reaches(if is_local { &near } else { &far }, &config(&[]), &near, &mut desk, "later");
    }
}

#[test]
fn a_desk_that_the_first_default_route_took_off_the_bus_returns_when_it_hears_a_publisher_there() {
    let Pair { far, near } = Pair::new();
    near.shell(ADDRESS).unwrap();
    let mut desk = desk_on(&near, &config(&[]));
    near.shell(&format!("{}; ip route add default via 10.50.0.1", dead_end("office", "10.50.0.2/24"))).unwrap();
    until("it followed the route", || {
        near.run(|| desk.poll(Duration::ZERO).unwrap().count());
        near.shell("ss -Hnua").unwrap().contains("10.50.0.2:")
    });
    assert_reaches(&far, &config(&[]), &near, &mut desk, "far");
}

#[test]
fn a_process_that_has_heard_nobody_follows_a_route_for_multicast_into_a_tunnel() {
    let near = Pair::new().near;
    near.shell(&dead_end("office", "10.60.0.2/24")).unwrap();
    let mut desk = near.run(|| Multicast::open(&config(&[]))).unwrap();
    near.shell(&format!("{TUNNEL}; ip route add default via 10.60.0.1; ip route add 239.0.0.0/8 dev vpn")).unwrap();
    until("it chose the tunnel", || {
        near.run(|| desk.tend());
        desk.new_address() == Some(Ipv4Addr::new(10, 50, 0, 2))
    });
}

#[test]
fn a_publisher_that_started_on_the_wrong_network_fails_once_the_right_one_has_a_desk() {
    let key = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&key, lineside_seal::Keyring::generate().to_secret_text()).unwrap();
    for config in [config(&[]), config(&[("key_file", key.path().to_str().unwrap())])] {
        let Pair { far, near } = Pair::new();
        near.shell(&format!("{}; ip route add default via 10.50.0.1", dead_end("office", "10.50.0.2/24"))).unwrap();
        let publisher = near.run(|| Publisher::open(&config, "box")).unwrap();
        let topic = publisher.declare("signal").unwrap();
        let mut desk = desk_on(&far, &config);
        publisher.publish(topic, b"accepted").unwrap();
        near.shell(&format!("{ADDRESS}; {DEFAULT_ROUTE}")).unwrap();
        await_message(&far, &mut desk, "accepted");
        until("`publish` failed", || matches!(publisher.publish(topic, b"late"), Err(Error::CannotSend { .. })));
    }
}

#[test]
fn publishers_that_started_on_the_wrong_network_fail_once_a_desk_of_their_own_host_is_on_the_right_one() {
    let Pair { far: _far, near } = Pair::new();
    near.shell(&format!("{}; ip route add default via 10.50.0.1", dead_end("office", "10.50.0.2/24"))).unwrap();
    let [publisher, _other] = ["box", "other"].map(|name| near.run(|| Publisher::open(&config(&[]), name)).unwrap());
    let topic = publisher.declare("signal").unwrap();
    near.shell(&format!("{ADDRESS}; {DEFAULT_ROUTE}")).unwrap();
    let _desk = desk_on(&near, &config(&[]));
    until("`publish` failed", || matches!(publisher.publish(topic, b"late"), Err(Error::CannotSend { .. })));
}

#[test]
fn the_topics_of_a_publisher_that_refuses_messages_for_its_new_address_are_behind() {
    let Pair { far, near } = Pair::new();
    near.shell(ADDRESS).unwrap();
    let publisher = near.run(|| Publisher::open(&config(&[]), "box")).unwrap();
    let topic = publisher.declare("signal").unwrap();
    publisher.publish(topic, b"accepted").unwrap();
    near.shell("ip address flush dev eth0; ip address add 10.201.0.77/16 dev eth0").unwrap();
    until("`publish` failed", || publisher.publish(topic, b"late").is_err());
    let mut desk = far.run(|| Subscriber::open(&config(&[]))).unwrap();
    desk.subscribe_from("signal", PATIENCE).unwrap();
    await_message(&far, &mut desk, "accepted");
    until("the topic lagged by seconds", || {
        desk.poll(Duration::ZERO).unwrap().for_each(drop);
        desk.freshness("signal").is_some_and(|it| it.lag > Duration::from_secs(4))
    });
}

/// It would be a twin of the standby that has taken over the address.
#[test]
fn a_publishers_sockets_do_not_leave_an_address_that_it_was_given() {
    let Pair { far: _far, near } = Pair::new();
    near.shell(&format!("{ADDRESS}; ip address add 10.201.0.99/16 dev eth0")).unwrap();
    let mut sockets = near.run(|| Multicast::open_for_publisher(&config(&[("interface", "10.201.0.99")]))).unwrap();
    near.shell("ip address del 10.201.0.99/16 dev eth0").unwrap();
    near.run(|| {
        sockets.tend();
        assert!(sockets.move_to(sockets.new_address().unwrap()).is_err());
    });
}

#[test]
fn an_idle_publisher_still_serves_what_it_accepted_after_its_host_gets_another_address() {
    let Pair { far, near } = Pair::new();
    near.shell(ADDRESS).unwrap();
    let publisher = near.run(|| Publisher::open(&config(&[]), "box")).unwrap();
    publisher.publish(publisher.declare("signal").unwrap(), b"accepted").unwrap();
    near.shell("ip address flush dev eth0; ip address add 10.201.0.77/16 dev eth0").unwrap();
    let mut desk = far.run(|| Subscriber::open(&config(&[]))).unwrap();
    desk.subscribe_from("signal", PATIENCE).unwrap();
    await_message(&far, &mut desk, "accepted");
}

/// The desk has no multicast, and a publisher at this address of `far` in its `peers`.
fn desk_with_peers_outlives(pair: &Pair, peer: &str, change: impl FnOnce()) {
    let chain = "add table ip t; add chain ip t c { type filter hook input priority 0; }";
    pair.near.shell(&format!("nft '{chain}; add rule ip t c ip daddr 224.0.0.0/4 drop'")).unwrap();
    let mut desk = desk_on(&pair.near, &config(&[("peers", peer)]));
    let publisher = pair.far.run(|| Publisher::open(&config(&[("interface", peer)]), "box")).unwrap();
    let topic = publisher.declare("signal").unwrap();
    publisher.publish(topic, b"before").unwrap();
    await_message(&pair.near, &mut desk, "before");
    // It takes the network for its home within a second.
    (0..30).for_each(|_| _ = pair.near.run(|| desk.poll(Duration::from_millis(50)).unwrap().count()));
    change();
    publisher.publish(topic, b"after").unwrap();
    await_message(&pair.near, &mut desk, "after");
}

/// A stale entry of a NAT has the same effect as this rule.
#[test]
fn a_desk_with_peers_takes_a_new_port_if_only_that_is_answered() {
    let pair = Pair::new();
    pair.near.shell(ADDRESS).unwrap();
    desk_with_peers_outlives(&pair, "10.201.0.1", || {
        let ports = "$(ss -Hnua | grep -o '10.201.0.2:[0-9]*' | cut -d: -f2)";
        pair.near.shell(&format!("for it in {ports}; do nft add rule ip t c udp dport $it drop; done")).unwrap();
    });
}

#[test]
fn a_desk_with_peers_follows_the_route_to_them_when_its_card_goes_down_and_keeps_its_address() {
    let pair = Pair::new();
    pair.plug("eth1");
    pair.far.shell("ip address add 10.202.0.1/16 dev lan; ip address add 10.203.0.1/16 dev lan").unwrap();
    let routes = "ip route add default via 10.201.0.1 metric 1; ip route add default via 10.202.0.1 metric 2";
    pair.near.shell(&format!("{ADDRESS}; ip address add 10.202.0.2/16 dev eth1; {routes}")).unwrap();
    // Both cards are on one switch here, where either could stand in for the other.
    let unplug = "ip link set eth0 down; nft add rule ip t c ip daddr 10.201.0.2 drop";
    desk_with_peers_outlives(&pair, "10.203.0.1", || _ = pair.near.shell(unplug).unwrap());
}
