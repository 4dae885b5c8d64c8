//! `record` into a folder, and `replay` out of one.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lineside_testnet::{Namespace, Process};
use serde_json::Value;
use tempfile::TempDir;

use crate::shell::{eventually, feed, finish, follow, parse_lines, run, start};

struct Office {
    host: Namespace,
    folder: TempDir,
}

impl Office {
    fn new() -> Self {
        Self { host: Namespace::new().unwrap(), folder: TempDir::new().unwrap() }
    }

    fn archive(&self) -> PathBuf {
        self.folder.path().join("archive")
    }

    fn start(&self, arguments: &str) -> Process {
        start(&self.host, &format!("{arguments} --interface lo"))
    }

    /// Returns once it is recording.
    fn recorder(&self, options: &str) -> Process {
        let before = self.segments().last().cloned();
        let recorder = self.start(&format!("record {}/ > {options}", self.archive().display()));
        eventually("it has begun", || (self.segments().last() != before.as_ref()).then_some(()));
        recorder
    }

    fn segments(&self) -> Vec<PathBuf> {
        let entries = std::fs::read_dir(self.archive()).into_iter().flatten();
        let mut segments = Vec::from_iter(entries.map(|it| it.unwrap().path()));
        segments.sort();
        segments
    }

    /// Gives a line to a publisher, and waits until that is in a segment, which it returns.
    fn record(&self, publisher: &mut Process, line: &str) -> PathBuf {
        feed(publisher, format!("{line}\n"));
        let word = line.rsplit('=').next().unwrap().as_bytes();
        let has_it = |it: &PathBuf| std::fs::read(it).is_ok_and(|it| it.windows(word.len()).any(|it| it == word));
        eventually("it is recorded", || self.segments().into_iter().find(has_it))
    }

    fn await_rotation(&self) {
        let last = self.segments().pop();
        eventually("a segment has begun", || (self.segments().pop() != last).then_some(()));
    }

    /// The exit code, and the payloads, values and holes.
    fn replay(&self, options: &str) -> (i32, Vec<String>) {
        let (code, out) = run(&self.host, &format!("replay {} --json --speed max {options}", self.archive().display()));
        (code, parse_lines(&out).iter().filter_map(gist).collect())
    }
}

fn gist(line: &Value) -> Option<String> {
    let text = line["payload"].as_str().or(line["value"].as_str().filter(|_| line["event"] == "put"));
    text.or(line["event"].as_str().filter(|&it| it == "hole")).map(str::to_owned)
}

/// The present time, which is well apart from the events on either side.
fn mark() -> String {
    let pause = || std::thread::sleep(Duration::from_millis(20));
    (pause(), humantime::format_rfc3339_micros(SystemTime::now()).to_string(), pause()).1
}

fn stop(mut recorder: Process) {
    recorder.terminate().unwrap();
    assert_eq!(finish(recorder).0, 0);
}

fn whole<const N: usize>(gists: [&str; N]) -> (i32, Vec<String>) {
    (0, gists.map(str::to_owned).into())
}

fn holed<const N: usize>(gists: [&str; N]) -> (i32, Vec<String>) {
    (3, whole(gists).1)
}

#[test]
fn a_replay_finds_a_time_and_topics_and_begins_with_the_state_of_that_time() {
    let office = Office::new();
    let recorder = office.recorder("--keep 1h --rotate 1s");
    let (mut log, mut keys) = (office.start("pub log --name log"), office.start("put signal --name box --follow"));
    office.record(&mut log, "<first>");
    office.record(&mut keys, "N17=<clear>");
    office.await_rotation();
    office.record(&mut keys, "N19=<danger>");
    office.record(&mut log, "<second>");
    let from = mark();
    office.record(&mut log, "<third>");
    office.await_rotation();
    office.record(&mut keys, "N17=<caution>");
    let until = mark();
    office.record(&mut log, "<fourth>");
    assert_eq!(office.replay("log"), whole(["<first>", "<second>", "<third>", "<fourth>"]));
    stop(recorder);

    let all = ["<first>", "<clear>", "<danger>", "<second>", "<third>", "<caution>", "<fourth>"];
    assert_eq!(office.replay(""), whole(all));
    let part = format!("--from {from} --until {until}");
    assert_eq!(office.replay(&part), whole(["<clear>", "<danger>", "<third>", "<caution>"]));
    assert_eq!(office.replay(&format!("log {part}")), whole(["<third>"]));

    let mut watch = office.start("watch signal --json --bus training");
    let mut desk = office.start("sub log --json --bus training");
    eventually("the desks are up", || crate::shell::reading(&desk).zip(crate::shell::reading(&watch)));
    let _replay = office.start(&format!("replay {} {part} --onto training --hold", office.archive().display()));
    assert_eq!(follow(&mut desk).find_map(|it| gist(&it)).unwrap(), "<third>");
    let shown = Vec::from_iter(follow(&mut watch).filter_map(|it| gist(&it)).take_while(|it| it != "<caution>"));
    assert!(shown.contains(&"<danger>".to_owned()), "{shown:?}");
}

