//! `lineside pub --input jsonl`

use std::io::{BufRead, Write};

use base64::prelude::{BASE64_STANDARD, Engine};
use lineside_testnet::{Namespace, Process, mortal};
use serde_json::{Value, json};

use crate::shell::{LINESIDE, counter, eventually, feed, finish, follow, follow_lasting, run, start, start_with_log};

fn lines(values: impl IntoIterator<Item = Value>) -> String {
    values.into_iter().map(|it| format!("{it}\n")).collect()
}

fn sub(host: &Namespace, bus: &str) -> Process {
    start(host, &format!("sub trip.> --json --rewind 60s --timeout 100s --interface lo --bus {bus}"))
}

#[test]
fn what_sub_writes_is_published_again_byte_for_byte() {
    let (host, mut rng) = (Namespace::new().unwrap(), fastrand::Rng::with_seed(1));
    let mut payloads = vec![Vec::new(), "two\r\nlines \u{2028} é".into(), vec![1; lineside::MAX_MESSAGE_BYTES]];
    payloads.extend((0..100).map(|_| Vec::from_iter((0..rng.usize(..500)).map(|_| rng.u8(..)))));
    let sent = Vec::from_iter(payloads.iter().enumerate().map(|(n, it)| (format!("trip.{}", n % 3), it.clone())));

    let mut first = start(&host, "pub trip.> --input jsonl --interface lo --bus old");
    let input = lines(sent.iter().map(|it| json!({ "topic": it.0, "payload_base64": BASE64_STANDARD.encode(&it.1) })));
    feed(&mut first, input + &lines([json!({ "event": "retired", "topic": "trip.0" })]));
    let (mut middle, mut second) =
        (sub(&host, "old"), start(&host, "pub trip.> --input jsonl --interface lo --bus new"));
    let (mut from, mut to) = (middle.stdout.take().unwrap(), second.stdin.take().unwrap());
    std::thread::spawn(move || std::io::copy(&mut from, &mut to));

    let mut desk = sub(&host, "new");
    let events = follow_lasting(&mut desk).filter(|it| it["event"] != "new_epoch").take(sent.len() + 1);
    let (messages, others): (Vec<_>, Vec<_>) = events.partition(|it| it["event"] == "message");
    let payload = |it: &Value| match it["payload"].as_str() {
        Some(text) => text.as_bytes().to_vec(),
        None => BASE64_STANDARD.decode(it["payload_base64"].as_str().unwrap()).unwrap(),
    };
    let got = Vec::from_iter(messages.iter().map(|it| (it["topic"].as_str().unwrap().to_owned(), payload(it))));
    let [sent, got] = [sent, got].map(|mut all| {
        all.sort_by(|a, b| a.0.cmp(&b.0));
        all
    });
    assert!(sent == got);
    assert_eq!([&others[0]["event"], &others[0]["topic"]], ["retired", "trip.0"]);
}

#[test]
fn two_members_publish_each_numbered_line_once() {
    let host = Namespace::new().unwrap();
    let mut desk = sub(&host, "a");
    let member = |name| {
        let role = format!("--name trips --member {name} --run 1 --alive-within 60s");
        start(&host, &format!("pub trip.> --input jsonl {role} --interface lo --bus a"))
    };
    let input = |last| lines((1..=last).map(|n| json!({ "topic": "trip.1", "number": n, "payload": format!("m{n}") })));
    let (mut a, mut b) = (member("a"), member("b"));
    feed(&mut a, input(3));
    feed(&mut b, input(6));
    let messages = follow_lasting(&mut desk).filter(|it| it["event"] == "message").take(6);
    assert_eq!(Vec::from_iter(messages.map(|it| it["payload"].clone())), ["m1", "m2", "m3", "m4", "m5", "m6"]);
}

