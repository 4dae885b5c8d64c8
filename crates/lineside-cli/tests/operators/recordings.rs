//! `lineside record` and `lineside replay`

use std::fs;
use std::path::Path;
use std::time::{Duration, Instant};

use lineside_recording::evidence::Note;
use lineside_testnet::{Direction, Link, Namespace, Network, Rate};
use serde_json::{Value, json};

use crate::shell::{LINESIDE, counter, eventually, feed, finish, follow, parse_lines, reading, run, start};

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
    let mut events = parse_lines(&fs::read_to_string(file).unwrap()).split_off(1);
    assert_eq!(events.pop().unwrap()["event"], "end");
    events.retain(|it| !Note::EVENTS.iter().any(|note| it["event"] == *note));
    events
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
    let expected =
        ["new_epoch", "message", "message", "message", "silent", "loss", "loss", "new_epoch", "message", "closed"];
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
    let whole = fs::read_to_string(&file).unwrap();
    fs::write(&file, &whole[..whole.trim_end().rfind('\n').unwrap() - 8]).unwrap();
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

/// The desk has message 3, and knows that it lacks 2, of a publisher that is dead. Returns its exit code.
fn stop_with_a_known_gap(arguments: &str) -> i32 {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "udp length > 600").unwrap();
    let mut publisher = start(network.host(0), "pub a --name box");
    let mut desk = start(network.host(1), &format!("{arguments} --rewind 60s"));
    let pid = desk.id().to_string();
    let most = |name: &str| {
        let readings = parse_lines(&run(network.host(1), &format!("stat --json {pid}")).1);
        readings.iter().filter_map(|it| it["counters"][name].as_u64()).max().unwrap_or(0)
    };
    feed(&mut publisher, "one\n");
    eventually("the first comes", || (most("messages_delivered") > 0).then_some(()));
    feed(&mut publisher, format!("{}\n", "x".repeat(700)));
    eventually("the second is sent", || (counter(&publisher, "messages_published") == 2).then_some(()));
    feed(&mut publisher, "three\n");
    eventually("the third is held", || (most("held_bytes") > 0).then_some(()));
    publisher.crash().unwrap();
    eventually("the publisher is silent", || (most("publishers") == 0).then_some(()));
    desk.terminate().unwrap();
    finish(desk).0
}

#[test]
fn record_does_not_end_well_with_a_gap_that_it_knows_of() {
    let directory = tempfile::tempdir().unwrap();
    let file = directory.path().join("incident");
    let code = stop_with_a_known_gap(&format!("record {} a", file.display()));
    assert_eq!(code, 3, "{}", fs::read_to_string(&file).unwrap());
    assert_eq!(run(&Namespace::new().unwrap(), &format!("replay {} --speed max", file.display())).0, 3);
}

#[test]
fn sub_does_not_end_well_with_a_gap_that_it_knows_of() {
    assert_eq!(stop_with_a_known_gap("sub a"), 3);
}

/// The publisher may have begun the topic just before the stop, and long before the desk would be behind on it.
#[test]
fn sub_does_not_end_well_before_it_knows_that_nobody_has_begun_its_topic() {
    let network = Network::with_hosts(2).unwrap();
    let _publisher = start(network.host(0), "pub other");
    let mut desk = start(network.host(1), "sub a --set behind_after=30s");
    eventually("it knows the publisher", || (counter(&desk, "publishers") > 0).then_some(()));
    network.set_loss(Link::Host(1), Direction::Down, 1.0).unwrap();
    desk.terminate().unwrap();
    assert_eq!(finish(desk).0, 3);
}

#[test]
fn sub_does_not_end_well_before_it_has_looked_for_publishers() {
    let host = Namespace::new().unwrap();
    let sub = || run(&host, "sub a --rewind 60s --timeout 1ms --interface lo");
    assert_eq!(sub().0, 1, "no publisher was heard");
    let mut publisher = start(&host, "pub a --interface lo");
    feed(&mut publisher, "one\n");
    eventually("it is sent", || (counter(&publisher, "messages_published") == 1).then_some(()));
    let first_success = eventually("it ends well", || Some(sub()).filter(|it| it.0 == 0));
    assert_eq!(first_success.1, "a one\n");
}

/// The state is older than the recording, so only a snapshot has it.
fn stop_without_the_state(has_closed: bool) {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    network.drop_matching(Link::Host(1), Direction::Down, "udp length > 600").unwrap();
    let mut publisher = start(network.host(0), &format!("put a small=1 large={}", "x".repeat(700)));
    eventually("it is loaded", || (counter(&publisher, "messages_published") >= 2).then_some(()));
    let file = directory.path().join("incident");
    let mut recorder = start(network.host(1), &format!("record {} a", file.display()));
    eventually("it has asked for the state", || (counter(&publisher, "snapshot_messages") > 0).then_some(()));
    if has_closed {
        publisher.terminate().unwrap();
        publisher.wait().unwrap();
    }
    recorder.terminate().unwrap();
    assert_eq!(finish(recorder).0, 3, "{}", fs::read_to_string(&file).unwrap());
}

#[test]
fn record_does_not_end_well_without_the_state_that_it_was_fetching() {
    [false, true].into_iter().for_each(stop_without_the_state);
}

/// The recorder's plain subscription begins after the load, so it has all that it is owed and hears the close.
#[test]
fn record_does_not_end_well_with_only_one_topic_of_a_publisher_that_has_closed() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let slow = Rate { bits_per_s: 8_000_000, buffer_bytes: 64 << 10 };
    network.set_rate(Link::Host(1), Direction::Down, Some(slow)).unwrap();
    let config = lineside::Config { close_linger: Some(Duration::from_millis(500)), ..Default::default() };
    let publisher = network.host(0).run(|| lineside::Publisher::open(&config, "box").unwrap());
    for (topic, keys) in [("s.small", 1), ("s.large", 10_000)] {
        let topic = publisher.declare_state(topic).unwrap();
        (0..keys).for_each(|key| _ = publisher.put(topic, &key.to_string(), &[b'x'; 1000]).unwrap());
    }
    publisher.mark_complete();
    let file = directory.path().join("incident");
    let mut recorder = start(network.host(1), &format!("record {} s.>", file.display()));
    let recorded = |text| eventually(text, || fs::read_to_string(&file).ok()?.contains(text).then_some(()));
    recorded("in_step");
    drop(publisher);
    recorded("epoch_ended");
    recorder.terminate().unwrap();
    let (code, text) = (finish(recorder).0, fs::read_to_string(&file).unwrap());
    assert!(code == 3 || text.contains("s.large"), "{code}: {text}");
}

