//! With a bus key, a host that lacks it can neither read, forge, play back nor drown what the others say.

use std::fs;
use std::io::{BufRead, BufReader};
use std::net::UdpSocket;
use std::os::unix::fs::PermissionsExt;
use std::sync::mpsc::{self, Receiver};
use std::thread;
use std::time::{Duration, Instant};

use lineside_testnet::{Direction, PATIENCE, Process, arrivals, mortal};
use rustix::fs::{XattrFlags, getxattr, setxattr};
use tempfile::TempDir;

use crate::scene::{Kind, Scene, exchange, finish, meet, record};

struct KeyFile {
    path: String,
    _directory: TempDir,
}

impl KeyFile {
    fn new() -> Self {
        let directory = TempDir::new().unwrap();
        let file = Self { path: directory.path().join("bus.key").display().to_string(), _directory: directory };
        assert!(file.keygen(&[]).is_some());
        file
    }

    /// What it printed, if it succeeded.
    fn keygen(&self, flags: &[&str]) -> Option<String> {
        let output = mortal(env!("CARGO_BIN_EXE_lineside")).args(["keygen", &self.path]).args(flags).output();
        Some(output.unwrap()).filter(|it| it.status.success()).map(|it| String::from_utf8(it.stdout).unwrap())
    }

    fn environment(&self) -> [(&str, &str); 1] {
        [("LINESIDE_KEY_FILE", &self.path)]
    }

    fn is_quoted_in(&self, text: &str) -> bool {
        fs::read_to_string(&self.path).unwrap().split(' ').any(|word| word.len() == 64 && text.contains(word))
    }
}

/// A process's standard error.
struct Log(Receiver<String>);

impl Log {
    fn of(process: &mut Process) -> Self {
        let (lines, (sender, log)) = (BufReader::new(process.stderr.take().unwrap()).lines(), mpsc::channel());
        thread::spawn(move || lines.map_while(Result::ok).for_each(|line| _ = sender.send(line)));
        Self(log)
    }

    #[track_caller]
    fn expect(&self, words: &str) -> String {
        arrivals(&self.0).find(|line| line.contains(words)).expect(words)
    }
}

fn scene(hosts: usize) -> Scene {
    let mut scene = Scene::new(hosts);
    scene.keeps_logs = true;
    scene
}

#[test]
fn keygen_keeps_its_secret_and_never_overwrites_a_key() {
    let key = KeyFile::new();
    let (before, mode) = (fs::read(&key.path).unwrap(), || fs::metadata(&key.path).unwrap().permissions().mode());
    assert_eq!(mode() & 0o777, 0o600);
    assert_eq!((key.keygen(&[]), key.keygen(&["--rotate", "retire"])), (None, None));
    assert_eq!(fs::read(&key.path).unwrap(), before);

    fs::set_permissions(&key.path, PermissionsExt::from_mode(0o640)).unwrap();
    assert!(!key.is_quoted_in(&key.keygen(&["--rotate", "add"]).unwrap()));
    assert_eq!(mode() & 0o777, 0o640);
}

#[test]
fn a_rotation_neither_drops_an_access_list_nor_inherits_one() {
    const LIST: &str = "system.posix_acl_access";
    // The owner may read and write, and user 0 may read. After the version, each entry is a tag, rights and a user.
    let entries = [(1_u16, 6_u16, u32::MAX), (2, 4, 0), (4, 0, u32::MAX), (16, 4, u32::MAX), (32, 0, u32::MAX)];
    let entries = entries.map(|it| [&it.0.to_le_bytes()[..], &it.1.to_le_bytes(), &it.2.to_le_bytes()].concat());
    let list = [2_u32.to_le_bytes().to_vec(), entries.concat()].concat();
    let (listed, plain) = (KeyFile::new(), KeyFile::new());
    setxattr(&listed.path, LIST, &list, XattrFlags::empty()).unwrap();
    setxattr(plain._directory.path(), "system.posix_acl_default", &list, XattrFlags::empty()).unwrap();
    for (key, expected) in [(listed, Some(list)), (plain, None)] {
        key.keygen(&["--rotate", "add"]).unwrap();
        let mut found = [0; 256];
        assert_eq!(getxattr(&key.path, LIST, &mut found).ok().map(|len| found[..len].to_vec()), expected);
    }
}

