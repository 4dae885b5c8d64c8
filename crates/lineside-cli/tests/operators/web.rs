//! `lineside web`, as a person sees it in a browser. All of it shares a network that has only a loopback interface.

use std::io::{BufRead, BufReader, Write};
use std::net::TcpStream;

use lineside_browser::Page;
use lineside_testnet::{Namespace, Process};
use serde_json::{Value, json};

use crate::shell::{feed, start};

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
fn a_browser_that_stops_reading_is_dropped_and_holds_up_no_other() {
    let host = Namespace::new().unwrap();
    let (_server, address) = web(&host, "a");
    let [stalled, reader] = [(); 2].map(|()| {
        let mut line = host.run(|| TcpStream::connect(&address)).unwrap();
        write!(line, "GET /events HTTP/1.0\r\nHost: {address}\r\n\r\n").unwrap();
        BufReader::new(line).lines().map(Result::unwrap).filter(|it| it.starts_with("data:"))
    });
    let _feed = start(&host, &format!("pub a {{n}}.{} --count 3000 --rate 300 --interface lo", "x".repeat(20_000)));
    let mut reader = reader;
    assert!(reader.any(|frame| frame.contains("\"3000.x")));
    assert!(!{ stalled }.any(|frame| frame.contains("\"3000.x")), "its connection ends before that");
}
