//! One lane at the subscriber: which of its packets are missing, and when to say so.

use std::time::Duration;

use rand::Rng;

use crate::time::{ms, us};
use crate::wire::LaneHeader;
use crate::{Group, Instant, SubscriberCounters};

/// A wider gap is one subscriber's outage, and multicasting its repair would punish all the others.
const MAX_MISSING: usize = 128;

/// After this many NAKs the lane gives up, and leaves the gap to a fetch.
const MAX_ATTEMPTS: u8 = 5;

/// On joining, it cannot be known what was missed. These few packets before the first one heard are asked for.
const LOOK_BACK: u64 = 2;

/// What the backoff depends on.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Crowd {
    pub round_trip: Duration,
    pub audience: u32,
}

impl Crowd {
    /// The truncated exponential of RFC 5401 section 3.2.2: few draw early, so their repair can silence the rest.
    fn backoff(self, rng: &mut impl Rng) -> Duration {
        let steepness = f64::from(self.audience.max(1)).ln() + 1.0;
        let share = (rng.random::<f64>() * steepness.exp_m1()).ln_1p() / steepness;
        (self.round_trip.min(ms(25)) * 4).mul_f64(share)
    }
}

#[derive(Debug)]
pub(super) struct Lane {
    pub group: Group,
    newest: Option<u64>,
    /// Ascending.
    missing: Vec<u64>,
    nak_at: Instant,
    attempts: u8,
}

impl Lane {
    pub fn new(group: Group) -> Self {
        Self { group, newest: None, missing: Vec::new(), nak_at: Instant::NEVER, attempts: 0 }
    }

    pub fn nak_at(&self) -> Instant {
        self.nak_at
    }

    /// Takes in any packet of the lane. `is_data` says that it is the packet that its header names.
    pub fn hear(
        &mut self,
        now: Instant,
        header: &LaneHeader,
        is_data: bool,
        crowd: Crowd,
        rng: &mut impl Rng,
        counters: &mut SubscriberCounters,
    ) {
        let gap_end = header.number + u64::from(!is_data);
        let newest = *self.newest.get_or_insert(gap_end.saturating_sub(LOOK_BACK + 1));
        if header.number > newest {
            self.newest = Some(header.number);
            let width = gap_end - (newest + 1);
            counters.packets_missed = counters.packets_missed.saturating_add(width);
            if width > 0 && width <= (MAX_MISSING - self.missing.len()) as u64 {
                self.missing.extend(newest + 1..gap_end);
                self.nak_at = self.nak_at.min(now + crowd.backoff(rng));
            }
        } else if is_data && let Ok(index) = self.missing.binary_search(&header.number) {
            counters.packets_mended += 1;
            self.missing.remove(index);
            if index == 0 {
                self.attempts = 0;
            }
            if self.missing.is_empty() {
                self.nak_at = Instant::NEVER;
            }
        }
    }

    /// The packets to ask for now, if the lane has not given up on them.
    pub fn nak(&mut self, now: Instant, crowd: Crowd, rng: &mut impl Rng) -> Option<&[u64]> {
        if self.attempts == MAX_ATTEMPTS {
            self.missing.clear();
            (self.nak_at, self.attempts) = (Instant::NEVER, 0);
            return None;
        }
        self.attempts += 1;
        self.nak_at = now + crowd.round_trip * 2 + us(200) + crowd.backoff(rng);
        Some(&self.missing)
    }
}
