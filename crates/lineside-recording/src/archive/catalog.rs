//! What an archive's folder has: which segments belong together, and which times they cover. Only a few of them are read.

use std::collections::HashMap;
use std::io;
use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};
use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use lineside_history::format::{Record, Segment, Time, Unreadable};
use lineside_history::{Disk, File, Folder, Stamp};

use super::Label;
use crate::recording::{self, Header, Parsed};
use crate::timeline::{Span, Timeline};

/// So many of the oldest segments are held open, since the recorder may delete them at any moment.
const HELD_OPEN: usize = 64;

/// A segment that cannot be read and is no longer than this may never have had a line.
const LONGEST_STUB_BYTES: u64 = 4096;

/// A recorder that is running writes five times a second. It is taken for stopped once it has written nothing for this long.
const PATIENCE: Duration = Duration::from_secs(3);
/// A file's time may be by another host's clock.
const LEAST_PATIENCE: Duration = Duration::from_millis(600);
const LOOK_INTERVAL: Duration = Duration::from_millis(20);

/// An archive as it was when it was opened, though a recorder may go on writing.
pub struct Archive {
    pub header: Header,
    pub(super) files: Files,
    pub(super) numbers: Vec<u64>,
    /// One for each of the timeline's spans.
    pub(super) stretches: Vec<Stretch>,
    pub(crate) timeline: Timeline,
    /// The last that can be read.
    last: Segment,
    /// Its recorder has been seen to write more.
    pub(crate) is_growing: bool,
}

/// Segments of one run, with consecutive numbers and no step of the wall clock.
pub(super) struct Stretch {
    /// The run, and its count of stretches.
    id: (u64, u64),
    /// In the list of numbers. The first and the last can be read.
    pub indexes: RangeInclusive<usize>,
    /// What turns their times into the timeline's, with wrapping.
    pub shift: Time,
}

/// A folder to read from, some of whose files stay readable when they are deleted.
pub(super) struct Files {
    path: PathBuf,
    folder: Folder,
    held: HashMap<String, std::fs::File>,
}

impl Archive {
    pub fn open(path: &Path) -> Result<Self> {
        Self::find(path)?.context("it has no segment that can be read")
    }

    /// It is `None` if no segment can be read.
    pub fn find(path: &Path) -> Result<Option<Self>> {
        let (files, numbers) = Files::list_in(path)?;
        let Some((last, Label { header, .. })) = last_segment(&files, &numbers)? else { return Ok(None) };
        let (stretches, timeline) = Default::default();
        let mut archive = Self { header, files, numbers, stretches, timeline, last, is_growing: false };
        let mut next = 0;
        while let Some((index, first, label)) = archive.first_readable(next, archive.numbers.len()) {
            let name = Segment::file_name(first.number);
            ensure!(label.header.is_like(&archive.header), "{name} is of another archive than its last segment");
            next = archive.add_stretch(index, &first, &label) + 1;
        }
        Ok(Some(archive).filter(|it| !it.stretches.is_empty()))
    }

    /// Only its going on shows that a recorder has not crashed or hung. So unless it has ended, this waits for that.
    pub fn await_growth(self) -> Result<Self> {
        let file = self.files.path.join(Segment::file_name(self.last.number));
        let idle = file.metadata().and_then(|it| it.modified()).ok().and_then(|it| it.elapsed().ok());
        let give_up_at = Instant::now() + PATIENCE.saturating_sub(idle.unwrap_or_default()).max(LEAST_PATIENCE);
        let mut seen = (self.numbers.last().copied(), self.last.size);
        while !self.has_last_line() && Instant::now() < give_up_at {
            std::thread::sleep(LOOK_INTERVAL);
            let number = Segment::numbers(&self.files)?.pop();
            let size = number.and_then(|it| self.files.folder.open(&Segment::file_name(it)).ok()?.size().ok());
            if std::mem::replace(&mut seen, (number, size.unwrap_or(0))) != seen {
                let later = Self::open(&self.files.path)?;
                let reach = |it: &Self| (it.last.header.epoch, it.last.footer.through.time);
                if reach(&later) != reach(&self) || later.has_last_line() {
                    return Ok(Self { is_growing: !later.has_last_line(), ..later });
                }
            }
        }
        Ok(self)
    }

    /// By the timeline.
    pub(crate) fn beginning(&self) -> Time {
        self.timeline.spans[0].from
    }

    pub(crate) fn end(&self) -> Time {
        self.timeline.spans[self.stretches.len() - 1].until
    }

