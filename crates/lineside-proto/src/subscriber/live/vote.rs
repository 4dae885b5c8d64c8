//! What a desk tells a publisher of its price: that it needs the cheapest, or that the cheapest has not helped.

use crate::Instant;
use crate::tuning::CURED_WITHIN;
use crate::wire::Verdict;

/// What a step has shown.
#[derive(Debug, Clone, Copy, Default)]
pub struct Symptoms {
    pub is_cheapest: bool,
    /// The lanes fill the path by themselves.
    pub is_congested: bool,
    /// They leave too little of it to catch up in time.
    pub is_starved: bool,
    pub has_backlog: bool,
    /// It loses much whatever it is sent.
    pub is_lossy: bool,
    /// More is lost than any price would cure.
    pub is_hopeless: bool,
    /// What passed for a queue has turned out to be a longer route.
    pub was_mistaken: bool,
}

#[derive(Debug, Default)]
pub struct Vote {
    verdict: Verdict,
    needs_room: bool,
    /// When lanes were last quick, or the path not hopeless.
    had_hope_at: Instant,
    /// It has no say until then.
    uncured_until: Instant,
}

impl Vote {
    pub fn get(&self) -> Verdict {
        self.verdict
    }

    /// Says whether the publisher should hear of it now.
    pub fn review(&mut self, now: Instant, symptoms: Symptoms) -> bool {
        let Symptoms { is_cheapest, is_congested, is_starved, has_backlog, is_lossy, is_hopeless, was_mistaken } = symptoms;
        if !is_cheapest || !is_hopeless {
            self.had_hope_at = now;
        }
        let is_uncured = is_lossy || now - self.had_hope_at >= CURED_WITHIN || (is_hopeless && now < self.uncured_until);
        if is_uncured {
            self.uncured_until = now + CURED_WITHIN;
        }
        // Quick lanes would take back the room that it has been given.
        self.needs_room = has_backlog && (self.needs_room || is_starved || is_congested);
        let verdict = match is_congested {
            _ if now < self.uncured_until => Verdict::Uncured,
            true => Verdict::Congested,
            false if self.needs_room => Verdict::Starved,
            false if was_mistaken => Verdict::Uncured,
            false => Verdict::Content,
        };
        let is_news = std::mem::replace(&mut self.verdict, verdict) != verdict;
        is_news && verdict != Verdict::Content && is_cheapest == (verdict == Verdict::Uncured)
    }
}
