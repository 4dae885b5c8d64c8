//! Empties a queue into the log, and carries on after a disk has failed. Whatever it cannot write becomes a hole.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use lineside_proto::Instant;

use super::Queue;
use super::queue::Entry;
use crate::archive::{Keeping, Recorder, Standing};
use crate::recording::{self, Header, Recorded};

const RETRY_EVERY: Duration = Duration::from_secs(1);
const WARN_EVERY: Duration = Duration::from_secs(60);

pub struct Keeper {
    path: PathBuf,
    header: Header,
    keeping: Keeping,
    /// With the moment from which its times count.
    recorder: Option<(Recorder, Instant)>,
    /// While there is no recorder to keep it up.
    standing: Standing,
    tried_at: Instant,
    synced_at: Instant,
    warned_at: Option<Instant>,
    now: Instant,
}

impl Keeper {
    /// What has been logged goes to the disk this often.
    pub const SYNC_EVERY: Duration = Duration::from_millis(200);

    /// Here and below, the two clocks must have been read together.
    pub fn begin(path: PathBuf, bus: &str, keeping: Keeping, now: Instant, wall: SystemTime) -> Self {
        let header = Header::new(super::FORMAT, bus, vec![">".to_owned()], wall);
        let (recorder, standing, warned_at) = Default::default();
        let mut keeper =
            Self { path, header, keeping, recorder, standing, tried_at: now, synced_at: now, warned_at, now };
        keeper.begin_recorder(wall);
        keeper
    }

    /// Logs all that was handed over until now.
    pub fn take(&mut self, queue: &mut Queue, now: Instant, wall: SystemTime) {
        let (whole_entries, lacks_notices, mut index) = (queue.whole_entries, queue.lacks_notices, 0);
        self.now = now;
        queue.drain(|at, entry| {
            if whole_entries == Some(index) {
                self.end_recorder();
            }
            index += 1;
            match entry {
                Entry::Event(event) => self.write(at, Recorded::Event(event)),
                Entry::Update(line) => self.write(at, Recorded::State(&line)),
                Entry::Unwatched(remaining) => {
                    let standing = self.recorder.as_ref().map_or(&self.standing, |it| it.0.standing());
                    let lines = standing.picture.removals_beyond(&remaining);
                    lines.iter().for_each(|line| self.write(at, Recorded::State(line)));
                }
            }
        });
        if whole_entries.is_some() {
            self.end_recorder();
            self.warn("it does not keep up; cure: give it a faster disk, or the desk more cores");
        }
        if lacks_notices {
            (self.standing, self.header.is_partial) = (Standing::default(), true);
        }
        if self.recorder.is_none() && (whole_entries.is_some() || now - self.tried_at >= RETRY_EVERY) {
            self.begin_recorder(wall);
        }
        if now - self.synced_at >= Self::SYNC_EVERY {
            self.synced_at = now;
            self.with_recorder(now, |recorder, at| recorder.hand_over(at, wall));
        }
    }

    /// Says that the desk has closed, and waits for the disk.
    pub fn finish(mut self) {
        self.with_recorder(self.now, |it, at| it.finish(at, |line| recording::write_end(line, at, false, false)));
    }

    #[inline]
    fn write(&mut self, at: Instant, recorded: Recorded<'_>) {
        if self.recorder.is_none() {
            self.standing.note(recorded);
        }
        self.with_recorder(at, |recorder, at| recorder.write(at, recorded));
    }

    #[inline]
    fn with_recorder(&mut self, at: Instant, work: impl FnOnce(&mut Recorder, Duration) -> Result<()>) {
        if let Some((recorder, began_at)) = &mut self.recorder
            && let Err(error) = work(recorder, at - *began_at)
        {
            self.end_recorder();
            self.warn(&format!("{error:#}"));
        }
    }

    fn begin_recorder(&mut self, wall: SystemTime) {
        self.tried_at = self.now;
        match Recorder::begin(&self.path, &self.header, wall, self.keeping, &mut self.standing) {
            Ok(recorder) => self.recorder = Some((recorder, self.now)),
            Err(error) => self.warn(&format!("{error:#}")),
        }
    }

    /// The next begins another run, and a replay shows the time between two runs as a hole.
    fn end_recorder(&mut self) {
        if let Some((recorder, _)) = self.recorder.take() {
            self.standing = recorder.into_standing();
        }
    }

    fn warn(&mut self, why: &str) {
        if self.warned_at.is_none_or(|at| self.now - at >= WARN_EVERY) {
            self.warned_at = Some(self.now);
            (self.keeping.warn)(format!("the audit log in {} has a HOLE: {why}", self.path.display()));
        }
    }
}

#[cfg(test)]
mod tests {
    use lineside_proto::{Behind, Epoch, Event, Message, Seq, Source, TopicKind};

    use super::*;
    use crate::archive::Archive;
    use crate::recording::{End, Recording};

    /// Overfills one queue with this event, adds a `Behind`, and reads the log from a second later.
    fn after_too_many(filler: Event<'_>) -> (bool, End) {
        let (folder, mut queue) = (tempfile::TempDir::new().unwrap(), Queue::default());
        let clocks = |seconds| {
            let time = Duration::from_secs(seconds);
            (Instant::default() + time, SystemTime::UNIX_EPOCH + time)
        };
        let keeping = Keeping::new(Duration::MAX, u64::MAX, drop);
        let mut keeper = Keeper::begin(folder.path().into(), "bus", keeping, clocks(1).0, clocks(1).1);
        (0..200).for_each(|_| queue.add_event(clocks(2).0, filler));
        let behind = Event::Behind(Behind::new("signal", Duration::ZERO));
        queue.add_event(clocks(2).0, behind);
        [3, 5].map(clocks).into_iter().for_each(|(now, wall)| keeper.take(&mut queue, now, wall));
        keeper.finish();
        let reader = Archive::open(folder.path()).unwrap().read(Some(clocks(4).1), None, false).unwrap();
        let mut is_behind = false;
        let end = Recording::of_archive(reader).each(|_, recorded| {
            is_behind |= matches!(recorded, Recorded::Event(it) if it == behind);
            Ok(true)
        });
        (is_behind, end.unwrap())
    }

    #[test]
    fn a_notice_that_came_in_a_hole_stands_after_it_or_else_the_log_says_that_it_lacks_some() {
        let (source, large) = (Source { publisher: "box", epoch: Epoch(1) }, "x".repeat(1 << 20));
        let mut change = Message::new(source, "signal", "signal", Seq(1), large.as_bytes());
        change.kind = TopicKind::State;
        assert!(matches!(after_too_many(Event::Message(change)), (true, End::Whole(_))));
        let notice = Event::Unicast(Source { publisher: &large, ..source });
        assert!(matches!(after_too_many(notice), (false, End::Partial(_))));
    }
}