    /// The wall clock at its end.
    pub fn ended_at(&self) -> SystemTime {
        self.timeline.wall_at(self.end())
    }

    /// Whether a segment that cannot be read comes before its beginning.
    pub(crate) fn has_lost_its_beginning(&self) -> bool {
        *self.stretches[0].indexes.start() > 0
    }

    /// The same, after its end. A recorder that runs may only be making that one.
    pub(crate) fn has_lost_its_end(&self) -> bool {
        self.numbers.last() > Some(&self.last.number) && !self.is_growing
    }

    /// The index of the last segment that begins before `from`, or else of the first, and the time of its start.
    pub(super) fn find_start(&self, from: Time) -> (usize, Time) {
        let which = self.timeline.spans.partition_point(|it| it.from < from).saturating_sub(1);
        let (stretch, span) = (&self.stretches[which], self.timeline.spans[which]);
        let time_of = |it: &Segment| it.header.after.time.wrapping_add(stretch.shift);
        let is_early = |it: &Segment, label: &Label| id_of(it, label) == stretch.id && time_of(it) < from;
        let found = self.last_that(*stretch.indexes.start(), stretch.indexes.end() + 1, is_early);
        found.map_or((*stretch.indexes.start(), span.from), |(index, it)| (index, time_of(&it)))
    }

    pub(super) fn stretch_at(&self, index: usize) -> &Stretch {
        &self.stretches[self.stretches.partition_point(|it| *it.indexes.start() <= index).saturating_sub(1)]
    }

    /// The index of the last segment of the run that has this one.
    pub(super) fn last_of_run(&self, index: usize) -> usize {
        let run = self.stretch_at(index).id.0;
        self.stretches.iter().rfind(|it| it.id.0 == run).map_or(index, |it| *it.indexes.end())
    }

    /// Whether the run that has this segment went on in later ones, which are gone or damaged.
    pub(super) fn has_lost_end_of_run(&self, index: usize) -> bool {
        let last = self.last_of_run(index);
        let Ok(Some((segment, label))) = self.load(last) else { return false };
        let has_had_more = match self.numbers.get(last + 1) {
            Some(&next) if next > segment.number + 1 => true,
            // A recorder that could not begin the next one leaves it empty, or in a crash with a part of a header.
            Some(&next) => {
                let size = self.files.open(&Segment::file_name(next)).and_then(|it| it.size());
                size.is_ok_and(|it| it > LONGEST_STUB_BYTES) && !matches!(self.load(last + 1), Ok(Some(_)))
            }
            // 51845137 also sealed the last segment of a run that failed.
            None => segment.is_sealed && label.header.has_notes(),
        };
        has_had_more && !(self.is_growing && segment.number == self.last.number) && !self.ends_run(&segment)
    }

    /// One that is damaged, has been deleted or is out of its place leaves a hole.
    pub(super) fn segment(&self, index: usize) -> Result<Option<(Segment, Label)>> {
        Ok(self.load(index)?.filter(|(it, label)| id_of(it, label) == self.stretch_at(index).id))
    }

    pub(super) fn is_deleted(&self, index: usize) -> bool {
        let name = Segment::file_name(self.numbers[index]);
        self.files.open(&name).is_err_and(|it| it.kind() == io::ErrorKind::NotFound)
    }

    fn load(&self, index: usize) -> Result<Option<(Segment, Label)>> {
        let segment = match self.numbers[index] {
            number if number > self.last.number => None,
            number if number == self.last.number => Some(self.last.clone()),
            number => load(&self.files, number)?,
        };
        Ok(segment.and_then(|it| Label::of(&it).map(|label| (it, label))))
    }

    /// An error of the disk's is told only if the segment is needed.
    fn first_readable(&self, from: usize, end: usize) -> Option<(usize, Segment, Label)> {
        (from..end).find_map(|index| self.load(index).ok()?.map(|(it, label)| (index, it, label)))
    }

    /// Finds the last segment that passes a test, after one that does and before `end`, by doubling and then halving.
    fn last_that(
        &self,
        first: usize,
        mut end: usize,
        passes: impl Fn(&Segment, &Label) -> bool,
    ) -> Option<(usize, Segment)> {
        let (mut last, mut found) = (first, None);
        while last + 1 < end {
            let middle = last.midpoint(end).min(2 * last + 1 - first);
            match self.first_readable(middle, end).filter(|it| passes(&it.1, &it.2)) {
                Some((index, segment, _)) => (last, found) = (index, Some((index, segment))),
                None => end = middle,
            }
        }
        found
    }

