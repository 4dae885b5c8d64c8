//! Tells the application when a feed has lost one of its members, and when that is back.

use std::collections::BTreeMap;
use std::time::Duration;

use compact_str::CompactString;
use lineside_merge::Position;

use crate::Instant;
use crate::subscriber::streams::chunk::QueuedEvent;
use crate::subscriber::streams::inbox::Inbox;
use crate::time::ms;

/// When a desk's link blinks, members go and come back up to a heartbeat apart. That is no lost spare.
const MISSED_AFTER: Duration = ms(120);

/// A lost spare is back once it has been live and level for so long. Its first heartbeat may precede its backlog.
const BACK_AFTER: Duration = ms(100);

/// One that stays a little behind for so long is simply further from the source.
const SETTLED_AFTER: Duration = Duration::from_secs(3);

/// A member is level if its copies come no more than this after the first.
const SKEWED_BY: Duration = ms(15);

/// No more lost members than this are remembered once their epochs have left the table.
const MAX_MISSED: usize = 1024;

/// How one epoch of a member stands.
#[derive(Debug, Clone, Copy)]
pub struct Vitals<'a> {
    pub slot: usize,
    pub name: &'a str,
    pub born_by: Instant,
    /// It is in the merge, is heard, has not closed, and keeps its pledge.
    pub is_live: bool,
    /// It is far behind another member, or the desk is behind on its streams.
    pub trails: bool,
    /// It is at least a little behind another.
    pub is_skewed: bool,
}

#[derive(Debug)]
enum Missed {
    Since(Instant),
    /// With the last times at which it was seen to trail or not to be live, and to be skewed.
    Told {
        trailed_at: Instant,
        skewed_at: Instant,
    },
}

/// Times one record after another, from its first copy to each member's.
#[derive(Debug, Default)]
pub struct Race {
    highest: Position,
    /// The record that is being timed, and when its first copy came.
    mark: Option<(Position, Instant)>,
}

/// The last timed record that a member has reached, and how late it was.
#[derive(Debug, Default)]
pub struct Lap(Position, Duration);

impl Race {
    #[inline]
    pub(super) fn note(&mut self, lap: &mut Lap, position: Position, now: Instant) {
        if position > self.highest {
            self.highest = position;
            self.mark.get_or_insert((position, now));
        }
        if let Some((mark, at)) = self.mark.filter(|it| lap.0 < it.0 && it.0 <= position) {
            *lap = Lap(mark, now - at);
        }
    }

    /// Whether a member was late with the last record that was timed.
    pub fn is_late(&self, now: Instant, lap: &Lap) -> bool {
        self.mark.is_some_and(|(mark, at)| if lap.0 < mark { now - at > SKEWED_BY } else { lap.1 > SKEWED_BY })
    }
}

#[derive(Debug, Default)]
pub struct Spares {
    pub race: Race,
    /// The members that are not live though another is.
    missed: BTreeMap<CompactString, Missed>,
}

impl Spares {
    /// Nobody is missed unless some topic of the feed `is_wanted`.
    pub fn review(&mut self, now: Instant, members: &[Vitals<'_>], is_wanted: bool, inbox: &mut Inbox) {
        self.race.mark.take_if(|it| now - it.1 > SKEWED_BY);
        let mut by_name = BTreeMap::new();
        for member in members {
            let best = by_name.entry(member.name).or_insert(member);
            *best = std::cmp::max_by_key(*best, member, |it| (it.is_live, it.born_by));
        }
        let has_room = self.missed.len() < MAX_MISSED;
        self.missed
            .retain(|name, it| (has_room && matches!(it, Missed::Told { .. })) || by_name.contains_key(name.as_str()));
        let is_fed = is_wanted && members.iter().any(|it| it.is_live);
        for (name, member) in by_name {
            match self.missed.get_mut(name) {
                Some(Missed::Told { trailed_at, skewed_at }) => {
                    *trailed_at = if member.trails || !member.is_live { now } else { *trailed_at };
                    *skewed_at = if member.is_skewed { now } else { (*skewed_at).max(*trailed_at) };
                    // The others could fail now at no cost, or at none that a longer wait would cure.
                    if now - *skewed_at >= BACK_AFTER || now - *trailed_at >= SETTLED_AFTER {
                        self.missed.remove(name);
                        inbox.push(member.slot, QueuedEvent::SpareBack);
                    }
                }
                _ if member.is_live || !is_fed => _ = self.missed.remove(name),
                Some(missed @ &mut Missed::Since(since)) if now - since >= MISSED_AFTER => {
                    *missed = Missed::Told { trailed_at: now, skewed_at: now };
                    inbox.push(member.slot, QueuedEvent::SpareLost);
                }
                Some(_) => {}
                None => _ = self.missed.insert(name.into(), Missed::Since(now)),
            }
        }
    }
}
