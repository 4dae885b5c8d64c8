//! How much catch-up a publisher can afford when many desks are behind at once.
//!
//! Many desks that fall behind together often share a bottleneck, and serving each as fast as it asks would swamp that
//! for good. As one convoy they need only outrun the feed. So when trouble is widespread, such a party gets a multiple
//! of the feed's rate and no more, which also keeps the budget short enough for the convoy to form. The multiple
//! follows what the party as a whole says it loses, since no one member can tell how much the others are taking.

use std::net::SocketAddrV4;
use std::time::Duration;

use super::audience::{Audience, Listener};
use super::jam::Jam;
use crate::Instant;
use crate::time::ms;

/// Fewer desks than this are served as fast as they ask.
const SMALLEST: usize = 8;

/// Fewer than this are more likely to have troubles of their own than to have filled our path.
const FEWEST_IN_TROUBLE: usize = 32;

/// This many fetches at once are a crowd. In a `jam`, the smallest party is.
const CROWD: usize = 64;
const CROWDED_FOR: Duration = ms(500);

/// At twice the feed's rate, a desk is current after as long as it was away. This leaves some margin.
const LEAST_SPEED_UP: f64 = 2.4;

/// The multiple of the feed's rate that a party gets.
const SPEED_UP: f64 = 5.0;
/// Each member also has losses of its own to be made good.
const SPEED_UP_A_MEMBER: f64 = 0.03;
const LEAST_PACKETS_PER_SECOND: f64 = 12_000.0;

/// That is where it starts. It is then multiplied by something in this range, in steps.
const BOOSTS: (f64, f64) = (0.01, 16.0);
const STEP_INTERVAL: Duration = ms(10);
const STEP_UP: f64 = 1.15;
const STEP_DOWN: f64 = 0.7;

/// The party is losing too much if its average member loses this share.
const STRAINED: f64 = 0.08;

/// A deep queue fills long before it loses anything, so a limit that has been found once is approached slowly.
const WARY_STEP_UP: f64 = 1.03;
const WARY_FOR: Duration = ms(2000);

#[derive(Debug)]
pub(super) struct Party {
    boost: f64,
    wary_until: Instant,
    jam: Jam,
    stepped_at: Instant,
    /// The fetches since then, and the sum of the shares that they said were lost.
    reports: (usize, f64),
    crowded_until: Instant,
    feed_packets_per_second: f64,
    /// How many desks say that they are in trouble. A large party has more members than there is room for fetches.
    struggling: usize,
    audience: usize,
    /// The packets a second that it would take just to keep them from falling further behind, one by one.
    unicast_need: f64,
}

impl Party {
    pub fn new() -> Self {
        Self {
            boost: 1.0,
            wary_until: Instant::default(),
            jam: Jam::default(),
            stepped_at: Instant::default(),
            reports: (0, 0.0),
            crowded_until: Instant::default(),
            feed_packets_per_second: 0.0,
            struggling: 0,
            audience: 0,
            unicast_need: 0.0,
        }
    }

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

    /// Takes in a new fetch, which finds so many others waiting.
    pub fn count_fetch(&mut self, now: Instant, peer: SocketAddrV4, waiting: usize, lost_percent: u16) {
        let lost = f64::from(lost_percent.min(100)) / 100.0;
        self.jam.count_fetch(now, peer, lost, self.many(), STRAINED);
        if waiting >= if self.jam.lasts(now) { SMALLEST } else { CROWD } {
            self.crowded_until = now + CROWDED_FOR;
        }
        if waiting < SMALLEST || !self.is_widespread(now) {
            if now - self.stepped_at > CROWDED_FOR {
                (self.boost, self.reports) = (1.0, (0, 0.0));
            }
            return;
        }
        self.reports = (self.reports.0 + 1, self.reports.1 + lost);
        if now - self.stepped_at >= STEP_INTERVAL && self.reports.0 >= waiting {
            let (count, lost) = std::mem::take(&mut self.reports);
            let step = if lost > STRAINED * count as f64 {
                self.wary_until = now + WARY_FOR;
                STEP_DOWN.min(1.0 - lost / count as f64)
            } else if now < self.wary_until {
                WARY_STEP_UP
            } else {
                STEP_UP
            };
            (self.boost, self.stepped_at) = ((self.boost * step).clamp(BOOSTS.0, BOOSTS.1), now);
        }
    }

    pub fn is_crowded(&self, now: Instant) -> bool {
        now < self.crowded_until
    }

    /// The packets a second for a party with so many fetches, if it must be held back at all.
    pub fn limit(&self, now: Instant, members: usize) -> Option<u32> {
        let speed_up = SPEED_UP + SPEED_UP_A_MEMBER * members.max(self.struggling) as f64;
        let usual = self.feed_packets_per_second * speed_up;
        let limit = (usual.max(LEAST_PACKETS_PER_SECOND) * self.boost).max(usual * LEAST_SPEED_UP / SPEED_UP);
        (members >= SMALLEST && self.is_widespread(now)).then_some(limit as u32)
    }

    /// A rack's worth of desks says nothing about our own path: if serving them swamps it, more will soon struggle.
    fn is_widespread(&self, now: Instant) -> bool {
        self.is_crowded(now) || self.struggling >= self.many()
    }

    fn many(&self) -> usize {
        (self.audience / 2).clamp(FEWEST_IN_TROUBLE, CROWD)
    }
}
