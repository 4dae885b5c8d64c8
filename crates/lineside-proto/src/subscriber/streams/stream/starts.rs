//! Where a stream begins for its subscriptions, and how a rewind takes it back.

use std::ops::Range;
use std::time::Duration;

use super::cursor::{Interest, Rewind, Stream};
use crate::subscriber::presence::Contact;
use crate::subscriber::streams::sink::{Outlet, Subject};
use crate::subscriber::streams::{Hold, JoinPoint};
use crate::wire::Stamp;
use crate::{Cause, Instant, Position};

/// A rewind can pass millions of skips, and live messages wait behind its notices. So once this many of them wait, a
/// stream that has more than a few to give gives one for each topic instead.
const MOST_WAITING_NOTICES: usize = 4096;
const LEAST_NOTICES: usize = 16;

impl Stream {
    /// Whether it has something to ask, and only for subscriptions that began after this time.
    pub fn asks_only_after(&self, time: Instant) -> bool {
        self.question().is_some_and(|join| join.since > time)
            && !matches!(self.interest, Interest::Locating(join) if join.since <= time)
    }

    pub fn rewinds_to(&self, uptime: Duration) -> bool {
        self.rewind.as_ref().is_some_and(|rewind| rewind.start.uptime() <= uptime)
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
    pub fn rewind(&mut self, join: JoinPoint, start: Stamp, is_past_window: bool) {
        let is_following = self.interest == Interest::Following;
        if is_following && self.skips.is_empty() {
            return;
        }
        let oldest = if is_past_window { 1 } else { self.oldest };
        let within = oldest..if is_following { self.next.seq } else { u64::MAX };
        let listed = if self.listed.0 < start { self.listed } else { self.last_shown };
        self.rewind = Some(Box::new(match self.rewind.take() {
            Some(earlier) => Rewind {
                join: earlier.join.earliest(join),
                start: earlier.start.min(start),
                within: earlier.within.start.min(oldest)..within.end.max(earlier.within.end),
                names_from: earlier.names_from.min(oldest),
                listed: earlier.listed,
            },
            None => Rewind { join, start, within, names_from: oldest, listed },
        }));
    }

    /// The same for an old subscription that may have begun late. It is also owed what has since left the window.
    pub fn begin_again(&mut self, join: JoinPoint, start: Stamp) {
        self.rewind(join, start, false);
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
        // What a rewind reaches beyond the window is named at once, so that none of it is asked for.
        if !asked.rewind.is_zero() {
            self.settle_before(self.oldest, Cause::Expired, outlet);
        }
    }

    /// The first message that a rewind may reach, while the publisher has yet to say.
    pub fn first_of_rewind(&self) -> Option<u64> {
        let first = self.rewind.as_ref()?.earliest();
        Some(self.skips.first_from(first).unwrap_or(self.next.seq.max(first)))
    }

    /// The publisher was gone by this uptime, and cannot say how far a rewind reaches. It may be all of the window.
    pub fn assume_whole_rewind(&mut self, gone_by: Duration, outlet: &mut Outlet<'_>) {
        if let Some(rewind) = self.rewind.take_if(|rewind| rewind.start.uptime() <= gone_by) {
            let first = rewind.earliest();
            self.owed_from = self.owed_from.min(first);
            self.go_back(first, &rewind, outlet);
        }
    }

    /// These messages, which ascend, have been withdrawn while they or their notices waited for the application.
    pub fn withdraw(&mut self, messages: impl Iterator<Item = Range<u64>>) {
        messages.for_each(|range| self.skips.add(range));
        // No rewind may bring a message after its topic's `Retired`.
        let after_endings = self.endings.as_ref().and_then(|it| it.last_of_any(|it| it.is_told)).map_or(1, |it| it + 1);
        self.told_until = self.skips.unbroken_before(self.told_until).max(after_endings);
        self.last_shown.1 = self.last_shown.1.min(self.told_until - 1);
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

    /// Its epoch has closed, and the subscriptions that it asks about came later. They are owed nothing but their rewinds.
    pub fn pass_over_all(&mut self) {
        if self.interest != Interest::Following {
            self.pass_over(self.known.seq - 1);
        }
    }

    /// If this answers its rewind, that reaches no further back than message `seq`. Says whether it does, and reaches the close.
    pub fn narrow_rewind(&mut self, asked: JoinPoint, seq: u64, closed_at: Duration) -> bool {
        let rewind = self.rewind.as_mut().filter(|it| it.join == asked && it.start.uptime() <= closed_at);
        rewind.map(|it| it.within.start = it.within.start.max(seq.min(self.known.seq))).is_some()
    }

    pub(super) fn skip_to(&mut self, seq: u64) {
        self.skips.add(self.next.seq..seq);
        self.next = self.next.max(Position::start_of(seq));
    }

    /// Makes holes of what it has skipped from message `seq` on, and names whatever would now be out of order.
    pub(super) fn go_back(&mut self, seq: u64, rewind: &Rewind, outlet: &mut Outlet<'_>) {
        let until = rewind.within.end.min(self.next.seq);
        let room = MOST_WAITING_NOTICES.saturating_sub(outlet.inbox.overtaken()).max(LEAST_NOTICES);
        let (overtaken, mut messages) = self.skips.take(seq.max(rewind.names_from)..until.min(self.told_until), room);
        for (topic, range) in overtaken.into_iter().filter(|it| !it.1.is_empty()) {
            let range = (range.start, Some(range.end - 1));
            // Its topic is behind for as long as the notice waits, so it is dated by what it names.
            let subject = self.subject(topic);
            outlet.loss(
                Subject { since: subject.since.min(rewind.start), ..subject },
                range,
                Cause::Overtaken,
                std::mem::take(&mut messages),
            );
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
}
