//! A bus on two LANs, over real sockets, while either fails.

use std::time::{Duration, Instant};

use lineside::{Config, Error, Event, PathFault, Publisher, Subscriber, TopicId};
use lineside_proto::wire::{Body, Knock, Tag};
use lineside_testnet::{Direction, Link, Network, PATIENCE, Rate};

const NAMES: [&str; 2] = ["eth0", "eth1"];
const FEED: usize = 0;
const DESK: usize = 1;

fn lans() -> [Network; 2] {
    let first = Network::with_hosts(2).unwrap();
    let second = first.second_lan().unwrap();
    [first, second]
}

fn config(settings: &[(&str, &str)]) -> Config {
    let mut config = Config { close_linger: Some(Duration::ZERO), ..Config::default() };
    [("interfaces", "eth0,eth1")].iter().chain(settings).for_each(|(key, value)| config.set(key, value).unwrap());
    config
}

fn key_file() -> tempfile::NamedTempFile {
    let file = tempfile::NamedTempFile::new().unwrap();
    std::fs::write(&file, lineside_seal::Keyring::generate().to_secret_text()).unwrap();
    file
}

/// A publisher and a desk, which checks that it gets each message once and in order, and no notice of trouble.
struct Bus<'a> {
    lans: &'a [Network; 2],
    publisher: Publisher,
    topic: TopicId,
    desk: Subscriber,
    published: u64,
    delivered: u64,
    /// What the desk has been told of each interface.
    faults: [Option<PathFault>; 2],
}

impl<'a> Bus<'a> {
    fn open(lans: &'a [Network; 2], feed: &Config, desk: &Config) -> Self {
        let mut desk = lans[0].host(DESK).run(|| Subscriber::open(desk)).unwrap();
        desk.subscribe("signal").unwrap();
        let publisher = lans[0].host(FEED).run(|| {
            // An overtaken packet would count as missed.
            lineside_testnet::stay_on_one_cpu().unwrap();
            Publisher::open(feed, "box").unwrap()
        });
        let topic = publisher.declare("signal").unwrap();
        let mut bus = Self { lans, publisher, topic, desk, published: 0, delivered: 0, faults: [None; 2] };
        bus.run_for(500);
        bus
    }

    #[track_caller]
    fn run_for(&mut self, messages: u64) {
        let last = self.published + messages;
        self.run_until("the messages came", |bus| bus.delivered >= last);
    }

    #[track_caller]
    fn run_until(&mut self, what: &str, is_so: impl Fn(&Self) -> bool + Sync) {
        let started = Instant::now();
        self.lans[0].host(DESK).run(|| {
            while !is_so(self) && started.elapsed() < PATIENCE {
                self.step();
            }
        });
        assert!(is_so(self), "never so: {what}; {} of {} came, {:?}", self.delivered, self.published, self.faults);
    }

    fn step(&mut self) {
        self.published = self.publisher.publish(self.topic, &[7; 900]).unwrap().0;
        std::thread::sleep(Duration::from_millis(1));
        // This waits for a sending thread that has lost its core between the two LANs, which would make the second seem slow.
        self.publisher.socket_counters();
        self.take_events(Duration::ZERO);
    }

    fn take_events(&mut self, timeout: Duration) {
        for event in self.desk.poll(timeout).unwrap() {
            let lan = |interface| NAMES.iter().position(|&it| it == interface).unwrap();
            match event {
                Event::Message(it) => assert_eq!(it.seq.0, 1 + std::mem::replace(&mut self.delivered, it.seq.0)),
                Event::PathDown(path, fault) => self.faults[lan(path.interface)] = Some(fault),
                Event::PathUp(path) => assert!(self.faults[lan(path.interface)].take().is_some()),
                Event::NewEpoch(_) => assert_eq!(self.delivered, 0),
                // An earlier bus's last heartbeat may still have been on its way.
                Event::Loss(it) if it.source.epoch != self.publisher.epoch() => {}
                Event::Loss(_) | Event::NameConflict(_) => panic!("{event:?}"),
                _ => {}
            }
        }
    }

    #[track_caller]
    fn await_verdict(&mut self, lan: usize, fault: Option<PathFault>) {
        let what = format!("only {} has {fault:?}", NAMES[lan]);
        self.run_until(&what, |bus| (bus.faults[lan], bus.faults[1 - lan]) == (fault, None));
        self.run_for(100);
    }
}

