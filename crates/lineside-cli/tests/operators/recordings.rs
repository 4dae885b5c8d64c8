//! `lineside record` and `lineside replay`

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use lineside_testnet::Namespace;
use serde_json::Value;

use crate::shell::{eventually, feed, finish, follow, parse_lines, reading, run, start};

/// A publisher sends text and bytes, falls quiet, is killed, starts again and closes. Returns the recorded events.
fn record_an_incident(host: &Namespace, file: &Path) -> Vec<Value> {
    let mut recorder = start(host, &format!("record {} signal.> --rewind 60s --interface lo", file.display()));
    let recorded = |text| eventually(text, || fs::read_to_string(file).ok()?.contains(text).then_some(()));
    let mut publisher = start(host, "pub signal.17 --name box --interface lo");
    feed(&mut publisher, b"say \"clear\"\n\xff\xfe\n");
    recorded("payload_base64");
    std::thread::sleep(QUIET);
    feed(&mut publisher, "danger\n");
    recorded("danger");
    publisher.crash().unwrap();
    recorded("silent");
    let mut publisher = start(host, "pub signal.17 --name box --interface lo");
    feed(&mut publisher, "again\n");
    recorded("again");
    drop(publisher.stdin.take());
    recorded("closed");
    recorder.terminate().unwrap();
    assert_eq!(finish(recorder).0, 3, "the crash was a possible loss");
    parse_lines(&fs::read_to_string(file).unwrap()).split_off(1)
}

const QUIET: Duration = Duration::from_millis(700);

fn kinds(events: &[Value]) -> Vec<&str> {
    events.iter().map(|event| event["event"].as_str().unwrap()).collect()
}

#[test]
fn a_replay_prints_every_event_again_and_no_sooner_than_it_came() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("incident");
    let mut events = record_an_incident(&host, &file);
    let expected = ["new_epoch", "message", "message", "message", "silent", "loss", "new_epoch", "message", "closed"];
    let of_publishers = Vec::from_iter((0..events.len()).filter(|&at| events[at]["epoch"].is_string()));
    assert_eq!(Vec::from_iter(of_publishers.iter().map(|&at| kinds(&events)[at])), expected);
    assert!(kinds(&events).contains(&"behind") && kinds(&events).contains(&"current"));
    let [before_quiet, after_quiet] = [of_publishers[2], of_publishers[3]];
    let take_time = |event: &mut Value| event.as_object_mut()?.remove("at_us")?.as_u64().map(Duration::from_micros);
    let times: Vec<_> = events.iter_mut().map(|event| take_time(event).unwrap()).collect();
    assert!(times[after_quiet] - times[before_quiet] >= QUIET);

    let (replay, started) = (format!("replay {} --json", file.display()), Instant::now());
    let paced: Vec<_> = follow(&mut start(&host, &replay)).map(|event| (event, started.elapsed())).collect();
    assert_eq!(paced.iter().map(|it| &it.0).collect::<Vec<_>>(), events.iter().collect::<Vec<_>>());
    assert!(paced.iter().zip(&times).all(|(replayed, recorded)| replayed.1 >= *recorded));

    let moment = format!("{replay} --from {0}us --until {0}us", times[after_quiet].as_micros());
    let (code, out) = run(&host, &moment);
    assert_eq!((code, parse_lines(&out)), (0, vec![events[after_quiet].clone()]));

    // As a recorder that was killed would leave it.
    let whole = fs::read(&file).unwrap();
    fs::write(&file, &whole[..whole.len() - 9]).unwrap();
    let (code, out) = run(&host, &format!("{replay} --speed max"));
    assert_eq!((code, &parse_lines(&out)[..]), (3, &events[..events.len() - 1]));
}

#[test]
fn a_replay_onto_another_bus_keeps_epochs_apart_and_passes_notices_on() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("incident");
    let recorded = record_an_incident(&host, &file);
    let replay = format!("replay {} --interface lo --set close_linger=2s --onto", file.display());
    assert_eq!(run(&host, &format!("{replay} lineside")).0, 1, "never onto the bus that was recorded");

    let desk = start(
        &host,
        &format!("sub > --json --bus training --interface lo --count {} --timeout 60s --rewind 60s", recorded.len()),
    );
    eventually("the desk is up", || reading(&desk));
    let _replay = start(&host, &format!("{replay} training"));
    let seen = parse_lines(&finish(desk).1);
    let on = |events: &[Value], topic: &str| {
        Vec::from_iter(events.iter().filter(|it| it["event"] == "message" && it["topic"] == topic).cloned())
    };
    let contents = |events: &[Value]| {
        let content = |it: &Value| ["publisher", "seq", "payload", "payload_base64"].map(|key| it[key].clone());
        on(events, "signal.17").iter().map(content).collect::<Vec<_>>()
    };
    assert_eq!(contents(&seen), contents(&recorded));
    let signals = on(&seen, "signal.17");
    assert!(signals[0]["epoch"] == signals[2]["epoch"] && signals[2]["epoch"] != signals[3]["epoch"]);
    let notices = on(&seen, "replay.notice").into_iter().flat_map(|it| parse_lines(it["payload"].as_str().unwrap()));
    assert_eq!(Vec::from_iter(notices), Vec::from_iter(recorded.into_iter().filter(|it| it["event"] != "message")));
}
