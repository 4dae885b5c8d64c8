//! Faults of a publisher's host that give it no refusal. The kernel's counters judge, so no test depends on speed.

use std::io::Write;
use std::process::Stdio;

use lineside_seeds::KnownBug;
use lineside_testnet::{Namespace, Network, Process};

use crate::own_link::{bytes_sent, code_and_log};
use crate::shell::{counter, eventually, feed, listening, parse_lines, run, start, start_with_log};

const BOTH: &str = "--interface eth0,eth1";

fn shape(network: &Network, card: &str, rate: &str, queue: &str) {
    let root = format!("tc qdisc replace dev {card} root handle 1: tbf rate {rate} burst 6000 limit 1");
    network.host(0).shell(&format!("{root} && tc qdisc replace dev {card} parent 1:1 handle 2: {queue}")).unwrap();
}

fn refuse(network: &Network, rule: &str) {
    let chain = "add table ip t; add chain ip t c { type filter hook output priority 0; }";
    network.host(0).shell(&format!("nft '{chain}; add rule ip t c {rule} drop'")).unwrap();
}

/// A publisher that has sent its first message.
fn publishing(network: &Network, settings: &str) -> Process {
    let mut publisher = start_with_log(network.host(0), &format!("pub news {settings}"), Stdio::piped());
    feed(&mut publisher, "first\n");
    eventually("it has been sent", || (counter(&publisher, "data_sent") > 0).then_some(()));
    publisher
}

fn kilobytes(count: usize) -> String {
    (0..count).map(|n| format!("{n:0999}\n")).collect()
}

fn pull_cable(lan: &Network, card: &str) {
    lan.switches().shell("ip link set host0 down").unwrap();
    let state = || lan.host(0).shell(&format!("ip link show {card}")).unwrap();
    eventually("the kernel has noticed", || state().contains("NO-CARRIER").then_some(()));
}

fn await_judged_lans(publisher: &Process) {
    eventually("the desk has reported", || (counter(publisher, "subscribers") > 0).then_some(()));
    let beats = counter(publisher, "socket_datagrams_sent");
    eventually("the LANs have been judged", || {
        (counter(publisher, "socket_datagrams_sent") > beats + 20).then_some(())
    });
}

#[track_caller]
fn assert_ends_well_after(bytes: u64, network: &Network, publisher: Process) {
    let ((code, log), sent) = (code_and_log(publisher), bytes_sent(network));
    assert!(code == Some(0) && sent > bytes, "{code:?} after {sent} bytes: {log}");
}

#[track_caller]
fn assert_fails_for(cause: &str, publisher: Process) {
    let (code, log) = code_and_log(publisher);
    assert!(code == Some(1) && log.contains(cause), "{code:?}: {log}");
}

#[track_caller]
fn assert_gives_3(words: &[&str], publisher: Process) {
    let (code, log) = code_and_log(publisher);
    assert!(code == Some(3) && words.iter().all(|it| log.contains(it)), "{code:?}: {log}");
}

#[test]
fn pub_keeps_a_deep_queue_short() {
    let network = Network::with_hosts(1).unwrap();
    shape(&network, "eth0", "2mbit", "pfifo limit 1000");
    let mut publisher = publishing(&network, "");
    feed(&mut publisher, kilobytes(600));
    eventually("the file has left", || {
        let queues = parse_lines(&network.host(0).shell("tc -s -j qdisc show dev eth0").unwrap());
        let queued = queues[0][0]["backlog"].as_u64().unwrap();
        assert!(queued < 150_000, "heartbeats wait behind {queued} bytes");
        (bytes_sent(&network) > 600_000).then_some(())
    });
    assert_ends_well_after(600_000, &network, publisher);
}

#[test]
fn pub_sends_all_of_a_file_through_a_queue_that_drops_from_its_head() {
    let network = Network::with_hosts(1).unwrap();
    shape(&network, "eth0", "4mbit", "pfifo_head_drop limit 150");
    let mut publisher = publishing(&network, "");
    feed(&mut publisher, kilobytes(1000));
    assert_ends_well_after(1_000_000, &network, publisher);
}

/// So it is when the queue is full of other senders' packets.
#[test]
fn pub_sends_all_of_a_file_though_its_queue_refuses_everything_for_a_while() {
    let network = Network::with_hosts(1).unwrap();
    shape(&network, "eth0", "8mbit", "pfifo limit 20");
    let mut publisher = publishing(&network, "");
    shape(&network, "eth0", "8mbit", "pfifo limit 0");
    feed(&mut publisher, kilobytes(1500));
    std::thread::sleep(std::time::Duration::from_millis(700));
    shape(&network, "eth0", "8mbit", "pfifo limit 20");
    assert_ends_well_after(1_500_000, &network, publisher);
}

