//! What a desk asks of a publisher's linger: the next step, the longest, or nothing since the longest has not helped.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::tuning::{CURED_WITHIN, STEP};
use crate::wire::{LingerStep, Verdict};

/// An uncured desk has its say again after this long, or once its loss has fallen to this part of its worst.
const SILENCED_FOR: Duration = ms(30_000);
const IMPROVED: f64 = 0.75;

/// What a step has shown.
#[derive(Debug, Clone, Copy, Default)]
pub struct Symptoms {
    pub step: LingerStep,
    /// The publisher is sending a backlog, ever faster while nobody complains.
    pub is_making_up: bool,
    /// The lanes fill the path by themselves.
    pub is_congested: bool,
    /// Only short waits show that, which a shortage of CPU at either end would explain.
    pub is_mild: bool,
    /// They leave too little of it to catch up in time.
    pub is_starved: bool,
    pub has_backlog: bool,
    pub loss: f64,
    /// It loses much whatever it is sent.
    pub is_lossy: bool,
    /// More is lost than any price would cure.
    pub is_hopeless: bool,
}

#[derive(Debug, Default)]
pub struct Vote {
    verdict: Verdict,
    wanted_step: LingerStep,
    /// What it has said of the backlog that the publisher is sending.
    of_backlog: Verdict,
    needs_room: bool,
    /// When lanes were last quick, or the path not hopeless.
    had_hope_at: Instant,
    /// It has no say until then.
    uncured_until: Instant,
    /// Over about a second, and the worst of that since it lost its say.
    loss: f64,
    worst_loss: f64,
    /// Until then the publisher is likely to remember that it has needed the cheapest price.
    told_until: Instant,
}

impl Vote {
    pub fn get(&self) -> Verdict {
        self.verdict
    }

    /// The step that it asks for while its trouble is mild. Its verdict is what asks for the longest.
    pub fn wanted_step(&self) -> LingerStep {
        self.wanted_step
    }

    /// Says whether the publisher should hear of it now.
    pub fn review(&mut self, now: Instant, symptoms: Symptoms) -> bool {
        let Symptoms { step, is_congested, is_mild, .. } = symptoms;
        let wanted = match step.next() {
            _ if !(is_congested && is_mild) => LingerStep::SHORTEST,
            LingerStep::LONGEST => step,
            next => next,
        };
        let wants_more = std::mem::replace(&mut self.wanted_step, wanted) != wanted && wanted > step;
        self.review_verdict(now, Symptoms { is_congested: is_congested && !is_mild, ..symptoms }) || wants_more
    }

    fn review_verdict(&mut self, now: Instant, symptoms: Symptoms) -> bool {
        let Symptoms { is_congested, is_starved, has_backlog, loss, is_lossy, is_hopeless, .. } = symptoms;
        let is_cheapest = symptoms.step.is_longest();
        if !is_cheapest || !is_hopeless {
            self.had_hope_at = now;
        }
        self.loss += (loss - self.loss) * STEP.as_secs_f64();
        self.worst_loss = self.worst_loss.max(self.loss);
        if now < self.uncured_until && self.loss < self.worst_loss * IMPROVED {
            (self.uncured_until, self.had_hope_at) = (now, now);
        } else if now >= self.uncured_until && (is_lossy || now - self.had_hope_at >= CURED_WITHIN) {
            (self.uncured_until, self.loss, self.worst_loss) = (now + SILENCED_FOR, loss, loss);
        }
        // Quick lanes would take back the room that it has been given.
        self.needs_room = has_backlog && (self.needs_room || is_starved || is_congested);
        let verdict = match is_congested {
            _ if now < self.uncured_until => Verdict::Uncured,
            true => Verdict::Congested,
            false if self.needs_room => Verdict::Starved,
            false => Verdict::Content,
        };
        let is_news = std::mem::replace(&mut self.verdict, verdict) != verdict;
        let of_backlog = if symptoms.is_making_up { verdict } else { Verdict::Content };
        let steers_backlog = std::mem::replace(&mut self.of_backlog, of_backlog) != of_backlog;
        match verdict {
            _ if steers_backlog && symptoms.is_making_up && is_cheapest => true,
            Verdict::Content => false,
            Verdict::Uncured => is_news && is_cheapest,
            _ if is_news && (!is_cheapest || now >= self.told_until) => {
                self.told_until = now + SILENCED_FOR;
                true
            }
            _ => false,
        }
    }
}
