//! What a desk had asked for, and when.

use std::collections::HashMap;

use super::spans::NEVER;
use crate::record::{Fact, Line, Micros};

/// A time for which a topic was subscribed to without a break, by one pattern or several.
#[derive(Clone, Copy)]
pub(super) struct Hold {
    pub asked: Micros,
    pub granted: Micros,
    pub rewind: Micros,
    pub dropped: Micros,
}

pub(super) struct Interest<'a> {
    subscriptions: Vec<(&'a str, Hold)>,
    by_topic: HashMap<&'a str, Vec<Hold>>,
}

impl<'a> Interest<'a> {
    pub fn read(lines: &[Line<'a>]) -> Self {
        let mut subscriptions: Vec<(&str, Hold)> = Vec::new();
        for &Line { at, fact } in lines {
            match fact {
                Fact::Subscribing { pattern, rewind } => {
                    subscriptions.push((pattern, Hold { asked: at, granted: NEVER, rewind, dropped: NEVER }));
                }
                Fact::Subscribed => subscriptions.last_mut().expect("an answer follows a call").1.granted = at,
                Fact::Unsubscribed { pattern } => {
                    let latest = subscriptions.iter_mut().rfind(|(held, _)| *held == pattern);
                    latest.expect("only what is held is dropped").1.dropped = at;
                }
                _ => {}
            }
        }
        Self { subscriptions, by_topic: HashMap::new() }
    }

    /// When the first subscription was made.
    pub fn began(&self) -> Option<Micros> {
        self.subscriptions.first().map(|(_, hold)| hold.asked)
    }

    pub fn has_wildcard_at(&self, at: Micros) -> bool {
        let mut held = self.subscriptions.iter().filter(|(_, hold)| hold.granted < at && at < hold.dropped);
        held.any(|(pattern, _)| pattern.split('.').any(|token| token == "*" || token == ">"))
    }

    /// Whether by this time it had asked for anything but these names.
    pub fn has_asked_beyond(&self, topics: &[&str], at: Micros) -> bool {
        self.subscriptions.iter().any(|(pattern, hold)| hold.asked <= at && !topics.contains(pattern))
    }

    /// The hold that was in force at this time.
    pub fn hold_at(&mut self, topic: &'a str, at: Micros) -> Option<Hold> {
        self.holds(topic).iter().find(|hold| hold.asked <= at && at <= hold.dropped).copied()
    }

    /// In order of time.
    pub fn holds(&mut self, topic: &'a str) -> &[Hold] {
        self.by_topic.entry(topic).or_insert_with(|| {
            let mut holds: Vec<Hold> = Vec::new();
            for (_, hold) in self.subscriptions.iter().filter(|(pattern, _)| matches(pattern, topic)) {
                match holds.last_mut() {
                    Some(last) if hold.asked < last.dropped => last.dropped = last.dropped.max(hold.dropped),
                    _ => holds.push(*hold),
                }
            }
            holds
        })
    }
}

pub(super) fn matches(pattern: &str, topic: &str) -> bool {
    let mut tokens = topic.split('.');
    for wanted in pattern.split('.') {
        match (wanted, tokens.next()) {
            (_, None) => return false,
            (">", _) => return true,
            (wanted, Some(token)) if wanted != "*" && wanted != token => return false,
            _ => {}
        }
    }
    tokens.next().is_none()
}