#[test]
fn a_tight_loop_of_long_messages_is_held_back_by_a_full_link() {
    let network = Network::with_hosts(2).unwrap();
    shape(&network, "eth0", "40mbit", "pfifo limit 80");
    let mut publisher = publishing(&network, "");
    let _desk = listening(network.host(1), "news --raw");
    let (mut input, line) = (publisher.stdin.take().unwrap(), "x".repeat(1_000_000) + "\n");
    std::thread::spawn(move || (0..60).try_for_each(|_| input.write_all(line.as_bytes())));
    eventually("thirty have left", || {
        let (accepted, sent) = (counter(&publisher, "messages_published"), bytes_sent(&network) / 1_000_000);
        assert!(accepted < sent + 12, "{accepted} MB were accepted, and {sent} have left");
        (sent >= 30).then_some(())
    });
}

#[test]
fn pub_on_a_full_link_does_not_take_its_own_datagrams_for_replays() {
    let (network, folder) = (Network::with_hosts(1).unwrap(), tempfile::tempdir().unwrap());
    let key = folder.path().join("key").display().to_string();
    assert_eq!(run(network.host(0), &format!("keygen {key}")).0, 0);
    shape(&network, "eth0", "4mbit", "pfifo limit 3");
    let mut publisher = publishing(&network, &format!("--set key_file={key}"));
    let desk = listening(network.host(0), &format!("news --set key_file={key}"));
    feed(&mut publisher, kilobytes(500));
    eventually("the file has come", || (counter(&desk, "messages_delivered") > 500).then_some(()));
    assert_eq!([&publisher, &desk].map(|it| counter(it, "dropped_replayed")), [0; 2]);
}

#[test]
fn pub_fails_if_its_last_message_is_in_a_stuck_queue_that_has_room() {
    let network = Network::with_hosts(1).unwrap();
    let mut publisher = publishing(&network, "--set window=2s");
    network.host(0).shell("tc qdisc replace dev eth0 root tbf rate 8bit burst 1600 limit 1500000").unwrap();
    let queue = || network.host(0).shell("tc -s qdisc show dev eth0").unwrap();
    eventually("the queue has stuck", || (!queue().contains("backlog 0b")).then_some(()));
    feed(&mut publisher, "danger\n");
    assert_fails_for("queue is stuck", publisher);
}

#[test]
fn pub_fails_if_its_cable_was_pulled_just_before_its_last_message() {
    let network = Network::with_hosts(1).unwrap();
    let mut publisher = publishing(&network, "--set close_linger=0s");
    pull_cable(&network, "eth0");
    feed(&mut publisher, "danger\n");
    assert_fails_for("cable", publisher);
}

#[test]
fn pub_that_is_given_a_file_while_its_cable_is_out_sends_it_afterwards() {
    let network = Network::with_hosts(1).unwrap();
    shape(&network, "eth0", "40mbit", "pfifo limit 100");
    let mut publisher = publishing(&network, "");
    pull_cable(&network, "eth0");
    feed(&mut publisher, kilobytes(3500));
    std::thread::sleep(std::time::Duration::from_secs(1));
    network.switches().shell("ip link set host0 up").unwrap();
    assert_ends_well_after(3_000_000, &network, publisher);
}

#[test]
fn pub_that_is_given_a_file_while_its_host_has_no_address_sends_it_afterwards() {
    let network = Network::with_hosts(1).unwrap();
    shape(&network, "eth0", "40mbit", "pfifo limit 100");
    let mut publisher = publishing(&network, "");
    network.host(0).shell("ip address flush dev eth0").unwrap();
    feed(&mut publisher, kilobytes(3500));
    std::thread::sleep(std::time::Duration::from_secs(1));
    network.host(0).shell(&format!("ip address add {}/16 dev eth0", network.host(0).address())).unwrap();
    assert_ends_well_after(2_000_000, &network, publisher);
}

