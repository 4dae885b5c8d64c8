//! Outages come in spells, so after one every desk is told to spread its requests as in NORM.
//!
//! The publisher decides for all, since a desk that was not wary would ask ahead of the scouts that were.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// How long it lasts after an outage, and from the first packet, when nothing is known of the network.
const AFTER_OUTAGE: Duration = ms(4000);
const AT_FIRST: Duration = ms(1000);

/// So many scouts with one loss prove an outage. The second is only a hint, but renews it, since it silences most of them.
const TO_BEGIN: u8 = 6;
const TO_RENEW: u8 = 4;

/// Without proof it lasts for so many packets at most. Chance gives hints by the packet, not by the second, so a busy
/// publisher would otherwise have its next before the time was up.
const UNPROVEN_PACKETS: u32 = 16_000;

#[derive(Debug, Default)]
pub(super) struct Wariness {
    proven_until: Instant,
    suspected_until: Option<Instant>,
    packets_since_hint: u32,
}

impl Wariness {
    #[inline]
    pub fn for_packet(&mut self, now: Instant) -> bool {
        self.packets_since_hint = self.packets_since_hint.saturating_add(1);
        self.suspected_until.get_or_insert(now + AT_FIRST);
        self.is_wary(now)
    }

    pub fn note_loss(&mut self, now: Instant, scouts: u8) {
        if scouts >= TO_BEGIN {
            self.proven_until = now + AFTER_OUTAGE;
        } else if scouts >= TO_RENEW && self.is_wary(now) {
            (self.suspected_until, self.packets_since_hint) = (Some(now + AFTER_OUTAGE), 0);
        }
    }

    #[inline]
    fn is_wary(&self, now: Instant) -> bool {
        now < self.proven_until || (Some(now) < self.suspected_until && self.packets_since_hint <= UNPROVEN_PACKETS)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For how long a publisher is wary, if so many scouts share one loss 0.2 s after its first packet.
    fn wary_for(packets_per_second: u32, scouts: u8) -> Duration {
        let (mut wariness, interval) = (Wariness::default(), ms(1000) / packets_per_second);
        let mut elapsed = Duration::ZERO;
        while wariness.for_packet(Instant::default() + elapsed) {
            if elapsed == ms(200) {
                wariness.note_loss(Instant::default() + elapsed, scouts);
            }
            elapsed += interval;
        }
        elapsed
    }

    #[test]
    fn a_hint_keeps_a_quiet_publisher_wary_for_seconds_and_a_busy_one_briefly() {
        assert_eq!(wary_for(1000, TO_RENEW), ms(200) + AFTER_OUTAGE);
        assert!(wary_for(40_000, TO_RENEW) < AT_FIRST);
    }

    #[test]
    fn an_outage_keeps_a_busy_publisher_wary_for_seconds() {
        assert_eq!(wary_for(40_000, TO_BEGIN), ms(200) + AFTER_OUTAGE);
    }
}
