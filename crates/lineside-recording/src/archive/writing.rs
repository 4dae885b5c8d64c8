//! Writes an archive. The recorder makes blocks, and hands them to the `scribe`.

use std::collections::HashMap;
use std::fs::{File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::Path;
use std::sync::mpsc::{self, SyncSender};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use lineside_history::Folder;
use lineside_history::format::{BLOCK_BYTES, BlockBuilder, Follows, Header, Place, Record, Segment, Time, Topic};
use lineside_proto::{Epoch, Event, Message, Source, TopicId, TopicKind};

use super::Label;
use super::catalog::last_segment;
use super::dates::Dates;
use super::scribe::{Job, MOST_WAITING, Scribe};
use super::standing::Standing;
use crate::evidence::Note;
use crate::recording::{self, Item, Recorded};
use crate::timeline::{WallClock, nanos, time_of};

/// A replay reads a segment from its start, so this bounds the search for a time.
const SEGMENT_BYTES: u64 = 32 << 20;
/// About what a block takes besides its records.
const FRAME_BYTES: usize = 48;

/// When a new segment begins, and when an old one goes.
#[derive(Clone, Copy)]
pub struct Keeping {
    pub rotate_after: Duration,
    pub age: Duration,
    pub bytes: u64,
    /// Takes what an operator should know.
    pub warn: fn(String),
}

impl Keeping {
    /// A segment then has a sixteenth of the age, and an hour at most.
    pub fn new(age: Duration, bytes: u64, warn: fn(String)) -> Self {
        Self { rotate_after: (age / 16).clamp(Duration::from_secs(1), Duration::from_secs(3600)), age, bytes, warn }
    }
}

pub struct Recorder {
    builder: BlockBuilder,
    /// The block's topics.
    slots: HashMap<(Epoch, TopicId), u32>,
    standing: Standing,
    line: Vec<u8>,
    /// What the wall clock showed at the recorder's start. The run's times count from that.
    born_at: Time,
    wall_clock: WallClock,
    keeping: Keeping,
    segment_began_at: Time,
    /// What the segment has so far, and how much of that is its opening lines.
    segment_bytes: (u64, u64),
    /// Absent once it has ended.
    thread: Option<(SyncSender<Job>, JoinHandle<io::Result<()>>)>,
}

impl Recorder {
    /// Makes the folder, or goes on in one that has an archive of the same topics. It takes over `standing`, unless it fails.
    /// The caller must have the sole right to write there.
    pub fn begin(
        path: &Path,
        header: &recording::Header,
        started: SystemTime,
        keeping: Keeping,
        standing: &mut Standing,
    ) -> Result<Self> {
        let (folder, born_at) = (Folder::create(path)?, time_of(started));
        let numbers = Segment::numbers(&folder)?;
        if let Some((_, Label { header: earlier, .. })) = last_segment(&folder, &numbers)? {
            ensure!(earlier.format == header.format, "an audit log and an archive cannot share a folder");
            let (bus, patterns) = (&earlier.bus, &earlier.patterns);
            ensure!(
                earlier.is_like(header),
                "it is an archive of {patterns:?} on the bus {bus:?}; give another folder"
            );
        }
        let (run, after) = (RandomState::new().hash_one(born_at), Place { position: 0, time: born_at });
        let label = Label { header: header.clone(), stretch: 0, clock_ahead_us: 0 };
        let header = Header {
            salt: run,
            name: String::new(),
            process: run,
            epoch: run,
            is_member: false,
            born_at,
            follows: Follows::Unknown,
            after,
            bus: None,
            clock_ahead: 0,
        };
        let (jobs, waiting) = mpsc::sync_channel(MOST_WAITING);
        standing.doubts.begin_run(&label.header, born_at);
        standing.dates = (!label.header.is_audit()).then(Dates::default);
        let scribe = Scribe::new(folder, numbers, header, label, keeping);
        let thread =
            std::thread::Builder::new().name("lineside-write".to_owned()).spawn(move || scribe.work(waiting))?;
        let mut recorder = Self {
            builder: BlockBuilder::new(after),
            slots: HashMap::new(),
            standing: std::mem::take(standing),
            line: Vec::new(),
            born_at,
            wall_clock: WallClock::new(started),
            keeping,
            segment_began_at: born_at,
            segment_bytes: (0, 0),
            thread: Some((jobs, thread)),
        };
        recorder.begin_segment().inspect_err(|_| *standing = std::mem::take(&mut recorder.standing))?;
        Ok(recorder)
    }

    /// What all that it has been given adds up to, whether or not that could be written.
    pub fn standing(&self) -> &Standing {
        &self.standing
    }

    /// The same, for another recorder to go on from.
    pub fn into_standing(mut self) -> Standing {
        std::mem::take(&mut self.standing)
    }

    #[inline]
    pub fn write(&mut self, at: Duration, recorded: Recorded<'_>) -> Result<()> {
        let time = self.time(at);
        self.standing.keep_up(time, Item::Recorded(recorded));
        match recorded {
            Recorded::Event(Event::Message(message)) => self.add_message(time, message),
            _ => self.add_line(time, false, |line| recording::write(line, at, recorded))?,
        }
        self.cut_if_full()
    }

    pub fn write_note(&mut self, at: Duration, note: &Note) -> Result<()> {
        self.standing.keep_up(self.time(at), Item::Note(note));
        self.add_line(self.time(at), false, |line| recording::write_note(line, at, note))?;
        self.cut_if_full()
    }

    pub fn write_member(&mut self, at: Duration, member: Source<'_>) -> Result<()> {
        self.standing.note_member(member);
        self.add_line(self.time(at), false, |line| recording::write_member(line, at, member))
    }

    /// Has everything so far written, and so shows that the recorder was running until `at`, when the wall clock showed `wall`.
    pub fn hand_over(&mut self, at: Duration, wall: SystemTime) -> Result<()> {
        let (now, step) = (self.time(at), self.wall_clock.note(at, wall));
        self.builder.reach(self.next_place(now));
        self.cut()?;
        let is_due = now.saturating_sub(self.segment_began_at) >= nanos(self.keeping.rotate_after);
        let is_stepped = step.map(self.keeping.warn).is_some();
        if is_due || is_stepped || self.is_segment_full() { self.begin_segment() } else { Ok(()) }
    }

    /// Adds the last line, and waits until all is on disk.
    pub fn finish(&mut self, at: Duration, write_end: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> Result<()> {
        self.add_line(self.time(at), false, write_end)?;
        self.cut().and_then(|()| self.join())
    }

    fn time(&self, at: Duration) -> Time {
        self.born_at.saturating_add(nanos(at))
    }

    fn next_place(&self, time: Time) -> Place {
        Place { position: self.builder.block().through.position + 1, time }
    }

    #[inline]
    fn add_message(
        &mut self,
        time: Time,
        Message { source, topic, topic_id, kind, stream, seq, payload, age, .. }: Message<'_>,
    ) {
        let slot = *self.slots.entry((source.epoch, topic_id)).or_insert_with(|| {
            self.builder.name_publisher(source.publisher, source.epoch.0);
            self.builder.name(Topic {
                id: topic_id.0,
                name: topic,
                stream,
                is_state: kind != TopicKind::Plain,
                last_seq: 0,
            })
        });
        let age_us = age.as_micros().try_into().unwrap_or(u64::MAX);
        self.builder.add_record(self.next_place(time), |step| Record::Delivery {
            slot,
            step,
            seq: seq.0,
            age_us,
            payload,
        });
    }

    fn add_line(
        &mut self,
        time: Time,
        is_opening: bool,
        write: impl FnOnce(&mut Vec<u8>) -> io::Result<()>,
    ) -> Result<()> {
        // An id may be used again after any notice, by another feed or another run.
        self.slots.clear();
        self.line.clear();
        write(&mut self.line)?;
        let (place, json) = (self.next_place(time), self.line.trim_ascii_end());
        self.builder.add_record(place, |step| Record::Line { step, is_opening, json });
        Ok(())
    }

    #[inline]
    fn cut_if_full(&mut self) -> Result<()> {
        if self.builder.block().records.len() < BLOCK_BYTES {
            return Ok(());
        }
        self.cut()?;
        if self.is_segment_full() { self.begin_segment() } else { Ok(()) }
    }

    /// A large state must not be most of what is written.
    fn is_segment_full(&self) -> bool {
        let (bytes, opening_bytes) = self.segment_bytes;
        bytes >= SEGMENT_BYTES.min(self.keeping.bytes / 16).max(2 * opening_bytes)
    }

    fn cut(&mut self) -> Result<()> {
        let block = self.builder.cut();
        self.slots.clear();
        self.segment_bytes.0 += (block.records.len() + FRAME_BYTES) as u64;
        if block.through.position > block.after.position { self.send(Job::Write(block)) } else { Ok(()) }
    }

    fn begin_segment(&mut self) -> Result<()> {
        let mut standing = std::mem::take(&mut self.standing);
        let outcome = self.begin_segment_with(&mut standing);
        self.standing = standing;
        outcome
    }

    fn begin_segment_with(&mut self, standing: &mut Standing) -> Result<()> {
        let after = self.builder.block().through;
        (self.segment_began_at, self.segment_bytes) = (after.time, (0, 0));
        self.send(Job::Begin { after, clock_ahead_us: self.wall_clock.ahead_us })?;
        // A segment can outlast its age limit by its own length.
        let oldest = after.time.saturating_sub(nanos(self.keeping.age.saturating_add(self.keeping.rotate_after)));
        for note in standing.doubts.begin_segment(after.time, oldest) {
            self.add_opening(|line| recording::write_note(line, Duration::ZERO, &note))?;
        }
        standing
            .tell(after.time, |recorded| self.add_opening(|line| recording::write(line, Duration::ZERO, recorded)))?;
        for member in standing.members() {
            self.add_opening(|line| recording::write_member(line, Duration::ZERO, member))?;
        }
        self.cut()?;
        self.segment_bytes.1 = self.segment_bytes.0;
        Ok(())
    }

    fn add_opening(&mut self, write: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> Result<()> {
        self.add_line(self.segment_began_at, true, write)?;
        if self.builder.block().records.len() >= BLOCK_BYTES { self.cut() } else { Ok(()) }
    }

    /// An error is of an earlier job.
    fn send(&mut self, job: Job) -> Result<()> {
        match self.thread.as_ref().map(|it| it.0.send(job)) {
            Some(Ok(())) => Ok(()),
            _ => self.join(),
        }
    }

    fn join(&mut self) -> Result<()> {
        let (jobs, thread) = self.thread.take().context("an earlier write has failed")?;
        drop(jobs);
        Ok(thread.join().unwrap_or_else(|_| Err(io::Error::other("the writing thread has died")))?)
    }
}

/// What was recorded before an error elsewhere is kept.
impl Drop for Recorder {
    fn drop(&mut self) {
        if self.cut().is_ok() {
            self.thread.iter().for_each(|(jobs, _)| _ = jobs.send(Job::Abandon));
            _ = self.join();
        }
    }
}

/// Makes an archive's folder, and takes the sole right to write there. A predecessor gets a second to finish.
pub fn lock(path: &Path) -> Result<File> {
    Folder::create(path)?;
    let folder = File::open(path)?;
    for _ in 0..50 {
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(20)),
            outcome => return Ok(outcome.map(|()| folder)?),
        }
    }
    bail!("another process is writing there")
}
