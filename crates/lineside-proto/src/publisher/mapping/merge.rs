//! Puts thin branches together. Their listeners get more that they do not want, but in full packets and long blocks.

use std::collections::BTreeMap;

use crate::Group;
use crate::tuning::THINNEST_LANE;

/// Takes each stream's branch and its bytes a second, and gives each stream the branch that it merges into.
pub fn merge_thin(branches: &[Group], rates: impl Iterator<Item = f64>) -> Vec<Group> {
    let mut loads = BTreeMap::<Group, f64>::new();
    branches.iter().zip(rates).for_each(|(&branch, rate)| *loads.entry(branch).or_default() += rate);
    let mut filling = None;
    let mut merge = |branch, load| {
        if load >= THINNEST_LANE || branch == Group::CONTROL {
            return branch;
        }
        let (first, so_far) = filling.take().unwrap_or((branch, 0.0));
        filling = (so_far + load < THINNEST_LANE).then_some((first, so_far + load));
        first
    };
    let merged: BTreeMap<_, _> = loads.into_iter().map(|(branch, load)| (branch, merge(branch, load))).collect();
    branches.iter().map(|branch| merged[branch]).collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn thin_branches_merge_until_they_are_thin_no_longer() {
        let rates = [0.4, 3.0, 0.4, 0.4, 0.4].into_iter().map(|part| part * THINNEST_LANE);
        assert_eq!(merge_thin(&[1, 2, 3, 4, 5].map(Group), rates), [1, 2, 1, 1, 5].map(Group));
    }
}
