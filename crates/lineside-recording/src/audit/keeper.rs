//! Empties a queue into the log, and carries on after a disk has failed. Whatever it cannot write becomes a hole.

use std::path::PathBuf;
use std::time::{Duration, SystemTime};

use anyhow::Result;
use lineside_proto::{Instant, Loss};

use super::Queue;
use super::queue::{Call, Entry};
use super::watches::Watches;
use crate::archive::{Keeping, Recorder, Standing};
use crate::evidence::{Cause, Note};
use crate::recording::{self, Header, Item, Recorded};

/// An application that takes nothing, and does not poll, for longer than this and `behind_after` counts as paused. One with an
/// event loop is woken at least once a second.
const LONGEST_ABSENCE: Duration = Duration::from_millis(1500);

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
    watches: Watches,
    /// When the application last polled or took something, and whether it has been called paused since.
    attended_at: Instant,
    is_paused: bool,
    tried_at: Instant,
    synced_at: Instant,
    warned_at: Option<Instant>,
    failures: u64,
    now: Instant,
}

impl Keeper {
    /// What has been logged goes to the disk this often.
    pub const SYNC_EVERY: Duration = Duration::from_millis(200);

    /// Here and below, the two clocks must have been read together.
    pub fn begin(
        path: PathBuf,
        (bus, behind_after): (&str, Duration),
        keeping: Keeping,
        now: Instant,
        wall: SystemTime,
    ) -> Self {
        let header = Header::new(super::FORMAT, bus, vec![">".to_owned()], wall, behind_after);
        let (recorder, standing, watches, is_paused, warned_at) = Default::default();
        let [attended_at, tried_at, synced_at] = [now; 3];
        let mut keeper = Self {
            path,
            header,
            keeping,
            recorder,
            standing,
            watches,
            attended_at,
            is_paused,
            tried_at,
            synced_at,
            warned_at,
            failures: 0,
            now,
        };
        keeper.begin_recorder(wall);
        keeper
    }