/// A recorder has one socket for messages and one for state. Whichever of them lacks the last change, it must say so.
#[test]
fn record_does_not_end_well_without_a_change_made_after_another_publisher_has_closed() {
    for spared in 0..2 {
        let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
        let mut busy = start(network.host(0), "put s.a k=0 --follow --name busy");
        let mut gone = start(network.host(0), "put s.b k=0 --name gone");
        let file = directory.path().join("incident");
        let mut recorder = start(network.host(1), &format!("record {} s.>", file.display()));
        let recorded = |text| eventually(text, || fs::read_to_string(&file).ok()?.contains(text).then_some(()));
        recorded(r#"["busy","gone"]"#);
        gone.terminate().unwrap();
        [r#""closed""#, "epoch_ended"].into_iter().for_each(recorded);

        let sockets = parse_lines(&run(network.host(1), &format!("stat --json {}", recorder.id())).1);
        let port = sockets[spared]["address"].as_str().unwrap().rsplit(':').next().unwrap();
        network
            .drop_matching(Link::Host(1), Direction::Down, &format!("udp length > 600 udp dport != {port}"))
            .unwrap();
        feed(&mut busy, format!("k={}\n", "x".repeat(700)));
        eventually("it is sent", || (counter(&busy, "messages_published") >= 2).then_some(()));
        recorder.terminate().unwrap();
        let (code, text) = (finish(recorder).0, fs::read_to_string(&file).unwrap());
        assert!(code == 3 || text.contains("xxx"), "{code}: {text}");
    }
}

#[test]
fn a_recording_in_which_a_publisher_of_state_closed_ends_well() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let [_stays, mut goes] =
        ["a", "b"].map(|name| start(&host, &format!("put s.{name} k=0 --name {name} --interface lo")));
    let file = directory.path().join("incident");
    let mut recorder = start(&host, &format!("record {} s.> --interface lo", file.display()));
    let recorded = |text| eventually(text, || fs::read_to_string(&file).ok()?.contains(text).then_some(()));
    recorded(r#"["a","b"]"#);
    goes.terminate().unwrap();
    recorded(r#""closed""#);
    recorder.terminate().unwrap();
    assert_eq!(finish(recorder).0, 0, "{}", fs::read_to_string(&file).unwrap());
}

#[test]
fn a_replay_onto_a_bus_fails_if_the_kernel_refuses_every_datagram() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let chain = "add table ip t; add chain ip t c { type filter hook output priority 0; }";
    host.shell(&format!("nft '{chain}; add rule ip t c ip protocol udp drop'")).unwrap();
    let file = directory.path().join("incident");
    let lines = [
        json!({"format": "lineside-recording-1", "bus": "live", "patterns": ["a"], "started": ""}),
        json!({"at_us": 1, "event": "message", "publisher": "box", "epoch": "01", "stream": "a", "topic": "a",
               "seq": 1, "payload": "one"}),
        json!({"at_us": 2, "event": "end", "behind": false}),
    ];
    fs::write(&file, String::from_iter(lines.map(|line| format!("{line}\n")))).unwrap();
    assert_eq!(run(&host, &format!("replay {} --interface lo --onto training", file.display())).0, 1);
}

#[test]
fn a_recording_that_was_cut_short_does_not_replay_as_a_whole_one() {
    let directory = tempfile::tempdir().unwrap();
    for (name, expected) in [("ended", 0), ("killed", 3)] {
        let host = Namespace::new().unwrap();
        let mut publisher = start(&host, "pub a --interface lo");
        let file = directory.path().join(name);
        let mut recorder = start(&host, &format!("record {} a --interface lo", file.display()));
        eventually("it has subscribed", || file.exists().then_some(()));
        feed(&mut publisher, "one\n");
        eventually("it has the message", || fs::read_to_string(&file).ok()?.contains("\"one\"").then_some(()));
        if expected == 0 {
            recorder.terminate().unwrap();
            assert_eq!(finish(recorder).0, 0);
        } else {
            recorder.crash().unwrap();
        }
        assert_eq!(run(&host, &format!("replay {} --speed max", file.display())), (expected, "a one\n".into()));
    }
}

#[test]
fn a_replay_onto_a_bus_does_not_turn_a_gap_into_none() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("incident");
    let of_box = |mut line: Value| {
        let rest = json!({"at_us": 1, "publisher": "box", "epoch": "01", "stream": "a"});
        line.as_object_mut().unwrap().extend(rest.as_object().unwrap().clone());
        line
    };
    let lines = [
        json!({"format": "lineside-recording-1", "bus": "live", "patterns": ["a"], "started": ""}),
        of_box(json!({"event": "message", "topic": "a", "seq": 1, "payload": "one"})),
        of_box(json!({"event": "loss", "first": 2, "last": 9, "cause": "expired"})),
        of_box(json!({"event": "message", "topic": "a", "seq": 10, "payload": "ten"})),
    ];
    fs::write(&file, String::from_iter(lines.map(|line| format!("{line}\n")))).unwrap();
    let desk = start(&host, "sub a --json --bus training --interface lo --count 2 --timeout 60s --rewind 60s");
    eventually("the desk is up", || reading(&desk));
    let _replay = start(&host, &format!("replay {} --interface lo --onto training --hold", file.display()));
    let (code, seen) = finish(desk);
    assert_eq!(code, 3, "{seen}");
}

#[test]
fn a_recorded_loss_keeps_its_topic_and_one_that_has_none_gains_none() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("incident");
    let loss = r#"{"at_us":1,"event":"loss","publisher":"box","epoch":"0000000000000001","stream":"a","#;
    let lines = [
        r#"{"format":"lineside-recording-1","bus":"live","patterns":["a.*"],"started":""}"#,
        &format!(r#"{loss}"first":1,"last":3,"cause":"overtaken"}}"#),
        &format!(r#"{loss}"topic":"a.b","first":5,"last":9,"cause":"overtaken"}}"#),
    ];
    fs::write(&file, lines.join("\n") + "\n").unwrap();
    let (_, shown) = run(&host, &format!("replay {} --json", file.display()));
    let named = Vec::from_iter(parse_lines(&shown).iter().map(|it| (it["first"].clone(), it.get("topic").cloned())));
    assert_eq!(named, [(json!(1), None), (json!(5), Some(json!("a.b")))]);
}

/// Returns its path. Fields that a line lacks are those of one epoch and topic.
fn write_recording(directory: &Path, lines: &[Value]) -> String {
    let file = directory.join("incident");
    let mut text =
        format!("{}\n", json!({"format": "lineside-recording-1", "bus": "live", "patterns": ["a"], "started": ""}));
    for line in lines {
        let mut whole = json!({"at_us": 1, "publisher": "box", "epoch": "01", "stream": "a", "topic": "a"});
        whole.as_object_mut().unwrap().extend(line.as_object().unwrap().clone());
        text += &format!("{whole}\n");
    }
    fs::write(&file, text).unwrap();
    file.display().to_string()
}

/// Plays these lines onto the bus `training`, for a desk that is already there and runs this command.
fn rehearse(command: &str, lines: &[Value], watch: impl FnOnce(&mut dyn Iterator<Item = Value>)) {
    rehearse_with("", command, lines, watch);
}

fn rehearse_with(flags: &str, command: &str, lines: &[Value], watch: impl FnOnce(&mut dyn Iterator<Item = Value>)) {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = write_recording(directory.path(), lines);
    let mut desk = start(&host, &format!("{command} a --json --bus training --interface lo --timeout 60s"));
    eventually("the desk is up", || reading(&desk));
    let options = "--interface lo --onto training --hold --set close_linger=2s";
    let _replay = start(&host, &format!("replay {file} {options} {flags}"));
    watch(&mut follow(&mut desk));
}

#[test]
fn a_replay_onto_a_bus_loses_what_was_lost_and_crashes_where_its_publisher_did() {
    let lines = [
        json!({"event": "loss", "first": 1, "last": 2, "cause": "expired"}),
        json!({"event": "message", "seq": 3, "payload": "three"}),
        json!({"event": "loss", "first": 4, "last": 9, "cause": "expired"}),
        json!({"event": "message", "seq": 10, "payload": "ten"}),
        json!({"event": "loss", "first": 11, "last": null, "cause": "publisher_gone"}),
        json!({"event": "message", "epoch": "02", "seq": 1, "payload": "again"}),
    ];
    rehearse("sub --rewind 60s", &lines, |events| {
        let gist = |it: &Value| json!([it["event"], it["seq"], it["first"], it["last"]]);
        let told = events.filter(|it| it["stream"] == "a" || it["event"] == "closed").take(lines.len());
        assert_eq!(Vec::from_iter(told.map(|it| gist(&it))), Vec::from_iter(lines.iter().map(gist)));
    });
}

#[test]
fn a_replay_onto_a_bus_does_not_show_a_dead_publishers_state_as_live() {
    let lines = [
        json!({"event": "put", "key": "N17", "seq": null, "value": "clear"}),
        json!({"event": "in_step", "seq": 5}),
        json!({"event": "stale"}),
    ];
    rehearse("watch", &lines, |updates| {
        let told = updates.filter(|it| it["event"] == "stale" || it["event"] == "put");
        let mut told = Vec::from_iter(told.take(2).map(|it| it["event"].to_string()));
        told.sort();
        assert_eq!(told, ["\"put\"", "\"stale\""]);
    });
}

#[test]
fn a_replay_that_begins_after_a_publishers_death_never_shows_its_state_as_live() {
    let mut lines = vec![
        json!({"event": "put", "key": "N17", "seq": null, "value": "clear"}),
        json!({"event": "in_step", "seq": 5}),
    ];
    lines.extend([json!({"event": "synced", "pattern": "a", "publishers": ["box"]}), json!({"event": "stale"})]);
    rehearse_with("--from 1s --set behind_after=2s", "watch", &lines, |updates| {
        let told = updates.filter(|it| it["event"] == "stale" || it["event"] == "put");
        assert_eq!(kinds(&Vec::from_iter(told.take(1))), ["stale"]);
    });
}

/// They were declared after it was complete.
#[test]
fn a_replay_from_some_moment_is_complete_only_with_all_the_topics_of_that_moment() {
    let mut lines =
        vec![json!({"event": "in_step", "seq": 0}), json!({"event": "synced", "pattern": "a", "publishers": ["box"]})];
    for topic in (0..20).map(|n| format!("b.{n}")) {
        lines.push(json!({"event": "in_step", "topic": topic, "seq": 0}));
        lines.extend(
            (1..=1000).map(|n| json!({"event": "put", "topic": topic, "key": n.to_string(), "seq": n, "value": ""})),
        );
    }
    rehearse_with("--from 1s", "watch --expect box b.*", &lines, |updates| {
        let told = updates.take_while(|it| it["pattern"] != "b.*");
        assert_eq!(told.filter(|it| it["event"] == "put").count(), 20_000);
    });
}

/// The recorder was behind, and changes kept coming.
#[test]
fn a_replay_onto_a_bus_does_not_show_changes_that_were_stale_as_live() {
    let put = |seq: Value, value, at_us: u64| json!({"event": "put", "key": "N17", "seq": seq, "value": value, "at_us": at_us});
    let mut lines =
        vec![put(Value::Null, "clear", 1), json!({"event": "in_step", "seq": 5}), json!({"event": "stale"})];
    lines.extend((0..400).map(|n| put(json!(6 + n), if n < 399 { "late" } else { "last" }, 1_000_000 + n * 50_000)));
    rehearse("watch", &lines, |updates| {
        let mut is_stale = false;
        for update in updates.take_while(|it| it["value"] != "last") {
            match update["event"].as_str().unwrap() {
                event @ ("stale" | "fresh") => is_stale = event == "stale",
                _ if update["value"] == "late" => {
                    assert!(is_stale, "{update} was recorded as stale and is shown as live")
                }
                _ => {}
            }
        }
    });
}

/// The spell begins before the topic's first message, and that follows at once.
#[test]
fn a_replay_does_not_show_messages_that_came_while_the_recorder_was_behind_as_live() {
    let mut lines = vec![json!({"event": "behind", "lag_us": 900_000})];
    lines.extend((1..=50).map(|seq| json!({"event": "message", "seq": seq, "payload": "late", "at_us": seq * 20_000})));
    rehearse("sub --rewind 60s", &lines, |events| {
        let told = events.filter(|it| it["topic"] == "a").map(|it| it["event"].as_str().unwrap().to_owned());
        let told = Vec::from_iter(told.take(lines.len()));
        assert_eq!(told, Vec::from_iter(lines.iter().map(|it| it["event"].as_str().unwrap())));
    });
}

#[test]
fn a_replay_onto_a_bus_shows_state_as_out_of_date_after_a_loss_and_then_as_live_again() {
    let lines = [
        json!({"event": "put", "key": "N17", "seq": null, "value": "clear"}),
        json!({"event": "in_step", "seq": 5}),
        json!({"event": "loss", "first": 6, "last": 9, "cause": "expired"}),
        json!({"event": "out_of_date", "cause": "loss"}),
        json!({"event": "put", "key": "N17", "seq": null, "value": "danger", "at_us": 4_000_000}),
        json!({"event": "in_step", "seq": 10, "at_us": 4_000_000}),
    ];
    rehearse("watch", &lines, |updates| {
        let (mut has_lapsed, mut is_stale, mut value) = (false, false, Value::Null);
        for update in updates {
            match update["event"].as_str().unwrap() {
                "out_of_date" => has_lapsed = true,
                event @ ("stale" | "fresh") => is_stale = event == "stale",
                "put" => value = update["value"].clone(),
                _ => {}
            }
            if value == "danger" && !is_stale {
                return assert!(has_lapsed);
            }
        }
        panic!("it ended with {value}, and stale is {is_stale}");
    });
}

#[test]
fn a_replay_onto_a_bus_retires_the_topics_that_were_retired() {
    let lines = [
        json!({"event": "put", "key": "N17", "seq": null, "value": "danger"}),
        json!({"event": "in_step", "seq": 1}),
        json!({"event": "message", "topic": "log", "stream": "log", "seq": 1, "payload": "x"}),
        json!({"event": "retired", "topic": "log", "at_us": 10_000_000}),
        json!({"event": "out_of_date", "cause": "retired", "at_us": 10_000_000}),
        json!({"event": "delete", "key": "N17", "seq": null, "at_us": 10_000_000}),
        json!({"event": "removed", "at_us": 10_000_000}),
        json!({"event": "closed", "at_us": 12_000_000}),
    ];
    rehearse("sub log", &lines, |events| assert_eq!(events.filter(|it| it["event"] == "retired").take(2).count(), 2));
    rehearse("watch", &lines, |updates| assert_eq!(updates.filter(|it| it["cause"] == "retired").take(1).count(), 1));
}

/// The other publisher marks the end of the recording.
#[test]
fn a_replay_onto_a_bus_does_not_make_a_load_that_never_finished_complete() {
    let lines = [
        json!({"event": "put", "key": "N17", "seq": null, "value": "danger"}),
        json!({"event": "in_step", "seq": 5}),
        json!({"event": "out_of_date", "cause": "epoch_ended"}),
        json!({"event": "new_epoch", "epoch": "02"}),
        json!({"event": "put", "publisher": "other", "epoch": "03", "key": "end", "seq": null, "value": "", "at_us": 5_000_000}),
        json!({"event": "in_step", "publisher": "other", "epoch": "03", "seq": 1, "at_us": 5_000_000}),
    ];
    rehearse("watch", &lines, |updates| {
        let told = Vec::from_iter(updates.take_while(|it| it["key"] != "end"));
        assert!(kinds(&told).contains(&"put") && !kinds(&told).contains(&"delete"), "{told:?}");
    });
}

#[test]
fn a_replay_does_not_complete_a_first_life_one_of_whose_topics_never_came() {
    let stale = json!({"event": "stale", "topic": "b"});
    for of_the_other in
        [stale, json!({"event": "loss", "stream": "b", "first": 9, "last": null, "cause": "publisher_gone"})]
    {
        let lines = [
            json!({"event": "put", "key": "N17", "seq": null, "value": "danger"}),
            json!({"event": "in_step", "seq": 1}),
            json!({"event": "put", "publisher": "other", "epoch": "03", "key": "end", "seq": null, "value": "", "at_us": 3_000_000}),
            json!({"event": "in_step", "publisher": "other", "epoch": "03", "seq": 1, "at_us": 3_000_000}),
        ];
        let mut last = of_the_other;
        last["at_us"] = json!(3_000_000);
        rehearse("watch", &[&lines[..], &[last]].concat(), |updates| {
            let told = Vec::from_iter(updates.take_while(|it| it["key"] != "end"));
            assert!(!kinds(&told).contains(&"in_step"), "{told:?}");
        });
    }
}

#[test]
fn a_replay_deletes_no_keys_for_a_successor_of_which_the_recorder_had_only_one_topic() {
    // The first epoch lives for a while, since a new watch is not owed one that closes in its first 90 ms.
    let lines = [
        json!({"event": "put", "topic": "b", "key": "N19", "seq": null, "value": "danger"}),
        json!({"event": "in_step", "topic": "b", "seq": 1}),
        json!({"event": "out_of_date", "topic": "b", "cause": "epoch_ended", "at_us": 2_000_000}),
        json!({"event": "early", "epoch": "02", "topic": "b", "key": "N21", "seq": 1, "value": "clear", "at_us": 2_000_000}),
        json!({"event": "put", "epoch": "02", "key": "N17", "seq": null, "value": "danger", "at_us": 2_000_000}),
        json!({"event": "in_step", "epoch": "02", "seq": 1, "at_us": 2_000_000}),
        json!({"event": "put", "publisher": "other", "epoch": "03", "key": "end", "seq": null, "value": "", "at_us": 7_000_000}),
        json!({"event": "in_step", "publisher": "other", "epoch": "03", "seq": 1, "at_us": 7_000_000}),
    ];
    rehearse("watch b", &lines, |updates| {
        let told = Vec::from_iter(updates.take_while(|it| it["key"] != "end"));
        assert!(kinds(&told).contains(&"put") && !kinds(&told).contains(&"delete"), "{told:?}");
    });
}

#[test]
fn a_replay_does_not_complete_a_partly_recorded_successor_that_dropped_a_topic() {
    let lines = [
        json!({"event": "put", "topic": "b", "key": "N19", "seq": null, "value": "danger"}),
        json!({"event": "in_step", "topic": "b", "seq": 1}),
        json!({"event": "out_of_date", "topic": "b", "cause": "epoch_ended"}),
        json!({"event": "early", "epoch": "02", "key": "N21", "seq": 1, "value": "clear"}),
        json!({"event": "removed", "topic": "b"}),
        json!({"event": "put", "publisher": "other", "epoch": "03", "key": "end", "seq": null, "value": "", "at_us": 3_000_000}),
        json!({"event": "in_step", "publisher": "other", "epoch": "03", "seq": 1, "at_us": 3_000_000}),
    ];
    rehearse("watch", &lines, |updates| {
        let told = Vec::from_iter(updates.take_while(|it| it["key"] != "end"));
        assert!(!kinds(&told).contains(&"in_step"), "{told:?}");
    });
}

#[test]
fn in_a_replay_a_successor_with_no_topics_removes_those_of_the_life_before() {
    let lines = [
        json!({"event": "put", "key": "N19", "seq": null, "value": "danger"}),
        json!({"event": "in_step", "seq": 1}),
        json!({"event": "out_of_date", "cause": "epoch_ended", "at_us": 1_000_000}),
        json!({"event": "new_epoch", "epoch": "02", "at_us": 1_000_000}),
        json!({"event": "removed", "at_us": 1_000_000}),
    ];
    rehearse("watch", &lines, |updates| assert!(updates.filter(|it| it["event"] == "removed").take(1).count() == 1));
}

#[test]
fn a_replay_onto_a_bus_does_not_crash_a_publisher_that_came_back() {
    let lines = [
        json!({"event": "put", "key": "N17", "seq": null, "value": "clear"}),
        json!({"event": "in_step", "seq": 5}),
        json!({"event": "loss", "first": 6, "last": null, "cause": "publisher_gone"}),
        json!({"event": "out_of_date", "cause": "epoch_ended"}),
        json!({"event": "back"}),
        json!({"event": "in_step", "seq": 5}),
        json!({"event": "put", "key": "N17", "seq": 6, "value": "danger"}),
        json!({"event": "put", "publisher": "other", "epoch": "03", "key": "end", "seq": null, "value": "", "at_us": 4_000_000}),
        json!({"event": "in_step", "publisher": "other", "epoch": "03", "seq": 1, "at_us": 4_000_000}),
    ];
    rehearse("watch", &lines, |updates| {
        assert!(updates.filter(|it| it["event"] == "synced").any(|it| it["publishers"] == json!(["box", "other"])));
    });
}

#[test]
fn a_replay_from_the_middle_of_a_stale_spell_begins_behind() {
    let mut lines = vec![json!({"event": "behind", "lag_us": 900_000})];
    lines.extend(
        (1..=50).map(|n| json!({"event": "message", "seq": n, "payload": "late", "at_us": 1_000_000 + n * 20_000})),
    );
    rehearse_with("--from 1s", "sub --rewind 60s", &lines, |events| {
        let first = events.filter(|it| it["topic"] == "a").map(|it| it["event"].clone()).next();
        assert_eq!(first, Some(json!("behind")));
    });
}

/// Messages and state are recorded side by side, so a life's last change may come after its successor is told of.
#[test]
fn a_replay_does_not_turn_restarts_into_twins() {
    let mut lines = Vec::new();
    for life in 1..=8 {
        let [epoch, next] = [life, life + 1].map(|it| format!("{it:02x}"));
        let at_us = life * 300_000;
        lines.extend([
            json!({"event": "in_step", "epoch": epoch, "topic": "s", "seq": 0, "at_us": at_us - 100_000}),
            json!({"event": "message", "epoch": epoch, "seq": 1, "payload": "one", "at_us": at_us - 100_000}),
            json!({"event": "closed", "epoch": epoch, "at_us": at_us}),
            json!({"event": "new_epoch", "epoch": next, "at_us": at_us}),
        ]);
        let late = json!({"event": "put", "epoch": epoch, "topic": "s", "key": "k", "seq": 1, "value": "", "at_us": at_us + 100_000});
        lines.extend((life % 2 == 0).then_some(late));
    }
    lines.push(json!({"event": "message", "epoch": "09", "seq": 1, "payload": "last", "at_us": 3_000_000}));
    for speed in ["--speed 1", "--speed max"] {
        rehearse_with(speed, "sub --rewind 60s", &lines, |events| {
            let told = Vec::from_iter(events.take_while(|it| it["payload"] != "last"));
            assert!(!kinds(&told).contains(&"name_conflict"), "{speed}: {:?}", kinds(&told));
        });
    }
}

/// After a pause, the recorder's watcher goes straight to the last life.
#[test]
fn a_replay_does_not_turn_restarts_into_twins_when_a_later_lifes_state_was_recorded_first() {
    let mut lines = vec![json!({"event": "in_step", "epoch": "03", "topic": "s", "seq": 0})];
    for (epoch, at_us) in [("01", 300_000), ("02", 600_000), ("03", 900_000)] {
        let line = |event| json!({"event": event, "epoch": epoch, "seq": 1, "payload": epoch, "at_us": at_us});
        lines.extend(["new_epoch", "message"].map(line).into_iter().chain((epoch != "03").then(|| line("closed"))));
    }
    rehearse("sub --rewind 60s", &lines, |events| {
        let told = Vec::from_iter(events.take_while(|it| it["payload"] != "03"));
        let messages = told.iter().filter(|it| it["topic"] == "a" && it["event"] == "message").count();
        assert!(messages == 2 && !kinds(&told).contains(&"name_conflict"), "{:?}", kinds(&told));
    });
}

/// A desk orders lives by its own clock, which errs by a round trip.
#[test]
fn at_any_speed_it_leaves_time_between_the_lives_of_one_name() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let life = |n: u32| ["new_epoch", "closed"].map(|event| json!({"event": event, "epoch": format!("{n:02x}")}));
    let file = write_recording(directory.path(), &Vec::from_iter((1..=61).flat_map(life)));
    let started = Instant::now();
    run(&host, &format!("replay {file} --interface lo --onto training --speed max --set close_linger=10ms"));
    assert!(started.elapsed() >= Duration::from_millis(25) * 60, "{:?}", started.elapsed());
}

#[test]
fn a_fast_replay_of_many_jobs_does_not_run_out_of_descriptors() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let job = |n: u32| {
        ["new_epoch", "closed"]
            .map(|event| json!({"event": event, "publisher": format!("job{n}"), "epoch": format!("{n}")}))
    };
    let file = write_recording(directory.path(), &Vec::from_iter((1..=30).flat_map(job)));
    let mut lines = fs::read_to_string(&file).unwrap();
    lines += &format!("{}\n", json!({"at_us": 2, "event": "end", "behind": false}));
    fs::write(&file, lines).unwrap();
    let replay = format!("{LINESIDE} replay {file} --interface lo --onto training --set close_linger=1s");
    host.shell(&format!("ulimit -n 200; {replay}")).unwrap();
}