/// Strikes each LAN in turn, with a key. Next to nothing of what it loses may show as a gap, and so call for repair.
fn survives<T>(fault: PathFault, strike: impl Fn(&Network) -> T, heal: impl Fn(&Network, T)) {
    let (lans, key) = (lans(), key_file());
    let config = config(&[("key_file", key.path().to_str().unwrap())]);
    let mut bus = Bus::open(&lans, &config, &config);
    let missed = bus.desk.counters().packets_missed;
    for (index, lan) in lans.iter().enumerate() {
        let struck = strike(lan);
        bus.await_verdict(index, Some(fault));
        let counters = bus.desk.socket_counters().lans;
        assert_eq!(counters[index].paths_down, 1);
        heal(lan, struck);
        bus.await_verdict(index, None);
    }
    let sockets = [bus.desk.socket_counters(), bus.publisher.socket_counters()];
    let failed = sockets[0].lans.map(|it| it.lost + it.late);
    let gaps = bus.desk.counters().packets_missed - missed;
    assert!(failed.iter().all(|&failed| failed >= 5 * gaps), "{gaps} gaps for {failed:?}");
    assert_eq!(sockets.map(|it| it.dropped_forged), [0; 2]);
    bus.publisher.close().unwrap();
}

fn survives_loss(fault: PathFault, set_loss: impl Fn(&Network, f64) -> std::io::Result<()>, loss: f64) {
    survives(fault, |lan| set_loss(lan, loss).unwrap(), |lan, ()| set_loss(lan, 0.0).unwrap());
}

#[test]
fn either_lan_may_die_and_return() {
    survives_loss(PathFault::Inbound, Network::set_loss_everywhere, 1.0);
}

#[test]
fn either_lan_may_lose_30_percent() {
    survives_loss(PathFault::Inbound, Network::set_loss_everywhere, 0.3);
}

#[test]
fn either_lan_may_lose_the_way_to_the_desk() {
    survives_loss(PathFault::Inbound, |lan, loss| lan.set_loss(Link::Host(DESK), Direction::Down, loss), 1.0);
}

#[test]
fn either_lan_may_lose_the_way_from_the_desk() {
    survives_loss(PathFault::Outbound, |lan, loss| lan.set_loss(Link::Host(DESK), Direction::Up, loss), 1.0);
}

#[test]
fn a_desk_that_follows_one_publisher_of_many_is_told_that_its_way_out_is_lost() {
    let (lans, config) = (lans(), config(&[]));
    let open = |n| lans[0].host(FEED).run(|| Publisher::open(&config, &format!("other-{n}"))).unwrap();
    let _others = Vec::from_iter((0..15).map(open));
    let mut bus = Bus::open(&lans, &config, &config);
    lans[1].set_loss(Link::Host(DESK), Direction::Up, 1.0).unwrap();
    bus.await_verdict(1, Some(PathFault::Outbound));
    lans[1].set_loss(Link::Host(DESK), Direction::Up, 0.0).unwrap();
    bus.await_verdict(1, None);
}

#[test]
fn either_lan_may_lose_only_multicast() {
    survives_loss(
        PathFault::Inbound,
        |lan, loss| lan.set_filter(Link::Host(DESK), Direction::Down, None, loss == 0.0),
        1.0,
    );
}

#[test]
fn either_lan_may_lag_by_20_ms() {
    survives(PathFault::Lag, |lan| lan.delay(FEED, Duration::from_millis(20)).unwrap(), |_, delay| drop(delay));
}

#[test]
fn either_interface_of_either_host_may_go_down_and_come_up() {
    for host in [FEED, DESK] {
        let heal =
            |lan: &Network, ()| lan.host(host).set_interface_up(true).and_then(|()| lan.query_members()).unwrap();
        survives(PathFault::Inbound, |lan| lan.host(host).set_interface_up(false).unwrap(), heal);
    }
}

#[test]
fn either_card_of_either_host_may_be_replaced() {
    for host in [FEED, DESK] {
        let heal = |lan: &Network, ()| lan.set_card_present(host, true).and_then(|()| lan.query_members()).unwrap();
        survives(PathFault::Inbound, |lan| lan.set_card_present(host, false).unwrap(), heal);
    }
}

