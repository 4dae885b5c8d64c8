//! A desk's audit log. The rule is that `replay --as` prints what the desk printed, line for line, or else shows what it lacks
//! and gives 3. `crates/lineside/tests/audit.rs` has the ways of taking events, and disks that fail.

use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::{Duration, SystemTime};

use lineside_testnet::{Link, Namespace, Network, Process, mortal};
use serde_json::Value;
use tempfile::TempDir;

use crate::shell::{LINESIDE, eventually, feed, finish, follow, parse_lines, run, start};

const DESK: usize = 1;

/// The publishers and the recorder are on host 0.
struct Centre {
    network: Network,
    folder: TempDir,
}

/// With all that it has printed so far.
struct Desk {
    process: Process,
    output: Box<dyn Iterator<Item = Value>>,
    seen: Vec<Value>,
}

impl Centre {
    fn new() -> Self {
        Self { network: Network::with_hosts(2).unwrap(), folder: TempDir::new().unwrap() }
    }

    fn path(&self, name: &str) -> String {
        self.folder.path().join(name).display().to_string()
    }

    fn start(&self, arguments: &str) -> Process {
        start(self.network.host(0), arguments)
    }

    fn recorder(&self) -> Process {
        let recorder = self.start(&format!("record {}/ > --keep 1h", self.path("archive")));
        eventually("it records", || std::fs::read_dir(self.path("archive")).ok()?.next()?.ok());
        recorder
    }

    fn await_recorded(&self, word: &str) {
        eventually("it is recorded", || {
            self.replay(&self.path("archive")).1.iter().any(|it| says(it, word)).then_some(())
        });
    }

    fn desk(&self, command: &str) -> Desk {
        let settings = format!("--json --set desk_name=desk12 --set audit_dir={}", self.path("audit"));
        let mut process = start(self.network.host(DESK), &format!("{command} {settings}"));
        Desk { output: Box::new(follow(&mut process)), process, seen: Vec::new() }
    }

    fn replay(&self, arguments: &str) -> (i32, Vec<Value>) {
        let (code, out) = run(self.network.host(0), &format!("replay {arguments} --json --speed max"));
        (code, parse_lines(&out))
    }

    fn replay_as_desk(&self, options: &str) -> (i32, Vec<Value>) {
        self.replay(&format!("{} --as {} {options}", self.path("archive"), self.path("audit")))
    }
}

impl Desk {
    fn see(&mut self, word: &str) {
        loop {
            self.seen.push(self.output.next().expect(word));
            if self.seen.last().is_some_and(|it| says(it, word)) {
                return;
            }
        }
    }

    fn stop(mut self) -> Vec<Value> {
        self.process.terminate().unwrap();
        self.seen.extend(self.output);
        self.process.wait().unwrap();
        self.seen
    }
}

fn says(line: &Value, word: &str) -> bool {
    ["event", "payload", "value"].iter().any(|it| line[it] == word)
}

fn gists(lines: &[Value]) -> Vec<&str> {
    let lacks = |line: &Value| says(line, "hole") || says(line, "no_payload");
    Vec::from_iter(lines.iter().filter_map(|it| it[if lacks(it) { "event" } else { "payload" }].as_str()))
}

/// The present time, which is well apart from the events on either side.
fn mark() -> String {
    let pause = || std::thread::sleep(Duration::from_millis(20));
    (pause(), humantime::format_rfc3339_micros(SystemTime::now()).to_string(), pause()).1
}

#[test]
fn a_desk_that_was_cut_off_is_replayed_with_its_own_order_staleness_and_losses() {
    let centre = Centre::new();
    let (_recorder, mut desk) = (centre.recorder(), centre.desk("sub > --rewind 60s"));
    let member = |name| format!("pub feed --name feed --member {name} --run 1 --alive-within 60s");
    let mut members = ["a", "b"].map(|it| centre.start(&member(it)));
    let (mut log, mut keys) = (centre.start("pub log --name log --set window=2s"), centre.start("put signal --follow"));
    members.iter_mut().for_each(|it| feed(it, "1 <train>\n"));
    desk.see("<train>");
    feed(&mut keys, "N17=<clear>\n");
    desk.see("<clear>");
    feed(&mut log, "<1>\n");
    desk.see("<1>");

    centre.network.cut(Link::Host(DESK)).unwrap();
    feed(&mut log, "<missed>\n");
    desk.see("behind");
    let while_cut = mark();
    std::thread::sleep(Duration::from_secs(4));
    centre.network.heal(Link::Host(DESK)).unwrap();
    desk.see("loss");
    feed(&mut log, "<2>\n");
    desk.see("<2>");
    centre.await_recorded("<2>");
    let seen = desk.stop();

    assert_eq!(gists(&seen), ["<train>", "<1>", "<2>"]);
    assert_eq!(centre.replay_as_desk(""), (3, seen));
    let (code, then) = centre.replay_as_desk(&format!("--from {while_cut} --until {while_cut}"));
    assert!(code == 3 && then.iter().any(|it| says(it, "behind")) && gists(&then).is_empty(), "{then:?}");
    assert_eq!(centre.replay_as_desk("--onto training").0, 2);
    assert_eq!(run(centre.network.host(0), &format!("replay {} --onto training", centre.path("audit"))).0, 1);
}

