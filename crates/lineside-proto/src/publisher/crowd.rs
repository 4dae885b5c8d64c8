//! Decides when everyone who is behind must catch up together, however little of the feed each wants.
//!
//! A desk would rather be served alone, since the catch-up group brings it what the others want too. That stops
//! working when there are too many for the publisher's core, or for a path that is in a `jam`.

use std::time::Duration;

use super::audience::{Audience, Listener};
use crate::Instant;
use crate::time::ms;

/// This many fetches at once are a crowd. Of those that are held back, for a jam or as history, far fewer are.
const MANY: usize = 64;
const MANY_HELD_BACK: usize = 8;
const LASTS: Duration = ms(500);

/// At twice the feed's rate, a desk is current after as long as it was away. This leaves some margin.
const LEAST_SPEED_UP: f64 = 2.4;

#[derive(Debug, Default)]
pub(super) struct Crowd {
    lasts_until: Instant,
    /// The packets a second that it would take just to keep those in trouble from falling further behind, one by one.
    unicast_need: f64,
}

impl Crowd {
    /// `share_wanted` gives the part of the feed that a listener wants.
    pub fn survey(&mut self, packets_per_second: f64, audience: &Audience, share_wanted: impl Fn(&Listener) -> f64) {
        let struggling = audience.listeners().map(|(_, listener)| listener).filter(|it| it.report.is_struggling);
        self.unicast_need = packets_per_second * struggling.take(MANY).map(share_wanted).sum::<f64>();
    }

    pub fn count_fetches(&mut self, now: Instant, waiting: usize, held_back: usize) {
        if waiting >= MANY || held_back >= MANY_HELD_BACK {
            self.lasts_until = now + LASTS;
        }
    }

    /// Given the budget for catch-up.
    pub fn must_share(&self, now: Instant, packets_per_second: u32) -> bool {
        now < self.lasts_until || self.unicast_need * LEAST_SPEED_UP > f64::from(packets_per_second)
    }
}
