//! One run of a recorder under the fake clock. It writes an archive and a file, as `lineside record` would.

use std::path::{Path, PathBuf};
use std::time::{Duration, SystemTime};

use lineside_proto::{Instant, Subscriber};
use lineside_recording::archive::{self, Keeping, Standing};
use lineside_recording::evidence::{Lookout, Note, Surroundings};
use lineside_recording::recording::{self, Header, Recorded};
use lineside_recording::timeline::WallClock;

use crate::bus::settings;

pub const LOOK_EVERY: Duration = Duration::from_millis(200);

pub struct Recorder {
    pub subscriber: Subscriber,
    pub around: Surroundings,
    started: Instant,
    looked_at: Duration,
    lookout: Lookout,
    archive: archive::Recorder,
    file: (PathBuf, Vec<u8>, WallClock),
}

impl Recorder {
    pub fn start(subscriber: Subscriber, folder: &Path, keeping: Keeping, now: Instant, wall: SystemTime) -> Self {
        let header = Header::new(recording::FORMAT, "bus", vec![">".to_owned()], wall, settings().behind_after);
        let archive =
            archive::Recorder::begin(&folder.join("archive"), &header, wall, keeping, &mut Standing::default());
        let first_line = serde_json::to_string(&header).unwrap() + "\n";
        let file = (folder.join("file"), first_line.into_bytes(), WallClock::new(wall));
        let (around, looked_at, lookout) = Default::default();
        Self { subscriber, around, started: now, looked_at, lookout, archive: archive.unwrap(), file }
    }

    pub fn take_turn(&mut self, now: Instant, wall: SystemTime) {
        let at = now - self.started;
        let Self { subscriber, lookout, archive, file: (_, file, wall_clock), .. } = self;
        subscriber.check_freshness(now);
        write_notes(archive, file, at, lookout.begin_turn(at));
        let mut count = 0;
        for event in subscriber.events(now).inspect(|_| count += 1) {
            if Lookout::minds(&event) {
                write_notes(archive, file, at, lookout.explain(event, now, subscriber));
            }
            archive.write(at, Recorded::Event(event)).unwrap();
            recording::write(file, at, Recorded::Event(event)).unwrap();
        }
        subscriber.consume_events(count);
        if at - self.looked_at >= LOOK_EVERY {
            self.looked_at = at;
            write_notes(archive, file, at, lookout.look(now, subscriber, &self.around));
            archive.hand_over(at, wall).unwrap();
            if wall_clock.note(at, wall).is_some() {
                recording::write_note(file, at, &Note::Clock { ahead_us: wall_clock.ahead_us }).unwrap();
            }
        }
    }

    /// Without this it has crashed, and leaves no file.
    pub fn stop(mut self, now: Instant) {
        let (at, (path, mut file, _)) = (now - self.started, self.file);
        let is_behind = self.subscriber.lag(now).is_some_and(|it| it >= settings().behind_after);
        write_notes(&mut self.archive, &mut file, at, self.lookout.finish(&self.around));
        self.archive.finish(at, |line| recording::write_end(line, at, is_behind, false)).unwrap();
        recording::write_end(&mut file, at, is_behind, false).unwrap();
        std::fs::write(path, file).unwrap();
    }
}

fn write_notes(
    archive: &mut archive::Recorder,
    file: &mut Vec<u8>,
    at: Duration,
    notes: impl IntoIterator<Item = Note>,
) {
    for note in notes {
        archive.write_note(at, &note).unwrap();
        recording::write_note(file, at, &note).unwrap();
    }
}
