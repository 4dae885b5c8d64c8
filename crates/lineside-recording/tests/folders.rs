//! Archives, audit logs and files that are written line by line under a fake clock, and then replayed.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lineside_proto::{Behind, Cause, Current, Epoch, Event, Instant, Loss, Message, Seq, Source};
use lineside_recording::archive::{Keeping, Recorder, Standing};
use lineside_recording::audit::{Call, Keeper, Queue};
use lineside_recording::evidence::{Lookout, Surroundings};
use lineside_recording::excerpt::{Bound, Excerpt, Wanted};
use lineside_recording::picture::Picture;
use lineside_recording::recording::{self, Header, Recorded};
use lineside_recording::state_output::StateLine;
use lineside_state::WatchId;
use serde_json::{Value, json};
use tempfile::TempDir;

const BEHIND_AFTER: Duration = Duration::from_millis(250);
const BOX: Source<'_> = Source { publisher: "box", epoch: Epoch(1) };
const YEAR: u64 = 365 * 86_400;

fn seconds(count: u64) -> Duration {
    Duration::from_secs(count)
}

fn wall(time: u64) -> SystemTime {
    SystemTime::UNIX_EPOCH + seconds(1_800_000_000 + time)
}

/// Each segment has two seconds.
fn keeping(age: u64) -> Keeping {
    Keeping { rotate_after: seconds(2), age: seconds(age), bytes: u64::MAX, warn: drop }
}

fn begin(folder: &Path, pattern: &str, started: u64, age: u64) -> Recorder {
    let header = Header::new(recording::FORMAT, "bus", vec![pattern.to_owned()], wall(started), BEHIND_AFTER);
    Recorder::begin(folder, &header, wall(started), keeping(age), &mut Standing::default()).unwrap()
}

fn finish(mut recorder: Recorder, at: u64) {
    recorder.finish(seconds(at), |line| recording::write_end(line, seconds(at), false, false)).unwrap();
}

/// A run with a message in the middle of each second, which is numbered as the second's true end.
fn record(folder: &Path, from: u64, until: u64, age: u64, clock: impl Fn(u64) -> u64) {
    let mut recorder = begin(folder, ">", clock(from), age);
    for time in from + 1..=until {
        let (at, message) = (seconds(time - from), Message::new(BOX, "log", "log", Seq(time), b""));
        recorder.write(at - seconds(1) / 2, Recorded::Event(Event::Message(message))).unwrap();
        recorder.hand_over(at, wall(clock(time))).unwrap();
    }
    finish(recorder, until - from);
}

fn segments(folder: &Path) -> Vec<PathBuf> {
    let mut segments = Vec::from_iter(folder.read_dir().unwrap().map(|it| it.unwrap().path()));
    segments.sort();
    segments
}

fn find(path: &Path, period: Option<[u64; 2]>, pattern: Option<&str>, is_restaged: bool) -> anyhow::Result<Excerpt> {
    let period = &|_, _| Ok([0, 1].map(|end| period.map(|it| Bound::Wall(wall(it[end])))));
    Excerpt::find(path, &Wanted { period, patterns: &Vec::from_iter(pattern.map(str::to_owned)), is_restaged })
}

/// The flaws, and the numbers of the messages.
fn play(excerpt: &Excerpt) -> (String, Vec<u64>) {
    let mut numbers = Vec::new();
    let played = excerpt.play(excerpt.open().unwrap(), |cue, recorded| {
        if let (true, Recorded::Event(Event::Message(it))) = (Some(cue.at) >= excerpt.from(), recorded) {
            numbers.push(it.seq.0);
        }
        Ok(true)
    });
    (played.unwrap().0.flaws.iter().map(|it| format!("{it:?}")).collect(), numbers)
}

fn replay(path: &Path, from: u64, until: u64) -> (String, Vec<u64>) {
    play(&find(path, Some([from, until]), None, false).unwrap())
}

fn whole(from: u64, until: u64) -> (String, Vec<u64>) {
    (String::new(), (from + 1..=until).collect())
}

