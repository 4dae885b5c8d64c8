//! Asks where a subscription begins, and for the names, while the first hello is still unanswered.
//!
//! A welcome, the names, the starts and a fetch are four round trips. If a publisher takes seconds over each, the
//! first messages would expire meanwhile. So the first three are then made side by side.

use std::time::Duration;

use super::{JoinPoint, Sink, Streams};
use crate::subscriber::presence::Contact;
use crate::time::ms;
use crate::wire::{Body, Locate, Located, Since, Start, Tag};
use crate::{Epoch, StreamId};

/// The address has not answered, so each request is paid for by so many heartbeats from it.
const HEARTBEATS_PER_REQUEST: u8 = 12;

/// An answer also serves subscriptions that began this little later.
const SAME_MOMENT: Duration = ms(20);

#[derive(Debug, Clone, Copy)]
pub struct Question {
    pub join: JoinPoint,
    pub uptime: Duration,
    pub topics: u32,
}

#[derive(Debug, Default)]
pub struct EarlyStarts {
    heartbeats: u8,
    /// It never changes, so one nonce does for all its requests.
    question: Option<Question>,
    /// By stream, ascending.
    starts: Vec<Start>,
}

impl EarlyStarts {
    pub fn note_heartbeat(&mut self) {
        self.heartbeats = self.heartbeats.saturating_add(1);
    }

    pub fn is_due(&self) -> bool {
        self.heartbeats >= HEARTBEATS_PER_REQUEST && self.starts.is_empty()
    }

    /// Asks of every stream, since none has a name yet. There are no more of them than topics.
    pub fn write(&mut self, epoch: Epoch, nonce: Tag, question: Question, buffer: &mut [u8]) -> usize {
        let Question { uptime, topics, .. } = *self.question.get_or_insert(question);
        self.heartbeats = 0;
        let locate = Locate::new(Tag::default(), nonce, topics);
        let mut writer = Body::Locate(locate).start(epoch, buffer);
        _ = (0..topics).all(|index| writer.try_put(&Since { stream: StreamId(index), uptime, rewind: Duration::ZERO }));
        writer.finish()
    }

    pub fn keep(&mut self, located: &Located<'_>) {
        self.starts = Vec::from_iter(located.streams.clone().filter(|_| self.question.is_some()));
    }

    /// Starts the streams whose question it answers, once it has the names that it said it had.
    pub fn apply(&mut self, contact: &Contact, streams: &mut Streams, sink: &mut Sink<'_>) {
        let has_names = |it: &Question| !self.starts.is_empty() && streams.directory.topic_count() >= it.topics;
        let Some(asked) = self.question.filter(has_names) else { return };
        let starts = std::mem::take(self).starts;
        for (stream, join) in Vec::from_iter(streams.locating()) {
            if let Ok(place) = starts.binary_search_by_key(&stream, |start| start.stream)
                && (join.since >= asked.join.since && join.rewind == asked.join.rewind)
                && join.uptime(contact).abs_diff(asked.uptime) < SAME_MOMENT
            {
                streams.start(&starts[place], join, contact, sink);
            }
        }
    }
}
