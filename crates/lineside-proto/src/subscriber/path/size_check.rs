//! Whether the path drops datagrams of the base length, as one whose MTU is under 1,280 does.
//!
//! Unanswered fetches only raise the suspicion. Size probes then test it, until something long arrives.

use std::time::Duration;

use crate::Instant;
use crate::wire::{BASE_DATAGRAM, Body};

/// Longer than any wait for a turn among other desks.
const UNANSWERED_FOR: Duration = Duration::from_secs(2);

/// So many probes in a row must fail, each between two hellos that were answered. A lossy path loses hellos too.
const PROBES: u8 = 3;

/// A datagram with one full piece of a message is at least this long.
const LONG: usize = BASE_DATAGRAM - 64;

#[derive(Debug, Default)]
pub struct SizeCheck {
    long_came_at: Instant,
    /// The hellos sent since the last probe, if there has been one since then.
    hellos: Option<u8>,
    is_probe_out: bool,
    failures: u8,
    is_probe_due: bool,
}

impl SizeCheck {
    #[inline(always)]
    pub fn note_datagram(&mut self, now: Instant, body: &Body<'_>, len: usize) {
        if len >= LONG || matches!(body, Body::Filler(_)) {
            *self = Self { long_came_at: now, ..Self::default() };
        }
    }

    /// An answer to a hello sent from this time on is suspicious, if fetches have had none since the given one.
    pub fn suspects_from(&self, unanswered_since: Instant) -> Instant {
        unanswered_since.max(self.long_came_at) + UNANSWERED_FOR
    }

    pub fn note_hello(&mut self) {
        self.hellos = self.hellos.map(|count| count.saturating_add(1));
    }

    pub fn note_welcome(&mut self, is_suspicious: bool) {
        if std::mem::take(&mut self.is_probe_out) && !self.has_failed() {
            self.failures = if self.hellos == Some(1) { self.failures + 1 } else { 0 };
        }
        self.is_probe_due = is_suspicious || self.is_under_way();
    }

    pub fn is_under_way(&self) -> bool {
        self.hellos.is_some()
    }

    /// Says whether to send a probe now. One that `may_send` refuses waits for the next welcome.
    pub fn poll_probe(&mut self, may_send: impl FnOnce() -> bool) -> bool {
        let is_sent = std::mem::take(&mut self.is_probe_due) && may_send();
        if is_sent {
            (self.hellos, self.is_probe_out) = (Some(0), true);
        }
        is_sent
    }

    pub fn has_failed(&self) -> bool {
        self.failures >= PROBES
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// No probe is answered, and one hello in so many is.
    fn blames_the_mtu(hellos_for_each_answer: u8) -> bool {
        let mut check = SizeCheck::default();
        for _ in 0..20 {
            (0..hellos_for_each_answer).for_each(|_| check.note_hello());
            check.note_welcome(true);
            assert!(check.poll_probe(|| true));
        }
        check.has_failed()
    }

    #[test]
    fn the_mtu_is_blamed_for_lost_probes_only_if_short_datagrams_are_not_lost_too() {
        assert!(blames_the_mtu(1) && !blames_the_mtu(2));
    }
}
