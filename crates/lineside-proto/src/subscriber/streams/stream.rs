//! One stream at the subscriber. This is where the first two promises are kept.
//!
//! `told_until` only moves forward, and only by delivering the record at `next` or by reporting a loss. So whatever
//! arrives, by whatever path and however often, each message comes out once, in order, or is named in a notice.

#[cfg(test)]
mod model;

use std::ops::Range;
use std::time::Duration;

use super::assembly::Assembly;
use super::bounds::Bounds;
use super::endings::{Ending, Endings};
use super::reorder_buffer::ReorderBuffer;
use super::sink::{Outlet, Subject};
use super::skips::Skips;
use super::{Hold, JoinPoint};
use crate::subscriber::freshness::{Progress, PublisherClock};
use crate::subscriber::presence::Contact;
use crate::wire::{Record, Stamp};
use crate::{Cause, Instant, Position, StreamId, TopicId};

/// A rewind can pass millions of skips, and live messages wait behind its notices. So once this many of them wait, a
/// stream that has more than a few to give gives one for each topic instead.
const MOST_WAITING_NOTICES: usize = 4096;
const LEAST_NOTICES: usize = 16;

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
struct Rewind {
    join: JoinPoint,
    start: Stamp,
    /// The most that it can be owed of what the stream has passed.
    within: Range<u64>,
    /// No skip before this is named. Older ones had left the window, and are not recorded exactly.
    names_from: u64,
    /// The stream's `listed` at the call or, if that is too late to be a bound, its `last_shown`.
    listed: (Stamp, u64),
}

impl Rewind {
    /// A message that is older than this stamp, as are all before it.
    fn listed_before(&self, start: Stamp) -> Option<u64> {
        (self.listed.0 < start).then_some(self.listed.1)
    }
}

/// What every record needs comes first, to share a cache line.
#[derive(Debug)]
#[repr(C, align(64))]
pub struct Stream {
    /// Everything before this has been delivered, reported lost, or was never owed.
    next: Position,
    /// Everything before this is known to have been published.
    known: Position,
    held: ReorderBuffer,
    interest: Interest,
    pub progress: Progress,
    /// The end of a snapshot. It goes no further.
    stop: u64,
    /// The application has been told nothing of this message or any later, so a rewind may bring `next` back here.
    told_until: u64,
    /// The last message that went to the application, or 0, after a stamp that is no older than its own.
    last_shown: (Stamp, u64),
    /// Present while any of its topics is retired and not forgotten.
    endings: Option<Box<Endings>>,
    /// The last message that came and was wanted by no subscription, or 0.
    pub last_unwanted: u64,
    pub bounds: Bounds,
    skips: Skips,
    rewind: Option<Box<Rewind>>,
    /// The first message that was in the window at the latest heartbeat.
    oldest: u64,
    /// That heartbeat's time, and the last message that it listed.
    listed: (Stamp, u64),
    /// Nothing before this is owed, rewinds aside. It stands in for the start if the publisher dies before naming that.
    owed_from: u64,
    /// Where its open notice began, unless its epoch has been back or has listed it since.
    left_open_at: Option<u64>,
    id: StreamId,
    /// The record at `next` is held, and waits only for the next turn.
    is_deferred: bool,
    /// The message at `next`, if that is large and has begun to come.
    assembly: Option<Box<Assembly>>,
    /// The message at `next` is large, and waits for so many bytes. Asking meanwhile would crowd out those that have room.
    parked_for: Option<u32>,
    /// Records before this have been dropped for want of room. No lane will bring them again.
    dropped_until: Position,
    /// An uptime of the publisher's before which the stream had no messages.
    pub born_after: Duration,
}

impl Stream {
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

    /// One that is owed these messages, which no lane will bring, as if its topic had been dropped after the last.
    pub fn for_snapshot(id: StreamId, topic: TopicId, messages: Range<u64>) -> Self {
        let (next, known) = (Position::start_of(messages.start), Position::start_of(messages.end));
        let (stop, bounds, interest) = (messages.end, Bounds::parting(topic), Interest::Following);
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
            && self.bounds.parting_count() == 0
            && self.endings.as_ref().is_none_or(|it| !it.needs_review)
    }