#[test]
fn a_bad_line_ends_it_with_that_lines_number_and_a_loss_upstream_gives_3() {
    let host = Namespace::new().unwrap();
    for (line, code, words) in [
        (r#"{"topic":"other","payload":"x"}"#, 1, "line 2: its topic other does not match trip.>"),
        (r#"{"topic":"trip.A..N","payload":"x"}"#, 1, "line 2: "),
        (r#"{"payload":"x"}"#, 1, "line 2: it needs a `topic`"),
        ("trip.1 x", 1, "line 2: "),
        (r#"{"event":"loss","stream":"trip.1","first":2,"last":4}"#, 3, "LOST"),
        (r#"{"event":"behind","topic":"trip.1"}"#, 0, ""),
    ] {
        let log = tempfile::NamedTempFile::new().unwrap();
        let mut publisher = start_with_log(&host, "pub trip.> --input jsonl --interface lo", log.reopen().unwrap());
        feed(&mut publisher, format!("\u{feff}{{\"topic\":\"trip.1\",\"payload\":\"x\"}}\r\n{line}\r\n"));
        drop(publisher.stdin.take());
        let (exit, said) = (finish(publisher).0, std::fs::read_to_string(log.path()).unwrap());
        assert!(exit == code && said.contains(words), "{line}: {exit}: {said}");
    }
}

fn message(topic: &str, payload: impl ToString) -> Value {
    json!({ "topic": topic, "payload": payload.to_string() })
}

/// The payloads, and the streams of the notices of loss, up to this payload.
fn story(events: &mut impl Iterator<Item = Value>, last: &str) -> Vec<String> {
    let mut story = Vec::<String>::new();
    while story.last().is_none_or(|it| it != last) {
        let event = events.next().unwrap_or_else(|| panic!("no {last} in {story:?}"));
        match event["event"].as_str().unwrap() {
            "message" => story.push(event["payload"].as_str().unwrap().to_owned()),
            "loss" => story.push(format!("loss of {}", event["stream"].as_str().unwrap())),
            _ => {}
        }
    }
    story
}

#[test]
fn a_topic_of_the_greatest_length_crosses() {
    let (host, topic) = (Namespace::new().unwrap(), format!("{:x<200}", "trip."));
    let (mut desk, mut publisher) = (sub(&host, "a"), start(&host, "pub trip.> --input jsonl --interface lo --bus a"));
    feed(&mut publisher, lines([message(&topic, "long")]));
    drop(publisher.stdin.take());
    assert_eq!(finish(publisher).0, 0);
    assert_eq!(follow(&mut desk).find(|it| it["event"] == "message").unwrap()["topic"], topic);
}

#[test]
fn a_loss_upstream_reaches_desks_in_its_place_and_those_that_resume_from_a_history() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let mut desk = sub(&host, "a");
    let options = format!("--name trips --history {} --interface lo --bus a", directory.path().display());
    let (mut publisher, mut events) = (start(&host, &format!("pub trip.> --input jsonl {options}")), follow(&mut desk));
    feed(&mut publisher, lines([message("trip.1", "before")]));
    let mut seen = story(&mut events, "before");
    feed(&mut publisher, lines([json!({ "event": "loss" }), json!({ "event": "loss" }), message("trip.1", "after")]));
    seen.extend(story(&mut events, "after"));
    assert_eq!(seen, ["before", "loss of trip.1", "loss of >", "after"]);

    let mut late = start(&host, "sub trip.> --json --since 10min --timeout 100s --interface lo --bus a");
    let seen = story(&mut follow(&mut late), "after");
    assert!(seen.iter().skip_while(|it| *it != "before").any(|it| it == "loss of trip.1"), "{seen:?}");

    // A loss that soon follows another is told too, though no more input comes.
    feed(&mut publisher, lines([json!({ "event": "loss" })]));
    story(&mut events, "loss of trip.1");
    drop(publisher.stdin.take());
    assert_eq!(finish(publisher).0, 3);
}

#[test]
fn a_notice_is_no_sign_of_life() {
    let host = Namespace::new().unwrap();
    let mut desk = sub(&host, "a");
    let mut publisher = start(&host, "pub trip.> --input jsonl --name trips --alive-within 2s --interface lo --bus a");
    feed(&mut publisher, lines([message("trip.1", "last")]));
    story(&mut follow(&mut desk), "last");
    eventually("the source is stale in spite of its notices", || {
        feed(&mut publisher, lines([json!({ "event": "deaf" })]));
        (counter(&publisher, "lapsed") > 0).then_some(())
    });
}

#[test]
fn a_member_does_not_skip_or_end_over_what_its_source_has_lost() {
    let host = Namespace::new().unwrap();
    let mut desk = sub(&host, "a");
    let role = |run| format!("--name trips --member a --run {run} --alive-within 10min --interface lo --bus a");
    let numbered = |number: u64| json!({ "topic": "trip.1", "number": number, "payload": number.to_string() });
    let (mut member, mut events) = (start(&host, &format!("pub trip.> --input jsonl {}", role(1))), follow(&mut desk));
    feed(&mut member, lines([numbered(1)]));
    story(&mut events, "1");

    feed(&mut member, lines([json!({ "event": "loss" })]));
    eventually("it is stale in spite of empty lines", || {
        feed(&mut member, "\n");
        (counter(&member, "lapsed") > 0).then_some(())
    });
    feed(&mut member, lines([json!({ "event": "skip", "number": 4 }), numbered(5)]));
    assert!(story(&mut events, "5").contains(&"loss of trip.1".to_owned()));

    feed(&mut member, lines([json!({ "event": "loss" }), json!({ "event": "end" })]));
    drop(member.stdin.take());
    assert_eq!(finish(member).0, 3);
    let mut next = start(&host, &format!("pub trip.> --input jsonl {}", role(2)));
    feed(&mut next, lines([numbered(1)]));
    assert!(story(&mut events, "1").contains(&"loss of trip.1".to_owned()));
}

#[test]
fn a_bad_line_is_a_loss_at_desks_and_later_lines_stay_in_the_pipe() {
    let (host, (reading, mut writing)) = (Namespace::new().unwrap(), std::io::pipe().unwrap());
    let mut desk = sub(&host, "a");
    let mut command = mortal(LINESIDE);
    command.args("pub trip.> --input jsonl --interface lo --bus a --set close_linger=2s".split(' '));
    let mut publisher = host.spawn(command.stdin(reading.try_clone().unwrap())).unwrap();
    writing.write_all(lines([message("trip.1", "first")]).as_bytes()).unwrap();
    let mut events = follow(&mut desk);
    story(&mut events, "first");
    let later = lines((0..100).map(|n| message("trip.1", n)));
    writing.write_all((lines([message("trip.A..N", "bad")]) + &later).as_bytes()).unwrap();
    assert_eq!(publisher.wait().unwrap().code(), Some(1));
    drop(writing);
    assert_eq!(std::io::read_to_string(reading).unwrap(), later);
    story(&mut events, "loss of trip.1");
}

#[test]
fn ctrl_c_loses_no_line_in_silence_from_a_pipe_that_no_successor_can_read() {
    for (rate, code, last) in [("", 0, "99"), ("--rate 50", 3, "loss of trip.1")] {
        let host = Namespace::new().unwrap();
        let mut desk = sub(&host, "a");
        let options = format!("--interface lo --bus a --set close_linger=3s {rate}");
        let (mut publisher, mut events) =
            (start(&host, &format!("pub trip.> --input jsonl {options}")), follow(&mut desk));
        feed(&mut publisher, lines([message("trip.1", "first")]));
        story(&mut events, "first");
        let pid = publisher.id();
        host.shell(&format!("kill -STOP {pid}; until grep -q '^State:.T' /proc/{pid}/status; do sleep 0.01; done"))
            .unwrap();
        feed(&mut publisher, lines((0..100).map(|n| message("trip.1", n))));
        host.shell(&format!("kill -TERM {pid}; kill -CONT {pid}")).unwrap();
        story(&mut events, last);
        assert_eq!(publisher.wait().unwrap().code(), Some(code));
    }
}

/// The pipe's second reader stands for a wrapper such as `timeout`, which holds it and never reads.
#[test]
fn ctrl_c_publishes_what_sub_writes_until_it_ends_even_under_a_wrapper() {
    for has_wrapper in [false, true] {
        let (host, (reading, mut writing)) = (Namespace::new().unwrap(), std::io::pipe().unwrap());
        let (mut source, mut upper) = (start(&host, "pub trip.1 --interface lo --bus old"), sub(&host, "old"));
        feed(&mut source, "first\n");
        let mut written = std::io::BufReader::new(upper.stdout.take().unwrap()).lines().map(Result::unwrap);
        let line = written.find(|it| it.contains(r#""first""#)).unwrap() + "\n";

        let (mut desk, _wrapper) = (sub(&host, "a"), has_wrapper.then(|| reading.try_clone().unwrap()));
        let arguments = "pub trip.> --input jsonl --interface lo --bus a --set close_linger=3s".split(' ');
        let mut publisher = host.spawn(mortal(LINESIDE).args(arguments).stdin(reading)).unwrap();
        writing.write_all(line.as_bytes()).unwrap();
        let mut events = follow(&mut desk);
        story(&mut events, "first");
        host.shell(&format!("kill -TERM {}; sleep 0.3", publisher.id())).unwrap();
        writing.write_all(line.replace(r#""first""#, r#""last""#).as_bytes()).unwrap();
        drop(writing);
        assert_eq!(story(&mut events, "last"), ["last"]);
        assert_eq!(publisher.wait().unwrap().code(), Some(0));
    }
}

#[test]
fn history_dir_needs_a_name() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let publish =
        |more| run(&host, &format!("pub a x --interface lo --set history_dir={} {more}", directory.path().display())).0;
    assert_eq!(["", "--name box"].map(publish), [1, 0]);
}
