//! What the commands say when they have missed a publisher, or only seem to have.

use std::thread::sleep;
use std::time::Duration;

use lineside_testnet::{Direction, Link, Namespace, Network, Process};

use crate::shell::{counter, eventually, finish, listening, parse_lines, run, start};

fn signal_box(host: &Namespace, number: usize, options: &str) -> Process {
    let publisher = start(host, &format!("put signal.{number} S1=clear --name box-{number} {options}"));
    eventually("it has loaded", || (counter(&publisher, "messages_published") > 0).then_some(()));
    publisher
}

#[test]
fn readers_give_3_beside_a_publisher_under_another_key() {
    assert_readers_give_3_beside_a_stranger([true, true], "dropped_unknown_key");
}

#[test]
fn readers_with_a_key_give_3_beside_a_publisher_with_none() {
    assert_readers_give_3_beside_a_stranger([true, false], "dropped_not_sealed");
}

#[test]
fn readers_with_no_key_give_3_beside_a_publisher_with_one() {
    assert_readers_give_3_beside_a_stranger([false, true], "dropped_key_missing");
}

/// `have_keys` says whether the readers and their own publisher have a key, and whether the stranger has.
fn assert_readers_give_3_beside_a_stranger(have_keys: [bool; 2], dropped: &str) {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let [new, old, tape] = ["new", "old", "tape"].map(|it| directory.path().join(it).display().to_string());
    let [new, old] = [(new, have_keys[0]), (old, have_keys[1])].map(|(key, has_key)| {
        assert_eq!(run(&host, &format!("keygen {key}")).0, 0);
        format!("--interface lo {}", if has_key { format!("--set key_file={key}") } else { String::new() })
    });
    let _boxes = [signal_box(&host, 0, &new), signal_box(&host, 1, &old)];
    let codes = ["sub", "watch", &format!("record {tape}")].map(|command| {
        let mut reader = start(&host, &format!("{command} signal.> --timeout 2min {new}"));
        eventually("it has heard both", || {
            let readings = parse_lines(&run(&host, &format!("stat --json {}", reader.id())).1);
            let has = |name| readings.iter().all(|it| it["counters"][name] != 0);
            (!readings.is_empty() && has("publishers") && has(dropped)).then_some(())
        });
        reader.terminate().unwrap();
        finish(reader).0
    });
    assert_eq!((codes, run(&host, &format!("replay {tape} --speed max")).0), ([3; 3], 3));
    assert_eq!(run(&host, &format!("get signal.> --timeout 60s --expect box-0 {new}")).0, 0);
    eventually("get fails", || (run(&host, &format!("get signal.> --timeout 60s {new}")).0 == 1).then_some(()));
}

#[test]
fn a_count_that_is_not_reached_after_a_cut_gives_3() {
    let network = Network::with_hosts(2).unwrap();
    let mut publisher = signal_box(network.host(0), 0, "--set close_linger=5s");
    let mut desk = listening(network.host(1), "signal.> --count 2 --timeout 20s");
    publisher.terminate().unwrap();
    finish(publisher);
    network.host(1).shell("ip link set eth0 down").unwrap();
    assert_eq!(desk.wait().unwrap().code(), Some(3));
}

/// A pause stands for the queue of a full link.
#[test]
fn get_with_peers_waits_for_a_host_that_answers_late() {
    let network = Network::with_hosts(3).unwrap();
    (0..3).for_each(|it| network.drop_matching(Link::Host(it), Direction::Down, "ip daddr 224.0.0.0/4").unwrap());
    let [mut late, _prompt] = [0, 1].map(|it| signal_box(network.host(it), it, ""));
    late.pause().unwrap();
    let peers = [0, 1].map(|it| network.host(it).address().to_string()).join(",");
    let mut get = start(network.host(2), &format!("get signal.> --timeout 60s --peers {peers}"));
    (0..300).take_while(|_| get.try_wait().unwrap().is_none()).for_each(|_| sleep(Duration::from_millis(100)));
    late.resume().unwrap();
    let (code, out) = finish(get);
    assert_eq!((code, out.lines().count()), (0, 2), "it did not wait for the whole state");
}

