//! How fast the subscriber asks to be sent what it missed, over all publishers together.
//!
//! The bottleneck is its own port, socket or core, so it alone can find the limit: it speeds up until answers
//! start to go missing. Loss that going slower does not cure is the network's background, and is allowed for.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// All in packets a second.
const SLOWEST: f64 = 200.0;
const STARTING: f64 = 30_000.0;
const FASTEST: f64 = 350_000.0;

/// Losing this share, over and above the background, is taken for congestion.
const CONGESTED: f64 = 0.12;

/// A network that loses more than half of everything is treated as congested, whoever is to blame.
const LEAST_USUAL: f64 = 0.5;

/// A small hole in one feed must not wait behind a long backlog in another.
const SMALLEST_SHARE: f64 = 1.0 / 64.0;

const STEP_INTERVAL: Duration = ms(20);
const PACKETS_TO_JUDGE_BY: u32 = 24;

#[derive(Debug)]
pub(super) struct Pace {
    packets_per_second: f64,
    /// The packets that all feeds together are missing, as of the last review.
    pub backlog_packets: f64,
    sent: u32,
    received: u32,
    stepped_at: Instant,
    /// The share of packets that arrive when we are not the cause of any loss.
    usually_arrives: f64,
    /// If the last step slowed down, the share that should at least arrive now, if our speed was to blame.
    hoped_for: Option<f64>,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self {
            packets_per_second: STARTING,
            backlog_packets: 0.0,
            sent: 0,
            received: 0,
            stepped_at: now,
            usually_arrives: 1.0,
            hoped_for: None,
        }
    }

    /// One feed's part. Parts follow backlogs, so that all feeds draw away from their windows' edges together.
    pub fn share(&self, backlog_packets: f64) -> f64 {
        // Backlogs count whole messages, so a feed that lacks only pieces has none, and must still get a part.
        self.packets_per_second * ((backlog_packets + 1.0) / (self.backlog_packets + 1.0)).clamp(SMALLEST_SHARE, 1.0)
    }

    /// The subscriber is keeping up with this many live packets a second, so its port can take at least as many.
    pub fn keeps_up_with(&mut self, packets_per_second: f64) {
        self.packets_per_second = self.packets_per_second.max(packets_per_second.min(FASTEST));
    }

    /// Whether the port has shown no sign of being slow.
    pub fn is_brisk(&self) -> bool {
        self.packets_per_second > STARTING / 2.0
    }

    /// Takes in how a fetch went.
    pub fn observe(&mut self, now: Instant, sent: u32, received: u32) {
        self.sent = self.sent.saturating_add(sent);
        self.received = self.received.saturating_add(received.min(sent));
        let elapsed = now - self.stepped_at;
        if elapsed < STEP_INTERVAL || self.sent < PACKETS_TO_JUDGE_BY {
            return;
        }
        let arrived = f64::from(self.received) / f64::from(self.sent);
        let was_limiting = f64::from(self.sent) > 0.25 * self.packets_per_second * elapsed.as_secs_f64();
        if arrived > self.usually_arrives || self.hoped_for.is_some_and(|hoped| arrived < hoped) {
            self.usually_arrives = ((self.usually_arrives + arrived) / 2.0).max(LEAST_USUAL);
        }
        let factor = if arrived < self.usually_arrives * (1.0 - CONGESTED) {
            (arrived / self.usually_arrives).max(0.5)
        } else if was_limiting || self.packets_per_second < STARTING {
            1.25
        } else {
            1.0
        };
        self.hoped_for = (factor < 1.0).then(|| arrived / factor.sqrt());
        self.packets_per_second = (self.packets_per_second * factor).clamp(SLOWEST, FASTEST);
        (self.sent, self.received, self.stepped_at) = (0, 0, now);
    }
}
