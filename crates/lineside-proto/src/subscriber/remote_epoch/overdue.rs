//! Gives the open notices for an epoch that lags by over a window, and has not been taken for dead.

use std::time::Duration;

use super::parts::RemoteEpoch;
use crate::subscriber::desk::Desk;
use crate::subscriber::streams::{Clocks, QueuedEvent};
use crate::{Cause, Instant};

impl RemoteEpoch {
    /// For one that has answered.
    pub(super) fn name_overdue(&mut self, now: Instant, desk: &mut Desk) {
        if self.liveness.has_expired(now) {
            // It has its notices for being gone. If it comes back, it gets time to show where it stands.
            (self.streams.overdue_timer, self.life.unnamed_overdue.timer) = Default::default();
            return;
        }
        let clocks = Clocks { contact: &self.contact, proven: &self.survey.clock };
        let times = (self.liveness.window(), self.life.closed_at.unwrap_or(Duration::MAX));
        self.streams.name_overdue(now, times, clocks, &mut desk.sink());
        self.name_overdue_unnamed(now, desk);
    }

    /// The same for the topics that it may have, and has not named.
    pub fn name_overdue_unnamed(&mut self, now: Instant, desk: &mut Desk) {
        let (window, mut is_late) = (self.liveness.window(), false);
        let matters = |lag| {
            is_late = lag > window;
            is_late
        };
        let lag = self.lag_of_unnamed(now, matters, &desk.subscriptions);
        // Until it answers, the age that it claims is no evidence.
        let known_since = if self.contact.token().is_some() { Instant::default() } else { self.life.found_at };
        let overdue = &mut self.life.unnamed_overdue;
        if is_late && lag.is_none() {
            overdue.unwanted_at = now;
        }
        let wanted_for = (now - known_since.max(overdue.unwanted_at)).min(desk.subscriptions.held_for(now));
        let lag = lag.unwrap_or_default().min(wanted_for);
        overdue.is_told &= lag > window;
        if overdue.timer.is_due(now, lag, window)
            && !self.notices.has_told_of_unnamed
            && !desk.merger.accounts_for(&self.name)
            && !std::mem::replace(&mut overdue.is_told, true)
        {
            let t = self.survey.trace;
            if now - t.0 < window || now - self.life.found_at < window {
                let line = format!("TRACE up {:.1?} lag {lag:.1?} ok {:.1?} ago: listed {:.1?} age {:.1?} {:?}; listed {:.1?} found {:.1?} beat {:.1?} ans {:.1?} names {}/{}\n", now - desk.started_at, now - t.0, t.1, t.2, t.3.map(u8::from), self.survey.listed_until(&self.streams), now - self.life.found_at, now - self.liveness.beat_came_at, now - self.life.answered_at, self.directory().topic_count(), self.discovery.lookup.declared);
                eprint!("{line}");
            }
            desk.counters.loss_notices += 1;
            desk.inbox.push(self.notices.slot, QueuedEvent::LossOfUnnamed(Cause::Overdue));
        }
    }
}
