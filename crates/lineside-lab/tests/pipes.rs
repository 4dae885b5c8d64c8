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
