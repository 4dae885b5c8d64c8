//! When each sweep is next due. Small debts are kept apart from backlogs, so that a busy publisher can pay only those.

use crate::Instant;
use crate::timers::Timers;

#[derive(Debug, Default)]
pub(super) struct Agenda {
    small: Timers,
    backlogs: Timers,
}

impl Agenda {
    pub fn set(&mut self, slot: usize, is_backlog: bool, at: Instant) {
        self.small.set(slot, if is_backlog { Instant::NEVER } else { at });
        self.backlogs.set(slot, if is_backlog { at } else { Instant::NEVER });
    }

    pub fn earliest(&self) -> Instant {
        self.small.earliest().min(self.backlogs.earliest())
    }

    pub fn due(&self, now: Instant, admits_backlogs: bool) -> Option<usize> {
        let is_backlog_first = admits_backlogs && self.backlogs.earliest() < self.small.earliest();
        if is_backlog_first { self.backlogs.due(now) } else { self.small.due(now) }
    }
}
