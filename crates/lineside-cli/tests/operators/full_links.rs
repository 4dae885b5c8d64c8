//! What an operator is told of a link that has little room.

use lineside_testnet::Network;
use serde_json::Value;

use crate::shell::{eventually, listening, parse_lines, run, start};

#[test]
fn doctor_sets_what_a_link_carries_against_its_speed() {
    let network = Network::with_hosts(2).unwrap();
    let message = "x".repeat(1000);
    let _feed = start(network.host(0), &format!("pub busy {message} --rate 1000 --count 240000"));
    let _desk = listening(network.host(1), "busy");
    let link = |host, mbit: u32| -> Value {
        let findings = parse_lines(&run(network.host(host), &format!("doctor --json --link-mbit {mbit}")).1);
        findings.into_iter().find(|it| it["check"] == "link").unwrap()
    };
    for host in [0, 1] {
        eventually("8 Mbit/s nearly fills 10", || (link(host, 10)["verdict"] == "warning").then_some(()));
    }
    let roomy = link(1, 1000);
    assert_eq!(roomy["verdict"], "ok");
    assert!(roomy["detail"].as_str().unwrap().contains("% of 1000 Mbit/s"), "{roomy}");
    assert_eq!(run(network.host(1), "doctor --link-mbit 0").0, 2);
}
