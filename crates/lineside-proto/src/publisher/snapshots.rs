//! The latest snapshot of each topic that keeps state, and which are wanted anew. Nothing is kept for any asker.
//!
//! The publisher does not know what a snapshot's messages mean. Whoever keeps the state writes them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::window::Window;
use crate::wire::{Snapshot, SnapshotRequest, StateSummary};
use crate::{StreamId, TopicId};

#[derive(Debug)]
struct Shelf {
    topic: TopicId,
    /// With the uptime until which it is offered. After that an asker would have too little time to fetch it.
    latest: Option<(Snapshot, Duration)>,
    /// `until` and `through` are not known yet.
    unfinished: Option<Snapshot>,
}

#[derive(Debug, Default)]
pub(super) struct Snapshots {
    shelves: BTreeMap<StreamId, Shelf>,
    wanted: BTreeSet<TopicId>,
    complete_topics: Option<u32>,
}

impl Snapshots {
    /// `stream` has the snapshots of `topic`.
    pub fn add(&mut self, stream: StreamId, topic: TopicId) {
        self.shelves.insert(stream, Shelf { topic, latest: None, unfinished: None });
    }

    pub fn count(&self) -> u32 {
        self.shelves.len() as u32
    }

    pub fn mark_complete(&mut self, topics: u32) {
        self.complete_topics.get_or_insert(topics);
    }

    pub fn summary(&self) -> Option<StateSummary> {
        let summary = StateSummary { snapshot_topics: self.count(), complete_topics: self.complete_topics };
        (summary != StateSummary::default()).then_some(summary)
    }

    /// The snapshots that will do. The others become wanted. A part of the state is never offered for the whole.
    pub fn offer(&mut self, uptime: Duration, request: &SnapshotRequest<'_>) -> Vec<Snapshot> {
        let offers = request.needs.clone().filter(|_| self.complete_topics.is_some()).filter_map(|need| {
            let shelf = self.shelves.get(&need.stream)?;
            let will_do = |snapshot: &Snapshot| snapshot.since >= need.since;
            let ready = shelf.latest.filter(|(it, offered_until)| will_do(it) && uptime < *offered_until);
            if ready.is_none() && !shelf.unfinished.as_ref().is_some_and(will_do) {
                self.wanted.insert(shelf.topic);
            }
            ready.map(|(snapshot, _)| snapshot)
        });
        offers.collect()
    }

    pub fn wanted(&self) -> impl Iterator<Item = TopicId> {
        self.wanted.iter().copied()
    }

    pub fn begin(&mut self, stream: StreamId, expires_at: Duration, window: &Window) {
        let shelf = self.shelves.get_mut(&stream).expect("it is a stream of snapshots");
        let (first, since) = (window.newest(stream) + 1, window.newest(stream.changes()));
        shelf.unfinished = Some(Snapshot { stream, first, until: first, since, through: since, expires_at });
        self.wanted.remove(&shelf.topic);
    }

    pub fn finish(&mut self, stream: StreamId, uptime: Duration, window: &Window) {
        let shelf = self.shelves.get_mut(&stream).expect("it is a stream of snapshots");
        let begun = shelf.unfinished.take().expect("a snapshot is begun before it is finished");
        let snapshot = Snapshot { until: window.newest(stream) + 1, through: window.newest(stream.changes()), ..begun };
        shelf.latest = Some((snapshot, (uptime + snapshot.expires_at) / 2));
    }
}