#[test]
fn nothing_on_the_wire_is_readable() {
    let (scene, key) = (scene(2), KeyFile::new());
    let tap = scene.network.tap(1).unwrap();
    let tape = record(&tap);
    let (mut feed, desk) = (scene.feed_with(0, "northern", &key.environment()), scene.desk_with(1, &key.environment()));
    meet(&feed, &[&desk]);
    feed.padding = 5000;
    exchange(&mut feed, 20, &[&desk]);
    finish(&mut feed, &[&desk]);

    let tape: Vec<_> = tape.try_iter().collect();
    assert!(tape.len() > 60 && tape.iter().any(|packet| packet.direction() == Direction::Up));
    for packet in tape {
        // A beacon's label repeats the address that heartbeats are sent to.
        let sealed = packet.payload().strip_prefix(&[b'B', 239, 192, 136, 0]).unwrap_or(packet.payload());
        assert!(lineside_seal::is_sealed(sealed) && packet.payload().len() <= 1472);
        assert!(!packet.contains("northern") && !packet.contains(" from "));
    }
}

#[test]
fn a_wrong_key_or_none_is_diagnosed_in_plain_words() {
    let (scene, key, other) = (scene(2), KeyFile::new(), KeyFile::new());
    let (right, wrong) = (key.environment(), other.environment());
    for (feeds, desks, diagnosis) in [
        (&right[..], &wrong[..], "the two hosts have different keys"),
        (&right, &[], "this process has none: set key_file"),
        (&[], &right, "it is not sealed"),
    ] {
        let (_feed, mut desk) = (scene.feed_with(0, "north", feeds), scene.desk_with(1, desks));
        let line = Log::of(&mut desk.process).expect(diagnosis);
        assert!(line.contains(&scene.network.host(0).address().to_string()) && !key.is_quoted_in(&line), "{line}");
    }
}

#[test]
fn a_host_without_the_key_cannot_pose_as_a_publisher() {
    let (scene, key, other) = (scene(3), KeyFile::new(), KeyFile::new());
    let (mut feed, mut desk) =
        (scene.feed_with(0, "north", &key.environment()), scene.desk_with(1, &key.environment()));
    meet(&feed, &[&desk]);
    let log = Log::of(&mut desk.process);
    for (environment, refusal) in [(&[][..], "not sealed"), (&other.environment(), "different keys")] {
        let mut impostor = scene.feed_with(2, "north", environment);
        impostor.send(100);
        log.expect(refusal);
        impostor.close();
        assert_eq!(impostor.process.wait().unwrap().code(), Some(3), "it has heard another key, and no desk");
        exchange(&mut feed, 10, &[&desk]);
    }
    finish(&mut feed, &[&desk]);
}

#[test]
fn keys_rotate_on_a_running_bus_with_nothing_lost() {
    let (scene, master, copies) = (scene(2), KeyFile::new(), [KeyFile::new(), KeyFile::new()]);
    let hand_out = |host: usize| _ = fs::copy(&master.path, &copies[host].path).unwrap();
    (0..2).for_each(hand_out);
    let mut feed = scene.feed_with(0, "north", &copies[0].environment());
    let mut desk = scene.desk_with(1, &copies[1].environment());
    let logs = [Log::of(&mut feed.process), Log::of(&mut desk.process)];
    meet(&feed, &[&desk]);

    for step in ["add", "promote", "retire"] {
        master.keygen(&["--rotate", step]).unwrap();
        for (host, log) in logs.iter().enumerate() {
            hand_out(host);
            let give_up = Instant::now() + PATIENCE;
            while !log
                .0
                .try_iter()
                .inspect(|line| assert!(!line.contains("dropped"), "{line}"))
                .any(|it| it.contains("changed"))
            {
                assert!(Instant::now() < give_up, "the file was not read again");
                exchange(&mut feed, 10, &[&desk]);
            }
            exchange(&mut feed, 10, &[&desk]);
        }
    }
    fs::write(&copies[1].path, "seal 12").unwrap();
    logs[1].expect("keeping the keys in use");
    exchange(&mut feed, 10, &[&desk]);
    finish(&mut feed, &[&desk]);
}

/// `cp` empties the file before it writes. A process that looks just then must not keep quiet about a later fault.
#[test]
fn a_key_file_that_breaks_again_is_reported_again() {
    let (scene, key, other) = (scene(1), KeyFile::new(), KeyFile::new());
    let (feed, mut desk) = (scene.feed_with(0, "north", &key.environment()), scene.desk_with(0, &key.environment()));
    meet(&feed, &[&desk]);
    let log = Log::of(&mut desk.process);
    fs::write(&key.path, "").unwrap();
    log.expect("keeping the keys in use");
    fs::copy(&other.path, &key.path).unwrap();
    log.expect("has changed");
    fs::write(&key.path, "seal 12").unwrap();
    log.expect("keeping the keys in use");
}

