//! The kernel's ARP table, and the forwarding tables of tunnels. These calls wait for a lock that the whole machine shares.

use std::collections::BTreeSet;
use std::io;
use std::net::Ipv4Addr;

use netlink_packet_core::NLM_F_DUMP;
use netlink_packet_route::AddressFamily;
use netlink_packet_route::neighbour::{
    NeighbourExtFlags, NeighbourFlags, NeighbourHeader, NeighbourMessage, NeighbourState,
};
use netlink_packet_route::neighbour_table::NeighbourTableMessage;

use super::{Attributes, Message, ask};

/// The sizes of an `ndmsg` and an `ndtmsg`.
const ENTRY_HEADER_BYTES: usize = 12;
const TABLE_HEADER_BYTES: usize = 4;

/// From linux/neighbour.h.
const NDA_FLAGS_EXT: u16 = 15;
const NDTA_THRESH3: u16 = 4;
const NDTA_STATS: u16 = 7;
/// Where `ndts_table_fulls` is in those statistics.
const TABLE_FULLS_AT: usize = 80;

/// The most entries that the machine's ARP table may have, and how many it has refused. Unlike their files in /proc,
/// these can be read from any network namespace.
pub(crate) fn neighbour_table() -> io::Result<(u32, u64)> {
    let mut request = NeighbourTableMessage::default();
    request.header.family = AddressFamily::Inet;
    let read = |answer: &Vec<u8>| {
        let attributes = Attributes::after(TABLE_HEADER_BYTES, answer);
        Some((attributes.number(NDTA_THRESH3)?, u64::from_ne_bytes(attributes.field(NDTA_STATS, TABLE_FULLS_AT)?)))
    };
    let answers = ask(Message::GetNeighbourTable(request), NLM_F_DUMP)?;
    answers.iter().find_map(read).ok_or_else(|| io::ErrorKind::InvalidData.into())
}

/// An entry of the ARP table.
pub(crate) struct Neighbour {
    pub(crate) host: Ipv4Addr,
    /// The kernel leaves it out of the count that the table's limit applies to.
    pub(crate) is_exempt: bool,
    /// The kernel may evict it to make room, unless it is exempt.
    pub(crate) is_idle: bool,
}

/// The hosts of this network namespace. Groups have entries too, which need no ARP.
pub(crate) fn neighbours() -> io::Result<Vec<Neighbour>> {
    entries(AddressFamily::Inet, |header, attributes| {
        let extended = NeighbourExtFlags::from_bits_retain(attributes.number(NDA_FLAGS_EXT).unwrap_or(0));
        // As in the kernel's `neigh_update_gc_list`.
        let is_exempt = header.state.contains(NeighbourState::Permanent)
            || header.flags.contains(NeighbourFlags::ExtLearned)
            || extended.contains(NeighbourExtFlags::ExtValidated);
        let is_idle = (NeighbourState::Stale | NeighbourState::Failed).contains(header.state);
        let host = attributes.ipv4(libc::NDA_DST).filter(|_| is_exempt || header.state != NeighbourState::NoArp)?;
        Some(Neighbour { host, is_exempt, is_idle })
    })
}

/// The far ends of a VXLAN: the IPv4 address of each if it has one, and any interface that its entry names.
pub(super) fn remotes_of(tunnel: u32) -> io::Result<BTreeSet<(Option<Ipv4Addr>, Option<u32>)>> {
    let remotes = entries(AddressFamily::Bridge, |header, attributes| {
        let is_remote = header.ifindex == tunnel && attributes.bytes(libc::NDA_DST).is_some();
        is_remote.then(|| (attributes.ipv4(libc::NDA_DST), attributes.number(libc::NDA_IFINDEX)))
    });
    remotes.map(BTreeSet::from_iter)
}

fn entries<T>(
    family: AddressFamily,
    read: impl Fn(NeighbourHeader, Attributes<'_>) -> Option<T>,
) -> io::Result<Vec<T>> {
    let mut request = NeighbourMessage::default();
    request.header.family = family;
    let read = |it: &Vec<u8>| read(NeighbourHeader::parse(it).ok()?, Attributes::after(ENTRY_HEADER_BYTES, it));
    Ok(ask(Message::GetNeighbour(request), NLM_F_DUMP)?.iter().filter_map(read).collect())
}
