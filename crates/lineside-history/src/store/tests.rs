//! A folder that has been restored, shared or damaged, and what a later start makes of it.

use std::fs;
use std::path::Path;

use lineside_proto::{Seq, TopicId, TopicKind};
use tempfile::TempDir;

use super::*;
use crate::Folder;
use crate::format::Segment;
use crate::wire::{LifeSummary, Reply, Request};

const NOW: Duration = Duration::ZERO;

fn open(folder: &Path, bus: &str, epoch: u64, run: Option<u64>) -> std::io::Result<Writer> {
    let options = Options {
        epoch,
        run,
        born_at: epoch * 1000,
        keep_for: Duration::from_secs(3600),
        keep_bytes: 1 << 20,
        waiting_bytes: 1 << 20,
    };
    Ok(Writer::new(Contents::open(Arc::new(Folder::open(folder)?), bus, "box", false)?, options))
}

/// Publishes messages of 10 KB, and writes each.
fn publish(writer: &mut Writer, messages: u64) {
    let (mut tap, topic) = (writer.store().tap(), TopicId(0));
    tap.note(NOW, Accepted::Topic { topic, name: "a", stream: "a", kind: TopicKind::Plain });
    for seq in (1..=messages).map(Seq) {
        tap.note(NOW, Accepted::Message { topic, seq, payload: &[1; 10_000] });
        writer.write(NOW).unwrap();
    }
}

fn run_and_close(folder: &Path, epoch: u64) {
    let mut writer = open(folder, "live", epoch, None).unwrap();
    publish(&mut writer, 1);
    writer.store().close(NOW);
    writer.finish(NOW).unwrap();
}

fn lives(writer: &Writer) -> Vec<LifeSummary> {
    let hello = Request::Hello { patterns: Vec::new(), changed_after: None };
    let Ok(Reply::Greeting(greeting)) = Session::new(Arc::clone(writer.store())).answer(NOW, hello) else { panic!() };
    greeting.lives
}

