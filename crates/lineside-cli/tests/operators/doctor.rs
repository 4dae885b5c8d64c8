//! `lineside doctor`. Each test breaks one thing and sees it found. Where the cure is a command, the test runs it.

use std::net::Ipv4Addr;

use lineside_testnet::{Direction, Link, Namespace, Network, Routed};
use serde_json::Value;

use crate::shell::{LINESIDE, eventually, finish, parse_lines, reading, run, start};

struct Findings(Vec<Value>);

impl Findings {
    fn from((code, out): (i32, String)) -> Self {
        let findings = parse_lines(&out);
        assert_eq!(code, i32::from(findings.iter().any(|it| it["verdict"] == "failure")), "{out}");
        Self(findings)
    }

    /// Returns the finding's cure.
    #[track_caller]
    fn expect(&self, check: &str, verdict: &str, words: &str) -> &str {
        let says = |it: &Value| it["detail"].as_str().unwrap().contains(words);
        let found = self.0.iter().find(|it| it["check"] == check && it["verdict"] == verdict && says(it));
        let found = found.unwrap_or_else(|| panic!("no {verdict} of {check} with `{words}` in {:#?}", self.0));
        assert_eq!(found["cure"].is_string(), verdict != "ok");
        found["cure"].as_str().unwrap_or_default()
    }
}

/// For checks that need no other host.
fn examine(host: &Namespace, arguments: &str) -> Findings {
    Findings::from(run(host, &format!("doctor --json --wait 10ms {arguments}")))
}

/// Ends as soon as it has heard enough.
fn listen(host: &Namespace, arguments: &str) -> Findings {
    Findings::from(run(host, &format!("doctor --json --wait 60s {arguments}")))
}

/// What the second host finds.
fn probe(hosts: [&Namespace; 2], addresses: [Ipv4Addr; 2], arguments: &str) -> Findings {
    let ends =
        [0, 1].map(|end| start(hosts[end], &format!("doctor --json --probe {} {arguments}", addresses[1 - end])));
    let [_, second] = ends.map(finish);
    Findings::from(second)
}

fn probe_across(network: &Network) -> Findings {
    probe([network.host(0), network.host(1)], [0, 1].map(|it| network.host(it).address()), "")
}

#[test]
fn a_sound_host_passes_everything() {
    let network = Network::with_hosts(2).unwrap();
    let _publisher = start(network.host(0), "pub signal.17");
    let findings = listen(network.host(1), "--set socket_buffer_bytes=200KiB");
    for check in ["interface", "route", "rp_filter", "mtu", "groups", "bus"] {
        findings.expect(check, "ok", "");
    }
    assert!(findings.0.iter().all(|it| it["verdict"] == "ok" || it["verdict"] == "skipped"), "{:#?}", findings.0);
    let findings = probe_across(&network);
    findings.expect("probe in", "ok", "150 of 150");
    findings.expect("probe out", "ok", "150 of 150");
}

#[test]
fn an_interface_that_is_misnamed_down_unplugged_or_deaf() {
    let network = Network::with_hosts(1).unwrap();
    let host = network.host(0);
    assert!(examine(host, "--interface eth9").expect("interface", "failure", "eth9").contains("eth0"));
    for (harm, words) in [("multicast off", "multicast turned off"), ("down", "is down")] {
        host.shell(&format!("ip link set eth0 {harm}")).unwrap();
        host.shell(examine(host, "--interface eth0").expect("interface", "failure", words)).unwrap();
        eventually("it is cured", || (examine(host, "--interface eth0").0[0]["verdict"] == "ok").then_some(()));
    }
    host.shell("ip link set eth0 multicast off").unwrap();
    examine(host, "--interface eth0 --peers 127.0.0.1").expect("interface", "warning", "multicast turned off");
    host.shell("ip link set eth0 multicast on").unwrap();
    network.switches().shell("ip link set host0 down").unwrap();
    eventually("the link goes", || host.shell("ip link show eth0 | grep -E 'state (LOWERLAYER)?DOWN'").ok());
    examine(host, "").expect("interface", "failure", "no link");
    examine(&Namespace::new().unwrap(), "").expect("interface", "warning", "no network");
}

