//! One topic of a feed: its cursor, the records that came before their turn, and each member's progress on it.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::time::Duration;

use compact_str::CompactString;
use smallvec::SmallVec;
use xxhash_rust::xxh3::xxh3_64;

use super::cursor::{Cursor, Deadlines, Gap, StallAlarm};
use super::digests::{Copies, Digests, digest};
use super::freshness::Freshness;
use super::member::{Member, Progress};
use super::state::Alignment;
use crate::{Cause, Event, Kind, MemberId, Position, Record, Sink, Subject, TopicKey};

/// What a held record counts for besides its payload.
const HELD_OVERHEAD_BYTES: usize = 128;

/// A topic remembers so many of its earlier subscriptions. A rewind past the oldest gets a notice that spans it.
const MAX_SERVED: usize = 64;

/// What all of a feed's topics share as they deliver.
#[derive(Debug, Clone, Hash)]
pub(super) struct Delivery {
    /// Only this run's events may be delivered. It is 0 until a subscription has started.
    pub run: u64,
    pub held_bytes: usize,
    pub digests: Digests,
}

#[derive(Debug, Clone, Hash)]
struct Held {
    after: u64,
    payload: Option<Box<[u8]>>,
    member: MemberId,
    published_at: Duration,
    is_too_old: bool,
}

/// What a topic remembers of its subscriptions that have ended.
#[derive(Debug, Clone, Default, Hash)]
struct Endings {
    /// The ranges below `owed_from` that they accounted for, ascending.
    served: Vec<(Position, Position)>,
    /// A gap below this position is owed to one of them, and waits as long as that one allowed.
    max_age: (Position, Option<Duration>),
}

/// A member that has declared the topic.
#[derive(Debug, Clone, Hash)]
pub(super) struct Track {
    pub member: MemberId,
    /// Absent until the member's stream has been placed.
    pub progress: Option<Progress>,
    /// The member had retired the topic by this number, and has not declared it again.
    pub retired_by: Option<NonZeroU64>,
    /// Present for keyed state, whose watcher compares the member's keys where its changes were not compared.
    pub copies: Option<Box<Copies>>,
}

#[derive(Debug, Clone, Hash)]
pub(super) struct Topic {
    pub key: TopicKey,
    pub name: CompactString,
    name_hash: u64,
    pub cursor: Cursor,
    /// Subscriptions have accounted for everything from here up to the cursor.
    pub owed_from: Position,
    /// The end of the last delivery or notice. The cursor never goes back beyond it.
    pub last_told: Position,
    /// Nothing has been told since the topic became wanted, and no subscription has left its backlog to another.
    pub is_untold: bool,
    /// The last thing told was a message or a change, so the application takes the topic to exist.
    pub is_live: bool,
    /// The last event that was delivered is its retirement.
    is_retired: bool,
    /// Once no subscription matches it, it is kept only so that a rewind repeats nothing.
    pub is_wanted: bool,
    pub max_age: Option<Duration>,
    /// Most topics have only ever had one subscription.
    endings: Option<Box<Endings>>,
    pub alarm: StallAlarm,
    /// Present for keyed state.
    pub alignment: Option<Alignment>,
    pub tracks: SmallVec<[Track; 2]>,
    held: BTreeMap<Position, Held>,
}

pub(super) fn held_cost(payload: Option<&[u8]>) -> usize {
    HELD_OVERHEAD_BYTES + payload.map_or(0, <[u8]>::len)
}

impl Topic {
    pub fn new(key: TopicKey, name: &str, kind: Kind, at: Position, alarm: StallAlarm) -> Self {
        Self {
            key,
            name: name.into(),
            name_hash: xxh3_64(name.as_bytes()),
            cursor: Cursor::new(at),
            owed_from: at,
            last_told: Position::ORIGIN,
            is_untold: true,
            is_live: false,
            is_retired: false,
            is_wanted: true,
            max_age: None,
            endings: None,
            alarm,
            alignment: (kind == Kind::State).then_some(Alignment::OutOfStep),
            tracks: SmallVec::new(),
            held: BTreeMap::new(),
        }
    }

    pub fn kind(&self) -> Kind {
        if self.alignment.is_some() { Kind::State } else { Kind::Messages }
    }

    /// The last thing told was a message, a change or a notice.
    pub fn may_be_known(&self) -> bool {
        self.is_live || (self.last_told > Position::ORIGIN && self.last_told == self.cursor.unbroken_from)
    }

