//! `pub` and `put` as members of a feed, and what `sub`, `watch`, `record` and `replay` make of it.

use std::fs;
use std::process::Stdio;

use lineside_testnet::{Link, Namespace, Network, Process};
use serde_json::Value;

use crate::shell::{eventually, feed, finish, follow, parse_lines, run, start, start_with_log};

fn member(host: &Namespace, command: &str, name: &str) -> Process {
    start(host, &format!("{command} --member {name} --run 1 --alive-within 10min"))
}

/// The lines up to the first that has this field.
fn until(lines: &mut impl Iterator<Item = Value>, field: &str, value: &str) -> Vec<Value> {
    let mut seen = Vec::<Value>::new();
    while seen.last().is_none_or(|it| it[field] != value) {
        seen.push(lines.next().unwrap_or_else(|| panic!("no {value} in {seen:#?}")));
    }
    seen
}

fn all(lines: &[Value], event: &str, field: &str) -> Vec<Value> {
    lines.iter().filter(|it| it["event"] == event).map(|it| it[field].clone()).collect()
}

#[test]
fn a_keyed_feed_on_two_lans_loses_a_lan_and_each_member_in_turn_but_no_number() {
    let (network, directory) = (Network::with_hosts(3).unwrap(), tempfile::tempdir().unwrap());
    let (_spare, key) = (network.second_lan().unwrap(), directory.path().join("key"));
    run(network.host(0), &format!("keygen {}", key.display()));
    let bus = format!("--interface eth0,eth1 --set key_file={}", key.display());
    let mut desk = start(network.host(2), &format!("sub alarm --json --rewind 60s --timeout 60s {bus}"));
    let open = |host, name| member(network.host(host), &format!("pub alarm --name feed {bus}"), name);
    let (mut lines, mut a, mut b) = (follow(&mut desk), open(0, "a"), open(1, "b"));
    feed(&mut a, "1 one\n2 two\n");
    let mut seen = until(&mut lines, "payload", "two");
    feed(&mut b, "1 one\r\n\r\n2 wrong\r\n3 three\r\n");
    seen.extend(until(&mut lines, "payload", "three"));
    network.cut(Link::Host(2)).unwrap();
    a.crash().unwrap();
    feed(&mut b, "4 four\n");
    seen.extend(until(&mut lines, "event", "spare_lost"));
    let mut a = member(network.host(0), &format!("pub alarm --name feed --after 4 {bus}"), "a");
    feed(&mut a, "\n");
    seen.extend(until(&mut lines, "event", "spare_back"));
    // For all that the desk knows, `a` lived until its successor began. So `b` must vouch for that time before it goes.
    feed(&mut b, "5 five\n");
    seen.extend(until(&mut lines, "payload", "five"));
    feed(&mut b, "-\n");
    seen.extend(until(&mut lines, "event", "spare_lost"));
    feed(&mut a, "5 five\n6 six\n");
    seen.extend(until(&mut lines, "payload", "six"));
    assert_eq!(all(&seen, "message", "seq"), [1, 2, 3, 4, 5, 6]);
    assert_eq!(all(&seen, "message", "publisher"), ["feed"; 6]);
    assert_eq!(all(&seen, "disagreement", "seq"), [2]);
    assert_eq!(all(&seen, "loss", "cause"), [""; 0]);
}

