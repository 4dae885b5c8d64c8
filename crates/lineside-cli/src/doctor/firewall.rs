//! Tells a host whose own firewall shuts the bus out from one that hears nothing because the bus is empty.

use std::io;
use std::net::{Ipv4Addr, SocketAddrV4, UdpSocket};
use std::time::Duration;

use lineside::Config;
use socket2::{Domain, Socket, Type};

use super::{Check, Finding};

/// The kernel has delivered it by the time that it is sent, unless it is very busy.
const PATIENCE: Duration = Duration::from_secs(1);

/// Sends a datagram that never leaves the host, to a group that desks join only to catch up. `interface` must be an address.
pub fn own_multicast(config: &Config) -> Option<Finding> {
    let (interface, group) =
        (config.interface.as_ref()?.parse().ok()?, config.addresses().socket_address(config.last_group()));
    let error = send_to_self(interface, group).and_then(|socket| socket.recv(&mut [0])).err();
    error.filter(|it| matches!(it.kind(), io::ErrorKind::WouldBlock | io::ErrorKind::PermissionDenied))?;
    Some(Check("firewall").failure(
        format!("no publisher was heard, and this host drops even its own datagram to {group}"),
        format!("let IGMP, and UDP to the groups above on port {}, through its firewall", group.port()),
    ))
}

fn send_to_self(interface: Ipv4Addr, group: SocketAddrV4) -> io::Result<UdpSocket> {
    let socket = Socket::new(Domain::IPV4, Type::DGRAM, None)?;
    socket.set_reuse_address(true)?;
    socket.bind(&group.into())?;
    socket.join_multicast_v4(group.ip(), &interface)?;
    socket.set_multicast_if_v4(&interface)?;
    socket.set_multicast_ttl_v4(0)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.send_to(&[], &group.into())?;
    Ok(socket.into())
}