/// There are 16 ports for them, and the one that closes keeps its own while it lingers.
#[test]
fn a_restart_among_many_publishers_does_not_freeze_a_replay() {
    let message = |feed: u32, epoch: u32, seq: u32| {
        let (publisher, epoch) = (format!("feed{feed}"), format!("{epoch:02x}"));
        json!({"event": "message", "publisher": publisher, "epoch": epoch, "seq": seq, "payload": seq.to_string()})
    };
    let mut lines = Vec::from_iter((1..=17).map(|feed| message(feed, feed, 1)));
    let pause = json!({"event": "hearing", "at_us": 2_000_000});
    lines.extend([json!({"event": "closed", "publisher": "feed1"}), pause, message(1, 99, 1), message(2, 2, 2)]);
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = write_recording(directory.path(), &lines);
    let mut desk = start(&host, "sub a --json --bus training --interface lo --rewind 60s --timeout 60s");
    let _replay = start(&host, &format!("replay {file} --interface lo --onto training --hold --set close_linger=10m"));
    assert!(follow(&mut desk).any(|it| it["payload"] == "2"));
}

#[test]
fn record_does_not_end_well_if_it_heard_nobody_or_was_full_before_it_had_the_state() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let record = |name, flags| {
        run(&host, &format!("record {} a --interface lo {flags}", directory.path().join(name).display())).0
    };
    assert_eq!(record("deaf", "--timeout 700ms"), 3);
    let keys = directory.path().join("keys");
    fs::write(&keys, String::from_iter((0..20_000).map(|n| format!("key{n}=clear\n")))).unwrap();
    let publisher = start(&host, &format!("put a --load {} --interface lo", keys.display()));
    eventually("it is loaded", || (counter(&publisher, "messages_published") >= 20_000).then_some(()));
    assert_eq!(record("full", "--max-size 64KiB --timeout 60s"), 3);
}

