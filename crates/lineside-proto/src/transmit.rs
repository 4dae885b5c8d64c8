//! What the state machines ask of their driver.

use std::net::SocketAddrV4;

use crate::Group;

/// A datagram to send. Its bytes are at the start of the buffer that the driver lent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Transmit {
    /// Where it goes.
    pub to: Destination,
    /// Its length.
    pub len: usize,
    /// Why it is sent, for accounting only.
    pub purpose: Purpose,
}

impl Transmit {
    pub(crate) fn multicast(group: Group, len: usize, purpose: Purpose) -> Self {
        Self { to: Destination::Group(group), len, purpose }
    }

    pub(crate) fn unicast(peer: SocketAddrV4, len: usize, purpose: Purpose) -> Self {
        Self { to: Destination::Peer(peer), len, purpose }
    }
}

/// Where a datagram goes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Destination {
    /// To every member of a multicast group.
    Group(Group),
    /// To one process.
    Peer(SocketAddrV4),
}

/// Why a datagram is sent.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub enum Purpose {
    /// Live messages, for the first time on their lane.
    Data,
    /// A repair sent before anyone asked.
    Parity,
    /// Live messages once more: the answer to a NAK, or the first of a new stream.
    Repair,
    /// Says where a lane has stopped, to expose a lost last packet.
    Probe,
    /// Asks for a lane's missing packets.
    Nak,
    /// Asks for a stream's missing messages.
    Fetch,
    /// The answer to a fetch.
    CatchUp,
    /// Heartbeats, introductions and reports.
    Control,
    /// A multicast datagram once more, for one subscriber that it would not reach.
    Copy,
}

/// A change to the groups that a subscriber listens to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Membership {
    /// Start listening.
    Join(Group),
    /// Stop listening.
    Leave(Group),
}
