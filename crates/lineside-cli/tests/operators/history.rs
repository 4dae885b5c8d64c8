//! Resuming from a bookmark, out of publishers' histories on real disks.

use std::fs::Permissions;
use std::ops::RangeInclusive;
use std::os::unix::fs::{MetadataExt, PermissionsExt};
use std::path::Path;
use std::process::{Command, Stdio};
use std::time::Duration;

use lineside_testnet::{Direction, Link, Namespace, Network, Process, address_of, mortal};
use serde_json::Value;
use tempfile::TempDir;

use crate::shell::{LINESIDE, counter, eventually, feed, finish, follow, parse_lines, run, start};

/// Whatever comes to a desk that was off must come from the disk.
const SHORT: &str = "--set window=300ms";

struct Yard {
    network: Network,
    folder: TempDir,
    options: String,
}

impl Yard {
    fn new(options: &str) -> Self {
        Self {
            network: Network::with_hosts(3).unwrap(),
            folder: TempDir::new().unwrap(),
            options: format!("{SHORT} {options}"),
        }
    }

    fn path(&self, name: &str) -> String {
        self.folder.path().join(name).display().to_string()
    }

    fn publisher(&self, host: usize, more: &str) -> Process {
        let history = self.path(&format!("host{host}"));
        start(self.network.host(host), &format!("pub t.a --name box --history {history} {} {more}", self.options))
    }

    /// Publishes these numbers, and waits until they are in the files and have left the window.
    fn publish(&self, publisher: &mut Process, host: usize, numbers: RangeInclusive<u32>) {
        feed(publisher, String::from_iter(numbers.clone().map(|it| format!("<{it}>\n"))));
        self.await_on_disk(host, *numbers.end());
    }

    fn await_on_disk(&self, host: usize, number: u32) {
        let mut grep = Command::new("grep");
        grep.args(["-rqsF", &format!("<{number}>"), &self.path(&format!("host{host}"))]);
        eventually("it is written", || grep.status().unwrap().success().then_some(()));
        std::thread::sleep(Duration::from_millis(400));
    }

    fn desk(&self, more: &str) -> Process {
        let bookmark = self.path("desk.bookmark");
        start(self.network.host(2), &format!("sub t.> --json --bookmark {bookmark} --since 1h {} {more}", self.options))
    }

    /// The exit code, the numbers, and the notices of loss.
    fn resume(&self, count: usize) -> (i32, Vec<u32>, Vec<Value>) {
        let (code, out) = finish(self.desk(&format!("--count {count} --timeout 60s")));
        let events = parse_lines(&out);
        (
            code,
            events.iter().filter_map(number).collect(),
            events.into_iter().filter(|it| it["event"] == "loss").collect(),
        )
    }

    #[track_caller]
    fn expect_whole(&self, numbers: RangeInclusive<u32>) {
        assert_eq!(self.resume(numbers.clone().count()), (0, Vec::from_iter(numbers), Vec::new()));
    }
}

fn number(event: &Value) -> Option<u32> {
    event["payload"].as_str().map(|it| it.trim_matches(['<', '>']).parse().unwrap())
}

fn close(mut publisher: Process) {
    drop(publisher.stdin.take());
    // A desk that has had its count and gone is no failure here.
    assert!(matches!(finish(publisher).0, 0 | 3));
}

fn copy(from: impl AsRef<Path>, to: impl AsRef<Path>) {
    assert!(Command::new("cp").arg("-a").args([from.as_ref(), to.as_ref()]).status().unwrap().success());
}

#[test]
fn a_desk_gets_all_that_it_missed_across_restarts_and_then_joins_the_live_messages() {
    let yard = Yard::new("");
    let mut first = yard.publisher(0, "");
    yard.publish(&mut first, 0, 1..=100);
    yard.expect_whole(1..=40);
    yard.publish(&mut first, 0, 101..=200);
    close(first);
    let mut second = yard.publisher(0, "");
    yard.publish(&mut second, 0, 201..=300);
    yard.expect_whole(41..=250);

    let mut desk = yard.desk("--count 51 --timeout 60s");
    let mut events = follow(&mut desk).filter(|it| it["topic"] == "t.a");
    assert_eq!(events.next().unwrap()["event"], "behind");
    let backlog = Vec::from_iter(events.by_ref().take_while(|it| it["event"] != "current"));
    assert_eq!(Vec::from_iter(backlog.iter().filter_map(number)), Vec::from_iter(251..=300));
    assert!(backlog[0]["age_us"].as_u64().unwrap() >= 400_000);
    feed(&mut second, "<301>\n");
    assert_eq!(events.find_map(|it| number(&it)), Some(301));
}

