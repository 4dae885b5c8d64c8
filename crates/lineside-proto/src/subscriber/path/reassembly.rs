//! Joins the fragments of datagrams. One that never becomes whole is a lost packet like any other.

use crate::Epoch;
use crate::wire::Fragment;

/// A datagram's place follows from its number, and a later one simply takes it over. Fragments are sent together.
const SLOTS: u64 = 256;

#[derive(Debug, Default)]
struct Slot {
    /// Its sender, its number, and how many fragments it has.
    of: Option<(Epoch, u64, u16)>,
    /// A bit for each that has come.
    arrived: u64,
    whole: Vec<u8>,
}

#[derive(Debug)]
pub struct Reassembly {
    max_datagram: usize,
    slots: Vec<Slot>,
}

impl Reassembly {
    pub fn new(max_datagram: usize) -> Self {
        Self { max_datagram, slots: Vec::new() }
    }

    /// Returns the datagram, if this was its last fragment.
    pub fn add(&mut self, epoch: Epoch, fragment: &Fragment<'_>) -> Option<Vec<u8>> {
        let &Fragment { number, whole_bytes, index, count, bytes } = fragment;
        let len = usize::from(whole_bytes);
        if len > self.max_datagram || len == 0 || index >= count || u32::from(count) > u64::BITS {
            return None;
        }
        self.slots.resize_with(SLOTS as usize, Slot::default);
        let slot = &mut self.slots[(epoch.0.wrapping_add(number) % SLOTS) as usize];
        if slot.of != Some((epoch, number, count)) || slot.whole.len() != len {
            *slot = Slot { of: Some((epoch, number, count)), arrived: 0, whole: vec![0; len] };
        }
        let part = slot.whole.chunks_mut(len.div_ceil(count.into())).nth(index.into());
        part.filter(|part| part.len() == bytes.0.len())?.copy_from_slice(bytes.0);
        slot.arrived |= 1 << index;
        (slot.arrived.count_ones() == count.into()).then(|| std::mem::take(slot).whole)
    }
}
