//! Two wire formats on one bus.

use std::net::{SocketAddr, UdpSocket};
use std::sync::mpsc;
use std::time::Duration;

use lineside::Config;
use lineside_proto::Group;
use lineside_proto::wire::VERSION;
use lineside_seal::{Keyring, Route, Sealer};
use lineside_testnet::{Direction, Link, Namespace, Network};

use crate::shell::{eventually, follow, parse_lines, run, start, start_with_log};

/// How `old-box` began each heartbeat in format 6, on the bus `lineside`.
const OLD_HEARTBEAT: &[u8] = b"L\x06\x10\xb2\xca\x96\x5d\x2f\x60\x3f\x14\x22\x2b\xdd\xfb\xe3\x38\x11\x4c\x07old-box";

/// Beats until the result is dropped.
fn start_old_box(host: &Namespace, address: &str, keys: Option<Keyring>) -> mpsc::Sender<()> {
    let socket = host.run(|| UdpSocket::bind((address, 0))).unwrap();
    let Ok(SocketAddr::V4(address)) = socket.local_addr() else { unreachable!() };
    let (running, ended) = mpsc::channel();
    std::thread::spawn(move || {
        let mut sealer = keys.map(|keys| Sealer::new(&keys, address));
        while ended.recv_timeout(Duration::from_millis(20)) == Err(mpsc::RecvTimeoutError::Timeout) {
            let sealed = sealer.as_mut().map(|it| it.seal(Route::Group(Group::CONTROL.0), OLD_HEARTBEAT));
            let to = Config::default().addresses().socket_address(Group::CONTROL);
            socket.send_to(sealed.as_deref().unwrap_or(OLD_HEARTBEAT), to).unwrap();
        }
    });
    running
}

#[test]
fn every_command_tells_of_a_publisher_in_another_format_with_or_without_a_key() {
    for keys in [None, Some(Keyring::generate())] {
        let (host, file) = (Namespace::new().unwrap(), tempfile::NamedTempFile::new().unwrap());
        let mut options = "--interface lo".to_owned();
        if let Some(keys) = &keys {
            std::fs::write(file.path(), &*keys.to_secret_text()).unwrap();
            options += &format!(" --set key_file={}", file.path().display());
        }
        let _old = start_old_box(&host, "127.0.0.1", keys);
        let _new = start(&host, &format!("put signal.north N17=danger --name box {options}"));
        let get = |what| run(&host, &format!("get signal.> {what} {options}"));
        assert_eq!(get("--expect box --timeout 60s"), (0, "signal.north N17=danger\n".into()));
        assert_eq!(get("--timeout 1s"), (1, String::new()));
        for (command, event) in [("sub", "other_format"), ("watch", "unreadable"), ("watch --latest", "unreadable")] {
            let mut desk = start(&host, &format!("{command} signal.> --json --timeout 60s {options}"));
            assert_eq!(follow(&mut desk).find(|it| it["event"] == event).expect(command)["publisher"], "old-box");
        }
        let row = eventually("top shows it", || {
            let survey = parse_lines(&run(&host, &format!("top --json --count 1 {options}")).1).pop()?;
            survey["publishers"].as_array()?.iter().find(|it| it["name"] == "old-box").cloned()
        });
        assert!(row["state"] == "other_format" && row["wire_format"] == 6, "{row}");
        assert_eq!(run(&host, &format!("ls signal.> {options}")).0, 1);
    }
}