#[test]
fn a_crash_costs_a_notice_and_nothing_that_was_on_disk() {
    let yard = Yard::new("");
    let mut first = yard.publisher(0, "");
    yard.publish(&mut first, 0, 1..=100);
    yard.expect_whole(1..=10);
    first.crash().unwrap();
    let mut down = yard.desk("");
    assert_eq!(follow(&mut down).find(|it| it["event"] == "loss" && it["stream"] == "t.a").unwrap()["first"], 11);
    drop(down);

    let mut second = yard.publisher(0, "");
    yard.publish(&mut second, 0, 101..=110);
    let (code, numbers, losses) = yard.resume(100);
    assert_eq!((code, numbers), (3, Vec::from_iter(11..=110)));
    assert!(losses.iter().any(|it| it["stream"] == "t.a" && it["first"] == 101 && it["last"].is_null()), "{losses:?}");
}

#[test]
fn a_disk_that_comes_back_old_or_empty_is_named() {
    for is_empty in [false, true] {
        let yard = Yard::new("");
        let mut first = yard.publisher(0, "");
        yard.publish(&mut first, 0, 1..=10);
        yard.expect_whole(1..=10);
        close(first);
        copy(yard.path("host0"), yard.path("backup"));
        let mut second = yard.publisher(0, "");
        yard.publish(&mut second, 0, 11..=20);
        close(second);
        std::fs::remove_dir_all(yard.path("host0")).unwrap();
        if !is_empty {
            copy(yard.path("backup"), yard.path("host0"));
        }
        let mut third = yard.publisher(0, "");
        yard.publish(&mut third, 0, 21..=30);
        let (code, numbers, losses) = yard.resume(10);
        assert_eq!((code, numbers), (3, Vec::from_iter(21..=30)));
        assert!(losses.iter().any(|it| it["stream"] == ">"));
    }
}

#[test]
fn a_full_disk_holds_nothing_up_and_fails_the_close() {
    let yard = Yard::new("");
    let folder = yard.path("small");
    std::fs::create_dir(&folder).unwrap();
    let script = format!(
        "mount -t tmpfs -o size=16k none {folder} && exec {LINESIDE} pub t.a --name box --history {folder} {SHORT}"
    );
    let mut command = mortal("unshare");
    command.args(["--mount", "sh", "-c", &script]).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut publisher = yard.network.host(0).spawn(&mut command).unwrap();
    feed(&mut publisher, String::from_iter((1..=5000).map(|it| format!("<{it}>\n"))));
    yard.expect_whole(1..=5000);
    for name in ["history_failures", "history_stalled_ms"] {
        eventually("the counters show it", || (counter(&publisher, name) > 0).then_some(()));
    }
    drop(publisher.stdin.take());
    let log = std::io::read_to_string(publisher.stderr.take().unwrap()).unwrap();
    assert!(finish(publisher).0 == 1 && log.contains("cannot write all of the history: No space left"), "{log}");
}

#[test]
fn a_close_reports_the_historys_failure_even_if_the_address_has_gone() {
    let yard = Yard::new("");
    let line = format!("pub t.a --name box --history {}", yard.path("host0"));
    let mut command = mortal(LINESIDE);
    command.args(line.split(' ')).stdin(Stdio::piped()).stdout(Stdio::piped()).stderr(Stdio::piped());
    let mut first = yard.network.host(0).spawn(&mut command).unwrap();
    yard.publish(&mut first, 0, 1..=10);
    std::fs::remove_dir_all(yard.path("host0/box")).unwrap();
    feed(&mut first, "<11>\n");
    eventually("its write fails", || (counter(&first, "history_failures") > 0).then_some(()));
    let mut readdress = mortal("sh");
    readdress.args(["-ec", "ip addr flush dev eth0; ip addr add 192.0.2.77/24 dev eth0"]);
    assert!(yard.network.host(0).spawn(&mut readdress).unwrap().wait().unwrap().success());
    eventually("it is displaced", || (counter(&first, "displaced") > 0).then_some(()));
    drop(first.stdin.take());
    let log = std::io::read_to_string(first.stderr.take().unwrap()).unwrap();
    assert!(finish(first).0 == 1 && log.contains("cannot write all of the history"), "{log}");
}

