//! Answers one subscriber's requests.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use super::bad_sectors::{PassingOver, is_shortage};
use super::{Options, Store, lock};
use crate::Disk;
use crate::format::{Block, FrameReader, Place, Segment, Time, Walk};
use crate::patterns::Patterns;
use crate::wire::{Greeting, Reply, Request};

/// The publisher's end of one connection. An error means that the disk failed, and ends it.
pub struct Session {
    store: Arc<Store>,
    patterns: Patterns,
    reading: Option<Reading>,
    /// Whether a part of the disk that cannot be read counts as damage, and so as a hole. Otherwise it is an error.
    pub passes_over_faults: bool,
}

struct Reading {
    epoch: u64,
    position: u64,
    through: u64,
    /// The segment that had the last block.
    source: Option<Source>,
}

struct Source {
    segment: Arc<Segment>,
    /// Absent while the session rests.
    frames: Option<FrameReader>,
    /// Of the next frame.
    offset: u64,
}

impl Session {
    /// Begins one.
    pub fn new(store: Arc<Store>) -> Self {
        Self { store, patterns: Patterns::default(), reading: None, passes_over_faults: true }
    }

    /// Gives the first reply. Any others come from [`go_on`](Self::go_on).
    pub fn answer(&mut self, uptime: Duration, request: Request) -> io::Result<Reply> {
        self.reading = None;
        match request {
            Request::Hello { patterns, changed_after } => {
                self.patterns = Patterns::new(&patterns);
                Ok(Reply::Greeting(self.greeting(uptime, changed_after)))
            }
            Request::Locate { epoch, time } => self.locate(epoch, time).map(Reply::Position),
            Request::Read { epoch, after, through } => {
                self.reading = Some(Reading { epoch, position: after, through, source: None });
                self.go_on().map(|reply| reply.expect("a read has begun"))
            }
        }
    }

    /// The next reply to the last request, if it has more.
    pub fn go_on(&mut self) -> io::Result<Option<Reply>> {
        let Some(mut reading) = self.reading.take() else { return Ok(None) };
        let position = reading.position;
        if position >= reading.through {
            return Ok(Some(Reply::Stop(None)));
        }
        let mut next = reading.source.as_mut().map_or(Ok(None), |it| self.next_block(it))?;
        if next.as_ref().is_none_or(|it| it.after.position != position) {
            reading.source = None;
            let found = self.find(reading.epoch, None, |it| it.position <= position)?;
            (next, reading.source) = found.map_or((None, None), |(block, source)| (Some(block), source));
        }
        let Some(block) = next else { return Ok(Some(Reply::Stop(None))) };
        if block.after.position > position {
            return Ok(Some(Reply::Stop(Some(block.after.position))));
        }
        reading.position = block.through.position;
        let Some(block) = block.filter(|name| self.patterns.matches(name)) else {
            return Ok(Some(Reply::Stop(Some(reading.position))));
        };
        self.reading = Some(reading);
        Ok(Some(Reply::Block(block)))
    }

    /// Whether [`go_on`](Self::go_on) has a reply.
    pub fn has_more(&self) -> bool {
        self.reading.is_some()
    }

    /// Whether the answer to this request, or with none the next reply, is likely to wait for the disk.
    pub fn needs_disk(&self, request: Option<&Request>) -> bool {
        let (epoch, position, time) = match (request, &self.reading) {
            (Some(Request::Hello { .. }), _) | (None, None) => return false,
            (Some(&Request::Locate { epoch, time }), _) => (epoch, 0, time),
            (Some(&Request::Read { epoch, after, .. }), _) => (epoch, after, 0),
            (None, Some(reading)) if reading.source.is_some() => return true,
            (None, Some(reading)) => (reading.epoch, reading.position, 0),
        };
        let is_ahead = |end: Place| end.position > position && end.time >= time;
        lock(&self.store.shelf).segments_of(epoch, None).any(|it| is_ahead(it.footer.through))
    }

    /// Closes its file and frees its buffer, until it goes on.
    pub fn rest(&mut self) {
        if let Some(source) = self.reading.as_mut().and_then(|it| it.source.as_mut()) {
            source.frames = None;
        }
    }

    /// About what it holds while it rests.
    pub fn memory_bytes(&self) -> usize {
        self.patterns.memory_bytes()
    }

    fn next_block(&self, source: &mut Source) -> io::Result<Option<Block>> {
        if source.frames.is_none() {
            source.frames = self.open(|disk| source.segment.read_at(disk, source.offset))?;
        }
        let Some(frames) = &mut source.frames else { return Ok(None) };
        frames.next_block().inspect(|_| source.offset = frames.offset())
    }

