//! The table of an epoch's streams, which deals records out to them.
//!
//! A wanted stream *rests* once it has passed all that it is listed with. Regular work looks only at those that
//! are *awake*. A record, a listing of a new message, a subscription and the epoch's end each wake a stream.

use std::collections::BTreeSet;
use std::ops::Range;
use std::time::Duration;

use crate::stream_set::StreamSet;
use crate::subscriber::freshness::{OverdueTimer, PublisherClock};
use crate::subscriber::mapping::RouteTable;
use crate::subscriber::presence::{Directory, NameScan};
use crate::subscriber::streams::lateness::Lateness;
use crate::subscriber::streams::listings::Listings;
use crate::subscriber::streams::nameless::Nameless;
use crate::subscriber::streams::refusals::Refusals;
use crate::subscriber::streams::sink::Outlet;
use crate::subscriber::streams::turnover::Turnover;
use crate::subscriber::streams::{Hold, Interest, Sink, Stream};
use crate::wire::Record;
use crate::{Group, Instant, StreamId, SubscriptionId, TopicId};

/// How far behind a publisher the subscriber is.
#[derive(Debug, Clone, Copy, Default)]
pub struct Backlog {
    pub messages: u64,
    /// Of large messages that are begun. One of them can be worth thousands of the others.
    pub unassembled_bytes: usize,
}

#[derive(Debug)]
pub struct Streams {
    pub slot: usize,
    /// The epoch is a member of a feed, whose merge says where each stream begins and gives every notice.
    pub is_member: bool,
    /// As of the last page of names: its scope or rights rule out every topic that has been subscribed to.
    pub is_of_no_concern: bool,
    /// It has been in that merge.
    pub was_merged: bool,
    /// The merge may need more of it than its streams are owed so far.
    pub awaits_merge: bool,
    pub directory: Directory,
    pub name_scan: NameScan,
    pub refusals: Refusals,
    pub lateness: Lateness,
    /// The live subscriptions that have selected a topic which is now retired. They keep the desk in the epoch's receipt.
    pub had_retired_topics: BTreeSet<SubscriptionId>,
    /// A stream had delivered messages before its number was used again.
    pub has_delivered_on_former_streams: bool,
    pub(in crate::subscriber::streams) nameless: Nameless,
    pub(in crate::subscriber::streams) turnover: Turnover,
    pub(in crate::subscriber::streams) routes: RouteTable,
    pub(in crate::subscriber::streams) streams: Vec<Stream>,
    pub(in crate::subscriber::streams) listings: Listings,
    /// Each that is wanted is either awake or resting.
    pub(super) wanted: StreamSet,
    pub(super) awake: StreamSet,
    pub(super) resting: StreamSet,
    /// All that [have an errand](Stream::has_errand), and perhaps some that have just done theirs.
    pub(in crate::subscriber::streams) errands: StreamSet,
    pub(super) errands_due_at: Instant,
    /// Those whose topics are pinned as behind, and have not changed since.
    pub(in crate::subscriber::streams) laggards: StreamSet,
    /// Those whose notice for lagging by over a window stands.
    pub(in crate::subscriber::streams) overdue: StreamSet,
    pub overdue_timer: OverdueTimer,
    /// The latest uptime at which a heartbeat showed that we had every name. Any stream that comes now is younger.
    pub(in crate::subscriber::streams) had_all_names_at: Option<Duration>,
    /// Where each stream had got to when the epoch was last forgotten, if it ever was.
    pub former_cursors: Box<[u64]>,
    /// Later subscriptions wait for the epoch's end, so that they cannot put it off.
    pub asks_until: Instant,
    /// The epoch published nothing before this uptime.
    pub quiet_until: Duration,
    /// Set when routes or interests change, so that lanes are chosen again.
    pub needs_tuning: bool,
}

impl Streams {
    pub fn new(slot: usize) -> Self {
        Self {
            slot,
            is_member: false,
            is_of_no_concern: false,
            was_merged: false,
            awaits_merge: false,
            directory: Directory::default(),
            name_scan: NameScan::default(),
            refusals: Refusals::default(),
            lateness: Lateness::default(),
            had_retired_topics: BTreeSet::new(),
            has_delivered_on_former_streams: false,
            nameless: Nameless::default(),
            turnover: Turnover::default(),
            routes: RouteTable::default(),
            streams: Vec::new(),
            listings: Listings::default(),
            wanted: StreamSet::default(),
            awake: StreamSet::default(),
            resting: StreamSet::default(),
            errands: StreamSet::default(),
            errands_due_at: Instant::default(),
            laggards: StreamSet::default(),
            overdue: StreamSet::default(),
            overdue_timer: OverdueTimer::default(),
            had_all_names_at: None,
            former_cursors: Box::default(),
            asks_until: Instant::NEVER,
            quiet_until: Duration::ZERO,
            needs_tuning: false,
        }
    }

