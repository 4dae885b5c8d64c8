//! What a publisher's interface rests on, to tell whether the host has dropped its messages.

use std::collections::HashMap;
use std::io;

use netlink_packet_route::link::LinkFlags;
use netlink_packet_route::tc::TcHandle;

use super::links::{Link, queues};

/// Where `drops` is in a `tc_stats`.
const DROPS_AT: usize = 12;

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
    let link = Link::at(index)?;
    match (link.kind.as_str(), link.lower()) {
        ("bridge", _) => ports_of(&link).map(Footing::Bridge),
        ("openvswitch", _) => Ok(Footing::OtherSwitch),
        // Its link is its other end.
        ("veth", _) => Ok(Footing::Software),
        (kind, Some(lower)) if !kind.is_empty() => footing_of(lower),
        _ if link.header.flags.contains(LinkFlags::Loopback) => Ok(Footing::Software),
        _ => Ok(Footing::Card),
    }
}

fn ports_of(bridge: &Link) -> io::Result<Vec<Port>> {
    let drops = queues(|header, attributes| {
        let drops = u32::from_ne_bytes(attributes.field(libc::TCA_STATS, DROPS_AT)?);
        (header.parent == TcHandle::ROOT).then_some((header.index as u32, drops))
    });
    let drops = HashMap::<u32, u32>::from_iter(drops.unwrap_or_default());
    let read = |link: Link| {
        let kind = match link.kind.as_str() {
            "veth" if link.lower().is_some() => PortKind::Patch,
            "veth" => PortKind::Veth,
            "tun" => PortKind::Tap,
            _ => PortKind::Card,
        };
        let (index, name) = (link.header.index, link.attributes().text(libc::IFLA_IFNAME));
        Port { index, name, kind, drops: drops.get(&index).copied().unwrap_or(0) }
    };
    Ok(bridge.ports()?.into_iter().map(read).collect())
}

/// The driver's own word, which can take a second to reach the interface's other flags. This waits for the same lock.
pub(crate) fn has_carrier(index: u32) -> io::Result<bool> {
    Ok(Link::at(index)?.header.flags.contains(LinkFlags::LowerUp))
}