/// Gives a host a second network, and sends its default route there.
fn add_office_network(host: &Namespace) {
    let script = "ip link add office up type veth peer name far; ip link set far up
        ip address add 198.51.100.2/24 dev office; ip route replace default dev office";
    host.shell(script).unwrap();
    eventually("it is up", || host.shell("ip link show office | grep 'state UP'").ok());
}

#[test]
fn a_default_route_that_leads_the_bus_astray_or_none_at_all() {
    let network = Network::with_hosts(1).unwrap();
    let host = network.host(0);
    add_office_network(host);
    examine(host, "").expect("route", "warning", "on office only because");
    examine(host, "--interface eth0").expect("route", "ok", "");
    host.shell("ip route delete default").unwrap();
    examine(host, "").expect("interface", "failure", "no route for multicast");
}

#[test]
fn rp_filter_hides_a_routed_publisher_and_then_a_missing_route_does() {
    let routed = Routed::new().unwrap();
    let [feed, desk] = &routed.hosts;
    let _publisher = start(feed, "pub signal.17 --set ttl=2");
    listen(desk, "").expect("bus", "ok", "1 publisher");
    add_office_network(desk);
    desk.shell("echo 1 > /proc/sys/net/ipv4/conf/eth0/rp_filter").unwrap();
    let findings = Findings::from(run(desk, "doctor --json --interface eth0 --wait 500ms"));
    findings.expect("bus", "failure", "no publisher was heard");
    desk.shell(findings.expect("rp_filter", "warning", "")).unwrap();

    desk.shell("ip route delete default").unwrap();
    let cure = eventually("the publisher is heard", || {
        let findings = Findings::from(run(desk, "doctor --json --interface eth0 --wait 500ms"));
        findings.expect("rp_filter", "ok", "");
        let is_unheard =
            |it: &Value| it["verdict"] == "warning" || it["detail"].to_string().contains("no publisher was heard");
        let is_heard = !findings.0.iter().any(|it| it["check"] == "bus" && is_unheard(it));
        is_heard.then(|| findings.expect("bus", "failure", "no route back").to_owned())
    });
    desk.shell(&cure.split_once(": ").unwrap().1.replace("GATEWAY", "10.202.1.1")).unwrap();
    listen(desk, "--interface eth0").expect("bus", "ok", "all answer");
}

/// The limit belongs to the whole machine, so the test moves the demand instead.
#[test]
fn buffers_that_the_kernel_will_not_grant() {
    let host = Namespace::new().unwrap();
    let Ok(limit) = host.shell("cat /proc/sys/net/core/rmem_max") else {
        examine(&host, "").expect("buffers", "skipped", "not visible");
        return;
    };
    let limit: u64 = limit.trim().parse().unwrap();
    let findings = examine(&host, &format!("--set socket_buffer_bytes={}", 8 * limit));
    assert!(findings.expect("buffers", "warning", "").contains(&format!("net.core.rmem_max={}", 8 * limit)));
    examine(&host, "--set socket_buffer_bytes=64KiB").expect("buffers", "ok", "");
}

#[test]
fn limits_that_stop_a_desk_joining_its_groups() {
    let host = Namespace::new().unwrap();
    let with_files = |limit| {
        let out = host.shell(&format!("ulimit -n {limit}; {LINESIDE} doctor --json --wait 10ms || true")).unwrap();
        Findings(parse_lines(&out))
    };
    assert!(with_files(40).expect("groups", "failure", "of 2048").contains("ulimit"));
    with_files(1024).expect("groups", "ok", "all 2048");
    host.shell("echo 0 > /proc/sys/net/ipv4/igmp_max_memberships").unwrap();
    assert!(with_files(1024).expect("groups", "failure", "only 0").contains("igmp_max_memberships"));
}

/// The kernel's work grows with the square of their number, and it holds up the whole host meanwhile.
#[test]
fn no_more_groups_are_tried_than_the_usual_number() {
    examine(&Namespace::new().unwrap(), "--set groups=1100").expect("groups", "skipped", "2048 of 2200");
}

