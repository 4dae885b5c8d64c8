//! Writes an archive. The recorder makes blocks, and a thread of its own writes them and deletes old segments.

use std::collections::{HashMap, VecDeque};
use std::fs::{File, TryLockError};
use std::hash::{BuildHasher, RandomState};
use std::io;
use std::path::Path;
use std::sync::mpsc::{self, Receiver, SyncSender};
use std::thread::JoinHandle;
use std::time::{Duration, SystemTime};

use anyhow::{Context, Result, bail, ensure};
use lineside_history::format::{
    BLOCK_BYTES, Block, BlockBuilder, Follows, Header, Place, Record, Segment, SegmentWriter, Time, Topic,
};
use lineside_history::{Disk, Folder};
use lineside_proto::{Epoch, Event, Message, Source, TopicId, TopicKind};

use super::standing::Standing;
use super::{Archive, time_of};
use crate::recording::{self, Recorded};

/// A replay reads a segment from its start, so this bounds the search for a time.
const SEGMENT_BYTES: u64 = 32 << 20;
/// About what a block takes besides its records.
const FRAME_BYTES: usize = 48;
/// With so many blocks waiting for the disk, the recorder waits too.
const MOST_WAITING: usize = 256;
/// The wall clock is followed if it jumps ahead by more than this. The archive's own never runs backwards.
const CLOCK_SLACK: Duration = Duration::from_secs(1);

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

enum Job {
    Begin(Place),
    Write(Block),
}

pub struct Recorder {
    builder: BlockBuilder,
    /// The block's topics.
    slots: HashMap<(Epoch, TopicId), u32>,
    standing: Standing,
    line: Vec<u8>,
    /// What the archive's clock showed at the recorder's start.
    clock: Time,
    has_warned_of_clock: bool,
    keeping: Keeping,
    segment_began_at: Time,
    /// What the segment has so far, and how much of that is its opening lines.
    segment_bytes: (u64, u64),
    /// Absent once it has ended.
    thread: Option<(SyncSender<Job>, JoinHandle<io::Result<()>>)>,
}

