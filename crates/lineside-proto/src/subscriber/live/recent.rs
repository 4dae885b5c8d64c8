//! Copies of the last few milliseconds of packets, which parity needs to recover the ones among them that were lost.
//!
//! All lanes share one ring, so the memory is bounded however many there are, and is written in order. It grows only
//! when it has proved too short, as it does with long blocks or a long round trip.

const LEAST_BYTES: usize = 1 << 20;
const MOST_BYTES: usize = 8 << 20;

/// Two of the widest spans of parity.
const SLOTS: usize = 128;

#[derive(Debug, Default)]
pub struct Ring {
    /// Empty until some lane is protected.
    bytes: Vec<u8>,
    /// How many bytes have ever been written or skipped.
    written: u64,
    grown_at: u64,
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
            ring.bytes.resize(ring.bytes.len().max(LEAST_BYTES), 0);
        }
        let size = ring.bytes.len();
        if (ring.written as usize & (size - 1)) + records.len() > size {
            ring.written = ring.written.next_multiple_of(size as u64);
        }
        let Some(room) = ring.bytes[ring.written as usize & (size - 1)..].get_mut(..records.len()) else { return };
        room.copy_from_slice(records);
        self.slots[number as usize % SLOTS] = Slot { number, start: ring.written, len: records.len() };
        ring.written += records.len() as u64;
    }

    pub fn get<'a>(&self, ring: &'a Ring, number: u64) -> Option<&'a [u8]> {
        let slot = self.slots.get(number as usize % SLOTS)?;
        let is_intact = slot.number == number && ring.written - slot.start <= ring.bytes.len() as u64;
        is_intact.then(|| &ring.bytes[slot.start as usize % ring.bytes.len()..][..slot.len])
    }

    /// A packet was needed and not found. If the ring had overwritten it, the ring starts afresh at twice the size.
    pub fn make_room_for(&self, ring: &mut Ring, number: u64) {
        let (size, slot) = (ring.bytes.len(), self.slots.get(number as usize % SLOTS));
        if size < MOST_BYTES && slot.is_some_and(|slot| slot.number == number && slot.start >= ring.grown_at) {
            ring.bytes.resize(size * 2, 0);
            ring.written += ring.bytes.len() as u64;
            ring.grown_at = ring.written;
        }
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
        assert!(busy.get(&ring, 1873).is_some() && busy.get(&ring, 1872).is_none());
    }
}
