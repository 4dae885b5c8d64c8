//! The rules for getting over faults: nothing savable is lost, and every desk is current in time.
//!
//! Each path from a publisher to a desk is judged by the faults at its two ends. A fault that begins before the desk
//! had to be current after another makes one spell with it, and the spell is judged from its end.

use std::collections::BTreeSet;

use lineside_workload::{Effect, FOREVER, Fault, MARGIN, Nanos, Process, SECOND, Span, Spans, seconds};
use rayon::prelude::*;

use super::terms::Terms;
use crate::judge::audit::{Audit, Lost};
use crate::judge::lives::{Life, next_crash};
use crate::judge::recovery::{behind, catch_up};
use crate::judge::score::OVERFULL;
use crate::judge::world::{BATCH, World};

/// A message must be saved if it has this long left in the window when the trouble ends.
const TIME_TO_SAVE: Nanos = SECOND;

/// Faults in a row on one path.
struct Spell {
    /// From the start of the impairment to the end of the last fault.
    span: Span,
    deadline: Nanos,
    last_crash: Option<Nanos>,
    entries: Vec<usize>,
}

/// How the paths did, each failure by its worst case.
#[derive(Default)]
pub(super) struct Recoveries {
    savable_lost: u64,
    /// How many, the publisher, the desk, and when the first of them was scheduled.
    most_lost: Option<(u64, usize, usize, Nanos)>,
    late_desks: usize,
    latest: Option<Lateness>,
    /// The `[[fault]]`s that were part of a spell that was not over within par.
    pub(super) over_par: BTreeSet<usize>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Lateness {
    by: Nanos,
    desk: usize,
    publisher: usize,
    ended: Nanos,
    deadline: Nanos,
    current: Nanos,
}

impl Recoveries {
    pub(super) fn new(terms: &Terms, world: &World, audits: &[Audit]) -> Recoveries {
        let publishers = 0..terms.plan.publishers.len();
        let theirs: Vec<_> = publishers.map(|index| terms.strikes_of(Process::Publisher(index))).collect();
        let each = audits.par_iter().with_min_len(BATCH).map(|audit| Recoveries::of(terms, world, &theirs, audit));
        each.reduce(Recoveries::default, |a, b| Recoveries {
            savable_lost: a.savable_lost + b.savable_lost,
            most_lost: a.most_lost.max(b.most_lost),
            late_desks: a.late_desks + b.late_desks,
            latest: a.latest.max(b.latest),
            over_par: &a.over_par | &b.over_par,
        })
    }

    fn of(terms: &Terms, world: &World, theirs: &[Vec<&Fault>], audit: &Audit) -> Recoveries {
        let (plan, desk) = (terms.plan, audit.record.subscriber);
        let (own, mut found) = (terms.strikes_of(Process::Subscriber(desk)), Recoveries::default());
        let spells_with = |publisher: usize, deadline: &dyn Fn(&Fault) -> Nanos| {
            spells([&own[..], &theirs[publisher]].concat(), deadline)
        };
        let behind = behind(audit);
        for (publisher, behind) in behind.iter().enumerate() {
            for Spell { span, deadline, entries, .. } in spells_with(publisher, &|fault| terms.target(fault)) {
                if deadline >= FOREVER || span.until + catch_up(behind, span.until) > deadline.min(plan.duration) {
                    found.over_par.extend(entries);
                }
            }
        }

        let spells: Vec<Vec<Spell>> =
            (0..theirs.len()).map(|publisher| spells_with(publisher, &|fault| terms.deadline(fault))).collect();
        let has_room = |publisher| terms.physics.has_room_between(publisher, desk);

        // What was still awaited when the run ended counts only if it was due before the feeds stopped.
        let was_due = |publisher: usize| {
            let mut deadlines = spells[publisher].iter().map(|spell| spell.deadline);
            has_room(publisher) && deadlines.all(|deadline| deadline <= plan.duration || deadline >= FOREVER)
        };
        for lost in audit.losses.iter().filter(|lost| !lost.is_skipped && (!lost.is_pending || was_due(lost.publisher)))
        {
            let fullness = terms.physics.fullest_for_good_between(lost.publisher, desk);
            let cramped;
            let spells = match has_room(lost.publisher) {
                true => &spells[lost.publisher],
                false if fullness <= OVERFULL => {
                    cramped = spells_with(lost.publisher, &|fault| terms.deadline_when_cramped(fault, fullness));
                    &cramped
                }
                false => continue,
            };
            let excused: Spans = spells.iter().map(|spell| spell.excuses(lost, world)).collect();
            for span in excused.gaps_in(lost.scheduled) {
                let count = lost.count_in(span);
                found.savable_lost += count;
                found.most_lost = found.most_lost.max((count > 0).then_some((count, lost.publisher, desk, span.from)));
            }
        }
        for (publisher, behind) in behind.iter().enumerate().filter(|&(publisher, _)| has_room(publisher)) {
            for spell in
                spells[publisher].iter().filter(|spell| spell.deadline < FOREVER && spell.span.until < plan.duration)
            {
                let (ended, deadline) = (spell.span.until, spell.deadline);
                let current = ended + catch_up(behind, ended);
                let by = current - deadline.min(plan.duration);
                found.latest =
                    found.latest.max((by > 0).then_some(Lateness { by, desk, publisher, ended, deadline, current }));
            }
        }
        Recoveries { late_desks: usize::from(found.latest.is_some()), ..found }
    }

