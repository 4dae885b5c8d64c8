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
        self.send_labelled(Group::BEACON, &[&[MARKER][..], &self.addresses.first_group.octets()].concat(), beacon);
    }

    /// Tries once, and says whether it has left.
    pub(super) fn send_labelled(&mut self, group: Group, label: &[u8], datagram: &Datagram<'_>) -> bool {
        self.marking.apply(&self.to_groups, true, datagram);
        let (labelled, to) = ([label, datagram.bytes].concat(), self.addresses.socket_address(group).into());
        self.counters.send_calls += 1;
        let has_left =
            self.to_groups.send_to_with_flags(&labelled, &to, libc::MSG_DONTWAIT).is_ok() && self.has_carrier;
        if has_left {
            self.counters.datagrams_sent += 1;
            self.gauge.iter_mut().for_each(|it| it.queue.note_sent(crate::clock::now(), &[*datagram], 1));
        }
        has_left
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
