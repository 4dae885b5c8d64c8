//! Which lives a visit reads, and where in each it begins.

use std::collections::{BTreeSet, VecDeque};

use super::visit::{Host, Known, Plan};
use crate::format::{Follows, Time};
use crate::wire::LifeSummary;

/// One life to read.
#[derive(Debug)]
pub(super) struct Leg {
    pub epoch: u64,
    pub born_at: Time,
    pub start: Start,
    pub follows_unknown: bool,
    /// The hosts that have some of it, each with its last position.
    pub hosts: Vec<(usize, u64)>,
    /// Present if it is over.
    pub has_closed: Option<bool>,
}

#[derive(Debug, Clone, Copy)]
pub(super) enum Start {
    After(u64),
    /// At the time from which the subscriber is owed anything.
    AtOrigin,
    /// All that follows this position counts as a hole.
    SkippingFrom(u64),
}

impl Plan {
    fn known(&self, epoch: u64) -> Option<&Known> {
        self.known.iter().find(|it| it.epoch == epoch)
    }

    fn start_in(&self, epoch: u64) -> Start {
        match self.known(epoch) {
            Some(known) if known.has_forgotten => Start::SkippingFrom(known.floor.unwrap_or(0)),
            Some(&Known { floor: Some(floor), .. }) => Start::After(floor),
            _ => Start::AtOrigin,
        }
    }

    fn is_over(&self, epoch: u64) -> bool {
        self.known(epoch).is_some_and(|it| it.is_over)
    }
}

/// Lives are read in order, so all before the latest that is known have been dealt with. A name has several hosts while
/// one that has closed lingers, or if it is used twice.
pub(super) fn legs_of_plain(plan: &Plan, hosts: &[Host]) -> VecDeque<Leg> {
    let mut order = Vec::from_iter(0..hosts.len());
    order.sort_by_key(|&host| hosts[host].greeting.lives.last().map(|it| (!it.is_final, it.born_at)));
    let mut legs = VecDeque::<Leg>::new();
    for host in order {
        let (lives, origin) = (&hosts[host].greeting.lives, plan.origin_at(&hosts[host].witness));
        let is_had = |legs: &VecDeque<Leg>, epoch| plan.is_over(epoch) || legs.iter().any(|it| it.epoch == epoch);
        let anchor = lives.iter().rposition(|it| plan.known(it.epoch).is_some() || is_had(&legs, it.epoch));
        // With none, the disk may have come back with lives that were read long ago, and have been forgotten.
        let unread = || lives.iter().position(|it| Some(it.born_at) > plan.latest_birth).unwrap_or(lives.len() - 1);
        for (index, life) in lives.iter().enumerate().skip(anchor.unwrap_or_else(unread)) {
            let next = lives.get(index + 1);
            let ended_by = if life.is_final { Some(life.through.time) } else { next.map(|it| it.born_at) };
            let is_known = plan.known(life.epoch).is_some();
            if is_had(&legs, life.epoch) || (!is_known && ended_by.is_some_and(|it| it < origin)) {
                continue;
            }
            let is_accounted_for = match life.follows {
                Follows::Nothing => plan.latest_birth.is_none() && legs.is_empty(),
                Follows::Life { epoch, closed_at } => closed_at < origin || is_had(&legs, epoch),
                // After a crash there has just been a notice.
                Follows::Unknown => legs.back().is_some_and(|it| it.has_closed == Some(false)),
            };
            legs.push_back(Leg {
                epoch: life.epoch,
                born_at: life.born_at,
                start: plan.start_in(life.epoch),
                follows_unknown: !is_known && !is_accounted_for && life.born_at >= origin,
                hosts: vec![(host, life.through.position)],
                has_closed: ended_by.map(|_| life.is_final),
            });
        }
    }
    legs
}

/// Runs rise, and each may be read from any member that has some of it.
pub(super) fn legs_of_feed(plan: &Plan, hosts: &[Host]) -> VecDeque<Leg> {
    let lives_in = |run: u64| {
        let lives = hosts.iter().enumerate().flat_map(|(host, it)| it.greeting.lives.iter().map(move |it| (host, it)));
        lives.filter(move |it| it.1.epoch == run)
    };
    let origin = |host: usize| plan.origin_at(&hosts[host].witness);
    // A member's disk may have a run that was set too high by mistake, and that none of them is in now.
    let last = hosts.iter().filter_map(|it| it.greeting.lives.last()).map(|it| it.epoch).max().unwrap_or(0);
    let runs =
        BTreeSet::from_iter(hosts.iter().flat_map(|it| &it.greeting.lives).map(|it| it.epoch).filter(|&it| it <= last));
    let began_before_origin = |&run: &u64| lives_in(run).any(|(host, life)| life.born_at < origin(host));
    let anchor = plan.known.iter().map(|it| it.epoch).max();
    let first = anchor.or_else(|| runs.iter().copied().rfind(began_before_origin)).unwrap_or(0);
    let (mut legs, mut before) = (VecDeque::new(), anchor);
    for &run in runs.range(first..).filter(|&&run| !plan.is_over(run)) {
        let follows_nothing = |(host, life): (usize, &LifeSummary)| match life.follows {
            Follows::Life { epoch, closed_at } => {
                closed_at < origin(host) && (!plan.was_away || run <= epoch.saturating_add(1))
            }
            // A member that is down may have had earlier runs.
            follows => follows == Follows::Nothing && !plan.was_away,
        };
        let is_accounted_for = match before.replace(run) {
            Some(before) => run <= before.saturating_add(1),
            None => run == 1 || began_before_origin(&run) || lives_in(run).all(follows_nothing),
        };
        let is_final = lives_in(run).any(|it| it.1.is_final);
        legs.push_back(Leg {
            epoch: run,
            born_at: lives_in(run).map(|it| it.1.born_at).min().unwrap_or(0),
            start: plan.start_in(run),
            follows_unknown: !is_accounted_for,
            hosts: lives_in(run).map(|(host, life)| (host, life.through.position)).collect(),
            has_closed: (is_final || run < last).then_some(is_final),
        });
    }
    legs
}
