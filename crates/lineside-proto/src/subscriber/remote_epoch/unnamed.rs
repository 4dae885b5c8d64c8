//! The topics that a feed may have, and whose names have not come.

use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::Instant;
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::{Lived, SILENT_AFTER, Standing};
use crate::subscriber::streams::Subscriptions;

impl RemoteEpoch {
    /// Whether it has topics whose names have not come, and lived while something was subscribed to.
    pub(super) fn may_owe_unnamed(&self, now: Instant, subscriptions: &Subscriptions) -> bool {
        self.may_lack_wanted_names() && self.is_reached(now, subscriptions)
    }

    /// The same, or it may have declared one unheard that has been wanted at some time since `since`.
    fn may_have_unnamed(&self, now: Instant, since: Instant, subscriptions: &Subscriptions) -> bool {
        if self.is_of_no_concern() {
            return false;
        }
        // One that can declare no more counts until it is taken for dead, since its silence may be a cut.
        let is_in_doubt = self.directory().may_grow() || !self.liveness.has_expired(now);
        self.may_owe_unnamed(now, subscriptions)
            || (!self.liveness.has_closed() && is_in_doubt && self.may_declare_wanted(subscriptions, since))
    }

    /// Whether all its heartbeats lay unread until it had gone, so that its want of an answer says nothing against it.
    pub fn has_ended_unasked(&self) -> bool {
        self.life.was_found_late && self.liveness.beat_came_at < self.life.found_at + SILENT_AFTER
    }

    pub fn has_told_of_unnamed(&self) -> bool {
        self.notices.has_told_of_unnamed
    }

    /// Gives the open notice for the topics that it may have had, and that were never named here.
    pub fn give_up_unnamed(&mut self, now: Instant, desk: &mut Desk) {
        self.notices.note_open_notices();
        if self.may_have_had_unnamed(now, desk) {
            self.tell_of_unnamed(desk);
        }
    }

    /// Whether it may have had such topics.
    pub fn may_have_had_unnamed(&self, now: Instant, desk: &Desk) -> bool {
        // Its last heartbeat may have waited in the socket for any time.
        let listed_at = self.contact.time_of(self.survey.listed_until(&self.streams)).min(self.liveness.beat_came_at);
        self.may_have_unnamed(now, listed_at, &desk.subscriptions)
    }

    pub(super) fn tell_of_unnamed(&mut self, desk: &mut Desk) {
        if self.is_member() && (desk.merger.accounts_for(&self.name) || self.streams.was_merged) {
            self.notices.has_told_of_unnamed = true;
        } else if self.notices.tell_of_unnamed(&mut desk.inbox) {
            desk.counters.loss_notices += 1;
            desk.note_told_of_unnamed(self.epoch);
            self.list_unnamed_state(desk);
        }
    }

    fn list_unnamed_state(&self, desk: &mut Desk) {
        if self.discovery.state_topics > 0 && self.may_lack_wanted_names() {
            desk.unnamed_state.add(self.source(), Lived::BornBy(self.contact.born_by()));
        }
    }

    /// While it is unheard and has no successor it may be only cut off, so each new subscription that could want one of
    /// its unnamed topics gets the notice for those too.
    pub fn repeat_open_notice(&self, pattern: &str, desk: &mut Desk) {
        let may_be_unnamed = || !self.directory().has_all_matching(pattern) && self.may_publish(pattern);
        if self.life.standing == Standing::Current
            && self.notices.has_told_of_unnamed
            && !self.streams.was_merged
            && may_be_unnamed()
        {
            desk.tell_of_missed(self.source());
            self.list_unnamed_state(desk);
        }
    }

    /// How long its latest heartbeat was on its way, if it has answered and is heard.
    pub fn transit_time(&self) -> Option<Duration> {
        let is_known = self.contact.token().is_some() && !self.liveness.is_silent() && !self.is_over();
        is_known.then(|| self.survey.clock.age(self.contact.heard_at(), self.contact.uptime()))
    }

    /// Whether it is a plain publisher whose application has not kept its pledge.
    pub fn has_lapsed(&self, now: Instant) -> bool {
        !self.survey.is_merged && self.survey.lapse(now).is_some()
    }

    /// The lag of the topics that it would have declared, had its application kept its pledge. A lapse can last for ever,
    /// so this counts only within a scope that it has stated, or while it has yet to take over its predecessor's topics.
    pub fn lapse_of_unnamed(&self, now: Instant, subscriptions: &Subscriptions) -> Option<Duration> {
        let is_settled = self.is_over() || self.notices.has_told_of_unnamed;
        let is_heir = || self.life.has_wanted_namesake && self.directory().wanted_count() == 0;
        let is_awaited = self.admission.concern.scope.is_stated() || is_heir();
        let may_matter = !is_settled && is_awaited && self.directory().may_grow();
        self.survey.lapse(now).filter(|_| may_matter && self.may_have_unnamed(now, now, subscriptions))
    }

    /// How long it may have had a wanted topic that is not known here, if that `matters`. It counts until the
    /// application has had the notice for such topics.
    pub fn lag_of_unnamed(
        &self,
        now: Instant,
        matters: impl FnOnce(Duration) -> bool,
        subscriptions: &Subscriptions,
    ) -> Option<Duration> {
        let lag = match self.contact.token() {
            Some(_) => self.survey.clock.age(now, self.survey.told_until(&self.streams)),
            None => self.contact.uptime_at(now).max(now - self.survey.likely_birth),
        };
        let is_in_doubt = || {
            let is_settled = self.is_over() || self.notices.has_told_of_unnamed;
            self.survey.is_unnamed_waiting || (!is_settled && self.may_have_unnamed(now, now, subscriptions))
        };
        (matters(lag) && is_in_doubt()).then(|| Some(lag.min(subscriptions.owed_for(now)?)))?
    }
}
