//! Answering a host for which the neighbour table has no room. The datagram goes to the control group, behind a label that
//! names its addressee, and crosses no router.

use std::io;
use std::net::SocketAddrV4;
use std::time::Duration;

use lineside_proto::{Group, Instant};

use super::Multicast;
use crate::clock;
use crate::rereader::Rereader;
use crate::transport::crowd::{Crowd, Reading};
use crate::transport::{Datagram, Destination, Purpose};

/// A smaller subnet cannot fill half of a stock table.
const LONGEST_PREFIX: u8 = 22;

/// Every desk receives these, so they are held to so many bytes a second, after a burst of so long.
const BYTES_PER_SECOND: f64 = 125_000.0;
const BURST: Duration = Duration::from_secs(2);

#[derive(Default)]
pub(super) struct Relay {
    /// Only a publisher on a large subnet has one.
    pub(super) crowd: Option<Crowd>,
    reader: Option<Rereader<io::Result<Reading>>>,
    paid_for_at: Instant,
}

impl Multicast {
    /// Called at the start and about once a second, in the bus's network namespace.
    pub(super) fn tend_relay(&mut self) {
        let Relay { crowd, reader, .. } = &mut self.relay;
        let Some(crowd) = crowd else {
            if self.is_publishers
                && self.follower.prefix_len() <= LONGEST_PREFIX
                && !self.interface.address.is_loopback()
            {
                *crowd = Reading::take().ok().map(|it| Crowd::new(clock::now(), it));
            }
            return;
        };
        if let Some(Ok(reading)) = reader.as_mut().and_then(Rereader::take) {
            crowd.take_reading(clock::now(), reading);
        }
        if reader.is_some() != crowd.is_large() {
            *reader = crowd.is_large().then(|| Rereader::start("lineside-crowd", Reading::take).ok()).flatten();
        }
    }

    /// Its addressee, if the datagram must be relayed.
    #[inline]
    pub(super) fn crowded_out(&mut self, datagram: &Datagram<'_>) -> Option<SocketAddrV4> {
        let (Destination::Peer(peer), Some(crowd)) = (datagram.to, &mut self.relay.crowd) else { return None };
        if datagram.purpose == Purpose::Copy {
            crowd.note_lacks_multicast(clock::now(), *peer.ip());
        }
        let needs_much = || datagram.purpose != Purpose::Control && is_spent(self.relay.paid_for_at, datagram);
        let is_neighbour = self.follower.is_near(*peer.ip()) && *peer.ip() != self.interface.address;
        (is_neighbour && !crowd.admits(*peer.ip(), false) && !(needs_much() && crowd.admits(*peer.ip(), true)))
            .then_some(peer)
    }

    pub(super) fn relay(&mut self, peer: SocketAddrV4, datagram: &Datagram<'_>) {
        let now = clock::now();
        self.relay.crowd.iter_mut().for_each(|it| it.note_waiting(now, *peer.ip()));
        let Some(ttl) = self.to_groups.multicast_ttl_v4().ok().filter(|_| !is_spent(self.relay.paid_for_at, datagram))
        else {
            return self.counters.send_failures += 1;
        };
        for (label, bytes) in self.parcels.wrap(peer, datagram.bytes) {
            if self.to_groups.set_multicast_ttl_v4(1).is_ok()
                && self.send_labelled(Group::CONTROL, &label, &Datagram { bytes, ..*datagram })
            {
                let time = Duration::from_secs_f64(bytes.len() as f64 / BYTES_PER_SECOND);
                self.relay.paid_for_at = self.relay.paid_for_at.max(now) + time;
            }
        }
        _ = self.to_groups.set_multicast_ttl_v4(ttl);
    }
}

/// Messages leave half of a burst for the short answers that keep a desk in touch.
fn is_spent(paid_for_at: Instant, datagram: &Datagram<'_>) -> bool {
    paid_for_at - clock::now() > if datagram.purpose == Purpose::Control { BURST } else { BURST / 2 }
}
