//! Whether the path drops datagrams of the base length, as one whose MTU is under 1,280 does.
//!
//! Unanswered fetches only raise the suspicion. Size probes then test it, until something long arrives.

use std::time::Duration;

use crate::Instant;
use crate::wire::{BASE_DATAGRAM, Body};

/// Longer than any wait for a turn among other desks.
const UNANSWERED_FOR: Duration = Duration::from_secs(2);

/// So many probes must fail, each just after a hello was answered.
const PROBES: u8 = 3;

/// A datagram with one full piece of a message is at least this long.
const LONG: usize = BASE_DATAGRAM - 64;

#[derive(Debug, Default)]
pub struct SizeCheck {
    long_came_at: Instant,
    /// Since then.
    probes: u8,
    is_probe_due: bool,
}

impl SizeCheck {
    #[inline]
    pub fn note_datagram(&mut self, now: Instant, body: &Body<'_>, len: usize) {
        if len >= LONG || matches!(body, Body::Filler(_)) {
            *self = Self { long_came_at: now, ..Self::default() };
        }
    }

    /// An answer to a hello sent from this time on is suspicious, if fetches have had none since the given one.
    pub fn suspects_from(&self, unanswered_since: Instant) -> Instant {
        unanswered_since.max(self.long_came_at) + UNANSWERED_FOR
    }

    pub fn note_welcome(&mut self, is_suspicious: bool) {
        self.is_probe_due = is_suspicious || self.is_under_way();
    }

    pub fn is_under_way(&self) -> bool {
        self.probes > 0
    }

    /// Says whether to send a probe now. One that `may_send` refuses waits for the next welcome.
    pub fn poll_probe(&mut self, may_send: impl FnOnce() -> bool) -> bool {
        let is_sent = std::mem::take(&mut self.is_probe_due) && may_send();
        self.probes = self.probes.saturating_add(is_sent.into());
        is_sent
    }

    pub fn has_failed(&self) -> bool {
        self.probes >= PROBES
    }
}
