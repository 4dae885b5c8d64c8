//! What a publisher has to send, in order of time. The load is open loop: nothing here depends on the bus.

use std::cmp::Reverse;
use std::collections::BinaryHeap;

use crate::arrivals::{Arrivals, Cursor};
use crate::payload::Stamp;
use crate::plan::Plan;
use crate::time::{FOREVER, Nanos};

/// The messages of one life of a publisher, up to the end of the feeds.
#[derive(Clone, Debug)]
pub struct Schedule {
    life: u16,
    sources: Vec<Source>,
    /// Each stream's next time and its slot.
    queue: BinaryHeap<Reverse<(Nanos, usize)>>,
}

/// A message to be published.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Scheduled {
    /// When it is due. Latency runs from here.
    pub at: Nanos,
    /// An index into [`Plan::streams`].
    pub stream: usize,
    /// The stream's position among its publisher's.
    pub slot: usize,
    /// Which life of the publisher sends it.
    pub life: u16,
    /// The number that the bus must give it.
    pub seq: u64,
    /// Bytes of payload.
    pub size: usize,
}

#[derive(Clone, Debug)]
struct Source {
    stream: usize,
    arrivals: Arrivals,
    cursor: Cursor,
    sent: u64,
}

impl Plan {
    /// The messages that life number `life` of a publisher sends, if it begins with those scheduled at `from`.
    pub fn schedule(&self, publisher: usize, life: u16, from: Nanos) -> Schedule {
        let source = |&stream: &usize| {
            let arrivals = self.arrivals(stream);
            let mut cursor = arrivals.first();
            while cursor.at < from.min(FOREVER) {
                arrivals.advance(&mut cursor);
            }
            Source { stream, arrivals, cursor, sent: 0 }
        };
        let sources: Vec<Source> = self.publishers[publisher].streams.iter().map(source).collect();
        let queue = sources.iter().enumerate().map(|(slot, source)| Reverse((source.cursor.at, slot))).collect();
        Schedule { life, sources, queue }
    }
}

impl Schedule {
    /// When the next message is due, unless all have been taken.
    pub fn next_time(&self) -> Option<Nanos> {
        self.queue.peek().map(|&Reverse((at, _))| at).filter(|&at| at < FOREVER)
    }

    /// Takes the next message if it is due.
    pub fn pop_due(&mut self, now: Nanos) -> Option<Scheduled> {
        self.next_time().filter(|&at| at <= now).and_then(|_| self.next())
    }
}

impl Iterator for Schedule {
    type Item = Scheduled;

    fn next(&mut self) -> Option<Scheduled> {
        let mut head = self.queue.peek_mut().filter(|head| head.0.0 < FOREVER)?;
        let Reverse((at, slot)) = *head;
        let source = &mut self.sources[slot];
        let size = source.arrivals.size(&source.cursor);
        source.sent += 1;
        source.arrivals.advance(&mut source.cursor);
        *head = Reverse((source.cursor.at, slot));
        Some(Scheduled { at, stream: source.stream, slot, life: self.life, seq: source.sent, size })
    }
}

impl Scheduled {
    /// Replaces the contents of `payload` with this message's bytes.
    pub fn write_payload(&self, payload: &mut Vec<u8>) {
        payload.resize(self.size, 0);
        Stamp { at: self.at, stream: self.stream, life: self.life }.write(self.seq, payload);
    }
}
