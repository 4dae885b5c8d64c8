//! How far a stream has got, and what it lacks.

use std::num::NonZeroU64;
use std::ops::Range;
use std::time::Duration;

use crate::subscriber::freshness::{Progress, PublisherClock};
use crate::subscriber::streams::JoinPoint;
use crate::subscriber::streams::assembly::Assembly;
use crate::subscriber::streams::bounds::Bounds;
use crate::subscriber::streams::endings::Endings;
use crate::subscriber::streams::reorder_buffer::ReorderBuffer;
use crate::subscriber::streams::sink::{Outlet, Subject};
use crate::subscriber::streams::skips::Skips;
use crate::wire::Stamp;
use crate::{Instant, Position, StreamId, TopicId};

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[repr(u8)]
pub enum Interest {
    None,
    /// Wanted, but the publisher has yet to say where the subscription begins. Records are held until then.
    Locating(JoinPoint),
    Following,
}

/// A subscription that may reach behind `next`, until the publisher has said how far.
#[derive(Debug)]
pub(super) struct Rewind {
    pub(super) join: JoinPoint,
    pub(super) start: Stamp,
    /// The most that it can be owed of what the stream has passed.
    pub(super) within: Range<u64>,
    /// No skip before this is named. Older ones are not recorded exactly, so they count only if it may reach them.
    pub(super) names_from: u64,
    /// The stream's `listed` at the call or, if that is too late to be a bound, its `last_shown`.
    pub(super) listed: (Stamp, u64),
}

impl Rewind {
    /// It reaches no message before this.
    pub(super) fn earliest(&self) -> u64 {
        self.within.start.max(self.listed_before(self.start).map_or(0, |seq| seq + 1))
    }

    /// A message that is older than this stamp, as are all before it.
    pub(super) fn listed_before(&self, start: Stamp) -> Option<u64> {
        (self.listed.0 < start).then_some(self.listed.1)
    }
}

/// What every record needs comes first, as far as the start of `progress`, so that it takes few cache lines.
#[derive(Debug)]
#[repr(C, align(64))]
pub struct Stream {
    /// Everything before this has been delivered, reported lost, or was never owed.
    pub(super) next: Position,
    /// Everything before this is known to have been published.
    pub(super) known: Position,
    /// The end of a snapshot. It goes no further.
    pub(super) stop: u64,
    /// The application has been told nothing of this message or any later, so a rewind may bring `next` back here.
    pub(super) told_until: u64,
    /// The last message that went to the application, or 0, after a stamp that is no older than its own.
    pub(super) last_shown: (Stamp, u64),
    /// Present while any of its topics is retired and not forgotten.
    pub(super) endings: Option<Box<Endings>>,
    /// The message at `next`, if that is large and has begun to come.
    pub(super) assembly: Option<Box<Assembly>>,
    pub(super) held: ReorderBuffer,
    /// The message at `next` is large, and waits for so many bytes. Asking meanwhile would crowd out those that have room.
    pub(super) parked_for: Option<u32>,
    pub(super) interest: Interest,
    pub(super) skips: Skips,
    pub bounds: Bounds,
    pub progress: Progress,
    /// The last message that came and was wanted by no subscription, or 0.
    pub last_unwanted: u64,
    pub(super) rewind: Option<Box<Rewind>>,
    /// The first message that was in the window at the latest heartbeat.
    pub(super) oldest: u64,
    /// How many of its messages have left the window before they came.
    pub expired: u64,
    /// That heartbeat's time, and the last message that it listed.
    pub(super) listed: (Stamp, u64),
    /// Nothing before this is owed, rewinds aside. It stands in for the start if the publisher dies before naming that.
    pub(super) owed_from: u64,
    /// One more than the message at which its open notice began, unless its epoch has been back or has listed it since.
    pub(super) left_open_at: Option<NonZeroU64>,
    pub id: StreamId,
    /// The record at `next` is held, and waits only for the next turn.
    pub(super) is_deferred: bool,
    /// Records before this have been dropped for want of room. No lane will bring them again.
    pub(super) dropped_until: Position,
    /// An uptime of the publisher's before which the stream had no messages.
    pub born_after: Duration,
}

