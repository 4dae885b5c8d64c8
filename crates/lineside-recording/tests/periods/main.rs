//! Records a random bus with faults, steps of the wall clock, rotation and deletion, and replays random periods and patterns.
//! A verdict with no flaw must mean exactly the messages that were published, and a period with no fault must get one.

mod bus;
mod recorder;

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering::Relaxed};
use std::time::{Duration, SystemTime};

use lineside_proto::{Event, topic};
use lineside_recording::archive::Keeping;
use lineside_recording::evidence::Flaw;
use lineside_recording::excerpt::{Bound, Excerpt, Wanted};
use lineside_recording::recording::Recorded;

use self::bus::{Bus, NAMES, Published, WINDOW, settings};
use self::recorder::{LOOK_EVERY, Recorder};

const REPLAYS: usize = 100;

/// Ages err old, and the two ends of a period are sharp only to within this and `behind_after`.
const SLACK: Duration = Duration::from_millis(30);

/// A fault may have effects for this long.
const AFTERMATH: Duration = Duration::from_secs(3);

struct World {
    bus: Bus,
    recorder: Option<Recorder>,
    folder: tempfile::TempDir,
    keeping: Keeping,
    clock_ahead_s: i64,
    /// The recorder takes no events, though its subscriber reads on. Or else neither runs.
    is_busy: bool,
    is_suspended: bool,
    /// When there were faults, and the pattern within which each lay.
    faults: Vec<(Range<Duration>, String)>,
    /// When the recorder last started.
    started: Duration,
}

fn true_wall(time: Duration) -> SystemTime {
    SystemTime::UNIX_EPOCH + Duration::from_secs(1_800_000_000) + time
}

fn shifted(time: SystemTime, seconds: i64) -> SystemTime {
    let length = Duration::from_secs(seconds.unsigned_abs());
    if seconds < 0 { time - length } else { time + length }
}

impl World {
    fn record(seed: u64) -> Self {
        let mut dice = fastrand::Rng::with_seed(lineside_seeds::drawn(seed));
        let age = Duration::from_secs(dice.choice([25, 3600]).unwrap());
        let keeping = Keeping { rotate_after: Duration::from_secs(dice.u64(1..8)), age, bytes: u64::MAX, warn: drop };
        let (recorder, clock_ahead_s, is_busy, is_suspended, faults, started) = Default::default();
        let (bus, folder) = (Bus::new(dice), tempfile::TempDir::new().unwrap());
        let mut world = Self { bus, recorder, folder, keeping, clock_ahead_s, is_busy, is_suspended, faults, started };
        world.restart_recorder(Duration::ZERO);
        for _ in 0..world.bus.dice.usize(2..6) {
            let calm = world.length(500..12_000);
            world.run(calm);
            world.inject_fault();
        }
        world.run(2 * AFTERMATH);
        world.recorder.take().unwrap().stop(world.bus.now());
        world
    }

    fn segments(&self) -> Vec<PathBuf> {
        let entries = self.folder.path().join("archive").read_dir().into_iter().flatten();
        let mut segments = Vec::from_iter(entries.map(|it| it.unwrap().path()));
        segments.sort();
        segments
    }

    fn length(&mut self, milliseconds: Range<u64>) -> Duration {
        Duration::from_millis(self.bus.dice.u64(milliseconds))
    }

    fn wall(&self) -> SystemTime {
        shifted(true_wall(self.bus.time), self.clock_ahead_s)
    }

    fn run(&mut self, length: Duration) {
        let end = self.bus.time + length;
        while self.bus.time < end {
            for index in 0..NAMES.len() {
                match self.bus.dice.u32(..400) {
                    0 => self.bus.publish(index, "rare"),
                    1..20 => self.bus.publish(index, "busy"),
                    _ => {}
                }
            }
            self.bus.tick(self.recorder.as_mut().filter(|_| !self.is_suspended).map(|it| &mut it.subscriber));
            let (now, wall) = (self.bus.now(), self.wall());
            self.recorder
                .iter_mut()
                .filter(|_| !self.is_busy && !self.is_suspended)
                .for_each(|it| it.take_turn(now, wall));
        }
    }

    /// It crashes first, if it was running.
    fn restart_recorder(&mut self, pause: Duration) {
        let from = self.bus.time.saturating_sub(Duration::from_millis(300));
        self.recorder = None;
        self.run(pause);
        let subscriber = self.bus.start_subscriber();
        self.recorder =
            Some(Recorder::start(subscriber, self.folder.path(), self.keeping, self.bus.now(), self.wall()));
        self.started = self.bus.time;
        self.faults.push((from..self.bus.time, ">".to_owned()));
    }

