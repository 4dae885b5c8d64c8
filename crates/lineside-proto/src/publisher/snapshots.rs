//! The latest snapshot of each topic that keeps state, and which are wanted anew. Nothing is kept for any asker.
//!
//! The publisher does not know what a snapshot's messages mean. Whoever keeps the state writes them.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use super::window::Window;
use crate::wire::{Snapshot, SnapshotRequest, StateSummary, Want};
use crate::{Instant, StreamId, TopicId};

/// However short the window, a snapshot is kept for this long once it is written. The request that has one written is
/// not answered, so it must still be offered when the next comes, and then leave time to be fetched.
pub const SHORTEST_SNAPSHOT_LIFE: Duration = Duration::from_secs(2);

#[derive(Debug)]
struct Shelf {
    topic: TopicId,
    /// With the uptime until which it is offered. After that an asker would have too little time to fetch it.
    latest: Option<(Snapshot, Duration)>,
    /// Its `until`, `through` and `expires_at` are not known yet.
    unfinished: Option<Snapshot>,
    /// The last message of the stream of changes when the latest or unfinished one was begun, whichever is later.
    begun_after: u64,
    /// No snapshot from this message on has been withdrawn.
    withdrawn_until: u64,
}

#[derive(Debug)]
struct Life {
    /// The message after its last.
    until: u64,
    expires_at: Instant,
    /// When it was last offered or fetched from.
    used_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Snapshots {
    shelves: BTreeMap<StreamId, Shelf>,
    wanted: BTreeSet<TopicId>,
    /// Of those that are finished and have any message, by their first.
    lives: BTreeMap<(StreamId, u64), Life>,
    complete_topics: Option<u32>,
    completed_at: Option<Instant>,
}

impl Snapshots {
    /// `stream` has the snapshots of `topic`.
    pub fn add(&mut self, stream: StreamId, topic: TopicId) {
        self.shelves
            .insert(stream, Shelf { topic, latest: None, unfinished: None, begun_after: 0, withdrawn_until: 0 });
    }

    /// Its topic is retired. The snapshots that are finished live on, for those who are fetching them.
    pub fn remove(&mut self, stream: StreamId, window: &mut Window) {
        let shelf = self.shelves.remove(&stream).expect("it is a stream of snapshots");
        self.wanted.remove(&shelf.topic);
        shelf.unfinished.into_iter().for_each(|it| window.snapshots.free((stream, it.first)));
    }

    pub fn count(&self) -> u32 {
        self.shelves.len() as u32
    }

    pub fn mark_complete(&mut self, topics: u32) {
        self.complete_topics.get_or_insert(topics);
    }

    /// The time of the first call since the state has been complete.
    pub fn completed_at(&mut self, now: Instant) -> Option<Instant> {
        self.complete_topics.map(|_| *self.completed_at.get_or_insert(now))
    }

    pub fn summary(&self) -> Option<StateSummary> {
        let summary = StateSummary { snapshot_topics: self.count(), complete_topics: self.complete_topics };
        (summary != StateSummary::default()).then_some(summary)
    }

    /// The snapshots that will do. The others become wanted. A part of the state is never offered for the whole.
    /// A member gives the number that it has read `through`.
    pub fn offer(
        &mut self,
        (now, uptime): (Instant, Duration),
        request: &SnapshotRequest<'_>,
        through: Option<u64>,
        window: &Window,
    ) -> Vec<Snapshot> {
        let offers = request.needs.clone().filter(|_| self.complete_topics.is_some()).filter_map(|need| {
            let shelf = self.shelves.get_mut(&need.stream)?;
            // A member's numbers move on with its other topics, and a snapshot stays true until its own topic changes.
            if let Some(number) = through.filter(|_| window.newest(need.stream.changes()) == shelf.begun_after)
                && let Some(last) = shelf.unfinished.as_mut().or(shelf.latest.as_mut().map(|it| &mut it.0))
                && last.since < need.since
            {
                (last.since, last.through) = (number, number);
            }
            let will_do = |snapshot: &Snapshot| snapshot.since >= need.since;
            let ready = shelf.latest.filter(|(it, offered_until)| will_do(it) && uptime < *offered_until);
            if ready.is_none() && !shelf.unfinished.is_some_and(|it| will_do(&it)) {
                self.wanted.insert(shelf.topic);
            }
            ready.map(|(snapshot, _)| snapshot)
        });
        let offers = Vec::from_iter(offers);
        offers.iter().for_each(|it| self.note_use(now, it.stream, it.first));
        offers
    }