#[test]
fn get_needs_only_one_address_of_a_peer_on_two_lans() {
    let (network, both) = (Network::with_hosts(2).unwrap(), "--interface eth0,eth1");
    let spare = network.second_lan().unwrap();
    let _box = signal_box(network.host(0), 0, both);
    spare.cut(Link::Host(1)).unwrap();
    let peers = format!("{},{}", network.host(0).address(), spare.host(0).address());
    assert_eq!(run(network.host(1), &format!("get signal.> --timeout 60s --peers {peers} {both}")).0, 0);
}

#[test]
fn ls_with_peers_has_a_hosts_seventeenth_publisher() {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    let _boxes = Vec::from_iter((0..17).map(|it| signal_box(network.host(0), it, "")));
    for _ in 0..10 {
        let (code, out) = run(network.host(1), &format!("ls --json --peers {}", network.host(0).address()));
        assert!(code != 0 || out.lines().count() == 17, "gave 0 without the seventeenth");
    }
}

#[test]
fn get_with_peers_waits_for_a_hosts_seventeenth_publisher() {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    let _boxes = Vec::from_iter((0..17).map(|it| signal_box(network.host(0), it, "")));
    let get =
        |pattern| run(network.host(1), &format!("get {pattern} --timeout 60s --peers {}", network.host(0).address()));
    // The first wants nothing of the seventeenth, and gives the others time to count it.
    assert_eq!(get("signal.0"), (0, "signal.0 S1=clear\n".to_owned()));
    for _ in 0..5 {
        let (code, out) = get("signal.>");
        assert_eq!((code, out.lines().count()), (0, 17));
    }
}

#[test]
fn doctor_passes_a_desk_on_two_lans_beside_publishers_on_one_and_on_two() {
    let (network, both) = (Network::with_hosts(3).unwrap(), "--interface eth0,eth1");
    let _spare = network.second_lan().unwrap();
    let _boxes = [signal_box(network.host(0), 0, both), signal_box(network.host(1), 1, "--interface eth0")];
    for _ in 0..10 {
        let (code, out) = run(network.host(2), &format!("doctor {both}"));
        assert!(code == 0, "a sound desk failed: {out}");
    }
}

#[test]
fn doctor_fails_a_desk_that_hears_a_publisher_on_neither_lan() {
    let (network, both) = (Network::with_hosts(3).unwrap(), "--interface eth0,eth1");
    let _spare = network.second_lan().unwrap();
    network.drop_matching(Link::Host(2), Direction::Down, "ip saddr 10.201.0.2").unwrap();
    let _boxes = [signal_box(network.host(0), 0, both), signal_box(network.host(1), 1, "--interface eth0")];
    eventually("doctor names it", || {
        let (code, out) = run(network.host(2), &format!("doctor {both}"));
        (code == 1 && out.contains("multicast from 10.201.0.2 reaches other publishers")).then_some(())
    });
}

#[test]
fn the_crash_of_pub_or_put_costs_a_reader_of_other_topics_nothing() {
    let (host, options) = (Namespace::new().unwrap(), "--interface lo");
    let _signals = signal_box(&host, 0, options);
    let commands = ["pub command.north x --rate 10 --count 9999", "put timetable.today 1A01=10:00"];
    let others = [0, 1].map(|it| start(&host, &format!("{} --name other-{it} {options}", commands[it])));
    let mut reader = start(&host, &format!("sub signal.> --timeout 2min {options}"));
    eventually("it has met all", || (counter(&reader, "publishers") == 3).then_some(()));
    for mut other in others {
        other.kill().unwrap();
    }
    eventually("two are silent", || (counter(&reader, "publishers") == 1).then_some(()));
    reader.terminate().unwrap();
    assert_eq!(finish(reader).0, 0);
}