    fn inject_fault(&mut self) {
        let (from, length, index) =
            (self.bus.time, self.length(100..4 * WINDOW.as_millis() as u64), self.bus.dice.usize(..NAMES.len()));
        let mut pattern = ">".to_owned();
        match self.bus.dice.u8(..10) {
            // A publisher is cut off, perhaps from its start. It may begin a topic meanwhile, and may crash at the end.
            kind @ 0..4 => {
                if kind == 0 {
                    self.bus.start_publisher(index);
                }
                self.bus.feeds[index].as_mut().unwrap().node.is_cut = true;
                for _ in 0..4 {
                    self.run(length / 4);
                    if self.bus.dice.u8(..4) == 0 {
                        self.bus.publish(index, "new");
                    }
                }
                self.bus.feeds[index].as_mut().unwrap().node.is_cut = false;
                if kind == 1 {
                    self.bus.start_publisher(index);
                }
                if NAMES[index] != "free" {
                    pattern = format!("{}.>", NAMES[index]);
                }
            }
            // The recorder is away, and an epoch may come and go meanwhile.
            kind @ 4..7 => {
                (self.bus.recorder.is_cut, self.is_busy, self.is_suspended) = (kind == 4, kind == 5, kind == 6);
                for _ in 0..3 {
                    self.run(length / 3);
                    if self.bus.dice.u8(..4) == 0 && length > WINDOW {
                        self.bus.start_publisher(index);
                    }
                }
                (self.bus.recorder.is_cut, self.is_busy, self.is_suspended) = Default::default();
            }
            7 => self.publish_under_another_key(length),
            8 => self.restart_recorder(length),
            _ => self.set_the_clock_wrong(length),
        }
        self.faults.push((from..self.bus.time, pattern));
    }

    fn publish_under_another_key(&mut self, length: Duration) {
        for _ in 0..length.as_millis() / 100 {
            self.bus.published.push(Published { at: self.bus.time, topic: "north.keyed".to_owned() });
            self.recorder.as_mut().unwrap().around.under_other_keys += 1;
            self.run(Duration::from_millis(100));
        }
    }

    /// The recorder may start while it is wrong. The times that it shows meanwhile become ambiguous.
    fn set_the_clock_wrong(&mut self, length: Duration) {
        let (from, ahead_s) =
            (self.bus.time, self.bus.dice.choice([-86_400 * 400, -9, -2, 2, 9, 86_400 * 400]).unwrap());
        self.clock_ahead_s = ahead_s;
        if self.bus.dice.bool() {
            self.restart_recorder(Duration::from_millis(100));
        }
        self.run(length);
        self.clock_ahead_s = 0;
        let shown =
            |time| shifted(true_wall(time), ahead_s).duration_since(true_wall(Duration::ZERO)).unwrap_or_default();
        self.faults.push((shown(from)..shown(self.bus.time), ">".to_owned()));
        self.run(Duration::from_millis(300));
    }

    /// Says whether the verdict had no flaw.
    fn check(&self, path: &Path, period: &Range<Duration>, patterns: &[String], kept_from: Option<Duration>) -> bool {
        let Ok((got, flaws)) = replay(path, period, patterns) else {
            assert!(kept_from.is_none_or(|it| period.end < it), "{period:?} of {path:?} cannot be replayed");
            return false;
        };
        let case = format!("{period:?} of {patterns:?} in {path:?}, with the faults {:?}", self.faults);
        let is_wanted = |name: &str| patterns.is_empty() || patterns.iter().any(|it| topic::overlap(it, name));
        let is_near = |it: &Range<Duration>| it.start <= period.end + LOOK_EVERY && it.end + AFTERMATH >= period.start;
        let has_fault = self.faults.iter().any(|(time, pattern)| is_near(time) && is_wanted(pattern));
        let is_kept = kept_from.is_some_and(|it| period.start >= it) && period.end < self.bus.time;
        assert!(flaws.is_empty() || has_fault || !is_kept, "a false alarm for {case}: {flaws:?}");
        if flaws.is_empty() {
            let tolerance = settings().behind_after + SLACK;
            let between = |from: Duration, until: Duration| {
                let published = self.bus.published.iter().enumerate();
                BTreeSet::from_iter(
                    published.filter(|it| (from..until).contains(&it.1.at) && is_wanted(&it.1.topic)).map(|it| it.0),
                )
            };
            let owed = between(period.start + SLACK, period.end.saturating_sub(tolerance));
            let (allowed, unique) =
                (between(period.start.saturating_sub(tolerance), period.end), BTreeSet::from_iter(got.clone()));
            let lacking = Vec::from_iter(
                owed.difference(&unique).map(|&it| (self.bus.published[it].at, &self.bus.published[it].topic)),
            );
            assert!(lacking.is_empty(), "{case} lacks {lacking:?}");
            assert!(unique.is_subset(&allowed) && unique.len() == got.len(), "{case} has other messages");
        }
        flaws.is_empty()
    }
}