// A desk may know a quarter of a million, and each further cache line would take 16 MiB.
const _: () = assert!(size_of::<Stream>() <= 7 * 64);

impl Stream {
    /// Every record needs so many of its first bytes.
    pub const BUSY_BYTES: usize = std::mem::offset_of!(Self, progress) + size_of::<Stamp>();

    /// Whether any of its messages has gone to the application.
    pub fn has_delivered(&self) -> bool {
        self.last_shown.1 > 0
    }

    /// `born_after` is given if it is known to have been declared after we met the epoch.
    pub fn new(id: StreamId, born_after: Option<Duration>) -> Self {
        let start = Position::start_of(1);
        Self {
            id,
            interest: Interest::None,
            progress: Progress::new(born_after.unwrap_or_default()),
            stop: u64::MAX,
            told_until: 1,
            last_shown: (Stamp(0), 0),
            endings: None,
            last_unwanted: 0,
            bounds: Bounds::default(),
            skips: Skips::default(),
            rewind: None,
            oldest: 1,
            expired: 0,
            listed: (Stamp(0), 0),
            next: start,
            known: start,
            owed_from: 1,
            left_open_at: None,
            held: ReorderBuffer::default(),
            assembly: None,
            parked_for: None,
            is_deferred: false,
            dropped_until: start,
            born_after: born_after.unwrap_or_default(),
        }
    }

    /// The same, but with everything before this message already told.
    pub fn resumed_at(self, next: u64) -> Self {
        Self { next: Position::start_of(next), known: Position::start_of(next), told_until: next, ..self }
    }

    /// One that is owed these messages, which no lane will bring, and nothing after them.
    pub fn for_snapshot(id: StreamId, topic: TopicId, messages: Range<u64>) -> Self {
        let (next, known) = (Position::start_of(messages.start), Position::start_of(messages.end));
        let (stop, bounds, interest) = (messages.end, Bounds::until_stop(topic), Interest::Following);
        Self { next, known, stop, bounds, dropped_until: known, interest, ..Self::new(id, None) }
    }

    pub fn interest(&self) -> Interest {
        self.interest
    }

    pub fn next(&self) -> Position {
        self.next
    }

    /// The first message that it has not heard of, whole or in part.
    pub fn unheard_of(&self) -> u64 {
        self.known.seq
    }

    /// Everything before this should have arrived.
    #[inline]
    pub fn due(&self) -> Position {
        self.known.min(Position::start_of(self.stop))
    }

    pub fn dropped_until(&self) -> Position {
        self.dropped_until
    }

    /// Whether something is owed, has not been delivered, and is worth asking for.
    #[inline]
    pub fn has_hole(&self) -> bool {
        self.next < self.known
            && self.next < self.due()
            && self.interest == Interest::Following
            && !self.is_parked()
            && (!self.is_deferred || self.due().seq - self.next.seq > self.ends_arrived())
    }

    /// How many undelivered messages have their last piece here, be it held or in the assembly.
    fn ends_arrived(&self) -> u64 {
        self.held.messages() + u64::from(self.assembly.as_ref().is_some_and(|it| it.has_last()))
    }

    /// Whether everything known to be owed has been delivered or reported lost.
    pub fn is_settled(&self) -> bool {
        self.next >= self.known && self.interest == Interest::Following && self.rewind.is_none()
    }

    /// Whether it has passed this message, and has nothing to ask, fetch, put together or let go of.
    #[inline]
    pub fn has_had_all(&self, newest: u64) -> bool {
        self.is_settled()
            && self.next.seq > newest
            && self.next.piece == 0
            && self.bounds.ending_count() == 0
            && self.endings.as_ref().is_none_or(|it| !it.needs_review)
    }

    /// Whether it has, or will have, a start to find or a topic to let go of.
    pub fn has_errand(&self) -> bool {
        self.question().is_some()
            || self.bounds.ending_count() > 0
            || self
                .endings
                .as_ref()
                .is_some_and(|it| self.interest != Interest::None && (it.needs_review || it.next().is_some()))
    }

