//! What an operator is told of a link that has little room.

use lineside_testnet::{Direction, Link, Network, Rate};
use serde_json::Value;

use crate::shell::{eventually, listening, parse_lines, reading, run, start};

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

#[test]
fn top_names_the_desks_that_the_cheapest_price_is_for() {
    let network = Network::with_hosts(4).unwrap();
    let message = "x".repeat(300);
    let _feed = start(network.host(0), &format!("pub busy {message} --rate 1000 --count 240000"));
    let desks = [1, 2, 3].map(|host| listening(network.host(host), "busy"));
    let addresses = desks.each_ref().map(|desk| reading(desk).unwrap()["address"].as_str().unwrap().to_owned());
    let price = || {
        let screen = run(network.host(0), "top --count 1").1;
        screen.lines().find(|line| line.starts_with("Cheapest price at 1 of 1")).map(str::to_owned)
    };
    assert_eq!(price(), None);

    // Just too narrow for the feed.
    for host in [1, 2] {
        let line = Rate { bits_per_s: 2_400_000, buffer_bytes: 16 << 10 };
        network.set_rate(Link::Host(host), Direction::Down, Some(line)).unwrap();
    }
    let names_both = |line: &String| addresses[..2].iter().all(|address| line.contains(address));
    let line = eventually("both narrow ports are named", || price().filter(names_both));
    assert!(!line.contains(&addresses[2]), "{line}");
}