    pub fn all(&self) -> &[Stream] {
        &self.streams
    }

    pub fn wanted(&self) -> impl Iterator<Item = (StreamId, &Stream)> {
        self.wanted.iter().map(|id| (id, &self.streams[id.index()]))
    }

    pub fn awake(&self) -> impl Iterator<Item = (StreamId, &Stream)> {
        self.awake.iter().map(|id| (id, &self.streams[id.index()]))
    }

    /// The same, from this index round to the one before.
    pub fn awake_round(&self, first: usize) -> impl Iterator<Item = (StreamId, &Stream)> {
        self.awake.iter_round(first).map(|id| (id, &self.streams[id.index()]))
    }

    pub fn resting_in(&self, run: Range<usize>) -> impl Iterator<Item = StreamId> {
        run.map(|index| StreamId(index as u32)).filter(|&id| self.resting.contains(id))
    }

    pub fn have_holes(&self) -> bool {
        self.awake().any(|(_, stream)| stream.has_hole())
    }

    /// Must come before any change to a stream that may be resting.
    #[inline]
    pub fn wake(&mut self, id: StreamId) -> &mut Stream {
        if self.resting.remove(id) {
            self.awake.insert(id);
            self.streams[id.index()].end_rest(self.listings.of(id));
        }
        &mut self.streams[id.index()]
    }

