//! Repeats what is for the control group: a routed publisher's heartbeats where
//! [the others listen](Settings::publishers_group), and all of a new one's on the spare group.
//!
//! A subscriber that hears nobody [leaves the control group now and then](crate::deafness), and waits on the spare one.
//! Its kernel may keep it out for longer than a publisher lives, and it would never know that there had been one.

use std::time::Duration;

use lineside_proto::wire::{Body, Packet};
use lineside_proto::{Destination, Group, Instant, Publisher, Purpose, Settings, Transmit};

/// Once a subscriber has met an epoch, it tells of whatever it misses of it.
const NEW_FOR: Duration = Duration::from_secs(3);

pub(super) struct Repeater {
    until: Instant,
    publishers_group: Group,
    copy: Vec<u8>,
    /// Where the copy has yet to go.
    due: Vec<Group>,
}

impl Repeater {
    pub(super) fn new(now: Instant, settings: &Settings) -> Self {
        Self { until: now + NEW_FOR, publishers_group: settings.publishers_group(), copy: Vec::new(), due: Vec::new() }
    }

    #[inline]
    pub(super) fn poll_transmit(
        &mut self,
        now: Instant,
        protocol: &mut Publisher,
        slot: &mut [u8],
    ) -> Option<Transmit> {
        if let Some(group) = self.due.pop() {
            slot[..self.copy.len()].copy_from_slice(&self.copy);
            return Some(Transmit { to: Destination::Group(group), len: self.copy.len(), purpose: Purpose::Control });
        }
        let transmit = protocol.poll_transmit(now, slot)?;
        if transmit.to == Destination::Group(Group::CONTROL) {
            self.due.extend((now < self.until).then_some(Group::SPARE));
            let is_heartbeat =
                || matches!(Packet::parse(&slot[..transmit.len]), Ok(Packet { body: Body::Heartbeat(_), .. }));
            self.due
                .extend((self.publishers_group != Group::CONTROL && is_heartbeat()).then_some(self.publishers_group));
            slot[..transmit.len].clone_into(&mut self.copy);
        }
        Some(transmit)
    }
}
