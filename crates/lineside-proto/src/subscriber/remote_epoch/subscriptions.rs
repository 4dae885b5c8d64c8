//! Where subscriptions begin and end in a feed.

use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::scope::Scope;
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::{Freeze, Standing};
use crate::subscriber::streams::{Clocks, Ended, JoinPoint, Stream, Subscriptions, gone_by};
use crate::time::ms;
use crate::wire::{End, Located};
use crate::{Instant, TopicId};

/// A life whose end has been told gets this long to say how far a rewind reaches. Then all of its window is named.
const LOCATED_WITHIN: Duration = ms(75);

impl RemoteEpoch {
    /// Whether a life that this publisher has seen end could have published what a subscription since `after` was owed.
    pub fn was_owed(&self, end: &End<'_>, after: Instant, subscriptions: &Subscriptions) -> bool {
        let [born_at, closed_at] = [end.lived, end.lingered].map(|time| end.gone_by.saturating_sub(time));
        let scope = Scope::from_wire(end.scope);
        subscriptions.spans_in(&scope).filter(|(join, _)| join.since >= after).any(|(join, ended_at)| {
            join.uptime_at_witness(&self.contact) <= closed_at
                && ended_at.is_none_or(|at| self.contact.uptime_at(at) >= born_at)
        })
    }

    /// A subscription with this pattern has begun.
    pub fn subscribe(&mut self, now: Instant, pattern: &str, join: JoinPoint, desk: &mut Desk) {
        let clocks = Clocks { contact: &self.contact, proven: &self.survey.clock };
        self.streams.subscribe(pattern, join, clocks, &desk.subscriptions, &mut desk.hold);
        self.look_for_offence(0, desk);
        self.life.subscribed_at = now;
        self.widen_concern(now, pattern, desk);
        let has_match = || self.lacks_names() || !self.directory().topics_matching(pattern).is_empty();
        let reaches = || self.reaches_close(join) && (self.lacks_names() || self.streams.asks_until == Instant::NEVER);
        if !self.liveness.has_closed() || (!join.rewind.is_zero() && reaches() && has_match()) {
            self.life.joined_at = now;
            self.life.put_off_since = self.life.put_off_since.or(self.liveness.has_closed().then_some(now));
            self.streams.asks_until = self.streams.asks_until.max(now);
        }
        self.check_clock(now);
        if self.life.leaves_open_at == Instant::NEVER {
            self.life.leaves_open_at = now + self.liveness.window();
        }
        if self.streams.was_merged {
            self.streams.awaits_merge = true;
            return self.follow_up_calls(now, desk);
        }
        // A rewind reaches one that has closed for as long as it lingers. But it has only one turn.
        if self.is_over() && self.liveness.has_closed() && !self.liveness.has_left(now) {
            self.reach_behind_end(now, desk);
        } else if self.is_over() && !join.rewind.is_zero() {
            self.name_for_rewind(pattern, join, desk);
        }
        if !join.rewind.is_zero() && self.may_publish(pattern) {
            self.streams.name_forgotten_for(join, &self.contact, &mut desk.sink());
        }
        if !join.rewind.is_zero() {
            self.life.ends_read.note_rewind(join.uptime_at_witness(&self.contact));
        }
        self.follow_up_calls(now, desk);
    }

    /// It has crashed, or closed and left, and its window has gone with it. Names what a rewind reaches of its life.
    fn name_for_rewind(&mut self, pattern: &str, join: JoinPoint, desk: &mut Desk) {
        let sent_until = self.life.closed_at.unwrap_or(gone_by(&self.contact));
        if join.reaches_back_to(sent_until, &self.contact) {
            self.streams.forgo_rewinds(sent_until, &mut desk.sink());
            let names = self.directory();
            let may_have_more = self.may_lack_wanted_names() || (!self.liveness.has_closed() && names.may_grow());
            if may_have_more && !names.has_all_matching(pattern) && self.may_publish(pattern) {
                desk.tell_of_missed(self.source());
            }
        }
    }

    /// An application may make thousands of calls in a row, so they are followed up together.
    fn follow_up_calls(&mut self, now: Instant, desk: &mut Desk) {
        if self.streams.needs_tuning || self.lacks_names() {
            self.tell(desk);
            (self.needs_follow_up, self.wake_at) = (true, now);
        }
    }

    fn reaches_close(&self, join: JoinPoint) -> bool {
        self.life.closed_at.is_none_or(|closed_at| join.reaches_back_to(closed_at, &self.contact))
    }

    /// Once it has closed, its end does not wait for subscriptions after this time.
    pub(super) fn served_until(&self) -> Instant {
        self.life.joined_at.max(self.liveness.closed_by.unwrap_or(Instant::NEVER))
    }

    /// A subscription has turned out to begin before its end. It is delivered if it has yet to have its turn, and else named.
    fn reach_behind_end(&mut self, now: Instant, desk: &mut Desk) {
        if self.life.standing == Standing::Superseded || !self.notices.is_untold() {
            self.name_what_is_owed(now, desk);
        } else if self.may_owe(now, &desk.subscriptions) {
            self.life.standing = Standing::Pending;
        }
    }

