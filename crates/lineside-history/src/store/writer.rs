//! Opens a history's folder, writes its blocks, and deletes what is too old or too much.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

use super::bad_sectors::PassingOver;
use super::shelf::Shelf;
use super::{Options, Store, lock};
use crate::format::{Block, Ending, Follows, Header, Segment, SegmentWriter, Time, Unreadable};
use crate::retention::Ages;
use crate::{Disk, Stamp};

/// Each run of a publisher takes one at least. Beyond this the oldest go.
pub const MAX_SEGMENTS: usize = 16_384;

/// A segment has about this part of the age or the size that is kept.
const PARTS: u32 = 16;
const USUAL_SEGMENT_BYTES: u64 = 64 << 20;
const MAX_BATCH_BYTES: u64 = 4 << 20;

/// A smaller step of the wall clock is not noted.
const LEAST_STEP: Time = 1_000_000_000;
/// Each step takes a segment, so a clock that keeps jumping is noted only this often, and at the close.
const NOTE_STEP_EVERY: Time = 10_000_000_000;

/// The only part of a history that writes. Its calls block for as long as the disk takes.
pub struct Writer {
    store: Arc<Store>,
    /// For each of its segments, but for the salt and the place.
    header: Header,
    current: Option<(SegmentWriter, Time)>,
    next_number: u64,
    /// The numbers and sizes of files with no header that can be read. They go in their turn.
    damaged: VecDeque<(u64, u64)>,
    ages: Ages,
    step_noted_at: Option<Time>,
    /// The numbers of files that are due to go, and could not be deleted. They are tried again in turn.
    undeleted: VecDeque<u64>,
    /// What has gone wrong without keeping anything from being written.
    fault: Option<io::Error>,
}

/// What a folder had when it was opened.
pub struct Contents {
    disk: Arc<dyn Disk>,
    bus: String,
    name: String,
    stamp: Stamp,
    is_new: bool,
    last_number: Option<u64>,
    segments: Vec<Segment>,
    damaged: VecDeque<(u64, u64)>,
    fault: Option<io::Error>,
}

impl Contents {
    /// Reads the folder of a publisher, and leaves a mark there, so that no later life can take it that this one never
    /// was. The caller must have the sole right to write, and says whether it has just made the folder.
    pub fn open(disk: Arc<dyn Disk>, bus: &str, name: &str, is_new: bool) -> io::Result<Self> {
        let (stamp, numbers) = (disk.stamp()?, Segment::numbers(&*disk)?);
        let (mut segments, mut damaged, mut fault) = (Vec::new(), VecDeque::new(), None);
        for &number in &numbers {
            let refusal = |why: String| io::Error::other(format!("{}: {why}", Segment::file_name(number)));
            let (mut loaded, mut is_readable) = (Segment::load(&*disk, number), true);
            if let Err(Unreadable::Io(error)) = loaded {
                (fault, is_readable) = (Some(refusal(error.to_string())), false);
                loaded = Segment::load(&PassingOver(&*disk), number);
            }
            match loaded {
                Ok(it) if it.header.name != name => {
                    return Err(refusal(format!("it is the history of {:?}", it.header.name)));
                }
                Ok(Segment { header: Header { bus: Some(other), .. }, .. }) if other != bus => {
                    return Err(refusal(format!("it was written on the bus {other:?}; give each bus its own folder")));
                }
                Ok(segment) => segments.push((segment, is_readable)),
                Err(Unreadable::Damaged(size)) => damaged.push_back((number, size)),
                Err(error) => return Err(refusal(error.to_string())),
            }
        }
        // Files that were restored or renamed may have any numbers.
        segments.sort_by_key(|(it, _)| (it.header.born_at, it.header.after.position));
        // A footer would make it last that a part was missed, though the fault may pass.
        let seal = |(segment, is_readable)| if is_readable { sealed(&*disk, segment) } else { segment };
        let segments = segments.into_iter().map(seal).collect();
        disk.touch()?;
        disk.sync()?;
        let (bus, name, last_number) = (bus.to_owned(), name.to_owned(), numbers.last().copied());
        Ok(Self { disk, bus, name, stamp, is_new, last_number, segments, damaged, fault })
    }
}

