//! Files as other systems save them, and as earlier releases wrote them. Those in `stored/` must never be changed.

use std::fs;
use std::path::Path;

use lineside_testnet::Namespace;
use serde_json::Value;

use crate::shell::{eventually, feed, finish, parse_lines, run, start, start_with_log};

const RECORDING: &str = include_str!("../stored/recording-0.1.0.jsonl");

/// Half-way through a rotation.
const KEYS: &str = include_str!("../stored/bus-0.1.0.key");

fn from_windows(text: &str) -> Vec<u8> {
    format!("\u{feff}{}", text.replace('\n', "\r\n")).into_bytes()
}

fn utf16(text: &str) -> Vec<u8> {
    text.encode_utf16().flat_map(u16::to_le_bytes).collect()
}

fn save(directory: &Path, name: &str, bytes: impl AsRef<[u8]>) -> String {
    fs::write(directory.join(name), bytes).unwrap();
    directory.join(name).display().to_string()
}

#[track_caller]
fn assert_refused(host: &Namespace, arguments: &str, input: &[u8], words: &str) {
    let log = tempfile::NamedTempFile::new().unwrap();
    let mut process = start_with_log(host, arguments, log.reopen().unwrap());
    feed(&mut process, input);
    drop(process.stdin.take());
    let (code, said) = (finish(process).0, fs::read_to_string(log.path()).unwrap());
    assert!(code == 1 && said.contains(words), "{arguments}: {code}: {said}");
}

#[test]
fn put_reads_a_file_and_a_pipe_from_windows_as_clean_ones() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = save(directory.path(), "state", from_windows("N17=clear\nN19=danger\n\nN21=clear\nN21\n"));
    let mut publisher = start(&host, &format!("put a --load {file} --follow --interface lo"));
    feed(&mut publisher, from_windows("N17\nN23=caution\n"));
    let changes = "a N17=clear\na N19=danger\na N21=clear\na N21 deleted\na N17 deleted\na N23=caution\n";
    assert_eq!(run(&host, "sub a --rewind 60s --count 6 --timeout 60s --interface lo"), (0, changes.into()));
}

#[test]
fn put_reads_lines_that_end_in_two_crs_as_clean_ones() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = save(directory.path(), "state", "N17=clear\r\r\nN21=clear\r\r\nN21\r\r\n");
    let _publisher = start(&host, &format!("put a --load {file} --interface lo"));
    assert_eq!(run(&host, "get a --timeout 60s --interface lo"), (0, "a N17=clear\n".into()));
}

/// Lines that show nothing: spaces, a tab, a no-break space, and the end of a DOS file.
const BLANKS: &str = "   \n\t\r\n\u{a0}\n\u{1a}";

#[test]
fn put_passes_over_blank_lines_in_a_file_and_a_pipe() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = save(directory.path(), "state", format!("N17=clear\n{BLANKS}\nN19=danger\n{BLANKS}"));
    for (topic, role, number) in [("a", "", ""), ("b", "--name box --member one --run 1 --alive-within 60s", "1 ")] {
        let mut publisher = start(&host, &format!("put {topic} --load {file} --follow --interface lo {role}"));
        feed(&mut publisher, format!("{BLANKS}\n{number}N21=caution\n"));
        let state = ["N17=clear", "N19=danger", "N21=caution"].map(|it| format!("{topic} {it}\n")).concat();
        let get = || run(&host, &format!("get {topic} --timeout 60s --interface lo"));
        eventually("it has all three keys", || (get() == (0, state.clone())).then_some(()));
    }
}

#[test]
fn keys_and_settings_may_have_blank_lines_and_comments_in_latin_1() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let odd = |text: &str| [b"# K\xf6ln\n", &from_windows(text)[..], BLANKS.as_bytes()].concat();
    let keys = save(directory.path(), "keys", odd(KEYS));
    assert_eq!(*lineside_seal::Keyring::read(keys.as_ref()).unwrap().to_secret_text(), KEYS);
    let rights = save(directory.path(), "rights", odd("rules = [{ pattern = '>', names = ['box'] }]\n"));
    let settings = format!("interface = 'lo'\nkey_file = '{keys}'\npublishers_file = '{rights}'\n");
    let settings = save(directory.path(), "settings", odd(&settings));
    assert_eq!(run(&host, &format!("pub a clear --name box --config {settings}")).0, 0);
}

