//! A stale or deaf desk, as `sub`, `top`, `stat` and the metrics show it.

use std::time::Duration;

use lineside_testnet::Namespace;

use crate::shell::{counter, eventually, feed, follow, parse_lines, reading, run, start};

#[test]
fn a_slow_application_is_told_that_it_is_behind_and_every_tool_agrees() {
    let host = Namespace::new().unwrap();
    let message = "x".repeat(1000);
    let _feed = start(&host, &format!("pub busy {message} --name busy --rate 500 --count 60000 --interface lo"));
    let mut desk = start(&host, "sub busy --json --interface lo");
    let events = follow(&mut desk);
    // The desk is held up by its reader.
    let reader = std::thread::spawn(move || {
        let mut is_behind = false;
        for event in events {
            std::thread::sleep(Duration::from_millis(4));
            is_behind = event["event"] == "behind" || (is_behind && event["event"] != "current");
            if event["age_us"].as_u64() > Some(3_000_000) {
                return is_behind;
            }
        }
        panic!("no message was ever old");
    });
    let (pid, address) = (desk.id(), eventually("the desk is up", || reading(&desk))["address"].clone());
    eventually("stat says so", || {
        let table = run(&host, "stat").1;
        table.lines().find(|line| line.contains(&format!(" {pid} ")))?.contains("BEHIND").then_some(())
    });
    eventually("the metrics say so", || {
        let metrics = run(&host, &format!("stat --prometheus {pid}")).1;
        let gauge = metrics.lines().find(|line| line.starts_with("lineside_subscriber_topics_behind{"))?;
        gauge.ends_with(" 1").then_some(())
    });
    eventually("top says so", || {
        let update = parse_lines(&run(&host, "top --json --count 1 --interval 200ms --interface lo").1).pop()?;
        let desk = update["desks"].as_array()?.iter().find(|desk| desk["address"] == address)?;
        (desk["state"] == "behind" && desk["behind_s"].as_f64()? >= 0.25).then_some(())
    });
    assert!(reader.join().unwrap());
}

#[test]
fn a_desk_that_hears_nobody_says_so_and_fails() {
    let host = Namespace::new().unwrap();
    let (code, out) = run(&host, "sub a --json --timeout 3s --interface lo");
    assert_eq!((code, out.trim()), (1, r#"{"event":"deaf","cause":"no_publisher"}"#));
}

#[test]
fn a_desk_with_the_wrong_key_or_none_is_told_so_until_it_hears_a_publisher() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let [ours, theirs] = ["ours", "theirs"].map(|name| {
        let file = directory.path().join(name);
        run(&host, &format!("keygen {}", file.display()));
        format!("--set key_file={}", file.display())
    });
    for (desks_key, strangers_key) in [(&*ours, &*theirs), (&ours, ""), ("", &theirs)] {
        let _stranger = start(&host, &format!("pub a --name stranger --interface lo {strangers_key}"));
        let mut desk = start(&host, &format!("sub a --json --timeout 60s --interface lo {desks_key}"));
        let mut events = follow(&mut desk);
        assert!(events.any(|event| event["event"] == "deaf" && event["cause"] == "other_key"));
        eventually("stat says so", || (counter(&desk, "deaf") == 2).then_some(()));
        let mut friend = start(&host, &format!("pub a --name friend --interface lo {desks_key}"));
        feed(&mut friend, "clear\n");
        assert!(events.any(|event| event["event"] == "hearing"));
        assert!(events.any(|event| event["event"] == "blackout" && event["length_us"].as_u64() >= Some(500_000)));
    }
}

/// The publisher's multicast goes to another port, so the desk hears only what it asks for.
#[test]
fn a_desk_with_peers_and_the_wrong_key_or_none_is_told_so_too() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let [ours, theirs] = ["ours", "theirs"].map(|name| {
        let file = directory.path().join(name);
        run(&host, &format!("keygen {}", file.display()));
        format!("--set key_file={}", file.display())
    });
    // This desk still accepts the publisher's key, and seals with one that the publisher has not been given.
    let file = directory.path().join("promoted");
    std::fs::copy(directory.path().join("theirs"), &file).unwrap();
    _ = ["add", "promote"].map(|step| run(&host, &format!("keygen {} --rotate {step}", file.display())));
    let promoted = format!("--set key_file={}", file.display());
    for (desks_key, strangers_key) in [(&*ours, &*theirs), (&ours, ""), ("", &theirs), (&promoted, &theirs)] {
        let _stranger = start(&host, &format!("pub a --interface lo --set port=9999 {strangers_key}"));
        let mut desk =
            start(&host, &format!("sub a --json --timeout 60s --interface lo --peers 127.0.0.1 {desks_key}"));
        assert!(follow(&mut desk).any(|event| event["event"] == "deaf" && event["cause"] == "other_key"));
    }
}