#[test]
fn pub_fails_if_its_firewall_shuts_out_one_desk_of_two() {
    let network = Network::with_hosts(3).unwrap();
    refuse(&network, &format!("ip daddr {}", network.host(1).address()));
    let publisher = publishing(&network, "");
    let mut shut_out = start(network.host(1), "sub news");
    eventually("answers are refused", || (counter(&publisher, "socket_send_failures") >= 3).then_some(()));
    // So the last answer is one to the other desk.
    shut_out.pause().unwrap();
    let _desk = listening(network.host(2), "news");
    assert_gives_3(&["firewall", &format!("1 unheard ({}:", network.host(1).address())], publisher);
}

#[test]
fn pub_on_two_lans_fails_if_its_firewall_shuts_out_a_desk_on_one() {
    let network = Network::with_hosts(2).unwrap();
    let _spare = network.second_lan().unwrap();
    refuse(&network, "ip protocol udp ip daddr != 224.0.0.0/4");
    let publisher = publishing(&network, BOTH);
    let _desk = start(network.host(1), "sub news --interface eth0");
    eventually("answers are refused", || (counter(&publisher, "socket_send_failures") >= 3).then_some(()));
    assert_fails_for("firewall", publisher);
}

#[test]
fn pub_sends_all_of_a_file_on_one_lan_when_the_others_cable_is_pulled() {
    let network = Network::with_hosts(1).unwrap();
    let spare = network.second_lan().unwrap();
    ["eth0", "eth1"].iter().for_each(|card| shape(&network, card, "8mbit", "pfifo limit 100"));
    let mut publisher = publishing(&network, BOTH);
    pull_cable(&spare, "eth1");
    feed(&mut publisher, kilobytes(1500));
    assert_ends_well_after(1_500_000, &network, publisher);
}

#[test]
fn pub_keeps_to_the_slower_of_two_lans_if_only_that_has_a_desk() {
    let network = Network::with_hosts(2).unwrap();
    let _spare = network.second_lan().unwrap();
    shape(&network, "eth0", "8mbit", "pfifo limit 20");
    let mut publisher = publishing(&network, BOTH);
    let _desk = listening(network.host(1), "news --interface eth0");
    await_judged_lans(&publisher);
    feed(&mut publisher, kilobytes(1500));
    assert_ends_well_after(1_500_000, &network, publisher);
}

/// A starved machine may use up the time in which desks are awaited, and then this shows nothing.
#[test]
fn a_new_pub_keeps_to_the_slower_of_two_lans_until_desks_have_had_time_to_report() {
    let network = Network::with_hosts(1).unwrap();
    let _spare = network.second_lan().unwrap();
    shape(&network, "eth0", "8mbit", "pfifo limit 20");
    let began = std::time::Instant::now();
    let arguments = format!("pub news {} --count 200 --set close_linger=0s {BOTH}", "x".repeat(1000));
    assert_eq!(run(network.host(0), &arguments).0, 0);
    let (took, sent) = (began.elapsed(), bytes_sent(&network));
    assert!(sent > 150_000 || took.as_secs() >= 2, "{sent} bytes left in {took:?}");
}

/// The first of the bridge's two ports is stuck, and it is the one that reports departures.
fn assert_pub_does_not_wait_for_a_stuck_port(setup: &str, interface: &str) {
    let host = Namespace::new().unwrap();
    host.shell(
        "ip link add hub up type bridge mcast_snooping 0 && \
         ip link add port up master hub type veth peer name desk && ip link set desk up && \
         ip link add port2 up master hub type veth peer name desk2 && ip link set desk2 up && \
         tc qdisc add dev port root tbf rate 8bit burst 100k limit 1500000",
    )
    .unwrap();
    host.shell(&format!("{setup} && ip address add 192.0.2.1/24 dev {interface}")).unwrap();
    await_up(&host, interface);
    let arguments = format!("pub news {} --count 120 --interface {interface} --set window=2s", "x".repeat(1000));
    let (code, log) = code_and_log(start_with_log(&host, &arguments, Stdio::piped()));
    assert_eq!(code, Some(0), "{log}");
}

fn await_up(host: &Namespace, interface: &str) {
    let state = || host.shell(&format!("ip link show {interface}")).unwrap();
    eventually("the interface is up", || state().contains("state UP").then_some(()));
}

#[test]
fn pub_on_a_bridge_does_not_wait_for_a_desks_stuck_port() {
    assert_pub_does_not_wait_for_a_stuck_port("true", "hub");
}

#[test]
fn pub_on_a_virtual_interface_over_a_bridge_does_not_wait_for_a_desks_stuck_port() {
    assert_pub_does_not_wait_for_a_stuck_port("ip link add link hub name upper up type macvlan", "upper");
}

