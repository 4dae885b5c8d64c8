//! One of the bus's packets as the fabric sees it: a payload, and a label that says whose it is and where it may go.

use std::net::{Ipv4Addr, SocketAddrV4};

use lineside_workload::{Nanos, Network};
use zerocopy::little_endian::U16;
use zerocopy::{FromBytes, Immutable, IntoBytes, KnownLayout};

/// Host `n` has this address plus `n`, on whichever machine it is.
const FIRST_HOST: Ipv4Addr = Ipv4Addr::new(127, 1, 0, 1);

pub(crate) fn host_address(host: usize) -> Ipv4Addr {
    Ipv4Addr::from_bits(FIRST_HOST.to_bits() + host as u32)
}

/// A process: its host, and its UDP port there.
#[derive(Clone, Copy, Debug, PartialEq, Eq, FromBytes, IntoBytes, Immutable, KnownLayout)]
#[repr(C)]
pub(crate) struct Endpoint {
    host: U16,
    port: U16,
}

impl Endpoint {
    pub(crate) fn from_address(address: SocketAddrV4) -> Option<Self> {
        let host = u16::try_from(address.ip().to_bits().checked_sub(FIRST_HOST.to_bits())?).ok()?;
        Some(Self { host: host.into(), port: address.port().into() })
    }

    pub(crate) fn address(self) -> SocketAddrV4 {
        SocketAddrV4::new(host_address(self.host()), self.port.get())
    }

    pub(crate) fn host(self) -> usize {
        self.host.get().into()
    }
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Recipient {
    Group(u16),
    Process(Endpoint),
}

impl Recipient {
    /// As it travels: a group is a host with port 0.
    pub(crate) fn encode(self) -> Endpoint {
        match self {
            Self::Group(group) => Endpoint { host: group.into(), port: 0.into() },
            Self::Process(endpoint) => endpoint,
        }
    }

    pub(crate) fn decode(endpoint: Endpoint) -> Self {
        match endpoint.port.get() {
            0 => Self::Group(endpoint.host.get()),
            _ => Self::Process(endpoint),
        }
    }
}

/// Who may have a copy of a packet. A copy that an uplink has delayed or lost parts from the one for its own rack.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Reach {
    Everywhere,
    OwnRack,
    OtherRacks,
}

/// All that the fabric knows about one of the bus's packets.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Label {
    pub(crate) from: Endpoint,
    pub(crate) to: Recipient,
    pub(crate) reach: Reach,
    /// With `from`, names the packet, so that switches which share a rack agree on whether its uplink lost it.
    pub(crate) serial: u32,
    /// When it was sent, in microseconds that wrap. `None` once a fault has delayed it, as that is not our delay.
    pub(crate) sent_us: Option<u32>,
}

pub(crate) fn wrapping_micros(time: Nanos) -> u32 {
    (time / 1000) as u32
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) struct Packet<'a> {
    pub(crate) label: Label,
    pub(crate) payload: &'a [u8],
}

impl Packet<'_> {
    pub(crate) fn wire_bytes(&self) -> usize {
        self.payload.len() + Network::WIRE_OVERHEAD_BYTES
    }
}
