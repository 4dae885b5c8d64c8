//! The test network does what other tests rely on.

use std::io::Result;
use std::net::{Ipv4Addr, UdpSocket};
use std::path::Path;
use std::process::Command;
use std::time::{Duration, Instant};

use lineside_testnet::{Direction, HostPlan, Link, Namespace, Network, PATIENCE, Plan, Rate, stay_on_one_cpu};

const GROUP: Ipv4Addr = Ipv4Addr::new(239, 1, 2, 3);
const PORT: u16 = 7000;

fn socket(network: &Network, host: usize) -> Result<UdpSocket> {
    let socket = network.host(host).run(|| UdpSocket::bind(("0.0.0.0", PORT)))?;
    socket.set_read_timeout(Some(Duration::from_millis(20)))?;
    Ok(socket)
}

fn wait_for_multicast(from: &UdpSocket, to: &UdpSocket) {
    let give_up = Instant::now() + Duration::from_secs(30);
    while from.send_to(b"?", (GROUP, PORT)).and_then(|_| to.recv(&mut [0])).is_err() {
        assert!(Instant::now() < give_up, "no multicast arrived");
    }
}

/// A busy kernel carries packets later, but each CPU's in turn. So what this one has sent has arrived after as many turns as
/// it has hops.
fn await_delivery() -> Result<()> {
    let socket = UdpSocket::bind("127.0.0.1:0")?;
    (0..8).try_for_each(|_| socket.send_to(b"?", socket.local_addr()?).and_then(|_| socket.recv(&mut [0])).map(drop))
}

#[test]
fn multicast_reaches_members_only() -> Result<()> {
    let hosts = [0, 1, 1, 2].map(|rack| HostPlan { rack, leaf: false }).to_vec();
    let network = Network::build(&Plan { hosts, ..Plan::default() })?;
    let (sender, member) = (socket(&network, 0)?, socket(&network, 1)?);
    member.join_multicast_v4(&GROUP, &Ipv4Addr::UNSPECIFIED)?;
    wait_for_multicast(&sender, &member);
    // Neither the data nor the reports of other hosts' joins should reach a bystander.
    for other in 0..15 {
        member.join_multicast_v4(&Ipv4Addr::new(239, 9, 9, other), &Ipv4Addr::UNSPECIFIED)?;
        std::thread::sleep(Duration::from_millis(20));
    }
    stay_on_one_cpu()?;
    for _ in 0..200 {
        sender.send_to(b"news", (GROUP, PORT))?;
    }
    await_delivery()?;
    let traffic = network.traffic()?;
    assert!(traffic[&Link::Host(1)].down.packets >= 200, "{traffic:?}");
    for bystander in [Link::Host(2), Link::Rack(2)] {
        assert!(traffic[&bystander].down.packets < 10, "{bystander:?} was flooded: {traffic:?}");
    }
    Ok(())
}

#[test]
fn loss_cuts_and_slow_ports_drop_what_they_should() -> Result<()> {
    let network = Network::with_hosts(2)?;
    let (sender, _receiver) = (socket(&network, 0)?, socket(&network, 1)?);
    stay_on_one_cpu()?;
    let arriving = |count: u64| -> Result<u64> {
        let before = network.traffic()?[&Link::Host(1)].down.bytes;
        for _ in 0..count {
            sender.send_to(&[0; 958], (network.host(1).address(), PORT))?;
        }
        await_delivery()?;
        Ok((network.traffic()?[&Link::Host(1)].down.bytes - before) / 1000)
    };

    network.set_loss(Link::Host(1), Direction::Down, 0.25)?;
    let survivors = arriving(2000)?;
    assert!((1350..1650).contains(&survivors), "{survivors} of 2000 survived 25% loss");
    assert_eq!(network.dropped(Link::Host(1), Direction::Down)?, 2000 - survivors);
    network.heal(Link::Host(1))?;

    network.cut(Link::Host(0))?;
    assert_eq!(arriving(100)?, 0);
    network.drop_matching(Link::Host(0), Direction::Up, "udp length < 900")?;
    assert_eq!(arriving(100)?, 100);
    network.drop_matching(Link::Host(0), Direction::Up, "udp length > 900")?;
    assert_eq!(arriving(100)?, 0);
    network.heal(Link::Host(0))?;

    network.set_rate(Link::Host(1), Direction::Down, Some(Rate { bits_per_s: 8_000, buffer_bytes: 16_000 }))?;
    assert!(arriving(500)? < 100);
    network.set_rate(Link::Host(1), Direction::Down, None)?;
    assert_eq!(arriving(500)?, 500);
    Ok(())
}

