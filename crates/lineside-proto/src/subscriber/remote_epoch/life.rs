//! An epoch's turn among those of its name, and its end.

use std::time::Duration;

use super::parts::{CLOCK_HELLOS, RemoteEpoch};
use crate::Instant;
use crate::subscriber::catch_up::CatchUp;
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::{END_COUNTED_WITHIN, Standing, Voice};
use crate::subscriber::streams::{GRACE, Remains, Subscriptions};
use crate::time::ms;

/// One that has missed its turn gets this long to name its topics and list their ends. Then its notices are open.
const LISTED_WITHIN: Duration = ms(250);

/// One that has yet to answer is waited for as long as its window, like any other. But every screen is behind meanwhile,
/// and the window that it states may be forged, so this is the limit.
const LONGEST_FIRST_PAUSE: Duration = ms(15_000);

/// A successor waits for longer than this only if the epoch before it has closed with much to send, or does not answer.
const USUAL_WAIT: Duration = ms(1000);
const FETCH_WHILE_WAITING_EVERY: Duration = ms(100);

impl RemoteEpoch {
    /// A desk that missed an epoch's birth may have missed the one before, which still lingers and should go first.
    pub fn is_waiting_for_elders(&self) -> bool {
        self.life.elders.are_awaited() || self.life.may_follow_freeze.is_some()
    }

    /// Whether it has answered, and has neither been replaced nor said that it would be gone by now.
    pub fn should_be_heard(&self, now: Instant) -> bool {
        self.contact.token().is_some() && self.life.standing != Standing::Superseded && !self.liveness.has_left(now)
    }

    /// For one that has not answered: whether a pause would explain that.
    pub fn may_have_paused_unasked(&self, now: Instant) -> bool {
        self.liveness.unheard_since(now, self.liveness.beat_came_at) < LONGEST_FIRST_PAUSE.min(self.liveness.window())
            && !self.liveness.has_closed()
    }

    /// Whether it can tell of no more ends. If it has left or been replaced, the other witnesses get a moment to.
    pub fn is_past_asking(&self, now: Instant) -> bool {
        self.liveness.has_expired(now) || (!self.should_be_heard(now) && self.liveness.quiet() > END_COUNTED_WITHIN)
    }

    pub fn voice(&self, heard_until: Instant) -> Voice {
        let (host, is_needed) =
            (*self.contact.address.ip(), self.contact.token().is_some() && !self.is_of_no_concern());
        Voice { host, is_needed, found_at: self.life.found_at, heard_until }
    }

    /// False only of an epoch that closed before anything that is wanted of it.
    pub fn may_owe(&self, now: Instant, subscriptions: &Subscriptions) -> bool {
        self.life.closed_at.is_none_or(|closed_at| {
            self.streams.may_owe(closed_at, &self.contact) || self.may_owe_unnamed(now, subscriptions)
        })
    }

    /// Even with no message, one that is complete owes a watcher the news of which topics are no more.
    /// While it lingers, it also shows a new watch which topics await its successor.
    /// But it does not make a complete successor wait while it sends a backlog that is not owed.
    pub fn needs_a_turn(&self, now: Instant, desk: &Desk, later: &[&mut Self]) -> bool {
        let is_of_use = || {
            self.is_reached(now, &desk.subscriptions)
                || (self.should_be_heard(now) && !self.is_in_the_way(now, desk, later))
        };
        self.may_owe(now, &desk.subscriptions) || (desk.has_watcher && self.has_list() && is_of_use())
    }

    /// Whether a complete successor would have to wait for a backlog that is not owed.
    pub fn is_in_the_way(&self, now: Instant, desk: &Desk, later: &[&mut Self]) -> bool {
        self.sends_unowed_backlog(now, desk) && later.iter().any(|it| !it.is_over() && it.has_list())
    }

    /// Whether it closed before all that any subscription reaches, and has yet to send everything.
    fn sends_unowed_backlog(&self, now: Instant, desk: &Desk) -> bool {
        self.life.closed_at.is_some() && !self.liveness.is_leaving() && !self.is_reached(now, &desk.subscriptions)
    }

