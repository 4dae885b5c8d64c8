//! `pub` ends well only if its desks confirm its messages, wherever the fault lies that kept them from a desk.

use std::process::Stdio;

use lineside_testnet::{Namespace, Network, Process};

use crate::own_link::code_and_log;
use crate::shell::{counter, eventually, feed, finish, listening, parse_lines, reading, run, start, start_with_log};

/// Long enough for a starved desk to answer.
const PUB: &str = "pub news --set close_linger=5s";

fn drop_on_input(host: &Namespace, rule: &str) {
    let chain = "add table ip t; add chain ip t c { type filter hook input priority 0; }";
    host.shell(&format!("nft '{chain}; add rule ip t c {rule} drop'")).unwrap();
}

/// A publisher on host 0 that has sent its first message.
fn publishing(network: &Network, more: &str) -> Process {
    let mut publisher = start_with_log(network.host(0), &format!("{PUB} {more}"), Stdio::piped());
    feed(&mut publisher, "first\n");
    publisher
}

#[track_caller]
fn assert_receipt(mut publisher: Process, expected: i32, words: &str) {
    feed(&mut publisher, "danger\n");
    let (code, log) = code_and_log(publisher);
    assert!(code == Some(expected) && log.contains(words), "{code:?}: {log}");
}

#[test]
fn pub_gives_3_and_names_a_desk_whose_own_cable_is_pulled() {
    let network = Network::with_hosts(3).unwrap();
    let publisher = publishing(&network, "");
    let _desks = [listening(network.host(1), "news"), listening(network.host(2), "news --set desk_name=d7")];
    eventually("both have reported", || (counter(&publisher, "subscribers") == 2).then_some(()));
    network.switches().shell("ip link set host2 down").unwrap();
    assert_receipt(publisher, 3, &format!("1 confirmed, 0 lost, 1 unheard (d7 at {}:", network.host(2).address()));
}

#[test]
fn pub_gives_3_if_a_desks_own_firewall_drops_its_answers() {
    let network = Network::with_hosts(2).unwrap();
    drop_on_input(network.host(1), &format!("ip daddr {}", network.host(1).address()));
    let (publisher, desk) = (publishing(&network, ""), start(network.host(1), "sub news"));
    eventually("the desk keeps asking", || (counter(&desk, "packets_sent") > 5).then_some(()));
    assert_receipt(publisher, 3, "0 confirmed, 0 lost, 1 unheard");
}

#[test]
fn min_desks_finds_a_desk_whose_requests_never_arrive() {
    let network = Network::with_hosts(3).unwrap();
    drop_on_input(network.host(0), &format!("ip saddr {}", network.host(2).address()));
    let publisher = publishing(&network, "--min-desks 2");
    let _desks = [listening(network.host(1), "news"), start(network.host(2), "sub news")];
    assert_receipt(publisher, 3, "fewer than --min-desks 2 confirmed every message: 1 confirmed, 0 lost, 0 unheard");
}

#[test]
fn pub_gives_3_if_it_hears_another_key_and_no_desk_confirms() {
    let (network, folder) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let key = folder.path().join("key").display().to_string();
    assert_eq!(run(network.host(1), &format!("keygen {key}")).0, 0);
    let _neighbour = start(network.host(1), &format!("pub signal x --rate 5 --count 1000 --set key_file={key}"));
    let publisher = publishing(&network, "");
    eventually("it hears the other key", || (counter(&publisher, "dropped_key_missing") > 0).then_some(()));
    assert_receipt(publisher, 3, "0 confirmed, 0 lost, 1 unheard; there is traffic under ANOTHER KEY");
}

#[test]
fn a_desk_that_leaves_at_the_last_message_confirms_it() {
    let network = Network::with_hosts(2).unwrap();
    let desk = start(network.host(1), "sub news --raw --count 1 --timeout 60s");
    eventually("the desk has started", || reading(&desk));
    let (code, out) = run(network.host(0), &format!("{PUB} danger --min-desks 1 --json"));
    let desks = serde_json::json!({ "confirmed": 1, "lost": 0, "unheard": 0 });
    assert_eq!((code, &parse_lines(&out)[0]["desks"]), (0, &desks));
    assert_eq!(finish(desk), (0, "danger\n".to_owned()));
}

#[test]
fn a_watcher_and_a_desk_without_multicast_confirm() {
    let network = Network::with_hosts(3).unwrap();
    drop_on_input(network.host(2), "ip daddr 224.0.0.0/4");
    let config = lineside::Config { close_linger: Some(std::time::Duration::from_secs(5)), ..Default::default() };
    let publisher = network.host(0).run(|| lineside::Publisher::open(&config, "box")).unwrap();
    publisher.put(publisher.declare_state("signal").unwrap(), "17", b"clear").unwrap();
    publisher.mark_complete();
    let _watcher = start(network.host(1), "watch signal");
    let _desk = listening(network.host(2), &format!("signal --set peers={}", network.host(0).address()));
    eventually("both have reported", || (publisher.counters().subscribers == 2).then_some(()));
    assert_eq!(publisher.close().unwrap().to_string(), "2 confirmed, 0 lost, 0 unheard");
}
