//! Asking the kernel about this network namespace's interfaces, addresses, routes and neighbours, by rtnetlink(7).

use std::collections::HashMap;
use std::io::{self, Read};
use std::net::{IpAddr, Ipv4Addr};
use std::os::fd::AsRawFd;

use netlink_packet_core::{Emitable, NLM_F_DUMP, NLM_F_REQUEST, NetlinkHeader, NetlinkMessage, NetlinkPayload};
use netlink_packet_route::address::{AddressAttribute, AddressMessage, AddressScope};
use netlink_packet_route::link::{InfoKind, LinkAttribute, LinkFlags, LinkInfo, LinkMessage};
use netlink_packet_route::neighbour::{NeighbourAddress, NeighbourAttribute, NeighbourMessage, NeighbourState};
use netlink_packet_route::neighbour_table::{NeighbourTableAttribute, NeighbourTableMessage};
use netlink_packet_route::route::{RouteAddress, RouteAttribute, RouteMessage};
use netlink_packet_route::tc::{TcAttribute, TcHandle, TcMessage};
use netlink_packet_route::{AddressFamily, RouteNetlinkMessage as Message};
use nix::net::if_::{if_indextoname, if_nametoindex};
use nix::sys::socket::{NetlinkAddr, bind};
use socket2::{Domain, Socket, Type};

/// The kernel puts no more than this in one answer.
const ANSWER_BYTES: usize = 32 << 10;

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
    let read = |answer| {
        let Message::NewAddress(AddressMessage { header, attributes, .. }) = answer else { return None };
        let (mut ip, mut label) = (None, String::new());
        for attribute in attributes {
            match attribute {
                AddressAttribute::Local(IpAddr::V4(local)) => ip = Some(local),
                AddressAttribute::Label(text) => label = text,
                _ => {}
            }
        }
        let (ip, index, prefix_len) = (ip?, header.index, header.prefix_len);
        let is_link_local = ip.is_link_local() || header.scope == AddressScope::Link;
        Some(Address { ip, prefix_len, is_link_local, index, device: device_name(index)?, label })
    };
    Ok(ask(Message::GetAddress(request), NLM_F_DUMP)?.into_iter().filter_map(read).collect())
}

pub(crate) fn device_name(index: u32) -> Option<String> {
    if_indextoname(index).ok()?.into_string().ok()
}

/// What an interface is, or rests on as a VLAN does.
#[derive(Default)]
pub(crate) enum Footing {
    /// A veth or the loopback interface.
    #[default]
    Software,
    Card,
    Bridge(Vec<Port>),
    /// A software switch whose ports are not known.
    OtherSwitch,
}

impl Footing {
    pub(crate) fn has_card(&self) -> bool {
        match self {
            Self::Bridge(ports) => ports.iter().any(|it| it.kind == PortKind::Card),
            other => matches!(other, Self::Card),
        }
    }
}

#[derive(Clone)]
pub(crate) struct Port {
    pub(crate) index: u32,
    pub(crate) name: String,
    pub(crate) kind: PortKind,
    /// How many packets its queue has dropped.
    pub(crate) drops: u32,
}

/// From the least likely to be an uplink.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum PortKind {
    Tap,
    /// A veth whose other end is in this namespace.
    Patch,
    Veth,
    /// Or anything else that leads off the machine, such as a bond or a tunnel.
    Card,
}

/// This waits for a lock that the whole machine shares.
pub(crate) fn footing_of(index: u32) -> io::Result<Footing> {
    let mut request = LinkMessage::default();
    request.header.index = index;
    let link = links(request, 0)?.pop().ok_or(io::ErrorKind::InvalidData)?;
    match kind_and_lower(&link) {
        (Some(InfoKind::Bridge), _) => ports_of(index).map(Footing::Bridge),
        (Some(kind), _) if kind.to_string() == "openvswitch" => Ok(Footing::OtherSwitch),
        // Its link is its other end.
        (Some(InfoKind::Veth), _) => Ok(Footing::Software),
        (Some(_), Some(lower)) => footing_of(lower),
        _ if link.header.flags.contains(LinkFlags::Loopback) => Ok(Footing::Software),
        _ => Ok(Footing::Card),
    }
}

