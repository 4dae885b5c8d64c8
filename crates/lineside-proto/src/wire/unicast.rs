//! Packets for subscribers that multicast does not reach, or reaches only in short datagrams.

use super::codec::{as_number, layout};
use super::{Field, Malformed, Reader, Rest, Tag, Writer};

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

/// The part of a buffer that is sure to pass any path.
pub(crate) fn base_of(buffer: &mut [u8]) -> &mut [u8] {
    let len = buffer.len().min(BASE_DATAGRAM);
    &mut buffer[..len]
}

/// What a subscriber's path from a publisher lacks.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Needs {
    /// Unicast arrives, and multicast does not.
    pub lacks_multicast: bool,
    /// The publisher's longest datagrams do not arrive.
    pub has_small_mtu: bool,
    /// It lacks multicast, but only that of the control group, so it needs no copies of lanes.
    pub hears_lanes: bool,
    /// Not even datagrams of [`BASE_DATAGRAM`] bytes arrive. Only an operator can help that.
    pub has_tiny_mtu: bool,
}

impl Needs {
    /// Whether the publisher can make up for any of it.
    pub fn call_for_service(self) -> bool {
        self.lacks_multicast || self.has_small_mtu || self.hears_lanes
    }
}

/// The later ones are bits of the second number, since a rare field comes before the first, which must stay a flag.
impl Field<'_> for Needs {
    fn read(reader: &mut Reader<'_>) -> Result<Self, Malformed> {
        match (reader.get()?, reader.get::<u64>()?) {
            (lacks_multicast, bits @ 0..=7) => {
                let [has_small_mtu, hears_lanes, has_tiny_mtu] = [1, 2, 4].map(|bit| bits & bit != 0);
                Ok(Self { lacks_multicast, has_small_mtu, hears_lanes, has_tiny_mtu })
            }
            _ => Err(Malformed::Invalid("Needs out of range")),
        }
    }

    fn write(&self, writer: &mut Writer<'_>) {
        writer.put(&self.lacks_multicast);
        writer.put(
            &(u64::from(self.has_small_mtu) | u64::from(self.hears_lanes) << 1 | u64::from(self.has_tiny_mtu) << 2),
        );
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
        /// A short filler has come without a long one, so this is more than a guess.
        pub has_evidence: bool,
        /// Its sender has seen a queue since its backlog began, so fillers may overflow a link.
        pub is_queued: bool,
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

layout! {
    /// A part of a datagram that is too long for the path. All parts but the last are of one length.
    pub struct Fragment<'a> {
        /// Counts the datagrams that its sender has split.
        pub number: u64,
        /// The length of the whole.
        pub whole_bytes: u16,
        /// Which part this is, from 0.
        pub index: u16,
        /// How many there are.
        pub count: u16,
        /// The part.
        pub bytes: Rest<'a>,
    }
}

impl Fragment<'_> {
    /// The most that comes before its bytes.
    pub(crate) const HEADER_BYTES: usize = 25;
}