    /// Whether it keeps state, and has said that this is complete.
    fn has_list(&self) -> bool {
        self.discovery.state.is_some_and(|it| it.complete_topics.is_some())
    }

    pub(super) fn is_reached(&self, now: Instant, subscriptions: &Subscriptions) -> bool {
        let reaches =
            |back| self.life.closed_at.is_none_or(|closed_at| closed_at >= self.contact.uptime_before(now, back));
        subscriptions.reach(now).is_some_and(reaches)
    }

    /// If it was taken for dead, and a later subscription has been told nothing of it: a time before that began.
    pub fn given_up_before_a_subscription(&self) -> Option<Instant> {
        (self.life.standing == Standing::Superseded && self.life.subscribed_at >= self.life.untold_since)
            .then_some(self.life.untold_since)
    }

    /// Whether such a one has answered since, and lately. Only a heartbeat can let it back in.
    pub fn lives_on_unheard(&self, now: Instant) -> bool {
        self.given_up_before_a_subscription().is_some_and(|at| self.contact.alive_until() > at)
            && !self.liveness.is_leaving()
            && now - self.contact.heard_at() < self.liveness.window()
    }

    /// Whether it has answered, and is still heard or has had its close. One that is heard and has not been asked needs no search either.
    pub fn is_found(&self) -> bool {
        if self.is_held() {
            return !self.liveness.is_silent();
        }
        let is_shut_out = self.given_up_before_a_subscription().is_some() && !self.liveness.is_leaving();
        let is_heard = self.path.reception.is_answering() && !is_shut_out;
        self.contact.token().is_some() && (self.life.standing == Standing::Closed || is_heard)
    }

    /// A successor waits for it. If rewinds keep putting its end off, any further ones are named and not delivered.
    pub fn give_way(&mut self, now: Instant, desk: &Desk) {
        let is_put_off = self.life.put_off_since.is_some_and(|since| now - since > GRACE);
        let is_kept_by_watcher = desk.has_watcher && self.discovery.state.is_some();
        if is_put_off && self.is_announced() && self.liveness.is_leaving() && !is_kept_by_watcher {
            self.streams.asks_until = self.served_until();
        }
    }

    /// It waits for an epoch that may go on sending for over a window. Its holes must not expire meanwhile.
    pub fn fetch_while_waiting(&mut self, now: Instant, desk: &Desk) {
        if now >= self.recovery.fetch_ahead.due_at().max(self.life.answered_at + USUAL_WAIT)
            && desk.hold.bytes() < desk.hold.limit_bytes() / 2
            && self.streams.lacking_ahead(&self.contact).next().is_some()
        {
            (self.recovery.is_fetch_ahead_due, self.wake_at) = (true, now);
            self.recovery.fetch_ahead.put_off(now + FETCH_WHILE_WAITING_EVERY);
        }
    }

    /// Another epoch of its name has been alive at the same time.
    pub fn note_twin(&mut self, now: Instant, desk: &mut Desk) {
        if !std::mem::replace(&mut self.notices.has_twin, true) {
            self.follow_up(now, desk);
        }
    }

    /// Lets its messages through.
    pub fn make_current(&mut self, now: Instant, desk: &mut Desk) {
        if self.life.standing == Standing::Superseded {
            self.name_for_ended_subscriptions(desk);
        }
        self.life.standing = Standing::Current;
        // One that was taken for dead is back, and its open notice no longer stands in for `Behind`.
        self.notices.has_told_of_unnamed &= self.liveness.is_silent();
        self.streams.needs_tuning = true;
        self.follow_up(now, desk);
    }

    /// Whether it has closed, and has either given all that was asked of it or left.
    pub fn may_end(&self, now: Instant) -> bool {
        let is_done = || self.is_clock_checked() && self.has_all();
        self.liveness.is_leaving()
            && self.life.standing == Standing::Current
            && (is_done() || self.liveness.has_left(now))
    }

