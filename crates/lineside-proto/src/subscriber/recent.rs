//! Copies of the last few milliseconds of packets, which parity needs to recover the ones among them that were lost.
//!
//! All lanes share one ring, so the memory is fixed however many there are, and is written in order.

use crate::wire::Parity;

const RING_BYTES: usize = 1 << 20;
const SLOTS: usize = Parity::MAX_SPAN as usize;

#[derive(Debug, Default)]
pub(super) struct Ring {
    /// Empty until some lane is protected.
    bytes: Vec<u8>,
    /// How many bytes have ever been written or skipped.
    written: u64,
}

#[derive(Debug, Clone, Copy, Default)]
struct Slot {
    number: u64,
    start: u64,
    len: usize,
}

/// Where one lane's latest packets are in the ring.
#[derive(Debug, Default)]
pub(super) struct Recent {
    slots: Vec<Slot>,
}

impl Ring {
    pub fn bytes(&self) -> usize {
        self.bytes.len()
    }
}

impl Recent {
    #[inline]
    pub fn keep(&mut self, ring: &mut Ring, number: u64, records: &[u8]) {
        if self.slots.is_empty() {
            self.slots.resize(SLOTS, Slot::default());
            ring.bytes.resize(RING_BYTES, 0);
        }
        if ring.written as usize % RING_BYTES + records.len() > RING_BYTES {
            ring.written = ring.written.next_multiple_of(RING_BYTES as u64);
        }
        let Some(room) = ring.bytes[ring.written as usize % RING_BYTES..].get_mut(..records.len()) else { return };
        room.copy_from_slice(records);
        self.slots[number as usize % SLOTS] = Slot { number, start: ring.written, len: records.len() };
        ring.written += records.len() as u64;
    }

    pub fn get<'a>(&self, ring: &'a Ring, number: u64) -> Option<&'a [u8]> {
        let slot = self.slots.get(number as usize % SLOTS)?;
        let is_intact = slot.number == number && ring.written - slot.start <= RING_BYTES as u64;
        is_intact.then(|| &ring.bytes[slot.start as usize % RING_BYTES..][..slot.len])
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_packet_is_returned_intact_or_not_at_all() {
        let (mut ring, mut quiet, mut busy) = (Ring::default(), Recent::default(), Recent::default());
        quiet.keep(&mut ring, 1, &[7; 1000]);
        for number in 1..=2000 {
            busy.keep(&mut ring, number, &[9; 1333]);
            assert_eq!(quiet.get(&ring, 1), (number <= 785).then_some(&[7; 1000][..]), "after {number}");
        }
        assert!(busy.get(&ring, 1937).is_some() && busy.get(&ring, 1936).is_none());
    }
}
