//! The rules for what a desk says of itself: to its application, in its counters, and in publishers' receipts.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use lineside_proto::{Event, Instant, Reading};

use crate::desk::Desk;
use crate::judge::{describe, require};
use crate::world::{BEGINNING, FAULTS_FOR, SETTLES_FOR, World};
use crate::{Breach, Published, Rule, Spoil};

/// A death is told within this, even to an application that takes a few events a second.
const DEATH_TOLD_WITHIN: Duration = Duration::from_secs(4);
/// All that is published in this last part of the settling must come.
const SETTLED_FOR: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(crate) struct Reports {
    /// The epochs of the strays.
    pub strays: BTreeSet<u64>,
    /// Those of the spare hosts.
    pub spares: BTreeSet<u64>,
    /// What the application has been handed since it started.
    messages: u64,
    losses: u64,
    /// The epochs that have confirmed this run of the desk.
    confirmed: Vec<u64>,
    /// The latest epoch of each name, and whether it has closed.
    latest: BTreeMap<String, (u64, bool)>,
    /// Since when the desk has been running while that epoch was dead.
    dead_since: BTreeMap<u64, Instant>,
    checked_at: Instant,
}

impl Reports {
    pub fn restart(&mut self) {
        (self.messages, self.losses, self.confirmed, self.dead_since) = Default::default();
    }

    pub fn count(&mut self, event: Event<'_>) {
        self.messages += u64::from(matches!(event, Event::Message(_)));
        self.losses += u64::from(matches!(event, Event::Loss(_)));
    }

    /// Call it at each tick, whether or not the desk runs.
    pub fn note_hosts(&mut self, hosts: &mut [crate::host::Host]) {
        for host in hosts.iter_mut().filter(|it| !it.is_stray() && !it.is_member) {
            if let Some(process) = host.processes.last() {
                self.latest.insert(host.author.clone(), (process.protocol.epoch().0, process.is_closed));
            }
            let is_spare = host.role == crate::host::Role::Spare;
            self.spares.extend(host.processes.iter().filter(|_| is_spare).map(|it| it.protocol.epoch().0));
            for process in host.processes.iter_mut().filter(|it| it.is_closed && it.store.is_some()) {
                let confirmed = process.protocol.receipt().confirmed;
                let is_news = confirmed > std::mem::replace(&mut process.desks_confirmed, confirmed);
                self.confirmed.extend(is_news.then(|| process.protocol.epoch().0));
            }
        }
    }
}

impl World {
    /// Call it after each turn of the desk. If it `is_drained`, the application has taken all that waited.
    pub(crate) fn check_reports(&mut self, desk: &mut Desk, is_drained: bool) -> Result<(), Breach> {
        let now = self.now;
        desk.report(now);
        if self.spoil == Some(Spoil::ConfirmEarly) {
            let epochs = Vec::from_iter(desk.live.acquaintances(now).map(|it| it.source.epoch));
            let readings = epochs.into_iter().map(|it| (it, Reading::Finished { has_taken: true }));
            desk.live.note_handover(now, desk.follower.handover(now).0, readings);
        }
        let is_spoilt = self.spoil == Some(Spoil::CountLive);
        let counters = if is_spoilt { desk.live.counters().clone() } else { desk.live.reported_counters() };
        let counted = [counters.messages_delivered, counters.loss_notices, counters.topics_behind];
        let handed = [self.reports.messages, self.reports.losses, self.judge.behind().len() as u64];
        let is_judged = self.spoil.is_none() || is_spoilt;
        require(counted == handed || !is_judged, Rule::Counted, || format!("{counted:?}, and not {handed:?}"))?;
        // What the live subscriber has for a slow application counts as received.
        if is_drained && !desk.follower.is_catching_up() {
            for epoch in std::mem::take(&mut self.reports.confirmed) {
                let is_missing = |(index, it): &(usize, &Published)| {
                    it.epoch == epoch && it.is_owed && it.payload.is_some() && !self.judge.has(*index)
                };
                let is_denied = |it: &Published| self.denied.contains(&it.topic);
                if let Some((_, it)) = self.truth.iter().enumerate().filter(|it| !is_denied(it.1)).find(is_missing) {
                    return Err(Breach(Rule::Confirmed, describe(it)));
                }
            }
        }
        self.check_the_dead()
    }

    fn check_the_dead(&mut self) -> Result<(), Breach> {
        let (now, reports) = (self.now, &mut self.reports);
        if now - std::mem::replace(&mut reports.checked_at, now) > Duration::from_millis(50) {
            reports.dead_since.clear();
        }
        for (author, &(epoch, _)) in reports.latest.iter().filter(|it| !it.1.1 && !self.judge_apart.contains(it.0)) {
            if self.hosts.iter().any(|it| it.author == *author && !it.is_stray() && !it.processes.is_empty()) {
                continue;
            }
            if now - *reports.dead_since.entry(epoch).or_insert(now) >= DEATH_TOLD_WITHIN {
                let current = self.judge.topics_of(epoch, &self.truth).find(|&it| !self.judge.behind().contains(it));
                require(current.is_none(), Rule::DeadIsNotCurrent, || format!("at {now:?}, {current:?} of {epoch:x}"))?;
            }
        }
        Ok(())
    }

    /// Judges the end of a world.
    pub(crate) fn check_it_goes_on(&self) -> Result<(), Breach> {
        let is_late = |it: &Published| it.is_owed && it.at > BEGINNING + FAULTS_FOR + SETTLES_FOR - SETTLED_FOR;
        let missing = self.truth.iter().enumerate().find(|it| is_late(it.1) && !self.judge.has(it.0));
        missing.map_or(Ok(()), |it| Err(Breach(Rule::GoesOn, describe(it.1))))
    }
}
