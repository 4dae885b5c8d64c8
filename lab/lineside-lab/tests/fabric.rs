//! The lab over the UDP fabric: on one machine, and as several pretend machines on loopback addresses.

use std::fs;
use std::net::UdpSocket;
use std::path::Path;
use std::process::{Child, Command, Stdio};
use std::thread;
use std::time::{Duration, Instant};

use lineside_testnet::mortal;
use serde_json::Value;

const WORKLOAD: &str = r#"
duration_s = 3
warmup_s = 0
window_s = 3
feed = [{ name = "signal", publishers = 2, racks = [0, 0], topics = 16, rate = 2000 }]
desks = [{ name = "dispatch", count = 4, racks = [1, 2], topics = 8 }]
fault = [
    { kind = "link", on = "desks", dir = "both", loss = 0.02, duplicate = 0.02, reorder = 0.02 },
    { kind = "link", on = "publishers", dir = "up", loss = 0.02 },
    { kind = "link", on = "racks", pick = [2, 2], dir = "both", loss = 1, at_s = 1, for_s = 0.5 },
]
"#;

fn lab(folder: &Path, arguments: &str) -> Command {
    let mut command = mortal(env!("CARGO_BIN_EXE_lineside-lab"));
    command.current_dir(folder).args(arguments.split(' ')).stdin(Stdio::null());
    command
}

/// Whether the run passed, or was only late, as it is on a busy machine, and its report.
fn verdict(folder: &Path, arguments: &str) -> (bool, Value) {
    let output = lab(folder, arguments).args(["--json", "report.json"]).output().unwrap();
    println!("{}{}", String::from_utf8_lossy(&output.stdout), String::from_utf8_lossy(&output.stderr));
    (
        matches!(output.status.code(), Some(0 | 3)),
        serde_json::from_slice(&fs::read(folder.join("report.json")).unwrap()).unwrap(),
    )
}

const ROLES: [&str; 4] = ["relay", "publishers", "desks", "desks"];

/// Lists machines on loopback addresses, and returns a function that starts one of them.
fn pretend_machines(folder: &Path, arguments: &str) -> impl Fn(usize) -> Child {
    let list: String = (1..).zip(ROLES).map(|(number, role)| format!("127.2.0.{number} {role}\n")).collect();
    fs::write(folder.join("machines"), list).unwrap();
    let port = UdpSocket::bind("127.2.0.1:0").unwrap().local_addr().unwrap().port();
    move |index| {
        let share = format!("--machines machines --index {index} --out {index} --port {port} --start-in 5");
        lab(folder, &format!("run {arguments} --net fabric {share}")).stdout(Stdio::null()).spawn().unwrap()
    }
}

fn assert_losses_were_mended(report: &Value) {
    assert!(report["healthy_pairs"].as_u64().unwrap() > 5000);
    assert_eq!(report["healthy_lost"], 0);
    assert!(report["extra"]["fabric"]["dropped_by_faults"].as_u64().unwrap() > 100);
    assert!(report["naks_per_shared_loss"].is_number());
}

/// Only what holds on a machine of any speed.
fn assert_the_time_is_accounted_for(table: &str) {
    println!("{table}");
    let figure = |label: &str, column: usize| -> f64 {
        let row = table.lines().find(|line| line.starts_with(&format!("| {label}"))).unwrap();
        row.split('|').nth(2 + column).unwrap().trim().parse().unwrap()
    };
    let (first, last) = (0, 3);
    assert!(figure("Opening", last) <= figure("Joining", last));
    assert!(figure("Joining", first) <= figure("Joining", last));
    assert!(figure("First live", last) > 50.0);
    assert!(figure("Draining", last) > -100.0);

    // Most messages come in their first packet. The slowest include those of the rack that was cut off for 500 ms.
    let (fastest_90, slowest_1) = (1, 2);
    assert!(figure("At the publisher", fastest_90) > 0.0 && figure("On the path", fastest_90) != 0.0);
    let stages =
        ["At the publisher", "On the path", "In the desk's socket", "Behind a gap", "In the inbox", "Lost, and"];
    assert!(stages.map(|stage| figure(stage, slowest_1)).iter().sum::<f64>() > 300.0);

    let (publishers, relays) = (0, 1);
    assert!(figure("Computing", publishers) + figure("Sending, receiving", publishers) > 0.0);
    assert_eq!(figure("Computing", relays), 0.0);
    assert!(figure("Sending: the fabric", relays) > 0.0);
}

#[test]
fn promises_hold_on_an_untidy_fabric() {
    let folder = tempfile::tempdir().unwrap();
    fs::write(folder.path().join("untidy.toml"), WORKLOAD).unwrap();
    let (passed, report) = verdict(folder.path(), "run untidy.toml --net fabric");
    assert!(passed);
    assert_losses_were_mended(&report);
}

#[test]
fn machines_run_their_shares_and_the_report_names_one_that_is_missing() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    fs::write(folder.join("untidy.toml"), WORKLOAD).unwrap();
    let start = pretend_machines(folder, "untidy.toml");
    let machines: Vec<_> = (0..ROLES.len()).map(start).collect();
    let exits: Vec<_> = machines.into_iter().map(|mut machine| machine.wait().unwrap()).collect();
    assert!(exits.iter().all(|exit| exit.success()));

    let (passed, report) = verdict(folder, "report 0 1 2 3 --time-table time.md");
    assert!(passed);
    assert_losses_were_mended(&report);
    assert_the_time_is_accounted_for(&fs::read_to_string(folder.join("time.md")).unwrap());

    let (passed, report) = verdict(folder, "report 0 1 2");
    assert!(!passed);
    assert_eq!(report["extra"]["missing_machines"], serde_json::json!([3]));
    assert_eq!(report["missing"].as_array().unwrap().len(), 2);
}

#[test]
fn a_machine_that_is_killed_and_comes_back_hands_in_the_records_of_both_lives() {
    let folder = tempfile::tempdir().unwrap();
    let folder = folder.path();
    let workload = r#"
        duration_s = 8
        window_s = 3
        feed = [{ name = "signal", publishers = 2, racks = [0, 0], topics = 16, rate = 500 }]
        desks = [{ name = "dispatch", count = 4, racks = [1, 2], topics = 8 }]
        fault = [{ kind = "crash", on = "dispatch", pick = [2, 3], at_s = 1, for_s = 5 }]
    "#;
    fs::write(folder.join("killed.toml"), workload).unwrap();
    let start = pretend_machines(folder, "killed.toml --real-faults 0");
    let mut machines: Vec<_> = (0..ROLES.len()).map(&start).collect();

    // Desks save their first records as they start, two seconds before the crash is due.
    let give_up = Instant::now() + Duration::from_secs(60);
    let list = |folder: &Path| fs::read_dir(folder).into_iter().flatten().flatten();
    while !list(&folder.join("3/machine-3")).any(|desk| list(&desk.path()).next().is_some()) {
        assert!(Instant::now() < give_up, "the machine kept no records in its folder");
        thread::sleep(Duration::from_millis(10));
    }
    thread::sleep(Duration::from_millis(2200));
    machines[3].kill().unwrap();
    machines[3].wait().unwrap();
    machines[3] = start(3);
    assert!(machines.into_iter().all(|mut machine| machine.wait().unwrap().success()));

    let (passed, report) = verdict(folder, "report 0 1 2 3");
    assert_eq!(report["missing"], serde_json::json!([]));
    assert!(passed);
}