    /// It has passed all that was published before this uptime, which ends with this message.
    #[cold]
    pub fn end_rest(&mut self, (until, newest): (Duration, u64)) {
        self.progress.note_claim(until, newest, self.next.seq);
        self.progress.update(self.next.seq);
    }

    /// Whether it has had all that was owed to the subscriptions up to this time, which is after its epoch's close.
    pub fn is_settled_until(&self, time: Instant) -> bool {
        let has_all = self.next >= self.known || self.interest != Interest::Following;
        self.is_settled() || (has_all && self.asks_only_after(time))
    }

    /// The topics that have ended, and are owed nothing more.
    pub fn finished_topics(&self) -> Vec<TopicId> {
        if self.bounds.ending_count() == 0 || self.is_rewinding() {
            return Vec::new();
        }
        self.bounds.finished(self.next.seq >= self.stop)
    }

    pub fn is_rewinding(&self) -> bool {
        self.rewind.is_some()
    }

    /// The age of the oldest message that could be owed and not handed over. A rewind counts from its call.
    #[inline]
    pub fn lag(&self, now: Instant, clock: &PublisherClock) -> Duration {
        let of_rewind =
            |it: &Rewind| clock.age(now, it.start.uptime()).min((now - it.join.since).saturating_add(it.join.rewind));
        self.progress.lag(now, clock).max(self.rewind.as_deref().map_or(Duration::ZERO, of_rewind))
    }

    /// The same, but never longer than the call was ago. The stream is known to have passed the uptime `rested_until`.
    pub fn waited_for(&self, now: Instant, rested_until: Duration, clock: &PublisherClock) -> Duration {
        let lag = clock.age(now, self.progress.reached(self.next.seq).max(rested_until));
        let of_rewind = self.rewind.as_ref().map_or(Duration::ZERO, |it| now - it.join.since);
        lag.min(now - self.progress.wanted_since()).max(of_rewind)
    }

    /// About how many messages are owed and have not arrived.
    pub fn missing(&self) -> u64 {
        if self.has_hole() { (self.due().seq - self.next.seq).saturating_sub(self.held.messages()) } else { 0 }
    }

    /// About how much of the large message that it is stuck in has yet to be put together.
    pub fn unassembled_bytes(&self) -> usize {
        self.assembly.as_ref().filter(|_| self.has_hole()).map_or(0, |it| it.lacking_bytes)
    }

    /// The stretches before `until` that have not arrived, in order.
    pub fn holes(&self, until: Position) -> impl Iterator<Item = Range<Position>> {
        let until = if self.is_parked() { self.next } else { until };
        let placed = self.assembly.iter().flat_map(|it| it.spans(self.next));
        let arrived = placed.chain(self.held.spans()).take_while(move |span| span.start < until);
        let between = arrived
            .chain([until..until])
            .scan(self.next, |from, arrived| Some(std::mem::replace(from, arrived.end)..arrived.start));
        between.filter(|hole| hole.start < hole.end)
    }

    /// The application will be told of the messages before this.
    pub(super) fn keep(&mut self, until: u64) {
        self.told_until = self.told_until.max(until);
    }

    /// Takes in a heartbeat.
    pub fn learn_of(&mut self, newest: u64) {
        self.left_open_at = None;
        self.known = self.known.max(Position::start_of(newest + 1));
    }

    pub fn note_listing(&mut self, uptime: Duration, newest: u64) {
        self.listed = (Stamp::at(uptime), newest);
    }

    /// Whether a whole message is owed, and has not arrived.
    pub fn lacks_a_message(&self) -> bool {
        self.interest == Interest::Following && self.next.seq < self.due().seq && !self.is_deferred
    }

    pub fn subject(&self, only: Option<TopicId>) -> Subject {
        let since = self.progress.owed_from(self.next.seq);
        Subject { stream: self.id, ends_next: self.next_ending().map(|it| it.topic), only, since }
    }

    fn is_parked(&self) -> bool {
        self.parked_for.is_some()
    }

    /// Whether it is owed nothing more on any topic, and only waits to be let go.
    pub(super) fn has_finished(&self, outlet: &Outlet<'_>) -> bool {
        self.bounds.ending_count() == outlet.wanted_topics(self.id)
            && self.finished_topics().len() == self.bounds.ending_count()
    }
}
