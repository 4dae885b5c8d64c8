//! Which of one epoch's topics it may not publish. No subscription selects those, so they are neither joined nor fetched.

use std::collections::BTreeMap;

use crate::TopicId;
use crate::rights::Pass;
use crate::subscriber::presence::Directory;
use crate::wire::Stamp;

/// So many forgotten topics keep their names here. One notice stands for any more.
const MOST_FORGOTTEN: usize = 1024;

#[derive(Debug, Default)]
pub struct Refusals {
    /// Present if the desk has a list of who may publish what.
    pub(crate) pass: Option<Pass>,
    /// Each with the first message of its stream that was refused.
    pub topics: BTreeMap<TopicId, u64>,
    /// Those that have been forgotten, which are told of if they are let in. Each has the
    /// application's number for that message, and the time of its end.
    pub forgotten: BTreeMap<TopicId, (u64, Stamp)>,
    pub has_forgotten_more: bool,
}

impl Refusals {
    pub fn permit(&self, name: &str) -> bool {
        self.pass.as_ref().is_none_or(|pass| pass.permits(name))
    }

    pub fn contain(&self, topic: TopicId) -> bool {
        self.topics.contains_key(&topic)
    }

    /// Judges a topic that has just been named, and may have messages from `first` on. Says whether it is refused.
    pub fn refuse_new(&mut self, topic: TopicId, name: &str, first: u64) -> bool {
        let is_refused = !self.permit(name);
        self.topics.extend(is_refused.then_some((topic, first)));
        is_refused
    }

    /// Says whether there was room, and so whether the topic's name must be kept.
    pub fn keep_forgotten(&mut self, topic: TopicId, base: u64, retired_by: Stamp) -> bool {
        let first = self.topics.get(&topic).filter(|_| self.forgotten.len() < MOST_FORGOTTEN);
        self.forgotten.extend(first.map(|first| (topic, (first.saturating_sub(base), retired_by))));
        self.has_forgotten_more |= first.is_none();
        first.is_some()
    }

    /// The topics that match, and are not refused.
    pub fn select(&self, directory: &Directory, pattern: &str) -> Vec<TopicId> {
        let mut topics = directory.topics_matching(pattern);
        topics.retain(|&topic| !self.contain(topic));
        topics
    }
}
