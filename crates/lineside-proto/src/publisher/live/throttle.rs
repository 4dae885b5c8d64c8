//! The pace at which the lanes make up for a stop of the publisher. Nobody leases it, so it follows the listeners' votes.
//!
//! A message that waits here is safe, since its window has yet to begin, and one that a full link or socket drops needs the same room again.
//! So the speed rises by degrees, and hardly at all beyond what has strained anybody.

use std::ops::RangeInclusive;
use std::time::Duration;

use super::fits::Fits;
use crate::Instant;
use crate::budget::LATE_WAKE_UP;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::wire::Pressure;

/// As multiples of the usual rate. A faster one would hold up what desks get from every other publisher.
const SPEEDS: RangeInclusive<f64> = 1.15..=2.5;
const FIRST_SPEED: f64 = 1.5;

/// What most desks have lost is older than what waits here, and needs room too. For twice as long as the stop lasted, it may go this slowly.
const MAKING_ROOM: f64 = 0.5;

/// A quiet feed may go faster, up to so many messages a second.
const QUIET_RATE: f64 = 100_000.0;

/// After a quiet start the usual rate counts as no less than this. Forty then send what a slow router can still forward.
const LEAST_RATE_IF_HELD: f64 = 100.0;

/// What strain leaves of the speed: the first time, when it was rising quickly, and later.
const CUTS: [f64; 2] = [0.5, 0.8];

/// What the listeners say.
#[derive(Debug, Clone, Copy)]
pub struct Pressures {
    pub median: Pressure,
    pub quorum: Pressure,
    /// A quorum is strained, and some of them lack messages too, so theirs is no false alarm.
    pub are_some_swamped: bool,
}

#[derive(Debug)]
pub(super) struct Throttle {
    resumed_at: Instant,
    reviewed_at: Instant,
    /// When the first stop ended, and how long it was.
    first_stop: (Instant, Duration),
    /// In messages a second, before that.
    former_rate: f64,
    quiet_rate: f64,
    sent: usize,
    speed: f64,
    /// As far as the last strain showed.
    safe_speed: Option<f64>,
    is_strained: bool,
    has_swamped_some: bool,
    /// A minority that was strained before the stop has trouble of its own.
    heeds_quorum: Option<bool>,
    fits: Fits,
}

impl Throttle {
    pub fn new(now: Instant, stopped_for: Duration, usual_per_second: f64) -> Self {
        Self {
            resumed_at: now,
            reviewed_at: now,
            first_stop: (now, stopped_for),
            former_rate: usual_per_second.max(QUIET_RATE / 200.0),
            quiet_rate: QUIET_RATE,
            sent: 0,
            speed: FIRST_SPEED,
            safe_speed: None,
            is_strained: false,
            has_swamped_some: false,
            heeds_quorum: None,
            fits: Fits::default(),
        }
    }

    /// For what a quiet start has held back. Many do so together, and so none of them counts as quiet.
    pub fn after_hold(now: Instant, held_for: Duration) -> Self {
        Self { former_rate: LEAST_RATE_IF_HELD, quiet_rate: 0.0, ..Self::new(now, held_for, 0.0) }
    }

    /// It has stopped again. What the listeners can take has not changed.
    pub fn resume(&mut self, now: Instant) {
        self.resumed_at = now;
    }

    /// A publisher that runs in fits spreads each stop's messages over the next fit. The first stop's are the backlog.
    pub fn make_up_for(&mut self, now: Instant, fit: Duration, stop: Duration) {
        if now - stop >= self.first_stop.0 {
            self.fits.note(now, fit, stop);
        }
    }

    /// A message that was due at `due_at` has gone, and so many wait. Says when the next is due.
    #[inline]
    pub fn next_at(&mut self, now: Instant, due_at: Instant, waiting: usize) -> Instant {
        self.sent += 1;
        let rate = self.usual(now, waiting) * self.speed;
        due_at.max(now - LATE_WAKE_UP) + self.fits.shorten(Duration::from_secs_f64(1.0 / rate))
    }

    /// So many messages wait, the first of them for so long. Says whether the stop has been made up for.
    pub fn review(
        &mut self,
        now: Instant,
        votes: Pressures,
        (waiting, age): (usize, Duration),
        window: Duration,
    ) -> bool {
        self.has_swamped_some |= votes.are_some_swamped;
        let heeds_quorum = *self.heeds_quorum.get_or_insert(votes.quorum != Pressure::Strained);
        let pressure = if heeds_quorum { votes.quorum } else { votes.median };
        let was_strained = std::mem::replace(&mut self.is_strained, pressure == Pressure::Strained);
        if self.is_strained && !was_strained {
            self.speed *= CUTS[usize::from(self.safe_speed.is_some())];
            self.safe_speed = Some(self.speed.max(*SPEEDS.start()));
        }
        let factor: f64 = match (pressure, self.safe_speed) {
            (Pressure::Strained, _) => 0.85,
            (_, Some(safe)) if self.speed < safe => 1.1,
            (Pressure::Easy, None) => 1.2,
            (Pressure::Easy, Some(_)) => 1.01,
            (Pressure::Busy, _) => 1.003,
        };
        let (usual, (ended_at, stop)) = (self.usual(now, waiting), self.first_stop);
        let has_time = now - ended_at < stop * 2;
        let least = if votes.median == Pressure::Strained && has_time { MAKING_ROOM } else { *SPEEDS.start() };
        let mut speeds = (least, SPEEDS.end().max(self.quiet_rate / usual));
        if let Some(share) = self.fits.share(now) {
            // Fits are bursts already. They need only keep up, until the backlog grows old.
            speeds =
                (least.min(1.0 + age.div_duration_f64(window) / 2.0), speeds.1.min(SPEEDS.start() + age.as_secs_f64()));
            // A path with room for the feed may have none for its bursts, and that is no fault of a minority's.
            if self.has_swamped_some && has_time {
                speeds.0 = speeds.0.min(MAKING_ROOM.max(SPEEDS.start() * share));
            }
        }
        // Heartbeats can be hurried, and votes cannot.
        let beats = (now - std::mem::replace(&mut self.reviewed_at, now)).div_duration_f64(HEARTBEAT_INTERVAL).min(1.0);
        self.speed = (self.speed * factor.powf(beats)).clamp(speeds.0, speeds.1);
        // The application needs a moment to publish what it owes.
        waiting <= 1 && now - self.resumed_at >= HEARTBEAT_INTERVAL * 2
    }

    /// In messages a second: before the stop, or since it began if that is more.
    fn usual(&self, now: Instant, waiting: usize) -> f64 {
        let (ended_at, stop) = self.first_stop;
        self.former_rate.max((self.sent + waiting) as f64 / (now - ended_at + stop).as_secs_f64())
    }
}