    /// Wakes a stream, and lets it tell the application something.
    pub fn with_stream(&mut self, id: StreamId, sink: &mut Sink<'_>, act: impl FnOnce(&mut Stream, &mut Outlet<'_>)) {
        self.wake(id);
        act(&mut self.streams[id.index()], &mut sink.outlet(&self.directory, self.slot));
    }

    /// Brings up to date how far the streams have got, and lets them rest.
    pub fn update_progress(&mut self, now: Instant, clock: &PublisherClock) {
        Vec::from_iter(self.awake.iter()).into_iter().for_each(|id| self.update_progress_of(now, id, clock));
    }

    #[inline]
    fn update_progress_of(&mut self, now: Instant, id: StreamId, clock: &PublisherClock) {
        debug_assert!(self.errands.contains(id) || !self.streams[id.index()].has_errand());
        let (stream, (until, newest)) = (&mut self.streams[id.index()], self.listings.of(id));
        stream.progress.note_claim(until, newest, stream.next().seq);
        stream.progress.update(stream.next().seq);
        if stream.has_had_all(newest) && stream.lag(now, clock) == clock.age(now, until) {
            self.awake.remove(id);
            self.resting.insert(id);
        }
    }

    /// Brings one stream up to date, and returns its lag if it is wanted.
    pub fn updated_lag(&mut self, now: Instant, id: StreamId, clock: &PublisherClock) -> Option<Duration> {
        if !self.awake.contains(id) {
            return self.rested_until(id).map(|until| clock.age(now, until));
        }
        self.update_progress_of(now, id, clock);
        Some(self.streams[id.index()].lag(now, clock))
    }

    /// If a stream rests, the uptime before which everything has left it.
    pub fn rested_until(&self, id: StreamId) -> Option<Duration> {
        self.resting.contains(id).then(|| self.listings.of(id).0)
    }

    /// The runs of streams in which any rests, each with that uptime.
    pub fn resting_runs(&self) -> impl Iterator<Item = (Range<usize>, Duration)> {
        self.listings.runs().filter(|(run, _)| self.resting.has_any_of(run.clone()))
    }

    pub fn lanes_wanted(&self) -> Vec<Group> {
        self.routes.lanes_wanted()
    }

    /// A bit for each stream that is wanted, as far as so many bytes go.
    pub fn interests(&self, max_bytes: usize) -> Vec<u8> {
        let bits = |eight: &[Stream]| {
            eight.iter().rev().fold(0, |byte, it| byte << 1 | u8::from(it.interest() != Interest::None))
        };
        self.streams.chunks(8).take(max_bytes).map(bits).collect()
    }

    /// On the wanted streams.
    pub fn messages_per_second(&self) -> f64 {
        self.routes.wanted_rate()
    }

    pub fn routes(&self) -> &RouteTable {
        &self.routes
    }

    pub fn shadow_of(&self, stream: StreamId) -> Group {
        self.routes.shadow_of(stream)
    }

    pub fn backlog(&self) -> Backlog {
        self.awake().fold(Backlog::default(), |sum, (_, stream)| Backlog {
            messages: sum.messages.saturating_add(stream.missing()),
            unassembled_bytes: sum.unassembled_bytes + stream.unassembled_bytes(),
        })
    }

    /// The next message of each stream, as far as the last stream that has moved.
    pub fn cursors(&self) -> Box<[u64]> {
        let unnamed = self.former_cursors.iter().copied().skip(self.streams.len());
        let mut cursors = Vec::from_iter(self.streams.iter().map(|stream| stream.next().seq).chain(unnamed));
        while cursors.pop_if(|next| *next == 1).is_some() {}
        cursors.into()
    }

    /// Whether it has settled every topic that so many items of the catalog retire, or that any heartbeat has called forgotten.
    pub fn has_forgotten(&self, items: u32) -> bool {
        let (kept, items) = (self.directory.topic_count(), items.max(self.turnover.forgotten));
        (kept >= items || !self.name_scan.may_lack_wanted(kept, items)) && !self.turnover.remembers_any_of(items)
    }

    /// Starts to bring what a record of this topic will touch into the cache.
    #[inline(always)]
    pub fn prefetch(&self, topic: TopicId) {
        if let Some(id) = self.directory.prefetch(topic) {
            lineside_prefetch::item(&self.streams, id.index(), Stream::BUSY_BYTES);
        }
    }

    /// Says whether any of the records' streams is left with a hole.
    #[inline]
    pub fn receive<'a>(&mut self, records: impl IntoIterator<Item = Record<'a>>, sink: &mut Sink<'_>) -> bool {
        let outlet = &mut sink.outlet(&self.directory, self.slot);
        let mut has_hole = false;
        for record in records {
            outlet.counters.records_received += 1;
            if let Some(id) = self.directory.stream_of(record.topic) {
                let stream = &mut self.streams[id.index()];
                if self.resting.remove(id) {
                    self.awake.insert(id);
                    stream.end_rest(self.listings.of(id));
                }
                stream.receive(&record, outlet);
                has_hole |= stream.has_hole();
            } else if record.topic.0 >= self.directory.topic_count() && self.had_all_names_at.is_some() {
                self.nameless.keep(&record, outlet.hold);
            }
        }
        has_hole
    }

    /// More names have come.
    pub fn receive_nameless(&mut self, sink: &mut Sink<'_>) {
        let nameless = self.nameless.take_before(self.directory.topic_count(), sink.hold);
        self.receive(nameless.records(), sink);
    }

    pub fn drop_held(&mut self, hold: &mut Hold) {
        self.streams.iter_mut().for_each(|stream| stream.drop_held(hold));
        self.nameless.clear(hold);
    }

    /// A silent publisher may never finish its large messages, and others may be waiting for the room.
    pub fn abandon_assemblies(&mut self, hold: &mut Hold) {
        self.streams.iter_mut().for_each(|stream| stream.abandon_assembly(hold));
    }

    /// Nor may one that cannot be asked finish those with a piece missing.
    pub fn abandon_stuck_assemblies(&mut self, hold: &mut Hold) {
        self.streams.iter_mut().filter(|stream| stream.has_hole()).for_each(|stream| stream.abandon_assembly(hold));
    }

    /// Goes on with the deliveries that were put off, and says whether there were any.
    pub fn deliver_deferred(&mut self, sink: &mut Sink<'_>) -> bool {
        let outlet = &mut sink.outlet(&self.directory, self.slot);
        self.awake.iter().fold(false, |any, id| self.streams[id.index()].deliver_deferred(0, outlet) | any)
    }

    /// Lets the streams that have room at last try again, and says whether there were any.
    pub fn resume_parked(&mut self, hold: &mut Hold) -> bool {
        for id in self.awake.iter() {
            if hold.is_loan_due() {
                self.streams[id.index()].drop_held(hold);
            }
        }
        self.awake.iter().fold(false, |any, id| self.streams[id.index()].resume(hold) | any)
    }

    pub fn release(&mut self, hold: &mut Hold, topic_room: &mut usize) {
        self.streams.iter_mut().for_each(|stream| stream.ignore(hold));
        self.nameless.clear(hold);
        *topic_room += self.directory.places();
    }
}