#[test]
fn pub_reads_lines_from_windows_as_clean_ones() {
    let host = Namespace::new().unwrap();
    let mut publisher = start(&host, "pub a --interface lo");
    feed(&mut publisher, from_windows("one\n\ntwo\n"));
    assert_eq!(
        run(&host, "sub a --raw --rewind 60s --count 3 --timeout 60s --interface lo"),
        (0, "one\n\ntwo\n".into())
    );
}

#[test]
fn put_publishes_nothing_of_a_file_that_it_refuses() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let desk = start(&host, "sub a --rewind 60s --count 1 --timeout 60s --interface lo");
    for (bytes, words) in [
        (utf16("\u{feff}N17=clear\r\n"), "UTF-16"),
        (utf16("N17=clear\r\n"), "UTF-16"),
        (b"N17=clear\rN19=danger\r".to_vec(), "CR alone"),
        (b"N17=clear\nK\xf6ln=danger\n".to_vec(), "line 2"),
        (b"N17=clear\nN19=dan\0\0\0\0".to_vec(), "line 2 ends in zero bytes"),
        (b"N17=clear\n=danger\n".to_vec(), "line 2"),
        (b"N17;clear\r\nN19;danger\r\n".to_vec(), "line 1 has no `=`"),
        (b"N17=clear\nN19 danger\n".to_vec(), "line 2 has no `=`"),
        (b"N17=clear\r\nN17 \r\n".to_vec(), "line 2 has no `=`"),
    ] {
        let file = save(directory.path(), "state", bytes);
        assert_refused(&host, &format!("put a --load {file} --interface lo"), b"", words);
    }
    assert_refused(&host, "pub a --interface lo", &utf16("\u{feff}one\r\n"), "UTF-16");
    let _last = start(&host, "put a last=word --interface lo");
    assert_eq!(finish(desk), (0, "a last=word\n".into()));
}

#[test]
fn a_key_file_of_the_first_release_opens_whole_even_from_windows() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let [plain, windows] = [("plain", KEYS.into()), ("windows", from_windows(KEYS))].map(|(name, keys)| {
        let file = save(directory.path(), name, keys);
        assert_eq!(*lineside_seal::Keyring::read(file.as_ref()).unwrap().to_secret_text(), KEYS);
        format!("interface = 'lo'\nkey_file = '{file}'\n")
    });
    let plain = save(directory.path(), "plain.toml", plain);
    let windows = save(directory.path(), "windows.toml", from_windows(&windows));
    let _box = start(&host, &format!("put a N17=clear --name box --config {plain}"));
    assert_eq!(run(&host, &format!("get a N17 --expect box --timeout 60s --config {windows}")), (0, "clear\n".into()));
}

#[test]
fn keys_and_settings_in_utf16_are_refused_for_not_being_utf8() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let keys = save(directory.path(), "keys", utf16(&format!("\u{feff}{KEYS}")));
    assert_refused(&host, &format!("get a --interface lo --set key_file={keys}"), b"", "UTF-8");
    let settings = save(directory.path(), "settings", utf16("\u{feff}interface = 'lo'\r\n"));
    assert_refused(&host, &format!("get a --config {settings}"), b"", "UTF-8");
}

#[test]
fn a_recording_of_the_first_release_opens_whole_even_from_windows() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let lines = parse_lines(RECORDING);
    let with_blanks = format!("\n{RECORDING}").replace('\n', &format!("\n{BLANKS}\n")).into_bytes();
    for bytes in [RECORDING.into(), from_windows(RECORDING), from_windows(RECORDING.trim_end()), with_blanks] {
        let file = save(directory.path(), "recording", bytes);
        let (code, text) = run(&host, &format!("replay {file} --speed max --json"));
        let played = parse_lines(&text);
        assert_eq!((code, played.len()), (3, lines.len() - 2), "all but the header and the end, with its losses");
        for (line, played) in lines[1..].iter().zip(played) {
            let is_kept = |(name, value): (&String, &Value)| name == "at_us" || played[name] == *value;
            assert!(line.as_object().unwrap().iter().all(is_kept), "{line} was played as {played}");
        }
    }
    let file = save(directory.path(), "recording", utf16(&format!("\u{feff}{RECORDING}")));
    assert_refused(&host, &format!("replay {file}"), b"", "UTF-16");
}

