//! The rules of request and reply hold on real processes that are killed, paused and cut off.

fn run(arguments: &str) {
    let mut command = lineside_testnet::mortal(env!("CARGO_BIN_EXE_lineside-callers"));
    let output = command.args(["faults", "--faults", "20"]).args(arguments.split(' ')).output().unwrap();
    assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
}

#[test]
fn on_one_lan() {
    run("--seed 1");
}

#[test]
fn on_two_lans_under_a_key() {
    run("--seed 2 --two-lans --key");
}
