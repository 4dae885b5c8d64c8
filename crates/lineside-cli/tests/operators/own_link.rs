//! A publisher whose own host cannot send all that it is given: it waits, or it fails and names the cause.

use std::process::Stdio;
use std::time::Instant;

use lineside_testnet::{Direction, Link, Namespace, Network, Process, Rate, mortal};

use crate::shell::{LINESIDE, counter, eventually, feed, finish, listening, reading, start, start_with_log};

pub fn code_and_log(mut publisher: Process) -> (Option<i32>, String) {
    drop(publisher.stdin.take());
    let log = std::io::read_to_string(publisher.stderr.take().unwrap()).unwrap();
    (publisher.wait().unwrap().code(), log)
}

pub fn bytes_sent(network: &Network) -> u64 {
    network
        .host(0)
        .shell("tc -s qdisc show dev eth0 | awk '/Sent/ { print $2; exit }'")
        .unwrap()
        .trim()
        .parse()
        .unwrap()
}

/// Pipes so many lines of a kilobyte from one host to another.
fn assert_file_arrives(network: &Network, lines: usize, settings: &str) {
    let file: String = (0..lines).map(|n| format!("{n:0999}\n")).collect();
    let desk = start(network.host(1), &format!("sub news --raw --count {lines} --timeout 60s"));
    eventually("the desk has started", || reading(&desk));
    let desk = std::thread::spawn(|| finish(desk));
    let mut publisher = start_with_log(network.host(0), &format!("pub news {settings}"), Stdio::piped());
    feed(&mut publisher, &file);
    let (code, log) = code_and_log(publisher);
    assert_eq!(code, Some(0), "{log}");
    let (code, out) = desk.join().unwrap();
    assert!(code == 0 && out == file, "sub gave {code}, and {} lines of {lines}", out.lines().count());
}

/// The file takes the link over twice the window.
#[test]
fn pub_loses_nothing_of_a_file_on_its_own_narrow_link() {
    let network = Network::with_hosts(2).unwrap();
    let rate = Rate { bits_per_s: 20_000_000, buffer_bytes: 30_000 };
    network.set_rate(Link::Host(0), Direction::Up, Some(rate)).unwrap();
    assert_file_arrives(&network, 16_000, "--set window=3s --set close_linger=3s");
}

#[test]
fn pub_loses_nothing_on_a_narrow_link_further_on_with_max_rate() {
    let network = Network::with_hosts(2).unwrap();
    let rate = Rate { bits_per_s: 20_000_000, buffer_bytes: 30_000 };
    network.set_rate(Link::Host(1), Direction::Down, Some(rate)).unwrap();
    assert_file_arrives(&network, 16_000, "--set window=3s --set close_linger=3s --set max_rate=2.2MB");
}

/// It has 100 kB to send, and its port carries 12 kB in a window.
#[test]
fn pub_ends_well_only_once_every_message_has_left_a_very_narrow_link() {
    let network = Network::with_hosts(1).unwrap();
    network.set_rate(Link::Host(0), Direction::Up, Some(Rate { bits_per_s: 100_000, buffer_bytes: 10_000 })).unwrap();
    let started = Instant::now();
    let arguments = format!("pub news {} --count 100 --set window=1s", "x".repeat(1000));
    let (code, log) = code_and_log(start_with_log(network.host(0), &arguments, Stdio::piped()));
    assert_eq!(code, Some(0), "{log}");
    let sent = bytes_sent(&network);
    assert!(sent > 100_000 && started.elapsed().as_secs() >= 6, "it ended after {sent} bytes");
}

/// It has 3 MB to send at 4 Mbit/s. Returns how it ended, and the bytes that left.
fn pub_through_outage(seconds: u64, window: &str) -> (Option<i32>, String, u64) {
    let network = Network::with_hosts(1).unwrap();
    network.set_rate(Link::Host(0), Direction::Up, Some(Rate { bits_per_s: 4_000_000, buffer_bytes: 30_000 })).unwrap();
    let arguments = format!("pub news {} --count 3000 --set window={window} --set close_linger=2s", "x".repeat(1000));
    let publisher = start_with_log(network.host(0), &arguments, Stdio::piped());
    eventually("the link is full", || (bytes_sent(&network) > 300_000).then_some(()));
    network.host(0).shell(&format!("ip link set eth0 down; sleep {seconds}; ip link set eth0 up")).unwrap();
    let (code, log) = code_and_log(publisher);
    (code, log, bytes_sent(&network))
}

