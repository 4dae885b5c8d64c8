//! How much catch-up a publisher can afford when many desks are behind at once.
//!
//! Many desks that fall behind together often share a bottleneck, and serving each as fast as it asks would swamp that
//! for good. As one convoy they need only outrun the feed. So when trouble is widespread, such a party gets a multiple
//! of the feed's rate and no more, which also keeps the budget short enough for the convoy to form.

use std::time::Duration;

use super::audience::{Audience, Listener};
use crate::Instant;
use crate::time::ms;

/// Fewer desks than this are served as fast as they ask.
const SMALLEST: usize = 8;

/// This many fetches at once are a crowd.
const CROWD: usize = 64;
const CROWDED_FOR: Duration = ms(500);

/// At twice the feed's rate, a desk is current after as long as it was away. This leaves some margin.
const LEAST_SPEED_UP: f64 = 2.4;

/// The multiple of the feed's rate that a party gets.
const SPEED_UP: f64 = 5.0;
/// Each member also has losses of its own to be made good.
const SPEED_UP_A_MEMBER: f64 = 0.03;
const LEAST_PACKETS_PER_SECOND: u32 = 12_000;

#[derive(Debug, Default)]
pub(super) struct Party {
    crowded_until: Instant,
    feed_packets_per_second: f64,
    /// How many desks say that they are in trouble. A large party has more members than there is room for fetches.
    struggling: usize,
    audience: usize,
    /// The packets a second that it would take just to keep them from falling further behind, one by one.
    unicast_need: f64,
}

impl Party {
    /// `share_wanted` gives the part of the feed that a listener wants.
    pub fn survey(
        &mut self,
        feed_packets_per_second: f64,
        audience: &Audience,
        share_wanted: impl Fn(&Listener) -> f64,
    ) {
        let struggling = || audience.listeners().map(|(_, listener)| listener).filter(|it| it.report.is_struggling);
        self.feed_packets_per_second = feed_packets_per_second;
        (self.struggling, self.audience) = (struggling().count(), audience.size());
        self.unicast_need = feed_packets_per_second * struggling().take(CROWD).map(share_wanted).sum::<f64>();
    }

    /// Whether everyone who is behind should share, however little of ours they want, given this budget.
    pub fn must_share(&self, now: Instant, packets_per_second: u32) -> bool {
        self.is_crowded(now) || self.unicast_need * LEAST_SPEED_UP > f64::from(packets_per_second)
    }

    pub fn count_fetches(&mut self, now: Instant, fetches: usize) {
        if fetches >= CROWD {
            self.crowded_until = now + CROWDED_FOR;
        }
    }

    pub fn is_crowded(&self, now: Instant) -> bool {
        now < self.crowded_until
    }

    /// The packets a second for a party with so many fetches, if it must be held back at all.
    pub fn limit(&self, now: Instant, members: usize) -> Option<u32> {
        // A rack's worth of desks says nothing about our own path: if serving them swamps it, more will soon struggle.
        let is_widespread = self.is_crowded(now) || self.struggling >= CROWD.min(self.audience / 2);
        let speed_up = SPEED_UP + SPEED_UP_A_MEMBER * members.max(self.struggling) as f64;
        let limit = ((self.feed_packets_per_second * speed_up) as u32).max(LEAST_PACKETS_PER_SECOND);
        (members >= SMALLEST && is_widespread).then_some(limit)
    }
}
