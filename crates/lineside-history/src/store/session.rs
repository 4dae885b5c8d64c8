//! Answers one subscriber's requests.

use std::io;
use std::sync::Arc;
use std::time::Duration;

use lineside_proto::topic;

use super::{Store, lock};
use crate::format::{Block, FrameReader, Place, Time, Walk};
use crate::wire::{Greeting, Reply, Request};

/// The publisher's end of one connection. An error means that the disk failed, and ends it.
pub struct Session {
    store: Arc<Store>,
    patterns: Vec<String>,
    reading: Option<Reading>,
}

struct Reading {
    epoch: u64,
    position: u64,
    through: u64,
    frames: Option<FrameReader>,
}

impl Session {
    /// Begins one.
    pub fn new(store: Arc<Store>) -> Self {
        Self { store, patterns: Vec::new(), reading: None }
    }

    /// Gives the first reply. Any others come from [`go_on`](Self::go_on).
    pub fn answer(&mut self, uptime: Duration, request: Request) -> io::Result<Reply> {
        self.reading = None;
        match request {
            Request::Hello { patterns, changed_after } => {
                self.patterns = patterns;
                Ok(Reply::Greeting(self.greeting(uptime, changed_after)))
            }
            Request::Locate { epoch, time } => self.locate(epoch, time).map(Reply::Position),
            Request::Read { epoch, after, through } => {
                self.reading = Some(Reading { epoch, position: after, through, frames: None });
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
        let mut next = reading.frames.as_mut().map_or(Ok(None), FrameReader::next_block)?;
        if next.as_ref().is_none_or(|it| it.after.position != position) {
            let found = self.find(reading.epoch, |it| it.position <= position)?;
            (next, reading.frames) = found.map_or((None, None), |(block, frames)| (Some(block), frames));
        }
        let Some(block) = next else { return Ok(Some(Reply::Stop(None))) };
        if block.after.position > position {
            return Ok(Some(Reply::Stop(Some(block.after.position))));
        }
        reading.position = block.through.position;
        let Some(block) = block.filter(|name| self.wants(name)) else {
            return Ok(Some(Reply::Stop(Some(reading.position))));
        };
        self.reading = Some(reading);
        Ok(Some(Reply::Block(block)))
    }

    fn wants(&self, name: &str) -> bool {
        self.patterns.iter().any(|pattern| topic::matches(pattern, name))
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
        topics.retain(|it| self.wants(&it.topic.name));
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
        let shelf = lock(&self.store.shelf);
        let own = Some(shelf.own_life()).filter(|it| it.epoch == epoch).map(|it| it.through);
        let segments = shelf.own_kind().filter(|it| it.header.epoch == epoch);
        let ends = segments.flat_map(|it| [it.header.after, it.footer.through]).chain(own);
        let mut known = ends.filter(|it| it.time < time).map(|it| it.position).max().unwrap_or(0);
        drop(shelf);
        if let Some((block, _)) = self.find(epoch, |it| it.time < time || it.position <= known)?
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
    fn find(&self, epoch: u64, is_passed: impl Fn(Place) -> bool) -> io::Result<Option<(Block, Option<FrameReader>)>> {
        let shelf = lock(&self.store.shelf);
        let waiting = shelf.waiting.get(shelf.waiting.partition_point(|it| is_passed(it.through)));
        let waiting = waiting.filter(|_| shelf.own_life().epoch == epoch).cloned();
        let segments = shelf.own_kind().filter(|it| it.header.epoch == epoch && !is_passed(it.footer.through));
        let mut segments = Vec::from_iter(segments.cloned());
        drop(shelf);
        segments.sort_by_key(|it| it.header.after.position);
        let mut best = waiting.map(|it| (Block::clone(&it), None));
        for segment in segments {
            let is_earlier = |place: Place| best.as_ref().is_none_or(|it| place.position < it.0.after.position);
            if !is_earlier(segment.header.after) {
                break;
            }
            let mut frames = match segment.read_from(&*self.store.disk, &is_passed) {
                // It has expired meanwhile.
                Err(error) if error.kind() == io::ErrorKind::NotFound => continue,
                outcome => outcome?,
            };
            while let Some(block) = frames.next_block()? {
                if !is_passed(block.through) {
                    if is_earlier(block.after) {
                        best = Some((block, Some(frames)));
                    }
                    break;
                }
            }
        }
        Ok(best)
    }
}
