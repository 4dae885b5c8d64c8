//! `lineside web`, as a person sees it in a browser. All of it shares a network that has only a loopback interface.

use std::io::ErrorKind::ConnectionReset;
use std::io::{BufRead, BufReader, Read, Write};
use std::net::TcpStream;

use lineside_browser::Page;
use lineside_testnet::{Namespace, Network, PATIENCE, Process};
use serde_json::{Value, json};

use crate::shell::{eventually, feed, start};

/// The verdict, each key with its value and whether it is painted grey, and the messages.
const SEEN: &str = r##"({
    verdict: document.querySelector("[role=status]").textContent,
    state: [...document.querySelectorAll("#state tr")].map(row => {
        const [red, green, blue] = getComputedStyle(row.cells[2]).color.match(/\d+/g);
        return `${row.cells[1].textContent}=${row.cells[2].textContent}${red == green && green == blue ? " grey" : ""}`;
    }),
    messages: [...document.querySelectorAll("#messages tr:not(.notice)")].map(row => row.cells[2].textContent),
})"##;

/// The process, and the address that it listens on.
fn web(host: &Namespace, arguments: &str) -> (Process, String) {
    let mut web = start(host, &format!("web {arguments} --interface lo"));
    let greeting = BufReader::new(web.stdout.take().unwrap()).lines().next().unwrap().unwrap();
    (web, greeting.split('/').nth(2).unwrap().to_owned())
}

#[track_caller]
fn see(page: &mut Page, verdict: &str, state: Value) -> Value {
    page.until(SEEN, |seen| {
        seen["verdict"].as_str().is_some_and(|it| it.starts_with(verdict)) && seen["state"] == state
    })
}

#[test]
fn the_page_shows_text_as_text_and_greys_when_it_loses_its_feed_or_the_server() {
    const MARKUP: &str = "<img src=x onerror=document.body.remove()>";
    let host = Namespace::new().unwrap();
    let mut signals = start(&host, "put signal.north --follow --name box --interface lo");
    feed(&mut signals, format!("N17=clear\nN19={MARKUP}\n"));
    let mut alarms = start(&host, "pub signal.alarm --interface lo");
    let (mut server, address) = web(&host, "signal.> --expect box");
    let page = &mut Page::blank(&host);
    page.open(&format!("http://{address}/"));
    see(page, "Live", json!(["N17=clear", format!("N19={MARKUP}")]));

    feed(&mut signals, "N17=danger\nN19\n");
    feed(&mut alarms, [MARKUP.as_bytes(), b"\n\xff\n"].concat());
    see(page, "Live", json!(["N17=danger"]));
    page.until(SEEN, |seen| seen["messages"] == json!(["base64: /w==", MARKUP]));

    signals.pause().unwrap();
    see(page, "Not live", json!(["N17=danger grey"]));
    signals.resume().unwrap();
    see(page, "Live", json!(["N17=danger"]));

    // A server that hangs leaves its connection open.
    server.pause().unwrap();
    see(page, "Not live: lineside web does not answer", json!(["N17=danger grey"]));
    server.resume().unwrap();
    see(page, "Live", json!(["N17=danger"]));

    server.crash().unwrap();
    see(page, "Not live: lineside web does not answer", json!(["N17=danger grey"]));
    feed(&mut signals, "N17\nN21=caution\n");
    let _server = web(&host, "signal.> --expect box");
    see(page, "Live", json!(["N21=caution"]));
}

#[test]
fn the_page_is_live_only_while_an_expected_feed_of_messages_is() {
    let host = Namespace::new().unwrap();
    let mut signals = start(&host, "put signal.north --follow --name box --interface lo");
    feed(&mut signals, "N17=clear\n");
    let (_server, address) = web(&host, "signal.> alarm.> --expect box,alarms,trips");
    let page = &mut Page::blank(&host);
    page.open(&format!("http://{address}/"));
    see(page, "Not live: waiting for alarms, trips", json!(["N17=clear"]));

    let plain = || start(&host, "pub alarm.north --name alarms --interface lo");
    let mut alarms = plain();
    let mut member = start(&host, "pub alarm.trip --name trips --member a --run 1 --alive-within 1h --interface lo");
    feed(&mut member, "1 on time\n");
    see(page, "Live", json!(["N17=clear"]));
    drop(alarms.stdin.take());
    see(page, "Not live: waiting for alarms", json!(["N17=clear"]));
    let _successor = plain();
    see(page, "Live", json!(["N17=clear"]));
    drop(member.stdin.take());
    see(page, "Not live: waiting for trips", json!(["N17=clear"]));
}

