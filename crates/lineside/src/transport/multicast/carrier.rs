//! What a publisher's interface rests on: its carrier, and the devices that its multicast passes on the way out.

use std::io;
use std::time::Duration;

use lineside_proto::Instant;

use super::Multicast;
use crate::rereader::Rereader;
use crate::sys::netlink::{self, Way};
use crate::transport::refusals::NO_CARRIER;

/// A carrier that has been seen is taken to be there for this long.
const CARRIER_STANDS_FOR: Duration = Duration::from_millis(1);

#[derive(Default)]
pub(super) struct Ground {
    pub(super) way: Way,
    /// Whether it passes a bridge or an overlay, whose ports and far ends may change.
    may_change: bool,
    /// Reading waits for a lock that the whole machine shares.
    reader: Option<Rereader<io::Result<Way>>>,
}

impl Multicast {
    pub(super) fn follow_carrier(&mut self, now: Instant) {
        if !self.has_carrier || now - self.carrier_seen_at >= CARRIER_STANDS_FOR {
            self.has_carrier = crate::sys::is_interface_running(&self.peers, self.interface.index).unwrap_or(true);
            self.carrier_seen_at = now;
        }
    }

    /// Why a datagram that the kernel has taken has not left.
    pub(super) fn want_of_carrier(&self) -> Option<io::Error> {
        (!self.has_carrier).then(|| io::Error::other(NO_CARRIER))
    }

    /// Call it when a publisher has come to an interface.
    pub(super) fn survey_ground(&mut self) {
        if self.is_publishers {
            let way = netlink::way_of(self.interface.index).unwrap_or_default();
            let may_change = way != Way::Single || netlink::rests_on_bridge(self.interface.index).unwrap_or(false);
            self.ground = Ground { way, may_change, reader: None };
        }
    }

    /// Called about once a second, in the bus's network namespace.
    pub(super) fn tend_ground(&mut self) {
        let (index, ground) = (self.interface.index, &mut self.ground);
        if ground.may_change && ground.reader.is_none() {
            ground.reader = Rereader::start("lineside-ports", move || netlink::way_of(index)).ok();
            ground.way = netlink::way_of(index).unwrap_or(ground.way);
        } else if let Some(Ok(way)) = ground.reader.as_mut().and_then(Rereader::take) {
            ground.way = way;
        }
    }
}
