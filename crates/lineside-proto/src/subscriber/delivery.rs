//! The events that wait for the application, and the room that they take.

use std::time::Duration;

use super::desk::Desk;
use super::events::{AgesAt, Events};
use super::loan::{Lent, Loan};
use super::parts::Subscriber;
use super::streams::Fate;
use crate::{Event, Instant, TopicKind};

/// While the application is away, so many of the first events are looked at for messages that have grown too old.
const SIFTED_EVENTS: usize = 4096;

impl Subscriber {
    /// Whether another batch of datagrams may be taken in. Events that wait share `held_bytes` with the hold, which keeps
    /// to that by itself.
    pub fn has_room(&self) -> bool {
        let Desk { inbox, hold, .. } = &self.desk;
        (inbox.is_empty() && inbox.notices.is_empty() && self.outside_bytes == 0)
            || self.held_bytes() < hold.limit_bytes()
    }

    /// What counts against [`Settings::held_bytes`](crate::Settings::held_bytes).
    pub fn held_bytes(&self) -> usize {
        self.desk.inbox.used_bytes() + self.outside_bytes + self.desk.hold.bytes()
    }

    /// Changes [`Settings::held_bytes`](crate::Settings::held_bytes). What is held already stays.
    pub fn set_held_bytes(&mut self, bytes: usize) {
        self.desk.hold.set_limit(bytes);
    }

    /// A watcher has updates of so many bytes waiting, which count as events do.
    pub fn note_waiting_updates(&mut self, bytes: usize) {
        self.outside_bytes = bytes;
    }

    /// The events that are waiting, with their ages as of `now`. They stay until they are
    /// [consumed](Self::consume_events), which must come before any call that could put a notice ahead of them.
    pub fn events(&self, now: Instant) -> Events<'_> {
        Events::new(now, &self.desk.inbox, &self.feeds)
    }

    /// Discards the oldest events.
    pub fn consume_events(&mut self, count: usize) {
        let notices = &mut self.desk.inbox.notices;
        let count = count - notices.drain(..count.min(notices.len())).count();
        self.consume_lent(count);
    }

    /// Lends up to so many of the events that wait, but for the notices that overtake. They too stay until they are
    /// [consumed](Self::consume_lent), and any call may come meanwhile. The last loan must have been [ended](Self::end_loan).
    pub fn lend(&mut self, now: Instant, most: usize, loan: &mut Loan) {
        self.drop_too_old(now, most);
        loan.fill(most, &mut self.desk.inbox, &self.feeds, self.feeds_forgotten);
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
    pub fn take_notice<'a>(&mut self, lent: &mut Lent<'a>) -> Option<Event<'a>> {
        self.desk.inbox.notices.pop_front().map(|notice| lent.keep(notice))
    }

    /// Whether the next events have waited so long that they would be notices by now, if they were not lent.
    pub fn has_overdue_events(&self, now: Instant) -> bool {
        let inbox = &self.desk.inbox;
        inbox.is_overdue(now, self.window, 0) && inbox.is_overdue(now, self.longest_wait(), 0)
    }

    /// How long an event may wait for the application.
    pub fn longest_wait(&self) -> Duration {
        let feeds = self.feeds.iter().flatten().filter(|feed| feed.contact.token().is_some());
        feeds.map(|feed| feed.liveness.window()).fold(self.window, Duration::max)
    }

    /// Puts notices in place of the messages that are over their `max_age`, among at least the first so many events.
    fn drop_too_old(&mut self, now: Instant, first_events: usize) {
        if self.desk.subscriptions.have_max_ages() {
            let dropped = self.desk.inbox.drop_too_old(first_events, &AgesAt(now, &self.feeds));
            self.desk.counters.count_loss(crate::Cause::TooOld, dropped);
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
        self.desk.inbox.review(now);
        self.drop_too_old(now, SIFTED_EVENTS);
        let expired = self.desk.inbox.expire(now, self.longest_wait(), |slot, topic| {
            let directory = self.feeds[slot].as_ref().expect("a feed outlives its events").directory();
            let (name, stream_name) = directory.names(topic);
            let stream = Some(directory.stream_key(topic)).filter(|_| directory.kind(topic) != TopicKind::Snapshots);
            stream.map_or(Fate::Kept, |stream| Fate::Lost { stream, has_other_topics: name != stream_name })
        });
        self.desk.counters.messages_lost = self.desk.counters.messages_lost.saturating_add(expired.messages);
        self.desk.counters.loss_notices += expired.notices;
    }
}