#[test]
fn an_mtu_too_small_here_or_on_the_path() {
    let network = Network::with_hosts(2).unwrap();
    let host = network.host(1);
    host.shell("ip link set eth0 mtu 1200").unwrap();
    host.shell(examine(host, "").expect("mtu", "failure", "1172 or less")).unwrap();
    examine(host, "").expect("mtu", "ok", "");

    network.switches().shell("ip link set host1 mtu 1200").unwrap();
    probe_across(&network).expect("probe in", "failure", "none of 1280 bytes");
}

#[test]
fn a_switch_without_a_querier() {
    let network = Network::with_hosts(1).unwrap();
    let querier = |on| {
        let brisk = "mcast_query_interval 20 mcast_startup_query_interval 20 mcast_query_response_interval 10";
        network.switches().shell(&format!("ip link set core type bridge {brisk} mcast_querier {on}")).unwrap();
    };
    querier(0);
    let findings = Findings::from(run(network.host(0), "doctor --json --querier --wait 1s"));
    findings.expect("querier", "warning", "no IGMP query");
    querier(1);
    let _publisher = start(network.host(0), "pub signal.17");
    listen(network.host(0), "--querier").expect("querier", "ok", "10.201.255.254");
}

#[test]
fn keys_that_differ() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let [ours, theirs] = ["ours", "theirs"].map(|name| {
        let file = directory.path().join(name);
        assert_eq!(run(&host, &format!("keygen {}", file.display())).0, 0);
        format!("--set key_file={}", file.display())
    });
    let publisher = start(&host, &format!("pub signal.17 --interface lo {theirs}"));
    listen(&host, &theirs).expect("bus", "ok", "with this host's key");
    listen(&host, &ours).expect("key", "failure", "a key that this host lacks");
    listen(&host, "").expect("key", "failure", "this host has no key");
    drop(publisher);
    let _publisher = start(&host, "pub signal.17 --interface lo");
    listen(&host, &ours).expect("key", "failure", "were not sealed");
    for probe in ["", "--probe 192.0.2.9"] {
        examine(&host, &format!("--set key_file=/no/such/file {probe}")).expect("key", "failure", "/no/such/file");
    }
}

#[test]
fn strangers_on_the_control_group() {
    let host = Namespace::new().unwrap();
    let place = "--interface lo --set first_group=239.1.1.0 --set port=4000";
    let other_bus = start(&host, &format!("pub signal.17 --bus yard {place}"));
    listen(&host, place).expect("bus", "warning", "of something else");
    drop(other_bus);

    let socket = host.run(|| std::net::UdpSocket::bind("127.0.0.1:0")).unwrap();
    let mut doctor = start(&host, &format!("doctor --json --wait 60s {place}"));
    while doctor.try_wait().unwrap().is_none() {
        for datagram in [&b"L\xff\x10 from the future"[..], &[0; 2000]] {
            socket.send_to(datagram, "239.1.1.0:4000").unwrap();
        }
        std::thread::sleep(std::time::Duration::from_millis(20));
    }
    let findings = Findings::from(finish(doctor));
    findings.expect("version", "failure", "another version");
    findings.expect("mtu", "failure", "longer than this host's max_datagram");
}

#[test]
fn a_firewall_that_stops_multicast_one_way_or_stops_replies() {
    let network = Network::with_hosts(2).unwrap();
    let block = |expression| network.drop_matching(Link::Host(1), Direction::Down, expression).unwrap();
    block("ip daddr 224.0.0.0/4");
    let findings = probe_across(&network);
    findings.expect("probe in", "failure", "no multicast from");
    findings.expect("probe out", "ok", "");

    block("udp dport 32768-65535");
    probe_across(&network).expect("probe in", "failure", "unicast");
    let _publisher = start(network.host(0), "pub signal.17");
    let findings = eventually("the publisher is heard", || {
        let findings = Findings::from(run(network.host(1), "doctor --json --wait 500ms"));
        findings.0.iter().any(|it| it["verdict"] == "failure").then_some(findings)
    });
    findings.expect("bus", "failure", "does not answer");
}