impl Recorder {
    /// Makes the folder, or goes on in one that has an archive of the same topics. It takes over `standing`, unless it fails.
    pub fn begin(
        path: &Path,
        header: &recording::Header,
        started: SystemTime,
        keeping: Keeping,
        standing: &mut Standing,
    ) -> Result<Self> {
        let (folder, lock, started_at) = (Folder::create(path)?, lock(path)?, time_of(started));
        let numbers = Segment::numbers(&folder)?;
        let mut born_at = started_at;
        if let Some(earlier) = Archive::find(path)? {
            ensure!(earlier.header.format == header.format, "an audit log and an archive cannot share a folder");
            let has_all = |one: &[String], other: &[String]| other.iter().all(|it| one.contains(it));
            let (bus, patterns) = (&earlier.header.bus, &earlier.header.patterns);
            let is_the_same =
                *bus == header.bus && has_all(patterns, &header.patterns) && has_all(&header.patterns, patterns);
            ensure!(is_the_same, "it is an archive of {patterns:?} on the bus {bus:?}; give another folder");
            let ahead = earlier.end().duration_since(started).unwrap_or_default();
            ensure!(ahead < 10 * CLOCK_SLACK, "it ends {ahead:.0?} from now; set the clock, or give another folder");
            born_at = born_at.max(time_of(earlier.end()) + 1);
        }
        let (run, after) = (RandomState::new().hash_one(started_at), Place { position: 0, time: born_at });
        let name = serde_json::to_string(header)?;
        let header = Header {
            salt: run,
            name,
            process: run,
            epoch: run,
            is_member: false,
            born_at,
            follows: Follows::Unknown,
            after,
        };
        let (jobs, waiting) = mpsc::sync_channel(MOST_WAITING);
        let scribe = Scribe {
            folder,
            _lock: lock,
            header,
            keeping,
            older: numbers,
            kept: VecDeque::new(),
            kept_bytes: 0,
            current: None,
            has_warned_of_size: false,
        };
        let thread =
            std::thread::Builder::new().name("lineside-write".to_owned()).spawn(move || scribe.work(waiting))?;
        let mut recorder = Self {
            builder: BlockBuilder::new(after),
            slots: HashMap::new(),
            standing: std::mem::take(standing),
            line: Vec::new(),
            clock: born_at,
            has_warned_of_clock: false,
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
        if let Recorded::Event(Event::Message(message)) = recorded {
            self.add_message(self.time(at), message);
            return self.cut_if_full();
        }
        self.standing.note(recorded);
        self.add_line(self.time(at), false, |line| recording::write(line, at, recorded))?;
        self.cut_if_full()
    }

    pub fn write_member(&mut self, at: Duration, member: Source<'_>) -> Result<()> {
        self.standing.note_member(member);
        self.add_line(self.time(at), false, |line| recording::write_member(line, at, member))
    }

    /// Has everything so far written, and so shows that the recorder was running until `at`, when the wall clock showed `wall`.
    pub fn hand_over(&mut self, at: Duration, wall: SystemTime) -> Result<()> {
        let (own, wall) = (self.time(at), time_of(wall));
        let slack = CLOCK_SLACK.as_nanos() as u64;
        if own > wall + 10 * slack && !std::mem::replace(&mut self.has_warned_of_clock, true) {
            (self.keeping.warn)(
                "the clock has been set BACK, and the recorded times go on from where they were".to_owned(),
            );
        }
        let (now, length) = (self.time(at), self.keeping.rotate_after.as_nanos());
        self.builder.reach(self.next_place(now));
        self.cut()?;
        self.clock += wall.checked_sub(own).filter(|&it| it > slack).unwrap_or(0);
        let is_due = u128::from(now.saturating_sub(self.segment_began_at)) >= length || self.is_segment_full();
        if is_due { self.begin_segment() } else { Ok(()) }
    }

    /// Adds the last line, and waits until all is on disk.
    pub fn finish(&mut self, at: Duration, write_end: impl FnOnce(&mut Vec<u8>) -> io::Result<()>) -> Result<()> {
        self.add_line(self.time(at), false, write_end)?;
        self.cut().and_then(|()| self.join())
    }

    fn time(&self, at: Duration) -> Time {
        self.clock + at.as_nanos() as u64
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
        let standing = std::mem::take(&mut self.standing);
        let outcome = self.begin_segment_with(&standing);
        self.standing = standing;
        outcome
    }

    fn begin_segment_with(&mut self, standing: &Standing) -> Result<()> {
        let after = self.builder.block().through;
        (self.segment_began_at, self.segment_bytes) = (after.time, (0, 0));
        self.send(Job::Begin(after))?;
        standing.tell(|recorded| {
            self.add_line(after.time, true, |line| recording::write(line, Duration::ZERO, recorded))?;
            if self.builder.block().records.len() >= BLOCK_BYTES { self.cut() } else { Ok(()) }
        })?;
        for member in standing.members() {
            self.add_line(after.time, true, |line| recording::write_member(line, Duration::ZERO, member))?;
        }
        self.cut()?;
        self.segment_bytes.1 = self.segment_bytes.0;
        Ok(())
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
        _ = self.cut().and_then(|()| self.join());
    }
}

/// A replay takes the lock for a moment, to see whether a recorder has it.
fn lock(path: &Path) -> Result<File> {
    let folder = File::open(path)?;
    for _ in 0..50 {
        match folder.try_lock() {
            Err(TryLockError::WouldBlock) => std::thread::sleep(Duration::from_millis(20)),
            outcome => return Ok(outcome.map(|()| folder)?),
        }
    }
    bail!("another process is writing there")
}

struct Scribe {
    folder: Folder,
    _lock: File,
    header: Header,
    keeping: Keeping,
    /// The segments of earlier runs, until they have been looked at.
    older: Vec<u64>,
    /// Each finished segment's number, size and last time, oldest first.
    kept: VecDeque<(u64, u64, Time)>,
    kept_bytes: u64,
    current: Option<SegmentWriter>,
    has_warned_of_size: bool,
}

impl Scribe {
    fn work(mut self, jobs: Receiver<Job>) -> io::Result<()> {
        let mut number = self.older.last().copied().unwrap_or(0);
        for number in std::mem::take(&mut self.older) {
            // One that cannot be read goes with the next.
            let last_time = Segment::load(&self.folder, number).map_or(0, |it| it.footer.through.time);
            self.keep(number, self.folder.open(&Segment::file_name(number))?.size()?, last_time);
        }
        // On a full disk, that makes room for the first segment.
        self.expire()?;
        let mut blocks = Vec::new();
        while let Ok(first) = jobs.recv() {
            for job in [first].into_iter().chain(jobs.try_iter().take(MOST_WAITING)) {
                match job {
                    Job::Write(block) => blocks.push(block),
                    Job::Begin(after) => {
                        self.write(&mut blocks).and_then(|()| self.seal())?;
                        number += 1;
                        let header =
                            Header { salt: self.header.salt ^ number.rotate_left(40), after, ..self.header.clone() };
                        let created = SegmentWriter::create(&self.folder, number, header, []);
                        self.current = Some(created.inspect_err(|_| self.mark_failure(number))?);
                    }
                }
            }
            self.expire().and_then(|()| self.write(&mut blocks))?;
        }
        self.seal()
    }

