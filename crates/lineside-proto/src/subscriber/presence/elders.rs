//! How long a new epoch waits before its turn, so that earlier lives of its name that linger are found and go first.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// Time enough to hear every epoch there is, though one heartbeat is lost, and to greet it.
pub const MEET_ALL_WITHIN: Duration = ms(110);

/// One that lingers beats within 8 ms of hearing its successor.
const BEATS_WITHIN: Duration = ms(12);

/// Three more hellos to an elder that has not answered. It could be a recording, so it is not waited for longer.
const ANSWERS_WITHIN: Duration = ms(350);

/// However long a desk was away, it has sent only one hello meanwhile.
const HELLO_EVERY: Duration = ms(100);

/// A longer round trip is more likely the application's own delay, in which all have been heard anyway.
const LONGEST_GREETING: Duration = ms(200);

/// A sweep's knocks go at its first so many reviews, which take this long.
const SWEEP_ROUNDS: u8 = 2;
const SWEEP_TAKES: Duration = ms(45);

/// A desk that never gets to the end of its socket stops waiting for the answers after so many reviews.
const LONGEST_SWEEP: u8 = 40;

/// Without multicast, lives are found in no order, so every port where an elder could be is knocked at.
#[derive(Debug, Default)]
struct Sweep {
    reviews: u8,
    answered_by: Instant,
}

#[derive(Debug, Default)]
pub struct Elders {
    /// The epoch is not admitted before a review at this time or later.
    admit_at: Instant,
    reviewed_at: Instant,
    /// How much longer those that are heard have to answer.
    patience: Duration,
    greeting: Duration,
    sweep: Option<Sweep>,
}

impl Elders {
    pub fn new(now: Instant) -> Self {
        Self { reviewed_at: now, ..Self::default() }
    }

    /// The epoch has first answered. Publishers on the desk's side of a cut hide that, so any epoch may follow one.
    pub fn begin(&mut self, round_trip: Duration, found_at: Instant) {
        (self.patience, self.greeting) = (ANSWERS_WITHIN, round_trip.min(LONGEST_GREETING));
        self.admit_at = found_at + BEATS_WITHIN + self.greeting;
    }

    pub fn await_heartbeats(&mut self, now: Instant, found_at: Instant) {
        self.admit_at = (found_at + MEET_ALL_WITHIN + self.greeting).max(now);
    }

    pub fn await_sweep(&mut self) {
        self.sweep = Some(Sweep::default());
    }

    /// One is heard, and has not answered yet.
    pub fn await_answer(&mut self, now: Instant) {
        if !self.patience.is_zero() {
            self.admit_at = self.admit_at.max(now + ms(1));
        }
    }

    pub fn are_awaited(&self) -> bool {
        self.reviewed_at < self.admit_at || self.sweep.is_some()
    }

    pub fn review(&mut self, now: Instant, read_until: Instant) {
        self.patience = self.patience.saturating_sub((now - self.reviewed_at).min(HELLO_EVERY));
        self.reviewed_at = now;
        let Some(sweep) = &mut self.sweep else { return };
        if sweep.reviews == 0 {
            sweep.answered_by = now + SWEEP_TAKES + self.greeting;
        }
        sweep.reviews += 1;
        if read_until >= sweep.answered_by || sweep.reviews > LONGEST_SWEEP {
            (self.sweep, self.patience) = (None, ANSWERS_WITHIN);
        }
    }

    /// After a review.
    pub fn are_knocks_due(&self) -> bool {
        self.sweep.as_ref().is_some_and(|it| it.reviews <= SWEEP_ROUNDS)
    }
}