#[test]
fn a_watcher_is_replayed_from_its_log_alone_and_from_any_time() {
    let centre = Centre::new();
    let (mut desk, mut keys) = (centre.desk("watch signal --set audit_keep=16s"), centre.start("put signal --follow"));
    feed(&mut keys, "N17=<clear>\nN19=<danger>\n");
    desk.see("<danger>");
    let log = Path::new(&centre.path("audit")).join("desk12.lineside.watcher");
    let segments = || std::fs::read_dir(&log).unwrap().count();
    let before = segments();
    eventually("two more segments have begun", || (segments() >= before + 2).then_some(()));
    let from = mark();
    feed(&mut keys, "N17=<caution>\n");
    desk.see("<caution>");
    let seen = desk.stop();

    assert_eq!(centre.replay(&centre.path("audit")), (0, seen));
    let (code, lines) = centre.replay(&format!("{} --from {from}", log.display()));
    let values = Vec::from_iter(lines.iter().filter_map(|it| it["value"].as_str()));
    assert_eq!((code, values), (0, vec!["<clear>", "<danger>", "<caution>"]));
}

#[test]
fn a_crash_keeps_what_was_logged_and_the_time_until_the_restart_is_a_hole() {
    let centre = Centre::new();
    let (_recorder, mut log) = (centre.recorder(), centre.start("pub log --name log"));
    let mut desk = centre.desk("sub log --rewind 60s");
    feed(&mut log, "<1>\n");
    desk.see("<1>");
    centre.network.cut(Link::Host(DESK)).unwrap();
    desk.see("behind");
    eventually("it is logged", || centre.replay_as_desk("").1.iter().any(|it| says(it, "behind")).then_some(()));
    desk.process.crash().unwrap();
    centre.network.heal(Link::Host(DESK)).unwrap();
    let while_down = mark();
    assert_eq!(centre.replay_as_desk("").0, 3);

    let mut desk = centre.desk("sub log --rewind 60s");
    feed(&mut log, "<2>\n");
    desk.see("<2>");
    centre.await_recorded("<2>");
    let seen = desk.stop();
    let (code, lines) = centre.replay_as_desk("");
    assert_eq!((code, gists(&lines)), (3, vec!["<1>", "hole", "<1>", "<2>"]));
    // Nothing is made up at the hole, such as an end to the time behind.
    assert_eq!(lines.rsplit(|it| says(it, "hole")).next().unwrap(), seen);
    let (code, lines) = centre.replay_as_desk(&format!("--from {while_down} --until {while_down}"));
    assert!(code == 3 && lines.len() == 1 && says(&lines[0], "hole"), "{lines:?}");
}

#[test]
fn a_payload_that_the_archive_lacks_or_has_otherwise_is_never_guessed() {
    let centre = Centre::new();
    let member = |host, name| {
        start(centre.network.host(host), &format!("pub feed --name feed --member {name} --run 1 --alive-within 60s"))
    };
    let (mut recorder, mut theirs) = (centre.recorder(), member(0, "a"));
    feed(&mut theirs, "1 <same>\n2 <left>\n");
    centre.await_recorded("<left>");
    recorder.terminate().unwrap();
    finish(recorder);
    theirs.crash().unwrap();

    let (mut desk, mut ours) = (centre.desk("sub feed --rewind 60s"), member(0, "b"));
    feed(&mut ours, "1 <same>\n2 <rite>\n3 <more>\n");
    desk.see("<more>");
    desk.stop();
    let (code, lines) = centre.replay_as_desk("");
    assert_eq!((code, gists(&lines)), (3, vec!["<same>", "no_payload", "no_payload"]));
}

#[test]
fn a_durable_subscriber_logs_only_what_it_hands_over_and_each_desk_has_its_own_log() {
    let centre = Centre::new();
    let _recorder = centre.recorder();
    let mut log = centre.start(&format!("pub log --name log --history {}", centre.path("history")));
    feed(&mut log, "<old>\n");
    centre.await_recorded("<old>");
    let mut desk = centre.desk("sub log --since 10min");
    desk.see("<old>");
    feed(&mut log, "<new>\n");
    desk.see("<new>");
    centre.await_recorded("<new>");
    let seen = desk.stop();
    assert_eq!(centre.replay_as_desk("").1, seen);

    let mut desks = [(); 2].map(|()| centre.desk("sub log --rewind 60s"));
    desks.iter_mut().for_each(|it| it.see("<new>"));
    let mut logs = Vec::from_iter(std::fs::read_dir(centre.path("audit")).unwrap().map(|it| it.unwrap().file_name()));
    logs.sort();
    assert_eq!(logs, ["desk12.lineside.durable", "desk12.lineside.subscriber", "desk12.lineside.subscriber.2"]);
    assert_eq!(centre.replay_as_desk("").0, 1);
}