#[test]
fn a_stamp_outlasts_a_change_of_mode_but_not_a_restore_in_place() {
    let [folder, backup] = [(); 2].map(|()| TempDir::new().unwrap());
    let shell = |script: &str| {
        let mut command = std::process::Command::new("sh");
        assert!(command.args(["-ec", script, "sh"]).args([folder.path(), backup.path()]).status().unwrap().success());
        Folder::open(folder.path()).unwrap().stamp().unwrap()
    };
    run_and_close(folder.path(), 1);
    let first = shell(r#"cp -a "$1/." "$2"; sleep 0.05"#);
    let keeps_birth_times = folder.path().metadata().unwrap().created().is_ok();
    assert_eq!(shell(r#"chmod -R g+r "$1""#) == first, keeps_birth_times);
    run_and_close(folder.path(), 2);
    assert_ne!(shell(r#"rm "$1"/*; cp -a "$2/." "$1""#), first);
}

#[test]
fn a_folder_of_another_bus_is_refused_and_left_as_it_is() {
    let folder = TempDir::new().unwrap();
    run_and_close(folder.path(), 1);
    let stamp = || Folder::open(folder.path()).unwrap().stamp().unwrap();
    let before = stamp();
    let error = open(folder.path(), "training", 2, None).err().unwrap().to_string();
    assert!(error.contains("written on the bus \"live\""), "{error}");
    assert_eq!(stamp(), before);
}

#[test]
fn a_backup_that_is_copied_in_late_takes_its_place_by_time() {
    let [backup, folder] = [(); 2].map(|()| TempDir::new().unwrap());
    (1..=3).for_each(|epoch| run_and_close(backup.path(), epoch));
    run_and_close(folder.path(), 4);
    for name in [2, 3].map(Segment::file_name) {
        fs::copy(backup.path().join(&name), folder.path().join(&name)).unwrap();
    }
    let lives = lives(&open(folder.path(), "live", 5, None).unwrap());
    assert_eq!(Vec::from_iter(lives.iter().map(|it| it.epoch)), [2, 3, 4, 5]);
}

#[test]
fn a_file_that_cannot_be_deleted_holds_up_neither_writes_nor_later_deletions() {
    let folder = TempDir::new().unwrap();
    run_and_close(folder.path(), 1);
    let (mut writer, first) =
        (open(folder.path(), "live", 2, None).unwrap(), folder.path().join(Segment::file_name(1)));
    fs::remove_file(&first).and_then(|()| fs::create_dir(&first)).unwrap();
    publish(&mut writer, 200);
    assert!(writer.take_fault().unwrap().to_string().contains("cannot be deleted"));
    assert!(!folder.path().join(Segment::file_name(2)).exists());

    fs::remove_dir(&first).and_then(|()| fs::write(&first, "")).unwrap();
    writer.store().close(NOW);
    writer.finish(NOW).unwrap();
    assert!(!first.exists());
}

#[test]
fn a_finished_run_is_final_though_its_member_never_closes() {
    let folder = TempDir::new().unwrap();
    let mut writer = open(folder.path(), "live", 1, Some(1)).unwrap();
    publish(&mut writer, 3);
    writer.store().tap().note(NOW, Accepted::Finish);
    assert!(writer.store().is_finish_waiting());
    (0..2).for_each(|_| _ = writer.write(NOW).unwrap());
    assert!(!writer.store().is_finish_waiting());
    drop(writer);
    let first = lives(&open(folder.path(), "live", 2, Some(2)).unwrap())[0];
    assert_eq!((first.epoch, first.through.position, first.is_final), (1, 3, true));
}

#[test]
fn a_clock_that_was_put_right_corrects_its_epochs_times_at_the_next_start() {
    const SLOW_BY: Time = 7_200_000_000_000;
    let folder = TempDir::new().unwrap();
    let mut writer = open(folder.path(), "live", 1, None).unwrap();
    publish(&mut writer, 3);
    writer.note_wall_clock(NOW, 1000 + SLOW_BY);
    writer.write(NOW).unwrap();
    drop(writer);

    // This start has the right time.
    let writer = open(folder.path(), "live", 2 + SLOW_BY / 1000, None).unwrap();
    let (first, mut session) = (lives(&writer)[0], Session::new(Arc::clone(writer.store())));
    assert_eq!([first.born_at, first.through.time], [1000 + SLOW_BY; 2]);
    assert!(matches!(session.answer(NOW, Request::Locate { epoch: 1, time: SLOW_BY }), Ok(Reply::Position(0))));
    let read = session.answer(NOW, Request::Read { epoch: 1, after: 0, through: 3 });
    assert!(matches!(read, Ok(Reply::Block(it)) if it.after.time == 1000 + SLOW_BY));
}

#[test]
fn a_clock_that_jumped_ahead_by_mistake_makes_no_earlier_epoch_seem_older() {
    const HOUR: Time = 3_600_000_000_000;
    let folder = TempDir::new().unwrap();
    run_and_close(folder.path(), 1);
    let mut writer = open(folder.path(), "live", 2, None).unwrap();
    writer.note_wall_clock(NOW, 2000 + HOUR);
    publish(&mut writer, 1);
    drop(writer);
    for epoch in [3, 4 + HOUR / 1000] {
        let mut writer = open(folder.path(), "live", epoch, None).unwrap();
        publish(&mut writer, 1);
        let births = Vec::from_iter(lives(&writer).iter().map(|it| it.born_at));
        assert!(births.is_sorted(), "{births:?}");
        assert_eq!([births[0], births[2], births[births.len() - 1]], [1000, 3000, epoch * 1000]);
    }
}

#[test]
fn a_wrong_number_in_an_earlier_process_does_not_move_the_present_position() {
    let folder = TempDir::new().unwrap();
    let mut writer = open(folder.path(), "live", 1, Some(1)).unwrap();
    writer.store().tap().note(NOW, Accepted::ResumeAfter(100_000));
    writer.store().tap().note(NOW, Accepted::SkipTo(100_001));
    writer.write(NOW).unwrap();
    let mut writer = open(folder.path(), "live", 2, Some(1)).unwrap();
    publish(&mut writer, 3);
    let mut session = Session::new(Arc::clone(writer.store()));
    let mut locate = |time| session.answer(NOW, Request::Locate { epoch: 1, time }).unwrap();
    assert!(matches!([locate(2000), locate(2001)], [Reply::Position(0), Reply::Position(3)]));
}
