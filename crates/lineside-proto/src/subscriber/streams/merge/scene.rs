//! How a feed as a whole stands, as each of its topics needs to know.

use std::ops::Range;
use std::time::Duration;

use smallvec::SmallVec;

use super::cover::{Cover, Witness};
use super::member::{Member, Members};
use crate::Instant;
use crate::member::{SKEW, tag};
use crate::time::ms;

/// Members that are there, or that start together, are all met within this time.
pub const MET_WITHIN: Duration = ms(100);

/// A silent member is given up this much later than a window after it was last heard, at the most.
const GIVEN_UP_WITHIN: Duration = ms(450);

#[derive(Debug, Default)]
pub struct History {
    pub met_at: Instant,
    pub reviewed_at: Instant,
    /// No subscription is owed what was published before this.
    pub owed_from: Instant,
    /// The same of those that have ended too, which are still owed their notices.
    pub ever_owed_from: Instant,
    /// Since then no topic has come to be wanted but by being declared.
    pub subscribed_at: Instant,
    /// The last time at which every member had closed.
    pub closed_at: Instant,
    /// Some member is known to have retired a topic, so names may be used again.
    pub has_retirements: bool,
    /// A member has been given up while others stood in for it. It may still be publishing, so they must go on doing so.
    pub relies_on_stand_ins: bool,
    /// Of the list of topics.
    pub cover: Cover,
    /// The longest of its members'.
    pub window: Duration,
}

#[derive(Clone, Copy)]
pub struct Scene<'a> {
    /// The time of the last review.
    pub now: Instant,
    pub members: &'a Members,
    pub slots: &'a [usize],
    pub history: &'a History,
}

impl<'a> Scene<'a> {
    pub fn all(self) -> impl Iterator<Item = (usize, &'a Member)> + Clone {
        self.slots.iter().map(move |&slot| (slot, &self.members[slot]))
    }

    /// The member that was last known to be open.
    pub fn last_open(self) -> Option<(usize, &'a Member)> {
        self.all().max_by_key(|it| it.1.vitals.open_until)
    }

    /// The longest that any message waits for another member.
    pub fn patience(self) -> Duration {
        self.history.window.saturating_add(GIVEN_UP_WITHIN)
    }

    /// Whether this member's word is the best that can be had, though it may not be level.
    pub fn has_only(self, slot: usize) -> bool {
        let may_be_live = |it: &Member| it.vitals.is_live || !(it.vitals.has_answered || it.vitals.is_gone);
        let mut others = self.all().filter(|it| it.0 != slot).map(|it| it.1);
        match self.now - self.members[slot].met_at {
            known_for if known_for < MET_WITHIN => false,
            known_for if known_for < 10 * MET_WITHIN => !others.any(may_be_live),
            _ => !others.any(|it| it.vitals.is_live),
        }
    }

    /// Whether a member misses a fellow that is not known here.
    pub fn misses_a_stranger(self, member: &Member) -> bool {
        let mut known = self.all().map(|it| it.1).filter(|it| it.vitals.born_by <= member.vitals.open_until);
        member.vitals.has_answered && member.missed().is_some_and(|missed| known.all(|it| tag(&it.name) != missed))
    }

    /// Whether one member or another has been level from this time until now.
    pub fn is_kept_up_since(self, time: Instant) -> bool {
        let History { cover, owed_from, .. } = *self.history;
        cover.unbroken_since <= time.max(owed_from)
            && self.all().any(|(_, it)| it.vitals.is_live && it.whole_since() <= cover.until)
    }

    /// Whether the other members have brought every topic of this time. Each counts only for as long as its copies were `taken`.
    pub fn has_stand_in(self, slot: usize, time: Range<Instant>, taken: impl Fn(usize) -> Range<Instant>) -> bool {
        let Range { start: from, end: until } = time;
        let others = self.all().filter(|it| it.0 != slot && !it.1.vitals.is_barred).map(|(other, it)| {
            let taken = taken(other);
            let witness = self.witness(it, it.whole_since().max(taken.start), it.listed_until());
            Witness {
                until: if it.vitals.is_live { taken.end } else { witness.until.min(taken.end) },
                is_awaited: false,
                ..witness
            }
        });
        let mut cover = Cover::default();
        cover.advance(from.max(self.history.owed_from), &SmallVec::<[_; 4]>::from_iter(others));
        // The feed's own cover also has those that are no longer known, but may have this one.
        cover.until >= until || (self.members[slot].level_since() >= until && self.is_kept_up_since(from))
    }

    /// Whether a member began after the whole feed had closed, and this time was before.
    pub fn has_closed_between(self, time: Instant, member: &Member) -> bool {
        time <= self.history.closed_at && member.generation > 0 && self.history.closed_at < member.vitals.born_by
    }

    /// What each member has to say of the list of topics.
    pub fn witnesses_of_list(self) -> SmallVec<[Witness; 4]> {
        let from = |it: &Member| if it.vitals.is_barred { Instant::NEVER } else { it.whole_since() };
        self.all().map(|(_, it)| self.witness(it, from(it), it.listed_until())).collect()
    }

    /// A member that has brought all from `from` on, and is read so far.
    pub fn witness(self, member: &Member, from: Instant, read_until: Instant) -> Witness {
        let until = member.vouched_until(read_until);
        let is_overdue = member.vitals.has_lapsed
            && self.all().any(|it| it.1.vitals.is_live)
            && self.now - until.unwrap_or_default() > self.history.window;
        Witness {
            from,
            until: until.unwrap_or(read_until),
            sworn_until: member.sworn_until(read_until).unwrap_or_default(),
            is_awaited: !member.vitals.is_gone && member.hung_for(self.now) < self.patience(),
            is_moving: !member.vitals.is_gone && member.hung_for(self.now) < SKEW && !is_overdue,
        }
    }
}
