//! `publishers_file`, as the commands follow it.

use std::fs::{self, File};

use lineside_testnet::{Namespace, Network};

use crate::shell::{counter, eventually, feed, finish, follow, follow_lasting, run, start, start_with_log};

#[test]
fn sub_follows_the_list_as_it_changes_and_keeps_the_last_good_one() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let [list, log] = ["list", "log"].map(|name| directory.path().join(name));
    let only = |name: &str| format!("\u{feff}rules = [\r\n  {{ pattern = 'signal', names = ['{name}'] }},\r\n]\r\n");
    fs::write(&list, only("box")).unwrap();
    let arguments = format!("sub signal --json --rewind 60s --timeout 100s --set publishers_file={}", list.display());
    let mut desk = start_with_log(&host, &format!("{arguments} --interface lo"), File::create(&log).unwrap());
    let mut publisher = start(&host, "pub signal --name box --interface lo");
    let mut lines = follow_lasting(&mut desk).filter(|it| it["event"] == "message" || it["event"] == "loss");

    feed(&mut publisher, "one\n");
    assert_eq!(lines.next().unwrap()["payload"], "one");
    fs::write(&list, only("other").trim_end().trim_end_matches(']')).unwrap();
    let await_log = |words| eventually(words, || fs::read_to_string(&log).ok().filter(|it| it.contains(words)));
    await_log("unclosed array");
    eventually("the gauge is set", || (counter(&desk, "bad_publishers_file") == 1).then_some(()));
    feed(&mut publisher, "two\n");
    assert_eq!(lines.next().unwrap()["payload"], "two");

    fs::write(&list, only("other")).unwrap();
    let loss = lines.next().unwrap();
    assert!(loss["cause"] == "refused" && loss["first"] == 3 && loss["last"].is_null(), "{loss}");
    await_log("`box` at 127.0.0.1 is refused");
    eventually("the gauge is cleared", || (counter(&desk, "bad_publishers_file") == 0).then_some(()));
}

#[test]
fn a_desk_does_not_start_without_its_list() {
    let (host, log) = (Namespace::new().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let desk = start_with_log(&host, "sub a --interface lo --set publishers_file=/no/list", log.reopen().unwrap());
    assert_ne!(finish(desk).0, 0);
    assert!(fs::read_to_string(&log).unwrap().contains("`/no/list` for the setting `publishers_file`"));
}

#[test]
fn a_namesake_on_another_host_is_named_by_watch_and_in_a_recording_and_has_no_value_in_either() {
    let (network, directory) = (Network::with_hosts(3).unwrap(), tempfile::tempdir().unwrap());
    let ([list, file], desk) = (["list", "day"].map(|name| directory.path().join(name)), network.host(2));
    fs::write(&list, "rules = [{ pattern = '>', names = ['box'], addresses = ['10.201.0.1'] }]").unwrap();
    let listed = format!("--set publishers_file={}", list.display());
    let _stray = start(network.host(1), "put signal N17=clear --name box");
    let _box = start(network.host(0), "put signal N17=danger --name box");
    let mut watcher = start(desk, &format!("watch signal --json --timeout 100s {listed}"));
    assert_eq!(follow(&mut watcher).find(|it| it["event"] == "offender").unwrap()["host"], "10.201.0.2");

    let mut recorder = start(desk, &format!("record {} signal {listed}", file.display()));
    for word in ["danger", "offender", "refused"] {
        eventually(word, || fs::read_to_string(&file).ok().filter(|it| it.contains(word)));
    }
    recorder.terminate().unwrap();
    recorder.wait().unwrap();
    let out = run(desk, &format!("replay {} --json", file.display())).1;
    assert!(["danger", "offender", "refused"].iter().all(|it| out.contains(it)) && !out.contains("clear"), "{out}");
}