    /// An empty file fits on a full disk, and shows a replay that the last segment was not the end. One is enough.
    fn mark_failure(&self, number: u64) {
        if self.kept.back().is_none_or(|it| it.1 > 0) {
            _ = self.folder.edit(&Segment::file_name(number), true);
        }
    }

    fn write(&mut self, blocks: &mut Vec<Block>) -> io::Result<()> {
        let writer = self.current.as_mut().filter(|_| !blocks.is_empty());
        writer.map_or(Ok(()), |it| it.append(&std::mem::take(blocks)))
    }

    fn seal(&mut self) -> io::Result<()> {
        let sealed = self.current.take().map(|it| it.seal(None)).transpose()?;
        sealed.into_iter().for_each(|it| self.keep(it.number, it.size, it.footer.through.time));
        Ok(())
    }

    fn keep(&mut self, number: u64, size: u64, last_time: Time) {
        self.kept.push_back((number, size, last_time));
        self.kept_bytes += size;
    }

    fn expire(&mut self) -> io::Result<()> {
        let current = self.current.as_ref().map(SegmentWriter::segment);
        let (now, current_bytes) = current.map_or((self.header.born_at, 0), |it| (it.footer.through.time, it.size));
        let is_old = |time: Time| u128::from(now.saturating_sub(time)) > self.keeping.age.as_nanos();
        while let Some(&(number, size, time)) = self.kept.front()
            && (self.kept_bytes + current_bytes > self.keeping.bytes
                || self.kept.iter().find(|it| it.2 > 0).is_some_and(|it| is_old(it.2)))
        {
            let is_early = time > 0 && !is_old(time) && self.keeping.age != Duration::MAX;
            if is_early && !std::mem::replace(&mut self.has_warned_of_size, true) {
                let age = humantime::format_duration(Duration::from_secs(now.saturating_sub(time) / 1_000_000_000));
                (self.keeping.warn)(format!(
                    "segments that are only {age} old are being deleted, to keep within the size that was set"
                ));
            }
            match self.folder.remove(&Segment::file_name(number)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ => (_, self.kept_bytes) = (self.kept.pop_front(), self.kept_bytes - size),
            }
        }
        Ok(())
    }
}
