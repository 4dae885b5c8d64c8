//! `lineside put`, `get` and `watch`, and state in recordings.

use std::cell::Cell;
use std::collections::BTreeMap;
use std::fs;

use lineside_testnet::{Direction, Link, Namespace, Network};
use serde_json::{Value, json};

use crate::shell::{eventually, feed, finish, follow, parse_lines, run, start};

const PATIENT: &str = "--timeout 60s --expect box";

/// Applies updates to `keys` up to the first that is this event, which it returns.
fn until(event: &str, updates: &mut impl Iterator<Item = Value>, keys: &mut BTreeMap<String, Value>) -> Value {
    let apply = |update: &Value| match (update["event"].as_str(), update["key"].as_str()) {
        (Some("put"), Some(key)) => _ = keys.insert(key.into(), update["value"].clone()),
        (Some("delete"), Some(key)) => _ = keys.remove(key),
        _ => {}
    };
    updates.inspect(apply).find(|update| update["event"] == event).expect(event)
}

#[test]
fn get_prints_a_whole_state_or_says_why_not() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("aspects");
    fs::write(&file, b"N21=a=b\nN23=gone\n\nN25=\xff\nN23\n").unwrap();
    let _box = start(&host, &format!("put signal.north N17=clear --load {} --name box --interface lo", file.display()));
    let get = |what: &str| run(&host, &format!("get --interface lo {what}"));
    let all = "signal.north N17=clear\nsignal.north N21=a=b\nsignal.north N25=\\xff\n";
    assert_eq!(get(&format!("signal.> {PATIENT}")), (0, all.into()));
    assert_eq!(get(&format!("signal.north N17 {PATIENT}")), (0, "clear\n".into()));
    let binary = json!({"publisher": "box", "topic": "signal.north", "key": "N25", "value_base64": "/w=="});
    assert_eq!(parse_lines(&get(&format!("signal.north N25 --json {PATIENT}")).1), [binary]);
    assert_eq!(get(&format!("signal.north N23 {PATIENT}")), (1, String::new()));
    assert_eq!(get("signal.> --expect box,dead-box --timeout 500ms"), (1, String::new()));
    assert_eq!(get("points.> --timeout 500ms"), (1, String::new()));
}

#[test]
fn get_tells_an_empty_topic_from_one_that_an_expected_publisher_does_not_keep() {
    let host = Namespace::new().unwrap();
    let _box = start(&host, "put signal.north --name box --interface lo");
    assert_eq!(run(&host, &format!("get signal.north --interface lo {PATIENT}")), (0, String::new()));
    assert_eq!(run(&host, "get signal.nroth --interface lo --expect box --timeout 2s").0, 1);
}

#[test]
fn a_line_that_its_feed_did_not_finish_deletes_no_key() {
    let host = Namespace::new().unwrap();
    let mut signal_box = start(&host, "put signal.north N17=danger --name box --follow --interface lo");
    let mut desk = start(&host, &format!("watch signal.north --json --interface lo {PATIENT}"));
    let (updates, keys) = (&mut follow(&mut desk), &mut BTreeMap::new());
    until("synced", updates, keys);
    feed(&mut signal_box, "N19=clear\nN17");
    drop(signal_box.stdin.take());
    let (code, _) = finish(signal_box);
    until("out_of_date", updates, keys);
    assert_eq!((code, json!(keys)), (1, json!({"N17": "danger", "N19": "clear"})));
}

#[test]
fn watch_gives_the_state_then_changes_and_after_a_crash_the_differences() {
    for pace in ["", "--latest"] {
        let network = Network::with_hosts(2).unwrap();
        network.set_loss(Link::Host(1), Direction::Down, 0.05).unwrap();
        let mut first = start(network.host(0), "put signal.north N17=clear N19=danger --name box --follow");
        let mut desk = start(network.host(1), &format!("watch signal.> signal.north --json {PATIENT} {pace}"));
        let is_stale = Cell::new(false);
        let note = |it: &Value| is_stale.set(it["event"] == "stale" || is_stale.get() && it["event"] != "fresh");
        let (updates, keys) = (&mut follow(&mut desk).inspect(note), &mut BTreeMap::new());
        assert_eq!(until("synced", updates, keys)["publishers"], json!(["box"]));
        assert_eq!(json!(keys), json!({"N17": "clear", "N19": "danger"}));
        feed(&mut first, "N21=caution\n");
        assert_eq!(until("put", updates, keys)["key"], "N21", "patterns that overlap print each key once");
        feed(&mut first, "N17\n");
        assert_eq!(until("delete", updates, keys)["key"], "N17");
        first.crash().unwrap();
        if !is_stale.get() {
            until("stale", updates, keys);
        }
        let _second = start(network.host(0), "put signal.north N19=danger N23=clear --name box");
        while !keys.contains_key("N23") {
            until("in_step", updates, keys);
        }
        assert_eq!(json!(keys), json!({"N19": "danger", "N23": "clear"}));
    }
}