    /// Whether it has, or will have, a start to find or a topic to let go of.
    pub fn has_errand(&self) -> bool {
        self.question().is_some()
            || self.bounds.parting_count() > 0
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

    /// Whether it has something to ask, and only for subscriptions that began after this time.
    pub fn asks_only_after(&self, time: Instant) -> bool {
        self.question().is_some_and(|join| join.since > time)
            && !matches!(self.interest, Interest::Locating(join) if join.since <= time)
    }

    /// Whether it has had all that was owed to the subscriptions up to this time, which is after its epoch's close.
    pub fn is_settled_until(&self, time: Instant) -> bool {
        let has_all = self.next >= self.known || self.interest != Interest::Following;
        self.is_settled() || (has_all && self.asks_only_after(time))
    }

    /// The dropped topics that are owed nothing more.
    pub fn parted(&mut self) -> Vec<TopicId> {
        if self.bounds.parting_count() == 0 || self.is_rewinding() {
            return Vec::new();
        }
        let has_stopped = self.next.seq >= self.stop;
        self.bounds.parted_by(if has_stopped { Duration::MAX } else { self.progress.settled(self.next.seq) })
    }

    pub fn rewinds_to(&self, uptime: Duration) -> bool {
        self.rewind.as_ref().is_some_and(|rewind| rewind.start.uptime() <= uptime)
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

    pub fn want(&mut self, join: JoinPoint) {
        self.endings.iter_mut().for_each(|it| it.needs_review = true);
        match self.interest {
            Interest::None => self.interest = Interest::Locating(join),
            Interest::Locating(earlier) => self.interest = Interest::Locating(earlier.earliest(join)),
            Interest::Following => {}
        }
        if let Interest::Locating(join) = self.interest {
            self.progress.owe_from(join.since, join.rewind);
        }
    }

    /// A new subscription, which `want` has been told of, is owed what was published from `start` on.
    pub fn rewind(&mut self, join: JoinPoint, start: Stamp) {
        let is_following = self.interest == Interest::Following;
        if is_following && self.skips.is_empty() {
            return;
        }
        let within = self.oldest..if is_following { self.next.seq } else { u64::MAX };
        let listed = if self.listed.0 < start { self.listed } else { self.last_shown };
        self.rewind = Some(Box::new(match self.rewind.take() {
            Some(earlier) => Rewind {
                join: earlier.join.earliest(join),
                start: earlier.start.min(start),
                within: earlier.within.start..within.end.max(earlier.within.end),
                names_from: earlier.names_from,
                listed: earlier.listed,
            },
            None => Rewind { join, start, within, names_from: self.oldest, listed },
        }));
    }

    /// The same for an old subscription that may have begun late. It is also owed what has since left the window.
    pub fn begin_again(&mut self, join: JoinPoint, start: Stamp) {
        self.rewind(join, start);
        self.rewind.iter_mut().for_each(|rewind| rewind.names_from = 0);
    }

    /// The moment that the publisher must turn into a message number.
    pub fn question(&self) -> Option<JoinPoint> {
        let start = if let Interest::Locating(join) = self.interest { Some(join) } else { None };
        self.rewind.as_ref().map(|rewind| rewind.join).or(start)
    }

    /// An answer about a moment that no longer holds does nothing.
    pub fn answer(&mut self, asked: JoinPoint, seq: u64, outlet: &mut Outlet<'_>) {
        if let Some(rewind) = self.rewind.take_if(|rewind| rewind.join == asked) {
            self.go_back(seq, &rewind, outlet);
        }
        if self.interest == Interest::Locating(asked) && self.rewind.is_none() {
            self.start_at(seq, outlet);
        }
    }

    /// The publisher was gone by this uptime, and cannot say how far a rewind reaches. It may be all of the window.
    pub fn assume_whole_rewind(&mut self, gone_by: Duration, outlet: &mut Outlet<'_>) {
        if let Some(rewind) = self.rewind.take_if(|rewind| rewind.start.uptime() <= gone_by) {
            let first = rewind.within.start.max(rewind.listed_before(rewind.start).map_or(0, |seq| seq + 1));
            self.owed_from = self.owed_from.min(first);
            self.go_back(first, &rewind, outlet);
        }
    }

    /// These messages, which ascend and were waiting for the application, have been withdrawn.
    pub fn withdraw(&mut self, messages: &[u64]) {
        messages.iter().for_each(|&seq| self.skips.add(seq..seq + 1));
        while messages.first().is_some_and(|&first| first < self.told_until) && self.skips.has(self.told_until - 1) {
            self.told_until -= 1;
        }
        self.last_shown.1 = self.last_shown.1.min(self.told_until - 1);
    }

    /// The application will be told of the messages before this.
    fn keep(&mut self, until: u64) {
        self.told_until = self.told_until.max(until);
    }

    /// Every message up to `newest` is of a topic whose name we know, and none was wanted when it was published.
    pub fn pass_over(&mut self, newest: u64) {
        self.owed_from = self.owed_from.max(newest + 1);
    }

    /// The message after the last that is known to be from before this stamp. A start that errs early need go no further back.
    pub fn first_since(&self, start: Stamp) -> u64 {
        let listed = self.rewind.as_ref().and_then(|it| it.listed_before(start));
        self.held.last_before(start).max(listed).map_or(0, |seq| seq + 1)
    }

    /// For a stream that must start without the publisher's word. What it holds may have waited in a socket for any
    /// time, or be a recording, but its stamps are true.
    ///
    /// Holes from `unnamed_from` on stay owed, though they precede the stream's subscription. The unwanted messages
    /// between them go too, so that one notice covers them all and the numbers do not skip.
    pub fn drop_history(&mut self, unnamed_from: Stamp, contact: &Contact, hold: &mut Hold) {
        let Interest::Locating(join) = self.interest else { return };
        let start = join.start(contact);
        self.bounds.set_floor(start);
        self.owed_from = self.owed_from.max(self.first_since(start.min(unnamed_from)));
        self.held.drop_before(self.owed_from.max(self.first_since(start)), hold);
    }

    /// A wanted topic has been added. However old its subscription, it has no message among those passed over.
    pub fn skip_passed_over(&mut self) {
        if self.interest == Interest::None {
            self.skip_to(self.owed_from);
        }
    }

    /// `next` is remembered, so that subscribing again cannot deliver anything twice.
    pub fn ignore(&mut self, hold: &mut Hold) {
        (self.interest, self.rewind) = (Interest::None, None);
        self.drop_held(hold);
        self.abandon_assembly(hold);
    }

    pub fn start_at(&mut self, seq: u64, outlet: &mut Outlet<'_>) {
        if let Interest::Locating(_) = self.interest {
            self.interest = Interest::Following;
            self.skip_to(seq);
            self.rewind.take_if(|_| self.skips.is_empty());
            self.pass_endings_again(outlet);
            self.deliver_held(0, outlet);
        }
    }

    /// Takes in a heartbeat.
    pub fn learn_of(&mut self, newest: u64) {
        self.left_open_at = None;
        self.known = self.known.max(Position::start_of(newest + 1));
    }

    pub fn note_listing(&mut self, uptime: Duration, newest: u64) {
        self.listed = (Stamp::at(uptime), newest);
    }

    /// By a heartbeat, the window begins with message `oldest`, and none that follows is older than this uptime.
    pub fn learn_of_window(&mut self, oldest: u64, uptime: Duration, outlet: &mut Outlet<'_>) {
        self.oldest = oldest;
        self.skips.expire_before(self.rewind.as_ref().map_or(oldest, |rewind| rewind.within.start));
        self.settle_before(oldest, Cause::Expired, outlet);
        if self.interest == Interest::Following {
            self.progress.note_expiry(uptime);
        }
    }

    #[inline]
    pub fn receive(&mut self, record: &Record<'_>, outlet: &mut Outlet<'_>) {
        if self.interest == Interest::None {
            outlet.counters.records_unwanted += 1;
            return;
        }
        let is_news = record.position >= self.known;
        self.known = self.known.max(record.end());
        if record.position.seq > self.next.seq
            && let Some(seq) = outlet.first_needed(record)
        {
            self.settle_before(seq, Cause::Expired, outlet);
        }
        if self.interest == Interest::Following && self.next.seq < self.stop && self.deliver(record, outlet) {
            if !self.held.is_empty() {
                self.deliver_held(0, outlet);
            }
        } else if record.position < self.next || (!is_news && self.held.contains(record.position)) {
            outlet.counters.records_duplicate += 1;
        } else {
            self.hold(record, outlet);
        }
    }

    /// Gives up on whatever is missing before message `seq`, and delivers what did arrive, with notices in between.
    pub fn settle_before(&mut self, seq: u64, cause: Cause, outlet: &mut Outlet<'_>) {
        let seq = seq.min(self.stop);
        if self.next.seq < seq {
            self.deliver_deferred(seq, outlet);
        }
        while self.interest == Interest::Following && self.next.seq < seq && !self.has_parted(outlet) {
            self.abandon_assembly(outlet.hold);
            // A start can err early. What is known to precede the subscription goes without a word, but only before
            // the first notice: the application counts on every number from there.
            if let Some(unowed) = self.bounds.floor().and_then(|floor| self.held.last_before(floor))
                && unowed >= self.next.seq
            {
                self.skip_to(unowed + 1);
            } else {
                let resume = self.held.first_message_from(self.next.seq + 1).map_or(seq, |first| first.min(seq));
                let resume = self.next_ending().map_or(resume, |it| resume.min(it.last.max(self.next.seq) + 1));
                self.bounds.remove_floor();
                self.report_loss(self.next.seq, Some(resume - 1), cause, outlet);
                self.next = Position::start_of(resume);
            }
            self.pass_endings(outlet);
            self.deliver_held(seq, outlet);
        }
    }

    /// Goes on with a delivery that was put off, at least as far as message `seq`. Says whether there was one.
    pub fn deliver_deferred(&mut self, seq: u64, outlet: &mut Outlet<'_>) -> bool {
        let is_due = std::mem::take(&mut self.is_deferred) && self.interest == Interest::Following;
        if is_due {
            self.deliver_held(seq, outlet);
        }
        is_due
    }

    /// Whether a whole message is owed, and has not arrived.
    pub fn lacks_a_message(&self) -> bool {
        self.interest == Interest::Following && self.next.seq < self.due().seq && !self.is_deferred
    }

    /// Gives up one hole after another before message `until`, while the earliest uptime at which it can have been
    /// published fails the test.
    pub fn give_up_holes_while(&mut self, is_too_old: impl Fn(Duration) -> bool, until: u64, outlet: &mut Outlet<'_>) {
        while self.lacks_a_message()
            && self.next.seq < until
            && is_too_old(self.progress.owed_from(self.next.seq).uptime())
            && !self.has_parted(outlet)
        {
            let end = self.held.first_message_from(self.next.seq + 1).unwrap_or(self.known.seq);
            self.settle_before(end.min(until), Cause::TooOld, outlet);
        }
    }

    /// Gives up on all that is known to be missing, because the publisher has been silent for a whole window.
    pub fn expire(&mut self, heard_at: Instant, outlet: &mut Outlet<'_>) {
        // A subscription made since it was last heard is owed none of that.
        let predates_silence = matches!(self.interest, Interest::Locating(join) if join.since <= heard_at);
        if !self.held.is_empty() || (predates_silence && self.known.seq > self.owed_from) {
            self.start_at(self.owed_from, outlet);
        }
        self.settle_before(self.known.seq, Cause::Expired, outlet);
    }

    /// Gives up on what was published before this uptime, as the last heartbeat or a record that is held shows.
    /// A snapshot outlives the window, and expires whole.
    pub fn expire_before(&mut self, edge: Duration, outlet: &mut Outlet<'_>) {
        if self.interest == Interest::Following && self.next < self.known && self.stop == u64::MAX {
            let claimed = self.progress.newest_before(edge).map(|newest| newest + 1);
            let held = self.held.last_run_before(Stamp::at(edge));
            self.settle_before(claimed.max(held).unwrap_or_default(), Cause::Expired, outlet);
        }
    }

    /// Settles everything, because the epoch is over. Unless its end is known exactly, the last notice is open.
    pub fn end(&mut self, is_exact: bool, outlet: &mut Outlet<'_>) {
        let interest = self.interest;
        self.start_at(self.owed_from, outlet);
        if self.interest == Interest::Following {
            self.settle_before(self.known.seq, Cause::PublisherGone, outlet);
            self.abandon_assembly(outlet.hold);
            self.drop_held(outlet.hold);
            if !is_exact {
                self.leave_open(outlet);
            }
        }
        // If the epoch was only cut off, it can still say where the subscription began.
        self.interest = interest;
    }

    /// Its epoch has closed, and the subscriptions that it asks about came later. They are owed nothing but their rewinds.
    pub fn pass_over_all(&mut self) {
        if self.interest != Interest::Following {
            self.pass_over(self.known.seq - 1);
        }
    }

    /// Gives the open notice, unless that stands already.
    pub fn leave_open(&mut self, outlet: &mut Outlet<'_>) {
        self.deliver_deferred(u64::MAX, outlet);
        if self.interest == Interest::None || self.has_parted(outlet) {
            return;
        }
        if self.interest != Interest::Following {
            self.skip_to(self.owed_from);
        }
        if self.left_open_at.replace(self.next.seq) != Some(self.next.seq) {
            self.report_loss(self.next.seq, None, Cause::PublisherGone, outlet);
        }
    }

    pub fn withdraw_open_notice(&mut self) {
        self.left_open_at = None;
    }

    /// Names all that is left, even what has arrived. Unless its end is known exactly, the notice is open.
    pub fn forgo(&mut self, is_exact: bool, outlet: &mut Outlet<'_>) {
        self.deliver_deferred(u64::MAX, outlet);
        if !is_exact {
            self.report_loss(self.next.seq, None, Cause::PublisherGone, outlet);
        } else if self.next.seq < self.known.seq {
            self.report_loss(self.next.seq, Some(self.known.seq - 1), Cause::PublisherGone, outlet);
            self.next = Position::start_of(self.known.seq);
        }
    }

    /// If this answers its rewind, that reaches no further back than message `seq`. Says whether it does, and reaches the close.
    pub fn narrow_rewind(&mut self, asked: JoinPoint, seq: u64, closed_at: Duration) -> bool {
        let rewind = self.rewind.as_mut().filter(|it| it.join == asked && it.start.uptime() <= closed_at);
        rewind.map(|it| it.within.start = it.within.start.max(seq.min(self.known.seq))).is_some()
    }

    /// Names all that is untold of the last window, if a rewind reaches back to the close.
    pub fn forgo_rewind(&mut self, closed_at: Duration, is_exact: bool, outlet: &mut Outlet<'_>) {
        if let Some(rewind) = self.rewind.take_if(|rewind| rewind.start.uptime() <= closed_at) {
            self.go_back(rewind.within.start, &rewind, outlet);
            self.skip_to(rewind.within.start);
            self.forgo(is_exact, outlet);
        }
    }

    /// One of its topics has been retired.
    pub fn retire(&mut self, ending: Ending, outlet: &mut Outlet<'_>) {
        self.endings.get_or_insert_default().add(ending);
        self.pass_endings(outlet);
    }

    /// A topic may have been taken up whose end it has passed, and which no rewind will bring it back to.
    #[inline]
    pub fn review_endings(&mut self, outlet: &mut Outlet<'_>) {
        if self.endings.as_ref().is_some_and(|it| it.needs_review) && !self.is_rewinding() {
            self.pass_endings_again(outlet);
        }
    }

    /// The publisher has forgotten a wanted topic, which it had retired by this stamp. If it is not known where that
    /// ended, the notice is open.
    pub fn give_up_topic(&mut self, topic: TopicId, retired_by: Stamp, outlet: &mut Outlet<'_>) {
        // No answer to a rewind can speak of its messages any more.
        self.assume_whole_rewind(retired_by.uptime(), outlet);
        let ending = self.endings.as_ref().and_then(|it| it.of(topic, retired_by));
        let last = ending.map(|it| it.last).or_else(|| self.held.last_before(retired_by)).unwrap_or_default();
        self.learn_of(last);
        self.settle_before(last + 1, Cause::Expired, outlet);
        if self.interest != Interest::Following {
            self.skip_to(self.owed_from);
            if self.next.seq <= last {
                self.report_loss(self.next.seq, Some(last), Cause::Expired, outlet);
                self.next = Position::start_of(last + 1);
            }
        }
        if ending.is_none() && !self.has_parted(outlet) {
            let subject =
                Subject { ends_next: Some(topic), ..self.subject(outlet.shares_stream(topic).then_some(topic)) };
            outlet.loss(subject, (self.next.seq, None), Cause::Expired, 0);
        }
        if self.bounds.admit(topic, retired_by) {
            match ending {
                Some(ending) => self.tell_ending(ending, outlet),
                None => outlet.retired(topic, retired_by),
            }
        }
    }

    /// The last message that it had when a topic was retired.
    pub fn last_of(&self, topic: TopicId, retired_at: Duration) -> Option<u64> {
        Some(self.endings.as_ref()?.of(topic, Stamp::at(retired_at))?.last)
    }

    pub fn has_told_end_of(&self, topic: TopicId, retired_at: Duration) -> bool {
        self.endings.as_ref().and_then(|it| it.of(topic, Stamp::at(retired_at))).is_some_and(|it| it.is_told)
    }

    pub fn forget_ending(&mut self, topic: TopicId) {
        self.endings.take_if(|it| it.remove(topic));
    }

    pub fn drop_held(&mut self, hold: &mut Hold) {
        self.held.clear(hold);
    }

    /// Says whether it was parked, and now has room.
    pub fn resume(&mut self, hold: &mut Hold) -> bool {
        self.parked_for.take_if(|bytes| hold.make_room(*bytes)).is_some()
    }

    /// Gives back the room of a partly assembled message, which becomes a hole again.
    pub fn abandon_assembly(&mut self, hold: &mut Hold) {
        (self.next.piece, self.parked_for) = (0, None);
        if let Some(assembly) = self.assembly.take() {
            hold.end_assembly(&assembly);
        }
    }

    fn next_ending(&self) -> Option<&Ending> {
        self.endings.as_ref()?.next()
    }

    pub(super) fn subject(&self, only: Option<TopicId>) -> Subject {
        let since = self.progress.owed_from(self.next.seq);
        Subject { stream: self.id, ends_next: self.next_ending().map(|it| it.topic), only, since }
    }

    /// Tells of the retirements that come before `next`.
    #[inline]
    fn pass_endings(&mut self, outlet: &mut Outlet<'_>) {
        while let Some(endings) = &mut self.endings
            && self.interest == Interest::Following
            && let Some(ending) = endings.pass_before(self.next.seq)
        {
            if outlet.is_wanted(ending.topic) {
                let (told, is_owed) = (*ending, self.bounds.admit(ending.topic, ending.at));
                ending.is_told |= is_owed;
                if is_owed {
                    self.tell_ending(told, outlet);
                }
                self.bounds.end(told.topic);
            }
        }
    }

    /// After messages of the next topic of its name, it would seem to end that one.
    fn tell_ending(&mut self, ending: Ending, outlet: &mut Outlet<'_>) {
        self.keep(ending.last + 1);
        if !(ending.is_told || (self.last_shown.1 > ending.last && outlet.has_successor(ending.topic))) {
            outlet.retired(ending.topic, ending.at);
        }
    }

    fn pass_endings_again(&mut self, outlet: &mut Outlet<'_>) {
        self.endings.iter_mut().for_each(|it| it.go_back());
        self.pass_endings(outlet);
    }

    fn is_parked(&self) -> bool {
        self.parked_for.is_some()
    }

    /// Whether it is owed nothing more on any topic, and only waits to be let go.
    fn has_parted(&mut self, outlet: &Outlet<'_>) -> bool {
        self.bounds.parting_count() == outlet.wanted_topics(self.id)
            && self.parted().len() == self.bounds.parting_count()
    }

    fn skip_to(&mut self, seq: u64) {
        self.skips.add(self.next.seq..seq);
        self.next = self.next.max(Position::start_of(seq));
    }

    /// Makes holes of what it has skipped from message `seq` on, and names whatever would now be out of order.
    fn go_back(&mut self, seq: u64, rewind: &Rewind, outlet: &mut Outlet<'_>) {
        let until = rewind.within.end.min(self.next.seq);
        let room = MOST_WAITING_NOTICES.saturating_sub(outlet.inbox.overtaken()).max(LEAST_NOTICES);
        let (overtaken, mut messages) = self.skips.take(seq.max(rewind.names_from)..until.min(self.told_until), room);
        for (topic, range) in overtaken {
            let range = (range.start, Some(range.end - 1));
            outlet.loss(self.subject(topic), range, Cause::Overtaken, std::mem::take(&mut messages));
        }
        let first = seq.max(self.told_until);
        if first < until {
            self.abandon_assembly(outlet.hold);
            self.skips.take(first..u64::MAX, 0);
            (self.next, self.dropped_until) = (Position::start_of(first), self.known);
            self.progress.go_back(rewind.join.since, rewind.join.rewind, rewind.start);
            self.pass_endings_again(outlet);
        }
    }

    fn hold(&mut self, record: &Record<'_>, outlet: &mut Outlet<'_>) {
        if let dropped @ 1.. = self.held.put(record, outlet.hold) {
            outlet.counters.records_unheld += dropped;
            self.dropped_until = self.known;
        }
    }

    /// From message `seq` on it keeps to what the turn allows, but for one run. A snapshot is delivered whole.
    fn deliver_held(&mut self, seq: u64, outlet: &mut Outlet<'_>) {
        self.is_deferred = false;
        while self.next.seq < self.stop
            && let until = if self.assembly.is_some() { Position { piece: u16::MAX, ..self.next } } else { self.next }
            && let Some(run) = self.held.take_due(until)
        {
            run.for_each(|record| {
                // A piece of a message that has been given up still shows how young the next are.
                if record.position.seq < self.next.seq {
                    self.progress.note_expiry(record.stamp.uptime());
                }
                if record.position.seq < self.stop && !self.deliver(&record, outlet) && record.position > self.next {
                    self.hold(&record, outlet);
                }
            });
            outlet.hold.deliverable_bytes = outlet.hold.deliverable_bytes.saturating_sub(run.cost_bytes());
            outlet.hold.release(run);
            let may_wait = outlet.hold.deliverable_bytes == 0 && self.next.seq >= seq && self.stop == u64::MAX;
            if may_wait && self.held.contains(self.next) {
                return (self.is_deferred, outlet.hold.has_deferred) = (true, true);
            }
        }
    }

    /// Says whether that is the end of the record, as it is of any of the next message that need not be held.
    #[inline]
    fn deliver(&mut self, record: &Record<'_>, outlet: &mut Outlet<'_>) -> bool {
        if record.position.seq != self.next.seq || record.position < self.next {
            return false;
        }
        self.progress.note_delivery(record.stamp);
        if record.pieces > 1 || self.assembly.is_some() {
            return self.assemble(record, outlet);
        }
        let is_told = self.bounds.admit(record.topic, record.stamp) && outlet.message(record, record.bytes);
        self.note_passed(record, is_told);
        (self.next, self.parked_for) = (record.end(), None);
        self.pass_endings(outlet);
        true
    }

    fn assemble(&mut self, piece: &Record<'_>, outlet: &mut Outlet<'_>) -> bool {
        if self.assembly.is_none()
            && let Some(bytes) = Assembly::room_for(piece)
        {
            self.assembly = outlet.hold.begin_assembly(piece, bytes as u32);
            self.parked_for = self.assembly.is_none().then_some(bytes as u32);
        }
        let Some(assembly) = &mut self.assembly else {
            // The first piece is never held, so that there is something to ask for when there is room.
            outlet.counters.records_unheld += u64::from(piece.position == self.next);
            return piece.position == self.next;
        };
        if assembly.has(piece.position.piece) {
            outlet.counters.records_duplicate += 1;
        } else if !assembly.place(piece) {
            // With pieces that do not add up, the message stays a hole and is fetched again.
            outlet.counters.records_unheld += 1;
            self.abandon_assembly(outlet.hold);
        } else if let Some(lacking) = assembly.first_lacking(self.next.piece) {
            self.next.piece = lacking;
        } else {
            let is_told = self.bounds.admit(piece.topic, piece.stamp) && outlet.message(piece, assembly.message());
            self.note_passed(piece, is_told);
            self.abandon_assembly(outlet.hold);
            self.next.seq += 1;
            self.pass_endings(outlet);
        }
        true
    }

    #[inline]
    fn note_passed(&mut self, record: &Record<'_>, is_told: bool) {
        if is_told {
            (self.last_shown, self.told_until) = ((record.stamp, record.position.seq), record.position.seq + 1);
            self.skips.close_run(record.topic);
        } else {
            self.last_unwanted = record.position.seq;
            self.skips.add_one(record.topic, record.position.seq);
        }
    }

    fn report_loss(&mut self, first: u64, last: Option<u64>, cause: Cause, outlet: &mut Outlet<'_>) {
        self.keep(last.map_or(first, |last| last + 1));
        self.skips.close_runs();
        outlet.loss(self.subject(None), (first, last), cause, last.map_or(0, |last| last + 1 - first));
    }
}