#[test]
fn a_folder_whose_attributes_have_changed_is_still_known_to_be_whole() {
    let yard = Yard::new("");
    let mut first = yard.publisher(0, "");
    yard.publish(&mut first, 0, 1..=10);
    yard.expect_whole(1..=5);
    close(first);
    assert!(Command::new("chmod").args(["u+w", &yard.path("host0/box")]).status().unwrap().success());
    let mut second = yard.publisher(0, "");
    yard.publish(&mut second, 0, 11..=20);
    let (_, numbers, losses) = yard.resume(15);
    assert_eq!(numbers, Vec::from_iter(6..=20));
    assert!(losses.is_empty(), "a false notice: {losses:?}");
}

#[test]
fn a_feeds_history_comes_from_whichever_member_has_it() {
    let yard = Yard::new("");
    let member = |host, after: u32, through| {
        let mut member = yard.publisher(host, &format!("--member m{host} --run 1 --alive-within 10s --after {after}"));
        feed(&mut member, String::from_iter((after + 1..=through).map(|it| format!("{it} <{it}>\n"))));
        yard.await_on_disk(host, through);
        member
    };
    member(0, 0, 100).crash().unwrap();
    let _members = [member(1, 80, 200), member(0, 150, 300)];
    yard.expect_whole(1..=90);
    yard.expect_whole(91..=300);
}

#[test]
fn a_hole_in_a_feed_waits_for_a_member_that_is_restarting() {
    let yard = Yard::new("");
    let member =
        |host, after| yard.publisher(host, &format!("--member m{host} --run 1 --alive-within 10s --after {after}"));
    let give = |member: &mut Process, host, numbers: RangeInclusive<u32>| {
        feed(member, String::from_iter(numbers.clone().map(|it| format!("{it} <{it}>\n"))));
        yard.await_on_disk(host, *numbers.end());
    };
    let mut first = member(0, 0);
    give(&mut first, 0, 1..=100);
    yard.expect_whole(1..=10);
    first.crash().unwrap();
    let mut second = member(1, 100);
    give(&mut second, 1, 101..=110);
    let desk = yard.desk("--count 100 --timeout 60s");
    std::thread::sleep(Duration::from_secs(2));
    let _restarted = member(0, 110);
    assert_eq!(Vec::from_iter(parse_lines(&finish(desk).1).iter().filter_map(number)), Vec::from_iter(11..=110));
}

#[test]
fn a_member_that_greets_and_then_sends_nothing_is_left_for_another() {
    let yard = Yard::new("");
    let mut members = [0, 1].map(|host| member(&yard, host, 0));
    members.iter_mut().zip(0..).for_each(|(it, host)| give(&yard, it, host, 1..=6000));
    let large = format!("ip saddr {} ip protocol tcp ip length > 600", address_of(0));
    yard.network.drop_matching(Link::Host(2), Direction::Down, &large).unwrap();
    // Each start picks its first member at random.
    (0..6).for_each(|part| yard.expect_whole(part * 500 + 1..=part * 500 + 500));
}

fn member(yard: &Yard, host: usize, after: u32) -> Process {
    yard.publisher(host, &format!("--member m{host} --run 1 --alive-within 60s --after {after}"))
}

fn give(yard: &Yard, member: &mut Process, host: usize, numbers: RangeInclusive<u32>) {
    feed(member, String::from_iter(numbers.clone().map(|it| format!("{it} <{it}>\n"))));
    yard.await_on_disk(host, *numbers.end());
}