    /// Logs all that was handed over until now. The application was last in a poll at `polled_at`.
    pub fn take(&mut self, queue: &mut Queue, polled_at: Instant, now: Instant, wall: SystemTime) {
        let (whole_entries, lacks_notices, mut index) = (queue.whole_entries, queue.lacks_notices, 0);
        self.now = now;
        queue.drain(|at, entry| {
            if whole_entries == Some(index) {
                self.end_recorder();
            }
            index += 1;
            self.attend(at);
            match entry {
                Entry::Event(event) => self.write(at, Item::Recorded(Recorded::Event(event))),
                Entry::Update(line, None) => self.write(at, Item::Recorded(Recorded::State(&line))),
                Entry::Update(line, Some(watch)) => {
                    let mut watches = std::mem::take(&mut self.watches);
                    watches.note(watch, line, |line| self.write(at, Item::Recorded(Recorded::State(line))));
                    self.watches = watches;
                }
                Entry::Call(call) => self.note_call(at, call),
            }
        });
        self.attend(polled_at.min(now));
        self.note_absence(now);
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

    /// How often it has failed to write, or has left events out, since the last call.
    pub fn take_failures(&mut self) -> u64 {
        std::mem::take(&mut self.failures)
    }

    /// Says that the desk has closed, and waits for the disk.
    pub fn finish(mut self) {
        self.with_recorder(self.now, |it, at| it.finish(at, |line| recording::write_end(line, at, false, false)));
    }

    fn note_call(&mut self, at: Instant, call: Call) {
        let note = match call {
            Call::Watch(watch, pattern) => {
                let note = Note::standing(Cause::Incomplete, &pattern, Duration::ZERO);
                self.watches.add(watch, pattern);
                note
            }
            Call::Unwatch(watch) => {
                let standing = self.recorder.as_ref().map_or(&self.standing, |it| it.0.standing());
                let lines = self.watches.remove(watch, &standing.picture);
                lines.iter().for_each(|line| self.write(at, Item::Recorded(Recorded::State(line))));
                Note::Unsubscribed { remaining: self.watches.patterns() }
            }
            Call::Rewind(pattern, earlier) => Note::Rewind { pattern, earlier, ago_us: 0 },
            Call::Unsubscribe(remaining) => Note::Unsubscribed { remaining },
        };
        self.write(at, Item::Note(&note));
    }

    /// The application was taking events, or waiting for them, at this time.
    #[inline]
    fn attend(&mut self, at: Instant) {
        if at > self.attended_at {
            self.note_absence(at);
            self.attended_at = at;
            if std::mem::take(&mut self.is_paused) {
                self.write(at, Item::Note(&Note::ended(Cause::Paused, Loss::UNNAMED)));
            }
        }
    }

    /// This thread goes on writing while the application hangs, so the log must say that it does.
    #[inline]
    fn note_absence(&mut self, at: Instant) {
        let overdue = (at - self.attended_at).saturating_sub(self.header.tolerance());
        if overdue > LONGEST_ABSENCE && !std::mem::replace(&mut self.is_paused, true) {
            self.write(at, Item::Note(&Note::standing(Cause::Paused, Loss::UNNAMED, overdue)));
        }
    }

    #[inline]
    fn write(&mut self, at: Instant, item: Item<'_>) {
        if self.recorder.is_none() {
            self.standing.keep_up(0, item);
        }
        self.with_recorder(at, |recorder, at| match item {
            Item::Recorded(recorded) => recorder.write(at, recorded),
            Item::Note(note) => recorder.write_note(at, note),
        });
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
        self.failures += 1;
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
    use crate::evidence::Flaw;
    use crate::excerpt::{Bound, Excerpt, Wanted};

    /// Overfills one queue with this event, adds a `Behind`, and reads the log from a second later.
    fn after_too_many(filler: Event<'_>) -> (bool, Vec<Flaw>) {
        let (folder, mut queue) = (tempfile::TempDir::new().unwrap(), Queue::default());
        let clocks = |seconds| {
            let time = Duration::from_secs(seconds);
            (Instant::default() + time, SystemTime::UNIX_EPOCH + time)
        };
        let keeping = Keeping::new(Duration::MAX, u64::MAX, drop);
        let mut keeper =
            Keeper::begin(folder.path().into(), ("bus", Duration::from_secs(5)), keeping, clocks(1).0, clocks(1).1);
        (0..200).for_each(|_| queue.add_event(clocks(2).0, filler));
        let behind = Event::Behind(Behind::new("signal", Duration::ZERO));
        queue.add_event(clocks(2).0, behind);
        [3, 5].map(clocks).into_iter().for_each(|(now, wall)| keeper.take(&mut queue, now, now, wall));
        keeper.finish();
        let period = &|_, _| Ok([Some(Bound::Wall(clocks(4).1)), None]);
        let excerpt = Excerpt::find(folder.path(), &Wanted { period, patterns: &[], is_restaged: false }).unwrap();
        let mut is_behind = false;
        let played = excerpt.play(excerpt.open().unwrap(), |_, recorded| {
            is_behind |= matches!(recorded, Recorded::Event(it) if it == behind);
            Ok(true)
        });
        (is_behind, played.unwrap().0.flaws)
    }

    #[test]
    fn a_notice_that_came_in_a_hole_stands_after_it_or_else_the_log_says_that_it_lacks_some() {
        let (source, large) = (Source { publisher: "box", epoch: Epoch(1) }, "x".repeat(1 << 20));
        let mut change = Message::new(source, "signal", "signal", Seq(1), large.as_bytes());
        change.kind = TopicKind::State;
        assert!(matches!(after_too_many(Event::Message(change)), (true, flaws) if flaws.is_empty()));
        let notice = Event::Unicast(Source { publisher: &large, ..source });
        assert!(matches!(after_too_many(notice), (false, flaws) if matches!(flaws[..], [Flaw::Partial])));
    }
}
