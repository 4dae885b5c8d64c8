//! The members that are no longer waited for, and that may yet have published something which no other has.
//!
//! One that is unheard may only be cut off, and one that has hung may wake. They get no notice while others stand in for them.

use super::cover::Doubt;
use super::scene::Scene;
use crate::{Cause, Instant};
use std::time::Duration;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Unheard {
    Known(usize),
    /// It was never heard here, and goes by the member that misses it.
    MissedBy(usize),
}

#[derive(Debug, Default)]
pub struct Absentees {
    /// One of those that were unheard at the last review.
    unheard: Option<Unheard>,
    /// The application has had no notice for the present time, so the others must go on covering it.
    pub are_stood_in_for: bool,
    /// A subscription that began after this has been told nothing of them.
    told_at: Instant,
    /// The feed's `Closed` says all that there is to say, until another member starts.
    is_put_off: bool,
}

impl Unheard {
    fn find(scene: Scene<'_>) -> Option<Self> {
        let known = scene.all().find(|it| it.1.vitals.is_unheard() && it.1.vitals.has_answered);
        let mut latest = scene.all().filter(|it| !it.1.vitals.is_gone).chain(scene.last_open());
        let missing = || latest.find(|it| scene.misses_a_stranger(it.1)).map(|it| Self::MissedBy(it.0));
        known.map(|it| Self::Known(it.0)).or_else(missing)
    }

    fn slot(self) -> usize {
        let (Self::Known(slot) | Self::MissedBy(slot)) = self;
        slot
    }

    /// Whether it was never heard here, and the member that misses it has brought all until it closed.
    fn is_excused_at_close(self, scene: Scene<'_>, covered_until: Instant) -> bool {
        let last = &scene.members[self.slot()];
        matches!(self, Self::MissedBy(_)) && covered_until >= last.listed_until().min(last.vitals.open_until)
    }

    /// Whether it has turned out to be dead, or nobody is left to say.
    fn is_over(self, scene: Scene<'_>) -> bool {
        let vitals = &scene.members[self.slot()].vitals;
        match self {
            Self::Known(_) => vitals.is_over && !vitals.has_closed,
            Self::MissedBy(_) => Self::find(scene).is_none(),
        }
    }
}

impl Absentees {
    /// The slot in whose name to speak of them.
    pub fn unheard(&self) -> Option<usize> {
        self.unheard.map(Unheard::slot)
    }

    pub fn release(&mut self, slot: usize) {
        self.unheard.take_if(|it| it.slot() == slot);
    }

    /// One is in doubt once the others have left a time uncovered, or have closed. One that has died was so until now.
    pub fn review(&mut self, scene: Scene<'_>) -> Option<(usize, Doubt)> {
        let (history, mut cover) = (scene.history, scene.history.cover);
        let from = cover.until.max(history.owed_from);
        cover.advance(history.owed_from, &scene.witnesses_of_list());
        let (has_hole, are_all_gone) = (cover.unbroken_since > from, scene.all().all(|it| it.1.vitals.is_gone));
        let has_closed = are_all_gone && scene.last_open().is_some_and(|it| it.1.vitals.has_closed);
        let dead = std::mem::replace(&mut self.unheard, Unheard::find(scene)).filter(|it| it.is_over(scene));
        let is_untold =
            self.are_stood_in_for || self.is_put_off || (!are_all_gone && history.subscribed_at > self.told_at);
        self.is_put_off = is_untold
            && has_closed
            && !has_hole
            && dead.is_none()
            && self.unheard.is_some_and(|it| self.is_put_off || it.is_excused_at_close(scene, cover.until));
        self.are_stood_in_for = self.unheard.is_some()
            && ((is_untold && !has_hole && !are_all_gone) || scene.all().any(|it| it.1.vitals.is_live));
        self.told_at = if are_all_gone && self.unheard.is_some() { self.told_at } else { scene.now };
        let unheard =
            dead.or(self.unheard.filter(|_| has_hole || has_closed)).filter(|_| is_untold && !self.is_put_off);
        let mut hung = scene.all().filter(|(_, it)| !it.vitals.is_gone && it.hung_for(scene.now) >= scene.patience());
        let hung = hung.find(|it| has_hole && it.1.level_since() <= from).map(|it| it.0);
        let until = if has_hole { cover.unbroken_since } else { scene.now + Duration::from_nanos(1) };
        Some((unheard.map(Unheard::slot).or(hung)?, Doubt { from, until, cause: Cause::PublisherGone }))
    }
}
