//! The items of the catalog that end topics, and their compaction.
//!
//! A desk may have been away for any time, and must still learn which of its topics have gone. So when a topic is
//! forgotten, its retirement becomes a tombstone for the whole run of forgotten numbers around it, and the earlier
//! tombstones within that run are dropped. There is at most one run between any two topics that are remembered.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use crate::TopicId;
use crate::wire::{CatalogItem, Retirement};

#[derive(Debug, Default)]
pub struct Retirements {
    /// By the number of the item. They all come before those that are remembered.
    tombstones: BTreeMap<u32, Range<u32>>,
    /// The same numbers, by where each run begins.
    by_run: BTreeMap<u32, u32>,
    remembered: VecDeque<(u32, Retirement)>,
    forgotten: (u32, Duration),
}

impl Retirements {
    pub fn add(&mut self, number: u32, retirement: Retirement) {
        self.remembered.push_back((number, retirement));
    }

    /// The count of items up to the last retirement that was forgotten, and the uptime of that.
    pub fn forgotten(&self) -> (u32, Duration) {
        self.forgotten
    }

    pub fn oldest_before(&self, uptime: Duration) -> Option<TopicId> {
        self.remembered.front().filter(|(_, it)| it.at < uptime).map(|(_, it)| TopicId(it.topic))
    }

    /// `run` has its topic, and none that is remembered.
    pub fn forget_oldest(&mut self, run: Range<u32>) {
        let Some((number, retirement)) = self.remembered.pop_front() else { return };
        self.by_run.extract_if(run.clone(), |_, _| true).for_each(|(_, earlier)| _ = self.tombstones.remove(&earlier));
        self.by_run.insert(run.start, number);
        self.tombstones.insert(number, run);
        self.forgotten = (number + 1, retirement.at);
    }

    /// With its number.
    pub fn first_item_from(&self, number: u32) -> Option<(u32, CatalogItem<'static>)> {
        let tombstone =
            self.tombstones.range(number..).next().map(|(&it, run)| (it, CatalogItem::Forgotten(run.clone())));
        tombstone.or_else(|| {
            let &(number, retirement) = self.remembered.get(self.remembered.partition_point(|it| it.0 < number))?;
            Some((number, CatalogItem::Retired(retirement)))
        })
    }
}
