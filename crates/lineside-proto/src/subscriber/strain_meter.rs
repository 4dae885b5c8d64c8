//! How full the path to the subscriber seems just now, judged by everything from every publisher.
//!
//! Each request passes the reading on, and a publisher that hears of strain from many desks at once suspects a jam.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;
use crate::wire::Strain;

/// Fewer packets than this are too few to judge by.
const FEWEST_PACKETS: f32 = 16.0;

/// What is kept of the past at each review: less if there is plenty.
const KEPT: f32 = 0.5;
const KEPT_OF_FEW: f32 = 0.8;

/// A longer gap is an outage. Everyone behind the same link is about to fetch, so it counts fully, but not for long.
const LONGEST_GAP: u64 = 32;
const OUTAGE_COUNTS_FOR: Duration = ms(50);

/// Loss that goes on for about this many reviews is the network's own. A jam is cured sooner.
const REVIEWS_TO_GET_USED: f32 = 60.0;

/// A queue keeps its order. Where this share of packets is overtaken, gaps and late heartbeats say nothing of one.
const REORDERS: f32 = 0.05;

const REMEMBERED_FOR: Duration = ms(1000);

#[derive(Debug, Default)]
pub(super) struct StrainMeter {
    heard: f32,
    lost: f32,
    overtaken: f32,
    usual_loss: f32,
    /// Of the latest heartbeat from any publisher.
    pub delay: Duration,
    outage_until: Instant,
    felt_until: Instant,
}

impl StrainMeter {
    #[inline]
    pub fn count(&mut self, now: Instant, heard: u32, lost: u64) {
        self.heard += heard as f32;
        self.lost += lost.min(LONGEST_GAP) as f32;
        if lost > LONGEST_GAP {
            self.outage_until = now + OUTAGE_COUNTS_FOR;
        }
    }

    pub fn count_overtaken(&mut self) {
        self.overtaken += 1.0;
    }

    pub fn review(&mut self, now: Instant) {
        if self.read(now).is_felt() {
            self.felt_until = now + REMEMBERED_FOR;
        }
        if self.heard >= 1.0 && now >= self.outage_until {
            self.usual_loss += (self.lost / (self.heard + self.lost) - self.usual_loss) / REVIEWS_TO_GET_USED;
        }
        let kept = if self.heard + self.lost > 2.0 * FEWEST_PACKETS { KEPT } else { KEPT_OF_FEW };
        // The floor keeps them out of the subnormal numbers, which are slow.
        for count in [&mut self.heard, &mut self.lost, &mut self.overtaken] {
            *count = (*count * kept).max(1e-9);
        }
    }

    fn read(&self, now: Instant) -> Strain {
        self.read_for(now, self.delay)
    }

    /// The reading for a publisher whose heartbeats have this delay. Its own link may be the one that is full.
    pub fn read_for(&self, now: Instant, delay: Duration) -> Strain {
        let packets = (self.heard + self.lost).max(FEWEST_PACKETS);
        if self.overtaken > packets * REORDERS {
            return Strain::default();
        }
        let chance = 2.0 * (self.usual_loss / packets).sqrt();
        let lost = if now < self.outage_until { 1.0 } else { self.lost / packets - self.usual_loss - chance };
        Strain { lost_percent: (lost * 100.0) as u16, delay }
    }

    pub fn was_felt_lately(&self, now: Instant) -> bool {
        now < self.felt_until || self.read(now).is_felt()
    }
}
