//! `lineside-lab run --net multicast`, from the outside.

use std::fs;
use std::io::{BufRead, BufReader};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::{Duration, Instant};

use lineside_testnet::{Process, mortal};
use serde_json::Value;

fn run_every_fault() -> Command {
    let mut command = mortal(env!("CARGO_BIN_EXE_lineside-lab"));
    command.args(["run", concat!(env!("CARGO_MANIFEST_DIR"), "/tests/every-fault.toml"), "--net", "multicast"]);
    command
}

#[test]
fn every_promise_is_kept_under_every_fault() {
    let json = tempfile::NamedTempFile::new().unwrap();
    let output = run_every_fault().arg("--json").arg(json.path()).output().unwrap();
    let summary = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    // On a busy machine it is late.
    assert!(matches!(output.status.code(), Some(0 | 3)), "{summary}");

    let report: Value = serde_json::from_reader(json).unwrap();
    assert!(report["healthy_pairs"].as_u64().unwrap() > 3000, "{summary}");
    assert_eq!(report["healthy_lost"], 0, "{summary}");
    let [cut, _, _, _, congestion, _] = &report["faults"].as_array().unwrap()[..] else { panic!("{summary}") };
    for longer_than_the_window in [cut, congestion] {
        assert!(longer_than_the_window["lost_from_survivors"].as_u64().unwrap() > 0, "{summary}");
    }
}

#[test]
fn no_worker_outlives_the_lab_not_even_a_paused_one() {
    for (stop, code) in [Process::terminate, Process::crash].into_iter().zip([Some(2), None]) {
        // A killed lab cannot remove its records, so the test gives it a place for them.
        let scratch = tempfile::tempdir().unwrap();
        let mut command = run_every_fault();
        let mut lab = Process::spawn(command.env("TMPDIR", scratch.path()).stderr(Stdio::piped()), None).unwrap();
        let mut progress = BufReader::new(lab.stderr.take().unwrap()).lines();
        progress.find(|line| line.as_ref().unwrap().contains("published")).expect("the run should have begun").unwrap();
        let workers = children_of(lab.id());
        assert_eq!(workers.len(), 8);
        let is_paused = |pid: &String| status_of(pid).contains("\nState:\tT");
        wait_until("a desk is paused", || workers.iter().any(is_paused));

        stop(&mut lab).unwrap();
        let exit = lab.wait().unwrap();
        wait_until("all workers are gone", || {
            !workers.iter().any(|pid| Path::new(&format!("/proc/{pid}/exe")).exists())
        });
        assert_eq!(exit.code(), code);
        if code.is_some() {
            assert_eq!(fs::read_dir(&scratch).unwrap().count(), 0);
        }
    }
}

fn children_of(parent: u32) -> Vec<String> {
    let pids = fs::read_dir("/proc").unwrap().map(|entry| entry.unwrap().file_name().into_string().unwrap());
    pids.filter(|pid| status_of(pid).contains(&format!("\nPPid:\t{parent}\n"))).collect()
}

fn status_of(pid: &str) -> String {
    fs::read_to_string(format!("/proc/{pid}/status")).unwrap_or_default()
}

fn wait_until(what: &str, is_so: impl Fn() -> bool) {
    let give_up = Instant::now() + Duration::from_secs(30);
    while !is_so() {
        assert!(Instant::now() < give_up, "waited in vain until {what}");
        std::thread::sleep(Duration::from_millis(20));
    }
}
