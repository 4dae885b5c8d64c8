//! Which of the bus's groups this publisher may use, agreed with the others without a word.
//!
//! Each group belongs to whichever publisher draws the best lot for it (weighted rendezvous hashing). All who hear
//! the same heartbeats reach the same answer, a newcomer takes only its share, and a restart changes nothing. If two
//! disagree they share a group for a while, which costs their listeners some unwanted packets and nothing else.

use std::collections::BTreeMap;
use std::time::Duration;

use xxhash_rust::xxh3::{xxh3_64, xxh3_64_with_seed};

use crate::{Group, Instant};

/// Publishers beyond this many are not made room for.
const MAX_NEIGHBOURS: usize = 1024;

/// Long enough for a crashed publisher to come back to the groups it had.
const REMEMBER_FOR: Duration = Duration::from_secs(30);

#[derive(Debug, Clone, Copy)]
struct Neighbour {
    topics: u32,
    heard_at: Instant,
}

#[derive(Debug)]
pub(super) struct Territory {
    name_hash: u64,
    budget: u16,
    neighbours: BTreeMap<u64, Neighbour>,
    /// Our groups, best lot first, and our number of topics when they were drawn. `None` once a neighbour changes.
    drawn: Option<(Vec<Group>, u32)>,
}

impl Territory {
    pub fn new(name: &str, budget: u16) -> Self {
        Self { name_hash: xxh3_64(name.as_bytes()), budget, neighbours: BTreeMap::new(), drawn: None }
    }

    pub fn overhear(&mut self, now: Instant, name: &str, topics: u32) {
        let hash = xxh3_64(name.as_bytes());
        if hash != self.name_hash && (self.neighbours.len() < MAX_NEIGHBOURS || self.neighbours.contains_key(&hash)) {
            let before = self.neighbours.insert(hash, Neighbour { topics, heard_at: now });
            self.drawn.take_if(|_| before.is_none_or(|before| before.topics != topics));
        }
    }

    /// Our groups, those least likely to be lost first. There is always one.
    pub fn groups(&mut self, now: Instant, topics: u32) -> &[Group] {
        let known = self.neighbours.len();
        self.neighbours.retain(|_, neighbour| now - neighbour.heard_at < REMEMBER_FOR);
        let drawn = self.drawn.take().filter(|(_, drawn_for)| *drawn_for == topics && known == self.neighbours.len());
        let drawn = drawn.unwrap_or_else(|| (self.draw(topics), topics));
        &self.drawn.insert(drawn).0
    }

    fn draw(&self, topics: u32) -> Vec<Group> {
        let mut lots: Vec<_> = (1..self.budget).map(|n| (lot(self.name_hash, topics, Group(n)), Group(n))).collect();
        lots.sort_unstable_by(|a, b| a.0.total_cmp(&b.0));
        let is_won = |&&(ours, group): &&(f64, Group)| {
            self.neighbours.iter().all(|(&hash, neighbour)| lot(hash, neighbour.topics, group) > ours)
        };
        let won: Vec<_> = lots.iter().filter(is_won).map(|(_, group)| *group).collect();
        if won.is_empty() { vec![lots[0].1] } else { won }
    }
}

/// An exponential draw whose rate is the number of topics. The lowest wins, so shares follow topics.
fn lot(name_hash: u64, topics: u32, group: Group) -> f64 {
    let uniform = ((xxh3_64_with_seed(&group.0.to_le_bytes(), name_hash) >> 12) as f64 + 0.5) / (1u64 << 52) as f64;
    -uniform.ln() / f64::from(topics.clamp(1, 1024))
}

#[cfg(test)]
mod tests {
    use super::*;

    fn groups_of(publisher: usize, publishers: usize) -> Vec<Group> {
        let mut territory = Territory::new(&format!("p{publisher}"), 1024);
        (0..publishers).for_each(|other| territory.overhear(Instant::default(), &format!("p{other}"), 50));
        territory.groups(Instant::default(), 50).to_vec()
    }

    #[test]
    fn publishers_divide_the_budget_between_them() {
        let mut all: Vec<_> = (0..40).flat_map(|publisher| groups_of(publisher, 40)).collect();
        all.sort();
        assert_eq!(all, (1..1024).map(Group).collect::<Vec<_>>());
    }

    #[test]
    fn a_newcomer_moves_nobody_else_into_new_groups() {
        let (before, after) = (groups_of(0, 10), groups_of(0, 11));
        assert!(after.len() < before.len() && after.iter().all(|group| before.contains(group)));
    }
}
