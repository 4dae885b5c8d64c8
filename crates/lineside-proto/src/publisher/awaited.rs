//! The patterns of desks that follow no topic yet, and which topics have matched them.
//!
//! A desk that is cut off cannot say that it wanted a new topic, so the publisher works that out for its receipt.

use std::collections::BTreeMap;

use compact_str::CompactString;

use crate::scope::Scope;
use crate::{TopicId, topic};

#[derive(Debug, Default, Clone)]
struct Pattern {
    desks: usize,
    /// The latest topic that matches and has had a message.
    last_match: Option<TopicId>,
}

/// By what comes before their first wildcard, so that a topic is held only against the few that could select it.
#[derive(Debug, Default, Clone)]
pub(super) struct AwaitedPatterns(BTreeMap<CompactString, BTreeMap<CompactString, Pattern>>);

impl AwaitedPatterns {
    pub fn add(&mut self, patterns: &Scope) {
        for pattern in patterns.patterns() {
            self.0.entry(topic::stem(pattern).into()).or_default().entry(pattern.into()).or_default().desks += 1;
        }
    }

    /// Undoes one [`add`](Self::add).
    pub fn remove(&mut self, patterns: &Scope) {
        for pattern in patterns.patterns() {
            let Some(near) = self.0.get_mut(topic::stem(pattern)) else { continue };
            match near.get_mut(pattern) {
                Some(entry) if entry.desks > 1 => entry.desks -= 1,
                _ => _ = near.remove(pattern),
            }
            if near.is_empty() {
                self.0.remove(topic::stem(pattern));
            }
        }
    }

    /// This topic has had a message.
    pub fn note_used(&mut self, id: TopicId, name: &str) {
        for stem in topic::stems_of(name).chain([name]) {
            let near = self.0.get_mut(stem).into_iter().flatten();
            for (_, entry) in near.filter(|(pattern, _)| topic::matches(pattern, name)) {
                entry.last_match = entry.last_match.max(Some(id));
            }
        }
    }

    /// Whether any of these patterns selects a topic from this number on that has had a message.
    pub fn select_any_from(&self, patterns: &Scope, first: u32) -> bool {
        let last_match = |pattern| self.0.get(topic::stem(pattern))?.get(pattern)?.last_match;
        patterns.patterns().any(|pattern| last_match(pattern) >= Some(TopicId(first)))
    }
}