#[test]
fn a_hole_in_a_feed_waits_long_for_a_known_member_and_briefly_for_one_that_was_never_heard() {
    for (has_heard, away_seconds) in [(true, 15), (false, 3)] {
        let yard = Yard::new("");
        let mut first = member(&yard, 0, 0);
        give(&yard, &mut first, 0, 1..=100);
        let had = if has_heard { 10 } else { 0 };
        has_heard.then(|| yard.expect_whole(1..=had));
        first.crash().unwrap();
        let mut second = member(&yard, 1, 100);
        give(&yard, &mut second, 1, 101..=110);
        let desk = yard.desk(&format!("--count {} --timeout 40s", 110 - had));
        std::thread::sleep(Duration::from_secs(away_seconds));
        let _restarted = member(&yard, 0, 110);
        let events = parse_lines(&finish(desk).1);
        assert!(events.iter().filter_map(number).eq(had + 1..=110), "heard: {has_heard}");
        let mut while_waiting = events.iter().take_while(|it| number(it).is_none());
        assert!(!while_waiting.any(|it| it["event"] == "current" && it["topic"] == "t.a"), "{events:?}");
    }
}

#[test]
fn a_desk_that_resumes_does_not_miss_what_it_had_live_from_a_member_that_has_gone() {
    let yard = Yard::new("--set window=3s");
    let mut first = member(&yard, 0, 0);
    give(&yard, &mut first, 0, 1..=1);
    let mut desk = yard.desk("");
    let mut events = follow(&mut desk);
    events.find(|it| it["event"] == "current" && it["topic"] == "t.a").unwrap();
    give(&yard, &mut first, 0, 2..=100);
    let mut second = member(&yard, 1, 100);
    give(&yard, &mut second, 1, 101..=110);
    first.crash().unwrap();
    events.find(|it| number(it) == Some(110)).unwrap();
    give(&yard, &mut second, 1, 111..=111);
    events.find(|it| number(it) == Some(111)).unwrap();
    desk.terminate().unwrap();
    desk.wait().unwrap();
    give(&yard, &mut second, 1, 112..=120);
    yard.expect_whole(112..=120);
}

#[test]
fn it_works_under_a_key_and_takes_nothing_that_the_list_refuses() {
    let mut yard = Yard::new("");
    assert_eq!(run(yard.network.host(0), &format!("keygen {}", yard.path("key"))).0, 0);
    yard.options += &format!(" --set key_file={}", yard.path("key"));
    let mut publisher = yard.publisher(0, "");
    yard.publish(&mut publisher, 0, 1..=20);
    yard.expect_whole(1..=10);

    let rules = r#"rules = [{ pattern = "t.a", names = ["another"] }]"#;
    std::fs::write(yard.path("list"), rules).unwrap();
    let mut desk = yard.desk(&format!("--set publishers_file={}", yard.path("list")));
    let mut events = follow(&mut desk);
    assert!(events.by_ref().take_while(|it| it["event"] != "refused").all(|it| it["event"] != "message"));
    desk.terminate().unwrap();
    assert!(events.all(|it| it["event"] != "message"));
}

#[test]
fn it_works_on_either_of_two_lans_and_with_peers() {
    let yard = Yard::new("--interface eth0,eth1");
    let spare = yard.network.second_lan().unwrap();
    let mut publisher = yard.publisher(0, "");
    yard.publish(&mut publisher, 0, 1..=20);
    for (lan, numbers) in [(&yard.network, 1..=10), (&spare, 11..=20)] {
        lan.cut(Link::Host(2)).unwrap();
        yard.expect_whole(numbers);
        lan.heal(Link::Host(2)).unwrap();
    }

    let yard = Yard::new(&format!("--peers {}", address_of(0)));
    yard.network.drop_matching(Link::Host(2), Direction::Down, "ip daddr 224.0.0.0/4").unwrap();
    let mut publisher = yard.publisher(0, "");
    yard.publish(&mut publisher, 0, 1..=20);
    yard.expect_whole(1..=10);
    yard.expect_whole(11..=20);
}

#[test]
fn a_history_keeps_the_rotated_key_when_the_key_file_goes_missing() {
    let mut yard = Yard::new("");
    let (key, copied) = (yard.path("key"), yard.path("publishers-key"));
    assert_eq!(run(yard.network.host(0), &format!("keygen {key}")).0, 0);
    copy(&key, &copied);
    let mut publisher = yard.publisher(0, &format!("--set key_file={copied}"));
    yard.publish(&mut publisher, 0, 1..=20);

    std::fs::remove_file(&key).unwrap();
    assert_eq!(run(yard.network.host(0), &format!("keygen {key}")).0, 0);
    let sealing_key = || counter(&publisher, "sealing_key_id");
    let first = sealing_key();
    copy(&key, &copied);
    eventually("it takes the new key", || (![0, first].contains(&sealing_key())).then_some(()));
    std::fs::remove_file(&copied).unwrap();
    yard.options += &format!(" --set key_file={key}");
    yard.expect_whole(1..=20);
}

