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
