//! Holds a feed against the list of who may publish what, by its name and the address from which it has answered.

use std::net::{Ipv4Addr, SocketAddrV4};

use super::parts::RemoteEpoch;
use crate::rights::Pass;
use crate::subscriber::desk::Desk;
use crate::subscriber::presence::Standing;
use crate::subscriber::streams::Clocks;
use crate::{Instant, TopicId};

impl RemoteEpoch {
    /// It has answered, perhaps from another host than before.
    pub fn judge_if_moved(&mut self, now: Instant, desk: &mut Desk) {
        if self.streams.refusals.pass.as_ref().map(|it| it.hosts)
            != self.contact.answered_from.map(|it| self.proven_hosts(it))
        {
            self.judge(now, desk);
        }
    }

    /// A label can claim any address, so only those that it is heard from count.
    fn hosts(&self, name: SocketAddrV4) -> [Ipv4Addr; 2] {
        self.contact.heard_from(name).map(|it| *it.ip())
    }

    /// A life on one LAN publishes nothing once its host is renumbered, so all that it serves is from the address at which
    /// it was met. One on two LANs goes on publishing, and needs the rights of its new address.
    pub fn proven_hosts(&self, name: SocketAddrV4) -> [Ipv4Addr; 2] {
        match (self.hosts(name), &self.streams.refusals.pass) {
            ([first, second], Some(pass)) if first == second && name != pass.met_as && !self.contact.has_two_lans => {
                [first, pass.hosts[usize::from(pass.hosts[1] != first)]]
            }
            (hosts, _) => hosts,
        }
    }

    /// A life that has moved to an unlisted address is no stray, whose keys should go. But nothing is taken from there, so it
    /// is silent until it moves again or the list changes.
    #[inline]
    pub(super) fn is_unheeded(&self, from: SocketAddrV4) -> bool {
        self.admission.is_estranged && self.contact.answered_from == Some(from)
    }

    /// Those by which the list judges it, or would if it answered.
    pub(super) fn judged_hosts(&self) -> [Ipv4Addr; 2] {
        self.streams.refusals.pass.as_ref().map_or_else(|| self.hosts(self.contact.address), |it| it.hosts)
    }

    /// Applies the desk's list to all its topics, and to those to come.
    pub fn judge(&mut self, now: Instant, desk: &mut Desk) {
        self.review_concern(now, desk);
        if desk.guard.needs_addresses() && !self.contact.has_token() {
            self.greet(now);
            self.contact.need_token(now);
        }
        let Some((rights, address)) = desk.guard.rights.clone().zip(self.contact.answered_from) else { return };
        let met_as = self.streams.refusals.pass.as_ref().map_or(address, |it| it.met_as);
        let mut pass = Pass { rights, publisher: self.name.clone(), hosts: self.proven_hosts(address), met_as };
        let former =
            self.streams.refusals.pass.as_ref().filter(|_| self.contact.has_two_lans).map_or(pass.hosts, |it| it.hosts);
        let former = Pass { hosts: former, ..pass.clone() };
        let forfeit = self.directory().wanted_names().find(|&topic| former.permits(topic) && !pass.permits(topic));
        if let Some(topic) = forfeit {
            desk.guard.report(
                self.source(),
                pass.hosts[0],
                topic,
                &mut desk.counters.offenders,
                &mut desk.inbox.notices,
            );
            pass = former;
        }
        (self.admission.is_estranged, self.streams.refusals.pass) = (forfeit.is_some(), Some(pass));
        self.review_concern(now, desk);
        desk.guard.verdicts += 1;
        if self.life.standing == Standing::Current && self.gains_a_topic(desk) {
            self.notices.tell(true, self.is_stale(), self.path.service(), &mut desk.inbox);
        }
        let fed_at = now - self.lag_of(now, ">").unwrap_or_default();
        let clocks = Clocks { contact: &self.contact, proven: &self.survey.clock };
        let (subscriptions, _, mut sink) = desk.for_names();
        self.streams.admit_forgotten(self.life.standing == Standing::Current, clocks, subscriptions, &mut sink);
        for topic in self.streams.judge_again(self.life.standing == Standing::Current, clocks, subscriptions, &mut sink)
        {
            let name = self.directory().names(topic).0;
            if desk.subscriptions.join_point(name).is_some() {
                desk.guard.unfed.insert(name.into(), (self.epoch, fed_at));
            }
        }
        desk.guard.unfed.retain(|name, (epoch, _)| *epoch != self.epoch || !self.streams.refusals.permit(name));
        let has_offended = self.admission.offends;
        self.look_for_offence(0, desk);
        if has_offended && !self.admission.offends {
            self.hosts(address).into_iter().for_each(|host| desk.guard.pardon(&self.name, host));
        }
        if self.streams.needs_tuning {
            self.life.leaves_open_at = self.life.leaves_open_at.min(now + self.liveness.window());
            self.follow_up(now, desk);
        }
    }

    fn gains_a_topic(&self, desk: &Desk) -> bool {
        let mut refused = self.streams.refusals.topics.keys().map(|&topic| self.directory().names(topic).0);
        refused.any(|name| self.streams.refusals.permit(name) && desk.subscriptions.join_point(name).is_some())
    }

    /// Other subscriptions may now select its topics, from this one on.
    pub(super) fn look_for_offence(&mut self, first_topic: u32, desk: &mut Desk) {
        let Desk { guard, subscriptions, counters, inbox, .. } = desk;
        let directory = &self.streams.directory;
        let Some(pass) = &self.streams.refusals.pass else { return };
        let mut refused =
            self.streams.refusals.topics.range(TopicId(first_topic)..).map(|(&topic, _)| directory.names(topic).0);
        let offence = refused.find(|name| subscriptions.join_point(name).is_some());
        self.admission.offends = offence.is_some() || (self.admission.offends && first_topic > 0);
        guard.may_be_fed = true;
        if let Some(topic) = offence.filter(|_| !self.is_over()) {
            guard.report(self.source(), pass.hosts[0], topic, &mut counters.offenders, &mut inbox.notices);
        }
    }

    /// Whether the list casts doubt on its being who its name says.
    pub fn is_suspect(&self) -> bool {
        let is_disowned = |pass: &Pass| pass.hosts.iter().all(|&host| pass.rights.disown(&pass.publisher, host));
        self.admission.offends
            || self.admission.is_outranked
            || self.streams.refusals.pass.as_ref().is_some_and(is_disowned)
    }

    /// Whether it is suspect, and has no topic that the desk takes.
    pub fn is_barred(&self) -> bool {
        self.is_suspect() && self.directory().wanted_names().next().is_none()
    }
}
