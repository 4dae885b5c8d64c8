//! Which messages were first sent late, as after a stop or behind a narrow link. A message's window begins when it is
//! first sent, to within a heartbeat, so none can expire unsent.

use std::collections::VecDeque;

use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;

#[derive(Debug, Default)]
pub(super) struct LateSends {
    marks: VecDeque<Mark>,
}

/// At this time, nothing had been sent that was published from `unsent_from` on.
#[derive(Debug)]
struct Mark {
    at: Instant,
    unsent_from: Instant,
}

impl LateSends {
    pub fn note(&mut self, now: Instant, unsent_from: Instant) {
        if now - unsent_from > HEARTBEAT_INTERVAL {
            while self.marks.pop_back_if(|last| last.unsent_from >= unsent_from).is_some() {}
            self.marks.push_back(Mark { at: now, unsent_from });
        }
    }

    /// What was published before the time returned had been sent by `time`.
    pub fn sent_by(&self, time: Instant) -> Instant {
        self.marks.get(self.marks.partition_point(|it| it.at < time)).map_or(time, |it| it.unsent_from.min(time))
    }

    /// When messages were last seen to be late.
    pub fn last_at(&self) -> Option<Instant> {
        self.marks.back().map(|it| it.at)
    }

    pub fn forget_before(&mut self, time: Instant) {
        while self.marks.pop_front_if(|it| it.at < time).is_some() {}
    }
}