/// The lines of state up to the end of a period.
fn state_lines(path: &Path, period: Option<[u64; 2]>) -> Vec<StateLine> {
    let (excerpt, mut lines) = (find(path, period, None, false).unwrap(), Vec::new());
    let played = excerpt.play(excerpt.open().unwrap(), |_, recorded| {
        lines.extend(if let Recorded::State(line) = recorded { Some(line.clone()) } else { None });
        Ok(true)
    });
    played.map(|_| lines).unwrap()
}

fn state(publisher: &str, mut fields: Value) -> StateLine {
    let stream = json!({"publisher": publisher, "epoch": "1", "topic": "signal"});
    fields.as_object_mut().unwrap().extend(stream.as_object().unwrap().clone());
    serde_json::from_value(fields).unwrap()
}

fn put(publisher: &str, key: &str, value: &str, seq: Option<u64>) -> StateLine {
    state(publisher, json!({"event": "put", "key": key, "value": value, "seq": seq}))
}

fn in_step(publisher: &str, seq: u64) -> StateLine {
    state(publisher, json!({"event": "in_step", "seq": seq}))
}

fn keys(lines: &[StateLine]) -> Vec<String> {
    let mut picture = Picture::default();
    lines.iter().for_each(|it| picture.apply(it));
    let key =
        |line| if let StateLine::Put { stream, key, .. } = line { Some(stream.publisher + " " + &key) } else { None };
    picture.into_lines().into_iter().filter_map(key).collect()
}

#[test]
fn a_wrong_clock_deletes_nothing_and_keeps_no_recorder_out() {
    let folder = TempDir::new().unwrap();
    record(folder.path(), 100, 120, 60, |time| if time == 110 { time + YEAR } else { time });
    record(folder.path(), 130, 134, 60, |time| time + YEAR);
    record(folder.path(), 140, 144, 60, |time| time - 100);
    record(folder.path(), 150, 160, 60, |time| time);
    for (from, until) in [(101, 105), (108, 115), (151, 159)] {
        assert_eq!(replay(folder.path(), from, until), whole(from, until));
    }
    assert_eq!(play(&find(folder.path(), None, None, false).unwrap()).1.len(), 38);
}

#[test]
fn age_adds_up_over_runs_and_time_switched_off_does_not_count() {
    let folder = TempDir::new().unwrap();
    [100, 1000, 2000].into_iter().for_each(|from| record(folder.path(), from, from + 10, 15, |time| time));
    // A slow machine may take more sweeps. These runs have no length.
    while segments(folder.path())[0] < folder.path().join("000000000009.history") {
        assert!(segments(folder.path()).len() < 200);
        record(folder.path(), 3000, 3000, 15, |time| time);
    }
    assert_eq!(replay(folder.path(), 1005, 1009), whole(1005, 1009));
}

#[test]
fn a_time_that_the_clock_showed_twice_or_wrongly_or_never_is_ambiguous() {
    let [fast, slow] = [(); 2].map(|()| TempDir::new().unwrap());
    record(fast.path(), 100, 140, 3600, |time| if time < 120 { time + 8 } else { time });
    record(slow.path(), 100, 140, 3600, |time| if time < 120 { time - 8 } else { time });
    for folder in [fast.path(), slow.path()] {
        assert_eq!(replay(folder, 130, 135), whole(130, 135));
        assert!([(109, 111), (115, 130)].iter().all(|it| replay(folder, it.0, it.1).0.contains("AmbiguousTime")));
    }
    assert!(replay(fast.path(), 122, 124).0.contains("AmbiguousTime"));
}