#[test]
fn a_switch_that_forgot_the_desks_groups_with_its_port_is_told_them_again() {
    let lans = lans();
    let mut bus = Bus::open(&lans, &config(&[]), &config(&[]));
    let deaf_to_queries =
        "nft 'add table ip t; add chain ip t c { type filter hook input priority 0; ip protocol igmp drop; }'";
    lans[1].host(DESK).shell(deaf_to_queries).unwrap();
    lans[1].switches().shell("ip link set host1 down").unwrap();
    bus.await_verdict(1, Some(PathFault::Inbound));
    bus.run_for(1500);
    lans[1].switches().shell("ip link set host1 up").unwrap();
    bus.await_verdict(1, None);
}

#[test]
fn a_lan_that_flaps_loses_no_packet() {
    let lans = lans();
    let mut bus = Bus::open(&lans, &config(&[]), &config(&[]));
    let missed = bus.desk.counters().packets_missed;
    for loss in [1.0, 0.0].repeat(8) {
        lans[0].set_loss_everywhere(loss).unwrap();
        bus.run_for(100);
    }
    let [sick, well] = bus.desk.socket_counters().lans;
    assert!(sick.lost > 0 && sick.lost < sick.expected, "{sick:?}");
    assert_eq!((bus.desk.counters().packets_missed, well.expected), (missed, sick.expected));
}

/// The narrow link would take over an hour.
#[test]
fn a_link_that_blocks_does_not_hold_up_the_other() {
    let lans = lans();
    for lan in &lans {
        let mut bus = Bus::open(&lans, &config(&[]), &config(&[]));
        let crawl = Rate { bits_per_s: 32_000, buffer_bytes: 20_000 };
        lan.set_rate(Link::Host(FEED), Direction::Up, Some(crawl)).unwrap();
        let started = Instant::now();
        lans[0].host(DESK).run(|| {
            while bus.published < 20_000 {
                assert!(started.elapsed() < PATIENCE, "the publisher waits for the narrow link");
                match bus.publisher.try_publish(bus.topic, &[7; 900]) {
                    Ok(seq) => bus.published = seq.0,
                    // Spinning would take the core from the sending thread, and what the desk left unread would expire.
                    Err(_) => bus.take_events(Duration::from_millis(1)),
                }
            }
        });
        bus.run_for(100);
        bus.publisher.close().unwrap();
        lan.set_rate(Link::Host(FEED), Direction::Up, None).unwrap();
    }
}

#[test]
fn a_publisher_waits_for_its_links_when_both_are_full() {
    let lans = lans();
    let narrow = Rate { bits_per_s: 20_000_000, buffer_bytes: 50_000 };
    lans.iter().for_each(|lan| lan.set_rate(Link::Host(FEED), Direction::Up, Some(narrow)).unwrap());
    let mut bus = Bus::open(&lans, &config(&[]), &config(&[]));
    let missed = bus.desk.counters().packets_missed;
    (0..3000).for_each(|_| bus.published = bus.publisher.publish(bus.topic, &[7; 900]).unwrap().0);
    bus.run_for(300);
    assert_eq!(bus.desk.counters().packets_missed, missed);
    assert_eq!(bus.publisher.socket_counters().send_failures, 0, "each LAN must still carry everything");
}

#[test]
fn an_interface_that_is_absent_or_down_at_the_start_is_used_when_it_comes() {
    type Set = fn(&Network, usize, bool) -> std::io::Result<()>;
    let (card, link): (Set, Set) = (Network::set_card_present, |lan, host, up| lan.host(host).set_interface_up(up));
    for (set, late, host) in [(card, 0, FEED), (card, 1, DESK), (link, 1, FEED), (link, 0, DESK)] {
        let (lans, key) = (lans(), key_file());
        let config = config(&[("key_file", key.path().to_str().unwrap())]);
        set(&lans[late], host, false).unwrap();
        let mut bus = Bus::open(&lans, &config, &config);
        bus.await_verdict(late, Some(PathFault::Inbound));
        assert_eq!([bus.publisher.socket_counters(), bus.desk.socket_counters()][host].lans[late].interface_down, 1);
        set(&lans[late], host, true).and_then(|()| lans[late].query_members()).unwrap();
        bus.await_verdict(late, None);
        lans[1 - late].set_card_present(host, false).unwrap();
        lans[late].set_loss_everywhere(0.05).unwrap();
        bus.run_for(1500);
    }
}