#[test]
fn a_firewall_that_keeps_desks_from_the_publishers_ports() {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(0), Direction::Down, "udp dport 13456-13471").unwrap();
    probe_across(&network).expect("probe in", "warning", "`unicast_ports`");
    let publisher = start(network.host(0), "pub signal.17");
    eventually("it is up", || reading(&publisher));
    assert!(probe_across(&network).expect("probe in", "failure", "`unicast_ports`").contains("13456-13471"));
}

#[test]
fn firewalls_that_let_through_only_what_the_bus_needs() {
    let network = Network::with_hosts(2).unwrap();
    for (host, port) in [(0, "dport"), (1, "sport")] {
        let others = format!("ip daddr != 224.0.0.0/4 udp dport != 27092 udp {port} != 13456-13471");
        network.drop_matching(Link::Host(host), Direction::Down, &others).unwrap();
    }
    let findings = probe_across(&network);
    findings.expect("probe in", "ok", "150 of 150");
    findings.expect("probe out", "warning", "`unicast_ports`");
}

#[test]
fn a_lossy_path_and_an_absent_partner() {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "udp length > 1000 numgen inc mod 5 0").unwrap();
    probe_across(&network).expect("probe in", "warning", "140 of 150");
    examine(network.host(0), &format!("--probe {}", network.host(1).address())).expect("probe", "failure", "take part");
}

#[test]
fn a_ttl_too_low_for_the_router() {
    let routed = Routed::new().unwrap();
    let across = |arguments| probe(routed.hosts.each_ref(), Routed::ADDRESSES, arguments);
    assert!(across("").expect("probe in", "failure", "no multicast").contains("`ttl` (now 1)"));
    across("--set ttl=2").expect("probe in", "ok", "150 of 150");
}

/// The default route is on the bus's interface, but the best route to some senders is not.
#[test]
fn rp_filter_is_judged_by_the_route_back_to_each_sender() {
    let network = Network::with_hosts(1).unwrap();
    let host = network.host(0);
    add_office_network(host);
    host.shell("ip route replace default dev eth0; echo 1 > /proc/sys/net/ipv4/conf/eth0/rp_filter").unwrap();
    examine(host, "--interface eth0").expect("rp_filter", "ok", "senders pass it");
    let named = "--interface eth0 --set first_group=232.7.0.0 --set sources=198.51.100.7";
    examine(host, named).expect("rp_filter", "failure", "from 198.51.100.7");
    host.shell("ip route add 10.60.0.0/16 via 198.51.100.1").unwrap();
    examine(host, "--interface eth0").expect("rp_filter", "warning", "from 10.60.0.0/16");
    host.shell("ip route prepend 10.201.0.0/16 dev office").unwrap();
    host.shell(examine(host, "--interface eth0").expect("rp_filter", "failure", "from 10.201.0.0/16")).unwrap();
    examine(host, "--interface eth0").expect("rp_filter", "ok", "off");
}

#[test]
fn an_address_that_other_hosts_cannot_use_is_warned_of() {
    let network = Network::with_hosts(1).unwrap();
    let host = network.host(0);
    host.shell("ip address flush dev eth0; ip address add 169.254.7.7/16 dev eth0; ip address add 10.9.0.1/32 dev lo")
        .unwrap();
    examine(host, "").expect("interface", "warning", "link-local");
    examine(host, "--interface 10.9.0.1").expect("interface", "warning", "stays on this host");
    host.shell("ip address add 10.201.0.1/16 dev eth0 label eth0:1").unwrap();
    let findings = examine(host, "");
    findings.expect("interface", "ok", "eth0 (10.201.0.1)");
    findings.expect("route", "ok", "");
}

#[test]
fn the_default_route_is_not_blamed_for_a_choice_that_a_peer_made() {
    let network = Network::with_hosts(1).unwrap();
    let host = network.host(0);
    add_office_network(host);
    examine(host, "--peers 10.201.0.9").expect("route", "ok", "puts the bus on eth0");
    host.shell("ip route add 225.0.0.0/8 dev office").unwrap();
    examine(host, "").expect("route", "warning", "on office only because");
}