#[test]
fn a_backup_that_is_copied_in_late_hides_nothing_and_stops_no_recorder() {
    let [backup, folder] = [(); 2].map(|()| TempDir::new().unwrap());
    record(backup.path(), 100, 120, 3600, |time| time);
    record(folder.path(), 200, 204, 3600, |time| time);
    let recorder_ran_on = |time| {
        for segment in segments(backup.path()).iter().skip(6).filter(|_| time == 211) {
            std::fs::copy(segment, folder.path().join(segment.file_name().unwrap())).unwrap();
        }
        time
    };
    record(folder.path(), 210, 230, 3600, recorder_ran_on);
    for (from, until) in [(113, 119), (201, 203), (211, 213), (221, 229)] {
        assert_eq!(replay(folder.path(), from, until), whole(from, until));
    }
    assert!(!replay(folder.path(), 115, 225).0.is_empty());
}

#[test]
fn a_run_that_has_lost_its_last_segment_vouches_for_no_period() {
    for (has_later_run, is_damaged) in [(false, false), (true, false), (true, true)] {
        let folder = TempDir::new().unwrap();
        record(folder.path(), 100, 120, 3600, |time| time);
        let last = segments(folder.path()).pop().unwrap();
        if has_later_run {
            record(folder.path(), 200, 210, 3600, |time| time);
        }
        let flaws = |period| play(&find(folder.path(), Some(period), None, false).unwrap()).0;
        assert_eq!(flaws([101, 105]), "");
        if is_damaged { std::fs::write(last, [0; 8192]) } else { std::fs::remove_file(last) }.unwrap();
        assert_eq!(flaws([101, 105]), "LostEnd");
        assert!(!has_later_run || flaws([201, 205]).is_empty());
    }
}

#[test]
fn segments_of_another_archive_are_refused() {
    let [other, folder] = [(); 2].map(|()| TempDir::new().unwrap());
    finish(begin(other.path(), "signal.>", 100, 3600), 1);
    record(folder.path(), 200, 210, 3600, |time| time);
    std::fs::copy(&segments(other.path())[0], &segments(folder.path())[0]).unwrap();
    assert!(format!("{:#}", find(folder.path(), None, None, false).err().unwrap()).contains("another archive"));
}

#[test]
fn a_pattern_that_is_wider_than_what_was_recorded_is_a_flaw() {
    let folder = TempDir::new().unwrap();
    finish(begin(folder.path(), "signal.*.aspect", 100, 3600), 1);
    let flaws = |pattern| play(&find(folder.path(), None, Some(pattern), false).unwrap()).0;
    assert_eq!(["signal.north.aspect", "signal.*.aspect"].map(flaws), ["", ""]);
    assert!(["signal.>", "signal.*.*", "signal.north.>"].map(flaws).iter().all(|it| it.contains("Unrecorded")));
}

#[test]
fn a_segment_that_is_deleted_during_a_replay_is_still_read_or_else_is_not_passed_over() {
    let folder = TempDir::new().unwrap();
    record(folder.path(), 100, 300, 3600, |time| time);
    let [oldest, later, restaged] = [(101, false), (261, false), (261, true)]
        .map(|it| find(folder.path(), Some([it.0, it.0 + 4]), None, it.1).unwrap());
    segments(folder.path())[..81].iter().for_each(|it| std::fs::remove_file(it).unwrap());
    assert_eq!(play(&oldest), whole(101, 105));
    assert_eq!(play(&later), ("Shown".to_owned(), vec![263, 264, 265]));
    assert!(restaged.open().unwrap().each(|_, _| Ok(true)).is_err());
}

#[test]
fn more_late_doubts_than_an_opening_has_room_for_are_all_kept() {
    let folder = TempDir::new().unwrap();
    let (mut recorder, count) = (begin(folder.path(), ">", 0, 36_000), 300);
    for time in 1..=count * 10 {
        let topic = format!("topic{}", time / 10);
        for event in [Event::Behind(Behind::new(&topic, seconds(5))), Event::Current(Current::new(&topic))] {
            (time % 10 == 9).then(|| recorder.write(seconds(time), Recorded::Event(event)).unwrap());
        }
        (time % 5 == 2).then(|| recorder.hand_over(seconds(time), wall(time)).unwrap());
    }
    finish(recorder, count * 10);
    let flaws = |index: u64| {
        play(&find(folder.path(), Some([index * 10 + 5; 2]), Some(&format!("topic{index}")), false).unwrap()).0
    };
    assert!((0..count).all(|it| flaws(it).contains("Behind")));
}

