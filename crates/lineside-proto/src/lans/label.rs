//! What a process on two LANs puts before each datagram. Integers are big-endian.
//!
//! ```text
//! 0     1       2        6          12        18        24
//! | 'D' | flags | number | identity | address | address |
//! ```

use std::net::{Ipv4Addr, SocketAddrV4};

/// How much longer a datagram is with its label.
pub const LABEL_BYTES: usize = 24;

/// No other datagram begins with it.
const MARKER: u8 = b'D';

/// The address of a process on a LAN for which it has no interface at present.
pub const ABSENT: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Label {
    /// The flags' lowest bit.
    pub is_multicast: bool,
    /// The next bit. It is for an address that its sender has not heard from, which only one LAN may lead to.
    pub is_blind: bool,
    /// Counts the sender's datagrams, so that one that is sent again is not taken for a second copy.
    pub number: u32,
    /// The first address that the sender had. Its datagrams are sealed as from there for life.
    pub identity: SocketAddrV4,
    /// Where it is on each of its LANs.
    pub addresses: [SocketAddrV4; 2],
}

impl Label {
    #[inline]
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let bytes = datagram.first_chunk::<LABEL_BYTES>().filter(|it| it[0] == MARKER)?;
        let word = |at: usize| u32::from_be_bytes([bytes[at], bytes[at + 1], bytes[at + 2], bytes[at + 3]]);
        let address = |at| SocketAddrV4::new(word(at).into(), u16::from_be_bytes([bytes[at + 4], bytes[at + 5]]));
        let addresses = [address(12), address(18)];
        Some(Self {
            is_multicast: bytes[1] & 1 != 0,
            is_blind: bytes[1] & 2 != 0,
            number: word(2),
            identity: address(6),
            addresses,
        })
    }

    /// The address by which the sender would be known. It is always one that it has, since another host may be given the rest.
    #[inline]
    pub fn name(&self) -> SocketAddrV4 {
        let [first, second] = self.addresses;
        if second == self.identity || first == ABSENT { second } else { first }
    }

    pub fn to_bytes(self) -> [u8; LABEL_BYTES] {
        let mut bytes = [MARKER; LABEL_BYTES];
        bytes[1] = u8::from(self.is_multicast) | u8::from(self.is_blind) << 1;
        bytes[2..6].copy_from_slice(&self.number.to_be_bytes());
        for (place, address) in bytes[6..].chunks_mut(6).zip([self.identity, self.addresses[0], self.addresses[1]]) {
            place[..4].copy_from_slice(&address.ip().octets());
            place[4..].copy_from_slice(&address.port().to_be_bytes());
        }
        bytes
    }
}

/// Numbers wrap, and each life begins at a random one. Those that are far apart are of different lives.
#[inline]
pub(super) fn is_at_or_before(number: u32, other: u32) -> bool {
    other.wrapping_sub(number) < 1 << 20
}

/// A datagram without any label, however many a forger has put before it.
pub fn unlabelled(mut datagram: &[u8]) -> &[u8] {
    while Label::parse(datagram).is_some() {
        datagram = &datagram[LABEL_BYTES..];
    }
    datagram
}
