//! What a subscribing application sees: one ordered sequence, in which losses cannot be overlooked.

use crate::{Epoch, Seq, TopicId};

/// The next thing that happened on the bus, as far as this subscriber's topics go.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Event<'a> {
    /// A whole message, in its stream's order, for the first and only time.
    Message(Message<'a>),
    /// Messages that will not be delivered. It comes where they would have come.
    Loss(Loss<'a>),
    /// A publisher has appeared or restarted. This precedes the first message of every epoch.
    NewEpoch(Source<'a>),
    /// A publisher can no longer be heard, or does not answer for a gap, so its topics may be stale rather than quiet.
    Silent(Source<'a>),
    /// A silent publisher is heard again, in the same epoch.
    Back(Source<'a>),
    /// A publisher has closed, and each of its messages has been delivered or reported lost.
    Closed(Source<'a>),
    /// This epoch is alive at the same time as another of the same name. Their streams are kept apart.
    NameConflict(Source<'a>),
}

/// One life of one publisher.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Source<'a> {
    /// The publisher's name.
    pub publisher: &'a str,
    /// Which of its lives.
    pub epoch: Epoch,
}

/// A delivered message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Message<'a> {
    /// Who published it.
    pub source: Source<'a>,
    /// The topic it was published on.
    pub topic: &'a str,
    /// The topic's number within the source's epoch: a cheap key for caches.
    pub topic_id: TopicId,
    /// The stream that orders it, which is named as the topic unless the publisher declared otherwise.
    pub stream: &'a str,
    /// Its number in that stream.
    pub seq: Seq,
    /// What was published.
    pub payload: &'a [u8],
}

/// A range of one stream that will not be delivered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Loss<'a> {
    /// Who published the messages.
    pub source: Source<'a>,
    /// Their stream, or [`Loss::UNNAMED`].
    pub stream: &'a str,
    /// The first missing message.
    pub first: Seq,
    /// The last missing message, or `None` if the stream's end is unknown and anything from `first` on may have existed.
    pub last: Option<Seq>,
    /// Why they cannot be repaired.
    pub cause: Cause,
}

impl Loss<'_> {
    /// The stream of the open notice for an epoch that ended with topics whose names never arrived. They may have been
    /// wanted. No topic can have this name, since as a pattern it matches them all.
    pub const UNNAMED: &'static str = ">";
}

/// Why a gap became a loss.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Cause {
    /// The messages are older than the publisher's window.
    Expired,
    /// The epoch ended, and took its window with it.
    PublisherGone,
}
