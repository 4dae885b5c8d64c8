//! What `doctor`, `top` and the metrics say of a network that the bus has to work around.

use lineside_testnet::{Direction, Link, Network, Process, Routed};

use crate::shell::{counter, eventually, listening, run, start};

/// A publisher, a desk, and the operator's host.
fn bus(network: &Network, desk_arguments: &str) -> [Process; 2] {
    let publisher =
        start(network.host(0), &format!("pub news {} --name box --rate 200 --count 60000", "x".repeat(3000)));
    [publisher, listening(network.host(1), &format!("news {desk_arguments}"))]
}

#[track_caller]
fn is_noticed(network: &Network, desk: &Process, metric: &str, words: [&str; 2]) {
    eventually(metric, || (counter(desk, metric) > 0).then_some(()));
    for command in ["doctor", "top --count 1"] {
        eventually(command, || {
            let (_, said) = run(network.host(2), command);
            words.iter().all(|word| said.contains(word)).then_some(())
        });
    }
}

#[test]
fn a_desk_with_another_setting_of_groups() {
    let network = Network::with_hosts(3).unwrap();
    let [_publisher, desk] = bus(&network, "--set groups=64");
    is_noticed(&network, &desk, "other_groups", ["differs from the publishers' at 10.201.0.2", "one value"]);
    let (code, said) = run(network.host(2), "doctor --set groups=64");
    assert!(code == 1 && said.contains("`groups` is 64 here, but box has 1024"), "{said}");
}

#[test]
fn a_switch_with_room_for_only_the_control_group() {
    let network = Network::with_hosts(3).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "ip daddr 239.192.136.1-239.192.143.255").unwrap();
    let [_publisher, desk] = bus(&network, "");
    is_noticed(&network, &desk, "silent_lanes", ["heartbeats reach 10.201.0.2", "lower `groups`"]);
    is_noticed(&network, &desk, "times_forgotten", ["forgotten groups of 10.201.0.2", "IGMP querier"]);
}

#[test]
fn a_desk_whose_multicast_has_failed() {
    let network = Network::with_hosts(3).unwrap();
    let [_publisher, desk] = bus(&network, "");
    network.drop_matching(Link::Host(1), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    is_noticed(&network, &desk, "without_multicast", ["no multicast reaches 10.201.0.2", "--probe"]);
}

#[test]
fn a_path_with_a_small_mtu() {
    let network = Network::with_hosts(3).unwrap();
    network.drop_matching(Link::Host(0), Direction::Up, "ip length > 1260").unwrap();
    let publisher =
        start(network.host(0), &format!("pub news {} --name box --rate 200 --count 60000", "x".repeat(1400)));
    eventually("doctor finds it alone", || {
        run(network.host(2), "doctor").1.contains("1280 bytes from box do not reach this host").then_some(())
    });
    drop(publisher);
}

#[test]
fn a_path_that_not_even_halves_of_packets_fit() {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "ip length > 576").unwrap();
    let _publisher = start(network.host(0), "pub news --name box");
    eventually("doctor fails", || {
        let (code, said) = run(network.host(1), "doctor");
        (code == 1 && said.contains("only short packets from box reach this host")).then_some(())
    });
}

#[test]
fn doctor_on_another_host_names_a_desk_that_only_short_packets_reach() {
    let network = Network::with_hosts(3).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "ip length > 576").unwrap();
    let _publisher =
        start(network.host(0), &format!("pub news {} --name box --rate 10 --count 6000", "x".repeat(1400)));
    let _desk = start(network.host(1), "sub news");
    eventually("doctor fails", || {
        let (code, said) = run(network.host(2), "doctor");
        (code == 1 && said.contains("only short packets reach 10.201.0.2")).then_some(())
    });
}

#[test]
fn a_publisher_with_a_smaller_max_datagram() {
    let network = Network::with_hosts(2).unwrap();
    let _publisher = start(network.host(0), "pub news --name box --set max_datagram=600");
    eventually("doctor says so", || {
        run(network.host(1), "doctor").1.contains("`max_datagram` is 1252 here, but box has 600").then_some(())
    });
    assert!(!run(network.host(1), "doctor --set max_datagram=600").1.contains("here, but"));
}

