//! Whether a desk that is losing its backlogs at the window's edge can ever get away from there.
//!
//! In a window it gets what its leases bring, and one hold's worth from the lanes. If that is less than is published, it
//! stays a window behind and goes on losing for good, though the lanes alone would keep it current. It then gives up
//! the backlogs. That is the only notice which comes before its messages have expired.

use std::time::Duration;

use super::debt::Debt;
use crate::Instant;
use crate::tuning::{CUT, STANDING_QUEUE};

/// One step may bring only what a queue had kept.
const STEPS_IN_MEAN: f64 = 8.0;

/// And one packet may have waited only for the application to take what was held.
const PACKETS_IN_MEAN: u32 = 64;

/// A time in which one feed has kept losing messages.
#[derive(Debug, Default)]
pub struct Edge {
    /// Its first loss, and its latest.
    spell: Option<(Instant, Instant)>,
    /// The bytes a second that the lease has lately brought. The most of that, in this window and in the last.
    leased: f64,
    most_leased: [f64; 2],
    window_began_at: Instant,
    /// How long leased packets wait behind each other in the socket.
    socket_queue: Duration,
}

/// What a feed at the edge has found.
#[derive(Debug, Clone, Copy)]
pub struct Outlook {
    /// For how many windows it has been there.
    windows: f64,
    /// What it could not fetch of a window's messages. The room on its path may be a cut more than its lease ever brought.
    shortfall_bytes: f64,
    is_application_slow: bool,
}

impl Edge {
    #[inline]
    pub fn note_socket_queue(&mut self, wait: Duration) {
        if self.spell.is_some() {
            self.socket_queue = (self.socket_queue * (PACKETS_IN_MEAN - 1) + wait) / PACKETS_IN_MEAN;
        }
    }

    pub fn note_expiry(&mut self, now: Instant) {
        if self.spell.is_none() {
            *self = Self { leased: self.leased, window_began_at: now, ..Self::default() };
        }
        self.spell.get_or_insert((now, now)).1 = now;
    }

    /// What it has lost so far says nothing of what is to come.
    pub fn forget(&mut self) {
        self.spell = None;
    }

    /// Ends a step, in which the lease brought so many bytes a second.
    pub fn review(&mut self, now: Instant, leased: f64, window: Duration) {
        self.spell.take_if(|(_, lost_at)| now - *lost_at > window / 2);
        if now - self.window_began_at > window {
            (self.window_began_at, self.most_leased) = (now, [0.0, self.most_leased[0]]);
        }
        self.leased += (leased - self.leased) / STEPS_IN_MEAN;
        self.most_leased[0] = self.most_leased[0].max(self.leased);
    }

    pub fn outlook(&self, debt: Debt) -> Option<Outlook> {
        let (since, lost_at) = self.spell?;
        let room = self.most_leased[0].max(self.most_leased[1]) / CUT;
        Some(Outlook {
            windows: (lost_at - since).div_duration_f64(debt.window),
            shortfall_bytes: (debt.bytes_per_second * debt.wanted_share - room) * debt.window.as_secs_f64(),
            is_application_slow: self.socket_queue > STANDING_QUEUE,
        })
    }
}

impl Outlook {
    pub fn has_lasted(&self) -> bool {
        self.windows > 1.0
    }

    /// Feeds share the link and the hold, so they are judged together. An application that is too slow would gain nothing.
    pub fn are_hopeless(all: &[Self], hold_bytes: usize) -> bool {
        let is_time = all.iter().all(|it| it.has_lasted()) || all.iter().any(|it| it.windows > 2.0);
        is_time
            && !all.iter().any(|it| it.is_application_slow)
            && all.iter().filter(|it| it.has_lasted()).map(|it| it.shortfall_bytes).sum::<f64>() > hold_bytes as f64
    }
}
