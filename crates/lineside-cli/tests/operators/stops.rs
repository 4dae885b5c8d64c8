//! What `pub`, `put` and `record` do with what they have in hand when they stop.

use std::fs;
use std::io::{Read, Write};
use std::os::fd::OwnedFd;
use std::os::unix::net::UnixStream;

use lineside_testnet::{Namespace, mortal};

use crate::shell::{LINESIDE, eventually, feed, follow, parse_lines, run, start};

#[test]
fn pub_sends_every_line_that_it_has_taken_from_a_pipe_and_leaves_the_rest_for_its_successor() {
    let (host, (mut reading, mut writing)) = (Namespace::new().unwrap(), std::io::pipe().unwrap());
    let mut desk = start(&host, "sub log --json --rewind 60s --timeout 60s --interface lo");
    let all = String::from_iter((0..5000).map(|n| format!("{n}\n")));
    writing.write_all(all.as_bytes()).unwrap();
    let mut command = mortal(LINESIDE);
    command
        .args("pub log --rate 50 --interface lo --set close_linger=3s".split(' '))
        .stdin(reading.try_clone().unwrap());
    let (mut publisher, mut events) = (host.spawn(&mut command).unwrap(), follow(&mut desk));
    assert_eq!(events.find(|it| it["event"] == "message").unwrap()["payload"], "0");
    publisher.terminate().unwrap();
    let later =
        events.take_while(|it| it["event"] != "closed").filter_map(|it| Some(format!("{}\n", it["payload"].as_str()?)));
    let mut accounted_for = format!("0\n{}", String::from_iter(later));
    drop(writing);
    reading.read_to_string(&mut accounted_for).unwrap();
    assert!(accounted_for == all, "{} lines were sent or left", accounted_for.lines().count());
    assert_eq!(publisher.wait().unwrap().code(), Some(0));
}

/// Its exit code, and what it left of a line and a half.
fn stop_in_mid_line(command: &str, signal: &str, reading: OwnedFd, mut writing: impl Write) -> (Option<i32>, String) {
    let host = Namespace::new().unwrap();
    writing.write_all(b"N17=clear\nN1").unwrap();
    let mut publisher = mortal(LINESIDE);
    publisher.args(command.split(' ')).args(["--interface", "lo", "--set", "close_linger=500ms"]);
    let mut publisher = host.spawn(publisher.stdin(reading.try_clone().unwrap())).unwrap();
    run(&host, "sub a --rewind 60s --count 1 --timeout 60s --interface lo");
    host.shell(&format!("kill -{signal} {}", publisher.id())).unwrap();
    let code = publisher.wait().unwrap().code();
    drop(writing);
    (code, std::io::read_to_string(fs::File::from(reading)).unwrap())
}

#[test]
fn put_and_pub_leave_half_a_line_in_their_pipe_for_a_successor_however_they_end() {
    for (command, signal, code) in
        [("put a --follow", "TERM", Some(0)), ("pub a", "TERM", Some(0)), ("pub a", "KILL", None)]
    {
        let (reading, writing) = std::io::pipe().unwrap();
        assert_eq!(stop_in_mid_line(command, signal, reading.into(), writing), (code, "N1".into()), "{command}");
    }
}

#[test]
fn put_and_pub_fail_if_they_are_stopped_with_half_a_line_from_a_socket() {
    for command in ["put a --follow", "pub a"] {
        let (reading, writing) = UnixStream::pair().unwrap();
        assert_eq!(stop_in_mid_line(command, "TERM", reading.into(), writing).0, Some(1), "{command}");
    }
}

/// What the command leaves in its pipe of a bad line and a good one.
fn left_after_a_bad_line(command: &str, bad_line: String) -> String {
    let (host, (reading, mut writing)) = (Namespace::new().unwrap(), std::io::pipe().unwrap());
    std::thread::spawn(move || writing.write_all(format!("{bad_line}\nN17=danger\n").as_bytes()));
    let mut publisher = mortal(LINESIDE);
    publisher.args(command.split(' ')).args(["--interface", "lo", "--set", "close_linger=500ms"]);
    let code = host.spawn(publisher.stdin(reading.try_clone().unwrap())).unwrap().wait().unwrap().code();
    assert_eq!(code, Some(1));
    std::io::read_to_string(reading).unwrap()
}

#[test]
fn put_leaves_the_changes_after_a_bad_line_in_its_pipe() {
    assert_eq!(left_after_a_bad_line("put a --follow", "=no key".into()), "N17=danger\n");
}