#[test]
fn repair_works_when_each_lan_carries_only_one_direction() {
    let lans = lans();
    let mut bus = Bus::open(&lans, &config(&[]), &config(&[("interfaces", "eth1,eth0")]));
    lans[0].set_loss(Link::Host(DESK), Direction::Down, 1.0).unwrap();
    lans[1].set_losses(&[(Link::Host(DESK), Direction::Up, 1.0), (Link::Host(DESK), Direction::Down, 0.2)]).unwrap();
    bus.run_for(1000);
    assert!(bus.desk.counters().packets_missed > 0);
}

#[test]
fn a_host_with_one_interface_takes_part_on_either_lan() {
    let (lans, key) = (lans(), key_file());
    lans.iter().for_each(|lan| lan.set_loss_everywhere(0.02).unwrap());
    let key = ("key_file", key.path().to_str().unwrap());
    for name in NAMES {
        let (both, one) = (config(&[key, ("bus", name)]), config(&[key, ("bus", name), ("interface", name)]));
        for (feed, desk) in [(&both, &one), (&one, &both)] {
            let mut bus = Bus::open(&lans, feed, desk);
            bus.published = bus.publisher.publish(bus.topic, &[7; 100_000]).unwrap().0;
            bus.run_for(700);
            assert_eq!((bus.faults, bus.desk.socket_counters().dropped_oversize), ([None; 2], 0));
        }
    }
}

#[test]
fn a_desk_without_multicast_finds_its_peer_over_the_lan_that_works() {
    let (lans, key) = (lans(), key_file());
    lans.iter().for_each(|lan| lan.set_filter(Link::Host(DESK), Direction::Down, None, false).unwrap());
    let config = config(&[("key_file", key.path().to_str().unwrap()), ("peers", "10.201.0.1,10.202.0.1")]);
    for dead in [0, 1] {
        lans[dead].set_loss_everywhere(1.0).unwrap();
        let mut bus = Bus::open(&lans, &config, &config);
        bus.await_verdict(dead, Some(PathFault::Inbound));
        lans[dead].set_loss_everywhere(0.0).unwrap();
        bus.await_verdict(dead, None);
    }
}

#[test]
fn a_publisher_that_restarts_with_a_lan_that_it_lacked_raises_no_alarm() {
    let lans = lans();
    lans.iter().for_each(|lan| lan.set_filter(Link::Host(DESK), Direction::Down, None, false).unwrap());
    let (config, feed) = (config(&[("peers", "10.201.0.1,10.202.0.1")]), lans[0].host(FEED));
    feed.shell("ip address flush dev eth0").unwrap();
    let mut bus = Bus::open(&lans, &config, &config);
    bus.await_verdict(0, Some(PathFault::Inbound));
    // The desk does not hear the close, as after a crash.
    lans[1].set_loss_everywhere(1.0).unwrap();
    bus.publisher.close().unwrap();
    feed.shell("ip address add 10.201.0.1/16 dev eth0").unwrap();
    let began = Instant::now();
    while !bus.desk.poll(Duration::from_millis(50)).unwrap().any(|it| matches!(it, Event::Silent(_))) {
        assert!(began.elapsed() < PATIENCE);
    }
    lans[1].set_loss_everywhere(0.0).unwrap();
    let successor = feed.run(|| Publisher::open(&config, "box")).unwrap();
    successor.declare("signal").unwrap();
    while successor.socket_counters().lans[0].expected < 100 {
        assert!(began.elapsed() < PATIENCE);
        bus.desk.poll(Duration::from_millis(50)).unwrap().for_each(drop);
        assert_eq!(successor.socket_counters().lans.map(|it| it.paths_down), [0; 2]);
    }
}

#[test]
fn source_specific_multicast_comes_over_both_lans() {
    let (lans, config) = (lans(), config(&[("first_group", "232.7.0.0"), ("sources", "10.201.0.1,10.202.0.1")]));
    let mut bus = Bus::open(&lans, &config, &config);
    let missed = bus.desk.counters().packets_missed;
    lans[0].set_loss_everywhere(1.0).unwrap();
    bus.await_verdict(0, Some(PathFault::Inbound));
    assert_eq!(bus.desk.counters().packets_missed, missed);
}

