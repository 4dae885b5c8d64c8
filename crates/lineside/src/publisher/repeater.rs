//! A new publisher says everything for the control group on the spare group too.
//!
//! A subscriber that hears nobody [leaves the control group now and then](crate::deafness), and waits on the spare one.
//! Its kernel may keep it out for longer than a publisher lives, and it would never know that there had been one.

use std::time::Duration;

use lineside_proto::{Destination, Group, Instant, Publisher, Purpose, Transmit};

/// Once a subscriber has met an epoch, it tells of whatever it misses of it.
const NEW_FOR: Duration = Duration::from_secs(3);

pub(super) struct Repeater {
    until: Instant,
    copy: Option<Vec<u8>>,
}

impl Repeater {
    pub(super) fn new(now: Instant) -> Self {
        Self { until: now + NEW_FOR, copy: None }
    }

    #[inline]
    pub(super) fn poll_transmit(
        &mut self,
        now: Instant,
        protocol: &mut Publisher,
        slot: &mut [u8],
    ) -> Option<Transmit> {
        if let Some(copy) = self.copy.take() {
            slot[..copy.len()].copy_from_slice(&copy);
            return Some(Transmit { to: Destination::Group(Group::SPARE), len: copy.len(), purpose: Purpose::Control });
        }
        let transmit = protocol.poll_transmit(now, slot)?;
        if now < self.until && transmit.to == Destination::Group(Group::CONTROL) {
            self.copy = Some(slot[..transmit.len].to_vec());
        }
        Some(transmit)
    }
}
