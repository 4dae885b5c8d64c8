//! One token bucket for what a desk sends that no publisher can pace: knocks, reminders to switches, questions about
//! other lives, and hellos to epochs that are unheard or have never answered.
//!
//! Every desk finds the need for those at once, so each gets a share of one rate for the whole bus. A small bus never runs short.

use std::time::Duration;

use rand::Rng;

use crate::Instant;
use crate::time::{ms, us};

/// All desks together send one request in this time.
const BUS_INTERVAL: Duration = us(250);

/// So few need no ration.
const FEW_DESKS: u16 = 10;

/// Whatever a heartbeat says of its audience.
const LONGEST_INTERVAL: Duration = ms(250);

/// The bucket holds this many, and one for each publisher, or what is earned in the time if that is more.
const LEAST_BURST: u32 = 16;
const SAVED_FOR: Duration = ms(1000);

/// How much a request matters.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Urgency {
    /// It follows from a change at the publisher or in the application, and not from lateness. It is free.
    Owed,
    /// A repeat, or a knock.
    Needed,
    /// It only tunes or informs, and leaves half of the bucket to the rest.
    Optional,
}

#[derive(Debug, Default)]
pub struct Ration {
    interval: Duration,
    burst: Duration,
    full_at: Instant,
}

impl Ration {
    /// So many `desks` are the largest audience of its publishers.
    pub fn share_among(&mut self, desks: u16, publishers: u32) {
        self.interval = (BUS_INTERVAL * desks.saturating_sub(FEW_DESKS).into()).min(LONGEST_INTERVAL);
        self.burst = (self.interval * (LEAST_BURST + publishers)).max(SAVED_FOR);
    }

    pub fn has_room(&self, now: Instant, urgency: Urgency) -> bool {
        match urgency {
            Urgency::Owed => true,
            Urgency::Needed => self.spent(now) <= self.burst,
            Urgency::Optional => self.spent(now) <= self.burst / 2,
        }
    }

    pub fn try_spend(&mut self, now: Instant, urgency: Urgency) -> bool {
        let has_room = self.has_room(now, urgency);
        if has_room && urgency != Urgency::Owed {
            self.full_at = now + self.spent(now) + self.interval;
        }
        has_room
    }

    /// When a request that found no room should try again. Chance decides between publishers.
    pub fn next_try(&self, now: Instant, rng: &mut impl Rng) -> Instant {
        now + self.interval.max(ms(1)).mul_f32(rng.random_range(1.0..4.0))
    }

    fn spent(&self, now: Instant) -> Duration {
        (self.full_at - now).min(self.burst + self.interval)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn granted_in_ten_seconds(desks: u16, urgency: Urgency) -> usize {
        let mut ration = Ration::default();
        ration.share_among(desks, u32::from(desks) / 25);
        (0..10_000).filter(|&millis| ration.try_spend(Instant::default() + ms(millis), urgency)).count()
    }

    #[test]
    fn one_of_a_thousand_desks_gets_a_burst_and_then_four_requests_a_second() {
        assert_eq!(granted_in_ten_seconds(1000, Urgency::Needed), 56 + 41);
        assert_eq!(granted_in_ten_seconds(1000, Urgency::Optional), 28 + 41);
    }

    #[test]
    fn a_small_bus_never_runs_short() {
        assert_eq!(granted_in_ten_seconds(10, Urgency::Optional), 10_000);
    }
}