#[test]
fn pub_does_not_keep_a_desk_of_its_own_host_waiting_for_its_bridges_only_guest() {
    let host = Namespace::new().unwrap();
    let bridge = "ip link add hub up type bridge mcast_snooping 0 && ip address add 192.0.2.1/24 dev hub && \
                  ip link add port up master hub type veth peer name guest && ip link set guest up && ip link set lo up";
    host.shell(bridge).unwrap();
    await_up(&host, "hub");
    let mut publisher = start_with_log(&host, "pub news --interface hub --set window=1h", Stdio::piped());
    feed(&mut publisher, "first\n");
    let desk = listening(&host, "news --interface hub");
    await_judged_lans(&publisher);
    host.shell("tc qdisc add dev port root tbf rate 8bit burst 1600 limit 1500000").unwrap();
    feed(&mut publisher, kilobytes(40));
    eventually("the desk has them all", || (counter(&desk, "messages_delivered") >= 40).then_some(()));
}

#[test]
fn pub_sends_all_of_a_file_through_the_only_port_of_its_bridge() {
    let network = Network::with_hosts(1).unwrap();
    shape(&network, "eth0", "4mbit", "pfifo limit 150");
    let bridge = "ip address flush dev eth0 && ip link add hub up type bridge mcast_snooping 0 && \
                  ip link set eth0 master hub && ip address add 192.0.2.1/24 dev hub";
    network.host(0).shell(bridge).unwrap();
    await_up(network.host(0), "hub");
    let mut publisher = publishing(&network, "--interface hub");
    feed(&mut publisher, kilobytes(1000));
    assert_ends_well_after(1_000_000, &network, publisher);
}

/// The driver of an `ifb` device makes no transmit timestamps.
#[test]
fn pub_sends_all_of_a_file_though_its_driver_reports_no_departures() {
    let network = Network::with_hosts(1).unwrap();
    let card = "ip link del eth0 && ip link add eth0 up multicast on type ifb && ip address add 192.0.2.1/24 dev eth0";
    network.host(0).shell(card).unwrap();
    shape(&network, "eth0", "4mbit", "pfifo_head_drop limit 150");
    let mut publisher = publishing(&network, "--interface eth0");
    feed(&mut publisher, kilobytes(1000));
    assert_ends_well_after(1_000_000, &network, publisher);
}

#[test]
fn pub_on_two_lans_fails_if_the_cable_to_a_desks_only_lan_is_pulled() {
    let network = Network::with_hosts(2).unwrap();
    let _spare = network.second_lan().unwrap();
    network.host(1).shell("ip link del eth1").unwrap();
    let mut publisher = publishing(&network, BOTH);
    let _desk = listening(network.host(1), "news --interface eth0");
    await_judged_lans(&publisher);
    // The publisher soon forgets a desk that it does not hear, and this thread may be late.
    let (mut input, (pulling, pulled)) = (publisher.stdin.take().unwrap(), std::sync::mpsc::channel::<()>());
    std::thread::spawn(move || {
        while pulled.recv_timeout(std::time::Duration::from_millis(50)).is_err()
            && input.write_all(b"caution\n").is_ok()
        {}
        input.write_all(b"danger\n")
    });
    pull_cable(&network, "eth0");
    pulling.send(()).unwrap();
    assert_fails_for("cable", publisher);
}

#[test]
fn pub_fails_if_its_bridges_uplink_is_pulled_while_a_guest_keeps_the_carrier() {
    for has_desk in [true, false] {
        let network = behind_a_bridge_with_a_guest();
        let min_desks = u8::from(!has_desk);
        let _desk = has_desk.then(|| start(network.host(1), "sub news"));
        let mut publisher = publishing(&network, &format!("--interface hub --set window=2s --min-desks {min_desks}"));
        if has_desk {
            await_judged_lans(&publisher);
        }
        pull_cable(&network, "eth0");
        feed(&mut publisher, "danger\n");
        assert_gives_3(&["0 confirmed"], publisher);
    }
}

#[test]
fn pub_fails_if_the_only_port_of_its_bridge_is_stuck() {
    let host = Namespace::new().unwrap();
    let bridge = "ip link add hub up type bridge mcast_snooping 0 && ip address add 192.0.2.1/24 dev hub && \
                  ip link add port up master hub type veth peer name desk && ip link set desk up && \
                  tc qdisc add dev port root tbf rate 8bit burst 100k limit 1500000";
    host.shell(bridge).unwrap();
    await_up(&host, "hub");
    let arguments = format!("pub news {} --count 120 --interface hub --set window=2s", "x".repeat(1000));
    assert_fails_for("queue is stuck", start_with_log(&host, &arguments, Stdio::piped()));
}