#[test]
fn what_sub_drops_beyond_its_count_is_not_logged() {
    let centre = Centre::new();
    let (_recorder, mut log) = (centre.recorder(), centre.start("pub log --name log"));
    feed(&mut log, "<1>\n".repeat(500) + "<last>\n");
    centre.await_recorded("<last>");
    let mut desk = centre.desk("sub log --rewind 60s --count 5");
    assert_eq!(gists(&Vec::from_iter(&mut desk.output)).len(), 5);
    desk.process.wait().unwrap();
    assert_eq!(gists(&centre.replay_as_desk("").1).len(), 5);
}

#[test]
fn a_run_on_a_full_disk_is_a_hole_at_the_end_and_a_damaged_first_segment_one_at_the_beginning() {
    let centre = Centre::new();
    let mut keys = centre.start("put signal --follow");
    feed(&mut keys, "N17=<clear>\n");
    let watch = || {
        let mut desk = centre.desk("watch signal");
        desk.see("<clear>");
        desk.stop()
    };
    let ends = || {
        let (code, lines) = centre.replay(&centre.path("audit"));
        (code, says(&lines[0], "hole"), says(lines.last().unwrap(), "hole"))
    };
    watch();
    assert_eq!(ends(), (0, false, false));

    let mut limited = mortal("prlimit");
    limited.args(["--fsize=0", LINESIDE, "watch", "signal", "--timeout", "3s", "--set", "desk_name=desk12", "--set"]);
    limited.arg(format!("audit_dir={}", centre.path("audit"))).stdout(Stdio::piped()).stderr(Stdio::null());
    assert!(finish(centre.network.host(DESK).spawn(&mut limited).unwrap()).1.contains("<clear>"));
    let log = Path::new(&centre.path("audit")).join("desk12.lineside.watcher");
    assert_eq!((ends(), std::fs::read_dir(&log).unwrap().count()), ((3, false, true), 3));

    watch();
    std::fs::write(log.join("000000000001.history"), "damaged").unwrap();
    assert_eq!(ends(), (3, true, false));
}

#[test]
fn a_log_that_cannot_be_written_shows_in_the_counters() {
    let centre = Centre::new();
    let mut limited = mortal("prlimit");
    limited.args([
        "--fsize=65536",
        LINESIDE,
        "watch",
        "signal",
        "--set",
        &format!("audit_dir={}", centre.path("audit")),
    ]);
    let desk = centre.network.host(DESK).spawn(limited.stdout(Stdio::null()).stderr(Stdio::null())).unwrap();
    eventually("it is up", || crate::shell::reading(&desk));
    let failures = || crate::shell::counter(&desk, "audit_failures");
    assert_eq!(failures(), 0);
    let mut keys = centre.start("put signal --follow");
    feed(&mut keys, format!("N17={}\n", "x".repeat(100_000)));
    eventually("it has failed", || (failures() > 0).then_some(()));
}

#[test]
fn a_command_does_not_continue_the_log_of_another_program() {
    let centre = Centre::new();
    let mut keys = centre.start("put signal --follow");
    feed(&mut keys, "N17=<clear>\n");
    let dispatcher = centre.path("dispatcher");
    std::os::unix::fs::symlink(LINESIDE, &dispatcher).unwrap();
    for program in [&dispatcher, LINESIDE, &dispatcher] {
        let mut command = mortal(program);
        command.args(["watch", "signal", "--timeout", "1s", "--set", "desk_name=desk12", "--set"]);
        command.arg(format!("audit_dir={}", centre.path("audit"))).stdout(Stdio::piped());
        finish(centre.network.host(DESK).spawn(&mut command).unwrap());
    }
    let owner = |log| std::fs::read_to_string(centre.path(&format!("audit/desk12.lineside.{log}/lock"))).ok();
    assert_eq!(
        ["watcher", "watcher.2", "watcher.3"].map(owner),
        [Some("dispatcher".into()), Some("lineside".into()), None]
    );
}

/// Never change these files. Every later release must open them.
#[test]
fn the_first_format_of_audit_logs_still_opens() {
    let (host, stored) =
        (Namespace::new().unwrap(), PathBuf::from(env!("CARGO_MANIFEST_DIR")).join("tests/stored/audit-1"));
    for (kind, code) in [("subscriber", 3), ("watcher", 0)] {
        let arguments =
            format!("replay {0}/archive --as {0}/desk12.lineside.{kind} --json --speed max", stored.display());
        assert_eq!(
            run(&host, &arguments),
            (code, std::fs::read_to_string(stored.join(kind).with_extension("jsonl")).unwrap())
        );
    }
}
