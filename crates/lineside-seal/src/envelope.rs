//! The layout of a sealed datagram. Integers are big-endian.
//!
//! ```text
//! 0      1        4           12        14        18       24           n-16   n
//! | 0xE5 | key id | sender id | channel | counter | random | ciphertext | tag |
//!                             `---------- nonce -----------'
//! ```
//!
//! The channel is the group's number, or 0xFFFF for unicast. Each channel counts for itself, because a desk hears
//! only some groups, and reads them apart from unicast, in an order that says nothing about the order of sending.
//! Unicast from or to a process that is [`ANYWHERE`] has the channel 0xFFFE.

use std::net::{Ipv4Addr, SocketAddrV4};

use aws_lc_rs::aead::{Aad, NONCE_LEN, Nonce};

use crate::KeyId;

/// How much longer a datagram is once sealed.
pub const OVERHEAD_BYTES: usize = HEADER_BYTES + TAG_BYTES;

/// The longest label: bytes that travel in the clear before a sealed datagram, and that its tag covers.
pub const MAX_LABEL_BYTES: usize = 24;

pub(crate) const HEADER_BYTES: usize = 24;
const TAG_BYTES: usize = 16;
const MARKER: u8 = 0xE5;
const UNICAST: u16 = u16::MAX;
const THROUGH_NAT: u16 = u16::MAX - 1;

/// The address of a subscriber that may be behind NAT. What it seals opens wherever it seems to come from, and
/// answers are sealed for its [`Identity`]. The other end is bound to its address as usual.
pub const ANYWHERE: SocketAddrV4 = SocketAddrV4::new(Ipv4Addr::UNSPECIFIED, 0);

/// Whether a datagram claims to be sealed, so that a process with no key can say why it hears nothing.
pub fn is_sealed(datagram: &[u8]) -> bool {
    datagram.len() >= OVERHEAD_BYTES && datagram[0] == MARKER
}

/// Whether it also claims to be for one process, and not for a group.
pub fn is_sealed_unicast(datagram: &[u8]) -> bool {
    Header::parse(ANYWHERE, ANYWHERE, datagram).is_some_and(|(header, _)| header.is_unicast())
}

/// What stands for the address of a process that is [`ANYWHERE`]: the first half of its sender id, which it keeps for life.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Identity(pub(crate) [u8; 4]);

/// Where a datagram is going.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Route {
    /// To the bus's multicast group of this number, which is below 65,534.
    Group(u16),
    /// To one process. No other can open it, unless the address is [`ANYWHERE`].
    Peer(SocketAddrV4),
    /// To one process that is [`ANYWHERE`]. No other can open it.
    Translated(Identity),
}

impl Route {
    pub(crate) fn channel(self, from: SocketAddrV4) -> u16 {
        match self {
            Route::Group(number) => number,
            Route::Peer(to) if [from, to].contains(&ANYWHERE) => THROUGH_NAT,
            Route::Peer(_) => UNICAST,
            Route::Translated(_) => THROUGH_NAT,
        }
    }

    /// What the tag covers besides the payload. The rest of the header is in the key or the nonce already.
    pub(crate) fn associated_data(self, label: &[u8]) -> Aad<AssociatedData> {
        let mut data = AssociatedData { bytes: [0; 6 + MAX_LABEL_BYTES], len: 6 + label.len() };
        data.bytes[6..data.len].copy_from_slice(label);
        data.bytes[..6].copy_from_slice(&match self {
            Route::Group(_) => [0; 6],
            Route::Peer(address) => address_bytes(address),
            Route::Translated(Identity([a, b, c, d])) => [a, b, c, d, 0, 0],
        });
        Aad::from(data)
    }
}

pub(crate) struct AssociatedData {
    bytes: [u8; 6 + MAX_LABEL_BYTES],
    len: usize,
}

impl AsRef<[u8]> for AssociatedData {
    fn as_ref(&self) -> &[u8] {
        &self.bytes[..self.len]
    }
}

/// Everything that goes into one sender's own AES key.
#[derive(Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Sender {
    pub key: KeyId,
    pub id: [u8; 8],
    /// Not in the header: a receiver takes it from the IP packet, so a copy sent from elsewhere does not open.
    pub address: SocketAddrV4,
}

impl Sender {
    pub fn identity(&self) -> Identity {
        let [a, b, c, d, ..] = self.id;
        Identity([a, b, c, d])
    }
}

pub(crate) struct Header {
    pub sender: Sender,
    pub channel: u16,
    pub counter: u32,
    pub random: [u8; 6],
}

impl Header {
    /// Splits a datagram into its header and its ciphertext with tag, for the process at `here`.
    pub fn parse(from: SocketAddrV4, here: SocketAddrV4, datagram: &[u8]) -> Option<(Header, &[u8])> {
        let rest = datagram.get(1..).filter(|_| is_sealed(datagram))?;
        let (&key, rest) = rest.split_first_chunk()?;
        let (&id, rest) = rest.split_first_chunk()?;
        let (&channel, rest) = rest.split_first_chunk()?;
        let (&counter, rest) = rest.split_first_chunk()?;
        let (&random, rest) = rest.split_first_chunk()?;
        let (channel, counter) = (u16::from_be_bytes(channel), u32::from_be_bytes(counter));
        let address = if channel == THROUGH_NAT && here != ANYWHERE { ANYWHERE } else { from };
        let sender = Sender { key: KeyId(key), id, address };
        Some((Header { sender, channel, counter, random }, rest))
    }

    pub fn write(&self, out: &mut [u8]) {
        out[0] = MARKER;
        out[1..4].copy_from_slice(&self.sender.key.0);
        out[4..12].copy_from_slice(&self.sender.id);
        out[12..HEADER_BYTES].copy_from_slice(self.nonce().as_ref());
    }

    pub fn nonce(&self) -> Nonce {
        let mut nonce = [0; NONCE_LEN];
        nonce[..2].copy_from_slice(&self.channel.to_be_bytes());
        nonce[2..6].copy_from_slice(&self.counter.to_be_bytes());
        nonce[6..].copy_from_slice(&self.random);
        Nonce::assume_unique_for_key(nonce)
    }

    pub fn is_unicast(&self) -> bool {
        self.channel >= THROUGH_NAT
    }

    /// The route that the sender must have named, if this datagram was meant for the process at `here`.
    pub fn route(&self, here: SocketAddrV4) -> Route {
        if self.is_unicast() { Route::Peer(here) } else { Route::Group(self.channel) }
    }
}

pub(crate) fn address_bytes(address: SocketAddrV4) -> [u8; 6] {
    let ([a, b, c, d], [high, low]) = (address.ip().octets(), address.port().to_be_bytes());
    [a, b, c, d, high, low]
}