/// The datagrams that have the one value are dropped.
#[test]
fn record_does_not_end_well_if_plain_messages_filled_it_before_it_had_the_state() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let state = start(&host, &format!("put a N17={} --interface lo", "x".repeat(1000)));
    let mut plain = start(&host, "pub b --rate 100 --interface lo");
    feed(&mut plain, "moved\n".repeat(6000));
    eventually("it is loaded", || (counter(&state, "messages_published") >= 1).then_some(()));
    let rule =
        "add table t; add chain t c { type filter hook input priority 0; }; add rule t c @ih,4000,32 0x78787878 drop";
    host.shell(&format!("nft '{rule}'")).unwrap();
    let file = directory.path().join("incident");
    assert_eq!(run(&host, &format!("record {} a b --interface lo --max-size 10KiB", file.display())).0, 3);
    assert!(!fs::read_to_string(file).unwrap().contains("N17"));
}

/// The spell is by then old, and it ends just after them.
#[test]
fn a_topic_that_begins_in_a_stale_spell_begins_behind_in_a_replay() {
    let lines = [
        json!({"event": "message", "stream": "b", "topic": "b", "seq": 1, "payload": "other"}),
        json!({"event": "behind", "topic": "b", "lag_us": 900_000}),
        json!({"event": "behind", "lag_us": 900_000, "at_us": 2_000_000}),
        json!({"event": "message", "seq": 1, "payload": "late", "at_us": 2_000_000}),
        json!({"event": "current", "at_us": 2_000_000}),
        json!({"event": "current", "topic": "b", "at_us": 2_000_000}),
    ];
    rehearse("sub", &lines, |events| {
        let first = events.filter(|it| it["topic"] == "a").map(|it| it["event"].clone()).next();
        assert_eq!(first, Some(json!("behind")));
    });
}

