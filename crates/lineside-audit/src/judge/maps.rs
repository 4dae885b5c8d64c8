//! Every map that a publisher of keyed state had, each as the exclusive or of its entries' digests.

use std::collections::{BTreeMap, HashMap};

use super::epoch::{Epoch, Published};
use super::spans::NEVER;
use crate::record::Micros;

/// By epoch and topic. Only lives that became complete have any.
pub(super) struct Maps<'a, 'b>(pub BTreeMap<(u64, &'a str), History<'a, 'b>>);

pub(super) struct History<'a, 'b> {
    pub epoch: &'b Epoch<'a>,
    pub declared: Micros,
    /// Change `n` is at `n - 1`.
    pub changes: &'b [Published<'a>],
    /// The map after change `n` is at `n`.
    sums: Vec<u64>,
}

impl<'a, 'b> Maps<'a, 'b> {
    pub fn of(epochs: impl Iterator<Item = &'b Epoch<'a>>) -> Self {
        let mut histories = BTreeMap::new();
        for epoch in epochs.filter(|epoch| epoch.completed < NEVER) {
            for (&topic, stream) in &epoch.streams {
                let (mut map, mut sums) = (HashMap::new(), vec![0]);
                for change in &stream.messages {
                    sums.push(
                        sums[sums.len() - 1] ^ change.digest ^ map.insert(change.key, change.digest).unwrap_or(0),
                    );
                }
                let history = History { epoch, declared: stream.declared, changes: &stream.messages, sums };
                histories.insert((epoch.source.epoch, topic), history);
            }
        }
        Self(histories)
    }
}

impl History<'_, '_> {
    /// Whether this was its map after change `seq`, at some time from its completion until `at`.
    pub fn had(&self, seq: usize, sum: u64, at: Micros) -> bool {
        let made = self.sums.get(seq).map(|_| seq.checked_sub(1).map_or(self.declared, |it| self.changes[it].offered));
        made.is_some_and(|made| made.max(self.epoch.completed) <= at && self.sums[seq] == sum)
            && self.superseded(seq) > self.epoch.completed
    }

    /// Whether it had this map at any time between these.
    pub fn had_between(&self, sum: u64, from: Micros, until: Micros) -> bool {
        let first = self.changes.partition_point(|change| change.accepted.is_some_and(|at| at < from));
        let last = self.changes.partition_point(|change| change.offered <= until);
        (first..=last).any(|seq| self.had(seq, sum, until) && self.superseded(seq) >= from)
    }

    /// When the map after this change was surely no longer that of a live publisher.
    pub fn superseded(&self, seq: usize) -> Micros {
        self.changes.get(seq).and_then(|next| next.accepted).unwrap_or(self.epoch.retired())
    }
}