#[test]
fn a_members_death_is_no_loss_in_a_recording_or_its_replay() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = directory.path().join("day");
    let mut recorder = start(&host, &format!("record {} > --interface lo", file.display()));
    eventually("it has subscribed", || file.exists().then_some(()));
    let recorded = |text: &str| eventually(text, || fs::read_to_string(&file).ok()?.contains(text).then_some(()));
    let open = |name| {
        ["pub alarm --after 0 --name news", "put td X=1 --follow --name box"]
            .map(|it| member(&host, &format!("{it} --interface lo"), name))
    };
    let send = |members: &mut [Process; 2], number: u64, value: &str| {
        members.iter_mut().for_each(|it| feed(it, format!("{number} K={value}\n")));
        recorded(&format!(r#""payload":"K={value}""#));
        recorded(&format!(r#""value":"{value}""#));
    };
    let (mut a, mut b) = (open("a"), open("b"));
    // A change that is made before the recorder has met its member reaches it only in a snapshot.
    ["box/a", "box/b", "synced"].into_iter().for_each(recorded);
    send(&mut a, 1, "two");
    b.iter_mut().for_each(|it| feed(it, "1 K=two\n"));
    send(&mut b, 2, "three");
    a.iter_mut().for_each(|it| it.crash().unwrap());
    recorded("member_lost");
    // Its successor ends the dead life, as a window's silence would.
    let mut a = ["pub alarm --after 2 --name news", "put td X=1 K=three --after 2 --follow --name box"]
        .map(|it| member(&host, &format!("{it} --interface lo"), "a"));
    b.iter_mut().for_each(|it| feed(it, "3 K=four\n"));
    send(&mut a, 3, "four");
    recorder.terminate().unwrap();
    assert_eq!(finish(recorder).0, 0, "{}", fs::read_to_string(&file).unwrap());
    let (code, out) = run(&host, &format!("replay {} --json --speed max", file.display()));
    assert_eq!(code, 0);
    assert_eq!(all(&parse_lines(&out), "message", "seq"), [1, 2, 3]);

    let training = "--json --timeout 60s --bus training --interface lo";
    let mut desk = start(&host, &format!("sub alarm --rewind 60s {training}"));
    let mut screen = start(&host, &format!("watch td {training}"));
    let _replay = start(&host, &format!("replay {} --onto training --hold --interface lo", file.display()));
    let seen = until(&mut follow(&mut desk), "payload", "K=four");
    assert_eq!(all(&seen, "message", "publisher"), ["news"; 3]);
    assert_eq!(all(&seen, "loss", "publisher"), [""; 0]);
    let seen = until(&mut follow(&mut screen), "value", "four");
    assert!(all(&seen, "put", "publisher").iter().all(|it| it == "box"), "{seen:#?}");
}

#[test]
fn state_from_a_member_with_no_input_is_stale_until_an_empty_line() {
    let host = Namespace::new().unwrap();
    let mut screen = start(&host, "watch td --json --timeout 60s --interface lo");
    let mut a =
        start(&host, "put td X=1 --after 1 --follow --name box --member a --run 1 --alive-within 2s --interface lo");
    let mut lines = follow(&mut screen);
    until(&mut lines, "event", "stale");
    eventually("`get` says so", || (run(&host, "get td --timeout 1s --interface lo").0 != 0).then_some(()));
    feed(&mut a, "\n");
    until(&mut lines, "event", "fresh");
}

#[test]
fn a_member_whose_source_has_gone_is_stale_until_an_empty_line() {
    let host = Namespace::new().unwrap();
    let mut screen = start(&host, "watch td --json --timeout 60s --interface lo");
    let mut a = member(&host, "put td X=1 --after 1 --follow --name box --interface lo", "a");
    let mut lines = follow(&mut screen);
    until(&mut lines, "event", "synced");
    feed(&mut a, "-\n");
    eventually("`get` fails", || (run(&host, "get td --timeout 2s --interface lo").0 != 0).then_some(()));
    feed(&mut a, "2 X=2\n");
    until(&mut lines, "value", "2");
    assert_eq!(run(&host, "get td --timeout 2s --interface lo").0, 1, "the change may be of a backlog");
    feed(&mut a, "\n");
    eventually("`get` works", || (run(&host, "get td --timeout 2s --interface lo").0 == 0).then_some(()));
}

#[test]
fn a_members_loaded_state_is_not_live_before_its_source_has_spoken() {
    let (host, file) = (Namespace::new().unwrap(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&file, "X=1\n").unwrap();
    let mut screen = start(&host, "watch td --json --timeout 60s --interface lo");
    let command = format!("put td --load {} --after 1 --follow --name box --interface lo", file.path().display());
    let mut a = member(&host, &command, "a");
    let mut lines = follow(&mut screen);
    until(&mut lines, "value", "1");
    assert_eq!(run(&host, "get td --timeout 2s --interface lo").0, 1);
    feed(&mut a, "\n");
    eventually("`get` works", || (run(&host, "get td --timeout 2s --interface lo").0 == 0).then_some(()));
}

#[test]
fn a_member_whose_rate_holds_its_input_back_is_not_current() {
    let host = Namespace::new().unwrap();
    let mut desk = start(&host, "sub alarm --json --rewind 60s --timeout 60s --interface lo");
    let mut slow = member(&host, "pub alarm --name feed --rate 10 --interface lo", "a");
    feed(&mut slow, String::from_iter((1..=2000).map(|n| format!("{n} {n}\n"))));
    let seen = until(&mut follow(&mut desk), "payload", "20");
    let last = seen.iter().rfind(|it| it["topic"] == "alarm" && (it["event"] == "behind" || it["event"] == "current"));
    assert!(last.is_some_and(|it| it["event"] == "behind"), "{seen:#?}");
}

#[test]
fn a_member_needs_a_run_and_its_lines_can_skip_numbers_and_end_that() {
    let host = Namespace::new().unwrap();
    assert_eq!(run(&host, "pub alarm one --name feed --member a --alive-within 10min --interface lo").0, 2);
    let mut desk = start(&host, "sub alarm --json --rewind 60s --timeout 60s --interface lo");
    let mut lines = follow(&mut desk);
    let mut a = member(&host, "pub alarm --name feed --interface lo", "a");
    feed(&mut a, "1 one\nskip 1023\n1024 two\nend\n");
    let mut seen = until(&mut lines, "event", "closed");
    let _b = start(&host, "pub alarm three --name feed --member b --run 2 --alive-within 10min --interface lo");
    seen.extend(until(&mut lines, "payload", "three"));
    assert_eq!(all(&seen, "message", "seq"), [1, 1024, 1]);
    assert_eq!(all(&seen, "message", "epoch"), [1, 1, 2].map(|run| format!("{run:016x}")));
    assert_eq!((all(&seen, "closed", "publisher")[0].as_str(), all(&seen, "loss", "cause")), (Some("feed"), vec![]));
}

#[test]
fn get_says_that_members_disagree() {
    let host = Namespace::new().unwrap();
    let _members =
        ["a", "b"].map(|it| member(&host, &format!("put td X={it} --after 5 --name box --interface lo"), it));
    eventually("it names the topic", || {
        let mut get = start_with_log(&host, "get td --timeout 1s --interface lo", Stdio::piped());
        let said = std::io::read_to_string(get.stderr.take().unwrap()).unwrap();
        (finish(get).0 == 1 && said.contains("of its feed disagree about td")).then_some(())
    });
}
