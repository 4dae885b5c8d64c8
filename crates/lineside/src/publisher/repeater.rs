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

/// Between copies that routers may have to handle in software. Slow beats this far apart do not yet pass for silence.
const RARE_INTERVAL: Duration = Duration::from_millis(350);

pub(super) struct Repeater {
    until: Instant,
    rare_copy_at: Instant,
    is_routed: bool,
    /// Where routed publishers listen.
    routed_group: Group,
    copy: Vec<u8>,
    /// Where the copy has yet to go.
    due: Vec<Group>,
}

impl Repeater {
    pub(super) fn new(now: Instant, settings: &Settings) -> Self {
        Self {
            until: now + NEW_FOR,
            rare_copy_at: now,
            is_routed: settings.publishers_group() != Group::CONTROL,
            routed_group: Settings { ttl: 2, ..settings.clone() }.publishers_group(),
            copy: Vec::new(),
            due: Vec::new(),
        }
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
            let is_heartbeat =
                || matches!(Packet::parse(&slot[..transmit.len]), Ok(Packet { body: Body::Heartbeat(_), .. }));
            if !self.is_routed {
                self.due.extend((now < self.until).then_some(Group::SPARE));
                // Its `ttl` may be a mistake. The routed ones then name it to the desks that it does not reach.
                self.due
                    .extend((protocol.hears_a_routed_publisher(now) && is_heartbeat()).then_some(self.routed_group));
            } else if is_heartbeat() {
                self.repeat_routed_heartbeat(now, protocol.is_starting_quietly());
            }
            slot[..transmit.len].clone_into(&mut self.copy);
        }
        Some(transmit)
    }

    /// The spare group is one more tree for routers to build, so its turn comes after the quiet start.
    fn repeat_routed_heartbeat(&mut self, now: Instant, is_quiet: bool) {
        let is_rare_copy_due = now >= self.rare_copy_at;
        if is_rare_copy_due {
            self.rare_copy_at = now + RARE_INTERVAL;
        }
        if is_quiet {
            self.until = now + NEW_FOR;
            self.due.extend(is_rare_copy_due.then_some(self.routed_group));
        } else {
            self.due.extend((is_rare_copy_due && now < self.until).then_some(Group::SPARE));
            self.due.push(self.routed_group);
        }
    }
}
