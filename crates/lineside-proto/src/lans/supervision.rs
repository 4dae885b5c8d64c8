//! A subscriber sends too little to show that its own datagrams get through. So it asks one publisher, on both LANs,
//! and the answer says how its questions have been arriving. Questions are as long as answers, and amplify nothing.
//!
//! ```text
//! | 'Q' | for each of the asker's LANs: fault of the way to the asker: u8 | 6 zeros |
//! | 'A' | for each of the asker's LANs: fault: u8 | peers down: u16 | one of them: IPv4 |
//! ```
//!
//! A publisher challenges a peer whose label names a new address, and the peer confirms that if it has it.
//!
//! ```text
//! | 'C' or 'Y' | IPv4 | port: u16 | nonce: 8 bytes |
//! ```

use std::net::{Ipv4Addr, SocketAddrV4};

use crate::PathFault;

pub(super) const FRAME_BYTES: usize = 15;

/// What a publisher says of one LAN.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Report {
    /// What is wrong with the way from the asker to it.
    pub fault: Option<PathFault>,
    /// From how many of its peers that way is at fault.
    pub peers_down: u16,
    /// One of their hosts.
    pub example: Option<Ipv4Addr>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Frame {
    Question([Option<PathFault>; 2]),
    Answer([Report; 2]),
    Challenge(Claim),
    Confirmation(Claim),
}

/// An address that a label has named, and the nonce that would prove it.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Claim {
    pub address: SocketAddrV4,
    pub nonce: [u8; 8],
}

const FAULTS: [Option<PathFault>; 3] = [None, Some(PathFault::Inbound), Some(PathFault::Lag)];

impl Frame {
    #[inline]
    pub fn parse(datagram: &[u8]) -> Option<Self> {
        let bytes: &[u8; FRAME_BYTES] = datagram.try_into().ok()?;
        let report = |it: &[u8]| Report {
            fault: FAULTS.get(usize::from(it[0])).copied().flatten(),
            peers_down: u16::from_be_bytes([it[1], it[2]]),
            example: Some(Ipv4Addr::new(it[3], it[4], it[5], it[6])).filter(|host| !host.is_unspecified()),
        };
        let [_, a, b, c, d, high, low, nonce @ ..] = *bytes;
        let claim = Claim { address: SocketAddrV4::new([a, b, c, d].into(), u16::from_be_bytes([high, low])), nonce };
        match bytes[0] {
            b'C' => Some(Self::Challenge(claim)),
            b'Y' => Some(Self::Confirmation(claim)),
            b'Q' => Some(Self::Question([report(&bytes[1..]).fault, report(&bytes[8..]).fault])),
            b'A' => Some(Self::Answer([report(&bytes[1..]), report(&bytes[8..])])),
            _ => None,
        }
    }

    pub fn to_bytes(self) -> [u8; FRAME_BYTES] {
        let (kind, reports) = match self {
            Self::Question(faults) => (b'Q', faults.map(|fault| Report { fault, ..Report::default() })),
            Self::Answer(reports) => (b'A', reports),
            Self::Challenge(claim) => return claim.to_bytes(b'C'),
            Self::Confirmation(claim) => return claim.to_bytes(b'Y'),
        };
        let mut bytes = [kind; FRAME_BYTES];
        for (place, report) in bytes[1..].chunks_mut(7).zip(reports) {
            place[0] = FAULTS.iter().position(|&it| it == report.fault).unwrap_or(0) as u8;
            place[1..3].copy_from_slice(&report.peers_down.to_be_bytes());
            place[3..].copy_from_slice(&report.example.unwrap_or(Ipv4Addr::UNSPECIFIED).octets());
        }
        bytes
    }
}

impl Claim {
    fn to_bytes(self, kind: u8) -> [u8; FRAME_BYTES] {
        let mut bytes = [kind; FRAME_BYTES];
        bytes[1..5].copy_from_slice(&self.address.ip().octets());
        bytes[5..7].copy_from_slice(&self.address.port().to_be_bytes());
        bytes[7..].copy_from_slice(&self.nonce);
        bytes
    }
}
