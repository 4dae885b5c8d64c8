//! What the commands print, and what their exit codes say of it.

use std::fs::{self, File};
use std::process::Stdio;

use lineside_testnet::{Link, Namespace, Network, mortal};

use crate::shell::{LINESIDE, eventually, feed, finish, follow, run, start, start_with_log};

/// The exit code, output and log of a replay of these lines of the topic `a`.
fn replay(options: &str, lines: &[(&str, &str)]) -> (i32, String, String) {
    let (host, file) = (Namespace::new().unwrap(), tempfile::NamedTempFile::new().unwrap());
    let header = r#"{"format":"lineside-recording-1","bus":"live","patterns":["a"],"started":""}"#;
    let lines = lines.iter().map(|(name, fields)| {
        format!(r#"{{"at_us":1000,"publisher":"{name}","epoch":"{name}","topic":"a",{fields}}}"#)
    });
    fs::write(&file, Vec::from_iter([header.to_owned()].into_iter().chain(lines)).join("\n")).unwrap();
    let mut process = start_with_log(&host, &format!("replay {} {options}", file.path().display()), Stdio::piped());
    let log = std::io::read_to_string(process.stderr.take().unwrap()).unwrap();
    let (code, out) = finish(process);
    (code, out, log)
}

const DANGER: &str = r#""event":"put","key":"N17","seq":null,"value":"danger""#;
const IN_STEP: &str = r#""event":"in_step","seq":1"#;
const END: (&str, &str) = ("a", r#""event":"end","behind":false"#);

#[test]
fn replay_refuses_lines_after_the_end_of_a_recording() {
    let (code, _, log) = replay("", &[END, ("a", DANGER), END]);
    assert!(code == 1 && log.contains("line 3 follows the end"), "{code}: {log}");
}

#[test]
fn replay_says_that_a_recording_ended_before_the_time_asked_for() {
    let lines = [("a", DANGER), ("a", IN_STEP), END];
    assert!(replay("--from 5min", &lines).2.contains("ENDS at 1.0ms"));
    assert!(!replay("--from 1ms", &lines).2.contains("ENDS"));
}

#[test]
fn replay_tells_of_a_dispute_and_says_whose_key_is_deleted() {
    let (clear, delete) = (DANGER.replace("danger", "clear"), r#""event":"delete","key":"N17","seq":2"#);
    let (_, out, log) = replay("", &[("a", DANGER), ("a", IN_STEP), ("b", &clear), ("b", IN_STEP), ("b", delete), END]);
    assert!(log.contains("DISAGREE") && out.ends_with("a N17 deleted by b\n"), "{out}{log}");
}

#[test]
fn watch_gives_3_once_it_has_missed_changes() {
    let network = Network::with_hosts(2).unwrap();
    let mut publisher = start(network.host(0), "put a N17=clear --follow --set window=1s");
    let mut watch = start(network.host(1), "watch a --json --timeout 60s");
    let mut updates = follow(&mut watch);
    updates.find(|it| it["event"] == "in_step").unwrap();
    network.cut(Link::Host(1)).unwrap();
    feed(&mut publisher, "N17=caution\nN17=danger\n");
    assert_eq!(run(network.host(0), "get a --timeout 60s").0, 0);
    updates.find(|it| it["event"] == "out_of_date").unwrap();
    std::thread::sleep(std::time::Duration::from_secs(1));
    network.heal(Link::Host(1)).unwrap();
    let seen = Vec::from_iter(updates.by_ref().take_while(|it| it["seq"] != 3));
    watch.terminate().unwrap();
    let code = watch.wait().unwrap().code();
    assert!(code == Some(3) || seen.iter().any(|it| it["value"] == "caution"), "{code:?}: {seen:?}");
}

#[test]
fn get_escapes_a_value_for_a_terminal_and_gives_it_whole_to_a_pipe() {
    let host = Namespace::new().unwrap();
    let _box = start(&host, "put a N17=\x1b[2Jclear --interface lo");
    let get = "get a N17 --timeout 60s --interface lo";
    assert_eq!(run(&host, get), (0, "\x1b[2Jclear\n".into()));
    let mut command = mortal("script");
    command.args(["-qec", &format!("{LINESIDE} {get}"), "/dev/null"]).stdin(Stdio::null()).stdout(Stdio::piped());
    let (code, shown) = finish(host.spawn(&mut command).unwrap());
    assert!(code == 0 && shown.contains(r"\x1b[2Jclear"), "{shown:?}");
}

#[test]
fn commands_give_1_when_their_output_fails() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    for arguments in ["keygen key", "pub a text --json --interface lo --set close_linger=0s"] {
        let mut command = mortal(LINESIDE);
        command.args(arguments.split(' ')).current_dir(&directory).stdout(File::create("/dev/full").unwrap());
        assert_eq!(host.spawn(&mut command).unwrap().wait().unwrap().code(), Some(1), "{arguments}");
    }
}

#[test]
fn doctor_fails_where_a_bad_publishers_file_would_stop_every_desk() {
    let (host, file) = (Namespace::new().unwrap(), tempfile::NamedTempFile::new().unwrap());
    fs::write(&file, "rules = [").unwrap();
    let (code, out) =
        run(&host, &format!("doctor --interface lo --wait 1ms --set publishers_file={}", file.path().display()));
    assert!(code == 1 && out.contains("no desk can start"), "{code}: {out}");
}

#[test]
fn ls_fails_beside_a_publisher_under_another_key() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let key = directory.path().join("key").display().to_string();
    run(&host, &format!("keygen {key}"));
    let _publishers =
        [String::new(), format!("--set key_file={key}")].map(|it| start(&host, &format!("pub a --interface lo {it}")));
    eventually("both are heard", || {
        let mut list = start_with_log(&host, "ls --interface lo", Stdio::piped());
        let log = std::io::read_to_string(list.stderr.take().unwrap()).unwrap();
        (finish(list).0 == 1 && log.contains("another key are left out")).then_some(())
    });
}
