//! What goes into a merge, and what comes out of it.

use std::time::Duration;

use crate::{Position, TopicKey};

/// One epoch of one member. The caller chooses the number, and never uses it for another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct MemberId(pub u64);

/// One subscription. The caller chooses the number, and never uses it for another.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct SubscriptionId(pub u64);

/// What a topic carries.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Kind {
    /// The application's own messages.
    Messages,
    /// Changes to keyed state.
    State,
}

/// A member's statement that a topic has an event at `number`, and none between `after` and that.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Record<'a> {
    /// As [`Ledger::publish`](crate::Ledger::publish) returned it.
    pub after: u64,
    /// The event's number in the member's run.
    pub number: u64,
    /// The message or change. It is absent if the event is the topic's retirement.
    pub payload: Option<&'a [u8]>,
    /// When the member published it, by the subscriber's clock. The merge only passes this on.
    pub published_at: Duration,
}

/// The topics that a notice is about.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Subject {
    /// One topic.
    Topic(TopicKey),
    /// The names that match a subscription, other than those between their [`Event::Opened`] and [`Event::Dropped`].
    Unnamed(SubscriptionId),
    /// Every name that matches a subscription.
    Pattern(SubscriptionId),
    /// Every topic of the feed.
    Feed,
}

/// Why a notice was given.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Cause {
    /// A member read these positions, but could not supply them within a window.
    Expired,
    /// No known member has read these positions.
    NoMember,
    /// Waiting any longer would have made later messages older than the subscription's `max_age`.
    TooOld,
    /// A rewind asked for these positions after later ones had been told. This notice comes out of its place, and
    /// may include events that an earlier subscription was given.
    Overtaken,
    /// No member was old enough to say where a subscription begins, so it may have missed earlier runs.
    Unobserved,
    /// The subject cannot be shown to be within a window of the present. It goes on if members supply what it lacks.
    Stalled,
    /// The subscription ended while the subject was not current.
    Unsubscribed,
}

/// What a state topic's keys are rebuilt from.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Basis {
    /// The topic had no keys.
    Empty,
    /// The snapshot from this member that [`Merge::offer_snapshot`](crate::Merge::offer_snapshot) accepted last.
    Snapshot(MemberId),
}

/// The merged feed, as if from one publisher.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Event<'a> {
    /// The subscription is owed every event above `after`. Notices for what its rewind cannot reach come just before.
    Started {
        /// Which one.
        subscription: SubscriptionId,
        /// Where it begins.
        after: Position,
    },
    /// A late answer has shown that a subscription started too early. The subject passes over what was before it.
    NotOwed {
        /// A subscription's unnamed topics, or a topic of which nothing has been told since it became wanted.
        subject: Subject,
        /// The source had reached this position before every subscription that wants the subject.
        through: Position,
    },
    /// This comes before any other event of the topic.
    Opened {
        /// The key by which later events name it.
        topic: TopicKey,
        /// Its name.
        name: &'a str,
        /// What it carries.
        kind: Kind,
    },
    /// No later event has this key.
    Dropped(TopicKey),
    /// A message, a change or a retirement, in its topic's order, for the first and only time.
    Delivered {
        /// Its topic.
        topic: TopicKey,
        /// Its place in the source.
        position: Position,
        /// Absent for a retirement.
        payload: Option<&'a [u8]>,
        /// The member whose copy came first.
        member: MemberId,
        /// As in that member's record. Under a `max_age` it can be earlier, if the member was not level.
        published_at: Duration,
        /// It has not been shown to be within `max_age`, though its date is. The caller must name it in place of handing it over.
        is_too_old: bool,
    },
    /// Any events of the subject in this range will not be delivered. There may have been none.
    Loss {
        /// Whose events they are.
        subject: Subject,
        /// The position before the first that is lost.
        after: Position,
        /// The last that is lost.
        through: Position,
        /// Why.
        cause: Cause,
    },
    /// Any events of the subject above `after` may never be delivered. This moves no cursor.
    OpenLoss {
        /// Whose events they are.
        subject: Subject,
        /// All that was owed up to here has been told.
        after: Position,
        /// Why.
        cause: Cause,
    },
    /// Deliveries are from this run, until its `Closed`.
    NewRun(u64),
    /// The run has ended, and all that was owed of it has been delivered or named in a notice.
    Closed(u64),
    /// A member contradicts what another has said. What was said first stands.
    Disagreement {
        /// The member that spoke second. Either may be wrong.
        member: MemberId,
        /// Absent if the member claims to be level with the source while it is far behind another.
        topic: Option<TopicKey>,
        /// The position in dispute.
        position: Position,
    },
    /// A state topic's changes have a break here. The watcher keeps those that follow, until `InStep`.
    OutOfStep(TopicKey),
    /// A state topic's keys are now those of `basis`, with the kept changes above `since` applied to them.
    InStep {
        /// Which topic.
        topic: TopicKey,
        /// What to begin from.
        basis: Basis,
        /// Changes up to here are already in the basis.
        since: Position,
    },
}

/// The application's queue, which takes a merge's events in order.
pub trait Sink {
    /// Takes the next event.
    fn push(&mut self, event: Event<'_>);

    /// If the topic has deliveries or exact notices that the application has yet to read, the position just before the
    /// first of them. A [`Cause::Overtaken`] notice does not count, since it comes out of its place.
    fn unread_after(&self, topic: TopicKey) -> Option<Position>;

    /// Removes those same events, and the topic's unread [`Event::InStep`] and [`Event::OutOfStep`].
    fn withdraw(&mut self, topic: TopicKey);
}

/// For an application that reads each event at once.
impl<F: FnMut(Event<'_>)> Sink for F {
    #[inline]
    fn push(&mut self, event: Event<'_>) {
        self(event);
    }

    fn unread_after(&self, _: TopicKey) -> Option<Position> {
        None
    }

    fn withdraw(&mut self, _: TopicKey) {}
}