/// The indexes of the messages, and the flaws.
fn replay(path: &Path, period: &Range<Duration>, patterns: &[String]) -> anyhow::Result<(Vec<usize>, Vec<Flaw>)> {
    let period = &|_, _| Ok([period.start, period.end].map(|it| Some(Bound::Wall(true_wall(it)))));
    let (excerpt, mut got) = (Excerpt::find(path, &Wanted { period, patterns, is_restaged: false })?, Vec::new());
    let (verdict, _) = excerpt.play(excerpt.open()?, |cue, recorded| {
        if let Recorded::Event(Event::Message(it)) = recorded
            && Some(cue.at) >= excerpt.from()
        {
            got.push(str::from_utf8(it.payload)?.parse()?);
        }
        Ok(true)
    })?;
    Ok((got, verdict.flaws))
}

#[test]
fn a_replay_with_no_flaw_has_exactly_what_was_published_and_a_sound_period_has_none() {
    let (seeds, whole) = (0..100, AtomicUsize::new(0));
    lineside_seeds::for_each_seed(seeds.clone(), |seed| {
        let mut world = World::record(seed);
        let (end, [archive, file]) = (world.bus.time, ["archive", "file"].map(|it| world.folder.path().join(it)));
        let mut kept_from = Some(end.saturating_sub(world.keeping.age));
        for round in 0..REPLAYS {
            // At last a segment is deleted by hand, and any period may lack it.
            if round == REPLAYS * 3 / 4 {
                let segments = world.segments();
                world.bus.dice.choice(segments).into_iter().for_each(|it| std::fs::remove_file(it).unwrap());
                kept_from = None;
            }
            let from = world.length(0..end.as_millis() as u64);
            let period = from..from + world.length(0..8000);
            let pattern = world.bus.dice.choice([
                "north.>",
                "north.rare",
                "south.new",
                "feed.new",
                "feed.>",
                "*.busy",
                "free.rare",
                "",
            ]);
            let patterns = Vec::from_iter(pattern.filter(|it| !it.is_empty()).map(str::to_owned));
            let is_whole = match round % 4 {
                0 => world.check(&file, &period, &patterns, Some(world.started)),
                _ => world.check(&archive, &period, &patterns, kept_from),
            };
            whole.fetch_add(usize::from(is_whole), Relaxed);
        }
    });
    let (whole, all) = (whole.into_inner(), seeds.count() * REPLAYS);
    assert!((all / 5..all * 4 / 5).contains(&whole), "{whole} of {all} replays were whole");
}

/// The publisher is unheard for a tenth of a second, so that the recorder may have the topic's name and nothing else of it.
#[test]
fn a_publishers_first_topic_casts_no_doubt_on_the_time_in_which_it_had_none() {
    for cut_at in (8000..8100).step_by(5).map(Duration::from_millis) {
        let (mut bus, folder) = (Bus::new(fastrand::Rng::with_seed(1)), tempfile::TempDir::new().unwrap());
        bus.start_idle_publisher(2);
        let (subscriber, keeping) = (bus.start_subscriber(), Keeping::new(Duration::MAX, u64::MAX, drop));
        let mut recorder = Recorder::start(subscriber, folder.path(), keeping, bus.now(), true_wall(bus.time));
        while bus.time < Duration::from_secs(10) {
            if bus.time == Duration::from_secs(8) {
                bus.publish(2, "first");
            }
            let is_cut = (cut_at..cut_at + Duration::from_millis(100)).contains(&bus.time);
            bus.feeds[2].as_mut().unwrap().node.is_cut = is_cut;
            bus.tick(Some(&mut recorder.subscriber));
            recorder.take_turn(bus.now(), true_wall(bus.time));
        }
        recorder.stop(bus.now());
        for (until, messages) in [(3, 0), (7, 0), (9, 1)] {
            let period = Duration::from_secs(2)..Duration::from_secs(until);
            let (got, flaws) = replay(&folder.path().join("archive"), &period, &[]).unwrap();
            assert!(got.len() == messages && flaws.is_empty(), "{period:?}, cut at {cut_at:?}: {got:?}, {flaws:?}");
        }
    }
}
