//! A name in `peers` that has no address.

use lineside_testnet::{Direction, Link, Network};

use crate::shell::{eventually, finish, parse_lines, run, start};

/// The codes of `sub`, `watch`, `record`, `replay`, `get` and `ls`, at a desk that finds the name of only one of two hosts.
fn codes(has_multicast: bool) -> Vec<i32> {
    let (network, directory) = (Network::with_hosts(3).unwrap(), tempfile::tempdir().unwrap());
    if !has_multicast {
        for host in 0..3 {
            network.drop_matching(Link::Host(host), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
        }
    }
    let _boxes = [0, 1].map(|it| start(network.host(it), &format!("put signal.{it} S1=clear --name box-{it}")));
    let (desk, tape) = (network.host(2), directory.path().join("tape").display().to_string());
    // The empty label fails the look-up at once.
    let with_peers = |command: &str| format!("{command} --peers {},north..invalid", network.host(0).address());
    let readers = ["sub", "watch", &format!("record {tape}")].map(|command| {
        let mut reader = start(desk, &with_peers(&format!("{command} signal.> --timeout 2min")));
        let has_met_all = || {
            let readings = parse_lines(&run(desk, &format!("stat --json {}", reader.id())).1);
            let publishers = 1 + u64::from(has_multicast);
            !readings.is_empty() && readings.iter().all(|it| it["counters"]["publishers"] == publishers)
        };
        eventually("it has met all that it can", || has_met_all().then_some(()));
        reader.terminate().unwrap();
        finish(reader).0
    });
    let others = [&format!("replay {tape} --speed max"), "get signal.> --timeout 10s", "ls --wait 4s"];
    [readers, others.map(|command| run(desk, &with_peers(command)).0)].concat()
}

#[test]
fn without_multicast_no_command_gives_0() {
    assert_eq!(codes(false), [3, 3, 3, 3, 1, 1]);
}

#[test]
fn multicast_from_an_unlisted_host_does_not_make_up_for_the_name() {
    assert_eq!(codes(true), [3, 3, 3, 3, 1, 1]);
}
