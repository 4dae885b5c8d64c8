//! Finding a dead spare, on a bus that works perfectly without it.

use lineside_testnet::{Direction, Link, Network};
use serde_json::Value;

use crate::shell::{counter, eventually, follow, listening, parse_lines, run, start};

const BOTH: &str = "--interface eth0,eth1";

fn has(findings: &[Value], verdict: &str, words: &str) -> bool {
    let says = |it: &Value| it["detail"].as_str().unwrap().contains(words);
    findings.iter().any(|it| it["check"] == "lans" && it["verdict"] == verdict && says(it))
}

#[test]
fn a_desks_dead_spare_shows_in_sub_stat_and_doctor_there_and_in_top_elsewhere() {
    let network = Network::with_hosts(3).unwrap();
    let (spare, [feed, there, elsewhere]) = (network.second_lan().unwrap(), [0, 1, 2].map(|it| network.host(it)));
    let _publisher = start(feed, &format!("pub signal x --name box --rate 20 --count 2000 {BOTH}"));
    let mut desk = start(there, &format!("sub signal --json --timeout 100s {BOTH}"));
    let mut paths = follow(&mut desk).filter(|it| it["interface"] == "eth1" && it["cause"] != "lag");
    let doctor = || run(there, &format!("doctor --json {BOTH}"));
    eventually("the doctor is content", || {
        let (code, out) = doctor();
        (code == 0 && has(&parse_lines(&out), "ok", "eth1 0.0% lost")).then_some(())
    });

    spare.cut(Link::Host(1)).unwrap();
    let down = paths.find(|it| it["event"] == "path_down").unwrap();
    assert_eq!((&down["publisher"], &down["cause"]), (&"box".into(), &"inbound".into()));
    eventually("it is counted", || (counter(&desk, "lan_b_paths_down") == 1).then_some(()));
    assert!(counter(&desk, "lan_b_lost") > 0);
    eventually("stat says so", || run(there, &format!("stat {}", desk.id())).1.contains("NO SPARE").then_some(()));
    let (code, out) = doctor();
    assert!(code == 1 && has(&parse_lines(&out), "failure", "eth1 loses what is sent by box"), "{out}");
    assert!(run(there, &format!("top --count 1 {BOTH}")).1.contains("eth1 100.0% lost"));
    eventually("top names its host", || {
        let survey = &parse_lines(&run(elsewhere, &format!("top --json --count 1 {BOTH}")).1)[0];
        assert_eq!(survey["lans"][1]["interface"], "eth1");
        has(survey["findings"].as_array()?, "failure", "eth1 dead, lossy or late from 10.201.0.2").then_some(())
    });

    spare.heal(Link::Host(1)).unwrap();
    assert_eq!(paths.next().unwrap()["event"], "path_up");
}

#[test]
fn doctor_fails_an_interface_that_is_absent_and_warns_of_a_publisher_on_one_lan() {
    let network = Network::with_hosts(2).unwrap();
    let _publisher = start(network.host(0), "pub signal x --name box --rate 20 --count 2000");
    eventually("both are found", || {
        let (code, out) = run(network.host(1), &format!("doctor --json {BOTH}"));
        assert!(code == 1 && out.contains("no interface `eth1`"), "{out}");
        has(&parse_lines(&out), "warning", "only one LAN is used by box").then_some(())
    });
}

#[test]
fn a_recording_keeps_the_notices_of_a_path() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let (spare, file) = (network.second_lan().unwrap(), directory.path().join("day.jsonl"));
    let _publisher = start(network.host(0), &format!("pub signal x --name box --rate 20 --count 2000 {BOTH}"));
    let mut recorder = start(network.host(1), &format!("record {} signal {BOTH}", file.display()));
    let await_line = |event| eventually(event, || std::fs::read_to_string(&file).ok().filter(|it| it.contains(event)));
    for (loss, event) in [(1.0, "path_down"), (0.0, "path_up")] {
        spare.set_loss_everywhere(loss).unwrap();
        await_line(event);
    }
    recorder.terminate().unwrap();
    assert!(recorder.wait().unwrap().success());
    let (code, out) = run(network.host(1), &format!("replay {} --json", file.display()));
    assert!(code == 0 && out.contains(r#""interface":"eth1","cause":"inbound""#) && out.contains("path_up"), "{out}");
}

#[test]
fn a_watcher_is_told_of_a_path_that_fails_and_returns() {
    let network = Network::with_hosts(2).unwrap();
    let spare = network.second_lan().unwrap();
    let _publisher = start(network.host(0), &format!("put signal N17=danger --name box {BOTH}"));
    let mut watcher = start(network.host(1), &format!("watch signal --json --timeout 100s {BOTH}"));
    let mut lines = follow(&mut watcher).filter(|it| it["interface"] == "eth1");
    for (loss, event) in [(1.0, "lan_down"), (0.0, "lan_up")] {
        spare.set_loss_everywhere(loss).unwrap();
        assert_eq!(lines.find(|it| it["event"] == event).unwrap()["publisher"], "box");
    }
}

#[test]
fn doctor_fails_a_spare_lan_that_brings_a_desk_heartbeats_and_no_messages() {
    let network = Network::with_hosts(2).unwrap();
    let (spare, options) = (network.second_lan().unwrap(), format!("{BOTH} --set first_group=239.192.136.0"));
    spare.drop_matching(Link::Host(1), Direction::Down, "ip daddr 239.192.136.1-239.192.143.255").unwrap();
    let _publisher = start(network.host(0), &format!("pub signal x --rate 200 --count 100000 {options}"));
    let _desk = listening(network.host(1), &format!("signal {options}"));
    eventually("it is found", || {
        has(&parse_lines(&run(network.host(1), &format!("doctor --json {options}")).1), "failure", "has no spare")
            .then_some(())
    });
}

#[test]
fn a_desk_on_the_second_lan_whose_multicast_has_failed_finds_a_publisher_on_a_new_host() {
    let network = Network::with_hosts(3).unwrap();
    let (_spare, [old, new, there]) = (network.second_lan().unwrap(), [0, 1, 2].map(|it| network.host(it)));
    there.shell("ip link del eth0").unwrap();
    let _old = start(old, &format!("pub signal x --name old --rate 20 --count 4000 {BOTH}"));
    let desk = listening(there, "signal --interface eth1");
    let chain = "add table ip t; add chain ip t c { type filter hook input priority 0; }";
    there.shell(&format!("nft '{chain}; add rule ip t c ip daddr 224.0.0.0/4 drop'")).unwrap();
    eventually("it has copies", || (counter(&desk, "unicast_feeds") == 1).then_some(()));
    let _new = start(new, &format!("pub signal x --name new --rate 20 --count 4000 {BOTH}"));
    eventually("it has the new host's too", || (counter(&desk, "unicast_feeds") == 2).then_some(()));
}
