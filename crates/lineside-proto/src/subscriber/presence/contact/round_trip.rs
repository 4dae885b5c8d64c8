//! How long an answer takes, and so how far apart requests and their repeats are.

use std::time::Duration;

use super::parts::{Contact, HELD_UP, LONGEST_QUEUE, STALE_AFTER};
use crate::Instant;
use crate::subscriber::presence::retry::Retry;

impl Contact {
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// How long an answer should take just now. To ask again while it sits in a full queue would add another to it.
    pub fn answer_time(&self) -> Duration {
        self.round_trip + self.delay.min(LONGEST_QUEUE) + self.spacing() / 2
    }

    /// The least time between a request and its repeat, for the sake of the way back or of the publisher.
    pub fn spacing(&self) -> Duration {
        self.way_back.spacing().max(self.pace.spacing())
    }

    /// The request has just gone. Puts off its repeat by as much as the way back and the publisher need.
    pub fn space(&self, now: Instant, request: &mut Retry) {
        request.put_off(now + self.way_back.spacing().max(self.pace.spacing_after(request.attempts())));
    }

    /// Whether its only answer so far was slow.
    pub fn was_slow_once(&self) -> bool {
        self.has_one_sample && self.round_trip >= HELD_UP
    }

    /// A long queue has gone, and the round trip and the ration were measured in it.
    pub fn measure_afresh(&mut self, now: Instant) {
        self.way_back.forgive();
        self.hello.request_by(now + self.stagger);
        self.hello.repeat_now(now + self.stagger);
    }

    /// The route from the publisher is now so much longer than its shortest. Until an answer shows otherwise, so is the
    /// way back. Requests would otherwise be repeated, and pass for unanswered, until every sample had been replaced.
    pub fn note_longer_route(&mut self, detour: Duration) {
        let least = detour.saturating_mul(2).min(STALE_AFTER);
        (self.samples, self.round_trip) = (self.samples.map(|it| it.max(least)), self.round_trip.max(least));
        self.way_back.note_longer_route();
    }

    /// Requests have gone unanswered, and a hello would show whether the way back is full.
    pub fn try_way_back(&mut self, now: Instant) {
        if !self.way_back.is_rationed() {
            self.hello.request_by(now.max(self.way_back.next_probe_at()) + self.stagger);
        }
    }

    /// Another answer may be quicker, and so prove more of the publisher's clock. In a crowd that takes a while.
    pub fn measure_again(&mut self, now: Instant) {
        match self.is_in_crowd {
            true => self.hello.request_by(now + self.long_stagger() + self.last_trip + self.way_back.spacing()),
            false => self.report_soon(now),
        }
    }
}