    /// Returns an expired offer for each hole in a snapshot that has been withdrawn, so that its desk asks for another.
    pub fn note_fetch(&mut self, now: Instant, wants: impl Iterator<Item = Want>, window: &Window) -> Vec<Snapshot> {
        let mut withdrawals = Vec::new();
        for Want { stream, from, .. } in wants {
            let Some(shelf) = self.shelves.get(&stream) else { continue };
            match window.snapshots.gap_around(stream, from.seq, shelf.withdrawn_until) {
                Some(gap) => withdrawals.push(Snapshot::withdrawal(stream, gap)),
                None => self.note_use(now, stream, from.seq),
            }
        }
        withdrawals.dedup();
        withdrawals
    }

    fn note_use(&mut self, now: Instant, stream: StreamId, seq: u64) {
        let last_begun = self.lives.range_mut((stream, 0)..=(stream, seq)).next_back();
        last_begun.into_iter().filter(|(_, life)| seq < life.until).for_each(|(_, life)| life.used_at = now);
    }

    /// Withdraws the snapshots that no desk is fetching.
    pub fn withdraw_idle(&mut self, now: Instant, window: &mut Window) {
        for ((stream, first), life) in self.lives.extract_if(.., |_, it| now - it.used_at >= SHORTEST_SNAPSHOT_LIFE) {
            window.snapshots.free((stream, first));
            if let Some(shelf) = self.shelves.get_mut(&stream) {
                shelf.withdrawn_until = shelf.withdrawn_until.max(life.until);
                shelf.latest.take_if(|(latest, _)| latest.first == first);
            }
        }
    }

    pub fn wanted(&self) -> impl Iterator<Item = TopicId> {
        self.wanted.iter().copied()
    }

    pub fn begin(&mut self, stream: StreamId, since: u64, window: &Window) {
        let shelf = self.shelves.get_mut(&stream).expect("it is a stream of snapshots");
        let first = window.newest(stream) + 1;
        shelf.begun_after = window.newest(stream.changes());
        let snapshot = Snapshot {
            stream,
            topic: shelf.topic.snapshots().0,
            first,
            until: first,
            since,
            through: since,
            expires_at: Duration::ZERO,
        };
        shelf.unfinished = Some(snapshot);
        self.wanted.remove(&shelf.topic);
    }

    /// The first message of the snapshot that is being written.
    pub fn first_of_unfinished(&self, stream: StreamId) -> u64 {
        self.shelves[&stream].unfinished.expect("a snapshot is begun before it is added to").first
    }

    /// Its life begins only now, however long it took to write.
    pub fn finish(
        &mut self,
        (now, uptime): (Instant, Duration),
        (stream, through): (StreamId, u64),
        life: Duration,
        window: &Window,
    ) {
        let shelf = self.shelves.get_mut(&stream).expect("it is a stream of snapshots");
        let begun = shelf.unfinished.take().expect("a snapshot is begun before it is finished");
        let until = window.newest(stream) + 1;
        shelf.latest = Some((Snapshot { until, through, expires_at: uptime + life, ..begun }, uptime + life / 2));
        if until > begun.first {
            self.lives.insert((stream, begun.first), Life { until, expires_at: now + life, used_at: now });
        }
    }

    /// Frees the snapshots that had expired by this time.
    pub fn expire(&mut self, time: Instant, window: &mut Window) {
        self.lives
            .extract_if(.., |_, it| it.expires_at < time)
            .for_each(|(snapshot, _)| window.snapshots.free(snapshot));
    }
}
