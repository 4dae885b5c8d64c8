//! What `sub`, `record` and `watch` say of a time in which they heard no publisher.

use std::thread::sleep;
use std::time::Duration;

use lineside_testnet::{Link, Network};
use serde_json::Value;

use crate::shell::{counter, eventually, feed, finish, follow, parse_lines, run, start};

/// Both commands run on host 1, and hear a publisher from before and one from after what happens `meanwhile`. That is given
/// a way to start the second.
fn codes(meanwhile: impl FnOnce(&Network, &mut dyn FnMut())) -> [i32; 2] {
    codes_and_tape(meanwhile).0
}

/// The same, with what was recorded. `replay` must give the code that `record` did.
fn codes_and_tape(meanwhile: impl FnOnce(&Network, &mut dyn FnMut())) -> ([i32; 2], Vec<Value>) {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let record = format!("record {} news", directory.path().join("tape").display());
    let desks = ["sub news", &record].map(|it| start(network.host(1), &format!("{it} --timeout 2min")));
    let until = |name, value| eventually(name, || (counter(&desks[0], name) == value).then_some(()));
    eventually("the recorder has started", || directory.path().join("tape").exists().then_some(()));
    until("deaf", 1);
    let publish = || {
        let mut publisher = start(network.host(0), "pub news");
        feed(&mut publisher, "clear\n");
        publisher
    };
    let close = |mut publisher: lineside_testnet::Process| {
        drop(publisher.stdin.take());
        assert_eq!(finish(publisher).0, 0);
        until("deaf", 1);
    };
    let (first, mut second) = (publish(), None);
    until("messages_delivered", 1);
    close(first);
    meanwhile(&network, &mut || second = Some(publish()));
    if let Some(second) = second {
        until("messages_delivered", 2);
        close(second);
    }
    let codes = desks.map(|mut desk| {
        desk.terminate().unwrap();
        finish(desk).0
    });
    let tape = directory.path().join("tape");
    assert_eq!(run(network.host(1), &format!("replay {}", tape.display())).0, codes[1]);
    (codes, parse_lines(&std::fs::read_to_string(tape).unwrap()))
}

#[test]
fn a_quiet_bus_on_a_working_network_ends_well() {
    let meanwhile = |_: &Network, publish: &mut dyn FnMut()| {
        sleep(Duration::from_secs(3));
        publish();
    };
    assert_eq!(codes(meanwhile), [0, 0]);
}

#[test]
fn a_link_that_was_down_while_nobody_was_heard_gives_3() {
    for is_followed in [false, true] {
        let codes = codes(|network, publish| {
            network.host(1).shell("ip link set eth0 down; sleep 1").unwrap();
            assert_eq!(run(network.host(0), "pub news danger").0, 0);
            network.host(1).shell("ip link set eth0 up").unwrap();
            is_followed.then(publish);
        });
        assert_eq!(codes, [3, 3], "followed by a publisher: {is_followed}");
    }
}

#[test]
fn a_cut_further_off_gives_3_if_the_next_publisher_is_heard_long_after_its_birth() {
    let codes = codes(|network, publish| {
        network.cut(Link::Host(1)).unwrap();
        assert_eq!(run(network.host(0), "pub news danger").0, 0);
        publish();
        sleep(Duration::from_secs(4));
        network.heal(Link::Host(1)).unwrap();
    });
    assert_eq!(codes, [3, 3]);
}

#[test]
fn a_crash_during_a_partition_is_a_loss_for_a_desk_that_began_on_the_other_side() {
    let network = Network::with_hosts(2).unwrap();
    let (near, far) = (network.host(0), network.host(1));
    let (_witness, hidden) = (start(near, "pub news.a --name witness"), start(far, "pub news.b --name hidden"));
    let onlooker = start(near, "sub news.> --timeout 2min");
    eventually("both run", || (counter(&onlooker, "publishers") == 2).then_some(()));
    drop(onlooker);
    sleep(Duration::from_secs(3));
    network.cut(Link::Host(1)).unwrap();
    sleep(Duration::from_secs(3));
    let mut desk = start(near, "sub news.> --json --timeout 2min");
    let mut events = follow(&mut desk);
    assert!(events.any(|it| it["event"] == "new_epoch" || it["event"] == "hearing"));
    drop(hidden);
    network.heal(Link::Host(1)).unwrap();
    assert!(events.any(|it| it["event"] == "loss" && it["publisher"] == "hidden"));
}

/// The host sees just what it does on a quiet bus, so the codes are the same.
#[test]
fn a_cut_further_off_that_hides_a_whole_publisher_is_recorded_as_a_blackout() {
    let (codes, tape) = codes_and_tape(|network, publish| {
        network.cut(Link::Host(0)).unwrap();
        run(network.host(0), "pub news danger");
        sleep(Duration::from_secs(1));
        network.heal(Link::Host(0)).unwrap();
        publish();
        sleep(Duration::from_secs(1));
    });
    let mut later = tape.iter().skip_while(|it| it["event"] != "message");
    assert!(later.any(|it| it["event"] == "blackout" && it["length_us"].as_u64() >= Some(1_000_000)), "{tape:?}");
    assert_eq!(codes, [0, 0]);
}

#[test]
fn watch_gives_3_only_if_its_link_was_down_after_its_feed_retired_everything_and_closed() {
    for (is_cut_off, code) in [(false, 0), (true, 3)] {
        let network = Network::with_hosts(2).unwrap();
        let config = lineside::Config { close_linger: Some(Duration::from_secs(8)), ..Default::default() };
        let signal_box = network.host(0).run(|| lineside::Publisher::open(&config, "box")).unwrap();
        let train = signal_box.declare_state("train").unwrap();
        signal_box.put(train, "at", b"Crewe").unwrap();
        signal_box.mark_complete();
        let mut desk = start(network.host(1), "watch train --expect box --json --timeout 2min");
        let mut updates = follow(&mut desk);
        assert!(updates.any(|it| it["event"] == "synced"));
        signal_box.retire(train).unwrap();
        assert!(updates.any(|it| it["event"] == "removed"));
        signal_box.close().unwrap();
        eventually("it hears nobody", || (counter(&desk, "deaf") == 1).then_some(()));
        if is_cut_off {
            network.host(1).shell("ip link set eth0 down; sleep 1").unwrap();
        }
        desk.terminate().unwrap();
        assert_eq!(desk.wait().unwrap().code(), Some(code));
    }
}
