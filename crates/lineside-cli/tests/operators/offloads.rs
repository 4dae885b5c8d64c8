//! Networks that carry the packets of UDP segmentation offload uncut, as veths and virtual machines do.

use std::io::{BufRead, BufReader, Write};
use std::process::Stdio;

use lineside_testnet::{Direction, Link, Network, Process};

use crate::shell::{counter, eventually, feed, finish, listening, run, start, start_with_log};

fn network() -> Network {
    let network = Network::with_hosts(3).unwrap();
    network.turn_offloads_on().unwrap();
    network
}

/// On the way to host 2. With the MTU, that is what Linux's multicast routing does, which many kernels are built without.
fn drop_multicast_over(bytes: usize, lan: &Network) {
    let chain = "add table bridge router; add chain bridge router c { type filter hook forward priority 0; }";
    let rule = format!("oifname host2 ip daddr 224.0.0.0/4 meta length > {bytes} counter drop");
    lan.switches().shell(&format!("nft '{chain}; add rule bridge router c {rule}'")).unwrap();
}

fn dropped(lan: &Network) -> u64 {
    let rules = lan.switches().shell("nft list table bridge router").unwrap();
    rules.split("packets ").nth(1).unwrap().split(' ').next().unwrap().parse().unwrap()
}

/// A publisher that is given a burst of 300 kB every 20 ms, for as long as it lives.
fn bursting(network: &Network, settings: &str) -> Process {
    let mut publisher = start_with_log(network.host(0), &format!("pub news {settings}"), Stdio::piped());
    let (mut input, burst) = (publisher.stdin.take().unwrap(), ("x".repeat(999) + "\n").repeat(300));
    std::thread::spawn(move || {
        while input.write_all(burst.as_bytes()).is_ok() {
            std::thread::sleep(std::time::Duration::from_millis(20));
        }
    });
    publisher
}

/// The desk behind the router starts once trains are seen to reach the other.
fn assert_trains_are_given_up(network: &Network, settings: &str) {
    let mut publisher = bursting(network, &format!("--set window=5s {settings}"));
    let _near = listening(network.host(1), &format!("news {settings}"));
    let far = listening(network.host(2), &format!("news {settings}"));
    let (said, warnings) = std::sync::mpsc::channel();
    let log = BufReader::new(publisher.stderr.take().unwrap()).lines().map_while(Result::ok);
    std::thread::spawn(move || log.filter(|it| it.contains("segmentation offload")).try_for_each(|it| said.send(it)));
    let warning = lineside_testnet::arrivals(&warnings).next().expect("trains were never given up");
    assert!(warning.contains(&network.host(2).address().to_string()), "{warning}");

    let (dropped_before, sent) = (dropped(network), counter(&publisher, "data_sent"));
    let delivered = counter(&far, "messages_delivered");
    eventually("twenty more bursts have gone and come", || {
        (counter(&publisher, "data_sent") > sent + 5000 && counter(&far, "messages_delivered") > delivered + 6000)
            .then_some(())
    });
    // A trial of filler is repeated every ten seconds.
    assert!(dropped(network) < dropped_before + 20, "{} after {dropped_before}", dropped(network));
}

#[test]
fn trains_are_given_up_if_a_router_drops_them_or_only_the_long_ones() {
    for bytes in [1500, 9000] {
        let network = network();
        drop_multicast_over(bytes, &network);
        assert_trains_are_given_up(&network, "");
    }
}

#[test]
fn trains_are_given_up_under_a_key_and_on_two_lans() {
    let (network, folder) = (network(), tempfile::tempdir().unwrap());
    let (spare, key) = (network.second_lan().unwrap(), folder.path().join("key").display().to_string());
    spare.turn_offloads_on().unwrap();
    [&network, &spare].into_iter().for_each(|lan| drop_multicast_over(1500, lan));
    assert_eq!(run(network.host(0), &format!("keygen {key}")).0, 0);
    assert_trains_are_given_up(&network, &format!("--interface eth0,eth1 --set key_file={key}"));
}

#[test]
fn a_file_arrives_whole_and_in_order_though_whole_trains_are_lost() {
    let network = network();
    network.set_loss(Link::Host(1), Direction::Down, 0.05).unwrap();
    let mut publisher = start(network.host(0), "pub news");
    let desk = start(network.host(1), "sub news --raw --rewind 60s --count 5000 --timeout 60s");
    let file = String::from_iter((0..5000).map(|n| format!("{n:0999}\n")));
    feed(&mut publisher, &file);
    assert!(finish(desk) == (0, file));
}