#[test]
fn an_expected_publisher_that_has_declared_nothing_may_yet_have_state() {
    let host = Namespace::new().unwrap();
    let (_server, address) = web(&host, "signal.> --expect box,alarms");
    let _undeclared = start(&host, "pub signal.> --input jsonl --name box --interface lo");
    let page = &mut Page::blank(&host);
    page.open(&format!("http://{address}/"));
    let _alarms = start(&host, "pub signal.alarm --name alarms --interface lo");
    page.until(SEEN, |seen| seen["verdict"] == "Not live: waiting for box");
}

#[test]
fn a_loss_stays_on_the_page_however_many_other_notices_follow() {
    const NOTICES: &str = "[...document.querySelectorAll('#messages .notice')].map(row => row.textContent).join()";
    let host = Namespace::new().unwrap();
    let trips = || start(&host, "pub trip.> --input jsonl --name trips --interface lo");
    let (mut first, (_server, address)) = (trips(), web(&host, "trip.> --expect trips"));
    let page = &mut Page::blank(&host);
    page.open(&format!("http://{address}/"));
    see(page, "Not live: waiting for trips", json!([]));
    feed(&mut first, "{\"topic\": \"trip.0\", \"payload\": \"due\"}\n");
    page.until(SEEN, |seen| seen["messages"] == json!(["due"]));
    first.crash().unwrap();
    let mut second = trips();
    let has = |text| move |notices: &Value| notices.as_str().unwrap().contains(text);
    page.until(NOTICES, has("LOST"));
    for trip in 1..=40 {
        feed(&mut second, format!("{}\n", json!({ "topic": format!("trip.{trip}"), "payload": "due" })));
        feed(&mut second, format!("{}\n", json!({ "topic": format!("trip.{trip}"), "event": "retired" })));
    }
    let count = "[...document.querySelectorAll('#messages tr:not(.notice)')].length";
    page.until(count, |count| count == 41);
    assert!(has("LOST")(&page.until(NOTICES, has("trip.40retired"))));
}

/// A first answer that was held up, and a clock that drifts, both leave a page with an offset that is too old.
#[test]
fn a_page_whose_clock_has_moved_from_the_servers_becomes_live_again() {
    let host = Namespace::new().unwrap();
    let mut signals = start(&host, "put signal.north --follow --name box --interface lo");
    feed(&mut signals, "N17=clear\n");
    let (_server, address) = web(&host, "signal.> --expect box");
    let page = &mut Page::blank(&host);
    page.open(&format!("http://{address}/"));
    see(page, "Live", json!(["N17=clear"]));
    for (fault, value) in [("", "danger"), ("fetch = () => new Promise(() => {});", "caution")] {
        page.evaluate(&format!(
            "{{ {fault} const now = performance.now.bind(performance); performance.now = () => now() + 1500 }}"
        ));
        feed(&mut signals, format!("N17={value}\n"));
        see(page, "Live", json!([format!("N17={value}")]));
    }
}

#[test]
fn a_key_that_two_publishers_dispute_is_grey_until_one_of_them_stops() {
    let host = Namespace::new().unwrap();
    let put = |name| start(&host, &format!("put signal.north --follow --name {name} --interface lo"));
    let (mut one, mut other) = (put("one"), put("other"));
    [&mut one, &mut other].into_iter().for_each(|it| feed(it, "N17=clear\n"));
    let (_server, address) = web(&host, "signal.> --expect one,other");
    let page = &mut Page::blank(&host);
    page.open(&format!("http://{address}/"));
    see(page, "Live", json!(["N17=clear"]));
    feed(&mut other, "N17=danger\n");
    page.until(SEEN, |seen| seen["state"][0].as_str().is_some_and(|it| it.ends_with(" grey")));
    // The later value takes over a moment after the other's publisher has gone stale, and no update says so.
    one.pause().unwrap();
    see(page, "Not live", json!(["N17=danger"]));
}

