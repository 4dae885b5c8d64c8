//! Which lives a visit reads, and where in each it begins.

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use lineside_proto::Instant;

use super::tending::GRACE;
use super::visit::{Host, Known, Plan};
use crate::format::{Follows, Time};
use crate::wire::LifeSummary;

/// One life to read.
#[derive(Debug)]
pub(super) struct Leg {
    pub epoch: u64,
    pub born_at: Time,
    /// By the desk's clock, for the order of lives that are in different folders.
    turn: Instant,
    pub start: Start,
    pub overtaken: Overtaken,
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

/// How much of a life that has ended could only come after later messages of its name. That counts as a hole.
#[derive(Debug, Clone, Copy)]
pub(super) enum Overtaken {
    No,
    /// What it published before this time.
    Until(Instant),
    Wholly,
}

impl Plan {
    /// For the first of these lives, which are the end of the host's chain.
    fn overtaken(&self, lives: &[LifeSummary], host: &Host) -> Overtaken {
        // The chain orders its own lives.
        let Some(latest) = self.latest.filter(|it| !host.has(it.epoch)) else { return Overtaken::No };
        let so_far = &host.greeting.lives[..=host.greeting.lives.len() - lives.len()];
        // It still does if the latest has been deleted from it.
        let is_heir = |it: &LifeSummary| matches!(it.follows, Follows::Life { epoch, .. } if epoch == latest.epoch);
        if so_far.iter().any(|it| self.later.contains(&it.epoch) || is_heir(it))
            || self.ran_beside(lives[0].epoch, latest.epoch, host)
        {
            return Overtaken::No;
        }
        let had_gone = self.known(lives[0].epoch).is_some_and(|it| it.heard_at + GRACE < latest.at);
        // Its own birth counts too, which may have been put off until after the life before it.
        if had_gone || was_set_back(&host.greeting.lives[so_far.len().saturating_sub(2)..]) {
            Overtaken::Wholly
        } else {
            Overtaken::Until(latest.at + self.set_back_by(lives, host))
        }
    }

    /// Whether a life was heard beside a namesake that still runs, as its own successor does. Two such have no order to keep.
    fn ran_beside(&self, epoch: u64, namesake: u64, host: &Host) -> bool {
        let born_by = self.peers.iter().find(|it| it.epoch == namesake && it.is_running()).map(|it| it.born_by);
        self.peers[host.witness.peer].is_running()
            && self.known(epoch).zip(born_by).is_some_and(|(life, born_by)| life.heard_at > born_by)
    }

    /// By how much the first of these lives may seem younger than it is. The births that the desk has timed itself show that.
    fn set_back_by(&self, lives: &[LifeSummary], host: &Host) -> Duration {
        let error = |it: &LifeSummary| Some(host.witness.instant_of(it.born_at) - self.known(it.epoch)?.born_by?);
        let worst = host.greeting.lives.iter().filter_map(error).max().unwrap_or_default();
        if host.lives_in(lives[0].epoch) { Duration::ZERO } else { worst }
    }

    /// Whether this life and all that are known are out of scope.
    fn is_unrelated(&self, epoch: u64) -> bool {
        self.known.iter().map(|it| it.epoch).chain([epoch]).all(|it| self.out_of_scope.contains(&it))
    }

    fn known(&self, epoch: u64) -> Option<&Known> {
        self.known.iter().find(|it| it.epoch == epoch)
    }

    /// A life `is_whole` if it follows one that has been read. `end` is its last position.
    fn start_in(&self, epoch: u64, is_whole: bool, end: u64) -> Start {
        match self.known(epoch) {
            _ if self.out_of_scope.contains(&epoch) => Start::After(end),
            Some(known) if known.has_forgotten => Start::SkippingFrom(known.floor.unwrap_or(0)),
            Some(&Known { floor: Some(floor), .. }) => Start::After(floor),
            _ if is_whole => Start::After(0),
            _ => Start::AtOrigin,
        }
    }

