//! Outages come in spells, so after one every desk is told to spread its requests as in NORM.
//!
//! The publisher decides for all, since a desk that was not wary would ask ahead of the scouts that were.

use std::time::Duration;

use crate::Instant;
use crate::time::ms;

/// How long it lasts after an outage, and from the first packet, when nothing is known of the network.
const AFTER_OUTAGE: Duration = ms(4000);
const AT_FIRST: Duration = ms(1000);

/// So many scouts with one loss begin it, and so many renew it, since it silences most of them. At 1% loss and 25,000
/// packets a second, chance brings the first about once a day, and the second twice a minute.
const TO_BEGIN: u8 = 6;
const TO_RENEW: u8 = 4;

#[derive(Debug, Default)]
pub(super) struct Wariness {
    until: Option<Instant>,
}

impl Wariness {
    #[inline]
    pub fn for_packet(&mut self, now: Instant) -> bool {
        now < *self.until.get_or_insert(now + AT_FIRST)
    }

    pub fn note_loss(&mut self, now: Instant, scouts: u8) {
        if scouts >= if Some(now) < self.until { TO_RENEW } else { TO_BEGIN } {
            self.until = Some(now + AFTER_OUTAGE);
        }
    }
}
