//! Whether what the kernel takes can leave the host: the interface's carrier, and the ports of a bridge under it.

use std::io;
use std::net::Ipv4Addr;
use std::time::Duration;

use lineside_proto::Instant;

use super::Multicast;
use crate::clock;
use crate::rereader::Rereader;
use crate::sys::netlink::{self, Footing, Way};
use crate::transport::refusals::{NO_CARRIER, Refusals};
use crate::transport::uplinks::Uplinks;

/// A carrier that has been seen is taken to be there for this long.
const CARRIER_STANDS_FOR: Duration = Duration::from_millis(1);

type Survey = io::Result<(Footing, Way)>;

fn survey(index: u32) -> Survey {
    Ok((netlink::footing_of(index)?, netlink::way_of(index)?))
}

/// What a publisher's interface rests on.
#[derive(Default)]
pub(super) struct Ground {
    pub(super) footing: Footing,
    pub(super) way: Way,
    /// Of a bridge or an overlay. Reading waits for a lock that the whole machine shares.
    reader: Option<Rereader<Survey>>,
    pub(super) uplinks: Uplinks,
    /// When the last two readings were taken in. The later may have been made at any time since the earlier.
    read_at: [Instant; 2],
    /// When messages were last sent to a group.
    pub(super) loaded_at: Instant,
    /// An uplink may have dropped some, and that has yet to be told.
    pub(super) has_dropped: bool,
}

impl Ground {
    /// Another host has sent a request. If there is only one way to it, that way has worked until now.
    pub(super) fn hear(&mut self, host: Ipv4Addr, refusals: &mut Refusals) {
        match &self.footing {
            Footing::Bridge(ports) if ports.len() > 1 || self.uplinks.lost().is_some() => self.uplinks.hear(host),
            _ => refusals.note_link_works(),
        }
    }
}

impl Multicast {
    pub(super) fn follow_carrier(&mut self, now: Instant) {
        if !self.has_carrier || now - self.carrier_seen_at >= CARRIER_STANDS_FOR {
            let is_running = |index| crate::sys::is_interface_running(&self.peers, index).unwrap_or(true);
            (self.has_carrier, self.carrier_seen_at) = (is_running(self.interface.index), now);
            self.ground.uplinks.follow_carriers(is_running);
        }
    }

    /// Why a datagram that the kernel has taken has not left.
    pub(super) fn want_of_carrier(&self, is_multicast: bool) -> Option<io::Error> {
        if !self.has_carrier {
            return Some(io::Error::other(NO_CARRIER));
        }
        let port = self.ground.uplinks.lost().filter(|_| is_multicast)?;
        Some(io::Error::other(format!("its port {} is down or has no carrier", port.name)))
    }

    /// Call it when a publisher has come to an interface.
    pub(super) fn survey_ground(&mut self) {
        if self.is_publishers {
            self.ground = Ground::default();
            self.take_footing(survey(self.interface.index));
        }
    }

    /// Called about once a second, in the bus's network namespace.
    pub(super) fn tend_ground(&mut self) {
        let index = self.interface.index;
        let may_change = matches!(self.ground.footing, Footing::Bridge(_)) || self.ground.way != Way::Single;
        if self.ground.reader.is_none() && may_change {
            self.ground.reader = Rereader::start("lineside-ports", move || survey(index)).ok();
            self.take_footing(survey(index));
        } else if let Some(reading) = self.ground.reader.as_mut().and_then(Rereader::take) {
            self.take_footing(reading);
        }
    }

    /// For a publisher that is leaving. The kernel may know of a fault that the quicker ways of asking do not show yet.
    pub(super) fn take_last_look(&mut self) -> Option<io::Error> {
        if matches!(self.ground.footing, Footing::Card | Footing::Bridge(_)) && self.is_in_own_namespace() {
            self.take_footing(survey(self.interface.index));
            let has_carrier = |index| netlink::has_carrier(index).unwrap_or(true);
            self.has_carrier &= has_carrier(self.interface.index);
            self.ground.uplinks.follow_carriers(has_carrier);
        }
        self.want_of_carrier(true)
    }

    fn take_footing(&mut self, reading: Survey) {
        let (Ok((footing, way)), ground) = (reading, &mut self.ground) else { return };
        if let Footing::Bridge(ports) = &footing {
            let is_running = |index| crate::sys::is_interface_running(&self.peers, index).unwrap_or(true);
            let has_dropped = ground.uplinks.take_reading(ports.clone(), is_running);
            // An only port reports its departures, which tell our drops from those of other senders.
            ground.has_dropped |= has_dropped && ports.len() > 1 && ground.loaded_at > ground.read_at[0];
            ground.read_at = [ground.read_at[1], clock::now()];
        }
        (self.refusals.has_card, ground.footing, ground.way) = (footing.has_card(), footing, way);
    }
}