#[test]
fn pub_sends_the_rest_of_a_file_after_its_full_link_has_blinked() {
    let (code, log, sent) = pub_through_outage(1, "30s");
    assert!(code == Some(0) && sent > 3_000_000, "{code:?} after {sent} bytes: {log}");
}

#[test]
fn a_full_link_that_is_down_holds_up_neither_flush_nor_the_counters() {
    let network = Network::with_hosts(1).unwrap();
    network.set_rate(Link::Host(0), Direction::Up, Some(Rate { bits_per_s: 4_000_000, buffer_bytes: 30_000 })).unwrap();
    let window = std::time::Duration::from_secs(60);
    let config = lineside::Config { window, close_linger: Some(Default::default()), ..Default::default() };
    let publisher = network.host(0).run(|| lineside::Publisher::open(&config, "feed")).unwrap();
    let topic = publisher.declare("news").unwrap();
    (0..3000).for_each(|_| _ = publisher.publish(topic, &[7; 1000]).unwrap());
    eventually("the link is full", || (bytes_sent(&network) > 300_000).then_some(()));
    network.host(0).shell("ip link set eth0 down; sleep 1").unwrap();
    let began = Instant::now();
    publisher.flush();
    assert!(publisher.socket_counters().datagrams_sent > 0 && began.elapsed() < window / 2);
    network.host(0).shell("ip link set eth0 up").unwrap();
    publisher.close().unwrap();
    assert!(bytes_sent(&network) > 3_000_000);
}

#[test]
fn pub_fails_if_its_full_link_is_down_for_longer_than_the_window() {
    let (code, log, _) = pub_through_outage(3, "1s");
    assert!(code == Some(1) && log.contains("cable"), "{code:?}: {log}");
}

/// It has 3 MB to send, and its port carries 1.25 MB in a window. Its firewall refuses all at first.
#[test]
fn pub_that_begins_in_an_outage_ends_well_only_if_its_messages_have_left() {
    let network = Network::with_hosts(2).unwrap();
    network.set_rate(Link::Host(0), Direction::Up, Some(Rate { bits_per_s: 1_000_000, buffer_bytes: 30_000 })).unwrap();
    let desk = start(network.host(1), "sub news --raw");
    eventually("the desk has started", || reading(&desk));
    let chain = "add table ip t; add chain ip t c { type filter hook output priority 0; }";
    network
        .host(0)
        .shell(&format!("nft '{chain}; add rule ip t c ip daddr 239.0.0.0/8 ip protocol udp drop'"))
        .unwrap();
    let arguments = format!("pub news {} --count 3000 --set window=10s --set close_linger=10s", "x".repeat(1000));
    let publisher = start_with_log(network.host(0), &arguments, Stdio::piped());
    std::thread::sleep(std::time::Duration::from_secs(3));
    network.host(0).shell("nft delete table ip t").unwrap();
    let (code, log) = code_and_log(publisher);
    let sent = bytes_sent(&network);
    assert!(code != Some(0) || sent > 3_000_000, "it ended well after {sent} bytes: {log}");
}

/// The file takes the link six seconds.
#[test]
fn pub_whose_queue_sticks_for_a_while_ends_well_only_if_its_desk_has_everything() {
    let network = Network::with_hosts(2).unwrap();
    let set_rate = |bits_per_s| {
        network.set_rate(Link::Host(0), Direction::Up, Some(Rate { bits_per_s, buffer_bytes: 30_000 })).unwrap()
    };
    set_rate(4_000_000);
    let desk = start(network.host(1), "sub news --raw --count 3000 --timeout 20s");
    eventually("the desk has started", || reading(&desk));
    let desk = std::thread::spawn(|| finish(desk));
    let arguments = format!("pub news {} --count 3000 --set window=4s --set close_linger=4s", "x".repeat(1000));
    let publisher = start_with_log(network.host(0), &arguments, Stdio::piped());
    eventually("the link is full", || (bytes_sent(&network) > 300_000).then_some(()));
    network.host(0).shell("tc qdisc replace dev eth0 root handle 99: pfifo limit 0; sleep 2").unwrap();
    set_rate(4_000_000);
    let (code, log) = code_and_log(publisher);
    let lines = desk.join().unwrap().1.lines().count();
    assert_eq!(code == Some(0), lines == 3000, "{code:?} with {lines} lines: {log}");
}