    /// Adds the stretch that begins with this segment, and gives the index of its last.
    fn add_stretch(&mut self, index: usize, first: &Segment, label: &Label) -> usize {
        let (id, after) = (id_of(first, label), first.header.after.time);
        let found = self.last_that(index, self.numbers.len(), |it, label| id_of(it, label) == id);
        let (last_index, last) = found.as_ref().map_or((index, first), |it| (it.0, &it.1));
        let wall = after.saturating_add_signed(label.clock_ahead_us.saturating_mul(1000));
        let from = match self.stretches.last().zip(self.timeline.spans.last()) {
            None => wall,
            Some((stretch, span)) if stretch.id.0 == id.0 => after.wrapping_add(stretch.shift).max(span.until),
            // Only the wall clock can say how long the hole between two runs was.
            Some((_, span)) => {
                let length = wall.saturating_sub(span.wall.saturating_add(span.until - span.from));
                span.until.saturating_add(length.max(1000))
            }
        };
        let until = from.saturating_add(last.footer.through.time.saturating_sub(after));
        self.timeline.spans.push(Span { run: id.0, from, until, wall, ahead_us: label.clock_ahead_us });
        self.stretches.push(Stretch { id, indexes: index..=last_index, shift: from.wrapping_sub(after) });
        last_index
    }

    fn has_last_line(&self) -> bool {
        self.ends_run(&self.last)
    }

    fn ends_run(&self, segment: &Segment) -> bool {
        let Ok(mut frames) = segment.read_from(&self.files, |_| true) else { return false };
        let block = std::iter::from_fn(|| frames.next_block().ok()?).last().unwrap_or_default();
        let Some(Some(Record::Line { json, .. })) = block.records().last() else { return false };
        matches!(recording::parse(json, &mut Vec::new(), |_, _| ()), Ok(Parsed::End(..)))
    }
}

fn id_of(segment: &Segment, label: &Label) -> (u64, u64) {
    (segment.header.epoch, label.stretch)
}

/// The last of these that can be read.
pub(super) fn last_segment(disk: &dyn Disk, numbers: &[u64]) -> Result<Option<(Segment, Label)>> {
    let Some(last) = numbers.iter().rev().find_map(|&it| load(disk, it).transpose()).transpose()? else {
        return Ok(None);
    };
    let label = Label::of(&last).context("it is a publisher's history, and was not written by `lineside record`")?;
    ensure!(label.header.format == recording::FORMAT || label.header.is_audit(), "a later release has written it");
    Ok(Some((last, label)))
}

fn load(disk: &dyn Disk, number: u64) -> Result<Option<Segment>> {
    match Segment::load(disk, number) {
        Err(Unreadable::Damaged(_)) => Ok(None),
        Err(Unreadable::Io(error)) if error.kind() == io::ErrorKind::NotFound => Ok(None),
        outcome => outcome.map(Some).with_context(|| format!("cannot read {}", Segment::file_name(number))),
    }
}

impl Files {
    /// With the numbers of its segments.
    fn list_in(path: &Path) -> io::Result<(Self, Vec<u64>)> {
        let (folder, mut held) = (Folder::open(path)?, HashMap::new());
        let mut numbers = Segment::numbers(&folder)?;
        let mut deleted = 0;
        for name in numbers.iter().take(HELD_OPEN).map(|&it| Segment::file_name(it)) {
            match std::fs::File::open(path.join(&name)) {
                Ok(file) => _ = held.insert(name, file),
                Err(error) => deleted += usize::from(held.is_empty() && error.kind() == io::ErrorKind::NotFound),
            }
        }
        numbers.drain(..deleted);
        Ok((Self { path: path.to_owned(), folder, held }, numbers))
    }
}

impl Disk for Files {
    fn open(&self, name: &str) -> io::Result<Box<dyn File>> {
        self.held.get(name).map_or_else(|| self.folder.open(name), |it| Ok(Box::new(it.try_clone()?)))
    }

    fn list(&self) -> io::Result<Vec<String>> {
        self.folder.list()
    }

    fn stamp(&self) -> io::Result<Stamp> {
        self.folder.stamp()
    }

    fn edit(&self, _: &str, _: bool) -> io::Result<Box<dyn File>> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn remove(&self, _: &str) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }

    fn sync(&self) -> io::Result<()> {
        Ok(())
    }

    fn touch(&self) -> io::Result<()> {
        Err(io::ErrorKind::ReadOnlyFilesystem.into())
    }
}