#[test]
fn every_hole_is_shown_and_gives_3() {
    let (office, before) = (Office::new(), mark());
    let (mut recorder, mut log) = (office.recorder("--keep 1h --rotate 1s"), office.start("pub log --name log"));
    office.record(&mut log, "<1>");
    office.await_rotation();
    let second = office.record(&mut log, "<2>");
    office.await_rotation();
    let third = office.record(&mut log, "<3>");
    let while_running = mark();
    office.record(&mut log, "<4>");
    recorder.crash().unwrap();
    let while_down = mark();
    assert_eq!(office.replay(""), holed(["<1>", "<2>", "<3>", "<4>"]));
    let recorder = office.recorder("--keep 1h --rotate 1s");
    let afterwards = mark();
    office.record(&mut log, "<5>");
    stop(recorder);

    assert_eq!(office.replay(&format!("--until {while_running}")), whole(["<1>", "<2>", "<3>"]));
    assert_eq!(office.replay(&format!("--from {afterwards}")), whole(["<5>"]));
    assert_eq!(office.replay(&format!("--from {while_running}")), holed(["<4>", "hole", "<5>"]));
    assert_eq!(office.replay(&format!("--from {while_down}")), holed(["hole", "<5>"]));
    assert_eq!(office.replay(&format!("--from {while_down} --until {while_down}")), holed(["hole"]));
    assert_eq!(
        office.replay(&format!("--from {before} --until {while_running}")),
        holed(["hole", "<1>", "<2>", "<3>"])
    );
    assert_eq!(office.replay(&format!("--from {afterwards} --until {}", mark())), holed(["<5>", "hole"]));
    assert_eq!(office.replay(&format!("--from {}", mark())), holed(["hole"]));
    let onto = format!("replay {} --onto training --speed max --interface lo", office.archive().display());
    assert_eq!(run(&office.host, &onto).0, 3);

    let mut bytes = std::fs::read(&third).unwrap();
    let place = bytes.windows(3).position(|it| it == b"<3>").unwrap();
    bytes[place] ^= 1;
    std::fs::write(third, bytes).unwrap();
    assert_eq!(office.replay(""), holed(["<1>", "<2>", "hole", "<4>", "hole", "<5>"]));
    std::fs::remove_file(second).unwrap();
    assert!(office.replay("").1.starts_with(&holed(["<1>", "hole"]).1));
}

#[test]
fn a_time_at_which_the_recorder_was_stopped_gives_3() {
    let office = Office::new();
    let (mut recorder, mut log) = (office.recorder("--keep 1h"), office.start("pub log --name log"));
    office.record(&mut log, "<1>");
    recorder.pause().unwrap();
    let from = mark();
    feed(&mut log, "<2>\n");
    std::thread::sleep(Duration::from_millis(500));
    let until = mark();
    std::thread::sleep(Duration::from_secs(1));
    recorder.resume().unwrap();
    office.record(&mut log, "<3>");
    stop(recorder);
    assert_eq!(office.replay(&format!("--from {from} --until {until}")), holed([]));
    assert_eq!(office.replay(&format!("--from {from}")), whole(["<2>", "<3>"]));
}

#[test]
fn a_time_with_a_publisher_under_another_key_gives_3_while_the_recorder_runs() {
    let office = Office::new();
    let (_recorder, mut log) = (office.recorder("--keep 1h --rotate 1s"), office.start("pub log --name log"));
    office.record(&mut log, "<1>");
    let key = office.folder.path().join("key").display().to_string();
    assert_eq!(run(&office.host, &format!("keygen {key}")).0, 0);
    let from = mark();
    finish(office.start(&format!("pub alarm fire --count 5 --rate 5 --set key_file={key} --set close_linger=1s")));
    office.record(&mut log, "<2>");
    let until = mark();
    office.await_rotation();
    assert_eq!(office.replay(&format!("--from {from} --until {until}")), holed(["<2>"]));
}

#[test]
fn a_slow_feed_fills_segments_too() {
    let office = Office::new();
    let _recorder = office.recorder("--max-size 1MiB");
    let _publisher = office.start(&format!("pub log {} --rate 100 --count 5000", "x".repeat(1000)));
    office.await_rotation();
    assert!(office.segments()[0].metadata().unwrap().len() < 1 << 20);
}