#[test]
fn pub_ends_well_after_an_outage_whose_messages_were_all_fetched() {
    let network = Network::with_hosts(2).unwrap();
    let chain = "add table ip t; add chain ip t c { type filter hook output priority 0; }";
    network.host(0).shell(&format!("nft '{chain}; add rule ip t c ip protocol udp drop'")).unwrap();
    std::thread::scope(|scope| {
        scope.spawn(|| network.host(0).shell("sleep 2; nft delete table ip t").unwrap());
        assert_file_arrives(&network, 3000, "--set window=10s --set close_linger=10s");
    });
}

#[test]
fn pub_fails_if_its_queue_drops_everything() {
    let network = Network::with_hosts(1).unwrap();
    network.host(0).shell("tc qdisc replace dev eth0 root pfifo limit 0").unwrap();
    let (code, log) = code_and_log(start_with_log(network.host(0), "pub news danger", Stdio::piped()));
    assert!(code == Some(1) && log.contains("queue is stuck or drops"), "{code:?}: {log}");
}

#[test]
fn pub_fails_and_names_the_firewall_if_that_refuses_its_answers_to_desks() {
    let network = Network::with_hosts(2).unwrap();
    let chain = "add table ip t; add chain ip t c { type filter hook output priority 0; }";
    network.host(0).shell(&format!("nft '{chain}; add rule ip t c ip daddr != 224.0.0.0/4 drop'")).unwrap();
    let _desk = start(network.host(1), "sub news");
    let mut publisher = start_with_log(network.host(0), "pub news", Stdio::piped());
    feed(&mut publisher, "danger\n");
    eventually("an answer is refused", || (counter(&publisher, "socket_send_failures") > 0).then_some(()));
    let (code, log) = code_and_log(publisher);
    assert!(code == Some(1) && log.contains("single hosts") && log.contains("firewall"), "{code:?}: {log}");
}

#[test]
fn pub_fails_and_names_the_mtu_if_that_is_lowered_while_it_runs() {
    let network = Network::with_hosts(2).unwrap();
    let mut publisher = start_with_log(network.host(0), "pub news", Stdio::piped());
    feed(&mut publisher, "clear\n");
    let _desk = listening(network.host(1), "news");
    network.host(0).shell("ip link set eth0 mtu 1000").unwrap();
    feed(&mut publisher, format!("{}\n", "x".repeat(1100)));
    let (code, log) = code_and_log(publisher);
    assert!(code == Some(1) && log.contains("MTU has been lowered"), "{code:?}: {log}");
}

fn pub_within(limit: &str, arguments: &[&str]) -> (Option<i32>, String) {
    let (host, mut command) = (Namespace::new().unwrap(), mortal("prlimit"));
    command.args([limit, "--core=0", LINESIDE, "pub", "--interface=lo", "--set=close_linger=0s", "news"]);
    code_and_log(host.spawn(command.args(arguments).stderr(Stdio::piped())).unwrap())
}

#[test]
fn a_window_that_would_outgrow_a_memory_limit_gives_an_error_that_names_it() {
    let message = "x".repeat(100_000);
    for (limit, name) in [("--as=400000000", "ulimit -v"), ("--data=100000000", "ulimit -d")] {
        let (code, log) = pub_within(limit, &[&message, "--count=6000", "--set=window=10m"]);
        assert!(code == Some(1) && log.contains(name), "{limit}: {code:?}: {log}");
    }
}

#[test]
fn a_limit_on_descriptors_is_named_wherever_it_is_met() {
    let failures = (4..40).map(|limit| pub_within(&format!("--nofile={limit}"), &["danger"]));
    let failures: Vec<_> = failures.take_while(|(code, _)| *code != Some(0)).collect();
    assert!((3..36).contains(&failures.len()), "{failures:?}");
    assert!(failures.iter().all(|(code, log)| *code == Some(1) && log.contains("ulimit -n")), "{failures:?}");
}

/// Two threads' stacks are more than the address space allowed.
#[test]
fn a_thread_that_cannot_be_started_gives_an_error_that_names_the_limits() {
    let (host, mut command) = (Namespace::new().unwrap(), mortal("prlimit"));
    command.args(["--as=2000000000", LINESIDE, "pub", "--interface=lo", "news", "danger"]);
    // The command's own thread for signals fits, and the library's does not.
    command.env("RUST_MIN_STACK", "1200000000").stderr(Stdio::piped());
    let (code, log) = code_and_log(host.spawn(&mut command).unwrap());
    assert!(code == Some(1) && log.contains("start a thread") && log.contains("ulimit -u"), "{code:?}: {log}");
}
