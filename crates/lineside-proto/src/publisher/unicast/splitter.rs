//! Cuts a finished datagram into fragments that pass any path. IP's own would be dropped by most NATs and firewalls.

use crate::wire::{BASE_DATAGRAM, Body, Fragment, Rest};
use crate::{Epoch, Transmit};

#[derive(Debug, Default)]
pub struct Splitter {
    number: u64,
    whole: Vec<u8>,
    /// Where the rest goes, and the index of its first fragment.
    next: Option<(Transmit, usize)>,
}

impl Splitter {
    /// Takes a datagram, after the last has been polled to its end.
    pub fn begin(&mut self, transmit: Transmit, datagram: &[u8]) {
        self.number += 1;
        datagram.clone_into(&mut self.whole);
        self.next = Some((transmit, 0));
    }

    #[inline]
    pub fn is_busy(&self) -> bool {
        self.next.is_some()
    }

    #[inline]
    pub fn poll_transmit(&mut self, epoch: Epoch, buffer: &mut [u8]) -> Option<Transmit> {
        let (transmit, index) = self.next?;
        let count = self.whole.len().div_ceil(BASE_DATAGRAM - Fragment::HEADER_BYTES);
        self.next = Some((transmit, index + 1)).filter(|_| index + 1 < count);
        let fragment = Fragment {
            number: self.number,
            whole_bytes: self.whole.len() as u16,
            index: index as u16,
            count: count as u16,
            bytes: Rest(self.whole.chunks(self.whole.len().div_ceil(count)).nth(index)?),
        };
        Some(Transmit { len: Body::Fragment(fragment).start(epoch, buffer).finish(), ..transmit })
    }
}