/// Each is made from a datagram of the first LAN, which is then lost, and comes before the second LAN's copy.
#[test]
fn altered_copies_do_not_suppress_the_real_one_under_a_key() {
    let (lans, key) = (lans(), key_file());
    let (config, tap) = (config(&[("key_file", key.path().to_str().unwrap())]), lans[0].tap(DESK).unwrap());
    let _delay = lans[1].delay(FEED, Duration::from_millis(5)).unwrap();
    let mut bus = Bus::open(&lans, &config, &config);
    let mut place = 0;
    tap.set_filter(move |mut packet| {
        place = (place + 1) % 64;
        packet.payload_mut()[place] ^= 1;
        vec![packet]
    });
    bus.await_verdict(0, Some(PathFault::Inbound));
    let missed = bus.desk.counters().packets_missed;
    bus.run_until("forgeries came", |bus| bus.desk.socket_counters().dropped_forged > 1000);
    assert_eq!(bus.desk.counters().packets_missed, missed);
}

#[test]
fn either_host_may_get_a_new_address_on_the_lan_that_is_left() {
    for host in [FEED, DESK] {
        let (lans, key) = (lans(), key_file());
        let config = config(&[("key_file", key.path().to_str().unwrap())]);
        let mut bus = Bus::open(&lans, &config, &config);
        lans[0].host(host).shell("ip address flush dev eth0; ip address add 10.201.0.77/16 dev eth0").unwrap();
        lans[1].set_loss_everywhere(1.0).unwrap();
        lans[0].set_loss_everywhere(0.02).unwrap();
        bus.run_for(2000);
    }
}

#[test]
fn a_distant_hosts_label_does_not_take_a_desks_answers_on_one_lan_with_no_key() {
    let (lans, config) = (lans(), config(&[("interface", "eth0"), ("unicast_ports", "15000")]));
    let _publisher = lans[0].host(FEED).run(|| Publisher::open(&config, "box")).unwrap();
    lans[0].host(DESK).shell("ip address add 192.0.2.7/32 dev eth0").unwrap();
    let bind = |address| lans[0].host(DESK).run(|| std::net::UdpSocket::bind(address)).unwrap();
    let (desk, stranger) = (bind("10.201.0.2:257"), bind("192.0.2.7:257"));
    let label = [&b"D\0\0\0\0\0"[..], &[10, 201, 0, 2, 1, 1], &[192, 0, 2, 7, 1, 1], &[0; 6], b"L"].concat();
    let (bus, mut knock) = (Tag(lineside_proto::Settings::default().bus_tag()), [0; 1500]);
    let len = Body::Knock(Knock::new(bus)).start(lineside::Epoch(0), &mut knock).finish();
    desk.set_read_timeout(Some(PATIENCE)).unwrap();
    for _ in 0..30 {
        desk.send_to(&knock[..len], "10.201.0.1:15000").unwrap();
        stranger.send_to(&label, "10.201.0.1:15000").unwrap();
        desk.recv(&mut [0; 1500]).expect("the answer went to the stranger");
        std::thread::sleep(Duration::from_millis(20));
    }
}

#[test]
fn interfaces_that_cannot_be_two_lans_are_refused() {
    let lans = lans();
    let refusal = |names| lans[0].host(DESK).run(|| Subscriber::open(&config(&[("interfaces", names)]))).err().unwrap();
    assert!(refusal("eth0,10.201.0.2").to_string().contains("both are eth0"));
    assert!(matches!(refusal("eth7,eth8"), Error::NoInterface { .. }));
}

#[test]
fn a_close_fails_if_neither_interface_could_send() {
    let lans = lans();
    let bus = Bus::open(&lans, &config(&[("close_linger", "300ms")]), &config(&[]));
    lans.iter().for_each(|lan| lan.host(FEED).set_interface_up(false).unwrap());
    bus.publisher.publish(bus.topic, b"lost").unwrap();
    assert!(bus.publisher.close().unwrap_err().to_string().contains("eth0 and eth1"));
}

