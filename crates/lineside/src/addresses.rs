//! Where on the network a bus lives.

use std::net::{Ipv4Addr, SocketAddrV4};

use ipnet::Ipv4Net;
use lineside_proto::{Destination, Group};

/// The organisation-local scope, 239.192.0.0/14 (RFC 2365, section 6.2).
const SCOPE: Ipv4Addr = Ipv4Addr::new(239, 192, 0, 0);
/// Room for the default number of groups, and for their shadows.
const BLOCK_GROUPS: u32 = 2048;
/// The last quarter of the scope is left as room for a bus with more groups than one block.
const BLOCKS: u64 = 96;
/// Below Linux's ephemeral ports, so that no unrelated socket is handed ours.
const FIRST_PORT: u16 = 20_000;
const PORTS: u64 = 10_000;

/// A bus's UDP port and its range of multicast groups.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Addresses {
    /// The control group. The others follow it.
    pub first_group: Ipv4Addr,
    /// The destination port of everything that is multicast.
    pub port: u16,
}

impl Addresses {
    /// Where the kernel is to send a datagram.
    pub(crate) fn of(&self, to: Destination) -> SocketAddrV4 {
        match to {
            Destination::Group(group) => self.socket_address(group),
            Destination::Peer(peer) => peer,
        }
    }

    /// The addresses that a bus's name picks. Two buses that land on the same ones share bandwidth, never messages.
    pub fn of_bus(name: &str) -> Self {
        let hash = xxhash_rust::xxh3::xxh3_64(name.as_bytes());
        Self {
            first_group: Ipv4Addr::from_bits(SCOPE.to_bits() + (hash / 2 % BLOCKS) as u32 * BLOCK_GROUPS),
            port: FIRST_PORT + ((hash >> 32) % PORTS) as u16,
        }
    }

    /// A group's multicast address.
    pub fn address(&self, group: Group) -> Ipv4Addr {
        if group == Group::BEACON {
            return Ipv4Addr::new(224, 0, 0, 1);
        }
        Ipv4Addr::from_bits(self.first_group.to_bits().saturating_add(group.0.into()))
    }

    /// Where a datagram for a group is sent.
    pub fn socket_address(&self, group: Group) -> SocketAddrV4 {
        SocketAddrV4::new(self.address(group), self.port)
    }
}

/// Parses a network such as `10.1.0.0/24`, or a single address.
pub(crate) fn network(text: &str) -> Result<Ipv4Net, String> {
    let net = text.parse().or_else(|_| text.parse::<Ipv4Addr>().map(Ipv4Net::from));
    net.map_err(|_| format!("`{text}` is neither an IPv4 address nor a network such as 10.1.0.0/24"))
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;
    use crate::Config;

    /// Firewall rules and running processes depend on these.
    #[test]
    fn the_default_bus_never_moves() {
        assert_eq!(Addresses::of_bus("lineside").socket_address(Group(0)).to_string(), "239.192.136.0:27091");
    }

    #[test]
    fn buses_that_begin_apart_share_no_address_even_with_their_shadows() {
        let range = |bus| {
            let config = Config { bus: format!("bus-{bus}"), ..Config::default() };
            (config.addresses().first_group, config.addresses().address(config.last_group()))
        };
        let ranges = Vec::from_iter(BTreeSet::from_iter((0..2000).map(range)));
        assert_eq!(ranges.len() as u64, BLOCKS);
        for pair in ranges.windows(2) {
            assert!(pair[0].1 < pair[1].0, "{pair:?}");
        }
    }

    #[test]
    fn every_group_of_every_bus_is_in_the_organisation_local_scope() {
        for bus in 0..2000 {
            let last = Addresses::of_bus(&format!("bus-{bus}")).address(Group(u16::MAX));
            assert_eq!(last.to_bits() >> 18, SCOPE.to_bits() >> 18);
        }
    }
}
