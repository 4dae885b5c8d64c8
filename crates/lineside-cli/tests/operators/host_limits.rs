//! Processes that their host confines: by resource limits, privileges and time namespaces.

use std::io::{BufRead, BufReader};
use std::process::{Output, Stdio};

use lineside_testnet::{Namespace, Process, mortal};

use crate::shell::{LINESIDE, eventually, reading};

/// Starts a shell script in which `$0` is the command.
fn script(host: &Namespace, text: &str) -> Process {
    let mut command = mortal("sh");
    command.args(["-ec", text, LINESIDE]).env("LINESIDE_INTERFACE", "lo").env("LINESIDE_CLOSE_LINGER", "100ms");
    host.spawn(command.stdout(Stdio::piped()).stderr(Stdio::piped())).unwrap()
}

fn code_and_log(mut process: Process) -> (Option<i32>, String) {
    let log = std::io::read_to_string(process.stderr.take().unwrap()).unwrap();
    (process.wait().unwrap().code(), log)
}

#[test]
fn a_limit_on_file_size_is_named_and_does_not_stop_a_publisher() {
    let host = Namespace::new().unwrap();
    let (code, log) = code_and_log(script(&host, r#"ulimit -f 0; exec "$0" pub signal.17 clear"#));
    assert!(code == Some(0) && log.contains("ulimit -f"), "{code:?}: {log}");
}

#[test]
fn a_limit_on_file_size_ends_a_recording_with_an_error_and_no_signal() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("recording");
    let recorder = script(&host, &format!(r#"ulimit -f 1; exec "$0" record {} '>'"#, file.display()));
    let _feed = script(&host, r#"exec "$0" pub signal.17 clear --rate 100 --count 6000"#);
    let (code, log) = code_and_log(recorder);
    assert!(code == Some(1) && log.contains("File too large"), "{code:?}: {log}");
}

#[test]
fn stat_ages_counters_by_the_clock_of_their_own_time_namespace() {
    let host = Namespace::new().unwrap();
    let desk = script(&host, r#"exec unshare --time --boottime 3600 --kill-child "$0" sub signal.17"#);
    let pid = eventually("the desk has started", || {
        let children = std::fs::read_to_string(format!("/proc/{0}/task/{0}/children", desk.id())).ok()?;
        children.split_whitespace().next().map(str::to_owned)
    });
    let age_by = |reader: &[&str]| {
        let Output { stdout, .. } =
            mortal("unshare").args(reader).args([LINESIDE, "stat", "--json", &pid]).output().ok()?;
        serde_json::from_slice::<serde_json::Value>(&stdout).ok()?["age_s"].as_f64()
    };
    let age = eventually("it has counters", || age_by(&["--time", "--boottime", "7200", "--fork"]));
    assert!(age < 1800.0, "a reader whose clock is an hour ahead finds it stalled for {age} s");
    assert!(mortal("kill").args(["-STOP", &pid]).status().unwrap().success());
    eventually("a reader whose clock is an hour behind finds it stalled", || age_by(&[]).filter(|&age| age > 0.5));
}

#[test]
fn stat_names_a_process_of_its_own_user_that_it_may_not_read() {
    let host = Namespace::new().unwrap();
    let feed = script(&host, r#"exec "$0" pub signal.17 clear --rate 10 --count 1200"#);
    eventually("it has counters", || reading(&feed));
    // A reader that lacks a capability of the publisher's may not look into it.
    let output = mortal("setpriv").args(["--bounding-set=-all", "--inh-caps=-all", LINESIDE, "stat"]).output().unwrap();
    let log = String::from_utf8_lossy(&output.stderr);
    assert!(log.contains(&format!("process {} is on a bus and is not shown", feed.id())), "{log}");
}

#[test]
fn a_state_that_is_too_large_for_a_desks_memory_is_named_and_does_not_abort_it() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let (file, value) = (directory.path().join("state"), "x".repeat(100_000));
    std::fs::write(&file, String::from_iter((0..600).map(|key| format!("{key}={value}\n")))).unwrap();
    let _feed = script(&host, &format!(r#"exec "$0" put track --load {}"#, file.display()));
    let mut desk = script(&host, r#"ulimit -d 65536; exec "$0" watch track >/dev/null"#);
    let mut log = BufReader::new(desk.stderr.take().unwrap()).lines().map(Result::unwrap);
    let line = log.find(|it| it.contains("does not fit") || it.contains("memory allocation")).unwrap();
    assert!(line.contains("ulimit -d"), "{line}");
}

#[test]
fn a_map_of_many_tiny_values_fits_under_a_tight_limit_on_addresses() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("state");
    std::fs::write(&file, String::from_iter((0..60_000).map(|key| format!("{key}=x\n")))).unwrap();
    let _feed = script(&host, &format!(r#"exec "$0" put track --load {}"#, file.display()));
    let mut desk = script(&host, r#"ulimit -v 262144; exec "$0" watch --latest track"#);
    assert_eq!(BufReader::new(desk.stdout.take().unwrap()).lines().take(60_000).count(), 60_000);
}

/// Linux takes any bytes in a name. These are in Latin-1.
#[test]
fn names_that_are_not_utf8_stop_no_publisher_even_on_its_own_interface() {
    for interface in ["lo", "192.0.2.1"] {
        let host = Namespace::new().unwrap();
        let odd = r#"odd=$(printf 'b\374ro'); ip link add "$odd" up type bridge; ip link set "$odd" alias "$odd"
            ip link add "p$odd" up master "$odd" type veth peer name far; ip link set far up
            ip address add 192.0.2.1/24 dev "$odd"
            for _ in $(seq 600); do ip link show "$odd" | grep -aq 'state UP' && break; sleep 0.05; done"#;
        host.shell(odd).unwrap();
        let (code, log) = code_and_log(script(&host, &format!(r#"exec "$0" pub news clear --interface {interface}"#)));
        assert_eq!(code, Some(0), "{log}");
    }
}
