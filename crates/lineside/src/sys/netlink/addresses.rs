//! The host's IPv4 addresses, and news of their changes.

use std::collections::HashMap;
use std::io::{self, Read};
use std::net::Ipv4Addr;
use std::os::fd::AsRawFd;

use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_route::AddressFamily;
use netlink_packet_route::address::{AddressHeader, AddressMessage, AddressScope};
use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{Socket, Type};

use super::{Attributes, Message, ask, open};
use crate::sys::{Uninherited, interface_name};

/// The size of an `ifaddrmsg`.
const HEADER_BYTES: usize = 8;

/// An IPv4 address of one of the host's interfaces.
#[derive(Clone, Debug)]
pub(crate) struct Address {
    pub(crate) ip: Ipv4Addr,
    pub(crate) prefix_len: u8,
    pub(crate) is_link_local: bool,
    pub(crate) index: u32,
    pub(crate) device: String,
    /// The device's name, or an alias such as `eth0:1`.
    pub(crate) label: String,
}

/// All of them, each interface's primary addresses first. This waits for a lock that the whole machine shares.
pub(crate) fn addresses() -> io::Result<Vec<Address>> {
    let mut request = AddressMessage::default();
    request.header.family = AddressFamily::Inet;
    let (socket, mut names) = (open(Type::RAW)?, HashMap::new());
    let read = |answer: Vec<u8>| {
        let AddressHeader { index, prefix_len, scope, .. } = AddressHeader::parse(&answer).ok()?;
        let attributes = Attributes::after(HEADER_BYTES, &answer);
        let (ip, label) = (attributes.ipv4(libc::IFA_LOCAL)?, attributes.text(libc::IFA_LABEL));
        let device = names.entry(index).or_insert_with(|| interface_name(&socket, index).ok()).clone()?;
        let is_link_local = ip.is_link_local() || scope == AddressScope::Link;
        Some(Address { ip, prefix_len, is_link_local, index, device, label })
    };
    Ok(ask(Message::GetAddress(request), NLM_F_DUMP)?.into_iter().filter_map(read).collect())
}

/// A socket on which the kernel tells of each IPv4 address that comes or goes.
pub(crate) fn watch_addresses() -> io::Result<Uninherited<Socket>> {
    let socket = open(Type::RAW.nonblocking())?;
    bind(socket.as_raw_fd(), &NetlinkAddr::new(0, libc::RTMGRP_IPV4_IFADDR as u32))?;
    Ok(Uninherited::new(socket))
}

/// Empties that socket, and says whether it had anything. An overflow counts.
pub(crate) fn has_news(mut watch: &Socket) -> bool {
    let is_news = |it: &io::Result<usize>| it.as_ref().err().is_none_or(|it| it.raw_os_error() == Some(libc::ENOBUFS));
    std::iter::repeat_with(|| watch.read(&mut [0])).take_while(is_news).count() > 0
}