#[test]
fn a_publisher_of_another_format_is_a_doubt_in_later_segments_until_it_has_gone() {
    let folder = TempDir::new().unwrap();
    let mut recorder = begin(folder.path(), ">", 0, 3600);
    for time in 1..=20 {
        let event = match time {
            1 => Event::OtherFormat(BOX),
            2 => Event::Behind(Behind::new(Loss::UNNAMED, BEHIND_AFTER)),
            10 => Event::Current(Current::new(Loss::UNNAMED)),
            _ => Event::Hearing,
        };
        recorder
            .write(seconds(time), Recorded::Event(event))
            .and_then(|()| recorder.hand_over(seconds(time), wall(time)))
            .unwrap();
    }
    finish(recorder, 20);
    assert!(replay(folder.path(), 7, 15).0.contains("is_loss: true"));
    assert_eq!(replay(folder.path(), 11, 15).0, "");
}

#[test]
fn an_opening_has_the_ages_of_keys_and_the_deletes_that_dispute_them() {
    let folder = TempDir::new().unwrap();
    let mut recorder = begin(folder.path(), ">", 0, 3600);
    let delete = |key, seq| state("east", json!({"event": "delete", "key": key, "seq": seq}));
    let lines = [
        put("west", "N17", "clear", Some(1)),
        put("east", "N17", "danger", Some(1)),
        delete("N17", 2),
        put("east", "N19", "danger", Some(3)),
        delete("N19", 4),
    ];
    (1..).zip(&lines).for_each(|(time, line)| recorder.write(seconds(time), Recorded::State(line)).unwrap());
    recorder.hand_over(seconds(10), wall(10)).unwrap();
    finish(recorder, 12);
    let opening = state_lines(folder.path(), Some([11, 11])).into_iter().map(|it| serde_json::to_value(it).unwrap());
    let changes =
        opening.filter(|it| it["key"].is_string()).map(|it| json!([it["publisher"], it["event"], it["age_us"]]));
    let expected = json!([["east", "put", 8_000_000], ["east", "delete", 7_000_000], ["west", "put", 9_000_000]]);
    assert_eq!(Value::from_iter(changes), expected);
}

#[test]
fn a_file_that_ends_in_endless_zeros_is_cut_short() {
    use std::io::Read;
    let header = Header::new(recording::FORMAT, "bus", vec![">".to_owned()], wall(0), BEHIND_AFTER);
    let text = std::io::Cursor::new(serde_json::to_string(&header).unwrap() + "\n");
    let zeros = std::io::repeat(0).take(64 << 20).chain(Unreadable);
    recording::Recording::read(text.chain(zeros)).unwrap().unwrap().each(|_, _| panic!("it has no line")).unwrap();

    struct Unreadable;
    impl Read for Unreadable {
        fn read(&mut self, _: &mut [u8]) -> std::io::Result<usize> {
            Err(std::io::Error::other("it has read too far"))
        }
    }
}

/// Writes an audit log of 20 s. `act` adds to the queue in each second, and says whether the application polls in it.
fn audit(mut act: impl FnMut(u64, Instant, &mut Queue) -> bool) -> TempDir {
    let (folder, mut queue, instant) =
        (TempDir::new().unwrap(), Queue::default(), |it| Instant::default() + seconds(it));
    let mut keeper = Keeper::begin(folder.path().into(), ("bus", BEHIND_AFTER), keeping(3600), instant(0), wall(0));
    let mut polled_at = instant(0);
    for time in 1..=20 {
        if act(time, instant(time), &mut queue) {
            polled_at = instant(time);
        }
        keeper.take(&mut queue, polled_at, instant(time), wall(time));
    }
    keeper.finish();
    folder
}

