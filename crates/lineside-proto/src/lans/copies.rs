//! The datagrams of which one copy has come. The second removes its entry, so while both LANs work there are few.

use std::time::Duration;

use rustc_hash::FxHashMap;

use crate::Instant;

/// As many as fit a table of half a megabyte. A full generation ends early.
const GENERATION: usize = 28_000;

#[derive(Debug, Clone, Copy)]
pub(super) struct FirstCopy {
    pub lan: u8,
    pub is_measured: bool,
    /// How many reviews there had been.
    pub review: u16,
    /// It wraps.
    pub arrived_us: u32,
}

impl FirstCopy {
    pub fn micros(at: Instant) -> u32 {
        (at.as_nanos() / 1000) as u32
    }

    /// The LAN whose copy came last, and by how much. That may be the one that was read first.
    pub fn lag(&self, other_arrived_at: Instant) -> (usize, Duration) {
        let lead_us = Self::micros(other_arrived_at).wrapping_sub(self.arrived_us) as i32;
        (usize::from(self.lan) ^ usize::from(lead_us >= 0), Duration::from_micros(lead_us.unsigned_abs().into()))
    }
}

/// By a hash of the whole datagram, so that only an exact copy can stand for another.
#[derive(Debug, Default)]
pub(super) struct Copies {
    /// The younger generation is first.
    generations: [FxHashMap<u64, FirstCopy>; 2],
}

impl Copies {
    /// Finds the first copy, and forgets it if this one came by the other LAN.
    #[inline]
    pub fn pair(&mut self, hash: u64, lan: usize) -> Option<FirstCopy> {
        self.generations.iter_mut().find_map(|generation| {
            let first = *generation.get(&hash)?;
            if usize::from(first.lan) == lan { Some(first) } else { generation.remove(&hash) }
        })
    }

    #[inline]
    pub fn insert(&mut self, hash: u64, first: FirstCopy) {
        self.generations[0].insert(hash, first);
    }

    pub fn is_full(&self) -> bool {
        self.generations[0].len() >= GENERATION
    }

    pub fn forget_older(&mut self) {
        self.generations.swap(0, 1);
        self.generations[0].clear();
    }
}