impl Writer {
    /// Begins a life after those in the folder.
    pub fn new(contents: Contents, options: Options) -> Self {
        let Contents { disk, bus, name, stamp, is_new, last_number, mut segments, damaged, fault } = contents;
        correct_times(&mut segments, options.born_at);
        let segments = VecDeque::from_iter(segments.into_iter().map(Arc::new));
        let (process, is_member) = (options.epoch, options.run.is_some());
        let last = segments.back().filter(|it| it.header.is_member == is_member);
        let follows = match last.and_then(|it| Some((it.header.epoch, it.footer.ending?))) {
            Some((epoch, ending)) if ending.stamp == stamp => Follows::Life { epoch, closed_at: ending.at.time },
            _ if is_new && last_number.is_none() => Follows::Nothing,
            _ => Follows::Unknown,
        };
        let born_at = segments.iter().map(|it| it.last_time().saturating_add(1)).fold(options.born_at, Time::max);
        let mut ages = Ages::new(born_at);
        segments.iter().rev().for_each(|it| ages.add_earlier(it));
        let shelf = Shelf::new(&options, born_at, follows, segments);
        let life = shelf.own_life();
        let (epoch, after, bus) = (life.epoch, life.through, Some(bus));
        let header = Header { salt: 0, name, process, epoch, is_member, born_at, follows, after, bus, clock_ahead: 0 };
        let store = Arc::new(Store { disk, options, born_at, unpacked: Mutex::default(), shelf: Mutex::new(shelf) });
        let next_number = last_number.unwrap_or(0) + 1;
        Self {
            store,
            header,
            current: None,
            next_number,
            damaged,
            ages,
            step_noted_at: None,
            undeleted: VecDeque::new(),
            fault,
        }
    }

    /// What it shares with the publisher and the readers.
    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Takes a reading of the wall clock. If that has been put forward, the next write says so, and later lives then
    /// correct this one's times. Times that are too late only make a desk read more, so a step back is left alone.
    pub fn note_wall_clock(&mut self, uptime: Duration, wall: Time) {
        let (now, has_closed) = (self.store.time_at(uptime), lock(&self.store.shelf).packer.closed_at.is_some());
        let ahead = wall.saturating_sub(now);
        if ahead.abs_diff(self.header.clock_ahead) > LEAST_STEP
            && (has_closed || self.step_noted_at.is_none_or(|at| now.saturating_sub(at) >= NOTE_STEP_EVERY))
        {
            (self.header.clock_ahead, self.step_noted_at) = (ahead, Some(now));
        }
    }

    /// The latest failure to read or delete an old file, if there has been one since the last call.
    pub fn take_fault(&mut self) -> Option<io::Error> {
        self.fault.take()
    }

    /// Writes and syncs one batch, and says whether more wait. After an error the batch waits for the next call.
    pub fn write(&mut self, uptime: Duration) -> io::Result<bool> {
        let (store, now) = (Arc::clone(&self.store), self.store.time_at(uptime));
        let share = store.options.keep_bytes / u64::from(PARTS);
        let most_bytes = share.min(USUAL_SEGMENT_BYTES.max(store.options.keep_bytes / (MAX_SEGMENTS as u64 / 4)));
        let longest = (store.options.keep_for / PARTS).as_nanos();
        let is_over = |(writer, began_at): &mut (SegmentWriter, Time)| {
            let Segment { size, header, footer, .. } = writer.segment();
            let is_full = *size >= most_bytes || u128::from(now.saturating_sub(*began_at)) >= longest;
            (is_full && !footer.landmarks.is_empty()) || header.clock_ahead != self.header.clock_ahead
        };
        // One that cannot be sealed is still read.
        if let Some(Ok(segment)) = self.current.take_if(is_over).map(|it| it.0.seal(None)) {
            lock(&store.shelf).put(segment);
        }
        // If the disk is full, this may be what makes room.
        self.expire(now);
        let batch = store.packed().lend(most_bytes.min(MAX_BATCH_BYTES) as usize);
        let outcome = self.append(now, &batch);
        let mut shelf = lock(&store.shelf);
        shelf.take_back(self.current.as_ref().map(|it| it.0.segment()));
        outcome?;
        let (has_more, life) = (!shelf.waiting.is_empty(), shelf.own_life());
        if !has_more && shelf.is_finish_waiting() {
            drop(shelf);
            // The member may be killed before it closes. No folder has this stamp, since other runs may follow.
            self.seal(Ending { at: life.through, is_final: true, stamp: Stamp::default() })?;
            lock(&store.shelf).is_finish_written = true;
        }
        Ok(has_more)
    }