#[test]
fn a_state_topic_that_begins_in_a_stale_spell_begins_stale_in_a_replay() {
    let lines = [
        json!({"event": "in_step", "topic": "b", "seq": 0}),
        json!({"event": "stale", "topic": "b"}),
        json!({"event": "stale", "at_us": 2_000_000}),
        json!({"event": "in_step", "seq": 0, "at_us": 2_000_000}),
        json!({"event": "put", "key": "N17", "seq": 1, "value": "late", "at_us": 2_000_000}),
        json!({"event": "fresh", "at_us": 2_000_000}),
        json!({"event": "fresh", "topic": "b", "at_us": 2_000_000}),
    ];
    rehearse("watch", &lines, |updates| {
        let told = Vec::from_iter(updates.take_while(|it| it["value"] != "late"));
        assert!(kinds(&told).contains(&"stale"), "{told:?}");
    });
}

/// A quarter of a second for each would outlast the desk.
#[test]
fn many_such_topics_do_not_hold_a_replay_up() {
    let mut lines = vec![json!({"event": "in_step", "seq": 0}), json!({"event": "stale"})];
    for topic in (0..400).map(|n| format!("b.{n}")) {
        lines.push(json!({"event": "in_step", "topic": topic, "seq": 0, "at_us": 1_000_000}));
        lines.push(json!({"event": "put", "topic": topic, "key": "N17", "seq": 1, "value": "", "at_us": 1_000_000}));
    }
    lines.push(json!({"event": "put", "key": "N17", "seq": 1, "value": "last", "at_us": 1_000_000}));
    rehearse("watch", &lines, |updates| assert!(updates.filter(|it| it["value"] == "last").take(1).count() == 1));
}

