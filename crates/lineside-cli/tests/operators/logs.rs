//! The commands on a host whose log is full, stuck or gone.

use std::fs::File;
use std::io::{BufRead, BufReader, Write};
use std::net::UdpSocket;
use std::os::unix::net::UnixStream;
use std::process::Stdio;

use lineside_testnet::{Namespace, Network, Process};
use serde_json::json;

use crate::shell::{feed, follow, reading, run, start, start_with_log};

const DESK: &str = "sub a --json --count 2 --rewind 60s --timeout 15s";

fn full_disk() -> File {
    File::options().write(true).open("/dev/full").unwrap()
}

/// A message gets through before the mishap, and another must after it.
fn survives(publisher: &mut Process, desk: &mut Process, mishap: impl FnOnce(&Process)) {
    let mut events = follow(desk);
    feed(publisher, "before\n");
    events.find(|event| event["payload"] == "before").unwrap();
    mishap(publisher);
    feed(publisher, "after\n");
    let rest = Vec::from_iter(events.map(|event| event.get("payload").unwrap_or(&event["event"]).clone()));
    assert!(rest.contains(&json!("after")), "the desk was told only {rest:?}");
}

#[test]
fn a_publisher_whose_log_is_full_outlives_its_interface_going_down_and_up() {
    let network = Network::with_hosts(2).unwrap();
    let mut publisher = start_with_log(network.host(0), "pub a --name box", full_disk());
    survives(&mut publisher, &mut start(network.host(1), DESK), |_| {
        network.host(0).set_interface_up(false).unwrap();
        std::thread::sleep(std::time::Duration::from_secs(1));
        network.host(0).set_interface_up(true).unwrap();
        network.query_members().unwrap();
    });
}

/// On a bus with a key, one datagram comes from somebody who has none.
fn survives_a_stranger(log: impl Into<Stdio>) {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let key = directory.path().join("key");
    run(&host, &format!("keygen {}", key.display()));
    let bus = format!("--interface lo --set key_file={} --set socket_buffer_bytes=200KiB", key.display());
    let mut publisher = start_with_log(&host, &format!("pub a --name box {bus}"), log);
    survives(&mut publisher, &mut start(&host, &format!("{DESK} {bus}")), |publisher| {
        let address = reading(publisher).unwrap()["address"].as_str().unwrap().to_owned();
        host.run(|| UdpSocket::bind("127.0.0.1:0")?.send_to(b"anything", address)).unwrap();
        std::thread::sleep(std::time::Duration::from_secs(1));
    });
}

#[test]
fn a_stranger_cannot_kill_a_publisher_whose_log_is_full() {
    survives_a_stranger(full_disk());
}

#[test]
fn a_stranger_cannot_stop_a_publisher_whose_log_is_not_being_read() {
    let (mut log, _reader) = UnixStream::pair().unwrap();
    log.set_nonblocking(true).unwrap();
    while log.write(&[b'.'; 64]).is_ok() {}
    log.set_nonblocking(false).unwrap();
    survives_a_stranger(std::os::fd::OwnedFd::from(log));
}

#[test]
fn sub_does_not_take_the_end_of_its_log_for_the_end_of_its_reader() {
    let host = Namespace::new().unwrap();
    let mut publisher = start(&host, "pub a --name first --interface lo");
    let mut desk = start_with_log(&host, "sub a --count 2 --rewind 60s --timeout 60s --interface lo", Stdio::piped());
    let mut out = BufReader::new(desk.stdout.take().unwrap()).lines();
    feed(&mut publisher, "one\n");
    assert_eq!(out.next().unwrap().unwrap(), "a one");
    desk.stderr = None;
    let mut second = start(&host, "pub a --name second --interface lo");
    feed(&mut second, "two\n");
    let (rest, status) = (out.count(), desk.wait().unwrap());
    assert!(rest == 1 || !status.success(), "it printed 1 message of 2, and gave 0");
}

#[test]
fn state_is_kept_and_watched_with_a_full_log() {
    let host = Namespace::new().unwrap();
    let _keeper = start_with_log(&host, "put a N17=clear --interface lo", full_disk());
    let mut desk = start_with_log(&host, "watch a --timeout 60s --interface lo", full_disk());
    let mut out = BufReader::new(desk.stdout.take().unwrap()).lines();
    assert_eq!(out.next().unwrap().unwrap(), "a N17=clear");
    let _second = start(&host, "put a N19=danger --interface lo");
    assert_eq!(out.next().unwrap().unwrap(), "a N19=danger");
}