    /// Writes the rest of a store that has [closed](Store::close), and then says on disk that nothing followed.
    /// After an error it may be called again.
    pub fn finish(&mut self, uptime: Duration) -> io::Result<()> {
        while self.write(uptime)? {}
        self.expire(self.store.time_at(uptime));
        self.store.disk.sync()?;
        let life = lock(&self.store.shelf).own_life();
        self.seal(Ending { at: life.through, is_final: life.is_final, stamp: self.store.disk.last_stamp()? })
    }

    fn seal(&mut self, ending: Ending) -> io::Result<()> {
        let segment = self.current.take().expect("a write that succeeds leaves a segment open").0.seal(Some(ending))?;
        lock(&self.store.shelf).put(segment);
        Ok(())
    }

    fn append(&mut self, now: Time, batch: &[Arc<Block>]) -> io::Result<()> {
        let blocks = batch.iter().map(|it| &**it);
        if let Some((writer, began_at)) = &mut self.current {
            if writer.segment().footer.landmarks.is_empty() {
                *began_at = now;
            }
            let outcome = if batch.is_empty() { Ok(()) } else { writer.append(blocks) };
            self.header.after = writer.segment().footer.through;
            return outcome.inspect_err(|_| self.current = None);
        }
        let (number, after) = (self.next_number, batch.first().map_or(self.header.after, |it| it.after));
        self.next_number += 1;
        let salt = self.store.options.epoch ^ number.rotate_left(40);
        let writer =
            SegmentWriter::create(&*self.store.disk, number, Header { salt, after, ..self.header.clone() }, blocks)?;
        self.header.after = writer.segment().footer.through;
        self.current = Some((writer, now));
        Ok(())
    }

    /// The last segment always stays, since it says what the next life follows.
    fn expire(&mut self, now: Time) {
        self.undeleted.pop_front().into_iter().for_each(|number| self.delete(number));
        let Options { keep_for, keep_bytes, .. } = self.store.options;
        loop {
            let shelf = lock(&self.store.shelf);
            let Some(oldest) = shelf.segments.front() else { return };
            let bytes: u64 = shelf.segments.iter().map(|it| it.size).chain(self.damaged.iter().map(|it| it.1)).sum();
            let is_over = bytes > keep_bytes
                || shelf.segments.len() + self.damaged.len() > MAX_SEGMENTS
                || self.ages.of(oldest.number, oldest.last_time(), now) > keep_for;
            let damaged = self.damaged.front().map(|it| it.0).filter(|&it| it < oldest.number);
            if !is_over || (damaged.is_none() && shelf.segments.len() == 1) {
                return;
            }
            let number = damaged.unwrap_or(oldest.number);
            drop(shelf);
            self.delete(number);
            match damaged {
                Some(_) => _ = self.damaged.pop_front(),
                None => _ = lock(&self.store.shelf).segments.pop_front(),
            }
        }
    }

    fn delete(&mut self, number: u64) {
        let name = Segment::file_name(number);
        if let Some(error) = self.store.disk.remove(&name).err().filter(|it| it.kind() != io::ErrorKind::NotFound) {
            self.fault = Some(io::Error::new(error.kind(), format!("{name} cannot be deleted: {error}")));
            self.undeleted.push_back(number);
        }
    }
}

/// Adds to each process's times the step by which its wall clock was put forward. The step may itself have been the mistake, so
/// none is moved past the birth of the next. That would put the present birth ahead, and make all earlier lives seem too old.
fn correct_times(segments: &mut [Segment], mut next_birth: Time) {
    for of_process in segments.chunk_by_mut(|one, next| one.header.process == next.header.process).rev() {
        let end = of_process.iter().map(Segment::last_time).max().unwrap_or(0);
        let room = next_birth.saturating_sub(end.saturating_add(1));
        let ahead = of_process.last().map_or(0, |it| it.header.clock_ahead).min(room);
        of_process.iter_mut().for_each(|it| it.shift_times(ahead));
        next_birth = of_process[0].header.born_at;
    }
}

/// A footer only spares later lives the reading of it all.
fn sealed(disk: &dyn Disk, segment: Segment) -> Segment {
    if segment.is_sealed {
        return segment;
    }
    SegmentWriter::reopen(disk, segment.clone()).and_then(|it| it.seal(None)).unwrap_or(segment)
}
