//! Opens a history's folder, writes its blocks, and deletes what is too old or too much.

use std::collections::VecDeque;
use std::io;
use std::sync::{Arc, Mutex};
use std::time::Duration;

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
}

/// What a folder had when it was opened.
pub struct Contents {
    disk: Arc<dyn Disk>,
    name: String,
    stamp: Stamp,
    is_new: bool,
    last_number: Option<u64>,
    segments: VecDeque<Arc<Segment>>,
    damaged: VecDeque<(u64, u64)>,
}

impl Contents {
    /// Reads the folder of a publisher, and leaves a mark there, so that no later life can take it that this one never
    /// was. The caller must have the sole right to write, and says whether it has just made the folder.
    pub fn open(disk: Arc<dyn Disk>, name: &str, is_new: bool) -> io::Result<Self> {
        let (stamp, numbers) = (disk.stamp()?, Segment::numbers(&*disk)?);
        let (mut segments, mut damaged) = (VecDeque::new(), VecDeque::new());
        for &number in &numbers {
            let refusal = |why: String| io::Error::other(format!("{}: {why}", Segment::file_name(number)));
            match Segment::load(&*disk, number) {
                Ok(it) if it.header.name != name => {
                    return Err(refusal(format!("it is the history of {:?}", it.header.name)));
                }
                Ok(segment) => segments.push_back(Arc::new(sealed(&*disk, segment))),
                Err(Unreadable::Damaged(size)) => damaged.push_back((number, size)),
                Err(error) => return Err(refusal(error.to_string())),
            }
        }
        disk.touch()?;
        disk.sync()?;
        Ok(Self { disk, name: name.to_owned(), stamp, is_new, last_number: numbers.last().copied(), segments, damaged })
    }
}

impl Writer {
    /// Begins a life after those in the folder.
    pub fn new(contents: Contents, options: Options) -> Self {
        let Contents { disk, name, stamp, is_new, last_number, segments, damaged } = contents;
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
        let header =
            Header { salt: 0, name, process, epoch: life.epoch, is_member, born_at, follows, after: life.through };
        let store = Arc::new(Store { disk, options, born_at, unpacked: Mutex::default(), shelf: Mutex::new(shelf) });
        Self { store, header, current: None, next_number: last_number.unwrap_or(0) + 1, damaged, ages }
    }

    /// What it shares with the publisher and the readers.
    pub fn store(&self) -> &Arc<Store> {
        &self.store
    }

    /// Writes and syncs one batch, and says whether more wait. After an error the batch waits for the next call.
    pub fn write(&mut self, uptime: Duration) -> io::Result<bool> {
        let (store, now) = (Arc::clone(&self.store), self.store.time_at(uptime));
        let share = store.options.keep_bytes / u64::from(PARTS);
        let most_bytes = share.min(USUAL_SEGMENT_BYTES.max(store.options.keep_bytes / (MAX_SEGMENTS as u64 / 4)));
        let longest = (store.options.keep_for / PARTS).as_nanos();
        let is_over = |(writer, began_at): &mut (SegmentWriter, Time)| {
            let Segment { size, footer, .. } = writer.segment();
            !footer.landmarks.is_empty()
                && (*size >= most_bytes || u128::from(now.saturating_sub(*began_at)) >= longest)
        };
        // One that cannot be sealed is still read.
        if let Some(Ok(segment)) = self.current.take_if(is_over).map(|it| it.0.seal(None)) {
            lock(&store.shelf).put(segment);
        }
        // If the disk is full, this may be what makes room.
        let expiry = self.expire(now);
        let batch = store.packed().lend(most_bytes.min(MAX_BATCH_BYTES) as usize);
        let outcome = self.append(now, &batch);
        let mut shelf = lock(&store.shelf);
        shelf.take_back(self.current.as_ref().map(|it| it.0.segment()));
        outcome.and(expiry).map(|()| !shelf.waiting.is_empty())
    }

    /// Writes the rest of a store that has [closed](Store::close), and then says on disk that nothing followed.
    pub fn finish(&mut self, uptime: Duration) -> io::Result<()> {
        while self.write(uptime)? {}
        self.expire(self.store.time_at(uptime))?;
        self.store.disk.sync()?;
        let life = lock(&self.store.shelf).own_life();
        let ending = Ending { at: life.through, is_final: life.is_final, stamp: self.store.disk.stamp()? };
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
    fn expire(&mut self, now: Time) -> io::Result<()> {
        let Options { keep_for, keep_bytes, .. } = self.store.options;
        loop {
            let shelf = lock(&self.store.shelf);
            let Some(oldest) = shelf.segments.front() else { return Ok(()) };
            let bytes: u64 = shelf.segments.iter().map(|it| it.size).chain(self.damaged.iter().map(|it| it.1)).sum();
            let is_over = bytes > keep_bytes
                || shelf.segments.len() + self.damaged.len() > MAX_SEGMENTS
                || self.ages.of(oldest.number, oldest.last_time(), now) > keep_for;
            let damaged = self.damaged.front().map(|it| it.0).filter(|&it| it < oldest.number);
            if !is_over || (damaged.is_none() && shelf.segments.len() == 1) {
                return Ok(());
            }
            let number = damaged.unwrap_or(oldest.number);
            drop(shelf);
            match self.store.disk.remove(&Segment::file_name(number)) {
                Err(error) if error.kind() != io::ErrorKind::NotFound => return Err(error),
                _ if damaged.is_some() => _ = self.damaged.pop_front(),
                _ => _ = lock(&self.store.shelf).segments.pop_front(),
            }
        }
    }
}

/// A footer only spares later lives the reading of it all.
fn sealed(disk: &dyn Disk, segment: Segment) -> Segment {
    if segment.is_sealed {
        return segment;
    }
    SegmentWriter::reopen(disk, segment.clone()).and_then(|it| it.seal(None)).unwrap_or(segment)
}