#[test]
fn sub_prints_changes_to_state_as_such() {
    let host = Namespace::new().unwrap();
    let mut publisher = start(&host, "put signal.north --name box --follow --interface lo");
    feed(&mut publisher, "N17=clear\nN17\n");
    let printed = run(&host, "sub signal.> --rewind 60s --count 2 --timeout 60s --interface lo");
    assert_eq!(printed, (0, "signal.north N17=clear\nsignal.north N17 deleted\n".into()));
}

#[test]
fn a_recording_begun_in_mid_shift_gives_the_whole_state_at_any_moment() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("shift");
    let mut first = start(&host, "put signal.north N17=clear N19=danger --name box --follow --interface lo");
    assert_eq!(run(&host, &format!("get signal.> --interface lo {PATIENT}")).0, 0);
    let mut recorder = start(&host, &format!("record {} signal.> --interface lo", file.display()));
    let recorded = |text, times| {
        let has_it = |all: &String| all.ends_with('\n') && all.matches(text).count() >= times;
        parse_lines(&eventually(text, || fs::read_to_string(&file).ok().filter(has_it)))
    };
    recorded("in_step", 1);
    feed(&mut first, "N21=caution\n");
    let before_crash = recorded("caution", 1).last().unwrap()["at_us"].as_u64().unwrap() + 1;
    first.crash().unwrap();
    let _second = start(&host, "put signal.north N19=danger N23=clear --name box --interface lo");
    recorded("in_step", 2);
    recorder.terminate().unwrap();
    recorder.wait().unwrap();
    // A starved recorder is behind at times, and `get` rightly gives nothing in a replay of such a moment.
    let is_lasting = |line: &&str| !["stale", "behind", "silent"].iter().any(|it| line.contains(&format!(":\"{it}\"")));
    fs::write(&file, String::from_iter(fs::read_to_string(&file).unwrap().split_inclusive('\n').filter(is_lasting)))
        .unwrap();

    let early = (format!("--from {before_crash}us --until {before_crash}us"), "N17=clear N19=danger N21=caution");
    let late = ("--from 1h".to_owned(), "N19=danger N23=clear");
    let lines = |state: &str| String::from_iter(state.split(' ').map(|entry| format!("signal.north {entry}\n")));
    let replay = format!("replay {} --interface lo --speed max", file.display());
    for (moment, state) in [&early, &late] {
        assert_eq!(run(&host, &format!("{replay} {moment}")).1, lines(state));
    }
    for (moment, state) in [early, (String::new(), late.1), late] {
        let _replay = start(&host, &format!("{replay} {moment} --onto training --hold"));
        let get = format!("get signal.> --bus training --interface lo {PATIENT}");
        eventually(state, || (run(&host, &get).1 == lines(state)).then_some(()));
    }
}

