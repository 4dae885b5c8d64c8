//! The label of a relayed datagram. One that has no room for it within `max_datagram` goes in two halves.
//!
//! ```text
//! | 'R' | addressee: IPv4, port | part: whole, first half or second | number: u32 |
//! ```

use std::collections::HashMap;
use std::net::SocketAddrV4;

/// No other datagram begins with it.
const MARKER: u8 = b'R';
const LABEL_BYTES: usize = 12;

const WHOLE: u8 = 0;
const FIRST_HALF: u8 = 1;
const SECOND_HALF: u8 = 2;

/// With so many senders' first halves, all are dropped.
const MAX_WAITING: usize = 256;

#[derive(Default)]
pub(super) struct Parcels {
    max_datagram: usize,
    number: u32,
    first_halves: HashMap<SocketAddrV4, ([u8; 4], Vec<u8>)>,
    joined: Vec<u8>,
}

impl Parcels {
    /// Numbers begin anywhere, so that no half fits one of the last life at the same address.
    pub(super) fn new(max_datagram: usize, first_number: u32) -> Self {
        Self { max_datagram, number: first_number, ..Self::default() }
    }

    /// Each part, with its label.
    pub(super) fn wrap<'a>(&mut self, to: SocketAddrV4, bytes: &'a [u8]) -> Vec<(Vec<u8>, &'a [u8])> {
        self.number = self.number.wrapping_add(1);
        let label = |part| [&address(to)[..], &[part], &self.number.to_be_bytes()].concat();
        let (first, second) = bytes.split_at(bytes.len() / 2);
        match LABEL_BYTES + bytes.len() <= self.max_datagram {
            true => vec![(label(WHOLE), bytes)],
            false => vec![(label(FIRST_HALF), first), (label(SECOND_HALF), second)],
        }
    }

    /// A datagram without its label, if it has one. One for another process is nothing, and so is a lone half.
    #[inline]
    pub(super) fn open<'a>(&'a mut self, from: SocketAddrV4, to: SocketAddrV4, bytes: &'a [u8]) -> Option<&'a [u8]> {
        if bytes.first() != Some(&MARKER) {
            return Some(bytes);
        }
        let (&[part, number @ ..], bytes) = bytes.strip_prefix(&address(to))?.split_first_chunk::<5>()?;
        match part {
            WHOLE => Some(bytes),
            FIRST_HALF => {
                if self.first_halves.len() == MAX_WAITING {
                    self.first_halves.clear();
                }
                self.first_halves.insert(from, (number, bytes.to_vec()));
                None
            }
            _ => {
                self.joined = self.first_halves.remove(&from).filter(|it| (SECOND_HALF, it.0) == (part, number))?.1;
                self.joined.extend(bytes);
                Some(&self.joined)
            }
        }
    }
}

fn address(addressee: SocketAddrV4) -> [u8; 7] {
    let ([a, b, c, d], [high, low]) = (addressee.ip().octets(), addressee.port().to_be_bytes());
    [MARKER, a, b, c, d, high, low]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn no_relayed_datagram_is_over_max_datagram_and_only_halves_of_one_are_joined() {
        let [feed, desk] = [1, 2].map(|host| SocketAddrV4::new([192, 0, 2, host].into(), 1));
        let [mut sender, mut receiver] = [(); 2].map(|()| Parcels::new(480, 0));
        let mut wrap = |bytes: &[u8]| Vec::from_iter(sender.wrap(desk, bytes).iter().map(|it| [&it.0, it.1].concat()));
        let mut open = |part: &Vec<u8>| receiver.open(feed, desk, part).map(<[u8]>::to_vec);
        for len in 0..=480 {
            let bytes = Vec::from_iter((0..len).map(|it| it as u8));
            let parts = wrap(&bytes);
            assert!(parts.iter().all(|it| it.len() <= 480));
            assert_eq!(Vec::from_iter(parts.iter().filter_map(&mut open)), [bytes]);
        }
        assert_eq!([&wrap(&[1; 480])[0], &wrap(&[2; 480])[1]].map(open), [None, None]);
    }
}