#[test]
fn after_a_hole_no_state_is_shown_until_it_is_whole_again() {
    let office = Office::new();
    let (recorder, mut keys) =
        (office.recorder("--keep 1h --rotate 3s"), office.start("put signal --name box --follow"));
    office.record(&mut keys, "N17=<clear>");
    office.await_rotation();
    let segment = office.record(&mut keys, "N17=<danger>");
    office.record(&mut keys, "N19=<caution>");
    let from = mark();
    let is_in_one_segment = office.segments().last() == Some(&segment);
    office.await_rotation();
    stop(recorder);
    let mut bytes = std::fs::read(&segment).unwrap();
    let place = bytes.windows(8).position(|it| it == b"<danger>").unwrap();
    bytes[place] ^= 1;
    std::fs::write(segment, bytes).unwrap();
    let expected =
        if is_in_one_segment { holed(["hole", "<danger>", "<caution>"]) } else { whole(["<danger>", "<caution>"]) };
    assert_eq!(office.replay(&format!("--from {from}")), expected);
}

#[test]
fn an_archive_keeps_to_its_age_and_its_size_and_to_its_own_topics() {
    let office = Office::new();
    let (recorder, mut log) = (office.recorder("--keep 1s"), office.start("pub log --name log"));
    let first = office.record(&mut log, "<old>");
    eventually("it has gone", || (!first.exists()).then_some(()));
    let again =
        |options| run(&office.host, &format!("record {} {options} --interface lo", office.archive().display())).0;
    assert_eq!(again("> --keep 1h"), 1);
    stop(recorder);
    assert_eq!([again("other --keep 1h"), again(">")], [1, 1]);

    let recorder = office.recorder("--max-size 1MiB");
    feed(&mut log, format!("{}\n", "x".repeat(1000)).repeat(5000));
    office.record(&mut log, "<last>");
    stop(recorder);
    let bytes: u64 = office.segments().iter().map(|it| it.metadata().unwrap().len()).sum();
    let (code, gists) = office.replay("");
    assert!(code == 0 && bytes < 1_200_000 && gists.len() > 700 && gists.ends_with(&["<last>".to_owned()]), "{bytes}");
}

/// Never change these files. Every later release must open them.
#[test]
fn the_first_format_of_archives_still_opens_and_an_old_file_takes_times_by_the_clock() {
    let (host, stored) = (Namespace::new().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored"));
    let replay = |name: &str, options: &str| {
        run(&host, &format!("replay {} --json --speed max {options}", stored.join(name).display()))
    };
    assert_eq!(replay("archive-1", ""), (0, std::fs::read_to_string(stored.join("archive-1.jsonl")).unwrap()));

    let text = std::fs::read_to_string(stored.join("recording-6b633558.jsonl")).unwrap();
    let lines = parse_lines(&text);
    let started = humantime::parse_rfc3339(lines[0]["started"].as_str().unwrap()).unwrap();
    let middle = Duration::from_micros(lines[lines.len() / 2]["at_us"].as_u64().unwrap());
    let by_length = replay("recording-6b633558.jsonl", &format!("--from {}us", middle.as_micros()));
    let by_clock =
        replay("recording-6b633558.jsonl", &format!("--from {}", humantime::format_rfc3339_micros(started + middle)));
    assert!(by_clock == by_length && by_clock != replay("recording-6b633558.jsonl", ""));
}

/// Never change these files either. `printed` has what that release printed of each, with exit code 0.
#[test]
fn what_51845137_stored_opens_whole_and_a_complete_part_gives_0() {
    let (host, stored) =
        (Namespace::new().unwrap(), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/51845137"));
    let path = |name: &str| stored.join(name).display().to_string();
    let as_desk = |kind| format!("{} --as {}.{kind}", path("archive"), path("audit/desk12.lineside"));
    let sources = [
        ("recording", path("recording.jsonl")),
        ("archive", path("archive")),
        ("subscriber", as_desk("subscriber")),
        ("watcher", as_desk("watcher")),
    ];
    for (name, source) in sources {
        let replay = |options| run(&host, &format!("replay {source} --json --speed max {options}"));
        assert_eq!(replay(""), (0, std::fs::read_to_string(path(&format!("printed/{name}.jsonl"))).unwrap()));
        let (code, part) = replay("--from 2027-01-10T17:24:21Z --until 2027-01-10T17:24:23Z");
        assert!(code == 0 && (part.contains("train 6") || part.contains("aspect-4")), "{name}: {part}");
    }
}
