//! Which of one epoch's topics it may not publish. No subscription selects those, so they are neither joined nor fetched.

use std::collections::BTreeMap;

use crate::TopicId;
use crate::rights::Pass;
use crate::subscriber::presence::Directory;

#[derive(Debug, Default)]
pub struct Refusals {
    /// Present if the desk has a list of who may publish what.
    pub(crate) pass: Option<Pass>,
    /// Each with the first message of its stream that was refused.
    pub topics: BTreeMap<TopicId, u64>,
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

    /// The topics that match, and are not refused.
    pub fn select(&self, directory: &Directory, pattern: &str) -> Vec<TopicId> {
        let mut topics = directory.topics_matching(pattern);
        topics.retain(|&topic| !self.contain(topic));
        topics
    }
}
