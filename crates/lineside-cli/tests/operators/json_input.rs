//! `lineside pub --input jsonl`

use base64::prelude::{BASE64_STANDARD, Engine};
use lineside_testnet::{Namespace, Process};
use serde_json::{Value, json};

use crate::shell::{feed, finish, follow_lasting, start, start_with_log};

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