/// The recorder was cut off from all of it, and was told of it afterwards.
#[test]
fn a_life_that_was_only_named_does_not_end_its_successor_in_a_replay() {
    let lines = [
        json!({"event": "message", "epoch": "02", "seq": 1, "payload": "one"}),
        json!({"event": "loss", "first": 1, "last": 10, "cause": "publisher_gone"}),
        json!({"event": "message", "publisher": "other", "epoch": "03", "seq": 1, "payload": "other"}),
        json!({"event": "message", "epoch": "02", "seq": 2, "payload": "two", "at_us": 4_000_000}),
    ];
    rehearse("sub --rewind 60s", &lines, |events| {
        assert!(events.take_while(|it| it["payload"] != "two").any(|it| it["payload"] == "other"));
    });
}

/// Two lives come and go while the recorder is paused. Its watcher would have only the sum of the second.
#[test]
fn a_recording_has_the_first_changes_of_each_life() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("incident");
    let mut recorder = start(&host, &format!("record {} a --interface lo", file.display()));
    eventually("it records", || fs::read_to_string(&file).ok().filter(|text| !text.is_empty()));
    recorder.pause().unwrap();
    let _lives = ["N17=danger\nN17=clear\n", "N17=caution\nN17=\n"].map(|changes| {
        let mut life = start(&host, "put a --follow --name box --interface lo --set close_linger=60s");
        feed(&mut life, changes);
        eventually("they are sent", || (counter(&life, "messages_published") >= 2).then_some(()));
        life.terminate().unwrap();
        eventually("it has closed", || (!run(&host, "ls --interface lo --json").1.contains("\"live\"")).then_some(()));
        life
    });
    recorder.resume().unwrap();
    eventually("the file has them", || {
        let text = fs::read_to_string(&file).unwrap();
        ["danger", "clear", "caution"].iter().all(|value| text.contains(&format!("\"{value}\""))).then_some(())
    });
}