#[test]
fn a_replayed_publisher_is_complete_with_all_of_its_first_topics_and_without_later_ones() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("shift");
    let header = json!({"format": "lineside-recording-1", "bus": "live", "patterns": ["a.>"], "started": ""});
    let stream = |at_us: u32, topic| {
        let head = format!(r#""at_us":{at_us},"publisher":"box","epoch":"01","topic":"{topic}""#);
        let put = format!(r#"{{"event":"put",{head},"key":"k","seq":null,"value":"v"}}"#);
        format!("{put}\n{{\"event\":\"in_step\",{head},\"seq\":5}}\n")
    };
    let synced = json!({"at_us": 2, "event": "synced", "pattern": "a.>", "publishers": ["box"]});
    let (first, second, late) = (stream(1, "a.first"), stream(2, "a.second"), stream(3, "a.late"));
    fs::write(&file, format!("{header}\n{first}{second}{synced}\n{late}")).unwrap();
    let get_at = |until: &str, timeout: &str| {
        let _replay = start(&host, &format!("replay {} --interface lo --onto lineside --hold {until}", file.display()));
        run(&host, &format!("get a.> --interface lo --expect box --timeout {timeout}"))
    };
    assert_eq!(get_at("--until 1us", "1s"), (1, String::new()));
    assert_eq!(get_at("--until 2us", "60s"), (0, "a.first k=v\na.second k=v\n".into()));
}

#[test]
fn get_gives_only_the_value_of_an_expected_publisher_and_fails_if_two_disagree() {
    let host = Namespace::new().unwrap();
    let _box = start(&host, "put signal.north N17=danger N19=clear --name box --interface lo");
    let _stray = start(&host, "put signal.north N17=clear N19=clear --name a-desk --interface lo");
    let get = |what: &str| run(&host, &format!("get signal.north --interface lo {what}"));
    assert_eq!(get("N19 --expect box,a-desk --timeout 60s"), (0, "clear\nclear\n".into()));
    assert_eq!(get(&format!("N17 {PATIENT}")), (0, "danger\n".into()));
    assert_eq!(get("N17 --expect box,a-desk --timeout 1s"), (1, String::new()));
    let both = || Some(get("N17 --expect box,a-desk --timeout 1s --json")).filter(|it| !it.1.is_empty());
    let (code, lines) = eventually("both are printed", both);
    let marks = Vec::from_iter(parse_lines(&lines).iter().map(|it| it["disputed"] == true));
    assert_eq!((code, marks), (1, vec![true; 2]));
    let log = tempfile::NamedTempFile::new().unwrap();
    let _watch = crate::shell::start_with_log(&host, "watch signal.north --interface lo", log.reopen().unwrap());
    eventually("watch says so", || fs::read_to_string(log.path()).ok().filter(|it| it.contains("DISAGREE")));
}

/// The desk is cut off meanwhile, so that it can get the successor's changes only as their sum.
#[test]
fn watch_gives_3_if_a_new_publishers_first_state_hides_a_change() {
    let network = Network::with_hosts(2).unwrap();
    let _other = start(network.host(1), "put signal.south S1=clear --name south");
    let mut desk = start(network.host(1), "watch signal.> --json --timeout 60s");
    let (updates, keys) = (&mut follow(&mut desk), &mut BTreeMap::new());
    until("synced", updates, keys);
    network.cut(Link::Host(1)).unwrap();
    let mut signal_box = start(network.host(0), "put signal.north N17=danger --name box --follow");
    feed(&mut signal_box, "N17=clear\nN17=caution\n");
    let get = format!("get signal.north N17 {PATIENT}");
    eventually("it has both", || (run(network.host(0), &get).1 == "caution\n").then_some(()));
    network.heal(Link::Host(1)).unwrap();
    while !keys.contains_key("N17") {
        until("in_step", updates, keys);
    }
    desk.terminate().unwrap();
    assert_eq!((&keys["N17"], desk.wait().unwrap().code()), (&json!("caution"), Some(3)));
}

#[test]
fn watch_gives_3_if_it_is_stopped_while_cut_off_and_0_if_not() {
    for (is_cut_off, code) in [(true, 3), (false, 0)] {
        let network = Network::with_hosts(2).unwrap();
        let _signal_box = start(network.host(0), "put signal.north N17=danger --name box");
        let mut desk = start(network.host(1), "watch signal.> --expect box --json --timeout 60s");
        let mut updates = follow(&mut desk);
        until("synced", &mut updates, &mut BTreeMap::new());
        if is_cut_off {
            network.cut(Link::Host(1)).unwrap();
        }
        desk.terminate().unwrap();
        assert_eq!(desk.wait().unwrap().code(), Some(code));
    }
}

#[test]
fn no_command_takes_the_rest_for_the_whole_bus_while_a_peers_name_is_not_found() {
    let host = Namespace::new().unwrap();
    let _signal_box = start(&host, "put signal.south S1=clear --name south --interface lo");
    let code = |command| run(&host, &format!("{command} --interface lo --peers 127.0.0.1,north.invalid")).0;
    assert_eq!(code("get signal.> --expect south --timeout 60s"), 0);
    assert_eq!(["get signal.> --timeout 10s", "ls", "doctor"].map(code), [1; 3]);
}

#[test]
fn watch_latest_keeps_no_backlog_in_the_pipe_of_a_slow_reader() {
    let host = Namespace::new().unwrap();
    let mut publisher = start(&host, "put a k=0 --follow --interface lo");
    let mut screen = start(&host, "watch a --latest --json --timeout 100s --interface lo");
    let mut values = follow(&mut screen).filter_map(|it| it["value"].as_str()?.parse::<u32>().ok());
    assert_eq!(values.next(), Some(0));
    for value in 1..=10 {
        feed(&mut publisher, format!("k={value}\n"));
        let has_come = || crate::shell::counter(&screen, "messages_delivered") >= value;
        crate::shell::eventually("the watch has had time to print it", || has_come().then_some(()));
        std::thread::sleep(std::time::Duration::from_millis(50));
    }
    let older = Vec::from_iter(values.take_while(|&it| it < 10));
    assert!(older.len() <= 5, "{older:?}");
}
