//! The bytes a second that may be sent for the desks in a `jam`.
//!
//! It starts at the feed's own rate, grows while they are easy, and shrinks while they are strained. It is in bytes
//! because a full link counts those, and an answer can be ten times as long as the live packet that it pushes out.

use std::time::Duration;

use super::byte_rate::{ByteRate, LEAST_BYTES_PER_SECOND};
use crate::Instant;
use crate::time::ms;

/// To drain a long queue it may fall to this part of where it started. Loss alone could be chance, and never takes it
/// below the start.
const LEAST: f64 = 0.25;

/// The part by which it grows in a step.
const BOLD_STEP: f64 = 0.08;
const STEP_DOWN: f64 = 0.65;

/// A limit that has been found once is approached in steps of this part of the start. Equal steps up and proportional
/// steps down bring publishers that share the path to equal parts.
const WARY_STEP: f64 = 0.05;
const WARY_FOR: Duration = ms(2000);

/// Desks go on reporting strain for about this long after its cause has gone.
const ECHO: Duration = ms(120);

/// Strain that has fallen to this part of its peak is on its way down, as a queue drains.
const EASING: f64 = 0.8;

/// With less than this multiple of the start, even a convoy hardly gains on the feed. A new ration is taken
/// to have been ample, since it begins in the trough of a queue that it has yet to master.
const MEAGRE: f64 = 1.3;
const AMPLE: f64 = 2.0;
const MEAN_OVER: Duration = ms(3000);

/// How strained the desks are.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Level {
    pub percent: f64,
    /// Whether most of them see delay, and not only loss.
    pub is_queued: bool,
}

impl Level {
    pub fn is_outage(self) -> bool {
        self.percent >= 100.0 && !self.is_queued
    }
}

#[derive(Debug, PartialEq, Eq)]
pub(super) enum Finding {
    MayHelp,
    /// The loss is not of our making.
    InVain,
}

#[derive(Debug)]
pub(super) struct Ration {
    pub rate: ByteRate,
    start: f64,
    /// Over the last few seconds, as a multiple of the start.
    mean: f64,
    wary_until: Instant,
    judged_at: Instant,
    strained_at: Instant,
    /// Since it was last judged.
    peak_percent: f64,
    has_helped: bool,
    /// Since when it has been at its least.
    lowered_at: Instant,
}

impl Ration {
    pub fn new(now: Instant, feed_bytes_per_second: f64) -> Self {
        let start = feed_bytes_per_second.max(LEAST_BYTES_PER_SECOND);
        Self {
            rate: ByteRate::new(now, start),
            start,
            mean: AMPLE,
            wary_until: now,
            judged_at: now,
            strained_at: now,
            peak_percent: 0.0,
            has_helped: false,
            lowered_at: now,
        }
    }

    /// A feed that has grown busier has more to mend.
    pub fn follow_feed(&mut self, feed_bytes_per_second: f64) {
        self.start = self.start.max(feed_bytes_per_second);
        self.rate.per_second = self.rate.per_second.max(self.start * LEAST);
    }

    /// It has stood at its present rate for this long.
    pub fn pass(&mut self, time: Duration) {
        self.mean += (self.rate.per_second / self.start - self.mean) * time.div_duration_f64(MEAN_OVER).min(1.0);
    }

    pub fn is_meagre(&self) -> bool {
        self.mean < MEAGRE
    }

    /// The desks have been easy for a step of this length. Only a ration that is used grows, and only up to the
    /// given multiple of its start.
    pub fn raise(&mut self, now: Instant, step: Duration, most: f64) {
        if self.rate.has_been_used_up_for(now, step) && self.rate.per_second < self.start * most {
            self.rate.per_second +=
                if now < self.wary_until { self.start * WARY_STEP } else { self.rate.per_second * BOLD_STEP };
        }
        self.has_helped = true;
    }

    /// The desks are strained.
    pub fn lower(&mut self, now: Instant, level: Level) -> Finding {
        // Where nothing at all got through, we were not to blame.
        if level.is_outage() {
            (self.judged_at, self.has_helped) = (now, true);
        }
        let is_new = now - std::mem::replace(&mut self.strained_at, now) > ECHO;
        self.peak_percent = self.peak_percent.max(level.percent);
        if now - self.judged_at < ECHO {
            return Finding::MayHelp;
        }
        let is_easing = !is_new && level.percent < self.peak_percent * EASING;
        (self.judged_at, self.peak_percent) = (now, level.percent);
        self.has_helped |= is_easing;
        if is_easing {
            return Finding::MayHelp;
        }
        let least = self.start * if level.is_queued { LEAST } else { 1.0 };
        if is_new || self.rate.per_second > least {
            self.lowered_at = now;
        }
        if self.rate.per_second > self.start {
            self.wary_until = now + WARY_FOR;
        }
        self.rate.per_second = (self.rate.per_second * STEP_DOWN).max(least);
        // A short queue empties at once, so if that loss were ours, it would have eased by now.
        let is_chance = !self.has_helped || now - self.lowered_at >= ECHO;
        if is_chance && !level.is_queued { Finding::InVain } else { Finding::MayHelp }
    }
}
