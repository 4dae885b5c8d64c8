//! How long the path from a publisher keeps stalling for, as it does where a relay loses its processor.
//!
//! A stall shows as a jump in the delay: a silence, which ends with a packet that was sent near its start. A cut ends with
//! a prompt packet, and a full link delays each packet only a little more than the last.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// The usual timers outlast any shorter stall.
const SHORTEST: Duration = ms(20);

/// So many stalls are a habit, if each comes within this time of the last.
const HABIT: u8 = 3;
const HABIT_LASTS: Duration = ms(3000);

#[derive(Debug, Default)]
pub struct Stalls {
    /// When the latest packet came, and the publisher's uptime in it.
    last: Option<(Instant, Duration)>,
    count: u8,
    stalled_at: Instant,
    /// The longest in the last period and in this one.
    longest: [Duration; 2],
    period_ends_at: Instant,
}

impl Stalls {
    /// A multicast packet has come.
    #[inline]
    pub fn hear(&mut self, came_at: Instant, sent_at: Duration) {
        let (last_came_at, last_sent_at) = self.last.unwrap_or((came_at, sent_at));
        self.last = Some((came_at.max(last_came_at), sent_at.max(last_sent_at)));
        let stall = (came_at - last_came_at).saturating_sub(sent_at.saturating_sub(last_sent_at));
        if stall < SHORTEST {
            return;
        }
        if came_at - self.stalled_at > HABIT_LASTS {
            (self.count, self.longest) = Default::default();
        }
        if came_at >= self.period_ends_at {
            (self.longest, self.period_ends_at) = ([self.longest[1], Duration::ZERO], came_at + HABIT_LASTS);
        }
        (self.count, self.stalled_at) = ((self.count + 1).min(HABIT), came_at);
        self.longest[1] = self.longest[1].max(stall);
    }

    /// The longest of late, or zero unless they are a habit.
    #[inline]
    pub fn longest(&self, now: Instant) -> Duration {
        let is_habit = self.count >= crate::tuning::trial("habit", 1.0) as u8 && now - self.stalled_at <= HABIT_LASTS;
        if is_habit { self.longest[0].max(self.longest[1]) } else { Duration::ZERO }
    }
}