    fn is_over(&self, epoch: u64) -> bool {
        self.known(epoch).map_or_else(|| self.forgotten.contains(&epoch), |it| it.is_over)
    }
}

/// A folder's lives form a chain. They are read in order, so all before the latest that is known have been dealt with, and all
/// after it are owed whole. Only in a chain with no known life do times say where to begin.
///
/// A name has several hosts while one that has closed lingers, or if it is used twice.
pub(super) fn legs_of_plain(plan: &Plan, hosts: &[Host]) -> VecDeque<Leg> {
    let mut order = Vec::from_iter(hosts.iter().enumerate());
    // A life is read from its own host, before another's folder can call it over.
    let is_followed = |epoch| hosts.iter().any(|it| !it.lives_in(epoch) && it.has(epoch));
    order.sort_by_key(|it| it.1.greeting.lives.last().map(|it| (!is_followed(it.epoch), !it.is_final, it.born_at)));
    let mut legs = VecDeque::<Leg>::new();
    for (index_of_host, host) in order {
        let (lives, origin) = (&host.greeting.lives, plan.origin_at(&host.witness));
        // One that lingers has nothing new, if a later life of its chain is known.
        let is_passed = |other: &Host| {
            let mut later = other.greeting.lives.iter().skip_while(|it| !host.lives_in(it.epoch)).skip(1);
            later.any(|it| plan.known(it.epoch).is_some())
        };
        if lives.last().is_some_and(|it| it.is_final && plan.known(it.epoch).is_none()) && hosts.iter().any(is_passed) {
            continue;
        }
        // One that runs and could not be asked is no more over than one that could.
        let runs_elsewhere = |epoch| plan.given_up.contains(&epoch) && !hosts.iter().any(|it| it.lives_in(epoch));
        let is_had = |legs: &VecDeque<Leg>, epoch| {
            plan.is_over(epoch) || runs_elsewhere(epoch) || legs.iter().any(|it| it.epoch == epoch)
        };
        let is_link = |epoch| plan.known(epoch).is_some() || is_had(&legs, epoch);
        let anchor = lives.iter().rposition(|it| is_link(it.epoch));
        // The known life may have been deleted since.
        let heir = lives.iter().rposition(|it| matches!(it.follows, Follows::Life { epoch, .. } if is_link(epoch)));
        let mut is_whole = anchor.is_none() && heir.is_some();
        // With neither, the disk may have come back with lives that were read long ago, and have been forgotten.
        let unread = || lives.iter().position(|it| Some(it.born_at) > plan.latest_birth).unwrap_or(lives.len() - 1);
        let first = anchor.or(heir).unwrap_or_else(unread);
        is_whole |= lives[..first].iter().any(|it| is_link(it.epoch));
        for (index, life) in lives.iter().enumerate().skip(first) {
            let next = lives.get(index + 1);
            let ended_by = if life.is_final { Some(life.through.time) } else { next.map(|it| it.born_at) };
            let is_known = plan.known(life.epoch).is_some() || is_had(&legs, life.epoch);
            if !is_known && !is_whole && ended_by.is_some_and(|it| it < origin) {
                continue;
            }
            let follows_link = std::mem::replace(&mut is_whole, true);
            if is_had(&legs, life.epoch) {
                continue;
            }
            let is_accounted_for = match life.follows {
                Follows::Nothing => plan.latest_birth.is_none() && legs.is_empty(),
                Follows::Life { epoch, closed_at } => {
                    is_had(&legs, epoch) || (closed_at < origin && plan.latest_birth.is_none())
                }
                // After a crash there has just been a notice, unless that life was out of scope.
                Follows::Unknown => legs.back().is_some_and(|it| {
                    it.has_closed == Some(false)
                        && (!plan.out_of_scope.contains(&it.epoch) || plan.is_unrelated(life.epoch))
                }),
            };
            // The birth of the life that answers is timed by a monotonic clock. Earlier lives' times may be wrong.
            let may_be_recent =
                life.born_at >= origin || follows_link || (next.is_some() && plan.latest_birth.is_some());
            let birth = if was_set_back(&lives[index..]) {
                Instant::default()
            } else {
                host.witness.instant_of(life.born_at) - plan.set_back_by(&lives[index..], host)
            };
            legs.push_back(Leg {
                epoch: life.epoch,
                turn: legs.iter().rfind(|it| host.has(it.epoch)).map_or(birth, |earlier| earlier.turn.max(birth)),
                born_at: life.born_at,
                start: plan.start_in(life.epoch, follows_link, life.through.position),
                overtaken: if ended_by.is_some() { plan.overtaken(&lives[index..], host) } else { Overtaken::No },
                follows_unknown: !is_known && !is_accounted_for && may_be_recent,
                hosts: vec![(index_of_host, life.through.position)],
                has_closed: ended_by.map(|_| life.is_final),
            });
        }
    }
    legs.make_contiguous().sort_by_key(|it| it.turn);
    legs
}

/// In a plain publisher's folder that the desk has never read: the lives whose last times are well before the origin.
pub(super) fn long_over<'a>(plan: &'a Plan, host: &'a Host) -> impl Iterator<Item = u64> + 'a {
    // A witness may tell of one for no better reason than that it still lingered then.
    let margin = plan.peers[host.witness.peer].window + GRACE;
    let long_ago = plan.origin_at(&host.witness).saturating_sub(margin.as_nanos() as Time);
    let is_unread = !plan.is_feed && plan.latest_birth.is_none();
    let lives = host.greeting.lives.iter().filter(move |it| is_unread && it.through.time < long_ago);
    lives.map(|it| it.epoch).filter(|&it| plan.known(it).is_none() && !plan.is_over(it) && !host.lives_in(it))
}

/// Whether the first of these lives seems younger than it is. A birth is put just after the folder's last time if the clock
/// has been set back.
fn was_set_back(lives: &[LifeSummary]) -> bool {
    lives.windows(2).any(|it| it[1].born_at == it[0].through.time.saturating_add(1))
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
    // A member that has gone back from a run may have begun it by mistake, so that says nothing of when the feed did.
    let has_gone_back = |host: usize, life: &LifeSummary| {
        let mut later = hosts[host].greeting.lives.iter().skip_while(|it| it.born_at <= life.born_at);
        later.any(|it| it.epoch < life.epoch)
    };
    let began_before_origin =
        |&run: &u64| lives_in(run).any(|(host, life)| life.born_at < origin(host) && !has_gone_back(host, life));
    // A later run than any member is in counts only if the application has been told of it.
    let anchor = plan.known.iter().map(|it| it.epoch).filter(|&it| it <= last).max().max(plan.last_run);
    let first = anchor.or_else(|| runs.iter().copied().rfind(began_before_origin)).unwrap_or(0);
    let (mut legs, mut before) = (VecDeque::new(), anchor);
    let is_unrelated = plan.peers.iter().all(|it| !it.is_of_concern)
        && plan.known.iter().all(|it| plan.out_of_scope.contains(&it.epoch));
    for &run in runs.range(first..).filter(|&&run| !plan.is_over(run)) {
        let follows_nothing = |(host, life): (usize, &LifeSummary)| match life.follows {
            Follows::Life { epoch, closed_at } => {
                closed_at < origin(host) && (!plan.was_away || run <= epoch.saturating_add(1))
            }
            // A member that is down may have had earlier runs.
            follows => follows == Follows::Nothing && !plan.was_away,
        };
        // The run before may have come from a spare that replays it.
        let is_whole = before.is_some_and(|it| it < run) && !hosts.iter().any(|it| plan.was_in_at_origin(it, run));
        // Runs may be numbered by date. In a feed of other topics, a jump counts only if a folder gives reason for doubt.
        let follows_on = |before: u64| {
            lives_in(run).all(|(_, life)| match life.follows {
                Follows::Life { epoch, .. } => epoch <= before,
                Follows::Nothing | Follows::Unknown => plan.out_of_scope.contains(&before),
            })
        };
        let is_accounted_for = match before.replace(run) {
            Some(before) => run <= before.saturating_add(1) || (is_unrelated && follows_on(before)),
            None => run == 1 || began_before_origin(&run) || lives_in(run).all(follows_nothing),
        };
        let is_final = lives_in(run).any(|it| it.1.is_final);
        legs.push_back(Leg {
            epoch: run,
            turn: Instant::default(),
            born_at: lives_in(run).map(|it| it.1.born_at).min().unwrap_or(0),
            start: plan.start_in(run, is_whole, lives_in(run).map(|it| it.1.through.position).max().unwrap_or(0)),
            overtaken: Overtaken::No,
            follows_unknown: !is_accounted_for,
            hosts: lives_in(run).map(|(host, life)| (host, life.through.position)).collect(),
            has_closed: (is_final || run < last).then_some(is_final),
        });
    }
    legs
}
