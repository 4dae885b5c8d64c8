//! An application's queue of events, in a form that the judges can read.

use std::collections::VecDeque;

use lineside_merge::{Basis, Cause, Event, MemberId, Position, Sink, Subject, SubscriptionId, TopicKey};

use crate::source::{Body, Keys, NAMES, Name, Tick};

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

#[derive(Debug, Clone, Default)]
pub struct Inbox {
    pub items: VecDeque<Item>,
    pub keys: [Option<TopicKey>; NAMES.len()],
    /// The last snapshot of each topic that the merge accepted.
    pub snapshots: [Keys; NAMES.len()],
    /// The end of the last item of each topic that was withdrawn.
    pub withdrawn: [Position; NAMES.len()],
}

impl Inbox {
    fn name(&self, key: TopicKey) -> Name {
        self.keys.iter().position(|it| *it == Some(key)).expect("an event names a topic that is not open")
    }

    fn about(&self, subject: Subject) -> About {
        match subject {
            Subject::Topic(key) => About::Topic(self.name(key)),
            Subject::Unnamed(id) => About::Unnamed(id),
            Subject::Pattern(id) => About::Pattern(id),
            Subject::Feed => About::Feed,
        }
    }
}

impl Sink for Inbox {
    fn push(&mut self, event: Event<'_>) {
        let item = match event {
            Event::Started { subscription, after } => Item::Started { id: subscription, after },
            Event::Opened { topic, name, .. } => {
                let name = NAMES.iter().position(|it| *it == name).unwrap();
                assert_eq!(self.keys[name].replace(topic), None, "a topic is opened twice");
                Item::Opened(name)
            }
            Event::Dropped(key) => {
                let name = self.name(key);
                self.keys[name] = None;
                Item::Dropped(name)
            }
            Event::Delivered { topic, position, payload, member, .. } => {
                let body = payload.map(|it| it.try_into().unwrap());
                Item::Delivered { name: self.name(topic), position, body, member }
            }
            Event::Loss { subject, after, through, cause } => {
                Item::Loss { about: self.about(subject), after, through, cause }
            }
            Event::OpenLoss { subject, after, cause } => Item::OpenLoss { about: self.about(subject), after, cause },
            Event::NewRun(run) => Item::NewRun(run),
            Event::Closed(run) => Item::Closed(run),
            Event::Disagreement { .. } => Item::Disagreement,
            Event::OutOfStep(key) => Item::OutOfStep(self.name(key)),
            Event::InStep { topic, basis, since } => {
                let name = self.name(topic);
                let keys = if basis == Basis::Empty { Keys::default() } else { self.snapshots[name] };
                Item::InStep { name, keys, since }
            }
        };
        self.items.push_back(item);
    }

    fn unread_after(&self, topic: TopicKey) -> Option<Position> {
        let name = self.name(topic);
        self.items.iter().filter_map(Item::range).find(|range| range.0 == name).map(|range| range.1)
    }

    fn withdraw(&mut self, topic: TopicKey) {
        let name = self.name(topic);
        self.items.retain(|item| match (item.range(), item) {
            (Some((of, _, through)), _) if of == name => {
                self.withdrawn[name] = self.withdrawn[name].max(through);
                false
            }
            (_, Item::OutOfStep(of) | Item::InStep { name: of, .. }) => *of != name,
            _ => true,
        });
    }
}
