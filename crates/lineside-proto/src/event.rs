//! What a subscribing application sees: one ordered sequence, in which losses cannot be overlooked.

use std::fmt;
use std::time::Duration;

use crate::{Epoch, Seq, TopicId, TopicKind};

/// The next thing that happened on the bus, as far as this subscriber's topics go. Later versions may add
/// kinds and fields, and an application can skip those that it does not know.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub enum Event<'a> {
    /// A whole message, in its stream's order, for the first and only time.
    Message(Message<'a>),
    /// Messages that will not be delivered, or with no end, that may not be. It comes where they would have come. Its
    /// epoch may be one that is never announced.
    Loss(Loss<'a>),
    /// A publisher has appeared or restarted. This precedes the first message of every epoch.
    NewEpoch(Source<'a>),
    /// A publisher can no longer be heard, or does not answer for a gap, so its topics may be stale rather than quiet.
    Silent(Source<'a>),
    /// A silent publisher is heard again, in the same epoch.
    Back(Source<'a>),
    /// A publisher has closed, and each of its messages has been delivered or reported lost. If a later rewind asks for
    /// more of them, they are reported lost.
    Closed(Source<'a>),
    /// This epoch is alive at the same time as another of the same name. Their streams are kept apart.
    NameConflict(Source<'a>),
    /// A publisher's multicast does not arrive, or its long datagrams do not, so it sends copies by unicast. Every
    /// promise holds, but this is the slow path, and it has room for few.
    Unicast(Source<'a>),
    /// A publisher's multicast does not arrive, and its `unicast_budget` is spent. Nothing comes until either changes.
    OverBudget(Source<'a>),
    /// A publisher is heard by multicast again, after `Unicast` or `OverBudget`.
    Multicast(Source<'a>),
    /// The bus cannot show that the application has been handed everything on a topic up to `behind_after` ago.
    /// This and the three kinds below are about the present, so they overtake any messages that are waiting.
    Behind(Behind<'a>),
    /// A topic is no longer behind. Every topic begins so.
    Current(Current<'a>),
    /// No publisher at all has been heard for half a second.
    Deaf(Deafness),
    /// A deaf subscriber hears a publisher.
    Hearing,
    /// A publisher on this bus speaks another wire format, so nothing of it is delivered, whatever its topics. Every
    /// topic may be `Behind` until it has been unheard for a window. This too overtakes messages.
    OtherFormat(Source<'a>),
    /// A spell of this length has ended through which no known publisher lived. The bus may have been empty. But if this
    /// subscriber was cut off, a publisher that came and went meanwhile is lost, and no `Loss` can name it.
    Blackout(Duration),
    /// One of two LANs no longer joins this subscriber and a publisher well, or its fault has changed. Nothing is lost
    /// while the other does. This and the next kind overtake messages.
    PathDown(Path<'a>, PathFault),
    /// That path works again, to the same publisher or to a later life of it.
    PathUp(Path<'a>),
    /// This member of a feed has died, closed, hung or lost its source, or cannot be heard. Another keeps the feed current.
    SpareLost(Source<'a>),
    /// A member of that name is live again.
    SpareBack(Source<'a>),
    /// Two members of a feed have published different messages under one number. The first to come was delivered.
    Disagreement(Disagreement<'a>),
    /// A publisher has a subscribed topic that `publishers_file` does not let it publish. Nothing of such topics is
    /// delivered. This comes once for a name and host, until the list lets it in, and overtakes messages.
    Refused(Offence<'a>),
    /// A publisher has retired a topic, and each of its messages has been delivered or reported lost. If the name is
    /// declared again, that is a new topic, whose messages follow.
    Retired(Retired<'a>),
    /// For a watcher only: how a feed's topic of state stands.
    #[doc(hidden)]
    Step(Step<'a>),
}

/// A change in whether the changes that a feed has delivered make up a topic's keys.
#[doc(hidden)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Step<'a> {
    /// The feed, and its run.
    pub source: Source<'a>,
    /// The topic's name.
    pub topic: &'a str,
    /// As in its changes.
    pub topic_id: TopicId,
    /// What has happened.
    pub change: StepChange,
}

/// See [`Step`].
#[doc(hidden)]
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum StepChange {
    /// The first event of a topic, which begins out of step.
    Opened,
    /// Its changes have a break here. Keep those that follow, until `InStep`.
    OutOfStep,
    /// Its keys are those of a snapshot, with the kept changes applied that the snapshot may lack.
    InStep {
        /// The member whose snapshot was accepted last. If absent, the topic had no keys.
        member: Option<Epoch>,
        /// The changes up to this number are in the snapshot.
        since: u64,
    },
    /// The last event of a topic.
    Dropped,
}

impl<'a> Event<'a> {
    /// For a layer that copies events: the same event with this payload, and other text for each of its own, in a fixed order.
    #[doc(hidden)]
    #[inline(always)]
    pub fn map_text<'b>(self, payload: &'b [u8], mut text: impl FnMut(&'a str) -> &'b str) -> Event<'b> {
        let text = &mut text;
        match self {
            Self::Message(Message { source, topic, topic_id, kind, stream, seq, payload: _, age }) => {
                let (source, topic, stream) = (source.map(text), text(topic), text(stream));
                Event::Message(Message { source, topic, topic_id, kind, stream, seq, payload, age })
            }
            Self::Loss(Loss { source, stream, topic, first, last, cause }) => {
                let (source, stream, topic) = (source.map(text), text(stream), topic.map(text));
                Event::Loss(Loss { source, stream, topic, first, last, cause })
            }
            Self::NewEpoch(it) => Event::NewEpoch(it.map(text)),
            Self::Silent(it) => Event::Silent(it.map(text)),
            Self::Back(it) => Event::Back(it.map(text)),
            Self::Closed(it) => Event::Closed(it.map(text)),
            Self::NameConflict(it) => Event::NameConflict(it.map(text)),
            Self::Unicast(it) => Event::Unicast(it.map(text)),
            Self::OverBudget(it) => Event::OverBudget(it.map(text)),
            Self::Multicast(it) => Event::Multicast(it.map(text)),
            Self::Behind(it) => Event::Behind(Behind::new(text(it.topic), it.lag)),
            Self::Current(it) => Event::Current(Current::new(text(it.topic))),
            Self::Deaf(why) => Event::Deaf(why),
            Self::Hearing => Event::Hearing,
            Self::OtherFormat(it) => Event::OtherFormat(it.map(text)),
            Self::Blackout(length) => Event::Blackout(length),
            Self::PathDown(it, fault) => {
                Event::PathDown(Path { source: it.source.map(text), interface: text(it.interface) }, fault)
            }
            Self::PathUp(it) => Event::PathUp(Path { source: it.source.map(text), interface: text(it.interface) }),
            Self::SpareLost(it) => Event::SpareLost(it.map(text)),
            Self::SpareBack(it) => Event::SpareBack(it.map(text)),
            Self::Disagreement(it) => {
                Event::Disagreement(Disagreement::new(it.source.map(text), text(it.topic), it.seq))
            }
            Self::Refused(it) => Event::Refused(Offence::new(it.source.map(text), text(it.host), text(it.topic))),
            Self::Retired(Retired { source, topic, topic_id, seq }) => {
                Event::Retired(Retired { source: source.map(text), topic: text(topic), topic_id, seq })
            }
            Self::Step(Step { source, topic, topic_id, change }) => {
                Event::Step(Step { source: source.map(text), topic: text(topic), topic_id, change })
            }
        }
    }

    /// Whether its kind always comes ahead of the messages that wait.
    #[doc(hidden)]
    pub fn overtakes(&self) -> bool {
        matches!(
            self,
            Self::Behind(_)
                | Self::Current(_)
                | Self::Deaf(_)
                | Self::Hearing
                | Self::Blackout(_)
                | Self::OtherFormat(_)
                | Self::PathDown(..)
                | Self::PathUp(_)
                | Self::Refused(_)
        )
    }
}

/// A publisher that is refused.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct Offence<'a> {
    /// Who it says that it is.
    pub source: Source<'a>,
    /// The address of its host.
    pub host: &'a str,
    /// The first of the topics that it may not publish.
    pub topic: &'a str,
}

impl<'a> Offence<'a> {
    /// For tests and recordings.
    pub fn new(source: Source<'a>, host: &'a str, topic: &'a str) -> Self {
        Self { source, host, topic }
    }
}

/// A topic that has ended.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct Retired<'a> {
    /// Who published it.
    pub source: Source<'a>,
    /// Its name.
    pub topic: &'a str,
    /// As in its messages. No later topic of a plain publisher's epoch has this number.
    pub topic_id: TopicId,
    /// The retirement's number in a feed's source. It is zero if the publisher is no feed.
    pub seq: Seq,
}

impl<'a> Retired<'a> {
    /// For tests and recordings. Its numbers are zero.
    pub fn new(source: Source<'a>, topic: &'a str) -> Self {
        Self { source, topic, topic_id: TopicId(0), seq: Seq(0) }
    }
}

/// A message that differs from another member's of the same number.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct Disagreement<'a> {
    /// The member whose message came later, and was dropped. Either may be the one that is wrong.
    pub source: Source<'a>,
    /// The message's topic.
    pub topic: &'a str,
    /// Its number.
    pub seq: Seq,
}

impl<'a> Disagreement<'a> {
    /// For tests and recordings.
    pub fn new(source: Source<'a>, topic: &'a str, seq: Seq) -> Self {
        Self { source, topic, seq }
    }
}

/// One life of one publisher.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Source<'a> {
    /// The publisher's name.
    pub publisher: &'a str,
    /// Which of its lives.
    pub epoch: Epoch,
}

impl<'a> Source<'a> {
    fn map<'b>(self, text: &mut impl FnMut(&'a str) -> &'b str) -> Source<'b> {
        Source { publisher: text(self.publisher), epoch: self.epoch }
    }
}

/// A delivered message.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct Message<'a> {
    /// Who published it.
    pub source: Source<'a>,
    /// The topic it was published on.
    pub topic: &'a str,
    /// The topic's number within the source's epoch: a cheap key for caches.
    pub topic_id: TopicId,
    /// Whether the payload is the application's own, or a change to keyed state.
    pub kind: TopicKind,
    /// The stream that orders it, which is named as the topic unless the publisher declared otherwise.
    pub stream: &'a str,
    /// Its number in that stream.
    pub seq: Seq,
    /// What was published.
    pub payload: &'a [u8],
    /// How long ago it was published, as of being handed over. It errs old, by a millisecond and the network's delay.
    pub age: Duration,
}

impl<'a> Message<'a> {
    /// For tests and recordings. Its other fields are zero.
    pub fn new(source: Source<'a>, topic: &'a str, stream: &'a str, seq: Seq, payload: &'a [u8]) -> Self {
        Self { source, topic, topic_id: TopicId(0), kind: TopicKind::Plain, stream, seq, payload, age: Duration::ZERO }
    }
}

/// A range of one stream that will not be delivered.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct Loss<'a> {
    /// Who published the messages. For a life that was only heard of, the name may be its address and port, or its epoch.
    pub source: Source<'a>,
    /// Their stream, or [`Loss::UNNAMED`].
    pub stream: &'a str,
    /// If present, only this topic's messages in the range are meant. Only `Overtaken`, `Refused` and `Unsubscribed`
    /// can have one, and the open notice for a retired topic that shares its stream.
    pub topic: Option<&'a str>,
    /// The first missing message.
    pub first: Seq,
    /// The last missing message, or `None` if the stream's end is unknown and anything from `first` on may have existed.
    /// Then the stream goes on from `first` if its publisher was only cut off, and comes back.
    pub last: Option<Seq>,
    /// Why they cannot be repaired.
    pub cause: Cause,
}

impl<'a> Loss<'a> {
    /// The stream of the open notice for the topics that a publisher may have had, and whose names never arrived. They may
    /// have been wanted. No topic can have this name, since as a pattern it matches them all.
    pub const UNNAMED: &'static str = ">";

    /// For tests and recordings.
    pub fn new(source: Source<'a>, stream: &'a str, first: Seq, last: Option<Seq>, cause: Cause) -> Self {
        Self { source, stream, topic: None, first, last, cause }
    }

    pub(crate) fn of_unnamed(source: Source<'a>) -> Self {
        Self::new(source, Self::UNNAMED, Seq(1), None, Cause::PublisherGone)
    }
}

/// Why a gap became a loss.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub enum Cause {
    /// The messages are older than the publisher's window. The notice is open if it has retired their topic and forgotten it.
    Expired,
    /// The epoch ended, and took its window with it. For an open notice, it may only have been unheard for a window.
    PublisherGone,
    /// A rewind asked for them after their stream had delivered later ones. This notice comes out of its place.
    /// A stream of several topics may have many. Where some 4,000 would not do, they name a [topic](Loss::topic) each.
    /// It also names the first messages of a subscription that began late because a clock had stood still.
    Overtaken,
    /// No member of the feed has published these numbers.
    NoMember,
    /// `publishers_file` has changed. An open notice says that the publisher may no longer publish the topic, and one
    /// with an end names what was refused before it was let in.
    Refused,
    /// They could not be shown to be within the subscription's `max_age` when handed over, or would have kept later ones
    /// from that. Ages err old, so one may in truth have been younger.
    TooOld,
    /// The topic's last subscription ended while it was behind. The notice is open, and names what was still to come.
    Unsubscribed,
    /// The stream cannot be shown to be within a window of the present, though its publisher may be alive. The notice is
    /// open, and gives nothing up: the stream goes on from there, with messages and exact notices.
    Overdue,
    /// The subscriber, or its link, has been too slow to catch up, and had lost messages for a whole window. It has given
    /// up its backlog so as to be current again, though these were still within the window.
    Overloaded,
}

/// A topic whose picture may be out of date.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct Behind<'a> {
    /// The topic, whoever publishes it. [`Loss::UNNAMED`] stands for topics that a publisher may have and whose names
    /// have not arrived, which could be any.
    pub topic: &'a str,
    /// The application has been handed everything up to this long ago.
    pub lag: Duration,
}

impl<'a> Behind<'a> {
    /// For tests and recordings.
    pub fn new(topic: &'a str, lag: Duration) -> Self {
        Self { topic, lag }
    }
}

/// A topic whose picture is live again.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct Current<'a> {
    /// As it was named in [`Behind`].
    pub topic: &'a str,
}

impl<'a> Current<'a> {
    /// For tests and recordings.
    pub fn new(topic: &'a str) -> Self {
        Self { topic }
    }
}

/// How live the picture of a topic is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub struct Freshness {
    /// Everything published up to this long ago has been handed to the application, or named in a loss notice.
    pub lag: Duration,
    /// Whether that is `behind_after` or more.
    pub is_behind: bool,
}

/// The way between this subscriber and a publisher over one LAN, where both are on two.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Path<'a> {
    /// The publisher.
    pub source: Source<'a>,
    /// The LAN, as this subscriber's `interfaces` names it.
    pub interface: &'a str,
}

/// What is wrong with a [`Path`].
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub enum PathFault {
    /// Over a tenth of the publisher's datagrams do not arrive by it. The way out may have failed too.
    Inbound,
    /// Over a tenth of this subscriber's do not reach the publisher.
    Outbound,
    /// It is more than 10 ms slower than the other.
    Lag,
}

impl PathFault {
    /// One word for it, as in JSON.
    pub fn name(self) -> &'static str {
        match self {
            Self::Inbound => "inbound",
            Self::Outbound => "outbound",
            Self::Lag => "lag",
        }
    }
}

impl fmt::Display for PathFault {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::Inbound => "its datagrams are lost on the way here",
            Self::Outbound => "this host's datagrams are lost on the way there",
            Self::Lag => "that LAN is over 10 ms slower than the other",
        })
    }
}

/// What a subscriber hears in place of publishers.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[non_exhaustive]
pub enum Deafness {
    /// Nothing, or no publisher that answers.
    NoPublisher,
    /// Traffic under another key. To have no key is to have another.
    OtherKey,
}

impl fmt::Display for Deafness {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(match self {
            Self::NoPublisher => "no publisher is heard; if one is running, try `lineside doctor`",
            Self::OtherKey => "only traffic under another key is heard; every process needs the same key_file",
        })
    }
}
