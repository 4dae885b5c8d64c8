//! An application's queue of events, in a form that the judges can read.

use std::collections::VecDeque;

use lineside_merge::{Basis, Event, Position, Sink, Subject, TopicKey};
use lineside_oracle::{About, Item, Keys, Name};

use crate::source::NAMES;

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
            Event::NotOwed { subject, through } => Item::NotOwed { about: self.about(subject), through },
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
