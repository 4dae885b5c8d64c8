//! Whether an epoch could have any topic that the desk wants. If not, its silence or death casts no doubt.
//!
//! A publisher may declare a new topic at any time, so the desk must doubt every subscription that could select one.
//! Two things narrow that: the scope that the publisher states, and the desk's list of who may publish what.

use std::sync::Arc;

use super::admission::Concern;
use super::parts::RemoteEpoch;
use crate::Instant;
use crate::rights::Entitlement;
use crate::subscriber::desk::Desk;
use crate::subscriber::streams::Subscriptions;

impl RemoteEpoch {
    /// Whether it may have, or come to have, a topic that this pattern selects.
    pub fn may_publish(&self, pattern: &str) -> bool {
        let Concern { scope, rights, .. } = &self.admission.concern;
        scope.overlaps(pattern)
            && rights
                .as_ref()
                .is_none_or(|(rights, hosts)| hosts.iter().any(|&host| rights.permit_any(&self.name, host, pattern)))
    }

    /// The patterns that it has promised to keep to, if it has stated any.
    pub fn scope(&self) -> Option<impl Iterator<Item = &str>> {
        self.admission.concern.scope.to_wire().map(|it| it.split(' '))
    }

    /// Whether it can have no topic that is wanted, or ever was. This costs nothing to ask.
    pub fn is_of_no_concern(&self) -> bool {
        self.admission.concern.is_wanted == Some(false)
    }

    /// What the list lets it publish, whatever its scope, if the desk reads histories.
    pub fn entitlement(&self) -> Option<&Entitlement> {
        self.admission.concern.entitlement.as_ref()
    }

    /// Whether a topic that it has yet to declare could be wanted, or could have been at any time after `since`.
    pub fn may_declare_wanted(&self, subscriptions: &Subscriptions, since: Instant) -> bool {
        let is_open = |pattern| !self.directory().has_all_matching(pattern) && self.may_publish(pattern);
        !self.is_of_no_concern()
            && subscriptions.select_more_than(self.directory(), since)
            && (!self.admission.concern.is_narrowed() || subscriptions.patterns_after(since).any(is_open))
    }

    /// Follows the desk's list and the epoch's addresses. It goes through the subscriptions only if those have changed.
    pub fn review_concern(&mut self, now: Instant, desk: &Desk) {
        let was_of_no_concern = self.is_of_no_concern();
        if let Some(rights) = &desk.guard.rights {
            let (hosts, concern) = (self.judged_hosts(), &mut self.admission.concern);
            if !concern.rights.as_ref().is_some_and(|it| Arc::ptr_eq(&it.0, rights) && it.1 == hosts) {
                (concern.rights, concern.is_wanted, concern.entitlement) =
                    (Some((Arc::clone(rights), hosts)), None, None);
            }
            if desk.reads_histories && concern.entitlement.is_none() {
                let wanted = Vec::from_iter(desk.subscriptions.patterns());
                concern.entitlement = Some(rights.entitlement(&self.name, hosts, &wanted));
            }
        }
        let concern = &self.admission.concern;
        if concern.is_wanted.is_none() && concern.is_narrowed() && desk.subscriptions.issued() > 0 {
            self.admission.concern.is_wanted = Some(desk.subscriptions.patterns().any(|it| self.may_publish(it)));
        }
        if was_of_no_concern && !self.is_of_no_concern() {
            // If it has died meanwhile, the doubt that begins now must end with a notice.
            self.life.leaves_open_at = self.life.leaves_open_at.min(now + self.liveness.window());
        }
    }

    /// Takes in the scope that a heartbeat states.
    pub(super) fn hear_scope(&mut self, now: Instant, scope: Option<&str>, desk: &Desk) {
        if self.admission.concern.scope.learn(scope) {
            self.admission.concern.is_wanted.take_if(|is_wanted| *is_wanted);
            self.review_concern(now, desk);
        }
    }

    /// A subscription with this pattern has begun.
    pub(super) fn widen_concern(&mut self, now: Instant, pattern: &str, desk: &Desk) {
        self.admission.concern.entitlement = None;
        self.review_concern(now, desk);
        if self.is_of_no_concern() && self.may_publish(pattern) {
            self.admission.concern.is_wanted = Some(true);
        }
    }
}