#[test]
fn a_history_comes_over_a_path_that_drops_large_packets() {
    let yard = Yard::new("");
    let mut publisher = yard.publisher(0, "");
    yard.publish(&mut publisher, 0, 1..=2000);
    // The kernel may carry several segments as one packet, so the rule judges by what the handshake allows.
    yard.network.drop_matching(Link::Host(2), Direction::Down, "tcp option maxseg size > 1240").unwrap();
    yard.expect_whole(1..=2000);
}

#[test]
fn a_desk_leaves_a_lan_that_fails_once_it_has_connected() {
    let yard = Yard::new("--interface eth0,eth1");
    let _spare = yard.network.second_lan().unwrap();
    let mut publisher = yard.publisher(0, "");
    yard.publish(&mut publisher, 0, 1..=2000);
    yard.network.drop_matching(Link::Host(2), Direction::Down, "ip protocol tcp ip length > 600").unwrap();
    yard.expect_whole(1..=2000);
}

#[test]
fn a_history_that_cannot_be_reached_is_named_and_live_messages_go_on() {
    let yard = Yard::new("");
    let mut publisher = yard.publisher(0, "");
    yard.publish(&mut publisher, 0, 1..=20);
    yard.expect_whole(1..=10);
    yard.network.drop_matching(Link::Host(2), Direction::Down, "ip protocol tcp").unwrap();
    let mut desk = yard.desk("");
    let mut events = follow(&mut desk);
    assert_eq!(events.find(|it| it["event"] == "loss" && it["stream"] == "t.a").unwrap()["first"], 11);
    feed(&mut publisher, "<21>\n");
    assert_eq!(events.find_map(|it| number(&it)), Some(21));
}

