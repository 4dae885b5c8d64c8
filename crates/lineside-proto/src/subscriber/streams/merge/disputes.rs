//! The disagreements between a feed's members that have yet to be told.

use std::collections::VecDeque;
use std::time::Duration;

use lineside_merge::{MemberId, TopicKey};
use rustc_hash::FxHashSet;

use crate::Instant;

/// Members that are fed by different sources disagree about everything, so a subscriber is told at this rate.
const PER_SECOND: usize = 64;

/// A member, the topic if there is one, and the number in dispute.
pub(super) type Dispute = (MemberId, Option<TopicKey>, u64);

/// Beyond a second's worth it keeps only one for each member and topic. So it is bounded, and no topic goes untold.
#[derive(Debug, Default)]
pub(super) struct Disputes {
    waiting: VecDeque<Dispute>,
    subjects: FxHashSet<(MemberId, Option<TopicKey>)>,
    /// How many have been told since a time.
    told: (usize, Instant),
}

impl Disputes {
    pub fn add(&mut self, dispute: Dispute) {
        if self.subjects.insert((dispute.0, dispute.1)) || self.waiting.len() < PER_SECOND {
            self.waiting.push_back(dispute);
        }
    }

    /// Takes those that are due, and drops any whose member or topic has gone. A watcher gets all at once, since it shows a
    /// topic as live until it is told.
    pub fn take(&mut self, now: Instant, is_for_watcher: bool, is_known: impl Fn(&Dispute) -> bool) -> Vec<Dispute> {
        if self.waiting.is_empty()
            || (self.told.0 >= PER_SECOND && now - self.told.1 < Duration::from_secs(1) && !is_for_watcher)
        {
            return Vec::new();
        }
        if now - self.told.1 >= Duration::from_secs(1) {
            self.told = (0, now);
        }
        self.waiting.retain(is_known);
        let most = if is_for_watcher { usize::MAX } else { PER_SECOND - self.told.0 };
        let due = Vec::from_iter(self.waiting.drain(..most.min(self.waiting.len())));
        self.told.0 += due.len();
        self.subjects = self.waiting.iter().map(|it| (it.0, it.1)).collect();
        due
    }
}