#[test]
fn notices_that_the_first_release_lacked_are_replayed_as_recorded() {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let notices = [
        r#""event":"blackout","length_us":900000"#,
        r#""event":"other_format","publisher":"box","epoch":"00000000000000ab""#,
    ];
    let lines =
        String::from_iter(notices.iter().chain(&[r#""event":"end""#]).map(|it| format!("{{\"at_us\":1,{it}}}\n")));
    let file = save(directory.path(), "recording", format!("{}\n{lines}", RECORDING.lines().next().unwrap()));
    assert_eq!(
        run(&host, &format!("replay {file} --json")).1,
        String::from_iter(notices.map(|it| format!("{{{it}}}\n")))
    );
}

#[test]
fn a_recording_of_the_second_release_with_every_kind_of_line_opens_whole_and_plays_onto_a_bus() {
    assert_opens_whole_and_plays(include_str!("../stored/recording-6b633558.jsonl"), "box");
}

/// It has a feed with two members, which that release merged by timing, and a publisher that is paused and then killed.
#[test]
fn a_recording_of_release_72cf84a4_opens_whole_and_plays_onto_a_bus() {
    assert_opens_whole_and_plays(include_str!("../stored/recording-72cf84a4.jsonl"), "south");
}

/// The recording has a loss, and ends with `S1=caution` on `signal.south`, from the publisher `keeper`.
fn assert_opens_whole_and_plays(recording: &str, keeper: &str) {
    let (host, directory) = (Namespace::new().unwrap(), tempfile::tempdir().unwrap());
    let file = save(directory.path(), "recording", recording);
    let mut lines = parse_lines(recording).split_off(1);
    lines.iter_mut().for_each(|line| _ = line.as_object_mut().unwrap().remove("at_us"));
    assert_eq!(lines.pop().unwrap()["event"], "end");
    let (code, text) = run(&host, &format!("replay {file} --speed max --json"));
    assert_eq!((code, parse_lines(&text)), (3, lines));
    let _replay = start(&host, &format!("replay {file} --speed max --onto training --hold --interface lo"));
    let get = || run(&host, &format!("get signal.south --expect {keeper} --bus training --interface lo"));
    eventually("it has the last state", || (get() == (0, "signal.south S1=caution\n".into())).then_some(()));
}

#[test]
fn a_key_file_of_the_second_release_opens_whole() {
    let (directory, keys) = (tempfile::tempdir().unwrap(), include_str!("../stored/bus-6b633558.key"));
    let file = save(directory.path(), "keys", keys);
    assert_eq!(*lineside_seal::Keyring::read(file.as_ref()).unwrap().to_secret_text(), keys);
}

#[test]
fn a_key_file_of_release_72cf84a4_opens_whole() {
    let (directory, keys) = (tempfile::tempdir().unwrap(), include_str!("../stored/bus-72cf84a4.key"));
    let file = save(directory.path(), "keys", keys);
    assert_eq!(*lineside_seal::Keyring::read(file.as_ref()).unwrap().to_secret_text(), keys);
}

#[test]
fn replay_says_that_from_and_onto_cannot_read_a_pipe() {
    let host = Namespace::new().unwrap();
    let header = r#"{"format":"lineside-recording-1","bus":"live","patterns":["a"],"started":""}"#;
    for option in ["--from 1s", "--onto training"] {
        let replay = format!("{} replay /dev/stdin --interface lo {option}", crate::shell::LINESIDE);
        let said = host.shell(&format!("echo '{header}' | {replay} 2>&1 || echo gave $?")).unwrap();
        assert!(said.contains("save it to a file first") && said.contains("gave 1"), "{said}");
    }
}