/// The desk is stopped, paused and cut off at random, and the publisher is paused and restarted.
#[test]
fn nothing_is_lost_or_repeated_under_load() {
    const EACH_LIFE: u64 = 100_000;
    let (yard, mut dice) = (Yard::new(""), fastrand::Rng::with_seed(7));
    let mut record = Vec::new();
    for life in 1..=3 {
        let mut publisher = yard.publisher(0, &format!("{{n}} --count {EACH_LIFE} --rate 25000"));
        while publisher.try_wait().unwrap().is_none() {
            let mut desk = yard.desk("");
            let mut out = desk.stdout.take().unwrap();
            let reader = std::thread::spawn(move || std::io::read_to_string(&mut out).unwrap());
            eventually("it handles signals", || crate::shell::reading(&desk));
            let mut wait = || std::thread::sleep(Duration::from_millis(dice.u64(50..700)));
            wait();
            match record.len() % 3 {
                0 => desk.pause().and_then(|()| (wait(), desk.resume()).1),
                // It may have ended meanwhile.
                1 => publisher.pause().map_or(Ok(()), |()| (wait(), publisher.resume()).1),
                _ => yard.network.cut(Link::Host(2)).and_then(|()| (wait(), yard.network.heal(Link::Host(2))).1),
            }
            .unwrap();
            wait();
            desk.terminate().unwrap();
            record.push(reader.join().unwrap());
        }
        if life == 3 {
            let had: usize = record.iter().map(|it| it.matches(r#""event":"message""#).count()).sum();
            let _successor = yard.publisher(0, "");
            record.push(finish(yard.desk(&format!("--count {} --timeout 60s", 3 * EACH_LIFE as usize - had))).1);
        }
    }
    // A desk may have found the publisher down, and said so. That gives nothing up.
    let messages = record.iter().flat_map(|it| parse_lines(it)).filter(|it| it["event"] == "message");
    let numbers = messages.map(|it| it["payload"].as_str().unwrap().parse::<u64>().unwrap());
    assert!(numbers.eq((0..3).flat_map(|_| 1..=EACH_LIFE)));
}

/// Never change these files. Every later release must open them.
#[test]
fn the_first_format_of_histories_and_bookmarks_still_opens() {
    let (yard, stored) = (Yard::new(""), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/history-1"));
    copy(stored.join("host0"), yard.path("host0"));
    copy(stored.join("desk.bookmark"), yard.path("desk.bookmark"));
    let _publisher = yard.publisher(0, "--set history_age=200years");
    // The first life closed, and the second crashed.
    let (_, numbers, losses) = yard.resume(15);
    assert_eq!((numbers, losses), (Vec::from_iter(6..=20), Vec::new()));
}

/// Never change these files either. 51845137 wrote them, after it had let a refused member end run 1 at number 10.
#[test]
fn a_feeds_bookmark_that_a_refused_member_has_spoilt_recovers() {
    let (yard, stored) = (Yard::new(""), Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/stored/history-1-feed"));
    copy(stored.join("host0"), yard.path("host0"));
    copy(stored.join("desk.bookmark"), yard.path("desk.bookmark"));
    let mut member = member(&yard, 0, 20);
    give(&yard, &mut member, 0, 21..=30);
    let command = format!("sub > --json --bookmark {} --count 20 --timeout 60s {SHORT}", yard.path("desk.bookmark"));
    let (code, out) = run(yard.network.host(2), &command);
    assert_eq!((code, Vec::from_iter(parse_lines(&out).iter().filter_map(number))), (0, Vec::from_iter(11..=30)));
}

#[test]
fn epochs_come_in_order_when_a_restart_turns_the_history_on_or_off() {
    for had_history in [false, true] {
        let yard = Yard::new("--set window=60s --set close_linger=60s");
        let publisher = |has_history| match has_history {
            true => yard.publisher(0, ""),
            false => start(yard.network.host(0), &format!("pub t.a --name box {}", yard.options)),
        };
        let lines = |numbers: RangeInclusive<u32>| String::from_iter(numbers.map(|it| format!("<{it}>\n")));
        let mut first = publisher(had_history);
        feed(&mut first, lines(1..=1));
        assert_eq!(yard.resume(1).1, [1]);
        let mut witness = start(yard.network.host(1), &format!("sub t.a --json --rewind 30s {}", yard.options));
        let mut seen = follow(&mut witness);
        seen.find(|it| number(it) == Some(1)).unwrap();
        feed(&mut first, lines(2..=2000));
        drop(first.stdin.take());
        seen.find(|it| it["event"] == "closed").unwrap();
        let mut second = publisher(!had_history);
        feed(&mut second, lines(2001..=2010));
        seen.find(|it| number(it) == Some(2010)).unwrap();
        assert!(yard.resume(2009).1.into_iter().eq(2..=2010), "the first had a history: {had_history}");
    }
}

#[test]
fn a_run_that_was_once_begun_by_mistake_hides_neither_itself_nor_earlier_runs() {
    let yard = Yard::new("");
    let member = |run| yard.publisher(0, &format!("--member m0 --run {run} --alive-within 60s --after 0"));
    let mistake = member(2);
    eventually("it has a segment", || {
        Path::new(&yard.path("host0/box%2Fm0/000000000001.history")).exists().then_some(())
    });
    close(mistake);
    // A start at a time errs early.
    std::thread::sleep(Duration::from_secs(1));
    run(yard.network.host(2), &format!("sub t.> --count 0 --bookmark {}", yard.path("desk.bookmark")));
    let mut first = member(1);
    give(&yard, &mut first, 0, 1..=10);
    close(first);
    let mut second = member(2);
    feed(&mut second, "1 <11>\n");
    yard.await_on_disk(0, 11);
    assert_eq!(yard.resume(11).1, Vec::from_iter(1..=11));
}

#[test]
fn a_run_that_a_feed_with_no_history_may_have_had_meanwhile_is_named() {
    let yard = Yard::new("--set window=60s --set close_linger=100ms");
    for (run, is_named) in [(1, false), (3, true)] {
        let member =
            format!("pub t.a --name box --member m0 --run {run} --after 0 --alive-within 60s {}", yard.options);
        let mut member = start(yard.network.host(0), &member);
        feed(&mut member, format!("1 <{run}>\n"));
        let (_, numbers, losses) = yard.resume(1);
        let is_for_it = |it: &Value| it["stream"] == ">" && it["epoch"] == format!("{:016x}", 3);
        assert_eq!((numbers, losses.iter().any(is_for_it)), (vec![run], is_named), "{losses:?}");
        member.crash().unwrap();
    }
}

#[test]
fn a_history_is_read_although_its_publisher_now_has_another_scope() {
    let yard = Yard::new("");
    let mut first = yard.publisher(0, "");
    yard.publish(&mut first, 0, 1..=20);
    yard.expect_whole(1..=10);
    close(first);
    let _second = start(yard.network.host(0), &format!("pub u.a --name box --history {} {SHORT}", yard.path("host0")));
    assert_eq!(yard.resume(10).1, Vec::from_iter(11..=20));
}

#[test]
fn an_unheard_epoch_of_other_topics_costs_no_notice_at_later_starts() {
    let yard = Yard::new("");
    let mut wanted = yard.publisher(0, "");
    let unrelated = |number| {
        let command = format!("pub u.a --name weather --history {} {SHORT}", yard.path("host1"));
        let mut publisher = start(yard.network.host(1), &command);
        yard.publish(&mut publisher, 1, number..=number);
        publisher
    };
    close(unrelated(1));
    let second = unrelated(2);
    yard.publish(&mut wanted, 0, 1..=1);
    let notices = || {
        let events = parse_lines(&finish(yard.desk("--timeout 5s")).1);
        Vec::from_iter(events.into_iter().filter(|it| it["event"] == "loss"))
    };
    assert_eq!(notices(), Vec::<Value>::new());
    close(second);
    assert_eq!(notices(), Vec::<Value>::new());
}

#[test]
fn an_epoch_goes_on_after_a_stand_in_has_run_from_a_copy_of_its_folder() {
    let yard = Yard::new("");
    let mut usual = yard.publisher(0, "");
    yard.publish(&mut usual, 0, 1..=10);
    copy(yard.path("host0"), yard.path("host1"));
    yard.publish(&mut usual, 0, 11..=20);
    yard.expect_whole(1..=15);
    yard.network.cut(Link::Host(0)).unwrap();
    let mut stand_in = yard.publisher(1, "");
    yard.publish(&mut stand_in, 1, 100..=100);
    assert_eq!(yard.resume(1).1, [100]);
    close(stand_in);
    yard.network.heal(Link::Host(0)).unwrap();
    yard.publish(&mut usual, 0, 21..=30);
    assert_eq!(yard.resume(15).1, Vec::from_iter(16..=30));
}

#[test]
fn a_topic_that_another_name_has_taken_over_becomes_current() {
    let yard = Yard::new("");
    let mut first = yard.publisher(0, "");
    yard.publish(&mut first, 0, 1..=1);
    yard.expect_whole(1..=1);
    close(first);
    let _heir = start(yard.network.host(1), &format!("pub t.a 7 --name heir --count 100000 --rate 10 {SHORT}"));
    let mut desk = yard.desk("--timeout 60s");
    assert!(follow(&mut desk).any(|it| it["event"] == "current" && it["topic"] == "t.a"));
}

#[test]
fn a_bookmarks_file_has_one_user_and_keeps_its_mode() {
    let yard = Yard::new("");
    let (file, mut publisher) = (yard.path("desk.bookmark"), yard.publisher(0, ""));
    yard.publish(&mut publisher, 0, 1..=2);
    yard.expect_whole(1..=1);
    std::fs::set_permissions(&file, Permissions::from_mode(0o600)).unwrap();
    let mut first = yard.desk("");
    let mut events = follow(&mut first);
    events.find(|it| number(it) == Some(2)).unwrap();
    assert_eq!(finish(yard.desk("--count 0")).0, 1);
    first.terminate().unwrap();
    first.wait().unwrap();
    assert_eq!((finish(yard.desk("--count 0")).0, std::fs::metadata(&file).unwrap().mode() & 0o777), (0, 0o600));
}

#[test]
fn a_bookmark_that_is_damaged_or_of_other_topics_is_refused_and_left_alone() {
    let (host, folder) = (Namespace::new().unwrap(), TempDir::new().unwrap());
    let file = folder.path().join("desk.bookmark");
    let sub = |pattern| run(&host, &format!("sub {pattern} --interface lo --count 0 --bookmark {}", file.display())).0;
    assert_eq!([sub("a"), sub("a"), sub("b")], [0, 0, 1]);
    let damaged = std::fs::read_to_string(&file).unwrap().replace("origin\":", "origin\":1");
    std::fs::write(&file, &damaged).unwrap();
    assert_eq!((sub("a"), std::fs::read_to_string(&file).unwrap()), (1, damaged));
}
