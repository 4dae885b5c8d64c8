//! Packets for subscribers that multicast does not reach, and by which an operator tests a path.

use super::codec::as_number;
use super::malformed::HEADER_BYTES;
use super::{Rest, Tag, layout};
use crate::settings::{Settings, TUNNEL_DATAGRAM};

/// Sealed, this fits an MTU of 1,280, which every tunnel offers for the sake of IPv6 (RFC 8899, section 5.1.2). Only
/// datagrams that carry messages are ever longer.
pub const BASE_DATAGRAM: usize = 1200;

/// Set in the kind of a packet that comes by unicast in place of multicast.
pub(super) const COPY: u8 = 0x80;

/// Whether a datagram is a unicast copy of one that was multicast.
#[inline]
pub fn is_copy(datagram: &[u8]) -> bool {
    datagram.get(2).is_some_and(|kind| kind & COPY != 0)
}

pub(crate) fn mark_as_copy(datagram: &mut [u8]) {
    datagram[2] |= COPY;
}

/// The longest answer to a fetch. It fits any tunnel, so a desk that live packets are too long for can still fetch.
pub(crate) fn catch_up_datagram(settings: &Settings) -> usize {
    settings.max_datagram.min(if settings.is_keyed { BASE_DATAGRAM } else { TUNNEL_DATAGRAM })
}

/// The part of a buffer that is sure to pass any path.
pub(crate) fn base_of(buffer: &mut [u8]) -> &mut [u8] {
    let len = buffer.len().min(BASE_DATAGRAM);
    &mut buffer[..len]
}

layout! {
    /// What a subscriber's path from a publisher lacks.
    #[derive(Copy, Default)]
    pub struct Needs {
        /// Unicast arrives, and multicast does not.
        pub lacks_multicast: bool,
        /// It lacks multicast, but only that of the control group, so it needs no copies of lanes.
        pub hears_lanes: bool,
    }
}

impl Needs {
    /// Whether the publisher can make up for any of it.
    pub fn call_for_service(self) -> bool {
        self.lacks_multicast || self.hears_lanes
    }
}

/// How a publisher serves a subscriber.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Service {
    /// Like everybody else.
    #[default]
    Multicast,
    /// With a copy of each packet.
    Unicast,
    /// Not at all, since copies would cost too much.
    OverBudget,
}

as_number! {
    Service: |n| [Service::Multicast, Service::Unicast, Service::OverBudget].get(usize::try_from(n).ok()?).copied(),
        |service| service as u64;
}

layout! {
    /// Asks whether a publisher is at this address. Its epoch is ignored.
    pub struct Knock<'a> {
        /// The hash of the bus's name.
        pub bus: Tag,
        /// Makes it longer than its answer, so that a forged one amplifies nothing.
        pub padding: Rest<'a>,
    }
}

impl Knock<'static> {
    /// The least that is answered.
    pub const PADDING: [u8; 200] = [0; 200];

    /// The length of a whole datagram with that padding, after its header and `bus`.
    pub(crate) const LEAST_BYTES: usize = HEADER_BYTES + size_of::<Tag>() + Self::PADDING.len();

    /// One that is long enough to be answered.
    pub fn new(bus: Tag) -> Self {
        Self { bus, padding: Rest(&Self::PADDING) }
    }
}

layout! {
    /// Asks for two fillers: one of the longest datagrams, and then one of the base length.
    pub struct SizeProbe {
        /// From the publisher's welcome.
        pub token: Tag,
    }
}

layout! {
    /// Shows, by arriving, that its length fits the path.
    pub struct Filler<'a> {
        /// Whether it is as long as the publisher's datagrams can be.
        pub is_full: bool,
        /// Zeros.
        pub padding: Rest<'a>,
    }
}
