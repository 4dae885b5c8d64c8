//! How fast the subscriber asks to be sent what it missed, over all publishers together.
//!
//! The bottleneck may be its own port or core, or an uplink that a hundred other desks are catching up through and
//! that carries their live data too. So it starts gently, speeds up while answers arrive, and gives way at the first
//! loss that the network's `background` does not explain.

use std::time::Duration;

use super::background::{Background, Sample};
use crate::Instant;
use crate::time::ms;

/// All in packets a second.
const SLOWEST: f64 = 200.0;
const STARTING: f64 = 16_000.0;
const FOR_HISTORY: f64 = 400.0;
const FASTEST: f64 = 350_000.0;

/// No shared link is filled by desks that ask for as little as this.
const GENTLE: f64 = 4000.0;

/// After congestion the pace falls to this part of what got through, and then gains a little more with each step.
const RETREAT: f64 = 0.85;
const LEAST_GAIN: f64 = 0.02;
const MOST_GAIN: f64 = 0.4;
const BOLDNESS: f64 = 1.35;

/// Desks slower than this gain faster in proportion, so that those who share a link end up with equal parts.
const PAR: f64 = 100_000.0;

/// A small hole in one feed must not wait behind a long backlog in another.
const SMALLEST_SHARE: f64 = 1.0 / 64.0;

const STEP_INTERVAL: Duration = ms(10);
const PACKETS_TO_JUDGE_BY: f64 = 24.0;

#[derive(Debug)]
pub(super) struct Pace {
    packets_per_second: f64,
    /// The packets that all feeds together are missing.
    pub backlog_packets: f64,
    gain: f64,
    sample: Sample,
    stepped_at: Instant,
    slowed_at: Instant,
    background: Background,
}

impl Pace {
    pub fn new(now: Instant) -> Self {
        Self {
            packets_per_second: STARTING,
            backlog_packets: 0.0,
            gain: MOST_GAIN,
            sample: Sample::default(),
            stepped_at: now,
            slowed_at: now,
            background: Background::new(),
        }
    }

    /// A new subscriber knows nothing of its path, and what it rewinds is old already. Desks tend to start together.
    pub fn begin_with_history(&mut self) {
        self.packets_per_second = FOR_HISTORY;
    }

    /// One feed's part. Parts follow backlogs, so that all feeds draw away from their windows' edges together.
    pub fn share(&self, backlog_packets: f64) -> f64 {
        // A backlog is an estimate, and may be 0 for a feed that lacks something.
        self.packets_per_second * ((backlog_packets + 1.0) / (self.backlog_packets + 1.0)).clamp(SMALLEST_SHARE, 1.0)
    }

    /// The subscriber is keeping up with this many live packets a second. If it has had nothing to fetch for a while,
    /// what it learned is out of date, but its port can take at least as many.
    pub fn keeps_up_with(&mut self, now: Instant, packets_per_second: f64) {
        if now - self.stepped_at > STEP_INTERVAL * 20 {
            self.packets_per_second = self.packets_per_second.max(packets_per_second).min(STARTING);
            self.gain = MOST_GAIN;
        }
    }

    /// Whether the port has shown no sign of being slow.
    pub fn is_brisk(&self) -> bool {
        self.packets_per_second > GENTLE
    }

    /// Takes in how many of the packets that were asked for at some time have arrived.
    pub fn observe(&mut self, now: Instant, asked_at: Instant, sent: u32, received: u32) {
        // What was asked for at an earlier pace has been answered for already.
        if asked_at < self.slowed_at {
            return;
        }
        self.sample.add(sent, received);
        let elapsed = now - self.stepped_at;
        // A crowded publisher sends each desk little, and a slow pace must not last just for want of evidence.
        let is_clean = self.sample.sent > 0.0 && self.sample.loss() == 0.0 && elapsed > STEP_INTERVAL * 4;
        if elapsed < STEP_INTERVAL || (self.sample.sent < PACKETS_TO_JUDGE_BY && !is_clean) {
            return;
        }
        let sample = std::mem::take(&mut self.sample);
        let was_limiting = sample.sent > 0.25 * self.packets_per_second * elapsed.as_secs_f64();
        self.stepped_at = now;
        if let Some(got_through) = self.background.judge(sample, self.packets_per_second <= GENTLE) {
            self.packets_per_second *= (got_through * RETREAT).max(0.25);
            (self.gain, self.slowed_at) = (LEAST_GAIN, now);
        } else if was_limiting || self.packets_per_second < STARTING {
            self.packets_per_second *= 1.0 + (self.gain * (PAR / self.packets_per_second).sqrt()).min(MOST_GAIN);
            self.gain = (self.gain * BOLDNESS).min(MOST_GAIN);
        }
        self.packets_per_second = self.packets_per_second.clamp(SLOWEST, FASTEST);
    }
}