    /// Whether all that is owed, up to the final ends of its streams, has been delivered or named in a notice.
    pub(super) fn has_all(&self) -> bool {
        !self.streams.awaits_merge
            && self.discovery.snapshots.is_empty()
            && self.streams.are_complete(self.served_until())
            && !self.may_lack_wanted_names()
    }

    /// Whether it may end, and no watcher has the last word on that.
    pub fn is_done(&self, now: Instant, desk: &Desk) -> bool {
        self.may_end(now) && !(desk.has_watcher && self.discovery.state.is_some())
    }

    /// For one that has closed and missed its turn: whether to wait a little longer for what exact notices need.
    pub fn awaits_its_list(&mut self, now: Instant) -> bool {
        let is_listed = !self.may_lack_wanted_names() && self.streams.have_final_ends();
        !is_listed && now < *self.life.listed_by.get_or_insert(now + LISTED_WITHIN)
    }

    /// Settles every stream for good.
    pub fn end(&mut self, now: Instant, desk: &mut Desk) {
        // One that is still sending what nobody here wants has nothing to come back for.
        let owes_nothing = self.life.standing == Standing::Pending && !self.may_owe(now, &desk.subscriptions);
        let ends_early = self.life.standing == Standing::Current && self.sends_unowed_backlog(now, desk);
        let is_closed = self.liveness.is_leaving() || owes_nothing || ends_early;
        if is_closed {
            self.settle_receipt(now, owes_nothing || ends_early, desk);
        }
        if self.life.standing == Standing::Current {
            self.give_up_on_clock(now, desk);
            self.discovery.snapshots.end(&mut self.streams, &mut desk.sink());
            let close = (self.life.closed_at.unwrap_or(Duration::MAX), self.served_until());
            self.streams.end(
                &self.contact,
                desk.subscriptions.first_join(),
                is_closed.then_some(close),
                ends_early,
                &mut desk.sink(),
            );
            self.give_up_unnamed(now, desk);
            if is_closed {
                self.notices.tell_of_close(&mut desk.inbox);
            }
        } else if self.life.standing == Standing::Pending && !owes_nothing {
            self.notices.has_missed_its_turn = true;
            self.streams.forgo(self.life.closed_at, &self.contact, &mut desk.sink());
            self.give_up_unnamed(now, desk);
        }
        self.life.standing = if is_closed { Standing::Closed } else { Standing::Superseded };
        (self.life.untold_since, self.life.listed_by) = (now, None);
        (self.life.ended_at, self.recovery.catch_up) = (now, CatchUp::new(now));
        self.streams.drop_held(&mut desk.hold);
        self.live.leave_all(&mut desk.groups);
    }

    /// Gives back what it holds of the desk's, and says what it takes to go on from here without repeating anything.
    pub fn discard(mut self, desk: &mut Desk) -> Remains {
        self.streams.release(&mut desk.hold, &mut desk.topic_room);
        let is_closed = self.life.standing == Standing::Closed;
        let lingering = self.liveness.leaves_at().filter(|_| is_closed).map(|at| (self.name, at));
        Remains { is_closed, lingering, notices: self.notices, cursors: self.streams.cursors() }
    }

    /// It has been known before, and was forgotten for want of room.
    pub fn resume(&mut self, remains: &Remains) {
        self.notices.resume(&remains.notices);
        self.streams.former_cursors = remains.cursors.clone();
    }

    /// Whether it is heard and answers nothing, not even a hello, while its successor does.
    pub fn is_deaf_beside(&mut self, now: Instant, successor: &Self) -> bool {
        let is_ignoring_us = self.contact.unanswered_hellos() > CLOCK_HELLOS;
        let expired_for = self.request_timeout.expired_for().filter(|_| is_ignoring_us);
        if expired_for.is_some_and(|time| successor.contact.has_answered_since(now - time)) {
            self.request_timeout.note_successors_answer();
        }
        is_ignoring_us && self.request_timeout.is_hopeless(self.liveness.window().min(successor.liveness.window()))
    }
}