#[test]
fn a_desk_with_a_smaller_max_datagram_is_told_so_and_the_network_is_not_blamed() {
    let (host, log) = (lineside_testnet::Namespace::new().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let jumbo = "--interface lo --set max_datagram=8972";
    let _publisher = start(&host, &format!("pub news {} --name box --rate 50 --count 6000 {jumbo}", "x".repeat(8000)));
    let mut desk = crate::shell::start_with_log(&host, "sub news --interface lo", log.reopen().unwrap());
    crate::shell::discard_output(&mut desk);
    eventually("the desk logs it", || {
        std::fs::read_to_string(log.path()).unwrap().contains("longer than this process's `max_datagram`").then_some(())
    });
    eventually("it fetches the messages", || (counter(&desk, "messages_delivered") > 50).then_some(()));
    for (arguments, words) in
        [("--interface lo", "is 1252 here, but box has 8972"), (jumbo, "may be below the publishers'")]
    {
        let said =
            eventually(words, || Some(run(&host, &format!("doctor {arguments}")).1).filter(|it| it.contains(words)));
        assert!(
            ["only short packets", "switch has", "router's table"].iter().all(|blame| !said.contains(blame)),
            "{said}"
        );
    }
    assert_eq!(counter(&desk, "messages_lost"), 0);
}

#[test]
fn a_tunnel_too_narrow_for_a_raised_max_datagram_loses_nothing_and_is_seen_from_both_ends() {
    let (network, raised) = (Network::with_hosts(3).unwrap(), "--set max_datagram=1472");
    network.drop_matching(Link::Host(1), Direction::Down, "ip length > 1280").unwrap();
    let message = "x".repeat(1300);
    let _publisher =
        start(network.host(0), &format!("pub news {message} --name box --rate 200 --count 60000 {raised}"));
    let desk = listening(network.host(1), &format!("news {raised}"));
    for (host, words) in
        [(1, "1500 bytes from box do not reach this host"), (2, "many packets do not reach 10.201.0.2")]
    {
        eventually(words, || run(network.host(host), &format!("doctor {raised}")).1.contains(words).then_some(()));
    }
    eventually("it fetches the messages", || (counter(&desk, "messages_delivered") > 1000).then_some(()));
    assert_eq!(counter(&desk, "messages_lost"), 0);
}

#[test]
fn one_publisher_of_two_that_does_not_arrive() {
    let network = Network::with_hosts(4).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "ip saddr 10.201.0.4").unwrap();
    let ([_publisher, desk], _unheard) = (bus(&network, ""), start(network.host(3), "pub other"));
    is_noticed(&network, &desk, "unheard_hosts", ["multicast does not reach 10.201.0.2", "raise `ttl`"]);
    let (code, said) = eventually("doctor names it", || Some(run(network.host(1), "doctor")).filter(|it| it.0 == 1));
    assert!(code == 1 && said.contains("multicast from 10.201.0.4 reaches other publishers"), "{said}");
    eventually("ls knows that it lacks one", || {
        let (code, listed) = run(network.host(1), "ls");
        (code == 1 && listed.contains("box")).then_some(())
    });
}

