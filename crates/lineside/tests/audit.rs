//! A desk's audit log has each event that was taken, once, and no other. A disk that fails leaves a hole, and delays nothing.

use std::io::Read;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant};

use lineside::{Config, Error, Event, LiveMap, Publisher, Subscriber, Update, Watcher};
use lineside_recording::archive::Archive;
use lineside_recording::picture::Picture;
use lineside_recording::recording::{Recorded, Recording};
use lineside_recording::state_output::StateLine;
use lineside_testnet::Namespace;
use nix::unistd::{ForkResult, fork};
use tempfile::TempDir;

const WAIT: Duration = Duration::from_millis(50);

fn with_audit(test: impl FnOnce(&Config, &dyn Fn(&str) -> PathBuf) + Send) {
    let folder = TempDir::new().unwrap();
    let config = Config {
        interface: Some("lo".into()),
        window: Duration::from_secs(120),
        close_linger: Some(Duration::ZERO),
        desk_name: Some("../desk".into()),
        audit_dir: Some(folder.path().into()),
        ..Config::default()
    };
    Namespace::new().unwrap().run(|| test(&config, &|kind| folder.path().join(format!("___desk.lineside.{kind}"))));
}

fn gist(event: Event<'_>) -> String {
    match event {
        Event::Message(it) => format!("{} {}", it.topic, it.seq.0),
        Event::Behind(it) => format!("behind {}", it.topic),
        Event::Blackout(_) => "blackout".to_owned(),
        notice => format!("{notice:?}"),
    }
}

/// Its events and holes, and its updates.
fn read(log: &Path) -> (Vec<String>, Vec<StateLine>) {
    let (mut events, mut updates) = (Vec::new(), Vec::new());
    let Ok(archive) = Archive::open(log) else { return (events, updates) };
    let outcome = Recording::of_archive(archive.read(None)).each(|cue, recorded| {
        match recorded {
            _ if cue.hole.is_some() => events.push("hole".to_owned()),
            Recorded::Event(event) => events.push(gist(event)),
            Recorded::State(line) => updates.push(line.clone()),
        }
        Ok(true)
    });
    outcome.map(|_| (events, updates)).unwrap()
}

#[track_caller]
fn until(mut is_done: impl FnMut() -> bool) {
    let started = Instant::now();
    while !is_done() {
        assert!(started.elapsed() < Duration::from_secs(100));
    }
}

fn take_until(desk: &mut Subscriber, last: &str) -> Vec<String> {
    let mut seen = Vec::new();
    until(|| {
        seen.extend(desk.poll(WAIT).unwrap().map(gist));
        seen.iter().rev().any(|it| it == last)
    });
    seen
}

#[test]
fn however_events_are_taken_the_log_has_those_and_none_that_were_left_unread() {
    with_audit(|config, log| {
        let mut desk = Subscriber::open(config).unwrap();
        desk.subscribe("t.*").unwrap();
        let publisher = Publisher::open(config, "box").unwrap();
        let topics = ["t.a", "t.b"].map(|it| publisher.declare(it).unwrap());
        (0..2000).for_each(|n| _ = publisher.publish(topics[n % 2], b"x").unwrap());
        // So that `Behind` is put in among them.
        std::thread::sleep(2 * config.behind_after);
        let (mut seen, mut turns) = (Vec::new(), 0..);
        until(|| {
            match turns.next().unwrap() % 5 {
                0 => seen.extend(desk.poll(WAIT).unwrap().all_at_once().take(1).map(gist)),
                1 => seen.extend(desk.rest().overtaking().take(1).map(|it| gist(it.0))),
                2 => seen.extend(desk.rest().overtaken().take(2).map(|it| gist(it.0))),
                3 => seen.extend(desk.poll_at_most(9, WAIT).unwrap().take(3).map(gist)),
                _ => seen.extend(desk.go_on(1, WAIT, |mut it| it.next_dated().map(|it| gist(it.0))).unwrap()),
            }
            seen.len() > 1000
        });
        drop(desk);
        until(|| read(&log("subscriber")).0.len() >= seen.len());
        assert!(seen.iter().any(|it| it.starts_with("behind")));
        assert_eq!(read(&log("subscriber")).0, seen);
    });
}

#[test]
fn a_watchers_updates_are_logged_once_and_what_it_stops_watching_leaves_the_picture() {
    with_audit(|config, log| {
        let publisher = Publisher::open(config, "box").unwrap();
        for topic in ["north", "south"].map(|it| publisher.declare_state(it).unwrap()) {
            (0..100).for_each(|n| _ = publisher.put(topic, &n.to_string(), b"clear").unwrap());
        }
        publisher.mark_complete();
        let mut desk = Watcher::open(config).unwrap();
        let watches = ["north", "south"].map(|it| desk.watch(it).unwrap());
        let put = |it: Update<'_>| match it {
            Update::Put { origin, key, .. } => Some((origin.topic.to_owned(), key.to_owned())),
            _ => None,
        };
        let mut seen = Vec::new();
        until(|| {
            drop(desk.poll(WAIT).unwrap());
            desk.updates().take(2).for_each(drop);
            seen.extend(desk.updates().take(3).filter_map(put));
            seen.extend(desk.rest().take(2).filter_map(put));
            seen.extend(desk.take_unjudged(2).filter_map(put));
            seen.len() >= 200
        });
        desk.unwatch(watches[0]);
        drop(desk);
        let puts = |lines: &[StateLine]| {
            Vec::from_iter(lines.iter().filter_map(|it| match it {
                StateLine::Put { stream, key, .. } => Some((stream.topic.clone(), key.clone())),
                _ => None,
            }))
        };
        until(|| read(&log("watcher")).1.iter().any(|it| matches!(it, StateLine::Removed(_))));
        let (lines, mut picture) = (read(&log("watcher")).1, Picture::default());
        assert_eq!(puts(&lines), seen);
        lines.iter().for_each(|it| picture.apply(it));
        let left = puts(&picture.into_lines());
        assert!(left.len() == 100 && left.iter().all(|it| it.0 == "south"), "{left:?}");
    });
}