/// A pipe that is never written to stands for a file server that hangs.
#[test]
fn a_key_file_that_hangs_stops_nobody_and_is_reported() {
    let (scene, keys) = (scene(2), [KeyFile::new(), KeyFile::new()]);
    fs::copy(&keys[0].path, &keys[1].path).unwrap();
    let mut feed = scene.feed_with(0, "north", &keys[0].environment());
    let mut desk = scene.desk_with(1, &keys[1].environment());
    meet(&feed, &[&desk]);
    let _once_both_are_reading = keys.each_ref().map(|KeyFile { path, .. }| {
        scene.network.host(0).shell(&format!("mkfifo {path}.new && mv {path}.new {path}")).unwrap();
        fs::File::options().write(true).open(path).unwrap()
    });
    exchange(&mut feed, 10, &[&desk]);
    _ = [&mut feed.process, &mut desk.process].map(|process| Log::of(process).expect("is slow to read"));
    finish(&mut feed, &[&desk]);
}

#[test]
fn a_young_recording_means_nothing_to_the_desk_that_heard_it_and_brings_a_new_one_only_a_notice() {
    let (scene, key) = (scene(2), KeyFile::new());
    let tap = scene.network.tap(1).unwrap();
    let tape = record(&tap);
    let (mut old, mut desk) = (scene.feed_with(0, "north", &key.environment()), scene.desk_with(1, &key.environment()));
    meet(&old, &[&desk]);
    exchange(&mut old, 50, &[&desk]);
    finish(&mut old, &[&desk]);
    assert!(old.process.wait().unwrap().success());
    let tape: Vec<_> = tape.try_iter().collect();

    let mut newcomer = scene.desk_with(1, &key.environment());
    let mut feed = scene.feed_with(0, "north", &key.environment());
    meet(&feed, &[&desk, &newcomer]);
    // Played quickly, the recorded close must still seem to come after the newcomer subscribed.
    thread::sleep(Duration::from_secs(2));
    for is_first in [true, false] {
        for packet in &tape {
            tap.inject(packet);
            thread::sleep(Duration::from_millis(2));
        }
        // It cannot be told from a life that has just crashed without answering.
        _ = is_first.then(|| newcomer.expect(&old, Kind::unnamed()));
        exchange(&mut feed, 10, &[&desk, &newcomer]);
    }
    _ = [&mut desk, &mut newcomer].map(|desk| Log::of(&mut desk.process).expect("a copy of an earlier datagram"));
    feed.close();
    _ = [desk, newcomer].map(|desk| desk.expect(&feed, Kind::Closed));
}

#[test]
fn a_flood_of_junk_loses_nothing() {
    let (scene, key) = (scene(3), KeyFile::new());
    let tap = scene.network.tap(1).unwrap();
    let tape = record(&tap);
    let (mut feed, mut desk) =
        (scene.feed_with(0, "north", &key.environment()), scene.desk_with(1, &key.environment()));
    meet(&feed, &[&desk]);
    // From another address, a genuine datagram is the costliest junk: it is refused only after a key is derived.
    let junk = tape.try_recv().unwrap();
    let addresses = lineside::Config::default().addresses();
    let everyone = (addresses.first_group, addresses.port);
    let flood = scene.network.host(2).spawn_thread(move || {
        let socket = UdpSocket::bind("0.0.0.0:0").unwrap();
        (0..100_000).for_each(|_| _ = socket.send_to(junk.payload(), everyone));
    });
    while !flood.is_finished() {
        exchange(&mut feed, 100, &[&desk]);
    }
    _ = [&mut feed.process, &mut desk.process].map(|process| Log::of(process).expect("fails authentication"));
    finish(&mut feed, &[&desk]);
}

#[test]
fn a_key_given_in_the_wrong_place_is_refused_and_not_quoted() {
    let key = KeyFile::new();
    let text = fs::read_to_string(&key.path).unwrap();
    let digits = text.split(' ').find(|word| word.len() == 64).unwrap();
    fs::write(&key.path, format!("seal {digits}\n")).unwrap();
    let sub = ["sub", "t"];
    for (variable, value, arguments) in [
        ("LINESIDE_CONFIG", key.path.as_str(), &sub[..]),
        ("LINESIDE_CONFIG", &text, &sub),
        ("LINESIDE_KEY_FILE", &text, &sub),
        ("LINESIDE_KEY_FILE", digits, &["doctor"]),
        ("LINESIDE_PUBLISHERS_FILE", &text, &sub),
        ("LINESIDE_WINDOW", digits, &sub),
        ("LINESIDE_INTERFACE", "lo", &["put", "t", "--load", &key.path]),
    ] {
        let output = mortal(env!("CARGO_BIN_EXE_lineside"))
            .args(arguments)
            .envs([("LINESIDE_INTERFACE", "lo"), (variable, value)])
            .output()
            .unwrap();
        let said = String::from_utf8([output.stdout, output.stderr].concat()).unwrap();
        assert!(!output.status.success() && !said.is_empty() && !said.contains(digits), "{variable}: {said}");
    }
}
