//! Beacons go to all hosts, so their destination does not say which bus they are of. A label in front of each does.

use std::net::Ipv4Addr;

use lineside_proto::Group;

use super::Multicast;
use crate::transport::Datagram;

/// No other datagram begins with it. The address of the bus's first group follows.
const MARKER: u8 = b'B';

impl Multicast {
    /// No message depends on a beacon. So it does not wait for the link, and its fate says nothing of the bus's groups.
    pub(super) fn send_beacon(&mut self, beacon: &Datagram<'_>) {
        self.marking.apply(&self.to_groups, true, beacon);
        let labelled = [&[MARKER][..], &self.addresses.first_group.octets(), beacon.bytes].concat();
        let to = self.addresses.socket_address(Group::BEACON).into();
        self.counters.send_calls += 1;
        if self.to_groups.send_to_with_flags(&labelled, &to, libc::MSG_DONTWAIT).is_ok() && self.has_carrier {
            self.counters.datagrams_sent += 1;
            self.gauge.iter_mut().for_each(|it| it.queue.note_sent(crate::clock::now(), &[*beacon], 1));
        }
    }
}

/// A datagram without its label, if it has one. Another bus's beacon is nothing.
#[inline]
pub(super) fn unlabelled(bytes: &[u8], first_group: Ipv4Addr) -> Option<&[u8]> {
    match bytes {
        [MARKER, label @ ..] => label.strip_prefix(&first_group.octets()),
        _ => Some(bytes),
    }
}
