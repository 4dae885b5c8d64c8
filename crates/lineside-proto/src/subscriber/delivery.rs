//! The events that wait for the application, and the room that they take.

use std::time::Duration;

use super::desk::Desk;
use super::events::Events;
use super::loan::{Lent, Loan};
use super::names::Epochs;
use super::parts::Subscriber;
use super::streams::Expiry;
use crate::{Cause, Event, Instant};

impl Subscriber {
    /// Whether another batch of datagrams may be taken in. Events that wait share `held_bytes` with the hold, which keeps
    /// to that by itself.
    #[inline]
    pub fn has_room(&self) -> bool {
        let Desk { inbox, hold, .. } = &self.desk;
        (inbox.is_empty() && inbox.notices.is_empty() && self.outside_bytes == 0)
            || self.held_bytes() < hold.limit_bytes()
    }

    /// What counts against [`Settings::held_bytes`](crate::Settings::held_bytes).
    #[inline]
    pub fn held_bytes(&self) -> usize {
        self.desk.inbox.used_bytes() + self.departed.bytes + self.outside_bytes + self.desk.hold.bytes()
    }

    /// Changes [`Settings::held_bytes`](crate::Settings::held_bytes). What is held already stays.
    pub fn set_held_bytes(&mut self, bytes: usize) {
        self.desk.hold.set_limit(bytes);
    }

    /// A watcher has updates of so many bytes waiting, which count as events do.
    pub fn note_waiting_updates(&mut self, bytes: usize) {
        self.outside_bytes = bytes;
    }

    /// For the layers above, which keep the counters of a watcher and a live map.
    pub fn counters_mut(&mut self) -> &mut crate::SubscriberCounters {
        &mut self.desk.counters
    }

    /// The events that are waiting, with their ages as of `now`. They stay until they are
    /// [consumed](Self::consume_events), which must come before any call that could put a notice ahead of them.
    pub fn events(&self, now: Instant) -> Events<'_> {
        Events::new(now, &self.desk.inbox, self.epochs())
    }

    /// How many events have ever been consumed, but for the notices that overtake.
    pub fn events_taken(&self) -> u64 {
        self.desk.inbox.read()
    }

    /// Whether messages whose gap has been filled wait for a later turn to become events.
    pub fn has_deferred_deliveries(&self) -> bool {
        self.desk.hold.has_deferred
    }

    /// Discards the oldest events.
    pub fn consume_events(&mut self, count: usize) {
        let notices = &mut self.desk.inbox.notices;
        let count = count - std::iter::from_fn(|| notices.pop_front()).take(count).count();
        self.consume_lent(count);
    }

    /// Lends up to so many of the events that wait, but for the notices that overtake. They too stay until they are
    /// [consumed](Self::consume_lent), and any call may come meanwhile. The last loan must have been [ended](Self::end_loan).
    pub fn lend(&mut self, now: Instant, most: usize, loan: &mut Loan) {
        self.drop_too_old(now, Some(loan));
        self.promote(now);
        loan.fill(
            most,
            &mut self.desk.inbox,
            Epochs { feeds: &self.feeds, merger: &self.desk.merger, departed: &self.departed },
        );
    }

    /// Whether young messages are being put ahead of a backlog, which can be done only between two loans.
    pub fn needs_short_loans(&self) -> bool {
        self.promotion.is_under_way()
    }

    #[inline]
    pub(super) fn promote(&mut self, now: Instant) {
        self.desk.inbox.promote_ended_silences(now);
        if self.promotion.is_due(now) {
            let (authors, limit) = (
                Epochs { feeds: &self.feeds, merger: &self.desk.merger, departed: &self.departed },
                self.monitor.limit(),
            );
            self.promotion.promote(now, (limit, self.window), &mut self.desk.inbox, &authors);
        }
    }

    /// The application has read so many more of the events that it was lent.
    pub fn consume_lent(&mut self, count: usize) {
        self.has_moved_on |= count > 0;
        self.desk.inbox.consume(count);
    }

    /// The application will read no more than so many further events of its loan.
    pub fn shorten_loan(&mut self, count: usize) {
        self.desk.inbox.lent = self.desk.inbox.lent.min(count);
    }

    /// What has not been consumed waits again, and so do the last so many notices that were taken.
    pub fn end_loan(&mut self, now: Instant, loan: &mut Loan, unread_notices: usize) {
        self.desk.counters.count_named(Cause::TooOld, loan.take_spoilt(&self.desk.inbox));
        loan.end(unread_notices, &mut self.desk.inbox);
        if self.has_overdue_events(now) {
            self.expire_events(now);
        }
    }

    /// How many notices overtake the other events.
    pub fn notices(&self) -> usize {
        self.desk.inbox.notices.len()
    }

    /// Takes the first of those, which then lasts as long as the loan.
    pub fn take_notice<'a>(&mut self, now: Instant, lent: &mut Lent<'a>) -> Option<Event<'a>> {
        self.desk.inbox.notices.pop_front().map(|notice| lent.keep(now, notice))
    }

    /// Whether the next events have waited so long that they would be notices by now, if they were not lent.
    pub fn has_overdue_events(&self, now: Instant) -> bool {
        now > self.overdue_at
    }

    /// Whether the application should be given a new loan in place of the rest of this one.
    pub fn is_loan_outdated(&self, now: Instant) -> bool {
        self.has_overdue_events(now) || self.desk.inbox.are_lent_ages_loose
    }

    /// How long any event may wait for the application.
    pub fn longest_wait(&self) -> Duration {
        let feeds = self.active_feeds().filter(|feed| feed.is_announced());
        feeds.map(|feed| feed.liveness.window()).fold(self.window, Duration::max)
    }

    /// Puts notices in place of the messages that are over their `max_age`, at a review or before a loan.
    fn drop_too_old(&mut self, now: Instant, loan: Option<&mut Loan>) {
        let (Desk { subscriptions, inbox, counters, merger, .. }, is_lending) = (&mut self.desk, loan.is_some());
        if subscriptions.have_had_max_ages() && self.too_old.take_turn(now, is_lending, inbox) {
            loan.into_iter().for_each(Loan::let_go);
            let epochs = Epochs { feeds: &self.feeds, merger, departed: &self.departed };
            self.too_old.look(now, is_lending, inbox, &epochs, counters);
            self.promotion.note_moves();
        }
    }

    /// Begins a turn in which about so many bytes may pass from the hold to the inbox, with those that were put off.
    #[inline]
    pub(crate) fn allow_deliveries(&mut self, now: Instant, bytes: usize) {
        self.desk.hold.deliverable_bytes = bytes;
        if std::mem::take(&mut self.desk.hold.has_deferred) {
            self.each_feed(|feed, desk| feed.deliver_deferred(now, desk));
            self.settle_names(now);
        }
    }

    /// Puts loss notices in place of the messages that have waited for longer.
    pub(crate) fn expire_events(&mut self, now: Instant) {
        self.desk.inbox.review();
        self.departed.review(&self.desk.inbox);
        self.drop_too_old(now, None);
        let authors = &Epochs { feeds: &self.feeds, merger: &self.desk.merger, departed: &self.departed };
        let expiry = Expiry { now, window: self.window, authors };
        self.overdue_at = expiry.review(&mut self.desk.inbox, &mut self.desk.counters);
    }
}