/// The third of its `peers` is a spare, with no publisher.
#[test]
fn doctor_and_ls_with_peers_fail_if_one_publisher_of_two_cannot_be_reached() {
    let network = Network::with_hosts(4).unwrap();
    network.drop_matching(Link::Host(3), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    let _publishers = [0, 1].map(|host| start(network.host(host), &format!("pub news --name box{host}")));
    let ask = |command| run(network.host(3), &format!("{command} --peers 10.201.0.1,10.201.0.2,10.201.0.3"));
    eventually("both answer", || (ask("ls").1.matches("box").count() == 2).then_some(()));
    let list_two = || run(network.host(3), "ls --peers 10.201.0.1,10.201.0.2");
    eventually("all is well", || (ask("doctor").0 == 0 && list_two().0 == 0).then_some(()));
    assert_eq!(ask("ls").0, 1, "a spare looks like a host that is slow to answer");
    network.drop_matching(Link::Host(1), Direction::Down, "ip saddr 10.201.0.4").unwrap();
    let (_, said) = eventually("doctor fails", || Some(ask("doctor")).filter(|it| it.0 == 1));
    assert!(said.contains("10.201.0.2") && !said.contains("10.201.0.3"), "{said}");
    eventually("ls knows that it lacks one", || Some(list_two()).filter(|it| it.0 == 1 && it.1.contains("box0")));
}

/// So it is when the publishers speak another version.
#[test]
fn peers_at_which_nobody_answers() {
    let network = Network::with_hosts(2).unwrap();
    let (code, said) = run(network.host(1), "doctor --peers 10.201.0.1 --wait 10ms");
    assert!(code == 1 && said.contains("compare its version"), "{said}");
}

#[test]
fn a_ttl_that_crosses_no_router() {
    let routed = Routed::new().unwrap();
    let [near, far] = &routed.hosts;
    let _publisher = start(near, "pub news --name box");
    assert!(run(far, "doctor --wait 10ms").1.contains("raise `ttl`"));
    let asking = format!("doctor --peers {}", Routed::ADDRESSES[0]);
    eventually("doctor asks", || run(far, &asking).1.contains("hears box (ttl 1) only by unicast").then_some(()));
}

#[test]
fn live_messages_and_catch_up_are_marked_each_with_its_own_class() {
    let network = Network::with_hosts(2).unwrap();
    // A packet's kind is the third byte after the UDP header: 1 is Data, 16 Heartbeat and 33 Replay.
    let count = |name, matching| {
        format!("add counter ip t {name}; add rule ip t c ip protocol udp {matching} counter name {name};")
    };
    let rules = [
        count("live", "ip dscp 34 @th,80,8 1"),
        count("replays", "ip dscp 8 @th,80,8 33"),
        count("wrong", "ip dscp != 8 @th,80,8 33"),
        count("wrong", "ip dscp != 34 @th,80,8 != 33"),
    ];
    let chain = "add table ip t; add chain ip t c { type filter hook input priority 0; };";
    network.host(1).shell(&format!("nft '{chain} {}'", rules.concat())).unwrap();
    let publisher =
        start(network.host(0), "pub news tick --rate 200 --count 60000 --set dscp=34 --set catch_up_dscp=8");
    eventually("there is something to rewind", || (counter(&publisher, "messages_published") > 100).then_some(()));
    let _desk = listening(network.host(1), "news");
    let has = |name| !network.host(1).shell(&format!("nft list counter ip t {name}")).unwrap().contains("packets 0 ");
    eventually("both classes come", || (has("live") && has("replays")).then_some(()));
    assert!(!has("wrong"));
}

/// Beacons go to all hosts, so only the port would keep these apart.
#[test]
fn a_bus_with_other_groups_on_the_same_port_is_not_heard() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let key_file = directory.path().join("bus.key").display().to_string();
    assert_eq!(run(network.host(0), &format!("keygen {key_file}")).0, 0);
    for other in ["--set first_group=239.200.0.0".to_owned(), format!("--bus trial --set key_file={key_file}")] {
        let other = format!("--set port=21000 {other}");
        let _publisher = start(network.host(0), &format!("pub news trial --rate 20 --count 60000 {other}"));
        assert_eq!(run(network.host(1), &format!("sub news --count 1 --timeout 60s {other}")).0, 0);
        let (code, said) = run(network.host(1), "sub news --json --timeout 2500ms --set port=21000");
        assert_eq!((code, said.trim()), (1, r#"{"event":"deaf","cause":"no_publisher"}"#), "{other}");
    }
}

#[test]
fn an_idle_put_fails_once_its_host_has_had_another_address_for_a_window() {
    for follow in ["", "--follow"] {
        let network = Network::with_hosts(2).unwrap();
        let mut keeper = start(network.host(0), &format!("put signal N17=clear --set window=1s {follow}"));
        eventually("it is heard", || (run(network.host(1), "get signal").0 == 0).then_some(()));
        network.host(0).shell("ip address flush dev eth0; ip address add 10.201.0.50/16 dev eth0").unwrap();
        assert_eq!(eventually("it ends", || keeper.try_wait().unwrap()).code(), Some(1), "{follow}");
    }
}

#[test]
fn ls_and_top_name_a_host_whose_beacons_come_and_whose_groups_do_not() {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "ip daddr 239.0.0.0/8").unwrap();
    let _publishers = [0, 1].map(|host| start(network.host(host), &format!("pub news --name box{host}")));
    let ask = |command| run(network.host(1), command);
    eventually("ls knows that it lacks one", || Some(ask("ls")).filter(|it| it.0 == 1 && it.1.contains("box1")));
    eventually("top says so", || ask("top --count 2").1.contains("beacons of a publisher at 10.201.0.1").then_some(()));
}

#[test]
fn top_says_that_it_leaves_out_publishers_under_another_key() {
    let (network, directory) = (Network::with_hosts(1).unwrap(), tempfile::tempdir().unwrap());
    let (host, key) = (network.host(0), directory.path().join("key"));
    assert_eq!(run(host, &format!("keygen {}", key.display())).0, 0);
    let _publisher = start(host, &format!("pub news --set key_file={}", key.display()));
    eventually("top says so", || run(host, "top --count 1").1.contains("under another key").then_some(()));
}

#[test]
fn a_running_desk_counts_a_publisher_that_its_unicast_has_stopped_reaching() {
    let network = Network::with_hosts(2).unwrap();
    let [_publisher, desk] = bus(&network, "");
    let chain = "add table ip t; add chain ip t c { type filter hook input priority 0; }";
    network.host(0).shell(&format!("nft '{chain}; add rule ip t c ip daddr 10.201.0.1 drop'")).unwrap();
    eventually("the gauge is set", || (counter(&desk, "unreachable_publishers") == 1).then_some(()));
    network.host(0).shell("nft delete table ip t").unwrap();
    eventually("the gauge is cleared", || (counter(&desk, "unreachable_publishers") == 0).then_some(()));
}
