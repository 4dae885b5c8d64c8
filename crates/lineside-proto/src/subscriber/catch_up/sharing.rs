//! Whether a desk listens on one publisher's shadows: it does while they go no faster than it can take, and reach it.

use std::time::Duration;

use crate::Instant;
use crate::settings::HEARTBEAT_INTERVAL;
use crate::tuning::{DEAF_AFTER_BYTES, JOIN_TIME, SHARES_AFTER, SPEED_BAND, STEP, USUAL_AFTER};

#[derive(Debug)]
pub(super) struct Sharing {
    /// From the publisher's last heartbeat.
    pub shadow_speed: f64,
    is_on: bool,
    heard_at: Instant,
    /// Until then the switch may not have heard of the join.
    joined_by: Instant,
    /// Since the shadows last brought anything: what they should have, and how many heartbeats have come.
    unheard: (f64, u32),
    deaf_until: Instant,
    /// From the last replay.
    pub is_apart: bool,
}

impl Sharing {
    pub fn new(now: Instant) -> Self {
        Self {
            shadow_speed: 0.0,
            is_on: false,
            heard_at: now,
            joined_by: now,
            unheard: (0.0, 0),
            deaf_until: now,
            is_apart: false,
        }
    }

    pub fn is_on(&self) -> bool {
        self.is_on
    }

    pub fn has_joined(&self, now: Instant) -> bool {
        self.is_on && now >= self.joined_by
    }

    pub fn leave(&mut self) {
        (self.is_on, self.is_apart) = (false, false);
    }

    /// The shadows' speed, if the desk is on them.
    pub fn carried(&self) -> f64 {
        if self.is_on { self.shadow_speed } else { 0.0 }
    }

    /// The same, if they have just brought something.
    pub fn used(&self, now: Instant) -> f64 {
        if now - self.heard_at < STEP * 2 { self.carried() } else { 0.0 }
    }

    pub fn is_possible(&self, now: Instant, fetching_for: Duration) -> bool {
        fetching_for >= SHARES_AFTER && now >= self.deaf_until
    }

    /// The desk wants `feed` bytes a second.
    pub fn hear_heartbeat(&mut self, now: Instant, shadow_speed: f64, feed: f64) {
        let bytes = self.shadow_speed * feed * HEARTBEAT_INTERVAL.as_secs_f64();
        self.unheard = if self.is_on { (self.unheard.0 + bytes, self.unheard.1 + 1) } else { (0.0, 0) };
        if self.unheard.0 > DEAF_AFTER_BYTES && HEARTBEAT_INTERVAL * self.unheard.1 > USUAL_AFTER {
            self.deaf_until = now + USUAL_AFTER * 4;
        }
        self.shadow_speed = shadow_speed;
    }

    #[inline]
    pub fn hear(&mut self, now: Instant, is_of_use: bool) {
        self.heard_at = now;
        if is_of_use {
            self.unheard = (0.0, 0);
        }
    }

    /// Joins the shadows if they go no faster than the desk's speed, and leaves them if they go far faster. Says whether
    /// it did either. One of a crowd does not wait for the heartbeat that says that they have begun.
    pub fn review(&mut self, now: Instant, speed: f64, can_share: bool, is_in_crowd: bool) -> bool {
        let most = speed * if self.is_on { SPEED_BAND } else { SPEED_BAND.sqrt() };
        // Desks behind one lossy link come to very different speeds, and one that stayed off would spare that link nothing.
        let most = most.max((speed * SPEED_BAND * SPEED_BAND).min(1.0));
        let suits =
            can_share && !self.is_apart && (self.shadow_speed > 0.0 || is_in_crowd) && self.shadow_speed <= most;
        let is_news = std::mem::replace(&mut self.is_on, suits) != suits;
        if is_news {
            self.joined_by = now + JOIN_TIME;
        }
        is_news
    }
}
