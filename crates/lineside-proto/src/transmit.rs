//! What the state machines ask of their driver.

use std::net::{Ipv4Addr, SocketAddrV4};

use crate::Group;

/// A datagram to send. Its bytes are at the start of the buffer that the driver lent.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Transmit {
    /// Where it goes.
    pub to: Destination,
    /// Its length.
    pub len: usize,
    /// Why it is sent, for accounting and for its [class](Purpose::is_catch_up).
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
    /// Says where a lane has stopped, to expose a lost last packet, or tests whether trains of datagrams pass.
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

impl Purpose {
    /// Whether a datagram belongs to catch-up, which may travel in a lower class, on a bus of so many groups.
    ///
    /// What times a class must wait in the same queues, so a shadow's probes, parity and repairs go with its data.
    pub fn is_catch_up(self, to: Destination, groups: u16) -> bool {
        let is_on_shadow = matches!(to, Destination::Group(group) if group > Group::CONTROL.shadow(groups));
        self == Self::CatchUp || (is_on_shadow && self != Self::Control)
    }
}

/// A change to the groups that a subscriber listens to.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Membership {
    /// Start listening.
    Join(Group),
    /// Stop listening.
    Leave(Group),
    /// Leave until the next join, so that the host's other members can too. The only member may just report it again.
    StepOut(Group),
    /// Start listening to one host. Only a [source-specific](crate::Settings::is_source_specific) bus does.
    JoinSource(Group, Ipv4Addr),
    /// Stop listening to one host.
    LeaveSource(Group, Ipv4Addr),
    /// Report a group that is joined to the switches again. The report may name this host as a source, if one is given.
    Remind(Group, Option<Ipv4Addr>),
}

impl Membership {
    /// A source that a reminder can name without harm: the dummy address of RFC 7600.
    pub const NO_SENDER: Ipv4Addr = Ipv4Addr::new(192, 0, 0, 8);

    /// Some routers take a report that names one source for the end of all the others.
    pub(crate) fn remind(group: Group, source: Ipv4Addr, is_routed: bool) -> Self {
        Self::Remind(group, (!is_routed).then_some(source))
    }

    /// A switch that keeps lists of sources may cut a source off when a report that named it is superseded. So unless a source
    /// `is_needed`, a reminder names [`NO_SENDER`](Self::NO_SENDER) instead, which serves any other switch as well.
    pub(crate) fn naming_only(self, is_needed: impl Fn(Ipv4Addr) -> bool) -> Self {
        match self {
            Self::Remind(group, Some(source)) if !is_needed(source) => Self::Remind(group, Some(Self::NO_SENDER)),
            _ => self,
        }
    }
}
