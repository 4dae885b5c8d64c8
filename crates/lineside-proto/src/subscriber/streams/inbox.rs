//! Events that the application has not yet taken.
//!
//! They are stored as numbers, with payloads end to end in one buffer, and get their names when they are read.

use std::collections::vec_deque;
use std::ops::Range;

use super::feed::Feed;
use super::freshness::{Notice, Notices};
use super::parting::GRACE;
use crate::wire::{Record, Stamp};
use crate::{Cause, Event, Instant, Loss, Message, Seq, StreamId, TopicId};

/// A buffer that a burst has stretched beyond this is given back.
const KEPT_BYTES: usize = 1 << 20;

/// A smaller one is given back gradually, down to this.
const LEAST_BYTES: usize = 8 << 10;

#[derive(Debug, Clone)]
pub(super) enum Happening {
    Message { topic: TopicId, seq: u64, stamp: Stamp, payload: Range<usize> },
    Loss { stream: StreamId, first: u64, last: Option<u64>, cause: Cause },
    LossOfUnnamed,
    NewEpoch,
    Silent,
    Back,
    Closed,
    NameConflict,
}

#[derive(Debug, Default)]
pub(super) struct Inbox {
    /// These come first.
    pub notices: Notices,
    /// Each with the slot of its feed, which is not reused while an entry mentions it.
    entries: Vec<(usize, Happening)>,
    taken: usize,
    payloads: Vec<u8>,
    /// The most that has waited at once, fading with each review.
    needed_bytes: usize,
}

impl Inbox {
    pub fn push(&mut self, slot: usize, happening: Happening) {
        self.entries.push((slot, happening));
    }

    #[inline]
    pub fn push_message(&mut self, slot: usize, record: &Record<'_>, bytes: &[u8]) {
        let (topic, seq, stamp, start) = (record.topic, record.position.seq, record.stamp, self.payloads.len());
        self.payloads.extend_from_slice(bytes);
        self.entries.push((slot, Happening::Message { topic, seq, stamp, payload: start..self.payloads.len() }));
    }

    pub fn waiting(&self) -> &[(usize, Happening)] {
        &self.entries[self.taken..]
    }

    pub fn mentions(&self, slot: usize) -> bool {
        self.entries[self.taken..].iter().any(|(of, _)| *of == slot)
    }

    pub fn bytes(&self) -> usize {
        self.payloads.capacity() + self.entries.capacity() * size_of::<(usize, Happening)>()
    }

    pub fn consume(&mut self, count: usize) {
        let notices = self.notices.drain(..count.min(self.notices.len())).count();
        self.taken = self.taken.saturating_add(count - notices);
        if self.taken >= self.entries.len() {
            self.taken = 0;
            self.needed_bytes = self.needed_bytes.max(self.payloads.len() + size_of_val(&self.entries[..]));
            self.entries.clear();
            self.payloads.clear();
            if self.bytes() > KEPT_BYTES {
                self.entries.shrink_to(KEPT_BYTES / 256);
                self.payloads.shrink_to(KEPT_BYTES / 2);
            }
        }
    }

    /// Gives back room that has not been needed for a second or so. Otherwise memory would only ever rise, with each new
    /// record for a burst.
    pub fn review(&mut self) {
        self.needed_bytes -= self.needed_bytes / 32;
        let enough = self.needed_bytes.max(LEAST_BYTES);
        if self.bytes() > 4 * enough {
            self.entries.shrink_to(enough / size_of::<(usize, Happening)>());
            self.payloads.shrink_to(enough);
        }
    }

    /// Withdraws the messages that nobody subscribes to any more, unless they are old enough to be owed.
    pub fn withdraw_unwanted(&mut self, now: Instant, feeds: &[Option<Feed>]) {
        self.entries.drain(..std::mem::take(&mut self.taken));
        self.entries.retain(|(slot, happening)| match (happening, &feeds[*slot]) {
            (&Happening::Message { topic, stamp, .. }, Some(feed)) => {
                feed.directory().is_wanted(topic) || feed.survey.clock.age(now, stamp.uptime()) > GRACE
            }
            _ => true,
        });
    }

    /// Each entry as it is stored, with the buffer that its payload lies in.
    #[cfg(test)]
    pub fn happenings(&self) -> impl Iterator<Item = (&Happening, &[u8])> {
        self.entries.iter().map(|(_, happening)| (happening, &self.payloads[..]))
    }

    pub fn events<'a>(&'a self, now: Instant, feeds: &'a [Option<Feed>]) -> Events<'a> {
        Events { now, notices: self.notices.iter(), entries: self.waiting().iter(), payloads: &self.payloads, feeds }
    }
}

/// The events that are waiting, oldest first.
#[derive(Debug, Clone)]
pub struct Events<'a> {
    now: Instant,
    notices: vec_deque::Iter<'a, Notice>,
    entries: std::slice::Iter<'a, (usize, Happening)>,
    payloads: &'a [u8],
    feeds: &'a [Option<Feed>],
}

impl Events<'_> {
    /// Gives the messages that follow their ages as of this time.
    #[inline]
    pub fn set_time(&mut self, now: Instant) {
        self.now = now;
    }
}

impl<'a> Iterator for Events<'a> {
    type Item = Event<'a>;

    #[inline]
    fn next(&mut self) -> Option<Event<'a>> {
        if let Some(notice) = self.notices.next() {
            return Some(notice.as_event());
        }
        let (slot, happening) = self.entries.next()?;
        let feed = self.feeds[*slot].as_ref().expect("a feed outlives its events");
        let source = feed.source();
        Some(match *happening {
            Happening::Message { topic: topic_id, seq, stamp, ref payload } => {
                let (topic, stream) = feed.directory().names(topic_id);
                let (payload, age) = (&self.payloads[payload.clone()], feed.survey.clock.age(self.now, stamp.uptime()));
                Event::Message(Message { source, topic, topic_id, stream, seq: Seq(seq), payload, age })
            }
            Happening::Loss { stream, first, last, cause } => {
                let stream = feed.directory().stream_name(stream);
                Event::Loss(Loss { source, stream, first: Seq(first), last: last.map(Seq), cause })
            }
            Happening::LossOfUnnamed => Event::Loss(Loss {
                source,
                stream: Loss::UNNAMED,
                first: Seq(1),
                last: None,
                cause: Cause::PublisherGone,
            }),
            Happening::NewEpoch => Event::NewEpoch(source),
            Happening::Silent => Event::Silent(source),
            Happening::Back => Event::Back(source),
            Happening::Closed => Event::Closed(source),
            Happening::NameConflict => Event::NameConflict(source),
        })
    }

    fn size_hint(&self) -> (usize, Option<usize>) {
        let len = self.notices.len() + self.entries.len();
        (len, Some(len))
    }
}

impl ExactSizeIterator for Events<'_> {}
