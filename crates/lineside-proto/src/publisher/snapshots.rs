//! The latest snapshot of each topic that keeps state, and which are wanted anew. Nothing is kept for any asker.
//!
//! The publisher does not know what a snapshot's messages mean. Whoever keeps the state writes them.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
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
    /// With the time at which it was begun. `until`, `through` and `expires_at` are not known yet.
    unfinished: Option<(Snapshot, Instant)>,
    /// The snapshots before this message were withdrawn before they had expired.
    withdrawn_until: u64,
}

#[derive(Debug)]
struct Life {
    /// Its messages. The end is known once it is finished.
    messages: Range<u64>,
    expires_at: Instant,
}

#[derive(Debug, Default)]
pub(super) struct Snapshots {
    shelves: BTreeMap<StreamId, Shelf>,
    wanted: BTreeSet<TopicId>,
    /// By when each was begun.
    lives: BTreeMap<(Instant, StreamId), Life>,
    /// By its first message and when it was begun, when each was last offered or fetched from.
    used_at: BTreeMap<(StreamId, u64, Instant), Instant>,
    complete_topics: Option<u32>,
    completed_at: Option<Instant>,
}

impl Snapshots {
    /// `stream` has the snapshots of `topic`.
    pub fn add(&mut self, stream: StreamId, topic: TopicId) {
        self.shelves.insert(stream, Shelf { topic, latest: None, unfinished: None, withdrawn_until: 0 });
    }

    /// Its topic is retired. The snapshots that are finished live on, for those who are fetching them.
    pub fn remove(&mut self, stream: StreamId) {
        let shelf = self.shelves.remove(&stream).expect("it is a stream of snapshots");
        self.wanted.remove(&shelf.topic);
        shelf.unfinished.into_iter().for_each(|(_, begun_at)| _ = self.lives.remove(&(begun_at, stream)));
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
    pub fn offer(&mut self, (now, uptime): (Instant, Duration), request: &SnapshotRequest<'_>) -> Vec<Snapshot> {
        let offers = request.needs.clone().filter(|_| self.complete_topics.is_some()).filter_map(|need| {
            let shelf = self.shelves.get(&need.stream)?;
            let will_do = |snapshot: &Snapshot| snapshot.since >= need.since;
            let ready = shelf.latest.filter(|(it, offered_until)| will_do(it) && uptime < *offered_until);
            if ready.is_none() && !shelf.unfinished.is_some_and(|(it, _)| will_do(&it)) {
                self.wanted.insert(shelf.topic);
            }
            ready.map(|(snapshot, _)| snapshot)
        });
        let offers = Vec::from_iter(offers);
        offers.iter().for_each(|it| self.note_use(now, it.stream, it.first));
        offers
    }

    /// Returns an expired offer for each hole in a snapshot that has been withdrawn, so that its desk asks for another.
    pub fn note_fetch(&mut self, now: Instant, wants: impl Iterator<Item = Want>) -> Vec<Snapshot> {
        let mut withdrawals = Vec::new();
        for Want { stream, from, .. } in wants {
            match self.shelves.get(&stream).map(|shelf| shelf.withdrawn_until) {
                Some(until) if from.seq < until => withdrawals.push(Snapshot::withdrawal(stream, until)),
                Some(_) => self.note_use(now, stream, from.seq),
                None => {}
            }
        }
        withdrawals.dedup();
        withdrawals
    }

    fn note_use(&mut self, now: Instant, stream: StreamId, seq: u64) {
        let mut begun = self.used_at.range_mut((stream, 0, Instant::default())..=(stream, seq, Instant::NEVER));
        begun.next_back().into_iter().for_each(|(_, used_at)| *used_at = now);
    }

    /// Withdraws the oldest snapshots, up to the first that a desk may still be fetching.
    pub fn withdraw_idle(&mut self, now: Instant) {
        while let Some(oldest) = self.lives.first_entry() {
            let (&(begun_at, stream), life) = (oldest.key(), oldest.get());
            let place = (stream, life.messages.start, begun_at);
            if life.expires_at == Instant::NEVER || now - self.used_at[&place] < SHORTEST_SNAPSHOT_LIFE {
                return;
            }
            let until = oldest.remove().messages.end;
            if let Some(shelf) = self.shelves.get_mut(&stream) {
                shelf.withdrawn_until = until;
                shelf.latest.take_if(|(latest, _)| latest.until <= until);
            }
            self.used_at.remove(&place);
        }
    }

    pub fn wanted(&self) -> impl Iterator<Item = TopicId> {
        self.wanted.iter().copied()
    }

    pub fn begin(&mut self, now: Instant, stream: StreamId, window: &Window) {
        let shelf = self.shelves.get_mut(&stream).expect("it is a stream of snapshots");
        let (first, since) = (window.newest(stream) + 1, window.newest(stream.changes()));
        let snapshot = Snapshot {
            stream,
            topic: shelf.topic.snapshots().0,
            first,
            until: first,
            since,
            through: since,
            expires_at: Duration::ZERO,
        };
        shelf.unfinished = Some((snapshot, now));
        self.lives.insert((now, stream), Life { messages: first..first, expires_at: Instant::NEVER });
        self.wanted.remove(&shelf.topic);
    }

    /// Its life begins only now, however long it took to write.
    pub fn finish(&mut self, (now, uptime): (Instant, Duration), stream: StreamId, life: Duration, window: &Window) {
        let shelf = self.shelves.get_mut(&stream).expect("it is a stream of snapshots");
        let (begun, begun_at) = shelf.unfinished.take().expect("a snapshot is begun before it is finished");
        let (until, through) = (window.newest(stream) + 1, window.newest(stream.changes()));
        shelf.latest = Some((Snapshot { until, through, expires_at: uptime + life, ..begun }, uptime + life / 2));
        self.lives.insert((begun_at, stream), Life { messages: begun.first..until, expires_at: now + life });
        self.used_at.insert((stream, begun.first, begun_at), now);
    }

    /// When the oldest snapshot was begun that had not expired by `time`, or else `time`.
    pub fn needed_from(&mut self, time: Instant) -> Instant {
        while let Some(oldest) = self.lives.first_entry() {
            if oldest.get().expires_at >= time {
                return oldest.key().0;
            }
            let ((begun_at, stream), life) = oldest.remove_entry();
            self.used_at.remove(&(stream, life.messages.start, begun_at));
        }
        time
    }
}