#[test]
fn a_life_in_another_format_counts_as_a_loss_though_it_is_long_over() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let (file, options) = (directory.path().join("recording"), "--timeout 60s --interface lo --set window=2s");
    let old = start_old_box(&host, "127.0.0.1", None);
    let _new = start(&host, "put signal.north N17=danger --name box --interface lo");
    let recorder = start(&host, &format!("record {} signal.> {options}", file.display()));
    let mut desks = ["sub", "watch"].map(|it| start(&host, &format!("{it} signal.> --json {options}")));
    let [mut events, mut updates] = desks.each_mut().map(follow);
    let since_notice = || Some(std::fs::read_to_string(&file).ok()?.split_once("unreadable")?.1.to_owned());
    assert!(events.any(|it| it["event"] == "other_format") && updates.any(|it| it["event"] == "unreadable"));
    eventually("it is recorded", since_notice);
    drop(old);
    assert!(updates.any(|it| it["event"] == "synced"));
    eventually("it is forgotten", || since_notice().filter(|it| it.contains(r#""synced""#)));
    for mut command in desks.into_iter().chain([recorder]) {
        command.terminate().unwrap();
        assert_eq!(command.wait().unwrap().code(), Some(3));
    }
    assert_eq!(run(&host, &format!("replay {} --speed max", file.display())).0, 3);
}

#[test]
fn the_library_logs_a_publisher_in_another_format() {
    let (host, log) = (Namespace::new().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let _old = start_old_box(&host, "127.0.0.1", None);
    let _desk = start_with_log(&host, "sub a --json --timeout 60s --interface lo", log.reopen().unwrap());
    let is_logged = |said: &String| said.contains("WARN `old-box` speaks wire format 6");
    eventually("it is logged", || std::fs::read_to_string(log.path()).ok().filter(is_logged));
}

#[test]
fn a_desk_without_multicast_is_told_of_a_publisher_in_another_format() {
    let network = Network::with_hosts(3).unwrap();
    network.drop_matching(Link::Host(2), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    let _old = start_old_box(network.host(0), "10.201.0.1", None);
    let _new = start(network.host(1), "put signal.north N17=danger --name box");
    let get = |what| run(network.host(2), &format!("get signal.> {what} --peers 10.201.0.1,10.201.0.2"));
    assert_eq!(get("--expect box --timeout 60s"), (0, "signal.north N17=danger\n".into()));
    assert_eq!(run(network.host(1), "get signal.> --timeout 1s").0, 1, "the other format is heard by multicast");
    assert_eq!(get("--timeout 10s"), (1, String::new()), "half the state passes for the whole");
    assert_eq!(run(network.host(2), "ls signal.> --peers 10.201.0.1,10.201.0.2").0, 1);
}

/// The old one sends no multicast, and greets only a knock of its own format.
#[test]
fn a_desk_without_multicast_is_told_of_a_format_6_publisher_that_nobody_hears() {
    let network = Network::with_hosts(3).unwrap();
    network.drop_matching(Link::Host(2), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    let socket = network.host(0).run(|| UdpSocket::bind("10.201.0.1:0")).unwrap();
    let old = socket.local_addr().unwrap();
    socket.set_read_timeout(Some(Duration::from_secs(60))).unwrap();
    std::thread::spawn(move || {
        let mut knock = [0; 1500];
        while let Ok((_, from)) = socket.recv_from(&mut knock) {
            _ = knock
                .starts_with(b"L\x06\x18")
                .then(|| socket.send_to(&[b"L\x06\x19", &OLD_HEARTBEAT[3..]].concat(), from));
        }
    });
    let _new = start(network.host(1), "put signal.north N17=danger --name box");
    let get = |what| run(network.host(2), &format!("get signal.> {what} --peers {old},10.201.0.2"));
    assert_eq!(get("--expect box --timeout 60s"), (0, "signal.north N17=danger\n".into()));
    assert_eq!(get("--timeout 5s"), (1, String::new()), "half the state passes for the whole");
}

#[test]
fn get_fails_without_multicast_if_the_only_publisher_is_in_another_format() {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    let _old = start_old_box(network.host(0), "10.201.0.1", None);
    assert_eq!(run(network.host(1), "get signal.> --peers 10.201.0.1"), (1, String::new()));
}

#[test]
fn the_version_gives_the_wire_format() {
    let version = format!("lineside {} (wire format {VERSION})\n", env!("CARGO_PKG_VERSION"));
    assert_eq!(run(&Namespace::new().unwrap(), "--version"), (0, version));
}