fn ports_of(bridge: u32) -> io::Result<Vec<Port>> {
    let mut request = LinkMessage::default();
    request.attributes.push(LinkAttribute::Controller(bridge));
    let drops = queue_drops().unwrap_or_default();
    let read = |link: LinkMessage| {
        let kind = match kind_and_lower(&link).0 {
            Some(InfoKind::Veth) if kind_and_lower(&link).1.is_some() => PortKind::Patch,
            Some(InfoKind::Veth) => PortKind::Veth,
            Some(InfoKind::Tun) => PortKind::Tap,
            _ => PortKind::Card,
        };
        let index = link.header.index;
        Some(Port { index, name: device_name(index)?, kind, drops: drops.get(&index).copied().unwrap_or(0) })
    };
    Ok(links(request, NLM_F_DUMP)?.into_iter().filter_map(read).collect())
}

/// By the index of the interface.
fn queue_drops() -> io::Result<HashMap<u32, u32>> {
    let read = |answer| {
        let Message::NewQdisc(TcMessage { header, attributes, .. }) = answer else { return None };
        let drops =
            attributes.iter().find_map(|it| if let TcAttribute::Stats(it) = it { Some(it.drops) } else { None });
        (header.parent == TcHandle::ROOT).then_some((header.index as u32, drops?))
    };
    Ok(ask(Message::GetQdisc(TcMessage::default()), NLM_F_DUMP)?.into_iter().filter_map(read).collect())
}

/// The driver's own word, which can take a second to reach the interface's other flags. This waits for the same lock.
pub(crate) fn has_carrier(name: &str) -> io::Result<bool> {
    let mut request = LinkMessage::default();
    request.header.index = if_nametoindex(name)?;
    Ok(links(request, 0)?.iter().all(|it| it.header.flags.contains(LinkFlags::LowerUp)))
}

fn links(request: LinkMessage, flags: u16) -> io::Result<Vec<LinkMessage>> {
    let answers = ask(Message::GetLink(request), flags)?.into_iter();
    Ok(answers.filter_map(|it| if let Message::NewLink(link) = it { Some(link) } else { None }).collect())
}

/// Of a virtual interface: its kind, and the interface of this namespace that it is linked to.
fn kind_and_lower(link: &LinkMessage) -> (Option<&InfoKind>, Option<u32>) {
    let (mut kind, mut lower, mut is_lower_elsewhere) = (None, None, false);
    for attribute in &link.attributes {
        match attribute {
            LinkAttribute::LinkInfo(info) => {
                kind = info.iter().find_map(|it| if let LinkInfo::Kind(kind) = it { Some(kind) } else { None });
            }
            &LinkAttribute::Link(other) if other != link.header.index => lower = Some(other),
            LinkAttribute::LinkNetNsId(_) => is_lower_elsewhere = true,
            _ => {}
        }
    }
    (kind, lower.filter(|_| !is_lower_elsewhere))
}

/// A socket on which the kernel tells of each IPv4 address that comes or goes.
pub(crate) fn watch_addresses() -> io::Result<Socket> {
    let socket = open(Type::RAW.nonblocking())?;
    bind(socket.as_raw_fd(), &NetlinkAddr::new(0, libc::RTMGRP_IPV4_IFADDR as u32))?;
    Ok(socket)
}

/// Empties that socket, and says whether it had anything. An overflow counts.
pub(crate) fn has_news(mut watch: &Socket) -> bool {
    let is_news = |it: &io::Result<usize>| it.as_ref().err().is_none_or(|it| it.raw_os_error() == Some(libc::ENOBUFS));
    std::iter::repeat_with(|| watch.read(&mut [0])).take_while(is_news).count() > 0
}

/// The index of the interface by which a packet for `to` would leave, from a socket that may be bound to a VRF.
pub(crate) fn way_out(to: Ipv4Addr, vrf: Option<u32>) -> io::Result<u32> {
    let index = |attribute| if let RouteAttribute::Oif(index) = attribute { Some(index) } else { None };
    let route = route(to, Vec::from_iter(vrf.map(RouteAttribute::Oif)))?;
    route.into_iter().find_map(index).ok_or_else(|| io::ErrorKind::NetworkUnreachable.into())
}

/// Fails if the kernel would drop multicast from `sender` that came in by this interface.
pub(crate) fn try_way_in(sender: Ipv4Addr, index: u32) -> io::Result<()> {
    const ALL_HOSTS: Ipv4Addr = Ipv4Addr::new(224, 0, 0, 1);
    route(ALL_HOSTS, vec![RouteAttribute::Source(RouteAddress::Inet(sender)), RouteAttribute::Iif(index)]).map(drop)
}

