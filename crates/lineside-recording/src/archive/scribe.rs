//! The thread that writes an archive's blocks to segments.

use std::io;
use std::sync::mpsc::Receiver;
use std::time::Duration;

use lineside_history::format::{Block, Header, Place, Segment, SegmentWriter};
use lineside_history::{Disk, Folder};

use super::sweeper::Sweeper;
use super::{Keeping, Label};

/// With so many blocks waiting for the disk, the recorder waits too.
pub(super) const MOST_WAITING: usize = 256;

/// Between two writes, no more than about this is spent on old segments. There may be tens of thousands.
const SWEEP_FOR: Duration = Duration::from_millis(50);

pub(super) enum Job {
    /// Begins a segment after this place. The wall clock is so far ahead of its times.
    Begin {
        after: Place,
        clock_ahead_us: i64,
    },
    Write(Block),
    /// The run ends with no last line. Its segment is left unsealed, as in a crash, since a seal would promise another.
    Abandon,
}

pub(super) struct Scribe {
    folder: Folder,
    /// For each segment, but for the salt, the name and the place.
    header: Header,
    label: Label,
    /// Of the last segment.
    number: u64,
    current: Option<SegmentWriter>,
    sweeper: Sweeper,
}

impl Scribe {
    /// `numbers` are those of the segments that the folder has.
    pub fn new(folder: Folder, numbers: Vec<u64>, header: Header, label: Label, keeping: Keeping) -> Self {
        let number = numbers.last().copied().unwrap_or(0);
        Self { folder, sweeper: Sweeper::new(numbers, header.born_at, keeping), header, label, number, current: None }
    }

    pub fn work(mut self, jobs: Receiver<Job>) -> io::Result<()> {
        let mut blocks = Vec::new();
        while let Ok(first) = jobs.recv() {
            for job in [first].into_iter().chain(jobs.try_iter().take(MOST_WAITING)) {
                match job {
                    Job::Write(block) => blocks.push(block),
                    Job::Abandon => return self.write(&mut blocks),
                    Job::Begin { after, clock_ahead_us } => {
                        self.write(&mut blocks).and_then(|()| self.seal())?;
                        let is_stepped =
                            std::mem::replace(&mut self.label.clock_ahead_us, clock_ahead_us) != clock_ahead_us;
                        self.label.stretch += u64::from(is_stepped);
                        self.begin(after).inspect_err(|_| self.mark_failure())?;
                        self.sweep(Duration::ZERO)?;
                    }
                }
            }
            self.write(&mut blocks).and_then(|()| self.sweep(SWEEP_FOR))?;
        }
        self.seal()
    }

    fn begin(&mut self, after: Place) -> io::Result<()> {
        self.number += 1;
        if let Err(error) = self.create(after) {
            if error.kind() == io::ErrorKind::AlreadyExists {
                // Someone has copied segments into the folder.
                self.number = Segment::numbers(&self.folder)?.pop().unwrap_or(0).max(self.number) + 1;
                self.label.stretch += 1;
            } else {
                // On a full disk, that may make room.
                self.sweep(Duration::MAX)?;
            }
            self.create(after)?;
        }
        Ok(())
    }

    fn create(&mut self, after: Place) -> io::Result<()> {
        let (salt, name) = (self.header.salt ^ self.number.rotate_left(40), serde_json::to_string(&self.label)?);
        let header = Header { salt, name, after, ..self.header.clone() };
        self.current = Some(SegmentWriter::create(&self.folder, self.number, header, [])?);
        Ok(())
    }

    /// An empty file fits on a full disk, and shows a replay that the last segment was not the end. One is enough.
    fn mark_failure(&self) {
        let size = self.folder.open(&Segment::file_name(self.number - 1)).and_then(|it| it.size());
        if !size.is_ok_and(|it| it == 0) {
            _ = self.folder.edit(&Segment::file_name(self.number), true);
        }
    }

    fn write(&mut self, blocks: &mut Vec<Block>) -> io::Result<()> {
        let writer = self.current.as_mut().filter(|_| !blocks.is_empty());
        writer.map_or(Ok(()), |it| it.append(&std::mem::take(blocks)))
    }

    fn seal(&mut self) -> io::Result<()> {
        let sealed = self.current.take().map(|it| it.seal(None)).transpose()?;
        sealed.iter().for_each(|it| self.sweeper.add(it));
        Ok(())
    }

    fn sweep(&mut self, longest: Duration) -> io::Result<()> {
        self.sweeper.sweep(&self.folder, self.current.as_ref().map(SegmentWriter::segment), longest)
    }
}
