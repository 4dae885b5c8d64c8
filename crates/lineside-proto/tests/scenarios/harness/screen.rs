//! What a subscriber was told about freshness, which is kept apart from its story.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use lineside_proto::{Deafness, Event, Loss};

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Sign {
    Behind(String),
    Current(String),
    Deaf(Deafness),
    Hearing,
}

#[derive(Default)]
pub struct Screen {
    pub signs: Vec<Sign>,
    /// The length of each.
    pub blackouts: Vec<Duration>,
    /// The most by which a message's stated age was above its true one.
    pub worst_excess_age: Duration,
    /// The true age of the oldest message that came while its topic was called current.
    pub oldest_unwarned: Duration,
    /// The true age of each topic's oldest message.
    pub oldest: HashMap<String, Duration>,
    /// The publisher, the host and the topic of each.
    pub offences: Vec<String>,
    behind: HashSet<String>,
}

impl Screen {
    pub fn take(&mut self, event: Event<'_>) {
        let sign = match event {
            Event::Behind(it) => {
                self.behind.insert(it.topic.to_owned());
                Sign::Behind(it.topic.to_owned())
            }
            Event::Current(it) => {
                assert!(self.behind.remove(it.topic), "{event:?} of a topic that was not behind");
                Sign::Current(it.topic.to_owned())
            }
            Event::Deaf(why) => Sign::Deaf(why),
            Event::Refused(it) => return self.offences.push([it.source.publisher, it.host, it.topic].join(" ")),
            Event::Hearing => Sign::Hearing,
            Event::Blackout(length) => return self.blackouts.push(length),
            _ => panic!("{event:?} is new to the tests"),
        };
        self.signs.push(sign);
    }

    pub fn is_behind(&self, topic: &str) -> bool {
        self.behind.contains(topic)
    }

    /// Whether a topic is behind, by name or as one of those that could be any.
    pub fn is_warned(&self, topic: &str) -> bool {
        self.is_behind(topic) || self.is_behind(Loss::UNNAMED)
    }

    pub fn see_message(&mut self, topic: &str, stated_age: Duration, true_age: Duration) {
        if self.oldest.get(topic).is_none_or(|&oldest| oldest < true_age) {
            self.oldest.insert(topic.to_owned(), true_age);
        }
        assert!(stated_age >= true_age - true_age / 2000, "{stated_age:?} is said of an age of {true_age:?}");
        self.worst_excess_age = self.worst_excess_age.max(stated_age.saturating_sub(true_age));
        if !self.is_warned(topic) {
            self.oldest_unwarned = self.oldest_unwarned.max(true_age);
        }
    }
}
