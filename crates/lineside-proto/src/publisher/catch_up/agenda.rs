//! Which sweep goes next: those with a small debt before backlogs, and otherwise whichever has been due the longest.

use super::sweep::Sweep;
use crate::Instant;
use crate::timers::Timers;

#[derive(Debug, Default)]
pub(super) struct Agenda {
    small: Timers,
    all: Timers,
}

impl Agenda {
    pub fn set(&mut self, slot: usize, sweep: &Sweep) {
        let due_at = sweep.deadline();
        self.all.set(slot, due_at);
        self.small.set(slot, if sweep.has_small_debt() { due_at } else { Instant::NEVER });
    }

    pub fn earliest(&self) -> Instant {
        self.all.earliest()
    }

    pub fn due(&self, now: Instant, admits_backlogs: bool) -> Option<usize> {
        self.small.due(now).or_else(|| self.all.due(now).filter(|_| admits_backlogs))
    }
}