/// One was recorded after the state that includes it, and another twice. The third was lost.
#[test]
fn a_replay_onto_a_bus_plays_them_once_and_in_order() {
    let early = |seq: u64, key, value| json!({"event": "early", "seq": seq, "key": key, "value": value});
    let put = |seq: Value, value| json!({"event": "put", "seq": seq, "key": "N17", "value": value});
    let lines = [
        early(1, "N18", "danger"),
        early(5, "N17", "last"),
        put(Value::Null, "clear"),
        json!({"event": "in_step", "seq": 4}),
        early(2, "N17", "caution"),
        put(json!(5), "last"),
    ];
    rehearse("sub --rewind 60s", &lines, |events| {
        let changes = events.filter(|it| it["key"].is_string()).map(|it| format!("{} {}", it["key"], it["value"]));
        let changes = Vec::from_iter(changes.take(5)).join(", ").replace('"', "");
        assert_eq!(changes, "N18 danger, N17 caution, N18 null, N17 clear, N17 last");
    });
}

fn assert_replay_ends_live(lines: &[Value]) {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = write_recording(directory.path(), lines);
    let _replay = start(&host, &format!("replay {file} --interface lo --onto training --hold"));
    let get = || run(&host, "get a --bus training --interface lo --timeout 2s");
    // A doubt takes a moment to show.
    for _ in 0..2 {
        std::thread::sleep(std::time::Duration::from_millis(500));
        eventually("it is live", || (get() == (0, "a N17=danger\n".to_owned())).then_some(()));
    }
}

/// The second time, it is not called one again.
#[test]
fn a_replay_onto_a_bus_lets_a_life_go_on_that_came_back_as_a_twin() {
    for back in [json!({"event": "name_conflict"}), json!({"event": "in_step", "seq": 5})] {
        assert_replay_ends_live(&[
            json!({"event": "put", "key": "N17", "seq": null, "value": "clear"}),
            json!({"event": "in_step", "seq": 5}),
            json!({"event": "loss", "first": 6, "last": null, "cause": "publisher_gone"}),
            back,
            json!({"event": "put", "key": "N17", "seq": 6, "value": "danger"}),
        ]);
    }
}

/// Its keys had become the standby's, so the recorder's watcher gave no differences.
#[test]
fn a_replay_gives_a_life_that_came_back_as_a_twin_the_state_that_it_had_by_then() {
    assert_replay_ends_live(&[
        json!({"event": "put", "key": "N17", "seq": null, "value": "clear"}),
        json!({"event": "put", "key": "N19", "seq": null, "value": "clear"}),
        json!({"event": "in_step", "seq": 2}),
        json!({"event": "put", "epoch": "02", "key": "N17", "seq": null, "value": "danger"}),
        json!({"event": "delete", "epoch": "02", "key": "N19", "seq": null}),
        json!({"event": "in_step", "epoch": "02", "seq": 1}),
        json!({"event": "name_conflict"}),
        json!({"event": "out_of_date", "epoch": "02", "cause": "epoch_ended"}),
        json!({"event": "in_step", "seq": 4}),
    ]);
}

/// The publisher's port is one that is knocked at only once a second.
#[test]
fn sub_with_peers_looks_for_new_publishers_before_it_ends_well() {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    let _other = start(network.host(0), "pub other --set unicast_ports=15000");
    let mut desk =
        start(network.host(1), &format!("sub a --raw --set peers={}:15000-15015", lineside_testnet::address_of(0)));
    eventually("it has settled", || (counter(&desk, "publishers") > 0).then_some(()));
    std::thread::sleep(std::time::Duration::from_millis(500));
    let mut publisher = start(network.host(0), "pub a --set unicast_ports=15009");
    feed(&mut publisher, "one\n");
    std::thread::sleep(std::time::Duration::from_millis(50));
    let was_up = reading(&publisher).is_some();
    desk.terminate().unwrap();
    let (code, out) = finish(desk);
    assert!(code == 3 || out == "one\n" || !was_up, "{code}: {out}");
}

#[test]
fn a_printed_replay_does_not_end_on_one_that_was_recorded_late() {
    let lines = [
        json!({"event": "put", "seq": null, "key": "N17", "value": "danger"}),
        json!({"event": "in_step", "seq": 2}),
        json!({"event": "early", "seq": 1, "key": "N17", "value": "clear"}),
    ];
    let directory = tempfile::tempdir().unwrap();
    let file = write_recording(directory.path(), &lines);
    assert_eq!(run(&Namespace::new().unwrap(), &format!("replay {file}")).1, "a N17=danger\n");
}

#[test]
fn a_replay_from_the_middle_of_a_load_does_not_stay_behind() {
    assert_replay_ends_live(&[
        json!({"event": "behind", "lag_us": 900_000}),
        json!({"event": "early", "seq": 2, "key": "N17", "value": "danger"}),
        json!({"event": "current"}),
        json!({"event": "put", "seq": null, "key": "N17", "value": "danger"}),
        json!({"event": "in_step", "seq": 2}),
    ]);
}

/// The recorder's subscriber stays behind on the topic, for another publisher of it has died.
#[test]
fn a_standbys_state_ends_live_in_a_replay_though_the_recorder_stayed_behind_on_its_topic() {
    let behind = json!({"event": "behind", "lag_us": 900_000});
    let early = json!({"event": "early", "seq": 1, "key": "N17", "value": "danger"});
    let [put, in_step] =
        [json!({"event": "put", "seq": null, "key": "N17", "value": "danger"}), json!({"event": "in_step", "seq": 1})];
    assert_replay_ends_live(&[put.clone(), in_step.clone(), behind.clone()]);
    assert_replay_ends_live(&[behind, early, put, in_step]);
}

#[test]
fn replayed_state_stays_fresh_while_a_plain_topic_of_its_publisher_is_behind() {
    let lines = [
        json!({"event": "put", "seq": null, "key": "N17", "value": "danger"}),
        json!({"event": "in_step", "seq": 1}),
        json!({"event": "message", "topic": "log", "stream": "log", "seq": 1, "payload": "x"}),
        json!({"event": "behind", "topic": "log", "lag_us": 900_000, "at_us": 1_000_000}),
        json!({"event": "put", "publisher": "other", "epoch": "03", "key": "end", "seq": null, "value": "", "at_us": 20_000_000}),
        json!({"event": "in_step", "publisher": "other", "epoch": "03", "seq": 1, "at_us": 20_000_000}),
    ];
    rehearse("watch", &lines, |updates| {
        let mut told = updates.skip_while(|it| it["key"] != "N17").take_while(|it| it["key"] != "end");
        assert!(told.all(|it| it["event"] != "stale"), "the standby went stale");
    });
}