#[test]
fn membership_survives_an_interface_going_down() -> Result<()> {
    let network = Network::with_hosts(2)?;
    let (sender, member) = (socket(&network, 0)?, socket(&network, 1)?);
    member.join_multicast_v4(&GROUP, &Ipv4Addr::UNSPECIFIED)?;
    network.host(1).set_interface_up(false)?;
    assert!(member.send_to(b"?", (network.host(0).address(), PORT)).is_err());
    network.host(1).set_interface_up(true)?;
    network.query_members()?;
    wait_for_multicast(&sender, &member);
    Ok(())
}

#[test]
fn a_query_restores_a_membership_that_the_switch_lacks() -> Result<()> {
    let network = Network::with_hosts(2)?;
    let (sender, member) = (socket(&network, 0)?, socket(&network, 1)?);
    member.join_multicast_v4(&GROUP, &Ipv4Addr::UNSPECIFIED)?;
    wait_for_multicast(&sender, &member);
    // No other query may come to the rescue, nor the kernel's repeat of its first report.
    network.switches().shell("ip link set core type bridge mcast_querier 0")?;
    std::thread::sleep(Duration::from_secs(2));
    network.switches().shell(&format!("bridge mdb del dev rack0 port host1 grp {GROUP}"))?;
    while member.recv(&mut [0]).is_ok() {}
    network.query_members()?;
    wait_for_multicast(&sender, &member);
    Ok(())
}

#[test]
fn a_process_outlives_the_thread_that_started_it_but_not_its_handle() -> Result<()> {
    let namespace = Namespace::new()?;
    let mut process = namespace.run(|| namespace.spawn(Command::new("sleep").arg("60")))?;
    let directory = format!("/proc/{}", process.id());
    let inside = namespace.shell("readlink /proc/self/ns/net")?;
    assert_eq!(std::fs::read_link(format!("{directory}/ns/net"))?, Path::new(inside.trim()));
    process.pause()?;
    drop(process);
    assert!(!Path::new(&directory).exists());
    Ok(())
}

#[test]
fn a_tap_drops_repeats_and_replays() -> Result<()> {
    let network = Network::with_hosts(2)?;
    let tap = network.tap(1)?;
    let (sender, member) = (socket(&network, 0)?, socket(&network, 1)?);
    member.join_multicast_v4(&GROUP, &Ipv4Addr::UNSPECIFIED)?;
    wait_for_multicast(&sender, &member);

    let (hold, held) = std::sync::mpsc::channel();
    tap.set_filter(move |packet| match packet.payload() {
        b"a" => hold.send(packet).map(|()| vec![]).unwrap(),
        _ => vec![packet.clone(), packet],
    });
    sender.send_to(b"a", (GROUP, PORT))?;
    sender.send_to(b"b", (GROUP, PORT))?;
    member.set_read_timeout(Some(Duration::from_secs(30)))?;
    let mut letters = std::iter::repeat_with(|| {
        let mut letter = [0];
        member.recv(&mut letter).map(|_| letter[0]).unwrap()
    })
    .filter(u8::is_ascii_alphabetic);
    assert_eq!([letters.next(), letters.next()], [Some(b'b'); 2]);
    tap.inject(&held.recv_timeout(PATIENCE).unwrap());
    assert_eq!(letters.next(), Some(b'a'));
    Ok(())
}