/// Polls until an event is the one.
#[track_caller]
fn await_event(lans: &[Network; 2], desk: &mut Subscriber, is_it: impl Fn(Event<'_>) -> bool + Sync) {
    let began = Instant::now();
    while !lans[0].host(DESK).run(|| desk.poll(Duration::from_millis(50)).unwrap().any(&is_it)) {
        assert!(began.elapsed() < PATIENCE, "it never came");
    }
}

#[test]
fn the_list_of_publishers_goes_by_where_a_host_is_heard_from_and_not_by_its_label() {
    let (lans, list) = (lans(), tempfile::NamedTempFile::new().unwrap());
    lans[0].set_loss_everywhere(1.0).unwrap();
    for (listed, is_let_in) in [("10.201.0.1", false), ("10.202.0.1", true)] {
        std::fs::write(&list, format!("rules = [{{ pattern = '>', addresses = ['{listed}'] }}]")).unwrap();
        let config = config(&[("publishers_file", list.path().to_str().unwrap())]);
        let mut desk = lans[0].host(DESK).run(|| Subscriber::open(&config)).unwrap();
        desk.subscribe("signal").unwrap();
        let publisher = lans[0].host(FEED).run(|| Publisher::open(&config, "box")).unwrap();
        publisher.publish(publisher.declare("signal").unwrap(), b"clear").unwrap();
        await_event(&lans, &mut desk, |event| {
            let is_verdict = matches!(event, Event::Message(_) | Event::Refused(_));
            assert!(!is_verdict || matches!(event, Event::Message(_)) == is_let_in, "{listed}: {event:?}");
            is_verdict
        });
    }
}

#[test]
fn a_desk_on_the_second_lan_alone_finds_a_restart_after_its_multicast_has_failed() {
    let lans = lans();
    lans[0].set_card_present(DESK, false).unwrap();
    let mut bus = Bus::open(&lans, &config(&[]), &config(&[("interface", "eth1")]));
    lans[1].set_filter(Link::Host(DESK), Direction::Down, None, false).unwrap();
    bus.run_until("copies came", |bus| bus.desk.counters().unicast_feeds == 1);
    let successor = lans[0].host(FEED).run(|| Publisher::open(&config(&[]), "box")).unwrap();
    successor.publish(successor.declare("signal").unwrap(), b"new").unwrap();
    bus.publisher.close().unwrap();
    await_event(&lans, &mut bus.desk, |event| matches!(event, Event::Message(it) if it.payload == b"new"));
}

#[test]
fn a_spare_lan_with_too_small_an_mtu_stops_no_start_and_is_used_once_it_is_mended() {
    let lans = lans();
    let set_mtu = |mtu| [FEED, DESK].map(|it| lans[0].host(it).shell(&format!("ip link set eth1 mtu {mtu}")).unwrap());
    set_mtu(1200);
    let mut bus = Bus::open(&lans, &config(&[]), &config(&[]));
    bus.await_verdict(1, Some(PathFault::Inbound));
    set_mtu(1500);
    bus.await_verdict(1, None);
}

#[test]
fn a_lan_that_has_just_returned_does_not_overtake_what_waits_unread_from_the_other() {
    use lineside::transport::{Datagram, Destination, Purpose, open_for_publisher, open_for_subscriber};
    let (lans, config) = (lans(), config(&[]));
    let mut feed = lans[0].host(FEED).run(|| open_for_publisher(&config)).unwrap();
    let mut desk = lans[0].host(DESK).run(|| open_for_subscriber(&config)).unwrap();
    let addresses = desk.lan_addresses().unwrap();
    // Sends a datagram on each of these LANs, and gives the order in which they are read once all have come.
    let mut exchange = |on: &[usize]| {
        let (began, mut order) = (Instant::now(), Vec::new());
        for &lan in on {
            let to = Destination::Peer(addresses[lan]);
            let routes = [0, 1].map(|it| (it == lan).then_some(to));
            feed.send_on_lans(&[Datagram { to, purpose: Purpose::Control, bytes: b"x" }], &[routes]);
        }
        let unread = || lans[0].host(DESK).shell("ss -Huan | awk '$2 > 0'").unwrap().lines().count();
        while unread() < on.len() {
            assert!(began.elapsed() < PATIENCE, "they never came");
        }
        desk.receive_on_lans(&mut |lan, _, _, _| order.push(lan)).unwrap();
        order
    };
    for survivor in [1, 0] {
        (0..10).for_each(|_| assert_eq!(exchange(&[survivor]), [survivor]));
        assert_eq!(exchange(&[survivor, 1 - survivor]), [survivor, 1 - survivor]);
    }
}