    /// It lingers, and can have no further turn. Tells the subscriptions since its end what they cannot have.
    pub fn name_what_is_owed(&mut self, now: Instant, desk: &mut Desk) {
        if let Some(closed_at) = self.life.closed_at.filter(|_| self.life.standing == Standing::Superseded) {
            self.streams.leave_unstarted_open(closed_at, &self.contact, &mut desk.sink());
            self.name_for_ended_subscriptions(desk);
        }
        if self.streams.all().iter().any(Stream::is_rewinding) {
            self.life.forgoes_at.get_or_insert(now + LOCATED_WITHIN);
            self.discovery.locator.ask_now(now);
            self.wake_at = now;
        }
        let since = std::mem::replace(&mut self.life.untold_since, now + Duration::from_nanos(1));
        if self.may_lack_wanted_names()
            && desk.subscriptions.spans().any(|(join, _)| join.since >= since && self.reaches_close(join))
            && self.may_declare_wanted(&desk.subscriptions, since)
        {
            self.notices.has_told_of_unnamed = false;
            self.tell_of_unnamed(desk);
        }
    }

    /// One request may not hold all of them, so each answer draws the next.
    pub(super) fn name_located_rewinds(&mut self, now: Instant, located: &Located<'_>, desk: &mut Desk) {
        let (closed_at, answers) =
            (self.life.closed_at.unwrap_or(Duration::MAX), self.discovery.locator.answers(located));
        answers.iter().for_each(|(start, asked)| self.streams.forgo_rewind(start, *asked, closed_at, &mut desk.sink()));
        if !self.streams.all().iter().any(|stream| stream.rewinds_to(closed_at)) {
            self.life.forgoes_at = None;
        } else if !answers.is_empty() {
            (self.life.forgoes_at, self.wake_at) = (Some(now + LOCATED_WITHIN), now);
            self.discovery.locator.ask_now(now);
        }
    }

    /// Names the rewinds that came after its end, and have had no answer.
    pub(super) fn forgo_rewinds(&mut self, desk: &mut Desk) {
        if self.life.forgoes_at.take().is_some() && self.is_over() {
            self.streams.forgo_rewinds(self.life.closed_at.unwrap_or(Duration::MAX), &mut desk.sink());
        }
    }

    /// A subscription with this pattern has ended.
    pub fn unsubscribe(&mut self, pattern: &str, ended: Ended, desk: &mut Desk) {
        if self.life.forgoes_at.is_some() && self.is_over() {
            let closed_at = self.life.closed_at.unwrap_or(Duration::MAX);
            self.streams.forgo_rewinds_of(pattern, closed_at, &mut desk.sink());
            self.life.forgoes_at.take_if(|_| !self.streams.all().iter().any(|it| it.rewinds_to(closed_at)));
        }
        let clocks = Clocks { contact: &self.contact, proven: &self.survey.clock };
        let sent_until = (!self.is_over()).then(|| self.life.closed_at.unwrap_or(Duration::MAX));
        let (subscriptions, _, mut sink) = desk.for_names();
        self.streams.unsubscribe((pattern, ended), sent_until, clocks, subscriptions, &mut sink);
        self.look_for_offence(0, desk);
        self.follow_up_calls(ended.at, desk);
    }

    /// It was taken for dead, and has lived on. Tells the subscriptions that have ended meanwhile what they may have missed.
    pub(super) fn name_for_ended_subscriptions(&mut self, desk: &mut Desk) {
        let clocks = Clocks { contact: &self.contact, proven: &self.survey.clock };
        let (subscriptions, _, mut sink) = desk.for_names();
        let span = (self.life.untold_since, self.life.closed_at);
        self.streams.name_for_ended_since(span, clocks, subscriptions, &mut sink);
    }

    /// Gives up all that it lacks of a topic.
    pub fn skip_backlog(&mut self, topic: TopicId, desk: &mut Desk) {
        self.streams.skip_backlog(topic, &mut desk.sink());
    }

    /// The desk's clock has been found to have stood still. If this has first answered since, it may have been joined late.
    pub fn allow_for_freeze(&mut self, now: Instant, freeze: Freeze, desk: &mut Desk) {
        if self.contact.token().is_some() && self.life.answered_at > freeze.after && self.contact.allow_for(freeze) {
            self.begin_again(Instant::default(), desk);
            if self.is_over() && !self.streams.was_merged {
                self.reach_behind_end(now, desk);
            }
            self.follow_up(now, desk);
        }
    }

    /// Whether the latest subscription begins no later than its call, even if the publisher's clock has stood still.
    pub(super) fn is_clock_checked(&self) -> bool {
        self.contact.is_checked_since(self.life.joined_at)
    }

    /// An answer shows that, and is not left to the next report if there is a sign of it or little time.
    pub(super) fn check_clock(&mut self, now: Instant) {
        if (self.contact.seems_frozen || self.liveness.is_leaving()) && !self.is_clock_checked() && !self.is_over() {
            self.contact.report_soon(now);
        }
    }

    /// It is ending and has not answered, so the subscriptions go back for what they may have skipped.
    pub(super) fn give_up_on_clock(&mut self, now: Instant, desk: &mut Desk) {
        if self.contact.seems_frozen && !self.is_clock_checked() {
            let after = self.contact.assume_frozen(now);
            self.begin_again(after, desk);
        }
    }

    /// The subscriptions since this time were turned into uptimes that may be too late.
    pub(super) fn begin_again(&mut self, after: Instant, desk: &mut Desk) {
        if let Some(mut reader) = desk.sink().reader(self.streams.slot) {
            return reader.locate_again(after);
        }
        let clocks = Clocks { contact: &self.contact, proven: &self.survey.clock };
        self.streams.begin_again(after, clocks, &desk.subscriptions);
        self.discovery.locator.disbelieve_answers();
    }
}
