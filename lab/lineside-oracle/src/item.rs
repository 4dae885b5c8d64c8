//! What an application asks for and reads, in a form that the rules can judge.

use lineside_merge::{Cause, MemberId, Position, SubscriptionId};

use crate::source::{Body, Keys, Name, Tick};

/// What the application asks for.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Request {
    pub id: SubscriptionId,
    pub pattern: &'static str,
    pub made_at: Tick,
    pub since: Tick,
    pub max_age: Option<Tick>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum About {
    Topic(Name),
    Unnamed(SubscriptionId),
    Pattern(SubscriptionId),
    Feed,
    /// A subscription's notice as an application sees it, which is not told whose it is. It is about this name, or
    /// else about any. A topic that the application knows to exist has notices of its own.
    Unknown(Option<Name>),
}

/// The merge's events, and the application's own calls in their places among them.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Item {
    Subscribed(Request),
    /// It follows the call's notices. A topic that lacked an event up to `stale_through` was not current.
    Unsubscribed {
        id: SubscriptionId,
        stale_through: Position,
    },
    Started {
        id: SubscriptionId,
        after: Position,
    },
    NotOwed {
        about: About,
        through: Position,
    },
    Opened(Name),
    Dropped(Name),
    Delivered {
        name: Name,
        position: Position,
        body: Body,
        member: MemberId,
    },
    Loss {
        about: About,
        after: Position,
        through: Position,
        cause: Cause,
    },
    OpenLoss {
        about: About,
        after: Position,
        cause: Cause,
    },
    NewRun(u64),
    Closed(u64),
    Disagreement,
    OutOfStep(Name),
    InStep {
        name: Name,
        keys: Keys,
        since: Position,
    },
}

impl Item {
    /// For a delivery or an exact notice in its place: the topic, and the range that it accounts for.
    pub fn range(&self) -> Option<(Name, Position, Position)> {
        match *self {
            Self::Delivered { name, position, .. } => {
                Some((name, Position::new(position.run, position.number - 1), position))
            }
            Self::Loss { cause: Cause::Overtaken, .. } => None,
            Self::Loss { about: About::Topic(name), after, through, .. } => Some((name, after, through)),
            _ => None,
        }
    }
}
