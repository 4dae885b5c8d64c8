//! The lab in a shell's pipeline.

use lineside_testnet::mortal;

const WORKLOAD: &str = r#"
duration_s = 1
warmup_s = 0
feed = [{ name = "signal", publishers = 1, racks = [0, 0], topics = 16, rate = 100 }]
desks = [{ name = "dispatch", count = 2, racks = [1, 1], topics = 8 }]
"#;

#[test]
fn a_reader_that_has_left_costs_neither_the_report_nor_the_verdict() {
    let folder = tempfile::tempdir().unwrap();
    std::fs::write(folder.path().join("small.toml"), WORKLOAD).unwrap();
    let (reader, writer) = std::io::pipe().unwrap();
    drop(reader);
    let mut lab = mortal(env!("CARGO_BIN_EXE_lineside-lab"));
    lab.current_dir(&folder).args(["sim", "small.toml", "--json", "report.json"]).stdout(writer);
    assert_eq!(lab.status().unwrap().code(), Some(0));
    assert!(folder.path().join("report.json").exists());
}

#[test]
fn a_run_in_which_nothing_arrives_is_no_pass() {
    let folder = tempfile::tempdir().unwrap();
    let fault = "fault = [{ kind = 'link', on = 'desks', dir = 'down', mtu = 100 }]";
    let workload = WORKLOAD.replace("rate = 100", "rate = 100, size = [1000, 1000]") + fault;
    std::fs::write(folder.path().join("hollow.toml"), workload).unwrap();
    let mut lab = mortal(env!("CARGO_BIN_EXE_lineside-lab"));
    let output = lab.current_dir(&folder).args(["sim", "hollow.toml"]).output().unwrap();
    assert_eq!(output.status.code(), Some(2));
    assert!(String::from_utf8_lossy(&output.stdout).contains("NOT PROVEN"));
}

#[test]
fn a_run_in_which_nothing_is_owed_is_no_pass() {
    let folder = tempfile::tempdir().unwrap();
    let workload = format!("{WORKLOAD}fault = [{{ kind = 'crash', on = 'desks' }}]");
    std::fs::write(folder.path().join("hollow.toml"), workload).unwrap();
    let mut lab = mortal(env!("CARGO_BIN_EXE_lineside-lab"));
    let output = lab.current_dir(&folder).args(["sim", "hollow.toml"]).output().unwrap();
    assert!(output.status.code() == Some(2) && String::from_utf8_lossy(&output.stdout).contains("NOT PROVEN"));
}

#[test]
fn real_networks_refuse_a_policer_and_other_traffic() {
    let folder = tempfile::tempdir().unwrap();
    for (key, net) in [("policer_gbit", "fabric"), ("other_gbit", "multicast")] {
        let workload = format!("{WORKLOAD}fault = [{{ kind = 'link', on = 'desks', {key} = 1 }}]");
        std::fs::write(folder.path().join("narrow.toml"), workload).unwrap();
        let mut lab = mortal(env!("CARGO_BIN_EXE_lineside-lab"));
        let output = lab.current_dir(&folder).args(["run", "narrow.toml", "--net", net]).output().unwrap();
        assert!(output.status.code() == Some(2) && String::from_utf8_lossy(&output.stderr).contains(key));
    }
}
