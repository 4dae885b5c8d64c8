//! The file's `[[fault]]` entries, and whom and when each strikes.

use std::ops::{Range, RangeInclusive};

use crate::fault::{Effect, Target};
use crate::process::Process;
use crate::table::{self, Error, LONGEST_S, MOST, Table, count, ends, within};
use crate::time::{FOREVER, Span, nanos};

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
        Ok(FaultEntry {
            effect,
            on,
            pick,
            targets,
            subscriber,
            at_s: table.or("at_s", -1.0, within(-1.0..=LONGEST_S))?,
            for_s: table.optional("for_s", within(0.0..=LONGEST_S))?,
            repeat: table.or("repeat", 1, count(1..=MOST))?,
            every_s: table.or("every_s", 0.0, within(0.0..=LONGEST_S))?,
            stagger_s: table.or("stagger_s", 0.0, within(0.0..=LONGEST_S))?,
        })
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
    fn named(on: &str, Roster { racks, feeds, desk_groups, subscribers }: &Roster) -> Option<Targets> {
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
