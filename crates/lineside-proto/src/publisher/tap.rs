//! Shows a layer above the protocol all that a publisher accepts, in order, before any of it is sent.

use std::fmt;
use std::time::Duration;

use super::parts::Publisher;
use crate::{Instant, Seq, TopicId, TopicKind};

/// What a history is written from. It is called on the publisher's own path, so it must be quick and do no I/O.
pub trait Tap: fmt::Debug + Send {
    /// The publisher has accepted this, so long after its birth.
    fn note(&mut self, uptime: Duration, accepted: Accepted<'_>);
}

/// One call that a publisher has accepted.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[allow(missing_docs)]
pub enum Accepted<'a> {
    /// A topic is declared, perhaps not for the first time.
    Topic { topic: TopicId, name: &'a str, stream: &'a str, kind: TopicKind },
    /// A message or a change of state. A member's `seq` is its number in the run.
    Message { topic: TopicId, seq: Seq, payload: &'a [u8] },
    /// A topic is retired. Only a member gives that a number.
    Retirement { topic: TopicId, number: Option<u64> },
    /// A member's source has no events from the last number up to and including this one.
    SkipTo(u64),
    /// A member reads on after this number, and knows nothing of any that it has passed over.
    ResumeAfter(u64),
    /// A member's run has no more events.
    Finish,
}

impl Publisher {
    /// Call it before any topic is declared. Heartbeats then say that it keeps a history.
    pub fn set_tap(&mut self, tap: Box<dyn Tap>) {
        self.tap = Some(tap);
    }

    /// Present if it is a member of a feed.
    pub fn run(&self) -> Option<u64> {
        self.member.as_ref().map(|it| it.ledger.run())
    }

    #[inline]
    pub(super) fn tell_tap(&mut self, at: Instant, accepted: Accepted<'_>) {
        if let Some(tap) = &mut self.tap {
            tap.note(at - self.born_at, accepted);
        }
    }
}
