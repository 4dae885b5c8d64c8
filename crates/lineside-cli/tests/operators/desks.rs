//! `lineside desks`

use lineside_testnet::{Namespace, Network};

use crate::shell::{eventually, feed, listening, parse_lines, run, start};

#[test]
fn every_desk_is_listed_and_one_that_is_missing_or_silent_is_named() {
    let (network, directory) = (Network::with_hosts(3).unwrap(), tempfile::tempdir().unwrap());
    let mut publisher = start(network.host(0), "pub a");
    feed(&mut publisher, "one\n");
    // More than a status has room for.
    let names = Vec::from_iter((0..40).map(|number| format!("a-long-name-for-desk-number-{number:02}")));
    let mut desks =
        Vec::from_iter(names.iter().map(|name| listening(network.host(1), &format!("a --set desk_name={name}"))));
    let file = directory.path().join("desks.txt");
    let list = |text: String| {
        std::fs::write(&file, text).unwrap();
        let (code, out) = run(network.host(2), &format!("desks --json --expect {}", file.display()));
        (code, parse_lines(&out))
    };

    let from_windows = format!("\u{feff}# The floor\r\n{}  # last\r\n\r\n", names.join("\r\n"));
    let listed = eventually("all are listed", || Some(list(from_windows.clone())).filter(|it| it.0 == 0)).1;
    assert!(listed.iter().map(|it| it["name"].as_str().unwrap()).eq(&names));
    assert!(listed.iter().all(|it| it["version"] == env!("CARGO_PKG_VERSION")));

    let (code, listed) = list("never-started".into());
    assert_eq!(
        (code, listed.last().unwrap()),
        (1, &serde_json::json!({ "name": "never-started", "state": "missing" }))
    );

    desks[7].crash().unwrap();
    let (code, _) =
        eventually("it is silent", || Some(list(names[7].clone())).filter(|it| it.1[7]["state"] == "silent"));
    assert_eq!(code, 1);
}

#[test]
fn a_silent_program_is_not_hidden_by_another_of_its_desk_but_only_by_its_successor() {
    let (host, file) = (Namespace::new().unwrap(), tempfile::NamedTempFile::new().unwrap());
    std::fs::write(&file, "desk12\n").unwrap();
    let mut publisher = start(&host, "pub a --interface lo");
    feed(&mut publisher, "one\n");
    let program = || listening(&host, "a --interface lo --set desk_name=desk12");
    let list = |code, states: &[&str]| {
        eventually(&format!("it gives {code} for {states:?}"), || {
            let (got, out) = run(&host, &format!("desks --json --interface lo --expect {}", file.path().display()));
            let mut listed =
                Vec::from_iter(parse_lines(&out).iter().map(|it| it["state"].as_str().unwrap().to_owned()));
            listed.sort();
            (got == code && listed == states).then_some(())
        })
    };
    let _first = program();
    list(0, &["ok"]);
    let mut second = program();
    list(0, &["ok", "ok"]);
    second.crash().unwrap();
    list(1, &["ok", "silent"]);
    let _successor = program();
    list(0, &["ok", "ok"]);
}

#[test]
fn metrics_mark_a_one_off_publisher_and_the_recorder_of_an_archive() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let sample = |command: &str, metric: &str, is_ready: fn(&str) -> bool| {
        let process = start(&host, &format!("{command} --interface lo"));
        eventually(metric, || {
            let metrics = run(&host, &format!("stat --prometheus {}", process.id())).1;
            metrics.lines().find(|it| it.starts_with(metric) && is_ready(it)).map(str::to_owned)
        })
    };
    assert!(sample("pub a", "lineside_publisher_idle_seconds", |_| true).contains(r#"one_off="true""#));
    assert!(!sample("pub a --name box-1", "lineside_publisher_idle_seconds", |_| true).contains("one_off"));
    let record = format!("record {} a --keep 1d", directory.path().display());
    sample(&record, "lineside_subscriber_archiving", |it| it.ends_with(" 1"));
    sample("sub a", "lineside_subscriber_archiving", |it| it.ends_with(" 0"));
}

#[test]
fn a_bus_with_no_publisher_is_not_taken_for_one_with_no_desks() {
    assert_eq!(run(&Namespace::new().unwrap(), "desks --interface lo"), (1, String::new()));
}

#[test]
fn a_desks_metrics_carry_its_name() {
    let host = Namespace::new().unwrap();
    let desk = start(&host, "sub a --interface lo --set desk_name=d\"7");
    let metrics = || run(&host, &format!("stat --prometheus {}", desk.id())).1;
    let metrics = eventually("it has counters", || Some(metrics()).filter(|it| !it.is_empty()));
    assert!(
        metrics.lines().filter(|it| !it.starts_with('#')).all(|it| it.contains(r#",desk_name="d\"7"}"#)),
        "{metrics}"
    );
}
