//! Which sweep goes next: small debts before backlogs, and otherwise whichever has been due the longest.
//!
//! Shadows, and sweeps to desks on narrow paths, would often all send in the same instant. So they also wait for each other.

use std::time::Duration;

use crate::Instant;
use crate::timers::Timers;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) struct Queue {
    pub is_backlog: bool,
    pub is_spaced: bool,
}

const QUEUES: [Queue; 4] = [
    Queue { is_backlog: false, is_spaced: false },
    Queue { is_backlog: false, is_spaced: true },
    Queue { is_backlog: true, is_spaced: true },
    Queue { is_backlog: true, is_spaced: false },
];

#[derive(Debug, Default)]
pub(super) struct Agenda {
    timers: [Timers; QUEUES.len()],
    next_spaced_at: [Instant; 2],
}

impl Agenda {
    pub fn set(&mut self, slot: usize, queue: Queue, due_at: Instant) {
        for (timers, other) in self.timers.iter_mut().zip(QUEUES) {
            timers.set(slot, if other == queue { due_at } else { Instant::NEVER });
        }
    }

    /// One of those has sent a packet that takes this long, at the pace of all in its queue together.
    pub fn space(&mut self, queue: Queue, since: Instant, space: Duration) {
        let next_at = &mut self.next_spaced_at[usize::from(queue.is_backlog)];
        *next_at = (*next_at).max(since) + space;
    }

    pub fn earliest(&self) -> Instant {
        let due_at = |(timers, queue): (&Timers, Queue)| timers.earliest().max(self.opens_at(queue));
        self.timers.iter().zip(QUEUES).map(due_at).min().unwrap_or(Instant::NEVER)
    }

    pub fn due(&mut self, now: Instant, admits_backlogs: bool) -> Option<usize> {
        let is_open = QUEUES.map(|queue| now >= self.opens_at(queue) && (admits_backlogs || !queue.is_backlog));
        self.timers.iter_mut().zip(is_open).filter(|(_, is_open)| *is_open).find_map(|(timers, _)| timers.due(now))
    }

    fn opens_at(&self, queue: Queue) -> Instant {
        if queue.is_spaced { self.next_spaced_at[usize::from(queue.is_backlog)] } else { Instant::default() }
    }
}