#[test]
fn a_replay_that_begins_after_the_first_change_of_an_elder_twin_does_not_end_the_younger() {
    let lines = [
        json!({"event": "name_conflict", "epoch": "02"}),
        json!({"event": "put", "seq": null, "key": "N17", "value": "danger"}),
        json!({"event": "in_step", "seq": 1}),
        json!({"event": "early", "epoch": "02", "seq": 7, "key": "N17", "value": "clear", "at_us": 2_000_000}),
        json!({"event": "put", "publisher": "other", "epoch": "03", "key": "end", "seq": null, "value": "", "at_us": 6_000_000}),
        json!({"event": "in_step", "publisher": "other", "epoch": "03", "seq": 1, "at_us": 6_000_000}),
    ];
    rehearse_with("--from 1s", "watch", &lines, |updates| {
        let told = Vec::from_iter(updates.take_while(|it| it["key"] != "end"));
        assert!(kinds(&told).contains(&"in_step") && !kinds(&told).contains(&"out_of_date"), "{told:?}");
    });
}

#[test]
fn a_replayed_plain_topic_falls_behind_and_recovers_though_its_publisher_keeps_state() {
    let lines = [
        json!({"event": "put", "topic": "state", "seq": null, "key": "N17", "value": "danger"}),
        json!({"event": "in_step", "topic": "state", "seq": 1}),
        json!({"event": "message", "seq": 1, "payload": "x"}),
        json!({"event": "behind", "lag_us": 900_000, "at_us": 2_000_000}),
        json!({"event": "message", "seq": 2, "payload": "late", "at_us": 4_000_000}),
        json!({"event": "current", "at_us": 6_000_000}),
    ];
    rehearse("sub --rewind 60s", &lines, |events| {
        let mut of_topic = events.filter(|it| it["topic"] == "a");
        let before = Vec::from_iter(of_topic.by_ref().take_while(|it| it["payload"] != "late"));
        assert_eq!(kinds(&before).into_iter().rfind(|&it| it != "message"), Some("behind"), "{before:?}");
        assert_eq!(of_topic.next().unwrap()["event"], "current");
    });
}

#[test]
fn a_replay_from_the_middle_goes_on_with_an_idle_twin_when_its_elder_first_speaks() {
    let first_change = json!({"event": "early", "seq": 1, "key": "N17", "value": "clear"});
    for mut line in
        [first_change, json!({"event": "message", "topic": "log", "stream": "log", "seq": 1, "payload": "x"})]
    {
        (line["epoch"], line["at_us"]) = (json!("02"), json!(2_000_000));
        let lines = [
            json!({"event": "name_conflict", "epoch": "02"}),
            json!({"event": "put", "seq": null, "key": "N17", "value": "danger"}),
            json!({"event": "in_step", "seq": 1}),
            line,
            json!({"event": "put", "publisher": "other", "epoch": "03", "key": "end", "seq": null, "value": "", "at_us": 6_000_000}),
            json!({"event": "in_step", "publisher": "other", "epoch": "03", "seq": 1, "at_us": 6_000_000}),
        ];
        rehearse_with("--from 1s", "watch", &lines, |updates| {
            let told = Vec::from_iter(updates.take_while(|it| it["key"] != "end"));
            assert!(kinds(&told).contains(&"in_step") && !kinds(&told).contains(&"out_of_date"), "{told:?}");
        });
    }
}

#[test]
fn a_recording_has_the_changes_of_an_elder_twin() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("incident");
    let await_line = |text: &str| {
        eventually(text, || fs::read_to_string(&file).is_ok_and(|it| it.contains(text)).then_some(()));
    };
    let mut elder = start(&host, "put a N17=first --follow --name box --interface lo");
    let _recorder = start(&host, &format!("record {} a --interface lo", file.display()));
    await_line("first");
    let _younger = start(&host, "put a N17=second --name box --interface lo");
    await_line("second");
    await_line("name_conflict");
    feed(&mut elder, "N17=third\n");
    await_line("third");
}

#[test]
fn a_recording_has_the_changes_of_an_elder_twin_if_both_twins_began_before_it() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("incident");
    let await_line = |text: &str| {
        eventually(text, || fs::read_to_string(&file).is_ok_and(|it| it.contains(text)).then_some(()));
    };
    let mut twins = ["first", "second"].map(|value| {
        let twin = start(&host, &format!("put a N17={value} --follow --name box --interface lo"));
        eventually("it has begun", || (counter(&twin, "messages_published") >= 1).then_some(()));
        twin
    });
    let _recorder = start(&host, &format!("record {} a --interface lo", file.display()));
    await_line("second");
    await_line("name_conflict");
    feed(&mut twins[0], "N17=third\n");
    await_line("third");
}

#[test]
fn a_desk_with_peers_has_all_of_a_replay_that_has_more_feeds_than_ports() {
    let network = Network::with_hosts(2).unwrap();
    network.drop_matching(Link::Host(1), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    let message = |n| json!({"event": "message", "publisher": format!("box{n}"), "epoch": format!("{n}"), "seq": 1, "payload": "x"});
    let directory = tempfile::tempdir().unwrap();
    let file = write_recording(directory.path(), &Vec::from_iter((1..=18).map(message)));
    let _replay = start(network.host(0), &format!("replay {file} --onto training --hold"));
    let options = format!("--bus training --rewind 60s --timeout 30s --set peers={}", lineside_testnet::address_of(0));
    assert_eq!(run(network.host(1), &format!("sub a --raw --count 18 {options}")), (0, "x\n".repeat(18)));
}

/// Its port is one that is knocked at only once a second.
#[test]
fn record_with_peers_does_not_end_well_without_the_state_of_a_new_publisher() {
    let (network, directory) = (Network::with_hosts(2).unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("incident");
    network.drop_matching(Link::Host(1), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    let _other = start(network.host(0), "put a.1 N17=other --set unicast_ports=15000");
    let peers = format!("peers={}:15000-15015", lineside_testnet::address_of(0));
    let mut recorder = start(network.host(1), &format!("record {} a.* --set {peers}", file.display()));
    eventually("it has settled", || fs::read_to_string(&file).ok().filter(|it| it.contains("synced")));
    let publisher = start(network.host(0), "put a.2 N17=danger --set unicast_ports=15009");
    eventually("it is up", || reading(&publisher));
    recorder.terminate().unwrap();
    let (code, text) = (finish(recorder).0, fs::read_to_string(&file).unwrap());
    assert!(code == 3 || parse_lines(&text).iter().any(|it| it["event"] == "in_step" && it["topic"] == "a.2"));
}
