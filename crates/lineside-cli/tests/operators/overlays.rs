//! Publishers behind a device that copies packets, where the kernel's reports describe the way to one desk.

use std::process::Stdio;

use lineside_testnet::{Network, Process};

use crate::own_link::{bytes_sent, code_and_log};
use crate::shell::{counter, eventually, feed, listening, start_with_log};

/// A publisher that waits for the wrong queue gives up only after a window, which is longer than any test's patience.
const ON_BUS: &str = "--interface bus --set window=1h";

/// Three hosts, each with a VXLAN `vx0` that sends a copy to both others. `finish` makes `bus` of that.
fn overlay(finish: &str) -> Network {
    let network = Network::with_hosts(3).unwrap();
    for index in 0..3 {
        let host = network.host(index);
        host.shell("ip link set eth0 mtu 1600; ip link add vx0 type vxlan id 7 dstport 4789 dev eth0").unwrap();
        network.switches().shell(&format!("ip link set host{index} mtu 1600")).unwrap();
        for other in (0..3).filter(|&other| other != index).map(|other| network.host(other).address()) {
            host.shell(&format!("bridge fdb append 00:00:00:00:00:00 dev vx0 dst {other}")).unwrap();
        }
        host.shell(&format!("{finish}; ip link set bus up; ip address add 10.7.0.{}/24 dev bus", index + 1)).unwrap();
        let state = || host.shell("ip link show bus").unwrap();
        eventually("the interface is up", || (!state().contains("NO-CARRIER")).then_some(()));
    }
    network
}

const ITSELF: &str = "ip link set vx0 name bus";

fn publishing(network: &Network, settings: &str) -> Process {
    let mut publisher = start_with_log(network.host(0), &format!("pub news {settings}"), Stdio::piped());
    feed(&mut publisher, "first\n");
    publisher
}

fn kilobytes(count: usize) -> String {
    (0..count).map(|n| format!("{n:0999}\n")).collect()
}

/// The kernel gives the socket's own packets to host 1, which is the first remote, and clones to host 2.
fn assert_second_desk_is_served_after(network: &Network, fault: &str) {
    let mut publisher = publishing(network, ON_BUS);
    let desk = listening(network.host(2), "news --interface bus");
    network.host(0).shell(fault).unwrap();
    feed(&mut publisher, kilobytes(2000));
    eventually("the healthy desk has them all", || (counter(&desk, "messages_delivered") > 2000).then_some(()));
}

#[test]
fn a_dead_host_of_an_overlay_holds_up_no_other_desk() {
    let bridged = "ip link add bus type bridge mcast_snooping 0; ip link set vx0 up master bus";
    for finish in [ITSELF, bridged, "ip link set vx0 up; ip link add bus link vx0 type macvlan"] {
        let network = overlay(finish);
        network.switches().shell("ip link set host1 down").unwrap();
        let dead = network.host(1).address();
        // The packets then wait for ARP for the rest of the test.
        let patient = "echo 100000 > /proc/sys/net/ipv4/neigh/eth0/retrans_time_ms";
        assert_second_desk_is_served_after(&network, &format!("{patient}; ip neighbour del {dead} dev eth0"));
    }
}

#[test]
fn a_slow_class_for_one_host_of_an_overlay_holds_up_no_other_desk() {
    let network = overlay(ITSELF);
    let slow = format!(
        "tc qdisc add dev eth0 root handle 1: htb
         tc class add dev eth0 parent 1: classid 1:1 htb rate 16kbit quantum 1600
         nft 'add table ip t; add chain ip t c {{ type filter hook postrouting priority 0; }}'
         nft add rule ip t c ip daddr {} meta priority set 1:1",
        network.host(1).address()
    );
    assert_second_desk_is_served_after(&network, &slow);
}

#[test]
fn pub_on_an_overlay_sends_all_of_a_file_through_the_narrow_card_under_it() {
    let network = overlay(ITSELF);
    network.host(0).shell("tc qdisc add dev eth0 root tbf rate 8mbit burst 6000 limit 150000").unwrap();
    let mut publisher = publishing(&network, "--interface bus");
    eventually("it has been sent", || (counter(&publisher, "data_sent") > 0).then_some(()));
    feed(&mut publisher, kilobytes(1000));
    let ((code, log), sent) = (code_and_log(publisher), bytes_sent(&network));
    assert!(code == Some(0) && sent > 2_000_000, "{code:?} after {sent} bytes: {log}");
}

/// Packets at that port stay charged to the publisher's socket, across its veth and the switch.
#[test]
fn a_stuck_port_that_holds_more_than_a_stock_socket_buffer_holds_up_no_other_desk() {
    for (stuck, healthy) in [(1, 2), (2, 1)] {
        let network = Network::with_hosts(3).unwrap();
        let mut publisher = publishing(&network, "--set window=1h --set socket_buffer_bytes=212992");
        let desks = [stuck, healthy].map(|host| listening(network.host(host), "news"));
        let shaper = format!("tc qdisc add dev host{stuck} root tbf rate 16kbit burst 1600 limit 5000000");
        network.switches().shell(&shaper).unwrap();
        feed(&mut publisher, kilobytes(2000));
        eventually("the healthy desk has them all", || (counter(&desks[1], "messages_delivered") > 2000).then_some(()));
    }
}