#[test]
fn an_audit_log_shows_the_time_for_which_its_application_hung() {
    let log = audit(|time, _, _| !(5..12).contains(&time));
    assert!([5, 8, 11].iter().all(|&it| replay(log.path(), 2, it).0.contains("Paused")));
    assert_eq!([4, 13].map(|it| replay(log.path(), 2, it).0), ["", ""]);
}

#[test]
fn a_topic_that_a_desk_has_dropped_is_no_longer_behind_in_its_log() {
    let log = audit(|time, now, queue| {
        if time == 3 {
            queue.add_event(now, Event::Behind(Behind::new("alarm", BEHIND_AFTER)));
        } else if time == 5 {
            queue.add_call(now, Call::Unsubscribe(vec!["position".to_owned()]));
            queue.add_event(now, Event::Loss(Loss::new(BOX, "alarm", Seq(1), None, Cause::Unsubscribed)));
        }
        true
    });
    assert!(replay(log.path(), 4, 4).0.contains("Behind"));
    for time in [6, 15] {
        let excerpt = find(log.path(), Some([time; 2]), None, false).unwrap();
        assert!(play(&excerpt).0.is_empty() && excerpt.standing_notices().unwrap().is_empty());
    }
}

#[test]
fn a_watchers_log_is_in_doubt_while_its_screen_is_stale_and_if_it_missed_changes() {
    let log = audit(|time, now, queue| {
        let lines = match time {
            1 => vec![put("box", "N17", "clear", None), in_step("box", 1)],
            5 => vec![state("box", json!({"event": "stale"}))],
            12 => vec![put("box", "N17", "danger", None), in_step("box", 9), state("box", json!({"event": "fresh"}))],
            _ => Vec::new(),
        };
        lines.into_iter().for_each(|line| queue.add_update(now, line, None));
        true
    });
    assert!(replay(log.path(), 10, 10).0.contains("Stale"));
    assert_eq!(replay(log.path(), 3, 15).0, "SkippedChanges");
    assert_eq!([(2, 4), (13, 15)].map(|it| replay(log.path(), it.0, it.1).0), ["", ""]);
}

#[test]
fn a_log_has_each_topic_once_from_whichever_watches_have_it() {
    let log = audit(|time, now, queue| {
        let mut tell = |watch, line| queue.add_update(now, line, Some(WatchId(watch)));
        match time {
            1 => (1..=3).for_each(|it| queue.add_call(now, Call::Watch(WatchId(it), "signal".to_owned()))),
            2 => {
                [1, 3].into_iter().for_each(|it| tell(it, put("north", "R1", "set", Some(1))));
                tell(2, put("south", "R2", "set", Some(1)));
            }
            // The first watch ends before it is told of this.
            4 => tell(3, state("north", json!({"event": "delete", "key": "R1", "seq": 2}))),
            5 => queue.add_call(now, Call::Unwatch(WatchId(1))),
            7 => tell(3, put("north", "R3", "set", Some(3))),
            _ => {}
        }
        true
    });
    assert_eq!(state_lines(log.path(), Some([0, 3])).len(), 2);
    assert_eq!(keys(&state_lines(log.path(), Some([3, 3]))), ["north R1", "south R2"]);
    assert_eq!(keys(&state_lines(log.path(), None)), ["north R3", "south R2"]);
}

#[test]
fn a_rewind_casts_no_doubt_on_the_time_before_a_desk_wanted_its_topics() {
    let flaws = |earlier: &[&str], until| {
        let log = audit(|time, now, queue| {
            let mut message = Message::new(BOX, "alarm.fire", "alarm.fire", Seq(1), b"");
            message.age = seconds(12);
            let earlier = Vec::from_iter(earlier.iter().map(|&it| it.to_owned()));
            match time {
                9 => queue.add_call(now, Call::Rewind("alarm.>".to_owned(), earlier)),
                10 => queue.add_event(now, Event::Behind(Behind::new("alarm.fire", seconds(9)))),
                13 => queue.add_event(now, Event::Message(message)),
                14 => queue.add_event(now, Event::Current(Current::new("alarm.fire"))),
                _ => {}
            }
            true
        });
        replay(log.path(), 2, until).0
    };
    assert_eq!([flaws(&[], 3), flaws(&[], 8), flaws(&["alarm.flood"], 3)], ["", "", ""]);
    assert!([flaws(&[], 11), flaws(&["*.fire"], 3)].iter().all(|it| it.contains("Behind")));
}