/// The publisher's address is on a bridge. An idle guest has its first port, which is the one that reports departures.
fn behind_a_bridge_with_a_guest() -> Network {
    let network = Network::with_hosts(2).unwrap();
    let bridge = "ip address flush dev eth0 && ip link add hub up type bridge mcast_snooping 0 && \
                  ip link add port up master hub type veth peer name guest && ip link set guest up && \
                  ip link set eth0 master hub && ip address add dev hub";
    network.host(0).shell(&format!("{bridge} {}/16", network.host(0).address())).unwrap();
    await_up(network.host(0), "hub");
    network.host(1).shell("ip neighbour flush all nud permanent").unwrap();
    network
}

#[test]
fn pub_does_not_fail_for_a_guest_of_its_bridge_that_has_stopped() {
    let network = behind_a_bridge_with_a_guest();
    let mut publisher = publishing(&network, "--interface hub");
    let _desk = listening(network.host(1), "news");
    await_judged_lans(&publisher);
    network.host(0).shell("ip link set guest down").unwrap();
    feed(&mut publisher, "clear\n");
    let (code, log) = code_and_log(publisher);
    assert_eq!(code, Some(0), "{log}");
}

/// The exit code, and whether the desk has had every message.
fn flood_a_bridges_uplink() -> (Option<i32>, bool) {
    let network = behind_a_bridge_with_a_guest();
    shape(&network, "eth0", "2mbit", "pfifo limit 20");
    // A desk that started later could miss the first message's short window.
    let mut desk = start(network.host(1), "sub --rewind 60s news");
    crate::shell::discard_output(&mut desk);
    assert_eq!(counter(&desk, "messages_delivered"), 0);
    let mut publisher = publishing(&network, "--interface hub --set window=4s");
    eventually("the desk hears", || (counter(&desk, "messages_delivered") > 0).then_some(()));
    await_judged_lans(&publisher);
    feed(&mut publisher, kilobytes(3000));
    (code_and_log(publisher).0, counter(&desk, "messages_delivered") >= 3000)
}

#[test]
fn pub_fails_if_a_desk_misses_what_its_bridges_uplink_has_dropped() {
    let outcome = flood_a_bridges_uplink();
    assert!(matches!(outcome, (Some(3), _) | (Some(0), true)), "{outcome:?}");
}

#[test]
fn pub_sends_all_of_a_file_through_the_uplink_of_a_bridge_that_has_a_guest() {
    let bug = KnownBug::new("A publisher overruns the slow uplink of a bridge that has a guest");
    bug.breaks("the uplink was overrun", 1).in_script(|| {
        assert_eq!(flood_a_bridges_uplink(), (Some(0), true), "the uplink was overrun");
    });
}

#[test]
fn pub_fails_if_its_firewall_kept_a_new_desk_unanswered_until_its_messages_had_expired() {
    let network = Network::with_hosts(2).unwrap();
    refuse(&network, &format!("ip daddr {}", network.host(1).address()));
    let mut publisher = publishing(&network, "--set window=1s");
    let _desk = start(network.host(1), "sub news");
    let await_more = |publisher: &Process, name| {
        let before = counter(publisher, name);
        eventually(name, || (counter(publisher, name) > before + 2).then_some(()));
    };
    await_more(&publisher, "socket_send_failures");
    feed(&mut publisher, "danger\n");
    eventually("it has been sent", || (counter(&publisher, "data_sent") > 1).then_some(()));
    std::thread::sleep(std::time::Duration::from_secs(1));
    await_more(&publisher, "socket_send_failures");
    network.host(0).shell("nft flush ruleset").unwrap();
    await_judged_lans(&publisher);
    assert_gives_3(&["firewall", "0 confirmed"], publisher);
}

#[test]
fn pub_that_is_given_a_file_while_its_firewall_refuses_multicast_sends_it_afterwards() {
    let network = Network::with_hosts(1).unwrap();
    shape(&network, "eth0", "40mbit", "pfifo limit 100");
    refuse(&network, "ip daddr 224.0.0.0/4");
    let mut publisher = publishing(&network, "");
    feed(&mut publisher, kilobytes(3500));
    std::thread::sleep(std::time::Duration::from_secs(1));
    network.host(0).shell("nft flush ruleset").unwrap();
    assert_ends_well_after(2_000_000, &network, publisher);
}
