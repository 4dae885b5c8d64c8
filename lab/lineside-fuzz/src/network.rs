//! What the rig's network is like.

use std::net::{Ipv4Addr, SocketAddrV4};

pub const MAX_DATAGRAM: usize = 480;

pub fn address(host: u8) -> SocketAddrV4 {
    SocketAddrV4::new(Ipv4Addr::new(192, 0, 2, host), 4000)
}
