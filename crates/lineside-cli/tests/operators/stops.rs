//! What `pub`, `put` and `record` do with what they have in hand when they stop.

use std::fs;
use std::io::{Read, Write};

use lineside_testnet::{Namespace, mortal};

use crate::shell::{LINESIDE, eventually, feed, finish, follow, parse_lines, run, start};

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

#[test]
fn put_and_pub_fail_if_they_are_stopped_with_half_a_line() {
    let host = Namespace::new().unwrap();
    for (topic, command) in [("a", "put a --follow"), ("b", "pub b")] {
        let mut publisher = start(&host, &format!("{command} --interface lo"));
        feed(&mut publisher, "N17=clear\nN1");
        run(&host, &format!("sub {topic} --rewind 60s --count 1 --timeout 60s --interface lo"));
        publisher.terminate().unwrap();
        let _open = publisher.stdin.take();
        assert_eq!(finish(publisher).0, 1, "{command}");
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