#[test]
fn a_run_of_an_earlier_release_is_judged_as_such_after_a_later_one_has_gone_on() {
    let folder = TempDir::new().unwrap();
    let header = Header::new(recording::FORMAT, "bus", vec![">".to_owned()], wall(100), BEHIND_AFTER);
    let mut header = serde_json::to_value(header).unwrap();
    header.as_object_mut().unwrap().remove("behind_after_us");
    let header = serde_json::from_value(header).unwrap();
    let mut old = Recorder::begin(folder.path(), &header, wall(100), keeping(3600), &mut Standing::default()).unwrap();
    (1..=20).map(|it| seconds(it) / 2).for_each(|at| old.hand_over(at, wall(100) + at).unwrap());
    old.finish(seconds(10), |line| recording::write_end(line, seconds(10), false, true)).unwrap();
    record(folder.path(), 120, 130, 3600, |time| time);
    assert_eq!([(101, 103), (108, 109)].map(|it| replay(folder.path(), it.0, it.1).0), ["CutOff", "CutOff"]);
    assert_eq!(replay(folder.path(), 121, 125), whole(121, 125));
}

#[test]
fn a_short_rewind_is_a_doubt_about_the_very_start_alone() {
    let folder = TempDir::new().unwrap();
    let (mut recorder, mut lookout) = (begin(folder.path(), ">", 100, 3600), Lookout::default());
    for time in 1..=10 {
        assert!(lookout.begin_turn(seconds(time)).is_none());
        recorder.hand_over(seconds(time), wall(100 + time)).unwrap();
    }
    let notes = lookout.finish(&Surroundings { has_short_rewind: true, ..Surroundings::default() });
    notes.iter().for_each(|note| recorder.write_note(seconds(10), note).unwrap());
    finish(recorder, 10);
    assert!(play(&find(folder.path(), None, None, false).unwrap()).0.contains("Lost"));
    assert!(replay(folder.path(), 100, 101).0.contains("Lost"));
    assert_eq!(replay(folder.path(), 101, 105).0, "");
}

#[test]
fn a_pipe_is_read_past_the_period_only_until_it_has_caught_up_with_the_present() {
    use std::io::Write;
    use std::os::fd::AsRawFd;
    let flaws = |is_live: bool| {
        let ((reader, mut writer), started) = (std::io::pipe().unwrap(), SystemTime::now() - seconds(60));
        let header = Header::new(recording::FORMAT, "bus", vec![">".to_owned()], started, BEHIND_AFTER);
        writeln!(writer, "{}", serde_json::to_string(&header).unwrap()).unwrap();
        let period = &|_, _| Ok([None, Some(Bound::Length(seconds(2)))]);
        let path = PathBuf::from(format!("/proc/self/fd/{}", reader.as_raw_fd()));
        let excerpt = Excerpt::find(&path, &Wanted { period, patterns: &[], is_restaged: false }).unwrap();
        let last = if is_live { started.elapsed().unwrap() + Duration::from_millis(1) } else { seconds(4) };
        for at in [seconds(1), seconds(3), last] {
            let message = Message::new(BOX, "log", "log", Seq(at.as_secs()), b"");
            recording::write(&mut writer, at, Recorded::Event(Event::Message(message))).unwrap();
        }
        // It shows whether the reading has gone on.
        recording::write(&mut writer, last, Recorded::Event(Event::Behind(Behind::new("log", last)))).unwrap();
        drop(writer);
        play(&excerpt).0
    };
    assert_eq!(flaws(true), "");
    assert!(flaws(false).contains("Behind"));
}
