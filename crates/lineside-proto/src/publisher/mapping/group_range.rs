//! Which of the bus's groups this publisher may use, agreed with the others without a word.
//!
//! The publishers stand in the order of their names' hashes, and each takes the next run of groups, as long as its
//! share of all their topics. All who hear the same heartbeats reach the same answer, and a restart changes nothing.
//! If two disagree they share a group for a while, which costs their listeners unwanted packets and nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use xxhash_rust::xxh3::xxh3_64;

use crate::{Group, Instant};

/// Publishers beyond this many are not made room for.
const MAX_NEIGHBOURS: usize = 1024;

/// Long enough for a crashed publisher to come back to the groups it had.
const REMEMBER_FOR: Duration = Duration::from_secs(30);

/// Topics beyond this many earn no more groups.
const MAX_WEIGHT: u32 = 1024;

#[derive(Debug, Clone, Copy)]
struct Neighbour {
    weight: u64,
    heard_at: Instant,
}

#[derive(Debug)]
pub struct GroupRange {
    name_hash: u64,
    budget: u16,
    neighbours: BTreeMap<u64, Neighbour>,
}

impl GroupRange {
    pub fn new(name: &str, budget: u16) -> Self {
        Self { name_hash: xxh3_64(name.as_bytes()), budget, neighbours: BTreeMap::new() }
    }

    pub fn overhear(&mut self, now: Instant, name: &str, topics: u32) {
        let hash = xxh3_64(name.as_bytes());
        if hash != self.name_hash && (self.neighbours.len() < MAX_NEIGHBOURS || self.neighbours.contains_key(&hash)) {
            self.neighbours.insert(hash, Neighbour { weight: weight(topics), heard_at: now });
        }
    }

    /// Our groups. There is always one, even if there are more publishers than groups.
    pub fn groups(&mut self, now: Instant, topics: u32) -> Vec<Group> {
        self.neighbours.retain(|_, neighbour| now - neighbour.heard_at < REMEMBER_FOR);
        let before: u64 = self.neighbours.range(..self.name_hash).map(|(_, neighbour)| neighbour.weight).sum();
        let total = self.neighbours.values().map(|neighbour| neighbour.weight).sum::<u64>() + weight(topics);
        // To the nearest. Rounding down would give three near equals one, two and three groups of six.
        let boundary = |weight: u64| 1 + ((weight * u64::from(self.budget - 1) + total / 2) / total) as u16;
        let first = boundary(before).min(self.budget - 1);
        (first..boundary(before + weight(topics)).max(first + 1)).map(Group).collect()
    }
}

fn weight(topics: u32) -> u64 {
    topics.clamp(1, MAX_WEIGHT).into()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn groups_of(publisher: u32, budget: u16) -> Vec<Group> {
        let topics = |publisher| if publisher == 0 { 100 } else { 50 };
        let mut group_range = GroupRange::new(&format!("p{publisher}"), budget);
        (0..40).for_each(|other| group_range.overhear(Instant::default(), &format!("p{other}"), topics(other)));
        group_range.groups(Instant::default(), topics(publisher))
    }

    #[test]
    fn publishers_divide_the_budget_by_their_topics() {
        let mut all: Vec<_> = (0..40).flat_map(|publisher| groups_of(publisher, 1026)).collect();
        all.sort();
        assert_eq!(all, (1..1026).map(Group).collect::<Vec<_>>());
        assert_eq!((groups_of(0, 1026).len(), groups_of(1, 1026).len()), (50, 25));
    }

    #[test]
    fn one_topic_more_or_less_does_not_move_a_group() {
        for larger in 0..3 {
            let topics = |publisher| 36 + u32::from(publisher == larger);
            let mut group_range = GroupRange::new("p0", 7);
            (1..3).for_each(|other| group_range.overhear(Instant::default(), &format!("p{other}"), topics(other)));
            assert_eq!(group_range.groups(Instant::default(), topics(0)).len(), 2);
        }
    }

    #[test]
    fn with_too_few_groups_they_share_and_stay_within_the_budget() {
        assert!((0..40).all(|publisher| matches!(groups_of(publisher, 4)[..], [Group(1..4)])));
    }
}
