//! How long to wait before a NAK, in case somebody else's brings the repair first.

use std::time::Duration;

use rand::Rng;

use crate::time::{ms, us};
use crate::wire::{Nak, Strain};

/// A distant desk hears too late for its waiting to silence anyone, so no backoff is longer than this.
const LONGEST: Duration = ms(5);

/// A distant desk sends its first few NAKs for a packet without waiting for answers: for a lost one to cost another
/// round trip would double its freeze. Not where losses are shared, though, as others are asking too.
const IMPATIENT_NAKS: u8 = 3;
const SHARED: f64 = 0.9;

/// A strained path probably has a full queue, in which the answer sits for longer than any round trip measured.
const STRAINED_PATIENCE: Duration = ms(2);

#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Backoff {
    /// The subscriber's own, so that one distant desk cannot slow the rest, as it does in NORM.
    pub round_trip: Duration,
    /// Of the publisher's latest heartbeat.
    pub delay: Duration,
    /// From 0, if the publisher finds that desks lose different packets, to 1 if they lose the same.
    pub spread: f64,
}

impl Backoff {
    /// The truncated exponential of RFC 5401 section 3.2.2: few draw early, so their repair can silence the rest.
    ///
    /// Its length grows with the logarithm of the audience, which keeps the NAKs for a shared loss near a constant.
    pub fn draw(self, listeners: u16, rng: &mut impl Rng) -> Duration {
        let crowd = f64::from(listeners.max(1)).ln();
        let share = (rng.random::<f64>() * (crowd + 1.0).exp_m1()).ln_1p() / (crowd + 1.0);
        self.round_trip.mul_f64(crowd * 1.5).min(LONGEST).mul_f64(share * self.spread)
    }

    /// How long to wait for the answer to a NAK. It grows, in case the publisher is slow because it is busy.
    pub fn patience(self, attempts: u8, strain: Strain) -> Duration {
        if strain.is_felt() || strain.is_queued() {
            return self.round_trip * 5 / 4 + strain.queueing() + STRAINED_PATIENCE * (1 << attempts);
        }
        if self.round_trip > Nak::DISTANT && self.spread < SHARED && attempts + 1 < IMPATIENT_NAKS {
            return Nak::DISTANT / 2;
        }
        self.round_trip * 5 / 4 + us(100) * (1 << attempts)
    }
}