fn route(to: Ipv4Addr, conditions: Vec<RouteAttribute>) -> io::Result<Vec<RouteAttribute>> {
    let mut request = RouteMessage::default();
    request.header.address_family = AddressFamily::Inet;
    request.attributes = conditions;
    request.attributes.push(RouteAttribute::Destination(RouteAddress::Inet(to)));
    match ask(Message::GetRoute(request), 0)?.pop() {
        Some(Message::NewRoute(route)) => Ok(route.attributes),
        _ => Err(io::ErrorKind::InvalidData.into()),
    }
}

/// The most entries that the machine's ARP table may have, and how many it has refused. Unlike their files in /proc,
/// these can be read from any network namespace. This waits for a lock that the whole machine shares.
pub(crate) fn neighbour_table() -> io::Result<(u32, u64)> {
    let mut request = NeighbourTableMessage::default();
    request.header.family = AddressFamily::Inet;
    let (mut limit, mut refusals) = (None, None);
    for answer in ask(Message::GetNeighbourTable(request), NLM_F_DUMP)? {
        let Message::NewNeighbourTable(table) = answer else { continue };
        for attribute in table.attributes {
            match attribute {
                NeighbourTableAttribute::Threshold3(entries) => limit = Some(entries),
                NeighbourTableAttribute::Stats(counts) => refusals = Some(counts.table_fulls),
                _ => {}
            }
        }
    }
    limit.zip(refusals).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// This namespace's ARP entries that cannot be evicted, each with whether it is permanent. This waits for the same lock.
pub(crate) fn held_neighbours() -> io::Result<Vec<(Ipv4Addr, bool)>> {
    let mut request = NeighbourMessage::default();
    request.header.family = AddressFamily::Inet;
    let read = |answer| {
        let Message::NewNeighbour(NeighbourMessage { header, attributes, .. }) = answer else { return None };
        let host = attributes.into_iter().find_map(|it| match it {
            NeighbourAttribute::Destination(NeighbourAddress::Inet(host)) => Some(host),
            _ => None,
        });
        let is_idle = (NeighbourState::Stale | NeighbourState::Failed | NeighbourState::NoArp).contains(header.state);
        (!is_idle).then_some((host?, header.state.contains(NeighbourState::Permanent)))
    };
    Ok(ask(Message::GetNeighbour(request), NLM_F_DUMP)?.into_iter().filter_map(read).collect())
}

pub(crate) fn open(kind: Type) -> io::Result<Socket> {
    Socket::new(Domain::from(libc::AF_NETLINK), kind, Some(libc::NETLINK_ROUTE.into())).map_err(|error| {
        let cure = "a sandbox must allow AF_NETLINK, as in systemd's RestrictAddressFamilies";
        let is_forbidden = matches!(error.raw_os_error(), Some(libc::EAFNOSUPPORT | libc::EPERM | libc::EACCES));
        if is_forbidden { io::Error::new(error.kind(), format!("{error}; {cure}")) } else { error }
    })
}

fn ask(request: Message, flags: u16) -> io::Result<Vec<Message>> {
    let (socket, mut header, mut bytes) = (open(Type::RAW)?, NetlinkHeader::default(), Vec::new());
    header.flags = NLM_F_REQUEST | flags;
    NetlinkMessage::new(header, NetlinkPayload::from(request)).emit(&mut bytes).map_err(io::Error::other)?;
    socket.send(&bytes)?;
    bytes.resize(ANSWER_BYTES, 0);
    let mut answers = Vec::new();
    loop {
        let len = (&socket).read(&mut bytes)?;
        let mut rest = &bytes[..len];
        while !rest.is_empty() {
            let answer = NetlinkMessage::<Message>::deserialize(rest).map_err(io::Error::other)?;
            rest = rest.get((answer.header.length as usize).next_multiple_of(4)..).unwrap_or_default();
            match answer.payload {
                NetlinkPayload::InnerMessage(message) => answers.push(message),
                NetlinkPayload::Error(error) => return Err(error.to_io()),
                _ => return Ok(answers),
            }
        }
        if flags & NLM_F_DUMP == 0 {
            return Ok(answers);
        }
    }
}