#[test]
fn pub_leaves_the_lines_after_one_that_is_too_long_in_its_pipe() {
    for excess in [100, 3 << 20] {
        let left = left_after_a_bad_line("pub a", "x".repeat(lineside::MAX_MESSAGE_BYTES + excess));
        assert!(left == "N17=danger\n", "{} bytes are left", left.len());
    }
}

#[test]
fn a_member_leaves_the_lines_after_a_bad_one_in_its_pipe() {
    assert_eq!(
        left_after_a_bad_line("pub a --name feed --member m --run 1 --alive-within 5s", "no number".into()),
        "N17=danger\n"
    );
}

/// The pipe's second reader stands for a wrapper such as `timeout`, which holds it and never reads.
#[test]
fn pub_sends_the_last_lines_of_a_source_that_is_stopped_with_it_even_under_a_wrapper() {
    let (host, (reading, mut writing)) = (Namespace::new().unwrap(), std::io::pipe().unwrap());
    let mut desk = start(&host, "sub a --json --rewind 60s --timeout 60s --interface lo");
    let mut command = mortal(LINESIDE);
    command.args("pub a --interface lo --set close_linger=5s".split(' ')).stdin(reading.try_clone().unwrap());
    let (publisher, mut events) = (host.spawn(&mut command).unwrap(), follow(&mut desk));
    writing.write_all(b"first\n").unwrap();
    assert!(events.any(|it| it["payload"] == "first"));
    let id = publisher.id();
    host.shell(&format!("kill -STOP {id}; until grep -q stopped /proc/{id}/status; do :; done")).unwrap();
    writing.write_all(b"last\n").unwrap();
    drop(writing);
    host.shell(&format!("kill -TERM {id}; kill -CONT {id}")).unwrap();
    assert!(events.take_while(|it| it["event"] != "closed").any(|it| it["payload"] == "last"));
}

#[test]
fn pub_sends_lines_that_are_longer_than_its_pipe_or_come_in_parts() {
    let host = Namespace::new().unwrap();
    let mut desk = start(&host, "sub a --json --rewind 60s --timeout 60s --interface lo");
    let (mut publisher, mut events) = (start(&host, "pub a --interface lo"), follow(&mut desk));
    for line in ["short".to_owned(), "x".repeat(300_000), "y".repeat(40_000)] {
        // Such parts take a page of the pipe each, so it is full at half its size.
        line.as_bytes().chunks(2049).for_each(|part| feed(&mut publisher, part));
        feed(&mut publisher, "\n");
        assert!(events.find(|it| it["event"] == "message").unwrap()["payload"] == line);
    }
}

#[test]
fn record_keeps_to_its_cap_in_the_middle_of_a_state_and_says_that_it_lacks_the_rest() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let [state, file] = ["state", "recording"].map(|it| directory.path().join(it));
    fs::write(&state, String::from_iter((0..500).map(|n| format!("{n}={}\n", "x".repeat(1000))))).unwrap();
    let _planner = start(&host, &format!("put timetable --load {} --interface lo", state.display()));
    assert_eq!(run(&host, "get timetable 0 --timeout 60s --interface lo").0, 0);
    let code =
        run(&host, &format!("record {} timetable --max-size 20kB --timeout 60s --interface lo", file.display())).0;
    let text = fs::read_to_string(&file).unwrap();
    assert!(text.len() < 22_000, "{} bytes", text.len());
    assert_eq!((code, &parse_lines(&text).pop().unwrap()["behind"]), (3, &true.into()));
}

#[test]
fn record_writes_its_last_line_at_a_hang_up_and_goes_on_if_that_is_ignored() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let mut publisher = start(&host, "pub a --interface lo");
    feed(&mut publisher, "before\n");
    for (disposition, then) in [("--default-signal=HUP", r#""event":"end""#), ("--ignore-signal=HUP", "after")] {
        let file = directory.path().join(disposition);
        let mut command = mortal("env");
        command.args([disposition, LINESIDE, "record"]).arg(&file).args(["a", "--rewind", "60s", "--interface", "lo"]);
        let recorder = host.spawn(&mut command).unwrap();
        let recorded = |text| eventually(text, || fs::read_to_string(&file).ok()?.contains(text).then_some(()));
        recorded("before");
        host.shell(&format!("kill -HUP {}; sleep 0.5", recorder.id())).unwrap();
        feed(&mut publisher, format!("{}\n", then.replace('"', "")));
        recorded(then);
    }
}