#[test]
fn another_origins_page_can_read_only_if_it_is_named() {
    let (host, folder) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    std::fs::write(folder.path().join("index.html"), "<title>own</title>").unwrap();
    let (_other, origin) = web(&host, &format!("a --listen 127.0.0.1:0 --page {}", folder.path().display()));
    let page = &mut Page::blank(&host);
    page.open(&format!("http://{origin}/"));
    page.until("document.title", |title| title == "own");
    for (options, outcome) in [(String::new(), "refused"), (format!("--allow-origin http://{origin}"), "read")] {
        let (_server, address) = web(&host, &format!("a --listen 127.0.0.1:0 {options}"));
        page.evaluate(&format!(
            "outcome = null; source = new EventSource('http://{address}/events');
             source.onmessage = source.onerror = (it) => {{ outcome = it.data ? 'read' : 'refused'; source.close(); }}"
        ));
        assert_eq!(page.until("outcome", Value::is_string), outcome);
    }
}

#[test]
fn another_origins_page_cannot_load_a_script_from_a_lan_address() {
    let (host, folder) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    host.shell("ip address add 192.0.2.1/32 dev lo").unwrap();
    std::fs::write(folder.path().join("index.html"), "<title>own</title>").unwrap();
    std::fs::write(folder.path().join("layout.js"), "").unwrap();
    let serve = |options| web(&host, &format!("a --listen 192.0.2.1:0 --page {} {options}", folder.path().display()));
    let (_own, origin) = serve(String::new());
    let page = &mut Page::blank(&host);
    page.open(&format!("http://{origin}/"));
    page.until("document.title", |title| title == "own");
    let [(_closed, closed), (_open, open)] = [String::new(), format!("--allow-origin http://{origin}")].map(serve);
    for (address, outcome) in [(&origin, "read"), (&closed, "refused"), (&open, "read")] {
        page.evaluate(&format!(
            "outcome = null; document.head.append(Object.assign(document.createElement('script'),
             {{ src: 'http://{address}/layout.js', onload: () => outcome = 'read', onerror: () => outcome = 'refused' }}))"
        ));
        assert_eq!(page.until("outcome", Value::is_string), outcome);
    }
}

#[test]
fn pages_that_have_gone_and_connections_that_ask_nothing_lose_their_places() {
    let network = Network::with_hosts(2).unwrap();
    let (wall, far) = (network.host(0), network.host(1));
    let (_server, address) = web(wall, &format!("a --listen {}:0", wall.address()));
    let ask = |host: &Namespace| {
        let mut line = host.run(|| TcpStream::connect(&address)).unwrap();
        write!(line, "GET /events HTTP/1.1\r\nHost: {address}\r\n\r\n").unwrap();
        let head = BufReader::new(&line).lines().map(Result::unwrap).take_while(|it| !it.is_empty());
        (Vec::from_iter(head), line)
    };
    let mut silent = wall.run(|| TcpStream::connect(&address)).unwrap();
    let pages = [(); 64].map(|()| ask(far));
    assert!(pages.iter().all(|(head, _)| head.contains(&"x-accel-buffering: no".to_owned())));
    assert!(ask(wall).0[0].contains("503"));
    far.set_interface_up(false).unwrap();
    eventually("a new page is served", || ask(wall).0[0].contains("200").then_some(()));
    silent.set_read_timeout(Some(PATIENCE)).unwrap();
    silent.read_to_end(&mut Vec::new()).expect("the server closes it");
}

#[test]
fn a_browser_that_stops_reading_is_dropped_and_holds_up_no_other() {
    let host = Namespace::new().unwrap();
    let (_server, address) = web(&host, "a");
    let [stalled, reader] = [(); 2].map(|()| {
        let mut line = host.run(|| TcpStream::connect(&address)).unwrap();
        write!(line, "GET /events HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
        let is_reset = |line: &std::io::Result<String>| line.as_ref().is_err_and(|it| it.kind() == ConnectionReset);
        let lines = BufReader::new(line).lines().take_while(move |it| !is_reset(it));
        lines.map(Result::unwrap).filter(|it| it.starts_with("data:"))
    });
    let _feed = start(&host, &format!("pub a {{n}}.{} --count 3000 --rate 300 --interface lo", "x".repeat(20_000)));
    let mut reader = reader;
    assert!(reader.any(|frame| frame.contains("\"3000.x")));
    assert!(!{ stalled }.any(|frame| frame.contains("\"3000.x")), "its connection ends before that");
}