    /// Whether it is a topic of messages that the application has been told of, and has not been told is retired.
    pub fn awaits_retirement(&self) -> bool {
        self.is_wanted && self.alignment.is_none() && !self.is_untold && !self.is_retired
    }

    pub fn track(&self, member: MemberId) -> Option<&Track> {
        self.tracks.iter().find(|track| track.member == member)
    }

    #[inline]
    pub fn track_mut(&mut self, member: MemberId) -> Option<&mut Track> {
        self.tracks.iter_mut().find(|track| track.member == member)
    }

    pub fn first_held(&self) -> Option<Position> {
        self.held.keys().next().copied()
    }

    /// Whether a record at this position would have to be added to those that are held.
    #[inline]
    pub fn would_hold(&self, position: Position, after: u64, delivery: &Delivery) -> bool {
        position > self.cursor.at && !self.is_next(position, after, delivery) && !self.held.contains_key(&position)
    }

    /// Compares the record if it is a copy, delivers it if it is next, and otherwise holds it.
    #[inline]
    pub fn take(
        &mut self,
        (member, run): (MemberId, u64),
        (record, is_too_old): (&Record<'_>, bool),
        delivery: &mut Delivery,
        sink: &mut impl Sink,
    ) {
        let position = Position::new(run, record.number);
        let is_copy = position <= self.cursor.at;
        if let Some(copies) = self.track_mut(member).and_then(|it| it.copies.as_mut()) {
            copies.note_record(record, is_copy && delivery.digests.has_forgotten(position));
        }
        let previous = if is_copy { delivery.digests.previous(position) } else { self.last_delivered(run) };
        let differs = if is_copy {
            let digest = digest(self.name_hash, record.payload);
            if position > self.cursor.unbroken_from {
                position > self.last_told || delivery.digests.lacks(position, digest)
            } else {
                // This topic was not owed the position, but another may have had it.
                delivery.digests.contradicts(position, digest)
            }
        } else if self.held.is_empty() && self.is_next(position, record.after, delivery) {
            self.deliver(member, position, (record.payload, record.published_at, is_too_old), delivery, sink);
            false
        } else {
            self.hold(member, position, (record, is_too_old), delivery, sink)
        };
        if differs {
            sink.push(Event::Disagreement { member, topic: Some(self.key), position });
        } else if record.after < previous {
            // The member says that the topic had no event where one has been delivered.
            sink.push(Event::Disagreement { member, topic: Some(self.key), position: Position::new(run, previous) });
        }
    }

    /// The number of the last event that was delivered, if that was in this run and there has been no break since. Otherwise 0.
    #[inline]
    fn last_delivered(&self, run: u64) -> u64 {
        let is_delivery = self.last_told.run == run && self.last_told > self.cursor.unbroken_from;
        if is_delivery { self.last_told.number } else { 0 }
    }

    /// Moves the cursor as far as held records and members' ranges take it.
    #[inline]
    pub fn advance(&mut self, members: &[Member], delivery: &mut Delivery, sink: &mut impl Sink) {
        self.release(self.cursor.at, delivery, sink);
        while self.cursor.at.run == delivery.run
            && let Some(end) = self.cursor.range_end(members, |member| self.progress_of(member))
        {
            self.release(end, delivery, sink);
        }
    }

    /// Gives up the gap at the cursor if it has lasted too long, and says whether it did.
    #[inline]
    pub fn give_up_overdue(
        &mut self,
        members: &[Member],
        (deadlines, freshness): (&Deadlines, &Freshness),
        sink: &mut impl Sink,
    ) -> bool {
        if self.cursor.at >= deadlines.patience_old && self.held.is_empty() {
            return false;
        }
        let held_after = self.held.first_key_value().map(|(position, held)| Position::new(position.run, held.after));
        let Some(gap) = self.cursor.gap(members, |member| self.progress_of(member), held_after, deadlines) else {
            return false;
        };
        // Half of `max_age` is left for the held messages to reach the application.
        let is_urgent = |max_age| gap.through <= freshness.announced(deadlines.now, max_age / 2);
        let gap = match self.max_age_at_cursor() {
            _ if gap.is_overdue(deadlines) => gap,
            Some(max_age) if held_after.is_some() && is_urgent(max_age) => Gap { cause: Cause::TooOld, ..gap },
            _ => {
                self.alarm.doubt(Subject::Topic(self.key), self.cursor.at, gap, deadlines, sink);
                return false;
            }
        };
        self.cursor.give_up(Subject::Topic(self.key), gap, sink);
        (self.last_told, self.is_untold) = (self.cursor.at, false);
        self.jump_to(self.cursor.at, sink);
        true
    }

    /// A subscription has ended, and another keeps the topic. The source had reached this position.
    pub fn note_ending(&mut self, announced: Position) {
        let max_age = self.max_age_at_cursor();
        self.endings.get_or_insert_default().max_age = (announced, max_age);
    }

    /// The most patient counts of the subscriptions that are owed the next position.
    pub fn max_age_at_cursor(&self) -> Option<Duration> {
        let (until, former) = self.endings.as_ref().map(|it| it.max_age).unwrap_or_default();
        if self.cursor.at < until { Some(self.max_age?.max(former?)) } else { self.max_age }
    }

    /// Puts the cursor at a position that it has not reached by delivering.
    pub fn jump_to(&mut self, position: Position, sink: &mut impl Sink) {
        (self.cursor, self.is_live) = (Cursor::new(position), false);
        if let Some(alignment) = &mut self.alignment {
            *alignment = Alignment::OutOfStep;
            sink.push(Event::OutOfStep(self.key));
        }
    }

    /// Enters a run, dropping any held records of runs that were skipped.
    pub fn enter_run(&mut self, delivery: &mut Delivery, sink: &mut impl Sink) {
        let start = Position::start_of(delivery.run);
        if self.cursor.at < start {
            self.jump_to(start, sink);
            while let Some(entry) = self.held.first_entry().filter(|entry| *entry.key() < start) {
                delivery.held_bytes -= held_cost(entry.remove().payload.as_deref());
            }
        } else if self.alignment.is_some() {
            // Its subscription began in this run. The watcher learns the run of its changes from this.
            self.jump_to(self.cursor.at, sink);
        }
    }

    /// A subscription that matches the topic begins at `start`.
    pub fn begin_at(&mut self, start: Position, delivery: &mut Delivery, sink: &mut impl Sink) {
        let was_wanted = std::mem::replace(&mut self.is_wanted, true);
        self.is_untold |= !was_wanted;
        let mut at = self.cursor.at;
        if start < self.owed_from {
            // The cursor can go back only over positions at which nothing was told.
            let mut reachable = self.owed_from;
            if self.last_told <= self.owed_from {
                reachable = start.max(self.last_told);
                at = reachable;
            }
            let (subject, mut after) = (Subject::Topic(self.key), start);
            let served = &mut self.endings.get_or_insert_default().served;
            let passed = served.partition_point(|it| it.1 < start);
            let from = served.get(passed).map_or(start, |it| it.0.min(start));
            for (through, resume) in served.drain(passed..).chain([(reachable, reachable)]) {
                let through = through.min(reachable);
                if after < through {
                    sink.push(Event::Loss { subject, after, through, cause: Cause::Overtaken });
                }
                after = after.max(resume);
            }
            self.owed_from = from;
        } else if !was_wanted && start > at {
            let served = &mut self.endings.get_or_insert_default().served;
            served.drain(..served.len().saturating_sub(MAX_SERVED - 1));
            served.extend((self.owed_from < self.last_told).then_some((self.owed_from, self.last_told)));
            (at, self.owed_from) = (start, start);
        }
        if !was_wanted || at != self.cursor.at {
            self.alarm.has_fired = false;
            self.read_again(delivery);
            self.jump_to(at, sink);
        }
    }

    /// Notices have named all that it lacks from this position up to its cursor.
    pub fn account_from(&mut self, position: Position) {
        self.owed_from = self.owed_from.min(position);
        self.endings.iter_mut().for_each(|it| it.served.retain(|range| range.0 < self.owed_from));
    }

    /// Its subscriptions have been told nothing, and have all turned out to begin at `start` or later.
    pub fn begin_later(&mut self, start: Position, delivery: &mut Delivery, sink: &mut impl Sink) {
        if start > self.cursor.at {
            sink.push(Event::NotOwed { subject: Subject::Topic(self.key), through: start });
            let alarm = self.alarm;
            self.is_wanted = false;
            self.begin_at(start, delivery, sink);
            self.alarm = alarm;
        }
    }

    /// The parts of a range that no subscription to the topic has accounted for. Some may be empty.
    pub fn unaccounted(&self, mut after: Position, through: Position) -> Vec<(Position, Position)> {
        let served = self.endings.iter().flat_map(|it| &it.served).copied();
        let accounted = served.chain([(self.owed_from, self.cursor.at), (through, through)]);
        Vec::from_iter(accounted.map(|(from, to)| {
            let part = (after, from.min(through));
            after = after.max(to);
            part
        }))
    }

    /// No subscription matches the topic any more. The application has been handed everything up to `handed`.
    pub fn stop(&mut self, handed: Position, delivery: &mut Delivery) {
        self.read_again(delivery);
        self.tracks.clear();
        self.endings.iter_mut().for_each(|it| it.max_age = Default::default());
        (self.cursor, self.last_told, self.is_wanted) = (Cursor::new(handed), self.last_told.min(handed), false);
    }

    /// Takes back all that this member has supplied and that has not been delivered.
    pub fn withdraw(&mut self, member: MemberId, delivery: &mut Delivery) {
        self.tracks.retain(|track| track.member != member);
        if self.held.values().any(|held| held.member == member) {
            self.read_again(delivery);
        }
    }

    /// Drops what is held. Every member's range may rest on it, so their streams must be placed again.
    fn read_again(&mut self, delivery: &mut Delivery) {
        delivery.held_bytes -= self.held.values().map(|held| held_cost(held.payload.as_deref())).sum::<usize>();
        self.held.clear();
        self.tracks.iter_mut().for_each(|track| track.progress = None);
    }

    #[inline]
    pub fn progress_of(&self, member: &Member) -> Option<Progress> {
        match self.track(member.id) {
            Some(track) => Some(track.progress.unwrap_or(Progress::UNPLACED)),
            None => member.unlisted(),
        }
    }

    #[inline]
    fn is_next(&self, position: Position, after: u64, delivery: &Delivery) -> bool {
        position.run == delivery.run && Position::new(position.run, after) <= self.cursor.at
    }

    /// Says whether the record differs from one that is already held at its position.
    #[cold]
    fn hold(
        &mut self,
        member: MemberId,
        position: Position,
        (&Record { after, payload, published_at, .. }, is_too_old): (&Record<'_>, bool),
        delivery: &mut Delivery,
        sink: &mut impl Sink,
    ) -> bool {
        let mut differs = false;
        if let Some(held) = self.held.get_mut(&position) {
            held.after = held.after.min(after);
            differs = held.payload.as_deref() != payload;
        } else if self.is_next(position, after, delivery) && self.first_held().is_none_or(|first| position < first) {
            self.deliver(member, position, (payload, published_at, is_too_old), delivery, sink);
        } else {
            delivery.held_bytes += held_cost(payload);
            self.held
                .insert(position, Held { after, payload: payload.map(Box::from), member, published_at, is_too_old });
        }
        // If members contradict each other, this record can be next although an earlier one is held. Both are delivered.
        let through = if self.is_next(position, after, delivery) { position } else { self.cursor.at };
        self.release(through, delivery, sink);
        differs
    }

    /// Every event up to `through` is held or has been told. Delivers those, and any that follow without a gap.
    #[inline]
    fn release(&mut self, through: Position, delivery: &mut Delivery, sink: &mut impl Sink) {
        loop {
            let first = self.held.first_key_value().map(|(&position, held)| (position, held.after));
            if first.is_none_or(|(position, _)| position > through) {
                self.cursor.at = self.cursor.at.max(through);
                if !first.is_some_and(|(position, after)| self.is_next(position, after, delivery)) {
                    return;
                }
            }
            let (position, held) = self.held.pop_first().expect("a record is held");
            delivery.held_bytes -= held_cost(held.payload.as_deref());
            self.deliver(
                held.member,
                position,
                (held.payload.as_deref(), held.published_at, held.is_too_old),
                delivery,
                sink,
            );
        }
    }

    #[inline]
    fn deliver(
        &mut self,
        member: MemberId,
        position: Position,
        (payload, published_at, is_too_old): (Option<&[u8]>, Duration, bool),
        delivery: &mut Delivery,
        sink: &mut impl Sink,
    ) {
        let previous = self.last_delivered(position.run);
        (self.cursor.at, self.last_told, self.is_live) = (position, position, payload.is_some());
        (self.is_untold, self.is_retired) = (false, payload.is_none());
        sink.push(Event::Delivered { topic: self.key, position, payload, member, published_at, is_too_old });
        if delivery.digests.note(position, digest(self.name_hash, payload), previous) {
            sink.push(Event::Disagreement { member, topic: Some(self.key), position });
        }
    }
}
