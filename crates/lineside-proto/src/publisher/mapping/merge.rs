//! Puts thin branches together, so that they have full packets and long blocks.
//!
//! Their listeners then get more that they do not want, so only branches with much the same listeners merge, or very thin ones.

use std::collections::BTreeMap;

use super::layout::Followers;
use crate::Group;
use crate::tuning::{MOST_UNWANTED, THINNEST_LANE};

/// What a stream or a branch carries, in bytes a second, and for whom.
#[derive(Debug, Clone, Copy, Default)]
pub struct Cargo {
    pub rate: f64,
    pub followers: Followers,
}

impl Cargo {
    fn add(&mut self, other: Self) {
        (self.rate, self.followers) = (self.rate + other.rate, self.followers.with(&other.followers));
    }

    fn unwanted_with(&self, other: &Self) -> f64 {
        (1.0 - self.followers.kinship(&other.followers)) * (self.rate + other.rate)
    }
}

/// Takes each stream's branch and cargo, and gives each stream the branch that it merges into.
pub fn merge_thin(branches: &[Group], cargoes: impl Iterator<Item = Cargo>) -> Vec<Group> {
    let mut loads = BTreeMap::<Group, Cargo>::new();
    branches.iter().zip(cargoes).for_each(|(&branch, cargo)| loads.entry(branch).or_default().add(cargo));
    let mut thin: Vec<(Group, Cargo)> = Vec::new();
    let mut merge = |branch, load: Cargo| {
        if load.rate >= THINNEST_LANE || branch == Group::CONTROL {
            return branch;
        }
        let costs = thin.iter_mut().filter(|(_, it)| it.rate < THINNEST_LANE).map(|it| (it.1.unwanted_with(&load), it));
        match costs.filter(|(unwanted, _)| *unwanted < MOST_UNWANTED).min_by(|a, b| a.0.total_cmp(&b.0)) {
            Some((_, (first, cargo))) => {
                cargo.add(load);
                *first
            }
            None => {
                thin.push((branch, load));
                branch
            }
        }
    };
    let merged: BTreeMap<_, _> = loads.into_iter().map(|(branch, load)| (branch, merge(branch, load))).collect();
    branches.iter().map(|branch| merged[branch]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn merged(parts: [f64; 5], followers: [usize; 5]) -> Vec<Group> {
        let cargoes = parts.into_iter().zip(followers).map(|(part, follower)| {
            let mut followers = Followers::default();
            followers.add(follower);
            Cargo { rate: part * THINNEST_LANE, followers }
        });
        merge_thin(&[1, 2, 3, 4, 5].map(Group), cargoes)
    }

    #[test]
    fn thin_branches_merge_until_they_are_thin_no_longer() {
        assert_eq!(merged([0.4, 3.0, 0.4, 0.4, 0.4], [0; 5]), [1, 2, 1, 1, 5].map(Group));
    }

    #[test]
    fn those_with_other_listeners_merge_only_if_they_carry_next_to_nothing() {
        assert_eq!(merged([0.4, 0.4, 0.4, 0.01, 0.01], [0, 1, 0, 2, 3]), [1, 2, 1, 4, 4].map(Group));
    }
}
