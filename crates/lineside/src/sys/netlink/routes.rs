//! What the routing table says of one destination.

use std::io;
use std::net::Ipv4Addr;

use netlink_packet_route::AddressFamily;
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage};

use super::{Attributes, Message, ask};

/// The size of an `rtmsg`.
const HEADER_BYTES: usize = 12;

/// The index of the interface by which a packet for `to` would leave, from a socket that may be bound to a VRF.
pub(crate) fn way_out(to: Ipv4Addr, vrf: Option<u32>) -> io::Result<u32> {
    let route = route(to, Vec::from_iter(vrf.map(RouteAttribute::Oif)))?;
    let index = Attributes::after(HEADER_BYTES, &route).number(libc::RTA_OIF);
    index.ok_or_else(|| io::ErrorKind::NetworkUnreachable.into())
}

/// Fails if the kernel would drop multicast from `sender` that came in by this interface.
pub(crate) fn try_way_in(sender: Ipv4Addr, index: u32) -> io::Result<()> {
    const ALL_HOSTS: Ipv4Addr = Ipv4Addr::new(224, 0, 0, 1);
    route(ALL_HOSTS, vec![RouteAttribute::Source(RouteAddress::Inet(sender)), RouteAttribute::Iif(index)]).map(drop)
}

fn route(to: Ipv4Addr, conditions: Vec<RouteAttribute>) -> io::Result<Vec<u8>> {
    let mut request = RouteMessage::default();
    request.header.address_family = AddressFamily::Inet;
    request.attributes = conditions;
    request.attributes.push(RouteAttribute::Destination(RouteAddress::Inet(to)));
    ask(Message::GetRoute(request), 0)?.pop().ok_or_else(|| io::ErrorKind::InvalidData.into())
}