    fn open(&self, read: impl FnOnce(&dyn Disk) -> io::Result<FrameReader>) -> io::Result<Option<FrameReader>> {
        let disk = &*self.store.disk;
        match if self.passes_over_faults { read(&PassingOver(disk)) } else { read(disk) } {
            // It has expired meanwhile.
            Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(None),
            Err(error) if self.passes_over_faults && !is_shortage(&error) => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    fn greeting(&self, uptime: Duration, changed_after: Option<u64>) -> Greeting {
        let shelf = self.store.packed();
        let moved = shelf.packer.topics().filter(|it| it.position > changed_after.unwrap_or(0));
        let mut topics = Vec::from_iter(moved.cloned());
        let lives = if changed_after.is_some() { vec![shelf.own_life()] } else { shelf.lives() };
        let mut processes =
            Vec::from_iter(shelf.own_kind().filter(|_| changed_after.is_none()).map(|it| it.header.process));
        let topics_after = shelf.packer.topics_after;
        drop(shelf);
        topics.retain(|it| self.patterns.matches(&it.topic.name));
        processes.dedup();
        topics.sort_unstable_by_key(|it| it.topic.id);
        Greeting {
            process: self.store.options.epoch,
            now: self.store.time_at(uptime),
            lives,
            processes,
            topics,
            topics_after,
        }
    }

    /// The last position that is known to be older than this time. If a hole follows, that may be too early.
    fn locate(&self, epoch: u64, time: Time) -> io::Result<u64> {
        let Options { epoch: process, run, .. } = self.store.options;
        if run != Some(epoch) || time < self.store.born_at {
            return self.locate_in(epoch, None, time);
        }
        // An earlier process in the same run may have had wrong numbers, and this one has taken its place.
        let began_after = self.store.packed().packer.began_after.unwrap_or(u64::MAX);
        match self.locate_in(epoch, Some(process), time)? {
            0 => Ok(self.locate_in(epoch, None, time)?.min(began_after)),
            position => Ok(position),
        }
    }

    /// `process` limits it to what that has written.
    fn locate_in(&self, epoch: u64, process: Option<u64>, time: Time) -> io::Result<u64> {
        let shelf = lock(&self.store.shelf);
        let own = Some(shelf.own_life()).filter(|it| it.epoch == epoch).map(|it| it.through);
        let segments = shelf.segments_of(epoch, process);
        let ends = segments.flat_map(|it| [it.header.after, it.footer.through]).chain(own);
        let mut known = ends.filter(|it| it.time < time).map(|it| it.position).max().unwrap_or(0);
        drop(shelf);
        if let Some((block, _)) = self.find(epoch, process, |it| it.time < time || it.position <= known)?
            && block.after.time < time
        {
            let mut walk = Walk::new(&block);
            known = known.max(block.after.position);
            while let Some(entry) = walk.peek(&block).filter(|it| it.place.time < time) {
                known = known.max(entry.place.position);
                walk.pass(entry);
            }
        }
        Ok(known)
    }

    /// The earliest block whose end has not been passed, and the reader of those after it. Segments overlap if a member
    /// has published some numbers again.
    fn find(
        &self,
        epoch: u64,
        process: Option<u64>,
        is_passed: impl Fn(Place) -> bool,
    ) -> io::Result<Option<(Block, Option<Source>)>> {
        let shelf = lock(&self.store.shelf);
        let waiting = shelf.waiting.get(shelf.waiting.partition_point(|it| is_passed(it.through)));
        let waiting = waiting.filter(|_| shelf.own_life().epoch == epoch).cloned();
        let segments = shelf.segments_of(epoch, process).filter(|it| !is_passed(it.footer.through));
        let mut segments = Vec::from_iter(segments.cloned());
        drop(shelf);
        segments.sort_by_key(|it| it.header.after.position);
        let mut best = waiting.map(|it| (Block::clone(&it), None));
        for segment in segments {
            let is_earlier = |place: Place| best.as_ref().is_none_or(|it| place.position < it.0.after.position);
            if !is_earlier(segment.header.after) {
                break;
            }
            let Some(mut frames) = self.open(|disk| segment.read_from(disk, &is_passed))? else { continue };
            while let Some(block) = frames.next_block()? {
                if !is_passed(block.through) {
                    if is_earlier(block.after) {
                        best = Some((block, Some(Source { segment, offset: frames.offset(), frames: Some(frames) })));
                    }
                    break;
                }
            }
        }
        Ok(best)
    }
}