#[test]
fn a_disk_that_hangs_delays_no_message_and_what_does_not_fit_in_memory_is_a_hole() {
    const COUNT: usize = 600_000;
    with_audit(|config, log| {
        // Opening a pipe waits for its other end.
        let (log, pipe) = (log("subscriber"), log("subscriber").join("000000000001.history"));
        std::fs::create_dir(&log).unwrap();
        nix::unistd::mkfifo(&pipe, nix::sys::stat::Mode::S_IRWXU).unwrap();
        let mut desk = Subscriber::open(config).unwrap();
        desk.subscribe("t").unwrap();
        let publisher = Publisher::open(config, "box").unwrap();
        let (topic, mut seen) = (publisher.declare("t").unwrap(), Vec::new());
        for last in (10_000..=COUNT).step_by(10_000) {
            publisher.publish_batch(&[(topic, &b"x"[..]); 10_000]).unwrap();
            seen.extend(take_until(&mut desk, &format!("t {last}")));
        }
        assert_eq!(seen.iter().filter(|it| it.starts_with("t ")).count(), COUNT);

        let _other_end = std::fs::File::options().write(true).read(true).open(&pipe).unwrap();
        until(|| log.join("000000000003.history").exists());
        publisher.publish(topic, b"x").unwrap();
        let last = format!("t {}", COUNT + 1);
        take_until(&mut desk, &last);
        until(|| read(&log).0.contains(&last));
        let logged = read(&log).0;
        let whole = logged.iter().position(|it| it == "hole").unwrap();
        assert!((100_000..COUNT).contains(&whole) && logged[..whole] == seen[..whole], "{whole}");
    });
}

#[test]
fn after_a_write_fails_the_log_goes_on_beyond_a_hole() {
    with_audit(|config, log| {
        let (config, log) = (&Config { audit_keep: Duration::from_secs(80), ..config.clone() }, log("subscriber"));
        let mut desk = Subscriber::open(config).unwrap();
        desk.subscribe("t").unwrap();
        let publisher = Publisher::open(config, "box").unwrap();
        let topic = publisher.declare("t").unwrap();
        let segment = |number: u32| log.join(format!("{number:012}.history"));
        until(|| desk.poll(WAIT).unwrap().count() == 0 && segment(2).exists());
        // A segment that is deleted while it is being made is only made again. It is finished once a later message is in the log.
        until(|| {
            publisher.publish(topic, b"x").unwrap();
            desk.poll(WAIT).unwrap().for_each(drop);
            read(&log).0.iter().any(|it| it.starts_with("t "))
        });
        // A file that has been deleted cannot be synced.
        std::fs::remove_file(segment(2)).unwrap();
        until(|| {
            publisher.publish(topic, b"x").unwrap();
            desk.poll(WAIT).unwrap().for_each(drop);
            read(&log).0.iter().skip_while(|&it| it != "hole").any(|it| it.starts_with("t "))
        });
    });
}

#[test]
fn a_forked_worker_keeps_no_lock_of_the_log() {
    with_audit(|config, log| {
        let ((reader, writer), (mut has_begun, begins)) = (std::io::pipe().unwrap(), std::io::pipe().unwrap());
        let desk = Subscriber::open(config).unwrap();
        until(|| Archive::open(&log("subscriber")).is_ok());
        // SAFETY: the child only closes descriptors, waits for the pipe to close, and ends.
        let ForkResult::Parent { child } = unsafe { fork() }.unwrap() else {
            drop((writer, begins));
            _ = (&reader).read(&mut [0]);
            // SAFETY: it runs none of the parent's handlers.
            unsafe { libc::_exit(0) }
        };
        drop((begins, desk));
        assert_eq!(has_begun.read(&mut [0]).unwrap(), 0);
        for locked in [log("subscriber"), log("subscriber").join("lock")] {
            until(|| std::fs::File::open(&locked).unwrap().try_lock().is_ok());
        }
        drop(writer);
        nix::sys::wait::waitpid(child, None).unwrap();
    });
}

#[test]
fn what_cannot_be_logged_is_refused() {
    with_audit(|config, _| {
        let is_refused = |error| matches!(error, Some(Error::BadSetting { key, .. }) if key == "audit_dir");
        assert!(is_refused(LiveMap::open(config).err()));
        assert!(is_refused(Subscriber::open(&Config { audit_dir: Some("/dev/null".into()), ..config.clone() }).err()));
    });
}