    pub(super) fn needless_loss(&self, terms: &Terms) -> Option<String> {
        let (count, publisher, desk, from) = self.most_lost?;
        let (publisher, desk) = (&terms.plan.publishers[publisher].name, &terms.plan.subscribers[desk].name);
        let (all, from_s) = (self.savable_lost, seconds(from));
        Some(format!(
            "{all} pairs were lost that could have been saved, {count} in a row from {publisher} to {desk} from {from_s:.3} s"
        ))
    }

    pub(super) fn lateness(&self, terms: &Terms) -> Option<String> {
        let (plan, Lateness { desk, publisher, ended, deadline, current, .. }) = (terms.plan, self.latest?);
        let when = match current {
            _ if current > plan.duration => {
                format!("not current when the feeds stopped at {:.2} s", seconds(plan.duration))
            }
            _ => format!("current at {:.2} s", seconds(current)),
        };
        Some(format!(
            "{} desks were late; {} was {when} with {}, after a fault that ended at {:.2} s, and was due by {:.2} s",
            self.late_desks,
            plan.subscribers[desk].name,
            plan.publishers[publisher].name,
            seconds(ended),
            seconds(deadline)
        ))
    }
}

fn spells(mut strikes: Vec<&Fault>, deadline: &dyn Fn(&Fault) -> Nanos) -> Vec<Spell> {
    strikes.sort_by_key(|strike| strike.span.from);
    let mut spells: Vec<Spell> = Vec::new();
    for strike in strikes {
        let Span { from, until } = strike.span;
        let (deadline, crash) = (deadline(strike), (strike.effect == Effect::Crash).then_some(from));
        match spells.last_mut().filter(|spell| from - MARGIN <= spell.deadline) {
            Some(spell) => {
                spell.span.until = spell.span.until.max(until);
                spell.deadline = spell.deadline.max(deadline);
                spell.last_crash = spell.last_crash.max(crash);
                spell.entries.push(strike.entry);
            }
            None => spells.push(Spell {
                span: Span { from: from - MARGIN, until },
                deadline,
                last_crash: crash,
                entries: vec![strike.entry],
            }),
        }
    }
    spells
}

impl Spell {
    /// When the pairs were scheduled that it may have cost: those too old, and those that a crash or a dropped topic
    /// took away before they were due.
    fn excuses(&self, lost: &Lost, world: &World) -> Span {
        let (plan, window) = (world.plan, world.plan.window);
        let too_old = if self.deadline < FOREVER { self.span.until + TIME_TO_SAVE - window } else { FOREVER };
        let dropped = lost.abandoned.filter(|&at| at <= self.deadline);
        // A real publisher is killed a little after its time in the plan.
        let died = self.last_crash.map(|at| {
            let is_killed = |life: &&Life| next_crash(plan, Process::Publisher(lost.publisher), life.span.from) == at;
            world.lives[lost.publisher].iter().find(is_killed).map_or(at, |life| life.span.until)
        });
        Span { from: self.span.from, until: died.into_iter().chain(dropped).fold(too_old, Nanos::max) }
    }
}