#[test]
fn groups_that_switches_flood_are_warned_of() {
    let host = Namespace::new().unwrap();
    examine(&host, "--set first_group=239.0.0.0").expect("groups", "warning", "239.0.0.0 to 239.0.0.255");
    examine(&host, "--set first_group=239.127.250.0").expect("groups", "warning", "239.128.0.0 to 239.128.0.255");
}

#[test]
fn the_neighbour_tables_room_is_reported() {
    examine(&Namespace::new().unwrap(), "").expect("arp", "ok", "has 0 hosts, and room for");
}

#[test]
fn a_firewall_that_drops_the_groups_is_named_and_none_is_blamed_for_an_empty_bus() {
    let network = Network::with_hosts(2).unwrap();
    let chain = "add table ip t; add chain ip t c { type filter hook input priority 0; }";
    network.host(1).shell(&format!("nft '{chain}; add rule ip t c ip daddr 239.0.0.0/8 drop'")).unwrap();
    let alone = Findings::from(run(network.host(0), "doctor --json"));
    alone.expect("bus", "failure", "no publisher was heard");
    assert_eq!(alone.0.iter().filter(|it| it["verdict"] == "failure").count(), 1, "{:#?}", alone.0);
    let _publisher = start(network.host(0), "pub news");
    eventually("the sound host passes", || (run(network.host(0), "doctor").0 == 0).then_some(()));
    let (code, out) = run(network.host(1), "doctor --wait 30s");
    assert!(code == 1 && out.contains("beacons") && out.contains("firewall"), "{code}: {out}");
}

#[test]
fn doctor_fails_behind_a_firewall_that_drops_all_udp_or_all_multicast() {
    for (hook, traffic) in
        [("input", "meta l4proto udp"), ("input", "ip daddr 224.0.0.0/4"), ("output", "meta l4proto udp")]
    {
        let network = Network::with_hosts(1).unwrap();
        let chain = format!("add table ip t; add chain ip t c {{ type filter hook {hook} priority 0; }}");
        network.host(0).shell(&format!("nft '{chain}; add rule ip t c {traffic} drop'")).unwrap();
        examine(network.host(0), "").expect("firewall", "failure", "its own datagram");
    }
}

#[test]
fn doctor_warns_of_a_path_that_loses_half_its_datagrams() {
    let network = Network::with_hosts(2).unwrap();
    network.set_loss(Link::Host(1), Direction::Down, 0.5).unwrap();
    let _publisher = start(network.host(0), "pub news");
    eventually("it warns", || listen(network.host(1), "").0.iter().any(|it| it["check"] == "loss").then_some(()));
}

#[test]
fn doctor_fails_behind_another_machines_firewall_that_drops_all_udp() {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "meta l4proto udp").unwrap();
    let _publisher = start(network.host(0), "pub news");
    listen(network.host(0), "").expect("bus", "ok", "1 publisher");
    assert!(examine(network.host(1), "").expect("bus", "failure", "no publisher was heard").contains("firewall"));
}

#[test]
fn a_folder_that_cannot_be_made_is_found_and_none_is_made() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let (file, good) = (directory.path().join("file"), directory.path().join("new/audit"));
    std::fs::write(&file, "").unwrap();
    let with = |setting: &str, path: &std::path::Path| {
        examine(&host, &format!("--interface lo --set {setting}={}", path.display()))
    };
    with("audit_dir", &file).expect("audit", "failure", "Not a directory");
    with("audit_dir", &file.join("audit")).expect("audit", "failure", "Not a directory");
    with("history_dir", &file).expect("history", "warning", "Not a directory");
    with("audit_dir", &good).expect("audit", "ok", "can be written");
    assert!(!directory.path().join("new").exists());
}

#[test]
fn a_desks_own_audit_log_is_judged_and_no_other_desks() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    std::fs::write(directory.path().join("d1.a.subscriber"), "").unwrap();
    let options = format!("--interface lo --bus a --set audit_dir={}", directory.path().display());
    examine(&host, &format!("{options} --set desk_name=d1")).expect("audit", "failure", "d1.a.subscriber");
    examine(&host, &format!("{options} --set desk_name=d")).expect("audit", "ok", "can be written");
}
