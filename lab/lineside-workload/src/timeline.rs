//! The file's `[[fault]]` entries, and whom and when each strikes.

use std::ops::{Range, RangeInclusive};

use crate::fault::{Effect, Target};
use crate::process::Process;
use crate::table::{self, Error, LONGEST_S, MOST, Table, count, ends, one_of, within};
use crate::time::{FOREVER, Span, Spans, nanos};

/// A `[[fault]]` of the file, unscaled.
#[derive(Clone, Debug)]
#[expect(missing_docs, reason = "the format documents each key")]
pub struct FaultEntry {
    pub effect: Effect,
    pub on: String,
    pub pick: Option<RangeInclusive<usize>>,
    /// What `on` and `pick` come to.
    pub targets: Targets,
    pub subscriber: Option<usize>,
    pub lan: Option<usize>,
    pub at_s: f64,
    pub for_s: Option<f64>,
    pub repeat: usize,
    pub every_s: f64,
    pub stagger_s: f64,
}

/// The targets of a `[[fault]]`, by their numbers through the whole unscaled file.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum Targets {
    /// Publishers' hosts.
    Publishers(Range<usize>),
    /// Desk hosts.
    Desks(Range<usize>),
    /// Racks' uplinks.
    Racks(Range<usize>),
}

/// What a fault's `on` can name.
pub(crate) struct Roster<'a> {
    pub racks: usize,
    pub lans: usize,
    /// Each with its number of hosts.
    pub feeds: Vec<(&'a str, usize)>,
    pub desk_groups: Vec<(&'a str, usize)>,
    /// By desk host.
    pub subscribers: Vec<usize>,
}

impl FaultEntry {
    pub(crate) fn read(table: &Table, roster: &Roster) -> Result<FaultEntry, Error> {
        let effect = Effect::read(table)?;
        let on = table.required("on", table::text)?;
        let unknown = || table.error("on", "must name a feed or a desk group, or be desks, publishers or racks");
        let mut targets = Targets::named(&on, roster).ok_or_else(unknown)?;
        let (Targets::Publishers(numbers) | Targets::Desks(numbers) | Targets::Racks(numbers)) = &mut targets;
        let pick = table.optional("pick", ends(0..=numbers.len() - 1))?;
        if let Some(pick) = &pick {
            *numbers = numbers.start + pick.start()..numbers.start + pick.end() + 1;
        }

        let suits = match effect {
            Effect::Link(_) => true,
            Effect::Forget => matches!(targets, Targets::Racks(_)),
            Effect::Slow { .. } | Effect::Resubscribe { .. } => matches!(targets, Targets::Desks(_)),
            Effect::Pause | Effect::Crash | Effect::Clock { .. } => !matches!(targets, Targets::Racks(_)),
        };
        table.ensure(suits, "on", format!("cannot be \"{on}\" for a {} fault", effect.kind()))?;

        let subscriber = table.optional("subscriber", count(0..=MOST))?;
        if let Some(index) = subscriber {
            let has_it = matches!(&targets, Targets::Desks(desks) if roster.subscribers[desks.clone()].iter().any(|&count| count > index));
            table.ensure(has_it, "subscriber", format!("is {index}, and no target host has such a subscriber"))?;
        }
        let lan = table.optional("lan", one_of(&[("a", 0), ("b", 1)]))?;
        table.ensure(lan.is_none() || roster.lans == 2, "lan", "needs `lans = 2` in [network]")?;
        Ok(FaultEntry {
            effect,
            on,
            pick,
            targets,
            subscriber,
            lan,
            at_s: table.or("at_s", -1.0, within(-1.0..=LONGEST_S))?,
            for_s: table.optional("for_s", within(0.0..=LONGEST_S))?,
            repeat: table.or("repeat", 1, count(1..=MOST))?,
            every_s: table.or("every_s", 0.0, within(0.0..=LONGEST_S))?,
            stagger_s: table.or("stagger_s", 0.0, within(0.0..=LONGEST_S))?,
        })
    }

    /// Whether the two do more than light harm to different LANs at once. Each would then excuse nothing, and leave no way round.
    pub(crate) fn leaves_no_lan_with(&self, other: &FaultEntry) -> bool {
        let is_heavy = |it: &FaultEntry| !matches!(it.effect, Effect::Link(link) if link.is_harmless());
        let rounds = |it: &FaultEntry| {
            let stagger = nanos(it.stagger_s);
            it.spans(0, 1).map(|span| Span { until: span.until + stagger, ..span }).collect::<Spans>()
        };
        self.lan.zip(other.lan).is_some_and(|(ours, theirs)| ours != theirs) && is_heavy(self) && is_heavy(other) && {
            let theirs = rounds(other);
            rounds(self).iter().any(|span| theirs.gaps_in(span) != [span])
        }
    }

    /// When it strikes the `k`-th of `n` targets.
    pub(crate) fn spans(&self, k: usize, n: usize) -> impl Iterator<Item = Span> {
        (0..self.repeat).map(move |round| {
            let from = nanos(self.at_s + self.every_s * round as f64 + self.stagger_s * k as f64 / n as f64);
            match self.effect {
                Effect::Resubscribe { .. } => Span { from, until: from },
                _ => Span { from, until: self.for_s.map_or(FOREVER, |for_s| from + nanos(for_s)) },
            }
        })
    }

    pub(crate) fn targets_on(&self, host: usize, processes: &[Process]) -> Vec<Target> {
        if matches!(self.effect, Effect::Link(_) | Effect::Clock { .. }) {
            return vec![Target::Host(host)];
        }
        let processes = processes.iter().enumerate();
        let chosen = processes.filter(|&(index, _)| self.subscriber.is_none_or(|only| only == index));
        chosen.map(|(_, &process)| Target::Process(process)).collect()
    }
}

impl Targets {
    fn named(on: &str, Roster { racks, feeds, desk_groups, subscribers, .. }: &Roster) -> Option<Targets> {
        match on {
            "racks" => Some(Targets::Racks(0..*racks)),
            "publishers" => Some(Targets::Publishers(0..feeds.iter().map(|(_, hosts)| hosts).sum())),
            "desks" => Some(Targets::Desks(0..subscribers.len())),
            _ => numbers_of(on, feeds)
                .map(Targets::Publishers)
                .or_else(|| numbers_of(on, desk_groups).map(Targets::Desks)),
        }
    }
}

/// The numbers of one group's hosts, counting on through the groups.
fn numbers_of(wanted: &str, groups: &[(&str, usize)]) -> Option<Range<usize>> {
    let mut first = 0;
    for &(name, hosts) in groups {
        if name == wanted {
            return Some(first..first + hosts);
        }
        first += hosts;
    }
    None
}
