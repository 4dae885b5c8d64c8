//! Decides when everyone who is behind must catch up together, however little of the feed each wants.
//!
//! A desk would rather be served alone, since the catch-up group brings it what the others want too. That stops
//! working when there are too many for the publisher's core, or for a path that is in a `jam`.
//!
//! Each desk of a throng can afford only some publishers' groups at a time. So that it gets to the rest, the convoy
//! then goes before those who are served alone, but no faster than a desk can take several convoys.

use std::time::Duration;

use super::audience::{Audience, Listener};
use crate::Instant;
use crate::budget::Budget;
use crate::time::ms;

/// This many fetches at once are a throng. Of those that a jam holds back, far fewer are a crowd.
const MANY: usize = 64;
const MANY_IN_JAM: usize = 8;
const LASTS: Duration = ms(500);

/// At twice the feed's rate, a desk is current after as long as it was away. This leaves some margin.
const LEAST_SPEED_UP: f64 = 2.4;

/// A throng's convoy goes at this many times the feed's rate, or at this many packets a second if that is more.
const CONVOY_SPEED_UP: f64 = 3.0;
const SLOWEST_CONVOY: f64 = 12_000.0;

#[derive(Debug, Default)]
pub(super) struct Crowd {
    lasts_until: Instant,
    throng: Option<Throng>,
    feed_packets_per_second: f64,
    /// The packets a second that it would take just to keep those in trouble from falling further behind, one by one.
    unicast_need: f64,
}

#[derive(Debug)]
struct Throng {
    lasts_until: Instant,
    convoy_pace: Budget,
}

impl Crowd {
    /// `share_wanted` gives the part of the feed that a listener wants.
    pub fn survey(
        &mut self,
        now: Instant,
        packets_per_second: f64,
        audience: &Audience,
        share_wanted: impl Fn(&Listener) -> f64,
    ) {
        self.throng.take_if(|throng| now >= throng.lasts_until);
        self.feed_packets_per_second = packets_per_second;
        let struggling = audience.listeners().map(|(_, listener)| listener).filter(|it| it.report.is_struggling);
        self.unicast_need = packets_per_second * struggling.take(MANY).map(share_wanted).sum::<f64>();
    }

    pub fn count_fetches(&mut self, now: Instant, waiting: usize, waiting_in_jam: usize) {
        if waiting >= MANY || waiting_in_jam >= MANY_IN_JAM {
            self.lasts_until = now + LASTS;
        }
        if waiting >= MANY {
            let per_second = (self.feed_packets_per_second * CONVOY_SPEED_UP).max(SLOWEST_CONVOY) as u32;
            let new = || Throng { lasts_until: now, convoy_pace: Budget::pacer(now, per_second) };
            self.throng.get_or_insert_with(new).lasts_until = now + LASTS;
        }
    }

    /// If there is a throng, when its convoy may next move.
    pub fn convoy_ready_at(&self) -> Option<Instant> {
        self.throng.as_ref().map(|throng| throng.convoy_pace.ready_at())
    }

    pub fn count_shared_packet(&mut self, now: Instant) {
        self.throng.iter_mut().for_each(|throng| throng.convoy_pace.spend(now));
    }

    /// Given the budget for catch-up.
    pub fn must_share(&self, now: Instant, packets_per_second: u32) -> bool {
        now < self.lasts_until || self.unicast_need * LEAST_SPEED_UP > f64::from(packets_per_second)
    }
}
